//! How transactions leave the pending set, and what is remembered of them.
//!
//! The current builder's refusal ends a send. Unless the follower has skipped frames, the gateway knows that no earlier
//! builder executed it.

use super::{Outcome, Pending, Stage, Waiters, Waiting};
use crate::{
    limits,
    receipt::HomeReceipt,
    send::copies::{Followed, Origin, Sighting, origin},
};
use alloy_primitives::{B64, TxHash};
use flotilla_lanes::TIMELY_REFUSAL;
use flotilla_protocol::{Epoch, Overload, Refusal, Session};
use std::time::{Duration, Instant};

impl Pending {
    /// Takes a frame's entry. `named` is the session in its origins, and `saw_it_run` whether an earlier frame had one.
    pub fn executed(
        &mut self,
        hash: &TxHash,
        (named, saw_it_run): (Option<Session>, bool),
        now: Instant,
    ) -> (Waiters, Origin) {
        let Some(waiting) = self.remove(hash, Some(now)) else {
            return (Waiters::default(), Origin::Elsewhere);
        };
        let sighting = match named {
            Some(session) if session == self.session => Sighting::NamedUs,
            Some(_) => Sighting::NamedOther,
            None => Sighting::Unnamed,
        };
        let origin = origin(sighting, Followed { saw_it_run, has_gap: waiting.may_be_in_history })
            .expect("a frame ends the wait");
        self.note_known(hash);
        if origin == Origin::Here && waiting.waiters.are_gone() {
            self.unclaimed.insert(*hash, ());
        }
        self.longest_wait = self.longest_wait.max(now - waiting.since());
        (waiting.waiters, origin)
    }

    /// Takes what a search for a forwarded transaction found, or why it failed, unless the frames will tell.
    pub fn searched(&mut self, hash: &TxHash, found: Result<HomeReceipt, String>) {
        let has_gap = self.waiting.get(hash).is_some_and(|waiting| waiting.may_be_in_history);
        if let Some(origin) = origin(Sighting::History, Followed { saw_it_run: false, has_gap }) {
            self.conclude(
                hash,
                found.map_or_else(Outcome::Unknown, |it| Outcome::ExecutedEarlier(it.into(), origin)),
            );
        }
    }

    /// For a request that comes after the transaction has executed. It takes the place of one that timed out, once.
    pub fn claim(&mut self, hash: &TxHash) -> Origin {
        let origin = self.unclaimed.get(hash).map_or(Origin::Elsewhere, |()| Origin::Here);
        self.unclaimed.remove(hash);
        origin
    }

    /// Has builders refuse it from this Unix time on.
    pub fn set_expiry(&mut self, hash: &TxHash, at_ms: u64) {
        self.waiting.entry(*hash).and_modify(|waiting| waiting.expires_at_ms = Some(at_ms));
    }

    /// Takes the refusal of the builder of `epoch`.
    pub fn refused(&mut self, epoch: Epoch, hash: TxHash, refusal: Refusal) {
        if let Some(waiting) = self.waiting.get(&hash)
            && (epoch, waiting.stage) == (self.epoch, Stage::Forwarded)
        {
            let outcome = if waiting.may_be_in_history { Outcome::RefusedAfterGap } else { Outcome::Refused };
            self.conclude(&hash, outcome(refusal));
        }
    }

    pub fn conclude(&mut self, hash: &TxHash, outcome: Outcome) {
        let Some(waiting) = self.remove(hash, None) else { return };
        match outcome {
            Outcome::Refused(Refusal::Overloaded {
                reason:
                    Overload::Signatures | Overload::Forwarding | Overload::Execution | Overload::Verification,
                ..
            }) => self.flow.windows.shrink(waiting.place),
            Outcome::Refused(_) => {}
            _ => self.note_known(hash),
        }
        waiting.waiters.tell(outcome);
    }

    /// No builder may have the transaction.
    pub(super) fn refuse_for(&mut self, hash: &TxHash, reason: Overload) {
        let retry_after = Duration::from_millis(limits::RETRY_AFTER_MS.into());
        self.conclude(hash, Outcome::Refused(reason.retry_in(retry_after)));
    }

    fn remove(&mut self, hash: &TxHash, executed_at: Option<Instant>) -> Option<Waiting> {
        let waiting = self.waiting.remove(hash)?;
        self.bytes -= waiting.raw.len();
        self.flow.windows.release(waiting.place, executed_at);
        self.deadlines.remove(&(waiting.deadline, *hash));
        self.by_nonce.remove(waiting.nonce, *hash);
        waiting.authorizations.carried.iter().for_each(|nonce| self.by_authorization.remove(*nonce, *hash));
        Some(waiting)
    }

    /// Gives up on the transactions that have waited too long. It looks at each three times at most.
    pub(super) fn expire(&mut self, now: Instant) {
        let before = self.waiting.len();
        while let Some(due @ (deadline, hash)) =
            self.first_deadlines.pop_front_if(|(deadline, _)| *deadline < now)
        {
            self.deadlines.extend(self.waiting.get(&hash).filter(|it| it.deadline == deadline).map(|_| due));
        }
        while let Some(&(deadline, hash)) = self.deadlines.first().filter(|(deadline, _)| *deadline < now) {
            let waiting = self.waiting.get_mut(&hash).expect("a deadline goes with its transaction");
            let later =
                [limits::ORPHAN_LIFETIME, limits::PENDING_LIFETIME].map(|time| waiting.since() + time);
            let is_unsent = waiting.forwarded_in.is_none() && now < waiting.since() + TIMELY_REFUSAL;
            if is_unsent || (waiting.is_nowhere(self.epoch) && deadline >= later[0]) {
                let is_unchecked = waiting.stage == Stage::Recovering;
                self.refuse_for(&hash, if is_unchecked { Overload::Signatures } else { Overload::NoBuilder });
            } else if let Some(next) = later.into_iter().find(|next| *next > deadline) {
                waiting.deadline = next;
                self.deadlines.pop_first();
                self.deadlines.insert((next, hash));
            } else {
                self.conclude(&hash, Outcome::Unknown("no builder published it in time".into()));
            }
        }
        if self.waiting.len() < before {
            // They would keep their line full, and have their signatures checked for nothing.
            self.intake.retain(|transaction| self.waiting.contains_key(&transaction.hash));
        }
    }

    pub fn note_known(&mut self, hash: &TxHash) {
        self.known.insert(prefix(hash), ());
    }

    /// Whether this gateway lately gave the transaction a receipt, or gave up waiting for one.
    pub fn may_have_executed(&self, hash: &TxHash) -> bool {
        self.known.get(&prefix(hash)).is_some()
    }
}

impl Waiting {
    /// When its request was read.
    pub(super) fn since(&self) -> Instant {
        self.place.since
    }

    /// Whether this send can have no effect unless it is forwarded to the builder of `epoch`, the current one.
    pub(super) fn is_nowhere(&self, epoch: Epoch) -> bool {
        self.forwarded_in != Some(epoch) && !self.may_be_in_history
    }
}

fn prefix(hash: &TxHash) -> B64 {
    B64::from_slice(&hash[..8])
}
