//! A [stream's](flotilla_commit) way from the builder to the gateways. Its bodies go in shares.

use super::{NotLeader, StoreError};
use crate::ledger::{FrameRef, Item};
use flotilla_commit::{Ack, Digest, Place};
use flotilla_protocol::{Epoch, Event, LogIndex, Origins, Seal, SlotEnv, codec, request};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// From the builder to each voter. A frame's comes with its share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer(pub Epoch, #[serde(with = "codec::packed")] pub Item);
request!(Offer, "log.offer", Result<(), StoreError>);

/// Pushes a voter's acknowledgements.
#[derive(Serialize, Deserialize)]
pub struct FollowAcks {
    /// The builder knows what it sent.
    pub with_items: bool,
}
request!(FollowAcks, "log.acks", Option<Acked>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Acked(#[serde(with = "codec::packed")] pub Ack<Accepted>);

/// What a gateway needs of an item, to give the events that the ledger will.
#[derive(Clone, Serialize, Deserialize)]
pub enum Accepted {
    Frame(Place, FrameRef, Arc<Origins>),
    Seal(Place, Seal),
}

impl flotilla_commit::Item for Accepted {
    fn place(&self) -> Place {
        let (Self::Frame(place, ..) | Self::Seal(place, _)) = self;
        *place
    }

    fn end(&self) -> Place {
        match self {
            Self::Frame(place, ..) => Place { index: place.index.saturating_add(1), ..*place },
            Self::Seal(place, seal) => Item::Seal(*seal).span(place.epoch).end,
        }
    }

    /// A seal has none. The follower compares the records.
    fn digest(&self) -> Digest {
        match self {
            Self::Frame(_, frame, _) => *frame.hash.first_chunk().expect("it has 32 bytes"),
            Self::Seal(..) => Digest::default(),
        }
    }
}

/// Gives a [`Reached`] that is past every commit and every receipt from before the call.
#[derive(Serialize, Deserialize)]
pub struct GetCommitted;
request!(GetCommitted, "log.committed", Result<Reached, NotLeader>);

/// How far a follower of frames has come in the ledger's events, and in the builder's items, which may be ahead of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub index: LogIndex,
    pub place: Place,
}

impl Reached {
    pub fn covers(&self, other: &Self) -> bool {
        self.index >= other.index && self.place >= other.place
    }

    pub fn pass(&mut self, index: LogIndex, event: &Event) {
        let place = self.place;
        let opening = |env: &SlotEnv| Place { branch: env.branch, slot: env.slot, index: 0, ..place };
        self.index = index;
        self.place = match event {
            Event::Frame(_) | Event::Extract(_) => Place { index: place.index + 1, ..place },
            Event::Start { open, .. } | Event::Sealed { next: open, .. } => opening(open),
            Event::Reorg(reorg) => opening(&reorg.open),
            Event::Epoch(lease) | Event::CaughtUp { lease, .. } => Place { epoch: lease.epoch, ..place },
            _ => place,
        };
    }
}
