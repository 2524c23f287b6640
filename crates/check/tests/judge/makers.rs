//! Faults planted in what became of one account's keyed sends and priority calls.

use crate::{
    assert_finds,
    network::{Signer, chain},
    run::{OVERLOADED, Run, SECOND},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::B256;
use flotilla_check::Violation::*;
use flotilla_load::history::{Class, Item, Outcome, SendId};
use flotilla_protocol::{Transaction, naming_nonce_key};

const GAP: &str = "nonce too high: next nonce 0, tx nonce 1";
const EXPIRED: &str = "expired: its expiresAtMs passed before it could execute";

fn send(run: &mut Run, key: u8, nonce: u64, is_priority: bool) -> (SendId, Transaction) {
    let access_list = vec![naming_nonce_key(B256::with_last_byte(key))].into();
    let transaction =
        Signer(0).sign(TxEip1559 { nonce, access_list, ..run.network.blank(Signer(0), chain(1)) });
    let id = run.note_send(&transaction, Class::Maker);
    run.items.push(Item::Terms { id, key: key.into(), is_priority });
    (id, transaction)
}

fn started() -> Run {
    let mut run = Run::new();
    run.transact(1, Class::Cross);
    run
}

#[test]
fn only_a_send_that_shares_its_key_may_fail_for_a_nonce() {
    let shed = format!("{OVERLOADED} (earlier_nonce_refused)");
    for (cause, is_for_a_nonce) in [(GAP, true), (&shed, true), (OVERLOADED, false), (EXPIRED, false)] {
        for (key, nonce) in [(1, 1), (2, 0)] {
            let mut run = started();
            let [first, second] =
                [(1, 0), (key, nonce)].map(|(key, nonce)| send(&mut run, key, nonce, false).0);
            run.answer(first, Outcome::Refused(EXPIRED.into()));
            run.answer(second, Outcome::Refused(cause.into()));
            assert_finds(&run.judge(), if is_for_a_nonce && key == 2 { &[HeldUp] } else { &[] });
        }
    }
}

#[test]
fn a_key_is_free_only_after_a_lasting_receipt_for_the_nonce_before() {
    let shed = format!("{OVERLOADED} (earlier_nonce_refused)");
    for cause in [GAP, &shed] {
        for earlier in ["final", "refused", "revoked", "redone"] {
            let mut run = started();
            run.seal(1);
            let fork = run.network.clone();
            let (first, transaction) = send(&mut run, 1, 0, false);
            let outcome = if earlier == "refused" {
                Outcome::Refused(EXPIRED.into())
            } else {
                run.execute(&transaction)
            };
            run.answer(first, outcome);
            let mut second = (earlier != "redone").then(|| send(&mut run, 1, 1, false).0);
            if matches!(earlier, "revoked" | "redone") {
                run.seal(1);
                run.reorg(fork);
                run.answer(first, Outcome::Revoked);
                let receipt = run.execute(&transaction);
                run.answer(first, receipt);
            }
            let second = *second.get_or_insert_with(|| send(&mut run, 1, 1, false).0);
            run.answer(second, Outcome::Refused(cause.into()));
            let is_found = run.judge().found.contains_key(&HeldUp);
            assert_eq!(is_found, matches!(earlier, "final" | "redone"), "{earlier}");
        }
    }
}

#[test]
fn a_gap_excuses_a_wait_only_in_its_own_key() {
    for (key, expected) in [(1, &[][..]), (2, &[SlowOutcome])] {
        let mut run = started();
        for (key, nonce, wait) in [(1, 0, 0), (key, 1, 2 * SECOND)] {
            let (id, _) = send(&mut run, key, nonce, false);
            run.now += wait;
            run.answer(id, Outcome::Refused(EXPIRED.into()));
        }
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn only_a_fault_excuses_a_priority_call_that_is_shed() {
    for cause in [OVERLOADED, EXPIRED] {
        for (is_priority, has_fault) in [(true, false), (true, true), (false, false)] {
            let mut run = started();
            if has_fault {
                run.kill("gateway", SECOND);
            }
            let (id, _) = send(&mut run, 1, 0, is_priority);
            run.answer(id, Outcome::Refused(cause.into()));
            assert_finds(&run.judge(), if is_priority && !has_fault { &[PriorityShed] } else { &[] });
        }
    }
}
