//! The recent end of the log, as a gateway serves it: the open slot, the unfinal ones, and some final ones.
//!
//! Parts stay compressed, as the log sent them, beside an index of about 70 bytes a transaction. Nothing
//! here does I/O, and nothing is durable: a restarted gateway rebuilds it from the log.

mod inherited;
mod slot;
#[cfg(test)]
mod tests;

pub use inherited::Inherited;
pub use slot::{HeldSlot, Place};

use crate::block::{Block, PlacedPart, SlotHeader, Stage};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Chain, ChainRoots, EncodedPart, ExtendError, Frame, Outline, RecordHash, RecordHeader, Reorg, Slot,
    SlotEnv, Tip,
};
use std::{collections::VecDeque, sync::Arc};

/// Final slots that stay whatever their size, so that chain nodes have time to store them.
const MIN_FINAL_SLOTS: u64 = 2;
/// Final slots that stay if they fit the budget. Every send looks in each held slot's index.
const MAX_FINAL_SLOTS: u64 = 16;
/// How many slots an abandoned one is remembered for, and how many are remembered at once.
const ABANDONED_SLOTS: u64 = 128;

pub struct Ledger {
    /// The newest record whose transactions are not held. It is final.
    base: SlotHeader,
    /// The sealed slots after `base`.
    sealed: VecDeque<(SlotHeader, HeldSlot)>,
    open: HeldSlot,
    tip: Tip,
    verified: Slot,
    finalized: Slot,
    /// Oldest first.
    abandoned: VecDeque<Abandoned>,
    /// What was abandoned before those, and the slot that was open when the gateway learned of it.
    inherited: Option<(Inherited, Slot)>,
    /// How many transactions the newest reorg left to redo, until that is finished.
    redo: Option<u64>,
    /// What final slots may take, and what abandoned slots may.
    budget_bytes: usize,
}

struct Abandoned {
    header: SlotHeader,
    held: HeldSlot,
    /// The slot that was open when this one was abandoned.
    since: Slot,
    /// The newest final slot at that time.
    finalized: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heights {
    pub sealed: Slot,
    pub verified: Slot,
    pub finalized: Slot,
}

impl Ledger {
    pub fn new(base: Arc<RecordHeader>, open: SlotEnv, budget_bytes: usize) -> Self {
        let chains = base.blocks.len() as u8;
        Self {
            verified: base.slot(),
            finalized: base.slot(),
            base: SlotHeader::new(base, Stage::Final),
            sealed: VecDeque::new(),
            open: HeldSlot::new(&open, chains, 0),
            tip: Tip::open(open, chains),
            abandoned: VecDeque::new(),
            inherited: None,
            redo: None,
            budget_bytes,
        }
    }

    /// Takes up a redo of `transactions` that began before this ledger did and is not finished.
    pub fn inherit(&mut self, inherited: Inherited, transactions: u64) {
        self.inherited = Some((inherited, self.tip.env().slot));
        self.redo = Some(transactions);
    }

    /// Adds a committed frame, given its decoded parts, and places those in their blocks.
    pub fn extend(&mut self, frame: &Frame, parts: Vec<Outline>) -> Result<Vec<PlacedPart>, ExtendError> {
        let before = self.tip.record().blocks.clone();
        self.tip.extend(&frame.header)?;
        self.redo.take_if(|count| frame.header.redo_cursor >= *count);
        let place = |(part, encoded): (Outline, &EncodedPart)| {
            let before = before[part.chain.index()].totals;
            let revisions_of = |hash: &TxHash| {
                revoked(&self.inherited, &self.abandoned, hash).map_or(1, |place| place.revisions)
            };
            self.open.add(&part, encoded, before, revisions_of);
            PlacedPart { block: self.open.block(part.chain), before, outline: part }
        };
        Ok(parts.into_iter().zip(&frame.body).map(place).collect())
    }

    pub fn seal(&mut self, record: Arc<RecordHeader>, next: SlotEnv) {
        let held = self.reopen(next);
        self.sealed.push_back((SlotHeader::new(record, Stage::Sealed), held));
    }

    pub fn verify(&mut self, slot: Slot, roots: Arc<[ChainRoots]>) {
        self.verified = self.verified.max(slot);
        self.promote(slot, Stage::Verified);
        if let Some(index) = self.index_of(slot) {
            self.sealed[index].0.roots = Some(roots);
        }
    }

    /// Returns the slots that no longer need holding, so that the caller can free them outside its lock.
    pub fn finalize(&mut self, slot: Slot) -> Vec<HeldSlot> {
        self.finalized = self.finalized.max(slot);
        self.promote(slot, Stage::Final);
        let mut evicted = Vec::new();
        let is_final = |(header, _): &&(SlotHeader, HeldSlot)| header.stage == Stage::Final;
        let mut bytes: usize = self.sealed.iter().filter(is_final).map(|(_, held)| held.bytes()).sum();
        loop {
            let kept = self.finalized - self.base.slot();
            let fits = kept <= MIN_FINAL_SLOTS || (kept <= MAX_FINAL_SLOTS && bytes <= self.budget_bytes);
            let Some((header, held)) = self.sealed.pop_front_if(|_| !fits) else { break };
            bytes -= held.bytes();
            self.base = header;
            evicted.push(held);
        }
        // An abandoned slot stays at least until the redo of its transactions has had time to be final.
        let mut bytes: usize = self.abandoned.iter().map(|gone| gone.held.bytes()).sum();
        loop {
            let crowded = bytes > self.budget_bytes || self.abandoned.len() as u64 > ABANDONED_SLOTS;
            let grace = if crowded { MIN_FINAL_SLOTS } else { ABANDONED_SLOTS };
            let Some(gone) = self.abandoned.pop_front_if(|gone| gone.since + grace < slot) else { break };
            bytes -= gone.held.bytes();
            evicted.push(gone.held);
        }
        self.inherited.take_if(|(_, since)| self.redo.is_none() && *since + ABANDONED_SLOTS < slot);
        evicted
    }

    /// Abandons the open slot and the records after the fork. Returns how many receipts that revokes.
    pub fn reorg(&mut self, reorg: &Reorg) -> u64 {
        let (fork, open) = (reorg.fork.slot(), self.open_header());
        let (since, finalized) = (open.slot(), self.finalized);
        let kept = (fork.saturating_sub(self.base.slot()) as usize).min(self.sealed.len());
        let mut dropped = self.sealed.split_off(kept);
        dropped.push_back((open, self.reopen(reorg.open.clone())));
        self.verified = self.verified.min(fork);
        self.redo = Some(reorg.redo.transactions());
        let revoked = dropped.iter().map(|(header, _)| header.record.transactions()).sum();
        self.abandoned.extend(dropped.into_iter().map(|(header, held)| Abandoned {
            header,
            held,
            since,
            finalized,
        }));
        revoked
    }

    fn reopen(&mut self, env: SlotEnv) -> HeldSlot {
        let chains = self.base.record.blocks.len() as u8;
        let next = HeldSlot::new(&env, chains, self.open.transactions());
        self.tip = Tip::open(env, chains);
        std::mem::replace(&mut self.open, next)
    }

    fn promote(&mut self, through: Slot, stage: Stage) {
        for (header, _) in self.sealed.iter_mut().take_while(|(header, _)| header.slot() <= through) {
            header.stage = header.stage.max(stage);
        }
    }

    fn index_of(&self, slot: Slot) -> Option<usize> {
        let index = usize::try_from(slot.checked_sub(self.base.slot() + 1)?).ok()?;
        (index < self.sealed.len()).then_some(index)
    }

    fn open_header(&self) -> SlotHeader {
        SlotHeader::new(Arc::new(self.tip.record().clone()), Stage::Open)
    }

    pub fn heights(&self) -> Heights {
        Heights { sealed: self.tip.env().slot - 1, verified: self.verified, finalized: self.finalized }
    }

    pub fn open_env(&self) -> &SlotEnv {
        self.tip.env()
    }

    /// Slots up to this one are final, and only the log and the chain nodes have them.
    pub fn stored_through(&self) -> Slot {
        self.base.slot()
    }

    /// A slot after [`Self::stored_through`], the open one included.
    pub fn slot(&self, slot: Slot) -> Option<(SlotHeader, &HeldSlot)> {
        if slot == self.tip.env().slot {
            return Some((self.open_header(), &self.open));
        }
        let (header, held) = &self.sealed[self.index_of(slot)?];
        Some((header.clone(), held))
    }

    pub fn block(&self, chain: Chain, slot: Slot) -> Option<Block> {
        self.slot(slot).map(|(header, held)| Block { chain, header, parts: held.parts(chain) })
    }

    /// One chain's block in a record that a reorg dropped.
    pub fn abandoned_block(&self, record: &RecordHash, chain: Chain) -> Option<Block> {
        let gone = self.abandoned.iter().find(|gone| gone.header.hash == *record)?;
        Some(Block { chain, header: gone.header.clone(), parts: gone.held.parts(chain) })
    }

    /// Where the current branch executed a transaction, if in a slot that is held.
    pub fn executed(&self, hash: &TxHash) -> Option<(Place, &HeldSlot)> {
        self.places(hash).find(|(place, _)| !place.dropped)
    }

    /// Where the current branch lists a transaction as dropped. It may have executed all the same, before
    /// that as a competing transaction or afterwards by being sent again.
    pub fn dropped(&self, hash: &TxHash) -> Option<Place> {
        self.places(hash).map(|(place, _)| place).find(|place| place.dropped)
    }

    fn places(&self, hash: &TxHash) -> impl Iterator<Item = (Place, &HeldSlot)> {
        let newest_first = [&self.open].into_iter().chain(self.sealed.iter().rev().map(|(_, held)| held));
        let hash = *hash;
        newest_first.filter_map(move |held| Some((held.place(&hash)?, held)))
    }

    /// The slot through which the chain nodes must be asked about a transaction that no held slot executed.
    /// `None` if they cannot have it, which saves asking about each one that a reorg has just revoked.
    pub fn search_through(&self, hash: &TxHash) -> Option<Slot> {
        let stored = self.stored_through();
        let executed_later = |gone: &Abandoned| {
            gone.finalized >= stored && gone.held.place(hash).is_some_and(|place| !place.dropped)
        };
        (stored > 0 && !self.abandoned.iter().any(executed_later)).then_some(stored)
    }

    /// Whether a reorg revoked the transaction and the builder may still be about to execute it again.
    pub fn awaits_redo(&self, hash: &TxHash) -> bool {
        self.redo.is_some()
            && self.revoked(hash).is_some_and(|place| !place.dropped)
            && self.dropped(hash).is_none()
    }

    /// How many of an executed transaction's receipts were revoked, given the count in its entry.
    pub fn revisions(&self, hash: &TxHash, in_entry: u16) -> u16 {
        self.revoked(hash).map_or(0, |place| place.revisions).max(in_entry)
    }

    /// The transaction's newest outcome on an abandoned branch, with that revocation counted.
    pub fn revoked(&self, hash: &TxHash) -> Option<Place> {
        revoked(&self.inherited, &self.abandoned, hash)
    }
}

/// An entry counts only the redos that led to it, and a competing or resent transaction starts again from zero.
/// So the count is carried over from the earlier abandoned slots.
fn revoked(
    inherited: &Option<(Inherited, Slot)>,
    abandoned: &VecDeque<Abandoned>,
    hash: &TxHash,
) -> Option<Place> {
    let oldest = inherited.as_ref().and_then(|(inherited, _)| inherited.place(hash));
    abandoned.iter().filter_map(|gone| gone.held.place(hash)).fold(oldest, |earlier, place| {
        let before = earlier.map_or(0, |earlier| earlier.revisions).max(place.revisions);
        Some(Place { revisions: before.saturating_add((!place.dropped).into()), ..place })
    })
}
