//! How a send ends.

use super::{Inbox, Origin};
use crate::{limits::RECEIPT_COPIES, receipt::HomeReceipt};
use alloy_primitives::TxHash;
use flotilla_probe::{Step, step};
use flotilla_protocol::{Chain, Refusal};
use smallvec::SmallVec;
use tokio::sync::oneshot;

#[derive(Clone, Debug)]
pub enum Outcome {
    /// It is in a committed frame, on the branch that the log has just named.
    Executed(Box<HomeReceipt>, Origin),
    /// It is in a committed frame, which a reorg may have revoked.
    ExecutedEarlier(Box<HomeReceipt>, Origin),
    /// Another request's copy has executed. Too many wait for each to be handed the receipt.
    ExecutedUnseen(Chain, TxHash),
    /// This send has had no effect, and will have none. Another copy may have.
    Refused(Refusal),
    /// It was refused, but may have executed before that, in frames that the follower skipped.
    RefusedAfterGap(Refusal),
    /// The gateway stopped trying, for this reason. It may have executed, or yet do so.
    Unknown(String),
}

/// One request.
pub enum Waiter {
    Alone(oneshot::Sender<Outcome>),
    /// With its number there.
    InBatch(Inbox, u64),
}

impl Waiter {
    pub fn alone() -> (Self, oneshot::Receiver<Outcome>) {
        let (sender, receiver) = oneshot::channel();
        (Self::Alone(sender), receiver)
    }

    fn is_gone(&self) -> bool {
        match self {
            Self::Alone(sender) => sender.is_closed(),
            Self::InBatch(inbox, number) => !inbox.awaits(*number),
        }
    }

    /// Says whether it still waited.
    fn tell(self, outcome: Outcome) -> bool {
        match self {
            Self::Alone(sender) => sender.send(outcome).is_ok(),
            Self::InBatch(inbox, number) => inbox.post(number, outcome),
        }
    }
}

/// The requests for one transaction. Waking them can cost the caller its core, so it should hold no lock.
#[must_use]
#[derive(Default)]
pub struct Waiters {
    waiting: SmallVec<[Waiter; 1]>,
    /// When the last of them came.
    pub newest: Option<tokio::time::Instant>,
    /// Whether any came after the first.
    pub were_joined: bool,
}

impl Waiters {
    #[cfg(test)]
    pub fn add(&mut self) -> oneshot::Receiver<Outcome> {
        let (waiter, receiver) = Waiter::alone();
        self.push(waiter);
        receiver
    }

    pub fn push(&mut self, waiter: Waiter) {
        self.were_joined = self.newest.replace(tokio::time::Instant::now()).is_some();
        if self.waiting.len() == self.waiting.capacity() {
            self.waiting.retain(|waiter| !waiter.is_gone());
            self.waiting.reserve(self.waiting.len());
        }
        self.waiting.push(waiter);
    }

    pub fn are_gone(&self) -> bool {
        self.waiting.iter().all(Waiter::is_gone)
    }

    /// Only the first that still waits is told that its copy executed.
    pub fn tell(mut self, outcome: Outcome) {
        if let Outcome::Executed(receipt, _) = &outcome {
            step(Step::Confirmed(receipt.probed()));
        }
        if self.waiting.len() > RECEIPT_COPIES
            && let Outcome::Executed(receipt, _) | Outcome::ExecutedEarlier(receipt, _) = &outcome
        {
            self.waiting.retain(|waiter| !waiter.is_gone());
            let unseen = Outcome::ExecutedUnseen(receipt.block().chain, receipt.hash());
            let last = self.waiting.drain(RECEIPT_COPIES.min(self.waiting.len())..);
            last.for_each(|waiter| _ = waiter.tell(unseen.clone()));
        }
        let (outcomes, mut is_told) = (std::iter::repeat_n(outcome, self.waiting.len()), false);
        for (waiter, mut outcome) in self.waiting.into_iter().zip(outcomes) {
            if is_told
                && let Outcome::Executed(_, origin) | Outcome::ExecutedEarlier(_, origin) = &mut outcome
            {
                *origin = Origin::Elsewhere;
            }
            is_told |= waiter.tell(outcome);
        }
    }
}
