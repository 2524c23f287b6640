//! Results from before a reorg that a redone frame takes over as they are.

use crate::{
    Chain, StoredEntries,
    packing::{Copied, StoredEntry},
};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reused {
    /// By chain index: the abandoned parts in order, each with the new rank of its frame's first transaction.
    pub parts: Arc<[Vec<(u32, StoredEntries)>]>,
    /// By new rank, whether the old result stands. The batch's own transactions take the other ranks, in order.
    pub stands: Vec<bool>,
    /// By those that stand.
    pub gas_used: u64,
}

impl Reused {
    /// The ranks of the batch's own transactions, without end.
    pub fn other_ranks(&self) -> impl Iterator<Item = u32> {
        (0..).filter(|rank| self.stands.get(*rank as usize) != Some(&true))
    }

    fn parts_of(&self, chain: Chain) -> impl Iterator<Item = &(u32, StoredEntries)> {
        self.parts.get(chain.index()).into_iter().flatten()
    }

    fn standing<'a>(
        &self,
        (first, part): &'a (u32, StoredEntries),
    ) -> impl Iterator<Item = (u32, &'a StoredEntry)> {
        let ranked = part.entries.iter().map(move |entry| (first + entry.rank, entry));
        ranked.filter(|(rank, _)| self.stands[*rank as usize])
    }

    pub(crate) fn count(&self, chain: Chain) -> usize {
        self.parts_of(chain).map(|part| self.standing(part).count()).sum()
    }

    pub(crate) fn entries(&self, chain: Chain) -> Vec<Copied<'_>> {
        self.parts_of(chain).map(|part| (&part.1, self.standing(part).collect())).collect()
    }
}
