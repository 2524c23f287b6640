//! Why a chain node stops.

use crate::index::Chunk;
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot};
use std::{
    io,
    path::{Path, PathBuf},
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("the history database failed: {0}")]
    Database(#[source] fjall::Error),
    #[error(
        "the history database is in a format that this release cannot read; run the release that wrote it"
    )]
    DatabaseVersion(#[source] fjall::Error),
    #[error("{0} is corrupt; empty this node's data directory and it will rebuild itself")]
    Corrupt(String),
    #[error("the data directory has format version {0}, which this release cannot read")]
    Version(u8),
    #[error("{} has format version {version}, which this release cannot read", path.display())]
    FileVersion { path: PathBuf, version: u8 },
    #[error(
        "the data directory holds shards that the config does not give this node; copy the newest config.toml here, or empty the directory"
    )]
    OtherShards,
    #[error("its store is another cluster's, or `params` in config.toml have changed")]
    OtherCluster,
    #[error(
        "this node stops. Keep its data, which may be the last copy of final slots. If it stops again, put the voters' \
         newest disks back or run `flotilla restore`, or give its history up by moving its data directory aside"
    )]
    OtherHistory(#[from] flotilla_log::OtherHistory),
    #[error("the leaves given for {0} repeat a key, are out of order or belong to another shard")]
    BadLeaves(Shard),
    #[error("after slot {slot}, {shard} has root {ours} here, but the verified root is {verified}")]
    Diverged { shard: Shard, slot: Slot, ours: B256, verified: B256 },
    #[error("the log has no root for {0} at slot {1}, which is before it was split off")]
    Unsplit(Shard, Slot),
    #[error("the log's events are out of order at slot {0}")]
    OutOfOrder(Slot),
    #[error("cannot read the genesis: {0}")]
    Genesis(flotilla_protocol::genesis::Unreadable),
    #[error("the node is stopping")]
    Stopping,
    #[error("a worker thread panicked")]
    Panicked,
    #[error(transparent)]
    Serve(#[from] flotilla_net::ServeError),
}

impl Error {
    pub(crate) fn corrupt(path: &Path) -> Self {
        Self::Corrupt(path.display().to_string())
    }

    /// Reports a failed read of a final slot's witnesses or blocks, which the node can do without.
    pub(crate) fn pass_over(&self) {
        match self {
            Self::Corrupt(file) => tracing::warn!(file, "going on without a damaged file"),
            error => tracing::warn!(%error, "going on without a file"),
        }
        metrics::counter!("flotilla_chain_file_read_failures_total").increment(1);
    }
}

impl From<fjall::Error> for Error {
    /// Only errors that are known to mean damage advise emptying the directory.
    fn from(error: fjall::Error) -> Self {
        use {fjall::Error::*, io::ErrorKind::*, lsm_tree::Error as Lsm};
        let damage = || Self::Corrupt(format!("the history database ({error})"));
        match &error {
            InvalidVersion(_) | Storage(Lsm::InvalidVersion(_)) => Self::DatabaseVersion(error),
            Io(cause) | Storage(Lsm::Io(cause)) => match cause.kind() {
                UnexpectedEof | InvalidData | InvalidInput | NotFound | AlreadyExists => damage(),
                _ => Self::Database(error),
            },
            JournalRecovery(_) | Decompress(_) | InvalidTrailer | InvalidTag(_) | Unrecoverable => damage(),
            Storage(Lsm::Decompress(_) | Lsm::InvalidTrailer | Lsm::InvalidTag(_) | Lsm::Unrecoverable) => {
                damage()
            }
            Storage(Lsm::ChecksumMismatch { .. } | Lsm::InvalidHeader(_) | Lsm::Utf8(_)) => damage(),
            _ => Self::Database(error),
        }
    }
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// Names the file in an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|source| Error::Io { path: path.into(), source })
    }
}

/// Why a copy, or work on the archive, did not succeed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// One or more of these nodes is at fault.
    #[error("{cause} (from {})", nodes.join(", "))]
    Source { nodes: Vec<String>, cause: String },
    /// The log or its archive is.
    #[error("{0}")]
    Log(String),
    /// What the archive has is missing or wrong, and another try would find the same.
    #[error("{0}")]
    Unusable(String),
    #[error("shards/{} in the archive is missing or damaged", .0.object())]
    LostChunk(Chunk),
    #[error("they need {} MiB of disk, and {} are free", needed >> 20, free >> 20)]
    NoRoom { needed: u64, free: u64 },
    #[error(transparent)]
    Local(#[from] Error),
}

impl From<flotilla_log::LogError> for Failure {
    fn from(error: flotilla_log::LogError) -> Self {
        match error {
            flotilla_log::LogError::ObjectLost(_) => Self::Unusable(error.to_string()),
            _ => Self::Log(error.to_string()),
        }
    }
}

impl Failure {
    /// Warns of one that another try may get past, and gives back one that must stop the node.
    pub fn report(self, what: &str) -> Result<()> {
        match self {
            Self::Local(error) => return Err(error),
            cause => tracing::warn!(%cause, "{what}"),
        }
        Ok(())
    }
}
