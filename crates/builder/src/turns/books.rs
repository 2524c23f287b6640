//! What must see each frame's keys in order: the budget's meter, and the lister.

use crate::{
    assembler::{Draft, Lister, identity},
    budget::{Meter, Usage},
    pending::Sender,
};
use flotilla_engine::Load;
use flotilla_protocol::{Batch, Key, StateReader, Tip};

pub struct Books {
    meter: Meter,
    lister: Lister,
}

/// What the sequencer needs of a frame, which it never sees.
pub struct Entry {
    pub usage: Usage,
    pub summary: Summary,
}

#[derive(Default)]
pub struct Summary {
    /// Each transaction's [`identity`] and gas, in order.
    pub ran: Vec<(usize, u64)>,
    /// The next nonce of each account that may have used one for an authorization, or as a delegated account's CREATE.
    pub nonces: Vec<(Sender, u64)>,
}

impl Books {
    pub fn new(tip: &Tip) -> Self {
        Self { meter: Meter::default(), lister: Lister::new(tip) }
    }

    /// `state` must have the batch's changes.
    pub fn enter(&mut self, mut batch: Batch, load: Load, state: &impl StateReader) -> (Draft, Usage) {
        let usage = self.meter.measure(&batch, load, state);
        batch.charge = Some(usage.charge(load));
        (self.lister.draft(batch), usage)
    }

    pub fn next_slot(&mut self) {
        self.meter.next_slot();
        self.lister.next_slot();
    }
}

impl Summary {
    pub fn of(batch: &Batch) -> Self {
        let has_authorizations = batch.transactions.iter().any(|it| it.transaction.envelope.is_eip7702());
        let mut nonces = Vec::new();
        for (chain, changes) in &batch.changes {
            // Accounts sort first.
            for (key, value) in &changes.writes {
                let (Key::Account(address), account) = (*key, value.as_account()) else { break };
                if has_authorizations || account.code_hash.is_some() {
                    nonces.push((Sender::own(*chain, address), account.nonce));
                }
            }
        }
        let ran = batch.transactions.iter().map(|it| (identity(&it.transaction), it.executed.gas_used));
        Self { ran: ran.collect(), nonces }
    }
}
