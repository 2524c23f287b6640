//! What holds of any program: per-chain replay is exact and cannot be fooled, and caches change nothing.

use crate::{
    network::*,
    random::{CONTRACTS, Generator},
};
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolError;
use flotilla_machine::{Error, IChains, Machine, Overlay};
use flotilla_protocol::{
    Call, CallKind, CallOutcome, Chain, Entry, EntryKind, Executed, Key, Log, StorageAccess, Transaction,
    Value,
};
use proptest::{prop_assert, prop_assert_eq, proptest};
use rand::RngExt;
use std::collections::{BTreeMap, HashSet};

const CHAINS: &[Chain] = &[A, B, C];
const TRANSACTIONS: usize = 6;

proptest! {
    /// `include` itself compares each chain's replay with the whole run.
    #[test]
    fn a_used_machine_a_new_one_and_each_chain_alone_agree(seed: u64) {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        for _ in 0..TRANSACTIONS {
            let transaction = sign(random.transaction(&network));
            let (fresh, _) = Machine::new().trace(&network.env, &network.state, &transaction).unwrap();
            prop_assert_eq!(network.include(&transaction), fresh);
        }
    }

    #[test]
    fn only_the_base_fee_leaves_the_supply(seed: u64) {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        for _ in 0..TRANSACTIONS {
            let before = network.supply();
            let executed = network.send(random.transaction(&network));
            prop_assert_eq!(network.supply() + U256::from(executed.gas_used * BASE_FEE), before);
        }
    }

    #[test]
    fn fetching_what_is_missing_ends_in_the_same_outcome(seed: u64) {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        let transaction = sign(random.transaction(&network));
        let expected = network.execute(&transaction).unwrap();
        let mut held = HashSet::new();
        loop {
            let cache = Reader(|chain, key: &Key| held.contains(&(chain, *key)).then(|| network.state.value(chain, key)));
            match network.machine.execute(&network.env, &cache, &transaction) {
                Err(Error::Missing(keys)) => prop_assert!(!keys.is_empty() && keys.into_iter().all(|key| held.insert(key))),
                result => break prop_assert_eq!(result, Ok(expected)),
            }
        }
    }

    #[test]
    fn an_overlay_lists_enough_to_repeat_the_run_and_to_reach_its_end(seed: u64) {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        let mut state = network.state.clone();
        let mut overlay = Overlay::new(&state);
        let mut history = Vec::new();
        for _ in 0..TRANSACTIONS {
            let transaction = sign(random.transaction(&network));
            let outcome = network.include(&transaction);
            overlay.commit(&outcome.access);
            history.push((transaction, outcome));
        }
        let changes = overlay.into_changes();

        let listed = |chain, key: &Key| changes.get(&chain).is_some_and(|changes| changes.keys().any(|listed| listed == key));
        let witness = Reader(|chain, key: &Key| listed(chain, key).then(|| state.value(chain, key)));
        let mut overlay = Overlay::new(&witness);
        for (transaction, outcome) in history {
            prop_assert_eq!(&network.machine.execute(&network.env, &overlay, &transaction).unwrap(), &outcome);
            overlay.commit(&outcome.access);
        }
        for (chain, changes) in changes {
            changes.writes.into_iter().for_each(|(key, value)| state.set(chain, key, value));
        }
        prop_assert_eq!(state, network.state);
    }

    #[test]
    fn no_false_record_passes_every_chain_and_the_links(seed: u64) {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        for _ in 0..TRANSACTIONS {
            let transaction = sign(random.transaction(&network));
            let executed = network.execute(&transaction).unwrap().executed;
            let truth = entries(&transaction, &executed);
            for _ in 0..20 {
                let forged = forge(&mut random, &mut network, &transaction, &executed);
                // With no entry at all, the transaction is simply not in the record.
                let harmless = forged == truth || forged.is_empty();
                prop_assert_eq!(network.verify(&transaction, &forged).is_ok(), harmless, "{:#?}", forged);
            }
            network.include(&transaction);
        }
    }
}

#[test]
fn random_programs_reach_the_hard_cases() {
    let mut seen = BTreeMap::<&str, u32>::new();
    for seed in 0..200 {
        let mut random = Generator::new(seed, CHAINS);
        let mut network = random.network();
        let Executed { journal, context, .. } = network.send(random.transaction(&network));
        let any = |test: &dyn Fn(&Call) -> bool| u32::from(journal.iter().any(test));
        let undone_later = |call: &Call| call.undone.is_some_and(|tick| tick > call.exited + 1);
        for (case, reached) in [
            ("callback", any(&|call| call.to_chain == context.home)),
            ("caught rollback", any(&|call| context.success && undone_later(call))),
            (
                "rollback between guests",
                any(&|call| ![call.from_chain, call.to_chain].contains(&context.home) && undone_later(call)),
            ),
            ("undeclared", any(&|call| call.response.outcome == CallOutcome::Undeclared)),
            ("leg", any(&|call| call.request.kind == CallKind::Leg)),
            ("static", any(&|call| call.request.kind == CallKind::Static)),
            ("sweep", any(&|call| call.request.kind == CallKind::Sweep && call.undone.is_none())),
            ("undone sweep", any(&|call| call.request.kind == CallKind::Sweep && call.undone.is_some())),
            ("no code", any(&|call| call.response.output.starts_with(&IChains::NoCode::SELECTOR))),
            ("value", any(&|call| context.success && !call.request.value.is_zero())),
            ("refund", any(&|call| call.response.gas_refunded != 0)),
            ("out of gas", any(&|call| call.response.gas_used == call.request.gas)),
        ] {
            *seen.entry(case).or_default() += reached;
        }
    }
    assert!(seen.values().all(|count| *count > 0), "{seen:?}");
}

/// The record of a builder that lies, in one of the ways that it could.
fn forge(
    random: &mut Generator,
    network: &mut Network,
    transaction: &Transaction,
    truth: &Executed,
) -> BTreeMap<Chain, Entry> {
    let mut executed = truth.clone();
    match random.rng.random_range(0..10) {
        // The same lie at both ends of each call, which the links cannot catch.
        0..6 => {
            for _ in 0..random.pick(&[1, 1, 2, 3]) {
                alter(random, &mut executed);
            }
            executed.journal.sort_by_key(|call| call.entered);
            entries(transaction, &executed)
        }
        // A true run, but on a state that one chain never had.
        6 => {
            let (chain, key) = (
                random.pick(CHAINS),
                Key::Storage(random.pick(&CONTRACTS), U256::from(random.pick(&[0, 1, 2]))),
            );
            let wrong = Value::word(U256::from(77));
            let state = Reader(|on, asked: &Key| {
                Some(if (on, *asked) == (chain, key) {
                    wrong.clone()
                } else {
                    network.state.value(on, asked)
                })
            });
            entries(
                transaction,
                &network.machine.execute(&network.env, &state, transaction).unwrap().executed,
            )
        }
        // Some guests come from another transaction, so each replays well by itself.
        7 | 8 => {
            let other = sign(random.transaction(network));
            let other_executed = network.execute(&other).unwrap().executed;
            let mut forged = entries(transaction, truth);
            for (chain, entry) in entries(&other, &other_executed) {
                if entry.kind == EntryKind::Guest && chain != truth.context.home && random.rng.random() {
                    forged.insert(chain, Entry { context: truth.context, ..entry });
                }
            }
            forged
        }
        // One chain's entry is dropped, or is a guest that nothing called.
        _ => {
            let (mut forged, chain) = (entries(transaction, truth), random.pick(&[A, B, C, D]));
            forged.remove(&chain);
            if random.rng.random() {
                let (logs, calls) = (Vec::new(), Vec::new());
                forged.insert(
                    chain,
                    Entry { rank: 0, context: truth.context, kind: EntryKind::Guest, logs, calls },
                );
            }
            forged
        }
    }
}

fn alter(random: &mut Generator, executed: &mut Executed) {
    let Executed { context, gas_used, output, logs, journal } = executed;
    if journal.is_empty() || random.rng.random_bool(0.15) {
        match random.rng.random_range(0..9) {
            0 => context.success ^= true,
            1 => context.signer = X,
            2 => context.gas_price += 1,
            3 => context.declared.insert(D),
            4 => context.hash[0] ^= 1,
            5 => context.home = random.pick(CHAINS),
            6 => *gas_used += 1,
            7 => *output = longer(output),
            _ if random.rng.random() => drop(logs.pop()),
            _ => logs.push((random.pick(CHAINS), Log { address: X, topics: Vec::new(), data: Bytes::new() })),
        }
        return;
    }
    let last_tick =
        journal.iter().map(|call| call.undone.unwrap_or(0).max(call.exited)).max().unwrap().min(1_000);
    let tick =
        if random.rng.random_bool(0.05) { u32::MAX } else { random.rng.random_range(0..=last_tick + 2) };
    let index = random.rng.random_range(0..journal.len());
    let Call { from_chain, to_chain, request, response, entered, exited, undone, effects } =
        &mut journal[index];
    let access = StorageAccess { address: X, slot: U256::ONE, value: U256::ONE };
    match random.rng.random_range(0..25) {
        0 => *from_chain = random.pick(CHAINS),
        1 => *to_chain = random.pick(CHAINS),
        2 => request.kind = random.pick(&[CallKind::Leg, CallKind::Call, CallKind::Static, CallKind::Sweep]),
        3 => (request.kind, request.caller) = (CallKind::Leg, USER),
        4 => request.to = random.pick(&[X, Y, Z, Address::ZERO]),
        5 => request.value = random.pick(&[U256::ZERO, U256::ONE, U256::MAX]),
        6 => request.gas = random.pick(&[0, request.gas.wrapping_add(1), u64::MAX]),
        7 => request.depth = random.pick(&[0, 1, 2, 1_025, u16::MAX]),
        8 => request.origin_chain = random.pick(CHAINS),
        9 => request.input = longer(&request.input),
        10 => {
            response.outcome =
                random.pick(&[CallOutcome::Success, CallOutcome::Failure, CallOutcome::Undeclared])
        }
        11 => response.gas_used = random.pick(&[0, response.gas_used.wrapping_add(1), u64::MAX]),
        12 => response.gas_refunded = random.pick(&[0, 1, i64::MIN, i64::MAX]),
        13 => response.output = longer(&response.output),
        14 => *entered = tick,
        15 => *exited = tick,
        16 | 17 => *undone = Some(tick),
        18 => *undone = None,
        19 => effects.reads.push(access),
        20 => effects.writes.push(access),
        21 => drop(journal.remove(index)),
        22 => {
            let again = Call {
                entered: last_tick + 1,
                exited: last_tick + 2,
                undone: None,
                ..journal[index].clone()
            };
            journal.push(again);
        }
        // Every later event moves up, leaving a gap in which no chain has control.
        23 => {
            for call in journal {
                let ticks = [&mut call.entered, &mut call.exited].into_iter().chain(&mut call.undone);
                ticks.filter(|later| **later >= tick).for_each(|later| *later = later.saturating_add(1));
            }
        }
        // One whole rollback is hidden.
        _ => {
            let hidden = *undone;
            journal.iter_mut().filter(|call| call.undone == hidden).for_each(|call| call.undone = None);
        }
    }
}

fn longer(bytes: &Bytes) -> Bytes {
    [&bytes[..], &[0]].concat().into()
}
