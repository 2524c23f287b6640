//! The database of final slots. A slot goes in as one synced batch, so it is there whole or not at all.
//!
//! | Keyspace | Key | Value |
//! |---|---|---|
//! | `head` | `head` | the store's version, then [`Head`] |
//! | `head` | `index`, shard | the [`Manifest`] of its archived index |
//! | `head` | `trusted`, shard | that manifest's last slot, unless release 0.2.0 wrote it |
//! | `head` | `prunings` | how often rows of the index have been removed |
//! | `head`, `index` | `heads` | how many heads have been written, by releases that count them |
//! | `writes` | tablet, slot | [`SlotWrites`], until a table holds them |
//! | `index` | chain, the first 16 bytes of a transaction's hash, and 0 for its entry or n for its nth listing as dropped. Past 255, that byte is 255 and n follows in two more | [`Location`], until a manifest has it |

use crate::{
    budget::Budget,
    error::{Error, Result},
    files::StoreDir,
    index::{Manifest, Prefix, Row, Series, prefix_of, prefixes_in},
    state::Grid,
};
use alloy_primitives::{B256, TxHash};
use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, OwnedWriteBatch,
    PersistMode,
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use flotilla_protocol::{Chain, ChainSet, MAX_CHAINS, RecordHash, Shard, Slot, codec, rpc::shard::Location};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

const STORE_VERSION: u8 = 5;
/// Its head lists no shards, and its tablets are named without their bits.
const UNPLACED_VERSION: u8 = 4;
const HEAD_KEY: &str = "head";
const MANIFEST_KEY: &[u8] = b"index";
const TRUSTED_KEY: &[u8] = b"trusted";
const PRUNINGS_KEY: &str = "prunings";
/// No chain has its first byte for a number.
const HEADS_KEY: &str = "heads";
const REMOVALS_AT_ONCE: usize = 16 << 10;
/// The least that the database allows. A restart replays this much.
const JOURNAL_BYTES: u64 = 64 << 20;

/// The newest stored slot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub slot: Slot,
    pub record: RecordHash,
    /// By tablet.
    pub roots: BTreeMap<Shard, B256>,
    /// In ascending order. Each is made of tablets of one size. While a shard is being split, the whole is here as well
    /// as the parts.
    pub shards: Vec<Shard>,
}

/// What one slot wrote to one tablet.
#[derive(Serialize, Deserialize)]
pub struct SlotWrites {
    pub leaves: Bytes,
    pub hashes: Hashes,
}

/// What one slot did to a tablet's tree. With these a restart need not read the table's leaves.
#[derive(Serialize, Deserialize)]
pub struct Hashes {
    pub before: B256,
    pub after: B256,
    pub grid: Grid,
    /// The new root of each of the grid's buckets that was written to, in order.
    pub buckets: Vec<B256>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexKey([u8; 18]);

impl IndexKey {
    pub fn new(chain: Chain, hash: &TxHash, listing: u8) -> Self {
        Self::of_prefix(chain, &prefix_of(hash), listing)
    }

    fn of_prefix(chain: Chain, prefix: &Prefix, listing: u8) -> Self {
        let mut key = [chain.number(); 18];
        key[1..17].copy_from_slice(prefix);
        key[17] = listing;
        Self(key)
    }

    /// Orders one chain's keys by their hashes, without a call to `memcmp`.
    pub fn order(&self) -> u128 {
        u128::from_be_bytes(*self.0[1..].first_chunk().expect("a key has 16 bytes of its hash"))
    }
}

fn writes_key(shard: Shard, slot: Slot) -> Vec<u8> {
    [&shard_key(shard)[..], &slot.to_be_bytes()].concat()
}

/// Version 4 had the slot's first byte, which is 0, in place of the last.
fn shard_key(shard: Shard) -> [u8; 3] {
    [shard.chain.number(), shard.index, shard.bits + 1]
}

fn trusted_key(shard: Shard) -> Vec<u8> {
    [TRUSTED_KEY, &shard_key(shard)].concat()
}

fn listing_key(chain: Chain, prefix: &Prefix, listing: u16) -> Vec<u8> {
    match u8::try_from(listing) {
        Ok(listing) => IndexKey::of_prefix(chain, prefix, listing).0.into(),
        Err(_) => [&IndexKey::of_prefix(chain, prefix, u8::MAX).0[..], &listing.to_be_bytes()].concat(),
    }
}

fn index_keys(shard: Shard) -> RangeInclusive<Vec<u8>> {
    let (first, last) = prefixes_in(shard).into_inner();
    listing_key(shard.chain, &first, 0)..=listing_key(shard.chain, &last, u16::MAX)
}

fn index_row(row: fjall::Guard) -> Result<(Prefix, u16, Location)> {
    let (key, value) = row.into_inner()?;
    let (&[_, prefix @ .., byte], rest) = key.split_first_chunk::<18>().ok_or_else(corrupt)?;
    let listing = match (byte, rest) {
        (_, []) => byte.into(),
        (u8::MAX, &[high, low]) => u16::from_be_bytes([high, low]),
        _ => return Err(corrupt()),
    };
    Ok((prefix, listing, decode(&value)?))
}

fn series_of(listing: u16) -> usize {
    (if listing == 0 { Series::Entries } else { Series::Drops }) as usize
}

fn corrupt() -> Error {
    Error::Corrupt("a row of the history database".into())
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    codec::decode(row).map_err(|_| corrupt())
}

fn count_in(keyspace: &Keyspace, key: &str) -> Result<u64> {
    keyspace.get(key)?.map_or(Ok(0), |count| decode(&count))
}

#[derive(Clone)]
pub struct History {
    database: Database,
    head: Keyspace,
    writes: Keyspace,
    index: Keyspace,
    heads: Arc<AtomicU64>,
    dir: StoreDir,
    manifests: Arc<Mutex<BTreeMap<Shard, Arc<Manifest>>>>,
}

impl History {
    pub fn open(dir: &StoreDir, budget: Budget) -> Result<Self> {
        let open = || {
            Database::builder(dir.history())
                .cache_size(budget.history_cache())
                .max_journaling_size(JOURNAL_BYTES)
                .journal_compression(CompressionType::None)
                // With more, one of them spins whenever another is compacting.
                .worker_threads(1)
                .open()
        };
        let database = crate::database::recover(dir, open)?;
        // Rows are mostly hashes, which do not compress. Filters and indexes are paged through the
        // cache, so that memory does not grow with history.
        let rows = || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(budget.history_buffer())
                .data_block_compression_policy(CompressionPolicy::disabled())
                .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, false]))
                .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        };
        let apart = KvSeparationOptions::default().compression(CompressionType::None);
        let (head, mut manifests) = (database.keyspace("head", rows)?, BTreeMap::new());
        for row in head.prefix(MANIFEST_KEY) {
            let (shard, mut manifest): (_, Manifest) = decode(&row.value()?)?;
            let trusted = head.get(trusted_key(shard))?.map_or(Ok(0), |through| decode(&through))?;
            manifest.is_doubted = manifest.through != trusted;
            manifests.insert(shard, Arc::new(manifest));
        }
        // Keyspaces go into tables apart. So if the journal is cut, the head may have slots that the index has lost.
        let index = database.keyspace("index", rows)?;
        let heads = count_in(&index, HEADS_KEY)?;
        if heads < count_in(&head, HEADS_KEY)? {
            return Err(Error::corrupt(&dir.history()));
        }
        let history = Self {
            dir: dir.clone(),
            head,
            manifests: Mutex::new(manifests).into(),
            writes: database.keyspace("writes", || rows().with_kv_separation(Some(apart)))?,
            index,
            heads: AtomicU64::new(heads).into(),
            database,
        };
        let prunings = dir.prunings().or_else(|error| match error {
            // No checksum covers that file's version. Another release's store says so in its head.
            Error::Version(_) => history.head().and(Err(Error::corrupt(&dir.prunings_file()))),
            _ => Err(error),
        })?;
        if count_in(&history.head, PRUNINGS_KEY)? < prunings {
            return Err(Error::corrupt(&dir.history()));
        }
        Ok(history)
    }

    pub fn batch(&self) -> Batch<'_> {
        Batch { history: self, rows: self.database.batch().durability(Some(PersistMode::SyncData)) }
    }

    /// Writes the first head of a new store, and closes it.
    pub fn complete(self, head: &Head) -> Result<()> {
        let mut batch = self.batch();
        batch.head(head);
        batch.commit()
    }

    pub fn head(&self) -> Result<Head> {
        match self.head.get(HEAD_KEY)?.as_deref() {
            Some([STORE_VERSION, head @ ..]) => decode(head),
            Some([UNPLACED_VERSION, head @ ..]) => {
                decode(head).map(|(slot, record, roots)| Head { slot, record, roots, shards: Vec::new() })
            }
            Some([version, ..]) => Err(Error::Version(*version)),
            _ => Err(corrupt()),
        }
    }

    /// Finishes the move from version 4, in one write.
    pub fn migrate(&self, head: &Head) -> Result<()> {
        let mut batch = self.batch();
        for &tablet in head.roots.keys() {
            for row in self.writes.prefix([tablet.chain.number(), tablet.index, 0]) {
                let (key, value) = row.into_inner()?;
                batch.rows.insert(&self.writes, [&shard_key(tablet), &key[2..]].concat(), value);
                batch.rows.remove(&self.writes, key);
            }
        }
        batch.head(head);
        batch.commit()
    }

    /// A tablet's writes in each of these slots that has any, in order.
    pub fn writes(
        &self,
        shard: Shard,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = Result<(Slot, SlotWrites)>> {
        self.writes.range(writes_key(shard, *slots.start())..=writes_key(shard, *slots.end())).map(|row| {
            let (key, value) = row.into_inner()?;
            Ok((Slot::from_be_bytes(*key.last_chunk().ok_or_else(corrupt)?), decode(&value)?))
        })
    }

    /// What the database has of a transaction, for each series.
    pub fn listings(&self, chain: Chain, key: &Prefix) -> Result<[Vec<Location>; 2]> {
        let mut found = [Vec::new(), Vec::new()];
        for row in self.rows_of(chain, key) {
            let (_, listing, location) = row?;
            found[series_of(listing)].push(location);
        }
        Ok(found)
    }

    /// The same, several times as fast, unless some of the transaction's drops are archived. That leaves a gap.
    pub fn unbroken_listings(&self, chain: Chain, key: &Prefix) -> Result<[Vec<Location>; 2]> {
        let mut found = [Vec::new(), Vec::new()];
        for listing in 0..=u16::MAX {
            match self.index.get(listing_key(chain, key, listing))? {
                Some(row) => found[series_of(listing)].push(decode(&row)?),
                None if listing > 0 => break,
                None => {}
            }
        }
        Ok(found)
    }

    fn rows_of(&self, chain: Chain, key: &Prefix) -> impl Iterator<Item = Result<(Prefix, u16, Location)>> {
        self.index.prefix(&IndexKey::of_prefix(chain, key, 0).0[..17]).map(index_row)
    }

    /// For each series, a shard's next rows of some slots: those of `most` transactions.
    pub fn rows(
        &self,
        shard: Shard,
        from: Bound<Prefix>,
        slots: RangeInclusive<Slot>,
        most: usize,
    ) -> Result<[Vec<Row>; 2]> {
        let listing = if matches!(from, Bound::Excluded(_)) { u16::MAX } else { 0 };
        let from = from.map(|prefix| listing_key(shard.chain, &prefix, listing));
        let (mut rows, mut count, mut last) = ([Vec::<Row>::new(), Vec::new()], 0, None);
        for row in self.index.range((from, Bound::Included(index_keys(shard).into_inner().1))) {
            let (key, listing, location) = index_row(row)?;
            if !slots.contains(&location.slot) {
                continue;
            }
            count += usize::from(last.replace(key) != Some(key));
            let rows = &mut rows[series_of(listing)];
            match rows.last_mut() {
                _ if count > most => break,
                Some(row) if row.key == key => row.locations.push(location),
                _ => rows.push(Row { key, locations: vec![location] }),
            }
        }
        Ok(rows)
    }

    /// The shard's own, or else that of the shard that it was split from.
    pub fn manifest(&self, shard: Shard) -> Arc<Manifest> {
        let manifests = self.manifests.lock();
        (0..=shard.bits)
            .rev()
            .find_map(|bits| manifests.get(&shard.ancestor(bits)).cloned())
            .unwrap_or_default()
    }

    pub fn doubted_manifests(&self) -> Vec<(Shard, Manifest)> {
        let manifests = self.manifests.lock();
        let doubted = manifests.iter().filter(|(_, manifest)| manifest.is_doubted);
        doubted.map(|(shard, manifest)| (*shard, Manifest::clone(manifest))).collect()
    }

    /// The parts of a shard that are archived apart. It has several only if a split was called off or undone.
    pub fn archived_parts(&self, shard: Shard) -> Vec<Shard> {
        if !self.manifests.lock().keys().any(|&part| part != shard && shard.includes(part)) {
            return vec![shard];
        }
        shard.parts(shard.bits + 1).flat_map(|half| self.archived_parts(half)).collect()
    }

    pub fn set_manifest(&self, shard: Shard, manifest: Manifest) -> Result<()> {
        let mut batch = self.batch();
        batch.rows.insert(
            &self.head,
            [MANIFEST_KEY, &shard_key(shard)].concat(),
            codec::encode(&(shard, &manifest)),
        );
        let trusted = if manifest.is_doubted { 0 } else { manifest.through };
        batch.rows.insert(&self.head, trusted_key(shard), codec::encode(&trusted));
        batch.commit()?;
        self.manifests.lock().insert(shard, manifest.into());
        Ok(())
    }

    /// Removes the rows that a shard's manifest has. Those that a crash leaves go the next time.
    pub fn prune(&self, shard: Shard) -> Result<()> {
        self.count_pruning()?;
        self.forget_index(shard, self.manifest(shard).through)
    }

    /// The database silently cuts its journal at a damaged block. That could undo what made rows needless, and leave
    /// their removal. So a file beside it says how far the journal must reach.
    fn count_pruning(&self) -> Result<()> {
        let (count, mut batch) = (count_in(&self.head, PRUNINGS_KEY)? + 1, self.batch());
        batch.rows.insert(&self.head, PRUNINGS_KEY, codec::encode(&count));
        batch.commit()?;
        self.dir.set_prunings(count)
    }

    fn forget_index(&self, shard: Shard, through: Slot) -> Result<()> {
        let mut batch = self.database.batch();
        for row in self.index.range(index_keys(shard)) {
            let (prefix, listing, location) = index_row(row)?;
            if location.slot <= through {
                batch.remove(&self.index, listing_key(shard.chain, &prefix, listing));
            }
            if batch.len() == REMOVALS_AT_ONCE {
                std::mem::replace(&mut batch, self.database.batch()).commit()?;
            }
        }
        Ok(batch.commit()?)
    }

    /// Removes all that is not of these tablets.
    pub fn retain(&self, tablets: &[Shard]) -> Result<()> {
        let (mut batch, keys) = (self.batch(), BTreeSet::from_iter(tablets.iter().copied().map(shard_key)));
        for row in self.writes.iter() {
            let key = row.key()?;
            if key.first_chunk().is_none_or(|tablet| !keys.contains(tablet)) {
                batch.rows.remove(&self.writes, key);
            }
        }
        let is_foreign = |shard: &Shard| !tablets.iter().any(|tablet| tablet.overlaps(*shard));
        for (shard, _) in self.manifests.lock().extract_if(.., |shard, _| is_foreign(shard)) {
            batch.rows.remove(&self.head, [MANIFEST_KEY, &shard_key(shard)].concat());
            batch.rows.remove(&self.head, trusted_key(shard));
        }
        batch.commit()?;
        self.count_pruning()?;
        let mut ranges =
            Vec::from_iter(ChainSet::first(MAX_CHAINS).iter().flat_map(|chain| Shard::all(chain, 0)));
        while let Some(range) = ranges.pop() {
            if is_foreign(&range) {
                self.forget_index(range, Slot::MAX)?;
            } else if !range.is_covered_by(tablets) {
                ranges.extend(range.parts(range.bits + 1));
            }
        }
        Ok(())
    }
}

/// Rows that become durable together.
pub struct Batch<'a> {
    history: &'a History,
    rows: OwnedWriteBatch,
}

impl Batch<'_> {
    pub fn head(&mut self, head: &Head) {
        self.rows.insert(&self.history.head, HEAD_KEY, [vec![STORE_VERSION], codec::encode(head)].concat());
        let count = self.history.heads.fetch_add(1, Ordering::Relaxed) + 1;
        for keyspace in [&self.history.head, &self.history.index] {
            self.rows.insert(keyspace, HEADS_KEY, codec::encode(&count));
        }
    }

    pub fn writes(&mut self, shard: Shard, slot: Slot, writes: &SlotWrites) {
        self.rows.insert(&self.history.writes, writes_key(shard, slot), codec::encode(writes));
    }

    /// Removes a tablet's writes up to `slot`, once a table holds them.
    pub fn forget_writes(&mut self, shard: Shard, slot: Slot) -> Result<()> {
        for row in self.history.writes.range(writes_key(shard, 0)..=writes_key(shard, slot)) {
            self.rows.remove(&self.history.writes, row.key()?);
        }
        Ok(())
    }

    pub fn index(&mut self, key: IndexKey, location: Location) {
        self.rows.insert(&self.history.index, key.0, codec::encode(&location));
    }

    /// Adds one slot's listings of a dropped transaction, after those of earlier slots.
    pub fn drops(&mut self, chain: Chain, hash: &TxHash, slot: Slot, frames: &[u32]) -> Result<()> {
        let mut earlier = 0;
        for row in self.history.rows_of(chain, &prefix_of(hash)) {
            let (_, listing, location) = row?;
            earlier = if location.slot < slot { listing } else { earlier };
        }
        for (listing, &frame) in (earlier..=u16::MAX).skip(1).zip(frames) {
            let key = listing_key(chain, &prefix_of(hash), listing);
            self.rows.insert(&self.history.index, key, codec::encode(&Location { slot, frame }));
        }
        Ok(())
    }

    pub fn commit(self) -> Result<()> {
        Ok(self.rows.commit()?)
    }
}
