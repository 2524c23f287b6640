//! The engines, and the choice between them.

use crate::{
    chase::CHASE_TIME,
    checked::{Checked, Checker},
    faults::{self, Faults},
    pool::{Pool, Ticket},
    stage::Stage,
    steering::Steering,
};
use alloy_primitives::TxHash;
use flotilla_engine::{
    Clock, Engine, Fork, LeftOut, Limits, LongRuns, Options, Outcome, Pulse, Scout, Stats,
};
use flotilla_machine::Env;
use flotilla_protocol::{Overload, Params, SlotEnv, StateReader, Transaction};
use flotilla_view::ChainKey;
use std::{
    io,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

const REHEARSAL_TIME: Duration = Duration::from_millis(5);
/// The pool holds a sender with this verdict until the redo reaches its next slot.
const NEEDS_RECENT_SLOT: LeftOut = LeftOut::Refused(Overload::RedoStalled.retry_in(Duration::ZERO));

pub struct Executor {
    fast: Engine,
    /// Executes new transactions while the slot that is being redone is too old for them to read its time.
    pub for_stale_slots: Engine,
    /// For the redo of a record that verifiers found invalid, in case the fast engine was the cause.
    /// `None` if that engine is itself serial.
    checker: Option<Checker>,
    params: Params,
    /// How to start the engine that takes the fast one's place if that gives a wrong result. Else it is the serial one.
    spare: Option<Options>,
    faults: Arc<Faults>,
    pulse: Pulse,
    pub clock: Clock,
    steering: Steering,
    long_runs: LongRuns,
    allowed: LongRuns,
}

impl Executor {
    pub fn new(params: &Params, threads: usize, faults: Arc<Faults>) -> io::Result<Self> {
        let options = Options::new(NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN));
        let pulse = Pulse::default();
        Ok(Self {
            fast: Engine::parallel(params.clone(), options)?.with_pulse(pulse.clone()),
            for_stale_slots: Engine::for_stale_slots(params.clone(), NEEDS_RECENT_SLOT),
            checker: Some(Checker::start(params, options.threads.get(), &pulse)?),
            params: params.clone(),
            spare: Some(Options { use_programs: false, ..options }),
            faults,
            pulse,
            clock: Clock::default(),
            steering: Steering::new(Default::default()),
            long_runs: LongRuns::default(),
            allowed: LongRuns::default(),
        })
    }

    /// Has no threads of its own, and a clock that counts work, so that a simulation repeats itself.
    #[cfg(test)]
    pub fn serial(params: &Params) -> Self {
        let clock = Clock::stepping(Duration::from_micros(50));
        Self {
            for_stale_slots: Engine::for_stale_slots(params.clone(), NEEDS_RECENT_SLOT)
                .with_clock(clock.clone()),
            steering: Steering::new(clock.clone()),
            long_runs: LongRuns::default(),
            allowed: LongRuns::default(),
            fast: Engine::serial(params.clone()).with_clock(clock.clone()),
            clock,
            checker: None,
            params: params.clone(),
            spare: None,
            faults: Arc::default(),
            pulse: Pulse::default(),
        }
    }

    /// Runs long transactions aside, by a clock so coarse that each call answers one of their questions.
    #[cfg(test)]
    pub fn stepping(params: &Params) -> Self {
        Self::with_clock_step(params, Duration::from_millis(1))
    }

    /// The same, with a checker.
    #[cfg(test)]
    pub fn checking(params: &Params) -> Self {
        Self { checker: Checker::start(params, 1, &Pulse::default()).ok(), ..Self::stepping(params) }
    }

    /// The real engine, by the clock of [`Self::serial`].
    #[cfg(test)]
    pub fn counting(params: &Params) -> Self {
        Self::with_clock_step(params, Duration::from_micros(50))
    }

    /// The same, by a clock that leaves it time to spare.
    #[cfg(test)]
    pub fn unhurried(params: &Params) -> Self {
        Self::with_clock_step(params, Duration::from_micros(5))
    }

    #[cfg(test)]
    fn with_clock_step(params: &Params, step: Duration) -> Self {
        let fast = Engine::parallel(params.clone(), Options::new(NonZeroUsize::MIN)).unwrap();
        let clock = Clock::stepping(step);
        Self { fast: fast.with_clock(clock), ..Self::serial(params) }
    }

    #[cfg(test)]
    pub fn wait_for_background(&mut self) {
        self.fast.wait_for_background();
    }

    pub fn pulse(&self) -> Pulse {
        self.pulse.clone()
    }

    pub fn scout(&self) -> Scout {
        self.fast.scout()
    }

    /// For a worker. `None` if the engine is serial.
    pub fn fork(&self) -> Option<Fork> {
        self.fast.fork()
    }

    /// For a worker to check its frame with.
    pub fn plain(&self) -> Engine {
        Engine::serial(self.params.clone()).with_pulse(self.pulse.clone())
    }

    pub fn roughness(&self) -> f64 {
        self.fast.roughness()
    }

    pub fn reserving(&self) -> Option<TxHash> {
        self.fast.reserving()
    }

    /// See [`Engine::long_runs`]. These are of the last call to [`Self::execute`].
    pub fn long_runs(&self) -> LongRuns {
        self.long_runs.clone()
    }

    /// See [`Engine::allow`]. This is for the next call to [`Self::execute`].
    pub fn allow(&mut self, times: LongRuns) {
        self.allowed = times;
    }

    pub fn prefer(&mut self, transactions: Vec<TxHash>) {
        self.fast.prefer(transactions);
    }

    pub fn needs_slot(&self) -> bool {
        self.fast.needs_slot()
    }

    pub fn report(&self) {
        let Stats {
            redone, composed, speculated, postponed, aside, serial, programs, rejected_traces, ..
        } = self.fast.stats();
        let ways = [
            ("redone", redone),
            ("composed", composed),
            ("speculated", speculated),
            ("postponed", postponed),
            ("aside", aside),
            ("serial", serial),
        ];
        for (way, count) in ways {
            metrics::counter!("flotilla_builder_engine_results_total", "way" => way).absolute(count);
        }
        metrics::counter!("flotilla_builder_engine_programs_total").absolute(programs);
        metrics::counter!("flotilla_builder_engine_rejected_traces_total").absolute(rejected_traces);
    }

    /// Executes transactions that another builder has published, only so that the engine learns their paths.
    pub fn rehearse(
        &mut self,
        state: &(impl StateReader + Sync),
        env: &SlotEnv,
        transactions: &[Arc<Transaction>],
    ) {
        // A standby lacks the keys of many senders, and in strict order the first of those would hold up the rest.
        self.fast.execute(state, env, transactions, Limits { time: REHEARSAL_TIME, ..Limits::NONE });
    }

    /// See [`Engine::missing_keys`].
    pub fn missing_keys(
        &mut self,
        state: &impl StateReader,
        env: &SlotEnv,
    ) -> impl FnMut(&Transaction) -> Option<Vec<ChainKey>> {
        self.fast.missing_keys(state, env, CHASE_TIME)
    }

    /// See [`Steering::form_convoys`].
    pub fn form_convoys(
        &mut self,
        state: &impl StateReader,
        env: &SlotEnv,
        pool: &mut Pool,
        missing: &mut Vec<(Ticket, Vec<ChainKey>)>,
    ) {
        self.steering.form_convoys(&Env::new(&self.params, env), state, &mut self.fast, pool, missing);
    }

    /// With `is_checked` the order is strict, and every result is one that the plain machine has given too.
    /// See [`Engine::execute_on_part`] for the two states.
    pub fn execute(
        &mut self,
        (state, whole): (&(impl StateReader + Sync), &impl StateReader),
        env: &SlotEnv,
        transactions: &[Arc<Transaction>],
        limits: Limits,
        is_checked: bool,
    ) -> Outcome {
        faults::crash_if_called(self.faults.crash_address(), transactions);
        let started = Instant::now();
        self.long_runs.clear();
        let allowed = std::mem::take(&mut self.allowed);
        let Checked { mut outcome, found_fault } = match self.checker.as_ref().filter(|_| is_checked) {
            Some(checker) => checker.execute(state, env, transactions, limits, |state, run, limits| {
                self.fast.allow(allowed.clone());
                let proposal = self.fast.execute(state, env, run, limits);
                self.long_runs.extend(self.fast.long_runs());
                proposal
            }),
            None => {
                self.fast.allow(allowed);
                let outcome = self.fast.execute_on_part((state, whole), env, transactions, limits);
                self.long_runs = self.fast.long_runs();
                Checked { outcome, found_fault: false }
            }
        };
        if found_fault {
            self.replace_engine();
        }
        note_call(&mut outcome, (transactions.len(), &self.long_runs), started);
        outcome
    }

    /// New work is not checked, and the same path would be traced into the same program again. So all programs go.
    /// If that does not help, so does all but the plain machine.
    fn replace_engine(&mut self) {
        metrics::counter!("flotilla_builder_engine_faults_total").increment(1);
        let spare = self.spare.take().and_then(|options| Engine::parallel(self.params.clone(), options).ok());
        let remedy = if spare.is_some() { "runs no programs" } else { "executes serially" };
        tracing::error!("the engine gave a wrong result, and {remedy} until this builder restarts");
        let spare = spare.unwrap_or_else(|| Engine::serial(self.params.clone()));
        self.fast = spare.with_pulse(self.pulse.clone());
    }
}

/// Counts a call to the engine that was `offered` so many, and puts the times of its long runs in its batch.
pub fn note_call(outcome: &mut Outcome, (offered, long_runs): (usize, &LongRuns), started: Instant) {
    outcome.batch.note_long_runs(long_runs);
    Stage::Execution.record(started.elapsed());
    metrics::counter!("flotilla_builder_engine_offers_total").increment(offered as u64);
    metrics::counter!("flotilla_builder_engine_microseconds_total")
        .increment(started.elapsed().as_micros() as u64);
    metrics::counter!("flotilla_builder_transactions_total")
        .increment(outcome.batch.transactions.len() as u64);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, home, sign, sign_with_gas};
    use alloy_primitives::U256;
    use flotilla_machine::MemoryState;
    use flotilla_protocol::{Account, Key, RecordHeader, Value};

    fn funded() -> MemoryState {
        let mut state = MemoryState::default();
        let rich = Account { balance: U256::from(u128::MAX), ..Account::default() };
        state.set(home(0), Key::Account(address(0)), Value::account(rich));
        state
    }

    #[test]
    fn a_checked_frame_keeps_the_times_of_all_its_calls_to_the_engine() {
        let (params, state) = (Params::default(), funded());
        let mut executor = Executor { fast: Engine::serial(params.clone()), ..Executor::checking(&params) };
        let env = RecordHeader::genesis(&params).child(0, 0);
        // The checker splits these into three runs, and the engine times each for its gas limit.
        let offer = Vec::from_iter((0..200).map(|nonce| sign_with_gas(0, nonce, address(1), 1, 5_000_000)));
        let outcome = executor.execute((&state, &state), &env, &offer, Limits::NONE, true);
        assert_eq!([outcome.batch.transactions.len(), executor.long_runs().len()], [offer.len(); 2]);
    }

    #[test]
    fn an_engine_that_a_check_finds_wrong_is_replaced() {
        let params = Params::default();
        let mut executor = Executor::new(&params, 2, Arc::default()).unwrap();
        let state = funded();
        let (env, offer) = (RecordHeader::genesis(&params).child(0, 0), [sign(0, 0, address(1), 1)]);
        let right = Engine::serial(params.clone()).execute(&state, &env, &offer, Limits::NONE).batch;

        // The second fault is in the engine that has no programs.
        for _ in 0..2 {
            executor.fast = Engine::serial(Params { base_fee: params.base_fee - 1, ..params.clone() });
            let is_right = |is_checked| {
                executor.execute((&state, &state), &env, &offer, Limits::NONE, is_checked).batch == right
            };
            assert_eq!([false, true, false].map(is_right), [false, true, true]);
        }
    }
}
