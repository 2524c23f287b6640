//! A part's table of words, while it is being made.

use super::{COMMON_WORDS, MAPPING, SMALL_NUMBERS, writer::put_place};

/// A word as four big-endian limbs, the most significant first.
type Limbs = [u64; 4];

/// A search gives up after this many cells, and the word is then stored again. So no input makes it slow.
const PROBES: usize = 8;
const FREE: u32 = 0;

/// Reused from part to part.
#[derive(Default)]
pub(super) struct Words {
    /// The stored items, without their count.
    pub items: Vec<u8>,
    /// By place.
    words: Vec<Limbs>,
    /// Places, by hash. Its length is a power of two.
    cells: Vec<u32>,
}

#[inline(always)]
pub(super) fn limbs(word: &[u8; 32]) -> Limbs {
    let (limbs, _) = word.as_chunks();
    let limb = |at: usize| u64::from_be_bytes(limbs[at]);
    [limb(0), limb(1), limb(2), limb(3)]
}

impl Words {
    pub fn start(&mut self, expected: usize) {
        self.items.clear();
        self.words.clear();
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
    pub fn place(&mut self, word: &[u8; 32]) -> u32 {
        let limbs = limbs(word);
        self.find(limbs).unwrap_or_else(|cell| self.store(word, limbs, cell))
    }

    /// Adds `slot` as the hash of two words, unless it is there.
    pub fn add_mapping(&mut self, slot: &[u8; 32], key: &[u8; 32], base: &[u8; 32]) {
        let (places, limbs) = ([self.place(key), self.place(base)], limbs(slot));
        if let Err(cell) = self.find(limbs) {
            self.items.push(MAPPING);
            places.into_iter().for_each(|place| put_place(&mut self.items, place));
            self.add(limbs, cell);
        }
    }

    fn store(&mut self, word: &[u8; 32], limbs: Limbs, cell: Option<usize>) -> u32 {
        let whole = limbs.iter().take_while(|limb| **limb == 0).count().min(3);
        let zeros = 8 * whole + limbs[whole].leading_zeros() as usize / 8;
        self.items.push(32 - zeros as u8);
        self.items.extend_from_slice(&word[zeros..]);
        self.add(limbs, cell)
    }

    /// The word's place, or else a free cell for it.
    #[inline(always)]
    fn find(&self, limbs @ [a, b, c, d]: Limbs) -> Result<u32, Option<usize>> {
        if a | b | c == 0 && d < SMALL_NUMBERS {
            return Ok(d as u32);
        }
        let hash = (a ^ b.rotate_left(16) ^ c.rotate_left(32) ^ d).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let first = (hash >> (64 - self.cells.len().trailing_zeros())) as usize;
        for probe in first..first + PROBES {
            let cell = probe & (self.cells.len() - 1);
            match self.cells[cell] {
                FREE => return Err(Some(cell)),
                place if self.words[place as usize] == limbs => return Ok(place),
                _ => {}
            }
        }
        Err(None)
    }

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
    fn index(&mut self, room: usize) {
        self.cells.clear();
        self.cells.resize((4 * room).next_power_of_two(), FREE);
        for (place, limbs) in (0..).zip(&self.words) {
            if let Err(Some(cell)) = self.find(*limbs) {
                self.cells[cell] = place;
            }
        }
    }
}
