//! Sends what is old to the archive, one shard at a time, and mends the index that the archive has.

use crate::{
    READ_WINDOW,
    error::Failure,
    in_thread,
    index::{Archiver, CHUNK_ROWS, Chunk, Manifest},
    keeper::Keeper,
    snapshot,
};
use flotilla_protocol::{Placement, Shard, Slot};
use std::{collections::BTreeMap, time::Duration};

const PAUSE: Duration = Duration::from_millis(500);
/// After a failure of the archive, or while the log has not archived the slots in question.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(10);

/// It lasts until the node's shards change.
pub struct Archivist<'a> {
    keeper: &'a Keeper,
    is_cache_due: bool,
    /// The shards whose manifests are doubted or name a lost chunk, each with as much of a new one as is made.
    rebuilding: BTreeMap<Shard, Manifest>,
    /// Those that keep failing go last, so that they hold up no other.
    failures: BTreeMap<Shard, u64>,
}

impl<'a> Archivist<'a> {
    pub fn new(keeper: &'a Keeper) -> Self {
        Self { keeper, is_cache_due: true, rebuilding: BTreeMap::new(), failures: BTreeMap::new() }
    }

    /// Sees to one shard that is due. Returns how long to wait before the next.
    pub async fn tend(&mut self, placement: &Placement) -> crate::error::Result<Duration> {
        let stored = self.keeper.stored();
        let (history, dir, slot) = (stored.history.clone(), stored.dir.clone(), stored.slot);
        // A shard that is being split counts as whole, since the split may yet be called off.
        let is_part = |part: &Shard| stored.shards.iter().any(|whole| whole != part && whole.includes(*part));
        let wholes = stored.shards.iter().filter(|shard| !is_part(shard));
        let shards = Vec::from_iter(wholes.flat_map(|&shard| history.archived_parts(shard)));
        drop(stored);
        for &shard in shards.iter().filter(|&&shard| history.manifest(shard).is_doubted) {
            self.rebuilding.entry(shard).or_default();
        }
        let archiver =
            Archiver { log: &self.keeper.log, history: &history, dir: &dir, chunk_rows: CHUNK_ROWS };
        let failure = match self.step(&archiver, placement, &shards, slot).await {
            Ok(pause) => return Ok(pause),
            Err(failure) => failure,
        };
        let is_news =
            matches!(&failure, Failure::LostChunk(chunk) if self.note_loss(&archiver, &shards, chunk));
        metrics::counter!("flotilla_chain_archive_failures_total").increment(1);
        failure.report("cannot use the archive")?;
        Ok(if is_news { Duration::ZERO } else { ARCHIVE_PAUSE })
    }

    /// Starts to rebuild what names the chunk, and says whether any shard was not at that already.
    fn note_loss(&mut self, archiver: &Archiver, shards: &[Shard], chunk: &Chunk) -> bool {
        let before = self.rebuilding.len();
        for draft in self.rebuilding.values_mut().filter(|draft| draft.has(chunk)) {
            *draft = Manifest::default();
        }
        for &shard in
            shards.iter().filter(|&&shard| archiver.history.manifest(shard).within(shard).has(chunk))
        {
            self.rebuilding.entry(shard).or_default();
        }
        self.rebuilding.len() > before
    }

    async fn step(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shards: &[Shard],
        slot: Slot,
    ) -> Result<Duration, Failure> {
        let (keeper, history) = (self.keeper, archiver.history);
        let whole =
            Vec::from_iter(shards.iter().copied().filter(|shard| !self.rebuilding.contains_key(shard)));
        let suspect = keeper.suspect.lock().take();
        if let Some(chunk) = suspect
            .filter(|chunk| whole.iter().any(|&shard| history.manifest(shard).within(shard).has(chunk)))
        {
            keeper.unless_moved(placement, archiver.read(chunk)).await?;
        }
        if std::mem::take(&mut self.is_cache_due) {
            keeper.unless_moved(placement, archiver.tend_cache(&whole, keeper.settings.block_bytes)).await?;
        }
        let is_due = |shard: &Shard| {
            self.rebuilding.contains_key(shard)
                || self.goal(placement, *shard, slot, Slot::MAX) > history.manifest(*shard).through
        };
        let urgency = |shard: &Shard| {
            let archived = self.rebuilding.get(shard).map(|_| 0).unwrap_or(history.manifest(*shard).through);
            (self.failures.get(shard).copied(), archived)
        };
        let Some(shard) = shards.iter().copied().filter(is_due).min_by_key(urgency) else { return Ok(PAUSE) };
        *self.failures.entry(shard).or_default() += 1;
        let pause = match self.rebuilding.get(&shard).cloned() {
            Some(draft) => self.rebuild(archiver, placement, shard, draft).await?,
            None => self.extend(archiver, placement, shard, slot).await?,
        };
        self.failures.remove(&shard);
        Ok(pause)
    }

    /// This node's place among the shard's holders.
    fn rank(&self, placement: &Placement, shard: Shard) -> u64 {
        let holders = placement.holders.iter().filter(|holder| holder.serves(shard));
        holders.take_while(|holder| holder.name != self.keeper.node.spec.name).count() as u64
    }

    /// How far the archive should have a shard's index once `slot` is final. Shards and their copies take turns. That
    /// spreads the work, and a later copy finds its objects there.
    fn goal(&self, placement: &Placement, shard: Shard, slot: Slot, archived: Slot) -> Slot {
        let epoch = self.keeper.settings.index_slots;
        let turn = (u64::from(shard.chain.number()) * 7 + u64::from(shard.index)) % (epoch / 2).max(1);
        let delay = READ_WINDOW + turn + self.rank(placement, shard) * epoch / 8;
        slot.saturating_sub(delay).min(archived) / epoch * epoch
    }

    async fn extend(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shard: Shard,
        slot: Slot,
    ) -> Result<Duration, Failure> {
        let keeper = self.keeper;
        // A restore goes back as far as the archived records, and no manifest may be ahead of it.
        let through = self.goal(placement, shard, slot, keeper.log.status().await?.archived);
        if through <= archiver.history.manifest(shard).through {
            return Ok(ARCHIVE_PAUSE);
        }
        self.is_cache_due = true;
        if let Some(manifest) = keeper.unless_moved(placement, archiver.extend(shard, through)).await? {
            let history = archiver.history.clone();
            in_thread(move || history.set_manifest(shard, manifest).and_then(|()| history.prune(shard)))
                .await?;
            tracing::debug!(%shard, through, "archived the index");
            let (epoch, patience) = (keeper.settings.index_slots, 1 + self.rank(placement, shard));
            let snapshot = snapshot::take_if_due(&keeper.log, keeper.stored(), shard, epoch, patience);
            keeper.unless_moved(placement, snapshot).await?;
        }
        Ok(Duration::ZERO)
    }

    /// The old manifest answers what it can until the new one is whole.
    async fn rebuild(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shard: Shard,
        draft: Manifest,
    ) -> Result<Duration, Failure> {
        let (history, last) = (archiver.history.clone(), archiver.history.manifest(shard).through);
        match self.keeper.unless_moved(placement, archiver.rebuild(shard, draft, last)).await? {
            Some(manifest) if manifest.through == last => {
                in_thread(move || history.set_manifest(shard, manifest)).await?;
                tracing::info!(%shard, through = last, "rebuilt the archived index from the records");
                self.rebuilding.remove(&shard);
                self.is_cache_due = true;
            }
            draft => self.rebuilding.extend(draft.map(|draft| (shard, draft))),
        }
        Ok(Duration::ZERO)
    }
}
