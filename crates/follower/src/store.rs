//! All history. Numbers in keys are big-endian, and `!` marks those that sort newest first.
//!
//! | Table | Key | Value |
//! |---|---|---|
//! | `notes` | `scope` | The store's version, and its [`Scope`] as JSON |
//! | `notes` | `begun` | The newest slot that may have rows, and its record's hash |
//! | `notes` | `relisted` | How far [a migration](relist) has come |
//! | `headers` | slot | [`FinalHeader`]. The last is the newest slot that is stored whole. |
//! | `parts` | chain, slot, frame | [`StoredPart`] |
//! | `leaves` | chain, path | The newest value, unless it is absent |
//! | `versions` | chain, path, !slot | The value that the slot wrote, which is empty if absent |
//! | `subtrees` | chain, subtree, !slot | The root that the slot gave a [top subtree](crate::proof) |
//! | `hashes` | chain, hash | The [`Location`] of the transaction's entry |
//! | `drops` | chain, hash, slot, frame, number | The [`Location`] that lists it as dropped |
//! | `addresses` | address, !slot, !frame, !rank, chain | [`Listing`] |
//! | All but `notes`, `headers` and `leaves` | zeros, slot | A [mark](marks): the record's hash |

mod marks;
mod relist;
mod replay;
mod tables;
#[cfg(test)]
mod tests;

pub(crate) use tables::Row;

use crate::{
    Error, Scope,
    proof::{SUBTREE_BITS, prove},
};
use alloy_primitives::{Address, B256};
use fjall::{Guard, Keyspace, Slice};
use flotilla_gateway::{
    FinalHeader, Freshness, History, HistoryError, Listing, Need, PaymentCache, SlotPayments,
};
use flotilla_protocol::{
    Chain, ChainSet, Key, Record, RecordHash, RecordHeader, Shard, Slot, Totals, Value, codec,
    genesis::GenesisState,
    rpc::shard::{Location, Sighting, Sought, StoredPart},
};
use flotilla_verifier::Block;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use std::{ops::RangeInclusive, path::Path, sync::Arc, time::Instant};
use tables::{Databases, Group, Table};

const VERSION: u32 = 2;
const SCOPE: &str = "scope";
const BEGUN: &str = "begun";
/// A scan passes over at most this many versions of one key, which take about as long as a seek.
const MOST_PASSED: usize = 64;

pub struct Store {
    pub scope: Scope,
    /// It was opened at version 1.
    pub(crate) has_short_lists: bool,
    pub(crate) databases: Databases,
    pub(crate) current_at: Mutex<Option<Instant>>,
    payments: PaymentCache,
    notes: Table,
    headers: Table,
    parts: Table,
    leaves: Table,
    versions: Table,
    subtrees: Table,
    hashes: Table,
    drops: Table,
    addresses: Table,
}

/// Paths with their values, in order.
pub(crate) type Leaves = Vec<(B256, Slice)>;

fn key(chain: Chain, rest: &[&[u8]]) -> Slice {
    [&[&[chain.number()][..]], rest].concat().concat().into()
}

fn version_key(chain: Chain, path: &B256, slot: Slot) -> Slice {
    key(chain, &[&path[..], &(!slot).to_be_bytes()])
}

fn subtree_key(chain: Chain, subtree: u64, slot: Slot) -> Slice {
    key(chain, &[&subtree.to_be_bytes(), &(!slot).to_be_bytes()])
}

/// The keys of the leaves, or their versions, whose paths have `bucket` as their first `bits`.
fn keys_in(chain: Chain, bits: u8, bucket: u64) -> RangeInclusive<Slice> {
    let first = bucket.unbounded_shl(64 - u32::from(bits));
    let last = first | u64::MAX >> bits;
    key(chain, &[&first.to_be_bytes()])..=key(chain, &[&last.to_be_bytes(), &[u8::MAX; 32]])
}

fn part_key(chain: Chain, slot: Slot, frame: u32) -> Slice {
    key(chain, &[&slot.to_be_bytes(), &frame.to_be_bytes()])
}

fn listing_key(address: Address, Listing { slot, frame, rank, chain, .. }: &Listing) -> Vec<u8> {
    [&address[..], &(!slot).to_be_bytes(), &(!frame).to_be_bytes(), &(!rank).to_be_bytes(), &[chain.number()]]
        .concat()
}

fn value<T: DeserializeOwned>(row: Guard) -> Result<T, Error> {
    Ok(codec::decode(&row.value()?)?)
}

fn get<T: DeserializeOwned>(keyspace: &Keyspace, key: &[u8]) -> Result<Option<T>, Error> {
    Ok(keyspace.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

impl Store {
    /// `scope` is asked for only if the store is new.
    pub fn open<E: From<Error>>(dir: &Path, scope: impl FnOnce() -> Result<Scope, E>) -> Result<Self, E> {
        let databases = Databases::open(dir)?;
        let notes = databases.table(Group::State, "notes")?;
        let stored = get::<(u32, String)>(&notes, SCOPE.as_bytes())?;
        let (version, scope) = match &stored {
            Some((version @ 1..=VERSION, json)) => {
                (*version, serde_json::from_str(json).or(Err(Error::Version))?)
            }
            Some(_) => return Err(Error::Version.into()),
            None => (VERSION, scope()?),
        };
        let store = Self {
            scope,
            has_short_lists: version == 1,
            headers: databases.table(Group::State, "headers")?,
            parts: databases.table(Group::Blocks, "parts")?,
            leaves: databases.table(Group::State, "leaves")?,
            versions: databases.table(Group::Versions, "versions")?,
            subtrees: databases.table(Group::Versions, "subtrees")?,
            hashes: databases.table(Group::Blocks, "hashes")?,
            drops: databases.table(Group::Blocks, "drops")?,
            addresses: databases.table(Group::Addresses, "addresses")?,
            notes,
            databases,
            current_at: Mutex::default(),
            payments: PaymentCache::new(dir.into()),
        };
        if stored.is_none() {
            store.databases.commit([store.scope_row()])?;
        }
        Ok(store)
    }

    fn scope_row(&self) -> Row<'_> {
        let json = serde_json::to_string(&self.scope).expect("it has string keys");
        Row(&self.notes, SCOPE.into(), Some(codec::encode(&(VERSION, json)).into()))
    }

    /// `None` if its stored parts are not those that the header names.
    fn block(&self, header: &Arc<RecordHeader>, chain: Chain) -> Result<Option<Block>, Error> {
        let slot = header.slot();
        let stored = self.parts.range(part_key(chain, slot, 0)..=part_key(chain, slot, u32::MAX));
        let parts = stored.map(|row| value(row).map(|it: StoredPart| it.part)).collect::<Result<_, _>>()?;
        Ok(Block::decode(&Record { header: header.clone(), blocks: [(chain, parts)].into() }, chain).ok())
    }

    fn value_at(&self, chain: Chain, key: &Key, slot: Slot) -> Result<Value, Error> {
        let path = key.path();
        let newest =
            self.versions.range(version_key(chain, &path, slot)..=version_key(chain, &path, 0)).next();
        let leaf = newest.map(Guard::value).transpose()?.filter(|leaf| !leaf.is_empty());
        Ok(leaf.map_or(Ok(Value::Absent), |leaf| codec::decode(&leaf))?)
    }

    pub(crate) fn newest(&self) -> Result<Option<FinalHeader>, Error> {
        self.headers.last_key_value().map(value).transpose()
    }

    pub(crate) fn final_header(&self, slot: Slot) -> Result<Option<FinalHeader>, Error> {
        get(&self.headers, &slot.to_be_bytes())
    }

    pub(crate) fn hash_of(&self, slot: Slot) -> Result<Option<RecordHash>, Error> {
        Ok(self.final_header(slot)?.map(|header| header.record.hash()))
    }

    /// The newest leaves whose paths have `bucket` as their first `bits`, in order.
    pub(crate) fn leaves(
        &self,
        chain: Chain,
        bits: u8,
        bucket: u64,
    ) -> impl Iterator<Item = Result<(B256, Slice), Error>> {
        self.leaves
            .range(keys_in(chain, bits, bucket))
            .map(|row| Ok(row.into_inner().map(|(key, value)| (B256::from_slice(&key[1..]), value))?))
    }

    /// The leaves of a top subtree, as a slot left them.
    pub(crate) fn past_leaves(&self, chain: Chain, subtree: u64, slot: Slot) -> Result<Leaves, Error> {
        let (first, last) = keys_in(chain, SUBTREE_BITS, subtree).into_inner();
        let mut versions = self.versions.range(first..=last.clone());
        let (mut leaves, mut passed) = (Leaves::new(), 0);
        while let Some(row) = versions.next() {
            let (key, value) = row.into_inner()?;
            let path = B256::from_slice(&key[1..33]);
            let is_found = leaves.last().is_some_and(|(found, _)| *found == path);
            if !is_found && key[33..] >= (!slot).to_be_bytes()[..] {
                leaves.push((path, value));
                passed = 0;
            } else if passed < MOST_PASSED {
                passed += 1;
            } else {
                versions = self
                    .versions
                    .range(version_key(chain, &path, if is_found { 0 } else { slot })..=last.clone());
                passed = 0;
            }
        }
        leaves.retain(|(_, value)| !value.is_empty());
        Ok(leaves)
    }

    pub(crate) fn subtree_root(&self, chain: Chain, subtree: u64, slot: Slot) -> Result<B256, Error> {
        let newest =
            self.subtrees.range(subtree_key(chain, subtree, slot)..=subtree_key(chain, subtree, 0)).next();
        value(newest.ok_or(Error::DamagedState(chain))?)
    }

    pub(crate) fn subtree_row(&self, chain: Chain, subtree: u64, slot: Slot, root: &B256) -> Row<'_> {
        Row(&self.subtrees, subtree_key(chain, subtree, slot), Some(codec::encode(root).into()))
    }

    /// A start that is cut short writes the same rows again.
    pub(crate) fn write_genesis(&self, genesis: &dyn GenesisState) -> Result<FinalHeader, Error> {
        let chunks = self
            .scope
            .chains
            .iter()
            .flat_map(|chain| (0..genesis.chunks(chain)).map(move |chunk| (chain, chunk)));
        Vec::from_iter(chunks).into_par_iter().try_for_each(|(chain, chunk)| {
            let mut rows = Vec::new();
            genesis.produce(chain, chunk, &mut |key, value| {
                rows.extend(
                    value
                        .leaf_bytes()
                        .into_iter()
                        .flat_map(|leaf| self.state_rows(chain, 0, &key.path(), &leaf)),
                );
            });
            self.databases.commit(rows)
        })?;
        for chain in self.scope.chains.iter() {
            let Some(imported) =
                genesis.imported(Shard { chain, bits: 0, index: 0 }).map_err(Error::Genesis)?
            else {
                continue;
            };
            imported.pieces.par_bridge().try_for_each(|piece| {
                let piece = piece.map_err(Error::Genesis)?;
                let leaves = flotilla_chain::leaves::decode(&piece).ok_or(Error::DamagedState(chain))?;
                self.databases.commit(
                    leaves
                        .iter()
                        .flat_map(|leaf| self.state_rows(chain, 0, leaf.path, leaf.value))
                        .collect::<Vec<_>>(),
                )
            })?;
        }
        // One mark stands for all those batches, so none may be left in a journal, which could lose it alone.
        self.versions.rotate_memtable_and_wait()?;
        let header = FinalHeader { record: RecordHeader::genesis(&self.scope.params).into(), roots: None };
        self.write(&header, Vec::new()).map(|()| header)
    }

    fn state_rows(&self, chain: Chain, slot: Slot, path: &B256, leaf: &[u8]) -> [Row<'_>; 2] {
        [
            Row(&self.leaves, key(chain, &[&path[..]]), (!leaf.is_empty()).then(|| leaf.into())),
            Row(&self.versions, version_key(chain, path, slot), Some(leaf.into())),
        ]
    }

    pub(crate) fn listing_row(&self, party: Address, listing: &Listing) -> Row<'_> {
        Row(&self.addresses, listing_key(party, listing).into(), Some(codec::encode(listing).into()))
    }

    /// All that a verified block adds, but for what only its replay shows.
    pub(crate) fn rows(&self, slot: Slot, block: &Block) -> Result<Vec<Row<'_>>, Error> {
        let (chain, mut before) = (block.chain, Totals::default());
        let writes =
            block.accesses.all().iter().filter_map(|access| Some((&access.path, access.write.as_ref()?)));
        let mut rows =
            Vec::from_iter(writes.flat_map(|(path, leaf)| self.state_rows(chain, slot, path, leaf)));
        let mut add = |keyspace, key, value: Vec<u8>| rows.push(Row(keyspace, key, Some(value.into())));
        for packed in &block.parts {
            let (part, frame) = (packed.encoded.decode()?, packed.frame);
            let (place, location) = (part_key(chain, slot, frame), codec::encode(&Location { slot, frame }));
            for entry in &part.entries {
                add(&self.hashes, key(chain, &[&entry.context.hash[..]]), location.clone());
            }
            for (number, hash) in (0u32..).zip(&part.dropped) {
                add(
                    &self.drops,
                    key(chain, &[&hash[..], &place[1..], &number.to_be_bytes()]),
                    location.clone(),
                );
            }
            add(&self.parts, place, codec::encode(&StoredPart { before, part: packed.encoded.clone() }));
            before += part.totals();
        }
        Ok(rows)
    }

    /// Stores a slot. A crash may leave some of its rows without its header, so no other record may then take its place.
    pub(crate) fn write(&self, header: &FinalHeader, rows: Vec<Vec<Row>>) -> Result<(), Error> {
        self.begin(&header.record)?;
        let last =
            Row(&self.headers, header.record.slot().to_be_bytes().into(), Some(codec::encode(header).into()));
        self.databases.commit(rows.into_iter().flatten().chain(self.marks(&header.record)).chain([last]))
    }

    fn begin(&self, record: &RecordHeader) -> Result<(), Error> {
        let begun = (record.slot(), record.hash());
        if self.has_rows_of_another(record)? {
            return Err(Error::OtherHistory(begun.0));
        }
        match get::<(Slot, RecordHash)>(&self.notes, BEGUN.as_bytes())? {
            Some((slot, hash)) if slot == begun.0 && hash != begun.1 => Err(Error::OtherHistory(slot)),
            _ => self.databases.commit([Row(&self.notes, BEGUN.into(), Some(codec::encode(&begun).into()))]),
        }
    }
}

/// A batch can be seen while it is being written. So each answer keeps to the slots that its caller names.
impl History for Store {
    fn chains(&self) -> ChainSet {
        self.scope.chains
    }

    fn freshness(&self) -> Freshness {
        Freshness { current_at: *self.current_at.lock(), is_in_doubt: false }
    }

    fn header(&self, slot: Slot) -> Result<Option<FinalHeader>, HistoryError> {
        Ok(self.final_header(slot)?)
    }

    fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frames: RangeInclusive<u32>,
    ) -> Result<Vec<StoredPart>, HistoryError> {
        let keys = part_key(chain, slot, *frames.start())..=part_key(chain, slot, *frames.end());
        Ok(self.parts.range(keys).map(value).collect::<Result<_, _>>()?)
    }

    fn value(&self, chain: Chain, key: &Key, slot: Slot) -> Result<Value, HistoryError> {
        Ok(self.value_at(chain, key, slot)?)
    }

    fn prove(&self, chain: Chain, keys: &[Key], slot: Slot) -> Result<Vec<u8>, HistoryError> {
        Ok(prove(self, chain, keys, slot)?)
    }

    fn locate(&self, Sought { chain, hash, through, .. }: Sought) -> Result<Sighting, HistoryError> {
        let key = key(chain, &[&hash[..]]);
        let drops = self.drops.prefix(&key).map(value).collect::<Result<_, _>>()?;
        Ok(flotilla_index::sighting(get(&self.hashes, &key)?, drops, through))
    }

    fn listings(&self, address: Address, first: &Listing, most: usize) -> Result<Vec<Listing>, HistoryError> {
        let keys = listing_key(address, first)..=[&address[..], &[u8::MAX; 17]].concat();
        Ok(self.addresses.range(keys).take(most).map(value).collect::<Result<_, _>>()?)
    }

    fn payments(&self, slot: Slot, need: Need) -> Result<Option<Arc<SlotPayments>>, HistoryError> {
        self.payments_in(slot, need)
    }
}
