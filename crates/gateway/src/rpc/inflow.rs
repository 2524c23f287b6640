//! Follows the frames that a client sends, to know how long each message will be before it has come. No I/O.
//!
//! The WebSocket library takes room for a whole frame when it reads the header, and keeps that room. It copies the
//! fragments of a message into a second buffer. Both grow by doubling.

use crate::limits;
use std::io::Cursor;
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Data, OpCode},
};

const LONGEST_HEADER: usize = 14;

#[derive(Default)]
pub struct Inflow {
    /// What has come of the next header.
    header: Vec<u8>,
    /// What is yet to come of the last header's payload.
    payload: u64,
    /// The lengths so far of a message in fragments.
    message: u64,
    longest_frame: u64,
    longest_in_fragments: u64,
}

impl Inflow {
    /// Takes the next bytes, and gives the most that the library can take for what has been announced.
    pub fn read(&mut self, mut bytes: &[u8]) -> usize {
        loop {
            let skipped = self.payload.min(bytes.len() as u64);
            (self.payload, bytes) = (self.payload - skipped, &bytes[skipped as usize..]);
            if bytes.is_empty() {
                return self.room();
            }
            let (known, taken) = (self.header.len(), bytes.len().min(LONGEST_HEADER));
            self.header.extend(&bytes[..taken]);
            let mut cursor = Cursor::new(&self.header);
            match FrameHeader::parse(&mut cursor) {
                Ok(Some((header, length))) => {
                    bytes = &bytes[cursor.position() as usize - known..];
                    self.header.clear();
                    self.announce(&header, length);
                }
                // A header that is invalid ends the socket.
                Ok(None) | Err(_) => return self.room(),
            }
        }
    }

    fn announce(&mut self, header: &FrameHeader, length: u64) {
        (self.payload, self.longest_frame) = (length, self.longest_frame.max(length));
        if matches!(header.opcode, OpCode::Data(_)) {
            let total = self.message.saturating_add(length);
            if !header.is_final || header.opcode == OpCode::Data(Data::Continue) {
                self.longest_in_fragments = self.longest_in_fragments.max(total);
            }
            self.message = if header.is_final { 0 } else { total };
        }
    }

    fn room(&self) -> usize {
        let buffer = |length: u64| 2 * length.min(limits::REQUEST_BYTES as u64) as usize;
        buffer(self.longest_frame) + buffer(self.longest_in_fragments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::Control;

    #[test]
    fn a_message_counts_from_its_headers_however_the_bytes_are_cut() {
        let (text, more) = (OpCode::Data(Data::Text), OpCode::Data(Data::Continue));
        let frames = [
            (text, true, 300),
            (text, false, 200),
            (OpCode::Control(Control::Ping), true, 0),
            (more, true, 70_000),
        ];
        let mut bytes = Vec::new();
        for (opcode, is_final, length) in frames {
            let header = FrameHeader { opcode, is_final, mask: Some([1; 4]), ..FrameHeader::default() };
            header.format(length, &mut bytes).unwrap();
            bytes.resize(bytes.len() + length as usize % 70_000, 0xff);
        }
        for piece in 1..=bytes.len() {
            let mut inflow = Inflow::default();
            assert_eq!(
                bytes.chunks(piece).map(|piece| inflow.read(piece)).last(),
                Some(2 * (70_000 + 70_200)),
                "{piece}"
            );
        }
    }
}
