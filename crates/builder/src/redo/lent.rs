//! A stretch of a redo that a worker takes, ahead of the cursor. No I/O.
//!
//! Only items that have given no trouble are lent, and a worker deals with all of them or with none. Whatever needs a wait
//! or a ruling comes back, for the [queue](super::RedoQueue) to attempt itself.

use super::{
    Halfway,
    chunk::{Item, allowances},
};
use flotilla_engine::{LeftOut, LongRuns};
use flotilla_protocol::{Batch, Refusal, Transaction};
use std::{sync::Arc, time::Duration};

pub struct Lent {
    pub(super) items: Vec<Item>,
    pub(super) ends_halfway: bool,
}

pub enum Returned {
    /// With how many places its frame deals with, what the time budget pays, and its writes if it ends [`Halfway`].
    Redone(usize, Duration, Vec<u64>),
    Void(Lent),
}

impl Lent {
    /// Whether a frame may stand that leaves these out.
    pub fn accepts(left_out: &[(usize, LeftOut)]) -> bool {
        left_out.iter().all(|(_, why)| matches!(why, LeftOut::Refused(Refusal::NonceTooLow { .. })))
    }

    /// See [`flotilla_engine::Engine::allow`]. Call it before taking the offer.
    pub fn allowances(&self) -> LongRuns {
        allowances(self.items.iter())
    }

    /// The items keep none.
    pub fn take_offer(&mut self) -> Vec<Arc<Transaction>> {
        self.items.iter_mut().map(|item| item.transaction.take().expect("it is runnable")).collect()
    }

    pub fn give_back(mut self, offer: Vec<Arc<Transaction>>) -> Returned {
        self.items.iter_mut().zip(offer).for_each(|(item, transaction)| item.transaction = Some(transaction));
        Returned::Void(self)
    }

    /// That its frame can list.
    pub fn most_dropped(&self) -> usize {
        self.items.iter().map(|item| item.listed.len() + usize::from(item.revisions)).sum()
    }

    /// Puts the revoked receipts into a batch that it [accepts](Self::accepts).
    pub fn account(self, batch: &mut Batch, left_out: &[(usize, LeftOut)], long_runs: &LongRuns) -> Returned {
        let (places, mut charges, mut dropped) = (self.items.len(), Duration::ZERO, 0);
        for (index, mut item) in self.items.into_iter().enumerate() {
            let entry = left_out.get(dropped).is_none_or(|(at, _)| *at != index).then_some(index - dropped);
            if let Some(included) = entry.map(|at| &batch.transactions[at]) {
                let took = long_runs.get(&included.transaction.hash);
                let for_time = took.map_or(Duration::ZERO, |took| item.cost.charge_time(*took));
                charges += for_time.max(item.cost.charge_gas(included.executed.gas_used));
            }
            dropped += usize::from(entry.is_none());
            item.account(entry, batch);
        }
        let writes = if self.ends_halfway { Halfway::writes_of(batch).collect() } else { Vec::new() };
        Returned::Redone(places, charges, writes)
    }
}
