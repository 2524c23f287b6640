//! The one encoding of a list of leaves: for each, its path, its value's length as a varint, and its value.
//! In a list of writes, an empty value is a delete.

use alloy_primitives::B256;
use flotilla_trie::Leaf;

pub fn put(bytes: &mut Vec<u8>, leaf: Leaf) {
    bytes.extend_from_slice(leaf.path.as_slice());
    let mut length = leaf.value.len();
    while length >= 0x80 {
        bytes.push(length as u8 | 0x80);
        length >>= 7;
    }
    bytes.push(length as u8);
    bytes.extend_from_slice(leaf.value);
}

pub fn encode<'a>(leaves: impl IntoIterator<Item = Leaf<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    leaves.into_iter().for_each(|leaf| put(&mut bytes, leaf));
    bytes
}

/// Adds the leaves in `bytes` to `leaves`. `None` if they are malformed.
pub fn decode_into<'a>(mut bytes: &'a [u8], leaves: &mut Vec<Leaf<'a>>) -> Option<()> {
    while !bytes.is_empty() {
        let (leaf, rest) = split_first(bytes)?;
        leaves.push(leaf);
        bytes = rest;
    }
    Some(())
}

#[inline]
pub fn split_first(mut bytes: &[u8]) -> Option<(Leaf<'_>, &[u8])> {
    let path = <&B256>::try_from(bytes.split_off(..32)?).ok()?;
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((Leaf { path, value }, rest))
}

pub fn decode(bytes: &[u8]) -> Option<Vec<Leaf<'_>>> {
    let mut leaves = Vec::new();
    decode_into(bytes, &mut leaves).map(|()| leaves)
}

/// Orders paths as their bytes do, without a call to `memcmp`.
pub fn order(path: &B256) -> (u128, u128) {
    let (&[high, low], _) = path.as_chunks() else { unreachable!("a path has 32 bytes") };
    (u128::from_be_bytes(high), u128::from_be_bytes(low))
}
