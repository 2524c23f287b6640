//! Deletes old snapshots, and the state and index that no other snapshot or chain node names, while the network runs.
//!
//! 1. Each shard's snapshots are deleted, but for the [`KEPT`] whole ones that each [`Reader`] would start from.
//! 2. What nothing names is [retired](flotilla_archive::retired_name). From then on a writer makes a new copy.
//! 3. Two more [censuses](Census) show what was taken on before that. If they have the same tenures, no manifest was on
//!    its way between nodes when the first ended, so the first lacks none.
//! 4. What is retired, and still not named, is deleted. The rest stays where readers find it.
//!
//! It may stop or pause anywhere. A second run could retire an object anew just before the first deletes it, so each
//! [claims](Archive::claim_pruning) the archive.

use crate::{
    census::{Census, CensusError},
    holds,
    salvage::{Soundness, check_snapshot, has_chunks, read_snapshot},
    snapshot::{
        SNAPSHOTS, shard_of_folder, snapshot_belongs_to, snapshot_folder, snapshot_slots, snapshot_sources,
    },
};
use flotilla_archive::{Archive, ArchiveError, retired_name};
use flotilla_protocol::{Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// The second is for when the newest turns out wrong.
const KEPT: usize = 2;
const FOLDERS: [&str; 2] = ["index", "state"];
const OBJECTS_AT_ONCE: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum PruneError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Census(#[from] CensusError),
    #[error("shards/snapshots/{0} is no shard's folder, and may name objects that are needed")]
    UnknownFolder(String),
    #[error("shards/{0} is not named as a hold is, and may hold snapshots that are needed")]
    UnknownHold(String),
    #[error("a chain node restarted or its shards changed meanwhile, so run this again")]
    Disturbed,
}

type Result<T> = std::result::Result<T, PruneError>;

/// Whoever makes a state from snapshots and the records after them.
#[derive(Clone, Debug, PartialEq)]
pub enum Reader {
    Restore,
    Escape,
    /// As it describes itself, and the folder of its [holds](holds).
    Holder {
        name: String,
        folder: String,
    },
}

impl fmt::Display for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Restore => f.write_str("a restore"),
            Self::Escape => f.write_str("an escape from the bridge"),
            Self::Holder { name, folder } => write!(f, "{}, held by {folder}", name.escape_debug()),
        }
    }
}

/// Each with the slot that it reads.
fn readers_of(escapes_at: Option<Slot>, holds: &[holds::Hold]) -> Vec<(Reader, Slot)> {
    let holders = holds
        .iter()
        .map(|it| (Reader::Holder { name: it.reader.clone(), folder: it.folder.clone() }, it.slot));
    [(Reader::Restore, Slot::MAX)]
        .into_iter()
        .chain(escapes_at.map(|it| (Reader::Escape, it)))
        .chain(holders)
        .collect()
}

/// Whether every archive lacks a record, or has it in cold storage.
pub async fn is_gone(archive: &Archive, slot: Slot) -> Result<bool> {
    match archive.info(slot).await {
        Err(error) if error.is_not_found() || error.is_cold() => Ok(true),
        found => Ok(found.map(|_| false)?),
    }
}

/// The oldest record that a restore and each hold need, where that is gone. It goes by snapshots' names alone.
pub async fn gone_records(
    archive: &Archive,
    shards: &BTreeSet<Shard>,
    archived: Slot,
) -> Result<Vec<(Reader, Slot)>> {
    let (snapshots, mut gone) = (BTreeMap::from_iter(snapshots(archive).await?), Vec::new());
    for (reader, slot) in readers_of(None, &holds::latest(archive).await?) {
        let newest = |source| {
            snapshots
                .get(&source)?
                .iter()
                .filter_map(|name| snapshot_slots(name))
                .filter(|it| it.0 <= slot)
                .max()
        };
        let first_of = |shard: &Shard| snapshot_sources(*shard).find_map(newest).map_or(1, |it| it.1.max(1));
        let first = shards.iter().map(first_of).min().unwrap_or(1);
        if first <= archived && is_gone(archive, first).await? {
            gone.push((reader, first));
        }
    }
    Ok(gone)
}

#[derive(Debug, PartialEq)]
pub struct Pruned {
    /// How many were deleted, or would be.
    pub snapshots: usize,
    pub objects: usize,
    /// The oldest record that each needs.
    pub readers: Vec<(Reader, Slot)>,
}

/// No other process may be pruning as this `runner`. It takes over any claim that one has left. `escapes_at` is the
/// slot of a bridge's last payable checkpoint.
pub async fn prune(
    archive: &Archive,
    runner: &str,
    escapes_at: Option<Slot>,
    census: impl AsyncFn() -> std::result::Result<Census, CensusError>,
    is_dry_run: bool,
) -> Result<Pruned> {
    if is_dry_run {
        return sweep(archive, escapes_at, census, true).await;
    }
    let claimed = async {
        archive.claim_pruning(runner).await?;
        sweep(archive, escapes_at, census, false).await
    };
    let (pruned, released) = (claimed.await, archive.release_pruning(runner).await);
    pruned.and_then(|pruned| Ok(released.map(|()| pruned)?))
}

async fn sweep(
    archive: &Archive,
    escapes_at: Option<Slot>,
    census: impl AsyncFn() -> std::result::Result<Census, CensusError>,
    is_dry_run: bool,
) -> Result<Pruned> {
    let mut candidates = objects_in(archive, str::to_owned).await?;
    let (Census { objects: needs, shards, .. }, holds) = (census().await?, holds::latest(archive).await?);
    let mut readers = readers_of(escapes_at, &holds);
    let Sorted { outdated, first_records } =
        sort_snapshots(archive, readers.iter().map(|(_, slot)| *slot)).await?;
    for (_, slot) in &mut readers {
        let first_of = |shard| snapshot_sources(shard).find_map(|source| first_records.get(&(source, *slot)));
        *slot = shards.iter().map(|shard| first_of(*shard).copied().unwrap_or(1)).min().unwrap_or(1);
    }
    let named = named_by_snapshots(archive, &outdated).await?;
    let is_idle = |name: &String| !needs.contains(name) && !named.contains(name);
    if is_dry_run {
        candidates.extend(objects_in(archive, retired_name).await?);
        return Ok(Pruned {
            snapshots: outdated.len(),
            objects: candidates.into_iter().filter(is_idle).count(),
            readers,
        });
    }
    each(&outdated, |name| archive.delete_object(name)).await?;
    each(&holds.into_iter().flat_map(|it| it.outdated).collect(), |name| archive.delete_object(name)).await?;
    candidates.retain(is_idle);
    each(&candidates, |name| archive.retire_object(name)).await?;

    let mut retired = objects_in(archive, retired_name).await?;
    let needs = census().await?;
    if census().await?.tenures != needs.tenures {
        return Err(PruneError::Disturbed);
    }
    let named = named_by_snapshots(archive, &BTreeSet::new()).await?;
    retired.retain(|name| !needs.objects.contains(name) && !named.contains(name));
    each(&retired, async |name| archive.delete_object(&retired_name(name)).await).await?;
    Ok(Pruned { snapshots: outdated.len(), objects: retired.len(), readers })
}

async fn each<'a, F>(names: &'a BTreeSet<String>, change: impl Fn(&'a str) -> F) -> Result<()>
where
    F: Future<Output = std::result::Result<(), ArchiveError>>,
{
    Ok(stream::iter(names).map(|name| change(name)).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?)
}

/// The usual names of the objects that are in this `place` of their folders.
async fn objects_in(archive: &Archive, place: fn(&str) -> String) -> Result<BTreeSet<String>> {
    let mut objects = BTreeSet::new();
    for folder in FOLDERS {
        objects.extend(archive.all_in(&place(folder)).await?.iter().map(|name| format!("{folder}/{name}")));
    }
    Ok(objects)
}

async fn snapshots(archive: &Archive) -> Result<Vec<(Shard, BTreeSet<String>)>> {
    let mut all = Vec::new();
    for folder in archive.all_in(SNAPSHOTS).await? {
        let shard = shard_of_folder(&folder).ok_or(PruneError::UnknownFolder(folder))?;
        all.push((shard, archive.all_in(&snapshot_folder(shard)).await?));
    }
    Ok(all)
}

#[derive(Default)]
struct Sorted {
    outdated: BTreeSet<String>,
    /// For a shard and a slot that is read, the first record after the oldest snapshot that is kept for it.
    first_records: BTreeMap<(Shard, Slot), Slot>,
}

/// A reader's snapshots, best first. It can use none that is later than its slot. But a slot may be out of date, so one
/// with too few keeps the next ones, and a slot that is too low deletes nothing that the true one has been given.
fn nearest<T>(dated: &[(Slot, T)], slot: Slot) -> impl Iterator<Item = &(Slot, T)> {
    let (earlier, later) = dated.split_at(dated.partition_point(|(taken, _)| *taken <= slot));
    earlier.iter().rev().chain(later)
}

/// Those of genesis stay, since nothing else may have that state. So do those that are seen to be another history's.
async fn sort_snapshots(archive: &Archive, read: impl Iterator<Item = Slot> + Clone) -> Result<Sorted> {
    let mut sorted = Sorted::default();
    for (shard, names) in snapshots(archive).await? {
        let mut dated = Vec::new();
        for name in &names {
            let Some((slot @ 1.., indexed)) = snapshot_slots(name) else { continue };
            let is_own = match archive.info(slot).await {
                Err(error) if error.is_loss() || error.is_cold() => None,
                info => Some(snapshot_belongs_to(name, &info?.header)),
            };
            dated.extend((is_own != Some(false)).then_some((slot, (name, indexed, is_own.is_some()))));
        }
        dated.sort();
        // Each that stays, whether it is whole, and whether it counts as that.
        let mut kept = BTreeMap::new();
        for slot in read.clone() {
            let mut whole = 0;
            for &(taken, (name, indexed, is_own)) in nearest(&dated, slot) {
                if whole == KEPT {
                    break;
                }
                if !kept.contains_key(name) {
                    let older = dated.iter().map(|(_, (name, ..))| *name).take_while(|older| *older != name);
                    let verdict = match is_own {
                        true => judge(archive, shard, name, &Vec::from_iter(older)).await?,
                        false => (false, false),
                    };
                    kept.insert(name, verdict);
                }
                let (is_whole, counts) = kept[name];
                whole += usize::from(counts);
                if is_whole && taken <= slot {
                    sorted.first_records.insert((shard, slot), indexed.max(1));
                }
            }
        }
        let outdated = dated.iter().map(|(_, (name, ..))| name).filter(|name| !kept.contains_key(*name));
        sorted.outdated.extend(outdated.map(|name| format!("{}/{name}", snapshot_folder(shard))));
    }
    Ok(sorted)
}

/// Whether a snapshot is whole, and whether it lacks at most index that every `older` one lacks too, as after the loss of
/// a lone archive.
async fn judge(archive: &Archive, shard: Shard, name: &str, older: &[&String]) -> Result<(bool, bool)> {
    let soundness = check_snapshot(archive, shard, name).await?;
    let (Soundness::StateOnly, Some(own)) = (soundness, read_snapshot(archive, shard, name).await?) else {
        return Ok((soundness == Soundness::Whole, soundness == Soundness::Whole));
    };
    let mut unshared = BTreeMap::new();
    for name in older {
        let index = read_snapshot(archive, shard, name).await?.map(|it| it.index).unwrap_or_default();
        unshared.extend(own.index.chunks().filter(|chunk| !index.has(chunk)).map(|chunk| (chunk.id, chunk)));
    }
    Ok((false, has_chunks(archive, unshared.into_values().collect()).await?))
}

/// Fails if one that stays is damaged, since a copy of it may yet be put back.
async fn named_by_snapshots(archive: &Archive, except: &BTreeSet<String>) -> Result<BTreeSet<String>> {
    let mut named = BTreeSet::new();
    for (shard, names) in snapshots(archive).await? {
        for name in names {
            let object = format!("{}/{name}", snapshot_folder(shard));
            if !except.contains(&object) {
                let snapshot = read_snapshot(archive, shard, &name).await?;
                let snapshot = snapshot.ok_or(ArchiveError::DamagedObject(format!("shards/{object}")))?;
                named.extend(snapshot.state_objects().chain(snapshot.index.chunks().map(|it| it.object())));
            }
        }
    }
    Ok(named)
}
