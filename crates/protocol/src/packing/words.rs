//! A part's table of words, while it is being made.

use super::{COMMON_WORDS, MAPPING, SMALL_NUMBERS, writer::put_place};
use alloy_primitives::U256;
use foldhash::HashMap;

/// A word as four big-endian limbs, the most significant first.
pub(super) type Limbs = [u64; 4];

/// A search gives up after this many cells, and the word is then stored again. So no input makes it slow.
const PROBES: usize = 8;
const FREE: u32 = 0;
/// The most bytes that a mapping's item takes.
const MAPPING_BYTES: usize = 11;
/// And that a word's does.
const WORD_BYTES: usize = 33;

/// Reused from part to part.
#[derive(Default)]
pub(super) struct Words {
    /// The stored items, without their count.
    pub items: Vec<u8>,
    /// By place.
    words: Vec<Limbs>,
    /// Places, by hash. Its length is a power of two.
    cells: Vec<u32>,
    /// What takes a hash to its cell.
    shift: u32,
    /// Slots that may come, with the two words that each is the hash of.
    preimages: HashMap<(u64, u64, u64, u64), [Limbs; 2]>,
}

#[inline(always)]
pub(super) fn limbs(word: &[u8; 32]) -> Limbs {
    let (limbs, _) = word.as_chunks();
    let limb = |at: usize| u64::from_be_bytes(limbs[at]);
    [limb(0), limb(1), limb(2), limb(3)]
}

#[inline(always)]
pub(super) fn limbs_of(number: U256) -> Limbs {
    let [d, c, b, a] = number.into_limbs();
    [a, b, c, d]
}

impl Words {
    pub fn start(&mut self, expected: usize) {
        self.items.clear();
        self.words.clear();
        self.preimages.clear();
        self.index(COMMON_WORDS.len() + expected);
        for word in &COMMON_WORDS {
            let limbs = limbs(word);
            self.add(limbs, self.find(limbs).err().flatten());
        }
    }

    pub fn stored(&self) -> usize {
        self.words.len() - COMMON_WORDS.len()
    }

    /// Adds the word, unless it is there.
    #[inline(always)]
    pub fn place(&mut self, limbs: Limbs) -> u32 {
        match self.find(limbs) {
            Ok(place) => place,
            Err(cell) => self.store(limbs, cell),
        }
    }

    /// The word's place, if the first cell has it. Most do, and this takes a third of the instructions.
    #[inline(always)]
    pub fn usual_place(&self, limbs @ [a, b, c, d]: Limbs) -> Option<u32> {
        if a | b | c == 0 && d < SMALL_NUMBERS {
            return Some(d as u32);
        }
        // A free cell names the word zero, which this is not.
        let place = *self.cells.get(self.first_cell(limbs))?;
        is_same(self.words.get(place as usize)?, limbs).then_some(place)
    }

    #[inline(always)]
    fn first_cell(&self, [a, b, c, d]: Limbs) -> usize {
        let hash = (a ^ b.rotate_left(16) ^ c.rotate_left(32) ^ d).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> self.shift) as usize
    }

    /// Adds `slot` as the hash of two words, unless it is there.
    pub fn add_mapping(&mut self, slot: &[u8; 32], key: &[u8; 32], base: &[u8; 32]) {
        let places = [self.place(limbs(key)), self.place(limbs(base))];
        self.place_hash(limbs(slot), places);
    }

    /// Says what `slot` is the hash of, in case it comes.
    #[inline]
    pub fn explain(&mut self, slot: Limbs, preimage: &[u8; 64]) {
        let (words, _) = preimage.as_chunks();
        self.preimages.insert(slot.into(), [limbs(&words[0]), limbs(&words[1])]);
    }

    /// Like [`Self::place`], but an explained slot is stored as a hash if that is sure to be shorter.
    #[inline]
    pub fn place_slot(&mut self, slot: Limbs) -> u32 {
        self.find(slot).unwrap_or_else(|cell| {
            let Some(&[key, base]) = self.preimages.get(&slot.into()) else { return self.store(slot, cell) };
            // The base of a nested mapping is itself a slot.
            let outer = self.find(base).err().and_then(|_| self.preimages.get(&base.into())).copied();
            let for_base =
                outer.map_or_else(|| self.cost(base), |[a, b]| MAPPING_BYTES + self.cost(a) + self.cost(b));
            if MAPPING_BYTES + self.cost(key) + for_base > WORD_BYTES {
                return self.store(slot, cell);
            }
            let base = match outer.map(|words| words.map(|word| self.place(word))) {
                Some(places) => self.place_hash(base, places),
                None => self.place(base),
            };
            let key = self.place(key);
            self.place_hash(slot, [key, base])
        })
    }

    /// How many bytes it would add.
    fn cost(&self, word @ [a, b, c, d]: Limbs) -> usize {
        self.find(word).map_or_else(|_| 1 + U256::from_limbs([d, c, b, a]).byte_len(), |_| 0)
    }

    fn place_hash(&mut self, hash: Limbs, preimage: [u32; 2]) -> u32 {
        self.find(hash).unwrap_or_else(|cell| {
            self.items.push(MAPPING);
            preimage.into_iter().for_each(|place| put_place(&mut self.items, place));
            self.add(hash, cell)
        })
    }

    /// Every copy has a fixed size, and so needs no call.
    #[inline(always)]
    fn store(&mut self, limbs @ [a, b, c, d]: Limbs, cell: Option<usize>) -> u32 {
        let (high, low) = (u128::from(a) << 64 | u128::from(b), u128::from(c) << 64 | u128::from(d));
        let (first, rest) = if high == 0 { (low, 0) } else { (high, 16) };
        let (zeros, start) = ((first | 1).leading_zeros() as usize / 8, self.items.len());
        self.items.extend_from_slice(&[0; WORD_BYTES]);
        let item = &mut self.items[start..][..WORD_BYTES];
        item[0] = (16 - zeros + rest) as u8;
        item[1..17].copy_from_slice(&(first << (8 * zeros)).to_be_bytes());
        item[17 - zeros..][..16].copy_from_slice(&low.to_be_bytes());
        self.items.truncate(start + 17 - zeros + rest);
        self.add(limbs, cell)
    }

    /// The word's place, or else a free cell for it.
    #[inline(always)]
    fn find(&self, limbs @ [a, b, c, d]: Limbs) -> Result<u32, Option<usize>> {
        if a | b | c == 0 && d < SMALL_NUMBERS {
            return Ok(d as u32);
        }
        let first = self.first_cell(limbs);
        for probe in first..first + PROBES {
            let cell = probe & (self.cells.len() - 1);
            match self.cells[cell] {
                FREE => return Err(Some(cell)),
                place if is_same(&self.words[place as usize], limbs) => return Ok(place),
                _ => {}
            }
        }
        Err(None)
    }

    #[inline(always)]
    fn add(&mut self, limbs: Limbs, cell: Option<usize>) -> u32 {
        let place = self.words.len();
        self.words.push(limbs);
        if let Some(cell) = cell {
            self.cells[cell] = place as u32;
        }
        if 2 * place > self.cells.len() {
            self.index(place);
        }
        place as u32
    }

    /// Makes the cells afresh, with room for this many words.
    #[inline(never)]
    fn index(&mut self, room: usize) {
        self.cells.clear();
        self.cells.resize((4 * room).next_power_of_two(), FREE);
        self.shift = u64::BITS - self.cells.len().ilog2();
        for (place, limbs) in (0..).zip(&self.words) {
            if let Err(Some(cell)) = self.find(*limbs) {
                self.cells[cell] = place;
            }
        }
    }
}

/// The limbs stay in registers. `==` would store them, and then wait to load them as vectors.
#[inline(always)]
fn is_same(stored: &Limbs, [a, b, c, d]: Limbs) -> bool {
    (stored[0] ^ a) | (stored[1] ^ b) | (stored[2] ^ c) | (stored[3] ^ d) == 0
}
