//! Copying shards from other chain nodes to one that has lost its disk.
//!
//! The new node picks one final slot for all its shards, and takes nothing on a sender's word.
//!
//! | What | From | Checked against |
//! |---|---|---|
//! | leaves | every copy of the shard, several slices at once | the verified root |
//! | blocks | whoever stores each, or else the log | the record's header |
//! | the transaction index | made afresh from the blocks | |
//! | witnesses | any copy that still keeps them | the block and the verified roots |

mod fetch;
mod history;
mod leaves;
mod serve;
mod sources;

pub use fetch::copy;
pub use serve::add_routes;

use crate::{
    service::Reply,
    state::{Grid, Size},
};
use flotilla_protocol::{Shard, Slot, request, rpc::shard::Piece};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a [`Pin`] lasts unless it is repeated.
const PIN_LAPSE: Duration = Duration::from_secs(60);

/// Keeps a readable slot readable. Answers with roughly how large each of the shards is.
#[derive(Serialize, Deserialize)]
struct Pin {
    slot: Slot,
    shards: Vec<Shard>,
}
request!(Pin, "chain.pin", Reply<Vec<Size>>);

/// Asks for the leaves in one bucket of a grid over part of a shard, at a pinned slot. Every copy gives the
/// same answer, however it has cut the shard into tablets.
#[derive(Serialize, Deserialize)]
struct Slice {
    shard: Shard,
    slices: Grid,
    number: usize,
    slot: Slot,
    /// A slice has several only if someone has crowded it, by choosing keys for their paths.
    piece: usize,
}
request!(Slice, "chain.slice", Reply<Piece>);
