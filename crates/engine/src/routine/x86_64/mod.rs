//! Machine code for arithmetic and guards.
//!
//! Results stay in memory, whole, so the code can stop after any operation. It has no loops, and its only addresses are
//! fixed offsets from the registers (`rdi`) and from the data (`rsi`). `xmm0` is kept zero.

macro_rules! asm {
    ($emitter:expr; $($instructions:tt)*) => { dynasmrt::dynasm!($emitter.code; .arch x64; $($instructions)*) };
}

mod emitter;
mod operations;

use super::{Known, Step, Stretch};
use crate::program::{Code, Op, Reg};
use alloy_primitives::U256;
use dynasmrt::{AssemblyOffset, ExecutableBuffer, mmap::MutableBuffer};
use emitter::Emitter;

const WORD: usize = size_of::<U256>();

/// A stretch gives the index of a guard that has failed, or else -1.
type Function = unsafe extern "sysv64" fn(registers: *mut U256, calldata: *const u8) -> i32;

pub struct Native {
    code: ExecutableBuffer,
    /// The code touches nothing past these.
    registers: usize,
    calldata_len: usize,
}

impl Native {
    /// `None` if the system gives no executable memory.
    pub(super) fn compile(ops: &[Op], known: &[Known], calldata_len: usize) -> Option<(Self, Vec<Step>)> {
        let mut emitter = Emitter::new(known);
        let is_native = |op: &Op| match op.code {
            Code::Calldata => usize::from(op.imm) + WORD <= calldata_len,
            code => code.is_guard() || matches!(code, Code::Pure(_)),
        };
        let (mut steps, mut stretch) = (Vec::new(), None);
        for (index, op) in ops.iter().copied().map(Some).chain([None]).enumerate() {
            if let Some(op) = op.filter(is_native) {
                stretch.get_or_insert_with(|| emitter.start_stretch());
                emitter.operation(&op, index);
            } else {
                if stretch.is_some() {
                    emitter.end_stretch();
                }
                steps.push(Step { stretch: stretch.take(), op });
            }
        }
        let bytes = emitter.finish();
        let mut code = MutableBuffer::new(bytes.len().max(1)).ok()?;
        code.set_len(bytes.len());
        code.copy_from_slice(&bytes);
        let last: Option<Reg> = ops.iter().flat_map(|op| op.args.into_iter().chain([op.out])).max();
        let registers = last.map_or(0, |last| usize::from(last) + 1);
        Some((Self { code: code.make_exec().ok()?, registers, calldata_len }, steps))
    }

    pub fn bytes(&self) -> usize {
        self.code.len().next_multiple_of(4096)
    }

    /// Gives the index of the guard at which it stopped, if any. The stretch must be one of its own.
    #[inline(always)]
    #[expect(unsafe_code, reason = "it calls generated code")]
    pub(super) fn run(
        &self,
        Stretch(start): Stretch,
        registers: &mut [U256],
        calldata: &[u8],
    ) -> Option<usize> {
        assert!(registers.len() >= self.registers && calldata.len() >= self.calldata_len);
        // SAFETY: a routine keeps its steps with the code that they came with, so `start` is that of a stretch in
        // executable memory that `self` owns. A stretch follows the System V convention, and touches only its stack, the
        // registers that its operations name and whole words of the data, all of which were just found to be in bounds.
        let failed = unsafe {
            let function: Function = std::mem::transmute(self.code.ptr(AssemblyOffset(start as usize)));
            function(registers.as_mut_ptr(), calldata.as_ptr())
        };
        usize::try_from(failed).ok()
    }
}
