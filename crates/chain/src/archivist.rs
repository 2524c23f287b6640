//! Sends what is old to the archive, one shard at a time, and rebuilds what is not proved of the index.

use crate::{
    error::Failure,
    history::History,
    in_thread,
    index::{Archiver, CHUNK_ROWS, Chunk, Manifest},
    keeper::Keeper,
    snapshot,
};
use flotilla_protocol::{Placement, Shard, Slot};
use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};
use tokio::time::Instant;

const PAUSE: Duration = Duration::from_millis(500);
/// After a failure of the archive, or while the log has not archived the slots in question.
const ARCHIVE_PAUSE: Duration = Duration::from_secs(10);

/// It lasts until the node's shards change.
pub struct Archivist<'a> {
    keeper: &'a Keeper,
    is_cache_due: bool,
    /// The shards whose manifests are unproved or name a lost chunk, each with as much of a new one as is made.
    rebuilding: BTreeMap<Shard, Manifest>,
    /// Those of them that name a lost chunk. Their rebuild may never end, so they still get runs and snapshots.
    damaged: BTreeSet<Shard>,
    /// Those that have a new run, and may be due a snapshot.
    extended: BTreeSet<Shard>,
    /// Those that keep failing go last, so that they hold up no other.
    failures: BTreeMap<Shard, u64>,
    /// When each kind of work is next due, so that a failure of one does not hold up the others.
    due: [(Work, Instant); 3],
}

#[derive(Clone, Copy)]
enum Work {
    RebuildRecent,
    RebuildArchived,
    Archive,
}

impl<'a> Archivist<'a> {
    pub fn new(keeper: &'a Keeper) -> Self {
        let due =
            [Work::RebuildRecent, Work::RebuildArchived, Work::Archive].map(|work| (work, Instant::now()));
        let (rebuilding, damaged, extended, failures) = Default::default();
        Self { keeper, is_cache_due: true, rebuilding, damaged, extended, failures, due }
    }

    /// Does a step of each kind of work that is due. Returns how long to wait before the next.
    pub async fn tend(&mut self, placement: &Placement) -> crate::error::Result<Duration> {
        let stored = self.keeper.stored();
        let (history, dir, slot) = (stored.history.clone(), stored.dir.clone(), stored.slot);
        // A shard that is being split counts as whole, since the split may yet be called off.
        let is_part = |part: &Shard| stored.shards.iter().any(|whole| whole != part && whole.includes(*part));
        let wholes = Vec::from_iter(stored.shards.iter().copied().filter(|shard| !is_part(shard)));
        let shards = Vec::from_iter(wholes.iter().flat_map(|&shard| history.archived_parts(shard)));
        drop(stored);
        let (log, has_filters) = (&self.keeper.log, self.keeper.node.cluster.archives.len() < 2);
        let sparing = |damaged| Archiver {
            log,
            history: &history,
            dir: &dir,
            chunk_rows: CHUNK_ROWS,
            has_filters,
            damaged,
        };
        // What is rebuilt must be whole.
        let archiver = sparing(BTreeSet::new());
        let began = Instant::now();
        self.report_rebuild(&history, &shards);
        for (place, (work, _)) in self.due.into_iter().enumerate().filter(|(_, (_, due))| *due <= began) {
            let (step, trouble) = match work {
                Work::RebuildRecent => {
                    (self.rebuild_recent(&archiver, &shards).await, "cannot rebuild the index")
                }
                Work::RebuildArchived => (
                    self.rebuild_archived(&archiver, placement, &shards).await,
                    "cannot rebuild the archived index",
                ),
                Work::Archive => {
                    let archiver = sparing(self.damaged.clone());
                    let step = match wholes.iter().find(|whole| self.can_join(&history, **whole)) {
                        Some(&whole) => self.join(&archiver, placement, whole).await,
                        None => self.archive(&archiver, placement, &shards, slot).await,
                    };
                    (step, "cannot use the archive")
                }
            };
            let pause = step.or_else(|failure| {
                let is_news = matches!(&failure, Failure::LostChunk(chunk) if self.note_loss(&archiver, &shards, chunk));
                metrics::counter!("flotilla_chain_archive_failures_total").increment(1);
                failure.report(trouble).map(|()| if is_news { Duration::ZERO } else { ARCHIVE_PAUSE })
            })?;
            self.due[place].1 = Instant::now() + pause;
        }
        Ok(self.due.iter().map(|(_, due)| *due - Instant::now()).fold(PAUSE, Duration::min))
    }

    fn report_rebuild(&self, history: &History, shards: &[Shard]) {
        let left = |shard: &Shard| {
            let Manifest { through, is_unproved, .. } = *history.manifest(*shard);
            let done = self.rebuilding.get(shard).map_or(0, |draft| draft.through);
            let is_due = is_unproved || self.damaged.contains(shard);
            let archived = if is_due { through.saturating_sub(done).max(1) } else { 0 };
            archived + history.index.slots_to_rebuild(*shard, through)
        };
        metrics::gauge!("flotilla_chain_index_slots_to_rebuild")
            .set(shards.iter().map(left).max().unwrap_or(0) as f64);
    }

    /// Starts to rebuild what names the chunk, and says whether any shard was not at that already.
    fn note_loss(&mut self, archiver: &Archiver, shards: &[Shard], chunk: &Chunk) -> bool {
        let before = self.damaged.len();
        self.rebuilding
            .values_mut()
            .filter(|draft| draft.has(chunk))
            .for_each(|draft| *draft = Manifest::default());
        self.damaged.extend(
            shards.iter().filter(|&&shard| archiver.history.manifest(shard).within(shard).has(chunk)),
        );
        self.is_cache_due |= self.damaged.len() > before;
        self.damaged.len() > before
    }

    async fn archive(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shards: &[Shard],
        slot: Slot,
    ) -> Result<Duration, Failure> {
        let (keeper, history) = (self.keeper, archiver.history);
        let whole = Vec::from_iter(shards.iter().copied().filter(|shard| !self.damaged.contains(shard)));
        let suspect = keeper.suspect.lock().take();
        if let Some(chunk) = suspect
            .filter(|chunk| whole.iter().any(|&shard| history.manifest(shard).within(shard).has(chunk)))
        {
            keeper.unless_moved(placement, archiver.read(chunk)).await?;
        }
        if std::mem::take(&mut self.is_cache_due) {
            keeper.unless_moved(placement, archiver.tend_cache(shards, keeper.settings.block_bytes)).await?;
            let shares = |held: &Shard| self.damaged.iter().any(|shard| shard.overlaps(*held));
            let others = placement.holders.iter().filter(|holder| holder.name != keeper.node.spec.name);
            let copies = others.filter(|holder| holder.shards.iter().any(shares));
            let filters =
                archiver.tend_filters(shards, copies.map(|it| keeper.node.net.peer(&it.spec())).collect());
            self.is_cache_due = keeper.unless_moved(placement, filters).await? == Some(true);
        }
        let is_due = |shard: &Shard| {
            self.may_snapshot(*shard)
                || self.goal(placement, *shard, slot, Slot::MAX) > history.manifest(*shard).through
        };
        let urgency = |shard: &Shard| (self.failures.get(shard).copied(), history.manifest(*shard).through);
        let is_sound = |shard: &Shard| !history.index.needs_rebuild(*shard, history.manifest(*shard).through);
        let Some(shard) = shards.iter().copied().filter(is_due).filter(is_sound).min_by_key(urgency) else {
            return Ok(PAUSE);
        };
        *self.failures.entry(shard).or_default() += 1;
        let mut pause = self.extend(archiver, placement, shard, slot).await?;
        if self.may_snapshot(shard)
            && keeper.unless_moved(placement, self.snapshot(archiver, placement, shard)).await?.is_some()
        {
            self.extended.remove(&shard);
            pause = Duration::ZERO;
        }
        self.failures.remove(&shard);
        Ok(pause)
    }

    /// Whether a shard is archived in parts that are sound, and have all come equally far.
    fn can_join(&self, history: &History, whole: Shard) -> bool {
        let parts = history.archived_parts(whole);
        let is_ready = |part: &Shard| {
            let Manifest { through, is_unproved, .. } = *history.manifest(*part);
            through == history.manifest(parts[0]).through && !is_unproved && !self.damaged.contains(part)
        };
        parts.len() > 1 && parts.iter().all(is_ready)
    }

    /// Copies and restores of a shard read only the manifest and snapshots of the whole.
    async fn join(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        whole: Shard,
    ) -> Result<Duration, Failure> {
        let history = archiver.history.clone();
        let parts = history.archived_parts(whole);
        self.is_cache_due = true;
        let Some(manifest) = self.keeper.unless_moved(placement, archiver.join(&parts)).await? else {
            return Ok(PAUSE);
        };
        self.extended.extend((manifest.through > 0).then_some(whole));
        in_thread(move || history.set_joined_manifest(whole, manifest)).await?;
        tracing::info!(shard = %whole, "joined the archived index of its parts");
        Ok(Duration::ZERO)
    }

    fn may_snapshot(&self, shard: Shard) -> bool {
        self.extended.contains(&shard) && snapshot::can_take(&self.keeper.stored(), shard)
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
        let delay =
            snapshot::lag(self.keeper.settings.read_window) + turn + self.rank(placement, shard) * epoch / 8;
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
        let Some(manifest) = keeper.unless_moved(placement, archiver.extend(shard, through)).await?.flatten()
        else {
            return Ok(PAUSE);
        };
        let history = archiver.history.clone();
        in_thread(move || {
            history.set_manifest(shard, manifest).and_then(|()| history.index.prune(shard, through))
        })
        .await?;
        tracing::debug!(%shard, through, "archived the index");
        self.extended.insert(shard);
        Ok(Duration::ZERO)
    }

    async fn snapshot(
        &self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shard: Shard,
    ) -> Result<(), Failure> {
        let Keeper { log, settings, .. } = self.keeper;
        let patience = 1 + self.rank(placement, shard);
        if snapshot::is_due(log, &self.keeper.stored(), shard, settings.index_slots, patience).await {
            archiver.restock(shard).await?;
            snapshot::take(log, self.keeper.stored(), shard).await?;
        }
        Ok(())
    }

    /// It writes to the database, so a new placement does not cut it short.
    async fn rebuild_recent(&self, archiver: &Archiver<'_>, shards: &[Shard]) -> Result<Duration, Failure> {
        let history = archiver.history;
        let is_lacking =
            |shard: &Shard| history.index.needs_rebuild(*shard, history.manifest(*shard).through);
        let lacking = Vec::from_iter(shards.iter().copied().filter(is_lacking));
        if lacking.is_empty() {
            return Ok(PAUSE);
        }
        archiver.rebuild_recent(lacking).await?;
        if !shards.iter().any(is_lacking) {
            tracing::info!("rebuilt the recent index from the records");
        }
        Ok(Duration::ZERO)
    }

    /// The old manifests answer what they can until the new ones are whole.
    async fn rebuild_archived(
        &mut self,
        archiver: &Archiver<'_>,
        placement: &Placement,
        shards: &[Shard],
    ) -> Result<Duration, Failure> {
        let old = |shard: &Shard| archiver.history.manifest(*shard);
        for &shard in shards.iter().filter(|shard| old(shard).is_unproved || self.damaged.contains(shard)) {
            if let Entry::Vacant(entry) = self.rebuilding.entry(shard) {
                let history = archiver.history.clone();
                entry.insert(in_thread(move || history.draft(shard)).await?);
            }
        }
        let Some(after) = self.rebuilding.values().map(|draft| draft.through).min() else { return Ok(PAUSE) };
        // Those that are furthest behind go on until one is whole, or they meet another.
        let stops = self.rebuilding.iter().flat_map(|(shard, draft)| [old(shard).through, draft.through]);
        let last = stops.filter(|stop| *stop > after).min().unwrap_or(after);
        let mut drafts = self.rebuilding.clone();
        drafts.retain(|_, draft| draft.through == after);
        let drafts =
            self.keeper.unless_moved(placement, archiver.rebuild_archived(drafts, after, last)).await?;
        for (shard, draft) in drafts.into_iter().flatten() {
            let (history, through) = (archiver.history.clone(), draft.through);
            if through < old(&shard).through {
                self.rebuilding.insert(shard, draft.clone());
                in_thread(move || history.set_draft(shard, Some(&draft))).await?;
                continue;
            }
            in_thread(move || {
                history.set_manifest(shard, draft).and_then(|()| history.set_draft(shard, None))
            })
            .await?;
            tracing::info!(%shard, through, "rebuilt the archived index from the records");
            self.rebuilding.remove(&shard);
            self.damaged.remove(&shard);
            self.is_cache_due = true;
        }
        Ok(Duration::ZERO)
    }
}
