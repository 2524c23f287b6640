//! Ethereum's Merkle-Patricia roots, of more leaves than fit in memory.

use crate::{
    Error, Result,
    sorter::{Sorter, Spool},
};
use alloy_primitives::B256;
use alloy_trie::{HashBuilder, Nibbles};
use rayon::prelude::*;

/// The trie holds each value from its byte `label` on. `repeated` makes the error from the label of a key that comes twice.
pub fn root(sorter: Sorter, label: usize, repeated: impl Fn(&[u8]) -> Error + Sync) -> Result<B256> {
    let add = |builder: &mut HashBuilder, part: Spool, depth: usize| {
        let mut last = None;
        part.for_each_sorted(&mut |leaf| {
            if last.replace(*leaf.path) == Some(*leaf.path) {
                return Err(repeated(&leaf.value[..label]));
            }
            builder.add_leaf(Nibbles::unpack(&leaf.path[depth..]), &leaf.value[label..]);
            Ok(())
        })
    };
    let (parts, mut top) = (sorter.into_parts(), HashBuilder::default());
    if parts.iter().any(|part| part.bytes == 0) {
        parts.into_iter().try_for_each(|part| add(&mut top, part, 0))?;
        return Ok(top.root());
    }
    // The top two levels are full branches, so what hangs from each is a trie of its own.
    let below = |part| {
        let mut builder = HashBuilder::default();
        add(&mut builder, part, 1).map(|()| builder.root())
    };
    for (byte, hash) in (0..=u8::MAX).zip(parts.into_par_iter().map(below).collect::<Result<Vec<_>>>()?) {
        top.add_branch(Nibbles::unpack([byte]), hash, false);
    }
    Ok(top.root())
}
