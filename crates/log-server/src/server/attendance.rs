//! Which release each node runs, as the leader has heard, and so which rules the network may move to.

use flotilla_log::messages::{ATTEND_POLL, Release, Releases};
use flotilla_protocol::{Rules, cluster::Role};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A node that runs is heard within this time.
const ROUND: Duration = ATTEND_POLL.saturating_mul(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

pub(super) struct Attendance {
    /// When every node that runs has had time to call.
    complete_at: Instant,
    /// Until when each node counts.
    heard: BTreeMap<String, (Instant, Release)>,
}

/// The roles that the network needs whatever its shards' placement.
pub(super) const JUDGES: [Role; 4] = [Role::Log, Role::Builder, Role::Verifier, Role::Gateway];

impl Attendance {
    pub fn new(longest_pause: Duration) -> Self {
        Self { complete_at: Instant::now() + ROUND + longest_pause, heard: BTreeMap::new() }
    }

    pub fn hear(&mut self, name: &str, release: Release, pause: Duration) {
        self.heard.insert(name.into(), (Instant::now() + ROUND + pause.min(LONGEST_PAUSE), release));
    }

    /// Whether every node that runs has had time to call.
    pub fn is_complete(&self) -> bool {
        Instant::now() >= self.complete_at
    }

    /// Those that it has heard lately.
    pub fn names(&self) -> Vec<String> {
        self.present().map(|(name, _)| name.clone()).collect()
    }

    /// A node counts while it is heard, even if the roster lacks it. A silent one may return as any release.
    fn present(&self) -> impl Iterator<Item = (&String, &Release)> {
        let present = self.heard.iter().filter(|(_, (until, _))| Instant::now() < *until);
        present.map(|(name, (_, release))| (name, release))
    }

    /// The roster's [`JUDGES`] and the holders of shards count even while they are down, since a node that lacks the rules
    /// cannot return.
    pub fn releases(
        &self,
        rules: Rules,
        roster: &[(String, Role)],
        holds_shards: impl Fn(&str) -> bool,
    ) -> Releases {
        let nodes = BTreeMap::from_iter(self.present().map(|(name, it)| (name.clone(), it.clone())));
        let unheard = || roster.iter().filter(|(name, _)| !nodes.contains_key(name));
        let absent = Vec::from_iter(
            unheard()
                .filter(|(name, role)| JUDGES.contains(role) || holds_shards(name))
                .map(|it| it.0.clone()),
        );
        let is_complete = self.is_complete();
        let silent = is_complete.then(|| unheard().map(|it| it.0.clone()).collect());
        let agreed =
            nodes.values().map(|release| release.rules).min().filter(|_| is_complete && absent.is_empty());
        Releases { rules, agreed, nodes, absent, silent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster() -> [(String, Role); 3] {
        [Role::Builder, Role::Gateway, Role::Chain].map(|role| (role.to_string(), role))
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_calls_no_node_silent() {
        let mut attendance = Attendance::new(Duration::ZERO);
        assert_eq!(attendance.releases(Rules::V1, &roster(), |_| false).silent, None);
        tokio::time::advance(ROUND).await;
        attendance.hear("builder", Release::this(), Duration::ZERO);
        assert_eq!(
            attendance.releases(Rules::V1, &roster(), |_| false).silent.unwrap(),
            ["gateway", "chain"]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn rules_are_agreed_only_when_every_expected_node_and_every_other_that_runs_knows_them() {
        let mut attendance = Attendance::new(Duration::ZERO);
        let mut round = async |wait: Duration, heard: &[(&str, Rules)]| {
            tokio::time::advance(wait).await;
            for &(name, rules) in heard {
                attendance.hear(name, Release { version: String::new(), rules }, Duration::ZERO);
            }
            attendance.releases(Rules::V1, &roster(), |_| false).agreed
        };
        let upgraded = [("builder", Rules::V2), ("gateway", Rules::V2)];
        assert_eq!(round(Duration::ZERO, &upgraded).await, None, "others may not have found this leader");
        assert_eq!(round(ROUND, &upgraded[..1]).await, None, "the gateway is down");
        assert_eq!(round(Duration::ZERO, &[("gateway", Rules::V1)]).await, Some(Rules::V1));
        assert_eq!(round(Duration::ZERO, &[upgraded[1], ("added", Rules::V1)]).await, Some(Rules::V1));
        assert_eq!(round(ROUND, &upgraded).await, Some(Rules::V2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_chain_node_holds_the_rules_back_while_it_holds_shards() {
        let mut attendance = Attendance::new(Duration::ZERO);
        tokio::time::advance(ROUND).await;
        ["builder", "gateway"].iter().for_each(|name| attendance.hear(name, Release::this(), Duration::ZERO));
        let [holding, drained] =
            [true, false].map(|holds| attendance.releases(Rules::V1, &roster(), |_| holds));
        assert_eq!(
            (holding.agreed, holding.absent, drained.agreed),
            (None, vec!["chain".into()], Some(Rules::NEWEST))
        );
    }
}
