//! A bridge's exit that can pay always runs.

use super::*;
use crate::testing::sign_exit;

#[test]
fn an_exit_takes_its_nonce_from_any_waiting_transaction_that_might_not_use_it() {
    let exit_of = |amount: u128| sign_exit(0, 0, U256::from(amount));
    let (exit, never) = (exit_of(5), crate::pending::NO_EXPIRY);
    let rivals = [
        (call(0, 0, CHASER), never, false),
        (exit_of(u128::MAX), never, false),
        (exit_of(4), never - 1, false),
        (exit_of(4), never, true),
    ];
    for (rival, expires_at_ms, keeps_nonce) in rivals {
        let mut bench = Bench { commits: true, state, ..Bench::new() };
        bench.take_over();
        let pending = |transaction: &Arc<Transaction>| Pending::new(transaction.clone(), 0, bench.now);
        let mut transactions = Vec::from([&rival, &exit].map(pending));
        transactions[0].expires_at_ms = expires_at_ms;
        bench.handle(Input::Submitted { epoch: 1, transactions });
        bench.run_for(10.0);
        let loser = if keeps_nonce { &exit } else { &rival };
        assert_eq!((bench.refused[0], &bench.refusals[0]), (loser.hash, &Refusal::NonceTaken));
    }
}

#[test]
fn a_redo_never_fails_an_exit_for_its_cost() {
    // Here the bridge has the walker's code.
    let owed = [call(2, 0, WALKER), sign_exit(0, 0, U256::ONE)].map(|it| (it, 21_000));
    assert_eq!(redo_on(with_budget_spent(), &owed).finish(&owed), [1]);
}

#[test]
fn each_redo_judges_a_failed_exit_afresh_but_no_other_failed_entry() {
    let unfunded = sign_exit(PAYEE, 0, U256::ONE);
    let failed = [sign(2, 0, address(0), 1), sign_exit(0, 0, U256::ONE), unfunded].map(|it| (it, 0));
    for bench in [Bench::new(), with_budget_spent()] {
        assert_eq!(redo_on(bench, &failed).finish(&failed), [1]);
    }
}
