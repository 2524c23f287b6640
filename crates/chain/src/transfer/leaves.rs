//! Copies the leaves of shards into tables.

use super::{
    Slice,
    sources::{Copies, Failure, Sources},
};
use crate::{
    budget::Budget,
    error::{Error, Result},
    files::StoreDir,
    in_thread,
    ledger::{check_root, shard_root},
    state::{Grid, Size, TableWriter, leaves},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{ChainRoots, Shard, Slot};
use flotilla_view::join_pieces;
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::mpsc;

/// Together these fill every connection to two other nodes, and keep their other traffic from queueing long.
const TABLETS_AT_ONCE: usize = 3;
const SLICES_AT_ONCE: usize = 4;

/// Returns each tablet's root, if they combine into the shards' `roots`.
pub async fn copy(
    sources: &Sources,
    dir: &StoreDir,
    budget: Budget,
    roots: &[ChainRoots],
) -> Result<BTreeMap<Shard, B256>, Failure> {
    let budget = budget.holding(sources.shards.values().map(|copies| copies.size.bytes).sum());
    let tablets = |&shard: &Shard| budget.tablets_of(shard).map(move |tablet| (shard, tablet));
    // Neighbours in this order are of different shards, which may have different sources.
    let mut all = Vec::from_iter(sources.shards.keys().flat_map(tablets));
    all.sort_by_key(|(shard, tablet)| usize::from(tablet.index) % budget.tablets_of(*shard).len());
    // A failure starts no more tablets, but lets the writers of the others end.
    let failed = &AtomicBool::new(false);
    let one = async |(shard, tablet): (Shard, Shard)| {
        let root = copy_tablet(sources, dir, budget, shard, tablet).await;
        root.map(|root| (tablet, root)).inspect_err(|_| failed.store(true, Relaxed))
    };
    let started = stream::iter(all).take_while(|_| std::future::ready(!failed.load(Relaxed)));
    let copied: Vec<_> = started.map(one).buffer_unordered(TABLETS_AT_ONCE).collect().await;
    let copied = copied.into_iter().collect::<Result<_, _>>()?;
    for (&shard, copies) in &sources.shards {
        let root = shard_root(shard, budget, &copied);
        check_root(shard, sources.slot, root, roots).map_err(|wrong| copies.failure(wrong))?;
        tracing::info!(%shard, bytes = copies.size.bytes, "copied a shard");
    }
    Ok(copied)
}

async fn copy_tablet(
    sources: &Sources,
    dir: &StoreDir,
    budget: Budget,
    shard: Shard,
    tablet: Shard,
) -> Result<B256, Failure> {
    let (copies, slot, path, share) =
        (&sources.shards[&shard], sources.slot, dir.table(tablet), tablet.bits - shard.bits);
    let size = Size { leaves: copies.size.leaves >> share, bytes: copies.size.bytes >> share };
    let mut writer = TableWriter::create(path, tablet, size, slot, budget)?;
    let slices = writer.slices();
    let (fetched, mut queue) = mpsc::channel::<Bytes>(SLICES_AT_ONCE);
    let write = move || {
        for _ in 0..slices.buckets() {
            let slice = queue.blocking_recv().ok_or(Error::Stopping)?;
            writer.push(&leaves::decode(&slice).ok_or(Error::BadLeaves(shard))?)?;
            metrics::counter!("flotilla_chain_copied_bytes_total").increment(slice.len() as u64);
        }
        Ok(writer.finish(|_| Ok(()))?.1.root())
    };
    let (fetched, written) = tokio::join!(fetch(copies, shard, slices, slot, fetched), in_thread(write));
    fetched?;
    written.map_err(
        |error| if matches!(error, Error::BadLeaves(_)) { copies.failure(error) } else { error.into() },
    )
}

async fn fetch(
    copies: &Copies,
    shard: Shard,
    slices: Grid,
    slot: Slot,
    fetched: mpsc::Sender<Bytes>,
) -> Result<(), Failure> {
    let piece = move |number, piece| {
        copies.persist(move || copies.ask_any(Slice { shard, slices, number, slot, piece }))
    };
    let ask = |number| async move { join_pieces(piece(number, 0).await?, |next| piece(number, next)).await };
    let mut answers = stream::iter(0..slices.buckets()).map(ask).buffered(SLICES_AT_ONCE);
    while let Some(slice) = answers.try_next().await? {
        if fetched.send(slice).await.is_err() {
            break;
        }
    }
    Ok(())
}
