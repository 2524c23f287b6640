//! A new body's way from the builder to the log's nodes and the followers.
//!
//! No answer here says that anything is synced. Only an acknowledgement or a commit does.

use super::{Offer, StoreError};
use crate::{ledger::StoreId, shares::Share};
use bytes::Bytes;
use flotilla_commit::Echo;
use flotilla_protocol::{codec, request};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A stream of new shares or extracts that has had none for this long gives `None`.
pub const ARRIVALS_BEAT: Duration = Duration::from_millis(500);

/// From the builder to each voter.
#[derive(Serialize, Deserialize)]
pub struct PutShare {
    pub share: Share,
    pub offer: Offer,
    /// The log nodes to pass it on to,
    pub relay_to: Vec<StoreId>,
    /// and whether to pass it on to followers.
    pub is_for_followers: bool,
    /// Whether this voter is to cut the frame's extracts.
    pub cuts: bool,
}
request!(PutShare, "log.share", Result<(), StoreError>);

/// From a voter to another log node, with its echo of the frame.
#[derive(Serialize, Deserialize)]
pub struct RelayShare(pub Share, #[serde(with = "codec::packed")] pub Option<Echo>);
request!(RelayShare, "log.relay", Result<(), StoreError>);

/// From the builder, to a leader that cannot rebuild this body from shares.
#[derive(Serialize, Deserialize)]
pub struct PutBody(pub Bytes);
request!(PutBody, "log.put", Result<(), StoreError>);

/// Pushes the shares that this voter gets for followers. Their frames may never be committed.
#[derive(Serialize, Deserialize)]
pub struct FollowShares;
request!(FollowShares, "log.new_shares", Option<Share>);
