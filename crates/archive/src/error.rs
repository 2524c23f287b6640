use flotilla_protocol::{Slot, codec::DecodeError};
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the archive's URL is not usable: {0}")]
    Url(String),
    #[error("an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")]
    Credentials,
    #[error(
        "config.toml has no id for the archive {0}; run `flotilla archive init '{0}' --dir DIR` on one machine that \
         reaches it, and copy config.toml to the others"
    )]
    NoIdInConfig(String),
    #[error("the archive's directory {} does not exist; mount it, or create it if the archive is new", .0.display())]
    NoDirectory(PathBuf),
    #[error(
        "{0} lacks the id that config.toml has for it, so it is not this network's archive; mount the right one. \
         If it replaces one that is lost, run `flotilla archive init '{0}' --dir DIR`"
    )]
    WrongId(String),
    #[error("{0} and {1} are one archive. If the second is a copy, remove its `id` object")]
    SameArchive(String, String),
    #[error("the archive has no {0}")]
    NotFound(String),
    #[error("the archive failed: {0}")]
    Store(#[from] object_store::Error),
    #[error("the archive's directory failed: {0}")]
    Directory(#[from] std::io::Error),
    #[error("cannot write to {archive}: {cause}")]
    Unwritable { archive: String, cause: std::io::Error },
    #[error("a task failed: {0}")]
    Task(#[from] tokio::task::JoinError),
    #[error("the archive does not answer")]
    Silent,
    #[error("the archive does not give back {0} as it was written")]
    NotStored(String),
    #[error("the archived record of slot {slot} is damaged: {cause}")]
    Damaged { slot: Slot, cause: DecodeError },
    #[error("the archive's disk cannot read {0}")]
    BadSector(String),
    #[error("{0} is in cold storage, and cannot be read until it is restored")]
    Cold(String),
    #[error(
        "{0} cannot be read, and its ETag does not show that it held the same bytes as its copy; if it stays \
         unreadable, remove it"
    )]
    Unidentified(String),
    #[error(
        "{object} is whole, but in a format that this release cannot read; run the one that wrote it: {cause}"
    )]
    OtherFormat { object: String, cause: DecodeError },
    #[error(
        "{0} is not the same directory on both machines; copy the records of each into one, and mount that on every log machine"
    )]
    NotShared(String),
    #[error("no hashes lead from the log to the archived record of slot {0}; put back the records after it")]
    Unlinked(Slot),
    #[error(
        "an archive ends at slot {0}, and no hashes show that its records are this log's, so nothing is archived. Start \
         the chain nodes, put back the records after it, or move all of its records to other storage"
    )]
    Unproved(Slot),
    #[error(
        "the archive is being pruned from another directory or machine. If that run was stopped, run it again there. \
         If its machine is gone, remove the archive's {0}"
    )]
    BeingPruned(String),
    #[error("{0} and its spares are damaged: remove them")]
    DamagedObject(String),
    #[error(
        "the archive has another record for slot {0} than the log, whose disks must be old copies; \
         stop every node and run `flotilla restore`"
    )]
    OtherRecord(Slot),
    #[error("the two archives have different records for slot {0}; empty the one whose history was given up")]
    Diverged(Slot),
    #[error(
        "the archive holds the records of another network, in {0}; give a new cluster an empty archive, or \
         run `flotilla restore` with that network's config and genesis"
    )]
    OtherNetwork(String),
    #[error("{0} is damaged; remove it, and run `flotilla restore` again on every machine")]
    DamagedSalvage(String),
}

/// What a failed read shows of its object, from least to most. Of several archives' findings, the least holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// Nothing. It may be whole, and of any history.
    Unknown,
    /// Its archive answers, but its disk fails to give it. Another copy may take its place, if it is kept.
    BadSector,
    Damaged,
    Absent,
}

impl ArchiveError {
    pub fn finding(&self) -> Finding {
        match self {
            Self::NotFound(_) => Finding::Absent,
            Self::Damaged { .. } | Self::DamagedSalvage(_) => Finding::Damaged,
            Self::BadSector(_) => Finding::BadSector,
            _ => Finding::Unknown,
        }
    }

    pub fn is_not_found(&self) -> bool {
        self.finding() == Finding::Absent
    }

    /// Whether the same call is worth another try.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Store(_) | Self::Silent | Self::BadSector(_))
    }

    pub fn is_cold(&self) -> bool {
        matches!(self, Self::Cold(_))
    }

    /// The archive answered with its id, and has no whole object.
    pub fn is_loss(&self) -> bool {
        self.finding() >= Finding::Damaged
    }

    /// Waiting will not help, and writing the object again would.
    pub fn needs_mending(&self) -> bool {
        self.finding() != Finding::Unknown
    }
}

/// `None` for an object that is not there.
pub(crate) fn optional<T>(outcome: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match outcome {
        Err(ArchiveError::NotFound(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
