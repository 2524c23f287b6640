//! Rewrites that hold for every value of the operands.

use super::graph::{Graph, ONE, Word, ZERO};
use crate::program::{Byte, Code, Pure, Reg};
use alloy_primitives::U256;
use std::array;

impl Graph {
    /// A simpler node for the operation, if there is one. Commutative operations have any constant second.
    pub(super) fn simplify(&mut self, pure: Pure, [a, b, c]: [Reg; 3]) -> Option<Reg> {
        use Pure::*;
        match (pure, a, b) {
            (Add | Sub | Or | Xor, _, ZERO) | (Mul | Div, _, ONE) => Some(a),
            (AddGas | SubGas, _, ZERO) if self.bits(a) <= 64 => Some(a),
            (Shl | Shr | Sar, ZERO, _) => Some(b),
            (Mul | Div | Mod | And | Lt, _, ZERO) | (Div | Mod, ZERO, _) => Some(ZERO),
            (Sub | Xor | Lt | SLt, ..) if a == b => Some(ZERO),
            (Eq, ..) if a == b => Some(ONE),
            (Eq, _, ZERO) => Some(self.unary(IsZero, a)),
            (Eq, ..) => {
                let factor = |dividend: Reg, quotient: Reg| {
                    let [product, divisor, _] = self.operands_of(Div, quotient)?;
                    let [x, y, _] = self.operands_of(Mul, product)?;
                    ([x, y] == [dividend, divisor] || [y, x] == [dividend, divisor])
                        .then_some((dividend, divisor))
                };
                let (a, b) = factor(a, b).or_else(|| factor(b, a))?;
                Some(self.binary(MulFits, a, b))
            }
            (MulFits, ..) if self.known_truth(b) == Some(true) && self.bits(a) + self.bits(b) <= 256 => {
                Some(ONE)
            }
            (Lt, ZERO, _) => {
                let is_zero = self.unary(IsZero, b);
                Some(self.unary(IsZero, is_zero))
            }
            (Lt, ..) if self.known(b).is_some_and(|limit| limit.bit_len() > self.bits(a)) => Some(ONE),
            (Lt, ..) if self.known(a).is_some_and(|limit| limit.trailing_ones() >= self.bits(b)) => {
                Some(ZERO)
            }
            (IsZero, ..) => {
                self.operands_of(IsZero, a).map(|[inner, ..]| inner).filter(|inner| self.bits(*inner) <= 1)
            }
            (Select, ..) if b == c => Some(b),
            (Select, ..) => match (self.known_truth(a), self.operands_of(IsZero, a)) {
                (Some(holds), _) => Some(if holds { b } else { c }),
                (None, Some([negated, ..])) => Some(self.apply(Select, [negated, c, b])),
                (None, None) => None,
            },
            (SignExtend, ..) => (self.operands_of(SignExtend, b)?[0] == a).then_some(b),
            (StoreCost | StoreRefund, ..) if b == c => Some(ZERO),
            (Mod | MulMod, ..) => {
                let power = self.known(if pure == Mod { b } else { c }).filter(|it| it.is_power_of_two())?;
                let (word, mask) =
                    (if pure == Mod { a } else { self.binary(Mul, a, b) }, self.constant(power - U256::ONE));
                Some(self.binary(And, word, mask))
            }
            (Mul | Div, ..) => {
                let power = self.known(b).filter(|factor| factor.is_power_of_two())?;
                let distance = self.number(power.trailing_zeros() as u64);
                Some(self.binary(if pure == Mul { Shl } else { Shr }, distance, a))
            }
            (Shl | Shr, ..) => {
                let distance = self.known(a)?.saturating_to::<usize>().min(256);
                let shifted =
                    distance.is_multiple_of(8).then(|| shift(&self.node(b).bytes, pure, distance / 8))?;
                Some(self.assemble(shifted))
            }
            (And | Or, ..) => {
                let merged = bytewise(pure, &self.node(a).bytes, &self.node(b).bytes)?;
                Some(self.assemble(merged))
            }
            (Byte, ..) => {
                let place = self.known(a).filter(|place| *place < U256::from(32))?;
                let mut bytes = self.node(ZERO).bytes;
                bytes[31] = self.node(b).bytes[place.to::<usize>()];
                Some(self.assemble(bytes))
            }
            _ => None,
        }
    }

    /// The node's operands, if it is that operation.
    pub(super) fn operands_of(&self, pure: Pure, reg: Reg) -> Option<[Reg; 3]> {
        self.node(reg).op.filter(|op| op.code == Code::Pure(pure)).map(|op| op.args)
    }
}

fn shift(bytes: &Word, direction: Pure, distance: usize) -> Word {
    array::from_fn(|at| {
        let from = if direction == Pure::Shl { Some(at + distance) } else { at.checked_sub(distance) };
        from.and_then(|from| bytes.get(from)).copied().unwrap_or(Byte::ZERO)
    })
}

/// AND or OR of two words, if each byte of the result is a constant or one operand's byte.
fn bytewise(pure: Pure, a: &Word, b: &Word) -> Option<Word> {
    let (neutral, absorbing) = if pure == Pure::And { (0xff, 0) } else { (0, 0xff) };
    let mut merged = *a;
    for (byte, other) in merged.iter_mut().zip(b) {
        *byte = match (*byte, *other) {
            (Byte::Const(a), Byte::Const(b)) => Byte::Const(if pure == Pure::And { a & b } else { a | b }),
            (Byte::Const(fixed), kept) | (kept, Byte::Const(fixed)) if fixed == neutral => kept,
            (Byte::Const(fixed), _) | (_, Byte::Const(fixed)) if fixed == absorbing => Byte::Const(fixed),
            (a, b) if a == b => a,
            _ => return None,
        };
    }
    Some(merged)
}
