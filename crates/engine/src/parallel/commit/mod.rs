//! The committer's part: giving each transaction, in order, its result on the true state.
//!
//! It takes the cheapest way that is exact: keep a program's draft, redo its slice, hop to another path, keep a machine result whose
//! reads are current, run programs for single calls, or run the machine.

mod calls;
mod drafts;
mod lacking;

pub use drafts::{Drafted, Taken, Verdicts};

use super::{
    aside::{Aside, Progress},
    forecast::Foretold,
    guess::{Guess, Lacking, Scratch, Setting},
    lessons::Lessons,
    lookahead::Line,
    postponed::{Job, Settled},
    shared::Serial,
    shares::{Contract, Shares, target},
};
use crate::{
    LeftOut, Stats,
    cells::{CellId, Cells, Current, Read, Shift},
    library::{PathId, Tally},
    mark::Mark,
    plain::Stopped,
    program::Reg,
    roll::Roll,
};
use alloy_primitives::Address;
use drafts::Setback;
use flotilla_machine::{Outcome, Tip, Touch};
use flotilla_protocol::{Chain, Key, KeyStart, StateReader, Transaction, weight};
use foldhash::{HashMap, HashSet};
use std::{sync::Arc, time::Duration};

pub struct Committer<'c, 'a, 's, S> {
    pub setting: &'c Setting<'a, S>,
    pub cells: Cells<'c>,
    pub shares: &'s mut Shares,
    pub aside: &'s mut Aside,
    pub lessons: &'s mut Lessons,
    /// By root.
    pub tallies: &'s mut [Tally],
    pub stats: &'s mut Stats,
    pub roll: Roll,
    pub notes: Notes,
    pub buffers: Buffers,
    pub offer: &'a [Arc<Transaction>],
    pub postponed: Vec<Job<'a>>,
}

/// What the call has taught, to be acted on once workers no longer read the library.
#[derive(Default)]
pub struct Notes {
    pub contended: HashSet<(PathId, Reg)>,
    pub futile: HashSet<Contract>,
    /// Targets whose missing keys a worker could have found.
    pub cold: HashSet<Contract>,
    pub long: HashSet<Contract>,
    /// Targets that a worker left to the committer, and that no whole program will speed up.
    pub slow: HashSet<Contract>,
    /// For each target, how many guesses were of no use.
    pub in_vain: HashMap<Contract, usize>,
    /// And how often programs for single calls were, where none could be learned.
    pub uncovered: HashMap<Contract, usize>,
    /// Of the transactions that the committer ran in full.
    pub rerun_gas: u64,
    pub postponed: Settled,
    /// Those that the call had no time for.
    pub lines: Vec<Line>,
}

#[derive(Default)]
pub struct Buffers {
    cells: Vec<CellId>,
    reads: Vec<Read>,
    shifts: Vec<Shift>,
    /// Of the transaction whose turn it is, in the offer.
    index: usize,
    /// Of each sender's last transaction from here on, once that is needed.
    last_indexes: HashMap<(Chain, Address), usize>,
}

impl<'c, 'a, 's, S: StateReader> Committer<'c, 'a, 's, S> {
    pub fn new(
        (setting, offer): (&'c Setting<'a, S>, &'a [Arc<Transaction>]),
        Serial { shares, aside, lessons, tallies, stats, .. }: &'s mut Serial,
        (cells, roll): (Cells<'c>, Roll),
    ) -> Self {
        let (notes, buffers, postponed) = Default::default();
        Self {
            setting,
            cells,
            shares,
            aside,
            lessons,
            tallies,
            stats,
            roll,
            notes,
            buffers,
            offer,
            postponed,
        }
    }

    /// Commits the transaction by one of its drafts, or else leaves in `guess` its true result, or nothing if it is left out.
    #[inline]
    pub fn take_turn(
        &mut self,
        (index, transaction): (usize, &'a Arc<Transaction>),
        guess: &mut Guess<'a>,
        drafted: &mut Drafted,
        scratch: &mut Scratch,
    ) {
        self.buffers.index = index;
        self.shares.turns_left -= 1;
        let Some(head) = drafted.drafts.heads[drafted.own.clone()].first() else {
            return self.take_slow_turn((index, transaction), guess, drafted, Ok(None), scratch);
        };
        let tried = match self.roll.obstacle_for(transaction, head.terms.gas_limit) {
            None => self.by_drafts(transaction, (drafted, guess), false, &mut scratch.regs),
            Some(obstacle) => Err(obstacle),
        };
        if !matches!(tried, Ok(None)) {
            self.take_slow_turn((index, transaction), guess, drafted, tried, scratch);
        }
    }

    /// `tried` says what became of its drafts, if it has any.
    #[inline(never)]
    fn take_slow_turn(
        &mut self,
        (index, transaction): (usize, &'a Arc<Transaction>),
        guess: &mut Guess<'a>,
        drafted: &mut Drafted,
        tried: Result<Option<Setback>, LeftOut>,
        scratch: &mut Scratch,
    ) {
        let was_aside = matches!(guess, Guess::Aside);
        if let Guess::Long(keys) = guess {
            self.send_aside(transaction, std::mem::take(keys));
            *guess = Guess::Aside;
        } else if let Guess::Missing(keys) = guess
            && (self.setting.steered.contains(&target(transaction)) || self.has_code_among(keys))
        {
            *guess = Guess::Unguessed;
        } else if matches!(guess, Guess::Skipped(fork) if self.is_unlearnable(*fork)) {
            self.notes.slow.insert(target(transaction));
        }
        let result = match (&mut *guess, self.roll.obstacle(transaction)) {
            (Guess::Missing(keys), _) => Err(LeftOut::Missing(std::mem::take(keys))),
            // In strict order they would otherwise run one at a time.
            (Guess::Aside, Some(LeftOut::Behind))
                if !self.setting.isolate && self.nonce_is_next(transaction) =>
            {
                match self.aside.run(
                    self.setting.plain,
                    &Current(&self.cells, self.setting.state),
                    transaction,
                ) {
                    missing @ LeftOut::Missing(_) => Err(missing),
                    _ => Err(LeftOut::Behind),
                }
            }
            (_, Some(obstacle)) => Err(obstacle),
            _ => tried.and_then(|setback| self.settle(transaction, guess, (drafted, setback), scratch)),
        };
        if was_aside && !result.as_ref().is_err_and(LeftOut::will_return) {
            self.aside.forget(transaction.hash);
        }
        if let Err(why) = result {
            self.roll.leave_out(index, transaction, why);
            if let Guess::Trailed(outcome, trail, _) = std::mem::take(guess) {
                drafted.verdicts.stale.push((outcome, trail));
            }
        } else {
            self.learn_from(transaction, guess);
        }
    }

    /// A guess is checked only against the keys that this call has written, since a worker's sees the rest as they are.
    /// So one from a forecast is of no use if it saw a write that never came.
    pub fn adopt(&self, (guess, supplied): Foretold<'a>) -> Guess<'a> {
        let is_written = |mark: &Mark| self.cells.written(self.cells.find(*mark)).is_some();
        if supplied.iter().all(is_written) { guess } else { Guess::Skipped(None) }
    }

    fn settle(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess<'a>,
        (drafted, setback): (&mut Drafted, Option<Setback>),
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        let contract = match guess {
            Guess::Drafted(_) => match setback {
                Some(Setback::Costly(blame) | Setback::Spoiled(blame)) => blame,
                _ => return self.by_machine(transaction, guess, [None; 2], None, scratch),
            },
            Guess::Plain(outcome, _) => {
                // The guess took the leaf to hold this very nonce, so it has not paid for a key that starts elsewhere.
                if self.stale_places(outcome).next().is_none()
                    && self.next_nonce(transaction, KeyStart::Zero) == Some(transaction.nonce())
                {
                    return self.commit_plain(transaction, outcome).map(|()| self.stats.speculated += 1);
                }
                contended(self.stale_places(outcome))
            }
            Guess::Trailed(outcome, trail, _) => match self.by_trail(transaction, (outcome, trail))? {
                None => return Ok(()),
                Some(stale) => contended([(stale.chain, stale.key())].into_iter()),
            },
            Guess::Supplied(_) | Guess::Rerun(_) => unreachable!("it has been adopted, and not yet rerun"),
            Guess::Aside if !self.nonce_is_next(transaction) => {
                return self.by_machine(transaction, guess, [None; 2], None, scratch);
            }
            Guess::Aside
            | Guess::Long(_)
            | Guess::None
            | Guess::Skipped(_)
            | Guess::Unguessed
            | Guess::Missing(_) => None,
        };
        let deadlines = &self.setting.deadlines;
        let is_late = match guess {
            Guess::None | Guess::Skipped(_) | Guess::Unguessed => deadlines.stops_new_work(),
            // A call that is late for want of a core would only fall further behind by wasting its guesses.
            Guess::Drafted(_) if self.shares.is_quiet() => false,
            _ => deadlines.stops_all_work(),
        };
        if is_late && self.buffers.index > 0 {
            return Err(LeftOut::NoRoom);
        }
        if self.postpone(transaction, guess) {
            return Ok(());
        }
        let contract = contract.unwrap_or_else(|| target(transaction));
        if self.shares.is_spent(&contract, || deadlines.time_left()) {
            if matches!(guess, Guess::Plain(..))
                || (matches!(guess, Guess::Skipped(_)) && self.setting.is_futile(transaction))
            {
                self.notes.futile.insert(target(transaction));
            }
            return Err(LeftOut::Throttled { chain: contract.0, contract: contract.1 });
        }

        let (clock, was_skipped) = (self.setting.plain.clock, matches!(guess, Guess::Skipped(_)));
        let started = self.shares.is_enforced().then(|| clock.now());
        let result = self.work_out(transaction, guess, (drafted, setback), scratch);
        if let Some(started) = started {
            self.shares.charge(contract, clock.now() - started);
        }
        if let Err(LeftOut::Missing(keys)) = &result {
            scratch.explain(keys);
            self.notes.cold.extend(was_skipped.then(|| target(transaction)));
        }
        result
    }

    /// The ways that take real time on the serial path.
    fn work_out(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess<'a>,
        (drafted, setback): (&mut Drafted, Option<Setback>),
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        if let Some(Setback::Costly(_)) = setback
            && self.by_drafts(transaction, (drafted, guess), true, &mut scratch.regs)?.is_none()
        {
            return Ok(());
        }
        match *guess {
            Guess::Aside => self.by_aside(transaction, guess, scratch),
            _ => self.by_calls(transaction, guess, drafted, scratch),
        }
    }

    /// It goes aside if it takes longer than `time`, or else than a worker would give it.
    fn by_machine(
        &mut self,
        transaction: &Arc<Transaction>,
        guess: &mut Guess,
        lacking: Lacking,
        time: Option<Duration>,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        let (plain, state) = (self.setting.plain, Current(&self.cells, self.setting.state));
        let time = time.unwrap_or_else(|| self.setting.run_time(transaction));
        match plain.execute_within(&mut scratch.machine, &state, transaction, time) {
            Ok(outcome) => {
                self.commit_plain(transaction, &outcome)?;
                self.stats.serial += 1;
                self.notes.rerun_gas += outcome.executed.gas_used;
                *guess = Guess::Plain(Box::new(outcome), lacking);
                Ok(())
            }
            Err(Stopped::LeftOut(why)) => Err(why),
            Err(Stopped::Long(keys)) => {
                self.send_aside(transaction, keys);
                Err(self.aside.run(plain, &Current(&self.cells, self.setting.state), transaction))
            }
        }
    }

    fn send_aside(&mut self, transaction: &Transaction, keys: Vec<(Chain, Key)>) {
        // A run that was only given a suspect's time shows nothing.
        if !self.setting.long.contains(&target(transaction)) {
            self.notes.long.insert(target(transaction));
        }
        self.aside.admit(self.setting.plain, transaction, keys);
    }

    fn by_aside(
        &mut self,
        transaction: &Arc<Transaction>,
        guess: &mut Guess,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        match self.aside.advance(self.setting.plain, &Current(&self.cells, self.setting.state), transaction) {
            Progress::Done(outcome) => {
                if let Err(why) = self.commit_plain(transaction, &outcome) {
                    let keys = outcome.access.touches.iter().map(|touch| (touch.chain, touch.key));
                    self.aside.admit(self.setting.plain, transaction, keys.collect());
                    return Err(why);
                }
                self.stats.aside += 1;
                *guess = Guess::Plain(outcome, [None; 2]);
                Ok(())
            }
            Progress::Inline(time) => self.by_machine(transaction, guess, [None; 2], Some(time), scratch),
            Progress::Waiting(why) => Err(why),
        }
    }

    /// Then a guess that lacked these keys may only have seen a creation half written.
    fn has_code_among(&self, keys: &[(Chain, Key)]) -> bool {
        let state = Current(&self.cells, self.setting.state);
        keys.iter()
            .any(|&(chain, key)| matches!(key, Key::Code(hash) if state.code_by_hash(chain, hash).is_some()))
    }

    /// A transaction may not write what a long one has reserved. In strict order it may, since that one could be behind it.
    fn yield_to_reservation(
        &mut self,
        transaction: &Transaction,
        writes: impl Iterator<Item = (Chain, Key)>,
    ) -> Result<(), LeftOut> {
        let is_long = self.setting.aside.contains(&transaction.hash);
        let blocked =
            self.setting.isolate.then(|| self.aside.reservation.blocks(transaction.hash, is_long, writes));
        blocked.flatten().map_or(Ok(()), |(chain, contract)| Err(LeftOut::Throttled { chain, contract }))
    }

    fn stale_places(&self, outcome: &Outcome) -> impl Iterator<Item = (Chain, Key)> {
        let is_stale = |touch: &&Touch| match touch.key {
            // A hash names its code for good, and no run has a result without it.
            Key::Code(_) => false,
            _ => {
                let cell = self.cells.find(Mark::new(touch.chain, &touch.key));
                self.cells.written(cell).is_some_and(|now| now != touch.before)
            }
        };
        outcome.access.touches.iter().filter(is_stale).map(|touch| (touch.chain, touch.key))
    }

    /// `None` if its sender's nonce is not in memory, even if it was for a guess.
    fn next_nonce(&self, transaction: &Transaction, start: KeyStart) -> Option<u64> {
        self.setting
            .plain
            .env
            .sender(transaction)
            .next_nonce(start, &Current(&self.cells, self.setting.state))
    }

    fn nonce_is_next(&self, transaction: &Transaction) -> bool {
        self.next_nonce(transaction, self.setting.plain.env.key_start)
            .is_none_or(|next| next == transaction.nonce())
    }

    fn commit_plain(&mut self, transaction: &Transaction, outcome: &Outcome) -> Result<(), LeftOut> {
        self.yield_to_reservation(transaction, outcome.access.writes().map(|(chain, key, _)| (chain, *key)))?;
        let weight = weight::entries(transaction, &outcome.executed);
        let (used, tip) = ((outcome.executed.gas_used, weight), outcome.access.tip);
        commit((&mut self.cells, &mut self.roll), self.setting.state, used, tip, |cells| {
            cells.commit_plain(&outcome.access)
        })
    }
}

/// Includes a transaction that has used this gas and weight, unless its tip needs an account that is not in memory.
#[inline]
fn commit<'c>(
    (cells, roll): (&mut Cells<'c>, &mut Roll),
    state: &impl StateReader,
    (gas_used, weight): (u64, u64),
    tip: Option<Tip>,
    write: impl FnOnce(&mut Cells<'c>),
) -> Result<(), LeftOut> {
    if let Some(tip) = tip.filter(|tip| !cells.has_coinbase(tip.chain)) {
        let missing = || LeftOut::Missing(vec![(tip.chain, tip.key())]);
        cells.open_coinbase(&tip, &state.get(tip.chain, &tip.key()).ok_or_else(missing)?);
    }
    write(cells);
    tip.iter().for_each(|tip| cells.credit(tip));
    roll.include(gas_used, weight, cells.load());
    Ok(())
}

/// The contract to blame for these stale keys: the first whose storage is among them.
fn contended(mut stale: impl Iterator<Item = (Chain, Key)>) -> Option<Contract> {
    stale.find_map(
        |(chain, key)| if let Key::Storage(address, _) = key { Some((chain, address)) } else { None },
    )
}
