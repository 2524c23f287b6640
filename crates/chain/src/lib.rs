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
//! | the transaction index | every final slot |
//!
//! A node that starts with no store builds genesis if nothing is final yet. Otherwise it copies its shards
//! from other nodes, and failing that builds genesis and replays the log. After a copy its read window starts at
//! the slot copied. Any failure of the disk stops the node.

pub mod genesis;

mod blocks;
mod budget;
mod error;
mod files;
mod follow;
mod history;
mod ledger;
mod os;
mod proof;
mod recall;
mod service;
mod state;
mod stored;
mod transfer;
mod window;
mod witnesses;

pub use error::Error;
pub use ledger::Ledger;
pub use stored::Stored;
pub use witnesses::{MAX_WITNESS_SLOTS, MIN_WITNESS_SLOTS, WITNESS_BYTES};

use budget::Budget;
use error::Result;
use files::StoreDir;
use flotilla_log::{GetFinalSlot, LogClient};
use flotilla_net::Node;
use flotilla_protocol::{RecordHash, RecordHeader, Shard, Slot, cluster::NodeSpec, genesis::GenesisState};
use service::Service;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::sync::{mpsc, oneshot, watch};

/// How many slots before its newest final one a node can read state at, unless its `state_slots` is more.
pub const READ_WINDOW: u64 = 32;
/// The most keys in one read.
pub const MAX_READ_KEYS: usize = 16 << 10;

const DEFAULT_BLOCKS_MIB: u64 = 2048;

/// Runs a chain node. Returns only on a fatal error.
pub async fn run(node: Node, genesis: Arc<dyn GenesisState>) -> Result<()> {
    let (publisher, published) = watch::channel(None);
    let newest: service::Published = published.clone();
    let (failures, mut failed) = mpsc::channel(1);
    let log = LogClient::new(&node.net, node.cluster.clone());
    let budget = budget::Budget::new(node.spec.cache_mib, node.spec.shards.len());
    let recall = recall::Recall::new(log.clone(), budget.recalled_blocks());
    let service = Service::new(published, failures, recall, node.spec.threads)?;
    let router = transfer::add_routes(service.clone().router(), service);
    let router = flotilla_view::add_relay_routes(router, &node.net, log.placements());
    let settings = Settings::new(&node.spec, node.data_dir.clone());
    // The log starts only once it knows that this node is not ahead of it, so the answer waits for nothing else.
    let on_disk = settings.clone();
    let started_at = in_thread(move || final_on_disk(&on_disk)).await?.map_or(0, |(slot, _)| slot);
    let router = router.route(move |GetFinalSlot| {
        std::future::ready(newest.borrow().as_ref().map_or(started_at, |stored| stored.slot))
    });
    let work = async {
        let chains = settings.shards.iter().map(|shard| shard.chain).collect();
        if !StoreDir::of(&node.data_dir).exists()? {
            create_store(&node, &log, &settings, genesis).await?;
        }
        let ledger = in_thread(move || Ledger::open(settings)).await?;
        tracing::info!(final_slot = ledger.final_slot(), "opened the store");
        follow::follow(ledger, log, chains, node.ready.clone(), publisher).await
    };
    let stopped = tokio::select! {
        served = node.serve(router) => served.map_err(Error::from),
        worked = work => worked,
        Some(failure) = failed.recv() => Err(failure),
    };
    node.ready.set(false);
    stopped
}

/// The folder that holds a node's store.
pub fn store_folder(data_dir: &Path) -> PathBuf {
    data_dir.join("store")
}

/// The newest final slot and record in a store that is not open, if there is a store.
pub fn final_on_disk(settings: &Settings) -> Result<Option<(Slot, RecordHash)>> {
    let dir = StoreDir::of(&settings.data_dir);
    let head = dir.exists()?.then(|| history::History::open(&dir, settings.budget)?.head()).transpose()?;
    Ok(head.map(|head| (head.slot, head.record)))
}

async fn create_store(
    node: &Node,
    log: &LogClient,
    settings: &Settings,
    genesis: Arc<dyn GenesisState>,
) -> Result<()> {
    let finalized = loop {
        match log.status().await {
            Ok(status) => break status.finalized,
            Err(error) => tracing::info!(%error, "waiting for the log, to learn whether the network is new"),
        }
        tokio::time::sleep(follow::RETRY_PAUSE).await;
    };
    if finalized > 0 {
        if transfer::copy(node, log, settings).await? {
            return Ok(());
        }
        tracing::warn!(finalized, "no other node can supply these shards; replaying the log from genesis");
    }
    let (settings, record) = (settings.clone(), RecordHeader::genesis(&node.cluster.params).hash());
    in_thread(move || genesis::build(&settings, &*genesis, record)).await
}

/// What a store needs to know of its node.
#[derive(Clone, Debug)]
pub struct Settings {
    data_dir: PathBuf,
    /// In ascending order.
    shards: Vec<Shard>,
    threads: usize,
    block_bytes: u64,
    read_window: u64,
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
            read_window: spec.state_slots.unwrap_or(READ_WINDOW),
            budget: Budget::new(spec.cache_mib, shards.len()),
            shards,
        }
    }

    /// In ascending order.
    fn tablets(&self) -> Vec<Shard> {
        self.shards.iter().flat_map(|&shard| self.budget.tablets_of(shard)).collect()
    }

    fn pool(&self) -> Result<rayon::ThreadPool> {
        pool("shards", self.threads, os::Priority::Slots)
    }
}

fn pool(name: &'static str, threads: usize, priority: os::Priority) -> Result<rayon::ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new().thread_name(move |index| format!("{name}-{index}"));
    Ok(builder.num_threads(threads.max(1)).start_handler(move |_| os::step_back(priority)).build()?)
}

/// Runs long blocking work on a thread of its own, which a runtime that is shutting down does not wait for.
async fn in_thread<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (done, result) = oneshot::channel();
    std::thread::spawn(move || {
        os::step_back(os::Priority::Slots);
        done.send(work())
    });
    result.await.unwrap_or(Err(Error::Panicked))
}
