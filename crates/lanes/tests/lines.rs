//! Order and windows. The builder's `pool/load_tests.rs` runs whole storms through both.

use flotilla_lanes::{FairQueue, Lines, Path, Tuning, Windows};
use flotilla_protocol::{
    Overload,
    rpc::builder::{Backlog, Lane, LineId},
};
use std::time::{Duration, Instant};

const MS: Duration = Duration::from_millis(1);

fn take<T>(queue: &mut FairQueue<T>, most: usize, now: Instant) -> Vec<T> {
    let mut taken = Vec::new();
    queue.serve(now, |item| {
        taken.push(item);
        taken.len() < most
    });
    taken
}

/// Windows that have just been told of a wait of a second, and a way to report another wait 10 ms later.
/// What they let in waits for an earlier nonce.
fn overloaded() -> (Windows, impl FnMut(&mut Windows, &Backlog)) {
    let (mut windows, mut now) = (Windows::new(Tuning::default()), Instant::now());
    let mut report = move |windows: &mut Windows, backlog: &Backlog| {
        now += 10 * MS;
        windows.follow(
            &[(Overload::Execution, backlog)],
            Path { parked: usize::MAX / 2, ..Path::default() },
            now,
        );
    };
    report(&mut windows, &Backlog::common(1_000 * MS));
    (windows, report)
}

fn fill(windows: &mut Windows, lane: u32) -> usize {
    (0..1_000).filter(|_| windows.admit(Lane(lane), Instant::now()).is_ok()).count()
}

#[test]
fn a_heavy_lane_keeps_its_order_until_the_queue_is_behind_and_others_then_pass_it() {
    let (mut queue, start) = (FairQueue::new(Tuning::default()), Instant::now());
    let storm_and_others = |queue: &mut FairQueue<_>, storm| {
        (0..storm).for_each(|_| queue.push(Lane(0), 1_000_000, None));
        (1..=50).for_each(|lane| queue.push(Lane(lane), 100_000, Some(lane)));
    };
    storm_and_others(&mut queue, 100);
    assert!((0..4).flat_map(|turn| take(&mut queue, 25, start + turn * 10 * MS)).all(|item| item.is_none()));
    storm_and_others(&mut queue, 5_000);
    let taken = take(&mut queue, 128, start + 40 * MS);
    assert_eq!(taken.len(), 128);
    assert!(taken.into_iter().flatten().eq((1..=50).chain(1..=50)));
}

#[test]
fn a_stall_is_no_backlog_but_slow_turns_are() {
    let (mut queue, start) = (FairQueue::new(Tuning::default()), Instant::now());
    (0..2_000).for_each(|lane| queue.push(Lane(lane), 0, ()));
    let mut wait_after_turn = |ms: u32| {
        take(&mut queue, 100, start + ms * MS);
        queue.backlog(start + ms * MS).wait(LineId::Common)
    };
    assert_eq!(wait_after_turn(5_000), Duration::ZERO);
    let wait = (1..10).map(|turn| wait_after_turn(5_000 + 150 * turn)).last().unwrap();
    assert!((1_400 * MS..1_600 * MS).contains(&wait), "{wait:?}");
}

/// As when all that is let in waits for an earlier nonce.
#[test]
fn a_window_reopens_although_nothing_is_served() {
    let (mut windows, mut report) = overloaded();
    assert_eq!(fill(&mut windows, 0), 0);
    let mut admitted = |_| {
        report(&mut windows, &Backlog::common(Duration::ZERO));
        fill(&mut windows, 0)
    };
    assert_eq!((0..60).map(&mut admitted).last(), Some(1_000));
}

/// As when the clients of a failed gateway send again in any order.
#[test]
fn a_window_that_is_full_of_early_nonces_soon_serves_an_idle_line_in_full() {
    let (mut windows, mut report) = overloaded();
    let mut admitted = |_| {
        report(&mut windows, &Backlog::common(Duration::ZERO));
        let admitted = Vec::from_iter((0..40).filter_map(|_| windows.admit(Lane(0), Instant::now()).ok()));
        admitted.first().into_iter().for_each(|place| windows.release(*place, Some(place.since)));
        admitted.len()
    };
    assert_eq!((0..100).map(&mut admitted).last(), Some(40));
}

#[test]
fn a_lane_does_not_escape_an_overloaded_line_by_getting_its_own() {
    let (mut windows, mut report) = overloaded();
    let waits = vec![(LineId::Common, 100 * MS), (LineId::Own(Lane(7)), 100 * MS)];
    report(&mut windows, &Backlog { waits, overflow: Vec::new() });
    assert!(fill(&mut windows, 7) <= 2);
}

#[test]
fn only_the_lanes_of_an_overloaded_line_are_refused() {
    let mut windows = Windows::new(Tuning::default());
    let long = [LineId::Own(Lane(1)), LineId::Overflow].map(|line| (line, 1_000 * MS));
    let backlog = Backlog { waits: long.into(), overflow: vec![Lane(2)] };
    windows.follow(&[(Overload::Execution, &backlog)], Path::default(), Instant::now());
    assert_eq!([0, 1, 2].map(|lane| fill(&mut windows, lane)), [1_000, 0, 0]);
}

/// As on a gateway that is short of cores: the busy lane's turns are much further apart than the target wait.
#[test]
fn a_busy_lane_keeps_its_share_of_slow_turns() {
    let (tuning, start, mut served) = (Tuning::default(), Instant::now(), [0; 2]);
    let (mut queue, mut windows) = (FairQueue::new(tuning), Windows::new(tuning));
    for ms in 0..30_000 {
        let now = start + ms * MS;
        if windows.is_due(now) {
            windows.follow(&[(Overload::Signatures, &queue.backlog(now))], Path::default(), now);
        }
        for is_busy in [true, true, false, false, false, false] {
            let lane = Lane(if is_busy { 0 } else { 1 + ms % 1_000 });
            if let Ok(window) = windows.admit(lane, now) {
                queue.push(lane, 1_000_000, (is_busy, window));
            }
        }
        for (is_busy, window) in if ms % 20 == 0 { take(&mut queue, 32, now) } else { Vec::new() } {
            windows.release(window, Some(now));
            served[usize::from(is_busy)] += usize::from(ms >= 10_000);
        }
    }
    let [others, busy] = served;
    assert!(busy >= 32_000 / 7 && others + busy >= 30_000, "{served:?}");
}

#[test]
fn a_queue_that_was_keeping_up_is_not_overloaded_by_a_few_poor_turns() {
    let (tuning, start) = (Tuning::default(), Instant::now());
    let mut queue = FairQueue::new(tuning);
    for turn in 0..100 {
        let now = start + turn * 10 * MS;
        (0..100).for_each(|lane| queue.push(Lane(lane), 0, ()));
        take(&mut queue, if (50..60).contains(&turn) { 1 } else { 200 }, now);
        assert!(queue.backlog(now).wait(LineId::Common) < tuning.calm.overload, "turn {turn}");
    }
}

#[test]
fn a_high_gas_limit_costs_a_lane_its_place_only_if_it_may_use_that_gas() {
    let (mut lines, start) = (Lines::<()>::new(Tuning::default()), Instant::now());
    let [unknown, cheap, no_longer_cheap] = [1, 2, 3].map(Lane);
    for (lane, gas) in [(cheap, 50_000), (no_longer_cheap, 50_000), (no_longer_cheap, 3_000_000)] {
        lines.used(lane, gas);
    }
    lines.join(LineId::Common, 1_000);
    (0..5).for_each(|turn| lines.end_turn(start + turn * 10 * MS));
    let line_of = |lane| {
        lines.arrive(lane, 5_000_000);
        lines.line_of(lane)
    };
    assert_eq!(
        [unknown, cheap, no_longer_cheap].map(line_of),
        [LineId::Overflow, LineId::Common, LineId::Overflow]
    );
}

/// As in front of a builder that is too swamped to report.
#[test]
fn a_line_whose_sends_all_meet_their_deadline_keeps_almost_no_place() {
    let (mut windows, start) = (Windows::new(Tuning::default()), Instant::now());
    let places = Vec::from_iter((0..200).map(|_| windows.admit(Lane(0), start).unwrap()));
    windows.follow(&[], Path::default(), start + 450 * MS);
    assert!(windows.admit(Lane(0), start + 450 * MS).is_err());
    for place in places {
        windows.release(place, None);
        windows.shrink(place);
    }
    assert!(fill(&mut windows, 0) <= 2);
}

#[test]
fn priority_calls_are_let_in_beside_an_overloaded_line_until_their_own_is_too() {
    let (mut windows, mut report) = overloaded();
    let backlog = |wait| {
        let waits = vec![(LineId::Common, 1_000 * MS), (LineId::Priority, wait)];
        Backlog { waits, overflow: Vec::new() }
    };
    report(&mut windows, &backlog(Duration::ZERO));
    report(&mut windows, &Backlog::common(1_000 * MS));
    assert_eq!([0, Lane::PRIORITY.0].map(|lane| fill(&mut windows, lane)), [0, 1_000]);
    report(&mut windows, &backlog(1_000 * MS));
    assert_eq!(fill(&mut windows, Lane::PRIORITY.0), 0);
}

#[test]
fn priority_calls_pass_a_backlog_but_a_flood_of_them_leaves_it_half_the_room() {
    let (mut queue, start) = (FairQueue::new(Tuning::default()), Instant::now());
    (0..100_000).for_each(|lane| queue.push(Lane(lane), 0, false));
    let mut turn = |number: u32, calls| {
        (0..calls).for_each(|_| queue.push(Lane::PRIORITY, 0, true));
        take(&mut queue, 100, start + number * 10 * MS)
    };
    (0..50).for_each(|number| assert_eq!(turn(number, 40), [&[true; 40][..], &[false; 60]].concat()));
    let others = (50..150).flat_map(|number| turn(number, 200)).filter(|is_first| !is_first).count();
    assert!((4_500..=5_500).contains(&others), "{others}");
}
