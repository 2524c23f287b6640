//! Spots storage slots that need not be stored, because they are hashes of words that the part has anyway.
//!
//! Only a [`Sheet`](crate::Sheet) says what was hashed. For other entries this guesses: a token's `Transfer` names the holders whose
//! balances changed, and balances are a mapping in one of the contract's first few slots. A wrong guess costs one
//! hash and changes nothing.

use super::{
    TRANSFER,
    source::{Body, Entries, PartSource},
};
use crate::{KeccakBatch, Key};
use alloy_primitives::{Address, B256, U256};
use foldhash::{HashMap, HashSet};

/// How many of a contract's slots are tried for the mapping.
const BASES: u8 = 4;

/// Reused from part to part.
#[derive(Default)]
pub(super) struct Mappings {
    /// The low bits of each slot that the part writes.
    written: HashSet<u64>,
    /// Where each token seems to keep its balances.
    bases: HashMap<Address, Option<u8>>,
    tried: HashSet<(B256, u8)>,
    preimages: KeccakBatch,
}

/// A balance that an entry may have changed.
#[derive(Clone, Copy)]
pub(super) struct Balance {
    pub entry: usize,
    token: Address,
    pub holder: B256,
    pub base: u8,
}

impl Mappings {
    /// The written slots that logs explain, in the order of the entries.
    pub fn guess<'a>(&mut self, part: &PartSource<impl Entries<'a>>) -> Vec<(B256, Balance)> {
        let mut balances = Vec::new();
        for (entry, source) in
            part.entries.clone().enumerate().filter(|(_, it)| !matches!(it.body, Body::Row(..)))
        {
            source.body.logs(&mut Vec::new(), |log| {
                let holders = log.topics.strip_prefix(&[TRANSFER]).unwrap_or_default().iter();
                let balance = |holder: &B256| Balance { entry, token: log.address, holder: *holder, base: 0 };
                balances.extend(holders.filter(|holder| !holder.is_zero()).map(balance));
            });
        }
        if balances.is_empty() {
            return Vec::new();
        }
        self.written.clear();
        self.bases.clear();
        self.tried.clear();
        self.written.extend(part.changes.writes.iter().filter_map(|(key, _)| match key {
            Key::Storage(_, slot) => Some(slot.as_limbs()[0]),
            _ => None,
        }));

        let firsts = balances.iter().filter(|balance| self.bases.insert(balance.token, None).is_none());
        let trials = firsts.flat_map(|first| (0..BASES).map(|base| Balance { base, ..*first })).collect();
        for (_, Balance { token, base, .. }) in self.written_among(trials) {
            self.bases.entry(token).or_default().get_or_insert(base);
        }
        balances.retain_mut(|balance| {
            let base = self.bases[&balance.token].inspect(|base| balance.base = *base);
            base.is_some_and(|base| self.tried.insert((balance.holder, base)))
        });
        self.written_among(balances)
    }

    fn written_among(&mut self, guesses: Vec<Balance>) -> Vec<(B256, Balance)> {
        for Balance { holder, base, .. } in &guesses {
            self.preimages.push(&holder.concat_const::<32, 64>(B256::with_last_byte(*base)).0);
        }
        let is_written = |slot: &B256| self.written.contains(&U256::from_be_bytes(slot.0).as_limbs()[0]);
        self.preimages.finish().into_iter().zip(guesses).filter(|(slot, _)| is_written(slot)).collect()
    }
}
