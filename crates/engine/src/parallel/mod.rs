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
mod guess;
mod learner;
mod lookahead;
mod schedule;
mod shadow;
mod shares;

use crate::{
    LeftOut, Limits, Options, Order, Outcome, Scheduling, Stats,
    cells::Cells,
    library::{self, Fork, Library},
    plain::Plain,
    roll::Roll,
    scout::Guide,
};
use alloy_primitives::{Address, TxHash};
use aside::Aside;
use call::{Call, Chunk};
use commit::{Buffers, Committer, Notes};
use contention::Contention;
use crew::Crew;
use flotilla_machine::Machine;
use flotilla_protocol::{Batch, ChainSet, Rules, StateReader, Transaction};
use guess::{Lacking, Scratch, Setting};
use learner::{Failure, Learned, Learner, Lesson, Programs};
use parking_lot::Mutex;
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
/// Freeing fewer results than this takes less time than waking a thread for it.
const LEAST_GARBAGE: usize = 32;
const MAX_LESSONS: usize = 64;

pub struct Parallel {
    options: Options,
    pool: ThreadPool,
    /// One for the calling thread, and one for each helper.
    scratch: Vec<Mutex<Scratch>>,
    pub library: Library,
    /// What the library's programs take to be constant.
    constants: Option<Constants>,
    /// For whole programs, and for those of single calls, which must not wait behind them.
    learners: [Crew<Lesson, Learned>; 2],
    pub guide: Guide,
    aside: Aside,
    shares: Shares,
    futile: Marked,
    long: Marked,
    contention: Contention,
    choice: Choice,
    habits: Habits,
    pub stats: Stats,
}

type Constants = (Rules, ChainSet, Address, [u64; 3]);

impl Parallel {
    pub fn start(options: Options) -> io::Result<Self> {
        let helpers = options.threads.get() - 1;
        let pool =
            ThreadPoolBuilder::new().num_threads(helpers.max(1)).thread_name(|at| format!("engine-{at}"));
        let learner = || Crew::start("engine-learner", 1, MAX_LESSONS, Learner::learn);
        Ok(Self {
            options,
            pool: pool.build().map_err(io::Error::other)?,
            scratch: (0..options.threads.get()).map(|_| Mutex::default()).collect(),
            library: Library::default(),
            constants: None,
            learners: [learner()?, learner()?],
            guide: Guide::default(),
            aside: Aside::start(options.threads.get())?,
            shares: Shares::default(),
            futile: Marked::default(),
            long: Marked::default(),
            contention: Contention::default(),
            choice: Choice::default(),
            habits: Habits::default(),
            stats: Stats::default(),
        })
    }

    pub fn wait_for_background(&mut self) {
        self.aside.wait();
        self.collect(true);
    }

    /// Takes in what the learner has finished. With `wait`, that is everything that it was given.
    fn collect(&mut self, wait: bool) {
        while let Some(Learned { edition, fork, result }) =
            self.learners.iter_mut().find_map(|learner| learner.collect(wait))
        {
            match result {
                Ok(Programs::Calls(growth)) if edition == self.library.edition => {
                    self.stats.fragments += growth.fragments as u64;
                    self.stats.joins += growth.joins as u64;
                    self.stats.evicted += growth.evicted as u64;
                    self.stats.fragment_bytes += growth.bytes as u64;
                    self.library.add_fragments(fork, &growth);
                }
                Ok(Programs::Whole(whole)) if edition == self.library.edition => {
                    let (program, slice, opening, mut sketch) = *whole;
                    self.stats.programs += 1;
                    self.stats.program_bytes += library::bytes(&program, &slice) as u64;
                    if let Some(id) = self.library.add(fork, program, slice, opening) {
                        sketch.opening.clone_from(&self.library.path(id).opening);
                        self.guide.announce(fork, id, sketch);
                    }
                }
                Ok(_) => {}
                Err(failure) => {
                    self.stats.rejected_traces += u64::from(failure == Failure::Rejected);
                    self.library.give_up(fork);
                }
            }
        }
    }

    /// The calling thread's.
    pub fn machine(&mut self) -> &mut Machine {
        &mut self.scratch[0].get_mut().machine
    }

    pub fn long_runs(&self) -> crate::LongRuns {
        self.aside.long_runs().collect()
    }

    pub fn stop_guessing(&mut self, transaction: &Transaction) {
        self.contention.unguessable.targets.insert(shares::target(transaction));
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
        state: &S,
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        let (env, roll) = (plain.env, Roll::new(limits, plain.clock));
        let constants =
            Some((env.rules, env.chains, env.coinbase, [env.base_fee, env.gas_limit, env.chain_ids.base]));
        if std::mem::replace(&mut self.constants, constants) != constants {
            self.library.clear();
        }
        self.collect(false);
        self.guide.publish(env, state);
        let isolate = limits.order != Order::Strict && limits.time != Duration::MAX;
        self.shares.start_call(isolate.then_some(limits.time), transactions.len());

        let is_scheduled = self.will_schedule(transactions.len());
        let Self { options, pool, scratch, library, aside, shares, futile, long, contention, stats, .. } =
            self;
        let schedule =
            if is_scheduled { Schedule::new(transactions, &self.habits) } else { Schedule::default() };
        let started = plain.clock.beside().now();
        let setting = Setting {
            plain,
            state,
            library,
            futile,
            aside: aside.start_call(plain, state, limits, long),
            long,
            unguessed: contention.unguessable.targets.iter().collect(),
            forecast: &contention.forecast,
            uncovered: &contention.uncovered.targets,
            time: limits.time,
            deadlines: roll.deadlines.clone(),
            options: *options,
            isolate,
        };
        scratch.iter_mut().for_each(|scratch| scratch.get_mut().sums.clear());
        let (notes, buffers) = (Notes::default(), Buffers::default());
        let (chunks, cells) =
            (Chunk::split(transactions), Cells::with_capacity(USUAL_KEYS * transactions.len()));
        let committer = Committer { setting: &setting, cells, shares, aside, stats, roll, notes, buffers };
        let (changes, roll, notes) = Call::new(&setting, pool, &chunks, &schedule).run(scratch, committer);
        let batch = Batch { transactions: Chunk::join(chunks, scratch), changes, ..Batch::default() };

        let mut outcome = roll.into_outcome(batch);
        let time = plain.clock.beside().now().saturating_sub(started);
        if limits.time != Duration::MAX {
            lookahead::look_ahead(&setting, transactions, &mut outcome, scratch[0].get_mut());
        }
        let mut starts_forecasts = false;
        if is_scheduled {
            self.stats.scheduled += transactions.len() as u64;
            let (report, garbage) = schedule.finish();
            self.pool.spawn(|| drop(garbage));
            self.habits.next_call(report, &notes.in_vain);
        } else {
            starts_forecasts = self.contention.judge_guesses(notes.in_vain, &outcome.batch.transactions);
            self.contention.uncovered.next_call(notes.uncovered, &outcome.batch.transactions);
        }
        self.futile.next_call(notes.futile);
        self.long.next_call(notes.long);
        self.stats.recompiled += self.library.cover(notes.contended) as u64;
        let included = &outcome.batch.transactions;
        let awaits_programs = |(lacking, ..): &&(Lacking, _, _)| {
            lacking[0].is_some_and(|fork| !self.library.has_given_up(fork))
        };
        let is_learning = starts_forecasts
            || notes.unlearned.iter().filter(awaits_programs).count() > included.len() / LEARNING_SHARE;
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
        });
        for (lacking, index, access) in &notes.unlearned {
            for fork in lacking.iter().copied().flatten() {
                let learner = &mut self.learners[usize::from(matches!(fork, Fork::Call(_)))];
                if learner.has_room() && self.library.wants(fork, self.options.patience) {
                    learner.give(Lesson {
                        edition: self.library.edition,
                        fork,
                        env: env.clone(),
                        transaction: transactions[*index].clone(),
                        access: access.clone(),
                        merge_branches: self.options.merge_branches,
                    });
                }
            }
        }
        if notes.garbage.len() + notes.unlearned.len() >= LEAST_GARBAGE {
            self.pool.spawn(|| drop((notes.garbage, notes.unlearned)));
        }
        outcome
    }
}
