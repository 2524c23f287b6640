//! Eight words in AVX-512, whose IFMA multiplies 52-bit integers.

use super::word::{Vector, Word, vector};
use std::{arch::x86_64::*, mem::transmute};

#[derive(Clone, Copy)]
pub struct Ifma(__m512i);

impl Ifma {
    pub fn detect() -> Option<Self> {
        let exists = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        exists.then(|| Self(vector!(_mm512_setzero_si512())))
    }
}

impl Word for Ifma {
    const ROUNDS: bool = false;

    #[inline(always)]
    fn constant(self, value: u64) -> Self {
        Self(vector!(_mm512_set1_epi64(value as i64)))
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Self(vector!(_mm512_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        Self(vector!(_mm512_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn low_bits(self, bits: u32) -> Self {
        Self(vector!(_mm512_and_si512(self.0, self.constant((1 << bits) - 1).0)))
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        Self(vector!(_mm512_sllv_epi64(self.0, self.constant(bits.into()).0)))
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        Self(vector!(_mm512_srlv_epi64(self.0, self.constant(bits.into()).0)))
    }

    #[inline(always)]
    fn plus_low(self, a: Self, b: Self) -> Self {
        Self(vector!(_mm512_madd52lo_epu64(self.0, a.0, b.0)))
    }

    #[inline(always)]
    fn plus_high(self, a: Self, b: Self) -> Self {
        Self(vector!(_mm512_madd52hi_epu64(self.0, a.0, b.0)))
    }

    #[inline(always)]
    fn plus_product(self, a: Self, b: u64) -> Self {
        self.plus_low(a, self.constant(b))
    }
}

impl Vector<8> for Ifma {
    #[inline(always)]
    fn with_lanes(self, lanes: [u64; 8]) -> Self {
        Self(vector!(transmute::<[u64; 8], __m512i>(lanes)))
    }

    #[inline(always)]
    fn lanes(self) -> [u64; 8] {
        vector!(transmute::<__m512i, [u64; 8]>(self.0))
    }

    #[inline(always)]
    fn blend(self, mask: u8, other: Self) -> Self {
        Self(vector!(_mm512_mask_blend_epi64(mask, self.0, other.0)))
    }

    #[inline(always)]
    fn compiled<T>(self, formula: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx512ifma")]
        fn run<T>(formula: impl FnOnce() -> T) -> T {
            formula()
        }
        vector!(run(formula))
    }
}
