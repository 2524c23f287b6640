//! A part's outermost layer: its version, and one zstd frame.

use super::KEPT_BYTES;
use crate::{
    MAX_PART_BYTES, PART_VERSION,
    codec::DecodeError,
    meter::{self, Work},
};
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};

/// Finds repeats and no more. What is left is hashes and signatures, so entropy coding would gain 1%.
const LEVEL: i32 = -1;
/// Compressing fewer bytes saves about 15, and takes as long as sending 100 more to the log.
const LEAST_COMPRESSED: usize = 1024;

thread_local! {
    static COMPRESSOR: RefCell<(Compressor<'static>, Vec<u8>)> =
        RefCell::new((Compressor::new(LEVEL).expect("a valid level"), Vec::new()));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Gives `with` the pieces that come before so many bytes in a zstd frame with one raw block, as in RFC 8878.
fn raw_header<T>(bytes: usize, with: impl FnOnce([&[u8]; 3]) -> T) -> T {
    const MAGIC: [u8; 4] = 0xfd2f_b528_u32.to_le_bytes();
    // It has a single segment, and its size takes one byte or two.
    let size = match bytes.checked_sub(256) {
        None => &[0x20, bytes as u8][..],
        Some(more) => &[0x60, more as u8, (more >> 8) as u8],
    };
    with([&MAGIC, size, &((bytes as u32) << 3 | 1).to_le_bytes()[..3]])
}

fn uncompressed(packed: &[u8]) -> Vec<u8> {
    raw_header(packed.len(), |[magic, size, block]| [&[PART_VERSION], magic, size, block, packed].concat())
}

/// The contents of a frame that [`uncompressed`] made. Most parts are such, and zstd takes longer to start than to copy them.
fn raw_contents(frame: &[u8], bytes: usize) -> Option<&[u8]> {
    let rest = raw_header(bytes, |header| header.into_iter().try_fold(frame, <[u8]>::strip_prefix))?;
    (rest.len() == bytes && bytes < LEAST_COMPRESSED).then_some(rest)
}

pub(crate) fn compress(packed: &[u8]) -> Vec<u8> {
    if packed.len() < LEAST_COMPRESSED {
        return uncompressed(packed);
    }
    COMPRESSOR.with_borrow_mut(|(zstd, out)| {
        out.clear();
        out.reserve(zstd::zstd_safe::compress_bound(packed.len()));
        zstd.compress_to_buffer(packed, out).expect("compressing in memory cannot fail");
        let stored = [&[PART_VERSION], &out[..]].concat();
        if out.capacity() > KEPT_BYTES {
            *out = Vec::new();
        }
        stored
    })
}

pub(crate) fn decompress(stored: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let compressed = match stored {
        [PART_VERSION, compressed @ ..] => compressed,
        [version, ..] => return Err(DecodeError::PartVersion(*version)),
        [] => return Err(DecodeError::malformed("empty")),
    };
    let size = content_size(compressed)?;
    meter::count(Work::DecodedBytes, size);
    if let Some(packed) = raw_contents(compressed, size) {
        return Ok(packed.into());
    }
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, size)).map_err(DecodeError::malformed)
}

pub(super) fn content_size(compressed: &[u8]) -> Result<usize, DecodeError> {
    match zstd::zstd_safe::get_frame_content_size(compressed) {
        Ok(Some(size)) if size <= MAX_PART_BYTES as u64 => Ok(size as usize),
        _ => Err(DecodeError::malformed("a part's size is missing or over the limit")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_is_one_zstd_frame_whether_compressed_or_not() {
        for length in 0..LEAST_COMPRESSED + 2 {
            let packed = Vec::from_iter((0..length).map(|at| (at % 7) as u8));
            let stored = compress(&packed);
            assert_eq!(decompress(&stored).unwrap(), packed);
            assert_eq!(zstd::decode_all(&stored[1..]).unwrap(), packed);
            assert_eq!(raw_contents(&stored[1..], length).is_some(), length < LEAST_COMPRESSED);
            assert_eq!(stored.len() < length, length >= LEAST_COMPRESSED);
        }
    }
}
