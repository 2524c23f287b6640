//! Instructions on limbs, in their shortest forms. A routine runs straight through, so fetching its code is most of its time.
//!
//! A constant's limbs, and those known to be zero, become immediates. `rbx` moves along with the results, so that recent
//! ones are within a one-byte offset. Whatever is rare comes after all the rest.

use super::{MAX_KINDS, WORD};
use crate::{
    program::{Op, Pure, Reg},
    routine::{Kind, Known},
};
use alloy_primitives::U256;
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi, VecAssembler, x64::X64Relocation};

/// A processor register, by its number.
pub type Cpu = u8;
pub const RAX: Cpu = 0;
pub const RCX: Cpu = 1;
pub const RDX: Cpu = 2;
const RBX: Cpu = 3;
const RSI: Cpu = 6;
const RDI: Cpu = 7;
pub const R8: Cpu = 8;
/// Takes immediates that are too long for their instructions.
const SPARE: Cpu = RCX;

#[derive(Clone, Copy, PartialEq)]
pub enum Limb {
    Fixed(u64),
    /// An offset from the first register.
    Stored(i32),
}

pub const ZERO: Limb = Limb::Fixed(0);

/// The opcodes of `op r64, r/m64`. Each has its immediate forms' digit in bits 3 to 5.
#[derive(Clone, Copy, PartialEq)]
pub enum Alu {
    Add = 0x03,
    Or = 0x0b,
    Adc = 0x13,
    Sbb = 0x1b,
    And = 0x23,
    Sub = 0x2b,
    Xor = 0x33,
    Cmp = 0x3b,
}

/// Code that is seldom reached.
struct Detour {
    label: DynamicLabel,
    window: i32,
    op: Op,
    end: DetourEnd,
}

enum DetourEnd {
    /// The operation fails.
    Exit,
    /// The operation is left to the interpreter's function.
    Resume(DynamicLabel, Pure),
}

pub struct Emitter<'a> {
    pub code: VecAssembler<X64Relocation>,
    known: &'a [Known],
    /// How far `rbx` is past the first register.
    window: i32,
    detours: Vec<Detour>,
    pub handed: Vec<Op>,
    end: DynamicLabel,
}

type Function = extern "sysv64" fn(out: &mut U256, a: &U256, b: &U256, c: &U256);

/// Operations are total, so these never unwind. A register is assigned once, so `out` is none of the others.
macro_rules! functions {
    ($pure:expr; $($name:ident)*) => {
        match $pure {
            $(Pure::$name => {
                extern "sysv64" fn apply(out: &mut U256, a: &U256, b: &U256, c: &U256) {
                    *out = Pure::$name.apply_inline(a, b, c);
                }
                apply as Function
            })*
            other => unreachable!("{other:?} always has machine code"),
        }
    };
}

fn at(reg: Reg, limb: usize) -> i32 {
    (WORD * usize::from(reg) + 8 * limb) as i32
}

impl<'a> Emitter<'a> {
    pub fn new(known: &'a [Known]) -> Self {
        let mut code = VecAssembler::new(0);
        let end = code.new_dynamic_label();
        let mut this = Self { code, known, window: 0, detours: Vec::new(), handed: Vec::new(), end };
        // The last push aligns the stack. From the table's middle, every handler is within a one-byte offset.
        asm!(this; push rbx; push rbp; push r12; push r13; push r14; push r15; push rax);
        asm!(this; mov rbx, rdi; mov r13, rsi; mov r12, rdx; lea rbp, [rcx + 128]; mov r14, r8; mov r15, r9);
        asm!(this; xorps xmm0, xmm0);
        this
    }

    /// Has the routine's caller do an operation.
    pub fn hand_back(&mut self, op: &Op, kind: Kind) {
        self.call_handler(op, kind);
        asm!(self; xorps xmm0, xmm0);
    }

    fn call_handler(&mut self, op: &Op, kind: Kind) {
        assert!(usize::from(kind) < MAX_KINDS);
        let (number, handler, end) = (self.handed.len() as i32, (8 * i32::from(kind) - 128) as i8, self.end);
        self.handed.push(*op);
        self.store_constants(op);
        asm!(self; mov rdi, r12; mov esi, number; call QWORD [BYTE rbp + handler]; test al, al; jnz =>end);
    }

    /// Also gives the operations that it hands back, by their numbers.
    pub fn finish(mut self) -> (Vec<u8>, Vec<Op>) {
        let end = self.end;
        asm!(self; =>end; pop rax; pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx; ret);
        for Detour { label, window, op, end } in std::mem::take(&mut self.detours) {
            asm!(self; =>label);
            self.window = window;
            match end {
                DetourEnd::Exit => {
                    // The interpreter must find that it fails too.
                    self.call_handler(&op, 0);
                    asm!(self; ud2);
                }
                DetourEnd::Resume(resume, pure) => {
                    self.call(pure, &op);
                    asm!(self; jmp =>resume);
                }
            }
        }
        (self.code.finalize().expect("every label is defined"), self.handed)
    }

    /// Where to jump if an operation fails.
    pub fn exit(&mut self, op: &Op) -> DynamicLabel {
        self.detour(op, DetourEnd::Exit)
    }

    /// Emits `usual`, which writes the whole result unless it jumps to the label that it is given.
    pub fn or_call(&mut self, pure: Pure, op: &Op, usual: impl FnOnce(&mut Self, DynamicLabel)) {
        let resume = self.code.new_dynamic_label();
        let rare = self.detour(op, DetourEnd::Resume(resume, pure));
        usual(self, rare);
        asm!(self; =>resume);
    }

    fn detour(&mut self, op: &Op, end: DetourEnd) -> DynamicLabel {
        let label = self.code.new_dynamic_label();
        self.detours.push(Detour { label, window: self.window, op: *op, end });
        label
    }

    /// Has the interpreter's function do an operation.
    pub fn call(&mut self, pure: Pure, op: &Op) {
        assert!(!op.args.contains(&op.out));
        let function = functions!(pure; Div SDiv Mod SMod AddMod MulMod Exp SignExtend Byte Shl Shr Sar Clz MulFits StoreRefund);
        self.store_constants(op);
        for (cpu, reg) in [RSI, RDX, RCX, RDI].into_iter().zip(op.args.into_iter().chain([op.out])) {
            self.memory(true, &[0x8d], cpu, at(reg, 0));
        }
        asm!(self; mov rax, QWORD function as usize as i64; call rax; xorps xmm0, xmm0);
    }

    fn store_constants(&mut self, op: &Op) {
        op.operands().iter().for_each(|reg| self.store_constant(*reg));
    }

    pub fn store_constant(&mut self, reg: Reg) {
        if let Some(constant) = self.known(reg).constant {
            let limbs = self.limbs(reg);
            for limb in 0..limbs {
                self.load(RAX, Limb::Fixed(constant.as_limbs()[limb]));
                self.store(reg, limb, RAX);
            }
            self.clear_from(reg, limbs);
        }
    }

    pub fn known(&self, reg: Reg) -> Known {
        self.known.get(usize::from(reg)).copied().unwrap_or(Known::NOTHING)
    }

    pub fn limbs(&self, reg: Reg) -> usize {
        self.known(reg).limbs.into()
    }

    pub fn limb(&self, reg: Reg, limb: usize) -> Limb {
        match self.known(reg).constant {
            _ if limb >= self.limbs(reg) => ZERO,
            Some(constant) => Limb::Fixed(constant.as_limbs()[limb]),
            None => Limb::Stored(at(reg, limb)),
        }
    }

    /// Brings a register within reach, with room for two more. It changes the flags.
    pub fn approach(&mut self, reg: Reg) {
        if !(-128..=96).contains(&(at(reg, 0) - self.window)) {
            let distance = at(reg, 0) - WORD as i32 - self.window;
            self.alu(Alu::Add, RBX, Limb::Fixed(i64::from(distance) as u64));
            self.window += distance;
        }
    }

    /// It leaves the flags alone.
    pub fn load(&mut self, cpu: Cpu, limb: Limb) {
        match limb {
            Limb::Stored(offset) => self.memory(true, &[0x8b], cpu, offset),
            Limb::Fixed(value) => {
                let is_wide = value > u32::MAX.into();
                self.prefix(is_wide, 0, cpu);
                self.code.push(0xb8 | cpu & 7);
                self.code.extend(&value.to_le_bytes()[..if is_wide { 8 } else { 4 }]);
            }
        }
    }

    pub fn store(&mut self, reg: Reg, limb: usize, cpu: Cpu) {
        self.memory(true, &[0x89], cpu, at(reg, limb));
    }

    pub fn clear_from(&mut self, reg: Reg, limb: usize) {
        const MOVUPS: &[u8] = &[0x0f, 0x11];
        const MOVLPS: &[u8] = &[0x0f, 0x13];
        for limb in (limb..4).step_by(2) {
            self.memory(false, if limb == 3 { MOVLPS } else { MOVUPS }, 0, at(reg, limb));
        }
    }

    pub fn alu(&mut self, alu: Alu, cpu: Cpu, limb: Limb) {
        let Limb::Fixed(value) = limb else { return self.with(&[alu as u8], cpu, limb) };
        let Ok(short) = i32::try_from(value as i64) else { return self.with(&[alu as u8], cpu, limb) };
        let is_byte = i8::try_from(short).is_ok();
        self.direct(&[if is_byte { 0x83 } else { 0x81 }], alu as u8 >> 3, cpu);
        self.code.extend(&short.to_le_bytes()[..if is_byte { 1 } else { 4 }]);
    }

    /// An instruction of the form `opcode r64, r/m64`. For one with a single operand, `cpu` is the opcode's digit.
    pub fn with(&mut self, opcode: &[u8], cpu: Cpu, limb: Limb) {
        match limb {
            Limb::Stored(offset) => self.memory(true, opcode, cpu, offset),
            Limb::Fixed(_) => {
                self.load(SPARE, limb);
                self.direct(opcode, cpu, SPARE);
            }
        }
    }

    /// The same on two processor registers.
    pub fn direct(&mut self, opcode: &[u8], cpu: Cpu, other: Cpu) {
        self.prefix(true, cpu, other);
        self.code.extend(opcode);
        self.code.push(0xc0 | (cpu & 7) << 3 | other & 7);
    }

    fn memory(&mut self, is_wide: bool, opcode: &[u8], cpu: Cpu, offset: i32) {
        let offset = offset - self.window;
        let (mode, len) = if i8::try_from(offset).is_ok() { (0x40, 1) } else { (0x80, 4) };
        self.prefix(is_wide, cpu, RBX);
        self.code.extend(opcode);
        self.code.push(mode | (cpu & 7) << 3 | RBX);
        self.code.extend(&offset.to_le_bytes()[..len]);
    }

    /// REX, if it is needed.
    fn prefix(&mut self, is_wide: bool, cpu: Cpu, other: Cpu) {
        let bits = u8::from(is_wide) << 3 | (cpu >> 3) << 2 | other >> 3;
        self.code.extend((bits != 0).then_some(0x40 | bits));
    }
}
