//! What an attester with no state keeps. Slots count from 0, and are big-endian in keys.
//!
//! | Key | Value |
//! |---|---|
//! | `t` | The store's version, the first slot, and the [`Tip`] |
//! | `g` | [`Standing`] |
//! | `p` | The publisher, and the newest slot that it has signed |
//! | `c` | [`Checked`] |
//! | `s`, slot | [`Sealed`] |
//! | `v`, chain, path, slot | A key's value from the end of that slot, until its next row |
//! | `w`, chain, path | An account that is watched, and the slot since whose end it has been |
//! | `f`, hash | A failed entry, and its slot |

use crate::{Error, Result, history::Sealed};
use alloy_primitives::{Address, TxHash};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode};
use flotilla_exports::{FailedEntry, Tip};
use flotilla_protocol::{Chain, Key, Params, Slot, Value, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::HashMap, ops::RangeInclusive, path::Path};

const VERSION: u8 = 1;
const CACHE_BYTES: u64 = 32 << 20;

/// Each key, with the slot since whose end it has been watched.
pub type Watched = HashMap<(Chain, Key), Slot>;

/// What comparing the exports with a gateway has shown.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The newest slot that may be signed. It never falls, since a restore relies on it.
    pub released: Slot,
    pub is_disputed: bool,
}

/// The last slot whose whole state was made from an archive.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checked {
    pub slot: Slot,
    /// `None` if only a checkpoint's signers have done so.
    pub archive: Option<String>,
}

pub struct Notes {
    database: Database,
    rows: Keyspace,
    params: Params,
}

/// It is written all or not at all.
pub struct Batch<'a>(&'a Notes, OwnedWriteBatch);

fn slot_key(slot: Slot) -> Vec<u8> {
    [&b"s"[..], &slot.to_be_bytes()].concat()
}

fn value_key(chain: Chain, key: &Key, slot: Slot) -> Vec<u8> {
    [&[b'v', chain.number()], &key.path()[..], &slot.to_be_bytes()].concat()
}

fn watch_key(chain: Chain, key: &Key) -> Vec<u8> {
    [&[b'w', chain.number()], &key.path()[..]].concat()
}

fn failure_key(hash: TxHash) -> Vec<u8> {
    [b"f", &hash[..]].concat()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).or(Err(Error::DamagedNotes))
}

impl Notes {
    pub fn open(dir: &Path, params: Params) -> Result<Self> {
        let database = flotilla_chain::open_or_create(dir, CACHE_BYTES)?;
        Ok(Self { rows: database.keyspace("rows", KeyspaceCreateOptions::default)?, database, params })
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.rows.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    /// The first slot, and the newest. `None` in a new store.
    pub fn ends(&self) -> Result<Option<(Slot, Tip)>> {
        match self.get::<(u8, Slot, Vec<u8>)>(b"t")? {
            Some((VERSION, first, tip)) => Ok(Some((first, Tip::from_bytes(&tip, &self.params)?))),
            Some(_) => Err(Error::NewerNotes),
            None => Ok(None),
        }
    }

    pub fn standing(&self) -> Result<Standing> {
        Ok(self.get(b"g")?.unwrap_or_default())
    }

    pub fn signed(&self) -> Result<Option<(Address, Slot)>> {
        self.get(b"p")
    }

    pub fn checked(&self) -> Result<Checked> {
        self.get(b"c")?.ok_or(Error::DamagedNotes)
    }

    pub fn sealed(&self, slot: Slot) -> Result<Option<Sealed>> {
        self.get(&slot_key(slot))
    }

    /// The last that was noted in these slots.
    pub fn value(&self, chain: Chain, key: &Key, slots: RangeInclusive<Slot>) -> Result<Option<Value>> {
        let [first, last] = [slots.start(), slots.end()].map(|slot| value_key(chain, key, *slot));
        self.rows.range(first..=last).next_back().map(|row| decode(&row.value()?)).transpose()
    }

    pub fn watched(&self) -> Result<Watched> {
        self.rows.prefix(b"w").map(|row| decode(&row.value()?)).collect()
    }

    pub fn failure(&self, hash: TxHash) -> Result<Option<(Slot, FailedEntry)>> {
        self.get(&failure_key(hash))
    }

    pub fn batch(&self) -> Batch<'_> {
        Batch(self, self.database.batch().durability(Some(PersistMode::SyncAll)))
    }
}

impl Batch<'_> {
    fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.1.insert(&self.0.rows, key, codec::encode(value));
    }

    pub fn reach(&mut self, first: Slot, tip: &Tip) {
        let (params, header) = (&self.0.params, &tip.header);
        let sealed = Sealed {
            slot: params.first_block.number(tip.slot()),
            hash: header.hash(),
            timestamp: header.env.timestamp,
            state_roots: tip.state_roots(),
        };
        self.put(slot_key(tip.slot()), &sealed);
        self.put(b"t".into(), &(VERSION, first, tip.to_bytes(params)));
    }

    pub fn value(&mut self, chain: Chain, key: &Key, slot: Slot, value: &Value) {
        self.put(value_key(chain, key, slot), value);
    }

    pub fn standing(&mut self, standing: Standing) {
        self.put(b"g".into(), &standing);
    }

    pub fn signed(&mut self, publisher: Address, slot: Slot) {
        self.put(b"p".into(), &(publisher, slot));
    }

    pub fn checked(&mut self, checked: &Checked) {
        self.put(b"c".into(), checked);
    }

    pub fn watch(&mut self, (chain, key): (Chain, Key), since: Slot) {
        self.put(watch_key(chain, &key), &((chain, key), since));
    }

    pub fn unwatch(&mut self, (chain, key): (Chain, Key)) {
        self.1.remove(&self.0.rows, watch_key(chain, &key));
    }

    pub fn failure(&mut self, slot: Slot, entry: &FailedEntry) {
        self.put(failure_key(entry.hash), &(slot, entry));
    }

    pub fn commit(self) -> Result<()> {
        Ok(self.1.commit()?)
    }
}
