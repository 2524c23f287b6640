//! Records the cross-chain journal, and keeps its clock.

use alloy_primitives::Bytes;
use flotilla_protocol::{
    Call, CallEffects, CallOutcome, CallRequest, CallResponse, Chain, StorageAccess, Tick,
};

#[derive(Default)]
pub struct Journal {
    pub calls: Vec<Call>,
    /// The tick of the last event.
    pub clock: Tick,
    /// Calls that succeeded and are not undone, in the order that they exited.
    standing: Vec<usize>,
    /// How many calls are under way.
    open: usize,
    /// Storage that the calls under way have accessed, outermost first.
    loads: Vec<StorageAccess>,
    stores: Vec<StorageAccess>,
}

#[derive(Clone, Copy)]
pub struct Mark {
    standing: usize,
    stores: usize,
}

/// A call that is under way.
pub struct Entered {
    index: usize,
    loads: usize,
    stores: usize,
}

impl Journal {
    pub fn clear(&mut self) {
        let Self { calls, clock, standing, open, loads, stores } = self;
        (*clock, *open) = (0, 0);
        calls.clear();
        standing.clear();
        loads.clear();
        stores.clear();
    }

    /// Gas keeps a real clock far from the limit. Only a false record can bring it there.
    fn tick(&mut self) -> Tick {
        self.clock = self.clock.saturating_add(1);
        self.clock
    }

    pub fn mark(&self) -> Mark {
        Mark { standing: self.standing.len(), stores: self.stores.len() }
    }

    pub fn revert(&mut self, mark: Mark) {
        self.stores.truncate(mark.stores);
        if self.standing.len() > mark.standing {
            let tick = self.tick();
            self.standing.drain(mark.standing..).for_each(|call| self.calls[call].undone = Some(tick));
        }
    }

    pub fn loaded(&mut self, access: StorageAccess) {
        if self.open > 0 {
            self.loads.push(access);
        }
    }

    pub fn stored(&mut self, access: StorageAccess) {
        if self.open > 0 {
            self.stores.push(access);
        }
    }

    pub fn enter(&mut self, from_chain: Chain, to_chain: Chain, request: CallRequest) -> Entered {
        let entered = self.tick();
        let response = CallResponse {
            outcome: CallOutcome::Failure,
            gas_used: 0,
            gas_refunded: 0,
            output: Bytes::new(),
        };
        let effects = CallEffects::default();
        self.calls.push(Call {
            from_chain,
            to_chain,
            request,
            response,
            entered,
            exited: 0,
            undone: None,
            effects,
        });
        self.open += 1;
        Entered { index: self.calls.len() - 1, loads: self.loads.len(), stores: self.stores.len() }
    }

    pub fn exit(&mut self, entered: Entered, response: CallResponse) {
        if response.outcome == CallOutcome::Success {
            self.standing.push(entered.index);
        }
        self.open -= 1;
        let exited = self.tick();
        let call = &mut self.calls[entered.index];
        (call.response, call.exited) = (response, exited);
        call.effects.reads = first_of_each_slot(self.loads.drain(entered.loads..).collect());
        call.effects.writes = first_of_each_slot(self.stores.drain(entered.stores..).rev().collect());
    }
}

fn first_of_each_slot(mut accesses: Vec<StorageAccess>) -> Vec<StorageAccess> {
    accesses.sort_by_key(|access| (access.address, access.slot));
    accesses.dedup_by_key(|access| (access.address, access.slot));
    accesses
}
