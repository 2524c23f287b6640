//! Guessing for contracts whose transactions are chained only by counters and sums, as a sale's are.
//!
//! A rehearsal on the state from before the call shows by how much a transaction moves each value. If it would move them
//! as much from any start, the sums of earlier steps give the state that each will meet. So the second runs all go side by
//! side, even where keys come from a counter. The committer checks every value read.

use crate::{
    found::Found,
    mark::Mark,
    parallel::{
        drafting::NoStart,
        guess::{Guess, Scratch, Setting},
        trailing::Mode,
    },
    program::Field,
};
use alloy_primitives::U256;
use flotilla_protocol::{Account, Key, KeyStart, StateReader, Transaction, Value};
use foldhash::HashMap;
use std::{ops::Range, sync::Arc};

/// A result from the machine, and the keys for which it saw values that were foretold.
pub type Foretold<'a> = (Guess<'a>, Vec<Mark>);

/// What is added to a slot's word, or to an account's balance and nonce. It wraps, so it may be negative.
#[derive(Clone, Copy, Default, PartialEq)]
struct Step {
    word: U256,
    nonce: u64,
}

/// Those of some transactions, in order.
#[derive(Clone, Default)]
pub struct Steps {
    /// Each with the hash of its key's mark.
    all: Vec<(u64, Step)>,
    rehearsals: Vec<Rehearsal>,
}

#[derive(Clone)]
pub struct Rehearsal {
    steps: Range<usize>,
    /// The hash of the mark of its sender's nonce, and how many of that sender's transactions must go first.
    sender: (u64, u64),
    is_keyed: bool,
}

/// One thread's sums of the steps so far in a call.
#[derive(Default)]
pub struct Sums {
    by_key: HashMap<u64, Step>,
    /// How many chunks they cover.
    pub chunks: usize,
}

/// A transaction that has no steps has its guess instead.
type Rehearsed<'a> = Result<Rehearsal, Guess<'a>>;

impl Steps {
    /// Rehearses those of a chunk's transactions that are to be forecast, and gives each with its place in the chunk.
    pub fn rehearse<'a, S: StateReader>(
        setting: &Setting<'a, S>,
        chunk: &[Arc<Transaction>],
        is_hurried: impl Fn() -> bool,
        scratch: &mut Scratch,
    ) -> (Self, Vec<(usize, Rehearsed<'a>)>) {
        let (mut steps, mut rehearsed) = (Self::default(), Vec::new());
        for (at, transaction) in chunk.iter().enumerate() {
            if !matches!(setting.exempt(transaction), Some(NoStart::Forecast)) {
                continue;
            }
            rehearsed.push(if is_hurried() {
                (at, Err(Guess::Skipped(None)))
            } else {
                (at, steps.add(setting, transaction, scratch))
            });
        }
        (steps, rehearsed)
    }

    #[expect(clippy::result_large_err, reason = "a guess is no error, and is moved to its place at once")]
    fn add<'a, S: StateReader>(
        &mut self,
        setting: &Setting<'a, S>,
        transaction: &Transaction,
        scratch: &mut Scratch,
    ) -> Rehearsed<'a> {
        let first = self.all.len();
        match setting.along_trail((transaction, None), Mode::Rehearsal, scratch) {
            Ok(_) => {
                let trail = &scratch.trail;
                for (read, after) in &trail.writes {
                    self.push(trail.marks[*read], &trail.found[*read], after);
                }
            }
            Err(Guess::Plain(outcome, _)) => {
                for touch in outcome.access.touches.iter().filter(|touch| !matches!(touch.key, Key::Code(_)))
                {
                    let (mark, before) = (
                        Mark::new(touch.chain, &touch.key),
                        Found::new(touch.chain, &touch.key, &touch.before),
                    );
                    touch.after.iter().for_each(|after| self.push(mark, &before, after));
                }
            }
            Err(guess) => return Err(guess),
        }
        let sender = transaction.sender();
        let earlier =
            transaction.nonce().wrapping_sub(sender.next_nonce(KeyStart::Zero, setting.state).unwrap_or(0));
        let leaf = Mark::new(sender.home, &sender.nonce_leaf()).hash();
        let rehearsal =
            Rehearsal { steps: first..self.all.len(), sender: (leaf, earlier), is_keyed: sender.is_keyed() };
        Ok(self.rehearsals.push_mut(rehearsal).clone())
    }

    fn push(&mut self, mark: Mark, before: &Found, after: &Value) {
        let after = Found::new(before.chain, &before.key(), after);
        let moved = |field| after.field(field).wrapping_sub(before.field(field));
        self.all
            .push((mark.hash(), Step { word: moved(Field::Word), nonce: moved(Field::Nonce).wrapping_to() }));
    }
}

impl Sums {
    pub fn clear(&mut self) {
        self.by_key.clear();
        self.chunks = 0;
    }

    pub fn add_chunk(&mut self, steps: &Steps) {
        steps.rehearsals.iter().for_each(|rehearsal| self.add(steps, rehearsal));
        self.chunks += 1;
    }

    /// Runs the next transaction on what the sums foretell, and adds the steps of its rehearsal.
    pub fn guess<'a, S: StateReader>(
        &mut self,
        setting: &Setting<'a, S>,
        (transaction, steps, own): (&Transaction, &Steps, Rehearsal),
        scratch: &mut Scratch,
    ) -> Guess<'a> {
        let ran = setting.along_trail((transaction, None), Mode::Forecast(self), scratch);
        self.add(steps, &own);
        match ran {
            Ok(outcome) => Guess::Trailed(Box::new(outcome), scratch.take_trail(), None),
            Err(plain @ Guess::Plain(..)) => Guess::Supplied(Box::new((plain, scratch.trail.guessed()))),
            // A wrong forecast is no reason to make a transaction wait.
            Err(_) => Guess::Skipped(None),
        }
    }

    /// What a key will hold, unless that is what it held before the call.
    #[inline]
    pub fn foretell(
        &self,
        (mark, key): (Mark, &Key),
        before: impl FnOnce() -> Option<Value>,
    ) -> Option<Value> {
        let sum = self.by_key.get(&mark.hash()).filter(|sum| **sum != Step::default())?;
        match key {
            Key::Storage(..) => Some(Value::word(before()?.as_word().wrapping_add(sum.word))),
            Key::Account(_) => {
                let account = before()?.as_account();
                let (nonce, balance) =
                    (account.nonce.wrapping_add(sum.nonce), account.balance.wrapping_add(sum.word));
                Some(Value::account(Account { nonce, balance, ..account }))
            }
            Key::Code(_) => None,
        }
    }

    /// A transaction takes no steps if an earlier one of its sender's has to wait.
    fn add(
        &mut self,
        steps: &Steps,
        Rehearsal { steps: own, sender: (sender, earlier), is_keyed }: &Rehearsal,
    ) {
        let used = |sum: &Step| if *is_keyed { sum.word.wrapping_to() } else { sum.nonce };
        if self.by_key.get(sender).map_or(0, used) != *earlier {
            return;
        }
        for (hash, step) in &steps.all[own.clone()] {
            let sum = self.by_key.entry(*hash).or_default();
            *sum = Step { word: sum.word.wrapping_add(step.word), nonce: sum.nonce.wrapping_add(step.nonce) };
        }
    }
}
