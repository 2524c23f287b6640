//! The traced transaction's cross-chain journal. Ticks are the same for every transaction on a path.

use super::whole::AccessId;
use crate::program::{CallShape, EndingShape, Reg, RequestShape, Template};
use alloy_primitives::map::HashSet;
use flotilla_protocol::{CallOutcome, Tick};

/// A slot, and its address, number and value.
type Touch = (AccessId, [Reg; 3]);

#[derive(Default)]
pub struct Journal {
    pub loads: Vec<Touch>,
    pub stores: Vec<Touch>,
    /// In the order that they exited.
    calls: Vec<CallShape>,
    clock: Tick,
}

#[derive(Clone, Copy)]
pub struct Mark {
    loads: usize,
    stores: usize,
    calls: usize,
    clock: Tick,
}

impl Journal {
    pub fn mark(&self) -> Mark {
        Mark {
            loads: self.loads.len(),
            stores: self.stores.len(),
            calls: self.calls.len(),
            clock: self.clock,
        }
    }

    pub fn revert(&mut self, mark: Mark) {
        self.stores.truncate(mark.stores);
        let tick = self.clock + 1;
        for call in &mut self.calls[mark.calls..] {
            if call.ending.outcome == CallOutcome::Success && call.undone.is_none() {
                (call.undone, self.clock) = (Some(tick), tick);
            }
        }
    }

    pub fn enter(&mut self) -> Mark {
        self.clock += 1;
        self.mark()
    }

    pub fn exit(&mut self, entered: Mark, request: RequestShape, input: Template, ending: EndingShape) {
        self.clock += 1;
        self.calls.push(CallShape {
            request,
            input,
            ending,
            entered: entered.clock,
            exited: self.clock,
            undone: None,
            reads: first_of_each_slot(self.loads.drain(entered.loads..)),
            writes: first_of_each_slot(self.stores.drain(entered.stores..).rev()),
        });
    }

    pub fn finish(&mut self) -> Vec<CallShape> {
        self.calls.sort_by_key(|call| call.entered);
        std::mem::take(&mut self.calls)
    }
}

fn first_of_each_slot(touches: impl Iterator<Item = Touch>) -> Vec<[Reg; 3]> {
    let mut seen = HashSet::<AccessId>::default();
    touches.filter(|(slot, _)| seen.insert(*slot)).map(|(_, regs)| regs).collect()
}
