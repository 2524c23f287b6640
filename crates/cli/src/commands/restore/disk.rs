//! What one node's data directory holds.

use anyhow::{Context, Result};
use flotilla_chain::{ChainDisk, Settings};
use flotilla_log::server::restore::{self, LogDisk, Remains};
use flotilla_protocol::{
    RecordHash, Shard, Slot,
    cluster::{Cluster, NodeSpec, Role},
};
use serde::{Deserialize, Serialize};
use std::{
    fmt::Display,
    fs::{self, File},
    path::{Path, PathBuf},
};

/// The newest record that a node's disk has as final.
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub node: String,
    pub slot: Slot,
    pub record: RecordHash,
    /// Those whose state it has at that slot.
    pub shards: Vec<Shard>,
}

pub struct Disk<'a> {
    pub node: &'a NodeSpec,
    pub data_dir: PathBuf,
    contents: Contents,
}

enum Contents {
    Nothing,
    Unreadable,
    Log(Box<LogDisk>),
    Chain(ChainDisk),
}

fn folder(node: &NodeSpec, data_dir: &Path) -> Option<PathBuf> {
    let folder = match node.role {
        Role::Log => restore::folder(data_dir),
        Role::Chain => flotilla_chain::store_folder(data_dir),
        _ => return None,
    };
    folder.exists().then_some(folder)
}

impl<'a> Disk<'a> {
    /// Only damage makes data unreadable. Any other failure, such as a running node's lock, says nothing of what it holds.
    pub async fn read(cluster: &Cluster, node: &'a NodeSpec, data_dir: PathBuf) -> Result<Self> {
        let unreadable = |damage: &dyn Display| {
            println!("{}: cannot tell what its data holds: {damage}", node.name);
            Contents::Unreadable
        };
        let read = match node.role {
            _ if folder(node, &data_dir).is_none() => Ok(Contents::Nothing),
            Role::Log => match LogDisk::open(cluster, &data_dir, node.voter).await {
                Err(damage @ flotilla_log::Error::Corrupt { .. }) => Ok(unreadable(&damage)),
                log => log.map(|log| Contents::Log(log.into())).map_err(anyhow::Error::from),
            },
            _ => match ChainDisk::open(&Settings::new(node, data_dir.clone())) {
                Err(damage @ flotilla_chain::Error::Corrupt(_)) => Ok(unreadable(&damage)),
                store => {
                    store.map(|store| store.map_or(Contents::Nothing, Contents::Chain)).map_err(Into::into)
                }
            },
        };
        let contents = read.with_context(|| {
            format!(
                "nothing was changed: cannot read {}. Stop {} if it is running, or move that aside if it is of no use",
                data_dir.display(),
                node.name
            )
        })?;
        Ok(Self { node, data_dir, contents })
    }

    /// Its log, if a node can start from that.
    pub fn log(&self) -> Option<&LogDisk> {
        match &self.contents {
            Contents::Log(log) if !log.is_damaged() => Some(log),
            _ => None,
        }
    }

    /// Whether damage hides which slots it has as final.
    pub fn is_unreadable(&self) -> bool {
        matches!(self.contents, Contents::Unreadable)
    }

    /// `None` if it has nothing after genesis.
    pub fn claim(&self) -> Option<Claim> {
        let ((slot, record), shards) = match &self.contents {
            Contents::Log(log) => (log.newest_final()?, Vec::new()),
            Contents::Chain(store) => ((store.slot, store.record), store.shards.clone()),
            Contents::Nothing | Contents::Unreadable => return None,
        };
        (slot > 0).then(|| Claim { node: self.node.name.clone(), slot, record, shards })
    }

    /// Those that it has anything of.
    pub fn slots(&self) -> Vec<Slot> {
        match &self.contents {
            Contents::Log(log) => log.slots().collect(),
            Contents::Chain(store) => store.slots().collect(),
            Contents::Nothing | Contents::Unreadable => Vec::new(),
        }
    }

    pub async fn remains(&self, slot: Slot) -> Remains {
        match &self.contents {
            Contents::Log(log) => log.remains(slot).await,
            Contents::Chain(store) => store.remains(slot),
            Contents::Nothing | Contents::Unreadable => Remains::default(),
        }
    }

    /// Renames a voter's log, and any data that is damaged or of a history that is given up. Frames alone fit
    /// any history.
    pub fn make_way(self, misfits: &[Claim]) -> Result<()> {
        let is_damaged =
            self.is_unreadable() || matches!(&self.contents, Contents::Log(log) if log.is_damaged());
        let Self { node, data_dir, contents } = self;
        let fits = !is_damaged && misfits.iter().all(|claim| claim.node != node.name);
        drop(contents);
        if let Some(folder) = folder(node, &data_dir).filter(|_| node.voter || !fits) {
            let kept = set_aside(&folder).with_context(|| format!("cannot rename {}", folder.display()))?;
            println!("{}: its earlier data is kept in {}", node.name, kept.display());
        }
        Ok(())
    }
}

/// Renames a folder to the first free `<name>.before-restore-<n>`.
fn set_aside(folder: &Path) -> std::io::Result<PathBuf> {
    let mut names = (1..).map(|number| folder.with_extension(format!("before-restore-{number}")));
    let kept = names.find(|name| !name.exists()).expect("the numbers never end");
    fs::rename(folder, &kept)?;
    File::open(kept.with_file_name("."))?.sync_all()?;
    Ok(kept)
}
