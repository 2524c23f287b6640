//! A true record of mixed traffic, and a dishonest builder's way to publish a changed one.

use flotilla_load::{Population, Traffic, Workload};
use flotilla_machine::{Env, Machine, MemoryState, Overlay};
use flotilla_protocol::{
    Batch, Chain, Included, Params, Part, Record, RecordHeader, Shard, SlotEnv, Tip, Transaction,
    genesis::GenesisState,
};
use flotilla_trie::Accesses;
use flotilla_verifier::{Export, RootPair, Trusted};
use std::{collections::BTreeMap, sync::LazyLock};

const WORKLOAD: &str = "
    name = 'mixed'
    seed = 11
    chains = 5
    users = 12
    [[phase]]
    seconds = 1
    rate = 60
    user_skew = 0.8
    mix = [
      { kind = 'cross_swap', share = 0.3, span = [2, 4], fail_share = 0.2, pool = { chain = 2, version = 'v2' } },
      { kind = 'cross_payment', share = 0.2, span = [2, 4], fail_share = 0.2, undeclared_share = 0.2 },
      { kind = 'cross_arbitrage', share = 0.1, span = [2, 3] },
      { kind = 'token_transfer', share = 0.2 },
      { kind = 'transfer', share = 0.1 },
      { kind = 'deploy', share = 0.1 },
    ]";
const FRAMES: u32 = 4;

pub struct Fixture {
    pub params: Params,
    env: SlotEnv,
    tries: BTreeMap<Chain, flotilla_trie::MemoryState>,
    /// In order of frame, then of chain.
    pub parts: Vec<Part>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let workload = Workload::parse(WORKLOAD).unwrap();
    let population = Population::of(&workload, false);
    let genesis = population.state(population.genesis(None, &[]).unwrap());
    let (mut state, mut tries) = (MemoryState::default(), BTreeMap::new());
    for chain in population.all_chains().iter() {
        let mut keys = Vec::new();
        (0..genesis.chunks(chain)).for_each(|n| genesis.produce(chain, n, &mut |k, v| keys.push((k, v))));
        keys.iter().for_each(|(key, value)| state.set(chain, *key, value.clone()));
        tries.insert(chain, keys.into_iter().collect());
    }
    let params = Params { chains: population.chains, ..Params::default() };
    let env = RecordHeader::genesis(&params).child(0, 1_800_000_000);

    let mut traffic = Traffic::new(workload, population).unwrap().lane(0, 1);
    let (mut machine, mut parts) = (Machine::new(), Vec::new());
    for frame in 0..FRAMES {
        let mut overlay = Overlay::new(&state);
        let execute = |generated: flotilla_load::traffic::Generated| {
            let transaction = Transaction::recover(generated.signed.raw).unwrap();
            let outcome = machine.execute(&Env::new(&params, &env), &overlay, &transaction).unwrap();
            overlay.commit(&outcome.access);
            Included { transaction: transaction.into(), executed: outcome.executed, revisions: 0 }
        };
        let transactions = traffic.by_ref().take(15).map(execute).collect();
        let changes = overlay.into_changes();
        for (chain, changes) in &changes {
            changes.writes.iter().for_each(|(key, value)| state.set(*chain, *key, value.clone()));
        }
        parts.extend(Batch { transactions, changes, dropped: Vec::new() }.into_parts(frame));
    }
    Fixture { params, env, tries, parts }
});

impl Fixture {
    /// Seals these parts, whatever they say, and gives them the witnesses and roots that chain nodes would.
    pub fn publish(&self, parts: &[Part]) -> Export {
        let mut header = Tip::open(self.env.clone(), self.params.chains).record().clone();
        header.frames = FRAMES;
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
