//! What a record keeps of a transaction's output.
//!
//! Returning bytes costs almost no gas, and a record is kept for ever. So an output of [`KEPT_OUTPUT_BYTES`] or more
//! is kept as a start, followed by the length and the hash of the whole.

use crate::{Rules, codec};
use alloy_primitives::Bytes;

/// The most that a record keeps of an output that is not paid for by the byte.
pub const KEPT_OUTPUT_BYTES: usize = 1_024;
const LENGTH_AND_HASH_BYTES: usize = 8 + 32;
/// With what packing adds to random words, a stored byte then costs no less than a log's.
const GAS_PER_KEPT_BYTE: u64 = 10;

/// What is kept of an output that is not [long revert data](is_long_revert).
pub fn kept_output(rules: Rules, output: Bytes) -> Bytes {
    if is_abridged(rules, output.len()) {
        abridge(&output, KEPT_OUTPUT_BYTES - LENGTH_AND_HASH_BYTES)
    } else {
        output
    }
}

/// Whether revert data of this length needs [`keep_long_revert`].
pub fn is_long_revert(rules: Rules, bytes: usize) -> bool {
    rules >= Rules::V4 && bytes >= KEPT_OUTPUT_BYTES
}

/// Keeps as much of the data as the gas limit pays for. Also gives that price, which is a floor under the gas used.
pub fn keep_long_revert(data: &[u8], gas_limit: u64) -> (Bytes, u64) {
    let start = (gas_limit / GAS_PER_KEPT_BYTE).min(data.len() as u64);
    (abridge(data, start as usize), start * GAS_PER_KEPT_BYTE)
}

/// The start of an output that a record has kept, and the length of the whole.
pub fn read_kept_output(rules: Rules, kept: &[u8]) -> (&[u8], u64) {
    match kept.split_last_chunk::<LENGTH_AND_HASH_BYTES>() {
        Some((start, end)) if is_abridged(rules, kept.len()) => {
            (start, u64::from_be_bytes(std::array::from_fn(|at| end[at])))
        }
        _ => (kept, kept.len() as u64),
    }
}

fn is_abridged(rules: Rules, bytes: usize) -> bool {
    rules >= Rules::V2 && bytes >= KEPT_OUTPUT_BYTES
}

fn abridge(output: &[u8], start: usize) -> Bytes {
    assert!(start + LENGTH_AND_HASH_BYTES >= KEPT_OUTPUT_BYTES, "only its length marks an abridged output");
    [&output[..start], &(output.len() as u64).to_be_bytes(), codec::hash_bytes(output).as_slice()]
        .concat()
        .into()
}
