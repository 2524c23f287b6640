//! Asking voters which frames a slot has.

use super::NotLeader;
use crate::ledger::{Abandoned, FrameRef, Listing};
use flotilla_protocol::{ChainSet, FrameHash, Slot, codec, request};
use serde::{Deserialize, Serialize};

/// Lists the frames that are not final, or only the one with this hash.
#[derive(Serialize, Deserialize)]
pub struct ListUnfinal(pub Option<FrameHash>);
request!(ListUnfinal, "log.unfinal", Result<Vec<FrameRef>, NotLeader>);

/// Asks any voter which frames of a slot, after the first `from`, have parts of these chains. It also says how many
/// frames it knows of in all: none, unless the slot is open or recent.
#[derive(Serialize, Deserialize)]
pub struct ListFrames {
    pub slot: Slot,
    pub from: usize,
    pub chains: ChainSet,
    /// The voter waits a little for the seal.
    pub is_sealed: bool,
}
request!(ListFrames, "log.frames", Listed, bulk);

#[derive(Serialize, Deserialize)]
pub struct Listed {
    #[serde(with = "codec::packed")]
    pub frames: Vec<FrameRef>,
    pub count: usize,
}

/// Only the leader says that a slot is not sealed.
#[derive(Serialize, Deserialize)]
pub struct Lookup {
    pub slot: Slot,
    pub with_frames: bool,
}
request!(Lookup, "log.lookup", Result<Found, NotLeader>);

#[derive(Serialize, Deserialize)]
pub enum Found {
    OnLog(Listing),
    /// Use `ReadArchive`. The listing has its frames only if the voter still has it, and their bodies may be gone.
    InArchive(Listing),
    NotSealed,
    /// The slot is final, but this voter cannot read it.
    Missing,
}

#[derive(Serialize, Deserialize)]
pub struct ListAbandoned;
request!(ListAbandoned, "log.abandoned", Result<Abandoned, NotLeader>);
