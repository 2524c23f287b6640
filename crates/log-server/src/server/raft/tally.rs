//! Has each voter keep how far every other had synced, which shows up a snapshot of that one's volume.
//!
//! The leader knows that from their acknowledgements. It counts only committed entries, since no voter ever drops one.

use super::{LogId, Raft, rejoin::ASK_TIMEOUT};
use crate::server::voter::Voter;
use flotilla_log::ledger::StoreAddress;
use flotilla_net::Peer;
use flotilla_protocol::request;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::time::sleep;

/// Each costs every voter a sync.
const INTERVAL: Duration = Duration::from_secs(1);

/// By name, an entry that each voter's disk must have.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally(BTreeMap<String, LogId>);
request!(Tally, "raft.tally", ());

impl Tally {
    /// A lower entry replaces a higher one, which a vouch may have given up.
    pub fn update(&mut self, newer: Self) {
        self.0.extend(newer.0);
    }

    /// Whether that voter's disk has gone back, if its log ends with `last`.
    pub fn outdates(&self, name: &str, last: Option<LogId>) -> bool {
        self.0.get(name) > last.as_ref()
    }
}

pub(in crate::server) async fn spread_tallies(voter: &Voter, raft: &Raft) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        if voter.lead(|_, _| ()).is_ok() {
            let tally = &tally_of(voter, raft);
            let tell = |peer: Peer| async move { peer.call(tally, ASK_TIMEOUT).await };
            join_all(voter.rejoin.voters().into_iter().map(tell)).await;
        }
    }
}

fn tally_of(voter: &Voter, raft: &Raft) -> Tally {
    let (members, metrics) = (voter.wal.configuration(), raft.metrics());
    let metrics = metrics.borrow_watched();
    let synced = |id| *metrics.replication.as_ref()?.get(&id)?;
    let entry =
        |(id, it): (u64, &StoreAddress)| Some((it.name.clone(), synced(id).min(metrics.last_applied)?));
    Tally(members.addresses().filter_map(entry).collect())
}
