//! `run`.

use crate::{asm::*, network::*, single_chain::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, U256};
use alloy_sol_types::{SolCall, SolError, SolValue};
use flotilla_machine::{IChains, proxy_of};
use flotilla_protocol::{ChainIds, SYSTEM_ADDRESS};

#[test]
fn legs_act_as_the_signer_and_spend_its_balance_on_each_chain() {
    let mut network = Network::new();
    for chain in [A, B] {
        network.deploy(
            chain,
            X,
            asm().ops(&[CALLER]).save(0).ops(&[ORIGIN]).save(1).ops(&[CHAINID]).finish(RETURN),
        );
    }
    let executed = network.call(SYSTEM_ADDRESS, &run(&[(A, X, 1, &[]), (B, X, 2, &[]), (C, Y, 3, &[])]), &[]);

    let results =
        [A.id(ChainIds::TEST).abi_encode(), B.id(ChainIds::TEST).abi_encode(), Vec::new()].map(Bytes::from);
    assert_eq!(IChains::runCall::abi_decode_returns(&executed.output).unwrap(), results);
    for chain in [A, B] {
        assert_eq!([0, 1].map(|slot| network.slot(chain, X, slot)), [word(USER); 2]);
    }
    assert_eq!([network.balance(A, X), network.balance(B, X), network.balance(C, Y)], [1, 2, 3]);
    assert_eq!([B, C].map(|chain| network.balance(chain, USER)), [FUNDS - 2, FUNDS - 3]);
    assert_eq!([A, B, C].map(|chain| network.account(chain, USER).nonce), [1, 0, 0]);
    assert_eq!(network.account(B, proxy_of(A, USER, ChainIds::TEST)), Default::default());
    assert_eq!(Vec::from_iter(executed.journal.iter().map(|call| call.to_chain)), [B, C]);
}

#[test]
fn inside_a_leg_the_origin_is_the_signer_only_on_that_legs_chain() {
    let mut network = Network::new();
    network.deploy(B, X, asm().call_on(A, Y).pass_on());
    network.deploy(C, X, asm().call_on(A, Y).pass_on());
    network.deploy(A, Y, asm().load(0).save(1).ops(&[ORIGIN]).save(0));
    network.call(SYSTEM_ADDRESS, &run(&[(B, X, 0, &[]), (C, X, 0, &[])]), &[]);
    assert_eq!(
        [1, 0].map(|slot| network.slot(A, Y, slot)),
        [B, C].map(|chain| word(proxy_of(chain, USER, ChainIds::TEST)))
    );
}

/// `Network::include` checks that a failed transaction writes only its sender's account.
#[test]
fn a_failing_last_leg_reverts_them_all() {
    let mut network = Network::new();
    network.deploy(B, X, asm().set(0, 1).log(1));
    network.deploy(C, X, asm().push(42).finish(REVERT));
    let unknown = IChains::UnknownChain { chainId: U256::from(UNKNOWN.id(ChainIds::TEST)) }.abi_encode();
    let unnamed = IChains::LegFailed { index: U256::from(2), chainId: U256::from(C.id(ChainIds::TEST)) };
    for (last, output) in [
        ((C, X, 0, &[][..]), 42.abi_encode()),
        ((C, Y, FUNDS + 1, &[]), unnamed.abi_encode()),
        ((UNKNOWN, Y, 0, &[]), unknown),
    ] {
        let before = network.balance(A, USER);
        let executed = network.call(SYSTEM_ADDRESS, &run(&[(A, Y, 5, &[]), (B, X, 5, &[]), last]), &[]);
        assert!(!executed.context.success && executed.journal[0].undone.is_some());
        assert_eq!(executed.output, output);
        assert_eq!(network.balance(A, USER), before - executed.gas_used * (BASE_FEE + TIP));
    }
}

#[test]
fn only_the_transaction_itself_can_call_run() {
    let mut network = Network::new();
    let theft = run(&[(B, Y, 1_000, &[])]);
    network.deploy(A, X, asm().call(SYSTEM_ADDRESS, &theft).pass_on());
    let indirect = [
        (X, vec![]),
        (SYSTEM_ADDRESS, run(&[(A, SYSTEM_ADDRESS, 0, &theft)])),
        (SYSTEM_ADDRESS, call_on(B, SYSTEM_ADDRESS, &theft)),
    ];
    for (to, input) in indirect {
        assert_eq!(
            network.call(to, &input, &[B]).output,
            reason("flotilla: run must be the transaction's target")
        );
    }
    let paid = TxEip1559 { value: U256::ONE, ..network.tx(A, SYSTEM_ADDRESS, &theft, &[]) };
    assert_eq!(network.send(paid).output, reason("flotilla: not payable"));
}

#[test]
fn authorizations_apply_only_at_home() {
    let mut network = Network::new();
    for chain in [A, B] {
        network.deploy(chain, X, asm().set(0, 1));
    }
    let legs = run(&[(A, authority(), 0, &[]), (B, authority(), 0, &[])]);
    network
        .include(&with_authorizations(network.tx(A, SYSTEM_ADDRESS, &legs, &[]), vec![authorize(0, X, 0)]));
    assert_eq!([A, B].map(|chain| network.slot(chain, authority(), 0)), [1, 0]);
    assert_eq!(network.account(B, authority()), Default::default());

    // A delegation that the far chain already has is followed.
    network.include(&with_authorizations(network.tx(B, Y, &[], &[]), vec![authorize(0, X, 0)]));
    network.call(SYSTEM_ADDRESS, &legs, &[]);
    assert_eq!(network.slot(B, authority(), 0), 1);
}
