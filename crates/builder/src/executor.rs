//! The engines, and the choice between them.

use crate::faults::{self, Faults};
use flotilla_engine::{Engine, Limits, Outcome};
use flotilla_protocol::{Params, SlotEnv, StateReader, Transaction};

use std::{sync::Arc, time::Instant};

pub struct Executor {
    fast: Engine,
    /// Rebuilds a record that verifiers found invalid, in case the fast engine was the cause.
    serial: Engine,
    faults: Arc<Faults>,
}

impl Executor {
    pub fn new(params: &Params, _threads: usize, faults: Arc<Faults>) -> Self {
        Self { fast: Engine::serial(params.clone()), serial: Engine::serial(params.clone()), faults }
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
        let started = Instant::now();
        let engine = if serial { &mut self.serial } else { &mut self.fast };
        let outcome = engine.execute(state, env, transactions, limits);
        metrics::counter!("flotilla_builder_engine_microseconds_total")
            .increment(started.elapsed().as_micros() as u64);
        metrics::counter!("flotilla_builder_transactions_total")
            .increment(outcome.batch.transactions.len() as u64);
        outcome
    }
}
