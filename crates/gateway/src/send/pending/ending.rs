//! How transactions leave the pending set, and what is remembered of them.
//!
//! The current builder's refusal is definite. The gateway has read every frame of the earlier ones, or else searches the
//! history first, so it knows that none of them executed the transaction.

use super::{Nonce, Outcome, Pending, Stage, Waiters, Waiting, all_of};
use crate::{limits, send::SWEEP_INTERVAL};
use alloy_primitives::{B64, TxHash};
use flotilla_lanes::Tuning;
use flotilla_protocol::{Chain, Epoch, Overload, Refusal};
use std::time::{Duration, Instant};

/// How long an early nonce waits once its sender has the hash. The builder's own wait is shorter, so it is repeated.
pub const ACKNOWLEDGED_NONCE_WAIT: Duration = Duration::from_secs(60);

impl Waiting {
    /// When its sender's queue last moved, as far as it knows.
    fn moved(&self) -> Option<Instant> {
        self.due_since.max(self.earlier_due_since)
    }
}

impl Pending {
    pub fn executed(&mut self, hash: &TxHash, now: Instant) -> Waiters {
        let Some(waiting) = self.remove(hash, true) else { return Waiters::default() };
        self.note_executed(hash, &waiting, now);
        if waiting.wants_hash || !waiting.waiters.would_all_hear() {
            self.untold.executed(hash, waiting.nonce);
        }
        self.longest_wait = self.longest_wait.max(now - waiting.since);
        waiting.waiters
    }

    /// Takes a builder's refusal. Returns the nonce if this very transaction may have used it: the caller must
    /// then search the history, and call [`Self::settle`].
    pub fn refused(&mut self, epoch: Epoch, hash: TxHash, refusal: Refusal, now: Instant) -> Option<Nonce> {
        let Tuning { longest_wait, recovering, .. } = self.flow.tuning;
        let first = self.first_ahead_of(&hash);
        let (is_behind, moved) = (first.is_some(), first.and_then(Waiting::moved));
        let waiting = self.at_stage(epoch, &hash, Stage::Forwarded)?;
        let moved = moved.max(waiting.moved());
        waiting.earlier_due_since = moved;
        if matches!(refusal, Refusal::NonceTooHigh { .. }) {
            (waiting.is_early, waiting.due_since) = (true, None);
        }
        waiting.is_early |=
            is_behind || matches!(refusal, Refusal::Overloaded { reason: Overload::EarlierNonceRefused, .. });
        let waits_from = waiting.acknowledged.and(waiting.acknowledged.max(moved));
        let awaits_gap =
            waiting.is_early && waits_from.is_some_and(|from| now < from + ACKNOWLEDGED_NONCE_WAIT);
        let has_time = now + SWEEP_INTERVAL + recovering.deadline <= waiting.since + longest_wait;
        // Only a send whose turn has come uses up its offers.
        let is_free = match refusal {
            // One sender must not fill the gateway with what the builder has no room for.
            Refusal::Overloaded { reason: Overload::SenderLimit, .. } => is_behind && has_time,
            // An authorization that seemed to make it due may have been skipped.
            _ => awaits_gap && (is_behind || waiting.due_since.is_none()),
        };
        match refusal {
            Refusal::NonceTooHigh { .. } if awaits_gap => {
                (waiting.stage, waiting.deferrals, waiting.offered) = (Stage::Queued, 0, now);
                let (lane, gas_limit) = (waiting.lane, waiting.gas_limit);
                self.outbox.push(lane, gas_limit, hash);
            }
            // These say that it cannot run for now, so offering it again adds to no overload.
            Refusal::Overloaded {
                reason: Overload::LogFull | Overload::RedoStalled | Overload::EarlierNonceRefused,
                ..
            } if awaits_gap => {
                (waiting.stage, waiting.offered) = (Stage::Deferred, now);
                self.deferred.push(hash);
            }
            Refusal::Overloaded { reason, .. }
                if waiting.acknowledged.is_some()
                    && reason != Overload::EarlyNonces
                    && (is_free || waiting.deferrals < limits::DEFERRALS)
                    && (waiting.is_early || has_time) =>
            {
                waiting.deferrals += u8::from(!is_free);
                // With its old clock the builder would give it no turn.
                (waiting.stage, waiting.offered) = (Stage::Deferred, now);
                self.deferred.push(hash);
            }
            _ if waiting.may_be_in_history
                || matches!(refusal, Refusal::NonceTooLow { .. } | Refusal::NonceTaken) =>
            {
                waiting.stage = Stage::Suspended;
                return Some(waiting.nonce);
            }
            _ => self.conclude(&hash, Outcome::Refused(refusal)),
        }
        None
    }

    /// Ends the suspension that [`Self::refused`] began, unless a receipt or a new route already has.
    pub fn settle(&mut self, epoch: Epoch, hash: TxHash, outcome: Outcome) {
        if self.at_stage(epoch, &hash, Stage::Suspended).is_some() {
            self.conclude(&hash, outcome);
        }
    }

    /// Its sender's first pending transaction, if that has an earlier nonce.
    fn first_ahead_of(&self, hash: &TxHash) -> Option<&Waiting> {
        let Waiting { nonce, .. } = self.waiting.get(hash)?;
        let (first, hash) = self.by_nonce.range(all_of(nonce.home, nonce.signer)).next()?;
        self.waiting.get(hash).filter(|_| first < nonce)
    }

    /// Changes the pending transactions that can execute right after this one, or after an authorization that it carries.
    fn change_next(&mut self, ended: &Waiting, change: impl Fn(&mut Waiting)) {
        let nonce = ended.nonce.nonce.saturating_add(ended.authorizations.own.into());
        for used in ended.authorizations.carried.iter().chain([&Nonce { nonce, ..ended.nonce }]) {
            let next = Nonce { nonce: used.nonce.saturating_add(1), ..*used };
            for (_, hash) in self.by_nonce.range((next, TxHash::ZERO)..=(next, TxHash::repeat_byte(u8::MAX)))
            {
                self.waiting.get_mut(hash).into_iter().for_each(&change);
            }
        }
    }

    fn note_executed(&mut self, hash: &TxHash, executed: &Waiting, now: Instant) {
        self.note_known(hash);
        self.change_next(executed, |next| next.due_since = Some(now));
        self.note_moved(executed.nonce, Some(now));
    }

    /// Tells the first of this sender's pending transactions, from which the others learn it.
    fn note_moved(&mut self, Nonce { home, signer, .. }: Nonce, moved: Option<Instant>) {
        let first = self.by_nonce.range(all_of(home, signer)).next();
        if let Some(first) = first.and_then(|(_, hash)| self.waiting.get_mut(hash)) {
            first.earlier_due_since = first.earlier_due_since.max(moved);
        }
    }

    fn at_stage(&mut self, epoch: Epoch, hash: &TxHash, stage: Stage) -> Option<&mut Waiting> {
        self.waiting.get_mut(hash).filter(|waiting| epoch == self.epoch && waiting.stage == stage)
    }

    pub fn conclude(&mut self, hash: &TxHash, outcome: Outcome) {
        let Some(waiting) = self.remove(hash, false) else { return };
        if matches!(outcome, Outcome::Refused(Refusal::Overloaded { .. })) {
            self.change_next(&waiting, |next| next.is_early = true);
        }
        self.note_moved(waiting.nonce, waiting.moved());
        let is_untold = match &outcome {
            Outcome::Refused(refusal)
                if waiting.acknowledged.is_none() && waiting.waiters.would_all_hear() =>
            {
                // Whoever sent it before may not have heard.
                if waiting.was_refused || self.untold.has(hash) {
                    self.refused.insert(*hash, (waiting.nonce.home, refusal.clone()));
                }
                false
            }
            Outcome::Refused(refusal) => {
                // A status shows this only if the log does not have the transaction, so it need not be definite.
                self.refused.insert(*hash, (waiting.nonce.home, refusal.clone()));
                true
            }
            Outcome::Executed(_) | Outcome::ExecutedEarlier(_) => {
                self.note_executed(hash, &waiting, Instant::now());
                self.untold.executed(hash, waiting.nonce);
                false
            }
            Outcome::Unknown(_) => {
                self.note_known(hash);
                true
            }
        };
        if is_untold && waiting.stage != Stage::Recovering {
            self.untold.insert(*hash, waiting.nonce, Instant::now());
        }
        waiting.waiters.tell(outcome);
    }

    fn remove(&mut self, hash: &TxHash, has_executed: bool) -> Option<Waiting> {
        let waiting = self.waiting.remove(hash)?;
        self.bytes -= waiting.raw.len();
        self.flow.windows.release(waiting.window, has_executed);
        self.deadlines.remove(&(waiting.deadline, *hash));
        self.by_nonce.remove(&(waiting.nonce, *hash));
        waiting
            .authorizations
            .carried
            .iter()
            .for_each(|nonce| _ = self.by_authorization.remove(&(*nonce, *hash)));
        Some(waiting)
    }

    /// Gives up on the transactions that have waited too long. It looks at each twice at most.
    pub(super) fn expire(&mut self, now: Instant) {
        let before = self.waiting.len();
        while let Some(&(deadline, hash)) = self.deadlines.first().filter(|(deadline, _)| *deadline < now) {
            let waiting = self.waiting.get_mut(&hash).expect("a deadline goes with its transaction");
            let last = waiting.since + limits::PENDING_LIFETIME;
            let is_nowhere = waiting.forwarded_in != Some(self.epoch) && !waiting.may_be_in_history;
            if is_nowhere && (waiting.acknowledged.is_none() || deadline == last) {
                let retry_after = Duration::from_millis(limits::RETRY_AFTER_MS.into());
                self.conclude(&hash, Outcome::Refused(Overload::NoBuilder.retry_in(retry_after)));
            } else if deadline == last {
                self.conclude(&hash, Outcome::Unknown("no builder published it in time".into()));
            } else {
                waiting.deadline = last;
                self.deadlines.pop_first();
                self.deadlines.insert((last, hash));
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

    /// The home chain of a transaction that was lately refused after its sender had a hash or code 4, and why it was.
    pub fn refusal(&self, hash: &TxHash) -> Option<(Chain, Refusal)> {
        self.refused.get(hash).cloned()
    }
}

pub(super) fn prefix(hash: &TxHash) -> B64 {
    B64::from_slice(&hash[..8])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{SIGNER, transaction},
        send::Marks,
    };

    #[test]
    fn an_early_nonce_waits_out_its_time_through_a_halt_or_a_stalled_redo() {
        for reason in [Overload::LogFull, Overload::RedoStalled] {
            let (mut pending, start, sent) = (Pending::default(), Instant::now(), transaction(1));
            let (hash, marks) = (sent.hash, Marks::of(&sent));
            pending.admit(sent, &marks, start).unwrap();
            pending.take_unrecovered(1, start);
            pending.recovered(hash, Some(SIGNER));
            pending.reroute(1);
            pending.acknowledge(&hash, start);
            let refused_at = (0..100).find(|second| {
                let now = start + Duration::from_secs(*second);
                assert_eq!(pending.take_batch(1, 1, now).len(), 1);
                let early = Refusal::NonceTooHigh { expected: 0, got: 1 };
                pending.refused(
                    1,
                    hash,
                    if *second == 0 { early } else { reason.retry_in(Duration::ZERO) },
                    now,
                );
                pending.sweep(now);
                pending.refusal(&hash).is_some()
            });
            assert_eq!(refused_at, Some(ACKNOWLEDGED_NONCE_WAIT.as_secs() + u64::from(limits::DEFERRALS)));
        }
    }
}
