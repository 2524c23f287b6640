//! Numbers modulo `p = 2²⁵⁶ − 2³² − 977`, in five limbs of 52 bits, the least significant first.
//!
//! Everything is inlined, and uses loops rather than plain closures, so that it is compiled with its caller's instructions.

use super::word::{LIMB_BITS, Word};
use alloy_primitives::{U256, uint};
use ark_ff::PrimeField;
use ark_secp256k1::Fq;
use std::ops::{Add, Mul, Neg};

/// The bits of the last limb that lie below 2²⁵⁶.
pub const TOP_BITS: u32 = 48;
pub const MODULUS: U256 = U256::from_limbs(Fq::MODULUS.0);
const MODULUS_LIMBS: [u64; 5] = limbs(MODULUS);
/// 2²⁵⁶ modulo `p`.
const WRAP: u64 = (1 << 32) + 977;
/// Makes up, modulo `p`, for the 2⁵¹ that a word which [rounds](Word::ROUNDS) adds in each step of a multiplication.
const UNROUND: [u64; 5] =
    limbs(uint!(0xfff7ffffe1757ffefffffc2edfffe7ffffa4667ffdfffff85de7ffceffff44ff_U256));

pub const fn limbs(number: U256) -> [u64; 5] {
    const LIMB: u64 = (1 << LIMB_BITS) - 1;
    let [a, b, c, d] = number.into_limbs();
    [a & LIMB, (a >> 52 | b << 12) & LIMB, (b >> 40 | c << 24) & LIMB, (c >> 28 | d << 36) & LIMB, d >> 16]
}

/// The least number that an [`Element`]'s limbs stand for.
pub fn number([a, b, c, d, e]: [u64; 5]) -> U256 {
    let low = U256::from_limbs([a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16]);
    low.add_mod(U256::from((e >> TOP_BITS) * WRAP), MODULUS)
}

/// Fit to be multiplied: four limbs are below 2⁵², and the last is at most 2⁴⁸ + 2⁸. It may be `p` or more.
#[derive(Clone, Copy)]
pub struct Element<W>(pub [W; 5]);

/// A sum of elements, before its carries.
#[derive(Clone, Copy)]
pub struct Loose<W>([W; 5]);

impl<W: Word> Element<W> {
    #[inline(always)]
    pub fn constant(self, number: U256) -> Self {
        let ([a, b, c, d, e], word) = (limbs(number), self.0[0]);
        Self([word.constant(a), word.constant(b), word.constant(c), word.constant(d), word.constant(e)])
    }

    #[inline(always)]
    pub fn loose(self) -> Loose<W> {
        Loose(self.0)
    }

    #[inline(always)]
    pub fn squared(self) -> Self {
        self.0[0].multiplication(
            #[inline(always)]
            || Self::reduce(self.square_columns()),
        )
    }

    #[inline(always)]
    fn square_columns(&self) -> [W; 10] {
        let (a, mut columns) = (self.0, [self.0[0].constant(0); 10]);
        for i in 0..5 {
            for j in i + 1..5 {
                columns[i + j] = columns[i + j].plus_low(a[i], a[j]);
                columns[i + j + 1] = columns[i + j + 1].plus_high(a[i], a[j]);
            }
        }
        for i in 0..5 {
            columns[2 * i] = columns[2 * i].shift_left(1).plus_low(a[i], a[i]);
            columns[2 * i + 1] = columns[2 * i + 1].shift_left(1).plus_high(a[i], a[i]);
        }
        columns
    }

    #[inline(always)]
    fn product_columns(&self, other: &Self) -> [W; 10] {
        // The halves are summed apart, which halves the longest chain of dependent instructions.
        let zero = self.0[0].constant(0);
        let mut halves = [[zero; 10]; 2];
        // The compiler would not unroll a loop this large.
        self.add_row(4, other, &mut halves);
        self.add_row(3, other, &mut halves);
        self.add_row(2, other, &mut halves);
        self.add_row(1, other, &mut halves);
        self.add_row(0, other, &mut halves);
        let [mut low, high] = halves;
        for i in 0..10 {
            low[i] = low[i].plus(high[i]);
        }
        low
    }

    #[inline(always)]
    fn add_row(&self, i: usize, other: &Self, [low, high]: &mut [[W; 10]; 2]) {
        for j in (0..5).rev() {
            low[i + j] = low[i + j].plus_low(self.0[i], other.0[j]);
            high[i + j + 1] = high[i + j + 1].plus_high(self.0[i], other.0[j]);
        }
    }

    /// A square root, if there is one: the power `(p + 1) / 4`.
    #[inline(always)]
    pub fn root(self) -> Self {
        // Each step squares the last power so many times, and multiplies by an earlier one. Up to the
        // eleventh, the exponents are runs of 2, 3, 6, 9, 11, 22, 44, 88, 176, 220 and 223 ones.
        const STEPS: [(u32, usize); 13] = [
            (1, 0),
            (1, 0),
            (3, 2),
            (3, 2),
            (2, 1),
            (11, 5),
            (22, 6),
            (44, 7),
            (88, 8),
            (44, 7),
            (3, 2),
            (23, 6),
            (6, 1),
        ];
        let (mut powers, mut power) = ([self; STEPS.len() + 1], self);
        for (step, (squarings, earlier)) in STEPS.into_iter().enumerate() {
            for _ in 0..squarings {
                power = power.squared();
            }
            power = power * powers[earlier];
            powers[step + 1] = power;
        }
        power.squared().squared()
    }

    /// Folds the ten columns of a product into five.
    #[inline(always)]
    fn reduce(mut columns: [W; 10]) -> Self {
        for i in 5..9 {
            columns[i + 1] = columns[i + 1].plus(columns[i].shift_right(LIMB_BITS));
            columns[i] = columns[i].low_bits(LIMB_BITS);
        }
        // The sixth column counts 2²⁶⁰.
        let (word, spare_bits) = (columns[0], LIMB_BITS - TOP_BITS);
        let (wrap, column_wrap) = (word.constant(WRAP), word.constant(WRAP << spare_bits));
        if W::ROUNDS {
            for i in 0..5 {
                columns[i] = columns[i].plus(word.constant(UNROUND[i]));
            }
        }
        for i in 0..4 {
            columns[i] = columns[i].plus_low(columns[i + 5], column_wrap);
            columns[i + 1] = columns[i + 1].plus_high(columns[i + 5], column_wrap);
        }
        let [a, b, c, d, e, .., last] = columns;
        let (e, sixth) = (e.plus_low(last, column_wrap), word.constant(0).plus_high(last, column_wrap));
        let excess = sixth.shift_left(spare_bits).plus(e.shift_right(TOP_BITS));
        Self::carry([a.plus_low(excess, wrap), b.plus_high(excess, wrap), c, d, e.low_bits(TOP_BITS)])
    }

    #[inline(always)]
    fn carry(mut limbs: [W; 5]) -> Self {
        for i in 0..4 {
            limbs[i + 1] = limbs[i + 1].plus(limbs[i].shift_right(LIMB_BITS));
            limbs[i] = limbs[i].low_bits(LIMB_BITS);
        }
        Self(limbs)
    }
}

impl<W: Word> Mul for Element<W> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.0[0].multiplication(
            #[inline(always)]
            || Self::reduce(self.product_columns(&other)),
        )
    }
}

impl<W: Word> Neg for Element<W> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        self.constant(U256::ZERO).loose().minus(self.loose(), 2).tight()
    }
}

impl<W: Word> Loose<W> {
    /// Adds `moduli · p` first, which must be at least `other` in every limb.
    #[inline(always)]
    pub fn minus(mut self, other: Self, moduli: u64) -> Self {
        for (i, limb) in self.0.iter_mut().enumerate() {
            *limb = limb.plus(limb.constant(MODULUS_LIMBS[i] * moduli)).minus(other.0[i]);
        }
        self
    }

    /// Multiplies by `2^bits`.
    #[inline(always)]
    pub fn shift_left(mut self, bits: u32) -> Self {
        for limb in &mut self.0 {
            *limb = limb.shift_left(bits);
        }
        self
    }

    #[inline(always)]
    pub fn tight(self) -> Element<W> {
        let [a, b, c, d, e] = self.0;
        Element::carry([a.plus_product(e.shift_right(TOP_BITS), WRAP), b, c, d, e.low_bits(TOP_BITS)])
    }
}

impl<W: Word> Add for Loose<W> {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for (i, limb) in self.0.iter_mut().enumerate() {
            *limb = limb.plus(other.0[i]);
        }
        self
    }
}
