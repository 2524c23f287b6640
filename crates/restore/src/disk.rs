//! One stopped node's data directory.

use crate::{
    error::{Cause, Error, Result},
    holdings::{Holdings, Mark, VoterLog},
    remains::Remains,
    tree::Point,
};
use alloy_primitives::hex;
use flotilla_chain::{ChainDisk, Settings, check_network};
use flotilla_log::ledger::Ledger;
use flotilla_log_server::server::offline::{self, LogDisk};
use flotilla_protocol::{
    Slot, SlotEnv,
    cluster::{Cluster, NodeSpec, Role},
    codec,
};
use std::{
    collections::BTreeSet,
    fmt,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

pub struct Disk<'a> {
    pub(crate) node: &'a NodeSpec,
    /// `<node>@<place>`. A node that has moved may have left another disk behind.
    pub(crate) name: String,
    /// Tells a machine from its clones, and from itself before a restart.
    pub boot: String,
    pub(crate) data_dir: PathBuf,
    pub(crate) holdings: Holdings,
    contents: Contents,
    /// What hides which slots it has as final.
    damage: Option<String>,
}

enum Contents {
    Nothing,
    Log(Box<LogDisk>),
    Chain(ChainDisk),
}

fn folder(node: &NodeSpec, data_dir: &Path) -> PathBuf {
    if node.role == Role::Log { offline::folder(data_dir) } else { flotilla_chain::store_folder(data_dir) }
}

/// Of a disk, by its full or its short name.
pub fn node_of(disk: &str) -> &str {
    disk.split_once('@').map_or(disk, |(node, _)| node)
}

/// `None` at genesis.
pub fn newest_final(ledger: &Ledger) -> Option<Point> {
    let newest = ledger.listing(ledger.status(String::new()).finalized)?;
    Some(Point::of(&newest.info.header)).filter(|point| point.slot > 0)
}

impl<'a> Disk<'a> {
    /// Reads past damage. Any other failure, such as a running node's lock, says nothing of what the disk holds.
    pub async fn read(cluster: &Cluster, node: &'a NodeSpec, data_dir: PathBuf) -> Result<Self> {
        let (name, holdings, contents) = (node.name.clone(), Holdings::default(), Contents::Nothing);
        let mut disk = Self { node, name, boot: String::new(), data_dir, holdings, contents, damage: None };
        let read = match folder(node, &disk.data_dir).try_exists() {
            Ok(true) if node.role == Role::Log => disk.read_log(cluster).await,
            Ok(true) => disk.read_store(cluster),
            absent => absent.map(drop).map_err(Cause::from),
        };
        read.map_err(|cause| Error::Read {
            node: node.name.clone(),
            data_dir: disk.data_dir.clone(),
            cause,
        })?;
        disk.holdings.hides_finals = disk.damage.is_some();
        disk.holdings.is_damaged |= disk.damage.is_some();
        Ok(disk)
    }

    /// `machine` gives, for a node, what tells this path from the same one elsewhere.
    pub fn locate<E>(
        &mut self,
        machine: impl FnOnce(&str) -> std::result::Result<u64, E>,
    ) -> std::result::Result<(), E> {
        let place = codec::digest("place", &(machine(&self.node.name)?, self.data_dir.to_string_lossy()));
        self.name = format!("{}@{}", self.node.name, hex::encode(&place[..4]));
        Ok(())
    }

    async fn read_log(&mut self, cluster: &Cluster) -> std::result::Result<(), Cause> {
        let (log, holdings) =
            (LogDisk::open(cluster, &self.data_dir, self.node.voter).await?, &mut self.holdings);
        (holdings.frames, holdings.is_damaged) = (log.held_frames().collect(), log.is_damaged());
        if let Some(ledger) = log.ledger() {
            (holdings.newest_final, holdings.is_labelled) = (newest_final(ledger), true);
            let is_used = ledger.lease().epoch > 0;
            holdings.marks.extend(is_used.then(|| Mark::of(ledger.history(), holdings.newest_final)));
            holdings.log = Some(VoterLog {
                id: log.id(),
                last: log.last_entry(),
                voters: log.voters().into(),
                has_served: is_used && !ledger.awaits_branch(),
                sealed: (ledger.branch(), ledger.sealed_slot()),
                needs: log.needed_frames().await,
            });
        }
        self.damage = log.raft_damage().map(ToString::to_string);
        self.contents = Contents::Log(log.into());
        Ok(())
    }

    fn read_store(&mut self, cluster: &Cluster) -> std::result::Result<(), Cause> {
        let (settings, holdings) = (Settings::new(self.node, self.data_dir.clone()), &mut self.holdings);
        holdings.is_labelled = check_network(&self.data_dir, &cluster.params)?;
        let store = match ChainDisk::open(&settings) {
            Err(corrupt @ flotilla_chain::Error::Corrupt(_)) => {
                (self.contents, self.damage) =
                    (Contents::Chain(ChainDisk::headless(&settings)), Some(corrupt.to_string()));
                None
            }
            store => store?,
        };
        let Some(store) = store else { return Ok(()) };
        let base = Some(Point { slot: store.slot, hash: store.record }).filter(|head| head.slot > 0);
        let mark = |&SlotEnv { slot, branch, .. }: &SlotEnv| Mark { base, from: slot, branch, history: None };
        holdings.marks = store.later_headers().map(|info| mark(&info.header.env)).collect();
        holdings.marks.sort_by_key(|mark| (mark.branch, mark.from));
        holdings.marks.dedup_by_key(|mark| mark.branch);
        (holdings.newest_final, holdings.shards) = (base, store.shards.clone());
        holdings.sealed = store.progress().sealed;
        self.contents = Contents::Chain(store);
        Ok(())
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        if let Contents::Log(log) = &self.contents { log.ledger() } else { None }
    }

    /// Those that it has anything of.
    pub(crate) fn slots(&self) -> BTreeSet<Slot> {
        match &self.contents {
            Contents::Log(log) => log.slots().filter(|slot| *slot > 0).collect(),
            Contents::Chain(store) => store.slots().filter(|slot| *slot > 0).collect(),
            Contents::Nothing => BTreeSet::new(),
        }
    }

    /// Leaves out what is damaged, since another disk may have it.
    pub(crate) async fn remains(&self, slot: Slot) -> Remains {
        let mut remains = Remains::default();
        match &self.contents {
            Contents::Log(log) => {
                remains.headers.extend(log.header(slot).await);
                remains
                    .frames
                    .extend(log.frames(slot).await.into_iter().map(|frame| (frame.header.hash(), frame)));
            }
            Contents::Chain(store) => {
                for stored in store.read(slot) {
                    remains.headers.extend(stored.header);
                    remains.blocks.extend(stored.blocks);
                    remains.unheaded.extend(stored.unheaded);
                }
            }
            Contents::Nothing => {}
        }
        remains
    }

    /// Renames its data, if it has any, to the first free `<name>.before-restore-<n>`.
    pub(crate) fn set_aside(self) -> io::Result<Option<PathBuf>> {
        drop(self.contents);
        let folder = folder(self.node, &self.data_dir);
        if !folder.try_exists()? {
            return Ok(None);
        }
        let mut names = (1..).map(|number| folder.with_extension(format!("before-restore-{number}")));
        let kept = names.find(|name| !name.exists()).expect("the numbers never end");
        fs::rename(&folder, &kept)?;
        File::open(&self.data_dir)?.sync_all().map(|()| Some(kept))
    }
}

impl fmt::Display for Disk<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, data_dir) = (&self.node.name, self.data_dir.display());
        match (&self.damage, self.holdings.newest_final, &self.contents) {
            (Some(damage), ..) => write!(f, "{name}: cannot tell all that its data holds: {damage}"),
            (_, Some(newest), _) => write!(f, "{name}: slot {} is final in {data_dir}", newest.slot),
            (.., Contents::Nothing) => write!(f, "{name}: no data in {data_dir}"),
            _ => write!(f, "{name}: no final slot in {data_dir}"),
        }?;
        write!(f, " (disk {})", self.name)
    }
}
