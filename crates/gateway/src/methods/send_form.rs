//! Reads one socket's sync sends. No I/O.
//!
//! A client's messages differ only in their ids and their bytes. So the text round those is kept from one that was parsed,
//! and the next is compared with it, which costs a tenth as much.

use super::sends::Wishes;
use crate::message::{Call, Message};
use alloy_primitives::{Bytes, hex};
use flotilla_protocol::MAX_TX_BYTES;
use smallvec::SmallVec;
use std::ops::Range;

/// A socket keeps no more text than this.
const MOST_TEXT: usize = 256;

/// The JSON of a call's id.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Id(SmallVec<[u8; 24]>);

impl Id {
    pub fn json(&self) -> &str {
        str::from_utf8(&self.0).expect("it was text")
    }
}

#[derive(Default)]
pub(super) struct SendReader(Option<Form>);

/// A message with two blanks: its id, which was a number, and the digits of its bytes.
struct Form {
    text: Vec<u8>,
    /// Where in that the blanks are.
    blanks: [usize; 2],
    is_id_first: bool,
    wishes: Wishes,
}

impl SendReader {
    /// `None` unless it is a lone sync send of the usual kind.
    pub fn read(&mut self, message: &[u8]) -> Option<(Id, Bytes, Wishes)> {
        let send = self.0.as_ref().and_then(|form| form.read(message)).or_else(|| self.parse(message));
        send.filter(|(_, raw, _)| raw.len() <= MAX_TX_BYTES)
    }

    fn parse(&mut self, message: &[u8]) -> Option<(Id, Bytes, Wishes)> {
        if !super::is_batch(message)
            && let Ok(Message::Single(Call { id: Some(id), method, params: Some(params), .. })) =
                Message::parse(message)
            && method == "eth_sendRawTransactionSync"
            && let Ok((raw, wishes @ Wishes { timeout: None, .. })) = Wishes::parse(Some(params.get()))
        {
            self.0 = Form::of(message, id.get(), params.get(), wishes);
            return Some((Id(id.get().as_bytes().into()), raw, wishes));
        }
        None
    }
}

impl Form {
    /// `id` and `params` are parts of `message`.
    fn of(message: &[u8], id: &str, params: &str, wishes: Wishes) -> Option<Self> {
        let digits = params.strip_prefix("[\"0x")?.split_once('"')?.0;
        let is_plain = is_number(id.as_bytes()) && !digits.contains('\\');
        if !is_plain || message.len() - digits.len() > MOST_TEXT {
            return None;
        }
        let place = |part: &str| -> Range<usize> {
            let start = part.as_ptr().addr() - message.as_ptr().addr();
            start..start + part.len()
        };
        let (id, digits) = (place(id), place(digits));
        let is_id_first = id.start < digits.start;
        let (first, second) = if is_id_first { (id, digits) } else { (digits, id) };
        let text =
            [&message[..first.start], &message[first.end..second.start], &message[second.end..]].concat();
        Some(Self { text, blanks: [first.start, second.start - first.len()], is_id_first, wishes })
    }

    fn read(&self, message: &[u8]) -> Option<(Id, Bytes, Wishes)> {
        let [first, second] = self.blanks;
        let (between, is_digit) = (&self.text[first..second], |byte: &&u8| byte.is_ascii_digit());
        let inner = message.strip_prefix(&self.text[..first])?.strip_suffix(&self.text[second..])?;
        let (id, digits) = if self.is_id_first {
            let (id, rest) = inner.split_at(inner.iter().take_while(is_digit).count());
            (id, rest.strip_prefix(between)?)
        } else {
            let (rest, id) = inner.split_at(inner.len() - inner.iter().rev().take_while(is_digit).count());
            (id, rest.strip_suffix(between)?)
        };
        // The decoder would allow a second prefix.
        let is_valid = is_number(id) && digits.get(1).is_none_or(u8::is_ascii_hexdigit);
        Some((Id(id.into()), is_valid.then(|| hex::decode(digits))?.ok()?.into(), self.wishes))
    }
}

/// A whole one with no sign, as JSON writes it.
fn is_number(json: &[u8]) -> bool {
    matches!(json, [b'0'] | [b'1'..=b'9', ..]) && json.iter().all(u8::is_ascii_digit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_form_reads_what_the_parser_would_whatever_is_changed() {
        let method = r#""method":"eth_sendRawTransactionSync""#;
        for usual in [
            format!(r#"{{"jsonrpc":"2.0","id":10,{method},"params":["0x02aB10"]}}"#),
            format!(r#"{{{method},"params":["0x02aB10"],"id":10}}"#),
            format!(
                r#"{{"id": 7, {method}, "params": ["0x0011", null, {{"resend": true, "expiresAtMs": "0x5"}}]}}"#
            ),
        ] {
            let mut reader = SendReader::default();
            reader.read(usual.as_bytes()).unwrap();
            let (form, mut read) = (reader.0.unwrap(), 0);
            let bytes = (0..=255).map(|byte| vec![byte]);
            for piece in bytes.chain(["", "0x", "0X", "00", "\",\"", "\\u0030"].map(Vec::from)) {
                for cut in (0..usual.len()).flat_map(|at| (0..3).map(move |length| at..at + length)) {
                    let mut changed = usual.clone().into_bytes();
                    changed.splice(cut.start..cut.end.min(usual.len()), piece.clone());
                    if let Some(send) = form.read(&changed) {
                        assert_eq!(Some(send), SendReader::default().parse(&changed), "{changed:?}");
                        read += 1;
                    }
                }
            }
            assert!(read > 200, "{usual}: {read}");
        }
    }
}
