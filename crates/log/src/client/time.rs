//! Asks for the network's time, and confirms a gap in it.

use super::{LogClient, LogError};
use crate::time::{GetTime, NetworkTime, VouchForTime};
use std::time::Duration;
use tokio::time::Instant;

/// An answer that took longer may be as old, because this node was paused.
const SLOWEST_ANSWER: Duration = Duration::from_secs(2);

impl LogClient {
    pub async fn time(&self) -> Result<NetworkTime, LogError> {
        // The first call may have waited for an election.
        for _ in 0..2 {
            let asked = Instant::now();
            let time = self.0.leader.call(&GetTime, Duration::ZERO).await?;
            if asked.elapsed() <= SLOWEST_ANSWER {
                return Ok(time);
            }
        }
        Err(LogError::Unavailable)
    }

    /// For the operator. Moves the network's time to the voters' clocks, or says false if they do not show `time`.
    pub async fn vouch_for_time(&self, time: Duration) -> Result<bool, LogError> {
        self.0.leader.call(&VouchForTime(time), Duration::ZERO).await
    }
}
