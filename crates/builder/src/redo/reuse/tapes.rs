//! What a builder remembers of its own frames until they are final. No I/O.

use crate::outbox::StepId;
use alloy_primitives::map::B256Map;
use flotilla_engine::{Load, Tape};
use flotilla_protocol::{Rules, Settings, Slot, SlotEnv};
use std::{collections::VecDeque, sync::Arc};

/// All that a transaction can see of its slot, apart from randomness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conditions {
    slot: Slot,
    timestamp: u64,
    rules: Rules,
    settings: Option<Settings>,
}

#[derive(Debug)]
pub struct Taped {
    pub tape: Tape,
    pub conditions: Conditions,
    pub load: Load,
}

/// Those of one branch, oldest first.
#[derive(Default)]
pub struct Tapes(VecDeque<(StepId, Arc<Taped>)>);

/// By frame. It has only frames that follow on from the fork, and none that an earlier reorg abandoned.
pub type AbandonedTapes = Arc<B256Map<Arc<Taped>>>;

impl Conditions {
    pub fn of(&SlotEnv { slot, timestamp, rules, settings, .. }: &SlotEnv) -> Self {
        Self { slot, timestamp, rules, settings }
    }
}

impl Tapes {
    pub fn push(&mut self, frame: StepId, env: &SlotEnv, tape: Tape, load: Load) {
        self.0.push_back((frame, Taped { tape, conditions: Conditions::of(env), load }.into()));
    }

    pub fn finalize(&mut self, slot: Slot) {
        self.0.drain(..self.through(slot));
    }

    pub fn abandon_after(&mut self, fork: Slot) -> AbandonedTapes {
        let abandoned = self.0.drain(self.through(fork)..);
        Arc::new(abandoned.filter_map(|(frame, taped)| Some((*frame.get()?, taped))).collect())
    }

    /// A deposed builder's last frames may be of a slot that has yet to open. They were never committed.
    fn through(&self, slot: Slot) -> usize {
        self.0.iter().rposition(|(_, taped)| taped.conditions.slot <= slot).map_or(0, |last| last + 1)
    }
}
