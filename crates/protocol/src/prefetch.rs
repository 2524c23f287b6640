//! Asks for memory that another core has written, without waiting for it.

pub const CACHE_LINE: usize = 64;

#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let (mut next, end) =
        (start.map_addr(|at| at & !(CACHE_LINE - 1)), start.wrapping_add(size_of_val(value)));
    while next < end {
        line(next);
        next = next.wrapping_add(CACHE_LINE);
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[expect(unsafe_code, reason = "the standard library has no stable hint for it")]
fn line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it neither reads nor faults.
    unsafe { _mm_prefetch(address, _MM_HINT_T0) }
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_: *const i8) {}
