//! What `flotilla restore` reads from a stopped log node's data directory, and writes to it.

pub use super::{priorities::ArchivedPriorities, revocations::ARCHIVED_REVOCATIONS, trust::unused_branch};

use super::{
    Error, Halt, Tuning,
    raft::{Custody, Wal},
    store::{Store, listing_key},
};
use crate::disk::{
    Disk, FileDisk,
    journal::{Journal, Label, Place},
};
use alloy_primitives::B256;
use flotilla_commit::Ledger as _;
use flotilla_log::{
    body::Body,
    ledger::{FrameRef, History, Ledger, Listing, RESTORE_STRIDE, SlotInfo},
};
use flotilla_protocol::{
    Frame, FrameHash, FrameHeader, Placement, Reorg, Slot, Split, cluster::Cluster, codec,
};
use futures::future::try_join_all;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The folder that holds all of a log node's data.
pub fn folder(data_dir: &Path) -> PathBuf {
    data_dir.join("log")
}

/// Failures reach the caller as errors, and there is no node to stop.
fn no_halt() -> Halt {
    Halt(tokio::sync::mpsc::channel(1).0)
}

/// Whether a voter's disk has an entry after genesis.
pub async fn has_entries(cluster: &Cluster, disk: Arc<dyn Disk>) -> Result<bool, Error> {
    let wal = Wal::open(disk, &flotilla_log::genesis(&cluster.params, cluster.founders()), no_halt()).await?;
    Ok(wal.replay()?.last.is_some_and(|last| last.index > 0))
}

/// For tests of an upgrade in place, which must unpack what a release stored: has a copy pass as the voter's own disk.
pub async fn pass_as_original(cluster: &Cluster, data_dir: &Path) -> Result<(), Error> {
    let disk = Arc::new(FileDisk::open(&folder(data_dir)).await?);
    let genesis = flotilla_log::genesis(&cluster.params, cluster.founders());
    let wal = Wal::open(disk.clone(), &genesis, no_halt()).await?;
    Ok(Custody::open(disk, wal).await?.adopt().await?)
}

/// What a stopped log node holds.
pub struct LogDisk {
    ledger: Option<Ledger>,
    last: (u64, u64),
    voters: Vec<String>,
    /// Why a voter's ledger cannot be read.
    raft_damage: Option<Error>,
    journal: Journal,
    is_damaged: bool,
    places: BTreeMap<Slot, HashMap<B256, Place>>,
}

impl LogDisk {
    /// A node that the config does not have as a voter has a ledger only if it has been a member.
    pub async fn open(cluster: &Cluster, data_dir: &Path, is_voter: bool) -> Result<Self, Error> {
        let disk = Arc::new(FileDisk::open(&folder(data_dir)).await?);
        let (mut ledger, mut last, mut voters, mut raft_damage) = (None, (0, 0), Vec::new(), None);
        let mut tail = flotilla_commit::Store::default();
        match Wal::open(disk.clone(), &flotilla_log::genesis(&cluster.params, cluster.founders()), no_halt())
            .await
        {
            Err(damage @ Error::Corrupt { .. }) => raft_damage = Some(damage),
            wal => {
                let wal = wal?;
                let (replayed, configuration) = (wal.replay()?, wal.configuration());
                tail = wal.tail().store;
                if replayed.feed.read(|ledger| *ledger.params() != cluster.params) {
                    return Err(Error::OtherCluster);
                }
                last = replayed.last.map_or(last, |last| (last.leader_id.term, last.index));
                ledger = (is_voter || last.1 > 0).then(|| replayed.feed.read(Ledger::clone));
                voters = configuration.addresses().map(|(_, voter)| voter.name.clone()).collect();
            }
        }
        let opened = Journal::open(disk.clone(), "bodies", u64::MAX, no_halt()).await;
        let is_damaged = matches!(opened, Err(Error::Corrupt { .. }));
        let (journal, records) = if is_damaged { Journal::salvage(disk, "bodies").await } else { opened }?;
        let mut places = BTreeMap::<_, HashMap<_, _>>::new();
        for (Label { slot, key }, place) in records {
            places.entry(slot).or_default().insert(key, place);
        }
        if let Some(ledger) = &mut ledger {
            let has_body = |it: &FrameHeader| {
                places.get(&it.position.slot).is_some_and(|slot| slot.contains_key(&it.hash()))
            };
            tail.trim(ledger.place());
            tail.keep_whole(|it| it.item.header().is_none_or(has_body));
            ledger.take_tail(&tail);
        }
        Ok(Self { ledger, last, voters, raft_damage, journal, is_damaged, places })
    }

    /// Whether a node cannot start from it. What is whole can still be read.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged || self.raft_damage.is_some()
    }

    /// Damage that hides which slots a voter has as final.
    pub fn raft_damage(&self) -> Option<&Error> {
        self.raft_damage.as_ref()
    }

    /// A voter's, counting entries that may not have been committed, and what it had accepted in an open stream.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.ledger.as_ref()
    }

    /// As its newest entry has them.
    pub fn voters(&self) -> &[String] {
        &self.voters
    }

    /// Its Raft term and index.
    pub fn last_entry(&self) -> (u64, u64) {
        self.last
    }

    /// Voters join only if their logs have the same. It is 0 until the first restore.
    pub fn id(&self) -> u64 {
        self.last.0 / RESTORE_STRIDE
    }

    /// The frames that a voter's log cannot go on without. A listing that is lost stands in for its frames.
    pub async fn needed_frames(&self) -> BTreeSet<FrameHash> {
        let Some(ledger) = &self.ledger else { return BTreeSet::new() };
        let mut needed = BTreeSet::from_iter(ledger.unfinal_frames().map(|frame| frame.hash));
        for slot in ledger.unarchived() {
            match self.listing(slot).await {
                Some(listing) => needed.extend(listing.frames.iter().map(|frame| frame.hash)),
                None => needed.extend([listing_key(slot)]),
            }
        }
        needed
    }

    pub fn held_frames(&self) -> impl Iterator<Item = FrameHash> {
        self.places.keys().flat_map(|&slot| self.frame_places(slot)).map(|(hash, _)| *hash)
    }

    /// Those that it has anything of, in no order.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let status = self.ledger.as_ref().map(|ledger| ledger.status(String::new()));
        let held = status.into_iter().flat_map(|status| status.finalized..=status.sealed);
        self.places.keys().copied().chain(held)
    }

    pub async fn header(&self, slot: Slot) -> Option<SlotInfo> {
        self.listing(slot).await.map(|listing| listing.info)
    }

    /// Leaves out what is damaged, since another disk may have it.
    pub async fn frames(&self, slot: Slot) -> Vec<Arc<Frame>> {
        let mut frames = Vec::new();
        for (_, &place) in self.frame_places(slot) {
            let body = self.journal.read(place).await.ok().and_then(|packed| Body::unpack(packed).ok());
            frames.extend(body.map(|body| body.frame));
        }
        frames
    }

    fn frame_places(&self, slot: Slot) -> impl Iterator<Item = (&FrameHash, &Place)> {
        self.places.get(&slot).into_iter().flatten().filter(move |(key, _)| **key != listing_key(slot))
    }

    fn place(&self, slot: Slot, key: B256) -> Option<Place> {
        self.places.get(&slot)?.get(&key).copied()
    }

    async fn listing(&self, slot: Slot) -> Option<Listing> {
        match self.ledger.as_ref().and_then(|ledger| ledger.listing(slot)) {
            Some(held) => Some(held.clone()),
            None => codec::decode(&self.journal.read(self.place(slot, listing_key(slot))?).await.ok()?).ok(),
        }
    }
}

/// The log of a voter that has no [`folder`]. It counts as empty until it is finished.
pub struct NewVoter {
    disk: Arc<dyn Disk>,
    store: Store,
}

impl NewVoter {
    pub async fn create(data_dir: &Path) -> Result<Self, Error> {
        let disk = Arc::new(FileDisk::open(&folder(data_dir)).await?);
        Ok(Self { store: Store::open(disk.clone(), 0, &Tuning::default(), no_halt()).await?, disk })
    }

    pub async fn add(&self, frames: impl Iterator<Item = &Arc<Frame>>) -> io::Result<()> {
        try_join_all(frames.map(|frame| self.store.put(Body::pack(frame))))
            .await
            .map(drop)
            .map_err(io::Error::other)
    }

    /// Every frame that the ledger names must have been added. It ends with one synced write.
    pub async fn finish(self, ledger: &Ledger) -> Result<(), Error> {
        Wal::open(self.disk, ledger, no_halt()).await.map(drop)
    }
}

/// What every voter starts from: the archived slot `newest`, the `unfinal` ones that follow it, and the redo that is
/// `owed`. Shards are placed as the config says, after these `splits`.
pub fn restored_ledger(
    cluster: &Cluster,
    history: History,
    newest: SlotInfo,
    unfinal: Vec<Listing>,
    owed: Option<(Reorg, Vec<FrameRef>)>,
    splits: Vec<Split>,
) -> Ledger {
    // Under the config's own version, chain nodes would not give up shards that have moved since their disks' time.
    let mut placement = Placement { version: 1, splits, ..Placement::of(cluster) };
    // Only some machines' configs may have the spare nodes.
    placement.holders.retain(|holder| !holder.shards.is_empty());
    flotilla_log::genesis(&cluster.params, cluster.founders()).restored(
        history,
        Listing { info: newest, frames: [].into() },
        unfinal,
        owed,
        placement,
    )
}
