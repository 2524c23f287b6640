//! The code for each operation, limb by limb.

use super::emitter::{Alu, Cpu, Emitter, Limb, R8, RAX, RCX, RDX, ZERO};
use crate::{
    calls::Memory,
    program::{COSTS, Code, Op, Pure, Reg},
};
use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};

const CMOVZ: &[u8] = &[0x0f, 0x44];
const IMUL: &[u8] = &[0x0f, 0xaf];
/// An opcode and its digit.
const MUL: (&[u8], u8) = (&[0xf7], 4);

impl Emitter<'_> {
    pub fn operation(&mut self, op: &Op) {
        let Op { code, out, args: [_, b, _], imm } = *op;
        match code {
            Code::Constant => self.store_constant(out),
            Code::Pure(pure) => {
                self.approach(out);
                let written = self.pure(pure, op);
                self.clear_from(out, written);
            }
            Code::Calldata => {
                asm!(self; lea rdx, [r13 + i32::from(imm) + 32]);
                self.load_word(out);
            }
            Code::Load => {
                self.reach(op);
                self.load_word(out);
            }
            Code::Store => {
                self.reach(op);
                for (limb, to) in (0..4).zip([-8, -16, -24, -32]) {
                    self.load(RAX, self.limb(b, limb));
                    asm!(self; bswap rax; mov [BYTE rdx + to], rax);
                }
            }
            other => unreachable!("{other:?} has no machine code"),
        }
    }

    /// That which ends at `rdx`.
    fn load_word(&mut self, out: Reg) {
        self.approach(out);
        for (limb, from) in (0..4).zip([-8, -16, -24, -32]) {
            asm!(self; mov rax, [BYTE rdx + from]; bswap rax);
            self.store(out, limb, RAX);
        }
    }

    /// Grows the memory to hold the word at the first operand, and leaves in `rdx` where that ends.
    fn reach(&mut self, op: &Op) {
        let too_far = self.exit(op);
        self.unless_narrow(op.args[0], 1, too_far);
        self.load(RDX, self.limb(op.args[0], 0));
        asm!(self; cmp rdx, Memory::FRAME_BYTES as i32 - 32; ja =>too_far; add rdx, BYTE 32);
        asm!(self; mov rax, [r15]; cmp rax, rdx; cmovb rax, rdx; mov [r15], rax; add rdx, r14);
    }

    pub fn guard(&mut self, op: &Op) {
        let Op { code, args: [a, b, _], .. } = *op;
        match code {
            Code::ExpectZero | Code::ExpectNonZero => self.test(a),
            Code::ExpectEqual => self.test_difference(a, b),
            _ => self.compare(a, b, self.limbs(a).max(self.limbs(b))),
        }
        let exit = self.exit(op);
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
        match (pure, self.known(a).constant.map(|constant| constant.saturating_to::<usize>())) {
            (Add | AddGas | Sub | SubGas | And | Or | Xor | Not, _) => {
                (0..limbs).for_each(|limb| self.combine(pure, op, limb));
            }
            (Lt | SLt | Eq | IsZero, _) => {
                asm!(self; xor r8d, r8d);
                match pure {
                    Lt => self.compare(a, b, self.limbs(a).max(self.limbs(b))),
                    SLt => self.compare(a, b, 4),
                    Eq => self.test_difference(a, b),
                    _ => self.test(a),
                }
                match pure {
                    Lt => asm!(self; setc r8b),
                    SLt => asm!(self; setl r8b),
                    _ => asm!(self; setz r8b),
                }
                self.store(out, 0, R8);
                return 1;
            }
            (Select, _) => {
                self.test(a);
                for limb in 0..limbs {
                    self.load(RAX, self.limb(b, limb));
                    self.with(CMOVZ, RAX, self.limb(c, limb));
                    self.store(out, limb, RAX);
                }
            }
            (Mul, _) => self.multiply(out, a, b, limbs),
            (Shl, Some(by @ ..256)) => self.shift_left(out, b, by, limbs),
            (Shr | Sar, Some(by @ ..256)) => self.shift_right(out, b, by, limbs, pure == Sar),
            (SignExtend, Some(byte @ ..31)) => {
                self.sign_extend(out, b, byte);
                return 4;
            }
            (Forward, _) => {
                self.forward(out, a, b);
                return 1;
            }
            (StoreCost, _) => {
                self.store_cost(out, a, b, c);
                return 1;
            }
            (Shl | Shr | Div | Mod | MulFits | StoreRefund, _) => {
                self.or_call(pure, op, |this, rare| {
                    let written = this.usual_case(pure, op, rare);
                    this.clear_from(out, written);
                });
                return 4;
            }
            _ => {
                self.call(pure, op);
                return 4;
            }
        }
        limbs
    }

    /// Like [`Self::pure`], for operands that take little code. For others it jumps to `rare`.
    fn usual_case(&mut self, pure: Pure, op: &Op, rare: DynamicLabel) -> usize {
        let Op { out, args: [a, b, c], .. } = *op;
        match pure {
            Pure::Shl | Pure::Shr => {
                self.unless_narrow(a, 1, rare);
                self.load(RCX, self.limb(a, 0));
                asm!(self; cmp rcx, 63; ja =>rare);
                for limb in 0..self.limbs(out) {
                    let neighbour = if pure == Pure::Shl { limb.wrapping_sub(1) } else { limb + 1 };
                    self.load(RAX, self.limb(b, limb));
                    self.load(RDX, self.limb(b, neighbour));
                    match pure {
                        Pure::Shl => asm!(self; shld rax, rdx, cl),
                        _ => asm!(self; shrd rax, rdx, cl),
                    }
                    self.store(out, limb, RAX);
                }
                self.limbs(out)
            }
            // By one limb. Each remainder is less than the divisor, so no quotient overflows.
            Pure::Div | Pure::Mod => {
                self.unless_narrow(b, 1, rare);
                self.load(RCX, self.limb(b, 0));
                asm!(self; test rcx, rcx; jz =>rare; xor edx, edx);
                for limb in (0..self.limbs(a)).rev() {
                    self.load(RAX, self.limb(a, limb));
                    asm!(self; div rcx);
                    if pure == Pure::Div {
                        self.store(out, limb, RAX);
                    }
                }
                if pure == Pure::Div {
                    return self.limbs(a);
                }
                self.store(out, 0, RDX);
                1
            }
            Pure::MulFits => {
                self.unless_narrow(a, 2, rare);
                self.unless_narrow(b, 2, rare);
                self.test(b);
                asm!(self; jz =>rare; mov eax, 1);
                self.store(out, 0, RAX);
                1
            }
            // There is no refund unless a slot is or was cleared, or gets its original value back.
            _ => {
                for word in [b, c] {
                    self.test(word);
                    asm!(self; jz =>rare);
                }
                self.test_difference(a, c);
                asm!(self; jz =>rare);
                0
            }
        }
    }

    /// One limb of a sum, a difference or a bitwise operation. A carry stays in the flags.
    fn combine(&mut self, pure: Pure, &Op { out, args: [a, b, _], .. }: &Op, limb: usize) {
        use Pure::*;
        let other = if pure == Not { Limb::Fixed(u64::MAX) } else { self.limb(b, limb) };
        let alu = match (pure, limb) {
            (Add | AddGas, 0) => Alu::Add,
            (Add, _) => Alu::Adc,
            (Sub | SubGas, 0) => Alu::Sub,
            (Sub, _) => Alu::Sbb,
            (And, _) => Alu::And,
            (Or, _) => Alu::Or,
            _ => Alu::Xor,
        };
        self.load(RAX, self.limb(a, limb));
        if !matches!((alu, other), (Alu::And, Limb::Fixed(u64::MAX)) | (Alu::Or | Alu::Xor, ZERO)) {
            self.alu(alu, RAX, other);
        }
        self.store(out, limb, RAX);
    }

    /// Sets the zero flag if `a` is zero.
    fn test(&mut self, a: Reg) {
        self.test_from(a, 0);
    }

    fn test_from(&mut self, a: Reg, first: usize) {
        self.load(RAX, self.limb(a, first));
        if self.limbs(a) == first + 1 {
            asm!(self; test rax, rax);
        }
        (first + 1..self.limbs(a)).for_each(|limb| self.alu(Alu::Or, RAX, self.limb(a, limb)));
    }

    /// Jumps to `wide` unless `a` fits in this many limbs.
    fn unless_narrow(&mut self, a: Reg, limbs: usize, wide: DynamicLabel) {
        if self.limbs(a) > limbs {
            self.test_from(a, limbs);
            asm!(self; jnz =>wide);
        }
    }

    /// Sets the zero flag if they are equal.
    fn test_difference(&mut self, a: Reg, b: Reg) {
        self.load(RAX, self.limb(a, 0));
        self.alu(Alu::Xor, RAX, self.limb(b, 0));
        for limb in 1..self.limbs(a).max(self.limbs(b)) {
            match (self.limb(a, limb), self.limb(b, limb)) {
                (only, ZERO) | (ZERO, only) => self.alu(Alu::Or, RAX, only),
                (a, b) => {
                    self.load(RDX, a);
                    self.alu(Alu::Xor, RDX, b);
                    asm!(self; or rax, rdx);
                }
            }
        }
    }

    /// Sets the carry, sign and overflow flags as for `a - b`.
    fn compare(&mut self, a: Reg, b: Reg, limbs: usize) {
        for limb in 0..limbs {
            self.load(RAX, self.limb(a, limb));
            self.alu(if limb == 0 { Alu::Cmp } else { Alu::Sbb }, RAX, self.limb(b, limb));
        }
    }

    /// Column by column, so that a carry never passes more than two limbs. `r8` to `r11` hold the sums.
    fn multiply(&mut self, out: Reg, a: Reg, b: Reg, limbs: usize) {
        let sum = |limb: usize| R8 + limb as Cpu;
        (0..limbs).for_each(|limb| self.direct(&[Alu::Xor as u8], sum(limb), sum(limb)));
        for column in 0..limbs {
            for i in 0..=column {
                let (x, y) = (self.limb(a, i), self.limb(b, column - i));
                if x == ZERO || y == ZERO {
                    continue;
                }
                self.load(RAX, y);
                match column + 1 < limbs {
                    true => self.with(MUL.0, MUL.1, x),
                    false => self.with(IMUL, RAX, x),
                }
                self.direct(&[Alu::Add as u8], sum(column), RAX);
                if column + 1 < limbs {
                    self.direct(&[Alu::Adc as u8], sum(column + 1), RDX);
                }
                if column + 2 < limbs {
                    self.alu(Alu::Adc, sum(column + 2), ZERO);
                }
            }
            self.store(out, column, sum(column));
        }
    }

    fn shift_left(&mut self, out: Reg, word: Reg, by: usize, limbs: usize) {
        let bits = (by % 64) as i8;
        for limb in 0..limbs {
            let from = limb.wrapping_sub(by / 64);
            self.load(RAX, self.limb(word, from));
            match self.limb(word, from.wrapping_sub(1)) {
                _ if bits == 0 || limb < by / 64 => {}
                ZERO => asm!(self; shl rax, bits),
                lower => {
                    self.load(RDX, lower);
                    asm!(self; shld rax, rdx, bits);
                }
            }
            self.store(out, limb, RAX);
        }
    }

    fn shift_right(&mut self, out: Reg, word: Reg, by: usize, limbs: usize, is_signed: bool) {
        let bits = (by % 64) as i8;
        for limb in 0..limbs {
            let from = limb + by / 64;
            self.load(RAX, self.limb(word, if is_signed { from.min(3) } else { from }));
            match self.limb(word, from + 1) {
                _ if is_signed && from > 3 => asm!(self; sar rax, 63),
                _ if bits == 0 => {}
                _ if is_signed && from == 3 => asm!(self; sar rax, bits),
                ZERO => asm!(self; shr rax, bits),
                higher => {
                    self.load(RDX, higher);
                    asm!(self; shrd rax, rdx, bits);
                }
            }
            self.store(out, limb, RAX);
        }
    }

    fn sign_extend(&mut self, out: Reg, word: Reg, byte: usize) {
        let (top, spare) = (byte / 8, 56 - 8 * (byte % 8) as i8);
        for limb in 0..4 {
            if limb <= top {
                self.load(RAX, self.limb(word, limb));
            }
            match limb.checked_sub(top) {
                Some(0) => asm!(self; shl rax, spare; sar rax, spare),
                Some(1) => asm!(self; sar rax, 63),
                _ => {}
            }
            self.store(out, limb, RAX);
        }
    }

    /// All but a 64th of the gas that is left, or what is asked for if that is less.
    fn forward(&mut self, out: Reg, left: Reg, asked: Reg) {
        self.load(R8, self.limb(left, 0));
        asm!(self; mov rax, r8; shr rax, 6; sub r8, rax);
        if self.known(asked).constant.is_none_or(|asked| u64::try_from(asked).is_ok()) {
            self.load(RDX, self.limb(asked, 0));
            if self.limbs(asked) > 1 {
                self.test_from(asked, 1);
                asm!(self; cmovnz rdx, r8);
            }
            asm!(self; cmp rdx, r8; cmovb r8, rdx);
        }
        self.store(out, 0, R8);
    }

    /// Only the first change of a slot costs more.
    fn store_cost(&mut self, out: Reg, original: Reg, present: Reg, new: Reg) {
        self.load(R8, Limb::Fixed(COSTS.sstore_reset_without_cold_load_cost()));
        self.test(original);
        self.with(CMOVZ, R8, Limb::Fixed(COSTS.sstore_set_without_load_cost()));
        asm!(self; xor r9d, r9d);
        self.test_difference(present, new);
        asm!(self; cmovz r8, r9);
        if original != present {
            self.test_difference(original, present);
            asm!(self; cmovnz r8, r9);
        }
        self.store(out, 0, R8);
    }
}
