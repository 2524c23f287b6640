//! A redo by the parallel engine, against the plain machine.

use super::{passing::anything, *};
use flotilla_machine::{Env, Machine, Overlay};
use flotilla_protocol::{Chain, StateReader};
use rand::{SeedableRng, rngs::StdRng};

struct Genesis;

impl StateReader for Genesis {
    fn get(&self, _: Chain, key: &Key) -> Option<Value> {
        Some(state(key))
    }
}

#[test]
fn a_redo_after_competitors_equals_serial_execution() {
    let [mut same, mut changed, mut other_paths, mut failed, mut dropped] = [0; 5];
    for seed in 0..16 {
        let (mut rng, mut before) = (StdRng::seed_from_u64(seed), idle());
        let first = Vec::from_iter((0..20).map(|_| anything(&mut rng, &before)));
        for _ in 0..20 {
            before.submit([(); 8].map(|()| anything(&mut rng, &before)).each_ref());
        }
        let mut bench = Bench { commits: true, state, ..Bench::parallel() };
        bench.take_over();
        bench.abandon_for(&first, &before.frames);
        bench.load_all();
        bench.finish(&[]);

        let params = Params::default();
        let env = Env::new(&params, &RecordHeader::genesis(&params).child(1, 0));
        let (mut machine, mut state, mut serial) = (Machine::new(), Overlay::new(&Genesis), Vec::new());
        let revoked = before.transactions.iter().zip(before.results.iter().map(Some));
        for (transaction, old) in first.iter().map(|it| (it, None)).chain(revoked) {
            let ran = machine.execute(&env, &state, transaction).ok();
            let outcome = ran.or_else(|| old.and_then(|_| machine.fail(&env, &state, transaction).ok()));
            outcome.iter().for_each(|outcome| state.commit(&outcome.access));
            let new = outcome.map(|outcome| outcome.executed);
            match (old, &new) {
                (None, _) => {}
                (_, None) => dropped += 1,
                (_, Some(new)) if new.gas_used == 0 => failed += 1,
                (Some(old), Some(new)) if old.gas_used != new.gas_used => other_paths += 1,
                (Some(old), Some(new)) if old != new => changed += 1,
                _ => same += 1,
            }
            serial.extend(new);
        }
        assert_eq!(bench.results, serial, "seed {seed}");
        for (chain, changes) in state.into_changes() {
            changes.writes.into_iter().for_each(|(key, value)| assert_eq!(bench.value((chain, key)), value));
        }
    }
    let reached = [same, changed, other_paths, failed, dropped];
    assert!(reached.iter().all(|count| *count > 0), "{reached:?}");
}
