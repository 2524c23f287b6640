//! Refuses to replace a log that can go on as it is, with its open slot and its redo.
//!
//! One such voter is enough, on any machine. So a run that finds one leaves a notice in the archive for the others.

use super::{
    disk::{self, Claim, Disk},
    gather::Pool,
};
use anyhow::{Result, bail};
use flotilla_log::server::{Archive, restore::LogDisk};
use flotilla_protocol::SlotEnv;
use serde::{Deserialize, Serialize};

const NOTICES: &str = "notices";

/// A voter that was not behind.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Intact {
    node: String,
    /// Its newest final slot.
    newest: SlotEnv,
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
        Ok((!disks.iter().any(is_here) && is_current(pool, &intact.newest).await?).then_some(intact))
    }
}

async fn is_current(pool: &Pool<'_>, newest: &SlotEnv) -> Result<bool> {
    Ok(newest.slot >= pool.newest_final() && !pool.is_given_up(newest).await?)
}

impl Intact {
    /// Refuses, and sets aside any log here that could not join this voter: one that a run wrote before it was known, or
    /// one whose claim is no longer `current`. The log that such a run replaced comes back, for its frames.
    pub fn defer(&self, disks: Vec<Disk>, current: &[Claim]) -> Result<()> {
        for disk in disks {
            let (Some(log), Some(claim)) = (disk.log(), disk.claim()) else { continue };
            let misfits = Vec::from_iter((!current.contains(&claim)).then_some(claim));
            if log.has_served() && misfits.is_empty() {
                continue;
            }
            let (node, data_dir) = (&disk.node.name, disk.data_dir.clone());
            match disk.make_way(&misfits)? {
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

/// Fails if a voter on this machine can go on.
pub async fn check(pool: &Pool<'_>, disks: &[Disk<'_>], notice: &Notice, has_every_disk: bool) -> Result<()> {
    let (logs, known) = (Vec::from_iter(disks.iter().filter_map(Disk::log)), pool.newest_final());
    for disk in disks {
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
        if !has_every_disk {
            pool.leave_branches().await?;
            notice.replace(pool.archive, Some(Intact { node: node.clone(), newest })).await?;
            refusal += "Run this again on any machine where it has written a log. ";
        }
        match lacking {
            0 => bail!("{refusal}Start the nodes as usual, and the others copy from it"),
            _ => bail!(
                "{refusal}Start the nodes as usual, unless several log nodes have lost their disks. Its log needs \
                 {lacking} frames that are not here. If they may be nowhere, add --replace-log"
            ),
        }
    }
    Ok(())
}
