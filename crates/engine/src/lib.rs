//! Batch execution whose results equal plain serial execution. Nothing here does I/O.
//!
//! One call to an [`Engine`] executes a list of transactions on a state that does not change meanwhile, and
//! gives one frame's [`Batch`](flotilla_protocol::Batch) and a reason for each transaction left out.
//!
//! The parallel engine mostly does not interpret bytecode. It traces each path through a contract once, into a
//! small guarded program that serves every later transaction on that path. Workers run programs on slightly
//! stale state, and one committer redoes only the operations that depend on contended values.
//!
//! Several threads can each have a [`Fork`] of one engine, and draft whole calls while earlier ones commit.

mod calls;
mod cells;
mod clock;
mod draft;
mod facts;
mod found;
mod hop;
mod hopeful;
mod library;
mod load;
mod mark;
mod options;
mod outcome;
mod parallel;
mod plain;
mod program;
mod read_ahead;
mod roll;
mod routine;
mod scout;
mod serial;
mod trace;
mod turn;
mod walk;

#[cfg(test)]
extern crate self as flotilla_engine;
#[cfg(test)]
mod guard_tests;

pub use clock::{Clock, Pulse};
pub use load::Load;
pub use options::{Forecasts, Options, Stats};
pub use outcome::{LeftOut, Limits, Order, Outcome};
pub use scout::Scout;
pub use turn::{Committed, Turn, Writes};

use alloy_primitives::{TxHash, map::B256Map};
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Chain, Key, Params, SlotEnv, StateReader, Transaction, prefetch};
use parallel::{Parallel, Shared, target};
use plain::{Plain, Stopped};
use std::{io, sync::Arc, time::Duration};

/// The CPU time that transactions have taken, in all their runs.
pub type LongRuns = B256Map<Duration>;

pub struct Engine {
    params: Params,
    kind: Kind,
    clock: Clock,
    pulse: Pulse,
    /// Those of a serial engine's last call.
    long_runs: LongRuns,
}

/// Makes further engines that share a parallel one's programs, helpers and long transactions.
#[derive(Clone)]
pub struct Fork {
    params: Params,
    shared: Arc<Shared>,
    clock: Clock,
    pulse: Pulse,
}

impl Fork {
    /// Gives the engine that is `kept` if that is such a one, and otherwise keeps a new one.
    pub fn engine(self, kept: &mut Option<Engine>) -> &mut Engine {
        let Self { params, shared, clock, pulse } = self;
        kept.take_if(|kept| kept.shared().is_none_or(|other| !Arc::ptr_eq(other, &shared)));
        kept.get_or_insert_with(|| {
            Engine::new(params, Kind::Parallel(Parallel::new(shared).into()))
                .with_clock(clock)
                .with_pulse(pulse)
        })
    }
}

enum Kind {
    Serial(Box<Machine>, Option<LeftOut>),
    Parallel(Box<Parallel>),
}

impl Engine {
    /// Runs every transaction in the machine, one after another, on the calling thread.
    pub fn serial(params: Params) -> Self {
        Self::new(params, Kind::Serial(Box::default(), None))
    }

    /// A serial engine that includes only what has the same result in any slot. A transaction that reads its slot's number,
    /// time or randomness, or that outlasts a call's time limit, is left out with `verdict`.
    pub fn for_stale_slots(params: Params, verdict: LeftOut) -> Self {
        Self::new(params, Kind::Serial(Box::default(), Some(verdict)))
    }

    /// Fails if its threads cannot start.
    pub fn parallel(params: Params, options: Options) -> io::Result<Self> {
        Ok(Self::new(params, Kind::Parallel(Parallel::new(Shared::start(options)?.into()).into())))
    }

    fn new(params: Params, kind: Kind) -> Self {
        Self {
            params,
            kind,
            clock: Clock::default(),
            pulse: Pulse::default(),
            long_runs: LongRuns::default(),
        }
    }

    /// Replaces the wall clock, before the first call.
    pub fn with_clock(self, clock: Clock) -> Self {
        Self { clock, ..self }
    }

    /// Replaces its own pulse with one that the caller watches.
    pub fn with_pulse(self, pulse: Pulse) -> Self {
        Self { pulse, ..self }
    }

    /// `None` for a serial engine.
    pub fn fork(&self) -> Option<Fork> {
        let Self { params, clock, pulse, .. } = self;
        let shared = self.shared()?.clone();
        Some(Fork { params: params.clone(), shared, clock: clock.clone(), pulse: pulse.clone() })
    }

    fn shared(&self) -> Option<&Arc<Shared>> {
        if let Kind::Parallel(parallel) = &self.kind { Some(&parallel.shared) } else { None }
    }

    /// Executes as many of `transactions` as it can, in order. Each sender's must be in nonce order.
    ///
    /// It blocks. It relies on nothing from earlier states, so the next call may have any state and any slot.
    pub fn execute(
        &mut self,
        state: &(impl StateReader + Sync),
        slot: &SlotEnv,
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        self.execute_in(&Env::new(&self.params, slot), state, transactions, limits)
    }

    /// The same in any block environment, such as one from Ethereum's tests.
    pub fn execute_in(
        &mut self,
        env: &Env,
        state: &(impl StateReader + Sync),
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        self.call(env, (state, state), transactions, limits)
    }

    /// [`Self::execute`] on a `state` that withholds some keys of `whole`. Long runs, which earlier calls may have started, go on
    /// reading `whole`. Their results count only in a call whose `state` has all that they read.
    pub fn execute_on_part(
        &mut self,
        (state, whole): (&(impl StateReader + Sync), &impl StateReader),
        slot: &SlotEnv,
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        self.call(&Env::new(&self.params, slot), (state, whole), transactions, limits)
    }

    /// Like [`Self::execute`] on the calling thread alone, but it drafts while earlier such calls to forks of this engine go on.
    /// The results are those of executing at its `turn`, and there are none if that never comes. `expected` are limits like the turn's.
    ///
    /// Until then, only those calls' turns may change a value in `state`, and what they write must stay in memory. Other keys
    /// may come and go.
    ///
    /// # Panics
    ///
    /// If the engine is serial.
    pub fn execute_ahead(
        &mut self,
        state: &(impl StateReader + Sync),
        slot: &SlotEnv,
        transactions: &[Arc<Transaction>],
        (expected, turn): (Limits, &mut impl Turn),
    ) -> Option<Outcome> {
        let Kind::Parallel(parallel) = &mut self.kind else { panic!("a serial engine takes no turns") };
        let plain = Plain { env: &Env::new(&self.params, slot), clock: &self.clock, pulse: &self.pulse };
        parallel.execute_ahead((plain, state), transactions, expected, turn)
    }

    /// The same for a call that drafts only once its turn has begun, and has helpers. No other may be drafting meanwhile.
    pub fn execute_in_turn(
        &mut self,
        state: &(impl StateReader + Sync),
        slot: &SlotEnv,
        transactions: &[Arc<Transaction>],
        turn: &mut impl Turn,
    ) -> Option<Outcome> {
        let Kind::Parallel(parallel) = &mut self.kind else { panic!("a serial engine takes no turns") };
        let plain = Plain { env: &Env::new(&self.params, slot), clock: &self.clock, pulse: &self.pulse };
        parallel.execute_in_turn((plain, state), transactions, turn)
    }

    fn call(
        &mut self,
        env: &Env,
        (state, whole): (&(impl StateReader + Sync), &impl StateReader),
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        let plain = Plain { env, clock: &self.clock, pulse: &self.pulse };
        match &mut self.kind {
            Kind::Serial(machine, stale) => serial::execute(
                machine,
                stale.as_ref(),
                plain,
                state,
                transactions,
                limits,
                &mut self.long_runs,
            ),
            Kind::Parallel(parallel) => parallel.execute(plain, (state, whole), transactions, limits, None),
        }
    }

    /// Gives a function that runs a transaction on the calling thread, only for the keys that it misses, in ascending order.
    /// A run is cut short after `time`. Once that has passed since the first began, the function gives `None`.
    pub fn missing_keys(
        &mut self,
        state: &impl StateReader,
        slot: &SlotEnv,
        time: Duration,
    ) -> impl FnMut(&Transaction) -> Option<Vec<(Chain, Key)>> {
        let Self { params, kind, clock, pulse, .. } = self;
        let machine = match kind {
            Kind::Serial(machine, _) => machine,
            Kind::Parallel(parallel) => &mut parallel.machine,
        };
        let mut begun = None;
        move |transaction| {
            let (env, deadline) = begun.get_or_insert_with(|| (Env::new(params, slot), clock.now() + time));
            let run = || match (Plain { env, clock, pulse }).execute_within(machine, state, transaction, time)
            {
                Err(Stopped::LeftOut(LeftOut::Missing(keys))) => keys,
                _ => Vec::new(),
            };
            (!clock.has_reached(*deadline)).then(run)
        }
    }

    /// A serial engine's scout knows no programs.
    pub fn scout(&self) -> Scout {
        match &self.kind {
            Kind::Serial(..) => scout::Guide::default().scout(),
            Kind::Parallel(parallel) => parallel.shared.memory.lock().guide.scout(),
        }
    }

    /// Runs `work` on the calling thread, and on up to so many `helpers` if they are free before that run ends. So the runs
    /// must share one list of jobs. It returns once all have ended.
    pub fn share_out(&self, helpers: usize, work: &(dyn Fn() + Sync)) {
        let Some(shared) = self.shared() else { return work() };
        shared.pool.scope(&|_| work(), |recruit| {
            (0..helpers.min(shared.helpers.len())).for_each(|_| recruit());
            work();
        });
    }

    /// Waits for the traces and long transactions that earlier calls started. Only timing depends on it.
    pub fn wait_for_background(&mut self) {
        if let Kind::Parallel(parallel) = &mut self.kind {
            parallel.wait_for_background();
        }
    }

    /// About what share of recent transactions whole programs did not serve, or one while anything holds the committer up.
    /// Calls gain from running ahead only while this is small.
    pub fn roughness(&self) -> f64 {
        self.shared().map_or(1.0, |shared| shared.memory.lock().roughness.share())
    }

    /// Whether the last call had more use for helpers than to draft: for forecasts, postponed reruns, or heavy or long transactions.
    pub fn needs_helpers(&self) -> bool {
        self.shared().is_none_or(|shared| shared.memory.lock().needs_helpers())
    }

    /// The long transaction that has its keys reserved. It loses them, and so its run, unless it is soon offered again.
    pub fn reserving(&self) -> Option<TxHash> {
        match &self.kind {
            Kind::Serial(..) => None,
            Kind::Parallel(parallel) => parallel.long.reserving,
        }
    }

    /// Of every long transaction that the last call included or has yet to finish, and perhaps of others.
    pub fn long_runs(&self) -> LongRuns {
        match &self.kind {
            Kind::Serial(..) => self.long_runs.clone(),
            Kind::Parallel(parallel) => parallel.long.runs.clone(),
        }
    }

    /// Whether a long transaction is running again because it read its slot's number, time or randomness, and that slot ended.
    pub fn needs_slot(&self) -> bool {
        matches!(&self.kind, Kind::Parallel(parallel) if parallel.long.needs_slot)
    }

    /// In this engine's next call, these transactions go aside only once a run has taken so long. That suits those that are
    /// known to be heavy in strict order, where all else waits for them anyway. The call does not time a run that stays.
    pub fn allow(&mut self, times: LongRuns) {
        if let Kind::Parallel(parallel) = &mut self.kind {
            parallel.allowed = times;
        }
    }

    /// In the next call these need not wait for the keys that a long transaction has [reserved](Self::reserving), though
    /// that may cost it its run.
    pub fn prefer(&mut self, transactions: Vec<TxHash>) {
        if let Kind::Parallel(parallel) = &mut self.kind {
            parallel.preferred = transactions.into_iter().collect();
        }
    }

    /// For a while, has this transaction's target report missing keys only from the true state. That suits a contract whose calls
    /// steer each other's keys, since a guess on stale state would report keys that are not needed.
    pub fn stop_guessing(&mut self, transaction: &Transaction) {
        if let Some(shared) = self.shared() {
            shared.memory.lock().steered.insert(target(transaction));
        }
    }

    /// All zeros for a serial engine.
    pub fn stats(&self) -> Stats {
        self.shared().map_or_else(Stats::default, |shared| shared.memory.lock().stats)
    }
}
