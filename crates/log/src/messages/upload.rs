//! A new body's way from the builder to its holders and the followers.

use super::StoreError;
use crate::{COPIES, ledger::StoreId};
use bytes::Bytes;
use flotilla_protocol::{FrameHash, request};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest that a log node holds an [`AwaitBodies`].
pub const BODIES_POLL: Duration = Duration::from_millis(500);
/// The longest that a log node holds a [`GetPiece`].
pub const PIECE_WAIT: Duration = Duration::from_millis(250);

/// Answered once the body is synced.
#[derive(Serialize, Deserialize)]
pub struct PutBody {
    pub body: Bytes,
    /// The followers to pass it on to.
    pub share: Option<Share>,
}
request!(PutBody, "log.put", Result<(), StoreError>);

/// One holder's piece of a body. Answered once it has the others' too, and has synced the whole.
#[derive(Serialize, Deserialize)]
pub struct PutPiece {
    pub frame: FrameHash,
    /// In the order of their pieces.
    pub holders: [StoreId; COPIES],
    /// Which of them this is for.
    pub place: u8,
    pub piece: Bytes,
}
request!(PutPiece, "log.put_piece", Result<(), StoreError>);

/// Answered as soon as the builder's [`PutPiece`] arrives, or after [`PIECE_WAIT`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetPiece {
    pub frame: FrameHash,
    pub place: u8,
}
request!(GetPiece, "log.piece", Option<Bytes>);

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

/// Answered as soon as a body arrives whose [`Share`] the caller is in, or after [`BODIES_POLL`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AwaitBodies {
    /// The last answer's `through`.
    pub after: Option<u64>,
    pub salt: usize,
}
request!(AwaitBodies, "log.new_bodies", NewBodies);

/// They may not be synced yet, and may never be committed.
#[derive(Serialize, Deserialize)]
pub struct NewBodies {
    pub bodies: Vec<Bytes>,
    pub through: u64,
}
