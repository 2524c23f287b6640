//! What a redo must know of a frame before anything may pass it. No I/O.

use crate::{budget::Reserve, digest};
use alloy_primitives::map::B256Map;
use flotilla_protocol::{Chain, Frame, FrameHash, Key, ListedPart, SenderEntry, Slot};
use flotilla_view::ChainKey;
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use std::{hash::BuildHasher, sync::Arc};

pub struct Survey {
    pub(super) slot: Slot,
    /// Apart from its code, which it lists only by hash.
    pub(super) used: Reserve,
    pub(super) codes: Vec<ChainKey>,
    pub(super) parts: Vec<Part>,
}

pub(super) struct Part {
    pub chain: Chain,
    /// By [`fingerprint`].
    pub reads: Vec<u64>,
    pub writes: Vec<u64>,
    pub senders: Vec<SenderEntry>,
}

/// A collision only makes a new transaction wait.
pub(super) fn fingerprint(key: &ChainKey) -> u64 {
    FixedState::default().hash_one(key)
}

impl Survey {
    pub fn of(frame: &Frame) -> Self {
        Self::new(frame, &digest::listed(frame))
    }

    /// The slot of these frames, and their weight.
    pub(super) fn weigh(frames: &[Arc<Self>]) -> (Slot, u64) {
        (frames.first().map_or(0, |frame| frame.slot), frames.iter().map(|frame| frame.used.weight).sum())
    }

    fn new(Frame { header, .. }: &Frame, listed: &[ListedPart]) -> Self {
        let bytes = || header.parts.iter().map(|part| u64::from(part.bytes));
        let (block_bytes, slot_bytes) = (bytes().max().unwrap_or(0), bytes().sum());
        let mut used = Reserve { gas: header.gas_used(), block_bytes, slot_bytes, ..Reserve::default() };
        let (mut codes, mut parts) = (Vec::new(), Vec::new());
        for &ListedPart { chain, ref changes, ref senders, .. } in listed {
            let (is_code, print) =
                (|key: &&Key| matches!(key, Key::Code(_)), |key: &Key| fingerprint(&(chain, *key)));
            used.keys += (changes.reads.len() + changes.writes.len()) as u64;
            codes.extend(changes.keys().filter(is_code).map(|key| (chain, *key)));
            let written = changes.writes.iter().map(|(key, _)| key);
            parts.push(Part {
                chain,
                // Code is kept under its hash, so writing it changes nothing that another transaction reads.
                reads: changes.reads.iter().chain(written.clone().filter(is_code)).map(print).collect(),
                writes: written.filter(|key| !is_code(key)).map(print).collect(),
                senders: senders.clone(),
            });
        }
        let charge = listed.iter().find_map(|part| part.charge).unwrap_or_default();
        (used.weight, used.listings) = (charge.weight.into(), used.keys.max(charge.listings.into()));
        Self { slot: header.position.slot, used, codes, parts }
    }
}

/// Those of the unfinal frames that this builder has followed as a standby, so that a takeover need read none. Clones
/// share them.
#[derive(Clone, Default)]
pub struct Surveys(Arc<Mutex<B256Map<Arc<Survey>>>>);

impl Surveys {
    pub fn keep(&self, frame: &Frame, listed: &[ListedPart]) {
        let (hash, survey) = (frame.header.hash(), Survey::new(frame, listed).into());
        self.0.lock().insert(hash, survey);
    }

    pub fn get(&self, hash: &FrameHash) -> Option<Arc<Survey>> {
        self.0.lock().get(hash).cloned()
    }

    pub fn forget_through(&self, slot: Slot) {
        self.0.lock().retain(|_, survey| survey.slot > slot);
    }
}
