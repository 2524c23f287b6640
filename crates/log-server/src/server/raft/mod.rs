//! openraft, fitted to the ledger, the journal and the transport.

mod addresses;
mod appends;
mod backoff;
mod ballot;
mod bodies;
mod configuration;
mod custody;
mod farewell;
mod handover;
mod incarnation;
mod machine;
mod mandate;
mod network;
mod progress;
mod rejoin;
#[cfg(test)]
mod rejoin_tests;
pub(crate) mod samples;
mod standing;
mod survey;
mod tally;
mod wal;

pub(super) use appends::Appends;
pub(super) use backoff::{Succession, allow_elections};
pub(super) use configuration::{Configuration, set_members};
pub(super) use custody::Custody;
pub(super) use flotilla_commit::Evidence;
pub(super) use handover::{HANDOVER_PATIENCE, hand_over_when_beaten, succeeded};
pub(super) use incarnation::Incarnations;
pub(super) use machine::Machine;
pub(super) use mandate::Mandate;
pub(super) use network::{Voters, routes};
pub(super) use rejoin::Rejoin;
pub(super) use tally::spread_tallies;
pub(super) use wal::{Replay, Tail, Wal, is_empty};

use super::{Error, Tuning};
use flotilla_log::ledger::{Outcome, Proposal};
use openraft::{Config, EmptyNode, SnapshotPolicy, type_config::alias};
use std::{sync::Arc, time::Duration};

openraft::declare_raft_types!(pub(crate) Types: D = Proposal, R = Outcome, Node = EmptyNode);

pub(super) type Raft = openraft::Raft<Types, Machine>;
type Entry = alias::EntryOf<Types>;
pub(super) type LogId = alias::LogIdOf<Types>;
type Vote = alias::VoteOf<Types>;
type SnapshotMeta = alias::SnapshotMetaOf<Types>;
/// Its data is the encoded ledger.
type Snapshot = alias::SnapshotOf<Types, bytes::Bytes>;

const MAX_ENTRIES_SENT: u64 = 64;
const HEARTBEAT_MS: u64 = 50;
/// A follower stands for election after twice its timeout: one to wait out the leader's lease, and one more.
const ELECTION_TIMEOUT_MS: u64 = 225;
/// Each voter waits a little longer than the one before, which avoids split votes without randomness.
const ELECTION_STAGGER_MS: u64 = 20;
/// The leader's lease. For this long after it sent what a quorum acknowledged, no other can be elected:
/// openraft's followers refuse candidates for their `election_timeout_max`, which is longer on every voter.
/// An heir [is exempt](Succession::voids_lease).
pub(super) const LEAD_EXPIRY: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS);

/// Ids grow as voters are replaced, and their waits must not. Of two that stand together, the higher id wins.
fn turn_of(id: u64) -> u64 {
    id % 5
}

/// Starts with elections off, until [`allow_elections`] runs.
pub(super) async fn start(
    id: u64,
    voters: Voters,
    wal: Wal,
    machine: Machine,
    tuning: &Tuning,
) -> Result<Raft, Error> {
    let election_timeout = ELECTION_TIMEOUT_MS + turn_of(id) * ELECTION_STAGGER_MS;
    let config = Config {
        cluster_name: "flotilla".into(),
        heartbeat_interval: HEARTBEAT_MS,
        // Appends do a heartbeat's job while they flow.
        heartbeat_min_interval: Some(HEARTBEAT_MS / 2),
        election_timeout_min: election_timeout,
        election_timeout_max: election_timeout + 1,
        enable_elect: false,
        enable_pre_vote: Some(true),
        allow_log_reversion: Some(true),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("25ms 50ms ...100ms".into()),
        install_snapshot_timeout: 10_000,
        max_payload_entries: MAX_ENTRIES_SENT,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(tuning.snapshot_entries),
        max_in_snapshot_log_to_keep: tuning.snapshot_entries / 2,
        ..Config::default()
    };
    let config = Arc::new(config.validate().map_err(Error::raft)?);
    Raft::new(id, config, voters, wal, machine).await.map_err(Error::raft)
}
