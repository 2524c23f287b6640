//! Writes integers, words and bytes.

use super::{
    words::{Limbs, Words, limbs, limbs_of},
    *,
};
use alloy_primitives::Address;
use alloy_rlp::Header;
use std::hint::select_unpredictable;

/// A longer length is more likely some other number.
const MAX_NESTED: u64 = 4096;

#[derive(Default)]
pub(super) struct Writer {
    pub out: Vec<u8>,
    pub words: Words,
}

/// A list whose length is not known until it has been written.
pub(super) struct OpenList {
    start: usize,
    pub count: u64,
}

/// The number in the last `len` bytes, of at most 32. It masks a whole word where there is one, which needs no call.
#[inline(always)]
fn last_number(bytes: &[u8], len: usize) -> Limbs {
    static MASKS: [[u8; 32]; 2] = [[0; 32], [0xff; 32]];
    match bytes.last_chunk() {
        Some(word) => {
            let mask = MASKS.as_flattened()[len..].first_chunk().expect("it is a word at most");
            let (word, mask) = (limbs(word), limbs(mask));
            [word[0] & mask[0], word[1] & mask[1], word[2] & mask[2], word[3] & mask[3]]
        }
        None if len <= 8 => {
            [0, 0, 0, bytes[bytes.len() - len..].iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte))]
        }
        None => limbs(&B256::left_padding_from(&bytes[bytes.len() - len..])),
    }
}

#[inline]
pub(super) fn put_integer(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline(always)]
pub(super) fn put_place(out: &mut Vec<u8>, place: u32) {
    if place as usize >= TWO_BYTE_PLACES {
        return put_far_place(out, place);
    }
    // Whether it takes one byte or two is too hard to predict for a branch.
    let is_short = (place as usize) < ONE_BYTE_PLACES;
    let long = (place as u16).wrapping_add(255 * ONE_BYTE_PLACES as u16);
    out.extend_from_slice(&select_unpredictable(is_short, (place as u16) << 8, long).to_be_bytes());
    out.truncate(out.len() - usize::from(is_short));
}

#[cold]
fn put_far_place(out: &mut Vec<u8>, place: u32) {
    out.push(FAR_PLACE);
    out.extend(place.to_le_bytes());
}

impl Writer {
    #[inline]
    pub fn byte(&mut self, byte: u8) {
        self.out.push(byte);
    }

    #[inline]
    pub fn integer(&mut self, value: impl Into<u64>) {
        put_integer(&mut self.out, value.into());
    }

    #[inline]
    pub fn list<T>(&mut self, items: &[T], mut write: impl FnMut(&mut Self, &T)) {
        self.integer(items.len() as u64);
        items.iter().for_each(|item| write(self, item));
    }

    #[inline]
    pub fn start_list(&mut self) -> OpenList {
        self.byte(0);
        OpenList { start: self.out.len() - 1, count: 0 }
    }

    /// Gives its length.
    #[inline]
    pub fn end_list(&mut self, OpenList { start, count }: OpenList) -> u64 {
        if count < 0x80 {
            self.out[start] = count as u8;
        } else {
            let mut length = Vec::new();
            put_integer(&mut length, count);
            self.out.splice(start..=start, length);
        }
        count
    }

    #[inline(always)]
    fn limbs(&mut self, [a, b, c, d]: Limbs) {
        self.put(a, b, c, d);
    }

    /// Apart, the limbs are passed in registers.
    #[inline(never)]
    fn put(&mut self, a: u64, b: u64, c: u64, d: u64) {
        match self.words.usual_place([a, b, c, d]) {
            Some(place) => put_place(&mut self.out, place),
            None => self.put_unusual(a, b, c, d),
        }
    }

    #[inline(never)]
    fn put_unusual(&mut self, a: u64, b: u64, c: u64, d: u64) {
        let place = self.words.place([a, b, c, d]);
        put_place(&mut self.out, place);
    }

    #[inline(always)]
    pub fn word(&mut self, word: &[u8; 32]) {
        self.limbs(limbs(word));
    }

    #[inline(always)]
    pub fn number(&mut self, number: U256) {
        self.limbs(limbs_of(number));
    }

    pub fn slot(&mut self, slot: U256) {
        let place = self.words.place_slot(limbs_of(slot));
        put_place(&mut self.out, place);
    }

    #[inline(always)]
    pub fn address(&mut self, address: &Address) {
        let limb = |at: usize| u64::from_be_bytes(*address[at..].first_chunk().expect("it has 20 bytes"));
        self.limbs([0, limb(0) >> 32, limb(4), limb(12)]);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        let mut rest = self.head(bytes);
        while let Some((word, after)) = rest.split_first_chunk() {
            rest = after;
            // A call's selector puts its words out of line with those around it.
            if let [0, 0, 0, length @ ..MAX_NESTED] = limbs(word)
                && length % 32 == 4
                && let Some((call, after)) = rest.split_at_checked(length as usize)
                && let Some(after) = after.strip_prefix(&CALL_PADDING)
            {
                self.byte(NESTED);
                self.head(call).as_chunks().0.iter().for_each(|word| self.word(word));
                rest = after;
            } else {
                self.word(word);
            }
        }
    }

    /// Writes the length and the odd bytes at the start, and returns the whole words that are left.
    #[inline(always)]
    fn head<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        self.integer(bytes.len() as u64);
        let (odd, rest) = bytes.split_at(bytes.len() % 32);
        if !odd.is_empty() {
            self.limbs(last_number(odd, odd.len()));
        }
        rest
    }

    /// A signed transaction's length, and then its RLP items with lists flattened. Its type is such an item.
    /// If it is not RLP, nothing is written.
    pub fn rlp(&mut self, mut raw: &[u8]) -> bool {
        let (start, whole) = (self.out.len(), raw);
        self.integer(raw.len() as u64);
        while !raw.is_empty() {
            // It takes only canonical headers, whose payloads are all there.
            let Ok(Header { list, payload_length }) = Header::decode(&mut raw) else {
                self.out.truncate(start);
                return false;
            };
            if list {
                self.byte(item::LIST);
                self.integer(payload_length as u64);
                continue;
            }
            let payload;
            (payload, raw) = raw.split_at(payload_length);
            if payload.len() > 32 || payload.first() == Some(&0) {
                self.byte(item::STRING);
                self.bytes(payload);
            } else if payload.len() == 32 {
                self.byte(item::RANDOM);
                self.out.extend_from_slice(payload);
            } else {
                self.limbs(last_number(&whole[..whole.len() - raw.len()], payload.len()));
            }
        }
        true
    }
}
