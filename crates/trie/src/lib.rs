//! The binary Merkle trie and its witnesses. Nothing here does I/O.
//!
//! The trie has NOMT's format, with BLAKE3. A key sits at its [path](flotilla_protocol::Key::path), as
//! high up as it can while being alone in its subtree.
//!
//! | Subtree | Hash |
//! |---|---|
//! | no leaves | zero |
//! | one leaf | `blake3(path ‖ blake3(padded value))` with the top bit set |
//! | more | `blake3(left ‖ right)` with the top bit clear |
//!
//! A value of under 64 bytes is padded with zeros to 63, and then its length. A longer one gains one zero.
//!
//! A shard is a subtree, so shard roots [`combine`] into a root that does not depend on how many there are.
//! The holder of a shard keeps it as one or more [`Tree`]s, which turn a block's [`Accesses`] into a
//! [witness](witness()). From that alone, [`verify`](verify())
//! recovers the values that the block saw and the roots before and after it.

mod access;
mod hashing;
mod memory;
mod node;
mod section;
mod tree;
mod verify;
mod witness;

pub use access::{Access, Accesses, within};
pub use hashing::{BucketHasher, paths};
pub use memory::MemoryState;
pub use node::{EMPTY_ROOT, Leaf, combine, prefix};
pub use section::{Section, witness};
pub use tree::{Buckets, Tree};
pub use verify::{Transition, verify};
pub use witness::{WITNESS_VERSION, WitnessError};
