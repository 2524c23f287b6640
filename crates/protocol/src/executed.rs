//! Results of execution, before they are grouped by chain.

use crate::{
    Call, Chain, ChainSet, Changes, EncodedPart, Entry, EntryKind, Log, MAX_CHAINS, Part, PartInfo,
    Transaction, TxContext,
    packing::{EntryView, HomeView, pack},
};
use alloy_primitives::{Bytes, TxHash};
use std::{collections::BTreeMap, sync::Arc};

/// Everything that one transaction did, apart from its effect on state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    pub context: TxContext,
    pub gas_used: u64,
    /// Return or revert data.
    pub output: Bytes,
    /// Each chain's logs are in the order emitted.
    pub logs: Vec<(Chain, Log)>,
    /// In the order entered.
    pub journal: Vec<Call>,
}

impl Executed {
    /// The home chain and every chain that a call entered.
    pub fn touched(&self) -> ChainSet {
        self.journal.iter().map(|call| call.to_chain).chain([self.context.home]).collect()
    }
}

/// The transactions of one frame, in order, and their net effect on each chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub transactions: Vec<Included>,
    pub changes: BTreeMap<Chain, Changes>,
    /// Revoked transactions that are no longer valid, with their home chains.
    pub dropped: Vec<(Chain, TxHash)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Included {
    pub transaction: Arc<Transaction>,
    pub executed: Executed,
    /// How many of its receipts reorgs have revoked.
    pub revisions: u16,
}

impl Batch {
    /// Groups the batch by chain, in ascending order, as frame number `frame` of its slot.
    pub fn into_parts(self, frame: u32) -> Vec<Part> {
        let mut parts = BTreeMap::new();
        let mut counts = [0; MAX_CHAINS as usize];
        for included in &self.transactions {
            included.executed.touched().iter().for_each(|chain| counts[chain.index()] += 1);
        }
        let empty = |chain: &Chain| Part {
            entries: Vec::with_capacity(counts[chain.index()]),
            ..Part::new(*chain, frame)
        };
        for (rank, included) in (0..).zip(self.transactions) {
            for (chain, entry) in included.into_entries(rank) {
                parts.entry(chain).or_insert_with_key(empty).entries.push(entry);
            }
        }
        for (chain, changes) in self.changes.into_iter().filter(|(_, changes)| !changes.is_empty()) {
            parts.entry(chain).or_insert_with_key(empty).changes = changes;
        }
        for (chain, hash) in self.dropped {
            parts.entry(chain).or_insert_with_key(empty).dropped.push(hash);
        }
        parts.into_values().collect()
    }
}

/// One chain's part of a [`Batch`], which can be encoded without being built.
#[derive(Clone)]
pub struct PartView<'a> {
    batch: &'a Batch,
    chain: Chain,
    ranks: Vec<u32>,
    dropped: Vec<TxHash>,
}

impl Batch {
    /// One for each part that [`Self::into_parts`] would give.
    pub fn part_views(&self) -> Vec<PartView<'_>> {
        let view = |chain| PartView { batch: self, chain, ranks: Vec::new(), dropped: Vec::new() };
        let mut views: Vec<_> = ChainSet::first(MAX_CHAINS).iter().map(view).collect();
        for (rank, included) in (0..).zip(&self.transactions) {
            included.executed.touched().iter().for_each(|chain| views[chain.index()].ranks.push(rank));
        }
        self.dropped.iter().for_each(|(chain, hash)| views[chain.index()].dropped.push(*hash));
        let is_changed = |chain| self.changes.get(&chain).is_some_and(|changes| !changes.is_empty());
        views.retain(|view| !view.ranks.is_empty() || !view.dropped.is_empty() || is_changed(view.chain));
        views
    }
}

impl PartView<'_> {
    pub fn entries(&self) -> usize {
        self.ranks.len()
    }

    /// Gives exactly what [`Part::encode`] would.
    pub fn encode(&self, frame: u32) -> (PartInfo, EncodedPart) {
        let chain = self.chain;
        let entries = self.ranks.iter().map(|&rank| {
            let Included { transaction, executed, revisions } = &self.batch.transactions[rank as usize];
            let Executed { context, gas_used, output, logs, journal } = executed;
            let home =
                || HomeView { raw: &transaction.raw, gas_used: *gas_used, output, revisions: *revisions };
            let calls = journal.iter().filter(move |call| call.from_chain == chain || call.to_chain == chain);
            EntryView {
                rank,
                context,
                home: (chain == context.home).then(home),
                logs: logs.iter().filter(move |(on, _)| *on == chain).map(|(_, log)| log),
                calls: calls.map(move |call| (call, (call.to_chain == chain).then_some(&call.effects))),
            }
        });
        let unchanged = Changes::default();
        let changes = self.batch.changes.get(&chain).unwrap_or(&unchanged);
        EncodedPart::new(chain, pack((chain, frame), changes, entries, &self.dropped))
    }
}

impl Included {
    /// The transaction's entry on each chain that it touched.
    pub fn into_entries(self, rank: u32) -> impl Iterator<Item = (Chain, Entry)> {
        let touched = self.executed.touched();
        let Executed { context, gas_used, mut output, mut logs, journal } = self.executed;
        touched.iter().map(move |chain| {
            let kind = if chain == context.home {
                let (raw, output) = (self.transaction.raw.clone(), std::mem::take(&mut output));
                EntryKind::Home { raw, gas_used, output, revisions: self.revisions }
            } else {
                EntryKind::Guest
            };
            let logs = if logs.iter().all(|(on, _)| *on == chain) {
                // This reuses the list's memory.
                std::mem::take(&mut logs).into_iter().map(|(_, log)| log).collect()
            } else {
                logs.extract_if(.., |(on, _)| *on == chain).map(|(_, log)| log).collect()
            };
            let calls = journal.iter().filter_map(|call| call.seen_from(chain)).collect();
            (chain, Entry { rank, context, kind, logs, calls })
        })
    }
}
