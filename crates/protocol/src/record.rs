//! Records: one sealed slot, holding a block for every chain.

use crate::{Branch, Chain, EncodedPart, Params, PartInfo, Rules, Slot, Totals, block_hash, codec};
use alloy_primitives::B256;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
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
    /// The builder's random choice, so that nobody can work out this slot's seed before it opens. Zero before
    /// [`Rules::V3`], and in the first slot of a new or restored log.
    pub salt: B256,
    /// What gives the block hashes of up to [`BLOCK_HASH_WINDOW`] earlier slots, oldest first.
    pub ancestors: Arc<[B256]>,
}

impl Serialize for SlotEnv {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { slot, rules, branch, timestamp, parent, salt, ancestors } = self;
        // The salt ends the list, so that a release that lacks these rules can still decode this and name them.
        let list = Vec::from_iter(ancestors.iter().chain((*rules >= Rules::V3).then_some(salt)));
        (rules.pack(*slot), branch, timestamp, parent, list).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SlotEnv {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (packed, branch, timestamp, parent, mut list): (_, _, _, _, Vec<B256>) =
            Deserialize::deserialize(deserializer)?;
        let (rules, slot) = Rules::unpack(packed);
        let salt = if rules >= Rules::V3 {
            list.pop().ok_or_else(|| Error::missing_field("salt"))?
        } else {
            B256::ZERO
        };
        Ok(Self { slot, rules, branch, timestamp, parent, salt, ancestors: list.into() })
    }
}

impl SlotEnv {
    /// The same slot under `rules`, unless it has newer ones.
    pub fn upgraded(self, rules: Rules) -> Self {
        Self { rules: self.rules.max(rules), ..self }
    }

    /// The same slot with `salt`, if its rules have one.
    pub fn salted(self, salt: B256) -> Self {
        if self.rules >= Rules::V3 { Self { salt, ..self } } else { self }
    }

    /// Stands for this slot on this branch. Also every block's `prevrandao`.
    pub fn seed(&self) -> B256 {
        let place = (self.slot, self.branch, self.parent);
        if self.rules >= Rules::V3 {
            codec::digest("slot", &(place, self.salt))
        } else {
            codec::digest("slot", &place)
        }
    }

    /// What gives this slot's block hashes, now and once it is an ancestor under any rules.
    fn hash_source(&self) -> B256 {
        if self.rules >= Rules::V3 { block_hash::masking(self.seed()) } else { self.seed() }
    }

    pub fn block_hash(&self, chain: Chain) -> B256 {
        block_hash::of(chain, self.slot, self.hash_source())
    }

    /// The hash of an earlier block, or zero outside the window.
    pub fn ancestor_hash(&self, chain: Chain, slot: Slot) -> B256 {
        let age = self.slot.checked_sub(slot).and_then(|age| usize::try_from(age).ok());
        let source = age.and_then(|age| self.ancestors.get(self.ancestors.len().checked_sub(age)?));
        source.map_or(B256::ZERO, |source| block_hash::of(chain, slot, *source))
    }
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
        let env =
            SlotEnv { slot: 0, rules, branch: 0, timestamp, parent, salt: B256::ZERO, ancestors: [].into() };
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
            salt: B256::ZERO,
            ancestors: kept.iter().copied().chain([self.env.hash_source()]).collect(),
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
