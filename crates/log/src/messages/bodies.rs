//! Reading stored bodies from any log node.

use super::StoreError;
use bytes::Bytes;
use flotilla_protocol::{ChainSet, EncodedPart, FrameHash, request};
use serde::{Deserialize, Serialize};

/// The most frames that one request may name.
pub const MAX_FRAMES_ASKED: usize = 4096;

/// For each frame, whether the node has synced its body.
#[derive(Serialize, Deserialize)]
pub struct HasBodies(pub Vec<FrameHash>);
request!(HasBodies, "log.has_bodies", Vec<bool>);

#[derive(Serialize, Deserialize)]
pub struct GetBody(pub FrameHash);
request!(GetBody, "log.body", Result<Option<Bytes>, StoreError>);

/// For each frame that the node has, its parts of these chains.
#[derive(Serialize, Deserialize)]
pub struct GetParts {
    pub frames: Vec<FrameHash>,
    pub chains: ChainSet,
}
request!(GetParts, "log.parts", Result<Vec<Option<Vec<EncodedPart>>>, StoreError>, bulk);
