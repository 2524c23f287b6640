//! Turns one transaction into a [`Program`] for all that take the same path.
//!
//! The tracer executes the transaction on the nodes of a [`Graph`] instead of on numbers. Wherever it needs an
//! actual value to go on (a branch, an offset, a callee's code), it uses this run's and adds a guard.
//!
//! It models only the common part of the machine, and gives up on the rest. The machine stays the authority:
//! a program is used only after it has reproduced the machine's result for the transaction that it came from.

mod call;
mod compile;
mod crossing;
mod cursor;
mod frame;
mod graph;
mod journal;
mod meter;
mod simplify;
mod world;

use crate::{
    facts::Facts,
    program::{Byte, Input, Program, Reg},
};
use alloy_primitives::{Bytes, map::HashSet};
use flotilla_protocol::StateReader;
use graph::Graph;
use journal::Journal;
use world::{Accessed, World};

const MAX_STEPS: usize = 60_000;
/// Well short of the number of registers, because one step can add many nodes.
const MAX_NODES: usize = 24_000;
const MAX_PASSES: usize = 3;

/// Why a path has no program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    #[error("a frame halts, or cannot start")]
    Halt,
    #[error("it uses instruction {0:#04x}")]
    Instruction(u8),
    #[error("it uses a precompile, a delegation or a rare part of the system contract")]
    Native,
    #[error("it is too long")]
    TooLong,
    #[error("it reads a key that the machine did not")]
    Unread,
}

struct Tracer<'a> {
    facts: &'a Facts<'a>,
    state: &'a dyn StateReader,
    merge_branches: bool,
    graph: Graph,
    accessed: Vec<Accessed>,
    world: World,
    journal: Journal,
    steps: usize,
}

/// The first pass finds which bytes of the data are offsets, lengths and selectors. The next treats those as
/// constants, which folds away nearly all ABI decoding.
pub fn trace(facts: &Facts, state: &dyn StateReader, merge_branches: bool) -> Result<Program, Unsupported> {
    let mut fixed = HashSet::<u16>::default();
    let mut passes = 0;
    loop {
        let mut tracer = Tracer {
            facts,
            state,
            merge_branches,
            graph: Graph::new(Bytes::copy_from_slice(facts.calldata)),
            accessed: Vec::new(),
            world: World::default(),
            journal: Journal::default(),
            steps: 0,
        };
        let byte = |(offset, byte): (u16, &u8)| {
            if fixed.contains(&offset) { Byte::Const(*byte) } else { Byte::Calldata(offset) }
        };
        let effects = tracer.transaction((0..).zip(facts.calldata).map(byte).collect())?;
        passes += 1;
        if tracer.graph.structural.is_empty() || passes == MAX_PASSES {
            return Ok(tracer.compile(effects, &fixed));
        }
        fixed.extend(tracer.graph.structural);
    }
}

impl Tracer<'_> {
    fn input(&mut self, input: Input) -> Reg {
        self.graph.input(input, self.facts.input(input))
    }

    fn count_step(&mut self) -> Result<(), Unsupported> {
        self.steps += 1;
        if self.steps > MAX_STEPS || self.graph.nodes.len() > MAX_NODES {
            Err(Unsupported::TooLong)
        } else {
            Ok(())
        }
    }
}
