//! Faults planted in what a signer may rely on: the time, the order of a redo, and the answer to a resend.

use crate::{
    assert_finds,
    network::{Network, Signer, chain},
    run::{COUNTER, OVERLOADED, Run, SECOND, with_counter},
};
use alloy_consensus::TxEip1559;
use flotilla_check::{Findings, Violation::*};
use flotilla_load::history::{Class::*, *};
use flotilla_protocol::{Rules, Transaction};

#[test]
fn a_timestamp_that_is_ahead_with_or_without_transactions() {
    for (timestamp, expected) in [(5, &[][..]), (6, &[WrongTimestamp]), (u64::MAX / 2, &[WrongTimestamp])] {
        for is_busy in [false, true] {
            let mut run = Run::new();
            run.network.header().env.timestamp = timestamp;
            if is_busy {
                run.transact(0, Cross);
                run.now += 10 * SECOND;
            }
            assert_finds(&run.judge(), expected);
        }
    }
}

#[test]
fn a_timestamp_that_decreases() {
    let mut run = Run::new();
    run.seal(1);
    run.network.header().env.timestamp -= 1;
    assert_finds(&run.judge(), &[BrokenRecord]);
}

#[test]
fn a_new_transaction_under_an_old_timestamp() {
    for (age, expected) in [(15, &[][..]), (17, &[WrongTimestamp])] {
        let mut run = Run::new();
        run.now = 60 * SECOND;
        run.seal(1);
        let (id, transaction) = run.send(0, Cross);
        run.network.header().env.timestamp -= age;
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

/// Signer 0's transaction on chain 1 is revoked. Then `signer` sends one on chain 2.
fn passing(signer: u8, goes_first: bool, is_dropped: bool) -> Findings {
    let mut run = Run::new();
    let fork = run.network.clone();
    let (revoked_id, revoked) = run.transact(0, Cross);
    run.reorg(fork);
    run.answer(revoked_id, Outcome::Revoked);
    let new = Signer(signer).sign(run.network.blank(Signer(signer), chain(2)));
    let new_id = run.note_send(&new, Other);
    let redo = |run: &mut Run| {
        if is_dropped {
            return drop_all(run, &[(revoked_id, &revoked)]);
        }
        run.network.revisions = 1;
        let receipt = run.execute(&revoked);
        run.answer(revoked_id, receipt);
        run.network.revisions = 0;
    };
    let pass = |run: &mut Run| {
        let receipt = run.execute(&new);
        run.answer(new_id, receipt);
    };
    let steps: [&dyn Fn(&mut Run); 2] = if goes_first { [&pass, &redo] } else { [&redo, &pass] };
    steps.into_iter().for_each(|step| step(&mut run));
    run.judge()
}

pub fn drop_all(run: &mut Run, revoked: &[(SendId, &Transaction)]) {
    let filler = Signer(3).sign(run.network.blank(Signer(3), chain(1)));
    run.note_send(&filler, Probe);
    let hashes = revoked.iter().map(|(_, transaction)| transaction.hash);
    run.network.tampered_frame(vec![filler], |parts| parts[0].dropped.extend(hashes));
    revoked.iter().for_each(|(id, _)| run.answer(*id, Outcome::Dropped));
}

/// Signer 0's two transactions are revoked, and dropped this much later. Gives how many of the drops are wrong.
fn wrong_drops(rules: Rules, is_payment: bool, has_rival: bool, after: Micros) -> u64 {
    let mut run = Run::new();
    run.network = Network::under(rules, with_counter());
    let (fork, blank) = (run.network.clone(), run.network.blank(Signer(0), chain(1)));
    let rival = Signer(0).sign(TxEip1559 { gas_limit: 30_000, ..blank.clone() });
    let rival_id = has_rival.then(|| run.note_send(&rival, Probe));
    let to = if is_payment { blank.to } else { COUNTER.into() };
    let revoked = [0, 1].map(|nonce| Signer(0).sign(TxEip1559 { nonce, to, ..blank.clone() }));
    let revoked = revoked.each_ref().map(|transaction| {
        let id = run.note_send(transaction, Other);
        let receipt = run.execute(transaction);
        run.answer(id, receipt);
        (id, transaction)
    });
    run.reorg(fork);
    if let Some(id) = rival_id {
        let receipt = run.execute(&rival);
        run.answer(id, receipt);
    }
    run.now += after;
    drop_all(&mut run, &revoked);
    run.judge().found.get(&WrongDrop).map_or(0, |seen| seen.count)
}

#[test]
fn a_drop_needs_a_lost_nonce_of_its_own() {
    assert_eq!(wrong_drops(Rules::V4, false, false, 16 * SECOND), 2);
    assert_eq!(wrong_drops(Rules::V4, true, true, 0), 1);
}

#[test]
fn before_rules_4_a_drop_needs_a_lost_nonce_or_time_to_have_proved_too_costly() {
    // The second always goes with the first.
    assert_eq!(wrong_drops(Rules::V3, false, false, 14 * SECOND), 1);
    assert_eq!(wrong_drops(Rules::V3, false, false, 16 * SECOND), 0);
    assert_eq!(wrong_drops(Rules::V3, true, false, 16 * SECOND), 1);
    assert_eq!(wrong_drops(Rules::V3, true, true, 0), 0);
}

#[test]
fn a_signer_that_passes_its_own_redo_from_another_chain() {
    // Nothing here gives cause for a drop.
    for (is_dropped, drop) in [(false, &[][..]), (true, &[WrongDrop])] {
        assert_finds(&passing(0, false, is_dropped), drop);
        assert_finds(&passing(1, true, is_dropped), drop);
        assert_finds(&passing(0, true, is_dropped), &[&[RedoOvertaken], drop].concat());
    }
}

fn resend(run: &mut Run, id: SendId, known_as: TxState, outcome: Outcome) {
    let asked = run.asked();
    run.items.push(Item::Resend(Resend { asked, id, known_as, outcome }));
}

#[test]
fn a_gateway_that_refuses_or_misreports_what_it_knows() {
    let resent = |change: &dyn Fn(Receipt) -> Outcome| {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        let Outcome::Receipt(receipt) = run.execute(&transaction) else { unreachable!() };
        run.answer(id, Outcome::Receipt(receipt));
        resend(&mut run, id, TxState::Executed, change(receipt));
        run.judge()
    };
    assert_finds(&resent(&Outcome::Receipt), &[]);
    assert_finds(&resent(&|_| Outcome::Unknown("timeout".into())), &[]);
    assert_finds(&resent(&|_| Outcome::Refused(OVERLOADED.into())), &[KnownRefused]);
    assert_finds(&resent(&|receipt| Outcome::Receipt(Receipt { index: 7, ..receipt })), &[ReceiptChanged]);
}

#[test]
fn a_transaction_that_is_told_that_its_own_nonce_is_used() {
    let mut run = Run::new();
    let (id, transaction) = run.send(0, Cross);
    run.answer(id, Outcome::Unknown("the connection was lost".into()));
    run.execute(&transaction);
    run.answer(id, Outcome::Unknown("nonce too low: next nonce 1, tx nonce 0".into()));
    assert_finds(&run.judge(), &[KnownRefused]);
}

#[test]
fn a_refused_transaction_may_execute_only_through_a_resend_that_was_not_refused() {
    let refused = Outcome::Refused(OVERLOADED.into());
    for (second, expected) in
        [(Outcome::Unknown("timeout".into()), &[][..]), (refused.clone(), &[RefusedExecuted])]
    {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        run.answer(id, refused.clone());
        resend(&mut run, id, TxState::Pending, second);
        run.execute(&transaction);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_pending_transaction_may_be_refused_while_its_sender_is_in_doubt() {
    let cases = [
        (OVERLOADED, TxState::Pending, &[][..]),
        (OVERLOADED, TxState::Executed, &[KnownRefused]),
        ("timeout", TxState::Pending, &[KnownRefused]),
    ];
    for (doubt, known_as, expected) in cases {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        run.answer(id, Outcome::Unknown(doubt.into()));
        resend(&mut run, id, known_as, Outcome::Refused(OVERLOADED.into()));
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_pending_copy_may_be_refused_unheard_only_by_a_gateway_that_a_fault_took_its_client_from() {
    for (fault, left, known_as, later, expected) in [
        (Some("gateway"), 0, TxState::Pending, 0, &[][..]),
        (Some("gateway"), 0, TxState::Pending, 11, &[KnownRefused, SlowOutcome]),
        (Some("gateway"), 0, TxState::Executed, 0, &[KnownRefused]),
        (Some("gateway"), 1, TxState::Pending, 0, &[KnownRefused]),
        (None, 0, TxState::Pending, 0, &[KnownRefused]),
    ] {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        fault.into_iter().for_each(|target| run.kill(target, SECOND));
        run.answer_from(left, id, Outcome::Unknown(SILENT.into()));
        run.now += later * SECOND;
        (later > 0).then(|| run.status(id, known_as, None));
        resend(&mut run, id, known_as, Outcome::Refused(OVERLOADED.into()));
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_resend_shares_a_pending_transactions_refusal_and_is_never_refused_before_it() {
    let refusals = [Outcome::Refused(OVERLOADED.into()), Outcome::Unknown(OVERLOADED.into())];
    for (refusal, is_shared) in refusals.iter().flat_map(|refusal| [(refusal, false), (refusal, true)]) {
        let mut run = Run::new();
        let (first, transaction) = run.send(0, Cross);
        let [earlier, id] = [(); 2].map(|()| run.note_send(&transaction, Cross));
        run.answer(earlier, refusal.clone());
        run.status(id, TxState::Pending, None);
        resend(&mut run, id, TxState::Pending, Outcome::Refused(OVERLOADED.into()));
        if !is_shared {
            run.now += SECOND / 5;
        }
        run.answer(id, refusal.clone());
        let receipt = run.execute(&transaction);
        for attempt in [first, earlier, id] {
            run.answer(attempt, receipt.clone());
        }
        assert_finds(&run.judge(), if is_shared { &[] } else { &[KnownRefused] });
    }
}

#[test]
fn a_copy_without_resend_succeeds_only_in_place_of_the_first_send() {
    for (was_lost, copies, expected) in
        [(false, 1, &[SucceededTwice][..]), (true, 1, &[]), (true, 2, &[SucceededTwice])]
    {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        was_lost.then(|| run.answer(id, Outcome::Unknown("timeout".into())));
        let outcome = run.execute(&transaction);
        for _ in 0..copies {
            let asked = run.asked();
            run.items.push(Item::Copy(Resend {
                asked,
                id,
                known_as: TxState::Executed,
                outcome: outcome.clone(),
            }));
        }
        run.answer(id, outcome);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_second_copy_is_not_held_after_the_first_has_its_outcome() {
    for (wait, expected) in [(SECOND / 2, &[][..]), (3 * SECOND, &[SlowOutcome])] {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        let mut asked = run.asked();
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        asked.end += wait;
        run.items.push(Item::Copy(Resend {
            asked,
            id,
            known_as: TxState::Pending,
            outcome: Outcome::Unknown("timeout".into()),
        }));
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_sampled_resend_is_left_in_doubt_only_near_a_fault() {
    for (is_near_a_fault, expected) in [(true, &[][..]), (false, &[LeftInDoubt])] {
        let mut run = Run::new();
        is_near_a_fault.then(|| run.kill("log_follower", SECOND));
        let (id, transaction) = run.send(0, Cross);
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        let cause = format!("{OVERLOADED} {}", flotilla_load::history::UNSCREENED);
        resend(&mut run, id, TxState::Executed, Outcome::Unknown(cause));
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_resends_refusal_is_excused_only_by_that_gateways_own_since_it_showed_the_status() {
    for (gateway, is_since, expected) in
        [(0, true, &[][..]), (1, true, &[KnownRefused]), (0, false, &[KnownRefused])]
    {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        if is_since {
            run.status(id, TxState::Pending, None);
        }
        let (at, outcome) = (run.tick(), Outcome::Unknown(OVERLOADED.into()));
        run.items.push(Item::Answer(Answer { id, at, gateway, outcome }));
        if !is_since {
            run.status(id, TxState::Pending, None);
        }
        resend(&mut run, id, TxState::Pending, Outcome::Refused(OVERLOADED.into()));
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_hash_excuses_a_resends_refusal_only_if_its_own_shows_at_the_next_poll() {
    for (shows_after, expected) in
        [(Some(500), &[][..]), (Some(1_500), &[KnownRefused]), (None, &[KnownRefused])]
    {
        let mut run = Run::new();
        let (earlier, transaction) = run.send(0, Cross);
        run.fault("kill", "verifier");
        run.answer(earlier, Outcome::Refused(OVERLOADED.into()));
        let id = run.note_send(&transaction, Cross);
        run.answer(id, Outcome::Unknown(HASH_ONLY.into()));
        run.status(id, TxState::Pending, None);
        resend(&mut run, id, TxState::Pending, Outcome::Refused(OVERLOADED.into()));
        if let Some(ms) = shows_after {
            run.now += ms * 1000;
            run.answer(id, Outcome::Unknown(OVERLOADED.into()));
        }
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_resend_that_is_given_a_receipt_which_a_reorg_had_already_revoked() {
    for (is_after, expected) in [(false, &[][..]), (true, &[ReceiptChanged])] {
        let mut run = Run::new();
        let fork = run.network.clone();
        let (id, transaction) = run.send(0, Cross);
        let old = run.execute(&transaction);
        run.answer(id, old.clone());
        resend(&mut run, id, TxState::Executed, old.clone());
        run.reorg(fork);
        if is_after {
            resend(&mut run, id, TxState::Revoked, old);
        }
        run.network.revisions = 1;
        run.answer(id, Outcome::Revoked);
        let new = run.execute(&transaction);
        run.answer(id, new);
        assert_finds(&run.judge(), expected);
    }
}
