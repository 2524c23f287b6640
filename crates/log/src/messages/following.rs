//! Following the log's commits.

use super::NotLeader;
use crate::ledger::{Mark, Notice};
use flotilla_protocol::{Epoch, LogIndex, request};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest that the leader holds a [`Poll`] for frames, and so how stale its report of silence can be.
const FRAMES_POLL: Duration = Duration::from_millis(50);
/// The same for records, which hundreds of nodes may be waiting for.
const RECORDS_POLL: Duration = Duration::from_secs(1);

/// Linearizable. Gives the ledger's replay, and where that leads.
#[derive(Serialize, Deserialize)]
pub struct Subscribe {
    pub with_frames: bool,
}
request!(Subscribe, "log.subscribe", Result<(Vec<Notice>, Cursor), NotLeader>);

/// How far a follower has come, and on which history.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cursor {
    pub index: LogIndex,
    pub mark: Mark,
}

#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub with_frames: bool,
    pub after: Cursor,
}
request!(Poll, "log.poll", Result<Polled, NotLeader>);

impl Poll {
    pub fn hold(&self) -> Duration {
        if self.with_frames { FRAMES_POLL } else { RECORDS_POLL }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Polled {
    /// All wanted notices up to `through`, and how long the holder of an epoch has been silent.
    News { notices: Vec<(LogIndex, Notice)>, through: Cursor, silence: (Epoch, Duration) },
    /// The follower must start again.
    TooFarBehind,
    /// The log has lost something that the follower was given.
    OtherHistory,
}
