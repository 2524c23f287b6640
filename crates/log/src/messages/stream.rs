//! A [stream's](flotilla_commit) way from the builder to the gateways. Its bodies go in shares.

use super::StoreError;
use crate::ledger::{FrameRef, Item};
use flotilla_commit::{Ack, Digest, Place};
use flotilla_protocol::{Epoch, Origins, codec, request};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// From the builder to each voter. A frame's comes with its share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer(pub Epoch, #[serde(with = "codec::packed")] pub Item);
request!(Offer, "log.offer", Result<(), StoreError>);

/// Pushes a voter's acknowledgements. They name no seals, which gateways take from the ledger.
#[derive(Serialize, Deserialize)]
pub struct FollowAcks;
request!(FollowAcks, "log.acks", Option<Acked>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Acked(#[serde(with = "codec::packed")] pub Ack<Accepted>);

/// What the ledger's notices will say of a frame.
#[derive(Clone, Serialize, Deserialize)]
pub struct Accepted {
    pub place: Place,
    pub frame: FrameRef,
    pub origins: Arc<Origins>,
}

impl flotilla_commit::Item for Accepted {
    fn place(&self) -> Place {
        self.place
    }

    fn end(&self) -> Place {
        Place { index: self.place.index + 1, ..self.place }
    }

    fn digest(&self) -> Digest {
        *self.frame.hash.first_chunk().expect("it has 32 bytes")
    }
}
