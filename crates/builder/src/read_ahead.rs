//! Fetches the storage that a counter is about to reach. No I/O.
//!
//! A mint writes `owners[next++]`. That slot is new, so it is never in memory, and it is known only once the mint before
//! has run. Fetching on demand would let one transaction through for each round trip to the shards. So when several
//! wait for one slot, this finds the index that the slot stands for, and names the slots of the indexes that follow.
//!
//! The engine's own lookahead finds any such slots by running the waiting transactions, but only for the order in which
//! it ran them, and at the cost of those runs. `journal/real-workloads.md` compares the two.

use alloy_primitives::{Address, U256, keccak256};
use flotilla_engine::LeftOut;
use flotilla_machine::{Budget, Env, Machine, MappingEntry, Miss};
use flotilla_protocol::{Chain, Key, StateReader, Transaction};
use flotilla_view::ChainKey;
use std::{
    cell::Cell,
    cmp::Reverse,
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

/// As many as the engine lets a transaction guess, so that this is no cheaper way to load the shards.
const KEYS_PER_WAITER: usize = 32;
/// Fewer slots in a row are probably the fields of one record.
const LEAST_RUN: usize = 4;
const MAX_KEYS_PER_FRAME: usize = 1 << 15;
/// A run is polled at each call and after each 16,000 gas. All of one frame's runs share this many polls.
const POLLS_PER_FRAME: usize = 96;
const PRECOMPILE_GAS: u64 = 10_000;

/// Transactions that wait for one slot.
pub struct Crowd {
    key: ChainKey,
    size: usize,
    first: Arc<Transaction>,
}

impl Crowd {
    /// The crowds of two or more among those that a frame left out, the largest first.
    pub fn among(offered: &[Arc<Transaction>], left_out: &[(usize, LeftOut)]) -> Vec<Self> {
        let mut waiters = BTreeMap::<ChainKey, (usize, usize)>::new();
        for (index, why) in left_out {
            let LeftOut::Missing(keys) = why else { continue };
            for key in keys.iter().filter(|(_, key)| matches!(key, Key::Storage(..))) {
                waiters.entry(*key).or_insert((0, *index)).0 += 1;
            }
        }
        let crowd = |(key, (size, first)): (_, (_, usize))| Self { key, size, first: offered[first].clone() };
        let mut crowds: Vec<Self> =
            waiters.into_iter().filter(|(_, (size, _))| *size > 1).map(crowd).collect();
        crowds.sort_by_key(|crowd| Reverse(crowd.size));
        crowds
    }
}

/// Slots that a counter walks through: a mapping's entries, or else an array's end.
struct Series {
    chain: Chain,
    contract: Address,
    slot: U256,
    entry: Option<MappingEntry>,
}

impl Series {
    fn of(&Miss { key: (chain, key), entry }: &Miss, state: &impl StateReader) -> Option<Self> {
        let Key::Storage(contract, slot) = key else { return None };
        let is_counted = match entry {
            // An address or a hash is no counter.
            Some(entry) => entry.index.bit_len() <= 64,
            None => state.get(chain, &Key::Storage(contract, slot.wrapping_sub(U256::ONE))).is_some(),
        };
        is_counted.then_some(Self { chain, contract, slot, entry })
    }

    fn key(&self, ahead: U256) -> ChainKey {
        let slot = match self.entry {
            Some(MappingEntry { index, mapping, field }) => {
                let entry = keccak256([(index + ahead).to_be_bytes(), mapping].as_flattened());
                U256::from_be_bytes(entry.0).wrapping_add(field)
            }
            None => self.slot.wrapping_add(ahead),
        };
        (self.chain, Key::Storage(self.contract, slot))
    }
}

/// If a missing slot ends a run of slots in memory, as at the end of an array, about as many again that follow it.
pub fn after_run(&(chain, key): &ChainKey, state: &impl StateReader) -> Vec<ChainKey> {
    let Key::Storage(contract, slot) = key else { return Vec::new() };
    let is_held = |back: &usize| {
        state.get(chain, &Key::Storage(contract, slot.wrapping_sub(U256::from(*back)))).is_some()
    };
    let (run, series) =
        ((1..=KEYS_PER_WAITER).take_while(is_held).count(), Series { chain, contract, slot, entry: None });
    (1..=run).filter(|_| run >= LEAST_RUN).map(|ahead| series.key(U256::from(ahead))).collect()
}

#[derive(Default)]
pub struct ReadAhead {
    machine: Machine,
}

impl ReadAhead {
    /// The keys that these crowds will probably need after those that they wait for.
    pub fn keys(&mut self, env: &Env, state: &impl StateReader, crowds: &[Crowd]) -> Vec<ChainKey> {
        let (polls, mut explained, mut keys) = (Cell::new(0), Vec::new(), Vec::new());
        let is_spent = || polls.replace(polls.get() + 1) >= POLLS_PER_FRAME;
        let budget = Budget { is_spent: &is_spent, precompile_gas: PRECOMPILE_GAS };
        let crowds = &crowds[..crowds.len().min(POLLS_PER_FRAME)];
        let waiters: usize = crowds.iter().map(|crowd| crowd.size).sum();
        for crowd in crowds {
            if explained.contains(&crowd.key) || is_spent() {
                continue;
            }
            // The engine gives keys and not what was hashed for them, so one of the crowd runs again.
            let run = AssertUnwindSafe(|| self.machine.misses(env, state, &crowd.first, budget));
            let mut misses = catch_unwind(run).unwrap_or_default();
            misses.retain(|miss| {
                !explained.contains(&miss.key) && crowds.iter().any(|crowd| crowd.key == miss.key)
            });
            let series: Vec<Series> = misses.iter().filter_map(|miss| Series::of(miss, state)).collect();
            for one in &series {
                let count = (crowd.size * KEYS_PER_WAITER / series.len())
                    .min(MAX_KEYS_PER_FRAME * crowd.size / waiters);
                keys.extend((1..=count).map(|ahead| one.key(U256::from(ahead))));
            }
            explained.extend(misses.iter().map(|miss| miss.key));
        }
        keys.truncate(MAX_KEYS_PER_FRAME);
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;
    use alloy_primitives::hex;
    use flotilla_engine::{Engine, Limits};
    use flotilla_protocol::{Account, Params, RecordHeader, Value};
    use std::collections::{HashMap, HashSet};

    const CONTRACT: Address = Address::repeat_byte(9);

    /// Everything but the contract's unfetched storage.
    struct Cache {
        code: Vec<u8>,
        written: HashMap<Key, Value>,
        fetched: HashSet<Key>,
    }

    impl StateReader for Cache {
        fn get(&self, _: Chain, key: &Key) -> Option<Value> {
            self.written.get(key).cloned().or_else(|| match key {
                Key::Storage(..) => self.fetched.contains(key).then_some(Value::Absent),
                Key::Code(_) => Some(Value::Code(self.code.clone().into())),
                Key::Account(address) => {
                    let code_hash = (*address == CONTRACT).then(|| keccak256(&self.code));
                    Some(Value::account(Account { balance: U256::from(u64::MAX), code_hash, nonce: 0 }))
                }
            })
        }
    }

    /// Has 100 users call the code, and gives the rounds of fetching and the keys fetched.
    fn serve(code: &str) -> (usize, usize) {
        let params = Params { chains: 2, ..Params::default() };
        let slot = RecordHeader::genesis(&params).child(0, 1);
        let (env, mut engine) = (Env::new(&params, &slot), Engine::serial(params));
        let mut cache =
            Cache { code: hex::decode(code).unwrap(), written: HashMap::new(), fetched: HashSet::new() };
        let mut offer: Vec<_> =
            (0..100).map(|user| testing::sign(2 * user, 0, CONTRACT, u64::from(user % 5) + 1)).collect();
        let (mut read_ahead, mut rounds) = (ReadAhead::default(), 0);
        loop {
            let outcome = engine.execute(&cache, &slot, &offer, Limits::NONE);
            assert!(outcome.batch.transactions.iter().all(|included| included.executed.context.success));
            cache.written.extend(outcome.batch.changes.into_values().flat_map(|changes| changes.writes));
            if outcome.left_out.is_empty() {
                return (rounds, cache.fetched.len());
            }
            let mut keys = read_ahead.keys(&env, &cache, &Crowd::among(&offer, &outcome.left_out));
            // The pool does not keep their order.
            offer = outcome.left_out.iter().rev().map(|(index, _)| offer[*index].clone()).collect();
            for (_, why) in outcome.left_out {
                let LeftOut::Missing(missing) = why else { panic!("{why:?}") };
                keys.extend(missing);
            }
            cache.fetched.extend(keys.into_iter().map(|(_, key)| key));
            rounds += 1;
        }
    }

    /// Adds the call's value to slot 0, and leaves the sum on the stack.
    const COUNT: &str = "5f543401805f55";

    #[test]
    fn a_counter_that_indexes_a_mapping_takes_few_rounds() {
        // entry = keccak(count, 7); entry[0] = entry[1] = caller
        let (rounds, _) = serve(&format!("{COUNT}5f52600760205260405f20338155339060010155"));
        assert!(rounds <= 3, "{rounds}");
    }

    #[test]
    fn pushes_to_an_array_take_few_rounds() {
        // storage[2^200 + ++storage[0]] = caller
        let (rounds, _) = serve("5f54600101805f55600160c81b01339055");
        assert!(rounds <= 3, "{rounds}");
    }

    #[test]
    fn an_array_that_grows_by_single_calls_is_missed_ever_less() {
        let mut cache = Cache { code: Vec::new(), written: HashMap::new(), fetched: HashSet::new() };
        let is_missed = |slot: &u64| {
            let key = Key::Storage(CONTRACT, U256::from(*slot));
            let is_missed = cache.fetched.insert(key);
            let ahead = after_run(&(testing::home(0), key), &cache);
            cache.fetched.extend(ahead.into_iter().filter(|_| is_missed).map(|(_, key)| key));
            is_missed
        };
        assert_eq!(Vec::from_iter((0..100).filter(is_missed)), [0, 1, 2, 3, 4, 9, 19, 39, 72]);
    }

    #[test]
    fn nothing_is_read_ahead_of_an_address() {
        // mapping[address(this)] = caller
        assert_eq!(serve("305f52600760205260405f20339055"), (1, 1));
    }
}
