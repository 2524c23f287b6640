//! Turns one transaction into programs for all that take the same path: [one for the whole](whole), or
//! [one for each call](single).
//!
//! The tracer executes the transaction on the nodes of a [`Graph`] instead of on numbers. Wherever it needs an
//! actual value to go on (a branch, an offset, a callee's code), it uses this run's and adds a guard.
//!
//! It models only the common part of the machine, and gives up on the rest. The machine stays the authority:
//! a program is used only after it has reproduced the machine's result for the transaction that it came from.

mod budget;
mod call;
mod callee;
mod compile;
mod crossing;
mod cursor;
mod frame;
mod graph;
mod held;
mod journal;
mod memory;
mod meter;
mod simplify;
mod single;
mod whole;
mod world;

pub use single::trace_calls;
pub use whole::trace_whole;

use crate::{
    facts::Facts,
    program::{Input, Reg},
};
use alloy_primitives::Bytes;
use budget::Budget;
use graph::Graph;

const MAX_STEPS: usize = 60_000;
/// Well short of the number of registers, because one step can add many nodes.
const MAX_NODES: usize = 24_000;

/// Why a path has no program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    #[error("a frame halts, or cannot start")]
    Halt,
    #[error("it uses instruction {0:#04x}")]
    Instruction(u8),
    #[error("it uses a precompile or a rare part of the system contract")]
    Native,
    #[error("it is too long")]
    TooLong,
    #[error("it fails with long revert data")]
    LongRevert,
    #[error("it reads a key that the machine did not")]
    Unread,
}

pub struct Tracer<'a, W> {
    facts: &'a Facts<'a>,
    merge_branches: bool,
    graph: Graph,
    world: W,
    steps: usize,
}

impl<'a, W> Tracer<'a, W> {
    /// `calldata` is that of the outermost frame that it will trace.
    fn new(facts: &'a Facts<'a>, calldata: &[u8], merge_branches: bool, budget: Budget, world: W) -> Self {
        Self {
            facts,
            merge_branches,
            graph: Graph::new(Bytes::copy_from_slice(calldata), budget.handed_on()),
            world,
            steps: 0,
        }
    }

    fn input(&mut self, input: Input) -> Reg {
        self.graph.input(input, self.facts.input(input))
    }

    fn count_step(&mut self) -> Result<(), Unsupported> {
        self.steps += 1;
        self.check_size()
    }

    fn has_run_too_far(&self) -> bool {
        self.steps > MAX_STEPS || self.graph.nodes.len() > MAX_NODES
    }

    fn check_size(&self) -> Result<(), Unsupported> {
        if self.has_run_too_far() || !self.graph.budget.holds() { Err(Unsupported::TooLong) } else { Ok(()) }
    }
}
