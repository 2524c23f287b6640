//! Blocks and their transactions, in one shape whether they come from memory or from a chain node.

use crate::receipt::HomeReceipt;
use alloy_consensus::TxEnvelope;
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, TxHash};
use flotilla_protocol::{
    Branch, Call, Chain, ChainIds, ChainRoots, Entry, EntryKind, EntryOutline, FirstBlock, Log, Outline,
    RecordHash, RecordHeader, Rules, SYSTEM_ADDRESS, Slot, SlotEnv, Totals, codec::DecodeError,
    rpc::shard::StoredPart,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How far a slot has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Open,
    Sealed,
    Verified,
    Final,
}

/// What is known of a slot apart from its transactions.
#[derive(Clone, Debug)]
pub struct SlotHeader {
    /// For the open slot, the record that a seal would make now.
    pub record: Arc<RecordHeader>,
    pub hash: RecordHash,
    pub roots: Option<Arc<[ChainRoots]>>,
    pub stage: Stage,
    pub ids: ChainIds,
    pub first_block: FirstBlock,
}

impl SlotHeader {
    pub fn new(record: Arc<RecordHeader>, stage: Stage, ids: ChainIds, first_block: FirstBlock) -> Self {
        Self { hash: record.hash(), record, roots: None, stage, ids, first_block }
    }

    pub fn slot(&self) -> Slot {
        self.record.slot()
    }

    pub fn block(&self, chain: Chain) -> BlockRef {
        BlockRef::new(&self.record.env, chain, self.ids, self.first_block)
    }

    /// What BLOCKHASH gives for the block, if that is decided yet.
    pub fn evm_hash(&self, chain: Chain) -> Option<B256> {
        (self.stage != Stage::Open).then(|| self.record.evm_hash(chain))
    }

    /// Whether its blocks' state roots are still to come, as they were before version 4 of the rules.
    pub fn awaits_own_roots(&self) -> bool {
        self.record.env.rules < Rules::V4 && self.roots.is_none()
    }

    pub fn totals(&self, chain: Chain) -> Totals {
        self.record.blocks[chain.index()].totals
    }

    pub fn roots_of(&self, chain: Chain) -> Option<&ChainRoots> {
        self.roots.as_ref()?.get(chain.index())
    }
}

/// What receipts and logs say of their block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRef {
    pub chain: Chain,
    pub ids: ChainIds,
    pub slot: Slot,
    pub number: u64,
    pub branch: Branch,
    pub rules: Rules,
    pub timestamp: u64,
    pub hash: B256,
}

impl BlockRef {
    pub fn new(env: &SlotEnv, chain: Chain, ids: ChainIds, first: FirstBlock) -> Self {
        Self {
            chain,
            ids,
            slot: env.slot,
            number: first.number(env.slot),
            branch: env.branch,
            rules: env.rules,
            timestamp: env.timestamp,
            hash: env.block_hash(chain),
        }
    }
}

/// One chain's block, still compressed.
#[derive(Clone, Debug)]
pub struct Block {
    pub chain: Chain,
    pub header: SlotHeader,
    /// That of its [`RecordHeader::state_root_slot`], once it has been looked up.
    pub state_root: Option<B256>,
    pub parts: Vec<StoredPart>,
}

impl Block {
    /// The transactions that the block lists, in order, decoding one part at a time.
    pub fn try_for_each_listed<E: From<DecodeError>>(
        &self,
        mut visit: impl FnMut(Placed) -> Result<(), E>,
    ) -> Result<(), E> {
        let block = self.header.block(self.chain);
        self.parts.iter().try_for_each(|stored| {
            PlacedPart::decode(block, stored)?.listed().try_for_each(|transaction| visit(transaction?))
        })
    }

    pub fn stored_bytes(&self) -> usize {
        self.parts.iter().map(|stored| stored.part.0.len()).sum()
    }
}

/// A part that knows where in its block it lies.
#[derive(Debug)]
pub struct PlacedPart {
    pub block: BlockRef,
    /// The totals of the block's earlier parts.
    pub before: Totals,
    pub outline: Outline,
}

impl PlacedPart {
    pub fn decode(block: BlockRef, stored: &StoredPart) -> Result<Self, DecodeError> {
        Ok(Self { block, before: stored.before, outline: stored.part.outline()? })
    }

    /// Decodes the entries that are `wanted`, which also sees the totals of the block's earlier transactions.
    pub fn select(
        &self,
        wanted: impl FnMut(&EntryOutline, Totals) -> bool,
    ) -> impl Iterator<Item = Result<Placed, DecodeError>> {
        self.select_with(Outline::decode, wanted)
    }

    /// The transactions that its block lists.
    pub fn listed(&self) -> impl Iterator<Item = Result<Placed, DecodeError>> {
        self.select(|entry, _| entry.totals.listed > 0)
    }

    /// The `wanted` transactions of a frame at home, with only what their receipts need.
    pub fn receipts(parts: &[Self], wanted: impl Fn(&TxHash) -> bool) -> Vec<Placed> {
        let is_wanted = |entry: &EntryOutline, _| entry.totals.home > 0 && wanted(&entry.context.hash);
        // An entry whose outline was read always decodes.
        parts
            .iter()
            .flat_map(|part| part.select_with(Outline::decode_without_calls, is_wanted))
            .flatten()
            .collect()
    }

    /// The same in their small form. `wanted` is asked about each entry at home, in order.
    pub fn home_receipts(parts: &[Self], mut wanted: impl FnMut(&TxHash) -> bool) -> Vec<HomeReceipt> {
        let (mut receipts, mut scratch) = (Vec::new(), Vec::new());
        for (part, (entry, before)) in
            parts.iter().flat_map(|part| std::iter::repeat(part).zip(part.placed()))
        {
            if entry.totals.home > 0 && wanted(&entry.context.hash) {
                receipts.extend(HomeReceipt::read(part, entry, before, &mut scratch));
            }
        }
        receipts
    }

    /// Each entry, with the totals of the block's earlier transactions.
    fn placed(&self) -> impl Iterator<Item = (&EntryOutline, Totals)> {
        self.outline.entries.iter().scan(self.before, |totals, entry| {
            let before = *totals;
            *totals += entry.totals;
            Some((entry, before))
        })
    }

    fn select_with(
        &self,
        decode: fn(&Outline, &EntryOutline) -> Result<Entry, DecodeError>,
        mut wanted: impl FnMut(&EntryOutline, Totals) -> bool,
    ) -> impl Iterator<Item = Result<Placed, DecodeError>> {
        let (block, frame) = (self.block, self.outline.frame);
        self.placed().filter_map(move |(entry, before)| {
            let place = |entry| Placed::new(block, frame, before, entry);
            wanted(entry, before).then(|| decode(&self.outline, entry).map(place))
        })
    }

    pub fn find(&self, hash: &TxHash) -> Result<Option<Placed>, DecodeError> {
        self.select(|entry, _| entry.context.hash == *hash).next().transpose()
    }
}

/// One transaction in one chain's block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placed {
    block: BlockRef,
    frame: u32,
    /// The totals of the block's earlier transactions.
    pub before: Totals,
    entry: Arc<Entry>,
}

/// Where a transaction is.
#[derive(Clone, Copy, Debug)]
pub struct TxPlace {
    pub block: BlockRef,
    pub hash: TxHash,
    pub index: u64,
}

/// Where a log is.
#[derive(Clone, Copy, Debug)]
pub struct LogPlace {
    pub transaction: TxPlace,
    /// Counts from the start of the block.
    pub index: u64,
}

impl Placed {
    pub fn new(block: BlockRef, frame: u32, before: Totals, entry: Entry) -> Self {
        Self { block, frame, before, entry: entry.into() }
    }

    pub fn place(&self) -> TxPlace {
        TxPlace { block: *self.block(), hash: self.hash(), index: self.before.listed }
    }

    pub fn logs(&self) -> impl Iterator<Item = (LogPlace, &Log)> {
        let transaction = self.place();
        let place =
            move |nth: usize| LogPlace { transaction, index: self.before.logs.saturating_add(nth as u64) };
        self.entry().logs.iter().enumerate().map(move |(nth, log)| (place(nth), log))
    }

    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let Entry { kind, logs, calls, .. } = self.entry();
        let own = if let EntryKind::Home { raw, output, .. } = kind { raw.len() + output.len() } else { 0 };
        let log = |log: &Log| size_of::<Log>() + size_of_val(&log.topics[..]) + log.data.len();
        let call = |call: &Call| size_of::<Call>() + call.request.input.len() + call.response.output.len();
        size_of::<Entry>() + own + logs.iter().map(log).chain(calls.iter().map(call)).sum::<usize>()
    }

    pub fn hash(&self) -> TxHash {
        self.entry().context.hash
    }

    pub fn block(&self) -> &BlockRef {
        &self.block
    }

    pub fn frame(&self) -> u32 {
        self.frame
    }

    pub fn is_home(&self) -> bool {
        self.entry().kind != EntryKind::Guest
    }

    /// The signed transaction, which only its home chain holds.
    pub fn envelope(&self) -> Option<TxEnvelope> {
        match &self.entry().kind {
            EntryKind::Home { raw, .. } => TxEnvelope::decode_2718_exact(raw).ok(),
            EntryKind::Guest => None,
        }
    }

    /// The target and input of the first call that entered this chain.
    pub fn guest_call(&self) -> (Address, Bytes) {
        let first = self.entry().calls.iter().find(|call| call.to_chain == self.block.chain);
        first.map_or((SYSTEM_ADDRESS, Bytes::new()), |call| (call.request.to, call.request.input.clone()))
    }

    pub fn revisions(&self) -> Option<u16> {
        match self.entry().kind {
            EntryKind::Home { revisions, .. } => Some(revisions),
            EntryKind::Guest => None,
        }
    }
}
