//! Batch execution whose results equal plain serial execution. Nothing here does I/O.
//!
//! One call to an [`Engine`] executes a list of transactions on a state that does not change meanwhile, and
//! gives one frame's [`Batch`](flotilla_protocol::Batch) and a reason for each transaction left out.

mod outcome;
mod plain;
mod roll;
mod serial;

pub use outcome::{LeftOut, Limits, Order, Outcome};

use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Params, SlotEnv, StateReader, Transaction};
use std::sync::Arc;

pub struct Engine {
    params: Params,
    machine: Machine,
}

impl Engine {
    /// Runs every transaction in the machine, one after another, on the calling thread.
    pub fn serial(params: Params) -> Self {
        Self { params, machine: Machine::new() }
    }

    /// Executes as many of `transactions` as it can, in order. Each sender's must be in nonce order.
    ///
    /// It blocks. It keeps nothing of `state`, so the next call may have any state and any slot.
    pub fn execute(
        &mut self,
        state: &(impl StateReader + Sync),
        slot: &SlotEnv,
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        serial::execute(&mut self.machine, &Env::new(&self.params, slot), state, transactions, limits)
    }
}
