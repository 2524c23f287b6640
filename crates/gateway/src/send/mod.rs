//! The way of a transaction from a client to its outcome.
//!
//! [`Sender::send`] admits it to the [`pending`] set, `recover` finds its signer, `forward` hands it to
//! the builder, and the log's follower resolves it when a committed frame holds it. Its receipt is read from that
//! frame, and goes out once `confirm` knows that it stands.
//!
//! Load is refused only on admission, which costs a few microseconds. Each transaction gets a [`label`], by which it
//! waits in [fair queues](flotilla_lanes) here and at the builder, and takes a place in a window.

mod builder_clock;
mod confirm;
pub mod copies;
mod drain;
mod fence;
mod forward;
mod history;
mod inbox;
mod label;
#[cfg(test)]
mod label_tests;
mod lag;
mod outcome;
mod pending;
mod recover;
mod round_trip;
mod screen;
mod steady;
mod surge;
mod target;

pub use copies::{Method, Origin};
pub use fence::{Fence, Pass, fence_gateways};
pub use inbox::Inbox;
pub use outcome::{Outcome, Waiter};
pub use pending::Nonce;
pub use screen::Shed;
pub use target::Target;

use crate::{
    aside::{Aside, Sign},
    block::PlacedPart,
    error::RpcError,
    limits,
    mirror::Mirror,
    receipt::HomeReceipt,
    upstream::Upstream,
};
use alloy_primitives::{Bytes, TxHash};
use confirm::Unconfirmed;
use flotilla_lanes::{Recent, Tuning};
use flotilla_log::{Confirmed, LogClient, Status};
use flotilla_net::{Node, health::Condition};
use flotilla_protocol::{Chain, Event, Lease, Origins, Overload, Refusal, Session, Transaction};
use label::Marks;
use lag::Lag;
use parking_lot::Mutex;
use pending::Pending;
use recover::Recoverer;
use std::{
    convert::Infallible,
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use steady::Steady;
use tokio::{
    sync::{Notify, oneshot, watch},
    task::JoinSet,
};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const SIGNERS_CHECK: Duration = Duration::from_millis(2);

pub struct Sender {
    node: Node,
    conditions: [Condition; 4],
    mirror: Arc<Mirror>,
    /// Only a gateway that only sends has this.
    pub upstream: Option<Arc<Upstream>>,
    /// The network's last transactions. It reaches back further than a ledger's index.
    passed: Mutex<Recent<[u8; 8], history::Passed>>,
    searches: history::Searches,
    screen: screen::Screen,
    /// The client that its events come from.
    pub followed: LogClient,
    unconfirmed: Unconfirmed,
    /// Not `parking_lot`'s, whose waiters yield their core, and on a full machine get it back milliseconds later.
    pending: std::sync::Mutex<Pending>,
    /// There are transactions to forward.
    queued: Notify,
    /// Where transactions go.
    route: watch::Sender<Lease>,
    /// The follower has started again, and may have skipped frames of the same builder.
    resumed: Notify,
    /// Sweeps since a builder last answered. The log's events do not show that this gateway reaches it.
    unanswered_sweeps: AtomicU32,
    /// It takes no new sends, because it is about to stop.
    is_draining: AtomicBool,
    /// Each [`Sent`] holds a clone.
    answering: Arc<()>,
    recovery: recover::Threads,
    lag: Lag,
    pub aside: Arc<Aside>,
    pub steady: Steady,
    /// Sweeps since the log's last event.
    silent_sweeps: AtomicU32,
    /// Whether the gateway has long had neither events nor proof that there are none.
    is_cut_off: watch::Sender<bool>,
    /// The builder refuses a send that is older than this when it comes, unless a fault is near.
    deadline: Duration,
    /// The longest wait for a receipt in each of the last few sweeps.
    waits: Mutex<[Duration; 4]>,
}

/// What applies to one send. A copy of a pending transaction shares that one's outcome, unless it is an [`Heir`].
pub struct Terms {
    /// Why its client may add no transaction now.
    pub refusal: Option<Refusal>,
    pub expires_at_ms: Option<u64>,
}

/// A send that joined a pending copy with an earlier expiry. If that copy expires, this one is sent in its place.
pub type Heir = Box<(Transaction, Terms)>;

pub struct Sent {
    pub outcome: oneshot::Receiver<Outcome>,
    pub heir: Option<Heir>,
    /// Keep it until the answer is known. A gateway that is stopping waits for that.
    pub answering: Arc<()>,
}

impl Sender {
    pub fn new(node: Node, mirror: Arc<Mirror>, tuning: Tuning) -> Self {
        Self {
            recovery: recover::Threads::new(node.spec.threads.max(1)),
            upstream: node.spec.sends_only.then(|| Upstream::new(&node).into()),
            passed: Recent::new(history::PASSED_TRANSACTIONS).into(),
            searches: Default::default(),
            screen: Default::default(),
            followed: LogClient::of(&node),
            unconfirmed: Unconfirmed::default(),
            aside: Aside::new(node.clone()).into(),
            conditions: node.ready.require(["log", "lag", "builder", "link"]),
            node,
            mirror,
            pending: Pending::new(tuning).into(),
            queued: Notify::new(),
            route: watch::Sender::default(),
            resumed: Notify::new(),
            unanswered_sweeps: AtomicU32::new(u32::MAX),
            is_draining: AtomicBool::new(false),
            answering: Arc::default(),
            lag: Lag::default(),
            steady: Steady::since(Instant::now()),
            silent_sweeps: AtomicU32::new(0),
            is_cut_off: watch::Sender::new(false),
            deadline: tuning.calm.deadline,
            waits: Mutex::default(),
        }
    }

    pub async fn run(self: Arc<Self>) -> Infallible {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().forward());
        tasks.spawn(self.clone().watch_lag());
        tasks.spawn(self.clone().confirm());
        let this = self.clone();
        tasks.spawn(async move { this.watch_round_trip(&this.conditions[3]).await });
        let this = self.clone();
        tasks.spawn(async move { this.screen.run(|batch| this.clone().screen_batch(batch)).await });
        if let Some(upstream) = self.upstream.clone() {
            tasks.spawn(async move { upstream.run().await });
        }
        let aside = self.aside.clone();
        tasks.spawn(async move { aside.run().await });
        tasks.spawn(self.sweep());
        match tasks.join_next().await.expect("tasks were spawned") {
            Err(stopped) => std::panic::resume_unwind(stopped.into_panic()),
        }
    }

    /// Takes in a transaction whose signer is not yet known. An error means that this send had no effect.
    pub fn send(self: &Arc<Self>, transaction: Transaction, terms: Terms) -> Result<Sent, RpcError> {
        let (answering, (waiter, outcome)) = (self.answering(), Waiter::alone());
        let taken = self.send_all(vec![(transaction, terms, waiter)], Instant::now()).pop();
        Ok(Sent { outcome, heir: taken.expect("each has a result")?, answering })
    }

    /// The same for many that were `read_at` one time.
    pub fn send_all(
        self: &Arc<Self>,
        sends: Vec<(Transaction, Terms, Waiter)>,
        read_at: Instant,
    ) -> Vec<Result<Option<Heir>, RpcError>> {
        let marks = Vec::from_iter(sends.iter().map(|(transaction, ..)| Marks::of(transaction)));
        let mut pending = self.pending();
        let take = |((transaction, terms, waiter), marks): ((Transaction, Terms, Waiter), &Marks)| {
            let hash = transaction.hash;
            let expires_at_ms = transaction.expires_at_ms().into_iter().chain(terms.expires_at_ms).min();
            // A pending transaction may execute, so a repeat of it joins it and is never turned away.
            if let Some(waiters) = pending.waiters(&hash) {
                waiters.push(waiter);
                return Ok(pending.expires_before(&hash, expires_at_ms).then(|| (transaction, terms).into()));
            }
            self.check_service(hash)?;
            if let Some(refusal) = terms.refusal {
                return Err(refusal.into());
            }
            pending.take_in((transaction, marks), waiter, read_at).map_err(RpcError::overloaded)?;
            expires_at_ms.into_iter().for_each(|at| pending.set_expiry(&hash, at));
            Ok(None)
        };
        let taken = sends.into_iter().zip(&marks).map(take).collect();
        let recoverers = Vec::from_iter(std::iter::from_fn(|| Recoverer::enlist(self, &mut pending)));
        drop(pending);
        recoverers.into_iter().for_each(Recoverer::start);
        taken
    }

    /// See [`Sent::answering`].
    pub fn answering(&self) -> Arc<()> {
        self.answering.clone()
    }

    pub fn has_priority(&self, transaction: &Transaction) -> bool {
        Marks::of(transaction).call.is_some_and(|call| self.pending().priorities.cover(&call))
    }

    fn check_service(&self, hash: TxHash) -> Result<(), RpcError> {
        if !self.is_ready() || self.is_draining() {
            Err(RpcError::NotReady(hash))
        } else if self.lag.is_long() {
            Err(RpcError::overloaded(Overload::GatewayBehind))
        } else {
            Ok(())
        }
    }

    /// Gives receipts for a committed frame.
    pub fn executed(&self, parts: &[PlacedPart], origins: &Origins) {
        let entries = parts.iter().flat_map(|part| &part.outline.entries);
        let hashes = entries.filter(|entry| entry.totals.home > 0).map(|entry| entry.context.hash);
        let mut awaited = {
            let pending = self.pending();
            Vec::from_iter(hashes.clone().map(|hash| pending.home_of(&hash).is_some())).into_iter()
        };
        self.give(PlacedPart::home_receipts(parts, |_| awaited.next() == Some(true)), origins);
        self.note_passed(hashes.filter_map(|hash| hash.first_chunk().copied()));
    }

    /// The same, given the entries that this gateway may be waiting for.
    pub fn give(&self, receipts: Vec<HomeReceipt>, origins: &Origins) {
        let saw_run = self.saw_run(receipts.iter().map(HomeReceipt::hash));
        let (mut pending, now) = (self.pending(), Instant::now());
        let end = |(receipt, saw_it_run): (HomeReceipt, bool)| {
            let raw = pending.raw(&receipt.hash())?.clone();
            let receipt = receipt.with_raw(raw);
            Some((pending.executed(&receipt.hash(), (origins.of(receipt.rank()), saw_it_run), now), receipt))
        };
        let ended = receipts.into_iter().zip(saw_run).filter_map(end).collect();
        drop(pending);
        let confirmed = self.followed.confirmed();
        confirmed.into_iter().for_each(|confirmed| self.mirror.fence.renew(confirmed));
        self.unconfirmed.add(ended, confirmed.filter(|it| it.branch >= self.mirror.fence.level()));
    }

    /// Notes an event that came from the log's leader, without which no receipt is confirmed and no read is answered.
    pub fn hear_ledger(&self) {
        self.silent_sweeps.store(0, Relaxed);
    }

    /// Follows any event but a frame. All earlier frames have been through [`Self::executed`].
    pub fn observe(&self, event: &Event) {
        // The frames between the two come without their origins.
        if matches!(event, Event::Start { .. } | Event::CaughtUp { .. }) {
            let mut pending = self.pending();
            pending.skipped_frames();
            pending.is_replaying = matches!(event, Event::Start { .. });
        }
        let lease = match event {
            Event::Prioritised(priorities) => return self.pending().priorities = priorities.clone(),
            Event::Epoch(_) if !self.mirror.has_caught_up() => return,
            Event::CaughtUp { lease, .. } | Event::Epoch(lease) => lease.clone(),
            _ => return,
        };
        if self.pending().reroute(lease.epoch) {
            self.route.send_replace(lease);
        } else {
            self.resumed.notify_one();
        }
    }

    pub fn session(&self) -> Session {
        self.pending().session
    }

    fn pending(&self) -> MutexGuard<'_, Pending> {
        self.pending.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn is_ready(&self) -> bool {
        self.lag.has_caught_up() && self.silence().max(self.unanswered()) < limits::LOG_SILENCE
    }

    fn tell_readiness(&self) {
        let [log, lag, builder, _] = &self.conditions;
        log.check(
            self.silence() < limits::LOG_SILENCE && self.mirror.ledger().is_ok(),
            "it is not following the log",
        );
        match self.lag.has_caught_up() {
            true => lag.check(!self.lag.is_long(), "it has fallen behind the log"),
            false => lag.fail("it is catching up with the log"),
        }
        builder.check(self.unanswered() < limits::LOG_SILENCE, "no builder answers it");
    }

    fn unanswered(&self) -> Duration {
        SWEEP_INTERVAL.saturating_mul(self.unanswered_sweeps.load(Relaxed))
    }

    fn silence(&self) -> Duration {
        SWEEP_INTERVAL.saturating_mul(self.silent_sweeps.load(Relaxed))
    }

    /// Returns once the log may have had events for [`limits::FEED_STALL`] without the gateway's hearing any, or
    /// the gateway is that far behind.
    pub async fn cut_off(&self) {
        _ = self.is_cut_off.subscribe().wait_for(|is_cut_off| *is_cut_off).await;
    }

    async fn watch_lag(self: Arc<Self>) -> Infallible {
        let this = &*self;
        let ask = || async move {
            let asked = Instant::now();
            let (Status { index, leader, .. }, answered) = (this.ask_log().await?, Instant::now());
            this.aside.note_round_trip(leader, answered - asked);
            Some(async move {
                this.mirror.reach(index).await;
                this.aside.note(Sign::Follower, answered.elapsed());
            })
        };
        self.lag.watch(ask).await
    }

    async fn confirm(self: Arc<Self>) -> Infallible {
        self.unconfirmed.release(|| async { Some(self.ask_log().await?.branch) }).await
    }

    /// Each answer renews the [fence's](Fence) lease.
    async fn ask_log(&self) -> Option<Status> {
        let as_of = tokio::time::Instant::now();
        let status = self.mirror.log().status().await.ok()?;
        self.mirror.fence.renew(Confirmed { branch: status.branch, as_of });
        Some(status)
    }

    async fn sweep(self: Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.steady.tick(Instant::now());
            self.silent_sweeps.fetch_add(1, Relaxed);
            _ = self.unanswered_sweeps.fetch_update(Relaxed, Relaxed, |sweeps| sweeps.checked_add(1));
            self.tell_readiness();
            let is_cut_off =
                self.silence().min(self.lag.unconfirmed()) >= limits::FEED_STALL || self.lag.is_far_behind();
            self.is_cut_off.send_if_modified(|was| std::mem::replace(was, is_cut_off) != is_cut_off);
            let (count, limited, wait) = {
                let mut pending = self.pending();
                pending.sweep(Instant::now());
                (pending.len(), pending.limited_windows(), pending.take_longest_wait())
            };
            self.queued.notify_one();
            self.note_wait(wait);
            metrics::gauge!("flotilla_gateway_pending_transactions").set(count as f64);
            metrics::gauge!("flotilla_gateway_limited_windows").set(limited as f64);
            metrics::gauge!("flotilla_gateway_longest_wait_seconds").set(self.longest_wait());
        }
    }

    fn note_wait(&self, wait: Duration) {
        let mut waits = self.waits.lock();
        waits.rotate_right(1);
        waits[0] = wait;
    }

    /// The longest time from a send to its receipt, among the last second's receipts.
    pub fn longest_wait(&self) -> Duration {
        self.waits.lock().iter().copied().max().unwrap_or_default()
    }

    pub fn home_of(&self, hash: &TxHash) -> Option<Chain> {
        self.pending().home_of(hash)
    }

    /// A pending transaction's bytes, if it is signed for this chain.
    pub fn raw(&self, home: Chain, hash: &TxHash) -> Option<Bytes> {
        let pending = self.pending();
        pending.raw(hash).filter(|_| pending.home_of(hash) == Some(home)).cloned()
    }

    /// A pending transaction's nonce, once its signer is known.
    pub fn nonce_of(&self, hash: &TxHash) -> Option<Nonce> {
        self.pending().nonce_of(hash)
    }

    /// Whether this gateway lately saw the transaction in a frame, gave or showed a receipt for it, or gave up waiting for one.
    pub fn may_have_executed(&self, hash: &TxHash) -> bool {
        self.has_passed(hash) || self.pending().may_have_executed(hash)
    }

    /// See [`Pending::claim`].
    pub fn claim(&self, hash: &TxHash) -> Origin {
        self.pending().claim(hash)
    }

    /// Notes that a client was shown the transaction, so that no copy of it is refused unseen.
    pub fn note_shown(&self, hash: &TxHash) {
        self.pending().note_known(hash);
    }

    /// Waits until the signers of all that is pending now are known.
    pub async fn await_signers(&self) {
        let asked = Instant::now();
        while self.pending().oldest_unrecovered().is_some_and(|since| since <= asked) {
            tokio::time::sleep(SIGNERS_CHECK).await;
        }
    }

    /// Other senders' pending transactions that carry this account's authorizations, after the nonces of those.
    pub fn carriers(&self, authority: flotilla_protocol::Sender) -> Vec<(u64, TxHash)> {
        self.pending().carriers(authority)
    }

    pub fn pending_nonces(&self, sender: flotilla_protocol::Sender) -> Vec<u64> {
        self.pending().nonces(sender)
    }
}
