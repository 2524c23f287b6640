//! Parallel execution with one committer at a time.
//!
//! Workers take chunks of the offer and [draft](drafting) or [guess](guess) each result. The [committer](commit) puts
//! those right in order, and the workers then build the receipts. Between commits, the library takes in what the
//! [learner] has traced.
//!
//! A call either has the engine to itself and recruits helpers, or keeps to one thread and runs ahead of its turn.

mod aside;
mod call;
mod commit;
mod contention;
mod crew;
mod drafting;
mod ending;
mod forecast;
mod guess;
mod helpers;
mod learner;
mod lessons;
mod lookahead;
mod postponed;
mod recent;
mod roughness;
mod shadow;
mod shared;
mod shares;
mod trailing;

pub use shared::Shared;
pub use shares::{Contract, target};

use crate::{
    Committed, LeftOut, Limits, LongRuns, Outcome, Turn, cells::Cells, library::Library, plain::Plain,
    roll::Roll,
};
use alloy_primitives::TxHash;
use call::{Call, Chunk, Ran, Write};
use commit::Notes;
use flotilla_machine::Machine;
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::{Batch, Included, StateReader, Transaction};
use guess::Scratch;
use lookahead::Line;
use parking_lot::{Mutex, MutexGuard};
use roughness::Going;
use shared::{Advice, Serial};
use std::{
    sync::{
        Arc,
        atomic::Ordering::{Acquire, Release},
    },
    time::Duration,
};

/// How many keys of its own a transaction tends to bring to a call.
const USUAL_KEYS: usize = 6;
/// A call that runs ahead may guess for this many times its limit, in CPU time.
const AHEAD_TIME: u32 = 3;

/// One calling thread's share of an engine.
pub struct Parallel {
    pub shared: Arc<Shared>,
    /// The calling thread's, and then each helper's.
    scratch: Vec<Arc<Mutex<Scratch>>>,
    /// For runs outside any call.
    pub machine: Machine,
    pub long: LongWork,
    /// See [`crate::Engine::allow`].
    pub allowed: LongRuns,
    /// See [`crate::Engine::prefer`].
    pub preferred: foldhash::HashSet<TxHash>,
}

/// What was aside when this thread last committed. See [`crate::Engine`] for each.
#[derive(Default)]
pub struct LongWork {
    pub runs: LongRuns,
    pub reserving: Option<TxHash>,
    pub needs_slot: bool,
}

impl Parallel {
    pub fn new(shared: Arc<Shared>) -> Self {
        let calls = shared.memory.lock().library().calls.emptied();
        let scratch = [Arc::new(Scratch::new(&calls).into())]
            .into_iter()
            .chain(shared.helpers.iter().cloned())
            .collect();
        Self {
            shared,
            scratch,
            machine: calls.machine(),
            long: LongWork::default(),
            allowed: LongRuns::default(),
            preferred: Default::default(),
        }
    }

    pub fn wait_for_background(&self) {
        let mut serial = self.shared.serial.lock();
        serial.aside.wait();
        serial.collect(&mut self.shared.memory.lock(), true);
    }

    pub fn execute<S: StateReader + Sync>(
        &mut self,
        plain: Plain,
        (state, whole): (&S, &impl StateReader),
        transactions: &[Arc<Transaction>],
        limits: Limits,
        write: Option<Write>,
    ) -> Outcome {
        let (shared, roll) = (&*self.shared, Roll::new(limits, plain.clock));
        let (mut serial, mut memory) = (shared.serial.lock(), shared.memory.lock());
        let aside = serial.start_call(&mut memory, (plain, whole), limits, transactions.len());
        serial.aside.reservation.preferred = std::mem::take(&mut self.preferred);
        memory.guide.publish(plain.env, state);
        let (advice, lines) = (memory.advice(shared.options), std::mem::take(&mut memory.lines));
        drop(memory);
        let advice = advice.allowing(std::mem::take(&mut self.allowed));

        let setting = advice.setting((plain, state), (limits, roll.deadlines.clone()), aside);
        self.scratch.iter().for_each(|scratch| scratch.lock().sums.clear());
        let (chunks, cells) =
            (Chunk::split(transactions, &advice.slow), Cells::with_capacity(USUAL_KEYS * transactions.len()));
        let call = Call::new(&setting, (&shared.pool, &self.scratch), (transactions, &chunks), &lines);
        let ran = call.run(
            serial,
            (cells, roll),
            |serial, _, roll, notes| self.long = end_commit(shared, serial, &advice.library, (roll, notes)),
            write,
        );
        let others = Chunk::join(chunks, &self.scratch);
        let mut outcome = self.conclude(state, (transactions, advice), (ran, others), false);
        outcome.wanted.extend(lines.into_iter().flat_map(Line::into_keys));
        outcome
    }

    pub fn execute_in_turn<S: StateReader + Sync>(
        &mut self,
        (plain, state): (Plain, &S),
        transactions: &[Arc<Transaction>],
        turn: &mut impl Turn,
    ) -> Option<Outcome> {
        let limits = turn.begin()?;
        let mut write = |cells: &Cells, roll: &Roll| {
            let writes =
                Vec::from_iter(cells.net_writes().map(|(mark, key, value)| (mark.chain(), key, value)));
            turn.write(Committed::new(writes, roll));
        };
        let outcome = self.execute(plain, (state, state), transactions, limits, Some(&mut write));
        turn.end();
        Some(outcome)
    }

    pub fn execute_ahead<S: StateReader + Sync>(
        &mut self,
        (plain, state): (Plain, &S),
        transactions: &[Arc<Transaction>],
        expected: Limits,
        turn: &mut impl Turn,
    ) -> Option<Outcome> {
        let (shared, scratch) = (&*self.shared, &self.scratch[..1]);
        let since = shared.flushed.load(Acquire);
        let mut memory = shared.memory.lock();
        memory.guide.publish(plain.env, state);
        let advice =
            memory.advice_ahead(shared.options, plain.env).allowing(std::mem::take(&mut self.allowed));
        drop(memory);

        let chunks = Chunk::split(transactions, &advice.slow);
        scratch[0].lock().sums.clear();
        // A thread that has only lost its core must not leave its work to the committer.
        let until = plain.clock.worked().saturating_add(expected.time.saturating_mul(AHEAD_TIME));
        for (time, until) in [(Duration::MAX, until), (Duration::ZERO, Duration::MAX)] {
            let deadlines = Roll::new(Limits { time, ..expected }, plain.clock).deadlines;
            let setting = advice.setting((plain, state), (expected, deadlines), Default::default());
            Call::new(&setting, (&shared.pool, scratch), (transactions, &chunks), &[]).guess_until(until);
        }
        let mut cells = Cells::with_capacity(USUAL_KEYS * transactions.len());
        let mut writes = Vec::with_capacity(USUAL_KEYS * transactions.len());

        let limits = turn.begin()?;
        let (mut serial, roll) = (shared.serial.lock(), Roll::new(limits, plain.clock));
        let aside = serial.start_call(&mut shared.memory.lock(), (plain, state), limits, transactions.len());
        serial.aside.reservation.preferred = std::mem::take(&mut self.preferred);
        let last = shared.turns.load(Acquire);
        if last > since && !is_planted(Bug::SkippedRefresh) {
            let may_be_stale = |mark| serial.recent.may_have(mark, (since, last));
            chunks.iter().for_each(|chunk| chunk.refresh(&mut cells, state, may_be_stale));
        }
        let setting = advice.setting((plain, state), (limits, roll.deadlines.clone()), aside);
        let call = Call::new(&setting, (&shared.pool, scratch), (transactions, &chunks), &[]);
        let ran = call.run(
            serial,
            (cells, roll),
            |mut serial, cells, roll, notes| {
                for (mark, key, value) in cells.net_writes() {
                    serial.recent.note(mark, last + 1);
                    writes.push((mark.chain(), key, value));
                }
                self.long = end_commit(shared, serial, &advice.library, (roll, notes));
                turn.write(Committed::new(writes, roll));
                shared.turns.store(last + 1, Release);
                turn.end();
                if turn.flush() {
                    shared.flushed.fetch_max(last + 1, Release);
                }
            },
            None,
        );
        let others = Chunk::join(chunks, scratch);
        Some(self.conclude(state, (transactions, advice), (ran, others), true))
    }

    /// Makes the outcome, and remembers what the call has taught.
    fn conclude(
        &self,
        state: &impl StateReader,
        (offer, advice): (&[Arc<Transaction>], Advice),
        (Ran { changes, roll, mut notes }, others): (Ran, Vec<Included>),
        has_run_ahead: bool,
    ) -> Outcome {
        drop(advice);
        let scratch = &self.scratch[..if has_run_ahead { 1 } else { self.scratch.len() }];
        let entries =
            scratch.iter().flat_map(|scratch| std::mem::take(&mut scratch.lock().entries)).collect();
        if !has_run_ahead {
            Arc::make_mut(&mut self.shared.memory.lock().setbacks).next_call(&notes.postponed);
        }
        let transactions = std::mem::take(&mut notes.postponed).merge(others, &roll.left_out);
        let batch = Batch { transactions, changes, ..Batch::default() };
        let wanted = self.shared.read_ahead.lock().after_call(state, &batch, (&roll.left_out, &entries));
        let mut memory = self.shared.memory.lock();
        memory.guide.note_misses(offer, &roll.left_out, &entries);
        memory.lines = std::mem::take(&mut notes.lines);
        memory.end_call(notes, &batch.transactions, has_run_ahead);
        Outcome { wanted, ..roll.into_outcome(batch) }
    }
}

/// `library` is the edition that the call used.
fn end_commit(
    shared: &Shared,
    mut serial: MutexGuard<Serial>,
    library: &Library,
    (roll, notes): (&Roll, &mut Notes),
) -> LongWork {
    let (Serial { lessons, aside, stats, .. }, mut memory) = (&mut *serial, shared.memory.lock());
    stats.postponed += notes.postponed.included.len() as u64;
    if library.edition == memory.library().edition {
        stats.recompiled += lessons.cover(memory.library(), notes.contended.drain()) as u64;
    }
    let going = Going {
        included: roll.included,
        drafted: stats.redone - memory.stats.redone,
        gas: roll.gas_used,
        rerun_gas: notes.rerun_gas,
        postponed: notes.postponed.included.len() as u64,
        is_aside: aside.is_busy(),
        has_throttled: roll.left_out.iter().any(|(_, why)| matches!(why, LeftOut::Throttled { .. })),
    };
    memory.roughness.note(going);
    memory.stats = *stats;
    LongWork {
        runs: aside.long_runs().collect(),
        reserving: aside.reservation.holder(),
        needs_slot: aside.needs_slot(),
    }
}
