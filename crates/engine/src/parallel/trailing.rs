//! A worker's run of a transaction that no whole program covers. It leaves a trail of what it read.

use super::{
    forecast::Sums,
    guess::{Guess, Scratch, Setting},
};
use crate::{
    calls::Purpose,
    cells::{Hints, Past, Trail},
    found::Found,
    hopeful::{Hopeful, MAX_GUESSES},
    library::Fork,
    mark::Mark,
    plain::AsIfNext,
};
use flotilla_machine::Outcome;
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value, weight};
use std::{
    cell::{Cell, RefCell},
    mem::swap,
};

#[derive(Clone, Copy)]
pub enum Mode<'v> {
    /// On the state from before the call, as if it were its sender's next.
    First,
    /// The same, only to learn what it uses. It must run again.
    Rehearsal,
    /// On the state from before the call, moved by the steps of earlier rehearsals.
    Forecast(&'v Sums),
    /// On the true state at a point of the call, and only on programs.
    Past(&'v Past<'v>, usize, Hints<'v>),
}

/// Notes each read in a trail.
struct Source<'a, S> {
    mode: Mode<'a>,
    base: Hopeful<'a, S>,
    transaction: &'a Transaction,
    trail: RefCell<&'a mut Trail>,
    /// How far it has followed the first run's trail.
    followed: Cell<usize>,
}

impl<S: StateReader> StateReader for Source<'_, S> {
    #[inline(always)]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let (mark, before) = (Mark::new(chain, key), || self.base.get(chain, key));
        let or_recalled = |guessed: Option<Value>, first: Hints| match guessed {
            Some(value) => Some((value, true)),
            None => Some((
                first.recall(mark, &self.followed).map(|it| it.value(|_| None)).or_else(before)?,
                false,
            )),
        };
        let (value, is_guessed) = match self.mode {
            Mode::First | Mode::Rehearsal => {
                let value = before()?;
                AsIfNext(self, self.transaction)
                    .advanced((chain, key), &value)
                    .map_or((value, false), |it| (it, true))
            }
            Mode::Past(past, point, first) => or_recalled(past.get(mark, point), first)?,
            Mode::Forecast(sums) => or_recalled(sums.foretell((mark, key), before), Hints::default())?,
        };
        let mut trail = self.trail.borrow_mut();
        trail.marks.push(mark);
        trail.is_guessed.push(is_guessed);
        trail.found.push(Found::new(chain, key, &value));
        Some(value)
    }
}

impl<'a, S: StateReader> Setting<'a, S> {
    /// Runs programs for single calls, or else the machine, and leaves the reads in [`Scratch::trail`]. It gives an outcome
    /// if the trail has the writes too, and else a guess. `fork` is where a whole program is lacking.
    #[expect(clippy::result_large_err, reason = "a guess is no error, and is moved to its place at once")]
    pub fn along_trail(
        &self,
        (transaction, fork): (&Transaction, Option<Fork>),
        mode: Mode,
        scratch: &mut Scratch,
    ) -> Result<Outcome, Guess<'a>> {
        let purpose = match mode {
            Mode::Rehearsal => Purpose::Rehearsal,
            Mode::First | Mode::Forecast(_) => Purpose::Guess,
            Mode::Past(..) => Purpose::Result,
        };
        let (mut trail, base) = (std::mem::take(&mut scratch.trail), Hopeful::new(self.state, MAX_GUESSES));
        trail.clear();

        let source = Source { mode, base, transaction, trail: (&mut trail).into(), followed: 0.into() };
        let by_calls = self.with_calls(transaction, scratch, |calls, facts, regs, buffers| {
            let mut outcome = calls.run_in_place(facts, &source, regs, buffers, purpose)?;
            let (state, gas_used) = (&mut buffers.state, outcome.executed.gas_used);
            if state.has_opened_a_proxy() {
                buffers.complete(facts, &source, &mut outcome).ok_or(None)?;
            } else {
                let mut trail = source.trail.borrow_mut();
                trail.writes.extend(state.writes(facts, gas_used));
                trail.codes.extend(state.codes());
                swap(&mut trail.hashes, &mut buffers.hashes);
                swap(&mut trail.record, &mut state.record);
                trail.weight = weight::signed(transaction.raw.len()) + state.weight();
                state.rooms(facts, &mut trail.rooms);
            }
            Ok(outcome)
        });
        let ran = match (by_calls, source.base.take_missing()) {
            (Ok(_), Some(keys)) => Err(Guess::Missing(keys)),
            (Ok(outcome), None) if outcome.access.touches.is_empty() => Ok(outcome),
            (Ok(outcome), None) => Err(Guess::Plain(Box::new(outcome), [None, fork])),
            (Err(_), _) if matches!(mode, Mode::First | Mode::Rehearsal) && self.is_futile(transaction) => {
                Err(Guess::Skipped(fork))
            }
            (Err(_), missing) if matches!(mode, Mode::Past(..)) => {
                Err(missing.map_or(Guess::None, Guess::Missing))
            }
            (Err(route), _) => {
                let source = Source { base: Hopeful::new(self.state, 0), ..source };
                Err(self.by_machine(&source, transaction, [route, fork], scratch))
            }
        };
        scratch.trail = trail;
        if let Err(Guess::Missing(keys)) = &ran {
            scratch.explain(keys);
        }
        ran
    }
}
