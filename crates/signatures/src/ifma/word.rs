//! The machine word that the formulas are written in, and the vector that holds eight.

use std::{arch::x86_64::*, array::from_fn};

pub const LANES: usize = 8;
/// How many bits of each factor IFMA reads.
pub const LIMB_BITS: u32 = 52;

/// A 64-bit number. No operation may wrap, and factors must fit in [`LIMB_BITS`].
pub trait Word: Copy {
    /// It takes a `self` so that no word can be made where the instructions are missing.
    fn constant(self, value: u64) -> Self;
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn low_bits(self, bits: u32) -> Self;
    fn shift_left(self, bits: u32) -> Self;
    fn shift_right(self, bits: u32) -> Self;
    /// Adds the low 52 bits of the product.
    fn plus_low(self, a: Self, b: Self) -> Self;
    /// Adds the high 52 bits of the product.
    fn plus_high(self, a: Self, b: Self) -> Self;

    /// Adds a product that must have no high half.
    #[inline(always)]
    fn plus_product(self, a: Self, b: Self) -> Self {
        self.plus_low(a, b)
    }
}

/// A bit for each lane.
pub fn mask(is_set: impl Fn(usize) -> bool) -> u8 {
    (0..LANES).fold(0, |mask, lane| mask | u8::from(is_set(lane)) << lane)
}

/// Eight words. The first can only be made by code that has the instructions, so to hold one proves that they exist.
#[derive(Clone, Copy)]
pub struct Vector(__m512i);

/// Trait methods cannot require a processor's features, so the compiler cannot see this for itself.
macro_rules! vector {
    ($instruction:expr) => {{
        #[expect(unsafe_code)]
        // SAFETY: the method has a `Vector`, so the instruction exists. None of these touches memory.
        let result = unsafe { $instruction };
        Vector(result)
    }};
}

impl Vector {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(lanes: [u64; LANES]) -> Self {
        let [a, b, c, d, e, f, g, h] = from_fn(|lane| lanes[lane] as i64);
        Self(_mm512_setr_epi64(a, b, c, d, e, f, g, h))
    }

    #[inline(always)]
    #[expect(unsafe_code)]
    pub fn lanes(self) -> [u64; LANES] {
        // SAFETY: both are 64 bytes, of which any value is valid.
        unsafe { std::mem::transmute(self.0) }
    }

    /// Swaps rows and columns.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn transpose(mut rows: [Self; LANES]) -> [Self; LANES] {
        // Each round swaps one bit of a word's row with that bit of its lane. The second row's lanes count from 8.
        let rounds = [
            (1, [0, 8, 2, 10, 4, 12, 6, 14], [1, 9, 3, 11, 5, 13, 7, 15]),
            (2, [0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]),
            (4, [0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15]),
        ];
        for (bit, first, second) in rounds {
            for row in 0..LANES {
                if row & bit == 0 {
                    let (a, b) = (rows[row].0, rows[row | bit].0);
                    rows[row] = Self(_mm512_permutex2var_epi64(a, Self::new(first).0, b));
                    rows[row | bit] = Self(_mm512_permutex2var_epi64(a, Self::new(second).0, b));
                }
            }
        }
        rows
    }

    /// Takes the lanes of `mask` from `other`.
    #[inline(always)]
    pub fn blend(self, mask: u8, other: Self) -> Self {
        vector!(_mm512_mask_blend_epi64(mask, self.0, other.0))
    }
}

impl Word for Vector {
    #[inline(always)]
    fn constant(self, value: u64) -> Self {
        vector!(_mm512_set1_epi64(value as i64))
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        vector!(_mm512_add_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        vector!(_mm512_sub_epi64(self.0, other.0))
    }

    #[inline(always)]
    fn low_bits(self, bits: u32) -> Self {
        vector!(_mm512_and_si512(self.0, self.constant((1 << bits) - 1).0))
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        vector!(_mm512_sllv_epi64(self.0, self.constant(bits.into()).0))
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        vector!(_mm512_srlv_epi64(self.0, self.constant(bits.into()).0))
    }

    #[inline(always)]
    fn plus_low(self, a: Self, b: Self) -> Self {
        vector!(_mm512_madd52lo_epu64(self.0, a.0, b.0))
    }

    #[inline(always)]
    fn plus_high(self, a: Self, b: Self) -> Self {
        vector!(_mm512_madd52hi_epu64(self.0, a.0, b.0))
    }
}
