//! A list of operations, made ready to run.
//!
//! An interpreter spends most of its time mispredicting which operation is next. So the whole list becomes machine code.
//! For what needs more than registers and memory, that calls a function which was compiled for the one kind of operation.

#[cfg(target_arch = "x86_64")]
mod x86_64;
#[cfg(target_arch = "x86_64")]
use x86_64::Native;

#[cfg(test)]
mod tests;

use crate::program::{Code, Op, Reg, Registers};
use alloy_primitives::U256;

/// Sorts the operations that machine code hands back. Those that it usually does itself are of kind zero.
pub type Kind = u8;

/// What holds for a register in every run.
#[derive(Clone, Copy)]
pub struct Known {
    /// Its value fits in this many 64-bit limbs, from 1 to 4.
    pub limbs: u8,
    /// Machine code has it within itself, so the register need only hold it for the operations that are handed back.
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
    /// What a run must load first, if there is no machine code.
    constants: Vec<(Reg, U256)>,
}

impl Routine {
    /// `known` is by register. Every run's data will be `calldata_len` long.
    pub fn new(ops: Vec<Op>, known: &[Known], calldata_len: usize) -> Self {
        Self::with_kinds(ops, known, calldata_len, |op| op.code.kind())
    }

    pub fn with_kinds(
        ops: Vec<Op>,
        known: &[Known],
        calldata_len: usize,
        kind: impl Fn(&Op) -> Kind,
    ) -> Self {
        Self::with_code(Native::compile(&ops, known, calldata_len, kind), ops, known)
    }

    /// As on another processor.
    #[cfg(test)]
    pub fn interpreted(ops: Vec<Op>, known: &[Known]) -> Self {
        Self::with_code(None, ops, known)
    }

    fn with_code(native: Option<Native>, ops: Vec<Op>, known: &[Known]) -> Self {
        let regs = ops.iter().filter(|_| native.is_none()).flat_map(|op| {
            op.operands().iter().copied().chain((op.code == Code::Constant).then_some(op.out))
        });
        let constants = regs.filter_map(|reg| Some((reg, known.get(usize::from(reg))?.constant?))).collect();
        Self { ops, native, constants }
    }

    pub fn ops(&self) -> &[Op] {
        &self.ops
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.ops[..])
            + size_of_val(&self.constants[..])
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
        self.run_kinds::<{ Code::KINDS }, _>(
            regs,
            calldata,
            #[inline(always)]
            |kind, op, regs| {
                assert!(kind.is_none_or(|kind| kind == op.code.kind()));
                interpret(op, regs)
            },
        )
    }

    /// The same with so many kinds. `interpret` is compiled once for each, and is then told which.
    #[inline(always)]
    pub fn run_kinds<const KINDS: Kind, Stop>(
        &self,
        regs: &mut Registers,
        calldata: &[u8],
        mut interpret: impl FnMut(Option<Kind>, &Op, &mut Registers) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        match &self.native {
            Some(native) => native.run::<KINDS, _, _>(regs, calldata, &mut interpret),
            None => self.interpret(regs, &mut interpret),
        }
    }

    #[inline(never)]
    fn interpret<Stop>(
        &self,
        regs: &mut Registers,
        interpret: &mut impl FnMut(Option<Kind>, &Op, &mut Registers) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.constants.iter().for_each(|(reg, constant)| regs[*reg] = *constant);
        self.ops.iter().filter(|op| op.code != Code::Constant).try_for_each(|op| interpret(None, op, regs))
    }
}

/// Other processors interpret every operation.
#[cfg(not(target_arch = "x86_64"))]
enum Native {}

#[cfg(not(target_arch = "x86_64"))]
impl Native {
    fn compile(_: &[Op], _: &[Known], _: usize, _: impl Fn(&Op) -> Kind) -> Option<Self> {
        None
    }

    fn bytes(&self) -> usize {
        match *self {}
    }

    fn run<const KINDS: Kind, F, Stop>(&self, _: &mut Registers, _: &[u8], _: &mut F) -> Result<(), Stop> {
        match *self {}
    }
}
