//! What one node's data directory holds.

use anyhow::{Context, Result};
use flotilla_chain::{ChainDisk, Settings, check_network};
use flotilla_log::{
    SlotInfo,
    server::restore::{self, LastLedger, LogDisk, Remains},
};
use flotilla_protocol::{
    RecordHash, Shard, Slot, SlotEnv,
    cluster::{Cluster, NodeSpec, Role},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

/// In a restored log's folder, names the folder of the log that last served.
const REPLACED: &str = "replaced";

/// The newest record that a node's disk has as final.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub node: String,
    pub slot: Slot,
    pub record: RecordHash,
    /// Names its history. `None` if the disk lacks the record's header.
    pub env: Option<SlotEnv>,
    /// Those whose state it has at that slot.
    pub shards: Vec<Shard>,
}

pub struct Disk<'a> {
    pub node: &'a NodeSpec,
    pub data_dir: PathBuf,
    contents: Contents,
    /// Whether damage hides which slots it has as final.
    pub is_unreadable: bool,
}

enum Contents {
    Nothing,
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
        let (settings, mut damage) = (Settings::new(node, data_dir.clone()), None);
        let read = match node.role {
            _ if folder(node, &data_dir).is_none() => Ok(Contents::Nothing),
            Role::Log => {
                let opened = LogDisk::open(cluster, &restore::folder(&data_dir), node.voter).await;
                opened.map_err(anyhow::Error::from).map(|log| {
                    damage = log.raft_damage().map(ToString::to_string);
                    Contents::Log(log.into())
                })
            }
            _ => match check_network(&data_dir, &cluster.params).and_then(|()| ChainDisk::open(&settings)) {
                Err(corrupt @ flotilla_chain::Error::Corrupt(_)) => {
                    damage = Some(corrupt.to_string());
                    Ok(Contents::Chain(ChainDisk::headless(&settings)))
                }
                store => {
                    store.map(|store| store.map_or(Contents::Nothing, Contents::Chain)).map_err(Into::into)
                }
            },
        };
        damage
            .iter()
            .for_each(|damage| println!("{}: cannot tell all that its data holds: {damage}", node.name));
        let contents = read.with_context(|| {
            format!(
                "nothing was changed: cannot read {}. Stop {} if it is running, or move that aside if it is of no use",
                data_dir.display(),
                node.name
            )
        })?;
        Ok(Self { node, data_dir, contents, is_unreadable: damage.is_some() })
    }

    /// Its log, if a node can start from that.
    pub fn log(&self) -> Option<&LogDisk> {
        match &self.contents {
            Contents::Log(log) if !log.is_damaged() => Some(log),
            _ => None,
        }
    }

    /// `None` if it has nothing after genesis.
    pub fn claim(&self) -> Option<Claim> {
        let (slot, record, env, shards) = match &self.contents {
            Contents::Log(log) => {
                let header = log.newest_final()?;
                (header.slot(), header.hash(), Some(header.env.clone()), Vec::new())
            }
            Contents::Chain(store) => {
                let env = store.header(store.slot).map(|info| info.header.env.clone());
                (store.slot, store.record, env, store.shards.clone())
            }
            Contents::Nothing => return None,
        };
        (slot > 0).then(|| Claim { node: self.node.name.clone(), slot, record, env, shards })
    }

    /// That claim, and one for a later slot that its headers show to be final. It has no state of that slot.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        let later = if let Contents::Chain(store) = &self.contents { store.later_final() } else { None };
        self.claim().into_iter().chain(later.map(|SlotInfo { header, .. }| Claim {
            node: self.node.name.clone(),
            slot: header.slot(),
            record: header.hash(),
            env: Some(header.env.clone()),
            shards: Vec::new(),
        }))
    }

    pub fn shows_an_archive(&self) -> bool {
        matches!(&self.contents, Contents::Chain(store) if store.has_archive)
    }

    pub fn last_ledger(&self) -> Option<LastLedger> {
        let Contents::Log(log) = &self.contents else { return None };
        log.last_ledger()
    }

    /// The first final slot that it has of each branch.
    pub async fn branches(&self) -> Vec<SlotEnv> {
        let mut firsts = Vec::<SlotEnv>::new();
        for slot in BTreeSet::from_iter(self.slots()) {
            if let Some(SlotInfo { header, is_final: true, .. }) = self.header(slot).await
                && header.env.branch > firsts.last().map_or(0, |first| first.branch)
            {
                firsts.push(header.env.clone());
            }
        }
        firsts
    }

    async fn header(&self, slot: Slot) -> Option<SlotInfo> {
        match &self.contents {
            Contents::Log(log) => log.header(slot).await,
            Contents::Chain(store) => store.header(slot),
            Contents::Nothing => None,
        }
    }

    /// Those that it has anything of.
    pub fn slots(&self) -> Vec<Slot> {
        match &self.contents {
            Contents::Log(log) => log.slots().collect(),
            Contents::Chain(store) => store.slots().collect(),
            Contents::Nothing => Vec::new(),
        }
    }

    pub async fn remains(&self, slot: Slot) -> Remains {
        match &self.contents {
            Contents::Log(log) => log.remains(slot).await,
            Contents::Chain(store) => store.remains(slot),
            Contents::Nothing => Remains::default(),
        }
    }

    /// Renames a voter's log, and any data that is damaged or of a history that is given up. Frames alone fit
    /// any history. Gives the folder of the voter's log that last served, if that could do so again.
    pub fn make_way(self, misfits: &[Claim]) -> Result<Option<PathBuf>> {
        let is_damaged =
            self.is_unreadable || matches!(&self.contents, Contents::Log(log) if log.is_damaged());
        let has_served = self.log().is_some_and(LogDisk::has_served);
        let Self { node, data_dir, contents, .. } = self;
        let fits = !is_damaged && misfits.iter().all(|claim| claim.node != node.name);
        drop(contents);
        let Some(folder) = folder(node, &data_dir).filter(|_| node.voter || !fits) else { return Ok(None) };
        let earlier = fs::read_to_string(folder.join(REPLACED)).ok().map(|name| data_dir.join(name));
        let kept = set_aside(&folder).with_context(|| format!("cannot rename {}", folder.display()))?;
        println!("{}: its earlier data is kept in {}", node.name, kept.display());
        Ok(if has_served { Some(kept) } else { earlier }.filter(|log| fits && log.exists()))
    }
}

/// Notes in a new log which one it replaces.
pub fn note_replaced(data_dir: &Path, replaced: &Path) -> Result<()> {
    let name = replaced.file_name().unwrap_or_default().to_string_lossy();
    crate::files::write(&restore::folder(data_dir).join(REPLACED), &*name)
}

/// Undoes the renaming of a voter's log.
pub fn put_back(data_dir: &Path, replaced: &Path) -> Result<()> {
    rename(replaced, &restore::folder(data_dir))
        .with_context(|| format!("cannot rename {}", replaced.display()))
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    File::open(to.with_file_name("."))?.sync_all()
}

/// Renames a folder to the first free `<name>.before-restore-<n>`.
fn set_aside(folder: &Path) -> io::Result<PathBuf> {
    let mut names = (1..).map(|number| folder.with_extension(format!("before-restore-{number}")));
    let kept = names.find(|name| !name.exists()).expect("the numbers never end");
    rename(folder, &kept).map(|()| kept)
}
