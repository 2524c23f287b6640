//! Copies the leaves of shards into tables.

use super::{
    Slice,
    sources::{CALL_TIMEOUT, Copies, Failure, Sources, call},
};
use crate::{
    budget::Budget,
    error::{Error, Result},
    files::StoreDir,
    in_thread,
    ledger::check_root,
    state::{Grid, TableWriter, leaves},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{ChainRoots, Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::mpsc;

const SHARDS_AT_ONCE: usize = 4;
/// For each shard. Enough to fill every connection to two other nodes, and few enough that their other
/// traffic does not queue for long.
const SLICES_AT_ONCE: usize = 8;

/// Returns each shard's root, which is the one in `roots`.
pub async fn copy(
    sources: &Sources,
    dir: &StoreDir,
    budget: Budget,
    roots: &Arc<[ChainRoots]>,
) -> Result<BTreeMap<Shard, B256>, Failure> {
    let one = async |shard: Shard| {
        let copies = &sources.shards[&shard];
        let grid = Grid { shard, levels: budget.levels(copies.size.leaves) };
        let (slices, slot) = (grid.slices(copies.size.bytes), sources.slot);
        let (path, roots) = (dir.table(shard), roots.clone());
        let (fetched, mut queue) = mpsc::channel::<Bytes>(SLICES_AT_ONCE);
        let write = move || {
            let mut writer = TableWriter::create(path, grid, slices, slot)?;
            for _ in 0..slices.buckets() {
                let slice = queue.blocking_recv().ok_or(Error::Stopping)?;
                writer.push(&leaves::decode(&slice).ok_or(Error::BadLeaves(shard))?)?;
                metrics::counter!("flotilla_chain_copied_bytes_total").increment(slice.len() as u64);
            }
            let (table, tree) = writer.finish(|root| check_root(shard, slot, root, &roots))?;
            tracing::info!(%shard, keys = table.leaves, bytes = table.bytes(), "copied a shard");
            Ok((shard, tree.root()))
        };
        let (fetched, written) = tokio::join!(fetch(copies, slices, slot, fetched), in_thread(write));
        fetched?;
        written.map_err(|error| match error {
            Error::Diverged { .. } | Error::BadLeaves(_) => copies.failure(error),
            local => local.into(),
        })
    };
    let shards = Vec::from_iter(sources.shards.keys().copied());
    let copied: Vec<_> = stream::iter(shards).map(one).buffer_unordered(SHARDS_AT_ONCE).collect().await;
    copied.into_iter().collect()
}

async fn fetch(
    copies: &Copies,
    slices: Grid,
    slot: Slot,
    fetched: mpsc::Sender<Bytes>,
) -> Result<(), Failure> {
    // Copies take turns until one fails. From then on the last to have answered is asked first.
    const ANY: usize = usize::MAX;
    let favourite = &AtomicUsize::new(ANY);
    let ask = move |number| async move {
        let first = Some(favourite.load(Relaxed)).filter(|turn| *turn != ANY).unwrap_or(number);
        let mut cause = String::new();
        for (turn, peer) in (first..).zip(copies.in_turn(first)) {
            match call(peer, &Slice { slices, number, slot }, CALL_TIMEOUT).await {
                Ok(slice) if turn == first => return Ok(slice),
                Ok(slice) => {
                    favourite.store(turn, Relaxed);
                    return Ok(slice);
                }
                Err(failed) => cause = failed,
            }
        }
        Err(cause)
    };
    let mut answers = stream::iter(0..slices.buckets())
        .map(|number| copies.persist(move || ask(number)))
        .buffered(SLICES_AT_ONCE);
    while let Some(slice) = answers.try_next().await? {
        if fetched.send(slice).await.is_err() {
            break;
        }
    }
    Ok(())
}
