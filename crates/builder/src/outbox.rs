//! What the builder has decided and the log has not yet confirmed. No I/O.
//!
//! A refusal is an outcome like a receipt: it rests on the frames before it, so it waits for them too. One for load
//! rests only on a frame that may hold a copy of its transaction. `flotilla_protocol::rpc::builder` gives the rule.
//! The [lobby](crate::lobby) refuses for load any that still waits at its deadline.
//!
//! A step is *on its way* until a stream has chosen it or the ledger has confirmed it, and only those hold up new frames.
//! Refusals wait for the ledger, since they name a place in its events.

use crate::{
    lobby::{Claim, Delay},
    pending::Pending,
    stage::Stage,
};
use alloy_primitives::{B256, TxHash};
use flotilla_protocol::Refusal;
use foldhash::HashMap;
use std::{
    collections::{VecDeque, hash_map::Entry},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

/// How often the refusals that a redo holds are looked at. There may be very many.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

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
    /// How many of those are chosen.
    chosen: usize,
    /// How many steps the ledger has confirmed.
    confirmed: u64,
    /// When a step last ceased to be on its way.
    arrived_at: Option<Instant>,
    /// One for each transaction, with the number of steps that must be confirmed first.
    refusals: HashMap<TxHash, (u64, Pending, Refusal)>,
    /// Their order. A place whose refusal has been withdrawn is skipped.
    queue: VecDeque<(u64, TxHash)>,
    /// Those that wait for no step.
    prompt: VecDeque<(u64, TxHash)>,
    /// The places whose steps are confirmed, but whose refusals a redo may yet prove wrong.
    held: Vec<(u64, TxHash)>,
    next_review: Option<Instant>,
}

impl Outbox {
    /// How many are on their way.
    pub fn steps(&self) -> usize {
        self.steps.len() - self.chosen
    }

    /// How many new transactions those steps hold.
    pub fn transactions(&self) -> usize {
        self.steps.range(self.chosen..).map(|step| step.included.len()).sum()
    }

    /// How many refusals wait for the log. Those that a redo holds are bounded by what gateways keep pending.
    pub fn refusals(&self) -> usize {
        self.queue.len()
    }

    /// When the oldest step that is on its way was issued.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.steps.get(self.chosen).map(|step| step.issued)
    }

    /// The same for the oldest that the ledger lacks.
    pub fn unconfirmed_since(&self) -> Option<Instant> {
        self.steps.front().map(|step| step.issued)
    }

    /// For how long some step has been on its way, and none has arrived.
    pub fn silence(&self, now: Instant) -> Duration {
        let since = self.waiting_since().and(self.waiting_since().max(self.arrived_at));
        since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    pub fn issue(&mut self, included: Vec<Pending>, now: Instant) -> StepId {
        let id = StepId::default();
        self.steps.push_back(Step { id: id.clone(), included, issued: now });
        id
    }

    pub fn refuse(&mut self, mut pending: Pending, refusal: Refusal) {
        if pending.is_refused() {
            return;
        }
        self.withdraw_for(&mut pending);
        pending.wait(Delay::Turn);
        let hash = pending.transaction.hash;
        let rests_on_nothing = is_for_load(&refusal) && !pending.claims.iter().any(Claim::has_taken_copy);
        let after = if rests_on_nothing { 0 } else { self.confirmed + self.steps.len() as u64 };
        self.refusals.insert(hash, (after, pending, refusal));
        if rests_on_nothing { &mut self.prompt } else { &mut self.queue }.push_back((after, hash));
    }

    /// If a refusal of this transaction has not gone out yet, its sessions get this copy's outcome instead.
    pub fn withdraw_for(&mut self, copy: &mut Pending) {
        if !self.refusals.is_empty()
            && let Some((_, refused, _)) = self.refusals.remove(&copy.transaction.hash)
        {
            copy.join(refused);
        }
    }

    /// If what the log committed is the oldest unconfirmed step, returns that step's transactions.
    pub fn confirm(&mut self, id: B256, now: Instant) -> Option<Vec<Pending>> {
        self.steps.front().filter(|step| step.id.get() == Some(&id))?;
        self.arrive(1, now);
        (self.chosen, self.confirmed) = (self.chosen - 1, self.confirmed + 1);
        self.steps.pop_front().map(|step| step.included)
    }

    /// Notes that this step and all before it are chosen.
    pub fn choose(&mut self, id: B256, now: Instant) {
        if let Some(last) = self.steps.iter().position(|step| step.id.get() == Some(&id)) {
            self.arrive(last + 1, now);
        }
    }

    fn arrive(&mut self, count: usize, now: Instant) {
        while self.chosen < count {
            Stage::Commit.record(now - self.steps[self.chosen].issued);
            (self.chosen, self.arrived_at) = (self.chosen + 1, Some(now));
        }
    }

    /// The refusals that rest only on confirmed steps. Those that `is_owed` picks stay for the next review, unless they
    /// are for load.
    pub fn release(&mut self, is_owed: impl Fn(&Pending) -> bool, now: Instant) -> Vec<(Pending, Refusal)> {
        if self.next_review.is_none_or(|next| now >= next) {
            self.next_review = Some(now + REVIEW_INTERVAL);
            self.held.drain(..).rev().for_each(|place| self.queue.push_front(place));
        }
        let mut released = Vec::new();
        while let Some((after, hash)) =
            self.queue.pop_front_if(|(after, _)| *after <= self.confirmed).or_else(|| self.prompt.pop_front())
        {
            let Entry::Occupied(mut entry) = self.refusals.entry(hash) else { continue };
            match entry.get_mut() {
                (newer, ..) if *newer != after => {}
                (_, pending, refusal)
                    if !is_for_load(refusal) && is_owed(pending) && !pending.is_refused() =>
                {
                    if pending.is_stopped() {
                        pending.postpone(now);
                    }
                    pending.wait(Delay::Redo);
                    self.held.push((after, hash));
                }
                _ => {
                    let (_, pending, refusal) = entry.remove();
                    released.push((pending, refusal));
                }
            }
        }
        released
    }

    /// Gives up on the unconfirmed steps, and returns their transactions.
    pub fn abandon(&mut self) -> Vec<Pending> {
        self.chosen = 0;
        self.steps.drain(..).flat_map(|step| step.included).collect()
    }

    pub fn withdraw_refusals(&mut self) -> Vec<(Pending, Refusal)> {
        let places = self.held.drain(..).chain(self.queue.drain(..)).chain(self.prompt.drain(..));
        let refusals = places.filter_map(|(_, hash)| self.refusals.remove(&hash));
        refusals.map(|(_, pending, refusal)| (pending, refusal)).collect()
    }
}

fn is_for_load(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Overloaded { .. })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, pending};
    use flotilla_protocol::Overload;

    #[test]
    fn a_chosen_frame_holds_up_no_other_but_its_refusals_wait_for_the_ledger() {
        let (mut outbox, now) = (Outbox::default(), Instant::now());
        let ids = [1, 2].map(|byte| *outbox.issue(Vec::new(), now).get_or_init(|| B256::repeat_byte(byte)));
        outbox.refuse(pending(0, 0, 1, now), Refusal::NonceTaken);
        outbox.choose(ids[1], now);
        assert_eq!(
            (outbox.steps(), outbox.waiting_since(), outbox.unconfirmed_since()),
            (0, None, Some(now))
        );
        for (id, refusals) in ids.into_iter().zip([0, 1]) {
            outbox.confirm(id, now).unwrap();
            assert_eq!((outbox.steps(), outbox.release(|_| false, now).len()), (0, refusals));
        }
    }

    #[test]
    fn only_a_refusal_for_load_passes_a_slow_frame_and_only_if_that_holds_no_copy() {
        let (mut outbox, now) = (Outbox::default(), Instant::now());
        let mut sends =
            [(0, 1), (0, 2), (1, 2), (2, 2)].map(|(user, session)| pending(user, 0, session, now));
        crate::lobby::Lobby::with_deadline(Duration::MAX).seat_all(&mut sends, now);
        let [first, others @ ..] = sends;
        assert!(first.take());
        let frame = outbox.issue(vec![first], now);
        let for_load = Overload::Execution.retry_in(Duration::ZERO);
        for (send, refusal) in others.into_iter().zip([for_load.clone(), Refusal::NonceTaken, for_load]) {
            outbox.refuse(send, refusal);
        }
        let release = |outbox: &mut Outbox| {
            Vec::from_iter(outbox.release(|_| false, now).iter().map(|(refused, _)| refused.sender().signer))
        };
        assert_eq!(release(&mut outbox), [address(2)]);
        outbox.confirm(*frame.get_or_init(B256::default), now).unwrap();
        assert_eq!(release(&mut outbox), [0, 1].map(address));
    }
}
