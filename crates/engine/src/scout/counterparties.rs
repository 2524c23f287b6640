//! Learns which entries of a contract's callers other transactions will soon read.
//!
//! A taker pays whoever made the best offer, and a player scores against whoever was waiting. The contract's busy state
//! picks that party, so a fetch for the transaction that misses its entry is often of no use by its next turn. But the
//! party has just sent a transaction of its own. So scouts name that entry for everybody who calls the same target.

use crate::{
    LeftOut,
    parallel::{Contract, target},
    read_ahead::Entries,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256};
use flotilla_machine::{Hashes, MappingEntry};
use flotilla_protocol::{Chain, Key, Transaction};
use foldhash::HashMap;
use std::{collections::BTreeSet, sync::Arc};

/// A mapping is named once so many of a target's callers have been missed in it, and one in at most the second figure.
const EVIDENCE: (usize, usize) = (8, 200);
/// The counts start again after this many calls.
const CALLS: usize = 256;

/// One field of the entries of a mapping by address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Column {
    contract: Contract,
    mapping: U256,
    field: u8,
}

impl Column {
    pub fn key(&self, owner: Address, hashes: &mut Hashes) -> (Chain, Key) {
        let entry = hashes.of_pair(&owner.into_word().into(), &self.mapping).hash;
        (self.contract.0, Key::Storage(self.contract.1, entry.wrapping_add(U256::from(self.field))))
    }
}

#[derive(Default)]
pub struct Counterparties {
    missed: HashMap<(Contract, Column), usize>,
    /// In the calls that missed any.
    offered: HashMap<Contract, usize>,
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
        let mut parties = HashMap::<Address, BTreeSet<Column>>::default();
        for (index, why) in left_out {
            let LeftOut::Missing(keys) = why else { continue };
            for (owner, column) in keys.iter().filter_map(|key| party(&offer[*index], key, entries.get(key)?))
            {
                parties.entry(owner).or_default().insert(column);
            }
        }
        if parties.is_empty() {
            return Vec::new();
        }
        for transaction in offer {
            *self.offered.entry(target(transaction)).or_default() += 1;
            for column in parties.remove(&transaction.signer).into_iter().flatten() {
                *self.missed.entry((target(transaction), column)).or_default() += 1;
            }
        }
        let is_proved = |(target, _): &(Contract, Column), missed: &mut usize| {
            *missed >= EVIDENCE.0 && *missed * EVIDENCE.1 >= self.offered[target]
        };
        self.missed.extract_if(is_proved).map(|(proved, _)| proved).collect()
    }
}

/// The owner of an entry that a transaction missed, if that is an address which only the state can have given it.
fn party(transaction: &Transaction, key: &(Chain, Key), entry: &MappingEntry) -> Option<(Address, Column)> {
    let ((chain, Key::Storage(contract, _)), MappingEntry { mapping, index, field }) = (*key, *entry) else {
        return None;
    };
    let owner = Address::from_word(index.into());
    let is_named = || {
        owner == transaction.signer
            || transaction.envelope.input().windows(20).any(|bytes| *bytes == owner[..])
    };
    ((65..=160).contains(&index.bit_len()) && !is_named())
        .then_some((owner, Column { contract: (chain, contract), mapping, field }))
}
