//! A frame as log nodes store and send it: the encoded header's length (`u32`, little-endian), the encoded
//! header, and then each part's bytes. So one chain's part can be read without the rest.

use bytes::{BufMut, Bytes};
use flotilla_protocol::{
    EncodedPart, Frame, FrameHeader, PartInfo,
    codec::{self, DecodeError},
};
use std::{ops::Range, sync::Arc};

pub use flotilla_protocol::MAX_FRAME_BYTES;
pub use flotilla_protocol::MAX_FRAME_HEADER_BYTES as MAX_HEAD_BYTES;

/// A frame both packed and unpacked. The two share their memory.
#[derive(Clone)]
pub struct Body {
    pub packed: Bytes,
    pub frame: Arc<Frame>,
}

impl Body {
    pub fn pack(frame: &Frame) -> Self {
        let header = codec::encode(&frame.header);
        let mut packed =
            Vec::with_capacity(4 + header.len() + frame.body.iter().map(|part| part.0.len()).sum::<usize>());
        packed.put_u32_le(header.len() as u32);
        packed.put_slice(&header);
        frame.body.iter().for_each(|part| packed.put_slice(&part.0));
        let packed = Bytes::from(packed);
        let mut rest = packed.slice(4 + header.len()..);
        let body = frame.body.iter().map(|part| EncodedPart(rest.split_to(part.0.len()))).collect();
        Self { packed, frame: Frame { header: frame.header.clone(), body }.into() }
    }

    /// Fails unless the parts are the ones that the header names.
    pub fn unpack(packed: Bytes) -> Result<Self, DecodeError> {
        let head = Head::read(&packed)?;
        if head.length as u64 + head.header.body_bytes() != packed.len() as u64 {
            return Err(DecodeError::malformed("a frame is not as long as its header says"));
        }
        let body = head.parts().map(|(_, range)| EncodedPart(packed.slice(range))).collect();
        let frame = Frame { header: head.header, body };
        if !frame.is_intact() {
            return Err(DecodeError::malformed("a part does not match its hash"));
        }
        Ok(Self { packed, frame: frame.into() })
    }

    /// About how much memory it takes.
    pub fn weight(&self) -> usize {
        self.packed.len() + 128 * (1 + self.frame.body.len())
    }
}

/// A body's header, and where its parts are.
pub struct Head {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::made_up_frame;
    use flotilla_protocol::{Params, RecordHeader, Tip};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn only_an_undamaged_body_unpacks_to_its_frame(parts: Vec<Vec<u8>>, at: prop::sample::Index, flip in 1..=255u8) {
            let params = Params::default();
            let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
            let frame = made_up_frame(&mut tip, 1, 0, params.all_chains().iter().zip(parts.into_iter().map(Bytes::from)));
            let packed = Body::pack(&frame).packed;
            prop_assert_eq!(&Body::unpack(packed.clone())?.frame, &frame);
            prop_assert!(Body::unpack(packed.slice(..at.index(packed.len()))).is_err());
            let mut damaged = packed.to_vec();
            *at.get_mut(&mut damaged) ^= flip;
            prop_assert!(Body::unpack(damaged.into()).ok().is_none_or(|body| body.frame.header.hash() != frame.header.hash()));
        }
    }
}
