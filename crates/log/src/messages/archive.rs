//! Using the archive through any log node.

use super::StoreError;
use bytes::Bytes;
use flotilla_protocol::{ChainSet, RecordHash, Slot, request};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

/// The most that one [`ReadArchive`] gives.
pub const ARCHIVE_PAGE_BYTES: u64 = 16 << 20;

/// Gives a piece of each chain's encoded list of parts: what falls in the [`ARCHIVE_PAGE_BYTES`] from `offset`, were
/// the lists joined. So only the last page is short.
#[derive(Serialize, Deserialize)]
pub struct ReadArchive {
    pub slot: Slot,
    pub chains: ChainSet,
    pub offset: u64,
    pub source: Source,
}
request!(ReadArchive, "log.archive_page", Result<Vec<Bytes>, StoreError>, bulk);

/// Which archive a read goes to. The reader checks the bytes, so only it can ask for another's.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Any,
    First,
    Second,
}

/// Answered once the node has read all of this record from every archive.
#[derive(Serialize, Deserialize)]
pub struct CheckArchived(pub Slot, pub RecordHash);
request!(CheckArchived, "log.check_archived", Result<(), StoreError>);

/// Answered once the node has found it in every directory.
#[derive(Serialize, Deserialize)]
pub struct CheckToken(pub flotilla_archive::Token);
request!(CheckToken, "log.check_token", Result<(), StoreError>);

/// False only if every archive answers, and none has an object for this slot, whole or not.
#[derive(Serialize, Deserialize)]
pub struct HasRecord(pub Slot);
request!(HasRecord, "log.has_record", Result<bool, StoreError>);

/// Answered once the node has seen every archive's id, with the number of records that its scrub could not mend.
#[derive(Serialize, Deserialize)]
pub struct CheckArchives {
    pub within: Duration,
    /// Also fails while a record that the node could not archive is still waiting.
    pub with_writes: bool,
}
request!(CheckArchives, "log.check_archives", Result<u64, StoreError>);

/// Reads all of a chain node's object from every archive.
#[derive(Serialize, Deserialize)]
pub struct CheckObject {
    pub name: String,
    pub hash: alloy_primitives::B256,
}
request!(CheckObject, "log.check_object", Result<flotilla_archive::ObjectState, StoreError>);

/// Adds a chain node's object to the archive, unless one has that name.
#[derive(Serialize, Deserialize)]
pub struct PutObject {
    pub name: String,
    pub bytes: Bytes,
}
request!(PutObject, "log.put_object", Result<(), StoreError>, bulk);

#[derive(Serialize, Deserialize)]
pub struct GetObject {
    pub name: String,
    pub range: Option<Range<u64>>,
    pub source: Source,
}
request!(GetObject, "log.object", Result<Option<Bytes>, StoreError>, bulk);

#[derive(Serialize, Deserialize)]
pub struct ListObjects(pub String);
request!(ListObjects, "log.objects", Result<Vec<String>, StoreError>);
