//! Failed entries, which use a revoked transaction's nonce without running it.

use crate::network::*;
use alloy_consensus::TxEip1559;
use alloy_primitives::Bytes;
use flotilla_machine::{Error, ReplayError};
use flotilla_protocol::{Account, Entry, EntryKind, Refusal, Rules};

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

fn home(entry: &mut Entry) -> (&mut Bytes, &mut u16) {
    let EntryKind::Home { output, revisions, .. } = &mut entry.kind else { panic!("it is at home") };
    (output, revisions)
}
