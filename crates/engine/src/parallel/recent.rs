//! Which keys the last few calls may have written.

use crate::mark::Mark;

/// Eight frames fill about one place in twenty.
const PLACES: usize = 1 << 18;

/// Each place has the low bits of the number of the last call to write a key that lands there. Keys that share a place,
/// and numbers that wrap, only cost a lookup.
pub struct Recent(Box<[u8]>);

impl Default for Recent {
    fn default() -> Self {
        Self(vec![0; PLACES].into())
    }
}

impl Recent {
    #[inline]
    pub fn note(&mut self, mark: Mark, call: u64) {
        self.0[mark.hash() as usize % PLACES] = call as u8;
    }

    /// True if a call after the one numbered `since` wrote it, and at times if none did. None is later than `last`.
    #[inline]
    pub fn may_have(&self, mark: Mark, (since, last): (u64, u64)) -> bool {
        u64::from((last as u8).wrapping_sub(self.0[mark.hash() as usize % PLACES])) < last - since
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Key};

    #[test]
    fn no_write_is_missed_however_many_calls_have_passed() {
        let mark = Mark::new(Chain::new(1).unwrap(), &Key::Code(Default::default()));
        let mut recent = Recent::default();
        recent.note(mark, 250);
        assert!((250..1000).all(|last| (0..250).all(|since| recent.may_have(mark, (since, last)))));
        assert!(!recent.may_have(mark, (250, 260)));
    }
}
