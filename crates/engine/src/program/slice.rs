//! The part of a program that depends on contended state, and which values a draft of it must hold.
//!
//! A worker runs the whole program on the state at the start of the call. If only values that the slice covers
//! have changed since, the committer redoes just the slice.

use super::{Code, Field, Input, OP_NANOS, Op, Program, Reg, Registers, Stencil, Write};
use crate::{facts::Facts, hop::Hops, mark::Mark, routine::Routine};
use flotilla_machine::Hashed;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicBool},
};

/// A slice that is expected to take less than this costs little more than any commit, so it is neither timed nor throttled.
const FREE_NANOS: usize = 1500;
const MAX_NOTED_HASHES: usize = 64;

pub struct Slice {
    /// A draft holds the value that was found for each of these.
    pub watched: Vec<Observed>,
    /// Code that the slice takes for granted. It hardly ever changes, so a draft does not say which it saw.
    pub pinned: Vec<Observed>,
    /// The accounts whose code the path runs, with its length.
    pub codes: Vec<(u16, u32)>,
    /// The registers that a redo, or the commit after it, takes from the draft.
    pub inputs: Vec<Reg>,
    /// The registers that fill the stencil, starting with the `redone` that a redo works out.
    pub kept: Vec<Reg>,
    pub redone: usize,
    pub stencil: Arc<Stencil>,
    pub hops: Hops,
    pub is_free: bool,
    /// Whether one of its guards depends on the slot's time or number, and no run has yet followed itself down this path.
    pub may_be_once: AtomicBool,
    /// The words that it writes at keys which do not depend on the signer.
    pub shared_writes: Vec<Write>,
    /// The program's first hashes.
    hashes: Vec<Op>,
    routine: Routine,
}

#[derive(Clone, Copy)]
pub struct Observed {
    pub access: u16,
    pub field: Field,
    pub reg: Reg,
    /// Whether the slice covers it.
    pub contended: bool,
}

impl Slice {
    /// Covers what the program writes, and the observations in `also`.
    pub fn new(program: &Program, also: &[Reg]) -> Self {
        let written = |access, field| {
            program.effects.writes.iter().any(|write| (write.access, write.field) == (access, field))
        };
        let mut dirty = vec![false; program.registers()];
        let (mut observed, mut ops) = (Vec::new(), Vec::new());
        for op in &program.ops {
            dirty[usize::from(op.out)] = if let Code::Observe(field) = op.code {
                let contended = written(op.imm, field) || also.contains(&op.out);
                observed.push(Observed { access: op.imm, field, reg: op.out, contended });
                contended
            } else {
                let depends = program.inputs_of(op).any(|reg| dirty[usize::from(reg)]);
                ops.extend(depends.then_some(*op));
                depends
            };
        }
        let is_dirty = |reg: &Reg| dirty[usize::from(*reg)];
        let is_variable = |reg: &Reg| usize::from(*reg) >= program.constants.len();
        let inputs = ops.iter().flat_map(|op| program.inputs_of(op)).chain(program.effects.committed_regs());
        let inputs: BTreeSet<Reg> = inputs.filter(|reg| is_variable(reg) && !is_dirty(reg)).collect();
        let (stencil, kept) = Stencil::new(program, is_dirty);
        let (pinned, watched) =
            observed.into_iter().partition(|seen| seen.field == Field::CodeHash && !seen.contended);
        let codes = (0..).zip(&program.accesses).filter(|(_, access)| access.with_code);
        let timed = program.tainted(|op| matches!(op.code, Code::Input(Input::Timestamp | Input::Number)));
        let personal = program.tainted(|op| op.code == Code::Input(Input::Signer));
        let is_shared = |write: &Write| {
            let mut key = program.accesses[usize::from(write.access)].regs();
            write.field == Field::Word && !key.any(|reg| personal[usize::from(reg)])
        };
        Self {
            watched,
            hops: Hops::new(program),
            pinned,
            codes: codes.map(|(at, access)| (at, access.code_bytes)).collect(),
            inputs: inputs.into_iter().collect(),
            redone: kept.partition_point(is_dirty),
            kept,
            stencil: stencil.into(),
            is_free: ops.iter().map(|op| nanos(program, op)).sum::<usize>() < FREE_NANOS,
            may_be_once: ops.iter().any(|op| op.code.is_guard() && timed[usize::from(op.out)]).into(),
            shared_writes: program.effects.writes.iter().copied().filter(is_shared).collect(),
            hashes: program
                .ops
                .iter()
                .filter(|op| op.code == Code::Keccak)
                .take(MAX_NOTED_HASHES)
                .copied()
                .collect(),
            routine: Routine::new(ops, &program.known, 0),
        }
    }

    /// Saves a rerun the hashes of the run that is in `regs`.
    pub fn note_hashes(
        &self,
        program: &Program,
        calldata: &[u8],
        regs: &mut Registers,
        noted: &mut Vec<Hashed>,
    ) {
        for op in &self.hashes {
            let template = &program.hashed[usize::from(op.imm)];
            noted.extend(regs.with_bytes(template, calldata, |regs, bytes| Hashed::new(bytes, regs[op.out])));
        }
    }

    pub fn covered(&self) -> impl Iterator<Item = Reg> {
        self.watched.iter().filter(|seen| seen.contended).map(|seen| seen.reg)
    }

    pub fn ops(&self) -> &[Op] {
        self.routine.ops()
    }

    pub fn len(&self) -> usize {
        self.routine.ops().len()
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.routine.bytes() + self.stencil.bytes() + self.hops.bytes()
    }

    #[cfg(test)]
    pub fn tamper(&mut self, program: &Program, change: impl Fn(&mut [Op])) {
        let mut ops = self.routine.ops().to_vec();
        change(&mut ops);
        self.routine = Routine::new(ops, &program.known, 0);
    }

    /// Stops at the first guard that fails or key that differs, and gives its register. `regs` must have the constants, the inputs and the
    /// contended values. Few slices need the `facts`: those that hash, or whose keys are contended.
    #[inline]
    pub fn run<'f>(
        &self,
        program: &Program,
        marks: &[Mark],
        facts: impl Fn() -> &'f Facts<'f>,
        regs: &mut Registers,
    ) -> Result<(), Reg> {
        let holds = |op: &Op, regs: &mut Registers| match op.code {
            Code::Open => (program.accesses[usize::from(op.imm)].key(regs))
                .is_some_and(|(chain, key)| Mark::new(chain, &key) == marks[usize::from(op.imm)]),
            Code::Keccak | Code::Listed => program.step(op, facts(), regs).is_ok(),
            _ => op.compute(regs).is_ok(),
        };
        self.routine.run(regs, &[], |op, regs| holds(op, regs).then_some(()).ok_or(op.out))
    }
}

/// About how long an operation takes.
fn nanos(program: &Program, op: &Op) -> usize {
    match op.code {
        Code::Keccak => 300 + 2 * program.hashed[usize::from(op.imm)].len(),
        Code::Pure(pure) => pure.nanos(),
        Code::Open | Code::Listed => 50,
        _ => OP_NANOS,
    }
}
