//! Metering and order. The builder's `pool/load_tests.rs` runs whole storms through these lines.

use flotilla_lanes::{FairQueue, Lines, WINDOW};
use flotilla_protocol::rpc::builder::{Lane, LineId};
use std::time::Instant;

/// The common line through one window, with one turn that serves nothing and leaves it `length` long.
fn window(lines: &mut Lines<()>, now: &mut Instant, length: usize) -> Option<u32> {
    lines.leave(LineId::Common, lines.waiting());
    lines.join(LineId::Common, length);
    lines.end_turn();
    *now += WINDOW;
    lines.tick(*now);
    lines.allowances().first().map(|(_, rate)| *rate)
}

fn start() -> (Lines<()>, Instant) {
    let (mut lines, now) = (Lines::new(4 * WINDOW), Instant::now());
    lines.tick(now);
    (lines, now)
}

#[test]
fn a_line_is_metered_after_its_grace_and_for_as_long_as_it_is_pressed() {
    let (mut lines, mut now) = start();
    assert_eq!(
        [1, 2, 3, 4].map(|step| window(&mut lines, &mut now, 1_000 * step)),
        [None, None, None, Some(0)]
    );
    for _ in 0..10 {
        lines.press(LineId::Common);
        assert!(window(&mut lines, &mut now, 1).is_some());
    }
    assert!((0..6).any(|_| window(&mut lines, &mut now, 1).is_none()));
}

#[test]
fn a_line_that_grows_behind_other_work_is_not_metered() {
    let (mut lines, mut now) = start();
    for step in 1..20 {
        lines.excuse();
        assert_eq!(window(&mut lines, &mut now, 1_000 * step), None);
    }
}

/// As when most of what is let in waits for an earlier nonce.
#[test]
fn an_empty_line_reopens_although_nothing_is_served() {
    let (mut lines, mut now) = start();
    (1..=4).for_each(|step| _ = window(&mut lines, &mut now, 1_000 * step));
    let pressed = |_| {
        lines.press(LineId::Common);
        window(&mut lines, &mut now, 0).unwrap()
    };
    assert!((0..15).map(pressed).any(|rate| rate > 200_000));
}

#[test]
fn others_pass_a_storm_in_a_queue_and_keep_their_order() {
    let mut queue = FairQueue::new(WINDOW);
    (0..5_000).for_each(|_| queue.push(Lane(0), 1_000_000, None));
    (1..=50).for_each(|lane| queue.push(Lane(lane), 100_000, Some(lane)));
    let mut taken = Vec::new();
    queue.serve(|item| {
        taken.push(item);
        taken.len() < 96
    });
    assert_eq!(taken.len(), 96);
    assert!(taken.into_iter().flatten().eq(1..=50));
}

#[test]
fn a_line_that_overflows_is_metered_although_it_cannot_grow() {
    let (mut lines, mut now) = start();
    let mut overflow = |length| {
        assert!(!lines.admits(Lane(0), 0));
        window(&mut lines, &mut now, length)
    };
    assert_eq!([5_000, 4_990, 5_000, 4_990].map(&mut overflow), [None, None, None, Some(0)]);
}

/// As on a gateway that is short of cores: the busy lane's turns are much further apart than a line may be long.
#[test]
fn a_busy_lane_keeps_its_share_of_slow_turns() {
    let (mut queue, start, mut served) = (FairQueue::new(4 * WINDOW), Instant::now(), [0; 2]);
    for ms in 0..30_000 {
        for is_busy in [true, true, false, false, false, false] {
            let lane = Lane(if is_busy { 0 } else { 1 + ms % 1_000 });
            if queue.admits(lane, usize::MAX, start + WINDOW / 100 * ms) {
                queue.push(lane, 1_000_000, is_busy);
            }
        }
        if ms % 20 == 0 {
            let mut room = 32;
            queue.serve(|is_busy| {
                served[usize::from(is_busy)] += usize::from(ms >= 10_000);
                room -= 1;
                room > 0
            });
        }
    }
    let [others, busy] = served;
    assert!(busy >= 32_000 / 7 && others + busy >= 30_000, "{served:?}");
}
