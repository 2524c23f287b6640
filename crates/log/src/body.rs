//! A frame as log nodes store and send it: the encoded header's length (`u32`, little-endian), the encoded
//! header, and then each part's bytes. So one chain's part can be read without the rest.

use bytes::{BufMut, Bytes};
use flotilla_protocol::{
    EncodedPart, Frame, FrameHeader, PartInfo,
    codec::{self, DecodeError},
};
use std::ops::Range;

/// The largest frame that the log takes.
pub const MAX_FRAME_BYTES: usize = 128 << 20;
/// No header is longer than this, its length included.
pub(crate) const MAX_HEAD_BYTES: usize = 6 << 10;

pub(crate) fn pack(frame: &Frame) -> Bytes {
    let header = codec::encode(&frame.header);
    let mut body = Vec::with_capacity(4 + header.len() + frame.header.body_bytes() as usize);
    body.put_u32_le(header.len() as u32);
    body.put_slice(&header);
    frame.body.iter().for_each(|part| body.put_slice(&part.0));
    body.into()
}

/// A body's header, and where its parts are.
pub(crate) struct Head {
    pub header: FrameHeader,
    length: usize,
}

impl Head {
    /// Needs only the start of the body.
    pub fn read(body: &[u8]) -> Result<Self, DecodeError> {
        let short = || DecodeError::malformed("a frame's header is cut short or too long");
        let (length, rest) = body[..body.len().min(MAX_HEAD_BYTES)].split_first_chunk().ok_or_else(short)?;
        let header = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(short)?;
        Ok(Self { header: codec::decode(header)?, length: 4 + header.len() })
    }

    pub fn parts(&self) -> impl Iterator<Item = (&PartInfo, Range<usize>)> {
        self.header.parts.iter().scan(self.length, |end, part| {
            let start = std::mem::replace(end, *end + part.bytes as usize);
            Some((part, start..*end))
        })
    }
}

/// The frame, if its parts are the ones that its header names. They share `body`'s memory.
pub(crate) fn unpack(body: &Bytes) -> Result<Frame, DecodeError> {
    let head = Head::read(body)?;
    if head.length as u64 + head.header.body_bytes() != body.len() as u64 {
        return Err(DecodeError::malformed("a frame is not as long as its header says"));
    }
    let parts = head.parts().map(|(_, range)| EncodedPart(body.slice(range))).collect();
    let frame = Frame { header: head.header, body: parts };
    frame.is_intact().then_some(frame).ok_or_else(|| DecodeError::malformed("a part does not match its hash"))
}
