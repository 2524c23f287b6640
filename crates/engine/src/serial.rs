//! Plain serial execution, which defines the right answer.

use crate::{
    LeftOut, Limits, Load, LongRuns, Outcome,
    plain::{AsIfNext, Plain, Stopped},
    roll::Roll,
};
use alloy_consensus::Transaction as _;
use flotilla_machine::{Machine, Overlay};
use flotilla_protocol::{Batch, Included, Key, LONG_RUN_GAS, StateReader, Transaction, weight};
use std::sync::Arc;

/// If `stale` is given, that is the verdict on a transaction that reads its slot, or takes too long to tell.
pub fn execute(
    machine: &mut Machine,
    stale: Option<&LeftOut>,
    plain: Plain,
    state: &impl StateReader,
    transactions: &[Arc<Transaction>],
    limits: Limits,
    long_runs: &mut LongRuns,
) -> Outcome {
    long_runs.clear();
    let mut roll = Roll::new(limits, plain.clock);
    let mut overlay = Overlay::new(state);
    let mut keys = Load::default();
    let mut included = Vec::with_capacity(transactions.len());
    for (index, transaction) in transactions.iter().enumerate() {
        let result = match roll.obstacle(transaction) {
            obstacle if index > 0 && roll.deadlines.stops_new_work() => {
                Err(obstacle.unwrap_or(LeftOut::NoRoom))
            }
            None => match stale {
                None if transaction.envelope.gas_limit() < LONG_RUN_GAS => {
                    plain.execute(machine, &overlay, transaction)
                }
                None => {
                    let (started, result) =
                        (plain.clock.worked(), plain.execute(machine, &overlay, transaction));
                    long_runs.insert(transaction.hash, plain.clock.worked() - started);
                    result
                }
                Some(stale) => match plain.execute_within(machine, &overlay, transaction, limits.time) {
                    Ok(outcome) if !machine.has_read_slot() => Ok(outcome),
                    Ok(_) | Err(Stopped::Long(_)) => Err(stale.clone()),
                    Err(Stopped::LeftOut(why)) => Err(why),
                },
            },
            Some(LeftOut::Behind) if stale.is_none() => {
                match plain.execute(machine, &AsIfNext(&overlay, transaction), transaction) {
                    Err(missing @ LeftOut::Missing(_)) => Err(missing),
                    _ => Err(LeftOut::Behind),
                }
            }
            Some(obstacle) => Err(obstacle),
        };
        match result {
            Ok(outcome) => {
                keys = keys + Load::of_access(&outcome.access);
                roll.include(
                    outcome.executed.gas_used,
                    weight::entries(transaction, &outcome.executed),
                    keys,
                );
                let touches = outcome.access.touches.iter();
                for touch in touches.filter(|touch| touch.key == Key::Account(plain.env.coinbase)) {
                    roll.coinbase_used.insert(touch.chain);
                }
                overlay.commit(&outcome.access);
                included.push(Included {
                    transaction: transaction.clone(),
                    executed: outcome.executed.into(),
                    revisions: 0,
                });
            }
            Err(why) => roll.leave_out(index, transaction, why),
        }
    }
    let batch = Batch { transactions: included, changes: overlay.into_changes(), ..Batch::default() };
    roll.into_outcome(batch)
}
