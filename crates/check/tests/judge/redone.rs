//! Faults planted in a redo's order, slots and results.

use crate::{
    assert_finds,
    network::{Network, Signer, chain},
    run::{COUNTER, Run, SECOND, with_counter},
    signers::drop_all,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{TxKind, U256};
use flotilla_check::{Findings, Violation::*};
use flotilla_load::history::{Class::*, *};
use flotilla_protocol::{Rules, Transaction};
use revm::bytecode::opcode::*;

type Revoked = (SendId, Transaction);
type Fields = fn(TxEip1559) -> TxEip1559;

const READ_TIME: Fields = |blank| TxEip1559 { to: TxKind::Create, input: [TIMESTAMP].into(), ..blank };
const PAY: Fields = |blank| blank;
const COUNT: Fields = |blank| TxEip1559 { to: COUNTER.into(), ..blank };
const DRAW: Fields = |blank| TxEip1559 { to: TxKind::Create, input: [DIFFICULTY].into(), ..blank };
const SPIN: Fields = |blank| TxEip1559 {
    gas_limit: 16_000_000,
    input: [JUMPDEST, PUSH1, 1, BALANCE, POP, PUSH0, JUMP].into(),
    ..DRAW(blank)
};
/// Spins only once the competitor has spent some coin.
const TURN: Fields = |blank| {
    let balance = |signer| [&[PUSH20], Signer(signer).address().as_slice(), &[BALANCE]].concat();
    let spin = vec![SUB, PUSH1, 49, JUMPI, STOP, JUMPDEST, PUSH1, 1, BALANCE, POP, PUSH1, 49, JUMP];
    TxEip1559 { input: [balance(3), balance(4), spin].concat().into(), ..SPIN(blank) }
};
const LOOK_BACK: Fields = |blank| TxEip1559 { to: TxKind::Create, input: [PUSH0, BLOCKHASH].into(), ..blank };

/// Each of these has a signer of its own and a receipt, which a reorg revokes. `then` plays the redo.
fn judge<const N: usize>(
    rules: Rules,
    sends: [Fields; N],
    then: impl Fn(&mut Run, &[Revoked; N]),
) -> Findings {
    let (mut run, mut signers) = (Run::new(), (0..).map(Signer));
    run.network = Network::under(rules, with_counter());
    let fork = run.network.clone();
    let revoked = sends.map(|fields| {
        let signer = signers.next().unwrap();
        let transaction = signer.sign(fields(run.network.blank(signer, chain(1))));
        let id = run.note_send(&transaction, Other);
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
        (id, transaction)
    });
    run.reorg(fork);
    then(&mut run, &revoked);
    run.judge()
}

fn redo(run: &mut Run, (id, transaction): &Revoked) {
    run.answer(*id, Outcome::Revoked);
    run.network.revisions = run.network.revisions.max(1);
    let receipt = run.execute(transaction);
    run.answer(*id, receipt);
    run.network.revisions = 0;
}

fn fail(run: &mut Run, revoked: &Revoked) {
    run.network.makes_failed_entries = true;
    redo(run, revoked);
    run.network.makes_failed_entries = false;
}

/// Sends a new transaction 20 s later, which runs in the same slot.
fn send_late(run: &mut Run, fields: Fields) {
    let new = Signer(4).sign(fields(run.network.blank(Signer(4), chain(1))));
    let id = run.note_send(&new, Other);
    run.now += 20 * SECOND;
    let Some(Item::Sent(sent)) = run.items.last_mut() else { unreachable!() };
    (sent.scheduled, sent.sent) = (run.now, run.now);
    let receipt = run.execute(&new);
    run.answer(id, receipt);
}

fn compete(run: &mut Run) {
    let competing = run.competitor(4);
    run.execute(&competing);
}

#[test]
fn a_redo_in_another_order_or_slot_or_at_a_later_time() {
    for (rules, count) in [(Rules::V3, 0), (Rules::V4, 1)] {
        assert_finds(&judge(rules, [PAY; 2], |run, all| all.iter().for_each(|it| redo(run, it))), &[]);
        let swapped = judge(rules, [PAY; 2], |run, all| all.iter().rev().for_each(|it| redo(run, it)));
        assert_finds(&swapped, &[RedoOvertaken][..count]);
        let moved = judge(rules, [PAY], |run, [payment]| {
            compete(run);
            run.seal(1);
            run.network.header().env.timestamp += 1;
            redo(run, payment);
        });
        assert_finds(&moved, &[ReceiptChanged][..count]);
        let late = judge(rules, [PAY], |run, [payment]| {
            (run.now, run.network.header().env.timestamp) = (8 * SECOND, 8);
            redo(run, payment);
        });
        assert_finds(&late, &[WrongTimestamp][..count]);
    }
}

#[test]
fn only_a_competitor_may_crowd_a_transaction_into_the_next_slot() {
    for (has_competitor, expected) in [(true, &[][..]), (false, &[ReceiptChanged])] {
        let findings = judge(Rules::V4, [PAY], |run, [payment]| {
            has_competitor.then(|| compete(run));
            run.seal(1);
            redo(run, payment);
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn a_result_changes_only_after_a_competitor_or_a_read_of_randomness() {
    let after = |rules, first: Fields, intruder: fn(&mut Run)| {
        judge(rules, [first, COUNT, DRAW], |run, all| {
            intruder(run);
            all.iter().for_each(|it| redo(run, it));
        })
    };
    let new_send = |run: &mut Run| _ = run.transact(4, Other);
    assert_finds(&after(Rules::V4, PAY, new_send), &[ReceiptChanged]);
    assert_finds(&after(Rules::V3, PAY, new_send), &[]);
    assert_finds(&after(Rules::V4, PAY, compete), &[]);
    assert_finds(&after(Rules::V4, DRAW, new_send), &[]);
    assert_finds(&after(Rules::V4, LOOK_BACK, new_send), &[]);
}

#[test]
fn a_failed_entry_needs_a_cause_and_a_cost_that_can_exceed_its_allowance() {
    // The randomness says how much gas it leaves.
    const DRAW_AND_SPIN: Fields = |blank| {
        let (burn, repeat) = ([JUMPDEST, PUSH1, 1, BALANCE, POP], [GAS, GT, PUSH0, JUMPI]);
        TxEip1559 {
            input: [&burn[..], &[DIFFICULTY, PUSH1, 236, SHR], &repeat].concat().into(),
            ..SPIN(blank)
        }
    };
    let failed = |fields, has_competitor: bool| {
        judge(Rules::V4, [fields], |run, [revoked]| {
            has_competitor.then(|| compete(run));
            run.now += 3 * SECOND;
            fail(run, revoked);
            run.transact(0, Other);
        })
    };
    assert_finds(&failed(TURN, true), &[]);
    assert_finds(&failed(SPIN, true), &[WrongDrop]);
    assert_finds(&failed(DRAW_AND_SPIN, false), &[]);
    assert_finds(&failed(SPIN, false), &[ReceiptChanged, WrongDrop]);
    assert_finds(&failed(|blank| TxEip1559 { gas_limit: 1_000_000, ..TURN(blank) }, true), &[WrongDrop]);
    assert_finds(&failed(COUNT, true), &[WrongDrop]);
    assert_finds(&failed(DRAW, false), &[WrongDrop]);
    assert_finds(&failed(PAY, true), &[WrongDrop]);
}

/// The second reorg abandons the first one's redo, in which the send `ran_once` more or else failed.
#[test]
fn a_twice_redone_failed_entry_needs_a_cause_too_unless_a_later_competitor_hides_it() {
    let failed = |fields, ran_once: bool, has_later_competitor: bool| {
        judge(Rules::NEWEST, [fields], |run, [revoked]| {
            let (fork, competing) = (run.network.clone(), run.competitor(4));
            run.execute(&competing);
            run.now += 3 * SECOND;
            if ran_once {
                redo(run, revoked)
            } else {
                fail(run, revoked)
            }
            run.reorg(fork);
            if has_later_competitor {
                let later = run.competitor(5);
                run.execute(&later);
            }
            run.network.revisions = 1;
            run.execute(&competing);
            run.network.revisions = 2;
            fail(run, revoked);
            run.transact(0, Other);
        })
    };
    const LIGHT: Fields = |blank| TxEip1559 { gas_limit: 1_000_000, ..TURN(blank) };
    for (ran_once, has_later_competitor) in [(false, false), (true, false), (true, true), (false, true)] {
        let expected = if has_later_competitor && !ran_once { &[][..] } else { &[WrongDrop] };
        // One costs what it did before, and the other too little to have spent the budget.
        assert_finds(&failed(SPIN, ran_once, has_later_competitor), expected);
        assert_finds(&failed(LIGHT, ran_once, has_later_competitor), expected);
        assert_finds(&failed(TURN, ran_once, has_later_competitor), &[]);
    }
}

#[test]
fn a_new_transaction_shares_an_old_slot_only_to_pass_its_redo_and_without_reading_the_time() {
    let sent_late = |rules, fields: Fields, passes: bool| {
        judge(rules, [PAY], |run, [revoked]| {
            (!passes).then(|| redo(run, revoked));
            send_late(run, fields);
            passes.then(|| redo(run, revoked));
        })
    };
    assert_finds(&sent_late(Rules::V4, PAY, true), &[]);
    assert_finds(&sent_late(Rules::V4, READ_TIME, true), &[WrongTimestamp]);
    assert_finds(&sent_late(Rules::V4, PAY, false), &[WrongTimestamp]);
    assert_finds(&sent_late(Rules::V3, PAY, true), &[WrongTimestamp]);
}

/// The second reorg is deeper, so the first one's competitor leads the second slot of its branch.
#[test]
fn only_a_competitor_that_came_before_a_reorg_keeps_an_old_slot_of_its_branch() {
    for (class, plan, came_first, expected) in [
        (Probe, Plan::Compete, true, &[][..]),
        (Probe, Plan::Compete, false, &[WrongTimestamp]),
        (Probe, Plan::Succeed, true, &[WrongTimestamp]),
        (Other, Plan::Succeed, true, &[WrongTimestamp]),
    ] {
        let mut run = Run::new();
        let (deep, new) = (run.network.clone(), Signer(4).sign(run.network.blank(Signer(4), chain(1))));
        run.seal(1);
        let (shallow, id) = (run.network.clone(), run.note_send(&new, class));
        run.now += 20 * SECOND;
        let sent_at = run.now + if came_first { 0 } else { SECOND };
        let sent = run.last_sent();
        (sent.scheduled, sent.sent, sent.plan) = (sent_at, sent_at, plan);
        run.reorg(shallow);
        run.reorg_by(deep, 2, "reorg");
        run.network.seal();
        run.now += 2 * SECOND;
        let receipt = run.execute(&new);
        (class == Other).then(|| run.answer(id, receipt));
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_failed_entry_needs_the_time_to_have_spent_the_budget_since_its_own_reorg() {
    let findings = judge(Rules::V4, [], |run, []| {
        run.seal(1);
        let (fork, spin) =
            (run.network.clone(), Signer(0).sign(TURN(run.network.blank(Signer(0), chain(1)))));
        let (id, receipt) = (run.note_send(&spin, Other), run.execute(&spin));
        run.answer(id, receipt);
        run.now += 3 * SECOND;
        run.reorg(fork);
        compete(run);
        run.now += SECOND;
        fail(run, &(id, spin));
        run.transact(0, Other);
    });
    assert_finds(&findings, &[WrongDrop]);
}

#[test]
fn a_stale_time_that_was_read_is_found_in_another_shares_slot() {
    for (fields, expected) in [(PAY, &[][..]), (READ_TIME, &[WrongTimestamp])] {
        let mut run = Run::new();
        let fork = run.network.clone();
        let (id, revoked) = run.send(0, Other);
        let receipt = run.execute(&revoked);
        run.answer(id, receipt);
        run.reorg(fork);
        send_late(&mut run, fields);
        redo(&mut run, &(id, revoked));
        let (network, history) = run.end();
        assert_finds(&crate::shares::in_shares(&network, history.path()), expected);
    }
}

#[test]
fn an_earlier_redos_excesses_excuse_no_failed_entry() {
    let findings = judge(Rules::V4, [SPIN], |run, [heavy]| {
        redo(run, heavy);
        run.seal(1);
        let light = TxEip1559 { gas_limit: 1_000_000, ..TURN(run.network.blank(Signer(1), chain(1))) };
        let (fork, light) = (run.network.clone(), Signer(1).sign(light));
        let (id, receipt) = (run.note_send(&light, Other), run.execute(&light));
        run.answer(id, receipt);
        run.reorg(fork);
        compete(run);
        run.now += 3 * SECOND;
        fail(run, &(id, light));
        run.transact(0, Other);
    });
    assert_finds(&findings, &[WrongDrop]);
}

#[test]
fn a_failed_entry_replays_without_funds_or_after_a_gap() {
    let mut network = Network::new(with_counter());
    (network.revisions, network.makes_failed_entries) = (1, true);
    let blank = network.blank(Signer(0), chain(1));
    let unfunded = TxEip1559 { max_fee_per_gas: u128::MAX >> 24, value: U256::MAX >> 1, ..blank.clone() };
    let failed = [unfunded, TxEip1559 { nonce: 3, ..blank }].map(|fields| Signer(0).sign(fields));
    assert_eq!(network.frame(failed.into()).len(), 2);
    network.seal();
    assert_finds(&network.check(None), &[]);
}

#[test]
fn a_drop_shows_that_a_redo_was_unfinished_only_for_what_came_before_it() {
    // Nothing here gives cause for the drop.
    for (passes, expected) in [(true, &[WrongDrop][..]), (false, &[WrongDrop, WrongTimestamp])] {
        let findings = judge(Rules::V4, [PAY], |run, [(id, revoked)]| {
            (!passes).then(|| drop_all(run, &[(*id, revoked)]));
            send_late(run, PAY);
            // No seal may come between.
            let now = std::mem::replace(&mut run.now, SECOND);
            passes.then(|| drop_all(run, &[(*id, revoked)]));
            run.now = now;
        });
        assert_finds(&findings, expected);
    }
}
