//! Hides the accounts that a redo has yet to give their code. No I/O.
//!
//! A call to an account with no code succeeds, and leaves its value there. So one that passed a revoked deployment, or
//! the opening of a proxy, would have a receipt for what it never did. A hidden account makes it wait, as a cold one does.

use super::{Claims, RedoQueue, claims::Creation, queue::Offer};
use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Chain, Key, Overload, StateReader, Value};
use flotilla_view::{ChainKey, View};
use foldhash::HashSet;
use std::{ops::Range, time::Duration};

/// Hiding an account can hold up the creation of another. After so many runs of one offer, all are hidden.
const MOST_RUNS: usize = 8;

#[derive(Clone, Copy)]
pub struct Veil<'a> {
    view: &'a View,
    /// With the first place that is owed. Without them it hides nothing.
    redo: Option<(&'a Claims, u64)>,
    /// It hides no others.
    only: Option<&'a HashSet<ChainKey>>,
}

impl<'a> Veil<'a> {
    pub fn new(view: &'a View, redo: Option<(&'a Claims, u64)>) -> Self {
        Self { view, redo, only: None }
    }

    /// If it hides any of these keys, the cursor by which it no longer will.
    pub fn hides_until(&self, keys: &[ChainKey]) -> Option<u64> {
        keys.iter().filter_map(|key| Some(self.hidden(key)?.until)).max()
    }

    /// If it hides this account, the places of the frame that created it.
    pub fn created_in(&self, key: &ChainKey) -> Option<Range<u64>> {
        Some(self.hidden(key)?.frame.clone())
    }

    fn hidden(&self, key: &ChainKey) -> Option<&'a Creation> {
        let ((claims, cursor), (chain, Key::Account(address))) = (self.redo?, key) else { return None };
        let creation = claims.creation(*chain, *address).filter(|it| cursor < it.until)?;
        let has_code = self.view.get(*chain, &key.1)?.as_account().code_hash.is_some();
        (!has_code && self.only.is_none_or(|only| only.contains(key))).then_some(creation)
    }

    /// Executes a redo's own offer. Deployments must see their accounts, so it hides only those that a run reached too soon.
    pub fn execute(
        &self,
        queue: &RedoQueue,
        offer: &mut Offer,
        mut execute: impl FnMut(&Veil, &Offer) -> Outcome,
    ) -> Outcome {
        let mut outcome = execute(&Self::new(self.view, None), offer);
        if !offer.may_step_out {
            return outcome;
        }
        let (places, mut hidden) = (offer.places(), HashSet::default());
        for runs in 1..=MOST_RUNS {
            let early = self.reached_early(queue, &places, &outcome);
            if early.is_empty() {
                break;
            }
            hidden.extend(early);
            let veil = Veil { only: (runs < MOST_RUNS).then_some(&hidden), ..*self };
            let before = std::mem::replace(&mut outcome, execute(&veil, offer)).left_out;
            for (index, verdict) in &mut outcome.left_out {
                let LeftOut::Missing(keys) = verdict else { continue };
                let Some((key, creation)) = keys.iter().find_map(|key| Some((*key, veil.hidden(key)?)))
                else {
                    continue;
                };
                if creation.frame.end <= places[*index] {
                    offer.note_awaited(places[*index], key);
                }
                // No fetch would help with that account, but its creator may need other keys.
                *verdict = match before.binary_search_by_key(index, |it| it.0).map(|at| &before[at].1) {
                    Ok(cold @ LeftOut::Missing(_)) => cold.clone(),
                    _ => LeftOut::Refused(Overload::RedoStalled.retry_in(Duration::ZERO)),
                };
            }
        }
        outcome
    }

    /// The hidden accounts that a batch reached, though it may have passed their creation. `places` are the offer's.
    fn reached_early(&self, queue: &RedoQueue, places: &[u64], outcome: &Outcome) -> Vec<ChainKey> {
        let left_out = Vec::from_iter(outcome.left_out.iter().map(|(index, _)| places[*index]));
        let count = |sorted: &[u64], range: &Range<u64>| {
            sorted.partition_point(|it| *it < range.end) - sorted.partition_point(|it| *it < range.start)
        };
        let is_passed = |range: Range<u64>| count(&left_out, &range) > 0 || queue.has_stepped_out(range);
        let is_early = |key: &ChainKey, after: Option<&Value>| {
            let Some(Creation { frame, until }) = self.hidden(key) else { return false };
            if after.is_some_and(|after| after.as_account().code_hash.is_some()) {
                // A transaction of another frame has taken the address.
                count(places, frame) == count(&left_out, frame) && is_passed(frame.clone())
            } else {
                is_passed(frame.start..*until)
            }
        };
        let reached = outcome.batch.changes.iter().flat_map(|(&chain, changes)| {
            let reads = changes.reads.iter().map(move |key| ((chain, *key), None));
            reads.chain(changes.writes.iter().map(move |(key, after)| ((chain, *key), Some(after))))
        });
        reached.filter(|(key, after)| is_early(key, *after)).map(|(key, _)| key).collect()
    }
}

impl StateReader for Veil<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if self.redo.is_some() && self.hidden(&(chain, *key)).is_some() {
            return None;
        }
        self.view.get(chain, key)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.view.prefetch(keys);
    }
}
