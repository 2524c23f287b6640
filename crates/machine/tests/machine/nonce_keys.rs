//! Nonce keys.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, Bytes, TxKind, U256};
use flotilla_machine::{Error, Estimate, Unsigned, gas::NEW_NONCE_KEY};
use flotilla_protocol::{
    Account, EntryKind, HIGH_NONCE, Key, KeyStart, NONCE_KEY_ADDRESS, Refusal, Rules, Sender, StateReader,
    Transaction, Value, naming_nonce_key,
};

/// A payment that names a key.
const KEYED_GAS: u64 = 21_000 + 2_400 + 1_900;

fn keyed(key: u8, nonce: u64) -> TxEip1559 {
    let access_list = vec![naming_nonce_key(B256::with_last_byte(key))].into();
    TxEip1559 { nonce, access_list, ..Network::new().tx(A, X, &[], &[]) }
}

fn refusal(network: &mut Network, tx: TxEip1559) -> Refusal {
    match network.execute(&sign(tx)) {
        Err(Error::Refused(refusal)) => refusal,
        other => panic!("{other:?}"),
    }
}

fn next_nonces(network: &Network) -> [u64; 3] {
    let sender = |key| Sender { home: A, signer: USER, key: B256::with_last_byte(key) };
    [0, 1, 2].map(|key| sender(key).next_nonce(network.env.key_start, &network.state).unwrap())
}

#[test]
fn each_key_counts_from_zero_by_itself_and_pays_once_for_its_storage() {
    let mut network = Network::new();
    let used =
        [(1, 0), (0, 0), (1, 1), (2, 0), (1, 2)].map(|(key, nonce)| network.send(keyed(key, nonce)).gas_used);
    assert_eq!(used, [NEW_NONCE_KEY, 0, 0, NEW_NONCE_KEY, 0].map(|more| KEYED_GAS + more));
    assert_eq!(next_nonces(&network), [1, 3, 1]);
    assert_eq!(refusal(&mut network, keyed(1, 2)), Refusal::NonceTooLow { expected: 3, got: 2 });
    assert_eq!(refusal(&mut network, keyed(2, 2)), Refusal::NonceTooHigh { expected: 1, got: 2 });
    let want = KEYED_GAS + NEW_NONCE_KEY;
    let short = TxEip1559 { gas_limit: want - 1, ..keyed(3, 0) };
    assert_eq!(refusal(&mut network, short), Refusal::IntrinsicGas { have: want - 1, want });

    // The same key is another sequence on another chain, and for another signer.
    network.send(TxEip1559 { chain_id: network.tx(B, X, &[], &[]).chain_id, ..keyed(1, 0) });
    network.fund(A, Y, FUNDS);
    network.include(&Transaction { signer: Y, ..sign(keyed(1, 0)) });
}

#[test]
fn a_revert_and_a_failed_entry_use_only_the_keys_nonce() {
    let mut network = Network::new();
    network.deploy(A, X, asm().set(0, 1).revert());
    assert!(!network.send(keyed(1, 0)).context.success);
    let failed = sign(keyed(2, 4));
    let outcome = network.machine.fail(&network.env, &network.state, &failed).unwrap();
    let mut redone = entries(&failed, &outcome.executed);
    if let EntryKind::Home { revisions, .. } = &mut redone.get_mut(&A).unwrap().kind {
        *revisions = 1;
    }
    assert_eq!(network.verify(&failed, &redone).as_ref(), Ok(&outcome.access));
    network.state.commit(&outcome.access);
    assert_eq!(next_nonces(&network), [0, 1, 5]);
    let again = network.machine.fail(&network.env, &network.state, &failed);
    assert_eq!(again, Err(Error::Refused(Refusal::NonceTooLow { expected: 5, got: 4 })));
}

#[test]
fn a_bad_key_is_refused_from_rules_6_and_meant_nothing_before() {
    let item = |keys: &[u8]| AccessListItem {
        address: NONCE_KEY_ADDRESS,
        storage_keys: keys.iter().copied().map(B256::with_last_byte).collect(),
    };
    let lists =
        [vec![item(&[])], vec![item(&[1, 2])], vec![item(&[1]), item(&[1])], vec![item(&[0]), item(&[])]];
    let malformed =
        lists.map(|list| (TxEip1559 { access_list: list.into(), ..keyed(0, 0) }, Refusal::MalformedNonceKey));
    let creation = TxEip1559 { to: TxKind::Create, ..keyed(1, 0) };
    for (tx, expected) in malformed.into_iter().chain([(creation, Refusal::KeyedCreation)]) {
        let mut network = Network::new();
        assert_eq!(refusal(&mut network, tx.clone()), expected);
        network.env.rules = Rules::V5;
        network.send(tx);
        assert_eq!(next_nonces(&network), [1, 0, 0]);
    }
    assert!(Network::new().send(TxEip1559 { to: TxKind::Create, ..keyed(0, 0) }).context.success);
}

#[test]
fn bytes_that_ran_before_rules_6_never_run_again() {
    let mut network = Network::new();
    (network.env.rules, network.env.key_start) = (Rules::V5, KeyStart::OwnNonce);
    let old = [keyed(1, 0), keyed(2, 1), keyed(1, 2)];
    old.iter().for_each(|tx| assert_eq!(network.send(tx.clone()).gas_used, KEYED_GAS));
    network.env.rules = Rules::V6;
    assert_eq!(next_nonces(&network), [3; 3]);
    for (nonce, gas) in [(3, KEYED_GAS + NEW_NONCE_KEY), (4, KEYED_GAS)] {
        for tx in &old {
            assert!(matches!(refusal(&mut network, tx.clone()), Refusal::NonceTooLow { .. }));
            assert!(network.machine.fail(&network.env, &network.state, &sign(tx.clone())).is_err());
        }
        let short = TxEip1559 { gas_limit: gas - 1, ..keyed(1, nonce) };
        assert_eq!(refusal(&mut network, short), Refusal::IntrinsicGas { have: gas - 1, want: gas });
        assert_eq!(network.send(keyed(1, nonce)).gas_used, gas);
    }
    assert_eq!(next_nonces(&network), [3, 5, 3]);
}

#[test]
fn under_rules_7_no_use_of_the_accounts_own_nonce_moves_an_old_networks_new_key() {
    let mut network = Network::new();
    (network.env.rules, network.env.key_start) = (Rules::V5, KeyStart::OwnNonce);
    network.send(keyed(1, 0));
    network.env.rules = Rules::V6;
    network.send(keyed(2, 1));
    (network.env.rules, network.env.key_start) = (Rules::V7, KeyStart::OwnNonce.under(Rules::V7));
    let first = next_nonces(&network)[1];
    network.send(keyed(0, 1));
    assert_eq!(
        refusal(&mut network, keyed(1, first + 1)),
        Refusal::NonceTooHigh { expected: first, got: first + 1 }
    );
    assert_eq!(network.send(keyed(1, first)).gas_used, KEYED_GAS + NEW_NONCE_KEY);
    assert_eq!(next_nonces(&network), [2, HIGH_NONCE + 1, 2]);
    assert!(matches!(refusal(&mut network, keyed(1, 0)), Refusal::NonceTooLow { .. }));

    // Old bytes of an account that began so high may have had any nonce below its own.
    let account = Account { nonce: HIGH_NONCE + 5, ..Account::default() };
    let sender = Sender { home: A, signer: USER, key: B256::repeat_byte(1) };
    assert_eq!(sender.next_nonce_in(KeyStart::High, &account, &Value::Absent), account.nonce);
}

#[test]
fn an_estimate_covers_a_new_key_and_a_list_keeps_its_key() {
    let mut network = Network::new();
    network.deploy(A, Y, asm().address(NONCE_KEY_ADDRESS).ops(&[BALANCE]));
    let list = keyed(1, 0).access_list;
    let call = |to, access_list| Unsigned {
        from: USER,
        access_list,
        ..Unsigned::new(A, TxKind::Call(to), Bytes::new())
    };
    for (nonce, gas) in [(0, KEYED_GAS + NEW_NONCE_KEY), (1, KEYED_GAS)] {
        let estimate =
            network.machine.estimate_gas(&network.env, &network.state, &call(X, Some(list.clone())));
        assert_eq!(estimate, Ok(Estimate::Gas(gas)));
        network.send(TxEip1559 { gas_limit: gas, ..keyed(1, nonce) });
    }
    for given in [Some(list), None] {
        let made = network.machine.create_access_list(&network.env, &network.state, &call(Y, given.clone()));
        assert_eq!(made.unwrap().0, given.unwrap_or_default());
    }
}

#[test]
fn a_cold_key_is_asked_for_with_all_else_that_is_missing() {
    let mut network = Network::new();
    network.deploy(A, X, asm().load(7));
    let transaction = sign(keyed(1, 9));
    let cold =
        Reader(|chain, key: &Key| network.state.get(chain, key).filter(|_| !matches!(key, Key::Storage(..))));
    let mut keys = vec![(A, transaction.sender().nonce_leaf()), (A, Key::Storage(X, U256::from(7)))];
    keys.sort();
    assert_eq!(network.machine.execute(&network.env, &cold, &transaction), Err(Error::Missing(keys)));
}
