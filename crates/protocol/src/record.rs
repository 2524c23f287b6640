//! Records: one sealed slot, holding a block for every chain.

use crate::{Branch, Chain, EncodedPart, Params, PartInfo, Rules, Slot, Totals, codec};
use alloy_primitives::B256;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{collections::BTreeMap, sync::Arc};

pub type RecordHash = B256;

/// How far back the BLOCKHASH opcode sees.
pub const BLOCK_HASH_WINDOW: usize = 256;

/// What is fixed when a slot opens, and so all that execution can know of its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotEnv {
    pub slot: Slot,
    /// Never older than the parent's.
    pub rules: Rules,
    pub branch: Branch,
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    pub parent: RecordHash,
    /// The [seeds](Self::seed) of up to [`BLOCK_HASH_WINDOW`] earlier slots, oldest first.
    pub ancestors: Arc<[B256]>,
}

impl Serialize for SlotEnv {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { slot, rules, branch, timestamp, parent, ancestors } = self;
        (rules.pack(*slot), branch, timestamp, parent, ancestors).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SlotEnv {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (packed, branch, timestamp, parent, ancestors) = Deserialize::deserialize(deserializer)?;
        let (rules, slot) = Rules::unpack(packed);
        Ok(Self { slot, rules, branch, timestamp, parent, ancestors })
    }
}

impl SlotEnv {
    /// The same slot under `rules`, unless it has newer ones.
    pub fn upgraded(self, rules: Rules) -> Self {
        Self { rules: self.rules.max(rules), ..self }
    }

    /// Stands for this slot on this branch. Also every block's `prevrandao`.
    pub fn seed(&self) -> B256 {
        codec::digest("slot", &(self.slot, self.branch, self.parent))
    }

    pub fn block_hash(&self, chain: Chain) -> B256 {
        block_hash(chain, self.slot, self.seed())
    }

    /// The hash of an earlier block, or zero outside the window.
    pub fn ancestor_hash(&self, chain: Chain, slot: Slot) -> B256 {
        let age = self.slot.checked_sub(slot).and_then(|age| usize::try_from(age).ok());
        let seed = age.and_then(|age| self.ancestors.get(self.ancestors.len().checked_sub(age)?));
        seed.map_or(B256::ZERO, |seed| block_hash(chain, slot, *seed))
    }
}

/// A block's hash ends in its slot number, so finding a block by hash needs no index.
pub fn block_hash(chain: Chain, slot: Slot, seed: B256) -> B256 {
    let mut hash = codec::digest("block", &(chain.id(), seed));
    hash[26..].copy_from_slice(&slot.to_be_bytes()[2..]);
    hash
}

/// The only slot in which a block with this hash can be.
pub fn slot_of_block_hash(hash: &B256) -> Slot {
    hash[26..].iter().fold(0, |slot, byte| slot << 8 | Slot::from(*byte))
}

/// A commitment to one chain's parts in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSummary {
    /// A hash chain over the parts' hashes. Zero if there are none.
    pub digest: B256,
    pub bytes: u64,
    pub totals: Totals,
}

impl BlockSummary {
    pub fn add(&mut self, part: &PartInfo) {
        self.digest = extend_digest(self.digest, part.hash);
        self.bytes += u64::from(part.bytes);
        self.totals += part.totals;
    }

    /// Whether these are the block's parts, all of them and in order.
    pub fn commits_to(&self, parts: &[EncodedPart]) -> bool {
        parts.iter().map(EncodedPart::hash).fold(B256::ZERO, extend_digest) == self.digest
    }
}

fn extend_digest(digest: B256, part: B256) -> B256 {
    codec::hash_bytes(digest.concat_const::<32, 64>(part).as_slice())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    pub env: SlotEnv,
    pub frames: u32,
    /// One for each chain of the network, by [`Chain::index`].
    pub blocks: Vec<BlockSummary>,
}

impl RecordHeader {
    /// Slot 0. Its parent is the hash of the parameters, so networks that differ in them share no record.
    pub fn genesis(params: &Params) -> Self {
        let parent = codec::digest("params", params);
        // Timestamps never decrease, so the clock of the one machine that planned the network must not set the first.
        let (rules, timestamp) = (params.rules, if params.rules >= Rules::V2 { 0 } else { params.timestamp });
        let env = SlotEnv { slot: 0, rules, branch: 0, timestamp, parent, ancestors: [].into() };
        Self { env, frames: 0, blocks: vec![BlockSummary::default(); params.chains.into()] }
    }

    pub fn hash(&self) -> RecordHash {
        codec::digest("record", self)
    }

    pub fn slot(&self) -> Slot {
        self.env.slot
    }

    pub fn transactions(&self) -> u64 {
        self.blocks.iter().fold(0, |sum, block| sum.saturating_add(block.totals.home))
    }

    pub fn gas_used(&self) -> u64 {
        self.blocks.iter().fold(0, |sum, block| sum.saturating_add(block.totals.gas_used))
    }

    /// The slot that opens on top of this record, under the same rules.
    pub fn child(&self, branch: Branch, timestamp: u64) -> SlotEnv {
        let kept = &self.env.ancestors[self.env.ancestors.len().saturating_sub(BLOCK_HASH_WINDOW - 1)..];
        SlotEnv {
            slot: self.env.slot + 1,
            rules: self.env.rules,
            branch,
            timestamp: timestamp.max(self.env.timestamp),
            parent: self.hash(),
            ancestors: kept.iter().copied().chain([self.env.seed()]).collect(),
        }
    }
}

/// A record's header with the blocks of some or all of its chains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub header: Arc<RecordHeader>,
    /// Each chain's parts in frame order. A chain that did nothing in the slot has an empty list.
    pub blocks: BTreeMap<Chain, Vec<EncodedPart>>,
}
