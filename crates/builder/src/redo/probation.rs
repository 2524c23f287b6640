//! Has a child run each of a redo's suspects just before the builder does, in the same slot and state. No I/O.
//!
//! The child keeps copies of the view's values. New transactions may not write those keys, and whatever the redo writes
//! is copied again. While the builder executes what has been cleared, the child runs ahead on its own writes.

use super::{OwedKeys, RedoStart, chunk::Item};
use crate::trial::{Attempt, Finding, Keeps};
use flotilla_protocol::{Batch, Slot, SlotEnv, StateReader};
use flotilla_view::ChainKey;
use foldhash::HashSet;
use std::time::Duration;

/// A child starts afresh once it has this many values. Calls can name a thousand wrong guesses in each round.
const MAX_COPIED: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Probation {
    /// The place after the last suspect.
    pub until: u64,
    /// In this slot, the child has survived everything before this place.
    cleared: (Slot, u64),
    on_trial: Option<Trial>,
    pub finding: Option<Finding>,
    /// Something before this place has stopped a child.
    culprit_before: u64,
    /// A lone suspect must stop two children, since one may have died of something else.
    struck: Option<u64>,
    /// To be copied once the view has them.
    wanted: HashSet<ChainKey>,
    copied: HashSet<ChainKey>,
    /// To be copied if the view has them. The child asks again for any that it needs.
    asked: Vec<ChainKey>,
    hinted_until: u64,
}

/// The attempt that is under way.
struct Trial {
    slot: Slot,
    /// Emptied if the builder takes another course than the child did.
    places: Vec<u64>,
    is_ahead: bool,
}

pub(super) enum Verdict {
    /// With the keys that the child lacked: those that the first of the rest waits for, and all.
    /// The former are left out if it ran ahead.
    Cleared {
        count: usize,
        /// The last could not run. Its failed entry will void whatever the child has done after it.
        ends_refused: bool,
        blocked_on: Vec<ChainKey>,
        missing: Vec<ChainKey>,
        /// The child's CPU time so far for the one that waits.
        took: Duration,
    },
    NextIsGuilty,
}

impl Probation {
    pub fn new(start: &RedoStart) -> Self {
        Self { until: start.cursor + start.suspects, ..Self::default() }
    }

    /// Whether the builder must not execute it yet.
    pub fn holds(&self, item: &Item, slot: Slot) -> bool {
        item.hints.is_some()
            && item.place < self.until
            && (slot != self.cleared.0 || item.place >= self.cleared.1)
    }

    pub fn awaits_child(&self, cursor: u64) -> bool {
        self.on_trial.is_some() && self.finding.is_none() && cursor >= self.cleared.1
    }

    /// `offer` starts with the redo's next item, or if it `is_ahead`, after those that the last verdict cleared.
    pub fn attempt(
        &mut self,
        (offer, is_ahead): (&[&Item], bool),
        env: &SlotEnv,
        state: &impl StateReader,
        owed: &mut OwedKeys,
    ) -> Option<Attempt> {
        let is_full = self.copied.len() > MAX_COPIED;
        if offer.is_empty() || self.on_trial.is_some() || (is_full && is_ahead) {
            return None;
        }
        if !is_ahead {
            self.cleared = (env.slot, 0);
        }
        let accused = offer.partition_point(|item| item.place < self.culprit_before);
        let offer = if accused > 0 { &offer[..accused.div_ceil(2)] } else { offer };
        if is_full {
            self.forget_copies();
        }
        let keeps = match (self.copied.is_empty(), is_ahead) {
            (true, _) => Keeps::Nothing,
            (false, false) => Keeps::Values,
            (false, true) => Keeps::Writes,
        };
        for hints in offer.iter().flat_map(|item| &item.hints) {
            if hints.until > self.hinted_until {
                self.wanted.extend(hints.keys.iter().filter(|key| !self.copied.contains(key)));
                self.hinted_until = hints.until;
            }
        }
        let mut values = Vec::new();
        let mut copy = |key: &ChainKey| state.get(key.0, &key.1).map(|value| values.push((*key, value)));
        self.wanted.retain(|key| copy(key).is_none());
        self.asked.drain(..).for_each(|key| _ = copy(&key));
        for (key, _) in &values {
            owed.add_read(key, self.until);
            self.copied.insert(*key);
        }
        self.on_trial =
            Some(Trial { slot: env.slot, places: offer.iter().map(|item| item.place).collect(), is_ahead });
        let transactions = offer.iter().filter_map(|item| item.runnable().cloned()).collect();
        let is_last_chance = !is_ahead && offer.len() == 1 && self.struck == Some(offer[0].place);
        // A child that keeps nothing would begin its walk again, and so never miss a first key that is cold.
        let walks = matches!(keeps, Keeps::Values) && offer[0].cost.needs_walk();
        Some(Attempt { env: env.clone(), keeps, values, transactions, is_last_chance, walks })
    }

    /// Takes in the child's finding, if there is one.
    pub fn verdict(&mut self) -> Option<Verdict> {
        let finding = self.finding.take()?;
        let Trial { slot, places, is_ahead } = self.on_trial.take()?;
        match finding {
            Finding::Survived { finished: count, ends_refused, mut blocked_on, missing, took } => {
                if let Some(last) = places.get(..count)?.last() {
                    self.cleared = (slot, last + 1);
                }
                blocked_on.retain(|_| !is_ahead);
                metrics::counter!("flotilla_builder_suspects_total").increment(count as u64);
                self.asked.extend(&missing);
                Some(Verdict::Cleared { count, ends_refused, blocked_on, missing, took })
            }
            // It is not fetched, so that the engine misses a cold key, and that counts as a wait.
            Finding::Asks(key) => {
                self.asked.push(key);
                None
            }
            Finding::Stopped => {
                self.forget_copies();
                self.culprit_before = places.last()? + 1;
                let (&[alone], false) = (&places[..], is_ahead) else { return None };
                (self.struck.replace(alone) == Some(alone)).then_some(Verdict::NextIsGuilty)
            }
            // The redo has no other way to end.
            Finding::NoChild => {
                self.until = 0;
                None
            }
        }
    }

    fn forget_copies(&mut self) {
        (self.wanted, self.copied, self.hinted_until) = Default::default();
    }

    /// Notes one of the redo's frames. `was_foreseen` unless it fails or drops transactions, which the child does not.
    pub fn note_frame(&mut self, batch: &Batch, was_foreseen: bool, cursor: u64) {
        if cursor >= self.until {
            *self = Self::default();
            return;
        }
        if !was_foreseen {
            self.cleared.1 = 0;
            self.on_trial.iter_mut().for_each(|trial| trial.places.clear());
        }
        for (chain, changes) in &batch.changes {
            self.wanted.extend(changes.writes.iter().map(|(key, _)| (*chain, *key)));
        }
    }
}
