//! What clients and other log nodes ask of a log node.

mod archive;
mod bodies;
mod extracts;
mod following;
mod health;
mod leader;
mod listings;
mod members;
mod nodes;
mod reach;
mod shares;
mod stream;
mod upkeep;
mod work;

pub use archive::*;
pub use bodies::*;
pub use extracts::*;
pub use following::*;
pub use health::*;
pub use leader::*;
pub use listings::*;
pub use members::*;
pub use nodes::*;
pub use reach::*;
pub use shares::*;
pub use stream::*;
pub use upkeep::*;
pub use work::*;

use flotilla_archive::ArchiveError;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest that the leader holds a request while waiting for news, unless that names another time.
pub const IDLE_POLL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotLeader;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("the node's disk is nearly full")]
    Full,
    #[error("{0}")]
    Invalid(String),
    #[error("the node failed: {0}")]
    Failed(String),
    #[error("there is no second archive")]
    NoSuchArchive,
}

impl From<ArchiveError> for StoreError {
    fn from(error: ArchiveError) -> Self {
        Self::Failed(error.to_string())
    }
}
