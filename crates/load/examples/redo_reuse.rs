//! Measures how much of a redo could be reused, and how small a patch would be, after one competing swap.
//!
//! `cargo run --release -p flotilla-load --example redo_reuse -- WORKLOAD NODE_MODULES`

use flotilla_load::offline::Offline;
use flotilla_machine::{Access, Env, Machine, MemoryState, Overlay};
use flotilla_protocol::{Batch, Chain, ChainSet, Included, RecordHeader};
use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    path::Path,
    time::{Duration, Instant},
};
use zstd::zstd_safe::{CCtx, CParameter, DCtx};

const FRAME: usize = 320;
const FRAMES: usize = 600;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, modules] = &arguments[..] else { return Err("usage: WORKLOAD NODE_MODULES".into()) };
    let mut offline = Offline::new(Path::new(workload), Path::new(modules), 1_000_000)?;
    let (mut old_state, mut new_state) = (offline.state.clone(), offline.state.clone());
    let env = Env::new(&offline.params, &RecordHeader::genesis(&offline.params).child(0, 1_800_000_000));
    let mut all = offline.execute(FRAME * FRAMES)?.transactions;
    let is_hot = |it: &Included| {
        it.transaction.nonce() == 0 && it.executed.logs.iter().filter(|(on, _)| on.number() == 7).count() >= 4
    };
    let competitor = all.remove(all.iter().rposition(is_hot).ok_or("no swap")?);
    run(&env, &mut new_state, &[competitor], 0);

    let (mut differ, mut counts) = (HashSet::new(), [0; 4]);
    let (mut olds, mut merged_state) = (Vec::new(), new_state.clone());
    let mut news = Vec::new();
    for frame in all.chunks(FRAME) {
        let ((old, saw), (new, sees)) =
            (run(&env, &mut old_state, frame, 0), run(&env, &mut new_state, frame, 1));
        counts[0] +=
            old.transactions.iter().zip(&new.transactions).filter(|(a, b)| a.executed != b.executed).count();
        counts[1] += saw.iter().zip(&sees).filter(|(a, b)| a != b).count();
        // With keys but no values, whatever shares a written key with a rerun runs again too.
        let (mut tainted, mut reruns) = (HashSet::new(), vec![false; saw.len()]);
        let written: HashSet<_> =
            saw.iter().flat_map(|it| it.writes().map(|(chain, key, _)| (chain, *key))).collect();
        let keys = |at: usize| saw[at].touches.iter().map(|it| (it.chain, it.key));
        while let Some(at) = (0..saw.len())
            .find(|at| !reruns[*at] && keys(*at).any(|key| differ.contains(&key) || tainted.contains(&key)))
        {
            reruns[at] = true;
            tainted.extend(keys(at).filter(|key| written.contains(key)));
        }
        counts[2] += reruns.iter().filter(|it| **it).count();
        // A frame lists keys only by chain.
        let chains: ChainSet =
            (0..saw.len()).flat_map(keys).filter(|key| differ.contains(key)).map(|key| key.0).collect();
        counts[3] += old
            .transactions
            .iter()
            .filter(|it| it.executed.touched().iter().any(|on| chains.contains(on)))
            .count();
        for (chain, key, _) in saw.iter().chain(&sees).flat_map(Access::writes) {
            use flotilla_protocol::StateReader;
            match old_state.get(chain, key) == new_state.get(chain, key) {
                true => differ.remove(&(chain, *key)),
                false => differ.insert((chain, *key)),
            };
        }
        olds.push(packed(old));
        news.push(packed(new));
    }
    let [changed, by_values, by_keys, by_frames] = counts.map(|count| 100 * count / all.len());
    println!(
        "{changed}% of receipts change. Reruns: {by_values}% by values, {by_keys}% by keys, {by_frames}% by frames"
    );
    let merged =
        Vec::from_iter(all.chunks(6 * FRAME).map(|it| packed(run(&env, &mut merged_state, it, 1).0)));
    for level in [-1, 1, 3] {
        patch(&olds, &news, level);
        patch(&olds, &merged, level);
    }
    Ok(())
}

fn run(env: &Env, state: &mut MemoryState, frame: &[Included], revisions: u16) -> (Batch, Vec<Access>) {
    let (mut machine, mut overlay, mut batch, mut saw) =
        (Machine::new(), Overlay::new(&*state), Batch::default(), Vec::new());
    for Included { transaction, .. } in frame {
        let outcome = machine.execute(env, &overlay, transaction).expect("it is valid");
        overlay.commit(&outcome.access);
        batch.transactions.push(Included {
            transaction: transaction.clone(),
            executed: outcome.executed,
            revisions,
        });
        saw.push(outcome.access);
    }
    batch.changes = overlay.into_changes();
    for (chain, changes) in &mut batch.changes {
        changes.reads.clear();
        changes.writes.iter().for_each(|(key, value)| state.set(*chain, *key, value.clone()));
    }
    (batch, saw)
}

/// Each chain's part: its stored length, and its bytes before compression.
type Packed = BTreeMap<Chain, (usize, Vec<u8>)>;

fn packed(batch: Batch) -> Packed {
    let parts = batch.into_parts(0).into_iter().map(|part| (part.chain, part.encode().1.0));
    parts
        .map(|(chain, stored)| (chain, (stored.len(), zstd::decode_all(&stored[1..]).expect("it is zstd"))))
        .collect()
}

fn patch(olds: &[Packed], news: &[Packed], level: i32) {
    let (mut whole, mut patched, mut times) = (0, 0, [Duration::ZERO; 2]);
    let group = olds.len() / news.len();
    for (olds, new) in olds.chunks(group).zip(news) {
        let base =
            |chain| olds.iter().filter_map(|old| Some(&old.get(chain)?.1[..])).collect::<Vec<_>>().concat();
        let bases = Vec::from_iter(new.keys().map(base));
        let (mut maker, mut expander) = (CCtx::create(), DCtx::create());
        let mut compressor = zstd::bulk::Compressor::new(-1).expect("a valid level");
        maker.set_parameter(CParameter::CompressionLevel(level)).expect("a valid level");
        for ((stored, packed), base) in new.values().zip(&bases) {
            let (started, mut patch, mut again) =
                (Instant::now(), Vec::with_capacity(2 * packed.len() + 99), Vec::with_capacity(packed.len()));
            maker.ref_prefix(base).and_then(|_| maker.compress2(&mut patch, packed)).expect("it fits");
            let made = Instant::now();
            expander.ref_prefix(base).and_then(|_| expander.decompress(&mut again, &patch)).expect("it fits");
            assert_eq!(compressor.compress(&again).expect("it is in memory").len() + 1, *stored);
            times = [times[0] + (made - started), times[1] + made.elapsed()];
            (whole, patched) = (whole + stored, patched + patch.len());
        }
    }
    let ([whole, patched], [make, expand]) =
        ([whole, patched].map(|it| it / (FRAME * FRAMES)), times.map(|it| it / (FRAME * FRAMES) as u32));
    println!(
        "{group} old frames in each, level {level}: {whole} bytes whole, {patched} patched; {make:?} to make, {expand:?} to expand"
    );
}
