//! The costs in `docs/reference/crossings.md`.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, U256};
use alloy_sol_types::SolCall;
use flotilla_machine::{CallFrame, IChains};
use flotilla_protocol::{ChainIds, Rules, SYSTEM_ADDRESS, codec};

/// The frames of a contract that makes these calls to the system contract.
fn frames(network: &mut Network, calls: &[(u64, Vec<u8>)]) -> Vec<CallFrame> {
    network.deploy(
        A,
        X,
        calls.iter().fold(asm(), |code, (value, input)| code.call_as(CALL, SYSTEM_ADDRESS, *value, input)),
    );
    network.fund(A, X, 100);
    let transaction = sign(network.tx(A, X, &[], &[B]));
    let (_, root) = network.machine.trace(&network.env, &network.state, &transaction).unwrap();
    network.include(&transaction);
    root.calls
}

#[test]
fn each_function_costs_what_is_documented() {
    let cases = [
        (
            (0, IChains::proxyOfCall { chainId: U256::from(B.id(ChainIds::TEST)), target: Y }.abi_encode()),
            100,
        ),
        ((0, open(B, Y)), 100 + 2_600 + 25_000),
        ((0, open(B, Y)), 100 + 100),
        ((0, IChains::remoteOfCall { proxy: Y }.abi_encode()), 100 + 2_600),
        // Y is warm here now, and still cold there.
        ((0, read_on(B, Y, &[])), 2_600 + 2_600),
        ((0, call_on(B, Y, &[])), 2_600 + 25_000 + 100),
        ((0, call_on(B, Y, &[])), 2_600 + 100),
        ((1, call_on(B, Y, &[])), 2_600 + 100 + 9_000 + 25_000 - 2_300),
        ((1, call_on(B, Y, &[])), 2_600 + 100 + 9_000 - 2_300),
        ((0, call_on(B, Y, &[0; 132])), 2_600 + 100),
        ((0, call_on(B, Y, &[0; 142])), 2_600 + 100 + 160),
    ];
    let (calls, costs): (Vec<_>, Vec<u64>) = cases.into_iter().unzip();
    assert_eq!(Vec::from_iter(frames(&mut Network::new(), &calls).iter().map(|frame| frame.gas_used)), costs);
}

#[test]
fn a_crossing_holds_back_a_64th_which_survives_a_callee_that_burns_the_rest() {
    let mut network = Network::new();
    network.deploy(B, Y, asm().ops(&[INVALID]));
    let crossing = frames(&mut network, &[(0, read_on(B, Y, &[]))]).remove(0);
    let available = crossing.gas - 2_600 - 2_600;
    assert_eq!(crossing.calls[0].gas, available - available / 64);
    assert_eq!(crossing.gas - crossing.gas_used, available / 64);
}

#[test]
fn long_output_is_paid_for_or_the_call_fails() {
    let mut network = Network::new();
    network.deploy(B, Y, asm().set(0, 1).push(50_000).ops(&[PUSH0, RETURN]));
    let tx = network.tx(A, SYSTEM_ADDRESS, &run(&[(B, Y, 0, &[])]), &[]);
    let starved = network.send(TxEip1559 { gas_limit: 400_000, ..tx.clone() });
    assert!(!starved.context.success && starved.journal[0].response.output.is_empty());
    let paid = network.send(TxEip1559 { nonce: 1, ..tx });
    assert!(paid.context.success && paid.gas_used > 16 * (50_000 - 132));
}

#[test]
fn the_first_rules_keep_their_data_cost() {
    let mut network = Network::new();
    network.env.rules = Rules::V1;
    let calls = [0, 1_024, 1_034].map(|bytes| (0, read_on(B, Y, &vec![0; bytes])));
    let costs = Vec::from_iter(frames(&mut network, &calls).iter().map(|frame| frame.gas_used));
    assert_eq!(costs[1..], [2_600 + 100, 2_600 + 100 + 80]);
}

#[test]
fn a_record_keeps_only_the_start_length_and_hash_of_a_long_output() {
    for (ending, bytes) in [(RETURN, 1_023), (RETURN, 1_024), (RETURN, 60_000), (REVERT, 60_000)] {
        let mut whole = vec![0; bytes];
        (whole[0], whole[bytes - 1]) = (7, 9);
        let mark = |at: usize| asm().push(whole[at].into()).push(at as u64).ops(&[MSTORE8]);
        let [old, new] = [Rules::V1, Rules::V2].map(|rules| {
            let mut network = Network::new();
            network.env.rules = rules;
            network.deploy(A, X, mark(0).then(mark(bytes - 1)).push(bytes as u64).ops(&[PUSH0, ending]));
            network.call(X, &[], &[])
        });
        assert_eq!((&old.output[..], old.gas_used), (&whole[..], new.gas_used));
        let abridged = [&whole[..984], &(bytes as u64).to_be_bytes(), &codec::hash_bytes(&whole).0].concat();
        assert_eq!(new.output, if bytes < 1_024 { whole } else { abridged });
    }
}

#[test]
fn warmth_is_per_chain_and_the_access_list_warms_only_home() {
    let mut network = Network::new();
    // Stores what one SLOAD costs, with the 7 gas that measuring it takes.
    let measure = asm().ops(&[GAS]).load(0).ops(&[POP, GAS, SWAP1, SUB]).save(1);
    network.deploy(A, X, measure.clone().call_on(B, X));
    network.deploy(B, X, measure);
    let mut tx = network.tx(A, X, &[], &[B]);
    tx.access_list.0.push(AccessListItem { address: X, storage_keys: vec![B256::ZERO] });
    network.send(tx);
    assert_eq!([A, B].map(|chain| network.slot(chain, X, 1)), [100 + 7, 2_100 + 7]);
}

#[test]
fn a_refund_earned_on_another_chain_is_paid_at_home() {
    let mut network = Network::new();
    network.deploy(B, Y, asm().ops(&[CALLDATASIZE]).save(0));
    network.call(SYSTEM_ADDRESS, &run(&[(B, Y, 0, &[1])]), &[]);
    let outcome = network.include(&sign(network.tx(A, SYSTEM_ADDRESS, &run(&[(B, Y, 0, &[])]), &[])));
    assert_eq!(outcome.executed.journal[0].response.gas_refunded, 4_800);
    assert_eq!(outcome.executed.gas_used, outcome.gas_spent - 4_800);
}
