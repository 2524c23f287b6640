//! What a redo must know of a frame before anything may pass it. No I/O.

use crate::{budget::Reserve, digest};
use flotilla_protocol::{
    Batch, Chain, ChainSet, Changes, Charge, Frame, FrameHeader, Key, MAX_CHAINS, SenderEntry, SignedEntry,
    SignedPart, Slot,
};
use flotilla_view::ChainKey;
use foldhash::quality::FixedState;
use std::{hash::BuildHasher, mem::take, sync::Arc};

#[derive(Debug, PartialEq, Eq)]
pub struct Survey {
    pub(super) slot: Slot,
    /// Apart from its code, which it lists only by hash.
    pub(super) used: Reserve,
    pub(super) codes: Vec<ChainKey>,
    pub(super) parts: Vec<Part>,
}

#[derive(Debug, PartialEq, Eq)]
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
        let listed = digest::listed(frame);
        let parts = listed.iter().map(|part| (part.chain, &part.changes, part.senders.clone()));
        Self::new(parts, listed.iter().find_map(|part| part.charge)).in_frame(&frame.header)
    }

    pub(super) fn of_parts(parts: &[SignedPart]) -> Self {
        let senders = |part: &SignedPart| part.transactions.iter().map(SignedEntry::sender).collect();
        let listed = parts.iter().map(|part| (part.chain, &part.changes, senders(part)));
        Self::new(listed, parts.iter().find_map(|part| part.charge))
    }

    /// `chains` are those that have a part.
    pub(super) fn of_batch(batch: &Batch, chains: ChainSet) -> Self {
        let (mut senders, unchanged) = ([const { Vec::new() }; MAX_CHAINS as usize], Changes::default());
        for transaction in batch.transactions.iter().map(|included| &included.transaction) {
            senders[transaction.home.index()].push((transaction.signer, Some(transaction.nonce()), false));
        }
        let part = |chain: Chain| {
            (chain, batch.changes.get(&chain).unwrap_or(&unchanged), take(&mut senders[chain.index()]))
        };
        // Its first transaction states the charge.
        let charge = batch.charge.filter(|_| !batch.transactions.is_empty());
        Self::new(chains.iter().map(part), charge)
    }

    /// The slot of these frames, and their weight.
    pub(super) fn weigh(frames: &[Arc<Self>]) -> (Slot, u64) {
        (frames.first().map_or(0, |frame| frame.slot), frames.iter().map(|frame| frame.used.weight).sum())
    }

    /// Adds what the header says, which no survey is complete without.
    pub(super) fn in_frame(self, header: &FrameHeader) -> Self {
        let bytes = || header.parts.iter().map(|part| u64::from(part.bytes));
        let (block_bytes, slot_bytes) = (bytes().max().unwrap_or(0), bytes().sum());
        let used = Reserve { gas: header.gas_used(), block_bytes, slot_bytes, ..self.used };
        Self { slot: header.position.slot, used, ..self }
    }

    fn new<'a>(
        listed: impl Iterator<Item = (Chain, &'a Changes, Vec<SenderEntry>)>,
        charge: Option<Charge>,
    ) -> Self {
        let mut used = Reserve::default();
        let (mut codes, mut parts) = (Vec::new(), Vec::new());
        for (chain, changes, senders) in listed {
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
                senders,
            });
        }
        let charge = charge.unwrap_or_default();
        (used.weight, used.listings) = (charge.weight.into(), used.keys.max(charge.listings.into()));
        Self { slot: 0, used, codes, parts }
    }
}
