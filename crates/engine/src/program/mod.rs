//! A program does what the machine does for every transaction that takes one path through some contracts.
//!
//! It is straight-line code over registers that are assigned once. Guards check that the transaction and the
//! state really lead down its path. If they all hold, its [`Effects`] are exactly the machine's, and if one
//! fails it has done nothing. Addresses, chains, amounts and gas are all computed, so one program serves every
//! sender, and the same code wherever it is deployed.

mod effects;
mod op;
mod opening;
mod run;
mod slice;
mod stencil;
mod template;

pub use effects::*;
pub use op::*;
pub use opening::*;
pub use run::*;
pub use slice::*;
pub use stencil::*;
pub use template::*;

use crate::{
    facts::Listing,
    routine::{Known, Routine},
};
use alloy_primitives::U256;
use flotilla_protocol::ChainIds;
use std::{fmt, sync::Arc};

#[derive(Clone)]
pub struct Program {
    pub shape: Shape,
    pub chain_ids: ChainIds,
    /// The first registers.
    pub constants: Vec<U256>,
    pub ops: Vec<Op>,
    pub prelude: Prelude,
    /// By register.
    pub known: Vec<Known>,
    /// For the prelude's operations, and for the rest.
    pub routines: Arc<[Routine; 2]>,
    /// What each [`Code::Keccak`] hashes.
    pub hashed: Vec<Template>,
    pub accesses: Vec<Access>,
    pub effects: Effects,
}

/// The keys and hashes that follow from the transaction alone. They are worked out first, often in an [`Opening`].
#[derive(Clone, Default)]
pub struct Prelude {
    /// How many operations that takes. None reads the state, or exits.
    pub ops: usize,
    pub accesses: Vec<Access>,
}

/// The bytes of a transaction's data that the path depends on, such as offsets, lengths and selectors.
#[derive(Clone, PartialEq)]
pub struct Shape {
    pub mask: Vec<u8>,
    pub expected: Vec<u8>,
    /// What the access list holds.
    pub listing: Listing,
}

/// A key that the path reads. The first is always the signer's account at home, and a nonce key's slot follows it.
#[derive(Clone, Copy)]
pub struct Access {
    /// The chain's id.
    pub chain: Reg,
    pub address: Reg,
    /// `None` for the account itself.
    pub slot: Option<Reg>,
    /// Whether the account's code is read too.
    pub with_code: bool,
    /// How long that code is. A guard pins its hash.
    pub code_bytes: u32,
}

impl Access {
    pub fn regs(&self) -> impl Iterator<Item = Reg> + use<> {
        [self.chain, self.address].into_iter().chain(self.slot)
    }
}

impl Program {
    /// Makes the routines from the operations.
    pub fn compile(&mut self) {
        let (prelude, rest) = self.ops.split_at(self.prelude.ops);
        self.routines = [prelude, rest].map(|ops| self.routine(ops.to_vec())).into();
    }

    pub fn routine(&self, ops: Vec<Op>) -> Routine {
        Routine::new(ops, &self.known, self.shape.mask.len())
    }

    /// The registers that an operation reads, those of its template or its key included.
    pub fn inputs_of(&self, op: &Op) -> impl Iterator<Item = Reg> {
        let hashed = (op.code == Code::Keccak).then(|| self.hashed[usize::from(op.imm)].regs());
        let key = (op.code == Code::Open).then(|| self.accesses[usize::from(op.imm)].regs());
        op.operands().iter().copied().chain(hashed.into_iter().flatten()).chain(key.into_iter().flatten())
    }

    /// For each register, whether `is_source` accepts its operation or one that goes into it.
    pub fn tainted(&self, is_source: impl Fn(&Op) -> bool) -> Vec<bool> {
        let mut tainted = vec![false; self.registers()];
        for op in &self.ops {
            tainted[usize::from(op.out)] =
                is_source(op) || self.inputs_of(op).any(|reg| tainted[usize::from(reg)]);
        }
        tainted
    }

    /// For each register, whether `is_goal` accepts its operation or one that it goes into.
    pub fn needed(&self, is_goal: impl Fn(&Op) -> bool) -> Vec<bool> {
        let mut needed = vec![false; self.registers()];
        for op in self.ops.iter().rev() {
            if needed[usize::from(op.out)] || is_goal(op) {
                self.inputs_of(op).chain([op.out]).for_each(|reg| needed[usize::from(reg)] = true);
            }
        }
        needed
    }

    pub fn hashes(&self) -> usize {
        self.ops.iter().filter(|op| op.code == Code::Keccak).count()
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        let Effects { ending, logs, journal, .. } = &self.effects;
        let templates = (self.hashed.iter().chain([&ending.output]).chain(logs.iter().map(|log| &log.data)))
            .chain(journal.iter().flat_map(|call| [&call.input, &call.ending.output]));
        let fixed = size_of_val(&self.ops[..]) + size_of_val(&self.constants[..]) + 2 * self.shape.mask.len();
        size_of::<Self>()
            + fixed
            + self.routines.iter().map(Routine::bytes).sum::<usize>()
            + templates.map(Template::bytes).sum::<usize>()
    }

    pub fn registers(&self) -> usize {
        self.ops.iter().map(|op| usize::from(op.out) + 1).max().unwrap_or(0)
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ops.iter().try_for_each(|op| {
            write!(f, "r{} = {:?}", op.out, op.code)?;
            for reg in self.inputs_of(op) {
                match self.constants.get(usize::from(reg)) {
                    Some(constant) => write!(f, " {constant:#x}")?,
                    None => write!(f, " r{reg}")?,
                }
            }
            if op.code.arity() == 0 { writeln!(f, " #{}", op.imm) } else { writeln!(f) }
        })
    }
}
