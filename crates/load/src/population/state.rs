//! The part of genesis that is too large to list: users and cold state.
//!
//! | Where | A user has |
//! |---|---|
//! | The home chain, and each chain with a named pool | Native coin, and a balance and a router allowance in each pool's tokens |
//! | The user's other chains, and each chain that a call names | Native coin |

use super::{NATIVE_GRANT, Population, User, Users, users::SplitMix};
use crate::{contracts::Contract, workload::Pool};
use alloy_primitives::{U256, keccak256};
use flotilla_protocol::{
    Account, Chain, Key, Shard, Value,
    genesis::{Filler, Genesis, GenesisState, ImportedLeaves, Unreadable},
};
use std::sync::OnceLock;

const USERS_PER_CHUNK: usize = 1 << 15;
const COLD_KEYS_PER_CHUNK: u64 = 1 << 18;

/// A cluster's whole genesis. Chunk 0 is the listed accounts; the users follow, and then the cold state.
pub struct PopulationState {
    population: Population,
    listed: Genesis,
    users: OnceLock<Users>,
}

impl Population {
    /// `listed` is what [`Population::genesis`] gave, with any accounts added since. This is cheap: the
    /// users' keys are derived when a chunk first needs them.
    pub fn state(&self, listed: Genesis) -> PopulationState {
        PopulationState { population: self.clone(), listed, users: OnceLock::new() }
    }
}

/// What the vault of `chain` holds at `slot`. It is never zero, and does not compress.
pub fn cold_value(seed: u64, chain: Chain, slot: u64) -> U256 {
    let mut random = SplitMix::new(!seed, slot << 8 | u64::from(chain.number()));
    U256::from_limbs(std::array::from_fn(|_| random.next()))
}

impl PopulationState {
    /// The value of a cold key, without producing any chunk. `None` for every other key.
    pub fn filler_value(&self, chain: Chain, key: &Key) -> Option<Value> {
        let Key::Storage(address, slot) = key else { return None };
        let cold = *address == Contract::Vault.address() && *slot < U256::from(self.population.cold_keys);
        cold.then(|| Value::word(cold_value(self.population.seed, chain, slot.to())))
    }

    /// The first chunk of cold state. It and all later ones hold nothing else.
    pub fn first_filler_chunk(&self) -> usize {
        1 + (self.population.users as usize).div_ceil(USERS_PER_CHUNK)
    }

    fn users(&self) -> &[User] {
        // A worker that waits in rayon takes on other jobs, which could come back here and deadlock. So
        // the caller blocks outright, on a thread and a pool that are not its own.
        let derive = || {
            let pool = rayon::ThreadPoolBuilder::new().build().expect("threads can be started");
            pool.install(|| Users::derive(&self.population))
        };
        let apart = || std::thread::scope(|scope| scope.spawn(derive).join()).expect("deriving cannot fail");
        &self.users.get_or_init(apart).all
    }

    fn produce_users(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        let population = &self.population;
        let at_home = population.grants(population.pools_on(chain));
        let away = population.grants(population.named_on(chain).collect::<Vec<Pool>>());
        let delegation = population.own.delegation(chain);
        let code_hash = delegation.as_ref().map(keccak256);
        if let Some((hash, code)) = code_hash.zip(delegation).filter(|_| chunk == 0) {
            sink(Key::Code(hash), Value::Code(code));
        }
        let account = Value::account(Account { balance: U256::from(NATIVE_GRANT), code_hash, nonce: 0 });
        let users = self.users().chunks(USERS_PER_CHUNK).nth(chunk).unwrap_or_default();
        let everyone = !away.0.is_empty() || population.own.called.contains(&chain);
        for user in users.iter().filter(|user| everyone || user.chains.contains(chain)) {
            sink(Key::Account(user.address), account.clone());
            for (token, slot, word) in if user.home == chain { &at_home } else { &away }.slots(user.address) {
                sink(Key::Storage(token, slot), Value::word(word));
            }
        }
    }

    fn produce_cold(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        let (vault, first) = (Contract::Vault.address(), chunk as u64 * COLD_KEYS_PER_CHUNK);
        for slot in first..self.population.cold_keys.min(first + COLD_KEYS_PER_CHUNK) {
            sink(
                Key::Storage(vault, U256::from(slot)),
                Value::word(cold_value(self.population.seed, chain, slot)),
            );
        }
    }
}

impl GenesisState for PopulationState {
    fn chunks(&self, _: Chain) -> usize {
        self.first_filler_chunk() + self.population.cold_keys.div_ceil(COLD_KEYS_PER_CHUNK) as usize
    }

    fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        match chunk.checked_sub(self.first_filler_chunk()) {
            Some(cold) => self.produce_cold(chain, cold, sink),
            None if chunk == 0 => self.listed.produce(chain, 0, sink),
            None => self.produce_users(chain, chunk - 1, sink),
        }
    }

    fn imported(&self, shard: Shard) -> Result<Option<ImportedLeaves>, Unreadable> {
        self.listed.imported(shard)
    }

    fn filler(&self, chain: Chain) -> Option<Filler> {
        let Population { seed, cold_keys: slots, .. } = self.population;
        let word = Box::new(move |slot: u32| cold_value(seed, chain, slot.into()));
        Some(Filler {
            first_chunk: self.first_filler_chunk(),
            address: Contract::Vault.address(),
            slots,
            word,
        })
    }
}
