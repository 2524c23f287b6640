//! Proofs at any slot.
//!
//! The store keeps every past root of each of a chain's top subtrees. A proof needs all those as of its slot, and the
//! leaves of only the subtrees that hold its keys.

use crate::{Error, Store, state::StoredBuckets};
use flotilla_protocol::{Chain, Key, Slot};
use flotilla_trie::{Accesses, Tree, witness};

/// Each further bit halves a proof's work, and doubles the rows that a busy block adds.
pub const SUBTREE_BITS: u8 = 10;

pub fn prove(store: &Store, chain: Chain, keys: &[Key], slot: Slot) -> Result<Vec<u8>, Error> {
    let roots = (0..1 << SUBTREE_BITS).map(|subtree| store.subtree_root(chain, subtree, slot));
    let (mut tree, accesses) = (Tree::new(0, roots.collect::<Result<_, _>>()?), Accesses::reading(keys));
    let mut subtrees = StoredBuckets::new(|subtree| store.past_leaves(chain, subtree, slot));
    Ok(witness(0, &[tree.apply(accesses.all(), &mut subtrees)?], accesses.all()))
}
