//! Replies as JSON text. Receipts and logs are most of what a gateway says, so they are written straight to
//! the output. Rarer objects go through `serde_json`.

mod block;
mod bloom;
mod receipt;
#[cfg(test)]
mod tests;
mod transaction;

pub use block::{Contents, block};
pub use receipt::{
    dropped, enclosed_receipt, executed_log, executed_receipt, log, receipt, receipt_bytes, revised,
};
pub use transaction::placed_transaction;

use alloy_primitives::{FixedBytes, hex};
use serde::Serialize;
use std::fmt;

/// A long value is kept in pieces of this size. One buffer would be copied each time that it doubled, and again into
/// its reply, and the allocator would keep every copy that was left behind.
const PIECE_BYTES: usize = 128 << 10;
/// A value this short, such as a receipt, is enclosed in its own buffer if that has room.
const IN_PLACE_BYTES: usize = 16 << 10;

/// One finished JSON value, or one being written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Json {
    earlier: Vec<String>,
    /// The last piece. For most values it is the only one.
    last: String,
}

/// An array being written.
pub struct Array {
    json: Json,
    bytes: usize,
}

impl Array {
    pub fn new() -> Self {
        Self { json: "[".into(), bytes: 1 }
    }

    pub fn push(&mut self, item: Json) {
        let comma = if self.is_empty() { "" } else { "," };
        self.bytes += comma.len() + item.len();
        self.json.long_text(comma).append(item);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 1
    }

    pub fn finish(mut self) -> Json {
        self.json.long_text("]");
        self.json
    }
}

/// The text must be JSON, or the start of it.
impl<T: Into<String>> From<T> for Json {
    fn from(text: T) -> Self {
        Self { earlier: Vec::new(), last: text.into() }
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.earlier.iter().chain([&self.last]).try_for_each(|piece| f.write_str(piece))
    }
}

impl Json {
    pub fn of(value: &impl Serialize) -> Self {
        serde_json::to_string(value).expect("replies have string keys").into()
    }

    /// Hex data of any length.
    pub fn long_data(data: &[u8]) -> Self {
        let mut json = Self::from("\"0x");
        data.chunks(PIECE_BYTES / 4).for_each(|chunk| _ = json.long_text(&hex::encode(chunk)));
        json.long_text("\"");
        json
    }

    /// Puts `start` before the value and `end` after it. A long one is not copied.
    pub fn enclosed(mut self, start: &[&str], end: &str) -> Self {
        let around = start.iter().map(|text| text.len()).sum::<usize>() + end.len();
        if self.earlier.is_empty()
            && (self.last.len() + around..=IN_PLACE_BYTES).contains(&self.last.capacity())
        {
            self.last.insert_str(0, &start.concat());
            self.text(end);
            return self;
        }
        let mut json = Self::with_capacity(around + if self.is_long() { 0 } else { self.last.len() });
        start.iter().for_each(|text| _ = json.text(text));
        json.append(self).long_text(end);
        json
    }

    pub fn null() -> Self {
        Self::of(&())
    }

    pub fn quantity(value: impl Into<u128>) -> Self {
        let mut json = Self::default();
        json.number("", value);
        json
    }

    pub fn array(items: impl IntoIterator<Item = Self>) -> Self {
        let mut array = Array::new();
        items.into_iter().for_each(|item| array.push(item));
        array.finish()
    }

    pub fn is_null(&self) -> bool {
        self.earlier.is_empty() && self.last == "null"
    }

    pub fn len(&self) -> usize {
        self.earlier.iter().map(String::len).sum::<usize>() + self.last.len()
    }

    /// The memory that it takes.
    pub fn footprint(&self) -> usize {
        size_of::<Self>() + self.earlier.iter().map(String::capacity).sum::<usize>() + self.last.capacity()
    }

    /// The pieces must make JSON.
    pub fn from_pieces(mut pieces: Vec<String>) -> Self {
        Self { last: pieces.pop().unwrap_or_default(), earlier: pieces }
    }

    /// The first piece, which holds at least what [`Self::enclosed`] put before the value.
    pub fn start(&self) -> &str {
        self.earlier.first().unwrap_or(&self.last)
    }

    /// Undoes [`Self::enclosed`], given the length of its start and that its end was one character.
    pub fn unwrapped(mut self, start: usize) -> Self {
        self.earlier.first_mut().unwrap_or(&mut self.last).drain(..start);
        self.last.pop();
        self.earlier.retain(|piece| !piece.is_empty());
        self
    }

    /// In order. There is at least one.
    pub fn into_pieces(self) -> impl Iterator<Item = String> {
        self.earlier.into_iter().chain([self.last])
    }

    fn with_capacity(bytes: usize) -> Self {
        String::with_capacity(bytes).into()
    }

    fn is_long(&self) -> bool {
        !self.earlier.is_empty() || self.last.len() > PIECE_BYTES
    }

    #[inline]
    fn text(&mut self, text: &str) -> &mut Self {
        self.last.push_str(text);
        self
    }

    /// Like [`Self::text`], but starts a new piece whenever one is full.
    fn long_text(&mut self, mut text: &str) -> &mut Self {
        while let room = PIECE_BYTES.saturating_sub(self.last.len())
            && text.len() > room
        {
            let fitting;
            (fitting, text) = text.split_at(text.floor_char_boundary(room));
            self.last.reserve_exact(fitting.len());
            self.text(fitting).start_piece(String::with_capacity(PIECE_BYTES));
        }
        self.text(text)
    }

    fn append(&mut self, value: Self) -> &mut Self {
        if !value.is_long() {
            return self.long_text(&value.last);
        }
        value.into_pieces().for_each(|piece| self.start_piece(piece));
        self
    }

    fn start_piece(&mut self, piece: String) {
        self.earlier.push(std::mem::replace(&mut self.last, piece));
    }

    /// Writes a comma, unless an array has just begun.
    fn next_item(&mut self) -> &mut Self {
        if self.last.ends_with('[') { self } else { self.text(",") }
    }

    /// Writes `prefix`, then a hex quantity.
    #[inline]
    fn number(&mut self, prefix: &str, value: impl Into<u128>) -> &mut Self {
        let value = value.into();
        let digit =
            |place: u32| char::from(hex::HEX_CHARS_LOWER[(value >> (4 * place)) as usize % 16] & 0x7f);
        self.text(prefix).text("\"0x").last.extend((0..=(value | 1).ilog2() / 4).rev().map(digit));
        self.text("\"")
    }

    /// Writes `prefix`, then hex data.
    fn data(&mut self, prefix: &str, data: impl AsRef<[u8]>) -> &mut Self {
        self.text(prefix).text("\"0x");
        let mut digits = hex::Buffer::<32>::new();
        for chunk in data.as_ref().chunks(32) {
            let mut word = [0; 32];
            word[..chunk.len()].copy_from_slice(chunk);
            self.text(&digits.format(&word)[..2 * chunk.len()]);
        }
        self.text("\"")
    }

    /// Like [`Self::data`], in one copy of a known length.
    fn fixed<const N: usize>(&mut self, prefix: &str, data: &FixedBytes<N>) -> &mut Self {
        self.text(prefix).text("\"0x").text(hex::Buffer::<N>::new().format(&data.0)).text("\"")
    }

    fn data_or_null(&mut self, prefix: &str, data: Option<impl AsRef<[u8]>>) -> &mut Self {
        match data {
            Some(data) => self.data(prefix, data),
            None => self.text(prefix).text("null"),
        }
    }
}
