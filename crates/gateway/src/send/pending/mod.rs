//! The transactions that a gateway has taken in and has no outcome for. No I/O.
//!
//! ```text
//! admit ─► Recovering ─► Queued ─► Forwarded ─► executed, refused or unknown
//!                          ▲────────────┘ a new route
//! ```
//!
//! [`ending`] says how they leave, and [`flow`] what is admitted.

mod by_nonce;
mod ending;
mod flow;
#[cfg(test)]
mod origin_tests;
#[cfg(test)]
mod surge_tests;
#[cfg(test)]
mod tests;

use super::{
    label::{Labeller, Marks},
    outcome::{Outcome, Waiter, Waiters},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, B64, Bytes, TxHash, map::B256Map};
use by_nonce::ByNonce;
use flotilla_lanes::{FairQueue, Place, Recent, Tuning};
use flotilla_protocol::{
    Chain, Epoch, Overload, Refusal, Sender, Session, Transaction,
    rpc::builder::{Lane, Submission},
};
use flow::Flow;
use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

/// How many transactions that it has finished with a gateway [knows](Pending::may_have_executed) at least: 18 MiB.
const KNOWN_TRANSACTIONS: usize = 900_000;
const UNCLAIMED_TRANSACTIONS: usize = 28_000;

/// A place in one sender's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Nonce {
    pub sender: Sender,
    pub nonce: u64,
}

/// The nonces that a transaction's EIP-7702 authorizations would use.
#[derive(Default, PartialEq, Eq)]
pub struct Authorizations {
    /// How many of its signer's, after its own. A keyed transaction carries those like any other's.
    pub own: u16,
    pub carried: Box<[Nonce]>,
}

pub struct Pending {
    pub session: Session,
    waiting: B256Map<Waiting>,
    bytes: usize,
    labeller: Labeller,
    pub priorities: std::sync::Arc<flotilla_protocol::Priorities>,
    flow: Flow,
    /// Those whose signatures are yet to be checked.
    intake: FairQueue<Transaction>,
    /// How many threads are emptying the intake.
    pub recoverers: usize,
    outbox: FairQueue<TxHash>,
    /// When a sweep found the outbox in use, if it has not emptied since.
    backed_up_since: Option<Instant>,
    /// When a sweep must first look at each transaction, in order of admission. Most have left by then.
    first_deadlines: VecDeque<(Instant, TxHash)>,
    /// When it must look again at the rest.
    deadlines: BTreeSet<(Instant, TxHash)>,
    /// Those whose signers are known.
    by_nonce: ByNonce,
    /// The authorizations that they carry for other accounts.
    by_authorization: ByNonce,
    /// In order of admission, from the oldest whose signer may be unknown.
    admitted: VecDeque<TxHash>,
    /// By the start of its hash, each transaction that has executed or was left with a builder.
    known: Recent<B64, ()>,
    /// Those that executed as this gateway's copy after all their requests had ended.
    unclaimed: Recent<TxHash, ()>,
    epoch: Epoch,
    /// Frames come without their origins until the follower has caught up.
    pub is_replaying: bool,
    /// The longest that a receipt has taken since [`Self::take_longest_wait`].
    longest_wait: Duration,
}

struct Waiting {
    raw: Bytes,
    /// Its signer is zero while the stage is `Recovering`.
    nonce: Nonce,
    authorizations: Authorizations,
    lane: Lane,
    place: Place,
    gas_limit: u64,
    stage: Stage,
    deadline: Instant,
    expires_at_ms: Option<u64>,
    /// The last epoch in which it was forwarded.
    forwarded_in: Option<Epoch>,
    /// The follower has skipped frames since it was forwarded, so only the history can show that it has not executed.
    may_be_in_history: bool,
    waiters: Waiters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Recovering,
    Queued,
    Forwarded,
}

#[cfg(test)]
impl Default for Pending {
    fn default() -> Self {
        Self::new(Tuning::default())
    }
}

impl Pending {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            session: rand::random(),
            waiting: B256Map::default(),
            bytes: 0,
            labeller: Labeller::default(),
            flow: Flow::new(tuning),
            intake: FairQueue::new(tuning),
            recoverers: 0,
            outbox: FairQueue::new(tuning),
            backed_up_since: None,
            first_deadlines: VecDeque::new(),
            deadlines: BTreeSet::new(),
            by_nonce: ByNonce::default(),
            by_authorization: ByNonce::default(),
            admitted: VecDeque::new(),
            known: Recent::new(KNOWN_TRANSACTIONS),
            unclaimed: Recent::new(UNCLAIMED_TRANSACTIONS),
            priorities: Default::default(),
            epoch: 0,
            is_replaying: false,
            longest_wait: Duration::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The requests for a transaction that is already here.
    pub fn waiters(&mut self, hash: &TxHash) -> Option<&mut Waiters> {
        Some(&mut self.waiting.get_mut(hash)?.waiters)
    }

    /// Whether the builder may refuse the copy that is here as expired, while one with this expiry could still run.
    pub fn expires_before(&self, hash: &TxHash, other_ms: Option<u64>) -> bool {
        let own_ms = self.waiting.get(hash).and_then(|waiting| waiting.expires_at_ms);
        own_ms.is_some_and(|own_ms| other_ms.is_none_or(|other_ms| own_ms < other_ms))
    }

    /// Takes in a transaction that is not here yet and whose signer is not yet known, if there is room.
    pub fn take_in(
        &mut self,
        (transaction, marks): (Transaction, &Marks),
        waiter: Waiter,
        now: Instant,
    ) -> Result<(), Overload> {
        let (lane, gas_limit) = (self.lane(marks), transaction.envelope.gas_limit());
        let place = self.take_room(lane, transaction.raw.len(), now)?;
        let (mut waiters, deadline) = (Waiters::default(), now + self.flow.tuning.recovering.deadline);
        waiters.push(waiter);
        let waiting = Waiting {
            raw: transaction.raw.clone(),
            nonce: Nonce {
                sender: Sender { signer: Address::ZERO, ..transaction.sender() },
                nonce: transaction.nonce(),
            },
            authorizations: Authorizations::default(),
            lane,
            place,
            gas_limit,
            stage: Stage::Recovering,
            deadline,
            expires_at_ms: None,
            forwarded_in: None,
            may_be_in_history: false,
            waiters,
        };
        self.bytes += waiting.raw.len();
        self.waiting.insert(transaction.hash, waiting);
        self.first_deadlines.push_back((deadline, transaction.hash));
        self.admitted.push_back(transaction.hash);
        self.intake.push(lane, gas_limit, transaction);
        Ok(())
    }

    /// Why [`Self::take_in`] would refuse it. A pending transaction is never turned away.
    pub fn turn_away(
        &mut self,
        hash: &TxHash,
        marks: &Marks,
        bytes: usize,
        now: Instant,
    ) -> Option<Overload> {
        let lane = self.lane(marks);
        (!self.waiting.contains_key(hash)).then(|| self.check_room(lane, bytes, now))?.err()
    }

    fn lane(&mut self, marks: &Marks) -> Lane {
        match marks.call {
            Some(call) if self.priorities.cover(&call) => Lane::PRIORITY,
            _ => self.labeller.label(marks),
        }
    }

    pub fn unrecovered(&self) -> usize {
        self.intake.len()
    }

    /// When the oldest transaction whose signer is unknown came.
    pub fn oldest_unrecovered(&mut self) -> Option<Instant> {
        loop {
            match self.waiting.get(self.admitted.front()?) {
                Some(waiting) if waiting.stage == Stage::Recovering => return Some(waiting.since()),
                _ => self.admitted.pop_front(),
            };
        }
    }

    pub fn take_unrecovered(&mut self, most: usize, now: Instant) -> Vec<Transaction> {
        self.refuse_late(now);
        self.oldest_unrecovered();
        let mut taken = Vec::with_capacity(most.min(self.intake.len()));
        self.intake.serve(now, |transaction| {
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
                (waiting.nonce.sender.signer, waiting.stage) = (signer, Stage::Queued);
                self.outbox.push(waiting.lane, waiting.gas_limit, hash);
                self.by_nonce.insert(waiting.nonce, hash);
            }
            None => self.conclude(&hash, Outcome::Refused(Refusal::InvalidSender)),
        }
    }

    pub fn note_authorizations(&mut self, hash: &TxHash, authorizations: Authorizations) {
        if authorizations != Authorizations::default()
            && let Some(waiting) = self.waiting.get_mut(hash)
        {
            authorizations.carried.iter().for_each(|nonce| self.by_authorization.insert(*nonce, *hash));
            waiting.authorizations = authorizations;
        }
    }

    /// The next transactions for the builder of `epoch`. From now on they count as forwarded.
    pub fn take_batch(&mut self, epoch: Epoch, most_bytes: usize, now: Instant) -> Vec<Submission> {
        let (mut batch, mut bytes, mut oldest) = (Vec::new(), 0, None::<Instant>);
        if epoch != self.epoch {
            return batch;
        }
        self.outbox.serve(now, |hash| {
            let Some(waiting) = self.waiting.get_mut(&hash).filter(|it| it.stage == Stage::Queued) else {
                return true;
            };
            let waited = now.saturating_duration_since(waiting.since());
            (waiting.stage, waiting.forwarded_in) = (Stage::Forwarded, Some(epoch));
            waiting.may_be_in_history |= self.is_replaying;
            oldest = Some(oldest.map_or(waiting.since(), |oldest| waiting.since().min(oldest)));
            bytes += waiting.raw.len();
            let (raw, signer) = (waiting.raw.clone(), waiting.nonce.sender.signer);
            let waited_ms = u16::try_from(waited.as_millis()).unwrap_or(u16::MAX);
            let Waiting { lane, expires_at_ms, .. } = *waiting;
            batch.push(Submission { raw, signer, hash, lane, waited_ms, expires_at_ms });
            bytes < most_bytes
        });
        self.backed_up_since.take_if(|_| self.outbox.is_empty());
        if let Some(oldest) = oldest {
            metrics::histogram!("flotilla_gateway_stage_seconds", "stage" => "before_builder")
                .record(now.saturating_duration_since(oldest));
        }
        batch
    }

    /// Starts over with the builder of `epoch`, and says whether that is a new one. Every frame of the last one must
    /// have been applied.
    pub fn reroute(&mut self, epoch: Epoch) -> bool {
        let is_new = std::mem::replace(&mut self.epoch, epoch) != epoch;
        if is_new {
            self.requeue();
        }
        is_new
    }

    /// Notes that the follower has started again, and may have skipped frames.
    pub fn skipped_frames(&mut self) {
        self.waiting.values_mut().for_each(|it| it.may_be_in_history = it.forwarded_in.is_some());
    }

    /// The transactions that a builder may have received, with their home chains.
    pub fn forwarded(&self) -> Vec<(Chain, TxHash)> {
        let forwarded = self.waiting.iter().filter(|(_, waiting)| waiting.forwarded_in.is_some());
        forwarded.map(|(hash, waiting)| (waiting.nonce.sender.home, *hash)).collect()
    }

    fn requeue(&mut self) {
        self.outbox = FairQueue::new(self.flow.tuning);
        let mut queued = Vec::new();
        for (hash, waiting) in self.waiting.iter_mut().filter(|(_, it)| it.stage != Stage::Recovering) {
            waiting.stage = Stage::Queued;
            queued.push((waiting.since(), waiting.lane, waiting.gas_limit, *hash));
        }
        queued.sort_unstable_by_key(|(since, ..)| *since);
        queued.into_iter().for_each(|(_, lane, gas_limit, hash)| self.outbox.push(lane, gas_limit, hash));
    }

    /// Gives up on the transactions that have waited too long.
    pub fn sweep(&mut self, now: Instant) {
        if self.outbox.is_empty() {
            self.backed_up_since = None;
        } else {
            self.backed_up_since.get_or_insert(now);
        }
        self.refuse_late(now);
        self.expire(now);
    }

    pub fn take_longest_wait(&mut self) -> Duration {
        std::mem::take(&mut self.longest_wait)
    }

    pub fn raw(&self, hash: &TxHash) -> Option<&Bytes> {
        Some(&self.waiting.get(hash)?.raw)
    }

    pub fn home_of(&self, hash: &TxHash) -> Option<Chain> {
        Some(self.waiting.get(hash)?.nonce.sender.home)
    }

    /// `None` until its signer is known.
    pub fn nonce_of(&self, hash: &TxHash) -> Option<Nonce> {
        Some(self.waiting.get(hash).filter(|waiting| waiting.stage != Stage::Recovering)?.nonce)
    }

    /// The nonces of one sender's transactions, in order, each with those of its own authorizations.
    pub fn nonces(&self, sender: Sender) -> Vec<u64> {
        let used = |(nonce, hash): (u64, TxHash)| {
            let more = self.waiting.get(&hash).map_or(0, |waiting| waiting.authorizations.own);
            nonce..=nonce.saturating_add(more.into())
        };
        self.by_nonce.of(sender).flat_map(used).collect()
    }

    pub fn carriers(&self, authority: Sender) -> Vec<(u64, TxHash)> {
        self.by_authorization.of(authority).collect()
    }
}
