//! What `flotilla restore` reads from a stopped log node's data directory, and writes to it.

mod owed;
mod remains;

pub use owed::{LastLedger, Owed, Redone};
pub use remains::{Framed, Remains, Unheaded, describe};

use super::{
    Error, Halt, Tuning,
    raft::Wal,
    store::{Store, listing_key},
};
use crate::{
    body::Body,
    disk::{
        Disk, FileDisk,
        journal::{Journal, Label, Place},
    },
    ledger::{Ledger, Listing, RESTORE_STRIDE, SlotInfo},
};
use alloy_primitives::B256;
use flotilla_protocol::{Branch, Placement, RecordHeader, Slot, Split, cluster::Cluster, codec};
use futures::future::try_join_all;
use std::{
    collections::{BTreeMap, HashMap},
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

async fn open_wal(cluster: &Cluster, disk: Arc<dyn Disk>, first: &Ledger) -> Result<Wal, Error> {
    Wal::open(disk, crate::voters(cluster).count() as u64, first, no_halt()).await
}

/// What a stopped log node holds.
pub struct LogDisk {
    /// A voter's, counting entries that may not have been committed.
    ledger: Option<Ledger>,
    /// The Raft term and index of its last entry.
    last: (u64, u64),
    /// Why a voter's ledger cannot be read.
    raft_damage: Option<Error>,
    journal: Journal,
    is_damaged: bool,
    places: BTreeMap<Slot, HashMap<B256, Place>>,
}

impl LogDisk {
    /// Reads a [`folder`], which may have been renamed.
    pub async fn open(cluster: &Cluster, folder: &Path, is_voter: bool) -> Result<Self, Error> {
        let disk = Arc::new(FileDisk::open(folder).await?);
        let (mut ledger, mut last, mut raft_damage) = (None, (0, 0), None);
        if is_voter {
            match open_wal(cluster, disk.clone(), &crate::genesis(cluster)).await.and_then(|wal| wal.replay())
            {
                Err(damage @ Error::Corrupt { .. }) => raft_damage = Some(damage),
                replayed => {
                    let replayed = replayed?;
                    last = replayed.last.map_or(last, |last| (last.leader_id.term, last.index));
                    if *ledger.insert(replayed.feed.read(Ledger::clone)).params() != cluster.params {
                        return Err(Error::OtherCluster);
                    }
                }
            }
        }
        let opened = Journal::open(disk.clone(), "bodies", u64::MAX, no_halt()).await;
        let is_damaged = matches!(opened, Err(Error::Corrupt { .. }));
        let (journal, records) = if is_damaged { Journal::salvage(disk, "bodies").await } else { opened }?;
        let mut places = BTreeMap::<_, HashMap<_, _>>::new();
        for (Label { slot, key }, place) in records {
            places.entry(slot).or_default().insert(key, place);
        }
        Ok(Self { ledger, last, raft_damage, journal, is_damaged, places })
    }

    /// Whether a node cannot start from it. What is whole can still be read.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged || self.raft_damage.is_some()
    }

    /// Damage that hides which slots a voter has as final.
    pub fn raft_damage(&self) -> Option<&Error> {
        self.raft_damage.as_ref()
    }

    /// A voter's newest final record.
    pub fn newest_final(&self) -> Option<&RecordHeader> {
        let ledger = self.ledger.as_ref()?;
        Some(&ledger.listing(ledger.status(String::new()).finalized)?.info.header)
    }

    /// The [id](NewLog::id) of the restore that its log began at, or 0 for genesis.
    pub fn id(&self) -> u64 {
        self.last.0 / RESTORE_STRIDE
    }

    /// That of a voter's open slot.
    pub fn branch(&self) -> Branch {
        self.ledger.as_ref().map_or(0, Ledger::branch)
    }

    /// `None` unless it [has served](Self::has_served).
    pub fn last_ledger(&self) -> Option<LastLedger> {
        Some(LastLedger { ledger: self.ledger.clone().filter(|_| self.has_served())?, last: self.last })
    }

    /// Whether it is a voter's log that has served since genesis or the last restore.
    pub fn has_served(&self) -> bool {
        self.ledger.as_ref().is_some_and(|ledger| ledger.lease().epoch > 0 && !ledger.awaits_branch())
    }

    /// How many frames this voter's log still needs that none of `disks` has. A lost listing counts as one.
    pub async fn lacking(&self, disks: &[&Self]) -> usize {
        let Some(ledger) = &self.ledger else { return 0 };
        let is_lacking = |slot, hash| !disks.iter().any(|disk| disk.place(slot, hash).is_some());
        let mut count = ledger.unfinal_frames().filter(|frame| is_lacking(frame.slot, frame.hash)).count();
        for slot in ledger.unarchived() {
            count += self.listing(slot).await.map_or(1, |listing| {
                listing.frames.iter().filter(|frame| is_lacking(slot, frame.hash)).count()
            });
        }
        count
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
    pub async fn remains(&self, slot: Slot) -> Remains {
        let mut remains = Remains::default();
        remains.headers.extend(self.header(slot).await);
        for (_, &place) in
            self.places.get(&slot).into_iter().flatten().filter(|(key, _)| **key != listing_key(slot))
        {
            let body = self.journal.read(place).await.ok().and_then(|packed| Body::unpack(packed).ok());
            remains.frames.extend(body.map(|body| (body.frame.header.hash(), body.frame)));
        }
        remains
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

    /// Stores a slot that is not archived.
    pub async fn add(&self, Framed { listing, bodies }: &Framed) -> Result<(), Error> {
        self.put(bodies).await?;
        if listing.info.is_final {
            self.store.put_listing(listing).await?.await?;
        }
        Ok(())
    }

    async fn put(&self, bodies: &[Body]) -> io::Result<()> {
        try_join_all(bodies.iter().map(|body| self.store.put(body.clone())))
            .await
            .map(drop)
            .map_err(io::Error::other)
    }

    /// Every slot that is not archived must have been added. It ends with one synced write.
    pub async fn finish(self, cluster: &Cluster, log: &NewLog) -> Result<(), Error> {
        self.put(&log.redone).await?;
        open_wal(cluster, self.disk, &log.ledger).await.map(drop)
    }
}

/// What every voter starts from.
pub struct NewLog {
    ledger: Ledger,
    redone: Vec<Body>,
}

impl NewLog {
    /// Ends at the final slot `newest` and the `unfinal` ones that follow it. Shards are placed as the config says,
    /// after these `splits`.
    pub fn new(
        cluster: &Cluster,
        archived: Slot,
        newest: Listing,
        unfinal: Vec<Listing>,
        redone: Option<Redone>,
        splits: Vec<Split>,
    ) -> Self {
        // Under the config's own version, chain nodes would not give up shards that have moved since their disks' time.
        let mut placement = Placement { version: 1, splits, ..Placement::of(cluster) };
        // Only some machines' configs may have the spare nodes.
        placement.holders.retain(|holder| !holder.shards.is_empty());
        let (owed, bodies) =
            redone.map(|Redone { owed, bodies }| ((owed.reorg, owed.frames), bodies)).unzip();
        let ledger = crate::genesis(cluster).restored(archived, newest, unfinal, owed, placement);
        Self { ledger, redone: bodies.unwrap_or_default() }
    }

    /// Voters join only if theirs have the same.
    pub fn id(&self) -> u64 {
        self.ledger.first_term() / RESTORE_STRIDE
    }
}
