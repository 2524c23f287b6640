//! The network's time: the median of the voters' clocks, which no one wrong clock can move.

use super::{LogClient, LogError};
use flotilla_net::control::ReadClock;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{future::ready, time::Duration};
use tokio::time::Instant;

/// The median of this many clocks is right if all but one are.
const CLOCKS: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(1);

impl LogClient {
    /// The time since the Unix epoch. This node's own clock counts only when just two voters answer.
    pub async fn time(&self) -> Result<Duration, LogError> {
        let (voters, asked) = (&self.0.leader.voters, Instant::now());
        let calls: FuturesUnordered<_> = voters.iter().map(|voter| voter.call(&ReadClock, TIMEOUT)).collect();
        // Each is taken back to the time of asking, so that they can be compared.
        let readings =
            calls.filter_map(|answer| ready(answer.ok().map(|now| now.saturating_sub(asked.elapsed()))));
        let mut readings: Vec<_> = readings.take(CLOCKS).collect().await;
        // A node that was paused meanwhile cannot tell how old its answers are.
        if readings.len() < voters.len().min(CLOCKS - 1) || asked.elapsed() > 2 * TIMEOUT {
            return Err(LogError::Unavailable);
        }
        if readings.len() == CLOCKS - 1 {
            readings.push(self.0.clock.now().saturating_sub(asked.elapsed()));
        }
        readings.sort_unstable();
        Ok(readings[readings.len() / 2].saturating_add(asked.elapsed()))
    }
}
