//! Chain nodes: sharded final state, witnesses and history.
//!
//! A node holds some shards of some chains. For each sealed record it builds their witnesses and new roots in
//! a layer in memory. A reorg drops layers. When a slot is final, and the roots that verifiers found for it
//! are the node's own, its files are synced, and then its writes and index go to disk in one batch.
//!
//! A shard is stored as several *tablets*: equal ranges of its paths, each with its own table and tree.
//!
//! | It serves | For |
//! |---|---|
//! | state and proofs | the newest final slot and at least the [`READ_WINDOW`] before it |
//! | witnesses | every sealed record, and [`MIN_WITNESS_SLOTS`] to [`MAX_WITNESS_SLOTS`] final ones |
//! | blocks | every final slot: recent ones from its disk, and older ones from the log |
//! | the transaction index | every final slot: recent ones from its database, and older ones from the archive |
//!
//! The log's placement says which shards those are. A node copies those that it lacks from other nodes, and failing that
//! replays the log from a snapshot in the archive, or from genesis. A new shard's read window starts at the slot
//! copied. A failure of the disk stops the node, except in reading a final slot's witnesses, blocks or header. So does a
//! store that is not of the log's history, from which nothing is served.

pub mod genesis;

mod archived;
mod archivist;
mod blocks;
mod bookmark;
mod budget;
mod census;
mod database;
mod error;
mod files;
mod follow;
mod history;
mod holds;
mod index;
mod intake;
mod keeper;
mod label;
mod ledger;
mod leftovers;
mod legacy;
mod os;
mod proof;
mod prune;
mod readiness;
mod recall;
mod records;
mod salvage;
mod service;
mod snapshot;
mod state;
mod stored;
mod transfer;
mod window;
mod witnesses;

pub use archived::ArchivedSnapshot;
pub use census::{Census, CensusError};
pub use database::open_or_create;
pub use error::Error;
pub use holds::hold;
pub use label::check_network;
pub use ledger::Ledger;
pub use legacy::{Unheaded, describe, rehead};
pub use prune::{PruneError, Pruned, Reader, gone_records, is_gone, prune};
pub use salvage::{ChainDisk, Soundness, StoredSlot, check_newest_of_snapshot, check_snapshot};
pub use snapshot::{snapshot_belongs_to, snapshot_folder, snapshot_slots, snapshot_sources};
pub use state::leaves;
pub use stored::Stored;
pub use witnesses::{MAX_WITNESS_SLOTS, MIN_WITNESS_SLOTS, WITNESS_BYTES};

use budget::Budget;
use error::Result;
use files::StoreDir;
use flotilla_log::{GetFinalHeader, GetFinalSlot, GetProgress, LogClient, Progress};
use flotilla_net::{Node, Router};
use flotilla_protocol::{Shard, cluster::NodeSpec};
use futures::future::BoxFuture;
use keeper::{Change, Keeper};
use service::Service;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{mpsc, oneshot, watch};

/// How many slots before its newest final one a node can read state at, unless its `state_slots` is more.
pub const READ_WINDOW: u64 = 32;
/// The most keys in one read.
pub const MAX_READ_KEYS: usize = 16 << 10;

/// The index goes to the archive this many slots at a time. A new copy of a shard reads up to twice as many blocks.
pub const INDEX_SLOTS: u64 = 256;

const DEFAULT_BLOCKS_MIB: u64 = 2048;
/// A voter that has just started asks every second what is final here, and must not miss a node that is ahead of it.
const LAST_WORD: Duration = Duration::from_secs(5);

/// Runs a chain node. Returns only on a fatal error.
pub async fn run(node: Node, genesis: impl genesis::Source) -> Result<()> {
    run_tuned(node, genesis, INDEX_SLOTS).await
}

/// The same with another [`INDEX_SLOTS`], so that a short test reaches the archive.
/// It is boxed so that this crate compiles it, and its callers do not.
pub fn run_tuned(
    node: Node,
    genesis: impl genesis::Source,
    index_slots: u64,
) -> BoxFuture<'static, Result<()>> {
    Box::pin(start(node, genesis, index_slots))
}

async fn start(node: Node, genesis: impl genesis::Source, index_slots: u64) -> Result<()> {
    let (publisher, published) = watch::channel(None);
    let newest: service::Published = published.clone();
    let (failures, mut failed) = mpsc::channel(1);
    let log = LogClient::of(&node);
    let budget = budget::Budget::new(node.spec.cache_mib, node.spec.shards.len());
    let recall = recall::Recall::new(log.clone(), budget.recalled_blocks());
    let finder = index::Finder::new(log.clone(), budget.recalled_blocks() / 4);
    let (placements, suspect) = (log.placements(), finder.suspect.clone());
    let service = Service::new(published.clone(), failures, recall, finder, node.spec.threads);
    let router = transfer::add_routes(service.clone().router(), service, node.net.alarm.clone());
    let vetter = flotilla_view::Vetter::new(log.clone());
    let router = flotilla_view::add_relay_routes(router, &node.net, placements.clone(), vetter.clone());
    let (stores, offers) = (published.clone(), intake::Offers::default());
    let router = index::lend_filters(router, published.clone());
    let askers = census::Askers::default();
    let router = askers.clone().add_route(offers.clone().add_route(router));
    let router = router.route(move |GetFinalHeader(slot)| records::serve(stores.borrow().clone(), slot));
    let unarchived_lag =
        node.cluster.archives.is_empty().then_some(node.cluster.params.max_unfinal_slots as usize);
    let predates_tallies = node.cluster.params.rules < flotilla_protocol::Rules::V4;
    let settings = Settings {
        index_slots,
        unarchived_lag,
        predates_tallies,
        ..Settings::new(&node.spec, node.data_dir.clone())
    };
    // The log starts only once it knows that this node is not ahead of it, so the answer waits for nothing else.
    let on_disk = settings.clone();
    let started_at = in_thread(move || Ok(ChainDisk::open(&on_disk)?.map(|disk| disk.progress())));
    let started_at = started_at.await?.unwrap_or_default();
    let seen = bookmark::Seen::new(started_at, &log);
    let heard = seen.clone();
    let progress = move || match newest.borrow().as_deref() {
        Some(Stored { slot, record, shards, .. }) => {
            Progress { newest_final: (*slot, *record), has_shards: !shards.is_empty(), ..heard.progress() }
        }
        None => heard.progress(),
    };
    let with_progress = |router: Router| {
        let (all, of_final) = (progress.clone(), progress.clone());
        let router = router.route(move |GetProgress| std::future::ready(all()));
        router.route(move |GetFinalSlot| std::future::ready(of_final().newest_final))
    };
    let genesis_trouble = watch::Sender::new(None);
    let keeper = Keeper {
        node: node.clone(),
        log: log.clone(),
        settings,
        genesis: Arc::new(genesis),
        genesis_trouble,
        placements,
        published,
        suspect,
        vetter,
        offers,
        askers,
        seen,
    };
    let stopped = tokio::select! {
        served = node.serve(with_progress(router)) => served.map_err(Error::from),
        worked = work(keeper, started_at, publisher) => worked,
        never = log.follow_revocations(&node) => match never {},
        other = log.other_history() => Err(other.into()),
        Some(failure) = failed.recv() => Err(failure),
    };
    if let Err(error @ Error::OtherHistory(_)) = &stopped {
        tracing::error!(%error, "this node stops");
        _ = tokio::time::timeout(LAST_WORD, node.serve(with_progress(Router::new()))).await;
    }
    stopped
}

async fn work(keeper: Keeper, disk: Progress, publisher: follow::Publisher) -> Result<()> {
    // Nothing is served from a store of another history, and nothing in it is changed.
    if let Progress { has_shards: true, newest_final: (slot, record), .. } = disk {
        tokio::select! {
            biased;
            confirmed = keeper.log.confirm_final(slot, record) => confirmed?,
            never = keeper.log.tell_progress(disk) => match never {},
        }
    }
    let (settings, cluster) = (keeper.settings.clone(), keeper.node.cluster.clone());
    let ledger = in_thread(move || {
        if !StoreDir::of(&settings.data_dir).exists()? {
            let dir = StoreDir::incoming(&settings.data_dir)?;
            history::History::open(&dir, settings.budget)?.complete(&history::Head::default())?;
            dir.adopt()?;
        }
        label::write(&StoreDir::of(&settings.data_dir), &cluster.params)?;
        Ledger::open(settings)
    })
    .await?;
    keeper.learn_placement().await;
    let ((caught_up, progress), (applied, sealed)) = (watch::channel(false), watch::channel(0));
    tokio::select! {
        stopped = serve(ledger, &keeper, publisher, caught_up, applied) => stopped,
        never = bookmark::keep(&keeper.seen, StoreDir::of(&keeper.node.data_dir)) => match never {},
        never = readiness::report(&keeper.node, &keeper.log, keeper.genesis_trouble.subscribe(), keeper.placements.clone(), keeper.published.clone(), progress, sealed) => match never {},
    }
}

/// Publishes the store, and keeps it up with the log and the placement.
async fn serve(
    mut ledger: Ledger,
    keeper: &Keeper,
    publisher: follow::Publisher,
    caught_up: watch::Sender<bool>,
    applied: watch::Sender<flotilla_protocol::Slot>,
) -> Result<()> {
    loop {
        tracing::info!(
            final_slot = ledger.final_slot(),
            shards = ledger.shards().len(),
            "serving from the store"
        );
        metrics::gauge!("flotilla_chain_shards").set(ledger.shards().len() as f64);
        follow::publish(&publisher, &ledger);
        let (caught_up, change) = (caught_up.clone(), keeper.next_change());
        let (mut paused, change) =
            follow::follow(ledger, keeper, caught_up, applied.clone(), publisher.clone(), change).await?;
        ledger = match change {
            Change::Hold(shards) => in_thread(move || paused.hold(shards).map(|()| paused)).await?,
            Change::Join(joiner) => {
                let joiner = transfer::catch_up(&keeper.log, *joiner, paused.final_slot()).await?;
                in_thread(move || paused.absorb(joiner).map(|()| paused)).await?
            }
        };
    }
}

/// The folder that holds a node's store.
pub fn store_folder(data_dir: &Path) -> PathBuf {
    data_dir.join("store")
}

/// What a store needs to know of its node.
#[derive(Clone, Debug)]
pub struct Settings {
    data_dir: PathBuf,
    /// Those that genesis is built for, in ascending order.
    shards: Vec<Shard>,
    threads: usize,
    block_bytes: u64,
    /// With no archive, how many final slots one node can be ahead of every copy of another shard. A restore can bring
    /// their state to one slot only if all nodes have their blocks of those slots.
    unarchived_lag: Option<usize>,
    /// Whether the network began under a release that could lose rows of the index in silence.
    predates_tallies: bool,
    read_window: u64,
    index_slots: u64,
    budget: Budget,
}

impl Settings {
    pub fn new(spec: &NodeSpec, data_dir: PathBuf) -> Self {
        let mut shards = spec.shards.clone();
        shards.sort();
        shards.dedup();
        Self {
            data_dir,
            threads: spec.threads.max(1),
            block_bytes: spec.blocks_mib.unwrap_or(DEFAULT_BLOCKS_MIB).saturating_mul(1 << 20),
            unarchived_lag: None,
            predates_tallies: false,
            read_window: spec.state_slots.unwrap_or(READ_WINDOW),
            budget: Budget::new(spec.cache_mib, shards.len()),
            index_slots: INDEX_SLOTS,
            shards,
        }
    }

    fn block_limits(&self) -> window::Limits {
        let least = 1 + self.unarchived_lag.unwrap_or(0);
        window::Limits { slots: least..=blocks::MAX_BLOCK_SLOTS, bytes: self.block_bytes }
    }

    fn for_shards(self, shards: Vec<Shard>) -> Self {
        Self { budget: self.budget.for_shards(shards.len()), shards, ..self }
    }

    /// In ascending order.
    fn tablets(&self) -> Vec<Shard> {
        self.shards.iter().flat_map(|&shard| self.budget.tablets_of(shard)).collect()
    }

    fn pool(&self) -> rayon::ThreadPool {
        os::SLOTS.pool("shards", self.threads)
    }
}

/// Runs long blocking work on a thread of its own, which a runtime that is shutting down does not wait for.
async fn in_thread<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (done, result) = oneshot::channel();
    std::thread::spawn(move || {
        os::SLOTS.adopt();
        done.send(work())
    });
    result.await.unwrap_or(Err(Error::Panicked))
}
