//! Builds one transaction's cross-chain journal.

use alloy_primitives::{Address, U256};
use flotilla_protocol::{
    Call, CallEffects, CallOutcome, CallRequest, CallResponse, Chain, StorageAccess, Tick,
};
use std::collections::BTreeMap;

type Slot = (Address, U256);

#[derive(Default)]
pub struct Journal {
    clock: Tick,
    /// In the order that they exited.
    finished: Vec<Call>,
    /// Outermost first.
    under_way: Vec<UnderWay>,
}

struct UnderWay {
    chains: (Chain, Chain),
    request: CallRequest,
    entered: Tick,
    reads: BTreeMap<Slot, U256>,
    writes: Vec<(Slot, U256)>,
}

/// A moment to roll back to.
#[derive(Clone, Copy)]
pub struct Mark {
    finished: usize,
    writes: usize,
}

impl Journal {
    pub fn enter(&mut self, from: Chain, to: Chain, request: CallRequest) {
        let (entered, reads, writes) = (self.tick(), BTreeMap::new(), Vec::new());
        self.under_way.push(UnderWay { chains: (from, to), request, entered, reads, writes });
    }

    pub fn exit(&mut self, response: CallResponse) {
        let UnderWay { chains: (from_chain, to_chain), request, entered, reads, writes } =
            self.under_way.pop().expect("every exit follows an entry");
        let list = |slots: BTreeMap<Slot, U256>| {
            slots.into_iter().map(|((address, slot), value)| StorageAccess { address, slot, value }).collect()
        };
        let mut last_writes = BTreeMap::new();
        last_writes.extend(writes);
        let effects = CallEffects { reads: list(reads), writes: list(last_writes) };
        let exited = self.tick();
        self.finished.push(Call {
            from_chain,
            to_chain,
            request,
            response,
            entered,
            exited,
            undone: None,
            effects,
        });
    }

    pub fn read(&mut self, slot: Slot, value: U256) {
        if let Some(call) = self.under_way.last_mut() {
            call.reads.entry(slot).or_insert(value);
        }
    }

    pub fn write(&mut self, slot: Slot, value: U256) {
        if let Some(call) = self.under_way.last_mut() {
            call.writes.push((slot, value));
        }
    }

    pub fn mark(&self) -> Mark {
        Mark {
            finished: self.finished.len(),
            writes: self.under_way.last().map_or(0, |call| call.writes.len()),
        }
    }

    /// The call that was innermost at the mark must be innermost again.
    pub fn roll_back(&mut self, mark: Mark) {
        if let Some(call) = self.under_way.last_mut() {
            call.writes.truncate(mark.writes);
        }
        let stands = |call: &Call| call.response.outcome == CallOutcome::Success && call.undone.is_none();
        if self.finished[mark.finished..].iter().any(stands) {
            let now = Some(self.tick());
            self.finished[mark.finished..]
                .iter_mut()
                .filter(|call| stands(call))
                .for_each(|call| call.undone = now);
        }
    }

    /// The calls in the order entered. Leaves the journal ready for the next transaction.
    pub fn take(&mut self) -> Vec<Call> {
        let mut calls = std::mem::take(self).finished;
        calls.sort_by_key(|call| call.entered);
        calls
    }

    fn tick(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }
}
