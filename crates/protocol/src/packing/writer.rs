//! Writes integers, words and bytes.

use super::{
    words::{Words, limbs},
    *,
};
use alloy_primitives::Address;
use alloy_rlp::Header;

/// A longer length is more likely some other number.
const MAX_NESTED: u64 = 4096;

#[derive(Default)]
pub(super) struct Writer {
    pub out: Vec<u8>,
    pub words: Words,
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
    match place as usize {
        ..ONE_BYTE_PLACES => out.push(place as u8),
        near @ ..TWO_BYTE_PLACES => {
            let [high, low] = ((near - ONE_BYTE_PLACES) as u16).to_be_bytes();
            out.extend_from_slice(&[ONE_BYTE_PLACES as u8 + high, low]);
        }
        _ => {
            out.push(FAR_PLACE);
            out.extend(place.to_le_bytes());
        }
    }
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

    pub fn list<T>(
        &mut self,
        items: impl IntoIterator<Item = T, IntoIter: Clone>,
        mut write: impl FnMut(&mut Self, T),
    ) {
        let items = items.into_iter();
        self.integer(items.clone().count() as u64);
        items.for_each(|item| write(self, item));
    }

    #[inline]
    pub fn word(&mut self, word: &[u8; 32]) {
        let place = self.words.place(word);
        put_place(&mut self.out, place);
    }

    pub fn number(&mut self, number: U256) {
        self.word(&number.to_be_bytes());
    }

    pub fn address(&mut self, address: &Address) {
        self.word(&address.into_word());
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
    fn head<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        self.integer(bytes.len() as u64);
        let (odd, rest) = bytes.split_at(bytes.len() % 32);
        if !odd.is_empty() {
            self.word(&B256::left_padding_from(odd));
        }
        rest
    }

    /// A signed transaction's length, and then its RLP items with lists flattened. Its type is such an item.
    /// If it is not RLP, nothing is written.
    pub fn rlp(&mut self, mut raw: &[u8]) -> bool {
        let start = self.out.len();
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
                self.word(&B256::left_padding_from(payload));
            }
        }
        true
    }
}
