//! Ethereum's state tests, as cases for the combined machine.
//!
//! Each case runs at Cancun on chain 1 of a one-chain network, and must give the expected Merkle-Patricia
//! root and logs hash. [`Exclusion`] lists the kinds that are left out.

mod case;
mod file;
mod root;

pub use case::{CHAIN, Case, Exclusion, Verdict};
pub use file::{LoadError, find_files, load};
