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

/// Returns each slot's transactions a step, and how many slots were unverified at its seal.
fn run(offered: impl Fn(u64) -> u64, is_up: impl Fn(u64) -> bool) -> Vec<(u64, usize)> {
    let (mut pace, start) = (Pace::new(Tuning::default()), Instant::now());
    let (mut unverified, mut slots) = (VecDeque::<(u64, u64)>::new(), Vec::new());
    for slot in 0..60 {
        let mut served = 0;
        let at = |step| start + Duration::from_millis(10 * (slot * STEPS_IN_SLOT + step));
        for now in (0..STEPS_IN_SLOT).map(at) {
            let frame = offered(slot).min(pace.room(now).div_ceil(2 * GAS));
            if frame > 0 {
                pace.spend(frame * 2 * GAS, frame * GAS);
            }
            served += frame;
            if let Some((_, left)) = unverified.front_mut().filter(|_| is_up(slot)) {
                *left = left.saturating_sub(CAPACITY);
            }
            if let Some((slot, _)) = unverified.pop_front_if(|(_, left)| *left == 0) {
                pace.verified(slot, now);
            }
        }
        unverified.push_back((slot, served));
        pace.sealed(slot, served * GAS, at(STEPS_IN_SLOT));
        slots.push((served / STEPS_IN_SLOT, unverified.len()));
    }
    slots
}

#[test]
fn at_three_times_their_capacity_verifiers_catch_up_and_are_kept_busy() {
    let slots = run(|slot| if slot < 5 { CAPACITY / 2 } else { 3 * CAPACITY }, |_| true);
    assert!(slots.iter().all(|(_, lag)| *lag <= 8), "{slots:?}");
    let settled = &slots[30..];
    assert!(settled.iter().all(|(_, lag)| *lag <= 3), "{slots:?}");
    assert!(settled.iter().map(|(served, _)| served).sum::<u64>() >= 30 * CAPACITY * 9 / 10, "{slots:?}");
}

#[test]
fn a_load_that_they_can_take_is_served_in_full_even_through_their_outage() {
    let slots = run(|_| CAPACITY * 7 / 10, |slot| !(10..22).contains(&slot));
    assert!(slots.iter().all(|(served, _)| *served == CAPACITY * 7 / 10), "{slots:?}");
}
