//! Which gateways stand aside, and for how long. No I/O.

use super::meter::Delays;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, time::Duration};
use tokio::time::Instant;

/// A delay is far worse than the usual one if it is over `FACTOR` times that, plus the tolerance.
const FACTOR: u32 = 2;
pub const TOLERANCE: Duration = Duration::from_millis(30);
/// No more of the gateways may be out, since the rest take their clients.
pub const SPARES_ONE_IN: usize = 3;
/// Load may be what makes a gateway slow, so for this long it is judged by how it did with clients.
const FIRST_HOLD: Duration = Duration::from_secs(10);
/// The hold doubles up to this, unless the gateway has served for as long in between.
const LONGEST_HOLD: Duration = Duration::from_secs(160);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    #[default]
    Serving,
    Aside,
    /// It came back because the others did no better, and stays for a while.
    Recalled,
}

/// What a ready gateway tells another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub stance: Stance,
    pub delays: Delays,
}

#[derive(Clone, Copy, Debug)]
pub struct Gateway {
    /// Each kind may have a balancer of its own, and has other work.
    pub sends_only: bool,
    /// `None` if it is not ready, or does not answer.
    pub report: Option<Report>,
}

/// The places of those that should stand aside: the ones that are far slower than is usual for their kind, the worst
/// first, while two thirds of all gateways and half of that kind are left to serve.
pub fn chosen(gateways: &[Gateway]) -> Vec<usize> {
    let kind = |sends_only| gateways.iter().filter(move |it| it.sends_only == sends_only);
    let excess = |&Gateway { sends_only, report }: &Gateway| {
        let Report { stance, delays } = report.filter(|it| it.stance != Stance::Recalled)?;
        // Each sign is compared apart, so that a cause which all share hides no other.
        let over_usual = |(sign, delay): (usize, Duration)| {
            let mut all = Vec::from_iter(kind(sends_only).filter_map(|it| Some(it.report?.delays[sign])));
            all.sort_unstable();
            delay.saturating_sub(all[(all.len() - 1) / 2].saturating_mul(FACTOR))
        };
        let excess = delays.into_iter().enumerate().map(over_usual).max()?;
        // So one that is near the line, or near another, does not go in and out.
        Some(excess.saturating_mul(if stance == Stance::Aside { 2 } else { 1 })).filter(|it| *it > TOLERANCE)
    };
    let mut slow = Vec::from_iter(
        gateways.iter().enumerate().filter_map(|(place, it)| Some((Reverse(excess(it)?), place))),
    );
    slow.sort_unstable();
    let mut out = [false, true].map(|sends_only| kind(sends_only).filter(|it| it.report.is_none()).count());
    let is_spared = |place: &usize| {
        let sends_only = gateways[*place].sends_only;
        let is_spared = out[0] + out[1] < gateways.len() / SPARES_ONE_IN
            && out[usize::from(sends_only)] < kind(sends_only).count() / 2;
        out[usize::from(sends_only)] += usize::from(is_spared);
        is_spared
    };
    slow.into_iter().map(|(_, place)| place).filter(is_spared).collect()
}

/// One gateway's stance over time.
#[derive(Default)]
pub struct Standing {
    stance: Stance,
    /// When it last changed.
    since: Option<Instant>,
    hold: Duration,
    /// Those with which it stepped aside.
    held: Delays,
}

impl Standing {
    pub fn is_aside(&self) -> bool {
        self.stance == Stance::Aside
    }

    /// Whether it has stepped aside within this time.
    pub fn is_newly_aside(&self, time: Duration, now: Instant) -> bool {
        self.is_aside() && self.has_lasted_under(time, now)
    }

    pub fn report(&self, measured: Delays, now: Instant) -> Report {
        match self.stance {
            Stance::Aside if self.has_lasted_under(self.hold, now) => Report {
                stance: Stance::Aside,
                delays: std::array::from_fn(|sign| measured[sign].max(self.held[sign])),
            },
            Stance::Recalled if !self.has_lasted_under(FIRST_HOLD, now) => {
                Report { stance: Stance::Serving, delays: measured }
            }
            stance => Report { stance, delays: measured },
        }
    }

    /// Takes whether it is among the [`chosen`], given this report of its own.
    pub fn follow(&mut self, is_chosen: bool, report: Report, now: Instant) {
        match (self.is_aside(), is_chosen) {
            (false, true) => {
                let is_again = self.has_lasted_under(LONGEST_HOLD, now);
                self.hold = if is_again { LONGEST_HOLD.min(2 * self.hold) } else { FIRST_HOLD };
                (self.stance, self.held) = (Stance::Aside, report.delays);
            }
            (true, false) => {
                let is_well = report.delays.iter().all(|delay| *delay <= TOLERANCE);
                self.stance = if is_well { Stance::Serving } else { Stance::Recalled };
            }
            _ => return,
        }
        self.since = Some(now);
    }

    fn has_lasted_under(&self, time: Duration, now: Instant) -> bool {
        self.since.is_some_and(|since| now < since + time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    fn gateway(sends_only: bool, stance: Stance, [pulse, follower, trip]: [u64; 3]) -> Gateway {
        Gateway { sends_only, report: Some(Report { stance, delays: [pulse, follower, trip, 0, 0].map(MS) }) }
    }

    #[test]
    fn only_a_delay_that_most_of_its_kind_lack_counts() {
        let of = |delays: &[[u64; 3]]| {
            chosen(&Vec::from_iter(delays.iter().map(|it| gateway(true, Stance::Serving, *it))))
        };
        let (calm, stalled) = ([5; 3], [70, 5, 5]);
        assert_eq!(of(&[calm, stalled, calm]), [1]);
        assert_eq!(of(&[stalled, calm, [200, 5, 5], calm]), [2], "the worst, since only one can be spared");
        assert_eq!(of(&[[5, 5, 400], [70, 5, 400], [5, 5, 400]]), [1], "a slow leader hides nothing");
        assert!(of(&[stalled, stalled, calm]).is_empty());
        assert!(of(&[calm, [40, 5, 5], calm]).is_empty());
        assert!(of(&[calm, stalled]).is_empty());
        let (idle, loaded) = (gateway(false, Stance::Serving, calm), gateway(true, Stance::Serving, stalled));
        assert!(chosen(&[idle, idle, idle, loaded, loaded]).is_empty());
    }

    #[test]
    fn enough_gateways_are_always_left_and_a_choice_confirms_itself() {
        let of_kind = |sends_only| {
            let serving = [0, 50, 400].map(|delay| gateway(sends_only, Stance::Serving, [delay, 0, 0]));
            let others = [Stance::Aside, Stance::Recalled].map(|it| gateway(sends_only, it, [0, 50, 0]));
            serving.into_iter().chain(others).chain([Gateway { sends_only, report: None }])
        };
        let states = Vec::from_iter(of_kind(false).chain(of_kind(true)));
        // Every multiset of up to seven.
        let mut networks = vec![(0, Vec::new())];
        while let Some((first, mut gateways)) = networks.pop() {
            if gateways.len() < 7 {
                networks
                    .extend((first..states.len()).map(|it| (it, [&gateways[..], &[states[it]]].concat())));
            }
            let aside = chosen(&gateways);
            let is_out = |place: &usize| aside.contains(place) || gateways[*place].report.is_none();
            for place in &aside {
                let all = 0..gateways.len();
                let kind = all.clone().filter(|it| gateways[*it].sends_only == gateways[*place].sends_only);
                assert!(3 * all.filter(is_out).count() <= gateways.len(), "{gateways:?}");
                assert!(2 * kind.clone().filter(is_out).count() <= kind.count(), "{gateways:?}");
            }
            for (place, it) in gateways.iter_mut().enumerate() {
                if let Some(report) = it.report.as_mut().filter(|it| it.stance != Stance::Recalled) {
                    report.stance = if aside.contains(&place) { Stance::Aside } else { Stance::Serving };
                }
            }
            let again = chosen(&gateways);
            assert!(again.len() == aside.len() && again.iter().all(|it| aside.contains(it)), "{gateways:?}");
        }
    }

    /// The seconds at which the first of three changes its stance. `delays` gives its own and the others', by the second
    /// and by whether it is aside.
    fn changes(seconds: u64, delays: impl Fn(u64, bool) -> [u64; 2]) -> Vec<u64> {
        let (mut standing, start) = (Standing::default(), Instant::now());
        let changes_at = |second: &u64| {
            let (now, was_aside) = (start + MS(1_000 * second), standing.is_aside());
            let [own, others] = delays(*second, was_aside);
            let report = standing.report([own, 0, 0, 0, 0].map(MS), now);
            let other = gateway(true, Stance::Serving, [others, 0, 0]);
            let all = [Gateway { sends_only: true, report: Some(report) }, other, other];
            standing.follow(chosen(&all).contains(&0), report, now);
            standing.is_aside() != was_aside
        };
        (0..seconds).filter(changes_at).collect()
    }

    #[test]
    fn a_gateway_stays_aside_while_it_is_slow_and_does_not_flap() {
        assert_eq!(changes(100, |at, _| [if (5..50).contains(&at) { 90 } else { 5 }, 5]), [5, 50]);
        assert_eq!(changes(100, |at, _| [if at == 5 { 90 } else { 5 }, 5]), [5, 15]);
        assert_eq!(changes(100, |at, _| [35 + at % 2 * 10, 5]), [1], "it wavers about the line");
        let slow_with_clients = changes(500, |_, is_aside| [if is_aside { 5 } else { 90 }, 5]);
        assert_eq!(slow_with_clients, [0, 10, 11, 31, 32, 72, 73, 153, 154, 314, 315, 475, 476]);
        let needed = changes(30, |_, is_aside| if is_aside { [5, 90] } else { [90, 5] });
        assert_eq!(needed, [0, 1, 11, 12, 22, 23]);
    }
}
