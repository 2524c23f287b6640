//! Learns which entries of a contract's callers other transactions will soon read.
//!
//! A taker pays whoever made the best offer, and a keeper fills whichever orders are queued. The contract's busy state
//! picks that party, so a fetch for the transaction that misses its entry is often of no use by its next turn. But the
//! party has just sent a transaction of its own. So scouts name that entry for everybody who makes the same call.

use crate::{
    LeftOut,
    parallel::{Contract, target},
    read_ahead::{Entries, FEW_KEYS},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256};
use flotilla_machine::{Hashes, MappingEntry};
use flotilla_protocol::{Chain, Key, Transaction};
use foldhash::{HashMap, HashSet};
use std::sync::Arc;

/// A column is named once so many of a target's sampled callers have been missed in it, and one in at most the second figure.
const EVIDENCE: (usize, usize) = (8, 200);
/// So many transactions are sampled from the first miss on, and the count starts again after so many calls.
const SAMPLE: usize = 4096;
const CALLS: usize = 256;
/// How many of a call's first arguments may be an index.
const ARGUMENTS: usize = 8;

/// A function's selector, and the place of one of its arguments.
type Argument = ([u8; 4], usize);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Indexes {
    Owner,
    /// As in `positions[owner][market]`.
    OwnerFirst(Argument),
    /// As in `balances[token][owner]`.
    OwnerLast(Argument),
}

/// One field of the entries of a mapping by address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Column {
    contract: Contract,
    mapping: U256,
    indexes: Indexes,
    field: u8,
}

impl Column {
    /// That of the transaction's signer, unless it calls another function.
    pub fn key(&self, transaction: &Transaction, hashes: &mut Hashes) -> Option<(Chain, Key)> {
        let (owner, input) = (transaction.signer.into_word().into(), transaction.envelope.input());
        let given = |(selector, at): Argument| input.starts_with(&selector).then(|| argument(input, at));
        let indexes: &[U256] = match self.indexes {
            Indexes::Owner => &[owner],
            Indexes::OwnerFirst(other) => &[owner, given(other)?],
            Indexes::OwnerLast(other) => &[given(other)?, owner],
        };
        let entry = indexes.iter().fold(self.mapping, |mapping, index| hashes.of_pair(index, &mapping).hash);
        Some((self.contract.0, Key::Storage(self.contract.1, entry.wrapping_add(U256::from(self.field)))))
    }
}

fn argument(input: &[u8], at: usize) -> U256 {
    input
        .get(4 + 32 * at..)
        .and_then(<[u8]>::first_chunk::<32>)
        .map_or(U256::ZERO, |word| U256::from_be_bytes(*word))
}

/// What is kept of a sampled transaction.
struct Sampled {
    target: Contract,
    selector: Option<[u8; 4]>,
    /// The low bits of each.
    arguments: [u64; ARGUMENTS],
}

impl Sampled {
    fn of(transaction: &Transaction) -> Self {
        let input = transaction.envelope.input();
        let arguments = std::array::from_fn(|at| argument(input, at).wrapping_to());
        Self { target: target(transaction), selector: input.first_chunk().copied(), arguments }
    }

    fn arguments_like(&self, index: U256) -> impl Iterator<Item = Argument> {
        let places = (0..ARGUMENTS).filter(move |at| self.arguments[*at] == index.wrapping_to::<u64>());
        places.filter_map(|at| Some((self.selector?, at)))
    }
}

#[derive(Default)]
pub struct Counterparties {
    /// By signer.
    sample: HashMap<Address, Sampled>,
    sampled: HashMap<Contract, usize>,
    counted: HashSet<(Chain, Key)>,
    missed: HashMap<(Contract, Column), usize>,
    /// Each with [`Indexes::Owner`], and its function. An argument that only happens to equal the index is outrun by the true one.
    proved: HashSet<(Contract, Option<[u8; 4]>, Column)>,
    calls: usize,
}

impl Counterparties {
    /// Gives the columns that scouts are to name from now on, with the targets to name them for.
    pub fn after_call(
        &mut self,
        offer: &[Arc<Transaction>],
        left_out: &[(usize, LeftOut)],
        entries: &Entries,
    ) -> Vec<(Contract, Column)> {
        self.calls += 1;
        if self.calls > CALLS {
            *self = Self::default();
        }
        let mut misses = Vec::new();
        for (index, why) in left_out.iter().take_while(|_| self.counted.len() < SAMPLE) {
            let LeftOut::Missing(keys) = why else { continue };
            // Each takes a search of the transaction's input.
            misses.extend(
                keys.iter().take(FEW_KEYS).filter_map(|key| Miss::new(&offer[*index], *key, entries)),
            );
        }
        if misses.is_empty() {
            return Vec::new();
        }
        for transaction in offer.iter().take(SAMPLE - self.sampled.values().sum::<usize>()) {
            *self.sampled.entry(target(transaction)).or_default() += 1;
            self.sample.entry(transaction.signer).or_insert_with(|| Sampled::of(transaction));
        }
        misses.iter().filter_map(|miss| self.count(miss)).collect()
    }

    /// Gives the column that it proves, if it does.
    fn count(&mut self, miss: &Miss) -> Option<(Contract, Column)> {
        let call = self.sample.get(&miss.party).filter(|_| self.counted.insert(miss.key))?;
        let is_proved = |column: &Column| {
            let missed = self.missed.entry((call.target, *column)).or_default();
            *missed += 1;
            *missed >= EVIDENCE.0.max(self.sampled[&call.target] / EVIDENCE.1)
                && self.proved.insert((
                    call.target,
                    call.selector,
                    Column { indexes: Indexes::Owner, ..*column },
                ))
        };
        Some((call.target, miss.columns(call).into_iter().find(is_proved)?))
    }
}

/// A missed entry whose owner only the state can have named to the transaction.
struct Miss {
    key: (Chain, Key),
    contract: Contract,
    party: Address,
    entry: MappingEntry,
    /// The entry that its mapping is, if that is nested.
    outer: Option<MappingEntry>,
}

impl Miss {
    fn new(transaction: &Transaction, key: (Chain, Key), entries: &Entries) -> Option<Self> {
        let ((chain, Key::Storage(address, _)), entry) = (key, *entries.get(&key)?) else { return None };
        let outer = entries.get(&(chain, Key::Storage(address, entry.mapping)));
        let outer = outer.copied().filter(|outer| outer.field == 0);
        let as_party = |MappingEntry { index, .. }| {
            let owner = Address::from_word(index.into());
            let is_named = || {
                owner == transaction.signer
                    || transaction.envelope.input().windows(20).any(|bytes| *bytes == owner[..])
            };
            ((65..=160).contains(&index.bit_len()) && !is_named()).then_some(owner)
        };
        let party = as_party(entry).or_else(|| as_party(outer?))?;
        Some(Self { key, contract: (chain, address), party, entry, outer })
    }

    /// Those that would have named it for this call of the party's.
    fn columns(&self, call: &Sampled) -> Vec<Column> {
        let Self { contract, party, entry, outer, .. } = *self;
        let column = |mapping, indexes| Column { contract, mapping, indexes, field: entry.field };
        let is_last = entry.index == U256::from_be_slice(&party[..]);
        let mut columns = Vec::from_iter(outer.into_iter().flat_map(|outer| {
            let others = call.arguments_like(if is_last { outer.index } else { entry.index });
            let indexes = if is_last { Indexes::OwnerLast } else { Indexes::OwnerFirst };
            others.map(move |other| column(outer.mapping, indexes(other)))
        }));
        if is_last && columns.is_empty() {
            columns.push(column(entry.mapping, Indexes::Owner));
        }
        columns
    }
}
