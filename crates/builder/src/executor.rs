//! The engines, and the choice between them.

use crate::{
    faults::{self, Faults},
    stage::Stage,
};
use flotilla_engine::{Engine, Limits, Options, Outcome, Pulse, Scout, Stats};
use flotilla_protocol::{Params, SlotEnv, StateReader, Transaction};

use std::{
    io,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

const REHEARSAL_TIME: Duration = Duration::from_millis(5);

pub struct Executor {
    fast: Engine,
    /// Rebuilds a record that verifiers found invalid, in case the fast engine was the cause.
    serial: Engine,
    faults: Arc<Faults>,
    pulse: Pulse,
}

impl Executor {
    pub fn new(params: &Params, threads: usize, faults: Arc<Faults>) -> io::Result<Self> {
        let options = Options::new(NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN));
        let pulse = Pulse::default();
        Ok(Self {
            fast: Engine::parallel(params.clone(), options)?.with_pulse(pulse.clone()),
            serial: Engine::serial(params.clone()).with_pulse(pulse.clone()),
            faults,
            pulse,
        })
    }

    /// Has no threads of its own, and a clock that counts work, so that a simulation repeats itself.
    #[cfg(test)]
    pub fn serial(params: &Params) -> Self {
        let clock = flotilla_engine::Clock::stepping(Duration::from_micros(50));
        let engine = || Engine::serial(params.clone()).with_clock(clock.clone());
        Self { fast: engine(), serial: engine(), faults: Arc::default(), pulse: Pulse::default() }
    }

    pub fn pulse(&self) -> Pulse {
        self.pulse.clone()
    }

    pub fn scout(&self) -> Scout {
        self.fast.scout()
    }

    pub fn report(&self) {
        let Stats { redone, rerun, composed, speculated, aside, serial, programs, rejected_traces, .. } =
            self.fast.stats();
        let ways = [
            ("redone", redone),
            ("rerun", rerun),
            ("composed", composed),
            ("speculated", speculated),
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

    pub fn execute(
        &mut self,
        state: &(impl StateReader + Sync),
        env: &SlotEnv,
        transactions: &[Arc<Transaction>],
        limits: Limits,
        serial: bool,
    ) -> Outcome {
        faults::crash_if_called(self.faults.crash_address(), transactions);
        metrics::counter!("flotilla_builder_engine_offers_total").increment(transactions.len() as u64);
        let started = Instant::now();
        let engine = if serial { &mut self.serial } else { &mut self.fast };
        let outcome = engine.execute(state, env, transactions, limits);
        Stage::Execution.record(started.elapsed());
        metrics::counter!("flotilla_builder_engine_microseconds_total")
            .increment(started.elapsed().as_micros() as u64);
        metrics::counter!("flotilla_builder_transactions_total")
            .increment(outcome.batch.transactions.len() as u64);
        outcome
    }
}
