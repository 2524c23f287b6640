//! The gateway's copy of the network: a ledger and a view that follow the log, and the way to older data.
//!
//! A copy can be stale without knowing it. So any read that a later event could change begins with
//! [`Mirror::catch_up`], which asks the log for its committed position and waits to reach it.

mod freshness;
mod history;
mod parts;
mod position;
mod progress;
mod revised;
mod roots;
mod source;
mod state;
mod transactions;

pub use freshness::Claim;
pub use source::{Local, Source};
pub use state::State;
pub use transactions::{Fate, Seen};

use crate::{
    block::{Placed, PlacedPart, SlotHeader},
    error::RpcError,
    history::History,
    ledger::{Inherited, Ledger},
    send::Fence,
};
use alloy_primitives::TxHash;
use flotilla_log::{LogClient, Reached, ledger::restored_through};
use flotilla_protocol::{
    Chain, Event, ExtendError, Extract, Frame, Lease, LogIndex, Outline, Params, RecordHeader, Redo, Reorg,
    Slot, rpc::shard::Location,
};
use flotilla_view::SharedView;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use parts::Parts;
use position::{Position, behind};
use progress::{Progress, SeenReorg};
use quick_cache::sync::Cache;
use revised::Revised;
use std::{sync::Arc, time::Instant};
use tokio::sync::{broadcast, watch};

/// Headers of final slots, at about 20 KB each. The longest fee history must fit, or each would fetch them all.
const CACHED_HEADERS: usize = 2 * crate::limits::FEE_HISTORY_BLOCKS as usize;
/// Hashes of final transactions, at about 50 bytes each.
const SHOWN_FINAL: usize = 1 << 16;
const UNREAD_REORGS: usize = 64;

pub struct Mirror {
    pub params: Params,
    pub source: Source,
    pub fence: Fence,
    /// The view changes slot only while this is locked for writing, so the two agree on which is open.
    /// Whoever needs both locks takes the view's first, so that receipts never wait for that one.
    head: RwLock<Head>,
    position: Arc<Position>,
    /// Marked changed when the sealed slots do.
    sealed: watch::Sender<()>,
    /// Marked changed with them, and at each frame.
    executed: watch::Sender<()>,
    reorgs: broadcast::Sender<Upheaval>,
    headers: Cache<Slot, SlotHeader>,
    /// Final transactions that a client was lately told of, which the ledger may not hold.
    shown_final: Cache<TxHash, ()>,
    /// Where the chain nodes lately found final transactions.
    locations: Cache<(Chain, TxHash), Location>,
    parts: Arc<Parts>,
    revised: Revised,
}

struct Head {
    ledger: Ledger,
    lease: Lease,
    /// The operator's newest.
    settings: Option<flotilla_protocol::Settings>,
    caught_up: bool,
    progress: Progress,
}

impl Head {
    /// Clients may have been told that the slots which a restore brought back are final, so they must be so here first.
    fn may_answer(&self) -> bool {
        self.caught_up && self.ledger.heights().finalized >= restored_through(&self.lease)
    }
}

#[derive(Clone, Debug)]
pub enum Upheaval {
    Reorg {
        reorg: Arc<Reorg>,
        revoked: u64,
    },
    /// The gateway lost its place in the log, and may have missed reorgs.
    Gap,
}

impl Mirror {
    /// `slot_bytes` is the ledger's budget.
    pub fn new(params: Params, log: LogClient, view: SharedView, slot_bytes: usize) -> Self {
        Self::with(params, Position::new(Some(log.clone())), Source::Cluster(log, view), slot_bytes)
    }

    /// It is moved by [`Self::advance`], and follows no events.
    pub fn of_history(params: Params, history: Arc<dyn History>) -> Self {
        Self::with(params, Position::new(None), Source::Local(Local(history)), 0)
    }

    fn with(params: Params, position: Arc<Position>, source: Source, slot_bytes: usize) -> Self {
        let genesis = Arc::new(RecordHeader::genesis(&params));
        let ledger = Ledger::new(
            genesis.clone(),
            genesis.child(0, 0),
            slot_bytes,
            params.chain_ids,
            params.first_block,
        );
        Self {
            params,
            position,
            source,
            fence: Fence::default(),
            head: RwLock::new(Head {
                ledger,
                lease: Lease::default(),
                settings: None,
                caught_up: false,
                progress: Progress::new(Instant::now()),
            }),
            sealed: watch::Sender::new(()),
            executed: watch::Sender::new(()),
            reorgs: broadcast::Sender::new(UNREAD_REORGS),
            headers: Cache::new(CACHED_HEADERS),
            shown_final: Cache::new(SHOWN_FINAL),
            locations: Cache::new(SHOWN_FINAL),
            parts: Parts::new(),
            revised: Revised::default(),
        }
    }

    /// For the code that follows the log or sends, which a local history has none of.
    fn cluster(&self) -> (&LogClient, &SharedView) {
        let Source::Cluster(log, view) = &self.source else { unreachable!("only a cluster has a log") };
        (log, view)
    }

    pub fn log(&self) -> &LogClient {
        self.cluster().0
    }

    pub fn shards(&self) -> Result<&flotilla_view::Shards, RpcError> {
        let absent = || RpcError::Execution("a follower serves no witnesses: ask a gateway".into());
        self.source.view().map(SharedView::shards).ok_or_else(absent)
    }

    /// Takes the newest record of a local history.
    pub fn advance(&self, newest: Arc<RecordHeader>) {
        let mut head = self.head.write();
        head.ledger.restart(newest.clone(), newest.child(newest.env.branch, 0));
        head.progress.advance(self.source.check(Claim::Present).is_ok(), Instant::now());
        head.caught_up = true;
        drop(head);
        self.position.set(Some(Reached::default()));
        self.sealed.send_replace(());
        self.executed.send_replace(());
    }

    /// Adds a frame to the ledger.
    pub fn extend(&self, frame: &Frame, parts: Vec<Outline>) -> Result<Vec<PlacedPart>, ExtendError> {
        let (parts, is_redoing) = {
            let Head { ledger, progress, .. } = &mut *self.head.write();
            progress.heard_builder(Instant::now());
            (ledger.extend(frame, parts)?, ledger.is_redoing())
        };
        self.revised.executed(&parts);
        if !is_redoing {
            self.revised.clear();
        }
        Ok(parts)
    }

    /// The same for a gateway that only sends. Returns its own entries.
    pub fn pass(&self, extract: Extract) -> Result<Vec<Placed>, ExtendError> {
        let Head { ledger, progress, .. } = &mut *self.head.write();
        progress.heard_builder(Instant::now());
        ledger.pass(extract)
    }

    /// Adds to the view a frame that the ledger has.
    pub fn write(&self, parts: &[PlacedPart]) {
        self.cluster().1.write().apply(parts.iter().map(|part| (part.outline.chain, &part.outline.changes)));
        self.executed.send_replace(());
    }

    /// Comes before the `CaughtUp` that names the redo.
    pub fn inherit(&self, inherited: Inherited, redo: Arc<Redo>, cursor: u64) {
        self.head.write().ledger.inherit(inherited, redo, cursor);
    }

    /// All that [`Self::observe`] does with a heartbeat.
    pub fn hear_builder(&self) {
        self.head.write().progress.heard_builder(Instant::now());
    }

    /// Applies any event but a frame.
    pub fn observe(&self, event: &Event) {
        let mut evicted = Vec::new();
        let mut view = self.cluster().1.write();
        let mut head = self.head.write();
        let was_closed = !head.may_answer();
        view.observe(event);
        let now = Instant::now();
        head.progress.observe(event, now);
        match event {
            Event::Start { base, open } => {
                head.ledger.restart(base.clone(), open.clone());
                head.caught_up = false;
                self.position.set(None);
                _ = self.reorgs.send(Upheaval::Gap);
            }
            Event::CaughtUp { lease, .. } => (head.lease, head.caught_up) = (lease.clone(), true),
            Event::Epoch(lease) => head.lease = lease.clone(),
            Event::Configured(settings) => head.settings = Some(*settings),
            Event::Sealed { record, next } => head.ledger.seal(record.clone(), next.clone()),
            Event::Verified { slot, roots } => head.ledger.verify(*slot, roots.clone()),
            Event::Final { slot } => evicted = head.ledger.finalize(*slot),
            Event::Reorg(reorg) => {
                self.fence.raise(reorg.open.branch);
                let revoked = head.ledger.reorg(reorg);
                let (fork, records) = (reorg.fork.slot(), reorg.dropped.len());
                head.progress.add_reorg(SeenReorg { at: now, fork, records, revoked });
                tracing::warn!(fork, records, revoked, "reorg");
                metrics::counter!("flotilla_gateway_revoked_total").increment(revoked);
                _ = self.reorgs.send(Upheaval::Reorg { reorg: reorg.clone(), revoked });
            }
            Event::Heartbeat
            | Event::Frame(_)
            | Event::Origins(_)
            | Event::Extract(_)
            | Event::Prioritised(_) => {}
        }
        let has_opened = was_closed && head.may_answer();
        drop((head, view));
        drop(evicted);
        if has_opened || matches!(event, Event::CaughtUp { .. } | Event::Sealed { .. } | Event::Reorg(_)) {
            self.sealed.send_replace(());
            self.executed.send_replace(());
        }
    }

    /// Publishes that the events so far are fully applied.
    pub fn reached(&self, reached: Reached) {
        if self.head.read().may_answer() {
            self.position.set(Some(reached));
        }
    }

    pub async fn reach(&self, index: LogIndex) {
        self.position.reach(Reached { index, ..Reached::default() }).await;
    }

    /// Waits until the gateway has applied everything that the log had committed when this was called.
    pub async fn catch_up(&self) -> Result<(), RpcError> {
        self.position.catch_up().await
    }

    /// For an answer about the newest state, from any kind of node.
    pub async fn reach_present(&self) -> Result<(), RpcError> {
        self.catch_up().await?;
        self.source.check(Claim::Present)
    }

    /// The follower waits for this guard, so hold it only to copy things out.
    pub fn ledger(&self) -> Result<MappedRwLockReadGuard<'_, Ledger>, RpcError> {
        // Every read of a block begins here, whatever cache then has it.
        self.source.check(Claim::Past)?;
        RwLockReadGuard::try_map(self.head.read(), |head| head.may_answer().then_some(&head.ledger))
            .map_err(|_| behind())
    }

    /// Whether the events are live ones, and not a replay after a `Start`.
    pub fn has_caught_up(&self) -> bool {
        self.head.read().caught_up
    }

    pub fn progress(&self) -> Progress {
        self.head.read().progress.clone()
    }

    pub fn lease(&self) -> Lease {
        self.head.read().lease.clone()
    }

    /// Enough for a new transaction in the open slot, and in the next that has the operator's newest settings.
    pub async fn gas_price(&self) -> Result<u64, RpcError> {
        self.reach_present().await?;
        let open = self.params.settings_in(self.ledger()?.open_env()).base_fee;
        Ok(self.head.read().settings.map_or(open, |newest| open.max(newest.base_fee)))
    }

    /// Waits while `slot` is the open one.
    pub async fn await_seal(&self, slot: Slot) -> Result<(), RpcError> {
        let mut sealed = self.watch_sealed();
        while self.ledger()?.open_env().slot == slot {
            _ = sealed.changed().await;
        }
        Ok(())
    }

    pub fn watch_sealed(&self) -> watch::Receiver<()> {
        self.sealed.subscribe()
    }

    pub fn watch_executed(&self) -> watch::Receiver<()> {
        self.executed.subscribe()
    }

    pub fn watch_reorgs(&self) -> broadcast::Receiver<Upheaval> {
        self.reorgs.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{TestCluster, spec};
    use flotilla_protocol::{Shard, Tip, cluster::Role};
    use flotilla_view::{Shards, Vetter};
    use futures::FutureExt;

    fn started() -> (Mirror, Tip) {
        let mut chain = spec("chain", Role::Chain);
        let params = Params { chains: 1, ..Params::default() };
        chain.shards = params.all_chains().iter().flat_map(|chain| Shard::all(chain, 0)).collect();
        let cluster = TestCluster::new(
            params.clone(),
            vec![spec("gateway", Role::Gateway), spec("log", Role::Log), chain],
        );
        let node = cluster.node("gateway");
        let log = LogClient::of(&node);
        let view = SharedView::new(Shards::following(&node.net, log.placements(), Vetter::default()), 1);
        let base = Arc::new(RecordHeader::genesis(&params));
        let tip = Tip::open(base.child(0, 1), params.chains);
        let mirror = Mirror::new(params, log, view, 0);
        mirror.observe(&Event::Start { base, open: tip.env().clone() });
        (mirror, tip)
    }

    #[tokio::test]
    async fn a_commit_misses_a_fee_recipient_that_has_left_memory() {
        use flotilla_machine::{Access, Error, Tip};
        let ((mirror, _), lease) = (started(), Lease { epoch: 0, holder: None });
        mirror.observe(&Event::CaughtUp { lease, redo: None, redo_cursor: 0 });
        let tip = Tip {
            chain: Chain::new(1).unwrap(),
            coinbase: [1; 20].into(),
            amount: alloy_primitives::U256::ONE,
        };
        let committed =
            mirror.state_after(Some(0)).unwrap().commit(&Access { tip: Some(tip), ..Access::default() });
        assert!(matches!(committed, Err(Error::Missing(keys)) if keys == [(tip.chain, tip.key())]));
    }

    #[tokio::test]
    async fn it_answers_nothing_until_it_has_applied_the_finality_of_restored_slots() {
        let (mirror, mut tip) = started();
        let answers_after = |index, event| {
            mirror.observe(&event);
            mirror.reached(Reached { index, ..Reached::default() });
            [mirror.ledger().is_ok(), mirror.reach(0).now_or_never().is_some()]
        };
        for _ in 0..2 {
            answers_after(0, Event::Sealed { record: tip.seal(1).into(), next: tip.env().clone() });
        }
        let lease = Lease { epoch: 2 << 24, holder: None };
        assert_eq!(restored_through(&lease), 2);
        assert_eq!(answers_after(1, Event::CaughtUp { lease, redo: None, redo_cursor: 0 }), [false; 2]);
        assert_eq!(answers_after(2, Event::Final { slot: 1 }), [false; 2]);
        assert_eq!(answers_after(3, Event::Final { slot: 2 }), [true; 2]);
    }
}
