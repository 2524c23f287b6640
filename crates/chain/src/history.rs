//! The database of final slots. A slot goes in as one synced batch, so it is there whole or not at all.
//!
//! | Keyspace | Key | Value |
//! |---|---|---|
//! | `head` | `head` | the store's version, then [`Head`] |
//! | `writes` | chain, tablet index, slot | [`SlotWrites`], until a table holds them |
//! | `index` | chain, the first 16 bytes of a transaction's hash, and 0 for its entry or n for its nth listing as dropped | [`Location`] |

use crate::{
    budget::Budget,
    error::{Error, Result},
    files::{STORE_VERSION, StoreDir},
    state::Grid,
};
use alloy_primitives::{B256, TxHash};
use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, OwnedWriteBatch,
    PersistMode,
    config::{CompressionPolicy, PartitioningPolicy, PinningPolicy},
};
use flotilla_protocol::{
    Chain, RecordHash, Shard, Slot, codec,
    rpc::shard::{Location, Sighting, Sought},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, ops::RangeInclusive};

const HEAD_KEY: &str = "head";
/// The least that the database allows. A restart replays this much.
const JOURNAL_BYTES: u64 = 64 << 20;

/// The newest stored slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub slot: Slot,
    pub record: RecordHash,
    /// By tablet.
    pub roots: BTreeMap<Shard, B256>,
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

/// Part of a hash is enough: nobody can find another transaction with the same 128 bits as a given one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexKey([u8; 18]);

impl IndexKey {
    pub fn new(chain: Chain, hash: &TxHash, listing: u8) -> Self {
        let mut key = [chain.number(); 18];
        key[1..17].copy_from_slice(&hash[..16]);
        key[17] = listing;
        Self(key)
    }

    /// Orders one chain's keys by their hashes, without a call to `memcmp`.
    pub fn order(&self) -> u128 {
        u128::from_be_bytes(*self.0[1..].first_chunk().expect("a key has 16 bytes of its hash"))
    }
}

fn writes_key(shard: Shard, slot: Slot) -> Vec<u8> {
    [&[shard.chain.number(), shard.index][..], &slot.to_be_bytes()].concat()
}

fn corrupt() -> Error {
    Error::Corrupt("a row of the history database".into())
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    codec::decode(row).map_err(|_| corrupt())
}

#[derive(Clone)]
pub struct History {
    database: Database,
    head: Keyspace,
    writes: Keyspace,
    index: Keyspace,
}

impl History {
    pub fn open(dir: &StoreDir, budget: Budget) -> Result<Self> {
        let database = Database::builder(dir.history())
            .cache_size(budget.history_cache())
            .max_journaling_size(JOURNAL_BYTES)
            .journal_compression(CompressionType::None)
            // With more, one of them spins whenever another is compacting.
            .worker_threads(1)
            .open()?;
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
        Ok(Self {
            head: database.keyspace("head", rows)?,
            writes: database.keyspace("writes", || rows().with_kv_separation(Some(apart)))?,
            index: database.keyspace("index", rows)?,
            database,
        })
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
            Some([version, ..]) => Err(Error::Version(*version)),
            _ => Err(corrupt()),
        }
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

    pub fn sighting(&self, &Sought { chain, ref hash, through, .. }: &Sought) -> Result<Sighting> {
        let mut sighting = Sighting { location: self.indexed(IndexKey::new(chain, hash, 0))?, drops: 0 };
        for listing in 1..=u8::MAX {
            let Some(listed) = self.indexed(IndexKey::new(chain, hash, listing))? else { break };
            sighting.location.get_or_insert(listed);
            if listed.slot > through {
                break;
            }
            sighting.drops = listing;
        }
        Ok(sighting)
    }

    fn indexed(&self, key: IndexKey) -> Result<Option<Location>> {
        self.index.get(key.0)?.map(|row| decode(&row)).transpose()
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
        let earlier = self.history.sighting(&Sought::drops(chain, *hash, slot - 1))?.drops;
        for (listing, &frame) in (earlier..=u8::MAX).skip(1).zip(frames) {
            self.index(IndexKey::new(chain, hash, listing), Location { slot, frame });
        }
        Ok(())
    }

    pub fn commit(self) -> Result<()> {
        Ok(self.rows.commit()?)
    }
}
