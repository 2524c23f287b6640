//! The settlement log and its client.
//!
//! Raft orders small commands into the [`ledger`], which holds all the rules: epochs, seals, verdicts, reorgs
//! and finality. Frame bodies never pass through Raft. They are striped over all log nodes, and a frame is
//! ordered only once two have synced it. Every other role uses a [`LogClient`].

pub mod disk;
pub mod ledger;
pub mod server;
pub mod testing;

mod body;
mod cache;
mod client;
mod members;
mod messages;
mod time;

pub use body::MAX_FRAME_BYTES;
pub use client::{
    AppendError, Appender, Change, ChangeError, Confirmed, Follower, LogClient, LogError, OtherHistory,
    RecordReader, Select,
};
pub use ledger::{Rejection, SlotInfo, Status, Unverified};
pub use members::{Dismissal, attend};
pub use messages::{
    AnswerFor, CheckArchives, GetFinalHeader, GetFinalSlot, GetProgress, LogNodes, Progress, Release,
    Releases, Vouch, Work, Workload, execution_cost,
};
pub use server::{CLOCK_TOLERANCE, Error, run};
pub use time::{NetworkTime, date};

use flotilla_protocol::cluster::{Cluster, NodeSpec, Role};

/// How many nodes keep each body.
const COPIES: usize = 3;
/// How many of them must have synced it before its frame is ordered.
const SYNCED_COPIES: usize = 2;

/// Those that a new or restored log begins with, in the order of their ids.
fn voters(cluster: &Cluster) -> impl Iterator<Item = &NodeSpec> {
    cluster.with_role(Role::Log).filter(|node| node.voter)
}

fn genesis(cluster: &Cluster) -> ledger::Ledger {
    ledger::Ledger::genesis(cluster.params.clone(), voters(cluster).map(Into::into).collect())
}
