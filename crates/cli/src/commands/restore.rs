//! `flotilla restore`: rebuilds a stopped cluster's log from its archive.
//!
//! Voters get a log that ends at the archive's newest record. Chain nodes need nothing: when they start they
//! replay what they lack, from the newest snapshots if they have no state. Data that does not fit the restored history is renamed, and never deleted.

use crate::{cluster_dir::ClusterDir, local, node_lock};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::server::{Archive, Survey, restore};
use flotilla_protocol::{
    Shard, Slot,
    cluster::{Cluster, NodeSpec, Role},
};
use indicatif::ProgressBar;
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: ClusterDir,
    /// Restore only this node [default: every node, in DIR/data]
    #[arg(long)]
    name: Option<String>,
    /// Where that node stores its data [default: DIR/data/NAME]
    #[arg(long, requires = "name")]
    data_dir: Option<PathBuf>,
    /// Go on although a voter is not behind the archive, or the archive has records after a gap
    #[arg(long)]
    force: bool,
}

/// What a node's data directory holds.
struct Disk<'a> {
    node: &'a NodeSpec,
    data_dir: PathBuf,
    finalized: Slot,
    /// It is a voter's log that has been used since genesis or the last restore.
    has_receipts: bool,
    /// The folder that must make way.
    unfit: Option<PathBuf>,
}

pub async fn run(Args { dir, name, data_dir, force }: Args) -> Result<()> {
    let cluster = dir.cluster()?;
    let nodes = match &name {
        Some(name) => {
            vec![cluster.node(name).with_context(|| format!("the config has no node named {name:?}"))?]
        }
        None => cluster.nodes.iter().collect(),
    };
    let archive = Archive::of(&cluster)?.context(
        "this cluster has no archive to restore from; only the log nodes' newest disks hold its history",
    )?;
    local::check_stopped(&dir, &cluster).context("stop every node first")?;
    let _locks =
        nodes.iter().map(|node| node_lock::acquire(&dir.lock(&node.name))).collect::<Result<Vec<_>>>()?;

    let survey = survey(&cluster, &archive, nodes.iter().any(|node| node.voter)).await?;
    let mut disks = Vec::new();
    for node in nodes {
        let data_dir = data_dir.clone().unwrap_or_else(|| dir.data(&node.name));
        disks.push(Disk::read(&cluster, node, data_dir, &archive, &survey).await?);
    }
    if !force {
        check_needed(&survey, &disks)?;
    }
    report_losses(&survey, &disks);

    for &slot in &survey.stranded {
        archive.set_aside(slot).await?;
    }
    for Disk { node, data_dir, unfit, .. } in &disks {
        if let Some(folder) = unfit {
            let kept = set_aside(folder).with_context(|| format!("cannot rename {}", folder.display()))?;
            println!("{}: its earlier data is kept in {}", node.name, kept.display());
        }
        if node.voter {
            let written = restore::write_voter(&cluster, data_dir, survey.newest.clone()).await;
            written.with_context(|| format!("cannot restore {}", node.name))?;
        }
    }
    println!("restored to slot {}; the nodes can be started as usual", survey.newest.header.slot());
    Ok(())
}

/// The oldest record that chain nodes with no state will need.
async fn first_needed(cluster: &Cluster, archive: &Archive) -> Result<Slot> {
    let mut oldest = Slot::MAX;
    for shard in
        cluster.params.all_chains().iter().flat_map(|chain| Shard::all(chain, cluster.shard_bits(chain)))
    {
        let names = archive.list_objects(&flotilla_chain::snapshot_folder(shard)).await?;
        oldest = oldest.min(
            names
                .iter()
                .filter_map(|name| flotilla_chain::snapshot_slots(name))
                .max()
                .map_or(0, |(_, indexed)| indexed),
        );
    }
    Ok(oldest.max(1))
}

async fn survey(cluster: &Cluster, archive: &Archive, whole: bool) -> Result<Survey> {
    let first = first_needed(cluster, archive).await.context("nothing was changed")?;
    let bar = ProgressBar::new(0);
    let progress = |slot, last| {
        bar.set_length(last);
        bar.set_position(slot);
    };
    let survey = archive.survey(first, whole, progress).await;
    bar.finish_and_clear();
    survey.context("nothing was changed")
}

impl<'a> Disk<'a> {
    async fn read(
        cluster: &Cluster,
        node: &'a NodeSpec,
        data_dir: PathBuf,
        archive: &Archive,
        survey: &Survey,
    ) -> Result<Self> {
        let folder = match node.role {
            Role::Log => Some(restore::folder(&data_dir)),
            Role::Chain => Some(flotilla_chain::store_folder(&data_dir)),
            _ => None,
        };
        let unfit = folder.filter(|folder| folder.exists());
        let mut disk = Self { node, data_dir, finalized: 0, has_receipts: false, unfit };
        let unreadable = |error: &dyn std::fmt::Display| {
            println!("{}: cannot tell what its data holds: {error}", node.name);
        };
        if disk.unfit.is_some() && node.voter {
            match restore::status_on_disk(cluster, &disk.data_dir).await {
                Ok(log) => (disk.finalized, disk.has_receipts) = (log.finalized, log.sealed > log.finalized),
                Err(error) => unreadable(&error),
            }
        } else if node.role == Role::Chain {
            match flotilla_chain::final_on_disk(&flotilla_chain::Settings::new(node, disk.data_dir.clone())) {
                Ok(Some((slot, record))) => {
                    let is_restored = slot <= survey.newest.header.slot()
                        && (slot == 0 || archive.hash_of(slot).await? == Some(record));
                    disk.unfit.take_if(|_| is_restored);
                    disk.finalized = slot;
                }
                Ok(None) => {}
                Err(error) => unreadable(&error),
            }
        }
        Ok(disk)
    }
}

/// Refuses to give up what the operator may still be able to keep.
fn check_needed(Survey { newest, stranded, .. }: &Survey, disks: &[Disk]) -> Result<()> {
    let archived = newest.header.slot();
    let known =
        disks.iter().map(|disk| disk.finalized).chain(stranded.last().copied()).fold(archived, Slot::max);
    if let Some(voter) = disks.iter().find(|disk| disk.has_receipts && disk.finalized == known) {
        bail!(
            "nothing was changed: {} is not behind. It has slot {known} as final, and the archive ends at slot \
             {archived}. Start the nodes as usual, and the others copy from it. With --force, all after slot \
             {archived} is given up",
            voter.node.name
        );
    }
    ensure!(
        stranded.is_empty(),
        "nothing was changed: the archive lacks this history's slot {}, but has {} records after slot {archived}. \
         Put that record back if it exists anywhere. With --force, all after slot {archived} is given up",
        archived + 1,
        stranded.len()
    );
    Ok(())
}

fn report_losses(Survey { first, missing, newest, stranded }: &Survey, disks: &[Disk]) {
    let (archived, timestamp) = (newest.header.slot(), newest.header.env.timestamp);
    println!("the archive has slots {first} to {archived}; the last has timestamp {timestamp}");
    if *first > 1 {
        println!(
            "snapshots cover the slots before, whose records were not read; the archive lacks {missing} of those"
        );
    }
    let on_disks = disks.iter().map(|disk| (disk.finalized, disk.node.name.as_str()));
    match on_disks.chain(stranded.last().map(|&slot| (slot, "a record after the archive's gap"))).max() {
        Some((slot, holder)) if slot > archived => println!(
            "LOST: slots {} to {slot} were final, as {holder} shows, but cannot be restored: slot {0} was not archived",
            archived + 1
        ),
        _ => println!(
            "no disk here has a later final slot, but a disk that is lost or elsewhere may have had one"
        ),
    }
    println!("receipts from after slot {archived} are void, and their transactions can be sent again");
}

/// Renames a folder to the first free `<name>.before-restore-<n>`.
fn set_aside(folder: &Path) -> std::io::Result<PathBuf> {
    let mut names = (1..).map(|number| folder.with_extension(format!("before-restore-{number}")));
    let kept = names.find(|name| !name.exists()).expect("the numbers never end");
    fs::rename(folder, &kept)?;
    File::open(kept.with_file_name("."))?.sync_all()?;
    Ok(kept)
}
