//! Parallel execution with one committer.
//!
//! Workers take chunks of the offer and [draft](drafting) or [guess](guess) each result on the state from before
//! the call. Close behind them, the [committer](commit) puts those right in order. The workers then build the
//! receipts. Between calls, the library takes in what the [learner] has traced.

mod aside;
mod call;
mod commit;
mod contention;
mod crew;
mod drafting;
mod ending;
mod guess;
mod learner;
mod lessons;
mod lookahead;
mod postponed;
mod schedule;
mod shadow;
mod shares;
mod trailing;

pub use shares::{Contract, target};

use crate::{
    LeftOut, Limits, Options, Order, Outcome, Scheduling, Stats,
    cells::Cells,
    library::{Library, Tally},
    plain::Plain,
    read_ahead::ReadAhead,
    roll::Roll,
    scout::Guide,
};
use alloy_primitives::TxHash;
use aside::Aside;
use call::{Call, Chunk};
use commit::{Buffers, Committer, Notes};
use contention::Contention;

use flotilla_machine::Machine;
use flotilla_protocol::{Batch, StateReader, Transaction};
use guess::{Scratch, Setting};
use lessons::Lessons;
use lookahead::Line;
use parking_lot::Mutex;
use postponed::Setbacks;
use rayon::{ThreadPool, ThreadPoolBuilder};
use schedule::{Choice, Habits, Schedule, Timing};
use shares::{Marked, Shares};
use std::{io, sync::Arc, time::Duration};

/// How many keys of its own a transaction tends to bring to a call.
const USUAL_KEYS: usize = 6;
/// A schedule does about twice the work.
const LEAST_THREADS_TO_SCHEDULE: usize = 3;
/// A call says little of the next while one in this many of its transactions lacks programs that may yet come.
const LEARNING_SHARE: usize = 20;
/// The library reviews its entries after this many calls.
const REVIEW_CALLS: u64 = 8;

pub struct Parallel {
    options: Options,
    pool: ThreadPool,
    /// One for the calling thread, and one for each helper.
    scratch: Vec<Mutex<Scratch>>,
    pub library: Library,
    /// What the library's programs take to be constant.
    constants: Option<flotilla_machine::Env>,
    lessons: Lessons,
    /// By root, since the last review.
    tallies: Vec<Tally>,
    calls: u64,
    pub guide: Guide,
    aside: Aside,
    shares: Shares,
    futile: Marked,
    /// Never futile, since their guesses at least find missing keys.
    cold: Marked,
    read_ahead: ReadAhead,
    /// Those that the last call had no time for.
    lines: Vec<Line>,
    steered: Marked,
    long: Marked,
    contention: Contention,
    choice: Choice,
    habits: Habits,
    setbacks: Setbacks,
    pub stats: Stats,
}

impl Parallel {
    pub fn start(options: Options) -> io::Result<Self> {
        let helpers = options.threads.get() - 1;
        let pool = ThreadPoolBuilder::new()
            .num_threads(helpers.max(1))
            .thread_name(|at| format!("engine-{at}"))
            .start_handler(|at| flotilla_workers::cores::pin(1 + at));

        Ok(Self {
            options,
            pool: pool.build().map_err(io::Error::other)?,
            scratch: (0..options.threads.get()).map(|_| Mutex::default()).collect(),
            library: Library::new(options.library_bytes),
            constants: None,
            lessons: Lessons::start()?,
            tallies: Vec::new(),
            calls: 0,
            guide: Guide::default(),
            aside: Aside::start(options.threads.get())?,
            shares: Shares::default(),
            futile: Marked::default(),
            cold: Marked::default(),
            read_ahead: ReadAhead::default(),
            lines: Vec::new(),
            steered: Marked::default(),
            long: Marked::default(),
            contention: Contention::default(),
            choice: Choice::default(),
            habits: Habits::default(),
            setbacks: Setbacks::default(),
            stats: Stats::default(),
        })
    }

    pub fn wait_for_background(&mut self) {
        self.aside.wait();
        self.collect(true);
    }

    fn collect(&mut self, wait: bool) {
        self.lessons.collect(wait, &mut self.library, &mut self.guide, &mut self.stats);
    }

    /// The calling thread's.
    pub fn machine(&mut self) -> &mut Machine {
        &mut self.scratch[0].get_mut().machine
    }

    pub fn long_runs(&self) -> crate::LongRuns {
        self.aside.long_runs().collect()
    }

    pub fn stop_guessing(&mut self, transaction: &Transaction) {
        self.steered.insert(target(transaction));
    }

    pub fn needs_slot(&self) -> bool {
        self.aside.needs_slot()
    }

    pub fn reserving(&self) -> Option<TxHash> {
        self.aside.reservation.holder()
    }

    pub fn will_schedule(&self, offered: usize) -> bool {
        match self.options.scheduling {
            Scheduling::IfFaster => {
                self.options.threads.get() >= LEAST_THREADS_TO_SCHEDULE && self.choice.schedules(offered)
            }
            fixed => fixed == Scheduling::Always,
        }
    }

    pub fn execute<S: StateReader + Sync>(
        &mut self,
        plain: Plain,
        (state, whole): (&S, &impl StateReader),
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        let (env, roll) = (plain.env, Roll::new(limits, plain.clock));
        if !self.constants.as_ref().is_some_and(|known| known.has_constants_of(env)) {
            self.constants = Some(env.clone());
            self.guide.withdraw(self.library.clear());
            self.lessons.forget_gaps();
        }
        self.calls += 1;
        if self.calls.is_multiple_of(REVIEW_CALLS) {
            self.library.review(&mut self.tallies);
        }
        self.collect(false);
        self.tallies.resize(self.library.path_ids(), Tally::default());
        self.guide.publish(env, state);
        let isolate = limits.order != Order::Strict && limits.time != Duration::MAX;
        self.shares.start_call(isolate.then_some(limits.time), transactions.len());

        let is_scheduled = self.will_schedule(transactions.len());
        let Self {
            options,
            pool,
            scratch,
            library,
            lessons,
            tallies,
            aside,
            shares,
            futile,
            long,
            contention,
            stats,
            ..
        } = self;
        let schedule =
            if is_scheduled { Schedule::new(transactions, &self.habits) } else { Schedule::default() };
        let started = plain.clock.beside().now();
        let setting = Setting {
            plain,
            state,
            library,
            futile,
            aside: aside.start_call(plain, whole, limits, long),
            long,

            steered: &self.steered,
            setbacks: &self.setbacks,
            forecast: &contention.forecast,
            uncovered: &contention.uncovered,
            time: limits.time,
            deadlines: roll.deadlines.clone(),
            options: *options,
            is_scheduled,
            isolate,
        };
        scratch.iter_mut().for_each(|scratch| scratch.get_mut().sums.clear());
        let (notes, buffers) = (Notes::default(), Buffers::default());
        let (chunks, cells) =
            (Chunk::split(transactions), Cells::with_capacity(USUAL_KEYS * transactions.len()));
        let committer = Committer {
            setting: &setting,
            cells,
            shares,
            aside,
            lessons,
            tallies,
            stats,
            roll,
            notes,
            buffers,
            offer: transactions,
            postponed: Vec::new(),
        };
        let (changes, roll, notes) =
            Call::new(&setting, pool, &chunks, &schedule, &self.lines).run(scratch, committer);
        let others = Chunk::join(chunks, scratch);
        let (report, garbage) = schedule.finish();
        self.stats.postponed += notes.postponed.included.len() as u64;
        self.setbacks.next_call(&notes.postponed);
        let included = notes.postponed.merge(others, &roll.left_out);
        let batch = Batch { transactions: included, changes, ..Batch::default() };

        let entries = scratch.iter_mut().flat_map(|scratch| scratch.get_mut().entries.drain()).collect();
        let mut wanted = self.read_ahead.after_call(state, &batch, (&roll.left_out, &entries));
        self.guide.note_misses(transactions, &roll.left_out, &entries);
        wanted.extend(std::mem::replace(&mut self.lines, notes.lines).into_iter().flat_map(Line::into_keys));
        let outcome = Outcome { wanted, ..roll.into_outcome(batch) };
        let time = plain.clock.beside().now().saturating_sub(started);

        let (mut starts_forecasts, is_one_chain) = (false, report.is_one_chain);
        if is_scheduled {
            self.stats.scheduled += transactions.len() as u64;
            self.stats.waited += report.transactions.iter().filter(|(_, it)| it.has_waited).count() as u64;
            self.pool.spawn(|| drop(garbage));
            self.habits.next_call(report, &notes.in_vain);
        } else {
            starts_forecasts = self.contention.judge_guesses(notes.in_vain, &outcome.batch.transactions);
            self.contention.judge_programs(notes.uncovered, &outcome.batch.transactions);
        }
        self.steered.next_call([]);
        self.cold.next_call(notes.cold);
        self.futile.next_call(notes.futile);
        self.cold.iter().for_each(|target| self.futile.remove(&target));
        self.long.next_call(notes.long);
        self.stats.recompiled += self.lessons.cover(&self.library, notes.contended) as u64;
        let included = &outcome.batch.transactions;
        let is_learning = starts_forecasts || notes.awaiting_programs > included.len() / LEARNING_SHARE;
        let (gas, rerun_gas) =
            (included.iter().map(|included| included.executed.gas_used).sum(), notes.rerun_gas);
        let is_cut_short = (outcome.left_out.iter())
            .any(|(_, why)| matches!(why, LeftOut::NoRoom | LeftOut::Throttled { .. }));
        self.choice.learn(Timing {
            offered: transactions.len(),
            time,
            gas,
            rerun_gas,
            is_learning,
            is_cut_short,
            is_one_chain,
        });

        outcome
    }
}
