//! Why a restore stops.

use crate::decide::Refusal;
use flotilla_archive::ArchiveError;
use flotilla_protocol::{Slot, codec::DecodeError};
use std::path::PathBuf;

pub type Result<T> = std::result::Result<T, Error>;
pub type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Only [`Error::Write`] can come after a node's data has changed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {}. Stop {node} if it is running, or move that aside if it is of no use: {cause}", .data_dir.display())]
    Read { node: String, data_dir: PathBuf, cause: Cause },
    #[error(
        "the data of {} is not gathered yet. Run `flotilla restore gather` on each of their \
         machines, and then this again. If a node's machine is gone for good, add --without NODE",
        .0.join(", ")
    )]
    NotGathered(Vec<String>),
    #[error(
        "{node} remembers that a key of {key} was revoked, and neither the archive nor any log or chain node does. If \
         that is true, copy the revoked.json in its data directory to beside config.toml here. If not, add --without {node}"
    )]
    Unconfirmed { node: String, key: String },
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "cannot read the archived record of slot {0}, which may be needed. Run this again once it can be read, or \
         move it away if it never can: {1}"
    )]
    Unreadable(Slot, String),
    #[error(
        "cannot read all of a snapshot. Run this again once it can be read, or move shards/{0} away if it never can: {1}"
    )]
    Snapshot(String, String),
    #[error("the archive failed for a while, so run this again: {0}")]
    Outage(String),
    #[error(
        "the disks have different seals of slot {0}, and nothing shows which the log kept. Move aside the data of the \
         nodes that were cut off"
    )]
    TwoSeals(Slot),
    #[error(
        "the data of {} has {gained} unfinal transactions that the last restore lacked, and lacks {lost} that it kept. \
         To keep all, put back each log.before-restore-N that it set aside. To give up the {gained}, add --force",
        .nodes.join(", ")
    )]
    FoundLate { nodes: Vec<String>, gained: usize, lost: usize },
    #[error(
        "a frame is lost, and the state that shows which later receipts still hold cannot be read. Run this again once it \
         can be, or make them all void with --force: {0}"
    )]
    State(Cause),
    #[error("{0}, and no disk has all of it. Put back a copy, or move it away to make it a gap")]
    Damaged(ArchiveError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("cannot decode what was gathered; run the same release on every machine: {0}")]
    Format(#[from] DecodeError),
    #[error("cannot restore {node}; run this again once that is mended: {cause}")]
    Write { node: String, cause: Cause },
}
