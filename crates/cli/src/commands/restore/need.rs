//! Refuses to replace a log that can go on as it is, with its open slot and its redo.
//!
//! One such voter is enough, on any machine. So a run that finds one leaves a notice in the archive for the others.

use super::{
    disk::{self, Claim, Disk},
    gather::Pool,
};
use anyhow::{Context, Result, bail};
use flotilla_log::server::{Archive, restore::LogDisk};
use flotilla_protocol::{Branch, SlotEnv, cluster::Cluster};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const NOTICES: &str = "notices";

/// A voter that was not behind.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Intact {
    node: String,
    /// Its newest final slot.
    newest: SlotEnv,
    /// Its log's id. Only voters with the same can join it.
    log: u64,
    branch: Branch,
}

/// The newest notice, which replaces all earlier ones.
#[derive(Default)]
pub struct Notice {
    number: u64,
    intact: Option<Intact>,
}

impl Notice {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let Some((number, name)) = archive.left(NOTICES).await?.pop() else { return Ok(Self::default()) };
        Ok(Self { number, intact: archive.take(NOTICES, &name).await? })
    }

    pub async fn replace(&self, archive: &Archive, intact: Option<Intact>) -> Result<()> {
        if intact != self.intact {
            archive.leave(NOTICES, self.number + 1, &intact).await?;
        }
        Ok(())
    }

    /// The voter that it names, if that is on another machine and neither behind nor of a history that was given up.
    pub async fn intact_elsewhere(&self, pool: &Pool<'_>, disks: &[Disk<'_>]) -> Result<Option<&Intact>> {
        let Some(intact) = &self.intact else { return Ok(None) };
        // `disks` may have other machines' nodes too, with no data or with a log that an earlier run wrote.
        let is_here =
            |disk: &Disk| disk.node.name == intact.node && disk.log().is_some_and(LogDisk::has_served);
        let is_void =
            disks.iter().any(is_here) || disks.iter().filter_map(Disk::log).any(|log| intact.yields_to(log));
        Ok((!is_void && is_current(pool, &intact.newest).await?).then_some(intact))
    }
}

async fn is_current(pool: &Pool<'_>, newest: &SlotEnv) -> Result<bool> {
    Ok(newest.slot >= pool.newest_final() && !pool.is_given_up(newest).await?)
}

impl Intact {
    /// Whether that log began at another restore, or at none.
    fn excludes(&self, log: &LogDisk) -> bool {
        log.id() != self.log && (log.id() > 0 || log.has_served())
    }

    /// Whether that log is from a later restore, and is not behind either.
    fn yields_to(&self, log: &LogDisk) -> bool {
        let is_level = log.newest_final().is_some_and(|header| header.slot() >= self.newest.slot);
        self.excludes(log) && log.has_served() && log.branch() > self.branch && is_level
    }

    /// Refuses, and sets aside any log here that could not join this voter: one from another restore, or one whose
    /// claim is no longer `current`. A log that an early run replaced comes back if it can join, for its frames.
    pub async fn defer(&self, cluster: &Cluster, disks: Vec<Disk<'_>>, current: &[Claim]) -> Result<()> {
        for disk in disks {
            let Some(log) = disk.log() else { continue };
            let misfits = Vec::from_iter(disk.claim().filter(|claim| !current.contains(claim)));
            if !self.excludes(log) && misfits.is_empty() {
                continue;
            }
            let (node, data_dir) = (&disk.node.name, disk.data_dir.clone());
            let mut replaced = disk.make_way(&misfits)?;
            if let Some(folder) = &replaced {
                let opened = LogDisk::open(cluster, folder, true).await;
                let log = opened.with_context(|| format!("cannot read {}", folder.display()))?;
                replaced.take_if(|_| self.excludes(&log));
            }
            match replaced {
                Some(replaced) => {
                    disk::put_back(&data_dir, &replaced)?;
                    println!("{node}: its restored log is not needed, and it has its own again");
                }
                None => println!("{node}: that log is not needed, and it will copy from the others"),
            }
        }
        bail!(
            "nothing was restored: {} is not behind, and has slot {} as final. Once every machine has had both runs, \
             start the nodes as usual. If its disk or frames that it needs are lost, add --replace-log",
            self.node,
            self.newest.slot
        )
    }
}

/// Fails if a voter on this machine can go on. Gives that voter instead, if some log here must make way for it.
pub async fn check(
    pool: &Pool<'_>,
    disks: &[Disk<'_>],
    notice: &Notice,
    has_every_disk: bool,
) -> Result<Option<Intact>> {
    let (logs, known) = (Vec::from_iter(disks.iter().filter_map(Disk::log)), pool.newest_final());
    let mut latest_first = Vec::from_iter(disks);
    latest_first.sort_by_key(|disk| Reverse(disk.log().map(LogDisk::branch)));
    for disk in latest_first {
        let Some(log) = disk.log().filter(|log| log.has_served()) else { continue };
        let Some(newest) = log.newest_final().map(|header| header.env.clone()) else { continue };
        if !is_current(pool, &newest).await? {
            continue;
        }
        let (node, lacking) = (&disk.node.name, log.lacking(&logs).await);
        let mut refusal =
            format!("nothing was changed: {node} is not behind, and has slot {known} as final. ");
        if has_every_disk && lacking > 0 {
            println!("{node}: its log needs {lacking} frames that no log node has");
            continue;
        }
        let intact = Intact { node: node.clone(), newest, log: log.id(), branch: log.branch() };
        if !has_every_disk {
            pool.leave_branches().await?;
            notice.replace(pool.archive, Some(intact.clone())).await?;
            refusal += "Run this again on any machine where it has written a log. ";
        }
        if logs.iter().any(|log| intact.excludes(log)) {
            return Ok(Some(intact));
        }
        match lacking {
            0 => bail!("{refusal}Start the nodes as usual, and the others copy from it"),
            _ => bail!(
                "{refusal}Start the nodes as usual, unless several log nodes have lost their disks. Its log needs \
                 {lacking} frames that are not here. If they may be nowhere, add --replace-log"
            ),
        }
    }
    Ok(None)
}
