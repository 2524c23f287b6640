//! Keeps the nodes that a guard or an effect needs, and numbers them densely with the constants first.

use super::{Tracer, whole::Whole};
use crate::program::{Code, Effects, Op, Prelude, Program, Reg, Shape};
use alloy_primitives::map::HashSet;

impl Tracer<'_, Whole<'_>> {
    /// `fixed` has the offsets of the data that the trace took to be constant.
    pub(super) fn compile(self, effects: Effects, fixed: &HashSet<u16>) -> Program {
        let nodes = self.graph.nodes;
        let mask: Vec<u8> = (0..self.facts.calldata.len() as u16)
            .map(|at| if fixed.contains(&at) { 0xff } else { 0 })
            .collect();
        let expected = self.facts.calldata.iter().zip(&mask).map(|(byte, mask)| byte & mask).collect();
        let mut program = Program {
            shape: Shape { mask, expected, listing: self.facts.listing() },
            chain_ids: self.facts.env.chain_ids,
            constants: Vec::new(),
            ops: nodes.iter().filter_map(|node| node.op).collect(),
            prelude: Prelude::default(),
            known: Vec::new(),
            routines: Default::default(),
            hashed: self.graph.hashed,
            accesses: self.world.accessed.into_iter().map(|accessed| accessed.access).collect(),
            effects,
        };

        let mut live = vec![false; nodes.len()];
        // Register zero is never an operation's, which leaves it free to stand for the shape in an exit.
        program.effects.regs().into_iter().chain([0]).for_each(|reg| live[usize::from(reg)] = true);
        for op in program.ops.iter().rev() {
            if live[usize::from(op.out)] || op.code.can_exit() {
                program.inputs_of(op).chain([op.out]).for_each(|reg| live[usize::from(reg)] = true);
            }
        }
        program.ops.retain(|op| live[usize::from(op.out)]);

        let constants: Vec<usize> =
            (0..nodes.len()).filter(|at| live[*at] && nodes[*at].op.is_none()).collect();
        program.constants = constants.iter().map(|at| nodes[*at].value).collect();
        let mut renamed: Vec<Reg> = vec![0; nodes.len()];
        let order = constants.into_iter().chain(program.ops.iter().map(|op| op.out.into()));
        for (old, new) in order.zip(0..) {
            renamed[old] = new;
            program.known.push(nodes[old].known());
        }
        rename(&mut program, &mut |reg| *reg = renamed[usize::from(*reg)]);
        hoist_keys(&mut program);
        program.compile();
        program
    }
}

/// Makes the prelude. It leaves out the signer and the target, which are known without a program.
fn hoist_keys(program: &mut Program) {
    let stateful = program.tainted(|op| matches!(op.code, Code::Observe(_) | Code::Listed));
    let is_early = |op: &Op| op.code == Code::Open && op.imm > 1 && !stateful[usize::from(op.out)];
    let opens = program.ops.iter().filter(|op| is_early(op));
    let accesses: Vec<_> = opens.map(|op| program.accesses[usize::from(op.imm)]).collect();
    let is_early_hash = |op: &Op| op.code == Code::Keccak && !stateful[usize::from(op.out)];
    let needed = program.needed(|op| is_early(op) || is_early_hash(op));
    let is_later = |op: &Op| op.code == Code::Open || !needed[usize::from(op.out)];
    program.ops.sort_by_key(is_later);
    program.prelude = Prelude { ops: program.ops.partition_point(|op| !is_later(op)), accesses };
}

fn rename(program: &mut Program, rename: &mut impl FnMut(&mut Reg)) {
    for op in &mut program.ops {
        op.args.iter_mut().chain([&mut op.out]).for_each(&mut *rename);
        if op.code == Code::Keccak {
            program.hashed[usize::from(op.imm)].visit(rename);
        }
    }
    for access in &mut program.accesses {
        [&mut access.chain, &mut access.address].into_iter().chain(&mut access.slot).for_each(&mut *rename);
    }
    program.effects.visit(rename);
}
