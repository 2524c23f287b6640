//! Machine code for a routine.
//!
//! Results stay in memory, whole, so the code can stop after any operation. It has no loops. Its addresses are fixed
//! offsets from the registers (`rbx`) and from the data (`r13`), and checked ones in the frame's memory (`r14`), whose
//! reach is at `r15`. It hands operations back through a table (`rbp`), with a context (`r12`). `xmm0` is kept zero.

macro_rules! asm {
    ($emitter:expr; $($instructions:tt)*) => { dynasmrt::dynasm!($emitter.code; .arch x64; $($instructions)*) };
}

mod emitter;
mod operations;

use super::{Kind, Known};
use crate::{
    prefetch::{CACHE_LINE, prefetch},
    program::{Code, Op, Reg, Registers},
};
use alloy_primitives::U256;
use dynasmrt::{AssemblyOffset, ExecutableBuffer, mmap::MutableBuffer};
use emitter::Emitter;
use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
};

const WORD: usize = size_of::<U256>();
const MAX_KINDS: usize = 32;
const PAGE: usize = 4096;
const PREFETCHED_OPS: usize = 32;

/// Does the operation with this number among those handed back, and says whether the routine stops there.
type Handler<C> = extern "sysv64" fn(context: &mut C, number: u32) -> bool;
type Function<C> = unsafe extern "sysv64" fn(
    registers: *mut U256,
    calldata: *const u8,
    context: *mut C,
    handlers: *const [Handler<C>; MAX_KINDS],
    memory: *mut u8,
    reach: *mut usize,
);

pub struct Native {
    code: ExecutableBuffer,
    start: usize,
    /// The operations that it may hand back, the usual ones first and close together.
    handed: Box<[Op]>,
    usual: usize,
    /// The code touches nothing past these.
    registers: usize,
    calldata_len: usize,
}

struct Context<'a, F, Stop> {
    handed: &'a [Op],
    regs: &'a mut Registers,
    interpret: &'a mut F,
    /// A panic cannot unwind through machine code, so it waits here.
    stop: Option<thread::Result<Stop>>,
}

extern "sysv64" fn handle<const KIND: Kind, const KINDS: Kind, F, Stop>(
    Context { handed, regs, interpret, stop }: &mut Context<F, Stop>,
    number: u32,
) -> bool
where
    F: FnMut(Option<Kind>, &Op, &mut Registers) -> Result<(), Stop>,
{
    if const { KIND >= KINDS } {
        unreachable!("a routine is run with the kinds that it was made with");
    }
    *stop = Some(
        match catch_unwind(AssertUnwindSafe(
            #[inline(always)]
            || (**interpret)(Some(KIND), &handed[number as usize], regs),
        )) {
            Ok(Ok(())) => return false,
            Ok(Err(stop)) => Ok(stop),
            Err(panic) => Err(panic),
        },
    );
    true
}

impl Native {
    /// `None` if the system gives no executable memory.
    pub(super) fn compile(
        ops: &[Op],
        known: &[Known],
        calldata_len: usize,
        kind: impl Fn(&Op) -> Kind,
    ) -> Option<Self> {
        let mut emitter = Emitter::new(known);
        for op in ops {
            match op.code {
                Code::Calldata if usize::from(op.imm) + WORD <= calldata_len => emitter.operation(op),
                Code::Pure(_) | Code::Constant | Code::Load | Code::Store => emitter.operation(op),
                code if code.is_guard() => emitter.guard(op),
                _ => emitter.hand_back(op, kind(op)),
            }
        }
        let (usual, (bytes, handed)) = (emitter.handed.len(), emitter.finish());
        // If every routine started a page, they would all compete for the same few sets of each cache.
        let start = rand::random_range(0..=bytes.len().wrapping_neg() % PAGE / CACHE_LINE) * CACHE_LINE;
        let mut code = MutableBuffer::new(start + bytes.len()).ok()?;
        code.set_len(start + bytes.len());
        code[start..].copy_from_slice(&bytes);
        let last: Option<Reg> = ops.iter().flat_map(|op| op.args.into_iter().chain([op.out])).max();
        let registers = last.map_or(0, |last| usize::from(last) + 1);
        Some(Self {
            code: code.make_exec().ok()?,
            start,
            handed: handed.into(),
            usual,
            registers,
            calldata_len,
        })
    }

    pub fn bytes(&self) -> usize {
        self.code.len().next_multiple_of(PAGE) + size_of_val(&*self.handed)
    }

    #[inline(always)]
    #[expect(unsafe_code, reason = "it calls generated code")]
    pub(super) fn run<const KINDS: Kind, F, Stop>(
        &self,
        regs: &mut Registers,
        calldata: &[u8],
        interpret: &mut F,
    ) -> Result<(), Stop>
    where
        F: FnMut(Option<Kind>, &Op, &mut Registers) -> Result<(), Stop>,
    {
        macro_rules! handlers {
            ($($kind:literal)*) => { const { &[$(handle::<$kind, KINDS, F, Stop> as Handler<_>),*] } };
        }
        let handlers =
            handlers!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
        assert!(regs.frame().len() >= self.registers && calldata.len() >= self.calldata_len);
        prefetch(&self.handed[..self.usual.min(PREFETCHED_OPS)]);
        let mut context = Context { handed: &self.handed, regs, interpret, stop: None };
        let (registers, (memory, reach)) =
            (context.regs.frame().as_mut_ptr(), context.regs.memory.raw_parts());
        // SAFETY: `start` is that of a function in executable memory that `self` owns, which follows the System V
        // convention. It touches only its stack, the registers that its operations name and whole words of the data, all of
        // which were just found to be in bounds, and the frame's memory, where it checks each offset. Handlers do not
        // unwind. They get the context only while the code waits, and registers and memory never move.
        unsafe {
            let function: Function<_> = std::mem::transmute(self.code.ptr(AssemblyOffset(self.start)));
            function(registers, calldata.as_ptr(), &raw mut context, handlers, memory, reach);
        }
        context.stop.map_or(Ok(()), |stop| Err(stop.unwrap_or_else(|panic| resume_unwind(panic))))
    }
}
