//! Times this node's round trips to the voters, and tells them all.
//!
//! The nodes of a role share a fixed number of reports a second, so a voter's traffic does not grow with their number.
//! A node reports out of turn only while it looks for the leader, or when a voter has turned slow or quick.

use super::{Inner, LogClient, LogError};
use crate::messages::{CompareBuilders, RoundTrips, ToVoters};
use flotilla_net::health::{Cores, Delays, RoundTrip, TOLERANCE, shared_interval};
use flotilla_protocol::Epoch;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

const TICK: Duration = Duration::from_millis(500);

impl LogClient {
    /// Reports for as long as this client lasts. Further calls do nothing, and nor does the operator's.
    pub fn report_round_trips(&self) {
        if let Some(peers) = self.0.peers {
            let reporting = report(Arc::downgrade(&self.0), shared_interval(TICK, peers));
            self.0.reporting.call_once(|| drop(tokio::spawn(self.0.alarm.guard(reporting))));
        }
    }

    /// For builders. Tells this one's delays, and gives those of the holder of `epoch`.
    pub async fn compare_builders(
        &self,
        epoch: Epoch,
        delays: Delays,
        cores: Option<Cores>,
    ) -> Result<Option<Delays>, LogError> {
        self.0.leader.call(&CompareBuilders { epoch, delays, cores }, Duration::ZERO).await
    }
}

async fn report(weak: Weak<Inner>, interval: Duration) {
    let (mut links, mut probes) = (BTreeMap::<String, RoundTrip>::new(), JoinSet::new());
    let (mut due, mut reported) = (Instant::now(), Vec::new());
    while let Some(client) = weak.upgrade() {
        let voters = client.contacts.voters();
        links =
            voters.iter().map(|it| (it.name().into(), links.remove(it.name()).unwrap_or_default())).collect();
        let to_voters =
            ToVoters::from_iter(links.iter().map(|(name, it)| (name.clone(), it.delay(Duration::ZERO))));
        let slow = Vec::from_iter(to_voters.values().map(|delay| *delay > TOLERANCE));
        client.round_trips.lock().clone_from(&to_voters);
        if Instant::now() >= due || slow != reported || client.leader.is_searching() {
            (due, reported) = (Instant::now() + interval - TICK / 2, slow);
            let report = RoundTrips { to_voters, valid_for: interval + 3 * TICK };
            for voter in voters.iter() {
                let (voter, report, weak) = (voter.clone(), report.clone(), weak.clone());
                probes.spawn(links[voter.name()].time(async move {
                    let answer = voter.call(&report, RoundTrip::TIMEOUT).await;
                    if let (Ok(Ok(nodes)), Some(client)) = (&answer, weak.upgrade()) {
                        LogClient(client).adopt(nodes);
                    }
                    answer.is_ok()
                }));
            }
        }
        drop(client);
        sleep(TICK).await;
        while probes.try_join_next().is_some() {}
    }
}
