//! The rows of the tables that are searched. Each type's order is that of its files.

use crate::table::{Columns, Fixed, Sink, malformed};
use alloy_primitives::{Address, B256, TxHash};
use flotilla_gateway::Listing;
use flotilla_protocol::{
    Chain, Part, Slot,
    rpc::shard::{Location, Sighting},
};
use parquet::errors::Result;
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeSet, iter::once};

/// A row's first four columns, by which files and row groups are ruled out.
#[derive(Clone, Copy)]
pub struct Spot {
    pub slot: Slot,
    pub chain: Chain,
    /// What rows are sorted by first. An address has zeros before it.
    pub key: B256,
    pub detail: u32,
}

pub trait Sorted: Copy + Ord + Serialize + Send + Sync + 'static {
    const TABLE: &str;
    /// Those after `block_number` and `chain_id`, in Parquet's notation. The key and the detail come first.
    const COLUMNS: &str;
    const KEY_BYTES: usize = 32;

    fn spot(&self) -> Spot;
    /// Gives the columns after the detail.
    fn write(rows: &[Self], sink: &mut Sink) -> Result<()>;
    fn read(spots: Vec<Spot>, columns: &mut Columns) -> Result<Vec<Self>>;
}

/// A part has an entry for a transaction, or lists it as dropped. It may do that several times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Transaction {
    pub hash: TxHash,
    pub chain: Chain,
    pub slot: Slot,
    pub frame: u32,
    pub is_dropped: bool,
}

/// Some log of a block has this word. Position 0 is its address, and its topics follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Term {
    pub word: B256,
    pub position: u32,
    pub chain: Chain,
    pub slot: Slot,
}

/// An item in an address's list, which is these rows backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Party {
    pub address: Address,
    slot: Slot,
    frame: u32,
    rank: u32,
    chain: Reverse<Chain>,
    hash: TxHash,
}

/// What some blocks add to those tables, in any order.
#[derive(Clone, Default)]
pub struct Rows {
    pub transactions: Vec<Transaction>,
    pub terms: Vec<Term>,
    pub parties: Vec<Party>,
}

impl Rows {
    /// All of one block but for its parties, which take a replay.
    pub fn of_block(slot: Slot, parts: impl Iterator<Item = Part>) -> Self {
        let (mut rows, mut terms) = (Self::default(), BTreeSet::new());
        for Part { chain, frame, entries, dropped, .. } in parts {
            let row = |hash, is_dropped| Transaction { hash, chain, slot, frame, is_dropped };
            rows.transactions.extend(entries.iter().map(|entry| row(entry.context.hash, false)));
            rows.transactions.extend(dropped.into_iter().map(|hash| row(hash, true)));
            for log in entries.iter().flat_map(|entry| &entry.logs) {
                let words = once(log.address.into_word()).chain(log.topics.iter().copied());
                terms.extend(words.zip(0..).map(|(word, position)| Term { word, position, chain, slot }));
            }
        }
        rows.terms.extend(terms);
        rows
    }

    pub fn append(&mut self, other: Self) {
        self.transactions.extend(other.transactions);
        self.terms.extend(other.terms);
        self.parties.extend(other.parties);
    }
}

/// What one chain's blocks up to `through` show of a transaction. `drops` are oldest first.
pub fn sighting(entry: Option<Location>, mut drops: Vec<Location>, through: Slot) -> Sighting {
    drops.retain(|location| location.slot <= through);
    Sighting {
        location: entry.filter(|location| location.slot <= through).or(drops.first().copied()),
        drops: drops.len().try_into().unwrap_or(u16::MAX),
        is_unproved: false,
    }
}

impl Sorted for Transaction {
    const TABLE: &str = "transactions";
    const COLUMNS: &str = "
        required fixed_len_byte_array(32) transaction_hash;
        required int64 frame;
        required int64 dropped;";

    fn spot(&self) -> Spot {
        Spot { slot: self.slot, chain: self.chain, key: self.hash, detail: self.frame }
    }

    fn write(rows: &[Self], sink: &mut Sink) -> Result<()> {
        sink.numbers(rows.iter().map(|it| it.is_dropped.into()))
    }

    fn read(spots: Vec<Spot>, columns: &mut Columns) -> Result<Vec<Self>> {
        let row = |(Spot { slot, chain, key, detail }, dropped)| Self {
            hash: key,
            chain,
            slot,
            frame: detail,
            is_dropped: dropped != 0,
        };
        Ok(spots.into_iter().zip(columns.numbers()?).map(row).collect())
    }
}

impl Sorted for Term {
    const TABLE: &str = "terms";
    const COLUMNS: &str = "
        required fixed_len_byte_array(32) term;
        required int64 term_index;";

    fn spot(&self) -> Spot {
        Spot { slot: self.slot, chain: self.chain, key: self.word, detail: self.position }
    }

    fn write(_: &[Self], _: &mut Sink) -> Result<()> {
        Ok(())
    }

    fn read(spots: Vec<Spot>, _: &mut Columns) -> Result<Vec<Self>> {
        let row = |Spot { slot, chain, key, detail }| Self { word: key, position: detail, chain, slot };
        Ok(spots.into_iter().map(row).collect())
    }
}

impl Party {
    pub fn new(address: Address, Listing { hash, chain, slot, frame, rank }: Listing) -> Self {
        Self { address, slot, frame, rank, chain: Reverse(chain), hash }
    }

    pub fn listing(&self) -> Listing {
        let Self { slot, frame, rank, chain: Reverse(chain), hash, .. } = *self;
        Listing { hash, chain, slot, frame, rank }
    }
}

impl Sorted for Party {
    const TABLE: &str = "parties";
    const COLUMNS: &str = "
        required fixed_len_byte_array(20) address;
        required int64 frame;
        required int64 frame_rank;
        required fixed_len_byte_array(32) transaction_hash;";
    const KEY_BYTES: usize = 20;

    fn spot(&self) -> Spot {
        Spot { slot: self.slot, chain: self.chain.0, key: self.address.into_word(), detail: self.frame }
    }

    fn write(rows: &[Self], sink: &mut Sink) -> Result<()> {
        sink.numbers(rows.iter().map(|it| it.rank.into()))?;
        sink.bytes(rows.iter().map(|it| Some(it.hash)))
    }

    fn read(spots: Vec<Spot>, columns: &mut Columns) -> Result<Vec<Self>> {
        let (ranks, hashes): (_, Vec<Fixed<32>>) = (columns.numbers()?, columns.bytes()?);
        let row = |((Spot { slot, chain, key, detail }, rank), hash): ((_, u64), Fixed<32>)| {
            let listing = Listing { hash: hash?, chain, slot, frame: detail, rank: rank.try_into().ok()? };
            Some(Self::new(Address::from_word(key), listing))
        };
        let rows: Option<_> = spots.into_iter().zip(ranks).zip(hashes).map(row).collect();
        rows.ok_or_else(|| malformed("a row is no party"))
    }
}
