//! Four words in AVX2, which multiplies them as doubles.
//!
//! A double holds a 52-bit factor exactly, and a fused multiply-add rounds only once. So adding 2¹⁰⁴ to a product leaves
//! its high half in the mantissa, rounded to the nearest, and a second one gives exactly what the rounding left.

use super::word::{Vector, Word, vector};
use std::{arch::x86_64::*, mem::transmute};

/// From here to twice as much, a double's bits count in ones.
const ONES: f64 = (1u64 << 52) as f64;
/// From here they count in 2⁵²s.
const HIGH: f64 = ONES * ONES;

#[derive(Clone, Copy)]
pub struct Fma(__m256i);

impl Fma {
    pub fn detect() -> Option<Self> {
        let exists = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        exists.then(|| Self(vector!(_mm256_setzero_si256())))
    }

    #[inline(always)]
    fn double(self) -> __m256d {
        let above = self.plus(self.constant(ONES.to_bits()));
        vector!(_mm256_sub_pd(_mm256_castsi256_pd(above.0), _mm256_set1_pd(ONES)))
    }

    /// `HIGH` and the product, to the nearest 2⁵².
    #[inline(always)]
    fn rounded_product(self, other: Self) -> __m256d {
        vector!(_mm256_fmadd_pd(self.double(), other.double(), _mm256_set1_pd(HIGH)))
    }
}

impl Word for Fma {
    const ROUNDS: bool = true;

    #[inline(always)]
    fn constant(self, value: u64) -> Self {
        Self(vector!(_mm256_set1_epi64x(value as i64)))
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Self(vector!(_mm256_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        Self(vector!(_mm256_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn low_bits(self, bits: u32) -> Self {
        Self(vector!(_mm256_and_si256(self.0, self.constant((1 << bits) - 1).0)))
    }

    #[inline(always)]
    fn shift_left(self, bits: u32) -> Self {
        Self(vector!(_mm256_sllv_epi64(self.0, self.constant(bits.into()).0)))
    }

    #[inline(always)]
    fn shift_right(self, bits: u32) -> Self {
        Self(vector!(_mm256_srlv_epi64(self.0, self.constant(bits.into()).0)))
    }

    #[inline(always)]
    fn plus_low(self, a: Self, b: Self) -> Self {
        // This is `1.5 * ONES` less what the rounding left, and so from `ONES` to twice that.
        let rest = vector!({
            let above = _mm256_sub_pd(a.rounded_product(b), _mm256_set1_pd(HIGH - 1.5 * ONES));
            _mm256_castpd_si256(_mm256_fnmadd_pd(a.double(), b.double(), above))
        });
        self.plus(self.constant((2.0 * ONES).to_bits()).minus(Self(rest)))
    }

    #[inline(always)]
    fn plus_high(self, a: Self, b: Self) -> Self {
        let rounded = Self(vector!(_mm256_castpd_si256(a.rounded_product(b))));
        self.plus(rounded.minus(self.constant(HIGH.to_bits())))
    }

    #[inline(always)]
    fn plus_product(self, a: Self, b: u64) -> Self {
        let low = Self(vector!(_mm256_mul_epu32(a.0, self.constant(b).0)));
        let high = Self(vector!(_mm256_mul_epu32(a.0, self.constant(b >> 32).0)));
        self.plus(low).plus(high.shift_left(32))
    }

    #[inline(always)]
    fn multiplication<T>(self, formula: impl FnOnce() -> T) -> T {
        self.compiled(formula)
    }
}

impl Vector<4> for Fma {
    #[inline(always)]
    fn with_lanes(self, lanes: [u64; 4]) -> Self {
        Self(vector!(transmute::<[u64; 4], __m256i>(lanes)))
    }

    #[inline(always)]
    fn lanes(self) -> [u64; 4] {
        vector!(transmute::<__m256i, [u64; 4]>(self.0))
    }

    #[inline(always)]
    fn blend(self, mask: u8, other: Self) -> Self {
        let bits = self.with_lanes([1, 2, 4, 8]).0;
        Self(vector!({
            let chosen = _mm256_cmpeq_epi64(_mm256_and_si256(self.constant(mask.into()).0, bits), bits);
            _mm256_blendv_epi8(self.0, other.0, chosen)
        }))
    }

    #[inline(always)]
    fn compiled<T>(self, formula: impl FnOnce() -> T) -> T {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        fn run<T>(formula: impl FnOnce() -> T) -> T {
            formula()
        }
        vector!(run(formula))
    }
}
