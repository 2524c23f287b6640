//! Refuses to replace a log that can go on as it is, with its open slot and its redo.
//!
//! One such voter is enough, on any machine. So a run that finds one leaves a notice in the archive for the others.

use super::{disk::Disk, gather::Pool};
use anyhow::{Result, bail};
use flotilla_log::server::{Archive, restore::LogDisk};
use flotilla_protocol::Slot;
use serde::{Deserialize, Serialize};

const NOTICES: &str = "notices";

/// A voter that was not behind.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Intact {
    node: String,
    /// Its newest final one.
    slot: Slot,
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

    /// The voter that it names, if that is on another machine and still not behind.
    pub fn intact_elsewhere(&self, pool: &Pool, disks: &[Disk]) -> Option<&Intact> {
        let intact = self.intact.as_ref().filter(|intact| intact.slot >= pool.newest_final())?;
        // `disks` may have other machines' nodes too, with no data or with a log that an earlier run wrote.
        let is_here =
            |disk: &Disk| disk.node.name == intact.node && disk.log().is_some_and(LogDisk::has_served);
        (!disks.iter().any(is_here)).then_some(intact)
    }
}

impl Intact {
    /// Refuses, and sets aside any log that a run wrote here before this voter was known. That could not join it.
    pub fn defer(&self, disks: Vec<Disk>) -> Result<()> {
        for disk in disks {
            if disk.log().is_some_and(|log| !log.has_served()) && disk.claim().is_some() {
                println!(
                    "{}: its restored log is not needed, and it will copy from the others",
                    disk.node.name
                );
                disk.make_way(&[])?;
            }
        }
        bail!(
            "nothing was restored: {} is not behind, and has slot {} as final. Once every machine has had both runs, \
             start the nodes as usual. If its disk or frames that it needs are lost, add --replace-log",
            self.node,
            self.slot
        )
    }
}

/// Fails if a voter on this machine can go on.
pub async fn check(pool: &Pool<'_>, disks: &[Disk<'_>], notice: &Notice, has_every_disk: bool) -> Result<()> {
    let (logs, known) = (Vec::from_iter(disks.iter().filter_map(Disk::log)), pool.newest_final());
    for disk in disks {
        let Some(log) = disk.log().filter(|log| log.has_served()) else { continue };
        if log.newest_final().is_none_or(|(slot, _)| slot < known) {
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
            notice.replace(pool.archive, Some(Intact { node: node.clone(), slot: known })).await?;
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
