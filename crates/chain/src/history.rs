//! The database of final slots. A slot goes in as one synced batch, so it is there whole or not at all.
//!
//! | Keyspace | Key | Value |
//! |---|---|---|
//! | `head` | `head` | the store's version, then [`Head`] |
//! | `head` | `index`, shard | the [`Manifest`] of its archived index |
//! | `head` | `proved`, shard | that manifest's last slot, unless it is unproved |
//! | `head` | `draft`, shard | as much of a new manifest as a rebuild has made |
//! | `head` | `rechecked` | nothing. It is there once [earlier proofs](History::doubt_earlier_proofs) are void |
//! | `writes` | tablet, slot | [`SlotWrites`], until a table holds them |
//! | `index` | see [`Table`] | |
//!
//! Release 0.3.0 left a few more keys, which nothing reads.

use crate::{
    budget::Budget,
    error::{Error, Result},
    files::StoreDir,
    index::{Chunk, Manifest, Recent, Table},
    ledger::block::Rows,
    state::Grid,
};
use alloy_primitives::B256;
use bytes::Bytes;
use fjall::{
    AbstractTree, CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions,
    OwnedWriteBatch, PersistMode,
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use flotilla_protocol::{ChainSet, MAX_CHAINS, RecordHash, Shard, Slot, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

const STORE_VERSION: u8 = 5;
/// Its head lists no shards, and its tablets are named without their bits.
const UNPLACED_VERSION: u8 = 4;
const HEAD_KEY: &str = "head";
const MANIFEST_KEY: &[u8] = b"index";
const PROVED_KEY: &[u8] = b"proved";
const DRAFT_KEY: &[u8] = b"draft";
const RECHECKED_KEY: &[u8] = b"rechecked";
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

fn writes_key(shard: Shard, slot: Slot) -> Vec<u8> {
    [&shard_key(shard)[..], &slot.to_be_bytes()].concat()
}

/// Version 4 had the slot's first byte, which is 0, in place of the last.
fn shard_key(shard: Shard) -> [u8; 3] {
    [shard.chain.number(), shard.index, shard.bits + 1]
}

fn key_of(name: &[u8], shard: Shard) -> Vec<u8> {
    [name, &shard_key(shard)].concat()
}

pub fn corrupt() -> Error {
    Error::Corrupt("a row of the history database".into())
}

pub fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    codec::decode(row).map_err(|_| corrupt())
}

fn read_head(keyspace: &Keyspace) -> Result<Head> {
    match keyspace.get(HEAD_KEY)?.as_deref() {
        Some([STORE_VERSION, head @ ..]) => decode(head),
        Some([UNPLACED_VERSION, head @ ..]) => {
            decode(head).map(|(slot, record, roots)| Head { slot, record, roots, shards: Vec::new() })
        }
        Some([version, ..]) => Err(Error::Version(*version)),
        _ => Err(corrupt()),
    }
}

/// Rows are mostly hashes, which do not compress. Filters and indexes are paged through the cache, so that memory does
/// not grow with history.
pub fn keyspace_options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .data_block_compression_policy(CompressionPolicy::disabled())
        .filter_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

#[derive(Clone)]
pub struct History {
    database: Database,
    head: Keyspace,
    writes: Keyspace,
    pub index: Arc<Recent>,
    manifests: Arc<Mutex<BTreeMap<Shard, Arc<Manifest>>>>,
    buffer_bytes: u64,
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
        let rows = keyspace_options;
        let apart = KvSeparationOptions::default().compression(CompressionType::None);
        let (head, mut manifests) = (database.keyspace("head", rows)?, BTreeMap::new());
        for row in head.prefix(MANIFEST_KEY) {
            let (shard, mut manifest): (_, Manifest) = decode(&row.value()?)?;
            let proved = head.get(key_of(PROVED_KEY, shard))?.map_or(Ok(0), |through| decode(&through))?;
            manifest.is_unproved = manifest.through != proved;
            manifests.insert(shard, Arc::new(manifest));
        }
        let table = Table { database: database.clone(), keyspace: database.keyspace("index", rows)? };
        // A new store has no head yet. Any other reads it next, and fails then.
        let slot = read_head(&head).map_or(0, |head| head.slot);
        Ok(Self {
            head,
            manifests: Mutex::new(manifests).into(),
            writes: database.keyspace("writes", || rows().with_kv_separation(Some(apart)))?,
            index: Recent::open(table, dir.tallies(), slot).into(),
            database,
            buffer_bytes: budget.history_buffer(),
        })
    }

    /// The database keeps the limit that each keyspace was created with, so today's is applied here.
    fn flush_full_buffers(&self) -> Result<()> {
        for keyspace in [&self.head, &self.writes, &self.index.table.keyspace] {
            if keyspace.tree.active_memtable().size() > self.buffer_bytes {
                keyspace.rotate_memtable()?;
            }
        }
        Ok(())
    }

    pub fn batch(&self) -> Batch<'_> {
        let rows = self.database.batch().durability(Some(PersistMode::SyncData));
        Batch { history: self, rows, blocks: Vec::new(), head: None }
    }

    /// Stores one slot's rows of the index again. They are synced with the next head.
    pub fn store_again(&self, blocks: &[Rows]) -> Result<()> {
        self.index.commit(self.database.batch(), blocks, None).and_then(|()| self.flush_full_buffers())
    }

    /// Writes the first head of a new store, and closes it.
    pub fn complete(self, head: &Head) -> Result<()> {
        let mut batch = self.batch();
        batch.head(head);
        batch.commit()
    }

    pub fn head(&self) -> Result<Head> {
        read_head(&self.head)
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

    /// The shard's own, or else that of the shard that it was split from.
    pub fn manifest(&self, shard: Shard) -> Arc<Manifest> {
        let manifests = self.manifests.lock();
        (0..=shard.bits)
            .rev()
            .find_map(|bits| manifests.get(&shard.ancestor(bits)).cloned())
            .unwrap_or_default()
    }

    /// Releases 0.4.0 and 0.5.0 called a manifest proved though they had kept an earlier one's rows unchecked, for
    /// records that were moved off. So this makes every manifest unproved, once in a store's life.
    pub fn doubt_earlier_proofs(&self) -> Result<()> {
        if self.head.contains_key(RECHECKED_KEY)? {
            return Ok(());
        }
        let mut batch = self.batch();
        for row in self.head.prefix(PROVED_KEY).chain(self.head.prefix(DRAFT_KEY)) {
            batch.rows.remove(&self.head, row.key()?);
        }
        batch.rows.insert(&self.head, RECHECKED_KEY, []);
        batch.commit()?;
        for manifest in self.manifests.lock().values_mut() {
            Arc::make_mut(manifest).is_unproved = manifest.through > 0;
        }
        Ok(())
    }

    /// Those of every manifest, and of every rebuild.
    pub fn chunks(&self) -> Result<Vec<Chunk>> {
        let mut chunks = Vec::from_iter(self.manifests.lock().values().flat_map(|it| it.chunks()).copied());
        for row in self.head.prefix(DRAFT_KEY) {
            chunks.extend(decode::<Manifest>(&row.value()?)?.chunks());
        }
        Ok(chunks)
    }

    /// Whether some of a shard's index is known to need a rebuild.
    pub fn is_unproved(&self, shard: Shard) -> bool {
        self.archived_parts(shard).into_iter().any(|part| {
            let manifest = self.manifest(part);
            manifest.is_unproved || self.index.needs_rebuild(part, manifest.through)
        })
    }

    /// The parts of a shard that are archived apart. It has several only from when a split is called off or undone until
    /// they are joined.
    pub fn archived_parts(&self, shard: Shard) -> Vec<Shard> {
        if !self.manifests.lock().keys().any(|&part| part != shard && shard.includes(part)) {
            return vec![shard];
        }
        shard.parts(shard.bits + 1).flat_map(|half| self.archived_parts(half)).collect()
    }

    pub fn set_manifest(&self, shard: Shard, manifest: Manifest) -> Result<()> {
        self.replace_manifests(&[], shard, manifest)
    }

    /// It takes the place of those of all its parts.
    pub fn set_joined_manifest(&self, shard: Shard, manifest: Manifest) -> Result<()> {
        let is_part = |part: &Shard| *part != shard && shard.includes(*part);
        let parts = Vec::from_iter(self.manifests.lock().keys().copied().filter(is_part));
        self.replace_manifests(&parts, shard, manifest)?;
        self.set_draft(shard, None)
    }

    fn replace_manifests(&self, old: &[Shard], shard: Shard, manifest: Manifest) -> Result<()> {
        let mut batch = self.batch();
        for key in
            old.iter().flat_map(|&old| [MANIFEST_KEY, PROVED_KEY, DRAFT_KEY].map(|name| key_of(name, old)))
        {
            batch.rows.remove(&self.head, key);
        }
        batch.rows.insert(&self.head, key_of(MANIFEST_KEY, shard), codec::encode(&(shard, &manifest)));
        let proved = if manifest.is_unproved { 0 } else { manifest.through };
        batch.rows.insert(&self.head, key_of(PROVED_KEY, shard), codec::encode(&proved));
        batch.commit()?;
        let mut manifests = self.manifests.lock();
        manifests.retain(|shard, _| !old.contains(shard));
        manifests.insert(shard, manifest.into());
        Ok(())
    }

    /// Where a rebuild of the shard's manifest goes on. It is empty if none has begun.
    pub fn draft(&self, shard: Shard) -> Result<Manifest> {
        let draft =
            self.head.get(key_of(DRAFT_KEY, shard))?.map(|row| decode::<Manifest>(&row)).transpose()?;
        Ok(draft.filter(|draft| draft.through <= self.manifest(shard).through).unwrap_or_default())
    }

    /// It is synced with the next head. `None` ends the rebuild.
    pub fn set_draft(&self, shard: Shard, draft: Option<&Manifest>) -> Result<()> {
        Ok(match draft {
            Some(draft) => self.head.insert(key_of(DRAFT_KEY, shard), codec::encode(draft)),
            None => self.head.remove(key_of(DRAFT_KEY, shard)),
        }?)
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
            for name in [MANIFEST_KEY, PROVED_KEY, DRAFT_KEY] {
                batch.rows.remove(&self.head, key_of(name, shard));
            }
        }
        batch.commit()?;
        let mut ranges =
            Vec::from_iter(ChainSet::first(MAX_CHAINS).iter().flat_map(|chain| Shard::all(chain, 0)));
        while let Some(range) = ranges.pop() {
            if is_foreign(&range) {
                self.index.forget(range)?;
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
    blocks: Vec<Rows>,
    head: Option<Slot>,
}

impl Batch<'_> {
    pub fn head(&mut self, head: &Head) {
        self.rows.insert(&self.history.head, HEAD_KEY, [vec![STORE_VERSION], codec::encode(head)].concat());
        self.head = Some(head.slot);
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

    /// The earlier slots must be stored.
    pub fn index(&mut self, rows: Rows) {
        self.blocks.push(rows);
    }

    pub fn commit(self) -> Result<()> {
        self.history.index.commit(self.rows, &self.blocks, self.head)?;
        self.history.flush_full_buffers()
    }
}
