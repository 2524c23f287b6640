//! The part of a program that depends on contended state.
//!
//! A worker runs the whole program on the state at the start of the call and carries a few registers to the
//! committer. If only values that the slice covers have changed since, the committer redoes just the slice.

use super::{Code, Field, Op, Program, Reg, Registers};
use crate::facts::Facts;
use alloy_primitives::U256;
use flotilla_protocol::{Chain, Key, Value};

pub struct Slice {
    observed: Vec<Observed>,
    ops: Vec<Op>,
    /// The registers that travel with a transaction: first those that a redo can change.
    carried: Vec<Reg>,
    redone: usize,
}

#[derive(Clone, Copy)]
struct Observed {
    access: u16,
    field: Field,
    reg: Reg,
    contended: bool,
}

/// Why a redo cannot give the transaction's result.
pub enum Stale {
    /// This register holds a value that the slice takes for granted, and it has changed.
    Uncovered(Reg),
    /// At this guard, the true values lead down another path or to other keys.
    Diverged(Reg),
}

impl Slice {
    /// Covers what the program writes, what `earlier` covers, and the observation in `also`.
    pub fn new(program: &Program, earlier: Option<&Self>, also: Option<Reg>) -> Self {
        let covered = |reg| {
            earlier.is_some_and(|slice| slice.observed.iter().any(|seen| seen.contended && seen.reg == reg))
        };
        let written = |access, field| {
            program.effects.writes.iter().any(|write| (write.access, write.field) == (access, field))
        };
        let mut dirty = vec![false; program.registers()];
        let (mut observed, mut ops) = (Vec::new(), Vec::new());
        for op in &program.ops {
            dirty[usize::from(op.out)] = if let Code::Observe(field) = op.code {
                let contended = written(op.imm, field) || covered(op.out) || also == Some(op.out);
                observed.push(Observed { access: op.imm, field, reg: op.out, contended });
                contended
            } else {
                let depends = program.inputs_of(op).any(|reg| dirty[usize::from(reg)]);
                ops.extend(depends.then_some(*op));
                depends
            };
        }
        let is_dirty = |reg: &Reg| dirty[usize::from(*reg)];
        let slice_inputs = ops.iter().flat_map(|op| program.inputs_of(op)).filter(|reg| !is_dirty(reg));
        let mut carried: Vec<Reg> =
            observed.iter().map(|seen| seen.reg).chain(slice_inputs).chain(program.effects.regs()).collect();
        carried.retain(|reg| usize::from(*reg) >= program.constants.len());
        carried.sort_unstable_by_key(|reg| (!is_dirty(reg), *reg));
        carried.dedup();
        let redone = carried.partition_point(is_dirty);
        Self { observed, ops, carried, redone }
    }

    pub fn len(&self) -> usize {
        self.ops.len()
    }

    pub fn save(&self, regs: &Registers, carried: &mut Vec<U256>) {
        carried.clear();
        carried.extend(self.carried.iter().map(|reg| regs[*reg]));
    }

    pub fn restore(&self, program: &Program, carried: &[U256], regs: &mut Registers) {
        regs.load_constants(program);
        for (reg, value) in self.carried.iter().zip(carried) {
            regs[*reg] = *value;
        }
    }

    /// Brings `carried` and `regs` up to date with the true state. `now` gives each access's key and true value.
    pub fn redo<'a>(
        &self,
        program: &Program,
        facts: &Facts,
        carried: &mut [U256],
        regs: &mut Registers,
        now: impl Fn(u16) -> (Chain, &'a Key, &'a Value),
    ) -> Result<(), Stale> {
        self.restore(program, carried, regs);
        let mut changed = false;
        for seen in &self.observed {
            let value = seen.field.of(now(seen.access).2);
            if value != regs[seen.reg] {
                if !seen.contended {
                    return Err(Stale::Uncovered(seen.reg));
                }
                regs[seen.reg] = value;
                changed = true;
            }
        }
        if !changed {
            return Ok(());
        }
        for op in &self.ops {
            let holds = if op.code == Code::Open {
                let (chain, key, _) = now(op.imm);
                program.accesses[usize::from(op.imm)].key(regs) == Some((chain, *key))
            } else {
                program.step(op, facts, regs).is_ok()
            };
            if !holds {
                return Err(Stale::Diverged(op.out));
            }
        }
        for (reg, value) in self.carried[..self.redone].iter().zip(carried) {
            *value = regs[*reg];
        }
        Ok(())
    }
}
