//! What a transaction's missing keys stand for, for whoever would predict the next ones.

use crate::{Budget, Env, Error, Machine, tx::Tx};
use alloy_primitives::U256;
use flotilla_protocol::{Chain, Key, StateReader, Transaction};

/// The most slots that one entry of a mapping is taken to have.
const MAX_FIELDS: u64 = 32;
const MAX_MISSES: usize = 32;

pub struct Miss {
    pub key: (Chain, Key),
    pub entry: Option<MappingEntry>,
}

/// The slot `keccak(index, mapping) + field`, which is where Solidity keeps a field of `mapping[index]`.
#[derive(Clone, Copy)]
pub struct MappingEntry {
    pub index: U256,
    pub mapping: [u8; 32],
    pub field: U256,
}

impl Machine {
    /// Runs a transaction only for its first missing keys. One with authorizations, which no budget cuts short, gives none.
    pub fn misses(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
        budget: Budget,
    ) -> Vec<Miss> {
        let tx = Tx::signed(env, transaction);
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        run.budget = budget;
        let Some(Err(Error::Missing(keys))) = tx.authorizations.is_none().then(|| run.transact(&tx)) else {
            return Vec::new();
        };
        let entry = |key: Key| {
            let Key::Storage(_, slot) = key else { return None };
            run.world.hashes.recent_pairs().find_map(|([index, mapping], hash)| {
                let (mapping, field) = (mapping.to_be_bytes(), slot.wrapping_sub(hash));
                (field < U256::from(MAX_FIELDS)).then_some(MappingEntry { index, mapping, field })
            })
        };
        keys.into_iter().take(MAX_MISSES).map(|key| Miss { key, entry: entry(key.1) }).collect()
    }
}
