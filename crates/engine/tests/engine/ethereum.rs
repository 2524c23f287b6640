//! Ethereum's state tests, run from deliberately stale state. The reference is the serial engine, at Osaka.

use crate::duel::{apart, difference, eager};
use alloy_consensus::TxEnvelope;
use alloy_primitives::U256;
use flotilla_engine::{Engine, Limits, Stats};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Account, Key, Params, TX_GAS_CAP, Transaction, Value};
use rayon::prelude::*;
use state_tests::{CHAIN, find_files, load};
use std::{path::Path, sync::Arc};

/// The transaction, then twice more with the next nonces, so that workers run the repeats on stale state.
fn thrice(transaction: &Transaction) -> Vec<Arc<Transaction>> {
    let repeat = |ahead: u64| {
        let mut repeat = transaction.clone();
        let (nonce, gas_limit) = match &mut repeat.envelope {
            TxEnvelope::Legacy(signed) => {
                let tx = signed.tx_mut();
                (&mut tx.nonce, &mut tx.gas_limit)
            }
            TxEnvelope::Eip2930(signed) => {
                let tx = signed.tx_mut();
                (&mut tx.nonce, &mut tx.gas_limit)
            }
            TxEnvelope::Eip1559(signed) => {
                let tx = signed.tx_mut();
                (&mut tx.nonce, &mut tx.gas_limit)
            }
            _ => return None,
        };
        *nonce = nonce.checked_add(ahead)?;
        // Most cases ask for more gas than Osaka allows.
        *gas_limit = TX_GAS_CAP.min(*gas_limit);
        Some(Arc::new(repeat))
    };
    (0..3).filter_map(repeat).collect()
}

/// A state with other balances, and with other words in the slots that are set and in each contract's first few.
fn scrambled(state: &MemoryState) -> MemoryState {
    let mut scrambled = state.clone();
    for (chain, key, value) in state.iter() {
        if let (Key::Account(address), Value::Account(account)) = (key, value) {
            let balance = account.balance.saturating_add(U256::from(12_345));
            scrambled.set(chain, *key, Value::account(Account { balance, ..*account }));
            for slot in (0..4).map(|slot| Key::Storage(*address, U256::from(slot))) {
                scrambled.set(chain, slot, Value::word(state.value(CHAIN, &slot).as_word() ^ U256::ONE));
            }
        } else if let Key::Storage(..) = key {
            scrambled.set(chain, *key, Value::word(value.as_word() ^ U256::ONE));
        }
    }
    scrambled
}

/// Returns the number of cases and the engine's counts.
fn run_file(path: &Path) -> (u64, Stats) {
    let params = Params::default();
    let (mut parallel, mut serial) = (eager(&params), Engine::serial(params));
    let cases = load(path).unwrap();
    for case in &cases {
        let offer = case.transaction.as_ref().map(thrice).unwrap_or_default();
        // Programs learned on the wrong state meet the right one, and then those learned on the right one do.
        for state in [&scrambled(&case.state), &*case.state, &*case.state, &*case.state] {
            let [ours, theirs] = [&mut parallel, &mut serial]
                .map(|engine| engine.execute_in(&case.env, state, &offer, Limits::NONE));
            assert_eq!(difference(&ours, &theirs), None, "{}", case.name);
            parallel.wait_for_background();
            assert_eq!(parallel.stats().rejected_traces, 0, "{}", case.name);
        }
    }
    (cases.iter().filter(|case| case.transaction.is_some()).count() as u64, parallel.stats())
}

#[test]
#[ignore = "needs Ethereum's state tests, in the folder that STATE_TESTS names"]
fn ethereums_state_tests_equal_serial_execution_from_stale_state() {
    let files = find_files(std::env::var("STATE_TESTS").unwrap().as_ref()).unwrap();
    let count = |path: &std::path::PathBuf| {
        let (cases, stats) = apart(|| run_file(path));
        [cases, stats.redone + stats.composed, stats.speculated + stats.serial]
    };
    let add = |a: [u64; 3], b: [u64; 3]| std::array::from_fn(|at| a[at] + b[at]);
    let [cases, by_programs, by_machine] = files.par_iter().map(count).reduce(|| [0; 3], add);
    println!("{cases} cases; {by_programs} transactions run by programs and {by_machine} by the machine");
    assert!(by_programs > cases);
}
