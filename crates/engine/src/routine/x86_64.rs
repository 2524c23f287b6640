//! Machine code for arithmetic and guards.
//!
//! Operands and results stay in memory, whole, so the code can stop after any operation. It has no loops, and its only
//! addresses are fixed offsets from the registers (`rdi`) and from the data (`rsi`). `xmm0` is kept zero.

use super::{Known, Step, Stretch};
use crate::program::{Code, Op, Pure, Reg};
use alloy_primitives::U256;
use dynasmrt::{
    AssemblyOffset, DynamicLabel, DynasmApi, DynasmLabelApi, ExecutableBuffer, VecAssembler, dynasm,
    mmap::MutableBuffer, x64::X64Relocation,
};

const WORD: usize = size_of::<U256>();
/// `r8` to `r11` hold a product's limbs.
const PRODUCT: u8 = 8;

/// A stretch gives the index of a guard that has failed, or else -1.
type Function = unsafe extern "sysv64" fn(registers: *mut U256, calldata: *const u8) -> i32;

macro_rules! asm {
    ($emitter:expr; $($instructions:tt)*) => { dynasm!($emitter.code; .arch x64; $($instructions)*) };
}

pub struct Native {
    code: ExecutableBuffer,
    /// The code touches nothing past these.
    registers: usize,
    calldata_len: usize,
}

impl Native {
    /// `None` if the system gives no executable memory.
    pub(super) fn compile(
        ops: &[Op],
        known: impl Fn(Reg) -> Known,
        calldata_len: usize,
    ) -> Option<(Self, Vec<Step>)> {
        let mut emitter = Emitter { code: VecAssembler::new(0), known, exits: Vec::new() };
        let is_native = |op: &Op| match op.code {
            Code::Calldata => usize::from(op.imm) + WORD <= calldata_len,
            code => code.is_guard() || matches!(code, Code::Pure(_)),
        };
        let (mut steps, mut stretch) = (Vec::new(), None);
        for (index, op) in ops.iter().copied().map(Some).chain([None]).enumerate() {
            if let Some(op) = op.filter(is_native) {
                if stretch.is_none() {
                    stretch = Some(Stretch(emitter.code.offset().0 as u32));
                    asm!(emitter; xorps xmm0, xmm0);
                }
                emitter.operation(&op, index);
            } else {
                if stretch.is_some() {
                    asm!(emitter; or eax, -1; ret);
                }
                steps.push(Step { stretch: stretch.take(), op });
            }
        }
        for (label, index) in std::mem::take(&mut emitter.exits) {
            asm!(emitter; =>label; mov eax, index as i32; ret);
        }
        let bytes = emitter.code.finalize().expect("every label is defined");
        let mut code = MutableBuffer::new(bytes.len().max(1)).ok()?;
        code.set_len(bytes.len());
        code.copy_from_slice(&bytes);
        let named = ops.iter().flat_map(|op| op.args.into_iter().chain([op.out]));
        let registers = named.max().map_or(0, |last| usize::from(last) + 1);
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

/// The operations that are not worth their own code. They are total, so this never unwinds. A register is assigned
/// once, so `out` is none of the others.
extern "sysv64" fn apply(out: &mut U256, a: &U256, b: &U256, c: &U256, pure: Pure) {
    *out = pure.apply(a, b, c);
}

/// The offset of one limb of a register.
fn at(reg: Reg, limb: usize) -> i32 {
    (WORD * usize::from(reg) + 8 * limb) as i32
}

struct Emitter<K> {
    code: VecAssembler<X64Relocation>,
    known: K,
    /// For each guard, where it goes if it fails, and its index.
    exits: Vec<(DynamicLabel, usize)>,
}

impl<K: Fn(Reg) -> Known> Emitter<K> {
    fn limbs(&self, reg: Reg) -> usize {
        (self.known)(reg).limbs.into()
    }

    fn operation(&mut self, op: &Op, index: usize) {
        let Op { code, out, args: [a, b, _], imm } = *op;
        if let Code::Pure(pure) = code {
            let written = self.pure(pure, op);
            return self.clear_from(out, written);
        }
        if code == Code::Calldata {
            for limb in 0..4 {
                let from = i32::from(imm) + 24 - 8 * limb as i32;
                asm!(self; mov rax, [rsi + from]; bswap rax; mov [rdi + at(out, limb)], rax);
            }
            return;
        }
        match code {
            Code::ExpectZero | Code::ExpectNonZero => self.test(a),
            Code::ExpectEqual => self.test_difference(a, b),
            _ => self.compare(a, b, self.limbs(a).max(self.limbs(b))),
        }
        let exit = self.code.new_dynamic_label();
        self.exits.push((exit, index));
        match code {
            Code::ExpectZero | Code::ExpectEqual => asm!(self; jnz =>exit),
            Code::ExpectNonZero => asm!(self; jz =>exit),
            Code::ExpectLess => asm!(self; jnc =>exit),
            Code::ExpectAtLeast => asm!(self; jc =>exit),
            other => unreachable!("{other:?} is no guard"),
        }
    }

    /// Gives how many limbs of the result it has written. The rest are zero.
    fn pure(&mut self, pure: Pure, op: &Op) -> usize {
        use Pure::*;
        let Op { out, args: [a, b, c], .. } = *op;
        let limbs = if matches!(pure, AddGas | SubGas) { 1 } else { self.limbs(out) };
        match (pure, (self.known)(a).small.map(usize::from)) {
            (Add | AddGas | Sub | SubGas | And | Or | Xor | Not, _) => {
                for limb in 0..limbs {
                    let b = at(b, limb);
                    asm!(self; mov rax, [rdi + at(a, limb)]);
                    match (pure, limb) {
                        (Add | AddGas, 0) => asm!(self; add rax, [rdi + b]),
                        (Add, _) => asm!(self; adc rax, [rdi + b]),
                        (Sub | SubGas, 0) => asm!(self; sub rax, [rdi + b]),
                        (Sub, _) => asm!(self; sbb rax, [rdi + b]),
                        (And, _) => asm!(self; and rax, [rdi + b]),
                        (Or, _) => asm!(self; or rax, [rdi + b]),
                        (Xor, _) => asm!(self; xor rax, [rdi + b]),
                        _ => asm!(self; not rax),
                    }
                    asm!(self; mov [rdi + at(out, limb)], rax);
                }
            }
            (Lt | SLt | Eq | IsZero, _) => {
                asm!(self; xor edx, edx);
                match pure {
                    Lt => self.compare(a, b, self.limbs(a).max(self.limbs(b))),
                    SLt => self.compare(a, b, 4),
                    Eq => self.test_difference(a, b),
                    _ => self.test(a),
                }
                match pure {
                    Lt => asm!(self; setc dl),
                    SLt => asm!(self; setl dl),
                    _ => asm!(self; setz dl),
                }
                asm!(self; mov [rdi + at(out, 0)], rdx);
                return 1;
            }
            (Select, _) => {
                self.test(a);
                for limb in 0..limbs {
                    asm!(self; mov rax, [rdi + at(b, limb)]; cmovz rax, [rdi + at(c, limb)]; mov [rdi + at(out, limb)], rax);
                }
            }
            (Mul, _) => self.multiply(out, a, b, limbs),
            (Shl, Some(by @ ..256)) => self.shift_left(out, b, by, limbs),
            (Shr | Sar, Some(by @ ..256)) => self.shift_right(out, b, by, limbs, pure == Sar),
            (SignExtend, Some(byte @ ..31)) => {
                let (top, spare) = (byte / 8, 56 - 8 * (byte % 8) as i8);
                for limb in 0..4 {
                    if limb <= top {
                        asm!(self; mov rax, [rdi + at(b, limb)]);
                    }
                    match limb.checked_sub(top) {
                        Some(0) => asm!(self; shl rax, spare; sar rax, spare),
                        Some(1) => asm!(self; sar rax, 63),
                        _ => {}
                    }
                    asm!(self; mov [rdi + at(out, limb)], rax);
                }
                return 4;
            }
            _ => {
                assert!(!op.args.contains(&out));
                // The third push aligns the stack.
                asm!(self
                    ; push rdi; push rsi; push rax
                    ; lea rsi, [rdi + at(a, 0)]; lea rdx, [rdi + at(b, 0)]; lea rcx, [rdi + at(c, 0)]
                    ; add rdi, at(out, 0); mov r8d, pure as i32
                    ; mov rax, QWORD apply as *const () as i64; call rax
                    ; pop rax; pop rsi; pop rdi; xorps xmm0, xmm0
                );
                return 4;
            }
        }
        limbs
    }

    fn clear_from(&mut self, out: Reg, limb: usize) {
        match limb {
            1 => asm!(self; movups [rdi + at(out, 1)], xmm0; movq [rdi + at(out, 3)], xmm0),
            2 => asm!(self; movups [rdi + at(out, 2)], xmm0),
            3 => asm!(self; movq [rdi + at(out, 3)], xmm0),
            _ => {}
        }
    }

    /// Sets the zero flag if `a` is zero.
    fn test(&mut self, a: Reg) {
        asm!(self; mov rax, [rdi + at(a, 0)]);
        match self.limbs(a) {
            1 => asm!(self; test rax, rax),
            limbs => (1..limbs).for_each(|limb| asm!(self; or rax, [rdi + at(a, limb)])),
        }
    }

    /// Sets the zero flag if they are equal.
    fn test_difference(&mut self, a: Reg, b: Reg) {
        asm!(self; mov rax, [rdi + at(a, 0)]; xor rax, [rdi + at(b, 0)]);
        for limb in 1..self.limbs(a).max(self.limbs(b)) {
            asm!(self; mov rcx, [rdi + at(a, limb)]; xor rcx, [rdi + at(b, limb)]; or rax, rcx);
        }
    }

    /// Sets the carry, sign and overflow flags as for `a - b`.
    fn compare(&mut self, a: Reg, b: Reg, limbs: usize) {
        asm!(self; mov rax, [rdi + at(a, 0)]; cmp rax, [rdi + at(b, 0)]);
        (1..limbs).for_each(|limb| asm!(self; mov rax, [rdi + at(a, limb)]; sbb rax, [rdi + at(b, limb)]));
    }

    /// Column by column, so that a carry never passes more than two limbs.
    #[expect(
        clippy::useless_conversion,
        reason = "the assembler converts any register that is chosen at run time"
    )]
    fn multiply(&mut self, out: Reg, a: Reg, b: Reg, limbs: usize) {
        let sum = |limb: usize| PRODUCT + limb as u8;
        (0..limbs).for_each(|limb| asm!(self; xor Rd(sum(limb)), Rd(sum(limb))));
        let (a_limbs, b_limbs) = (self.limbs(a), self.limbs(b));
        for column in 0..limbs {
            for i in (0..=column).filter(|i| *i < a_limbs && column - i < b_limbs) {
                asm!(self; mov rax, [rdi + at(a, i)]; mul QWORD [rdi + at(b, column - i)]; add Rq(sum(column)), rax);
                if column + 1 < limbs {
                    asm!(self; adc Rq(sum(column + 1)), rdx);
                }
                if column + 2 < limbs {
                    asm!(self; adc Rq(sum(column + 2)), 0);
                }
            }
            asm!(self; mov [rdi + at(out, column)], Rq(sum(column)));
        }
    }

    fn shift_left(&mut self, out: Reg, word: Reg, by: usize, limbs: usize) {
        let bits = (by % 64) as i8;
        for limb in 0..limbs {
            match limb.checked_sub(by / 64) {
                None => asm!(self; xor eax, eax),
                Some(from) if bits == 0 => asm!(self; mov rax, [rdi + at(word, from)]),
                Some(0) => asm!(self; mov rax, [rdi + at(word, 0)]; shl rax, bits),
                Some(from) => {
                    asm!(self; mov rax, [rdi + at(word, from)]; mov rdx, [rdi + at(word, from - 1)]; shld rax, rdx, bits)
                }
            }
            asm!(self; mov [rdi + at(out, limb)], rax);
        }
    }

    fn shift_right(&mut self, out: Reg, word: Reg, by: usize, limbs: usize, is_signed: bool) {
        let bits = (by % 64) as i8;
        // `rcx` is what comes in from the left.
        match is_signed {
            true => asm!(self; mov rcx, [rdi + at(word, 3)]; sar rcx, 63),
            false => asm!(self; xor ecx, ecx),
        }
        for limb in 0..limbs {
            match limb + by / 64 {
                4.. => asm!(self; mov rax, rcx),
                from if bits == 0 => asm!(self; mov rax, [rdi + at(word, from)]),
                3 => asm!(self; mov rax, [rdi + at(word, 3)]; shrd rax, rcx, bits),
                from => {
                    asm!(self; mov rax, [rdi + at(word, from)]; mov rdx, [rdi + at(word, from + 1)]; shrd rax, rdx, bits)
                }
            }
            asm!(self; mov [rdi + at(out, limb)], rax);
        }
    }
}
