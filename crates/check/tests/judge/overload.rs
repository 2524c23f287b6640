//! Faults planted in how surges and storms were met.

use crate::{
    assert_finds,
    run::{Run, SECOND},
};
use flotilla_check::{Findings, Violation, Violation::*};
use flotilla_load::history::{Class::*, *};

/// Ten-second windows, each with so many of each class served and refused.
fn run_of(windows: &[&[(Class, usize, usize)]]) -> Run {
    let mut run = Run::new();
    for (number, classes) in (0..).zip(windows) {
        run.now = run.now.max(number * 10 * SECOND);
        for &(class, served, refused) in *classes {
            (0..refused).for_each(|_| run.refuse(class));
            (0..served).for_each(|_| drop(run.transact(0, class)));
        }
    }
    run
}

fn traffic(windows: &[&[(Class, usize, usize)]]) -> Findings {
    run_of(windows).judge()
}

#[test]
fn overload_that_sheds_one_class_or_never_ends() {
    assert_finds(&traffic(&[&[(Cross, 40, 60), (Other, 50, 50)]]), &[]);
    assert_finds(&traffic(&[&[(Cross, 40, 60), (Other, 100, 0)]]), &[CrossChainShed]);
    assert_finds(&traffic(&[&[(Other, 5, 0)], &[(Other, 0, 5)]]), &[NoRecovery]);
}

#[test]
fn a_run_that_executes_nothing_even_if_it_ends_in_a_fault() {
    for (served, expected) in [(1, &[][..]), (0, &[NoRecovery])] {
        let mut run = run_of(&[&[(Other, served, 5)], &[(Other, 0, 5)]]);
        run.fault("kill", "gateway");
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_pause_excuses_neither_a_dead_run_nor_a_dead_ending_before_it() {
    let mut run = Run::new();
    run.fault("pause_sends", "");
    run.refuse(Other);
    assert_finds(&run.judge(), &[NoRecovery]);
    for (served, expected) in [(1, &[][..]), (0, &[NoRecovery])] {
        let mut run = run_of(&[&[(Other, 5, 0)], &[(Other, served, 5)]]);
        run.now += 2 * SECOND;
        run.fault("pause_sends", "");
        run.refuse(Other);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_hot_pool_that_takes_unrelated_traffic_down() {
    let calm: &[_] = &[(Hot, 10, 0), (Other, 100, 0)];
    assert_finds(&traffic(&[calm, &[(Hot, 50, 50), (Other, 100, 0)]]), &[]);
    assert_finds(&traffic(&[calm, &[(Hot, 70, 30), (Other, 70, 30)]]), &[Starved]);
}

#[test]
fn a_surge_that_lowers_the_rate_served_or_starves_the_pool() {
    let calm: &[_] = &[(Hot, 100, 0), (Other, 100, 0)];
    assert_finds(&traffic(&[calm, &[(Hot, 70, 230), (Other, 100, 200)]]), &[]);
    assert_finds(&traffic(&[calm, &[(Hot, 70, 230), (Other, 80, 220)]]), &[Collapsed]);
    assert_finds(&traffic(&[calm, &[(Hot, 20, 280), (Other, 180, 120)]]), &[Collapsed]);
}

#[test]
fn a_brief_pause_excuses_only_its_own_part_of_a_window() {
    for (served, expected) in [(80, &[][..]), (50, &[Collapsed])] {
        let mut run = run_of(&[&[(Other, 100, 0)], &[(Other, served, 200)]]);
        run.now = 19 * SECOND;
        run.fault("pause_sends", "");
        (0..100).for_each(|_| run.refuse(Cross));
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn refusals_that_outlast_a_surge_by_ten_seconds() {
    let [calm, surge, lame]: [&[_]; 3] = [&[(Other, 100, 0)], &[(Other, 100, 200)], &[(Other, 90, 10)]];
    assert_finds(&traffic(&[calm, surge, lame, calm]), &[]);
    assert_finds(&traffic(&[calm, surge, lame, lame]), &[NoRecovery]);
}

/// Makes the answers in the second window later. A poll then takes `poll`, and the generator is `late`.
fn delay(mut run: Run, answers: Micros, poll: Micros, late: Micros) -> Findings {
    for item in &mut run.items {
        match item {
            Item::Answer(answer) if answer.at > 10 * SECOND => answer.at += answers,
            Item::Sent(sent) if sent.sent > 10 * SECOND => sent.scheduled -= late,
            _ => {}
        }
    }
    let asked = Asked { gateway: 0, start: 10 * SECOND, end: 10 * SECOND + poll };
    run.items.push(Item::Head(Head { asked, branch: 0, sealed: 0, verified: 0, finalized: 0 }));
    run.judge()
}

/// A slow gateway excuses nothing, a late generator as much as it was late, and a fault 2 s.
fn assert_limit_of_100_ms(run: &Run, violation: Violation) {
    assert_finds(&delay(run.clone(), 90_000, 0, 0), &[]);
    assert_finds(&delay(run.clone(), 110_000, 0, 0), &[violation]);
    assert_finds(&delay(run.clone(), 110_000, 600_000, 0), &[violation]);
    assert_finds(&delay(run.clone(), 110_000, 0, 60_000), &[]);
    let mut run = run.clone();
    run.now = run.now.max(10 * SECOND);
    run.fault("kill", "gateway");
    let Some(Item::Fault(note)) = run.items.last_mut() else { unreachable!() };
    note.start = 10 * SECOND;
    assert_finds(&delay(run.clone(), 2_090_000, 0, 0), &[]);
    assert_finds(&delay(run, 2_110_000, 0, 0), &[violation]);
}

#[test]
fn refusals_that_are_slow() {
    assert_limit_of_100_ms(&run_of(&[&[], &[(Other, 5, 150)]]), SlowRefusal);
}

#[test]
fn a_refusal_after_a_hash_is_timed_from_its_send() {
    let mut run = run_of(&[&[], &[(Other, 5, 150)]]);
    let with_hash = |item: Item| match item {
        Item::Sent(Sent { id, sent: at, .. }) => {
            vec![
                item,
                Item::Answer(Answer { id, at, gateway: 0, outcome: Outcome::Unknown(HASH_ONLY.into()) }),
            ]
        }
        _ => vec![item],
    };
    run.items = run.items.into_iter().flat_map(with_hash).collect();
    assert_limit_of_100_ms(&run, SlowRefusal);
}

#[test]
fn a_storm_that_delays_unrelated_traffic() {
    assert_limit_of_100_ms(&run_of(&[&[(Other, 100, 0)], &[(Hot, 50, 50), (Other, 100, 0)]]), Delayed);
}

#[test]
fn a_reorg_after_a_storm_does_not_make_its_receipts_late() {
    let mut run = run_of(&[&[(Other, 100, 0)], &[(Hot, 50, 50)]]);
    run.seal(1);
    let fork = run.network.clone();
    let revoked: Vec<_> = (0..100).map(|_| run.transact(0, Other)).collect();
    run.now = 22 * SECOND;
    run.reorg(fork);
    run.network.revisions = 1;
    for (id, transaction) in revoked {
        run.answer(id, Outcome::Revoked);
        let receipt = run.execute(&transaction);
        run.answer(id, receipt);
    }
    let findings = run.judge();
    assert_finds(&findings, &[]);
    assert_eq!((findings.compared["windows with a storm"], findings.judged["rates served"].widened), (1, 0));
}

#[test]
fn a_fault_halves_the_rate_that_must_be_served_and_an_outage_suspends_it() {
    for (served, down, expected, unjudged) in [
        (45, &["standby"][..], &[][..], 0),
        (35, &["standby"], &[Collapsed], 0),
        (35, &["log_leader", "log_follower"], &[], 300),
    ] {
        let mut run = run_of(&[&[(Other, 100, 0)], &[(Other, served, 300 - served)]]);
        run.now = 15 * SECOND;
        down.iter().for_each(|node| run.kill(node, SECOND));
        let findings = run.judge();
        assert_finds(&findings, expected);
        assert_eq!(findings.judged["rates served"].unjudged, unjudged);
    }
}

#[test]
fn a_refusal_that_does_not_say_when_to_retry() {
    let mut run = run_of(&[&[(Other, 5, 0)]]);
    let (id, _) = run.send(1, Other);
    run.answer(id, Outcome::Refused("overloaded".into()));
    assert_finds(&run.judge(), &[NoRetryTime]);
}

#[test]
fn a_refusal_leaves_earlier_sends_in_doubt_only_near_a_fault() {
    for (is_near_a_fault, expected) in [(true, &[][..]), (false, &[LeftInDoubt])] {
        let mut run = run_of(&[&[(Other, 5, 0)]]);
        if is_near_a_fault {
            run.kill("log_follower", SECOND);
        }
        let (id, _) = run.send(1, Other);
        let cause = format!("overloaded: retry in 200 ms (execution) {}", flotilla_load::history::UNSCREENED);
        run.answer(id, Outcome::Refused(cause));
        assert_finds(&run.judge(), expected);
    }
}
