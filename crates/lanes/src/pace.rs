//! Holds the builder to the verifiers' pace while they are behind.
//!
//! Their backlog is whole slots, which are sealed on the clock whatever is in them. So the builder takes it on: it
//! executes a little less gas than they have lately verified, and its own lines then tell the windows.

use crate::Tuning;
use flotilla_protocol::Slot;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Verifiers' rate is measured over this many verdicts.
const SAMPLES: usize = 4;
/// Pacing starts when this many slots await a verdict, and ends when only one does.
const BEHIND_SLOTS: usize = 3;
/// Verifiers that give no verdict while this many slots are sealed are down. Receipts then go on at full speed.
const OUTAGE_SLOTS: usize = 6;

pub struct Pace {
    tuning: Tuning,
    /// Each with its gas, and when it was sealed.
    unverified: VecDeque<(Slot, u64, Instant)>,
    /// The gas of each of the last verdicts, and how long verifiers were at it.
    samples: VecDeque<(u64, Duration)>,
    verified_at: Option<Instant>,
    seals_since_verdict: usize,
    /// In gas a second.
    rate: Option<f64>,
    /// The gas that may be spent, as of a time.
    credit: (f64, Option<Instant>),
    /// The gas that recent frames used, and that their transactions asked for.
    used: f64,
    asked: f64,
}

impl Pace {
    pub fn new(tuning: Tuning) -> Self {
        let (unverified, samples, verified_at, seals_since_verdict, rate, credit) = Default::default();
        Self {
            tuning,
            unverified,
            samples,
            verified_at,
            seals_since_verdict,
            rate,
            credit,
            used: 1.0,
            asked: 1.0,
        }
    }

    pub fn is_on(&self) -> bool {
        self.rate.is_some()
    }

    pub fn sealed(&mut self, slot: Slot, gas: u64, now: Instant) {
        // An empty slot is no load, and says nothing of capacity.
        self.unverified.extend((gas > 0).then_some((slot, gas, now)));
        self.seals_since_verdict += usize::from(!self.unverified.is_empty());
        let lag = self.unverified.len();
        let is_needed = lag >= BEHIND_SLOTS || (lag > 1 && self.is_on());
        let share = match lag {
            ..BEHIND_SLOTS => 1.05,
            BEHIND_SLOTS => 0.95,
            _ => 0.75,
        };
        let rate = (self.capacity(now) * share).max(self.tuning.least_pace);
        self.rate = (is_needed && self.seals_since_verdict < OUTAGE_SLOTS).then_some(rate);
    }

    /// Every slot up to this one is verified.
    pub fn verified(&mut self, slot: Slot, now: Instant) {
        let Some(elapsed) = self.at_work(now) else { return };
        let done = std::iter::from_fn(|| self.unverified.pop_front_if(|(sealed, ..)| *sealed <= slot));
        let gas = done.map(|(_, gas, _)| gas).sum();
        let was_down = std::mem::take(&mut self.seals_since_verdict) >= OUTAGE_SLOTS;
        if gas > 0 && (!was_down || self.samples.is_empty()) {
            self.samples.push_front((gas, elapsed));
            self.samples.truncate(SAMPLES);
        }
        self.verified_at = Some(now);
    }

    /// The slots after this one are abandoned.
    pub fn forked(&mut self, slot: Slot) {
        self.unverified.retain(|(sealed, ..)| *sealed <= slot);
    }

    /// How long verifiers have been at the oldest slot.
    fn at_work(&self, now: Instant) -> Option<Duration> {
        let (.., sealed_at) = *self.unverified.front()?;
        Some(now.saturating_duration_since(self.verified_at.map_or(sealed_at, |at| at.max(sealed_at))))
    }

    fn capacity(&self, now: Instant) -> f64 {
        let gas: u64 = self.samples.iter().map(|(gas, _)| gas).sum();
        let time: Duration = self.samples.iter().map(|(_, time)| time).sum();
        let shown = gas as f64 / time.as_secs_f64().max(f64::EPSILON);
        // Light slots show little, since most of their time is overhead. A heavy one in hand may show more.
        let oldest =
            self.unverified.front().filter(|(_, oldest, _)| *oldest > gas && self.seals_since_verdict > 1);
        let in_hand =
            oldest.zip(self.at_work(now)).map(|((_, gas, _), time)| *gas as f64 / time.as_secs_f64());
        shown.max(in_hand.unwrap_or(0.0))
    }

    /// How much gas the next frame's transactions may ask for. The last may go over.
    pub fn room(&mut self, now: Instant) -> u64 {
        let elapsed = now.saturating_duration_since(self.credit.1.replace(now).unwrap_or(now));
        let Some(rate) = self.rate else {
            self.credit.0 = f64::INFINITY;
            return u64::MAX;
        };
        let most = rate * self.tuning.target_wait.as_secs_f64();
        self.credit.0 = most.min(self.credit.0 + rate * elapsed.as_secs_f64());
        (self.credit.0 * self.asked / self.used) as u64
    }

    pub fn spend(&mut self, asked: u64, used: u64) {
        self.credit.0 -= used as f64;
        (self.asked, self.used) = (0.9 * self.asked + asked as f64, 0.9 * self.used + used as f64);
    }
}
