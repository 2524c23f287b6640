//! Follows the frames that a socket receives, to know how long each message will be, and whether it is compressed.
//!
//! The WebSocket library takes room for a whole frame when it reads the header, and keeps that room. It copies the
//! fragments of a message into a second buffer. Both grow by doubling.

use std::{
    collections::VecDeque,
    io::{self, Cursor},
    pin::Pin,
    task::{Context, Poll},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Data, OpCode},
};

const LONGEST_HEADER: usize = 14;
/// In a frame's first byte.
const FINAL: u8 = 0x80;
const COMPRESSED: u8 = 0x40;
const TEXT: u8 = 1;
const BINARY: u8 = 2;

/// Goes between a stream and the library. That refuses compressed messages, so it is shown them as binary ones.
pub struct Inflow<S> {
    stream: S,
    frames: Frames,
}

impl<S> Inflow<S> {
    /// The handshake must be over. `may_be_compressed` says whether it agreed on that.
    pub fn new(stream: S, may_be_compressed: bool) -> Self {
        Self {
            stream,
            frames: Frames { compressed: may_be_compressed.then(VecDeque::new), ..Frames::default() },
        }
    }

    /// Must be asked once for each text or binary message that the library gives.
    pub fn was_compressed(&mut self) -> bool {
        self.frames.compressed.as_mut().and_then(VecDeque::pop_front) == Some(true)
    }

    /// The most that the library can take for what has been announced, given its limit on a message.
    pub fn room(&self, most: usize) -> usize {
        let buffer = |length: u64| 2 * length.min(most as u64) as usize;
        buffer(self.frames.longest_frame) + buffer(self.frames.longest_in_fragments)
    }

    pub fn is_between_messages(&self) -> bool {
        self.frames.header.is_empty() && self.frames.payload == 0 && self.frames.message.is_none()
    }

    /// The library has been given new buffers.
    pub fn forget_room(&mut self) {
        (self.frames.longest_frame, self.frames.longest_in_fragments) = (0, 0);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Inflow<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(cx, buffer);
        self.frames.read(&mut buffer.filled_mut()[before..]);
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Inflow<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[derive(Default)]
struct Frames {
    /// For each message that has begun and is not yet taken.
    compressed: Option<VecDeque<bool>>,
    /// What has come of the next header.
    header: Vec<u8>,
    /// What is yet to come of the last header's payload.
    payload: u64,
    /// The lengths so far of a message in fragments.
    message: Option<u64>,
    longest_frame: u64,
    longest_in_fragments: u64,
}

impl Frames {
    fn read(&mut self, mut bytes: &mut [u8]) {
        loop {
            let skipped = self.payload.min(bytes.len() as u64);
            (self.payload, bytes) = (self.payload - skipped, &mut bytes[skipped as usize..]);
            let Some(first) = bytes.first_mut() else { return };
            if let Some(compressed) = &mut self.compressed
                && self.header.is_empty()
                && matches!(*first & !(FINAL | COMPRESSED), TEXT | BINARY)
            {
                compressed.push_back(*first & COMPRESSED != 0);
                if *first & COMPRESSED != 0 {
                    *first = *first & FINAL | BINARY;
                }
            }
            let (known, taken) = (self.header.len(), bytes.len().min(LONGEST_HEADER));
            self.header.extend(&bytes[..taken]);
            let mut cursor = Cursor::new(&self.header);
            match FrameHeader::parse(&mut cursor) {
                Ok(Some((header, length))) => {
                    bytes = &mut bytes[cursor.position() as usize - known..];
                    self.header.clear();
                    self.announce(&header, length);
                }
                // A header that is invalid ends the socket.
                Ok(None) | Err(_) => return,
            }
        }
    }

    fn announce(&mut self, header: &FrameHeader, length: u64) {
        (self.payload, self.longest_frame) = (length, self.longest_frame.max(length));
        if matches!(header.opcode, OpCode::Data(_)) {
            let total = self.message.unwrap_or(0).saturating_add(length);
            if !header.is_final || header.opcode == OpCode::Data(Data::Continue) {
                self.longest_in_fragments = self.longest_in_fragments.max(total);
            }
            self.message = (!header.is_final).then_some(total);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tungstenite::protocol::frame::coding::Control;

    #[test]
    fn messages_are_followed_however_the_bytes_are_cut() {
        let (text, more) = (OpCode::Data(Data::Text), OpCode::Data(Data::Continue));
        let frames = [
            (text, true, 300),
            (text, false, 200),
            (OpCode::Control(Control::Ping), true, 0),
            (more, true, 70_000),
        ];
        let mut bytes = Vec::new();
        for (opcode, is_final, length) in frames {
            let header = FrameHeader {
                opcode,
                is_final,
                rsv1: length == 200,
                mask: Some([1; 4]),
                ..FrameHeader::default()
            };
            header.format(length, &mut bytes).unwrap();
            bytes.resize(bytes.len() + length as usize % 70_000, 0xff);
        }
        for piece in 1..=bytes.len() {
            let (mut inflow, mut shown) = (Inflow::new((), true), bytes.clone());
            shown.chunks_mut(piece).for_each(|piece| inflow.frames.read(piece));
            assert_eq!(inflow.room(1 << 20), 2 * (70_000 + 70_200), "{piece}");
            assert_eq!([(); 3].map(|()| inflow.was_compressed()), [false, true, false]);
            assert!(
                shown
                    .iter()
                    .zip(&bytes)
                    .filter(|(new, old)| new != old)
                    .eq([(&BINARY, &(COMPRESSED | TEXT))])
            );
        }
    }
}
