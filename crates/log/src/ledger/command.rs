//! What Raft orders, and what comes of it.

use super::{Clearings, FrameRef, StoreAddress, StoreId, StreamCommand};
use alloy_primitives::{B256, Bytes};
use flotilla_protocol::{
    Branch, Epoch, ExtendError, FrameHash, FrameHeader, Lease, Origins, OriginsV5, Placement, Places,
    Position, RecordHash, Reorg, Rules, Seal, Slot, Verdict,
};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

pub(crate) const MAX_COMMAND_BYTES: usize = 1 << 20;

/// One entry of the log. Applying it a second time changes nothing, so any command may be retried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The authenticated name of whoever asked.
    pub author: String,
    pub command: Command,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a command from {}", self.author)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// `nonce` tells a retry from another attempt by a node of the same name.
    TakeEpoch {
        current: Epoch,
        nonce: u64,
    },
    /// Consecutive items, the first of which may already be in the log. With none, it is a heartbeat.
    Append {
        epoch: Epoch,
        items: Vec<Item>,
    },
    /// All for one record. With every chain, they accept it whole.
    Verdicts(Vec<Verdict>),
    Reject {
        slot: Slot,
        record: RecordHash,
        whole: bool,
    },
    Reorg {
        branch: Branch,
        depth: u64,
        first: Vec<Bytes>,
        nonce: u64,
    },
    /// Adds a node that stores bodies, or changes its address.
    Join(StoreAddress),
    Archived(Slot),
    /// Replaces the placement of the version before.
    Place(Placement),
    /// Adds to the keys that are revoked.
    Revoke(flotilla_net::Revocations),
    /// Moves a restored log's open slot `offset` past `least` and all its own branches. Only the first has an effect.
    Branch {
        least: Branch,
        offset: u32,
    },
    /// Release 0.3.0 wrote this after a vouch. It opens the open slot again on this branch, unless the log has reached that.
    Reopen(Branch),
    /// Verdicts on chains of one record that were each replayed alone. However many, they settle no dispute.
    Share(Vec<Verdict>),
    /// Begins a history, unless all these doubts have begun one. It reopens the open slot if the others call for that.
    Begin(Clearings),
    /// Only the leader proposes it.
    JumpTime(super::TimeJump),
    /// Replaces the settings of the version before.
    Configure(flotilla_protocol::Settings),
    Members(super::MembersCommand),
    /// Leaves rules from before version 6, by a seal with this salt if it takes one. Only the leader proposes it.
    Cutover {
        salt: B256,
    },
    /// Replaces the priority calls of the version before, and any settings with them.
    Prioritise(flotilla_protocol::Priorities, Option<flotilla_protocol::Settings>),
    Stream(StreamCommand),
}

impl Command {
    /// Those that it appends.
    pub fn items(&self) -> &[Item] {
        match self {
            Self::Append { items, .. } | Self::Stream(StreamCommand::Take { items, .. }) => items,
            _ => &[],
        }
    }

    pub fn frames(&self) -> impl Iterator<Item = &FrameHeader> {
        self.items().iter().filter_map(Item::header)
    }

    /// Keeps Raft's entries small. Checked before a command is proposed.
    pub fn check_size(&self) -> Result<(), Rejection> {
        if flotilla_protocol::codec::encoded_len(self) <= MAX_COMMAND_BYTES {
            return Ok(());
        }
        Err(Rejection::Invalid(format!("a command may take {MAX_COMMAND_BYTES} bytes")))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// How releases before 0.6.0 appended a frame, whose body only some nodes stored.
    Frame {
        header: Arc<FrameHeader>,
        holders: Vec<StoreId>,
    },
    /// How release 0.1.0 sealed a slot. Only stored entries have the seals of earlier releases.
    SealV1 {
        position: Position,
        next_timestamp: u64,
    },
    /// How release 0.2.0 sealed a slot after which the network runs under `rules`, if those are newer.
    SealV2 {
        position: Position,
        next_timestamp: u64,
        rules: Rules,
    },
    /// How releases before 0.4.0 appended a frame that also dealt with places of the redo beyond its cursor.
    FrameAhead {
        header: Arc<FrameHeader>,
        holders: Vec<StoreId>,
        ahead: Places,
    },
    /// How release 0.3.0 sealed a slot after which the next has `salt`, and `rules` if those are newer.
    SealV3 {
        position: Position,
        next_timestamp: u64,
        rules: Rules,
        salt: B256,
    },
    Seal(Seal),
    /// How releases before 0.6.0 appended a frame with origins.
    SentFrameV5 {
        header: Arc<FrameHeader>,
        holders: Vec<StoreId>,
        origins: OriginsV5,
    },
    /// A frame, with the gateways that submitted its transactions.
    SentFrame {
        header: Arc<FrameHeader>,
        origins: Arc<Origins>,
    },
}

impl Item {
    /// `None` for a seal.
    pub fn header(&self) -> Option<&FrameHeader> {
        match self {
            Self::Frame { header, .. }
            | Self::FrameAhead { header, .. }
            | Self::SentFrameV5 { header, .. }
            | Self::SentFrame { header, .. } => Some(header),
            Self::Seal(_) | Self::SealV1 { .. } | Self::SealV2 { .. } | Self::SealV3 { .. } => None,
        }
    }

    pub fn position(&self) -> Position {
        match self {
            Self::Frame { header, .. }
            | Self::FrameAhead { header, .. }
            | Self::SentFrameV5 { header, .. }
            | Self::SentFrame { header, .. } => header.position,
            Self::Seal(Seal { position, .. })
            | Self::SealV1 { position, .. }
            | Self::SealV2 { position, .. }
            | Self::SealV3 { position, .. } => *position,
        }
    }
}

pub type Outcome = Result<Applied, Rejection>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Applied {
    Done,
    Leased(Lease),
    /// The first `accepted` items are in the log, and the next one met `stopped`.
    Appended {
        accepted: usize,
        stopped: Option<Rejection>,
        has_room: bool,
    },
    Reorged(Arc<Reorg>),
}

/// Why the log did not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("epoch {} has begun", .0.epoch)]
    Fenced(Lease),
    #[error("a reorg has begun branch {0}")]
    Reorged(Branch),
    #[error("too many slots are not yet final")]
    WindowFull,
    #[error("the slot's gas limit would be passed")]
    GasLimit,
    #[error("{0}")]
    Extend(ExtendError),
    #[error("a reorg may not touch a final record, and only {unfinal} are not yet final")]
    TooDeep { unfinal: u64 },
    #[error("the caller's role may not do that")]
    Forbidden,
    #[error("{0}")]
    Invalid(String),
    /// Only the leader gives these two, and then it has proposed nothing.
    #[error("the log's leader gets neither the shares of a frame nor its body")]
    Lacks(Vec<FrameHash>),
    #[error("too few of the log's voters have room for a frame")]
    DisksFull,
    /// The command may be repeated.
    #[error("a stream has just opened or closed")]
    OtherStream,
}

/// An [`Event`](flotilla_protocol::Event) as log nodes know it: without a frame's body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Frame(FrameRef),
    Other(flotilla_protocol::Event),
}
