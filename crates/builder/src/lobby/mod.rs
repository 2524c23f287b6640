//! The deadline. No I/O.
//!
//! Every send has a [seat](seat) here from when the builder reads it until its outcome. Whatever is not on offer or in a
//! frame by its deadline is refused from here, off the execution thread, whatever holds it up: a decoder, a trial, a redo, a
//! slow log or that thread itself. Only an earlier nonce stops the clock, and no estimate has a say.

mod seat;
#[cfg(test)]
mod tests;

pub use seat::{Claim, Delay, Sessions, distinct};

use crate::{
    admission::RETRY_AFTER,
    pending::{Sender, Session},
};
use alloy_primitives::{TxHash, map::B256Map};
use flotilla_lanes::TIMELY_REFUSAL;
use flotilla_protocol::{LogIndex, Overload, Refusal};
use foldhash::HashMap;
use parking_lot::Mutex;
use seat::{Finding, Late, Seat};
use std::{
    collections::hash_map::Entry,
    sync::Arc,
    time::{Duration, Instant},
};

/// What clients are told to wait when the pool has given up on their transactions.
pub const SHED_RETRY: Duration = Duration::from_secs(1);
/// The engine keeps a long call's keys still only while that is offered, so its resend must not wait.
const RESERVING_RETRY: Duration = Duration::from_millis(10);

/// One epoch's.
pub struct Lobby {
    seats: Mutex<Seats>,
    terms: Mutex<Terms>,
    /// Each sender's lowest nonce that was refused while the pool had it.
    gaps: Mutex<Vec<Gap>>,
}

/// What the execution thread last said. They stand while it says nothing.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub deadline: Duration,
    pub is_recovering: bool,
    /// What keeps those waiting who wait only for their turn.
    pub bottleneck: Overload,
    /// The long call for which the engine has keys reserved.
    pub reserving: Option<TxHash>,
    /// No frame that the log has confirmed is after this event.
    pub through: LogIndex,
}

#[derive(Default)]
struct Seats {
    by_hash: B256Map<Arc<Seat>>,
    /// In order of arrival, each with a time before which none of its clocks began, unless one is overdue.
    batches: Vec<(Option<Instant>, Vec<Arc<Seat>>)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub sender: Sender,
    pub nonce: u64,
    pub reason: Overload,
}

/// A refusal, with whom to tell.
#[derive(Debug)]
pub struct Dismissal {
    pub hash: TxHash,
    pub sessions: Sessions,
    pub refusal: Refusal,
    /// See [`flotilla_protocol::rpc::builder::Refused`].
    pub through: LogIndex,
}

impl Lobby {
    pub fn new(terms: Terms) -> Self {
        Self { seats: Mutex::default(), terms: terms.into(), gaps: Mutex::default() }
    }

    pub fn set(&self, terms: Terms) {
        *self.terms.lock() = terms;
    }

    /// Each send comes with its wait at the gateway. `transit` is the time since that was counted.
    pub fn enter(
        &self,
        session: Session,
        sends: impl Iterator<Item = (TxHash, Duration)>,
        transit: Duration,
        now: Instant,
    ) -> Vec<Claim> {
        let Terms { deadline, is_recovering, .. } = *self.terms.lock();
        let (mut seats, mut oldest) = (self.seats.lock(), Some(now));
        let claims = Vec::from_iter(sends.map(|(hash, waited)| {
            // After such a fault no refusal can be in time, but a receipt can. One that was only slow keeps its clock.
            let met_fault = waited + if is_recovering { transit } else { Duration::ZERO } >= TIMELY_REFUSAL;
            let age = if met_fault { Duration::ZERO } else { waited + transit };
            let since = now.checked_sub(age).unwrap_or(now);
            oldest = oldest.min((age < deadline).then_some(since));
            let seat = seats.by_hash.entry(hash).and_modify(|seat| {
                if seat.is_vacant() {
                    *seat = Seat::new(hash);
                }
            });
            seat.or_insert_with(|| Seat::new(hash)).add(session, since, age >= deadline)
        }));
        seats.batches.push((oldest, claims.iter().map(|claim| claim.seat().clone()).collect()));
        claims
    }

    /// Call it often.
    pub fn refuse_late(&self, now: Instant) -> Vec<Dismissal> {
        let deadline = self.terms.lock().deadline;
        let late = now.checked_sub(deadline).map(|cutoff| self.seats.lock().take_late(cutoff));
        // A copy that was taken ended only after `through` had reached its frame.
        let terms = *self.terms.lock();
        let mut gaps = HashMap::<Sender, Gap>::default();
        let dismiss = |(hash, Late { sessions, since, delay, nonce }): (TxHash, Late)| {
            let mut reason = match delay {
                Delay::Redo => Overload::RedoStalled,
                Delay::Chase => Overload::ColdReads,
                // A shard is to blame only for most of the wait.
                Delay::Shard(asked) if now - asked >= asked - since => Overload::ShardUnavailable,
                Delay::Shard(_) | Delay::Turn => terms.bottleneck,
                Delay::Intake => {
                    let refusal = Overload::Execution.retry_in(RETRY_AFTER);
                    return Dismissal { hash, sessions, refusal, through: 0 };
                }
            };
            if let Some((sender, nonce)) = nonce {
                // A sender's later ones waited for whatever its first did.
                let gap = gaps.entry(sender).or_insert(Gap { sender, nonce, reason });
                (gap.nonce, reason) = (gap.nonce.min(nonce), gap.reason);
            }
            Dismissal { hash, sessions, refusal: shed(reason, hash, terms.reserving), through: terms.through }
        };
        let dismissals = late.into_iter().flatten().map(dismiss).collect();
        let mut gaps = Vec::from_iter(gaps.into_values());
        gaps.sort_unstable_by_key(|gap| gap.sender);
        self.gaps.lock().extend(gaps);
        dismissals
    }

    /// For the pool, which still has those that were refused and any after them.
    pub fn take_gaps(&self) -> Vec<Gap> {
        std::mem::take(&mut self.gaps.lock())
    }
}

impl Seats {
    fn take_late(&mut self, cutoff: Instant) -> Vec<(TxHash, Late)> {
        let mut late = Vec::new();
        self.batches.retain_mut(|(oldest, batch)| {
            if *oldest > Some(cutoff) {
                return true;
            }
            let mut earliest = None::<Option<Instant>>;
            batch.retain(|seat| {
                let since = match seat.inspect(cutoff) {
                    Finding::Waiting(since) => Some(since),
                    Finding::Overdue => None,
                    ended => {
                        if let Finding::Late(refused) = ended {
                            late.push((seat.hash, refused));
                        }
                        // A later copy may have been given another.
                        if let Entry::Occupied(listed) = self.by_hash.entry(seat.hash)
                            && Arc::ptr_eq(listed.get(), seat)
                        {
                            listed.remove();
                        }
                        return false;
                    }
                };
                earliest = Some(earliest.map_or(since, |earliest| earliest.min(since)));
                true
            });
            earliest.map(|earliest| *oldest = earliest).is_some()
        });
        late
    }
}

/// The refusal of a transaction that the pool has given up on.
pub fn shed(reason: Overload, hash: TxHash, reserving: Option<TxHash>) -> Refusal {
    reason.retry_in(if reserving == Some(hash) { RESERVING_RETRY } else { SHED_RETRY })
}

#[cfg(test)]
impl Lobby {
    pub fn with_deadline(deadline: Duration) -> Self {
        let bottleneck = Overload::Execution;
        Self::new(Terms { deadline, is_recovering: false, bottleneck, reserving: None, through: 0 })
    }

    /// Has each enter, as a session would have.
    pub fn seat_all(&self, transactions: &mut [crate::pending::Pending], now: Instant) {
        for pending in transactions {
            let send = std::iter::once((pending.transaction.hash, now - pending.since));
            let claim = self.enter(pending.sessions()[0], send, Duration::ZERO, now).remove(0);
            pending.since = claim.decoded(pending.sender(), pending.nonce).unwrap();
            pending.claims = smallvec::smallvec![claim];
        }
    }

    /// Watches seats that no lobby does.
    pub fn watch<'a>(&self, claims: impl Iterator<Item = &'a Claim>, since: Instant) {
        self.seats.lock().batches.push((Some(since), claims.map(|claim| claim.seat().clone()).collect()));
    }
}
