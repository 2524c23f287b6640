//! Faults planted in what clients were told, over true records.

use crate::{
    assert_finds,
    run::{Run, SECOND},
};
use alloy_primitives::B256;
use flotilla_check::{Findings, Violation::*};
use flotilla_load::history::{Class::*, *};
use flotilla_protocol::ChainSet;

/// Send 0 is final in slot 1. Sends 1 and 2 are revoked from slot 7, and redone behind send 3. Send 4 is refused.
fn eventful_run() -> Run {
    let mut run = Run::new();
    run.transact(0, Probe);
    run.read(Level::Latest, 1);
    run.probe(0, ChainSet::first(2), 0);
    run.read(Level::Finalized, 0);
    run.seal(6);
    run.read(Level::Finalized, 1);
    run.status(0, TxState::Final, Some(1));

    let fork = run.network.clone();
    let revoked = [run.transact(1, Cross), run.transact(2, Cross)];
    run.seal(3);
    run.read(Level::Latest, 3);
    run.read(Level::Slot(7), 3);
    let competing = run.competitor(3);
    run.reorg(fork);
    run.execute(&competing);
    run.network.revisions = 1;
    for (id, transaction) in revoked {
        run.answer(id, Outcome::Revoked);
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
    }
    run.network.revisions = 0;
    run.refuse(Other);
    run.seal(1);
    run.read(Level::Slot(7), 4);
    run.read(Level::Latest, 4);
    run.probe(0, ChainSet::first(2), 0);
    run
}

/// The eventful run, and then more.
fn then(more: impl FnOnce(&mut Run)) -> Findings {
    let mut run = eventful_run();
    more(&mut run);
    run.judge()
}

/// Changes the first receipt of one send.
fn with_receipt(send: SendId, change: impl FnOnce(&mut Receipt)) -> Findings {
    then(|run| {
        let receipt = run.items.iter_mut().find_map(|item| match item {
            Item::Answer(Answer { id, outcome: Outcome::Receipt(receipt), .. }) if *id == send => {
                Some(receipt)
            }
            _ => None,
        });
        change(receipt.unwrap());
    })
}

fn without(unwanted: impl Fn(&Item) -> bool) -> Findings {
    then(|run| run.items.retain(|item| !unwanted(item)))
}

#[test]
fn a_true_history_passes() {
    let findings = then(|_| {});
    assert_finds(&findings, &[]);
    let compared =
        ["receipts", "revoked receipts", "refusals", "reads", "reorgs"].map(|what| findings.compared[what]);
    assert_eq!(compared, [5, 2, 1, 5, 1]);
}

#[test]
fn a_final_answer_that_does_not_last() {
    assert_finds(&then(|run| run.status(0, TxState::Final, Some(2))), &[FinalChanged]);
    assert_finds(&then(|run| run.status(4, TxState::Final, Some(1))), &[FinalChanged]);
    let other_root = |run: &mut Run| {
        run.announce_final(1);
        let Some(Item::Finality(notice)) = run.items.last_mut() else { panic!() };
        notice.blocks[2].1 = B256::ZERO;
    };
    assert_finds(&then(other_root), &[FinalChanged]);
}

#[test]
fn finality_one_slot_early_or_unverified() {
    let mut run = Run::new();
    run.seal(4);
    run.finalized = 1;
    run.head();
    assert_finds(&run.judge(), &[FinalTooEarly]);
    let on_append = |run: &mut Run| {
        run.status(3, TxState::Final, Some(7));
        run.head();
    };
    assert_finds(&then(on_append), &[FinalTooEarly]);
    assert_finds(&then(|run| run.head().verified = 0), &[Unverified]);
}

#[test]
fn a_probe_that_sees_half_or_a_torn_sum() {
    assert_finds(&then(|run| run.probe(0, ChainSet::first(1), 0)), &[HalfApplied]);
    assert_finds(&then(|run| run.probe(0, ChainSet::first(2), 5)), &[TornSnapshot]);
    assert_finds(&then(|run| run.probe(4, ChainSet::first(2), 0)), &[WrongRead]);
    assert_finds(&then(|run| run.probe(0, ChainSet::EMPTY, 0)), &[StaleRead]);
}

#[test]
fn a_value_that_the_key_did_not_hold() {
    assert_finds(&then(|run| run.read(Level::Latest, 9)), &[WrongRead]);
    assert_finds(&then(|run| run.read(Level::Slot(7), 3)), &[WrongRead]);
    let unfinal_as_final = |run: &mut Run| {
        run.read(Level::Finalized, 4);
        run.head();
    };
    assert_finds(&then(unfinal_as_final), &[WrongRead]);
    let from_the_future = |run: &mut Run| {
        run.read(Level::Latest, run.count() + 1);
        run.transact(0, Cross);
    };
    assert_finds(&then(from_the_future), &[WrongRead]);
}

#[test]
fn a_read_beyond_the_final_records_is_judged_unless_a_send_may_yet_execute() {
    let read_late = |run: &mut Run| {
        let now = std::mem::replace(&mut run.now, 60 * SECOND);
        run.read(Level::Latest, 9);
        run.now = now;
    };
    assert_finds(&then(read_late), &[WrongRead]);
    let findings = then(|run| {
        run.send(0, Probe);
        read_late(run);
    });
    assert_finds(&findings, &[]);
    assert_eq!(findings.compared["reads"], 5);
}

#[test]
fn an_open_slot_read_by_number_shows_every_receipt_so_far_and_nothing_unsent() {
    for (count, expected) in [(5, &[][..]), (4, &[WrongRead]), (6, &[WrongRead])] {
        let findings = then(|run| {
            run.transact(0, Cross);
            run.read(Level::Slot(8), count);
            run.transact(0, Cross);
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn a_receipt_that_changes_with_no_reorg() {
    assert_finds(&with_receipt(0, |receipt| receipt.gas_used += 1), &[ReceiptChanged]);
    assert_finds(&with_receipt(0, |receipt| receipt.index += 1), &[ReceiptChanged]);
    assert_finds(&with_receipt(0, |receipt| receipt.logs ^= 1), &[ReceiptChanged]);
    assert_finds(&with_receipt(0, |receipt| receipt.block_hash = B256::ZERO), &[ReceiptChanged]);
    assert_finds(&then(|run| run.answer(0, Outcome::Revoked)), &[ReceiptChanged]);
    let lost_in_a_takeover = |run: &mut Run| {
        let standby = run.network.clone();
        run.transact(0, Probe);
        run.network = standby;
    };
    assert_finds(&then(lost_in_a_takeover), &[ReceiptChanged]);
}

#[test]
fn a_vouchs_branch_counts_as_one_reorg() {
    let leapt = |kind| {
        then(|run| {
            run.reorg_by(run.network.clone(), 1 << 51, kind);
            run.seal(2);
            run.reorg(run.network.clone());
        })
    };
    assert_finds(&leapt("vouch"), &[]);
    assert_finds(&leapt("kill"), &[BranchWithoutReorg]);
    assert_finds(&leapt("reorg"), &[BranchWithoutReorg]);
}

#[test]
fn a_vouch_hides_no_reorg_that_shares_its_fork() {
    for (kind, expected) in [("reorg", &[][..]), ("kill", &[BranchWithoutReorg])] {
        let (vouch, other) = ((1 << 51, "vouch"), (1, kind));
        for (steps, only_a_notice) in
            [([vouch, other], false), ([other, vouch], false), ([vouch, other], true)]
        {
            let findings = then(|run| {
                run.seal(1);
                for (rise, kind) in steps {
                    run.reorg_by(run.network.clone(), rise, kind);
                    if only_a_notice {
                        let Some(Item::Head(head)) = run.items.pop() else { unreachable!() };
                        run.items.push(Item::Branch(head.branch));
                    }
                }
            });
            assert_finds(&findings, expected);
        }
    }
}

#[test]
fn a_reorg_that_nobody_caused_or_heard_of() {
    assert_finds(&without(|item| matches!(item, Item::Fault(_))), &[BranchWithoutReorg]);
    assert_finds(&without(|item| matches!(item, Item::Reorg(_))), &[RevocationHidden]);
    let untold = without(|item| matches!(item, Item::Answer(Answer { outcome: Outcome::Revoked, .. })));
    assert_finds(&untold, &[RevocationHidden]);
}

#[test]
fn a_reorg_needs_no_notice_only_if_faults_had_cut_every_subscription() {
    let hidden = &[RevocationHidden][..];
    let (gateways, both) = (&["gateway", "gateway_spare"][..], &[(0, 0, 1), (1, 0, 1)][..]);
    for (killed, lapses, seconds_to_reorg, expected) in [
        (gateways, both, 10, &[][..]),
        (gateways, both, 12, hidden),
        (&[], both, 0, hidden),
        (&["gateway"], both, 0, hidden),
        (&["verifier", "standby", "log_follower"], both, 0, hidden),
        (gateways, &[(0, 0, 1)], 0, hidden),
        (gateways, &[(0, 0, 1), (1, 1, 1)], 0, hidden),
        (gateways, &[(0, 0, 1), (1, 0, 0)], 0, hidden),
    ] {
        let mut run = Run::new();
        run.transact(0, Cross);
        run.seal(1);
        killed.iter().for_each(|node| run.kill(node, SECOND));
        let at = run.tick();
        run.now += seconds_to_reorg * SECOND;
        run.head().asked.gateway = 1;
        run.reorg(run.network.clone());
        run.items.retain(|item| !matches!(item, Item::Reorg(_)));
        let lapse = |&(gateway, before, after)| Item::Lapse(Lapse { gateway, at, before, after });
        run.items.extend(lapses.iter().map(lapse));
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_revoked_transaction_that_vanishes_or_hides_its_past() {
    for (redone, dropped, expected) in
        [(true, false, &[RevocationHidden][..]), (false, false, &[RevocationHidden]), (false, true, &[])]
    {
        let findings = then(|run| {
            let fork = run.network.clone();
            let (id, transaction) = run.transact(0, Cross);
            run.reorg(fork);
            run.answer(id, if dropped { Outcome::Dropped } else { Outcome::Revoked });
            if redone {
                run.execute(&transaction);
            }
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn a_refusal_that_executes_unless_it_was_sent_again_or_only_timed_out() {
    let refused = Outcome::Refused(crate::run::OVERLOADED.into());
    let timed_out = Outcome::Unknown("timeout".into());
    for (outcome, again, expected) in
        [(&refused, false, &[RefusedExecuted][..]), (&refused, true, &[]), (&timed_out, false, &[])]
    {
        let findings = then(|run| {
            let (id, transaction) = run.send(0, Cross);
            run.answer(id, outcome.clone());
            let id = if again { run.note_send(&transaction, Cross) } else { id };
            let receipt = run.execute(&transaction);
            if again || *outcome == timed_out {
                run.answer(id, receipt);
            }
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn a_transaction_that_succeeds_although_it_must_not() {
    for (plan, expected) in [(Plan::Fail, HalfApplied), (Plan::Undeclared, UndeclaredChain)] {
        let findings = then(|run| {
            let Item::Sent(first) = &mut run.items[1] else { panic!() };
            first.plan = plan;
        });
        assert_finds(&findings, &[expected]);
    }
}

#[test]
fn a_takeover_of_more_than_two_seconds() {
    for (wait, expected) in [(19 * SECOND / 10, &[][..]), (2 * SECOND, &[SlowTakeover])] {
        let findings = then(|run| {
            run.fault("pause", "builder");
            let (id, transaction) = run.send(0, Cross);
            run.now += wait;
            let receipt = run.execute(&transaction);
            run.answer(id, receipt);
        });
        assert_finds(&findings, expected);
        assert_eq!(findings.compared["takeovers"], 1);
    }
}

#[test]
fn a_receipt_for_a_send_during_a_pause() {
    for (wait, expected) in [(SECOND / 10, &[IgnoredPause][..]), (SECOND, &[])] {
        let findings = then(|run| {
            run.fault("pause_sends", "");
            let Some(Item::Fault(note)) = run.items.last_mut() else { unreachable!() };
            note.undone = Some(run.now + SECOND / 2);
            let (id, transaction) = run.send(0, Cross);
            run.now += wait;
            let receipt = run.execute(&transaction);
            run.answer(id, receipt);
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn a_takeover_after_poison_is_timed_from_the_builders_stop() {
    for (wait, expected) in [(19 * SECOND / 10, &[][..]), (2 * SECOND, &[SlowTakeover])] {
        let findings = then(|run| {
            run.fault("poison", "builder");
            run.now += SECOND;
            let Some(Item::Fault(note)) = run.items.last_mut() else { unreachable!() };
            (note.applied, note.undone) = (run.now, Some(run.now + SECOND));
            let (id, transaction) = run.send(0, Cross);
            run.now += wait;
            let receipt = run.execute(&transaction);
            run.answer(id, receipt);
        });
        assert_finds(&findings, expected);
        assert_eq!(findings.compared["takeovers"], 1);
    }
}

#[test]
fn two_receipts_for_one_position_of_an_abandoned_block() {
    assert_finds(&with_receipt(2, |receipt| receipt.index = 0), &[ConflictingAnswers]);
}

#[test]
fn verification_that_falls_behind_by_four_slots_or_by_eight_near_a_fault() {
    for (slots, fault, expected) in
        [(3, false, &[][..]), (4, false, &[Backlog]), (7, true, &[]), (8, true, &[Backlog])]
    {
        let mut run = Run::new();
        run.now = 15 * SECOND;
        run.seal(1);
        if fault {
            run.fault("kill", "verifier");
        }
        run.now = 35 * SECOND;
        (0..slots).for_each(|_| run.network.seal());
        run.head().verified = 1;
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_receipt_that_is_not_final_when_its_client_gives_up() {
    let mut run = Run::new();
    run.transact(0, Cross);
    run.items.push(Item::End { at: run.now });
    let seen = run.items.clone();
    let (network, dir) = run.end();
    let (_, header) = Writer::reopen(&file_of(dir.path(), 0)).unwrap();
    Writer::create(dir.path(), &header).unwrap().write(&seen).unwrap();
    assert_finds(&network.check(Some(dir.path())), &[NeverFinal]);

    let no_new_receipt = |item: &Item| matches!(item, Item::Answer(Answer { id: 1, outcome: Outcome::Receipt(receipt), .. }) if receipt.index > 0);
    assert_finds(&without(no_new_receipt), &[NeverFinal]);

    let stuck = Receipt { slot: 99, block_hash: B256::ZERO, index: 0, success: true, gas_used: 0, logs: 0 };
    let findings = then(|run| {
        let (id, _) = run.send(0, Cross);
        run.answer(id, Outcome::Receipt(stuck));
    });
    assert_finds(&findings, &[NeverFinal]);
}

#[test]
fn a_transaction_applied_twice_or_never_sent() {
    let twice = |run: &mut Run| {
        let parts = run.network.sealed[0].record.blocks.values().flatten().map(|part| part.decode().unwrap());
        let without_writes: Vec<_> =
            parts.map(|part| flotilla_protocol::Part { changes: Default::default(), ..part }).collect();
        run.network.publish(&without_writes);
    };
    assert_finds(&then(twice), &[AppliedTwice, InvalidTransaction]);
    assert_finds(&without(|item| matches!(item, Item::Sent(Sent { id: 3, .. }))), &[NeverSent]);
}

#[test]
fn a_transaction_run_as_another_account_whether_or_not_a_client_sent_it() {
    for (was_sent, expected) in [(true, &[InvalidTransaction][..]), (false, &[NeverSent, InvalidTransaction])]
    {
        let findings = then(|run| {
            // Neither account has sent anything, so the nonce suits both and the replay agrees with the record.
            let signed = crate::run::count_on(&run.network, crate::network::Signer(4), &[1, 2]);
            if was_sent {
                run.note_send(&signed, Probe);
            }
            let signer = crate::network::Signer(5).address();
            run.execute(&flotilla_protocol::Transaction { signer, ..signed });
        });
        assert_finds(&findings, expected);
    }
}

#[test]
fn time_that_runs_backwards_is_counted_apart_and_fails() {
    let overtaken = then(|run| {
        let (id, first) = run.send(0, Cross);
        let second = crate::run::count_on(&run.network, crate::network::Signer(1), &[1, 2]);
        run.execute(&second);
        let receipt = run.execute(&first);
        run.answer(id, receipt);
        run.note_send(&second, Probe);
    });
    assert_finds(&overtaken, &[Reordered]);
    assert_eq!((overtaken.violations(), overtaken.real_time_breaches()), (0, 1));
    assert_eq!(overtaken.verdict(), Err(flotilla_check::Failure::Broken("reordered (1)".into())));

    assert_finds(&then(|run| run.read(Level::Latest, 3)), &[StaleRead]);
    assert_finds(&then(|run| run.read(Level::Finalized, 0)), &[StaleRead]);
    assert_finds(&then(|run| run.head().sealed -= 1), &[StaleRead]);
    assert_finds(&then(|run| run.status(0, TxState::Unknown, None)), &[StaleRead]);
    let seen_and_then_unseen = |run: &mut Run| {
        let (_, unanswered) = run.send(0, Probe);
        run.execute(&unanswered);
        run.read(Level::Latest, 5);
        run.read(Level::Latest, 4);
    };
    assert_finds(&then(seen_and_then_unseen), &[StaleRead]);
}

#[test]
#[should_panic(expected = "K62:")]
fn known_k62_a_read_on_an_abandoned_branch_is_judged() {
    let findings = then(|run| {
        run.seal(1);
        let fork = run.network.clone();
        run.read(Level::Latest, 999);
        run.reorg(fork);
    });
    assert!(findings.found.contains_key(&WrongRead), "K62: a value that no branch held passes");
}
