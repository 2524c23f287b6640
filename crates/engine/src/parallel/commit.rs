//! The committer's part: giving each transaction, in order, its result on the true state.
//!
//! It takes the cheapest way that is exact: redo a program's slice, keep a machine result whose reads are
//! current, run other programs in full, or run the machine.

use super::{
    aside::{Aside, LONG_GAS, Progress},
    guess::{Draft, Findings, Guess, Run, Scratch, Setting, target},
    shares::{Contract, Shares},
};
use crate::{
    LeftOut, Stats,
    cells::{Cells, Current, Slot},
    library::{Fork, Path, PathId},
    place::Place,
    plain,
    program::{Found, Program, Reg, Stale},
    roll::Roll,
};
use alloy_primitives::U256;
use flotilla_machine::{Access, Outcome, Tip};
use flotilla_protocol::{Chain, Key, MAX_CHAINS, StateReader, Transaction, Value};
use foldhash::{HashMap, HashSet};
use std::{hint::black_box, sync::Arc, time::Instant};

/// A slice shorter than this costs little more than any commit, so it is neither timed nor throttled.
const FREE_SLICE_OPS: usize = 64;

pub struct Committer<'c, 'a, S> {
    pub setting: &'c Setting<'a, S>,
    pub cells: Cells<'c>,
    pub shares: &'c mut Shares,
    pub aside: &'c mut Aside,
    pub stats: &'c mut Stats,
    pub roll: Roll,
    pub notes: Notes,
    pub buffers: Buffers,
}

/// What the call has taught, to be acted on once workers no longer read the library.
#[derive(Default)]
pub struct Notes {
    pub contended: HashSet<(PathId, Reg)>,
    pub futile: HashSet<Contract>,
    /// Short transactions that found no program: where, their places in the batch, and what the machine read and wrote.
    pub unlearned: Vec<(Fork, usize, Access)>,
}

pub struct Buffers {
    /// The path that the last transaction took whose redo failed at the same guard.
    detours: HashMap<(PathId, Reg), PathId>,
    slots: Vec<Slot>,
    coinbases: Vec<Option<Found>>,
    is_first: bool,
    /// Where this transaction's redo failed.
    diverged: Option<(PathId, Reg)>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self {
            detours: HashMap::default(),
            slots: Vec::new(),
            coinbases: (0..MAX_CHAINS).map(|_| None).collect(),
            is_first: true,
            diverged: None,
        }
    }
}

impl<'c, 'a, S: StateReader> Committer<'c, 'a, S> {
    /// Reads a little of each cache line that a chunk's turns will need. Another core wrote them, and this way they
    /// arrive together instead of one after another.
    pub fn prefetch(&self, guesses: &[Guess], findings: &Findings) {
        let runs = || {
            guesses.iter().filter_map(|guess| if let Guess::Program(run) = guess { Some(run) } else { None })
        };
        let headers =
            runs().map(|run| (run.found.start + run.carried.len()) as u64 + u64::from(run.draft.is_some()));
        let marks = findings.marks.iter().step_by(8).map(|mark| mark.hash());
        let mut sum = headers.chain(marks).fold(0, u64::wrapping_add);
        let mut touch = |word: u64| sum = sum.wrapping_add(word);
        for run in runs() {
            let (found, mut is_stale) = (&findings.found[run.found.clone()], false);
            for (mark, found) in findings.marks[run.found.clone()].iter().zip(found) {
                if let Some(is_written) = self.cells.peek(*mark) {
                    is_stale |= is_written;
                    touch(found.place.mark.hash() ^ u64::from(matches!(found.place.key, Key::Code(_))));
                }
            }
            if is_stale {
                let Path { slice, program, .. } = self.setting.library.path(run.path);
                slice.inputs(&run.carried).iter().step_by(2).for_each(|word| touch(word.as_limbs()[0]));
                for access in program.effects.drafted() {
                    touch(u64::from(matches!(found[usize::from(access)].value, Value::Absent)));
                }
                touch(run.facts.gas_used(0, 0) ^ run.facts.context.gas_price as u64);
            }
        }
        black_box(sum);
    }

    /// Leaves in `guess` the transaction's true result, or nothing if it is left out.
    pub fn take_turn(
        &mut self,
        index: usize,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess<'a>,
        findings: &'c Findings,
        scratch: &mut Scratch,
    ) {
        (self.buffers.is_first, self.buffers.diverged) = (index == 0, None);
        let result = match (&mut *guess, self.roll.obstacle(transaction)) {
            (Guess::Missing(keys), _) => Err(LeftOut::Missing(std::mem::take(keys))),
            (_, Some(obstacle)) => Err(obstacle),
            _ => self.settle(transaction, guess, findings, scratch),
        };
        if let Err(why) = result {
            self.roll.leave_out(index, transaction, why);
            *guess = Guess::None;
        } else if let Guess::Plain(outcome, Some(fork)) = guess
            && outcome.gas_spent <= LONG_GAS
        {
            self.notes.unlearned.push((
                *fork,
                index - self.roll.left_out(),
                std::mem::take(&mut outcome.access),
            ));
        }
    }

    fn settle(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess<'a>,
        findings: &'c Findings,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        let contract = match guess {
            Guess::Program(run) => {
                let is_stale = self.locate(run, findings);
                if !is_stale && let Some(draft) = &run.draft {
                    self.stats.redone += 1;
                    return self.commit_draft(run, draft, findings);
                }
                if !self.is_admissible(run, findings) {
                    return self.by_machine(transaction, guess, None, scratch);
                }
                let is_short = self.setting.library.path(run.path).slice.len() < FREE_SLICE_OPS;
                if is_short && self.redo(run, findings, scratch)? {
                    return Ok(());
                }
                let now = |(found, slot): (&'_ Found, &Slot)| {
                    self.cells.written(*slot).is_some_and(|now| *now != found.value)
                };
                let stale = findings.found[run.found.clone()]
                    .iter()
                    .zip(&self.buffers.slots)
                    .filter(|pair| now(*pair));
                contended(stale.map(|(found, _)| found.place))
            }
            Guess::Plain(outcome, _) => {
                if self.stale_places(outcome).next().is_none() && self.nonce_is_next(transaction) {
                    self.stats.speculated += 1;
                    return self.commit_plain(outcome);
                }
                contended(self.stale_places(outcome))
            }
            Guess::Long(_) if !self.nonce_is_next(transaction) => {
                return self.by_machine(transaction, guess, None, scratch);
            }
            Guess::Long(_) | Guess::None | Guess::Missing(_) => None,
        };
        if let Guess::Long(fork) = *guess
            && self.try_aside(transaction, guess, fork)?
        {
            return Ok(());
        }
        let deadlines = self.setting.deadlines;
        let is_late = if matches!(guess, Guess::None) {
            deadlines.stops_new_work()
        } else {
            deadlines.stops_all_work()
        };
        if is_late && !self.buffers.is_first {
            return Err(LeftOut::NoRoom);
        }
        let contract = contract.unwrap_or_else(|| target(transaction));
        if self.shares.is_spent(&contract) {
            if matches!(guess, Guess::Plain(..)) || self.setting.futile.contains(&target(transaction)) {
                self.notes.futile.insert(target(transaction));
            }
            return Err(LeftOut::Throttled { chain: contract.0, contract: contract.1 });
        }

        let started = self.shares.is_enforced().then(Instant::now);
        let result = self.work_out(transaction, guess, findings, scratch);
        if let Some(started) = started {
            self.shares.charge(contract, started.elapsed());
        }
        result
    }

    /// The ways that take real time on the serial path.
    fn work_out(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess<'a>,
        findings: &'c Findings,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        if let Guess::Program(run) = guess
            && self.buffers.diverged.is_none()
            && self.redo(run, findings, scratch)?
        {
            return Ok(());
        }
        let was_aside = matches!(guess, Guess::Long(_));
        let hint = self.buffers.diverged.and_then(|place| self.buffers.detours.get(&place).copied());
        let mut fresh = scratch.take_findings();
        let rerun = self.setting.by_program(
            &Current(&self.cells, self.setting.state),
            transaction,
            hint,
            &mut fresh,
            scratch,
        );
        let result = match rerun {
            Ok(Guess::Program(run)) if run.facts.is_admissible(&fresh.found[0].value.as_account()) => {
                self.stats.rerun += 1;
                self.buffers.detours.extend(self.buffers.diverged.zip(Some(run.path)));
                self.buffers.slots.resize(fresh.found.len(), None);
                let open = |cells: &mut Cells, program: &Program, slots: &mut [Slot]| {
                    cells.copy(program, &fresh.found, slots)
                };
                let result = self.commit_program(&run, scratch, open);
                *guess = Guess::Program(run);
                result
            }
            Ok(Guess::Missing(keys)) => Err(LeftOut::Missing(keys)),
            Ok(_) => self.by_machine(transaction, guess, None, scratch),
            Err(fork) if !was_aside && self.setting.is_long(transaction) => {
                match self.try_aside(transaction, guess, fork) {
                    Ok(false) => self.by_machine(transaction, guess, fork, scratch),
                    other => other.map(drop),
                }
            }
            Err(fork) => self.by_machine(transaction, guess, fork, scratch),
        };
        scratch.give_back(fresh);
        result
    }

    /// Finds the cells of a run's keys, and says whether any has been written.
    fn locate(&mut self, run: &Run, findings: &Findings) -> bool {
        let keys = findings.marks[run.found.clone()].iter().zip(&findings.found[run.found.clone()]);
        let slots = &mut self.buffers.slots;
        slots.clear();
        slots.extend(keys.map(|(mark, found)| self.cells.find_marked(*mark, &found.place)));
        slots.iter().any(|slot| self.cells.written(*slot).is_some())
    }

    /// Whether the sender of a run that has been located may send the transaction now.
    fn is_admissible(&self, run: &Run, findings: &Findings) -> bool {
        let sender =
            self.cells.written(self.buffers.slots[0]).unwrap_or(&findings.found[run.found.start].value);
        run.facts.is_admissible(&sender.as_account())
    }

    /// Says whether the run's path still holds, in which case the transaction is committed.
    fn redo(
        &mut self,
        run: &mut Run,
        findings: &'c Findings,
        scratch: &mut Scratch,
    ) -> Result<bool, LeftOut> {
        let Path { program, slice, .. } = self.setting.library.path(run.path);
        let (found, marks) = (&findings.found[run.found.clone()], &findings.marks[run.found.clone()]);
        let written = |access: usize| self.cells.written(self.buffers.slots[access]);
        let result = if slice.is_current(found, written) {
            slice.restore(program, &run.carried, &mut scratch.regs);
            Ok(())
        } else {
            slice.redo(program, &run.facts, found, &mut run.carried, &mut scratch.regs, written)
        };
        match result {
            Ok(()) => {
                self.stats.redone += 1;
                let open = |cells: &mut Cells<'c>, program: &Program, slots: &mut [Slot]| {
                    cells.borrow(program, found, marks, slots)
                };
                return self.commit_program(run, scratch, open).map(|()| true);
            }
            Err(Stale::Uncovered(observed)) => drop(self.notes.contended.insert((run.path, observed))),
            Err(Stale::Diverged(guard)) => self.buffers.diverged = Some((run.path, guard)),
        }
        Ok(false)
    }

    fn by_machine(
        &mut self,
        transaction: &Transaction,
        guess: &mut Guess,
        fork: Option<Fork>,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        let state = Current(&self.cells, self.setting.state);
        let outcome = plain::execute(&mut scratch.machine, self.setting.env, &state, transaction)?;
        self.stats.serial += 1;
        self.commit_plain(&outcome)?;
        *guess = Guess::Plain(Box::new(outcome), fork);
        Ok(())
    }

    /// Says whether the transaction is now committed. If not, it is to run on the serial path.
    fn try_aside(
        &mut self,
        transaction: &Arc<Transaction>,
        guess: &mut Guess,
        fork: Option<Fork>,
    ) -> Result<bool, LeftOut> {
        let state = Current(&self.cells, self.setting.state);
        match self.aside.advance(self.setting.env, &state, transaction) {
            Progress::Done(outcome) => {
                self.stats.aside += 1;
                self.commit_plain(&outcome)?;
                *guess = Guess::Plain(outcome, fork);
                Ok(true)
            }
            Progress::Inline => Ok(false),
            Progress::Waiting(why) => Err(why),
        }
    }

    fn stale_places(&self, outcome: &Outcome) -> impl Iterator<Item = Place> {
        // A hash names its code for good, so only other keys go stale.
        outcome.access.touches.iter().filter(|touch| !matches!(touch.key, Key::Code(_))).filter_map(|touch| {
            let place = Place::new(touch.chain, touch.key);
            (*self.cells.written(self.cells.find(&place))? != touch.before).then_some(place)
        })
    }

    fn nonce_is_next(&self, transaction: &Transaction) -> bool {
        let sender =
            Current(&self.cells, self.setting.state).get(transaction.home, &Key::Account(transaction.signer));
        sender.is_none_or(|sender| sender.as_account().nonce == transaction.nonce())
    }

    fn commit_plain(&mut self, outcome: &Outcome) -> Result<(), LeftOut> {
        self.commit(outcome.executed.gas_used, outcome.access.tip, |cells, _| {
            cells.commit_plain(&outcome.access)
        })
    }

    /// The run's cells must have been located.
    fn commit_draft(&mut self, run: &Run, draft: &Draft, findings: &'c Findings) -> Result<(), LeftOut> {
        let program = &self.setting.library.path(run.path).program;
        let marks = &findings.marks[run.found.clone()];
        self.commit(draft.gas_used, self.tip(marks[0].chain(), draft.tip), |cells, slots| {
            cells.borrow(program, &findings.found[run.found.clone()], marks, slots);
            cells.commit_draft(program, &findings.drafted[draft.values..], slots);
        })
    }

    /// The run's results must be in the registers. `open` gives each of its keys a cell.
    fn commit_program(
        &mut self,
        run: &Run,
        scratch: &Scratch,
        open: impl FnOnce(&mut Cells<'c>, &Program, &mut [Slot]),
    ) -> Result<(), LeftOut> {
        let program = &self.setting.library.path(run.path).program;
        let gas_used = program.effects.gas_used(&run.facts, &scratch.regs);
        self.commit(gas_used, self.tip(run.facts.context.home, run.facts.tip(gas_used)), |cells, slots| {
            open(cells, program, slots);
            cells.commit_program(program, &run.facts, &scratch.regs, gas_used, slots);
        })
    }

    fn tip(&self, chain: Chain, amount: U256) -> Option<Tip> {
        (!amount.is_zero()).then_some(Tip { chain, coinbase: self.setting.env.coinbase, amount })
    }

    fn commit(
        &mut self,
        gas_used: u64,
        tip: Option<Tip>,
        write: impl FnOnce(&mut Cells<'c>, &mut [Slot]),
    ) -> Result<(), LeftOut> {
        let Buffers { slots, coinbases, .. } = &mut self.buffers;
        if let Some(tip) = tip {
            let coinbase = match &mut coinbases[tip.chain.index()] {
                Some(coinbase) => coinbase,
                unread => {
                    let missing = || LeftOut::Missing(vec![(tip.chain, tip.key())]);
                    let value = self.setting.state.get(tip.chain, &tip.key()).ok_or_else(missing)?;
                    unread.insert(Found { place: Place::new(tip.chain, tip.key()), value })
                }
            };
            write(&mut self.cells, slots);
            self.cells.credit(&tip, coinbase);
        } else {
            write(&mut self.cells, slots);
        }
        self.roll.include(gas_used);
        Ok(())
    }
}

/// The contract to blame for these stale keys: the first whose storage is among them.
fn contended(mut stale: impl Iterator<Item = Place>) -> Option<Contract> {
    stale.find_map(
        |place| if let Key::Storage(address, _) = place.key { Some((place.chain, address)) } else { None },
    )
}
