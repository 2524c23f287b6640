//! Failed entries, which use a revoked transaction's nonce without running it.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Bytes, U256, keccak256};
use flotilla_machine::{
    Error, ReplayError,
    exit::{COIN, Form, withdrawCall},
};
use flotilla_protocol::{Account, Entry, EntryKind, Key, Params, Refusal, Rules, Value};

#[test]
fn it_uses_its_nonce_and_any_gap_before_it_and_nothing_else() {
    let mut network = Network::new();
    network.fund(A, USER, 1);
    let transaction = sign(TxEip1559 { nonce: 2, ..network.tx(A, X, &[], &[B]) });
    let outcome = network.machine.fail(&network.env, &network.state, &transaction).unwrap();
    assert_eq!((outcome.executed.context.success, outcome.executed.gas_used), (false, 0));
    assert_eq!(outcome.executed.output, reason("revoked by a reorg, and could not run again"));
    assert_eq!(outcome.access.writes().count(), 1);

    network.state.commit(&outcome.access);
    assert!(matches!(network.account(A, USER), Account { nonce: 3, .. }) && network.balance(A, USER) == 1);
    let again = network.machine.fail(&network.env, &network.state, &transaction);
    assert_eq!(again, Err(Error::Refused(Refusal::NonceTooLow { expected: 3, got: 2 })));
}

#[test]
fn replay_accepts_it_only_for_a_revoked_transaction_exactly_as_made_and_from_rules_4() {
    let replay = |rules, tamper: fn(&mut Entry)| {
        let mut network = Network::new();
        let transaction = sign(network.tx(A, X, &[], &[]));
        let outcome = network.machine.fail(&network.env, &network.state, &transaction).unwrap();
        let mut entry = entries(&transaction, &outcome.executed).remove(&A).unwrap();
        *home(&mut entry).1 = 1;
        tamper(&mut entry);
        network.env.rules = rules;
        let access = network.machine.replay(&network.env, &network.state, A, &entry, Some(&transaction))?;
        assert_eq!(access, outcome.access);
        Ok(())
    };
    assert_eq!(replay(Rules::V4, |_| {}), Ok(()));
    assert!(matches!(replay(Rules::V3, |_| {}), Err(ReplayError::Refused(_))));
    let lies: [fn(&mut Entry); 3] =
        [|it| it.context.success = true, |it| *home(it).0 = Bytes::new(), |it| *home(it).1 = 0];
    for lie in lies {
        assert!(matches!(replay(Rules::V4, lie), Err(ReplayError::Differs(_))));
    }
}

/// Whether a replay takes a failed entry that a builder has made with no thought of its cause.
fn passes(network: &mut Network, tx: TxEip1559, revisions: u16) -> bool {
    let (transaction, Network { machine, env, state, .. }) = (sign(tx), network);
    let outcome = machine.fail(env, state, &transaction).unwrap();
    let mut entry = entries(&transaction, &outcome.executed).remove(&A).unwrap();
    *home(&mut entry).1 = revisions;
    match machine.replay(env, state, A, &entry, Some(&transaction)) {
        Ok(_) => true,
        Err(error) => {
            assert_eq!(error, ReplayError::NoCause);
            assert!(machine.execute(env, state, &transaction).is_ok(), "it can neither fail nor run");
            false
        }
    }
}

fn payment_and_exit(network: &Network) -> [TxEip1559; 2] {
    let call = withdrawCall { token: COIN, amount: U256::ONE, to: USER };
    let mut form = Form::of(&Params::default());
    form.max_fee = network.env.base_fee.into();
    [network.tx(A, X, &[], &[]), form.withdrawal(A, 0, &call)]
}

#[test]
fn from_rules_7_a_payment_or_an_exit_fails_only_for_a_cause_that_a_replay_shows() {
    type Change = fn(&mut Network, &mut TxEip1559);
    // For the payment and the exit, after one reorg and then after two.
    let cases: [(Change, [bool; 4]); 8] = [
        (|_, _| {}, [false, false, true, false]),
        (|it, _| it.env.rules = Rules::V6, [true; 4]),
        (|it, _| it.fund(A, USER, 1), [true; 4]),
        (|_, tx| tx.nonce = 1, [true; 4]),
        (|_, tx| tx.input = [&tx.input[..], &[0]].concat().into(), [true; 4]),
        (|it, _| it.deploy(A, X, asm().load(7)), [true, false, true, false]),
        (|it, _| give_user_code(it, &[0]), [true; 4]),
        (|it, _| give_user_code(it, &[&[0xef, 1, 0], Y.as_slice()].concat()), [false, false, true, false]),
    ];
    for (number, (change, expected)) in cases.into_iter().enumerate() {
        let found = [(0, 1), (1, 1), (0, 2), (1, 2)].map(|(which, revisions)| {
            let mut network = Network::new();
            let mut tx = payment_and_exit(&network)[which].clone();
            change(&mut network, &mut tx);
            passes(&mut network, tx, revisions)
        });
        assert_eq!(found, expected, "case {number}");
    }
}

fn give_user_code(network: &mut Network, code: &[u8]) {
    let account = Account { code_hash: Some(keccak256(code)), ..network.account(A, USER) };
    network.state.set(A, Key::Account(USER), Value::account(account));
    network.state.set(A, Key::Code(keccak256(code)), Value::Code(code.to_vec().into()));
}

#[test]
#[should_panic(expected = "U27:")]
fn known_u27_a_call_that_does_nothing_cannot_fail() {
    let mut network = Network::new();
    network.deploy(A, X, asm());
    let call = network.tx(A, X, &[1], &[]);
    assert!(!passes(&mut network, call, 1), "U27: it passes for one that crashed a builder");
}

fn home(entry: &mut Entry) -> (&mut Bytes, &mut u16) {
    let EntryKind::Home { output, revisions, .. } = &mut entry.kind else { panic!("it is at home") };
    (output, revisions)
}
