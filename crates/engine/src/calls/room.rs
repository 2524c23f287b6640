//! How far the values that a run read may move before it stops being exact. See [sums](super::sums).

use alloy_primitives::U256;

/// Some bits of a word that are side by side. Contracts pack several numbers into one slot.
#[derive(Clone, Copy)]
pub struct Bits {
    pub low: u16,
    pub len: u16,
}

impl Bits {
    pub const ALL: Self = Self { low: 0, len: 256 };

    pub fn mask(self) -> U256 {
        self.max() << self.low
    }

    #[inline]
    fn max(self) -> U256 {
        U256::MAX >> (256 - self.len)
    }

    #[inline]
    pub fn of(self, word: &U256) -> U256 {
        if self.len == 256 { *word } else { *word >> self.low & self.max() }
    }
}

/// By how much one field may be lower or higher than a run found it.
#[derive(Clone, Copy)]
pub struct Room {
    /// How many keys were read before its own.
    read: usize,
    bits: Bits,
    down: u128,
    up: u128,
}

impl Room {
    pub fn new(read: usize, bits: Bits) -> Self {
        Self { read, bits, down: u128::MAX, up: u128::MAX }
    }

    #[inline]
    pub fn limit(&mut self, down: U256, up: U256) {
        (self.down, self.up) = (self.down.min(down.saturating_to()), self.up.min(up.saturating_to()));
    }

    /// A term keeps its top bit, does not wrap, and stays zero or stays away from it.
    #[inline]
    pub fn keep_sign(&mut self, term: U256) {
        let below_top = self.bits.max() >> 1;
        self.limit(term & below_top, !term & below_top);
        self.keep_order(term, U256::ZERO);
    }

    /// A term stays on its side of `bound`, or else on it.
    #[inline]
    pub fn keep_order(&mut self, term: U256, bound: U256) {
        match term.overflowing_sub(bound) {
            (U256::ZERO, _) => (self.down, self.up) = (0, 0),
            (above, false) => self.limit(above - U256::ONE, U256::MAX),
            (above, true) => self.limit(U256::MAX, !above),
        }
    }
}

/// Those of one run.
#[derive(Clone, Default)]
pub struct Rooms {
    /// For each read, the bits of its word or balance that may change at all.
    pub free: Vec<U256>,
    pub fields: Vec<Room>,
}

impl Rooms {
    pub fn clear(&mut self) {
        self.free.clear();
        self.fields.clear();
    }

    /// This must come before [`Self::admit`].
    pub fn sort(&mut self) {
        self.fields.retain(|room| !self.free[room.read].is_zero());
        self.fields.sort_unstable_by_key(|room| room.read);
    }

    #[inline]
    pub fn admit(&self, read: usize, found: &U256, now: &U256) -> bool {
        let admits = |room: &Room| match room.bits.of(now).overflowing_sub(room.bits.of(found)) {
            (up, false) => up <= U256::from(room.up),
            (up, true) => up.wrapping_neg() <= U256::from(room.down),
        };
        ((*found ^ *now) & !self.free[read]).is_zero() && {
            let own = &self.fields[self.fields.partition_point(|room| room.read < read)..];
            own.iter().take_while(|room| room.read == read).all(admits)
        }
    }
}
