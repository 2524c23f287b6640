//! Times each stage of verifying one slot: its busiest chain alone, and then all the others.
//!
//! `cargo run --release -p flotilla-verifier --example replay -- WORKLOAD NODE_MODULES TRANSACTIONS THREADS`

#[path = "../tests/records/fixture.rs"]
mod fixture;

use flotilla_load::{Workload, population::Uniswap};
use flotilla_protocol::{Chain, Shard, codec};
use flotilla_verifier::{Block, Export, Recovery, Segment, Witnessed, replay_chain, segments};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: u32 = 200_000;
const FRAME_TRANSACTIONS: usize = 200;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, modules, transactions, threads] = &arguments[..] else {
        return Err("usage: WORKLOAD NODE_MODULES TRANSACTIONS THREADS".into());
    };
    let workload = Workload { users: USERS, seed: rand::random(), ..Workload::read(Path::new(workload))? };
    let (uniswap, frames) =
        (Uniswap::read(Path::new(modules))?, transactions.parse::<usize>()? / FRAME_TRANSACTIONS);
    let fixture = fixture::Fixture::new(workload, Some(&uniswap), frames as u32, FRAME_TRANSACTIONS);
    let export = fixture.publish(&fixture.parts);

    let mut chains: Vec<_> = fixture.params.all_chains().iter().collect();
    chains.sort_by_key(|chain| export.record.header.blocks[chain.index()].bytes);
    let busiest = chains.split_off(chains.len() - 1);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.parse()?).thread_name(|_| "verify".into());
    pool.build()?.install(|| [busiest, chains].iter().for_each(|chains| verify(&export, chains)));
    Ok(())
}

fn verify(export: &Export, chains: &[Chain]) {
    let Export { trusted, record, witnesses } = export;
    let blocks = || chains.iter().map(|chain| &record.header.blocks[chain.index()]);
    let transactions: u64 = blocks().map(|block| block.totals.home).sum();
    let bytes: u64 = blocks().map(|block| block.bytes).sum();
    println!("{} chains, {transactions} transactions, {:.1} MB of parts", chains.len(), bytes as f64 / 1e6);

    let mut began = (Instant::now(), cpu_time());
    let mut lap = |stage| {
        let (wall, cpu) = (began.0.elapsed(), (cpu_time() - began.1).as_secs_f64());
        println!("{stage:>12}: {wall:8.0?}, {:5.1} us of CPU each", cpu * 1e6 / transactions as f64);
        began = (Instant::now(), cpu_time());
    };
    let blocks: Vec<_> =
        chains.par_iter().map(|&chain| Block::decode(record, chain).expect("a block")).collect();
    lap("decode");
    let open = |block: Block| {
        let witnesses = &witnesses[&block.chain];
        let shards: Vec<_> = Shard::all(block.chain, witnesses.len().ilog2() as u8).collect();
        let open =
            |(shard, witness): (_, &bytes::Bytes)| flotilla_trie::verify(shard, witness, &block.accesses);
        let transitions = shards.into_par_iter().zip(witnesses).map(open).collect::<Result<_, _>>();
        Witnessed::new(block, transitions.expect("true witnesses"))
    };
    let witnessed: Vec<_> = blocks.into_par_iter().map(open).collect();
    lap("witnesses");
    witnessed.par_iter().for_each(|chain| {
        replay_chain(&trusted.params, &record.header, chain, Recovery::Lanes).expect("a true block");
        assert_eq!(chain.roots.after, trusted.roots[&chain.block.chain].after);
    });
    lap("replay");

    // What the owner of a block and its helpers would do in place of that.
    let [busiest] = &witnessed[..] else { return };
    let cut = |places| Segment::cut(&record.header, busiest, places).map(|segment| codec::encode(&segment));
    let lent: Vec<_> =
        segments(&busiest.block, Duration::from_millis(500)).into_par_iter().filter_map(cut).collect();
    lap("lending");
    let replays =
        |bytes: &Vec<u8>| codec::decode(bytes).is_ok_and(|segment: Segment| segment.replays(&trusted.params));
    assert!(lent.par_iter().all(replays));
    lap("helping");
    println!("{:.1} MB of segments", lent.iter().map(Vec::len).sum::<usize>() as f64 / 1e6);
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a positive time")
}
