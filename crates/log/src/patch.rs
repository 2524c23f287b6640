//! A redone frame, given by how it differs from the abandoned frames that had its transactions. No I/O.
//!
//! A patch only spares the builder's link. The node that gets it expands it at once, and all else sees whole bodies.

use crate::body::MAX_FRAME_BYTES;
use bytes::Bytes;
use flotilla_protocol::{
    Chain, EncodedPart, Frame, FrameHash, FrameHeader,
    codec::{self, DecodeError},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Serialize, Deserialize)]
pub struct Patch {
    #[serde(with = "codec::packed")]
    header: FrameHeader,
    pub bases: Vec<FrameHash>,
    parts: Vec<Bytes>,
}

fn parts_of(frames: &[Arc<Frame>], chain: Chain) -> impl Iterator<Item = &EncodedPart> {
    let place = move |frame: &Frame| frame.header.parts.binary_search_by_key(&chain, |info| info.chain).ok();
    frames.iter().filter_map(move |frame| frame.body.get(place(frame)?))
}

impl Patch {
    pub fn new(frame: &Frame, bases: &[Arc<Frame>]) -> Result<Self, DecodeError> {
        let parts = frame.header.parts.iter().zip(&frame.body).map(|(info, part)| {
            part.to_patch(&EncodedPart::patch_base(parts_of(bases, info.chain))).map(Bytes::from)
        });
        let (parts, bases) =
            (parts.collect::<Result<_, _>>()?, bases.iter().map(|base| base.header.hash()).collect());
        Ok(Self { header: frame.header.clone(), bases, parts })
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    /// Fails unless that gives the parts that the header names.
    pub fn expand(self, bases: &[Arc<Frame>]) -> Result<Frame, DecodeError> {
        let Self { header, parts, .. } = self;
        if parts.len() != header.parts.len() || header.body_bytes() > MAX_FRAME_BYTES as u64 {
            return Err(DecodeError::malformed("a patch does not fit its header"));
        }
        let body = header.parts.iter().zip(parts).map(|(info, patch)| {
            let part =
                EncodedPart::from_patch(&patch, &EncodedPart::patch_base(parts_of(bases, info.chain)))?;
            let is_named = (part.hash(), part.0.len()) == (info.hash, info.bytes as usize);
            is_named.then_some(part).ok_or_else(|| DecodeError::malformed("a part does not match its hash"))
        });
        Ok(Frame { body: body.collect::<Result<_, _>>()?, header })
    }
}
