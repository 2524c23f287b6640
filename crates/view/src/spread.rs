//! An array that grows without moving its items, so that other threads can read it meanwhile.

use std::sync::OnceLock;

/// Of the first bucket. Each further one doubles the array.
pub(crate) const LEAST_LEN: usize = 8;

#[derive(Default)]
pub(crate) struct Spread<T>([OnceLock<Box<[T]>>; 32]);

impl<T: Default> Spread<T> {
    /// `None` if it has not grown that far.
    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<&T> {
        let (bucket, start) = locate(place);
        self.0.get(bucket)?.get()?.get(place - start)
    }

    pub fn get_or_grow(&self, place: usize) -> &T {
        let (bucket, start) = locate(place);
        let items = || (0..start.max(LEAST_LEN)).map(|_| T::default()).collect();
        &self.0[bucket].get_or_init(items)[place - start]
    }
}

/// A place's bucket, and the first place of that.
#[inline(always)]
fn locate(place: usize) -> (usize, usize) {
    let bucket = (usize::BITS - (place / LEAST_LEN).leading_zeros()) as usize;
    (bucket, (1 << bucket) / 2 * LEAST_LEN)
}
