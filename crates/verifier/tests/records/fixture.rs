//! A true record of mixed traffic, and a dishonest builder's way to publish a changed one.

use flotilla_load::{Population, Traffic, Workload, population::Uniswap};
use flotilla_machine::{Env, Machine, MemoryState, Overlay};
use flotilla_protocol::{
    Batch, Chain, Included, Key, Params, Part, Record, RecordHeader, Shard, SlotEnv, Tip, Transaction, Value,
    genesis::GenesisState,
};
use flotilla_trie::Accesses;
use flotilla_verifier::{Export, RootPair, Trusted};
use std::collections::BTreeMap;

pub struct Fixture {
    pub params: Params,
    pub env: SlotEnv,
    frames: u32,
    /// After the last frame.
    state: MemoryState,
    tries: BTreeMap<Chain, flotilla_trie::MemoryState>,
    /// In order of frame, then of chain.
    pub parts: Vec<Part>,
}

impl Fixture {
    pub fn new(
        workload: Workload,
        uniswap: Option<&Uniswap>,
        frames: u32,
        frame_transactions: usize,
    ) -> Self {
        let population = Population::of(&workload, uniswap.is_some());
        let genesis = population.state(population.genesis(uniswap, &[]).unwrap());
        let mut fixture = Self::empty(population.chains, |chain| {
            let mut keys = Vec::new();
            genesis.produce_all(chain, &mut |key, value| keys.push((key, value)));
            keys
        });
        let mut traffic = Traffic::new(workload, population).unwrap().lane(0, 1);
        for _ in 0..frames {
            fixture.add_frame(traffic.by_ref().take(frame_transactions).map(|it| it.signed.transaction()));
        }
        fixture
    }

    pub fn empty(chains: u8, genesis: impl Fn(Chain) -> Vec<(Key, Value)>) -> Self {
        let params = Params { chains, ..Params::default() };
        let (mut state, mut tries) = (MemoryState::default(), BTreeMap::new());
        for chain in params.all_chains().iter() {
            let keys = genesis(chain);
            keys.iter().for_each(|(key, value)| state.set(chain, *key, value.clone()));
            tries.insert(chain, keys.into_iter().collect());
        }
        let env = RecordHeader::genesis(&params).child(0, 1_800_000_000);
        Self { params, env, frames: 0, state, tries, parts: Vec::new() }
    }

    pub fn add_frame(&mut self, transactions: impl Iterator<Item = Transaction>) {
        self.add(transactions, false);
    }

    #[allow(dead_code, reason = "other tests share this file")]
    pub fn add_failed_entry(&mut self, transaction: Transaction) {
        self.add([transaction].into_iter(), true);
    }

    fn add(&mut self, transactions: impl Iterator<Item = Transaction>, fails: bool) {
        let Self { params, env, frames, state, parts, .. } = self;
        let (mut machine, mut overlay) = (Machine::new(), Overlay::new(&*state));
        let execute = |transaction: Transaction| {
            let env = Env::new(params, env);
            let outcome = match fails {
                true => machine.fail(&env, &overlay, &transaction).unwrap(),
                false => machine.execute(&env, &overlay, &transaction).unwrap(),
            };
            overlay.commit(&outcome.access);
            Included {
                transaction: transaction.into(),
                executed: outcome.executed.into(),
                revisions: fails.into(),
            }
        };
        let transactions = transactions.map(execute).collect();
        let changes = overlay.into_changes();
        for (chain, changes) in &changes {
            changes.writes.iter().for_each(|(key, value)| state.set(*chain, *key, value.clone()));
        }
        parts.extend(Batch { transactions, changes, ..Batch::default() }.into_parts(*frames));
        *frames += 1;
    }

    /// Seals these parts, whatever they say, and gives them the witnesses and roots that chain nodes would.
    pub fn publish(&self, parts: &[Part]) -> Export {
        let mut header = Tip::open(self.env.clone(), self.params.chains).record().clone();
        header.frames = self.frames;
        let (mut blocks, mut witnesses, mut roots) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (&chain, trie) in &self.tries {
            let block = || parts.iter().filter(|part| part.chain == chain);
            let (infos, encoded): (Vec<_>, Vec<_>) = block().map(Part::encode).unzip();
            infos.iter().for_each(|info| header.blocks[chain.index()].add(info));
            blocks.insert(chain, encoded);

            let accesses = Accesses::new(block().map(|part| &part.changes));
            let shards = Shard::all(chain, chain.number() % 3);
            witnesses.insert(chain, shards.map(|shard| trie.witness(shard, &accesses).into()).collect());
            let mut after = trie.clone();
            after.apply(&accesses);
            roots.insert(chain, RootPair { before: trie.root(), after: after.root() });
        }
        let record = Record { header: header.into(), blocks };
        Export { trusted: Trusted::new(&record, self.params.clone(), roots), record, witnesses }
    }
}
