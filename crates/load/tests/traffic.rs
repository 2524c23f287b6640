//! Generated transactions, run through the combined machine on the generated genesis.

use alloy_primitives::U256;
use alloy_sol_types::SolError;
use flotilla_load::{
    Population, Traffic, Workload,
    contracts::Contract,
    history::{Class, Plan},
    population::Uniswap,
    traffic::Generated,
};
use flotilla_machine::{Env, IChains, Machine, MemoryState};
use flotilla_protocol::{ChainIds, Executed, Key, Params, RecordHeader, Transaction, genesis::GenesisState};
use std::{collections::BTreeSet, path::Path};

fn workload(seconds: u32, phase: &str, mix: &str) -> Workload {
    let text = format!(
        "name = 'test'\nseed = 5\nchains = 8\nusers = 300\n\
         [[phase]]\nseconds = {seconds}\nrate = 100\nuser_skew = 0.8\nchain_skew = 0.6\n{phase}\nmix = [{{ share = 1, {mix} }}]"
    );
    Workload::parse(&text).unwrap()
}

fn uniswap() -> Uniswap {
    Uniswap::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/node_modules"))
        .expect("run `npm ci` in tests/")
}

/// Executes the whole workload in order, with real signature recovery, and gives each result with the keys it wrote.
fn execute(workload: Workload, uniswap: Option<&Uniswap>) -> Vec<(Generated, Executed, Vec<Key>)> {
    let population = Population::of(&workload, uniswap.is_some());
    let genesis = population.state(population.genesis(uniswap, &[]).unwrap());
    let mut state = MemoryState::default();
    for chain in population.all_chains().iter() {
        let mut seen = BTreeSet::new();
        for chunk in 0..genesis.chunks(chain) {
            genesis.produce(chain, chunk, &mut |key, value| {
                assert!(seen.insert(key), "{key:?} is produced twice");
                let filler = (chunk >= genesis.first_filler_chunk()).then(|| value.clone());
                assert_eq!(genesis.filler_value(chain, &key), filler);
                state.set(chain, key, value);
            });
        }
    }
    let params = Params { chains: population.chains, ..Params::default() };
    let env = Env::new(&params, &RecordHeader::genesis(&params).child(0, 1_800_000_000));
    let traffic = Traffic::new(workload, population).unwrap();
    let mut machine = Machine::new();
    let run = |generated: Generated| {
        let transaction = Transaction::recover(generated.signed.raw.clone(), ChainIds::TEST).unwrap();
        assert_eq!((transaction.signer, transaction.hash), (generated.signed.signer, generated.signed.hash));
        let outcome = machine.execute(&env, &state, &transaction).unwrap();
        state.commit(&outcome.access);
        assert_eq!(outcome.executed.context.declared, generated.signed.declared);
        for (chain, log) in &outcome.executed.logs {
            traffic.prices.observe(*chain, (0, generated.id, 0), log.address, &log.topics, &log.data);
        }
        if outcome.executed.context.success {
            let written = outcome.access.writes().map(|(chain, ..)| chain).collect();
            assert_eq!(generated.signed.declared, written, "each chain of the span is written");
        }
        (generated, outcome.executed, outcome.access.writes().map(|(_, key, _)| *key).collect())
    };
    traffic.lane(0, 1).map(run).collect()
}

fn assert_ends_as_planned(mix: &str, uniswap: Option<&Uniswap>) {
    let mix = format!("{mix}, fail_share = 0.2, undeclared_share = 0.2");
    let results = execute(workload(2, "cold_share = 0.3", &mix), uniswap);
    for plan in [Plan::Succeed, Plan::Fail, Plan::Undeclared] {
        assert!(results.iter().any(|(generated, ..)| generated.plan == plan));
    }
    for (generated, executed, _) in results {
        let expected: &[u8] = match generated.plan {
            Plan::Succeed | Plan::MayRevert | Plan::Compete => &[],
            Plan::Fail => &alloy_primitives::keccak256("Rejected()").0[..4],
            Plan::Undeclared => &IChains::UndeclaredChain::SELECTOR,
        };
        assert_eq!(executed.context.success, generated.plan == Plan::Succeed, "{mix}: {executed:?}");
        assert!(executed.output.starts_with(expected), "{mix}: {executed:?}");
    }
}

const POOL_KINDS: [&str; 6] = [
    "kind = 'swap', slippage_bps = 1",
    "kind = 'swap', slippage_bps = 1, buy_share = 0.7",
    "kind = 'add_liquidity'",
    "kind = 'remove_liquidity'",
    "kind = 'cross_swap', span = [2, 5], slippage_bps = 1",
    "kind = 'cross_arbitrage', span = [2, 5]",
];

#[test]
fn every_kind_ends_as_planned_on_the_embedded_contracts() {
    let plain = [
        "kind = 'transfer'",
        "kind = 'token_transfer'",
        "kind = 'cross_payment', span = [2, 8]",
        "kind = 'deploy'",
        "kind = 'burn_gas', gas = 100000",
        "kind = 'tangle', gas = 60000, pool = { chain = 2 }",
    ];
    plain.iter().chain(&POOL_KINDS).for_each(|mix| assert_ends_as_planned(mix, None));
    for kind in POOL_KINDS {
        assert_ends_as_planned(&format!("{kind}, pool = {{ chain = 7, index = 2, version = 'v2' }}"), None);
    }
}

#[test]
fn every_pool_kind_ends_as_planned_on_uniswap() {
    let uniswap = uniswap();
    for kind in POOL_KINDS {
        for pool in [
            "",
            ", pool = { chain = 7, version = 'v2' }",
            ", pool = { chain = 3, index = 1, version = 'v3' }",
        ] {
            assert_ends_as_planned(&format!("{kind}{pool}"), Some(&uniswap));
        }
    }
}

#[test]
fn burn_gas_spends_what_it_is_told() {
    for (gas, tolerance) in [(30_000, 0.05), (1_000_000, 0.01), (1 << 24, 0.04)] {
        let mut workload = workload(1, "", &format!("kind = 'burn_gas', gas = {gas}"));
        workload.set_rate(2.0);
        for (_, executed, _) in execute(workload, None) {
            assert!(executed.context.success);
            assert!(
                (executed.gas_used as f64 / f64::from(gas) - 1.0).abs() < tolerance,
                "{}",
                executed.gas_used
            );
        }
    }
}

#[test]
fn cold_transactions_reach_all_over_the_cold_state_and_never_repeat() {
    let mut workload = workload(10, "cold_share = 1", "kind = 'transfer'");
    workload.cold_keys = Some(4000);
    let mut touched = BTreeSet::new();
    for (generated, _, written) in execute(workload, None) {
        assert_eq!(generated.class, Class::Cold);
        let in_vault = |key: &Key| match key {
            Key::Storage(address, slot) if *address == Contract::Vault.address() => Some(*slot),
            _ => None,
        };
        assert!(touched.insert((generated.signed.home, written.iter().find_map(in_vault).unwrap())));
    }
    let tenths: BTreeSet<U256> = touched.iter().map(|(_, slot)| slot / U256::from(400)).collect();
    assert_eq!(tenths.len(), 10);
}

#[test]
fn lanes_split_one_schedule_by_sender() {
    let workload = workload(20, "", "kind = 'cross_payment', span = [2, 5]");
    let traffic = Traffic::new(workload.clone(), Population::of(&workload, false)).unwrap();
    let summary = |generated: Generated| {
        (generated.id, generated.scheduled, generated.user, generated.signed.nonce, generated.signed.declared)
    };
    let whole: Vec<_> = traffic.lane(0, 1).map(summary).collect();
    let mut split: Vec<_> = (0..3).flat_map(|index| traffic.lane(index, 3)).map(summary).collect();
    split.sort_by_key(|(id, ..)| *id);
    assert_eq!(whole, split);
    assert_eq!((whole.len(), whole[1999].1), (2000, 19_990_000));
    for span in 2..=5 {
        assert!((420..580).contains(&whole.iter().filter(|sent| sent.4.len() == span).count()));
    }
    let top = whole.iter().filter(|sent| sent.2 == 0).count();
    assert!((130..230).contains(&top), "Zipf 0.8 gives the first of 300 users 9%, not {top} of 2000");
}

#[test]
fn a_refused_nonce_is_used_again_first() {
    let mut workload = workload(1, "", "kind = 'transfer'");
    workload.users = 1;
    let mut lane = Traffic::new(workload.clone(), Population::of(&workload, false)).unwrap().lane(0, 1);
    let account = (0, lane.nth(4).unwrap().signed.home);
    [3, 0, 1].into_iter().for_each(|nonce| lane.release_nonce(account, 0, nonce));
    lane.skip_nonces(account, 0, 1);
    assert_eq!(lane.take(3).map(|generated| generated.signed.nonce).collect::<Vec<_>>(), [1, 3, 5]);
}

#[test]
fn the_development_accounts_are_the_well_known_ones() {
    let accounts = flotilla_load::dev_accounts();
    assert_eq!(accounts[0].address.to_string(), "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266");
    assert_eq!(accounts[9].address.to_string(), "0xa0Ee7A142d267C1f36714E4a8F75612F20a79720");
}
