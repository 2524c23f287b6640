//! Declared chains.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{B256, U256};
use alloy_sol_types::{SolCall, SolError};
use flotilla_machine::{IChains, ReplayError, declared_chains, proxy_of};
use flotilla_protocol::{CallOutcome, Chain, ChainIds, ChainSet, Key, Rules, SYSTEM_ADDRESS};

fn undeclared(chain: Chain) -> Vec<u8> {
    IChains::UndeclaredChain { chainId: U256::from(chain.id(ChainIds::TEST)) }.abi_encode()
}

#[test]
fn home_legs_and_keys_under_the_system_address_are_declared() {
    let network = Network::new();
    let mut tx = network.tx(A, SYSTEM_ADDRESS, &run(&[(B, X, 0, &[])]), &[C, UNKNOWN]);
    tx.access_list.0[0].storage_keys.push(B256::with_last_byte(D.number()));
    tx.access_list.0.extend(
        declare(&[D]).0.into_iter().map(|item| alloy_eips::eip2930::AccessListItem { address: X, ..item }),
    );
    assert_eq!(declared_chains(&network.env, &sign(tx.clone())), ChainSet::from_iter([A, B, C]));
    let elsewhere = TxEip1559 { to: X.into(), ..tx };
    assert_eq!(declared_chains(&network.env, &sign(elsewhere)), ChainSet::from_iter([A, C]));
}

#[test]
fn no_contract_can_catch_an_undeclared_chain_however_it_is_touched() {
    let attempts = [
        asm().call_on(C, Z),
        asm().call(SYSTEM_ADDRESS, &read_on(C, Z, &[])),
        asm().call(SYSTEM_ADDRESS, &open(C, Z)).call(proxy_of(C, Z, ChainIds::TEST), &[]),
        asm().create(0, &asm().call_on(C, Z)),
    ];
    for attempt in attempts {
        let mut network = Network::new();
        // Both callers ignore failure, and would succeed.
        network.deploy(A, X, asm().set(0, 1).call_on(B, Z).call_on(B, Y).set(1, 1));
        network.deploy(B, Z, asm().set(0, 1).log(1));
        network.deploy(B, Y, attempt);
        let executed = network.call(X, &[], &[B]);

        assert!(!executed.context.success);
        assert_eq!(executed.output, undeclared(C));
        assert_eq!(executed.touched(), ChainSet::from_iter([A, B]));
        let outcomes = Vec::from_iter(
            executed.journal.iter().map(|call| (call.response.outcome, call.undone.is_some())),
        );
        assert_eq!(outcomes, [(CallOutcome::Success, true), (CallOutcome::Undeclared, false)]);
        assert_eq!(network.account(A, USER).nonce, 1);
        assert!(network.call(X, &[], &[B, C]).context.success);
    }
}

#[test]
fn it_pays_for_the_gas_used_so_far_whatever_the_limit() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_on(B, Y).push(1 << 30).ops(&[MLOAD]));
    let [small, large] = [100_000, 10_000_000]
        .map(|gas_limit| network.send(TxEip1559 { gas_limit, ..network.tx(A, X, &[], &[]) }));
    assert_eq!(small.output, undeclared(B));
    assert_eq!(small.gas_used, large.gas_used);
    assert!((23_600..23_800).contains(&small.gas_used), "intrinsic gas, one cold call and a few opcodes");
    assert_eq!(network.balance(A, USER), FUNDS - 2 * small.gas_used * (BASE_FEE + TIP));
}

fn standing(chains: &[Chain]) -> Vec<u8> {
    IChains::declareCall {
        chainIds: chains.iter().map(|chain| U256::from(chain.id(ChainIds::TEST))).collect(),
    }
    .abi_encode()
}

/// X at home calls Y on B, which calls Z on C.
fn relay() -> Network {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_on(B, Y));
    network.deploy(B, Y, asm().call_on(C, Z));
    network
}

#[test]
fn a_standing_declaration_holds_on_its_home_chain_until_it_is_replaced() {
    let mut network = relay();
    assert!(network.call(SYSTEM_ADDRESS, &standing(&[B, C]), &[]).context.success);
    for listed in [&[][..], &[B]] {
        assert_eq!(network.call(X, &[], listed).touched(), ChainSet::from_iter([A, B, C]));
    }
    assert_eq!(network.send(network.tx(B, Y, &[], &[])).output, undeclared(C));

    network.call(SYSTEM_ADDRESS, &standing(&[B]), &[]);
    assert_eq!(network.call(X, &[], &[]).output, undeclared(C));
    network.call(SYSTEM_ADDRESS, &standing(&[]), &[]);
    assert_eq!(network.call(X, &[], &[]).output, undeclared(B));
}

#[test]
fn a_transaction_that_declares_its_own_chains_does_not_read_the_standing_declaration() {
    let mut network = relay();
    let outcome = network.include(&sign(network.tx(A, X, &[], &[B, C])));
    assert!(!outcome.access.touches.iter().any(|touch| matches!(touch.key, Key::Storage(SYSTEM_ADDRESS, _))));
}

#[test]
fn the_home_chain_rejects_a_false_claim_about_the_standing_declaration() {
    for (claimed, real) in [(&[C][..], &[][..]), (&[], &[C])] {
        let [mut liar, mut honest] = [claimed, real].map(|chains| {
            let mut network = relay();
            network.call(SYSTEM_ADDRESS, &standing(chains), &[]);
            network
        });
        let transaction = sign(liar.tx(A, X, &[], &[B]));
        let entries = entries(&transaction, &liar.execute(&transaction).unwrap().executed);
        let verdict = honest.verify(&transaction, &entries);
        assert!(matches!(verdict, Err(Rejection::Replay(A, ReplayError::Differs("context or status")))));
    }
}

#[test]
fn only_the_transaction_itself_can_declare_and_only_from_version_2() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call(SYSTEM_ADDRESS, &standing(&[B])).pass_on());
    assert_eq!(
        network.call(X, &[], &[]).output,
        reason("flotilla: declare must be the transaction's target")
    );
    let unknown = IChains::UnknownChain { chainId: U256::from(UNKNOWN.id(ChainIds::TEST)) }.abi_encode();
    assert_eq!(network.call(SYSTEM_ADDRESS, &standing(&[B, UNKNOWN]), &[]).output, unknown);
    network.env.rules = Rules::V1;
    assert_eq!(network.call(SYSTEM_ADDRESS, &standing(&[B]), &[]).output, reason("flotilla: bad calldata"));
}
