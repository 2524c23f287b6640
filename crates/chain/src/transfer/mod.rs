//! Copying shards from one chain node to another that has lost its disk.
//!
//! The new node picks one final slot for all its shards, and pages through each shard's leaves, blocks and
//! index as of that slot. It hashes the leaves itself, and adopts the copy only if every root and every
//! block is the log's. The index, and each part's place in its block, are taken on the sender's word.

mod blocks;
mod fetch;
mod serve;

pub use fetch::copy;
pub use serve::add_routes;

use crate::{history::IndexKey, service::Reply};
use bytes::Bytes;
use flotilla_protocol::{
    Shard, Slot, request,
    rpc::shard::{Location, StoredPart},
};
use serde::{Deserialize, Serialize};

/// Keeps a readable slot readable for as long as its pages are being asked for.
/// Answers with roughly how many leaves each of the shards has.
#[derive(Serialize, Deserialize)]
struct Pin {
    slot: Slot,
    shards: Vec<Shard>,
}
request!(Pin, "chain.pin", Reply<Vec<u64>>);

/// Asks for the next page of a shard at a pinned slot.
#[derive(Serialize, Deserialize)]
struct NextPage {
    shard: Shard,
    slot: Slot,
    from: Cursor,
}
request!(NextPage, "chain.page", Reply<Page>);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Cursor {
    /// A bucket of the sender's table.
    Leaves(usize),
    Blocks(Slot),
    Index(IndexKey),
}

#[derive(Default, Serialize, Deserialize)]
struct Page {
    leaves: Bytes,
    /// Each with its slot and frame.
    parts: Vec<(Slot, u32, StoredPart)>,
    index: Vec<(IndexKey, Location)>,
    /// `None` on the shard's last page.
    next: Option<Cursor>,
}
