use flotilla_archive::ArchiveError;
use flotilla_protocol::codec::DecodeError;
use std::sync::Arc;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Slots are named as their blocks are.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] ArchiveError),
    #[error(transparent)]
    Exports(#[from] flotilla_exports::Error),
    #[error("{0} has no index; `flotilla index` writes one")]
    NoIndex(String),
    #[error("{0} has the index of another network")]
    OtherNetwork(String),
    #[error("the index lacks block {0}. `flotilla index --from {0}` writes it")]
    Missing(u64),
    #[error("the index of block {0} is damaged. `flotilla index --from {0}` writes it again")]
    Damaged(u64),
    #[error(
        "the index of block {0} lacks the indexer's signature. `flotilla index --from {0}` writes it again. If it is from \
         an earlier release or key, use `flotilla index --adopt`"
    )]
    Unsigned(u64),
    #[error("the index of block {0} is whole, but in a format that this release cannot read: {1}")]
    Format(u64, DecodeError),
    #[error("the index and the archive have different records or roots for block {0}")]
    Unlike(u64),
    #[error("the index has no block yet that the archive has too")]
    NothingShared,
    #[error("a restore has given up block {0}, which this server has served. Start it again")]
    GivenUp(u64),
    #[error("the export of block {0} is wrong: {1}")]
    WrongExport(u64, Box<flotilla_verifier::ExportError>),
    #[error("the export of block {0} does not follow from the one before it")]
    Unlinked(u64),
    #[error("a history server has no state: ask a gateway or a follower")]
    NoState,
    #[error("the index is not merged as far as block {0}. Keep `flotilla index` running")]
    Unmerged(u64),
    /// One that several searches have met.
    #[error(transparent)]
    Shared(#[from] Arc<Error>),
    #[error("a block in the archive is malformed: {0}")]
    Part(DecodeError),
    #[error(transparent)]
    Scratch(#[from] std::io::Error),
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
}

impl Error {
    /// Whether writing the index again would end it.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(
            self,
            Self::Missing(_) | Self::Damaged(_) | Self::Unsigned(_) | Self::Store(ArchiveError::BadSector(_))
        )
    }
}

/// `None` for what must be written again.
pub fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_loss() => Ok(None),
        read => read.map(Some),
    }
}
