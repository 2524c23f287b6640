//! A part's outermost layer: its version, and one zstd frame.

use crate::{
    MAX_PART_BYTES, PART_VERSION,
    codec::DecodeError,
    meter::{self, Work},
};
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};

/// Finds repeats and no more. What is left is hashes and signatures, so entropy coding would gain 1%.
const LEVEL: i32 = -1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress(packed: &[u8]) -> Vec<u8> {
    let compressed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(packed));
    [&[PART_VERSION], &compressed.expect("compressing in memory cannot fail")[..]].concat()
}

pub(crate) fn decompress(stored: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let compressed = match stored {
        [PART_VERSION, compressed @ ..] => compressed,
        [version, ..] => return Err(DecodeError::PartVersion(*version)),
        [] => return Err(DecodeError::malformed("empty")),
    };
    let size = content_size(compressed)?;
    meter::count(Work::DecodedBytes, size);
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(compressed, size)).map_err(DecodeError::malformed)
}

pub(super) fn content_size(compressed: &[u8]) -> Result<usize, DecodeError> {
    match zstd::zstd_safe::get_frame_content_size(compressed) {
        Ok(Some(size)) if size <= MAX_PART_BYTES as u64 => Ok(size as usize),
        _ => Err(DecodeError::malformed("a part's size is missing or over the limit")),
    }
}
