//! Which keys each transaction of a batch used. After a reorg, that shows whose results cannot have changed.
//!
//! A tape may list too much, and list a key twice. It never leaves out a read or a write, apart from reads of code,
//! which its hash fixes for good.

use crate::{LeftOut, mark::Mark};
use alloy_primitives::U256;
use flotilla_machine::{Access, RandomReaders};
use flotilla_protocol::{Batch, Chain, Key};
use std::ops::Range;

/// Stands for one key of one chain, in this process only. Any two keys have the same with a chance of 2⁻⁶².
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    Read,
    /// It may have read the key too.
    Write,
    /// It paid its tip into this account.
    Credit,
}

const USE_BITS: u64 = 3;

/// Transactions are numbered by their ranks in the batch.
#[derive(Clone, Debug, Default)]
pub struct Tape {
    /// Fingerprints, each with a [`Use`] in its lowest bits.
    uses: Vec<u64>,
    /// Each transaction's places in `uses`. While a call runs, these and `tips` go by places in the offer.
    spans: Vec<Range<u32>>,
    /// It ends with the last that is not zero.
    tips: Vec<U256>,
    turn: usize,
    /// Those that read the slot's randomness or a block's hash, ascending.
    pub random: Vec<u32>,
    /// The code that the whole batch read.
    pub codes: Vec<Fingerprint>,
}

impl Fingerprint {
    #[inline]
    pub fn new(chain: Chain, key: &Key) -> Self {
        Mark::new(chain, key).into()
    }
}

impl From<Mark> for Fingerprint {
    #[inline]
    fn from(mark: Mark) -> Self {
        Self(mark.short() & !USE_BITS)
    }
}

impl Tape {
    pub fn with_capacity(uses: usize) -> Self {
        Self { uses: Vec::with_capacity(uses), ..Self::default() }
    }

    pub fn transactions(&self) -> usize {
        self.spans.len()
    }

    pub fn uses(&self, rank: usize) -> impl Iterator<Item = (Fingerprint, Use)> {
        const USES: [Use; 4] = [Use::Read, Use::Write, Use::Credit, Use::Write];
        self.noted(rank)
            .iter()
            .map(|noted| (Fingerprint(noted & !USE_BITS), USES[(noted & USE_BITS) as usize]))
    }

    pub fn tip(&self, rank: usize) -> U256 {
        self.tips.get(rank).copied().unwrap_or_default()
    }

    /// Appends one of another tape's transactions.
    pub fn push_from(&mut self, other: &Self, rank: usize) {
        let own = self.transactions();
        self.begin(own);
        self.uses.extend_from_slice(other.noted(rank));
        self.note_tip(other.tip(rank));
        self.random.extend(other.random.binary_search(&(rank as u32)).ok().map(|_| own as u32));
        self.end_turn();
    }

    fn noted(&self, rank: usize) -> &[u64] {
        let Range { start, end } = self.spans[rank];
        &self.uses[start as usize..end as usize]
    }

    /// What is noted from now on belongs to the transaction with this place in the offer. Only its last turn counts.
    #[inline]
    pub(crate) fn begin(&mut self, index: usize) {
        self.end_turn();
        self.spans.resize(self.spans.len().max(index + 1), 0..0);
        (self.turn, self.spans[index].start) = (index, self.uses.len() as u32);
    }

    #[inline]
    fn end_turn(&mut self) {
        if let Some(span) = self.spans.get_mut(self.turn) {
            span.end = self.uses.len() as u32;
        }
    }

    #[inline]
    pub(crate) fn note(&mut self, key: impl Into<Fingerprint>, how: Use) {
        self.uses.push(key.into().0 | how as u64);
    }

    pub(crate) fn note_tip(&mut self, amount: U256) {
        if !amount.is_zero() {
            self.tips.resize(self.tips.len().max(self.turn + 1), U256::ZERO);
            self.tips[self.turn] = amount;
        }
    }

    pub(crate) fn note_access(&mut self, Access { touches, tip }: &Access) {
        for touch in touches {
            let how = if touch.after.is_some() { Use::Write } else { Use::Read };
            self.note(Fingerprint::new(touch.chain, &touch.key), how);
        }
        if let Some(tip) = tip {
            self.note(Fingerprint::new(tip.chain, &tip.key()), Use::Credit);
            self.note_tip(tip.amount);
        }
    }

    /// Ends a call. Without `readers`, any transaction may have read randomness.
    pub(crate) fn finish(
        &mut self,
        batch: &Batch,
        left_out: &[(usize, LeftOut)],
        readers: Option<&RandomReaders>,
    ) {
        self.end_turn();
        remove(&mut self.spans, left_out);
        remove(&mut self.tips, left_out);
        assert_eq!(self.transactions(), batch.transactions.len(), "each has had a turn");
        if readers.is_none_or(|readers| !readers.is_empty()) {
            let ranked = (0..).zip(&batch.transactions);
            let random =
                ranked.filter(|(_, it)| readers.is_none_or(|all| all.may_contain(&it.transaction.hash)));
            self.random.extend(random.map(|(rank, _)| rank));
        }
        self.note_codes(batch);
    }

    pub fn note_codes(&mut self, batch: &Batch) {
        for (chain, changes) in &batch.changes {
            // Code sorts last.
            let codes = changes.reads.iter().rev().take_while(|key| matches!(key, Key::Code(_)));
            self.codes.extend(codes.map(|key| Fingerprint::new(*chain, key)));
        }
    }
}

fn remove<T>(by_index: &mut Vec<T>, left_out: &[(usize, LeftOut)]) {
    let (mut indexes, mut left_out) = (0.., left_out.iter().map(|(index, _)| *index).peekable());
    by_index.retain(|_| indexes.next().is_some_and(|index| left_out.next_if_eq(&index).is_none()));
}
