//! How a send ends.

use crate::block::Placed;
use flotilla_protocol::Refusal;
use tokio::sync::oneshot;

#[derive(Clone, Debug)]
pub enum Outcome {
    /// It is in a committed frame. Its calls may be left out.
    Executed(Box<Placed>),
    /// The same, but the gateway was behind the log, so a reorg may have revoked this long ago.
    ExecutedEarlier(Box<Placed>),
    /// It will not execute unless it is sent again.
    Refused(Refusal),
    /// The gateway stopped trying, for this reason. It may have executed, or yet do so.
    Unknown(String),
}

/// The requests for one transaction. Waking them can cost the caller its core, so it should hold no lock.
#[must_use]
#[derive(Default)]
pub struct Waiters(Vec<oneshot::Sender<Outcome>>);

impl Waiters {
    pub fn add(&mut self) -> oneshot::Receiver<Outcome> {
        let (sender, receiver) = oneshot::channel();
        self.0.retain(|waiter| !waiter.is_closed());
        if self.0.len() < crate::limits::WAITERS_PER_TRANSACTION {
            self.0.reserve_exact(1);
            self.0.push(sender);
        } else {
            _ = sender.send(Outcome::Unknown("too many requests are waiting for it".into()));
        }
        receiver
    }

    pub fn tell(self, outcome: Outcome) {
        let outcomes = std::iter::repeat_n(outcome, self.0.len());
        self.0.into_iter().zip(outcomes).for_each(|(waiter, outcome)| _ = waiter.send(outcome));
    }
}
