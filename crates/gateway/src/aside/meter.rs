//! How late things reach a gateway, again and again. No I/O.
//!
//! No sign depends on what clients send, so a gateway that has none is measured alike. Nor does distance count.

use flotilla_net::Packets;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(5);
const PERIOD: Duration = Duration::from_millis(250);
/// A delay counts once so many periods of the window have had it, so one pause counts for nothing.
/// Questions to the log are few, and a slow leader delays some gateways' more often than others' by chance.
const RECURRENCES: [usize; 3] = [3, 6, 6];
/// A round trip that stays longer for this long is taken for a new route.
const ROUTE_LIFE: Duration = Duration::from_secs(300);
/// A request and its reply take about three packets, and a client waits 200 ms for one that is lost. So a link that loses
/// one in a hundred spoils their p99, though nodes resend too soon to show it. A share of losses counts as so much of this.
const ALL_LOST: Duration = Duration::from_secs(4);
/// A quiet gateway sends so little that these few losses say nothing.
const CHANCE_LOSSES: i32 = 3;

#[derive(Clone, Copy)]
pub enum Sign {
    /// A builder's pulse, beyond the quickest. It shows stalls, and the link inwards.
    Pulse,
    /// The follower's way to the log's position. It shows the wait for bodies.
    Follower,
    /// A question to the log, beyond the quickest. It shows the link outwards too.
    RoundTrip,
}

/// By [`Sign`], and then for the packets lost on the way to builders, and to the log.
pub type Delays = [Duration; 5];

#[derive(Default)]
pub struct Meter {
    /// When each began, and the worst in it.
    periods: VecDeque<(Instant, [Duration; 3])>,
    /// The totals at times within the window.
    packets: VecDeque<(Instant, [Packets; 2])>,
    /// To this leader.
    quickest_round_trip: Option<(Instant, Duration)>,
    leader: String,
}

impl Meter {
    pub fn note(&mut self, sign: Sign, delay: Duration, now: Instant) {
        while self.periods.pop_front_if(|(began, _)| now >= *began + WINDOW).is_some() {}
        if self.periods.back().is_none_or(|(began, _)| now >= *began + PERIOD) {
            self.periods.push_back((now, Default::default()));
        }
        let worst = &mut self.periods.back_mut().expect("it has the current one").1[sign as usize];
        *worst = delay.max(*worst);
    }

    pub fn note_round_trip(&mut self, leader: String, took: Duration, now: Instant) {
        let has_moved = std::mem::replace(&mut self.leader, leader) != self.leader;
        self.quickest_round_trip
            .take_if(|(at, quickest)| has_moved || took <= *quickest || now >= *at + ROUTE_LIFE);
        let (_, quickest) = *self.quickest_round_trip.get_or_insert((now, took));
        self.note(Sign::RoundTrip, took - quickest, now);
    }

    pub fn note_packets(&mut self, totals: [Packets; 2], now: Instant) {
        while self.packets.pop_front_if(|(at, _)| now > *at + WINDOW).is_some() {}
        self.packets.push_back((now, totals));
    }

    pub fn delays(&self, now: Instant) -> Delays {
        let recurring = |sign: usize| {
            let recent = self.periods.iter().filter(|(began, _)| now < *began + WINDOW);
            let mut worst = Vec::from_iter(recent.map(|(_, delays)| delays[sign]));
            worst.sort_unstable();
            worst.into_iter().nth_back(RECURRENCES[sign] - 1).unwrap_or_default()
        };
        let losses = |to: usize| {
            let ends = self.packets.front().zip(self.packets.back());
            let Packets { sent, lost } =
                ends.map(|(first, last)| last.1[to].since(first.1[to])).unwrap_or_default();
            ALL_LOST * u32::try_from(lost.saturating_sub(CHANCE_LOSSES)).unwrap_or(0) / sent.max(1)
        };
        [recurring(0), recurring(1), recurring(2), losses(0), losses(1)]
    }

    pub fn forget(&mut self) {
        self.periods.clear();
        self.packets.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    #[test]
    fn a_delay_counts_once_it_recurs_and_until_its_window_ends() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        let mut after_pause = |at, length: u64| {
            (0..=length / 20).for_each(|nth| meter.note(Sign::Pulse, MS(length - 20 * nth), start + MS(at)));
            meter.delays(start + MS(at))
        };
        assert_eq!([after_pause(0, 3_000), after_pause(1_000, 80)], [Delays::default(); 2]);
        assert_eq!(after_pause(2_000, 90), [80, 0, 0, 0, 0].map(MS));
        assert_eq!(meter.delays(start + WINDOW), Delays::default());
    }

    #[test]
    fn losses_count_by_their_share_of_the_window_unless_they_are_few() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        let mut after = |at, builders: (u32, i32), log: (u32, i32)| {
            meter.note_packets([builders, log].map(|(sent, lost)| Packets { sent, lost }), start + MS(at));
            meter.delays(start + MS(at))[3..].to_vec()
        };
        assert_eq!(after(0, (u32::MAX, 500), (0, 0)), [MS(0); 2]);
        assert_eq!(after(2_000, (999, 523), (20, 3)), [MS(80), MS(0)]);
        assert_eq!(after(6_000, (1_999, 522), (40, 3)), [MS(0); 2]);
    }

    #[test]
    fn a_far_gateway_is_not_late_but_one_with_a_standing_queue_is() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        let mut during = |steps: std::ops::Range<u64>, took| {
            steps
                .clone()
                .for_each(|at| meter.note_round_trip("log-0".into(), MS(took), start + MS(500 * at)));
            meter.delays(start + MS(500 * steps.end))[Sign::RoundTrip as usize]
        };
        assert_eq!([during(0..20, 200), during(20..200, 270), during(200..800, 270)], [0, 70, 0].map(MS));
    }

    #[test]
    fn nor_is_one_whose_leader_has_moved_away() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        for at in 0..40 {
            let (leader, took) = if at < 20 { ("log-0", 1) } else { ("log-1", 90) };
            meter.note_round_trip(leader.into(), MS(took), start + MS(500 * at));
            assert_eq!(meter.delays(start + MS(500 * at)), Delays::default());
        }
    }
}
