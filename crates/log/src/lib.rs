//! The settlement log's rules, messages and client. Its nodes are in `flotilla-log-server`.
//!
//! Raft orders small commands into the [`ledger`], which holds all the rules: epochs, seals, verdicts, reorgs
//! and finality. Frame bodies never pass through Raft. They reach every voter in coded [`shares`], and a voter writes
//! a frame's entry only once it has synced the body. Receipts come ahead of that, from a [stream](flotilla_commit).
//! Every other role uses a [`LogClient`].

pub mod body;
pub mod cache;
pub mod client;
pub mod ledger;
pub mod messages;
pub mod roster;
pub mod rounds;
pub mod shares;
pub mod testing;
pub mod time;

mod bookmark;
mod members;
mod reed_solomon;
mod witnesses;

pub use body::MAX_FRAME_BYTES;
pub use bookmark::keep_bookmark;
pub use client::{
    AppendError, Appender, Change, ChangeError, Confirmed, Follower, LogClient, LogError, OtherHistory,
    RecordReader, Select, Unserved,
};
pub use ledger::{Rejection, SlotInfo, Status, Unverified};
pub use members::{Dismissal, attend};
pub use messages::{
    AnswerFor, CheckArchives, GetFinalHeader, GetFinalSlot, GetProgress, LogNodes, Progress, Reached,
    Release, Releases, Work, Workload, execution_cost,
};
pub use time::{NetworkTime, date};

use flotilla_protocol::{Params, cluster::NodeSpec};

/// The ledger before its first entry.
pub fn genesis<'a>(params: &Params, founders: impl IntoIterator<Item = &'a NodeSpec>) -> ledger::Ledger {
    ledger::Ledger::genesis(params.clone(), founders.into_iter().map(Into::into).collect())
}
