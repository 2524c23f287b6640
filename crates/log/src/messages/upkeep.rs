//! What the leader wants of each log node.

use super::{NotLeader, StoreInfo};
use crate::ledger::StoreId;
use flotilla_protocol::{Slot, request};
use serde::{Deserialize, Serialize};

/// A log node's regular sign of life. The first one adds it to the log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub host: String,
    pub port: u16,
    pub zone: Option<String>,
    /// Builders make frames only while most voters have this,
    pub has_room: bool,
    /// so it should never come to this, at which the node takes no new frames.
    pub is_full: bool,
    /// It has the listings and frames up to this final slot.
    pub audited: Slot,
    /// It is a voter, and has found no other history in the archive.
    pub archive_matches: bool,
    /// Which start of a voter this is. One that has been replaced must not take its address back.
    #[serde(default)]
    pub start: Option<(u64, u64)>,
}
request!(Report, "log.report", Result<Duties, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duties {
    pub you: StoreId,
    pub stores: Vec<StoreInfo>,
    pub finalized: Slot,
    pub archived: Slot,
    pub keep_from: Slot,
    pub to_archive: Vec<Slot>,
    /// Whether any voter has reported that the archive matches.
    pub may_write_archive: bool,
}
