//! Finding the leader, and proposing to it.

use super::{Cursor, NotLeader};
use crate::ledger::{Command, Outcome, Status};
use flotilla_protocol::request;
use serde::{Deserialize, Serialize};

/// Answered as soon as the voter leads, or after [`super::IDLE_POLL`]. It says how far the caller has followed the log.
#[derive(Serialize, Deserialize)]
pub struct AwaitLead(pub Option<Cursor>);
request!(AwaitLead, "log.await_lead", Result<(), NotLeader>);

#[derive(Serialize, Deserialize)]
pub struct Propose(pub Command);
request!(Propose, "log.propose", Result<Outcome, NotLeader>);

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetStatus;
request!(GetStatus, "log.status", Result<Status, NotLeader>);
