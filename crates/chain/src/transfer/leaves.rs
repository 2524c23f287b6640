//! Copies the leaves of shards into tables.

use crate::{
    budget::Budget,
    error::{Error, Failure, Result},
    files::StoreDir,
    in_thread,
    ledger::{check_root, shard_root},
    state::{Grid, Size, TableWriter, leaves},
    stored::finest,
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{ChainRoots, Shard, Slot};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::mpsc;

/// Together these fill every connection to two other nodes, and keep their other traffic from queueing long.
const TABLETS_AT_ONCE: usize = 3;
const SLICES_AT_ONCE: usize = 4;
/// One part in this many comes on top of the leaves, for footers, checkpoints and the writes meanwhile.
const SPARE_SHARE: u64 = 4;

/// Has the leaves of some shards at one slot.
pub trait Supply: Sync {
    /// Roughly.
    fn size(&self, shard: Shard) -> Size;

    /// The encoded leaves in one bucket of a grid over part of the shard.
    fn slice(&self, shard: Shard, slices: Grid, number: usize) -> BoxFuture<'_, Result<Bytes, Failure>>;

    fn blame(&self, shard: Shard, cause: Error) -> Failure;

    /// Whether it may give a shard from before that was split off, when the log has no root for it.
    fn is_checked_later(&self) -> bool {
        false
    }
}

/// Returns each tablet's root, if they combine into the `verified` ones.
pub async fn copy(
    supply: &impl Supply,
    dir: &StoreDir,
    budget: Budget,
    shards: &[Shard],
    slot: Slot,
    verified: &[ChainRoots],
) -> Result<BTreeMap<Shard, B256>, Failure> {
    let parts = finest(shards);
    let checkable = Vec::from_iter(shards.iter().copied().filter(|shard| {
        verified.get(shard.chain.index()).is_some_and(|roots| roots.shards.len() >= 1 << shard.bits)
    }));
    if let Some(part) =
        parts.iter().find(|part| !part.is_covered_by(&checkable) && !supply.is_checked_later())
    {
        return Err(supply.blame(*part, Error::Unsplit(*part, slot)));
    }
    // A full disk would stop the node, and so take its other shards down too.
    let bytes: u64 = parts.iter().map(|&shard| supply.size(shard).bytes).sum();
    let (needed, free) = (bytes + bytes / SPARE_SHARE, dir.free_bytes()?);
    if needed > free {
        return Err(Failure::NoRoom { needed, free });
    }
    let budget = budget.adding(bytes);
    let tablets = |&shard: &Shard| budget.tablets_of(shard).map(move |tablet| (shard, tablet));
    // Neighbours in this order are of different shards, which may have different sources.
    let mut all = Vec::from_iter(parts.iter().flat_map(tablets));
    all.sort_by_key(|(shard, tablet)| usize::from(tablet.index) % budget.tablets_of(*shard).len());
    // A failure starts no more tablets, but lets the writers of the others end.
    let failed = &AtomicBool::new(false);
    let one = async |(shard, tablet): (Shard, Shard)| {
        let root = copy_tablet(supply, dir, budget, shard, tablet, slot).await;
        root.map(|root| (tablet, root)).inspect_err(|_| failed.store(true, Relaxed))
    };
    let started = stream::iter(all).take_while(|_| std::future::ready(!failed.load(Relaxed)));
    let copied: Vec<_> = started.map(one).buffer_unordered(TABLETS_AT_ONCE).collect().await;
    let copied = copied.into_iter().collect::<Result<_, _>>()?;
    for shard in checkable {
        check_root(shard, slot, shard_root(shard, &copied), verified)
            .map_err(|wrong| supply.blame(shard, wrong))?;
    }
    Ok(copied)
}

async fn copy_tablet(
    supply: &impl Supply,
    dir: &StoreDir,
    budget: Budget,
    shard: Shard,
    tablet: Shard,
    slot: Slot,
) -> Result<B256, Failure> {
    let (whole, path, share) = (supply.size(shard), dir.table(tablet), tablet.bits - shard.bits);
    let size = Size { leaves: whole.leaves >> share, bytes: whole.bytes >> share };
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
    let (fetched, written) = tokio::join!(fetch(supply, shard, slices, fetched), in_thread(write));
    fetched?;
    written.map_err(|error| {
        if matches!(error, Error::BadLeaves(_)) { supply.blame(shard, error) } else { error.into() }
    })
}

async fn fetch(
    supply: &impl Supply,
    shard: Shard,
    slices: Grid,
    fetched: mpsc::Sender<Bytes>,
) -> Result<(), Failure> {
    let ask = |number| supply.slice(shard, slices, number);
    let mut answers = stream::iter(0..slices.buckets()).map(ask).buffered(SLICES_AT_ONCE);
    while let Some(slice) = answers.try_next().await? {
        if fetched.send(slice).await.is_err() {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::Chain;

    struct Huge;

    impl Supply for Huge {
        fn size(&self, _: Shard) -> Size {
            Size { leaves: 1 << 50, bytes: 1 << 56 }
        }

        fn slice(&self, _: Shard, _: Grid, _: usize) -> BoxFuture<'_, Result<Bytes, Failure>> {
            panic!("the copy began")
        }

        fn blame(&self, _: Shard, cause: Error) -> Failure {
            cause.into()
        }
    }

    #[tokio::test]
    async fn a_shard_that_does_not_fit_is_not_begun_and_does_not_stop_the_node() {
        let data = tempfile::tempdir().unwrap();
        let (dir, shard) =
            (StoreDir::incoming(data.path()).unwrap(), Shard::of_block(Chain::new(1).unwrap(), 0, 0));
        let roots = [ChainRoots { before: B256::ZERO, after: B256::ZERO, shards: vec![B256::ZERO] }];
        let failure = copy(&Huge, &dir, Budget::new(1, 1), &[shard], 1, &roots).await.unwrap_err();
        assert!(matches!(failure, Failure::NoRoom { .. }) && failure.report("").is_ok());
    }
}
