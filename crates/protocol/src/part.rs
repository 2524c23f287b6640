//! One chain's part of one frame: all that is needed to serve, store or replay that chain.

use crate::{
    Call, Chain, ChainSet, Changes, codec,
    codec::DecodeError,
    packing::{EntrySource, PartSource, Table, decompress},
};
use alloy_primitives::{Address, B256, Bytes, TxHash};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use std::ops::AddAssign;

/// The first byte of an [`EncodedPart`].
pub const PART_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub chain: Chain,
    /// The frame's number within its slot.
    pub frame: u32,
    pub changes: Changes,
    /// In strictly ascending [`Entry::order`].
    pub entries: Vec<Entry>,
    /// Revoked transactions of this chain that turned out to be no longer valid, each listed once for every
    /// receipt that it lost. If one executes after all, its entry counts only the receipts lost since.
    pub dropped: Vec<TxHash>,
}

/// One transaction as one chain saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The transaction's place in its frame.
    pub rank: u32,
    pub context: TxContext,
    pub kind: EntryKind,
    pub logs: Vec<Log>,
    /// The calls that this chain made or received, in the order entered.
    pub calls: Vec<Call>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    Home {
        raw: Bytes,
        gas_used: u64,
        output: Bytes,
        revisions: u16,
    },
    /// The transaction came from another chain.
    Guest,
}

/// What a [failed entry](Entry::is_failed_entry) claims: that reorgs have revoked so many of a transaction's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FailedEntry {
    pub home: Chain,
    pub hash: TxHash,
    pub revisions: u16,
}

/// What every chain that a transaction touched must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxContext {
    pub hash: TxHash,
    pub signer: Address,
    pub home: Chain,
    pub declared: ChainSet,
    /// The effective price, in wei.
    pub gas_price: u128,
    pub success: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    pub address: Address,
    pub topics: Vec<B256>,
    pub data: Bytes,
}

/// Running counts within one chain's block, from which receipts take their indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Totals {
    /// Transactions that the block lists; see [`Entry::is_listed`].
    pub listed: u64,
    /// Transactions whose home is this chain.
    pub home: u64,
    pub logs: u64,
    pub gas_used: u64,
}

impl Totals {
    /// Only an entry at home has `gas_used`.
    pub(crate) fn of_entry(context: &TxContext, gas_used: Option<u64>, logs: u64) -> Self {
        let is_home = gas_used.is_some();
        Self {
            listed: (context.success || is_home).into(),
            home: is_home.into(),
            logs,
            gas_used: gas_used.unwrap_or(0),
        }
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, more: Self) {
        self.listed = self.listed.saturating_add(more.listed);
        self.home = self.home.saturating_add(more.home);
        self.logs = self.logs.saturating_add(more.logs);
        self.gas_used = self.gas_used.saturating_add(more.gas_used);
    }
}

impl Entry {
    /// Sorts a frame's transactions into the published order. Builders never repeat a rank, but breaking
    /// ties by home chain means that no verifier has to look at other chains to know that.
    pub fn order(&self) -> (u32, Chain) {
        (self.rank, self.context.home)
    }

    /// Whether the chain's block shows the transaction: always at home, elsewhere only if it succeeded.
    pub fn is_listed(&self) -> bool {
        self.totals().listed > 0
    }

    /// Whether it claims to be a failed entry: a revoked transaction that a redo did not run, and that only used its nonce.
    pub fn is_failed_entry(&self) -> bool {
        self.as_failed().is_some()
    }

    pub fn as_failed(&self) -> Option<FailedEntry> {
        let EntryKind::Home { gas_used: 0, revisions: revisions @ 1.., .. } = self.kind else { return None };
        Some(FailedEntry { home: self.context.home, hash: self.context.hash, revisions })
    }

    pub fn totals(&self) -> Totals {
        let gas_used = EntrySource::of(self).home.map(|home| home.gas_used);
        Totals::of_entry(&self.context, gas_used, self.logs.len() as u64)
    }
}

impl Part {
    pub fn new(chain: Chain, frame: u32) -> Self {
        Self { chain, frame, entries: Vec::new(), changes: Changes::default(), dropped: Vec::new() }
    }

    pub fn totals(&self) -> Totals {
        let mut totals = Totals::default();
        self.entries.iter().for_each(|entry| totals += entry.totals());
        totals
    }

    /// The part's bytes, and what a frame's header says of them.
    pub fn encode(&self) -> (PartInfo, EncodedPart) {
        let Self { chain, frame, changes, entries, dropped } = self;
        let entries = entries.iter().map(EntrySource::of);
        PartSource { chain: *chain, frame: *frame, changes, entries, dropped }.encode(None)
    }
}

/// What a frame's header says of one of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct PartInfo {
    pub chain: Chain,
    pub hash: B256,
    pub bytes: u32,
    pub totals: Totals,
}

/// A [`Part`] as it is hashed, sent and stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedPart(pub bytes::Bytes);

impl EncodedPart {
    pub fn hash(&self) -> B256 {
        codec::hash_bytes(&self.0)
    }

    pub fn decode(&self) -> Result<Part, DecodeError> {
        Ok(self.decode_and_hash()?.0)
    }

    /// Also says whether it has worked out the hash of every entry at home. A part may instead state one, and wrongly.
    pub fn decode_and_hash(&self) -> Result<(Part, bool), DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let part = Part {
            chain: table.chain,
            frame: table.frame,
            changes: reader.changes()?,
            entries: reader.entries(|entry, _, _| entry, |entry| &mut entry.context)?,
            dropped: reader.dropped()?,
        };
        let is_hashed = !reader.has_stated_hash;
        reader.finish().map(|()| (part, is_hashed))
    }

    /// Only what a follower of the state needs. The rest of the part is not checked.
    pub fn decode_changes(&self) -> Result<(Chain, Changes), DecodeError> {
        self.decode_up_to_entries().map(|part| (part.chain, part.changes))
    }

    /// The same with its frame, as a part that has no entries and no drops.
    pub fn decode_up_to_entries(&self) -> Result<Part, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        Ok(Part { changes: table.reader(rest).changes()?, ..Part::new(table.chain, table.frame) })
    }
}
