//! Asking voters which frames a slot has.

use super::NotLeader;
use crate::ledger::{FrameRef, Listing};
use flotilla_protocol::{FrameHash, Slot, request};
use serde::{Deserialize, Serialize};

/// Lists the frames that are not final, or only the one with this hash.
#[derive(Serialize, Deserialize)]
pub struct ListUnfinal(pub Option<FrameHash>);
request!(ListUnfinal, "log.unfinal", Result<Vec<FrameRef>, NotLeader>);

/// Asks any voter for the frames of a slot after the first `from`. There are none unless that voter has it open.
#[derive(Serialize, Deserialize)]
pub struct ListOpen {
    pub slot: Slot,
    pub from: usize,
}
request!(ListOpen, "log.open", Vec<FrameRef>);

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
