//! The network's time: the median of the voters' clocks, which no one wrong clock can move.

use super::{LogClient, LogError};
use flotilla_net::control::ReadClock;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{future::ready, time::Duration};
use tokio::time::{Instant, sleep};

/// The median of this many clocks is right if all but one are.
const CLOCKS: usize = 3;
/// Two clocks that are this close are both taken to be right.
const AGREEMENT: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(1);

impl LogClient {
    /// The time since the Unix epoch. This node's own clock never counts: it may be that of a voter's machine.
    pub async fn time(&self) -> Result<Duration, LogError> {
        let (voters, asked) = (&self.0.leader.voters, Instant::now());
        let calls: FuturesUnordered<_> = voters.iter().map(|voter| voter.call(&ReadClock, TIMEOUT)).collect();
        // Each is taken back to the time of asking, so that they can be compared.
        let readings =
            calls.filter_map(|answer| ready(answer.ok().map(|now| now.saturating_sub(asked.elapsed()))));
        let readings: Vec<_> = readings.take(CLOCKS).collect().await;
        // A node that was paused meanwhile cannot tell how old its answers are.
        if readings.len() < voters.len().min(CLOCKS - 1) || asked.elapsed() > 2 * TIMEOUT {
            return Err(LogError::Unavailable);
        }
        let Some(time) = agreed(readings) else {
            tracing::warn!("only two voters tell the time, and their clocks differ");
            sleep(TIMEOUT).await;
            return Err(LogError::Unavailable);
        };
        Ok(time.saturating_add(asked.elapsed()))
    }
}

/// Of two clocks that differ, nobody can tell which is right.
fn agreed(mut readings: Vec<Duration>) -> Option<Duration> {
    readings.sort_unstable();
    match readings[..] {
        [early, late] => (late - early <= AGREEMENT).then_some(early),
        _ => readings.get(readings.len() / 2).copied(),
    }
}
