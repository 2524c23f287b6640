//! Unsigned calls and traces.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, Bytes, U256};
use flotilla_machine::{Error, Estimate, Status, Unsigned, proxy_of};
use flotilla_protocol::{ChainIds, ChainSet, Key, Refusal, SYSTEM_ADDRESS};
use std::cell::Cell;

/// X on A calls Y on B, which calls Z on C.
fn three_hops() -> (Network, Unsigned) {
    let mut network = Network::new();
    network.deploy(A, X, asm().set(3, 1).call_on(B, Y).pass_on());
    network.deploy(B, Y, asm().call_on(C, Z).pass_on());
    network.deploy(C, Z, asm().set(0, 1));
    (network, Unsigned { from: USER, ..Unsigned::new(A, X.into(), Bytes::new()) })
}

#[test]
fn only_a_call_with_no_access_list_may_touch_any_chain() {
    let (Network { env, state, mut machine }, call) = three_hops();
    let executed = machine.call(&env, &state, &call).unwrap().executed;
    assert!(executed.context.success);
    assert_eq!(executed.touched(), ChainSet::from_iter([A, B, C]));
    let partly_declared = Unsigned { access_list: Some(declare(&[B])), ..call.clone() };
    assert_eq!(machine.call(&env, &state, &partly_declared).unwrap().status, Status::Undeclared);
    let estimate = machine.estimate_gas(&env, &state, &call).unwrap();
    assert!(matches!(estimate, Estimate::Fails { status: Status::Undeclared, .. }));
}

#[test]
fn a_free_call_needs_no_funds_but_value_and_offered_fees_do() {
    let (Network { env, state, mut machine }, call) = three_hops();
    let from_contract = Unsigned { from: X, ..call };
    assert_eq!(machine.call(&env, &state, &from_contract).unwrap().status, Status::Success);
    for call in [
        Unsigned { value: U256::ONE, ..from_contract.clone() },
        Unsigned { max_fee_per_gas: 9, ..from_contract },
    ] {
        assert!(matches!(
            machine.call(&env, &state, &call),
            Err(Error::Refused(Refusal::InsufficientFunds { .. }))
        ));
        assert!(matches!(
            machine.estimate_gas(&env, &state, &call),
            Err(Error::Refused(Refusal::InsufficientFunds { .. }))
        ));
    }
}

#[test]
fn a_sender_that_is_not_in_memory_is_asked_for_although_it_arrives_meanwhile() {
    let (Network { env, state, mut machine }, call) = three_hops();
    let (call, sender) = (Unsigned { from: USER, max_fee_per_gas: 9, ..call }, Key::Account(USER));
    let is_cached = Cell::new(false);
    let filling = Reader(|chain, key: &Key| {
        (*key != sender || is_cached.replace(true)).then(|| state.value(chain, key))
    });
    let missing = Some(Error::Missing(vec![(call.chain, sender)]));
    assert_eq!(machine.estimate_gas(&env, &filling, &call).err(), missing);
    is_cached.set(false);
    assert_eq!(machine.create_access_list(&env, &filling, &call).err(), missing);
}

#[test]
fn an_estimate_is_enough_for_nested_calls_and_little_more() {
    let (mut network, call) = three_hops();
    // Too poor to pay for the cap.
    network.fund(A, USER, 100_000_000);
    let call = Unsigned { access_list: Some(declare(&[B, C])), max_fee_per_gas: 100, ..call };
    let Ok(Estimate::Gas(estimate)) = network.machine.estimate_gas(&network.env, &network.state, &call)
    else {
        panic!()
    };
    let mut succeeds = |gas_limit| {
        network.execute(&sign(TxEip1559 { gas_limit, ..network.tx(A, X, &[], &[B, C]) })).unwrap().status
            == Status::Success
    };
    assert!(succeeds(estimate) && !succeeds(estimate * 98 / 100));

    let transfer = Unsigned::new(A, Z.into(), Bytes::new());
    assert_eq!(
        network.machine.estimate_gas(&network.env, &network.state, &transfer),
        Ok(Estimate::Gas(21_000))
    );
}

#[test]
fn a_created_access_list_declares_what_legs_do_not_and_its_gas_is_the_real_transactions() {
    let (mut network, call) = three_hops();
    let input = run(&[(A, X, 0, &[]), (B, Z, 1, &[])]);
    let call = Unsigned { to: SYSTEM_ADDRESS.into(), input: input.clone().into(), ..call };
    let (access_list, outcome) =
        network.machine.create_access_list(&network.env, &network.state, &call).unwrap();
    assert_eq!(access_list[0], declare(&[C])[0]);
    assert_eq!(
        (access_list[1].address, &access_list[1].storage_keys[..]),
        (X, &[B256::with_last_byte(3)][..])
    );

    let executed = network.send(TxEip1559 { access_list, ..network.tx(A, SYSTEM_ADDRESS, &input, &[]) });
    assert_eq!((executed.context.success, executed.gas_used), (true, outcome.executed.gas_used));
}

#[test]
fn a_trace_is_one_tree_that_shows_which_chain_failed() {
    let (mut network, call) = three_hops();
    network.deploy(C, Z, asm().ops(&[INVALID]));
    let (outcome, root) = network.machine.trace_call(&network.env, &network.state, &call).unwrap();
    assert_eq!(root.gas_used, outcome.executed.gas_used);
    let path = std::iter::successors(Some(&root), |frame| frame.calls.first());
    let path =
        Vec::from_iter(path.map(|frame| (frame.chain, frame.from, frame.to, frame.status.to_string())));
    let reverted = || "execution reverted".to_string();
    let expected = [
        (A, USER, X, reverted()),
        (A, X, SYSTEM_ADDRESS, reverted()),
        (B, proxy_of(A, X, ChainIds::TEST), Y, reverted()),
        (B, Y, SYSTEM_ADDRESS, reverted()),
        (C, proxy_of(B, Y, ChainIds::TEST), Z, "invalid opcode: INVALID".into()),
    ];
    assert_eq!(path, expected);
}

/// Each list changes the gas left, and so the slot that is read. The crossing happens only once the list is long.
#[test]
fn a_list_that_never_settles_still_declares_every_chain() {
    for spent in (20_000..40_000).step_by(1_000) {
        let (mut network, call) = three_hops();
        let is_rich = asm().push(1_000_000 - spent).ops(&[GAS, GT]);
        network.deploy(A, X, asm().ops(&[GAS, SLOAD]).then(is_rich).if_zero(asm().call_on(C, Z)));
        let call = Unsigned { gas: 1_000_000, ..call };
        let (list, outcome) =
            network.machine.create_access_list(&network.env, &network.state, &call).unwrap();
        let listed = Unsigned { access_list: Some(list), ..call };
        let real = network.machine.call(&network.env, &network.state, &listed).unwrap();
        assert_eq!(
            (real.status, real.executed.gas_used),
            (Status::Success, outcome.executed.gas_used),
            "{spent}"
        );
    }
}

#[test]
fn a_created_access_list_declares_a_crossing_that_has_too_little_gas_to_begin() {
    let (mut network, call) = three_hops();
    let starved = asm().address(SYSTEM_ADDRESS).push(1_000);
    network.deploy(A, X, asm().invoke(revm::bytecode::opcode::CALL, starved, 0, &call_on(B, Y, &[])));
    let (access_list, _) = network.machine.create_access_list(&network.env, &network.state, &call).unwrap();
    assert_eq!(access_list.first(), declare(&[B]).first());
    assert!(network.send(TxEip1559 { access_list, ..network.tx(A, X, &[], &[]) }).context.success);
}

#[test]
fn a_run_whose_home_leg_spends_most_of_the_balance_has_an_estimate() {
    let (mut network, balance) = (Network::new(), 1 << 40);
    network.fund(A, USER, balance);
    let Network { env, state, mut machine } = network;
    let input = run(&[(A, Z, balance - 200_000 * env.base_fee, &[])]);
    let unsigned = Unsigned::new(A, SYSTEM_ADDRESS.into(), input.into());
    let call = Unsigned { from: USER, max_fee_per_gas: env.base_fee.into(), ..unsigned };
    assert!(matches!(machine.estimate_gas(&env, &state, &call), Ok(Estimate::Gas(_))));
    assert_eq!(machine.create_access_list(&env, &state, &call).unwrap().1.status, Status::Success);
}

#[test]
fn a_run_that_needs_most_of_what_its_gas_could_cost_has_an_estimate() {
    let (mut network, balance) = (Network::new(), 1 << 40);
    network.fund(A, USER, balance);
    network.deploy(A, X, asm().call_as(revm::bytecode::opcode::CALL, USER, balance, &[]));
    network.fund(A, X, balance);
    let Network { env, state, mut machine } = network;
    let mut estimate = |legs: &[_]| {
        let unsigned = Unsigned::new(A, SYSTEM_ADDRESS.into(), run(legs).into());
        let call = Unsigned { from: USER, max_fee_per_gas: 2 * u128::from(env.base_fee), ..unsigned };
        let Ok(Estimate::Gas(gas)) = machine.estimate_gas(&env, &state, &call) else { return None };
        assert_eq!(machine.create_access_list(&env, &state, &call).unwrap().1.status, Status::Success);
        assert_eq!(machine.call(&env, &state, &Unsigned { gas, ..call }).unwrap().status, Status::Success);
        Some(gas)
    };
    let leaving = |gas| balance - gas * env.base_fee;
    let gas = estimate(&[(A, Z, leaving(1_000_000), &[])]).unwrap();
    assert!(estimate(&[(A, Z, leaving(gas * 3 / 2), &[])]).is_some());
    assert!(estimate(&[(A, Z, leaving(gas / 2), &[])]).is_none());
    let spends_what_it_earned = [(A, X, 0, &[][..]), (A, Z, balance + leaving(200_000), &[])];
    assert!(estimate(&spends_what_it_earned).is_some());
}

#[test]
fn a_run_that_spends_most_of_the_balance_has_an_estimate_if_it_looks_at_what_is_left() {
    use revm::bytecode::opcode::{BALANCE, GT, ISZERO, ORIGIN};
    // It leaves the price of 300,000 gas, so only the fee takes it under the second threshold.
    for (threshold, cap) in [(1_000_000, 1), (290_000, 1), (1_000_000, 3), (290_000, 3)] {
        for reverts_unless_low in [false, true] {
            let (mut network, balance) = (Network::new(), 1 << 40);
            let is_low = asm().ops(&[ORIGIN, BALANCE]).push(threshold * network.env.base_fee).ops(&[GT]);
            let code = match reverts_unless_low {
                true => is_low.if_zero(asm().revert()),
                false => is_low.ops(&[ISZERO]).if_zero(asm().set(1, 1)),
            };
            network.fund(A, USER, balance);
            network.deploy(A, X, code);
            let Network { env, state, mut machine } = network;
            let input = run(&[(A, Z, balance - 300_000 * env.base_fee, &[]), (A, X, 0, &[])]);
            let unsigned = Unsigned::new(A, SYSTEM_ADDRESS.into(), input.into());
            let call = Unsigned { from: USER, max_fee_per_gas: (cap * env.base_fee).into(), ..unsigned };
            let Ok(Estimate::Gas(gas)) = machine.estimate_gas(&env, &state, &call) else {
                panic!("no estimate: {threshold}, {cap}, {reverts_unless_low}")
            };
            assert_eq!(machine.create_access_list(&env, &state, &call).unwrap().1.status, Status::Success);
            assert_eq!(
                machine.call(&env, &state, &Unsigned { gas, ..call }).unwrap().status,
                Status::Success
            );
        }
    }
}

#[test]
fn a_run_that_spends_most_of_the_balance_has_an_estimate_if_its_gas_depends_on_the_price() {
    use revm::bytecode::opcode::{BASEFEE, CALLER, GASPRICE, SSTORE};
    for price in [GASPRICE, BASEFEE] {
        let (mut network, balance) = (Network::new(), 1 << 40);
        network.fund(A, USER, balance);
        network.deploy(A, X, asm().ops(&[price, CALLER, SSTORE]));
        let Network { env, state, mut machine } = network;
        let input = run(&[(A, Z, balance - 300_000 * env.base_fee, &[]), (A, X, 0, &[])]);
        let unsigned = Unsigned::new(A, SYSTEM_ADDRESS.into(), input.into());
        let call = Unsigned { from: USER, max_fee_per_gas: env.base_fee.into(), ..unsigned };
        let Ok(Estimate::Gas(gas)) = machine.estimate_gas(&env, &state, &call) else { panic!("no estimate") };
        assert_eq!(machine.create_access_list(&env, &state, &call).unwrap().1.status, Status::Success);
        assert_eq!(machine.call(&env, &state, &Unsigned { gas, ..call }).unwrap().status, Status::Success);
    }
}
