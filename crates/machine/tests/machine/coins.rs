//! Coins that cross: their logs, and those that wait at a proxy.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256, address, keccak256};
use flotilla_machine::proxy_of;
use flotilla_protocol::{CallKind, Chain, ChainIds, Log, Rules, SYSTEM_ADDRESS};

fn paid(chain: Chain, from: Address, to: Address, amount: u64) -> (Chain, Log) {
    let topics = vec![keccak256("Transfer(address,address,uint256)"), from.into_word(), to.into_word()];
    let address = address!("0xfffffffffffffffffffffffffffffffffffffffe");
    (chain, Log { address, topics, data: U256::from(amount).to_be_bytes_vec().into() })
}

/// Nine coins wait on chain A at the open proxy of Y on chain B.
fn with_waiting_coins(target: Asm) -> (Network, Address) {
    let (mut network, proxy) = (Network::new(), proxy_of(B, Y, ChainIds::TEST));
    network.deploy(B, Y, target);
    network.fund(A, proxy, 9);
    network.call(SYSTEM_ADDRESS, &open(B, Y), &[]);
    (network, proxy)
}

#[test]
fn each_paying_leg_has_a_log_before_its_targets_own_and_costs_what_it_did() {
    let [old, new] = [Rules::V3, Rules::V4].map(|rules| {
        let mut network = Network::new();
        network.env.rules = rules;
        network.deploy(B, Y, asm().log(1));
        network.call(
            SYSTEM_ADDRESS,
            &run(&[(A, Z, 3, &[]), (B, Y, 4, &[]), (C, Z, 0, &[]), (C, USER, 5, &[])]),
            &[],
        )
    });
    let [own] = old.logs.try_into().unwrap();
    assert_eq!(new.logs, [paid(A, USER, Z, 3), paid(B, USER, Y, 4), own, paid(C, USER, USER, 5)]);
    assert_eq!(new.gas_used, old.gas_used);
}

#[test]
fn only_the_payments_that_last_have_logs() {
    let mut network = Network::new();
    let pay = |to, value| asm().call_as(CALL, SYSTEM_ADDRESS, value, &call_on(B, to, &[]));
    network.deploy(B, Y, asm().revert());
    network.deploy(A, Y, pay(Z, 1).revert());
    network.deploy(A, X, asm().call_as(CALL, Y, 1, &[]).then(pay(Y, 2)).then(pay(Z, 3)));
    let executed = network.send(TxEip1559 { value: U256::from(6), ..network.tx(A, X, &[], &[B]) });
    assert_eq!(executed.journal.len(), 3);
    assert_eq!(executed.logs, [paid(B, proxy_of(A, X, ChainIds::TEST), Z, 3)]);
}

#[test]
fn waiting_coins_reach_a_target_that_takes_no_calls_and_show_in_its_trace() {
    let (mut network, proxy) = with_waiting_coins(asm().revert());
    let transaction = sign(network.tx(A, proxy, &[], &[B]));
    let (_, root) = network.machine.trace(&network.env, &network.state, &transaction).unwrap();
    let executed = network.include(&transaction).executed;

    assert_eq!([network.balance(A, proxy), network.balance(B, Y)], [0, 9]);
    assert_eq!(executed.logs, [paid(B, proxy, Y, 9)]);
    assert_eq!(executed.journal[0].response.gas_used, 2_600 + 9_000 - 2_300);
    assert_eq!(network.account(B, proxy), Default::default());
    let [frame] = root.calls.try_into().unwrap();
    assert_eq!((frame.chain, frame.from, frame.to, frame.value), (B, proxy, Y, U256::from(9)));
    assert_eq!((root.logs.len(), &frame.logs[0].log), (0, &executed.logs[0].1));
}

#[test]
fn whoever_forwards_waiting_coins_is_their_payer_only_under_version_3_of_the_rules() {
    for (rules, credited) in [(Rules::V3, 9), (Rules::V4, 0)] {
        let (mut network, proxy) = with_waiting_coins(asm().ops(&[CALLVALUE]).save(0));
        network.env.rules = rules;
        network.call(proxy, &[], &[B]);
        assert_eq!((network.slot(B, Y, 0), network.balance(B, Y)), (U256::from(credited), 9));
    }
}

#[test]
fn waiting_coins_neither_replace_a_contracts_empty_call_nor_become_its_value() {
    let (mut network, proxy) = with_waiting_coins(asm().ops(&[CALLVALUE]).save(0).set(1, 1));
    network.deploy(A, X, asm().call(proxy, &[]).pass_on());
    let executed = network.call(X, &[], &[B]);
    assert!(executed.journal.iter().map(|call| call.request.kind).eq([CallKind::Sweep, CallKind::Call]));
    assert_eq!([0, 1].map(|slot| network.slot(B, Y, slot)), [0, 1]);
    assert_eq!(network.balance(B, Y), 9);
}
