//! Keeps the results that a reorg cannot have changed, and runs only the others again. No I/O.
//!
//! A builder has a tape of the keys that each transaction of its own frames used. The redo follows the keys on which the
//! two branches differ, and makes one frame of each run of abandoned ones. If a run has no tapes, or any of its reruns must
//! wait or fail, the whole run goes to the engine. `journal/redo-tapes.md` has the reasons.

mod plan;
mod precedent;
mod tapes;

pub use plan::Base;
pub use precedent::{OldFrame, Precedent};
pub use tapes::{AbandonedTapes, Conditions, Taped, Tapes};

use flotilla_engine::{Fingerprint, Limits, Load, Outcome};
use flotilla_protocol::{Batch, Reused};
use flotilla_view::{ChainKey, View};
use foldhash::{HashMap, HashSet};
use plan::Plan;
use precedent::Uses;
use std::collections::VecDeque;

/// Reruns that take new paths can bring others down. They all run again, up to this often.
const ATTEMPTS: usize = 3;
/// Reuse is worth a wasted attempt only if one in this many stands.
const LEAST_SHARE: usize = 8;

#[derive(Default)]
pub struct Reuse {
    /// Every key that may have another value than it had on the old branch: at the start of the first precedent,
    /// or at its end if that `is_begun`.
    differing: HashSet<Fingerprint>,
    /// A frame does not list the reads that an earlier one has.
    reads: HashMap<Fingerprint, ChainKey>,
    /// They cover every place that is loaded, unless the redo has no tapes.
    precedents: VecDeque<Precedent>,
    /// The first has been left to the engine.
    is_begun: bool,
}

/// Whoever has the transactions. Those are named by their ranks in a precedent.
pub trait Rerunner {
    fn old_gas(&self, rank: usize) -> u64;
    /// Executes them in strict order, and gives `None` unless all may be published.
    fn rerun(&mut self, state: &Base, ranks: &[usize], limits: Limits) -> Option<Outcome>;
}

impl Reuse {
    pub fn extend(&mut self, precedent: Option<Precedent>) {
        self.precedents.extend(precedent);
    }

    /// A frame must end at this place, or before it.
    pub fn end(&self) -> u64 {
        self.precedents.front().map_or(u64::MAX, |old| old.places.end)
    }

    /// Tries once to make a frame of the whole next precedent. Call it before each other attempt at a frame.
    pub fn attempt(
        &mut self,
        (view, conditions, limits): (&View, Conditions, Limits),
        rerunner: &mut impl Rerunner,
    ) -> Option<(Outcome, Precedent)> {
        let old = self.precedents.front_mut().filter(|_| !self.is_begun)?;
        self.reads.extend(old.listed_reads.drain(..));
        for unlisted in old.keys.iter_mut().rev().take_while(|it| it.key.is_none()) {
            unlisted.key = self.reads.get(&unlisted.fingerprint).copied();
        }
        let uses = old.uses.as_ref().filter(|uses| uses.ran_under(conditions));
        let outcome = uses.and_then(|uses| redo((old, uses), &mut self.differing, view, limits, rerunner));
        if outcome.is_some() {
            return outcome.zip(self.precedents.pop_front());
        }
        let written = (0..).zip(&old.keys).filter(|(id, _)| !old.versions(*id).is_empty());
        self.differing.extend(written.map(|(_, key)| key.fingerprint));
        self.is_begun = true;
        None
    }

    /// Follows a frame that reused nothing and has this cursor. Gives the precedent that it finishes.
    pub fn follow(&mut self, batch: &Batch, cursor: u64) -> Option<Precedent> {
        let old = self.precedents.front()?;
        assert!(self.is_begun && cursor <= old.places.end, "the frame is within the first precedent");
        for (chain, changes) in &batch.changes {
            for (key, value) in &changes.writes {
                let key = Fingerprint::new(*chain, key);
                let last = old.ids.get(&key).and_then(|id| old.versions(*id).last());
                if last.is_some_and(|(_, last)| last == value) {
                    self.differing.remove(&key);
                } else {
                    self.differing.insert(key);
                }
            }
        }
        self.is_begun = cursor < old.places.end;
        self.precedents.pop_front_if(|_| !self.is_begun)
    }
}

fn redo(
    (old, uses): (&Precedent, &Uses),
    differing: &mut HashSet<Fingerprint>,
    view: &View,
    limits: Limits,
    rerunner: &mut impl Rerunner,
) -> Option<Outcome> {
    let standing = old.load(view)?;
    let load = Load {
        weight: limits.load.weight.checked_sub(standing.weight)?,
        code_bytes: limits.load.code_bytes.checked_sub(standing.code_bytes)?,
    };
    let mut plan = Plan::new(old, uses, differing);
    for _ in 0..ATTEMPTS {
        let (ranks, all) = (Vec::from_iter(plan.reruns()), uses.transactions());
        if (all - ranks.len()) * LEAST_SHARE < all {
            break;
        }
        let gas_used = (0..all).filter(|rank| plan.stands[*rank]).map(|rank| rerunner.old_gas(rank)).sum();
        let limits = Limits { gas: limits.gas.checked_sub(gas_used)?, load, ..limits };
        let reruns = rerunner.rerun(&plan.base(view)?, &ranks, limits)?;
        if plan.holds_after(&reruns.tape)? {
            let changes = plan.merge(reruns.batch.changes, view, differing)?;
            let mut tape = plan.tape(&reruns.tape);
            let reused = Reused { parts: uses.parts.clone(), stands: plan.stands, gas_used };
            let batch = Batch { changes, reused, ..reruns.batch };
            tape.note_codes(&batch);
            metrics::counter!("flotilla_builder_reused_total").increment((all - ranks.len()) as u64);
            return Some(Outcome { batch, load: reruns.load + standing, tape, ..Outcome::default() });
        }
    }
    None
}
