//! Whether surges and storms were met as promised. Promises 8 and 12.
//!
//! A slow machine must not look like a broken promise. So a window is compared only with what the same cluster did
//! earlier in the run, and a wait only counts beyond how late the generator itself was. Near a fault, each share that
//! must be served is halved, and each wait may be longer by a takeover's 2 s.

use super::{
    Case, SECOND,
    service::{TAKEOVER_LIMIT, WINDOW},
};
use crate::findings::{Coverage, Rigour, report};
use flotilla_load::history::{Class, Micros};
use std::collections::BTreeMap;

/// A share is judged only where there are this many sends.
const SAMPLE: u64 = 100;
/// For a refusal, and for a bystander's receipt.
const PROMPT: Micros = 100_000;
/// The part of its traffic that a window must serve to count as served in full.
const IN_FULL: f64 = 0.95;
/// The part of an earlier rate that an overloaded cluster must still serve: in all, and in each class.
const OVERLOADED_RATE: f64 = 0.8;
const OVERLOADED_CLASS_RATE: f64 = 0.25;
/// A storm delays others if their 90th percentile is beyond [`PROMPT`] and this many times what it was.
const DELAY_FACTOR: Micros = 4;
/// Rates are drawn at random, so two windows of one phase differ by about this factor.
const SAME_RATE: f64 = 1.1;

#[derive(Clone, Copy, Debug, Default)]
struct Served {
    offered: u64,
    executed: u64,
}

/// The sends of one window, by class.
#[derive(Default)]
struct Traffic {
    hot: Served,
    cross: Served,
    local: Served,
    /// The 90th percentile of the wait for a receipt, without the hot class.
    unrelated_wait: Micros,
    near_a_fault: bool,
}

pub fn check(case: Case<'_>) {
    let windows = judged_windows(case);
    for (&start, now) in &windows {
        let earlier = || windows.range(..start).map(|(_, earlier)| earlier);
        check_kinds(case, start, now);
        check_isolation(case, start, now, earlier());
        let mut served_in_full = earlier().filter(|earlier| earlier.all().share() >= Some(IN_FULL));
        if let Some(calm) =
            served_in_full.clone().find(|calm| calm.is_within(now, 1.0) && now.fell_from(calm))
        {
            let (before, after) = (calm.classes(), now.classes());
            report!(case.tally, Collapsed, "from {} s: {after:?}, after {before:?}", start / SECOND);
        }
        // The window before this one is the time that service has to return in.
        let previous = start.checked_sub(WINDOW).and_then(|previous| windows.get(&previous));
        let is_light = |calm: &Traffic| {
            [previous, Some(now)].iter().all(|it| it.is_some_and(|it| it.is_within(calm, SAME_RATE)))
        };
        let follows_surge = earlier().any(|surge| !surge.is_within(now, SAME_RATE));
        if follows_surge && served_in_full.any(is_light) && now.falls_short(now.all()) {
            report!(
                case.tally,
                NoRecovery,
                "from {} s, at a rate that was served before: {:?}",
                start / SECOND,
                now.all()
            );
        }
    }
    check_refusals(case);
}

fn judged_windows(case: Case<'_>) -> BTreeMap<Micros, Traffic> {
    let mut windows = BTreeMap::<Micros, (Traffic, Vec<u32>)>::new();
    for (index, send) in case.history.sends.iter().enumerate() {
        let (traffic, waits) = windows.entry(send.sent - send.sent % WINDOW).or_default();
        let served = match send.class {
            Class::Probe => continue,
            _ if case.conditions.meets_pause(send.sent) => {
                case.tally.judged("rates served", Coverage::of(Rigour::Unjudged, 1));
                continue;
            }
            Class::Hot | Class::Maker => &mut traffic.hot,
            Class::Cross => &mut traffic.cross,
            Class::Cold | Class::Other => &mut traffic.local,
        };
        // The first receipt counts, so a later reorg changes nothing about this window.
        let receipted = case.history.first_receipt(index);
        let executed = receipted.is_some() || send.fate().is_some();
        *served = served.plus(Served { offered: 1, executed: executed.into() });
        let receipted = receipted.filter(|_| !matches!(send.class, Class::Hot | Class::Maker));
        waits.extend(receipted.map(|at| u32::try_from(at.saturating_sub(send.sent)).unwrap_or(u32::MAX)));
    }
    let finish = |(start, (traffic, mut waits)): (Micros, (Traffic, Vec<_>))| {
        // The window's last sends are answered after its end.
        let rigour = case.conditions.rigour(&(start..start + WINDOW + SECOND));
        case.tally.judged("rates served", Coverage::of(rigour, traffic.all().offered));
        let (near_a_fault, unrelated_wait) = (rigour.pick(false, true)?, percentile(&mut waits, 90));
        // Windows are compared by their counts, so what a pause leaves of one stands for all of it.
        let moments = (start..start + WINDOW).step_by(1000);
        let open = moments.clone().filter(|at| !case.conditions.meets_pause(*at)).count() as u64;
        let whole = |count: u64| (count * moments.clone().count() as u64).checked_div(open);
        let scaled = |it: Served| Some(Served { offered: whole(it.offered)?, executed: whole(it.executed)? });
        let [hot, cross, local] = traffic.classes().map(scaled);
        Some((start, Traffic { hot: hot?, cross: cross?, local: local?, unrelated_wait, near_a_fault }))
    };
    windows.into_iter().filter_map(finish).collect()
}

fn check_kinds(case: Case<'_>, start: Micros, now @ Traffic { cross, local, .. }: &Traffic) {
    if cross.share().zip(local.share()).is_some_and(|(cross, local)| cross < now.part(local / 2.0)) {
        report!(
            case.tally,
            CrossChainShed,
            "from {} s: cross-chain {cross:?}, single-chain {local:?}",
            start / SECOND
        );
    }
}

fn check_isolation<'a>(
    case: Case<'_>,
    start: Micros,
    now: &Traffic,
    earlier: impl Iterator<Item = &'a Traffic>,
) {
    // Overload in general is allowed. This is the same traffic that was served when the pool was quieter.
    let (second, hot, unrelated) = (start / SECOND, now.hot, now.unrelated());
    let is_comparable = |earlier: &&Traffic| {
        earlier.hot.offered * 2 < hot.offered
            && earlier.unrelated().executed as f64 >= IN_FULL * unrelated.offered as f64
    };
    // Waits that a fault caused set no standard.
    let usual_wait = |earlier: &Traffic| {
        earlier.unrelated_wait.min(if earlier.near_a_fault { PROMPT } else { Micros::MAX })
    };
    let Some(wait_before) = earlier.filter(is_comparable).map(usual_wait).max() else {
        return;
    };
    case.tally.compared("windows with a storm", 1);
    if now.falls_short(unrelated) {
        report!(case.tally, Starved, "from {second} s: unrelated {unrelated:?}, hot {hot:?}");
    }
    let allowed = PROMPT.max(DELAY_FACTOR * wait_before)
        + if now.near_a_fault { TAKEOVER_LIMIT } else { 0 }
        + case.conditions.lateness(&(start..start + WINDOW));
    if unrelated.offered >= SAMPLE && now.unrelated_wait > allowed {
        let [before, after] = [wait_before, now.unrelated_wait].map(|wait| wait / 1000);
        report!(
            case.tally,
            Delayed,
            "from {second} s: a tenth waited over {after} ms, and before over {before} ms"
        );
    }
}

/// Second by second, so that a surge's first moments count as much as the rest.
fn check_refusals(Case { history, tally, conditions, .. }: Case<'_>) {
    for (&start, times) in &history.overload_refusals {
        let (span, count) = (start..start + SECOND + PROMPT, times.len() as u64);
        let rigour = if count >= SAMPLE { conditions.rigour(&span) } else { Rigour::Unjudged };
        tally.judged("refusal times", Coverage::of(rigour, count));
        let Some(limit) = rigour.pick(PROMPT, PROMPT + TAKEOVER_LIMIT) else { continue };
        let time = percentile(&mut times.clone(), 75);
        if time > limit + conditions.lateness(&span) {
            report!(tally, SlowRefusal, "from {} s, a quarter took over {} ms", start / SECOND, time / 1000);
        }
    }
}

fn percentile(times: &mut [u32], percent: usize) -> Micros {
    if times.is_empty() { 0 } else { Micros::from(*times.select_nth_unstable(times.len() * percent / 100).1) }
}

impl Traffic {
    fn classes(&self) -> [Served; 3] {
        [self.hot, self.cross, self.local]
    }

    fn unrelated(&self) -> Served {
        self.cross.plus(self.local)
    }

    fn all(&self) -> Served {
        self.hot.plus(self.unrelated())
    }

    /// Whether no class was offered more than `factor` times as much as in `other`.
    fn is_within(&self, other: &Self, factor: f64) -> bool {
        let mut pairs = self.classes().into_iter().zip(other.classes());
        pairs.all(|(this, other)| this.offered as f64 <= factor * other.offered as f64)
    }

    /// What a limit of this share comes to in this window.
    fn part(&self, share: f64) -> f64 {
        if self.near_a_fault { share / 2.0 } else { share }
    }

    fn falls_short(&self, served: Served) -> bool {
        served.share().is_some_and(|share| share < self.part(IN_FULL))
    }

    fn fell_from(&self, calm: &Self) -> bool {
        let fell = |now: Served, calm: Served, part| {
            calm.offered >= SAMPLE && (now.executed as f64) < self.part(part) * calm.executed as f64
        };
        let mut pairs = self.classes().into_iter().zip(calm.classes());
        fell(self.all(), calm.all(), OVERLOADED_RATE)
            || pairs.any(|(now, calm)| fell(now, calm, OVERLOADED_CLASS_RATE))
    }
}

impl Served {
    fn plus(self, other: Self) -> Self {
        Self { offered: self.offered + other.offered, executed: self.executed + other.executed }
    }

    fn share(self) -> Option<f64> {
        (self.offered >= SAMPLE).then(|| self.executed as f64 / self.offered as f64)
    }
}
