//! Holds the builder to the verifiers' pace while they are behind.
//!
//! Their backlog is whole slots, which are sealed on the clock whatever is in them. So the builder takes it on: it
//! limits the gas that it executes, and its own lines then tell the windows.
//!
//! A slot passes several stages on its way to a verdict, and they overlap with those of other slots. So a verdict that
//! takes two slots is no sign of overload. The pace holds that delay to [`TARGET_DELAY`].
//!
//! A lost or restarted node delays a few verdicts, and leaves the verifiers as fast as they were. So the pace stays off
//! under a load that they lately kept up with, until verdicts show that they are falling further behind.
//!
//! Verifiers that share a machine are slowest while the builder is busiest. So what they show in a surge is not their
//! capacity, and the pace falls only slowly below what they have kept up with.

use crate::Tuning;
use flotilla_protocol::Slot;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// From a seal to its verdict, in slots. At most three slots then await a verdict.
const TARGET_DELAY: f64 = 2.3;
/// An error in that delay is corrected over this many slots.
const RESPONSE: f64 = 5.0;
/// Verifiers' rate is measured over this many verdicts.
const SAMPLES: usize = 4;
/// A rate that timely verdicts showed stands for this many slots.
const PROOF_SLOTS: u32 = 10;
/// A load of over this many times that rate is a surge.
const SURGE: f64 = 1.25;
/// Verifiers that show under this part of such a rate are starved of cores.
const STARVED: f64 = 1.0 / 3.0;
/// The pace is then this much of that rate, and after a few slots falls as much again with each.
const DECLINE: f64 = 0.7;
/// The pace is lifted once it has held nothing back for this many slots.
const LINGER_SLOTS: usize = 2;
/// Verifiers that give no verdict while this many slots are sealed are down. Receipts then go on at full speed.
const OUTAGE_SLOTS: usize = 6;

pub struct Pace {
    tuning: Tuning,
    slot_time: Duration,
    /// Each with its gas, and when it was sealed.
    unverified: VecDeque<(Slot, u64, Instant)>,
    /// Newest first.
    verdicts: VecDeque<Verdict>,
    /// The rates that runs of timely verdicts showed, each with its time. Oldest first.
    proven: VecDeque<(Instant, f64)>,
    /// The best of those when the last was added, and that time.
    kept_up: Option<(Instant, f64)>,
    verified_at: Option<Instant>,
    seals_since_verdict: usize,
    /// `None` while the pace is off.
    seals_since_needed: Option<usize>,
    /// The gas that may be spent, as of a time.
    credit: (f64, Option<Instant>),
    /// The gas that recent frames used, and that their transactions asked for.
    used: f64,
    asked: f64,
}

struct Verdict {
    gas: u64,
    /// Since its seal.
    delay: Duration,
    /// Since its seal or the verdict before, whichever was later.
    work: Duration,
}

impl Pace {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            slot_time: Duration::MAX,
            unverified: VecDeque::new(),
            verdicts: VecDeque::new(),
            proven: VecDeque::new(),
            kept_up: None,
            verified_at: None,
            seals_since_verdict: 0,
            seals_since_needed: None,
            credit: (f64::INFINITY, None),
            used: 1.0,
            asked: 1.0,
        }
    }

    pub fn is_on(&self) -> bool {
        self.seals_since_needed.is_some()
    }

    /// `slot_time` is how long a slot lasts.
    pub fn sealed(&mut self, slot: Slot, gas: u64, slot_time: Duration, now: Instant) {
        self.slot_time = slot_time;
        self.proven.retain(|(at, _)| now < *at + PROOF_SLOTS * slot_time);
        // An empty slot is no load, and says nothing of capacity.
        self.unverified.extend((gas > 0).then_some((slot, gas, now)));
        self.seals_since_verdict += usize::from(!self.unverified.is_empty());
        self.seals_since_needed =
            self.seals_since_needed.map(|seals| seals + 1).filter(|seals| *seals <= LINGER_SLOTS);
    }

    /// Every slot up to this one is verified.
    pub fn verified(&mut self, slot: Slot, now: Instant) {
        let was_down = std::mem::take(&mut self.seals_since_verdict) >= OUTAGE_SLOTS;
        while let Some((_, gas, sealed_at)) = self.unverified.pop_front_if(|(sealed, ..)| *sealed <= slot) {
            let began = self.verified_at.replace(now).map_or(sealed_at, |before| before.max(sealed_at));
            let [delay, work] = [sealed_at, began].map(|since| now.saturating_duration_since(since));
            if !was_down || self.verdicts.is_empty() {
                self.verdicts.push_front(Verdict { gas, delay, work });
                self.verdicts.truncate(SAMPLES);
                self.review_proof(now);
            }
        }
    }

    fn review_proof(&mut self, now: Instant) {
        let is_late = |verdict: &&Verdict| verdict.delay.div_duration_f64(self.slot_time) > TARGET_DELAY;
        let late = Vec::from_iter(self.verdicts.iter().filter(is_late).map(|verdict| verdict.delay));
        if late.is_empty() {
            // Verdicts that come together were worked on together, and prove no more than the load that they had.
            let rate = self.gas_rate(|verdict| verdict.work.max(verdict.delay.min(self.slot_time)));
            self.proven.push_back((now, rate));
            self.kept_up = Some((now, self.best_proven()));
        } else if matches!(late[..], [newest, middle, oldest, ..] if newest > middle && middle > oldest) {
            self.proven.clear();
        }
    }

    fn best_proven(&self) -> f64 {
        self.proven.iter().map(|(_, rate)| *rate).fold(0.0, f64::max)
    }

    /// The least pace, given the rate that verdicts have `shown`.
    fn least(&self, shown: f64, now: Instant) -> f64 {
        let declined = |(at, rate): (Instant, f64)| {
            let slots = now.saturating_duration_since(at).div_duration_f64(self.slot_time);
            rate * DECLINE.powf((slots - 2.0 * TARGET_DELAY).max(1.0))
        };
        self.kept_up
            .filter(|(_, rate)| shown < STARVED * rate)
            .map_or(0.0, declined)
            .max(self.tuning.least_pace)
    }

    /// Whether verifiers have lately kept up with slots of about the size of those that wait.
    fn is_load_proven(&self) -> bool {
        let waiting: u64 = self.unverified.iter().map(|(_, gas, _)| gas).sum();
        waiting as f64
            <= SURGE * self.best_proven() * self.slot_time.as_secs_f64() * self.unverified.len() as f64
    }

    /// The gas a second of the last verdicts, if each took this `time`.
    fn gas_rate(&self, time: impl Fn(&Verdict) -> Duration) -> f64 {
        let work: Duration = self.verdicts.iter().map(time).sum();
        let verified: u64 = self.verdicts.iter().map(|verdict| verdict.gas).sum();
        verified as f64 / work.as_secs_f64().max(f64::EPSILON)
    }

    /// The slots after this one are abandoned.
    pub fn forked(&mut self, slot: Slot) {
        self.unverified.retain(|(sealed, ..)| *sealed <= slot);
    }

    /// In gas a second, and whether verifiers are behind. `None` while they are down.
    fn rate(&self, now: Instant) -> Option<(f64, bool)> {
        let oldest = self.unverified.front().map(|(_, gas, at)| (now.saturating_duration_since(*at), *gas));
        let last = self.verdicts.front().map(|verdict| (verdict.delay, verdict.gas));
        let (delay, gas) = oldest.max(last).filter(|_| self.seals_since_verdict < OUTAGE_SLOTS)?;
        let delay = delay.div_duration_f64(self.slot_time);

        let shown = self.gas_rate(|verdict| verdict.work);
        // That is too low just after a rise in load, while the stages fill. A slot that is nearly on time shows more.
        let timely = gas as f64 / self.slot_time.as_secs_f64() * (TARGET_DELAY / delay).min(1.0).powi(8);
        let share = (1.0 + (TARGET_DELAY - delay) / RESPONSE).clamp(0.7, 1.1);
        let is_behind = oldest.is_some() && delay > TARGET_DELAY && (self.is_on() || !self.is_load_proven());
        Some(((shown.max(timely) * share).max(self.least(shown, now)), is_behind))
    }

    /// How much gas the next frame's transactions may ask for. The last may go over.
    pub fn room(&mut self, now: Instant) -> u64 {
        let elapsed = now.saturating_duration_since(self.credit.1.replace(now).unwrap_or(now));
        let Some((rate, is_behind)) = self.rate(now).filter(|(_, is_behind)| *is_behind || self.is_on())
        else {
            (self.credit.0, self.seals_since_needed) = (f64::INFINITY, None);
            return u64::MAX;
        };
        let most = rate * self.tuning.memory.as_secs_f64();
        self.credit.0 = most.min(self.credit.0 + rate * elapsed.as_secs_f64());
        if is_behind || self.credit.0 < most / 2.0 {
            self.seals_since_needed = Some(0);
        }
        (self.credit.0 * self.asked / self.used) as u64
    }

    pub fn spend(&mut self, asked: u64, used: u64) {
        self.credit.0 -= used as f64;
        (self.asked, self.used) = (0.9 * self.asked + asked as f64, 0.9 * self.used + used as f64);
    }
}
