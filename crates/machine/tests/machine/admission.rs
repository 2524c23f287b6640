//! Refusals, missing keys, the tip, and what one transaction may leave for the next: nothing.

use crate::{asm::*, network::*};
use alloy_consensus::{SignableTransaction, TxEip1559, TxEip7702, TxEnvelope};
use alloy_eips::{Encodable2718, eip2930::AccessListItem, eip7702::Authorization};
use alloy_primitives::{B256, Signature, U256, keccak256};
use flotilla_machine::{Budget, Error, Machine, Overlay};
use flotilla_protocol::{ChainIds, Key, Refusal, SYSTEM_ADDRESS, Transaction, Value};
use std::panic::{AssertUnwindSafe, catch_unwind};

#[test]
fn each_broken_rule_has_its_refusal() {
    let mut network = Network::new();
    network.call(X, &[], &[]);
    let good = network.tx(A, X, &[], &[]);
    let balance = network.account(A, USER).balance;
    let cases = [
        (TxEip1559 { nonce: 0, ..good.clone() }, Refusal::NonceTooLow { expected: 1, got: 0 }),
        (TxEip1559 { nonce: 2, ..good.clone() }, Refusal::NonceTooHigh { expected: 1, got: 2 }),
        (
            TxEip1559 { chain_id: UNKNOWN.id(ChainIds::TEST), ..good.clone() },
            Refusal::WrongChain(UNKNOWN.id(ChainIds::TEST)),
        ),
        (
            TxEip1559 { gas_limit: 20_999, ..good.clone() },
            Refusal::IntrinsicGas { have: 20_999, want: 21_000 },
        ),
        (
            TxEip1559 { gas_limit: 21_016, input: [1].into(), ..good.clone() },
            Refusal::IntrinsicGas { have: 21_016, want: 21_040 },
        ),
        (TxEip1559 { max_fee_per_gas: 6, ..good.clone() }, Refusal::FeeCapTooLow),
        (TxEip1559 { max_priority_fee_per_gas: 101, ..good.clone() }, Refusal::TipAboveFeeCap),
        (
            TxEip1559 { value: U256::MAX, ..good.clone() },
            Refusal::InsufficientFunds { balance, cost: U256::MAX },
        ),
        (
            TxEip1559 { value: balance, ..good },
            Refusal::InsufficientFunds { balance, cost: balance + U256::from(300_000_000) },
        ),
    ];
    for (tx, refusal) in cases {
        assert_eq!(network.execute(&sign(tx)), Err(refusal.into()));
    }
}

#[test]
fn a_signature_for_one_chain_does_not_spend_on_another() {
    let mut network = Network::new();
    let recover = |tx: TxEip1559| {
        let signed = TxEnvelope::from(tx.into_signed(Signature::test_signature()));
        Transaction::recover(signed.encoded_2718().into(), ChainIds::TEST).unwrap()
    };
    let payment = TxEip1559 { value: U256::from(5), ..network.tx(A, X, &[], &[]) };
    let original = recover(payment.clone());
    for chain in [A, B] {
        network.fund(chain, original.signer, FUNDS);
    }
    let executed = network.execute(&original).unwrap().executed;

    // Publishing the same bytes in another chain's block does not replay.
    let mut moved = entries(&original, &executed).remove(&A).unwrap();
    moved.context.home = B;
    assert!(network.verify(&original, &[(B, moved)].into()).is_err());
    // With the chain id changed, the signature is some penniless stranger's.
    let altered = recover(TxEip1559 { chain_id: B.id(ChainIds::TEST), ..payment });
    assert!(matches!(network.execute(&altered), Err(Error::Refused(Refusal::InsufficientFunds { .. }))));
    network.include(&original);
    assert!(matches!(network.execute(&original), Err(Error::Refused(Refusal::NonceTooLow { .. }))));
}

#[test]
fn a_rejected_aborted_or_interrupted_transaction_leaves_no_trace() {
    let mut network = Network::new();
    let touch_everything = asm()
        .load(0)
        .ops(&[PUSH0, TLOAD])
        .log(1)
        .push(1)
        .ops(&[PUSH0, TSTORE, GAS, ADD, ADD])
        .save(0)
        .address(Y)
        .ops(&[BALANCE]);
    network.deploy(A, X, touch_everything.clone().call_on(B, X).call_on(C, X));
    network.deploy(B, X, touch_everything);
    let probe = sign(network.tx(A, X, &[], &[B, C]));
    let expected = Machine::new().execute(&network.env, &network.state, &probe);

    let mut warming = network.tx(A, X, &[], &[B]);
    warming
        .access_list
        .0
        .extend([X, Y].map(|address| AccessListItem { address, storage_keys: vec![B256::ZERO] }));
    let too_dear = sign(TxEip1559 { value: U256::from(FUNDS), ..warming.clone() });
    assert!(matches!(network.execute(&too_dear), Err(Error::Refused(_))));
    assert_eq!(network.execute(&probe), expected);

    let undeclared = sign(warming);
    assert!(!network.execute(&undeclared).unwrap().executed.context.success);
    assert_eq!(network.execute(&probe), expected);

    let partial =
        Reader(|chain, key: &Key| (*key != Key::Account(Y)).then(|| network.state.value(chain, key)));
    assert!(matches!(network.machine.execute(&network.env, &partial, &undeclared), Err(Error::Missing(_))));
    assert_eq!(network.execute(&probe), expected);

    let exploding = Reader(|chain, key: &Key| {
        assert_ne!((chain, *key), (B, Key::Account(Y)), "a deliberate panic, in the middle of a crossing");
        Some(network.state.value(chain, key))
    });
    assert!(
        catch_unwind(AssertUnwindSafe(|| network.machine.execute(&network.env, &exploding, &undeclared)))
            .is_err()
    );
    assert_eq!(network.execute(&probe), expected);
}

#[test]
fn false_code_under_a_hash_is_not_remembered() {
    let mut network = Network::new();
    network.deploy(A, X, asm().set(0, 1));
    let transaction = sign(network.tx(A, X, &[], &[]));
    let lying = Reader(|chain, key: &Key| {
        Some(if matches!(key, Key::Code(_)) {
            Value::Code([INVALID].into())
        } else {
            network.state.value(chain, key)
        })
    });
    assert!(!network.machine.execute(&network.env, &lying, &transaction).unwrap().executed.context.success);
    assert!(network.include(&transaction).executed.context.success);
}

#[test]
fn one_attempt_finds_a_cold_senders_keys_on_every_chain() {
    let mut network = Network::new();
    // Like a token, it stops at a zero balance before it reads the next slot.
    let [first, second] = [b"a", b"b"].map(keccak256);
    let sload = |slot: B256| asm().ops(&[PUSH32]).ops(&slot[..]).ops(&[SLOAD]);
    network.deploy(A, X, sload(first).if_zero(asm().revert()).then(sload(second)).revert());
    let mut tx = TxEip1559 {
        nonce: 17,
        ..network.tx(A, SYSTEM_ADDRESS, &run(&[(A, X, 0, &[]), (B, Y, 5, &[])]), &[C])
    };
    tx.access_list.0.push(AccessListItem { address: Z, storage_keys: Vec::new() });

    let only_contracts = Reader(|chain, key: &Key| {
        matches!(key, Key::Code(_) | Key::Account(X | SYSTEM_ADDRESS))
            .then(|| network.state.value(chain, key))
    });
    let mut expected = Vec::from([USER, Z, network.env.coinbase].map(|address| (A, Key::Account(address))));
    expected.extend([first, second].map(|slot| (A, Key::Storage(X, slot.into()))));
    expected.extend([USER, Y].map(|address| (B, Key::Account(address))));
    expected.sort();
    assert_eq!(
        network.machine.execute(&network.env, &only_contracts, &sign(tx)),
        Err(Error::Missing(expected))
    );
}

#[test]
fn the_tip_is_a_delta_that_the_next_transaction_sees() {
    let mut network = Network::new();
    let coinbase = Key::Account(network.env.coinbase);
    network.deploy(A, X, asm().ops(&[COINBASE, BALANCE]).finish(RETURN));
    let transfer = network.execute(&sign(network.tx(A, Y, &[], &[]))).unwrap().access;
    assert!(transfer.touches.iter().all(|touch| touch.key != coinbase));

    let mut overlay = Overlay::new(&network.state);
    overlay.commit(&transfer);
    let reader = sign(TxEip1559 { nonce: 1, ..network.tx(A, X, &[], &[]) });
    let outcome = network.machine.execute(&network.env, &overlay, &reader).unwrap();
    assert_eq!(U256::from_be_slice(&outcome.executed.output), 21_000 * TIP);
    overlay.commit(&outcome.access);
    let (_, paid) =
        overlay.into_changes()[&A].writes.iter().find(|(key, _)| *key == coinbase).cloned().unwrap();
    assert_eq!(paid.as_account().balance, (21_000 + outcome.executed.gas_used) * TIP);
}

#[test]
fn a_tip_is_charged_only_under_version_1() {
    use flotilla_protocol::Rules;
    for (rules, price) in [(Rules::V1, BASE_FEE + TIP), (Rules::V2, BASE_FEE)] {
        let mut network = Network::new();
        (network.env.rules, network.env.always_tips) = (rules, false);
        network.deploy(A, X, asm().ops(&[GASPRICE]).finish(RETURN));
        let executed = network.call(X, &[], &[]);
        assert_eq!(
            (executed.context.gas_price, U256::from_be_slice(&executed.output)),
            (price.into(), U256::from(price))
        );
        assert_eq!(network.balance(A, USER), FUNDS - executed.gas_used * price);
        assert_eq!(network.balance(A, network.env.coinbase), executed.gas_used * (price - BASE_FEE));
    }
}

#[test]
fn a_wrong_nonce_is_refused_even_if_the_budget_cannot_pay_for_the_authorizations() {
    let mut network = Network::new();
    let signature = Signature::test_signature();
    let authorization = Authorization { chain_id: U256::ZERO, address: X, nonce: 0 }.into_signed(signature);
    let TxEip1559 { chain_id, max_fee_per_gas, .. } = network.tx(A, X, &[], &[]);
    let mut within_no_budget = |nonce| {
        let authorization_list = vec![authorization.clone(); 2];
        let tx = TxEip7702 {
            chain_id,
            nonce,
            gas_limit: 100_000,
            max_fee_per_gas,
            authorization_list,
            ..Default::default()
        };
        let budget = Budget { is_spent: &|| false, precompile_gas: 0 };
        network.machine.execute_within(
            &network.env,
            &network.state,
            &signed_by(USER, tx.into_signed(signature)),
            budget,
        )
    };
    assert!(matches!(within_no_budget(0), Ok(None)));
    assert!(matches!(
        within_no_budget(1),
        Err(Error::Refused(Refusal::NonceTooHigh { expected: 0, got: 1 }))
    ));
}
