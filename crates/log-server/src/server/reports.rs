//! Callers' [round trips](RoundTrips), and what they say of each voter as a leader. No I/O.

use flotilla_log::messages::{RoundTrips, ToVoters};
use flotilla_net::health::{Delays, Need, TOLERANCE, UNSERVED};
use flotilla_protocol::{Placement, cluster::Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// Each caller's newest report to this voter, and when it came.
#[derive(Default)]
pub(super) struct Reports(Mutex<BTreeMap<Arc<str>, (Role, RoundTrips, Instant)>>);

/// By name, each caller's role and round trips.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Callers(pub BTreeMap<Arc<str>, (Role, ToVoters)>);

impl Reports {
    pub fn note(&self, name: Arc<str>, role: Role, report: RoundTrips) {
        self.0.lock().insert(name, (role, report, Instant::now()));
    }

    pub fn all(&self) -> Callers {
        self.select(|_| true)
    }

    /// Those that reach `voter` late or never, so that it may lack their reports.
    pub fn complaints_about(&self, voter: &str) -> Callers {
        self.select(|to_voters| to_voters.get(voter).is_some_and(|delay| *delay > TOLERANCE))
    }

    fn select(&self, is_wanted: impl Fn(&ToVoters) -> bool) -> Callers {
        let mut reports = self.0.lock();
        reports.retain(|_, (_, report, came)| came.elapsed() < report.valid_for);
        let wanted = reports.iter().filter(|(_, (_, report, _))| is_wanted(&report.to_voters));
        Callers(
            wanted
                .map(|(name, (role, report, _))| (name.clone(), (*role, report.to_voters.clone())))
                .collect(),
        )
    }
}

impl Callers {
    pub fn round_trip(&self, name: &str, voter: &str) -> Duration {
        self.0.get(name).and_then(|(_, to_voters)| to_voters.get(voter).copied()).unwrap_or(UNSERVED)
    }

    /// For each need that callers have, the round trip to `voter` of the nearest that can meet it.
    pub fn delays(&self, voter: &str, placement: &Placement) -> Delays {
        let roles = self.0.iter().map(|(name, (role, _))| (Need::Any(*role), &**name));
        let builders = self.0.iter().filter(|(_, (role, _))| *role == Role::Builder);
        let builders = builders.map(|(name, _)| (Need::Builder(name.to_string()), &**name));
        let shards = placement
            .holders
            .iter()
            .flat_map(|it| it.shards.iter().map(|shard| (Need::Shard(*shard), &*it.name)));
        Delays::nearest(
            roles.chain(builders).chain(shards).map(|(need, name)| (need, self.round_trip(name, voter))),
        )
    }
}
