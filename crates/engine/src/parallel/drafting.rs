//! A worker's part in whole programs: drafting transactions before the commit, and building their receipts after it.

use super::{
    commit::Verdicts,
    guess::{Guess, Scratch, Setting},
    shadow::Shadow,
};
use crate::{
    draft::Drafts,
    facts::Facts,
    found::Found,
    library::{Fork, PathId, Walk},
    program::Registers,
};
use alloy_primitives::U256;
use flotilla_protocol::{Executed, StateReader, Transaction, Value, weight};
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::Ordering::Relaxed,
};

/// What a worker has drafted for one chunk. It does not change once that is done, so cells can point into it.
#[derive(Default)]
pub struct Findings {
    pub drafts: Drafts,
    /// For each transaction, where its drafts end.
    pub ends: Vec<u8>,
    /// One for each of the drafts' marks.
    pub found: Vec<Found>,
    /// The registers that receipts need, and for each draft where its own start.
    kept: Vec<U256>,
    kept_at: Vec<usize>,
}

impl Findings {
    pub fn clear(&mut self) {
        self.drafts.clear();
        self.ends.clear();
        self.found.clear();
        self.kept.clear();
        self.kept_at.clear();
    }
}

impl<'a, S: StateReader> Setting<'a, S> {
    /// Drafts it, or gives its missing keys, or else says where a program is lacking.
    pub fn by_program(
        &self,
        transaction: &'a Transaction,
        findings: &mut Findings,
        scratch: &mut Scratch,
    ) -> Result<Guess<'a>, Option<Fork>> {
        let Scratch { machine, regs, .. } = scratch;
        let is_on = self.options.use_programs && self.options.use_whole_programs;
        let facts = is_on.then(|| Facts::new(machine, self.plain.env, transaction)).flatten().ok_or(None)?;
        let start = findings.found.len();
        let path = match self.walk(&facts, self.state, regs, &mut findings.found) {
            Walk::Arrived(path) => path,
            Walk::Missing(keys) => return Ok(Guess::Missing(keys)),
            Walk::DeadEnd(fork) => return Err(fork),
        };
        let signed = weight::signed(transaction.raw.len());
        self.draft((path, &facts, signed), regs, (findings, start), true);
        let next = findings.found.len();
        if let Some(path) = self.follow_up(path, &facts, regs, (&mut findings.found, start)) {
            self.draft((path, &facts, signed), regs, (findings, next), false);
        }
        Ok(Guess::Drafted(facts))
    }

    fn walk(
        &self,
        facts: &Facts,
        state: &impl StateReader,
        regs: &mut Registers,
        found: &mut Vec<Found>,
    ) -> Walk {
        let start = found.len();
        catch_unwind(AssertUnwindSafe(|| self.library.walk(facts, state, regs, found))).unwrap_or_else(|_| {
            found.truncate(start);
            Walk::DeadEnd(None)
        })
    }

    /// The run's keys are those of the findings from `start` on.
    fn draft(
        &self,
        (id, facts, signed): (PathId, &Facts, u64),
        regs: &Registers,
        (findings, start): (&mut Findings, usize),
        is_faithful: bool,
    ) {
        let (path, Findings { drafts, found, kept, kept_at, .. }) = (self.library.path(id), findings);
        drafts.push(
            (id, &path.program, &path.slice),
            (facts.terms, path.weight + signed),
            regs,
            &found[start..],
            is_faithful,
        );
        kept_at.push(kept.len());
        kept.extend(path.slice.kept.iter().map(|reg| regs[*reg]));
    }

    /// Some paths are taken once in a slot, as when a pool updates its price oracle. Then all drafts but one would be
    /// spoiled, so the transaction is run again as if another like it had gone first. This gives that run's path.
    fn follow_up(
        &self,
        first: PathId,
        facts: &Facts,
        regs: &mut Registers,
        (found, start): (&mut Vec<Found>, usize),
    ) -> Option<PathId> {
        let slice = &self.library.path(first).slice;
        if !slice.may_be_once.load(Relaxed) {
            return None;
        }
        let mut primed = Shadow::new(self.state);
        for write in &slice.shared_writes {
            let key = &found[start + usize::from(write.access)];
            primed.write(key.chain, key.key(), Value::word(regs[write.value]));
        }
        let start = found.len();
        let Walk::Arrived(second) = self.walk(facts, &primed, regs, found) else { return None };
        if second == first {
            slice.may_be_once.store(false, Relaxed);
        }
        // A draft holds the values from before the call, and only a redo can make up for having read others.
        let restore = |found: &mut Found| {
            let value = self.state.get(found.chain, &found.key());
            value.map(|value| *found = Found::new(found.chain, &found.key(), &value)).is_some()
        };
        let is_usable = second != first
            && found[start..].iter_mut().all(restore)
            && self.library.path(second).slice.watched.iter().all(|seen| {
                seen.contended || regs[seen.reg] == found[start + usize::from(seen.access)].field(seen.field)
            });
        if !is_usable {
            found.truncate(start);
        }
        is_usable.then_some(second)
    }

    /// The receipts of a chunk's transactions, or `None` for each that is left out.
    pub fn receipts<'r>(
        &'r self,
        guesses: impl Iterator<Item = Guess<'a>> + 'r,
        (findings, verdicts): (&'r Findings, &'r Verdicts),
        scratch: &'r mut Scratch,
    ) -> impl Iterator<Item = Option<Executed>> + 'r {
        let (mut taken, mut redone) = (verdicts.taken.iter(), &verdicts.redone[..]);
        guesses.map(move |guess| match guess {
            Guess::Drafted(facts) => {
                let &(at, is_redone) =
                    taken.next().expect("it is still a draft only if it was committed as one");
                let path = self.library.path(findings.drafts.heads[usize::from(at)].path);
                let kept = &findings.kept[findings.kept_at[usize::from(at)]..];
                let own = redone
                    .split_off(..if is_redone { path.slice.redone } else { 0 })
                    .expect("they were added");
                path.slice.restore(&path.program, kept, own, &mut scratch.regs);
                Some(path.program.effects.executed(&facts, &scratch.regs, &mut scratch.arena))
            }
            Guess::Plain(outcome, _) => Some(outcome.executed),
            _ => None,
        })
    }
}
