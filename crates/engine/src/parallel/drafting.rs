//! A worker's part in whole programs: drafting transactions before the commit, and building their receipts after it.

use super::{
    commit::{Taken, Verdicts},
    guess::{Guess, Scratch, Setting},
    shadow::Shadow,
};
use crate::{
    draft::Drafts,
    facts::Facts,
    found::Found,
    library::{Fork, Path, PathId},
    prefetch::prefetch,
    program::{Registers, Stencilled},
    walk::{Walk, Walker},
};
use alloy_primitives::U256;
use flotilla_machine::Hashed;
use flotilla_protocol::{Receipt, StateReader, Transaction, Value, weight};
use std::{
    cell::LazyCell,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// What a worker has drafted for one chunk. It does not change once that is done, so cells can point into it.
#[derive(Default)]
pub struct Findings {
    pub drafts: Drafts,
    /// For each transaction, where its drafts end, and its hashes.
    pub ends: Vec<[u16; 2]>,
    /// Those of drafts that may well be spoiled.
    pub hashes: Vec<Hashed>,
    /// One for each of the drafts' marks.
    pub found: Vec<Found>,
    /// The roots of the walks that found no program, and where one could be added.
    pub dead_ends: Vec<(PathId, Option<Fork>)>,
    /// The registers that receipts need, and for each draft where its own start.
    kept: Vec<U256>,
    kept_at: Vec<usize>,
}

impl Findings {
    pub fn clear(&mut self) {
        self.drafts.clear();
        self.ends.clear();
        self.found.clear();
        self.hashes.clear();
        self.dead_ends.clear();
        self.kept.clear();
        self.kept_at.clear();
    }

    /// A transaction's places among the drafts, and among the hashes.
    #[inline]
    pub fn own(&self, at: usize) -> [Range<usize>; 2] {
        let starts = at.checked_sub(1).map_or([0; 2], |before| self.ends[before]);
        [0, 1].map(|list| starts[list].into()..self.ends[at][list].into())
    }

    #[inline]
    pub fn may_need_a_rerun(&self, at: usize) -> bool {
        let [drafts, hashes] = self.own(at);
        drafts.is_empty() || !hashes.is_empty()
    }

    /// Of what a drafted transaction's rerun needs.
    pub fn prefetch(&self, at: usize) {
        let [drafts, hashes] = self.own(at);
        let first_key =
            |draft: usize| self.drafts.heads.get(draft).map_or(self.found.len(), |head| head.keys as usize);
        prefetch(&self.found[first_key(drafts.start)..first_key(drafts.end)]);
        prefetch(&self.hashes[hashes]);
    }
}

/// A transaction that a whole program may cover.
pub struct Start<'a> {
    facts: Facts<'a>,
    path: PathId,
    /// The recipe that has been run for it, and its place in that run.
    opened: Option<(u32, usize)>,
}

#[derive(Clone, Copy)]
pub enum NoStart {
    Aside,
    Forecast,
    /// With the place, if a program could be added there.
    Lacking(Option<Fork>),
}

impl<'a, S: StateReader> Setting<'a, S> {
    /// Finds where each transaction's walk starts, and brings the keys that it will probably read into the cache.
    pub fn open(
        &self,
        transactions: &'a [Arc<Transaction>],
        scratch: &mut Scratch,
    ) -> Vec<Result<Start<'a>, NoStart>> {
        self.prefetch(transactions);
        let Scratch { machine, shortcuts, openings, .. } = scratch;
        let start = |transaction: &'a Arc<Transaction>| {
            self.exempt(transaction).map_or(Ok(()), Err)?;
            let is_on = self.options.use_programs && self.options.use_whole_programs;
            let facts = is_on.then(|| Facts::new(machine, self.plain.env, transaction)).flatten();
            let facts = facts.ok_or(NoStart::Lacking(None))?;
            let path = catch_unwind(AssertUnwindSafe(|| self.library.start(&facts, self.state)))
                .unwrap_or(Err(None));
            Ok(Start { path: path.map_err(NoStart::Lacking)?, facts, opened: None })
        };
        let mut starts = Vec::from_iter(transactions.iter().map(start));
        let mut opening = Vec::with_capacity(starts.len());
        for Start { path, facts, opened } in starts.iter_mut().flatten() {
            let first = shortcuts.first(self.library, *path);
            let Path { program, opening: own, .. } = self.library.path(first);
            if let Some((recipe, own)) =
                own.as_ref().filter(|_| first == *path || program.shape.check(facts).is_ok())
            {
                *opened = Some((*recipe, opening.len()));
                opening.push((own, &*facts));
            }
        }
        openings.run(&opening);
        self.state.prefetch(&openings.keys);
        starts
    }

    /// Drafts it, or gives its missing keys, or else says where a program is lacking.
    pub fn by_program(
        &self,
        (transaction, start): (&Transaction, &Start<'a>),
        findings: &mut Findings,
        scratch: &mut Scratch,
    ) -> Result<Guess<'a>, Option<Fork>> {
        let (Scratch { regs, shortcuts, openings, .. }, Start { facts, .. }) = (&mut *scratch, start);
        let opened = start.opened.map(|(recipe, at)| (recipe, openings.results(at)));
        let (library, first, found) = (self.library, findings.found.len(), &mut findings.found);
        let walker = Walker { library, facts, state: self.state, opened, regs, found };
        let path = match guarded(walker, |walker| walker.walk(start.path, shortcuts)) {
            Walk::Arrived(path) => path,
            Walk::Missing(keys) => {
                scratch.explain(&keys);
                return Ok(Guess::Missing(keys));
            }
            Walk::DeadEnd(fork) => {
                findings.dead_ends.push((library.path(start.path).root, fork));
                return Err(fork);
            }
        };
        let signed = weight::signed(transaction.raw.len());
        self.draft((path, facts, signed), regs, (findings, first), true);
        let Path { program, slice, root, .. } = library.path(path);
        if library.is_fragile(*root) {
            slice.note_hashes(program, facts.calldata, regs, &mut findings.hashes);
        }
        let next = findings.found.len();
        if let Some(path) = self.follow_up(path, (start, opened), regs, (&mut findings.found, first)) {
            self.draft((path, facts, signed), regs, (findings, next), false);
        }
        Ok(Guess::Drafted(*facts))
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
        (Start { path, facts, .. }, opened): (&Start, Option<(u32, &[U256])>),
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
        let walker = Walker { library: self.library, facts, state: &primed, opened, regs, found };
        let Walk::Arrived(second) = guarded(walker, |walker| walker.by_routes(*path, &[])) else {
            return None;
        };
        if second == first {
            slice.may_be_once.store(false, Relaxed);
        }
        // A draft holds the values from before the call, and only a redo can make up for having read others.
        let restore = |found: &mut Found| {
            let Some(value) = self.state.get(found.chain, &found.key()) else { return false };
            let seen = std::mem::replace(found, Found::new(found.chain, &found.key(), &value));
            // An earlier call may have written it since the run.
            seen.has_code_of(found)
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
    ) -> impl Iterator<Item = Option<Receipt>> + 'r {
        let (mut reruns, rules) = (verdicts.reruns.runs(), self.plain.env.rules);
        let (sheet, mut rows) = (LazyCell::new(|| Arc::new(self.sheet(findings, verdicts))), 0..);
        guesses.map(move |guess| match guess {
            // It is still a draft only if it was committed as one.
            Guess::Drafted(facts) => rows.next().map(|row| sheet.receipt(row, &facts)),
            Guess::Trailed(mut outcome, trail, _) => {
                scratch.calls.receipts.complete(&mut trail.record.runs(), rules, &mut outcome.executed);
                scratch.give_back_trail(trail);
                Some(outcome.executed.into())
            }
            Guess::Rerun(mut executed) => {
                scratch.calls.receipts.complete(&mut reruns, rules, &mut executed);
                Some(executed.into())
            }
            Guess::Plain(outcome, _) => Some(outcome.executed.into()),
            _ => None,
        })
    }

    /// It has a row for each of a chunk's drafts that was committed.
    fn sheet(&self, findings: &Findings, verdicts: &Verdicts) -> Stencilled {
        let mut sheet = Stencilled::with_capacity(findings.kept.len(), self.plain.env.rules);
        let mut redone = &verdicts.redone[..];
        for (at, taken) in &verdicts.taken {
            let slice = &self.library.path(findings.drafts.heads[usize::from(*at)].path).slice;
            let kept = &findings.kept[findings.kept_at[usize::from(*at)]..][..slice.kept.len()];
            match taken {
                Taken::AsDrafted => sheet.push(&slice.stencil).extend_from_slice(kept),
                Taken::Redone => {
                    let words = sheet.push(&slice.stencil);
                    words.extend_from_slice(redone.split_off(..slice.redone).expect("they were added"));
                    words.extend_from_slice(&kept[slice.redone..]);
                }
                Taken::Across(bridge) => sheet.push(&bridge.stencil).extend(bridge.words(kept, &mut redone)),
            }
        }
        sheet
    }
}

fn guarded<S>(mut walker: Walker<S>, walk: impl FnOnce(&mut Walker<S>) -> Walk) -> Walk {
    let start = walker.found.len();
    catch_unwind(AssertUnwindSafe(|| walk(&mut walker))).unwrap_or_else(|_| {
        walker.found.truncate(start);
        Walk::DeadEnd(None)
    })
}
