//! Measures the bytes that a transaction adds to a record, and the time to encode and decode them.
//!
//! `cargo run --release -p flotilla-load --example record_bytes -- WORKLOAD NODE_MODULES`

use flotilla_load::{Population, Traffic, Workload, population::Uniswap, traffic::Generated};
use flotilla_machine::{Env, Machine, MemoryState, Overlay};
use flotilla_protocol::{Batch, Included, Params, Part, RecordHeader, codec, genesis::GenesisState};
use std::{collections::HashSet, error::Error, path::Path, time::Instant};

const USERS: u32 = 200_000;
const TRANSACTIONS: usize = 40_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, modules] = &arguments[..] else { return Err("usage: WORKLOAD NODE_MODULES".into()) };
    let workload = Workload { users: USERS, seed: rand::random(), ..Workload::read(Path::new(workload))? };
    let population = Population::of(&workload, true);
    let genesis = population.state(population.genesis(Some(&Uniswap::read(Path::new(modules))?), &[])?);
    let mut state = MemoryState::default();
    for chain in population.all_chains().iter() {
        for chunk in 0..genesis.chunks(chain) {
            genesis.produce(chain, chunk, &mut |key, value| state.set(chain, key, value));
        }
    }
    let params = Params { chains: population.chains, ..Params::default() };
    let env = Env::new(&params, &RecordHeader::genesis(&params).child(0, 1_800_000_000));
    let mut traffic = Traffic::new(workload, population)?.lane(0, 1);

    println!("tx/frame  plain B/tx  record B/tx  encode us/tx  decode us/tx");
    for size in [100, 400, 2_000] {
        let mut slot = Vec::new();
        for frame in 0..TRANSACTIONS / size {
            slot.extend(execute(&env, &mut state, traffic.by_ref().take(size))?.into_parts(frame as u32));
        }
        list_reads_once(&mut slot);
        let started = Instant::now();
        let encoded: Vec<_> = slot.iter().map(|part| part.encode().1).collect();
        let encoding = started.elapsed();
        let decoded = encoded.iter().map(|part| part.decode()).collect::<Result<Vec<_>, _>>()?;
        let decoding = started.elapsed() - encoding;
        assert!(decoded == slot, "parts did not survive encoding");

        let plain = slot.iter().map(|part| codec::encode(part).len()).sum::<usize>() / TRANSACTIONS;
        let bytes = encoded.iter().map(|part| part.0.len()).sum::<usize>() / TRANSACTIONS;
        let [encoding, decoding] =
            [encoding, decoding].map(|time| time.as_secs_f64() * 1e6 / TRANSACTIONS as f64);
        println!("{size:8}  {plain:10}  {bytes:11}  {encoding:12.2}  {decoding:12.2}");
    }
    Ok(())
}

fn execute(
    env: &Env,
    state: &mut MemoryState,
    frame: impl Iterator<Item = Generated>,
) -> Result<Batch, Box<dyn Error>> {
    let (mut machine, mut overlay, mut batch) = (Machine::new(), Overlay::new(&*state), Batch::default());
    for transaction in frame.map(|generated| generated.signed.transaction()) {
        let outcome = machine.execute(env, &overlay, &transaction)?;
        overlay.commit(&outcome.access);
        batch.transactions.push(Included {
            transaction: transaction.into(),
            executed: outcome.executed,
            revisions: 0,
        });
    }
    batch.changes = overlay.into_changes();
    for (chain, changes) in &batch.changes {
        changes.writes.iter().for_each(|(key, value)| state.set(*chain, *key, value.clone()));
    }
    Ok(batch)
}

/// As the builder does within a slot.
fn list_reads_once(slot: &mut [Part]) {
    let mut listed = HashSet::new();
    for Part { chain, changes, .. } in slot {
        listed.extend(changes.writes.iter().map(|(key, _)| (*chain, *key)));
        changes.reads.retain(|key| listed.insert((*chain, *key)));
    }
}
