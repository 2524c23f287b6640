//! Records: one sealed slot, holding a block for every chain.

use crate::{
    Branch, Chain, ChainSet, EncodedPart, Params, PartInfo, Rules, Settings, Slot, Totals, block_hash, codec,
};
use alloy_primitives::B256;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use std::{collections::BTreeMap, fmt, sync::Arc};

pub type RecordHash = B256;

/// How far back the BLOCKHASH opcode sees.
pub const BLOCK_HASH_WINDOW: usize = 256;

/// Set in the binary form of a slot's number if it has settings. Slots without them keep their bytes.
const HAS_SETTINGS: u64 = 1 << 47;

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
    /// What gives BLOCKHASH for up to [`BLOCK_HASH_WINDOW`] earlier slots, oldest first.
    pub ancestors: Arc<[B256]>,
    /// What gives the hashes of the parent's blocks. Before [`Rules::V4`] it is the last of `ancestors`.
    pub parent_source: B256,
    /// `None` until the operator first changes them. Never older than the parent's.
    pub settings: Option<Settings>,
}

impl Serialize for SlotEnv {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { slot, rules, branch, timestamp, parent, salt, ancestors, parent_source, settings } = self;
        // What later rules added ends the list, so that slots under earlier ones keep their bytes.
        let added = [(*rules >= Rules::V4).then_some(parent_source), (*rules >= Rules::V3).then_some(salt)];
        let words = settings.map(Settings::to_words);
        let list =
            Vec::from_iter(ancestors.iter().chain(added.into_iter().flatten()).chain(words.iter().flatten()));
        (rules.pack(slot | settings.map_or(0, |_| HAS_SETTINGS)), branch, timestamp, parent, list)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SlotEnv {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (packed, branch, timestamp, parent, mut list): (_, _, _, _, Vec<B256>) =
            Deserialize::deserialize(deserializer)?;
        let (rules, flagged) = Rules::unpack(packed);
        let slot = flagged & !HAS_SETTINGS;
        let mut pop = |field| list.pop().ok_or_else(|| Error::missing_field(field));
        let mut settings = None;
        if slot != flagged {
            let recipient = pop("settings")?;
            settings = Some(Settings::from_words([pop("settings")?, recipient]));
        }
        let salt = if rules >= Rules::V3 { pop("salt")? } else { B256::ZERO };
        let parent_source =
            if rules >= Rules::V4 { pop("parent_source")? } else { list.last().copied().unwrap_or_default() };
        Ok(Self {
            slot,
            rules,
            branch,
            timestamp,
            parent,
            salt,
            ancestors: list.into(),
            parent_source,
            settings,
        })
    }
}

impl SlotEnv {
    /// The same slot under `rules`, unless it has newer ones.
    pub fn upgraded(self, rules: Rules) -> Self {
        Self { rules: self.rules.max(rules), ..self }
    }

    /// The same slot with `settings`, unless it has newer ones.
    pub fn configured(self, settings: Option<Settings>) -> Self {
        Self { settings: self.settings.max(settings), ..self }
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

    /// What gives this slot's block hashes.
    fn hash_source(&self) -> B256 {
        if self.rules >= Rules::V3 { block_hash::masking(self.seed()) } else { self.seed() }
    }

    pub fn block_hash(&self, chain: Chain) -> B256 {
        block_hash::of(chain, self.slot, self.hash_source())
    }

    /// Zero at genesis.
    pub fn parent_block_hash(&self, chain: Chain) -> B256 {
        self.slot
            .checked_sub(1)
            .map_or(B256::ZERO, |parent| block_hash::of(chain, parent, self.parent_source))
    }

    /// An earlier block's [`RecordHeader::evm_hash`], or zero outside the window.
    pub fn ancestor_hash(&self, chain: Chain, slot: Slot) -> B256 {
        let age = self.slot.checked_sub(slot).and_then(|age| usize::try_from(age).ok());
        let source = age.and_then(|age| self.ancestors.get(self.ancestors.len().checked_sub(age)?));
        source.map_or(B256::ZERO, |source| block_hash::of(chain, slot, *source))
    }
}

/// A commitment to one chain's parts in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    pub env: SlotEnv,
    pub frames: u32,
    /// One for each chain of the network, by [`Chain::index`].
    pub blocks: Vec<BlockSummary>,
    /// The default until the seal, and before [`Rules::V4`].
    pub sealing: Sealing,
}

/// What a seal adds to the record that it closes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealing {
    /// The builder's random choice, made after the slot's last frame.
    pub salt: B256,
    /// The newest slot that the builder had seen verified.
    pub verified: Slot,
}

impl Serialize for RecordHeader {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fixed = (&self.env, self.frames, &self.blocks);
        if self.env.rules >= Rules::V4 {
            (fixed, self.sealing).serialize(serializer)
        } else {
            (fixed,).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RecordHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, HeaderFields)
    }
}

struct HeaderFields;

impl<'de> Visitor<'de> for HeaderFields {
    type Value = RecordHeader;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a record's header")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<RecordHeader, A::Error> {
        let (env, frames, blocks): (SlotEnv, _, _) =
            fields.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        let sealing = match env.rules >= Rules::V4 {
            true => fields.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?,
            false => Sealing::default(),
        };
        Ok(RecordHeader { env, frames, blocks, sealing })
    }
}

impl RecordHeader {
    /// A slot with no frames and no seal, in a network of `chains` chains.
    pub fn empty(env: SlotEnv, chains: u8) -> Self {
        Self {
            env,
            frames: 0,
            blocks: vec![BlockSummary::default(); chains.into()],
            sealing: Sealing::default(),
        }
    }

    /// Slot 0. Its parent is the hash of the parameters, so networks that differ in them share no record.
    pub fn genesis(params: &Params) -> Self {
        let parent = codec::digest("params", params);
        // Timestamps never decrease, so the clock of the one machine that planned the network must not set the first.
        let (rules, timestamp) = (params.rules, if params.rules >= Rules::V2 { 0 } else { params.timestamp });
        let env = SlotEnv {
            slot: 0,
            rules,
            branch: 0,
            timestamp,
            parent,
            salt: B256::ZERO,
            ancestors: [].into(),
            parent_source: B256::ZERO,
            settings: None,
        };
        Self::empty(env, params.chains)
    }

    pub fn hash(&self) -> RecordHash {
        codec::digest("record", self)
    }

    pub fn slot(&self) -> Slot {
        self.env.slot
    }

    /// What BLOCKHASH gives for this slot's block, under any later rules too. The record must be sealed.
    pub fn evm_hash(&self, chain: Chain) -> B256 {
        block_hash::of(chain, self.slot(), self.evm_source(self.hash()))
    }

    fn evm_source(&self, own_hash: RecordHash) -> B256 {
        if self.env.rules >= Rules::V4 { block_hash::masking(own_hash) } else { self.env.hash_source() }
    }

    /// The slot whose state roots this one's blocks show. Before [`Rules::V4`] that is itself, though it may have none yet.
    pub fn state_root_slot(&self) -> Slot {
        if self.env.rules >= Rules::V4 { self.sealing.verified } else { self.slot() }
    }

    pub fn transactions(&self) -> u64 {
        self.blocks.iter().fold(0, |sum, block| sum.saturating_add(block.totals.home))
    }

    /// The size of some chains' blocks, as stored.
    pub fn bytes(&self, chains: ChainSet) -> u64 {
        let blocks = chains.iter().filter_map(|chain| self.blocks.get(chain.index()));
        blocks.fold(0, |sum, block| sum.saturating_add(block.bytes))
    }

    pub fn gas_used(&self) -> u64 {
        self.blocks.iter().fold(0, |sum, block| sum.saturating_add(block.totals.gas_used))
    }

    /// Whether this record may come next after `parent`.
    pub fn extends(&self, parent: &Self) -> bool {
        let env = &self.env;
        let child = parent.child(env.branch.max(parent.env.branch), env.timestamp);
        *env == child.upgraded(env.rules).configured(env.settings).salted(env.salt)
            && self.sealing.verified < env.slot
    }

    /// The slot that opens on top of this record, under the same rules and settings.
    pub fn child(&self, branch: Branch, timestamp: u64) -> SlotEnv {
        let kept = &self.env.ancestors[self.env.ancestors.len().saturating_sub(BLOCK_HASH_WINDOW - 1)..];
        let parent = self.hash();
        SlotEnv {
            slot: self.env.slot + 1,
            rules: self.env.rules,
            branch,
            timestamp: timestamp.max(self.env.timestamp),
            parent,
            salt: B256::ZERO,
            ancestors: kept.iter().copied().chain([self.evm_source(parent)]).collect(),
            parent_source: self.env.hash_source(),
            settings: self.env.settings,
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
