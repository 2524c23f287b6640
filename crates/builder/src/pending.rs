//! A transaction that a gateway has handed over, from then until its outcome is committed.

use crate::lobby::{Claim, Delay, Sessions, distinct};
use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use flotilla_protocol::{Key, StateReader, Transaction, is_state_key, rpc::builder::Lane};
use flotilla_view::ChainKey;
use smallvec::SmallVec;
use std::{
    hash::Hash,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

pub use flotilla_protocol::{Sender, Session};

/// Roughly what a waiting transaction takes, apart from its signed bytes and their decoded copy.
pub const OVERHEAD_BYTES: usize = 800;
/// How many of one transaction's keys are fetched before it has shown that it can pay.
const MAX_HINTS: usize = 256;
pub const NO_EXPIRY: u64 = u64::MAX;

#[derive(Debug)]
pub struct Pending {
    pub transaction: Arc<Transaction>,
    /// Copied from the transaction, so that the pool need not touch that.
    sender: Sender,
    pub nonce: u64,
    pub gas_limit: u32,
    /// Of the signed bytes.
    pub size: u32,
    pub lane: Lane,
    /// One for each copy that has joined it.
    pub claims: SmallVec<[Claim; 1]>,
    /// Where its [batch](crate::prefetch::Arrival) lists the keys that it was predicted to miss.
    pub missing: Range<u32>,
    pub arrived: Instant,
    /// What its deadline counts from: when it reached the gateway, or when its sender's earlier ones did.
    pub since: Instant,
    /// How much later than that it begins, for now.
    pub grace: Duration,
    /// Its clock stands until an earlier nonce has run.
    is_stopped: bool,
    delay: Delay,
    /// The Unix time from which it is never offered to the engine.
    pub expires_at_ms: u64,
    /// The engine has run it off to the side.
    pub is_long: bool,
    /// It has waited for an earlier nonce, so its age is no sign of load.
    pub came_early: bool,
    /// Its number in the pool's order of arrival, or zero until it has one.
    pub place: u64,
    /// The rounds of fetching that it has waited for after a turn, and [without one](crate::chase).
    pub fetch_rounds: u8,
    pub skipped_turns: u16,
    /// It did not pass its trial, so it must never reach the pool.
    pub is_set_aside: bool,
}

impl Pending {
    /// `None` if the lobby has refused it.
    pub fn seated(transaction: Arc<Transaction>, claim: Claim, arrived: Instant) -> Option<Self> {
        let since = claim.decoded(transaction.sender(), transaction.nonce())?;
        Some(Self {
            sender: transaction.sender(),
            nonce: transaction.nonce(),
            gas_limit: transaction.envelope.gas_limit() as u32,
            size: transaction.raw.len() as u32,
            lane: Lane::default(),
            transaction,
            claims: smallvec::smallvec![claim],
            missing: 0..0,
            arrived,
            since,
            grace: Duration::ZERO,
            is_stopped: false,
            delay: Delay::Intake,
            expires_at_ms: NO_EXPIRY,
            is_long: false,
            came_early: false,
            place: 0,
            fetch_rounds: 0,
            skipped_turns: 0,
            is_set_aside: false,
        })
    }

    #[cfg(test)]
    pub fn new(transaction: Arc<Transaction>, session: Session, arrived: Instant) -> Self {
        let claim = Claim::loose(transaction.hash, session, arrived);
        Self::seated(transaction, claim, arrived).unwrap()
    }

    pub fn sender(&self) -> Sender {
        self.sender
    }

    /// Transactions that have the same keep their order of arrival until they are offered: a signer's on all chains, unless
    /// their nonce keys differ.
    pub fn strand(&self) -> impl Hash + use<> {
        (self.sender.signer, self.sender.is_keyed().then_some(self.sender.key))
    }

    /// Those that still wait for its outcome.
    pub fn sessions(&self) -> Sessions {
        distinct(self.claims.iter().filter_map(Claim::session))
    }

    /// By the lobby.
    pub fn is_refused(&self) -> bool {
        self.claims.iter().all(|claim| claim.session().is_none())
    }

    pub fn is_late(&self) -> bool {
        self.claims.iter().all(Claim::is_late)
    }

    /// For an offer. False if it is late. Otherwise the lobby leaves it alone until it [waits](Self::wait) again.
    pub fn take(&self) -> bool {
        self.claims.iter().filter(|claim| claim.take()).count() > 0
    }

    /// Lets the lobby refuse it, for this cause.
    pub fn wait(&mut self, delay: Delay) {
        self.delay = delay;
        let (since, delay) = (self.since + self.grace, (!self.is_stopped).then_some(delay));
        self.claims.iter().for_each(|claim| claim.wait(since, delay));
    }

    /// Stops its clock until it is [postponed](Self::postpone).
    pub fn stop_clock(&mut self) {
        self.is_stopped = true;
        self.wait(Delay::Turn);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Gives the sessions that the caller must tell of its refusal.
    pub fn end(&self) -> Sessions {
        distinct(self.claims.iter().filter_map(Claim::end))
    }

    /// How many rounds of fetching it has waited for.
    pub fn rounds(&self) -> usize {
        usize::from(self.fetch_rounds) + usize::from(self.skipped_turns)
    }

    pub fn bytes(&self) -> usize {
        OVERHEAD_BYTES + 2 * self.size as usize
    }

    /// False if its sender's account is in memory, and holds less than it may spend.
    pub fn may_be_funded(&self, state: &impl StateReader) -> bool {
        let (envelope, (home, signer)) = (&self.transaction.envelope, self.sender.account());
        let fees = U256::from(envelope.max_fee_per_gas()) * U256::from(envelope.gas_limit());
        let sender = state.get(home, &Key::Account(signer));
        sender.is_none_or(|sender| sender.as_account().balance >= fees.saturating_add(envelope.value()))
    }

    /// Lets `copy` share this transaction's outcome, or gives it back if it is another transaction.
    #[allow(clippy::result_large_err, reason = "it is the argument")]
    pub fn merge(&mut self, copy: Self) -> Result<(), Self> {
        if copy.transaction.hash != self.transaction.hash {
            return Err(copy);
        }
        self.join(copy);
        Ok(())
    }

    /// Takes on the sessions that sent a copy. The earlier deadline stands, and the later expiry.
    ///
    /// The first session's send is the one that succeeds, so it must have that expiry. One that the lobby has refused
    /// counts for nothing.
    pub fn join(&mut self, mut copy: Self) {
        if self.is_refused() {
            self.claims.clear();
            (self.since, self.expires_at_ms) = (copy.since, copy.expires_at_ms);
        } else if copy.is_refused() {
            return;
        }
        if copy.expires_at_ms > self.expires_at_ms {
            std::mem::swap(&mut self.claims, &mut copy.claims);
        }
        self.claims.append(&mut copy.claims);
        self.arrived = self.arrived.max(copy.arrived);
        self.since = self.since.min(copy.since);
        self.expires_at_ms = self.expires_at_ms.max(copy.expires_at_ms);
        self.wait(self.delay);
    }

    /// `time` is the [network's](crate::clock).
    pub fn time_left(&self, time: Duration) -> Option<Duration> {
        (self.expires_at_ms != NO_EXPIRY)
            .then(|| Duration::from_millis(self.expires_at_ms).saturating_sub(time))
    }

    pub fn has_expired(&self, time: Duration) -> bool {
        self.time_left(time) == Some(Duration::ZERO)
    }

    /// Starts its deadline no earlier than `start`. Time spent waiting for an earlier nonce does not count.
    ///
    /// The lobby learns of that at its next [wait](Self::wait).
    pub fn postpone(&mut self, start: Instant) {
        (self.since, self.is_stopped) = (self.since.max(start), false);
    }
}

/// The keys that a transaction is known to need before it runs: the sender and its nonce, the target and the access list.
pub fn declared_keys(transaction: &Transaction) -> impl Iterator<Item = ChainKey> + '_ {
    let listed = transaction.envelope.access_list().into_iter().flat_map(|list| list.iter());
    let listed = listed.flat_map(|item| {
        let storage = item.storage_keys.iter().map(|slot| Key::Storage(item.address, (*slot).into()));
        storage.chain([Key::Account(item.address)])
    });
    let accounts = [transaction.signer].into_iter().chain(transaction.envelope.to()).map(Key::Account);
    let nonce = Some(transaction.sender()).filter(Sender::is_keyed).map(|sender| sender.nonce_leaf());
    accounts
        .chain(nonce)
        .chain(listed.filter(is_state_key))
        .take(MAX_HINTS)
        .map(|key| (transaction.home, key))
}
