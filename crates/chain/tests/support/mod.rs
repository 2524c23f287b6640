//! A model of a small network: random blocks, and the state and roots that they must lead to.

#![allow(dead_code, reason = "each test file uses a part of this")]

use alloy_primitives::{Address, B256, U256};
use flotilla_protocol::{ChainIds, genesis::GenesisState, *};
use flotilla_trie::{Accesses, MemoryState, combine};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// Every part lists it twice.
pub const OFTEN_DROPPED: B256 = B256::repeat_byte(0xd0);
/// Chain 1 has four shards, and chain 2 has one.
pub const CHAINS: [(Chain, u8); 2] = [(Chain::new(1).unwrap(), 2), (Chain::new(2).unwrap(), 0)];

pub fn params() -> Params {
    Params { chains: CHAINS.len() as u8, ..Params::default() }
}

pub fn all_shards() -> Vec<Shard> {
    CHAINS.iter().flat_map(|&(chain, bits)| Shard::all(chain, bits)).collect()
}

/// A fresh seed, or the one in `SEED`. A failing test prints it.
pub fn seed() -> u64 {
    let seed = std::env::var("SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("SEED={seed}");
    seed
}

pub fn key(number: u64) -> Key {
    Key::Storage(Address::ZERO, U256::from(number))
}

/// Keys from 0 up to this number, on every chain.
#[derive(Clone, Copy)]
pub struct Filled(pub u64);

impl GenesisState for Filled {
    fn chunks(&self, _: Chain) -> usize {
        3
    }

    fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        let value = |number| Value::word(U256::from(number + chain.id(ChainIds::TEST)));
        (chunk as u64..self.0).step_by(3).for_each(|number| sink(key(number), value(number)));
    }
}

#[derive(Clone)]
pub struct ModelSlot {
    /// By frame, and then by chain.
    pub frames: Vec<Vec<Part>>,
    /// By chain, after the slot.
    pub states: Vec<MemoryState>,
    pub roots: Vec<ChainRoots>,
}

impl ModelSlot {
    pub fn block(&self, chain: Chain) -> impl Iterator<Item = &Part> {
        self.frames.iter().map(move |frame| &frame[chain.index()])
    }

    pub fn accesses(&self, chain: Chain) -> Accesses {
        Accesses::new(self.block(chain).map(|part| &part.changes))
    }
}

pub struct Model {
    pub random: SmallRng,
    /// From slot 0 on.
    pub slots: Vec<ModelSlot>,
    /// Blocks draw keys from 0 up to this number.
    pub keys: u64,
}

impl Model {
    pub fn new(genesis: Filled, keys: u64, seed: u64) -> Self {
        let state = |(chain, _)| {
            let mut state = Vec::new();
            genesis.produce_all(chain, &mut |key, value| state.push((key, value)));
            MemoryState::from_iter(state)
        };
        let mut model = Self { random: SmallRng::seed_from_u64(seed), slots: Vec::new(), keys };
        model.push(Vec::new(), CHAINS.map(state).into());
        model
    }

    pub fn newest(&self) -> Slot {
        self.slots.len() as u64 - 1
    }

    pub fn at(&self, slot: Slot) -> &ModelSlot {
        &self.slots[slot as usize]
    }

    /// Adds a slot whose parts each write up to this many keys. Some writes delete, and a few are large.
    pub fn grow(&mut self, frames: u32, writes: usize) -> &ModelSlot {
        self.grow_with(frames, writes, |_| {})
    }

    /// The same, letting `change` add to each part.
    pub fn grow_with(&mut self, frames: u32, writes: usize, change: impl FnMut(&mut Part)) -> &ModelSlot {
        let frames = (0..frames).map(|frame| CHAINS.map(|(chain, _)| self.part(chain, frame, writes)).into());
        let mut next = ModelSlot { frames: frames.collect(), ..self.at(self.newest()).clone() };
        next.frames.iter_mut().flatten().for_each(change);
        for (chain, _) in CHAINS {
            let accesses = next.accesses(chain);
            next.states[chain.index()].apply(&accesses);
        }
        self.push(next.frames, next.states);
        self.at(self.newest())
    }

    pub fn rewind(&mut self, fork: Slot) {
        self.slots.truncate(fork as usize + 1);
    }

    /// Some keys of every chain, with their values after `slot`.
    pub fn sample(&mut self, slot: Slot, count: usize) -> (Vec<(Chain, Key)>, Vec<Value>) {
        let mut draw = |index: usize| {
            let (chain, key) = (CHAINS[index % CHAINS.len()].0, self.key());
            ((chain, key), self.at(slot).states[chain.index()].get(&key))
        };
        (0..count).map(&mut draw).unzip()
    }

    fn push(&mut self, frames: Vec<Vec<Part>>, states: Vec<MemoryState>) {
        let roots = CHAINS.map(|(chain, bits)| {
            let shards: Vec<_> =
                Shard::all(chain, bits).map(|shard| states[chain.index()].shard_root(shard)).collect();
            let before = self.slots.last().map_or(B256::ZERO, |parent| parent.roots[chain.index()].after);
            ChainRoots { before, after: combine(&shards), shards }
        });
        self.slots.push(ModelSlot { frames, states, roots: roots.into() });
    }

    /// Half of all draws are from a few hot keys.
    fn key(&mut self) -> Key {
        let keys = if self.random.random() { self.keys.min(20) } else { self.keys };
        key(self.random.random_range(0..keys))
    }

    fn part(&mut self, chain: Chain, frame: u32, writes: usize) -> Part {
        let mut part = Part::new(chain, frame);
        for _ in 0..self.random.random_range(0..=writes) {
            let value = match self.random.random_range(0..100) {
                0 => Value::Code(vec![self.random.random(); 3000].into()),
                1..20 => Value::Absent,
                _ => Value::word(U256::from(self.random.random::<u128>())),
            };
            part.changes.writes.push((self.key(), value));
            part.changes.reads.push(self.key());
        }
        let (hash, declared) = (B256::new(self.random.random()), ChainSet::only(chain));
        let context =
            TxContext { hash, signer: Address::ZERO, home: chain, declared, gas_price: 1, success: true };
        let kind =
            EntryKind::Home { raw: hash.into(), gas_used: 21_000, output: Default::default(), revisions: 0 };
        part.entries.push(Entry { rank: chain.index() as u32, context, kind, logs: vec![], calls: vec![] });
        part.dropped.extend([B256::new(self.random.random()), OFTEN_DROPPED, OFTEN_DROPPED]);
        part
    }
}
