//! A workload's genesis in memory, and its transactions a frame at a time.

use flotilla_load::{Population, Traffic, Workload, population::Uniswap, traffic::Lane};
use flotilla_protocol::{
    Batch, Chain, ChainIds, Key, Params, RecordHeader, SlotEnv, StateReader, Transaction, Value,
    genesis::GenesisState,
};
use foldhash::HashMap;
use rayon::prelude::*;
use std::{
    hint::black_box,
    path::{Path, PathBuf},
    sync::Arc,
};

pub struct Market {
    pub params: Params,
    pub slot: SlotEnv,
    /// By chain index.
    state: Vec<HashMap<Key, Value>>,
    traffic: Arc<Traffic>,
    lane: Lane,
    frames: u64,
}

pub fn node_modules() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/node_modules")
}

impl Market {
    /// Pools are Uniswap's own bytecode.
    pub fn open(workload: Workload) -> Self {
        // A workload's own contracts may have the ids of `flotilla bench` compiled in.
        let has_contracts = !workload.deployment.contracts.is_empty();
        let uniswap = Uniswap::read(&node_modules()).expect("run `npm ci` in tests/");
        let chain_ids = if has_contracts { ChainIds::TEST } else { ChainIds { base: 1_900_000_000 } };
        let population = Population { chain_ids, ..Population::of(&workload, true) };
        let genesis = population.state(population.genesis(Some(&uniswap), &[]).unwrap());
        let load = |chain: Chain| {
            let mut state = HashMap::default();
            genesis.produce_all(chain, &mut |key, value| drop(state.insert(key, value)));
            state
        };
        let state = Vec::from_iter(population.all_chains().iter()).into_par_iter().map(load).collect();
        let params = Params { chains: population.chains, chain_ids, ..Params::default() };
        let slot = RecordHeader::genesis(&params).child(0, 1_800_000_000);
        let traffic = Traffic::new(workload, population).unwrap();
        Self { params, slot, state, lane: traffic.lane(0, 1), traffic, frames: 0 }
    }

    /// Slippage limits follow the prices in the last batch applied.
    pub fn offer(&mut self, count: usize) -> Vec<Arc<Transaction>> {
        self.lane.by_ref().take(count).map(|generated| Arc::new(generated.signed.transaction())).collect()
    }

    /// Returns what undoes its writes.
    pub fn apply(&mut self, batch: &Batch) -> Vec<(Chain, Key, Value)> {
        self.frames += 1;
        for (chain, log) in batch.transactions.iter().flat_map(|included| included.to_executed().logs) {
            self.traffic.prices.observe(chain, (0, self.frames, 0), log.address, &log.topics, &log.data);
        }
        let writes = batch.changes.iter().flat_map(|(chain, changes)| {
            changes.writes.iter().map(|(key, value)| (*chain, *key, value.clone()))
        });
        writes.map(|(chain, key, value)| (chain, key, self.set(chain, key, value))).collect()
    }

    /// Returns the old value.
    pub fn set(&mut self, chain: Chain, key: Key, value: Value) -> Value {
        self.state[chain.index()].insert(key, value).unwrap_or_default()
    }

    pub fn next_slot(&mut self) {
        self.slot.slot += 1;
        self.slot.timestamp += 2;
    }

    pub fn state(&self) -> impl StateReader + Sync {
        State(&self.state)
    }
}

struct State<'a>(&'a [HashMap<Key, Value>]);

impl StateReader for State<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.0[chain.index()].get(key).cloned().unwrap_or_default())
    }

    fn prefetch(&self, keys: &[(Chain, Key)]) {
        black_box(keys.iter().filter(|(chain, key)| self.0[chain.index()].contains_key(key)).count());
    }
}
