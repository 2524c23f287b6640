//! What every Flotilla node agrees on: transactions, frames, records, the cross-chain journal, verdicts,
//! the messages between roles, and their versioned encodings. Nothing here does I/O.
//!
//! A [`Transaction`] becomes an [`Executed`]. A [`Batch`] of those is split by chain into the [`Part`]s of
//! a [`Frame`]. The [`Tip`] folds a slot's frames into one [`RecordHeader`], and a [`Verdict`] for each of
//! its chains makes that record verified. Followers of the log see all this as [`Event`]s.

pub mod cluster;
pub mod codec;
pub mod genesis;
pub mod meter;
pub mod prefetch;
pub mod rpc;
pub mod weight;

mod block_hash;
mod budgets;
mod chain;
mod event;
mod executed;
mod extract;
mod first_block;
mod frame;
mod grouped;
mod journal;
mod keccak;
mod origins;
mod outline;
mod output;
mod overload;
mod packing;
mod params;
mod part;
mod placement;
mod priority;
mod quotas;
mod receipt;
mod record;
mod results;
mod rules;
mod sender;
mod settings;
mod shard;
mod signed;
mod slot_info;
mod state;
mod tip;
mod transaction;
mod verdict;

pub use block_hash::slot_of_block_hash;
pub use budgets::*;
pub use chain::*;
pub use event::*;
pub use executed::*;
pub use extract::{Extract, HomeEntry};
pub use first_block::FirstBlock;
pub use frame::*;
pub use grouped::*;
pub use journal::*;
pub use keccak::*;
pub use origins::{Origins, OriginsV5, ReceiptDigest, Session};
pub use outline::*;
pub use output::*;
pub use overload::*;
pub use params::*;
pub use part::*;
pub use placement::*;
pub use priority::*;
pub use quotas::Quotas;
pub use receipt::{CallView, LogView, Receipt, Row, Sheet};
pub use record::*;
pub use results::Results;
pub use rules::*;
pub use sender::*;
pub use settings::*;
pub use shard::*;
pub use signed::*;
pub use slot_info::SlotInfo;
pub use state::*;
pub use tip::*;
pub use transaction::*;
pub use verdict::*;

/// Slot 0 is genesis. [`FirstBlock::number`] gives the number of a slot's block on every chain.
pub type Slot = u64;
/// Counts builder takeovers. Only the holder of the newest epoch may append. Nobody holds epoch 0.
pub type Epoch = u64;
/// Counts reorgs.
pub type Branch = u64;
