//! A crossing or a leg whose input no code would read.

use crate::{asm::*, network::*};
use alloy_primitives::{Address, U256};
use alloy_sol_types::SolError;
use flotilla_machine::{Error, IChains, proxy_of};
use flotilla_protocol::{ChainIds, Key, Rules, SYSTEM_ADDRESS};

#[test]
fn every_way_to_cross_fails_from_version_4_of_the_rules() {
    for (rules, is_delegated) in [(Rules::V3, false), (Rules::V4, false), (Rules::V4, true)] {
        for (chain, to, input) in [
            (B, SYSTEM_ADDRESS, call_on(B, Y, &[1])),
            (B, SYSTEM_ADDRESS, read_on(B, Y, &[1])),
            (B, proxy_of(B, Y, ChainIds::TEST), vec![1]),
            (B, SYSTEM_ADDRESS, run(&[(B, Y, 5, &[1])])),
            (A, SYSTEM_ADDRESS, run(&[(A, Y, 5, &[1])])),
        ] {
            let mut network = Network::new();
            network.env.rules = rules;
            network.call(SYSTEM_ADDRESS, &open(B, Y), &[]);
            if is_delegated {
                network.deploy(chain, Y, asm().ops(&[0xef, 1, 0]).ops(Z.as_slice()));
            }
            let executed = network.call(to, &input, &[B]);
            let error = IChains::NoCode { chainId: U256::from(chain.id(ChainIds::TEST)), target: Y };
            assert_eq!(executed.context.success, rules < Rules::V4);
            assert_eq!(executed.output == error.abi_encode(), rules >= Rules::V4);
        }
    }
}

#[test]
fn a_plain_payment_and_a_precompile_need_no_code() {
    let mut network = Network::new();
    let legs = run(&[(B, Y, 5, &[]), (B, Z, 0, &[]), (B, Address::with_last_byte(4), 0, &[7; 32])]);
    assert!(network.call(SYSTEM_ADDRESS, &legs, &[]).output.ends_with(&[7; 32]));
    assert_eq!(network.balance(B, Y), 5);
}

#[test]
fn a_caller_that_catches_it_keeps_its_coins_and_its_gas() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_as(CALL, SYSTEM_ADDRESS, 5, &call_on(B, Y, &[1])).finish(RETURN));
    network.fund(A, X, 5);
    let executed = network.call(X, &[], &[B]);
    assert!(executed.context.success && executed.output[..] == [0; 32] && executed.logs.is_empty());
    assert_eq!(executed.journal[0].response.gas_used, 25_000 + 9_000 + 2_600 + 25_000);
    assert_eq!([network.balance(A, X), network.balance(B, Y)], [5, 0]);
    assert_eq!(network.account(B, proxy_of(A, X, ChainIds::TEST)), Default::default());
}

#[test]
fn a_target_that_is_not_yet_fetched_does_not_hide_the_keys_after_it() {
    let mut network = Network::new();
    let typed_call = |chain| asm().call(SYSTEM_ADDRESS, &call_on(chain, Y, &[1])).if_zero(asm().revert());
    network.deploy(A, X, typed_call(B).then(typed_call(C)));
    let transaction = sign(network.tx(A, X, &[], &[B, C]));
    let at_home = Reader(|chain, key: &Key| (chain == A).then(|| network.state.value(chain, key)));
    let Err(Error::Missing(keys)) = network.machine.execute(&network.env, &at_home, &transaction) else {
        panic!("nothing is missing")
    };
    assert!(keys.contains(&(C, Key::Account(Y))));
}

#[test]
fn a_state_that_lacks_an_accounts_code_gives_no_result() {
    let mut network = Network::new();
    network.deploy(A, X, asm().push(1).finish(RETURN));
    let code = Key::Code(network.account(A, X).code_hash.unwrap());
    let transaction = sign(network.tx(A, X, &[], &[]));
    let torn = Reader(|chain, key: &Key| {
        Some(if *key == code { Default::default() } else { network.state.value(chain, key) })
    });
    let outcome = network.machine.execute(&network.env, &torn, &transaction);
    assert!(matches!(outcome, Err(Error::Missing(keys)) if keys == [(A, code)]));
}
