//! What other roles ask of a chain node.
//!
//! State is spread over a chain's shards by key. History is spread too: the block of slot `s` is on shard
//! `s mod shards`, and a transaction's index entry is on the shard that contains its hash.
//!
//! No answer grows with a slot: witnesses come in [`Piece`]s, blocks in [`Page`]s, and reads are limited by weight.

use crate::{Chain, EncodedPart, Key, RecordHash, Shard, Slot, Totals, Value, codec, request, rpc::Request};
use alloy_primitives::TxHash;
use serde::{Deserialize, Serialize};
use std::{marker::PhantomData, ops::RangeInclusive};

/// About how much one answer holds.
pub const PIECE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ShardError {
    #[error("this node does not hold that shard")]
    NotHeld,
    #[error("this node has not reached that slot yet")]
    Behind,
    #[error("that slot is older than the kept window, which starts at slot {oldest}")]
    Pruned { oldest: Slot },
    #[error("that record is not on this node's branch")]
    OtherBranch,
    #[error("the request is too large")]
    TooLarge,
    #[error("this node failed: {0}")]
    Failed(String),
    #[error("too many old blocks or proofs are being asked for; try again")]
    Busy,
}

/// Reads keys of any shards on this node, all at one final slot in `oldest..=newest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub oldest: Slot,
    pub newest: Slot,
    #[serde(with = "codec::packed")]
    pub keys: Vec<(Chain, Key)>,
}
request!(Read, "shard.read", Result<Values, ShardError>);

impl Read {
    /// The most KiB that a key's value takes, which is what a read's size is counted in.
    pub fn weight((_, key): &(Chain, Key)) -> usize {
        if matches!(key, Key::Code(_)) { 24 } else { 1 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Values {
    /// The final slot that was read.
    pub slot: Slot,
    /// One for each key.
    #[serde(with = "codec::packed")]
    pub values: Vec<Value>,
}

/// Has a chain node put requests to others. Each is given with its node's place in a [`Placement`](crate::Placement).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay<R> {
    /// That placement's version. A relay that has another answers nothing.
    pub placement: u64,
    pub requests: Vec<(usize, R)>,
}

/// The answers that have come, each with its request's place. A node that gives none is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relayed<T> {
    pub answers: Vec<(usize, T)>,
    /// A ticket to [`Collect`] with, if more may come.
    pub rest: Option<u64>,
}

/// Waits for more of a [`Relay`]'s answers. A ticket can be used once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Collect<R> {
    pub ticket: u64,
    #[serde(skip)]
    pub of: PhantomData<R>,
}

/// A request that is safe to repeat, and that a node answers by itself. [`Relay`] is not one, so none can loop.
pub trait Relayable: Request {
    const RELAY_METHOD: &'static str;
    const COLLECT_METHOD: &'static str;
}

impl<R: Relayable> Request for Relay<R> {
    const METHOD: &'static str = R::RELAY_METHOD;
    type Response = Result<Relayed<R::Response>, ShardError>;
}

impl<R: Relayable> Request for Collect<R> {
    const METHOD: &'static str = R::COLLECT_METHOD;
    type Response = Result<Relayed<R::Response>, ShardError>;
}

impl Relayable for Read {
    const RELAY_METHOD: &'static str = "shard.relay_read";
    const COLLECT_METHOD: &'static str = "shard.collect_read";
}

impl Relayable for Progress {
    const RELAY_METHOD: &'static str = "shard.relay_progress";
    const COLLECT_METHOD: &'static str = "shard.collect_progress";
}

/// Names one shard's witness for a sealed record, which `flotilla-trie` decodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub shard: Shard,
    pub slot: Slot,
    pub record: RecordHash,
}

impl Witness {
    pub fn piece(self, number: usize) -> WitnessPiece {
        WitnessPiece { witness: self, number }
    }
}

/// The node waits a little for a record that it is still working on.
/// Every piece but the last has [`PIECE_BYTES`], so the pieces of honest copies fit together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessPiece {
    pub witness: Witness,
    pub number: usize,
}
request!(WitnessPiece, "shard.witness", Result<Piece, ShardError>, bulk);

/// Asks for a shard's witness for a block that would only read these keys, after a final slot in the read window.
/// Keys of other shards are ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prove {
    pub shard: Shard,
    pub slot: Slot,
    pub keys: Vec<Key>,
}
request!(Prove, "shard.prove", Result<bytes::Bytes, ShardError>);

impl Prove {
    pub const MOST_KEYS: usize = 65;
}

/// One of the pieces of some bytes. They are numbered from 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub bytes: bytes::Bytes,
    /// How many there are in all.
    pub count: usize,
}

/// Looks for transactions in the final blocks of any chains on this node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate(pub Vec<Sought>);
request!(Locate, "shard.locate", Result<Vec<Sighting>, ShardError>);

impl Locate {
    pub const MOST: usize = 1024;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sought {
    pub chain: Chain,
    pub hash: TxHash,
    /// The node must have stored every slot up to this one.
    pub through: Slot,
    /// The answer need not have a location, which spares a search of the archive.
    pub drops_only: bool,
}

impl Sought {
    pub fn new(chain: Chain, hash: TxHash, through: Slot) -> Self {
        Self { chain, hash, through, drops_only: false }
    }

    pub fn drops(chain: Chain, hash: TxHash, through: Slot) -> Self {
        Self { chain, hash, through, drops_only: true }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// It may be in a slot after `through`.
    pub location: Option<Location>,
    /// How many times the blocks up to `through` list the transaction as dropped.
    pub drops: u16,
    /// The index is being rebuilt. The answer stands only if the part at `location` has an entry for the transaction.
    pub is_unproved: bool,
}

/// The part that has an entry for a transaction or, failing that, the first that lists it as dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub slot: Slot,
    pub frame: u32,
}

/// The parts that one final block has in some frames.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parts {
    pub chain: Chain,
    pub slot: Slot,
    pub frames: RangeInclusive<u32>,
}
request!(Parts, "shard.parts", Result<Page, ShardError>, bulk);

impl Parts {
    /// All of a block's, or only the one from `frame`.
    pub fn of(chain: Chain, slot: Slot, frame: Option<u32>) -> Self {
        Self { chain, slot, frames: frame.map_or(0..=u32::MAX, |frame| frame..=frame) }
    }
}

/// The first of the parts that were asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub parts: Vec<StoredPart>,
    /// The frame to go on from, if there are more.
    pub next: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredPart {
    /// The totals of the block's earlier parts.
    pub before: Totals,
    pub part: EncodedPart,
}

/// The newest final slot that the node can serve on all its shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress;
request!(Progress, "shard.progress", Result<Slot, ShardError>);

/// What a node has on its disk, whatever the placement says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHolding;
request!(GetHolding, "shard.holding", Result<Holding, ShardError>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Its newest final slot.
    pub slot: Slot,
    /// Each with the oldest slot at which it can be read.
    pub shards: Vec<(Shard, Slot)>,
    /// How many slots of state before its newest it is set to keep.
    pub read_window: u64,
    /// Roughly the size of its state.
    pub bytes: u64,
}

impl Holding {
    pub fn has(&self, shard: Shard) -> bool {
        shard.is_covered_by(&Vec::from_iter(self.shards.iter().map(|(held, _)| *held)))
    }
}
