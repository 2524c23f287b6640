//! A part, given by how it differs from other parts. Only messages hold these.

use super::{compress, decompress, envelope::content_size};
use crate::{EncodedPart, codec::DecodeError};
use zstd::zstd_safe::{CCtx, DCtx, get_error_name};

/// Bases beyond this many bytes are left out.
const MAX_BASE_BYTES: usize = 8 << 20;

/// What a patch refers to.
pub struct PatchBase(Vec<u8>);

impl EncodedPart {
    /// A part that does not decode is left out.
    pub fn patch_base<'a>(parts: impl IntoIterator<Item = &'a Self>) -> PatchBase {
        let mut base = Vec::new();
        for packed in parts.into_iter().flat_map(|part| decompress(&part.0)) {
            base.extend(packed);
            if base.len() >= MAX_BASE_BYTES {
                break;
            }
        }
        PatchBase(base)
    }

    pub fn to_patch(&self, base: &PatchBase) -> Result<Vec<u8>, DecodeError> {
        let (packed, mut zstd) = (decompress(&self.0)?, CCtx::create());
        let mut patch = Vec::with_capacity(zstd::zstd_safe::compress_bound(packed.len()));
        zstd.ref_prefix(&base.0).and_then(|_| zstd.compress2(&mut patch, &packed)).map_err(malformed)?;
        Ok(patch)
    }

    /// Gives the part that [`Self::to_patch`] was given, if the base is the same and both were compressed by the same
    /// version of zstd. So the caller must check its hash.
    pub fn from_patch(patch: &[u8], base: &PatchBase) -> Result<Self, DecodeError> {
        let (mut packed, mut zstd) = (Vec::with_capacity(content_size(patch)?), DCtx::create());
        zstd.ref_prefix(&base.0).and_then(|_| zstd.decompress(&mut packed, patch)).map_err(malformed)?;
        Ok(Self(compress(&packed).into()))
    }
}

fn malformed(code: usize) -> DecodeError {
    DecodeError::malformed(get_error_name(code))
}
