//! The builder's pace against a model of verifiers, in steps of 10 ms.

use flotilla_lanes::{Pace, Tuning};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const STEPS_IN_SLOT: u64 = 250;
const GAS: u64 = 100_000;
/// In transactions a step.
const CAPACITY: u64 = 400;

/// Each slot passes `stages` in turn, and each of those has the whole capacity.
/// Returns each slot's transactions a step, and how many slots were unverified at its seal.
fn run(stages: usize, offered: impl Fn(u64) -> u64, is_up: impl Fn(u64) -> bool) -> Vec<(u64, usize)> {
    run_at(stages, offered, |slot| if is_up(slot) { CAPACITY } else { 0 })
}

fn run_at(stages: usize, offered: impl Fn(u64) -> u64, capacity: impl Fn(u64) -> u64) -> Vec<(u64, usize)> {
    let (mut pace, start) = (Pace::new(Tuning::default()), Instant::now());
    // A slot, its size, and how much of that the stage has left.
    let (mut queues, mut slots) = (vec![VecDeque::<(u64, u64, u64)>::new(); stages], Vec::new());
    for slot in 0..60 {
        let mut served = 0;
        let at = |step| start + Duration::from_millis(10 * (slot * STEPS_IN_SLOT + step));
        for now in (0..STEPS_IN_SLOT).map(at) {
            let frame = offered(slot).min(pace.room(now).div_ceil(2 * GAS));
            if frame > 0 {
                pace.spend(frame * 2 * GAS, frame * GAS);
            }
            served += frame;
            for stage in (0..stages).filter(|_| capacity(slot) > 0) {
                let Some((.., left)) = queues[stage].front_mut() else { continue };
                *left = left.saturating_sub(capacity(slot));
                if let Some((slot, size, _)) = queues[stage].pop_front_if(|(.., left)| *left == 0) {
                    match queues.get_mut(stage + 1) {
                        Some(next) => next.push_back((slot, size, size)),
                        None => pace.verified(slot, now),
                    }
                }
            }
        }
        queues[0].push_back((slot, served, served));
        pace.sealed(slot, served * GAS, Duration::from_millis(10 * STEPS_IN_SLOT), at(STEPS_IN_SLOT));
        slots.push((served / STEPS_IN_SLOT, queues.iter().map(VecDeque::len).sum()));
    }
    slots
}

#[test]
fn at_three_times_their_capacity_verifiers_catch_up_and_are_kept_busy() {
    let slots = run(1, |slot| if slot < 5 { CAPACITY / 2 } else { 3 * CAPACITY }, |_| true);
    assert!(slots.iter().all(|(_, lag)| *lag <= 8), "{slots:?}");
    let settled = &slots[30..];
    assert!(settled.iter().all(|(_, lag)| *lag <= 3), "{slots:?}");
    assert!(settled.iter().map(|(served, _)| served).sum::<u64>() >= 30 * CAPACITY * 9 / 10, "{slots:?}");
}

#[test]
fn a_load_that_they_can_take_is_served_in_full_even_through_their_outage() {
    let slots = run(1, |_| CAPACITY * 7 / 10, |slot| !(10..22).contains(&slot));
    assert!(slots.iter().all(|(served, _)| *served == CAPACITY * 7 / 10), "{slots:?}");
}

#[test]
fn a_load_that_they_can_take_is_served_in_full_though_each_verdict_takes_over_two_slots() {
    let slots = run(3, |_| CAPACITY * 3 / 4, |_| true);
    assert!(slots.iter().all(|(served, _)| *served == CAPACITY * 3 / 4), "{slots:?}");
}

#[test]
fn a_stall_of_any_length_up_to_an_outage_refuses_nothing() {
    for (stages, length) in (1..=3).flat_map(|stages| (1..=4).map(move |length| (stages, length))) {
        let slots = run(stages, |_| CAPACITY * 6 / 10, |slot| !(10..10 + length).contains(&slot));
        assert!(
            slots.iter().all(|(served, _)| *served == CAPACITY * 6 / 10),
            "{stages}, {length}: {slots:?}"
        );
    }
}

#[test]
fn a_small_backlog_is_served_during_a_stall() {
    let offered = |slot| if slot == 12 { CAPACITY * 8 / 10 } else { CAPACITY * 6 / 10 };
    let slots = run(3, offered, |slot| !(10..12).contains(&slot));
    assert!((0..).zip(&slots).all(|(slot, (served, _))| *served == offered(slot)), "{slots:?}");
}

#[test]
fn verifiers_that_lose_half_their_capacity_for_good_get_less_work() {
    let slots = run_at(1, |_| CAPACITY * 8 / 10, |slot| if slot < 10 { CAPACITY } else { CAPACITY / 2 });
    assert!(slots.iter().all(|(_, lag)| *lag <= 7), "{slots:?}");
    assert!(slots[35..].iter().all(|(_, lag)| *lag <= 3), "{slots:?}");
}

/// As on one machine, where the builder's load takes the verifiers' cores.
#[test]
fn verifiers_that_a_surge_starves_do_not_set_the_pace() {
    let (calm, is_starved) = (CAPACITY / 2, |slot| (10..14).contains(&slot));
    let capacity = |slot| if is_starved(slot) { CAPACITY / 20 } else { 2 * CAPACITY };
    let slots = run_at(1, |slot| if slot < 9 { calm } else { CAPACITY }, capacity);
    assert!(slots.iter().all(|(served, _)| *served >= calm * 6 / 10), "{slots:?}");
}

#[test]
fn overlapping_stages_are_kept_busy_too() {
    let slots = run(2, |_| CAPACITY * 3 / 2, |_| true);
    let settled = &slots[30..];
    assert!(settled.iter().all(|(_, lag)| *lag <= 3), "{slots:?}");
    assert!(settled.iter().map(|(served, _)| served).sum::<u64>() >= 30 * CAPACITY * 9 / 10, "{slots:?}");
}

#[test]
#[should_panic(expected = "K50:")]
fn known_k50_a_surge_puts_verifiers_at_most_two_slots_behind() {
    let slots = run(1, |slot| if slot < 5 { CAPACITY / 2 } else { 3 * CAPACITY }, |_| true);
    assert!(slots[..5].iter().all(|(_, lag)| *lag <= 2), "{slots:?}");
    assert!(slots.iter().all(|(_, lag)| *lag <= 2), "K50: {slots:?}");
}
