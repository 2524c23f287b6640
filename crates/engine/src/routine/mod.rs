//! A list of operations, made ready to run.
//!
//! An interpreter spends most of its time mispredicting which operation is next. So each stretch of arithmetic and
//! guards becomes machine code, and only what needs more than registers is handed back to the caller.

#[cfg(target_arch = "x86_64")]
mod x86_64;
#[cfg(target_arch = "x86_64")]
use x86_64::Native;

#[cfg(test)]
mod tests;

use crate::program::{Op, Registers};
use alloy_primitives::U256;

/// What holds for a register in every run.
#[derive(Clone, Copy)]
pub struct Known {
    /// Its value fits in this many 64-bit limbs, from 1 to 4.
    pub limbs: u8,
    /// The register need only hold this for the operations that are [interpreted](Routine::interpreted).
    pub constant: Option<U256>,
}

impl Known {
    pub const NOTHING: Self = Self { limbs: 4, constant: None };

    pub fn new(bits: usize, constant: Option<U256>) -> Self {
        Self { limbs: bits.div_ceil(64).max(1) as u8, constant }
    }
}

#[derive(Default)]
pub struct Routine {
    ops: Vec<Op>,
    native: Option<Native>,
    /// All that a run reads of the operations unless a guard fails, close together.
    steps: Vec<Step>,
}

#[derive(Clone, Copy)]
struct Step {
    /// The machine code that comes first.
    stretch: Option<Stretch>,
    /// `None` only in the last.
    op: Option<Op>,
}

/// Where some machine code starts.
#[derive(Clone, Copy)]
struct Stretch(u32);

impl Routine {
    /// `known` is by register. Every run's data will be `calldata_len` long.
    pub fn new(ops: Vec<Op>, known: &[Known], calldata_len: usize) -> Self {
        match Native::compile(&ops, known, calldata_len) {
            Some((native, steps)) => Self { ops, native: Some(native), steps },
            None => Self {
                steps: ops.iter().map(|op| Step { stretch: None, op: Some(*op) }).collect(),
                ops,
                native: None,
            },
        }
    }

    pub fn ops(&self) -> &[Op] {
        &self.ops
    }

    /// The operations that have no machine code.
    pub fn interpreted(&self) -> impl Iterator<Item = &Op> {
        self.steps.iter().filter_map(|step| step.op.as_ref())
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.ops[..])
            + size_of_val(&self.steps[..])
            + self.native.as_ref().map_or(0, Native::bytes)
    }

    /// Has the effect of giving each operation in turn to `interpret`, which must stop at a failed guard.
    #[inline(always)]
    pub fn run<Stop>(
        &self,
        regs: &mut Registers,
        calldata: &[u8],
        mut interpret: impl FnMut(&Op, &mut Registers) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        for step in &self.steps {
            if let Some((native, stretch)) = self.native.as_ref().zip(step.stretch)
                && let Some(guard) = native.run(stretch, regs.frame(), calldata)
            {
                return Err(Self::failure(&self.ops[guard], regs, &mut interpret));
            }
            if let Some(op) = &step.op {
                interpret(op, regs)?;
            }
        }
        Ok(())
    }

    #[cold]
    fn failure<Stop>(
        guard: &Op,
        regs: &mut Registers,
        interpret: &mut impl FnMut(&Op, &mut Registers) -> Result<(), Stop>,
    ) -> Stop {
        interpret(guard, regs).expect_err("the machine code found that it fails")
    }
}

/// Other processors interpret every operation.
#[cfg(not(target_arch = "x86_64"))]
enum Native {}

#[cfg(not(target_arch = "x86_64"))]
impl Native {
    fn compile(_: &[Op], _: &[Known], _: usize) -> Option<(Self, Vec<Step>)> {
        None
    }

    fn bytes(&self) -> usize {
        match *self {}
    }

    fn run(&self, _: Stretch, _: &mut [U256], _: &[u8]) -> Option<usize> {
        match *self {}
    }
}
