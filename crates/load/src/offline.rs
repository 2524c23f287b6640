//! A workload executed in memory, with no cluster, for benchmarks that need real frames.

use crate::{
    Population, Traffic, Workload,
    population::Uniswap,
    traffic::{Generated, Lane},
};
use flotilla_machine::{Env, Machine, MemoryState, Overlay};
use flotilla_protocol::{Batch, Included, Params, RecordHeader, genesis::GenesisState};
use std::{error::Error, path::Path, sync::Arc};

pub struct Offline {
    pub params: Params,
    pub state: MemoryState,
    env: Env,
    machine: Machine,
    traffic: Lane,
}

impl Offline {
    /// The genesis of a workload file with this many users, and a fresh seed.
    pub fn new(workload: &Path, node_modules: &Path, users: u32) -> Result<Self, Box<dyn Error>> {
        let workload = Workload { users, seed: rand::random(), ..Workload::read(workload)? };
        let population = Population::of(&workload, true);
        let genesis = population.state(population.genesis(Some(&Uniswap::read(node_modules)?), &[])?);
        let mut state = MemoryState::default();
        for chain in population.all_chains().iter() {
            genesis.produce_all(chain, &mut |key, value| state.set(chain, key, value));
        }
        let params =
            Params { chains: population.chains, chain_ids: population.chain_ids, ..Params::default() };
        let env = Env::new(&params, &RecordHeader::genesis(&params).child(0, 1_800_000_000));
        let traffic = Traffic::new(workload, population)?.lane(0, 1);
        Ok(Self { params, state, env, machine: Machine::new(), traffic })
    }

    /// Executes the workload's next transactions as one frame.
    pub fn execute(&mut self, transactions: usize) -> Result<Batch, Box<dyn Error>> {
        let (mut overlay, mut batch) = (Overlay::new(&self.state), Batch::default());
        for Generated { signed, .. } in self.traffic.by_ref().take(transactions) {
            let transaction = Arc::new(signed.transaction());
            let outcome = self.machine.execute(&self.env, &overlay, &transaction)?;
            overlay.commit(&outcome.access);
            batch.transactions.push(Included {
                transaction,
                executed: outcome.executed.into(),
                revisions: 0,
            });
        }
        batch.changes = overlay.into_changes();
        for (chain, changes) in &batch.changes {
            changes.writes.iter().for_each(|(key, value)| self.state.set(*chain, *key, value.clone()));
        }
        Ok(batch)
    }
}
