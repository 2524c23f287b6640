//! The part of a program that depends on contended state.
//!
//! A worker runs the whole program on the state at the start of the call and carries a few registers to the
//! committer. If only values that the slice covers have changed since, the committer redoes just the slice.

use super::{Code, Field, Found, Program, Reg, Registers};
use crate::{facts::Facts, place::Place, routine::Routine};
use alloy_primitives::U256;
use flotilla_protocol::Value;
use std::collections::BTreeSet;

pub struct Slice {
    observed: Vec<Observed>,
    routine: Routine,
    /// The registers that travel with a transaction: those that a redo works out, then those that it or the
    /// commit reads, then those that only the receipt needs.
    carried: Vec<Reg>,
    redone: usize,
    committed: usize,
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
    /// The true values lead down another path or to other keys.
    Diverged,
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
        let is_variable = |reg: &Reg| usize::from(*reg) >= program.constants.len();
        let inputs = ops.iter().flat_map(|op| program.inputs_of(op)).chain(program.effects.committed_regs());
        let inputs: BTreeSet<Reg> = inputs.filter(|reg| is_variable(reg) && !is_dirty(reg)).collect();
        let effects: BTreeSet<Reg> = program.effects.regs().into_iter().filter(is_variable).collect();
        let mut carried: Vec<Reg> = effects.iter().copied().filter(is_dirty).collect();
        let (redone, committed) = (carried.len(), carried.len() + inputs.len());
        carried.extend(&inputs);
        carried.extend(effects.difference(&inputs).filter(|reg| !is_dirty(reg)));
        Self { observed, routine: program.routine(ops), carried, redone, committed }
    }

    /// The part of `carried` that a redo reads.
    pub fn inputs<'a>(&self, carried: &'a [U256]) -> &'a [U256] {
        &carried[self.redone..self.committed]
    }

    /// Whether a redo would start from the values that were `found`.
    pub fn is_current<'a>(&self, found: &[Found], written: impl Fn(usize) -> Option<&'a Value>) -> bool {
        self.observed.iter().all(|&Observed { access, field, .. }| {
            written(access.into())
                .is_none_or(|now| field.of(now) == field.of(&found[usize::from(access)].value))
        })
    }

    pub fn len(&self) -> usize {
        self.routine.ops().len()
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.routine.bytes()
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

    /// Brings `carried` up to date with the true state, and leaves in `regs` what the commit needs. `written` gives
    /// an access's true value, if that may differ from what was `found`.
    pub fn redo<'a>(
        &self,
        program: &Program,
        facts: &Facts,
        found: &[Found],
        carried: &mut [U256],
        regs: &mut Registers,
        written: impl Fn(usize) -> Option<&'a Value>,
    ) -> Result<(), Stale> {
        regs.load_constants(program);
        for &Observed { access, field, reg, contended } in &self.observed {
            let (access, then) = (usize::from(access), &found[usize::from(access)].value);
            if contended {
                regs[reg] = field.of(written(access).unwrap_or(then));
            } else if written(access).is_some_and(|now| field.of(now) != field.of(then)) {
                return Err(Stale::Uncovered(reg));
            }
        }
        for (reg, value) in self.carried[self.redone..].iter().zip(self.inputs(carried)) {
            regs[*reg] = *value;
        }
        self.routine.run(regs, facts.calldata, |op, regs| {
            let holds = if op.code == Code::Open {
                let Place { chain, key, .. } = found[usize::from(op.imm)].place;
                program.accesses[usize::from(op.imm)].key(regs) == Some((chain, key))
            } else {
                program.step(op, facts, regs).is_ok()
            };
            if holds { Ok(()) } else { Err(Stale::Diverged) }
        })?;
        for (reg, value) in self.carried[..self.redone].iter().zip(carried) {
            *value = regs[*reg];
        }
        Ok(())
    }
}
