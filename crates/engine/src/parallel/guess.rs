//! A worker's part: running a transaction on the state from before the call.

use super::{aside::LONG_GAS, shares::Futile};
use crate::{
    LeftOut,
    facts::Facts,
    library::{Fork, Library, PathId, Walk},
    plain::{self, AsIfNext},
    program::{Arena, Found, Registers},
    roll::Deadlines,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use flotilla_machine::{Env, Machine, Outcome};
use flotilla_protocol::{Chain, Executed, Key, StateReader, Transaction, Value};
use std::{
    hint::black_box,
    mem::take,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

const MAX_SPARE_TRAILS: usize = 1024;

/// One thread's tools.
#[derive(Default)]
pub struct Scratch {
    pub machine: Machine,
    pub regs: Registers,
    arena: Arena,
    /// The buffers of finished runs. Freeing them on one thread and allocating on another costs far more.
    spare: Vec<Trail>,
}

/// What a transaction would do if nothing before it in the call mattered. The committer puts it right.
#[derive(Default)]
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum Guess<'a> {
    #[default]
    None,
    Missing(Vec<(Chain, Key)>),
    /// No program covers it, and it may take too long to run within a call.
    Long(Option<Fork>),
    Program(Run<'a>),
    /// The machine's result, and where a program was lacking.
    Plain(Box<Outcome>, Option<Fork>),
}

impl Guess<'_> {
    /// Reads a little of each cache line that the committer will need. Another core wrote them, and this way
    /// they arrive together instead of one after another.
    pub fn prefetch(&self) {
        if let Self::Program(Run { trail, .. }) = self {
            let words = trail.carried.iter().step_by(2).map(|word| word.as_limbs()[0]);
            let keys = trail.found.iter().map(|found| {
                u64::from(found.place.chain.number()) + u64::from(matches!(found.value, Value::Absent))
            });
            black_box(words.chain(keys).fold(0, u64::wrapping_add));
        }
    }
}

pub struct Run<'a> {
    pub facts: Facts<'a>,
    pub path: PathId,
    pub trail: Trail,
}

#[derive(Default)]
pub struct Trail {
    pub found: Vec<Found>,
    pub carried: Vec<U256>,
}

/// All that is fixed during a call.
pub struct Setting<'a, S> {
    pub env: &'a Env,
    pub state: &'a S,
    pub library: &'a Library,
    pub futile: &'a Futile,
    pub deadlines: Deadlines,
    pub use_programs: bool,
    /// Whether others may pass a transaction that is long or throttled.
    pub isolate: bool,
}

impl<'a, S: StateReader> Setting<'a, S> {
    /// Reads what each transaction will need first. None of it is in this core's cache, and in a tight loop the
    /// reads overlap.
    pub fn prefetch(&self, transactions: &[Arc<Transaction>]) {
        let lines =
            transactions.iter().flat_map(|transaction| transaction.envelope.input().iter().step_by(64));
        black_box(lines.fold(0, |sum: u8, byte| sum ^ byte));
        let accounts = transactions.iter().flat_map(|transaction| {
            let (home, to) = target(transaction);
            [transaction.signer, to].map(|address| (home, Key::Account(address)))
        });
        self.state.prefetch(&Vec::from_iter(accounts));
    }

    /// A worker that is `hurried` leaves to the committer whatever needs the machine.
    pub fn guess(
        &self,
        transaction: &'a Transaction,
        hurried: impl Fn() -> bool,
        scratch: &mut Scratch,
    ) -> Guess<'a> {
        let fork = match self.by_program(self.state, transaction, None, scratch) {
            Ok(guess) => return guess,
            Err(fork) => fork,
        };
        if self.is_long(transaction) {
            return Guess::Long(fork);
        }
        if self.isolate && (hurried() || self.futile.contains(&target(transaction))) {
            return Guess::None;
        }
        match plain::execute(&mut scratch.machine, self.env, &AsIfNext(self.state, transaction), transaction)
        {
            Ok(outcome) => Guess::Plain(Box::new(outcome), fork),
            Err(LeftOut::Missing(keys)) => Guess::Missing(keys),
            Err(_) => Guess::None,
        }
    }

    pub fn is_long(&self, transaction: &Transaction) -> bool {
        self.isolate && transaction.envelope.gas_limit() > LONG_GAS
    }

    /// Gives a run, whose results are also in the registers, or missing keys, or else where a program is lacking.
    pub fn by_program(
        &self,
        state: &impl StateReader,
        transaction: &'a Transaction,
        hint: Option<PathId>,
        scratch: &mut Scratch,
    ) -> Result<Guess<'a>, Option<Fork>> {
        let Scratch { machine, regs, spare, .. } = scratch;
        let facts =
            self.use_programs.then(|| Facts::new(machine, self.env, transaction)).flatten().ok_or(None)?;
        let mut trail = spare.pop().unwrap_or_default();
        let found = &mut trail.found;
        match catch_unwind(AssertUnwindSafe(|| self.library.walk(&facts, hint, state, regs, found)))
            .or(Err(None))?
        {
            Walk::Arrived(path) => {
                self.library.path(path).slice.save(regs, &mut trail.carried);
                Ok(Guess::Program(Run { facts, path, trail }))
            }
            Walk::Missing(keys) => Ok(Guess::Missing(keys)),
            Walk::DeadEnd(fork) => Err(Some(fork)),
        }
    }

    /// The receipt of a transaction that the committer has included.
    pub fn executed(&self, guess: &mut Guess, scratch: &mut Scratch) -> Option<Executed> {
        match guess {
            Guess::Program(run) => {
                let path = self.library.path(run.path);
                path.slice.restore(&path.program, &run.trail.carried, &mut scratch.regs);
                if scratch.spare.len() < MAX_SPARE_TRAILS {
                    scratch.spare.push(take(&mut run.trail));
                }
                Some(path.program.effects.executed(&run.facts, &scratch.regs, &mut scratch.arena))
            }
            _ => match take(guess) {
                Guess::Plain(outcome, _) => Some(outcome.executed),
                _ => None,
            },
        }
    }
}

pub fn target(transaction: &Transaction) -> super::shares::Contract {
    (transaction.home, transaction.envelope.to().unwrap_or_default())
}
