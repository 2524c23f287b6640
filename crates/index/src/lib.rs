//! History with no state.
//!
//! An [`Indexer`] replays each export once, and stores its payments and what searches need in an [`Index`] of Parquet
//! files, which it merges. Any number of [`Reader`]s serve that beside the archive's records. A follower finds payments
//! and parties with the same [replay](replay_listing).

mod blocks;
mod cover;
mod error;
mod finder;
pub mod fuzzing;
mod indexer;
mod merge;
mod parties;
mod payments;
mod reader;
mod rows;
mod run;
mod scan;
mod search;
mod signature;
mod sorted;
mod store;
mod table;
#[cfg(test)]
mod tests;

pub use error::{Error, Result};
pub use indexer::Indexer;
pub use parties::{Replayed, named, replay_listing};
pub use payments::replay_payments;
pub use reader::Reader;
pub use rows::sighting;
pub use store::Index;
