//! The receiving side of a copy.

use super::{Cursor, NextPage, Page, Pin, blocks};
use crate::{
    READ_WINDOW, Settings,
    error::{Error, Result},
    files::StoreDir,
    history::{Head, History},
    in_thread,
    ledger::check_root,
    service::Reply,
    state::{Grid, TableWriter, leaves},
};
use alloy_primitives::B256;
use flotilla_log::LogClient;
use flotilla_net::Node;
use flotilla_protocol::{
    ChainRoots, Shard, Slot,
    cluster::NodeSpec,
    rpc::{Request, shard::Progress},
};
use futures::future::join_all;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

/// How long to go on with copies that are down or failing, before leaving it to a replay from genesis.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);
const PAGE_ATTEMPTS: usize = 3;
/// Copies that fail part-way are given up after this many.
const MAX_COPIES: usize = 4;
const QUEUED_PAGES: usize = 4;

enum Failure {
    /// Another try may work.
    Source {
        node: String,
        cause: String,
    },
    Log(String),
    Local(Error),
}

impl Failure {
    fn of(source: &NodeSpec, cause: impl ToString) -> Self {
        Self::Source { node: source.name.clone(), cause: cause.to_string() }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Local(error)
    }
}

/// Who sends which shards, all as of one slot.
struct Plan<'a> {
    slot: Slot,
    sources: Vec<(&'a NodeSpec, Vec<Shard>)>,
}

/// Gives the node a store copied from others. Returns false, leaving it with none, if they cannot supply one.
pub async fn copy(node: &Node, log: &LogClient, settings: &Settings) -> Result<bool> {
    if settings.shards.iter().any(|&shard| node.cluster.holders(shard).count() < 2) {
        return Ok(false);
    }
    let (mut failed, mut deadline) = (Vec::new(), Instant::now() + PATIENCE);
    while failed.len() < MAX_COPIES && Instant::now() < deadline {
        if let Some(plan) = plan(node, settings, &failed).await {
            match attempt(node, log, settings, plan).await {
                Ok(()) => return Ok(true),
                Err(Failure::Local(error)) => return Err(error),
                Err(Failure::Log(cause)) => {
                    tracing::warn!(cause, "cannot read the roots to check a copy against")
                }
                Err(Failure::Source { node, cause }) => {
                    tracing::warn!(source = node, cause, "a copy failed");
                    failed.push(node);
                }
            }
            deadline = Instant::now() + PATIENCE;
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(false)
}

/// Takes each shard from the copy that is furthest on, preferring those that have not failed.
async fn plan<'a>(node: &'a Node, settings: &Settings, failed: &[String]) -> Option<Plan<'a>> {
    let shares_a_shard = |other: &&NodeSpec| other.shards.iter().any(|shard| settings.shards.contains(shard));
    let others =
        node.cluster.nodes.iter().filter(|other| other.name != node.spec.name).filter(shares_a_shard);
    let ask = async |other| Some((other, call(node, other, &Progress, PROGRESS_TIMEOUT).await.ok()?));
    let reached: Vec<(&NodeSpec, Slot)> = join_all(others.map(ask)).await.into_iter().flatten().collect();
    let mut chosen = BTreeMap::<_, Vec<_>>::new();
    for &shard in &settings.shards {
        let holders = (0..reached.len()).filter(|&at| reached[at].0.shards.contains(&shard));
        let best = holders.max_by_key(|&at| (!failed.contains(&reached[at].0.name), reached[at].1))?;
        chosen.entry(best).or_default().push(shard);
    }
    // One source may still be catching up, and the others can go back only so far. Slot 0 has no roots.
    let slots = chosen.keys().map(|&at| reached[at].1);
    let (slot, newest) = (slots.clone().min()?, slots.max()?);
    if slot == 0 || newest - slot > READ_WINDOW / 2 {
        return None;
    }
    Some(Plan { slot, sources: chosen.into_iter().map(|(at, shards)| (reached[at].0, shards)).collect() })
}

async fn attempt(
    node: &Node,
    log: &LogClient,
    settings: &Settings,
    Plan { slot, sources }: Plan<'_>,
) -> Result<(), Failure> {
    let started = Instant::now();
    let info = log.header(slot).await.map_err(|error| Failure::Log(error.to_string()))?;
    let verified = info.filter(|info| info.is_final).and_then(|info| Some((info.header.hash(), info.roots?)));
    let (record, roots) = verified.ok_or_else(|| Failure::Log(format!("slot {slot} is not final")))?;
    let (data_dir, budget) = (settings.data_dir.clone(), settings.budget);
    let (dir, history) = in_thread(move || {
        let dir = StoreDir::incoming(&data_dir)?;
        History::open(&dir, budget).map(|history| (dir, history))
    })
    .await?;

    let names: BTreeSet<_> = sources.iter().map(|(source, _)| &source.name).collect();
    tracing::info!(slot, sources = ?names, "copying shards");
    let target = Target { dir, history, slot, roots };
    let from_one = async |(source, shards): &(&NodeSpec, Vec<Shard>)| {
        let sizes = call(node, source, &Pin { slot, shards: shards.clone() }, PAGE_TIMEOUT).await?;
        let mut roots = Vec::new();
        for (&shard, leaves) in shards.iter().zip(sizes) {
            let grid = Grid { shard, levels: budget.levels(leaves) };
            roots.push((shard, copy_shard(node, source, grid, target.clone()).await?));
        }
        Ok::<_, Failure>(roots)
    };
    // Every writer must have ended before another attempt clears the directory.
    let copied: Result<Vec<_>, _> = join_all(sources.iter().map(from_one)).await.into_iter().collect();
    let head = Head { slot, record, roots: copied?.into_iter().flatten().collect() };
    if let Some((shard, slot)) = blocks::first_wrong(log, &target.history, &settings.shards, slot).await? {
        let (source, _) =
            sources.iter().find(|(_, shards)| shards.contains(&shard)).expect("a planned shard");
        return Err(Failure::of(source, format!("the block of {shard} in slot {slot} is not the log's")));
    }
    in_thread(move || target.history.complete(&head).and_then(|()| target.dir.adopt())).await?;
    tracing::info!(slot, seconds = started.elapsed().as_secs_f64(), "copied every shard");
    Ok(())
}

async fn copy_shard(node: &Node, source: &NodeSpec, grid: Grid, target: Target) -> Result<B256, Failure> {
    let (shard, slot) = (grid.shard, target.slot);
    let (pages, queue) = mpsc::channel(QUEUED_PAGES);
    let fetch = async move {
        let mut next = Some(Cursor::Leaves(0));
        while let Some(from) = next {
            let page = fetch_page(node, source, &NextPage { shard, slot, from }).await?;
            next = page.next;
            if pages.send(page).await.is_err() {
                break;
            }
        }
        Ok::<_, Failure>(())
    };
    let (fetched, written) = tokio::join!(fetch, in_thread(move || target.write(grid, queue)));
    fetched?;
    written.map_err(|error| match error {
        Error::Diverged { .. } | Error::BadLeaves(_) => Failure::of(source, error),
        local => local.into(),
    })
}

/// A dropped connection should not cost the pages so far.
async fn fetch_page(node: &Node, source: &NodeSpec, request: &NextPage) -> Result<Page, Failure> {
    for _ in 1..PAGE_ATTEMPTS {
        if let Ok(page) = call(node, source, request, PAGE_TIMEOUT).await {
            return Ok(page);
        }
        sleep(RETRY_PAUSE).await;
    }
    call(node, source, request, PAGE_TIMEOUT).await
}

async fn call<T, R: Request<Response = Reply<T>>>(
    node: &Node,
    source: &NodeSpec,
    request: &R,
    timeout: Duration,
) -> Result<T, Failure> {
    let reply = node.net.peer(source).call(request, timeout).await;
    reply.map_err(|error| Failure::of(source, error))?.map_err(|error| Failure::of(source, error))
}

/// The store being filled.
#[derive(Clone)]
struct Target {
    dir: StoreDir,
    history: History,
    slot: Slot,
    roots: Arc<[ChainRoots]>,
}

impl Target {
    /// Stores one shard's pages, and returns its root if that is the verified one.
    fn write(self, grid: Grid, mut queue: mpsc::Receiver<Page>) -> Result<B256> {
        let shard = grid.shard;
        let mut table = TableWriter::create(self.dir.table(shard), grid, self.slot)?;
        loop {
            let page = queue.blocking_recv().ok_or(Error::Stopping)?;
            table.extend(leaves::decode(&page.leaves).ok_or(Error::BadLeaves(shard))?)?;
            let mut batch = self.history.batch();
            page.parts.iter().for_each(|(slot, frame, part)| batch.part(shard.chain, *slot, *frame, part));
            page.index.into_iter().for_each(|(key, location)| batch.index(key, location));
            batch.commit()?;
            metrics::counter!("flotilla_chain_copied_pages_total").increment(1);
            if page.next.is_none() {
                let (table, tree) = table.finish(|root| check_root(shard, self.slot, root, &self.roots))?;
                tracing::info!(%shard, keys = table.leaves, bytes = table.bytes(), "copied a shard");
                return Ok(tree.root());
            }
        }
    }
}
