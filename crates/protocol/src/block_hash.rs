//! A block's hash holds its slot number, so finding a block by hash needs no index.
//!
//! Before version 3 of the rules the number is the last six bytes, which anyone can foresee. From then on, eight zero
//! bytes and the number are masked by a digest of the rest. The zeros tell the two forms apart.
//!
//! Receipts show a block's hash while it is open. So from version 4 BLOCKHASH gives another, which the seal decides.

use crate::{Chain, Slot, codec};
use alloy_primitives::B256;

/// Added to a chain's number in the preimage. The same on every network, since their sources differ already.
const CHAIN_TAG: u64 = 7_350_000;
const ZEROS_AT: usize = 18;
const NUMBER_AT: usize = 26;
const ZEROS: [u8; NUMBER_AT - ZEROS_AT] = [0; _];

/// Marks a source as one whose hashes are masked.
pub(crate) fn masking(mut seed: B256) -> B256 {
    seed[ZEROS_AT..NUMBER_AT].copy_from_slice(&ZEROS);
    seed
}

fn is_marked(word: &B256) -> bool {
    word[ZEROS_AT..NUMBER_AT] == ZEROS
}

/// Its own inverse.
fn mask(mut hash: B256) -> B256 {
    let (head, tail) = hash.split_at_mut(ZEROS_AT);
    tail.iter_mut().zip(codec::digest("mask", head)).for_each(|(byte, mask)| *byte ^= mask);
    hash
}

pub(crate) fn of(chain: Chain, slot: Slot, source: B256) -> B256 {
    let mut hash = codec::digest("block", &(CHAIN_TAG + u64::from(chain.number()), source));
    hash[NUMBER_AT..].copy_from_slice(&slot.to_be_bytes()[2..]);
    if is_marked(&source) { mask(masking(hash)) } else { hash }
}

/// The only slot in which a block with this hash can be.
pub fn slot_of_block_hash(hash: &B256) -> Slot {
    let plain = Some(mask(*hash)).filter(is_marked).unwrap_or(*hash);
    plain[NUMBER_AT..].iter().fold(0, |slot, byte| slot << 8 | Slot::from(*byte))
}
