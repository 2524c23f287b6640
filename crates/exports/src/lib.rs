//! Checking a network without holding its state.
//!
//! A [`Publisher`] stores each final slot with its witnesses in [`Exports`]. An auditor reads them through a [`Feed`], and
//! moves its [`Tip`] past each. [`Past`] gives any final slot's state from the archive, for the witnesses that chain nodes
//! no longer have, and for proofs when no node runs.

pub mod envelope;
mod feed;
mod gaps;
mod horizon;
mod lineage;
mod owner;
mod past;
mod publisher;
mod store;
mod tip;

pub use feed::Feed;
pub use horizon::Horizon;
pub use past::{Past, Words, genesis_roots};
pub use publisher::Publisher;
pub use store::{Exports, GenesisFiles, Published, params_in};
pub use tip::{FailedEntry, Tip, Touched, Verified, Wrong};

use flotilla_archive::ArchiveError;
use flotilla_protocol::{Chain, codec::DecodeError, genesis::Unreadable};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// None of these shows that a record is wrong, or that an object is absent. Slots are named as their blocks are.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] ArchiveError),
    #[error("{0} has no exports; `flotilla publish` writes them")]
    NoExports(String),
    #[error("{0} has the exports of another network")]
    OtherNetwork(String),
    #[error("{0} is damaged or misplaced. Delete it and restart a publisher, which writes it again")]
    Damaged(String),
    #[error(
        "{0} is signed by {1}, and not by the publisher, so it may be forged. If that was the publisher's earlier key, \
         add it to --publisher. Otherwise delete the export, and restart a publisher"
    )]
    Unsigned(String, String),
    #[error("{0} is whole, but in a format that this release cannot read: {1}")]
    Format(String, DecodeError),
    #[error("the export of slot {0} is missing, though later ones are there. A publisher fills such a gap")]
    Gap(u64),
    #[error("the export of slot {slot} is no longer kept: they begin at slot {first}")]
    Expired { slot: u64, first: u64 },
    #[error(
        "the export of slot {0} and the archive have different records or roots. If a restore gave that slot up, read a \
         copy of the archive that was made since"
    )]
    Unlike(u64),
    #[error(
        "the export of slot {0} is not of this log's history, and may be of another copy of the network. Publish to \
         another URL. If a restore of this network gave that slot up, write {{}} to exports/owner.json"
    )]
    Foreign(u64),
    #[error(
        "the export of slot {slot} cannot be read, or replaced yet, so it may be of a history that was given up. If it \
         stays so, delete it: {cause}"
    )]
    Doubtful { slot: u64, cause: Box<Error> },
    #[error(
        "{0} belongs to a copy of this network with other archives and another last restore, so publish to another URL. If \
         that copy is gone for good, write {{}} to exports/owner.json there"
    )]
    OtherOwner(String),
    #[error("the log has been restored, or has given up slots that were final")]
    WentBack,
    #[error("the saved progress is damaged, or is another network's")]
    Progress,
    #[error(transparent)]
    Fetch(#[from] flotilla_verifier::FetchError),
    #[error("the log does not give slot {0} as final")]
    NotFinal(u64),
    #[error("the witnesses of slot {0} are gone, and no archive has that slot yet to rebuild them from")]
    NotArchived(u64),
    #[error("the archive's snapshots and records do not lead to the root of chain {chain}")]
    WrongState { chain: Chain, snapshots: Vec<String> },
    #[error("the archive's record of slot {0} is not of this history")]
    OtherHistory(u64),
    #[error("a record in the archive is malformed: {0}")]
    Record(#[from] flotilla_verifier::Invalid),
    #[error("cannot read the genesis: {0}")]
    Genesis(Unreadable),
    #[error("cannot use the scratch directory: {0}")]
    Scratch(#[from] std::io::Error),
}

impl From<flotilla_log::LogError> for Error {
    fn from(error: flotilla_log::LogError) -> Self {
        Self::Fetch(error.into())
    }
}

/// Does work that blocks, or takes long, off the async threads.
async fn in_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(ArchiveError::from)?)
}
