//! How long a leader goes on answering after a quorum last followed it.
//!
//! If a round trip takes over half of the lease, each lease runs out before the next acknowledgement can come. Such a
//! gap is no break in the leader's office. Whatever needs the lease then asks a quorum instead.

use super::LEAD_EXPIRY;
use openraft::{Instant as _, TokioInstant};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(in crate::server) struct Mandate {
    pub term: u64,
    /// When the leader sent the newest request that a quorum has acknowledged.
    pub acked: Instant,
    /// The same in Raft's type, which cannot be converted exactly.
    sent: TokioInstant,
    pub length: Duration,
}

impl Mandate {
    /// An acknowledgement's age when it is first seen is its round trip, and the next is due after another. One that
    /// gave no lease counts for nothing, since Raft takes no write without one.
    pub fn after(last: Option<Self>, term: u64, sent: TokioInstant) -> Self {
        last.filter(|last| (last.term, last.sent) == (term, sent)).unwrap_or_else(|| {
            let (now, age) = (Instant::now(), sent.elapsed());
            let length = if age < LEAD_EXPIRY { LEAD_EXPIRY + 2 * age } else { Duration::ZERO };
            // With five voters, one's answer can make another's older one the quorum's.
            let earlier =
                last.filter(|last| last.term == term).map(|last| last.end().duration_since(now - age));
            Self { term, acked: now - age, sent, length: length.max(earlier.unwrap_or_default()) }
        })
    }

    pub fn end(&self) -> Instant {
        self.acked + self.length
    }
}
