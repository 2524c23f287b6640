//! The recent end of the log, as a gateway serves it: the open slot, the unfinal ones, and some final ones.
//!
//! Parts stay compressed, as the log sent them, beside an index of about 80 bytes a transaction. Nothing
//! here does I/O, and nothing is durable: a restarted gateway rebuilds it from the log.

mod cursor;
mod extracts;
mod index;
mod nonces;
mod owed;
mod revising;
mod slot;
#[cfg(test)]
mod tests;

pub use cursor::{BlockPart, Cursor, Next, Offset, Reach, Step};
pub use index::Place;
pub use nonces::OwedNonces;
pub use owed::{Inherited, competing};
pub use revising::Revising;
pub use slot::HeldSlot;

use crate::block::{Block, PlacedPart, SlotHeader, Stage};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Chain, ChainIds, ChainRoots, ChainSet, EncodedPart, ExtendError, FirstBlock, Frame, Outline,
    RecordHeader, Redo, Reorg, Slot, SlotEnv, Tip,
};
use owed::Owed;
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
    /// What was abandoned before those, for as long as anything is owed.
    inherited: Inherited,
    owed: Option<Owed>,
    unusual: revising::Unusual,
    /// What final slots may take, and what abandoned slots may.
    budget_bytes: usize,
    /// How often it has [started again](Self::restart).
    restarts: u32,
}

struct Abandoned {
    header: SlotHeader,
    held: HeldSlot,
    /// The slot that was open when this one was abandoned.
    since: Slot,
    /// The newest final slot at that time.
    finalized: Slot,
}

/// The receipts that a transaction has lost, apart from those that its entry or a stored slot counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub receipts: u16,
    pub home: Option<Chain>,
    /// The chains on which it has a revoked entry that the redo has yet to reach.
    pub revoked_on: ChainSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heights {
    pub sealed: Slot,
    pub verified: Slot,
    pub finalized: Slot,
    pub first_block: FirstBlock,
}

impl Ledger {
    pub fn new(
        base: Arc<RecordHeader>,
        open: SlotEnv,
        budget_bytes: usize,
        ids: ChainIds,
        first: FirstBlock,
    ) -> Self {
        let chains = base.blocks.len() as u8;
        Self {
            verified: base.slot(),
            finalized: base.slot(),
            base: SlotHeader::new(base, Stage::Final, ids, first),
            sealed: VecDeque::new(),
            open: HeldSlot::new(&open, chains, 0, ids, first),
            tip: Tip::open(open, chains),
            abandoned: VecDeque::new(),
            inherited: Inherited::default(),
            owed: None,
            unusual: Default::default(),
            budget_bytes,
            restarts: 0,
        }
    }

    /// Forgets everything. Reorgs may have been skipped, and what they revoked.
    pub fn restart(&mut self, base: Arc<RecordHeader>, open: SlotEnv) {
        *self = Self {
            restarts: self.restarts + 1,
            ..Self::new(base, open, self.budget_bytes, self.base.ids, self.base.first_block)
        };
    }

    /// Takes up a redo that began before this ledger did and is not finished.
    pub fn inherit(&mut self, inherited: Inherited, redo: Arc<Redo>, cursor: u64) {
        self.inherited = inherited;
        self.owe(Owed::new(&redo, cursor, self.abandoned_parts(), self.base.ids));
    }

    fn owe(&mut self, owed: Owed) {
        self.owed = Some(owed).filter(|owed| !owed.is_paid());
        if self.owed.is_none() {
            self.inherited = Inherited::default();
        }
    }

    /// Adds a committed frame, given its decoded parts, and places those in their blocks.
    pub fn extend(&mut self, frame: &Frame, parts: Vec<Outline>) -> Result<Vec<PlacedPart>, ExtendError> {
        let before = self.tip.record().blocks.clone();
        self.tip.extend(&frame.header)?;
        self.open.frames.push(self.tip.position().previous);
        self.owed.iter_mut().for_each(|owed| owed.follow(frame.header.redo_cursor));
        self.open.index.add_frame(&parts);
        if let Some(revising) = self.revising(&parts) {
            self.open.revising.insert(frame.header.position.index, revising.into());
        }
        if let Some(owed) = self.owed.take() {
            self.owe(owed);
        }
        let place = |(part, encoded): (Outline, &EncodedPart)| {
            let before = before[part.chain.index()].totals;
            self.open.add(&part, encoded, before);
            PlacedPart { block: self.open.block(part.chain), before, outline: part }
        };
        Ok(parts.into_iter().zip(&frame.body).map(place).collect())
    }

    pub fn seal(&mut self, record: Arc<RecordHeader>, next: SlotEnv) {
        let held = self.reopen(next);
        self.sealed
            .push_back((SlotHeader::new(record, Stage::Sealed, self.base.ids, self.base.first_block), held));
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
        while self.owed.is_none() {
            let crowded = bytes > self.budget_bytes || self.abandoned.len() as u64 > ABANDONED_SLOTS;
            let grace = if crowded { MIN_FINAL_SLOTS } else { ABANDONED_SLOTS };
            let Some(gone) = self.abandoned.pop_front_if(|gone| gone.since + grace < slot) else { break };
            bytes -= gone.held.bytes();
            evicted.push(gone.held);
        }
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
        self.unusual.values_mut().for_each(|past| _ = past.executed_in.take_if(|slot| *slot > fork));
        let revoked = dropped.iter().map(|(header, _)| header.record.transactions()).sum();
        self.abandoned.extend(dropped.into_iter().map(|(header, held)| Abandoned {
            header,
            held,
            since,
            finalized,
        }));
        self.owe(Owed::new(&reorg.redo, 0, self.abandoned_parts(), self.base.ids));
        revoked
    }

    fn abandoned_parts(&self) -> Vec<(Chain, EncodedPart)> {
        let mut parts = self.inherited.parts.clone();
        for chain in ChainSet::first(self.base.record.blocks.len() as u8).iter() {
            let stored = self.abandoned.iter().flat_map(|gone| gone.held.parts(chain));
            parts.extend(stored.map(|stored| (chain, stored.part)));
        }
        parts
    }

    fn reopen(&mut self, env: SlotEnv) -> HeldSlot {
        let chains = self.base.record.blocks.len() as u8;
        let next =
            HeldSlot::new(&env, chains, self.open.transactions(), self.base.ids, self.base.first_block);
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
        SlotHeader::new(
            Arc::new(self.tip.record().clone()),
            Stage::Open,
            self.base.ids,
            self.base.first_block,
        )
    }

    pub fn heights(&self) -> Heights {
        Heights {
            sealed: self.tip.env().slot - 1,
            verified: self.verified,
            finalized: self.finalized,
            first_block: self.base.first_block,
        }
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
        let (header, held) = self.slot(slot)?;
        let shown = self.slot(header.record.state_root_slot());
        let state_root = shown.and_then(|(shown, _)| Some(shown.roots_of(chain)?.after));
        Some(Block { chain, header, state_root, parts: held.parts(chain) })
    }

    /// Where the current branch executed a transaction, if in a slot that is held.
    pub fn executed(&self, hash: &TxHash) -> Option<(Place, &HeldSlot)> {
        self.newest_first().find_map(|held| Some((held.place(hash)?, held)))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &HeldSlot> {
        [&self.open].into_iter().chain(self.sealed.iter().rev().map(|(_, held)| held))
    }

    /// The slot through which the chain nodes must be asked about a transaction that no held slot executed.
    /// `None` if they cannot have it, which saves asking about each one that a reorg has just revoked.
    pub fn search_through(&self, hash: &TxHash) -> Option<Slot> {
        let stored = self.stored_through();
        let executed_later = |gone: &Abandoned| gone.finalized >= stored && gone.held.place(hash).is_some();
        (stored > 0 && !self.abandoned.iter().any(executed_later)).then_some(stored)
    }

    /// The slot through which the chain nodes must be asked for dropped transactions. Only a reorg drops any.
    pub fn drops_through(&self) -> Option<Slot> {
        (self.base.record.env.branch > 0).then(|| self.stored_through())
    }

    pub fn is_redoing(&self) -> bool {
        self.owed.is_some()
    }

    /// `None` unless it is redoing.
    pub fn owed_nonces(&self) -> Option<Arc<OwedNonces>> {
        self.owed.as_ref().map(|owed| owed.nonces.clone())
    }

    /// Whether a reorg revoked the transaction and the builder is yet to execute it again.
    pub fn awaits_redo(&self, hash: &TxHash) -> bool {
        self.is_redoing() && !self.losses(hash).revoked_on.is_empty()
    }

    pub fn losses(&self, hash: &TxHash) -> Losses {
        let abandoned = self.abandoned.iter().flat_map(|gone| gone.held.mentions(hash));
        let is_owed = |mention: &_| self.owed.as_ref().is_some_and(|owed| owed.includes(mention));
        let owed = self.inherited.mentions(hash).chain(abandoned).filter(is_owed);
        let listed = self.newest_first().flat_map(|held| held.drops(hash));
        let owed = owed.map(|mention| (mention.home, mention.chains, mention.receipts));
        let add = |sum: Losses, (home, chains, receipts)| Losses {
            receipts: sum.receipts.saturating_add(receipts),
            home: Some(home),
            revoked_on: sum.revoked_on.union(chains),
        };
        listed.map(|home| (home, ChainSet::EMPTY, 1)).chain(owed).fold(Losses::default(), add)
    }
}
