//! A new body's way from the builder to its holders and the followers.

use super::StoreError;
use crate::ledger::StoreId;
use bytes::Bytes;
use flotilla_protocol::{FrameHash, Origins, codec, request};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// A stream of new bodies or extracts that has had none for this long gives `None`.
pub const ARRIVALS_BEAT: Duration = Duration::from_millis(500);
/// The longest that a log node waits for the rest of a body.
pub const PIECES_WAIT: Duration = Duration::from_secs(4);

/// The builder asks this of each of a body's holders. It is answered once the node has synced the whole body.
#[derive(Serialize, Deserialize)]
pub struct PutBody {
    pub frame: FrameHash,
    /// Other holders relay the rest.
    pub piece: Option<Piece>,
    /// The nodes to relay the piece to, or the whole body if there is no piece.
    pub relay_to: Vec<StoreId>,
    /// The followers to pass it on to.
    pub share: Option<Share>,
    #[serde(with = "codec::packed")]
    pub origins: Arc<Origins>,
}
request!(PutBody, "log.put", Result<(), StoreError>);

/// From one holder to another, and answered like a [`PutBody`].
#[derive(Serialize, Deserialize)]
pub struct RelayPiece {
    pub frame: FrameHash,
    pub piece: Piece,
}
request!(RelayPiece, "log.piece", Result<(), StoreError>);

/// One of `count` that make a body.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub place: u8,
    pub count: u8,
    pub bytes: Bytes,
}

impl Piece {
    pub fn of(body: &Bytes, place: usize, count: usize) -> Self {
        let cut = |place| place * body.len() / count;
        Self { place: place as u8, count: count as u8, bytes: body.slice(cut(place)..cut(place + 1)) }
    }

    pub fn whole(body: &Bytes) -> Self {
        Self::of(body, 0, 1)
    }
}

/// The part of all followers that one of a body's holders serves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Share {
    place: usize,
    holders: usize,
}

impl Share {
    /// The order of `holders` does not matter.
    pub fn among(holders: &[StoreId], holder: StoreId) -> Self {
        Self { place: holders.iter().filter(|other| **other < holder).count(), holders: holders.len() }
    }

    pub fn serves(self, follower_salt: usize, frame: FrameHash) -> bool {
        follower_salt.wrapping_add(frame[0].into()).checked_rem(self.holders) == Some(self.place)
    }
}

/// Pushes each new body whose [`Share`] the caller is in. It may not be synced yet, and may never be committed.
#[derive(Serialize, Deserialize)]
pub struct FollowBodies {
    pub salt: usize,
}
request!(FollowBodies, "log.new_bodies", Option<Bytes>);
