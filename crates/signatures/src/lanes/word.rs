//! The machine word that the formulas are written in, and the vectors that hold several.

/// How many bits of each factor a multiplication reads.
pub const LIMB_BITS: u32 = 52;

/// A 64-bit number. No operation may wrap, and factors must fit in [`LIMB_BITS`].
pub trait Word: Copy {
    /// Whether [`Self::plus_low`] and [`Self::plus_high`] give halves of the product plus 2⁵¹. The low one may then be 2⁵².
    const ROUNDS: bool;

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
    /// Adds a product of at most 52 bits, whose first factor has at most 32.
    fn plus_product(self, a: Self, b: u64) -> Self;

    /// Runs a field's multiplication, which is a function of its own where it takes many instructions.
    #[inline(always)]
    fn multiplication<T>(self, formula: impl FnOnce() -> T) -> T {
        formula()
    }
}

/// `N` words. The first can only be made once the instructions are detected, so to hold one proves that they exist.
pub trait Vector<const N: usize>: Word {
    fn with_lanes(self, lanes: [u64; N]) -> Self;
    fn lanes(self) -> [u64; N];
    /// Takes from `other` each lane whose bit is set.
    fn blend(self, mask: u8, other: Self) -> Self;
    /// Runs an inlined closure in a function of its own, which is compiled with the vector's instructions.
    fn compiled<T>(self, formula: impl FnOnce() -> T) -> T;
}

/// Trait methods cannot require a processor's features, so the compiler cannot see this for itself.
macro_rules! vector {
    ($instructions:expr) => {{
        #[expect(unsafe_code)]
        // SAFETY: the method has a vector, so its instructions exist. None of these touches memory, and a transmutation
        // is between types of which any value is valid.
        let result = unsafe { $instructions };
        result
    }};
}
pub(super) use vector;
