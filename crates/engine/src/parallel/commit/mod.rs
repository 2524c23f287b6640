//! The committer's part: giving each transaction, in order, its result on the true state.
//!
//! It takes the cheapest way that is exact: keep a program's draft, redo its slice, keep a machine result whose
//! reads are current, run other programs in full, or run the machine.

mod runs;

use super::{
    aside::{Aside, LONG_GAS, Progress},
    guess::{Findings, Guess, Scratch, Setting, target},
    shares::{Contract, Shares},
};
use crate::{
    LeftOut, Stats,
    cells::{Cells, Current, Slot},
    library::{Fork, PathId},
    place::Place,
    plain,
    program::{Found, Program, Reg},
    roll::Roll,
};
use flotilla_machine::{Access, Outcome, Tip};
use flotilla_protocol::{Key, MAX_CHAINS, StateReader, Transaction, weight};
use foldhash::{HashMap, HashSet};
use std::{sync::Arc, time::Instant};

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
                    return self.commit_plain(transaction, outcome);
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
        let is_late = match guess {
            Guess::None => deadlines.stops_new_work(),
            // A call that is late for want of a core would only fall further behind by wasting its guesses.
            Guess::Program(_) if self.shares.is_quiet() => false,
            _ => deadlines.stops_all_work(),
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
        self.commit_plain(transaction, &outcome)?;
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
                self.commit_plain(transaction, &outcome)?;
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

    fn commit_plain(&mut self, transaction: &Transaction, outcome: &Outcome) -> Result<(), LeftOut> {
        let weight = weight::entries(transaction, &outcome.executed);
        self.commit(outcome.executed.gas_used, weight, outcome.access.tip, |cells, _| {
            cells.commit_plain(&outcome.access)
        })
    }

    fn commit(
        &mut self,
        gas_used: u64,
        weight: u64,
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
        self.roll.include(gas_used, weight, self.cells.load());
        Ok(())
    }
}

/// The contract to blame for these stale keys: the first whose storage is among them.
fn contended(mut stale: impl Iterator<Item = Place>) -> Option<Contract> {
    stale.find_map(
        |place| if let Key::Storage(address, _) = place.key { Some((place.chain, address)) } else { None },
    )
}
