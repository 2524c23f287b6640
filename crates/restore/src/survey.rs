//! Reads the archived headers and all that was gathered into [`Evidence`], and then makes the archives hold one history.

use crate::{
    decide::{Choice, Consent, Evidence, Snapshot},
    earlier::Earlier,
    error::{Error, Result},
    holdings::Mark,
    remains::Remains,
    round::{Inventory, PIECES, RECORDS_AT_ONCE, Round},
    skim,
    tree::{Path, Point, Sources, Tree, WINDOW},
};
use flotilla_archive::{ArchiveError, Finding};
use flotilla_chain::{
    check_newest_of_snapshot, snapshot_belongs_to, snapshot_folder, snapshot_slots, snapshot_sources,
};
use flotilla_commit::Ledger as _;
use flotilla_log::ledger::Ledger;
use flotilla_protocol::{Branch, RecordHash, RecordHeader, Shard, Slot, SlotInfo, cluster::Cluster};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use indicatif::ProgressBar;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const HEADERS_AT_ONCE: usize = 32;
/// So much of each shard's index is read. The rest grows with the network's age, and chain nodes check it as they use it.
const INDEX_ROWS: u64 = 1 << 25;

/// What each archive that lists a slot gives for it.
type Headers = Vec<(usize, std::result::Result<SlotInfo, ArchiveError>)>;

pub struct Survey<'a> {
    pub round: &'a Round<'a>,
    pub earlier: Arc<Earlier>,
    pub evidence: Evidence,
    /// The highest of any record, of any history.
    pub highest_branch: Branch,
    /// For each archive, the slots that it has an object for.
    listed: Vec<BTreeSet<Slot>>,
    /// By slot and archive, the objects that are out of reach, as in cold storage.
    pub unreadable: BTreeMap<(Slot, usize), ArchiveError>,
    /// The slot and archive of each object whose header was read, and was damaged.
    damaged: Vec<(Slot, usize)>,
    /// The oldest slot of a header that an archive gave, or that a disk has as its newest final one.
    oldest_seen: Slot,
    /// The last slots of the windows that were [skimmed](skim).
    pub skimmed: Vec<Slot>,
    /// The headers that had to be made again.
    reheaded: BTreeMap<Slot, Vec<SlotInfo>>,
}

impl<'a> Survey<'a> {
    /// Only reads.
    pub async fn of(cluster: &Cluster, round: &'a Round<'a>, consent: Consent) -> Result<Self> {
        let mut listed = Vec::new();
        for archive in round.archive.copies() {
            listed.push(archive.slots().await?);
        }
        // Only the present evidence can show whether the last restore has served.
        let survey = Self::with(cluster, round, Arc::default(), consent, listed).await?;
        let earlier = Arc::new(Earlier::of(round, survey.evidence.served).await?);
        match earlier.adds_evidence() {
            true => Self::with(cluster, round, earlier, consent, survey.listed).await,
            false => Ok(Self { earlier, ..survey }),
        }
    }

    async fn with(
        cluster: &Cluster,
        round: &'a Round<'a>,
        earlier: Arc<Earlier>,
        consent: Consent,
        listed: Vec<BTreeSet<Slot>>,
    ) -> Result<Self> {
        let mut survey = Self::read(cluster, round, earlier, consent, listed, true).await?;
        let Some(&skimmed) = survey.skimmed.last() else { return Ok(survey) };
        survey.check_snapshots(consent).await?;
        // Skimming serves only if all histories share the skimmed records, and no choice needs one.
        let (tree, choices) = (&survey.evidence.tree, survey.evidence.choices(consent));
        let is_enough =
            tree.tips().all(|tip| tree.path(tip).at(skimmed).is_some_and(|span| span.sources.any()))
                && choices.iter().map(|choice| choice.bases.needed_from).min() > Some(skimmed);
        if is_enough {
            Ok(survey)
        } else {
            Self::read(cluster, round, survey.earlier, consent, survey.listed, false).await
        }
    }

    async fn read(
        cluster: &Cluster,
        round: &'a Round<'a>,
        earlier: Arc<Earlier>,
        consent: Consent,
        listed: Vec<BTreeSet<Slot>>,
        may_skim: bool,
    ) -> Result<Self> {
        let (mut notable, evidence) = outline(cluster, round, &earlier, &listed, consent)?;
        let mut snapshots = list_snapshots(round, &evidence.shards).await?;
        let mut slots = BTreeSet::from_iter(listed.iter().flatten().chain(&notable).copied());
        notable.extend(evidence.tree.ends().iter().chain(snapshots.keys()));
        let newest_from = |&shard: &Shard| {
            let mut all = snapshots.values().rev().flatten();
            all.find(|(of, ..)| of.includes(shard)).map_or(0, |(.., from)| *from)
        };
        let needed = evidence.shards.iter().map(newest_from).min().filter(|_| may_skim).unwrap_or(0);
        let windows = skim::windows(&listed, &notable, needed, cluster.params.slot_ms);
        slots.retain(|slot| slot % WINDOW == 0 || !windows.contains(&slot.next_multiple_of(WINDOW)));
        let (unreadable, reheaded) = Default::default();
        let heads = evidence.disks.values().filter_map(|disk| Some(disk.newest_final?.slot));
        let oldest_seen = heads.min().unwrap_or(Slot::MAX);
        let mut survey = Self {
            round,
            earlier,
            evidence,
            highest_branch: 0,
            listed: Vec::new(),
            unreadable,
            damaged: Vec::new(),
            oldest_seen,
            skimmed: Vec::new(),
            reheaded,
        };

        let archives = round.archive.copies();
        let read = async |slot: Slot| {
            let holders = archives.iter().enumerate().filter(|(index, _)| listed[*index].contains(&slot));
            (slot, join_all(holders.map(async |(index, archive)| (index, archive.info(slot).await))).await)
        };
        let mut archived = stream::iter(slots.iter().copied()).map(&read).buffered(HEADERS_AT_ONCE);
        let mut parents = vec![Arc::new(RecordHeader::genesis(&cluster.params))];
        let bar = ProgressBar::new(slots.len() as u64);
        while let Some((slot, headers)) = archived.next().await {
            if windows.contains(&slot) && survey.skim(slot, &headers).is_none() {
                let mut between = stream::iter(slot + 1 - WINDOW..slot).map(&read).buffered(HEADERS_AT_ONCE);
                while let Some((slot, headers)) = between.next().await {
                    for info in survey.add_archived(slot, headers) {
                        survey.follow_anchors(&info.header).await?;
                    }
                }
            }
            let mut known = survey.add_archived(slot, headers);
            known.extend(survey.add_gathered(cluster, slot, &parents, consent.longest_stop_days).await?);
            for info in known.iter().filter(|info| info.is_final) {
                survey.follow_anchors(&info.header).await?;
            }
            for (shard, name, from) in snapshots.remove(&slot).unwrap_or_default() {
                if let Some(info) =
                    known.iter().find(|it| it.is_final && snapshot_belongs_to(&name, &it.header))
                {
                    let snapshot = Snapshot { name, record: Point::of(&info.header), from, soundness: None };
                    survey.evidence.snapshots.entry(shard).or_default().push(snapshot);
                }
            }
            parents = known.into_iter().map(|info| info.header).collect();
            parents.dedup();
            bar.inc(1);
        }
        bar.finish_and_clear();
        drop(archived);
        let of_disks = survey.evidence.witnesses().map(|(_, disk)| disk.served_branch());
        survey.evidence.served = of_disks.fold(survey.highest_branch, Ord::max);
        Ok(Self { listed, ..survey })
    }

    async fn follow_anchors(&mut self, header: &RecordHeader) -> Result<()> {
        let mut left = self.evidence.tree.gap_before(header);
        while let Some(gap) = left.take() {
            match self.round.archive.anchor(gap.anchor, gap.listed).await {
                Ok(anchor) => left = anchor.and_then(|anchor| self.evidence.tree.cross(&gap, &anchor)),
                Err(error @ ArchiveError::OtherFormat { .. }) => return Err(error.into()),
                Err(error) => self.evidence.unread_anchors.push((gap, error.to_string())),
            }
        }
        Ok(())
    }

    /// `None` if the headers before this one must be read after all.
    fn skim(&mut self, slot: Slot, headers: &Headers) -> Option<()> {
        let (info, mut sources) = (headers.first()?.1.as_ref().ok()?, Sources::default());
        for (index, other) in headers {
            other.as_ref().ok().filter(|other| other.header == info.header)?;
            sources.archives |= Sources::archive(*index).archives;
        }
        self.evidence.tree.skim(info, sources).map(|()| self.skimmed.push(slot))
    }

    fn add_archived(&mut self, slot: Slot, headers: Headers) -> Vec<SlotInfo> {
        let mut known = Vec::new();
        for (index, header) in headers {
            match header {
                Ok(info) => {
                    self.highest_branch = self.highest_branch.max(info.header.env.branch);
                    self.evidence.tree.add(&info, Sources::archive(index), true);
                    self.oldest_seen = self.oldest_seen.min(slot);
                    known.push(info);
                }
                Err(error) => match error.finding() {
                    Finding::Damaged => self.damaged.push((slot, index)),
                    // It has just been listed, so either answer may be wrong.
                    Finding::Absent | Finding::Unknown | Finding::BadSector => {
                        _ = self.unreadable.insert((slot, index), error)
                    }
                },
            }
        }
        known
    }

    /// Gives the disks' headers of the slot, final or not.
    async fn add_gathered(
        &mut self,
        cluster: &Cluster,
        slot: Slot,
        parents: &[Arc<RecordHeader>],
        longest_stop_days: u16,
    ) -> Result<Vec<SlotInfo>> {
        let (mut remains, stranded) = (self.pieces(slot).await?, self.stranded(slot).await?);
        let archived = Vec::from_iter(stranded.headers.iter().map(|info| info.header.hash()));
        remains.merge(stranded);
        let made = remains.rehead(
            &cluster.params,
            parents.iter().filter(|parent| parent.slot() + 1 == slot),
            longest_stop_days,
        );
        if !made.is_empty() {
            remains.headers.extend(made.iter().cloned());
            self.reheaded.insert(slot, made);
        }
        let Evidence { tree, disks, earlier, restores, .. } = &mut self.evidence;
        for info in &remains.headers {
            self.highest_branch = self.highest_branch.max(info.header.env.branch);
            if info.is_final {
                let sources = Sources { archives: 0, disks: remains.record(&info.header).is_some() };
                tree.add(info, sources, archived.contains(&info.header.hash()));
            }
        }
        let disks = disks.values().chain(earlier.iter().map(|(_, disk)| disk));
        let heads = disks.map(|disk| (disk.newest_final, disk.is_labelled));
        for (point, is_labelled) in heads.chain(restores.iter().map(|mark| (mark.base, true))) {
            if let Some(point) = point.filter(|point| point.slot == slot) {
                tree.add_point(point, is_labelled);
            }
        }
        Ok(remains.headers)
    }

    /// Of the disks that are there, and of those that earlier restores saw.
    pub fn inventories(&self) -> impl Iterator<Item = &Inventory> {
        self.round.inventories.values().chain(&self.earlier.inventories)
    }

    /// All that is left of a slot, but for the archive's record.
    pub async fn remains(&self, slot: Slot) -> Result<Remains> {
        let mut remains = self.pieces(slot).await?;
        remains.merge(self.stranded(slot).await?);
        Ok(remains)
    }

    /// The whole records of a slot that earlier restores set aside.
    async fn stranded(&self, slot: Slot) -> Result<Remains> {
        let mut remains = Remains::default();
        for copy in self.earlier.records.get(&slot).into_iter().flatten() {
            match self.round.archive.stranded(copy).await {
                Ok((info, record)) => {
                    remains.headers.push(info);
                    remains.blocks.extend(record.blocks);
                }
                Err(error) if error.is_loss() => {}
                Err(error) => return Err(Error::Unreadable(slot, error.to_string())),
            }
        }
        Ok(remains)
    }

    /// What all disks, and the last restore, have of a slot.
    async fn pieces(&self, slot: Slot) -> Result<Remains> {
        let mut remains =
            Remains { headers: self.reheaded.get(&slot).cloned().unwrap_or_default(), ..Remains::default() };
        let gathered =
            BTreeSet::from_iter(self.round.inventories.values().filter_map(|it| it.pieces.get(&slot)));
        let planned = self.round.last_plans.iter().flat_map(|plan| plan.pieces(slot));
        for name in
            BTreeSet::from_iter(self.inventories().filter_map(|it| it.pieces.get(&slot)).chain(planned))
        {
            match self.round.archive.take(PIECES, name).await {
                Ok(piece) => remains.merge(piece),
                // The operator may remove the last restore's pieces once the network has gone on.
                Err(error) if error.is_not_found() && !gathered.contains(name) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(remains)
    }

    /// The records of a slot that nodes other than voters have.
    pub async fn announced(&self, slot: Slot) -> Result<BTreeSet<RecordHash>> {
        let (others, mut records) = (self.inventories().filter(|it| it.ledger.is_none()), BTreeSet::new());
        for name in others.filter_map(|it| it.pieces.get(&slot)) {
            let piece: Remains = self.round.archive.take(PIECES, name).await?;
            records.extend(piece.headers.iter().map(|info| info.header.hash()));
        }
        Ok(records)
    }

    /// Reads each snapshot that a choice depends on, once.
    async fn check_snapshots(&mut self, consent: Consent) -> Result<()> {
        let mut is_read = false;
        while !std::mem::replace(&mut is_read, true) {
            let mut choices = self.evidence.choices(consent);
            if choices.is_empty() {
                // A later part stands in the way of `--to` only if its own snapshots are sound.
                choices = self.evidence.choices(Consent { to: None, ..consent });
            }
            for (shard, index) in choices.into_iter().flat_map(|it| it.bases.snapshots) {
                let snapshot =
                    &mut self.evidence.snapshots.get_mut(&shard).expect("a choice names it")[index];
                if snapshot.soundness.is_none() {
                    let object = format!("{}/{}", snapshot_folder(shard), snapshot.name);
                    let checked =
                        check_newest_of_snapshot(self.round.archive, shard, &snapshot.name, INDEX_ROWS).await;
                    snapshot.soundness =
                        Some(checked.map_err(|cause| Error::Snapshot(object, cause.to_string()))?);
                    is_read = false;
                }
            }
        }
        Ok(())
    }

    /// Decides, having read each snapshot and record that the choice depends on. It writes nothing.
    pub async fn decide(&mut self, consent: Consent) -> Result<Choice> {
        self.check_snapshots(consent).await?;
        self.check_view(&self.evidence.choices(consent))?;
        let choice = self.evidence.decide(consent)?;
        let path = self.evidence.tree.path(choice.end);
        let needed = stream::iter(choice.bases.needed_from..=choice.end.slot);
        needed.map(|slot| self.check(&path, slot)).buffered(RECORDS_AT_ONCE).try_collect::<()>().await?;
        self.confirm_damage().await?;
        self.confirm_unread_anchors().await?;
        Ok(choice)
    }

    /// Fails if what hid an anchor has passed.
    async fn confirm_unread_anchors(&self) -> Result<()> {
        for (gap, cause) in &self.evidence.unread_anchors {
            if self.round.archive.anchor(gap.anchor, gap.listed).await.is_ok() {
                return Err(Error::Outage(cause.clone()));
            }
        }
        Ok(())
    }

    /// Fails unless what was damaged still is, since an answer may have been garbled on its way.
    async fn confirm_damage(&self) -> Result<()> {
        let archives = self.round.archive.copies();
        let confirm = async |&(slot, index): &(Slot, usize)| match archives[index].info(slot).await {
            Err(error) if error.finding() == Finding::Damaged => Ok(()),
            Err(error) => Err(Error::Unreadable(slot, error.to_string())),
            Ok(_) => Err(Error::Unreadable(slot, "the archive gave it damaged, and then whole".into())),
        };
        stream::iter(&self.damaged).map(confirm).buffered(HEADERS_AT_ONCE).try_collect().await
    }

    /// Fails if a record that could not be read is needed, or leaves a gap after anything that was read. Such a gap
    /// would make what is before it look like another history. So only the very oldest records may be out of reach.
    fn check_view(&self, choices: &[Choice]) -> Result<()> {
        let needed_from = choices.iter().map(|choice| choice.bases.needed_from).max().unwrap_or(0);
        let paths = Vec::from_iter(choices.iter().map(|choice| self.evidence.tree.path(choice.end)));
        let is_gap = |slot| {
            let lacks = |path: &Path| path.at(slot).is_none_or(|span| !span.sources.any());
            slot >= self.oldest_seen && paths.iter().any(|path| slot <= path.tip.slot && lacks(path))
        };
        match self.unreadable.iter().find(|((slot, _), _)| *slot >= needed_from || is_gap(*slot)) {
            Some(((slot, _), cause)) => Err(Error::Unreadable(*slot, cause.to_string())),
            None => Ok(()),
        }
    }

    /// Fails unless the disks or some archive have the path's record undamaged.
    async fn check(&self, path: &Path<'_>, slot: Slot) -> Result<()> {
        let (sources, mut failures) = (path.at(slot).expect("a run has no gap").sources, Vec::new());
        for (index, archive) in self.round.archive.copies().iter().enumerate() {
            if !sources.disks && sources.has_archive(index) {
                match archive.check_whole(slot).await {
                    Ok(_) => return Ok(()),
                    Err(error) => failures.push(error),
                }
            }
        }
        let Some(error) = failures.into_iter().min_by_key(ArchiveError::finding) else { return Ok(()) };
        Err(match error.finding() {
            Finding::Damaged => Error::Damaged(error),
            Finding::Absent | Finding::Unknown | Finding::BadSector => {
                Error::Unreadable(slot, error.to_string())
            }
        })
    }

    /// Sets aside each archived record that is not on the path, and archives the path's records from the disks. Gives
    /// how many it set aside.
    pub async fn keep_only(&self, path: &Path<'_>) -> Result<usize> {
        let mut count = 0;
        for (index, archive) in self.round.archive.copies().iter().enumerate() {
            let is_readable = |slot: &Slot| !self.unreadable.contains_key(&(*slot, index));
            let is_other = |slot: &Slot| path.at(*slot).is_none_or(|span| !span.sources.has_archive(index));
            // Oldest first, so that a run which is cut short leaves the newest to show what was final.
            let others =
                Vec::from_iter(self.listed[index].iter().copied().filter(is_readable).filter(is_other));
            self.round.set_aside(archive, &others).await?;
            count += others.len();
            for span in path.spans().filter(|span| span.sources.disks) {
                for slot in (span.first..=span.last.slot).filter(is_readable) {
                    if span.sources.has_archive(index) {
                        match archive.check_whole(slot).await {
                            Ok(_) => continue,
                            Err(error) if error.is_loss() => archive.set_aside(slot).await?,
                            Err(error) => return Err(error.into()),
                        }
                    }
                    let remains = self.remains(slot).await?;
                    let is_kept = |info: &&SlotInfo| info.is_final && path.contains(Point::of(&info.header));
                    let info =
                        remains.headers.iter().find(is_kept).expect("the tree had it from these pieces");
                    archive
                        .write(info.clone(), remains.record(&info.header).expect("they had all of it"))
                        .await?;
                }
            }
        }
        Ok(count)
    }
}

/// The slots that disks and earlier restores know of, and the evidence that needs no record read.
fn outline(
    cluster: &Cluster,
    round: &Round,
    earlier: &Earlier,
    listed: &[BTreeSet<Slot>],
    consent: Consent,
) -> Result<(BTreeSet<Slot>, Evidence)> {
    let disks =
        BTreeMap::from_iter(round.inventories.iter().map(|(node, it)| (node.clone(), it.holdings.clone())));
    let all = || round.inventories.values().chain(&earlier.inventories);
    let mut slots =
        BTreeSet::from_iter(all().flat_map(|it| it.pieces.keys()).chain(earlier.records.keys()).copied());
    slots.extend(all().filter_map(|it| Some(it.holdings.newest_final?.slot)));
    // The record that an old restore ended at may have been moved off since, and then tells nothing.
    let is_known = |slot| listed.iter().chain([&slots]).any(|slots| slots.contains(&slot));
    let is_telling = |base: &Point| is_known(base.slot) || base.slot > round.newest_archived;
    let telling = |mark: Mark| Mark { base: mark.base.filter(is_telling), ..mark };
    let restores = Vec::from_iter(round.last_plans.iter().map(|plan| telling(plan.mark)));
    slots.extend(restores.iter().filter_map(|mark| Some(mark.base?.slot)));

    let ends = all().flat_map(|it| &it.holdings.marks).chain(&restores).map(|mark| mark.from - 1);
    let named = consent.to.into_iter().chain(consent.bridged());
    let tree = Tree::new(&cluster.params, ends.chain(named.map(|it| it.slot)).collect());
    let chains = cluster.params.all_chains().iter();
    let shards = chains.flat_map(|chain| Shard::all(chain, cluster.shard_bits(chain))).collect();
    let mut places = BTreeMap::new();
    for (disk, ledger) in round.inventories.iter().filter_map(|(disk, it)| Some((disk, it.ledger.as_ref()?)))
    {
        places.insert(disk.clone(), Ledger::decode(ledger)?.place());
    }
    let (snapshots, unread_anchors, served) = Default::default();
    let newest_archived = round.newest_archived;
    let earlier = earlier.inventories.iter().map(|it| (it.disk.clone(), it.holdings.clone())).collect();
    Ok((
        slots,
        Evidence {
            tree,
            disks,
            places,
            earlier,
            served,
            restores,
            snapshots,
            shards,
            newest_archived,
            unread_anchors,
        },
    ))
}

/// By slot, each snapshot's shard and name, and the first record that it needs.
async fn list_snapshots(
    round: &Round<'_>,
    shards: &[Shard],
) -> Result<BTreeMap<Slot, BTreeSet<(Shard, String, Slot)>>> {
    let mut snapshots = BTreeMap::<_, BTreeSet<_>>::new();
    for shard in BTreeSet::from_iter(shards.iter().copied().flat_map(snapshot_sources)) {
        for name in round.archive.list_objects(&snapshot_folder(shard)).await? {
            if let Some((slot, indexed)) = snapshot_slots(&name) {
                snapshots.entry(slot).or_default().insert((shard, name, indexed.max(1)));
            }
        }
    }
    Ok(snapshots)
}
