//! Faults planted in how surges and storms were met.

use crate::{
    assert_finds,
    run::{Run, SECOND},
};
use flotilla_check::{Findings, Violation::*};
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
fn refusals_that_outlast_a_surge_by_ten_seconds() {
    let [calm, surge, lame]: [&[_]; 3] = [&[(Other, 100, 0)], &[(Other, 100, 200)], &[(Other, 90, 10)]];
    assert_finds(&traffic(&[calm, surge, lame, calm]), &[]);
    assert_finds(&traffic(&[calm, surge, lame, lame]), &[NoRecovery]);
}

/// Makes the answers in the second window later, and the gateway's answer to a poll then by `poll`.
fn delay(mut run: Run, answers: Micros, poll: Micros) -> Findings {
    for item in &mut run.items {
        match item {
            Item::Answer(answer) if answer.at > 10 * SECOND => answer.at += answers,
            _ => {}
        }
    }
    let asked = Asked { gateway: 0, start: 10 * SECOND, end: 10 * SECOND + poll };
    run.items.push(Item::Head(Head { asked, branch: 0, sealed: 0, verified: 0, finalized: 0 }));
    run.judge()
}

#[test]
fn refusals_that_are_slow_unless_everything_was() {
    let run = || run_of(&[&[], &[(Other, 5, 150)]]);
    assert_finds(&delay(run(), 90_000, 0), &[]);
    assert_finds(&delay(run(), 110_000, 0), &[SlowRefusal]);
    assert_finds(&delay(run(), 110_000, 60_000), &[]);
}

#[test]
fn a_storm_that_delays_unrelated_traffic_unless_everything_was_slow() {
    let run = || run_of(&[&[(Other, 100, 0)], &[(Hot, 50, 50), (Other, 100, 0)]]);
    assert_finds(&delay(run(), 90_000, 0), &[]);
    assert_finds(&delay(run(), 110_000, 0), &[Delayed]);
    assert_finds(&delay(run(), 110_000, 60_000), &[]);
}

#[test]
fn a_refusal_that_does_not_say_when_to_retry() {
    let mut run = run_of(&[&[(Other, 5, 0)]]);
    let (id, _) = run.send(1, Other);
    run.answer(id, Outcome::Refused("overloaded".into()));
    assert_finds(&run.judge(), &[NoRetryTime]);
}
