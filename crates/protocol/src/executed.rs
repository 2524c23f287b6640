//! Results of execution, before they are grouped by chain.

use crate::{
    Call, Chain, ChainSet, Changes, Entry, EntryKind, Log, MAX_CHAINS, Part, Receipt, Transaction, TxContext,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Bytes, TxHash, map::B256Map};
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

/// A frame gives the CPU time of each transaction that took this long and used this much gas.
const LONG_RUN: Duration = Duration::from_millis(4);
pub const LONG_RUN_GAS: u64 = 100_000;

/// Everything that one transaction did, apart from its effect on state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    pub context: TxContext,
    pub gas_used: u64,
    /// Return or revert data: [what a record keeps](crate::kept_output), or all of it for an unsigned call.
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
    /// The CPU time of its long transactions, by rank. Only a redo's allowances depend on it, and nobody verifies it.
    pub long_runs: BTreeMap<u32, Duration>,
    pub charge: Option<Charge>,
}

/// What a frame took of its slot's budgets, as its builder counted. Its parts cannot show that, since a slot lists each read
/// only once. Only the room that a redo keeps depends on it, and nobody verifies it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charge {
    pub weight: u32,
    /// How many keys it read or wrote.
    pub listings: u32,
}

#[derive(Clone)]
pub struct Included {
    pub transaction: Arc<Transaction>,
    pub executed: Receipt,
    /// How many of its receipts reorgs have revoked.
    pub revisions: u16,
}

impl Batch {
    pub fn note_long_runs(&mut self, times: &B256Map<Duration>) {
        if times.is_empty() {
            return;
        }
        for (rank, Included { executed, .. }) in (0..).zip(&self.transactions) {
            let is_long = |took: &&Duration| **took >= LONG_RUN && executed.gas_used >= LONG_RUN_GAS;
            self.long_runs
                .extend(times.get(&executed.context.hash).filter(is_long).map(|took| (rank, *took)));
        }
    }

    /// Groups the batch by chain, in ascending order, as frame number `frame` of its slot. A [`Part`] has no times and no charge.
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

impl PartialEq for Included {
    fn eq(&self, other: &Self) -> bool {
        (&self.transaction, self.revisions) == (&other.transaction, other.revisions)
            && self.to_executed() == other.to_executed()
    }
}

impl Eq for Included {}

impl fmt::Debug for Included {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Included")
            .field(&self.transaction)
            .field(&self.to_executed())
            .field(&self.revisions)
            .finish()
    }
}

impl Included {
    pub fn to_executed(&self) -> Executed {
        self.executed.clone().into_executed(self.transaction.envelope.input())
    }

    /// Replaces its receipt with one that is built in full, and then changed.
    pub fn rebuild(&mut self, change: impl FnOnce(&mut Executed)) {
        let mut executed = self.to_executed();
        change(&mut executed);
        self.executed = executed.into();
    }

    /// The transaction's entry on each chain that it touched.
    pub fn into_entries(self, rank: u32) -> impl Iterator<Item = (Chain, Entry)> {
        let touched = self.executed.touched();
        let Executed { context, gas_used, mut output, mut logs, journal } =
            self.executed.into_executed(self.transaction.envelope.input());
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
