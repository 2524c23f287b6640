//! What the builder has decided and the log has not yet confirmed. No I/O.
//!
//! A refusal is an outcome like a receipt: it rests on the frames before it, so it waits for them too.
//! `flotilla_protocol::rpc::builder` gives the rule.

use crate::{pending::Pending, stage::Stage};
use alloy_primitives::B256;
use flotilla_protocol::Refusal;
use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Instant,
};

/// A frame's hash, or the seed of the slot that a seal opens. The publisher sets it before it appends.
pub type StepId = Arc<OnceLock<B256>>;

/// A frame or a seal.
struct Step {
    id: StepId,
    included: Vec<Pending>,
    issued: Instant,
}

#[derive(Default)]
pub struct Outbox {
    steps: VecDeque<Step>,
    /// How many steps the log has confirmed.
    confirmed: u64,
    /// Each with the number of steps that must be confirmed first.
    refusals: VecDeque<(u64, Pending, Refusal)>,
    /// Those whose steps are confirmed, but which a redo may yet prove wrong.
    held: Vec<(Pending, Refusal)>,
}

impl Outbox {
    pub fn steps(&self) -> usize {
        self.steps.len()
    }

    pub fn refusals(&self) -> usize {
        self.refusals.len() + self.held.len()
    }

    /// When the oldest unconfirmed step was issued.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.steps.front().map(|step| step.issued)
    }

    pub fn issue(&mut self, included: Vec<Pending>, now: Instant) -> StepId {
        let id = StepId::default();
        self.steps.push_back(Step { id: id.clone(), included, issued: now });
        id
    }

    pub fn refuse(&mut self, pending: Pending, refusal: Refusal) {
        self.refusals.push_back((self.confirmed + self.steps.len() as u64, pending, refusal));
    }

    /// If what the log committed is the oldest unconfirmed step, returns that step's transactions.
    pub fn confirm(&mut self, id: B256, now: Instant) -> Option<Vec<Pending>> {
        let step = self.steps.pop_front_if(|step| step.id.get() == Some(&id))?;
        self.confirmed += 1;
        Stage::Commit.record(now - step.issued);
        Some(step.included)
    }

    /// The refusals that rest only on confirmed steps. Those that `must_hold` picks stay until they are withdrawn.
    pub fn release(&mut self, must_hold: impl Fn(&Pending, &Refusal) -> bool) -> Vec<(Pending, Refusal)> {
        let ready = self.refusals.partition_point(|(after, ..)| *after <= self.confirmed);
        let mut ready =
            Vec::from_iter(self.refusals.drain(..ready).map(|(_, pending, refusal)| (pending, refusal)));
        self.held.extend(ready.extract_if(.., |(pending, refusal)| must_hold(pending, refusal)));
        ready
    }

    /// Gives up on the unconfirmed steps, and returns their transactions.
    pub fn abandon(&mut self) -> Vec<Pending> {
        self.steps.drain(..).flat_map(|step| step.included).collect()
    }

    pub fn withdraw_refusals(&mut self) -> Vec<(Pending, Refusal)> {
        let waiting = self.refusals.drain(..).map(|(_, pending, refusal)| (pending, refusal));
        self.held.drain(..).chain(waiting).collect()
    }
}
