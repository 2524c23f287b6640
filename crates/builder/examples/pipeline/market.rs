//! The workload's genesis and its transactions, made before the clock starts.

use flotilla_load::{
    Population, Traffic, Workload,
    population::Uniswap,
    traffic::{Generated, Signed},
};
use flotilla_protocol::{Chain, Key, Params, Value, genesis::GenesisState, rpc::builder::Submission};
use foldhash::{HashMap, quality::FixedState};
use rayon::prelude::*;
use std::{hash::BuildHasher, path::Path, time::Duration};

/// One gateway's transactions, each with the time at which it is due.
pub type Lane = Vec<(Duration, Submission)>;

pub struct Market {
    pub params: Params,
    pub lanes: Vec<Lane>,
    pub genesis: Genesis,
}

/// By chain index.
pub struct Genesis(Vec<ChainState>);

/// Users start with the same few values, so a key's hash and a value's number take little memory.
#[derive(Default)]
struct ChainState {
    numbers: HashMap<u64, u32>,
    values: Vec<Value>,
}

impl Market {
    pub fn open(workload: Workload, lanes: u32) -> Self {
        let packages = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/node_modules");
        let uniswap = Uniswap::read(&packages).expect("run `npm ci` in tests/");
        let population = Population::of(&workload, true);
        let state = population.state(population.genesis(Some(&uniswap), &[]).unwrap());
        let chains = Vec::from_iter(population.all_chains().iter());
        let genesis = Genesis(chains.into_par_iter().map(|chain| ChainState::of(&state, chain)).collect());

        let params = Params { chains: population.chains, ..Params::default() };
        let traffic = Traffic::new(workload, population).unwrap();
        let lane = |index| {
            let submit = |Generated { scheduled, signed: Signed { raw, signer, hash, .. }, .. }| {
                let lane = Default::default();
                (
                    Duration::from_micros(scheduled),
                    Submission { raw, signer, hash, lane, waited_ms: 0, expires_at_ms: None },
                )
            };
            traffic.lane(index, lanes).map(submit).collect()
        };
        Self { params, lanes: (0..lanes).into_par_iter().map(lane).collect(), genesis }
    }
}

impl Genesis {
    pub fn value(&self, chain: Chain, key: &Key) -> Value {
        let ChainState { numbers, values } = &self.0[chain.index()];
        numbers.get(&hash(key)).map_or(Value::Absent, |number| values[*number as usize].clone())
    }
}

impl ChainState {
    fn of(genesis: &impl GenesisState, chain: Chain) -> Self {
        let Self { mut numbers, mut values } = Self::default();
        genesis.produce_all(chain, &mut |key, value| {
            let age = values.iter().rev().take(8).position(|recent| *recent == value);
            values.extend(age.is_none().then_some(value));
            numbers.insert(hash(&key), (values.len() - 1 - age.unwrap_or(0)) as u32);
        });
        Self { numbers, values }
    }
}

fn hash(key: &Key) -> u64 {
    FixedState::default().hash_one(key)
}
