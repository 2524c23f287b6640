//! Frames as gateways that only send get them.

use super::StoreError;
use bytes::Bytes;
use flotilla_protocol::{FrameHash, Origins, Session, request};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Pushes the encoded extract of each new frame that falls to this node. The frame may never be committed.
#[derive(Serialize, Deserialize)]
pub struct FollowExtracts {
    pub session: Session,
}
request!(FollowExtracts, "log.new_extracts", Option<(FrameHash, Bytes)>);

#[derive(Serialize, Deserialize)]
pub struct GetExtract {
    pub frame: FrameHash,
    pub origins: Arc<Origins>,
    pub session: Session,
}
request!(GetExtract, "log.extract", Result<Option<Bytes>, StoreError>);

/// Makes a log node overstate the gas of every receipt in its extracts from now on. Honoured only in a cluster with
/// `fault_injection`.
#[derive(Serialize, Deserialize)]
pub struct AlterExtracts;
request!(AlterExtracts, "log.alter_extracts", bool);
