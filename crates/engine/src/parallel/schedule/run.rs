//! One run of one transaction in a schedule or a forecast.

use super::{
    forecast::Sums,
    roster::Use,
    versions::{Version, Versions},
};
use crate::{
    cells::{Seen, Trail},
    found::{Found, Kind},
    mark::Mark,
    parallel::guess::{Guess, Scratch, Setting},
    plain::AsIfNext,
};
use flotilla_machine::Outcome;
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use std::cell::{Cell, RefCell};

/// How many of its first run's keys a second run may pass over.
const LOOK_AHEAD: usize = 4;

#[derive(Clone, Copy)]
pub enum Mode<'v> {
    /// On the state from before the call, only to learn what it uses. It must run again.
    Rehearsal,
    /// On the state from before the call.
    First,
    /// On what those before this place in the offer have written, and else on what its first run found.
    Second(&'v Versions, usize, &'v Trail),
    /// On the state from before the call, moved by the steps of earlier rehearsals.
    Forecast(&'v Sums),
}

#[derive(Default)]
pub struct Ran<'a> {
    pub guess: Guess<'a>,
    /// For a [`Guess::Plain`], the keys for which it saw an earlier guess's values.
    pub supplied: Vec<Mark>,
    /// That of a rehearsal on programs.
    pub rehearsed: Trail,
    pub uses: Vec<Use>,
    pub versions: Vec<Version>,
    pub gas_spent: u64,
}

/// Notes each read in a trail.
struct Source<'a, S> {
    mode: Mode<'a>,
    base: &'a S,
    transaction: &'a Transaction,
    trail: RefCell<&'a mut Trail>,
    /// How far it has followed the first run's trail.
    followed: Cell<usize>,
}

impl<S> Source<'_, S> {
    /// Keys mostly come in the same order again, and the trail is far quicker to read than the state.
    fn recall(&self, first: &Trail, mark: Mark) -> Option<Value> {
        let start = self.followed.get();
        let at =
            start + first.reads.get(start..)?.iter().take(LOOK_AHEAD).position(|seen| seen.mark == mark)?;
        self.followed.set(at + 1);
        Some(first.found[at].value(|_| None))
    }
}

impl<S: StateReader> StateReader for Source<'_, S> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let mark = Mark::new(chain, key);
        let guessed = match self.mode {
            Mode::Second(versions, index, _) => versions.get(mark, index).cloned(),
            Mode::Forecast(sums) => sums.foretell((mark, key), || self.base.get(chain, key)),
            _ => None,
        };
        let is_guessed = guessed.is_some();
        let value = match (guessed, self.mode) {
            (Some(value), Mode::Second(.., first)) => {
                self.recall(first, mark);
                value
            }
            (Some(value), _) => value,
            (_, Mode::Second(.., first)) => self.recall(first, mark).or_else(|| self.base.get(chain, key))?,
            (_, Mode::Rehearsal) => AsIfNext(self.base, self.transaction).get(chain, key)?,
            (_, Mode::First | Mode::Forecast(_)) => self.base.get(chain, key)?,
        };
        let mut trail = self.trail.borrow_mut();
        trail.reads.push(Seen { mark, is_guessed });
        trail.found.push(Found::new(chain, key, &value));
        Some(value)
    }
}

/// Leaves the run's reads in [`Scratch::trail`]. It gives an outcome if the trail has its writes too, and else a guess.
#[expect(clippy::result_large_err, reason = "a guess is no error, and is moved to its place at once")]
pub fn along_trail<'a, S: StateReader>(
    setting: &Setting<'a, S>,
    transaction: &Transaction,
    mode: Mode,
    scratch: &mut Scratch,
) -> Result<Outcome, Guess<'a>> {
    let (mut trail, is_rehearsal) = (std::mem::take(&mut scratch.trail), matches!(mode, Mode::Rehearsal));
    trail.clear();
    // The first key is the sender's account, whose nonce a rehearsal changes.
    let source =
        Source { mode, base: setting.state, transaction, trail: (&mut trail).into(), followed: 1.into() };
    let by_calls = setting.with_calls(transaction, scratch, |calls, facts, regs, buffers| {
        let mut outcome = calls.run_in_place(facts, &source, regs, buffers, !is_rehearsal)?;
        let (state, gas_used) = (&buffers.state, outcome.executed.gas_used);
        if state.has_opened_a_proxy() {
            outcome.access.touches = state.touches(facts, &source, gas_used).ok_or(None)?;
        } else {
            let mut trail = source.trail.borrow_mut();
            trail.writes.extend(state.writes(facts, gas_used));
            trail.codes.extend(state.codes());
        }
        Ok(outcome)
    });
    let ran = match by_calls {
        Ok(outcome) if outcome.access.touches.is_empty() => Ok(outcome),
        Ok(outcome) => Err(Guess::Plain(Box::new(outcome), [None; 2])),
        Err(route) => Err(setting.by_machine(&source, transaction, [route, None], scratch)),
    };
    scratch.trail = trail;
    ran
}

impl<'a> Ran<'a> {
    /// That of a transaction with no result. Its sender's next must still wait for it.
    pub fn without_result(transaction: &Transaction, guess: Guess<'a>) -> Self {
        let hash = Mark::new(transaction.home, &Key::Account(transaction.signer)).hash();
        Self { guess, uses: vec![Use { hash, is_storage: false, writes: true }], ..Self::default() }
    }

    pub fn new<S: StateReader>(
        setting: &Setting<'a, S>,
        transaction: &Transaction,
        mode: Mode,
        scratch: &mut Scratch,
    ) -> Self {
        let is_rehearsal = matches!(mode, Mode::Rehearsal);
        let guess = match along_trail(setting, transaction, mode, scratch) {
            Ok(outcome) => return Self::along(outcome, &scratch.trail, is_rehearsal),
            Err(guess) => guess,
        };
        let supplied = scratch.trail.guessed();
        let Guess::Plain(outcome, _) = &guess else { return Self::without_result(transaction, guess) };
        let (mut uses, mut versions, gas_spent) = (Vec::new(), Vec::new(), outcome.gas_spent);
        // Versions are published in this order, and whoever sees a new account must find its code.
        let touches = |are_code| {
            outcome.access.touches.iter().filter(move |touch| matches!(touch.key, Key::Code(_)) == are_code)
        };
        for touch in touches(true).chain(touches(false)) {
            let (mark, is_storage) =
                (Mark::new(touch.chain, &touch.key), matches!(touch.key, Key::Storage(..)));
            uses.push(Use { hash: mark.hash(), is_storage, writes: touch.after.is_some() });
            versions.extend(touch.after.clone().map(|value| Version::new(mark, value)));
        }
        Self {
            guess: if is_rehearsal { Guess::None } else { guess },
            supplied,
            uses,
            versions,
            gas_spent,
            ..Self::default()
        }
    }

    fn along(outcome: Outcome, trail: &Trail, is_rehearsal: bool) -> Self {
        let read = |(seen, found): (&Seen, &Found)| Use {
            hash: seen.mark.hash(),
            is_storage: found.kind == Kind::Storage,
            writes: false,
        };
        let mut uses = Vec::from_iter(trail.reads.iter().zip(&trail.found).map(read));
        trail.writes.iter().for_each(|(read, _)| uses[*read].writes = true);
        let ran = Self { uses, gas_spent: outcome.gas_spent, ..Self::default() };
        if is_rehearsal {
            let rehearsed =
                Trail { reads: trail.reads.clone(), found: trail.found.clone(), ..Trail::default() };
            return Self { rehearsed, ..ran };
        }
        let version = |(read, value): &(usize, Value)| Version::new(trail.reads[*read].mark, value.clone());
        let versions = trail.writes.iter().map(version).collect();
        Self { guess: Guess::Trailed(Box::new(outcome), trail.clone()), versions, ..ran }
    }

    pub fn stores(&self) -> impl Iterator<Item = &Use> {
        self.uses.iter().filter(|used| used.writes && used.is_storage)
    }

    /// Whether this stored where `first` stored nothing, or to a key that `first` never read.
    pub fn surprises(&self, first: &Self) -> bool {
        let has_stored = first.stores().next().is_some();
        self.stores().any(|store| !has_stored || first.uses.iter().all(|used| used.hash != store.hash))
    }
}
