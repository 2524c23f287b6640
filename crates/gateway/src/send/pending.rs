//! The transactions that a gateway has taken in and has no outcome for. No I/O.
//!
//! ```text
//! admit ─► Recovering ─► Queued ─► Forwarded ─► (Suspended) ─► executed, refused or unknown
//!                          ▲────────────┴────────────┘ a new route
//! ```
//!
//! A refusal is definite only if the transaction was never forwarded, or went to one builder and that one
//! rejected it. Any other rejection is reported as [`Outcome::Unknown`].

use super::{
    allowance::Allowance,
    label::{Labeller, Marks},
};
use crate::{block::Placed, limits};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, Bytes, TxHash, map::B256Map};
use flotilla_lanes::FairQueue;
use flotilla_protocol::{
    Chain, Refusal, Transaction,
    rpc::builder::{Lane, Submission},
};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};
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
pub struct Waiters(Vec<oneshot::Sender<Outcome>>);

impl Waiters {
    pub fn tell(self, outcome: Outcome) {
        let outcomes = std::iter::repeat_n(outcome, self.0.len());
        self.0.into_iter().zip(outcomes).for_each(|(waiter, outcome)| _ = waiter.send(outcome));
    }
}

/// Counts the times that the gateway has had to start over with a builder.
pub type Generation = u64;

/// A place in one sender's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Nonce {
    pub home: Chain,
    pub signer: Address,
    pub nonce: u64,
}

pub struct Pending {
    waiting: B256Map<Waiting>,
    bytes: usize,
    labeller: Labeller,
    pub allowance: Allowance,
    /// Those whose signatures are yet to be checked.
    intake: FairQueue<Transaction>,
    /// How many threads are emptying the intake.
    pub recoverers: usize,
    outbox: FairQueue<TxHash>,
    /// When a sweep found the outbox in use, if it has not emptied since.
    backed_up_since: Option<Instant>,
    /// The nonces of transactions whose senders were told a hash, and so count on them.
    acknowledged: BTreeSet<Nonce>,
    generation: Generation,
    /// The longest that a receipt has taken since [`Self::take_longest_wait`].
    longest_wait: Duration,
}

struct Waiting {
    raw: Bytes,
    /// Its signer is zero while the stage is `Recovering`.
    nonce: Nonce,
    lane: Lane,
    gas_limit: u64,
    stage: Stage,
    since: Instant,
    builders: u8,
    /// The last generation in which it was forwarded.
    forwarded_in: Option<Generation>,
    deferrals: u8,
    acknowledged: bool,
    waiters: Vec<oneshot::Sender<Outcome>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Recovering,
    Queued,
    Forwarded,
    /// A builder found its nonce used, perhaps by this very transaction.
    Suspended,
    /// A builder had no room for it, and its sender cannot be told so. The gateway will offer it again.
    Deferred,
}

impl Default for Pending {
    fn default() -> Self {
        Self {
            waiting: B256Map::default(),
            bytes: 0,
            labeller: Labeller::default(),
            allowance: Allowance::default(),
            intake: FairQueue::new(limits::OVERLOAD_GRACE),
            recoverers: 0,
            outbox: FairQueue::new(limits::OVERLOAD_GRACE),
            backed_up_since: None,
            acknowledged: BTreeSet::new(),
            generation: 0,
            longest_wait: Duration::ZERO,
        }
    }
}

impl Pending {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Waits for a transaction that is already here.
    pub fn watch(&mut self, hash: &TxHash) -> Option<oneshot::Receiver<Outcome>> {
        let waiters = &mut self.waiting.get_mut(hash)?.waiters;
        let (sender, receiver) = oneshot::channel();
        waiters.retain(|waiter| !waiter.is_closed());
        if waiters.len() < limits::WAITERS_PER_TRANSACTION {
            waiters.push(sender);
        } else {
            _ = sender.send(Outcome::Unknown("too many requests are waiting for it".into()));
        }
        Some(receiver)
    }

    /// Takes in a transaction that is not here yet and whose signer is not yet known, if there is room.
    pub fn admit(
        &mut self,
        transaction: Transaction,
        marks: &Marks,
        now: Instant,
    ) -> Option<oneshot::Receiver<Outcome>> {
        let (lane, gas_limit) = (self.labeller.label(marks), transaction.envelope.gas_limit());
        if self.waiting.len() >= limits::PENDING_TRANSACTIONS
            || !self.intake.admits(lane, limits::INTAKE_TRANSACTIONS, now)
            || !self.outbox.admits(lane, limits::PENDING_TRANSACTIONS / 2, now)
            || self.backed_up_since.is_some_and(|since| now - since > limits::OUTBOX_STALL)
            || self.bytes + transaction.raw.len() > limits::PENDING_BYTES
            || !self.allowance.spend(lane, now)
        {
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        let waiting = Waiting {
            raw: transaction.raw.clone(),
            nonce: Nonce { home: transaction.home, signer: Address::ZERO, nonce: transaction.nonce() },
            lane,
            gas_limit,
            stage: Stage::Recovering,
            since: now,
            builders: 0,
            forwarded_in: None,
            deferrals: 0,
            acknowledged: false,
            waiters: vec![sender],
        };
        self.bytes += waiting.raw.len();
        self.waiting.insert(transaction.hash, waiting);
        self.intake.push(lane, gas_limit, transaction);
        Some(receiver)
    }

    pub fn unrecovered(&self) -> usize {
        self.intake.len()
    }

    pub fn take_unrecovered(&mut self, most: usize) -> Vec<Transaction> {
        let mut taken = Vec::new();
        self.intake.serve(|transaction| {
            taken.push(transaction);
            taken.len() < most
        });
        taken
    }

    /// Queues a transaction for the builder, or refuses it if it has no signer.
    pub fn recovered(&mut self, hash: TxHash, signer: Option<Address>) {
        let Some(waiting) = self.waiting.get_mut(&hash).filter(|it| it.stage == Stage::Recovering) else {
            return;
        };
        match signer {
            Some(signer) => {
                (waiting.nonce.signer, waiting.stage) = (signer, Stage::Queued);
                self.outbox.push(waiting.lane, waiting.gas_limit, hash);
            }
            None => self.resolve(&hash, || Outcome::Refused(Refusal::InvalidSender)),
        }
    }

    /// The next transactions for the builder of `generation`. From now on they count as forwarded.
    pub fn take_batch(&mut self, generation: Generation, most_bytes: usize) -> Vec<Submission> {
        let (mut batch, mut bytes, mut oldest) = (Vec::new(), 0, None::<Instant>);
        if generation != self.generation {
            return batch;
        }
        self.outbox.serve(|hash| {
            let Some(waiting) = self.waiting.get_mut(&hash).filter(|it| it.stage == Stage::Queued) else {
                return true;
            };
            if waiting.forwarded_in.replace(generation) != Some(generation) {
                waiting.builders = waiting.builders.saturating_add(1);
            }
            waiting.stage = Stage::Forwarded;
            oldest = Some(oldest.map_or(waiting.since, |oldest| waiting.since.min(oldest)));
            bytes += waiting.raw.len();
            let (raw, signer) = (waiting.raw.clone(), waiting.nonce.signer);
            batch.push(Submission {
                raw,
                signer,
                hash,
                earlier_builders: waiting.builders - 1,
                lane: waiting.lane,
            });
            bytes < most_bytes
        });
        self.backed_up_since.take_if(|_| self.outbox.is_empty());
        if let Some(oldest) = oldest {
            metrics::histogram!("flotilla_gateway_stage_seconds", "stage" => "before_builder")
                .record(oldest.elapsed());
        }
        batch
    }

    /// Starts over with another builder. Every frame of the last one must have been applied.
    pub fn reroute(&mut self) -> Generation {
        self.generation += 1;
        self.outbox = FairQueue::new(limits::OVERLOAD_GRACE);
        self.allowance = Allowance::default();
        self.requeue(|stage| stage != Stage::Recovering);
        self.generation
    }

    fn requeue(&mut self, chosen: impl Fn(Stage) -> bool) {
        let mut queued = Vec::new();
        for (hash, waiting) in self.waiting.iter_mut().filter(|(_, waiting)| chosen(waiting.stage)) {
            waiting.stage = Stage::Queued;
            queued.push((waiting.since, waiting.lane, waiting.gas_limit, *hash));
        }
        queued.sort_unstable_by_key(|(since, ..)| *since);
        queued.into_iter().for_each(|(_, lane, gas_limit, hash)| self.outbox.push(lane, gas_limit, hash));
    }

    pub fn executed(&mut self, hash: &TxHash, now: Instant) -> Waiters {
        let Some(waiting) = self.remove(hash) else { return Waiters(Vec::new()) };
        self.longest_wait = self.longest_wait.max(now - waiting.since);
        Waiters(waiting.waiters)
    }

    /// Takes a builder's refusal. Returns the nonce if the builder found it used: the caller must then find
    /// out by what, and call [`Self::settle`].
    pub fn refused(&mut self, generation: Generation, hash: TxHash, refusal: Refusal) -> Option<Nonce> {
        let waiting = self.at_stage(generation, &hash, Stage::Forwarded)?;
        match refusal {
            Refusal::NonceTooLow { .. } => {
                waiting.stage = Stage::Suspended;
                return Some(waiting.nonce);
            }
            Refusal::Overloaded { .. }
                if (waiting.builders > 1 || waiting.acknowledged)
                    && waiting.deferrals < limits::DEFERRALS =>
            {
                waiting.deferrals += 1;
                waiting.stage = Stage::Deferred;
            }
            _ => self.conclude(&hash, Outcome::Refused(refusal)),
        }
        None
    }

    /// Ends the suspension that [`Self::refused`] began, unless a receipt or a new route already has.
    pub fn settle(&mut self, generation: Generation, hash: TxHash, outcome: Outcome) {
        if self.at_stage(generation, &hash, Stage::Suspended).is_some() {
            self.conclude(&hash, outcome);
        }
    }

    fn at_stage(&mut self, generation: Generation, hash: &TxHash, stage: Stage) -> Option<&mut Waiting> {
        self.waiting.get_mut(hash).filter(|waiting| generation == self.generation && waiting.stage == stage)
    }

    fn conclude(&mut self, hash: &TxHash, outcome: Outcome) {
        let went_once = self.waiting.get(hash).is_some_and(|waiting| waiting.builders <= 1);
        self.resolve(hash, || match outcome {
            Outcome::Refused(refusal) if !went_once => {
                Outcome::Unknown(format!("it went to several builders, and the last said: {refusal}"))
            }
            outcome => outcome,
        });
    }

    fn resolve(&mut self, hash: &TxHash, outcome: impl FnOnce() -> Outcome) {
        if let Some(waiting) = self.remove(hash) {
            Waiters(waiting.waiters).tell(outcome());
        }
    }

    fn remove(&mut self, hash: &TxHash) -> Option<Waiting> {
        let waiting = self.waiting.remove(hash)?;
        self.bytes -= waiting.raw.len();
        if waiting.acknowledged {
            self.acknowledged.remove(&waiting.nonce);
        }
        Some(waiting)
    }

    /// Offers deferred transactions again, and gives up on those that have waited too long.
    pub fn sweep(&mut self, now: Instant) {
        self.requeue(|stage| stage == Stage::Deferred);
        if self.outbox.is_empty() {
            self.backed_up_since = None;
        } else {
            self.backed_up_since.get_or_insert(now);
        }
        let overdue = |(hash, waiting): (&TxHash, &Waiting)| {
            let age = now - waiting.since;
            if waiting.builders == 0 && !waiting.acknowledged && age > limits::UNFORWARDED_LIFETIME {
                Some((
                    *hash,
                    Outcome::Refused(Refusal::Overloaded { retry_after_ms: limits::RETRY_AFTER_MS }),
                ))
            } else {
                (age > limits::PENDING_LIFETIME)
                    .then(|| (*hash, Outcome::Unknown("no builder published it in time".into())))
            }
        };
        let overdue: Vec<_> = self.waiting.iter().filter_map(overdue).collect();
        if !overdue.is_empty() {
            overdue.into_iter().for_each(|(hash, outcome)| self.resolve(&hash, || outcome));
            // They would keep their line full, and have their signatures checked for nothing.
            self.intake.retain(|transaction| self.waiting.contains_key(&transaction.hash));
        }
    }

    pub fn take_longest_wait(&mut self) -> Duration {
        std::mem::take(&mut self.longest_wait)
    }

    pub fn home_of(&self, hash: &TxHash) -> Option<Chain> {
        Some(self.waiting.get(hash)?.nonce.home)
    }

    /// A transaction's bytes and nonce, once its signer is known.
    pub fn get(&self, hash: &TxHash) -> Option<(Bytes, Nonce)> {
        let waiting = self.waiting.get(hash).filter(|waiting| waiting.stage != Stage::Recovering)?;
        Some((waiting.raw.clone(), waiting.nonce))
    }

    /// Makes [`Self::acknowledged_nonces`] list this transaction.
    pub fn acknowledge(&mut self, hash: &TxHash) {
        if let Some(waiting) = self.waiting.get_mut(hash).filter(|it| it.stage != Stage::Recovering) {
            waiting.acknowledged = true;
            self.acknowledged.insert(waiting.nonce);
        }
    }

    /// The nonces of one sender's acknowledged transactions, in order.
    pub fn acknowledged_nonces(&self, home: Chain, signer: Address) -> Vec<u64> {
        let at = |nonce| Nonce { home, signer, nonce };
        self.acknowledged.range(at(0)..=at(u64::MAX)).map(|held| held.nonce).collect()
    }
}
