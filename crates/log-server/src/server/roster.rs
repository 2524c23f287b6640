//! The leader's part in the [roster](flotilla_net::Roster).
//!
//! Release 0.4.0 could not read the entries that record it. So until the network has moved to rules 5, the leader goes
//! by its own copy, which every node keeps too.

use super::{Voter, attendance::JUDGES, routes::propose};
use flotilla_log::{
    ledger::{Command, MembersCommand},
    messages::NotLeader,
};
use flotilla_net::{Caller, Entries, Member, Roll};
use flotilla_protocol::{
    Rules,
    cluster::{NodeSpec, Role},
};

impl Voter {
    /// As of the entries that it has applied.
    pub fn roll(&self) -> Roll {
        let (recorded, retired) =
            self.feed.read(|ledger| (ledger.roster().cloned(), ledger.members().retired.clone()));
        let is_recorded = recorded.is_some();
        Roll { entries: recorded.unwrap_or_else(|| self.log.roster().hints().entries), retired, is_recorded }
    }

    pub fn with_role(&self, role: Role) -> Vec<NodeSpec> {
        self.log.roster().with_role_in(&self.roll(), role)
    }

    /// The nodes that a change of rules waits for, even while they are down.
    ///
    /// A restore forgets who was removed, and hints bring those back into a roll that is not recorded. They are known
    /// by having a revoked key and no place in the config.
    pub fn judges(&self) -> Vec<String> {
        let (is_recorded, revoked) =
            self.feed.read(|ledger| (ledger.roster().is_some(), ledger.revocations().clone()));
        let planned = self.log.roster().planned();
        let names = JUDGES.into_iter().flat_map(|role| self.with_role(role)).map(|node| node.name);
        let heard = self.lead(|presence, _| presence.attendance.judges.clone()).unwrap_or_default();
        let Roll { entries, retired, .. } = self.roll();
        let is_unlisted =
            |name: &String| !is_recorded && !entries.contains_key(name) && !planned.contains(name);
        let names = names.chain(heard.difference(&retired).filter(|name| is_unlisted(name)).cloned());
        names.filter(|name| is_recorded || planned.contains(name) || revoked.of(name).0.is_empty()).collect()
    }

    /// Wakes those that wait for a change.
    pub fn publish_roll(&self) {
        self.log.roster().adopt(self.roll());
    }

    /// Takes a node's word for where it is. Its key gives its name and role.
    pub async fn enrol(&self, caller: &Caller, word: Member) -> Result<(), NotLeader> {
        let (Some(role), name, roster) = (caller.role, &*caller.name, self.log.roster()) else {
            return Ok(());
        };
        let word = Member { role, revision: 0, ..word };
        let _turn = self.enrolling.lock().await;
        let (rules, recorded) =
            self.feed.read(|ledger| (ledger.rules(), ledger.roster().map(|all| all.get(name).cloned())));
        let known = recorded.clone().flatten().or_else(|| roster.entry(name));
        let entry = known.map(|known| known.amended(&word)).unwrap_or(word);
        if rules < Rules::V5 {
            roster.hear(name, entry);
        } else if recorded != Some(Some(entry.clone())) {
            tracing::info!(node = name, ?entry, "enrolling a node");
            let mut entries = if recorded.is_some() { Entries::new() } else { self.first_entries()? };
            entries.insert(name.into(), entry);
            // An entry that is too large leaves its node unready.
            let command = Command::Members(MembersCommand::Enrol(entries));
            propose(self, caller, command).await?.map_err(|_| NotLeader)?;
            self.publish_roll();
        }
        Ok(())
    }

    /// The nodes that were planned, and those that run. Any other may have left before a restore.
    fn first_entries(&self) -> Result<Entries, NotLeader> {
        let (roster, retired) = (self.log.roster(), self.roll().retired);
        let running = self.lead(|presence, _| presence.attendance.names())?;
        let names = roster.planned().into_iter().chain(running).filter(|name| !retired.contains(name));
        Ok(names.filter_map(|name| roster.entry(&name).map(|entry| (name, entry))).collect())
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::TestLog;
    use flotilla_log::messages::{ATTEND_POLL, Attend, Release};
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{Params, Rules, cluster::Role};
    use std::time::Duration;

    /// Release 0.4.0 only attends. Returns once the leader misses it.
    async fn with_an_added_node_that_stopped() -> TestLog {
        let nodes = TestCluster::new(Params { rules: Rules::V4, ..Params::default() }, specs(Role::Log, 1));
        let log = TestLog::start_in(nodes, Default::default()).await;
        let release = Release { version: "0.4.0".into(), rules: Rules::V4 };
        let request = Attend { release, revocations: None, pause: Duration::ZERO };
        log.verifier("added").0.leader.call(&request, ATTEND_POLL).await.unwrap();
        while log.operator().releases().await.unwrap().nodes.contains_key("added") {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        log
    }

    async fn is_awaited(log: &TestLog) -> bool {
        log.operator().releases().await.unwrap().absent.contains(&"added".into())
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stopped_node_that_never_enrolled_holds_the_rules_until_it_is_removed() {
        let log = with_an_added_node_that_stopped().await;
        assert!(is_awaited(&log).await);
        log.operator().retire("added").await.unwrap();
        assert!(!is_awaited(&log).await);
    }

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "the next leader forgets it")]
    async fn known_n680_a_stopped_node_that_never_enrolled_holds_the_rules_under_the_next_leader() {
        let mut log = with_an_added_node_that_stopped().await;
        log.stop_node("log-0").await;
        log.start_all().await;
        assert!(is_awaited(&log).await, "the next leader forgets it");
    }
}
