//! Turns the new part of a trace into a fragment.

use super::{Effect, End, Entry, Fragment, Place, Sum};
use crate::{
    program::{Code, OP_NANOS, Op, Reg, Template},
    routine::{Known, Routine},
};
use alloy_primitives::U256;
use std::collections::BTreeSet;

/// About how many operations' time a hash takes, apart from its bytes, and finding a fragment.
const HASH_OPS: usize = 64;
const START_OPS: usize = 8;
/// Copying or hashing this many bytes takes about as long as an operation.
const BYTES_PER_OP: usize = 2;

pub struct Node {
    /// `None` for a constant.
    pub op: Option<Op>,
    /// In the traced run.
    pub value: U256,
    /// No value of it is longer.
    pub bits: usize,
    pub known: Known,
}

/// One run of one frame, or of its part between two joins. Its registers are places in `nodes`.
pub struct Trace {
    pub entry: Entry,
    pub start: Place,
    /// The nodes that the frame's first registers hold there.
    pub given: Vec<Option<Reg>>,
    pub has_joins: bool,
    /// That of the [`Split`](super::Split) that it followed.
    pub generation: usize,
    pub nodes: Vec<Node>,
    pub hashed: Vec<Template>,
    pub effects: Vec<Effect>,
    pub end: End,
}

/// What later traces are compared with, of the one that a fragment came from. Whole traces would soon fill the library.
pub struct Outline {
    pub generation: usize,
    pub ops: Box<[Option<Op>]>,
    /// The values of the nodes that have no operation.
    constants: Box<[U256]>,
    hashed: Box<[Template]>,
    effects: Box<[Effect]>,
    /// For each node, the register that has its value once the fragment has come that far.
    pub registers: Box<[Option<Reg>]>,
}

impl Outline {
    fn new(Trace { generation, nodes, hashed, effects, .. }: Trace, registers: Vec<Option<Reg>>) -> Self {
        Self {
            generation,
            ops: nodes.iter().map(|node| node.op).collect(),
            constants: nodes.iter().filter(|node| node.op.is_none()).map(|node| node.value).collect(),
            hashed: hashed.into(),
            effects: effects.into(),
            registers: registers.into(),
        }
    }

    pub fn bytes(&self) -> usize {
        let Self { ops, constants, hashed, effects, registers, .. } = self;
        let nodes = size_of_val(&**ops) + size_of_val(&**constants) + size_of_val(&**registers);
        let effects = size_of_val(&**effects) + effects.iter().map(Effect::bytes).sum::<usize>();
        nodes + effects + hashed.iter().map(Template::bytes).sum::<usize>()
    }

    pub fn first_difference(&self, trace: &Trace) -> Option<usize> {
        let mut constants = self.constants.iter();
        trace.nodes.iter().zip(&self.ops).position(|(node, op)| match *op {
            _ if node.op != *op => true,
            None => constants.next() != Some(&node.value),
            Some(Op { code: Code::Keccak, imm, .. }) => {
                self.hashed[usize::from(imm)] != trace.hashed[usize::from(imm)]
            }
            Some(Op { code: Code::Effect, imm, .. }) => {
                self.effects[usize::from(imm)] != trace.effects[usize::from(imm)]
            }
            Some(_) => false,
        })
    }
}

impl Trace {
    pub(super) fn first_free(&self) -> Reg {
        self.given.len() as Reg
    }

    /// The fragment for the nodes after those `inherited`, with registers from `next` on. It also computes any earlier
    /// node that it needs and that the fragments before it did not.
    pub(super) fn into_fragment(self, inherited: &[Option<Reg>], mut next: Reg) -> Fragment {
        let mut registers = inherited.to_vec();
        registers.resize(self.nodes.len(), None);
        for (reg, node) in (0..).zip(&self.given) {
            node.iter().for_each(|node| registers[usize::from(*node)] = Some(reg));
        }
        let own = self.needed(inherited.len(), &registers);
        let (constants, ops): (Vec<usize>, Vec<usize>) =
            own.into_iter().partition(|at| self.nodes[*at].op.is_none());
        for at in constants.iter().chain(&ops) {
            registers[*at] = Some(next);
            next += 1;
        }
        let mut known = vec![Known::NOTHING; next.into()];
        for (node, reg) in self.nodes.iter().zip(&registers) {
            reg.iter().for_each(|reg| known[usize::from(*reg)] = node.known);
        }

        let rename =
            &mut |reg: &mut Reg| *reg = registers[usize::from(*reg)].expect("it was found to be needed");
        let (mut hashed, mut effects, mut end) = (Vec::new(), Vec::new(), self.end.clone());
        end.visit(rename);
        let mut sums = self.sums(&self.needed(0, &vec![None; self.nodes.len()]));
        sums.iter_mut().for_each(|sum| sum.visit(rename));
        let end_bytes = match &end {
            End::Return(ending) => ending.output.len(),
            End::Join(_, moves) => moves.len() * BYTES_PER_OP,
        };
        let mut ops = Vec::from_iter(
            ops.iter().filter_map(|at| self.nodes[*at].op.filter(|op| op.code != Code::Given)),
        );
        for op in &mut ops {
            op.args[..op.code.arity()].iter_mut().chain([&mut op.out]).for_each(&mut *rename);
            let index = usize::from(op.imm);
            if op.code == Code::Keccak {
                op.imm = hashed.len() as u16;
                hashed.push_mut(self.hashed[index].clone()).visit(rename);
            } else if op.code == Code::Effect {
                op.imm = effects.len() as u16;
                effects.push_mut(self.effects[index].clone()).visit(rename);
            }
        }
        let bytes = end_bytes
            + hashed.iter().map(Template::len).chain(effects.iter().map(Effect::bytes)).sum::<usize>();
        let time = |op: &Op| match op.code {
            Code::Pure(pure) => pure.nanos() / OP_NANOS,
            Code::Keccak => HASH_OPS,
            Code::HashPair => HASH_OPS + 64 / BYTES_PER_OP,
            Code::Effect if matches!(effects[usize::from(op.imm)], Effect::BlockHash { .. }) => 2 * HASH_OPS,
            _ => 1,
        };
        let cost = START_OPS + ops.iter().map(time).sum::<usize>() + bytes / BYTES_PER_OP;
        let size = ops.len() + bytes / BYTES_PER_OP;
        // Each constant that is read outside machine code is loaded just before its first such use.
        let (mut loaded, mut all) = (BTreeSet::new(), Vec::with_capacity(ops.len()));
        for op in ops.into_iter().map(Some).chain([None]) {
            let load = &mut |reg: &mut Reg| {
                if known[usize::from(*reg)].constant.is_some() && loaded.insert(*reg) {
                    all.push(Op { code: Code::Constant, out: *reg, args: [0; 3], imm: 0 });
                }
            };
            match op.map(|op| (op.code, usize::from(op.imm))) {
                Some((Code::Keccak, index)) => hashed[index].visit(load),
                Some((Code::Effect, index)) => effects[index].visit(load),
                Some(_) => {}
                None => {
                    end.visit(load);
                    sums.iter_mut().for_each(|sum| sum.visit(load));
                }
            }
            all.extend(op);
        }
        let kind = |op: &Op| {
            if op.code == Code::Effect { effects[usize::from(op.imm)].kind() } else { op.code.kind() }
        };
        let routine = Routine::with_kinds(all, &known, self.entry.len.into(), kind);
        // Only now, since a constant that is in its place must still be loaded.
        if let End::Join(_, moves) = &mut end {
            moves.retain(|(from, to)| from != to);
        }
        Fragment {
            #[cfg(test)]
            known,
            registers: next.into(),
            cost,
            sums_cost: sums.iter().map(Sum::cost).sum(),
            size,
            routine,
            hashed,
            effects,
            end,
            sums,
            outline: Outline::new(self, registers).into(),
        }
    }

    /// The guards and effects from node `first` on, and whatever they or the ending need that has no register yet.
    fn needed(&self, first: usize, registers: &[Option<Reg>]) -> Vec<usize> {
        let mut is_read = vec![false; self.nodes.len()];
        self.end.clone().visit(&mut |reg| is_read[usize::from(*reg)] = true);
        let mut needed = Vec::new();
        for (at, node) in self.nodes.iter().enumerate().rev().filter(|(at, _)| registers[*at].is_none()) {
            let acts = |op: Op| {
                op.code.is_guard() || matches!(op.code, Code::Effect | Code::Given | Code::Load | Code::Store)
            };
            if !(is_read[at] || (at >= first && node.op.is_some_and(acts))) {
                continue;
            }
            needed.push(at);
            node.op
                .into_iter()
                .for_each(|op| self.visit_inputs(op, &mut |reg| is_read[usize::from(*reg)] = true));
        }
        needed.reverse();
        needed
    }

    pub(super) fn visit_inputs(&self, mut op: Op, visit: &mut impl FnMut(&mut Reg)) {
        match op.code {
            Code::Keccak => self.hashed[usize::from(op.imm)].clone().visit(visit),
            Code::Effect => self.effects[usize::from(op.imm)].clone().visit(visit),
            code => op.args[..code.arity()].iter_mut().for_each(visit),
        }
    }
}
