//! Deletes old snapshots, and the state and index that no other snapshot or chain node names, while the network runs.
//!
//! 1. Each shard's snapshots are deleted from before its newest [`KEPT`] whole ones, but for as many that an escape would
//!    start from.
//! 2. What nothing names is [retired](flotilla_archive::retired_name). From then on a writer makes a new copy.
//! 3. Two more [censuses](Census) show what was taken on before that. If they have the same tenures, no manifest was on
//!    its way between nodes when the first ended, so the first lacks none.
//! 4. What is retired, and still not named, is deleted. The rest stays where readers find it.
//!
//! It may stop or pause anywhere. A second run could retire an object anew just before the first deletes it, so each
//! [claims](Archive::claim_pruning) the archive.

use crate::{
    census::{Census, CensusError},
    salvage::{Soundness, check_snapshot, read_snapshot},
    snapshot::{SNAPSHOTS, shard_of_folder, snapshot_belongs_to, snapshot_folder, snapshot_slots},
};
use flotilla_archive::{Archive, ArchiveError, retired_name};
use flotilla_protocol::{Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;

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
    #[error("a chain node restarted or its shards changed meanwhile, so run this again")]
    Disturbed,
}

type Result<T> = std::result::Result<T, PruneError>;

/// How many were deleted, or would be.
#[derive(Debug, PartialEq)]
pub struct Pruned {
    pub snapshots: usize,
    pub objects: usize,
}

/// No other process may be pruning as this `runner`. It takes over any claim that one has left. `escapes_at` is the
/// slot of a bridge's last payable checkpoint, or 0.
pub async fn prune(
    archive: &Archive,
    runner: &str,
    escapes_at: Slot,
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
    escapes_at: Slot,
    census: impl AsyncFn() -> std::result::Result<Census, CensusError>,
    is_dry_run: bool,
) -> Result<Pruned> {
    let mut candidates = objects_in(archive, str::to_owned).await?;
    let (needs, outdated) = (census().await?.objects, outdated_snapshots(archive, escapes_at).await?);
    let named = named_by_snapshots(archive, &outdated).await?;
    let is_idle = |name: &String| !needs.contains(name) && !named.contains(name);
    if is_dry_run {
        candidates.extend(objects_in(archive, retired_name).await?);
        return Ok(Pruned {
            snapshots: outdated.len(),
            objects: candidates.into_iter().filter(is_idle).count(),
        });
    }
    each(&outdated, |name| archive.delete_object(name)).await?;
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
    Ok(Pruned { snapshots: outdated.len(), objects: retired.len() })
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

/// Those of genesis stay, since nothing else may have that state. So do those that are seen to be another history's.
async fn outdated_snapshots(archive: &Archive, escapes_at: Slot) -> Result<BTreeSet<String>> {
    let mut outdated = BTreeSet::new();
    for (shard, names) in snapshots(archive).await? {
        let dated =
            BTreeSet::from_iter(names.iter().filter_map(|name| Some((snapshot_slots(name)?.0, name))));
        let (mut whole, mut for_escapes) = (0, 0);
        for (slot, name) in dated.into_iter().rev().filter(|(slot, _)| *slot > 0) {
            let is_own = match archive.info(slot).await {
                Err(error) if error.is_loss() || error.is_cold() => None,
                info => Some(snapshot_belongs_to(name, &info?.header)),
            };
            let is_wanted = whole < KEPT || slot <= escapes_at && for_escapes < KEPT;
            if !is_wanted && is_own != Some(false) {
                outdated.insert(format!("{}/{name}", snapshot_folder(shard)));
            } else if is_own == Some(true) && check_snapshot(archive, shard, name).await? == Soundness::Whole
            {
                whole += 1;
                for_escapes += usize::from(slot <= escapes_at);
            }
        }
    }
    Ok(outdated)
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
