//! Replies as JSON text. Receipts and logs are most of what a gateway says, so they are written straight to
//! the output. Rarer objects go through `serde_json`.

mod block;
mod bloom;
mod receipt;
#[cfg(test)]
mod tests;
mod transaction;

pub use block::{Contents, block};
pub use receipt::{executed_log, log, receipt};
pub use transaction::{placed_transaction, signed_transaction};

use alloy_primitives::{FixedBytes, hex};
use serde::Serialize;

/// One finished JSON value, or one being written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Json(String);

/// An array being written.
pub struct Array(Json);

impl Array {
    pub fn new() -> Self {
        Self(Json("[".into()))
    }

    pub fn push(&mut self, item: &Json) {
        self.0.next_item().text(item.as_str());
    }

    pub fn bytes(&self) -> usize {
        self.0.0.len()
    }

    pub fn finish(mut self) -> Json {
        self.0.text("]");
        self.0
    }
}

impl Json {
    pub fn of(value: &impl Serialize) -> Self {
        Self(serde_json::to_string(value).expect("replies have string keys"))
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
        items.into_iter().for_each(|item| array.push(&item));
        array.finish()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn with_capacity(bytes: usize) -> Self {
        Self(String::with_capacity(bytes))
    }

    #[inline]
    fn text(&mut self, text: &str) -> &mut Self {
        self.0.push_str(text);
        self
    }

    /// Writes a comma, unless an array has just begun.
    fn next_item(&mut self) -> &mut Self {
        if self.0.ends_with('[') { self } else { self.text(",") }
    }

    /// Writes `prefix`, then a hex quantity.
    fn number(&mut self, prefix: &str, value: impl Into<u128>) -> &mut Self {
        let value = value.into();
        let zeros = (value.leading_zeros() as usize / 4).min(31);
        let mut digits = hex::Buffer::<16>::new();
        self.text(prefix).text("\"0x").text(&digits.format(&value.to_be_bytes())[zeros..]).text("\"")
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
