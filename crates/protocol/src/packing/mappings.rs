//! Spots storage slots that need not be stored, because they are hashes of words that the part has anyway.
//!
//! Execution does not report what it hashed, so this guesses: a token's `Transfer` names the holders whose
//! balances changed, and balances are a mapping in one of the contract's first few slots. A wrong guess costs one
//! hash and changes nothing.

use super::{TRANSFER, mapping_slot, words::Words};
use crate::{Changes, Key};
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
    /// By a holder's place in the table, a bit for each base that was tried.
    tried: Vec<u8>,
}

impl Mappings {
    pub fn start(&mut self, changes: &Changes) {
        self.written.clear();
        self.bases.clear();
        self.tried.clear();
        self.written.extend(changes.writes.iter().filter_map(|(key, _)| match key {
            Key::Storage(_, slot) => Some(slot.as_limbs()[0]),
            _ => None,
        }));
    }

    /// Adds the slots that a log explains.
    pub fn explain(&mut self, words: &mut Words, token: Address, topics: &[B256]) {
        let Some(holders) = topics.strip_prefix(&[TRANSFER]) else { return };
        for holder in holders.iter().filter(|holder| !holder.is_zero()) {
            let place = words.place(holder) as usize;
            self.tried.resize(self.tried.len().max(place + 1), 0);
            let tried = self.tried[place];
            let mut is_base = |base: &u8| {
                self.tried[place] |= 1 << base;
                let base = B256::with_last_byte(*base);
                let slot = mapping_slot(holder, &base);
                let is_written = self.written.contains(&U256::from_be_bytes(slot.0).as_limbs()[0]);
                if is_written {
                    words.add_mapping(&slot, holder, &base);
                }
                is_written
            };
            match self.bases.get(&token) {
                None => _ = self.bases.insert(token, (0..BASES).find(is_base)),
                Some(Some(base)) if tried >> base & 1 == 0 => _ = is_base(base),
                Some(_) => {}
            }
        }
    }
}
