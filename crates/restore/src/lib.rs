//! Rebuilds a stopped cluster's log from its archive and whatever its disks still hold, in three steps.
//!
//! 1. Each machine [gathers](round) what its disks have into the archive, beside the records. It judges nothing.
//! 2. One run [reads](survey) all of that into a [tree] of final records, and [decides](decide) which path to keep.
//!    With several histories, or any loss, only the operator decides. The run then writes a [plan].
//! 3. Each machine applies the plan. Data that does not fit it is renamed, and never deleted.

mod decide;
mod disk;
mod earlier;
mod error;
#[cfg(test)]
mod format_tests;
mod holdings;
mod owed;
mod plan;
mod rehearsal;
mod remains;
mod revocations;
mod round;
mod sequel;
mod settings;
mod skim;
mod survey;
#[cfg(test)]
mod tests;
mod tree;

pub use decide::Consent;
pub use disk::Disk;
pub use error::Error;
pub use plan::{Plan, Void};
pub use revocations::Remembered;
pub use tree::Point;

use disk::node_of;
use error::Result;
use flotilla_archive::Archive;
use flotilla_protocol::{
    Chain, Key, Slot, Value,
    cluster::{Cluster, NodeSpec, Role},
};
use round::Round;
use std::sync::Arc;

/// Gives the values of a chain's keys after an archived slot. It blocks.
pub type PastState =
    Arc<dyn Fn(Chain, Slot, &[Key]) -> std::result::Result<Vec<Value>, error::Cause> + Send + Sync>;

fn stores_history(node: &NodeSpec) -> bool {
    matches!(node.role, Role::Log | Role::Chain)
}

/// The nodes whose disks can have part of the history.
pub fn storing_nodes(cluster: &Cluster) -> impl Iterator<Item = &NodeSpec> {
    cluster.nodes.iter().filter(|node| stores_history(node))
}

/// The name of the round that disks are gathered in. A new plan or record ends it.
pub async fn round_name(archive: &Archive) -> Result<String> {
    Ok(Round::open(archive).await?.folder())
}

/// The first step alone.
pub async fn gather(archive: &Archive, disks: &[Disk<'_>], remembered: &Remembered<'_>) -> Result<()> {
    let mut round = Round::open(archive).await?;
    revocations::gather(&round, remembered).await?;
    round.gather(disks, true).await
}

/// Takes `disks` through the first two steps, unless they have had those. The nodes in `without` count as lost.
pub async fn plan(
    cluster: &Cluster,
    archive: &Archive,
    disks: &[Disk<'_>],
    remembered: &Remembered<'_>,
    without: &[String],
    consent: Consent,
    past: &PastState,
) -> Result<Plan> {
    let mut round = Round::open(archive).await?;
    let has_every_disk = storing_nodes(cluster).count() == disks.len();
    let is_due = |plan: &&Plan| !has_every_disk && plan.is_for(disks, consent);
    if let Some(plan) = round.standing_plan().filter(is_due) {
        let mut is_safe = !consent.has_unknown_signatures;
        for record in consent.bridged() {
            is_safe = is_safe && plan.keeps(archive, record).await?;
        }
        if is_safe {
            return Ok(plan.clone());
        }
    }
    for disk in round.incomplete(|end, named| [None, Some(end), named].contains(&consent.to)) {
        round.inventories.remove(&disk);
    }
    revocations::gather(&round, remembered).await?;
    round.gather(disks, has_every_disk).await?;
    // A cluster on one machine has no other disks, though its directory may have been gathered under another path.
    let counts = |name: &String| !has_every_disk || disks.iter().any(|disk| disk.name == *name);
    let is_listed = |node: &str| cluster.node(node).is_some();
    round.inventories.retain(|disk, _| {
        (counts(disk) || !is_listed(node_of(disk)))
            && !without.iter().any(|it| it == disk || it == node_of(disk))
    });
    round.displaced.retain(|it| !has_every_disk && round.inventories.contains_key(&it.disk));
    round.shorten_names();
    let is_awaited = |name: &String| {
        !without.contains(name) && !round.inventories.keys().any(|disk| node_of(disk) == name)
    };
    // The config may be from before a voter was added.
    let logs = round
        .inventories
        .values()
        .filter_map(|it| Some((it.holdings.newest_final, it.holdings.log.as_ref()?)));
    let newest = logs.max_by_key(|(newest_final, log)| (*newest_final, log.last));
    let unlisted = newest.iter().flat_map(|(_, log)| &log.voters).filter(|name| cluster.node(name).is_none());
    let nodes = storing_nodes(cluster).map(|node| &node.name).chain(unlisted);
    let awaited = Vec::from_iter(nodes.filter(|name| is_awaited(name)).cloned());
    if !awaited.is_empty() {
        return Err(Error::NotGathered(awaited));
    }
    Plan::make(cluster, &round, without, consent, past).await
}
