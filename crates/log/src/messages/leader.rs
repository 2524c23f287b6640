//! Finding the leader, and proposing to it.

use super::{Cursor, LogNodes, NotLeader};
use crate::ledger::{Command, Item, Outcome, Status, StoreAddress};
use flotilla_protocol::{Branch, Epoch, Position, Slot, request};
use serde::{Deserialize, Serialize};

/// Answered as soon as the node leads, or after [`super::IDLE_POLL`] with those that may.
/// It says how far the caller has followed the log, and how far it knows a stream to have chosen.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct AwaitLead(pub Option<Cursor>, pub flotilla_commit::Place);
request!(AwaitLead, "log.await_lead", Result<LogNodes, Vec<StoreAddress>>);

#[derive(Serialize, Deserialize)]
pub struct Propose {
    #[serde(with = "flotilla_protocol::codec::packed")]
    pub command: Command,
    /// The item that the command's own come after, if that is in a proposal that has no answer yet.
    pub after: Option<ItemPlace>,
}
request!(Propose, "log.propose", Result<Outcome, NotLeader>);

/// Rises with each item that any builder appends.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ItemPlace(Epoch, Branch, Slot, u32);

impl ItemPlace {
    pub fn of(epoch: Epoch, item: &Item) -> Self {
        let Position { branch, slot, index, .. } = item.position();
        Self(epoch, branch, slot, index)
    }
}

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetStatus;
request!(GetStatus, "log.status", Result<Status, NotLeader>);
