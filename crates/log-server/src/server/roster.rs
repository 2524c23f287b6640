//! The leader's part in the [roster](flotilla_net::Roster).
//!
//! A new or restored log has recorded none. Until it has, the leader goes by its own copy, which every node keeps too.

use super::{Voter, attendance::JUDGES, routes::propose, tenure::Tenure};
use flotilla_log::{
    ledger::{Command, MembersCommand, StoreAddress},
    messages::{NotLeader, Twin},
};
use flotilla_net::{Address, Caller, Entries, Member, ProcessId, Roll, control::Identify};
use flotilla_protocol::cluster::{NodeSpec, Role};
use std::time::Duration;

/// A machine that is silent for this long has lost its node to another.
const TWIN_TIMEOUT: Duration = Duration::from_millis(1500);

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

    pub fn names_and_roles(&self) -> Vec<(String, Role)> {
        let nodes = JUDGES.into_iter().chain([Role::Chain]).flat_map(|role| self.with_role(role));
        nodes.map(|node| (node.name, node.role)).collect()
    }

    /// Wakes those that wait for a change.
    pub fn publish_roll(&self) {
        self.log.roster().adopt(self.roll());
    }

    /// Of two processes with one key, the one that answers at the roster's address stays. So a service manager that keeps
    /// starting the other changes nothing. If neither answers, their [`Tenure`] decides.
    ///
    /// Voters settle that among themselves, since they must do so with no leader.
    pub async fn twin_of(&self, name: &str, word: &Member, process: ProcessId) -> Option<Twin> {
        let (roster, last) = (self.log.roster(), self.enrolling.lock().await.get(name).map(|it| it.holder));
        let entry = self.feed.read(|ledger| ledger.roster()?.get(name).cloned())?;
        let has_moved = entry.address != word.address;
        if roster.is_candidate(name) || (!has_moved && last.is_none_or(|last| last == process)) {
            return None;
        }
        // While it sought the leader, the caller may have told this node its own address, and the call would go there.
        self.publish_roll();
        let address = entry.instead_of(Address::of(&roster.get(name)?));
        let peer = self.log.0.contacts.0.peer(&address.spec(name, entry.role));
        let is_twin = match peer.call(&Identify, TWIN_TIMEOUT).await {
            Ok(answering) => answering != process,
            Err(_) => self.enrolling.lock().await.get(name).is_some_and(|it| it.is_ousted(process)),
        };
        is_twin.then_some(Twin(address))
    }

    /// Takes a node's word for where it is. Its key gives its name and role.
    pub async fn enrol(&self, caller: &Caller, word: Member, process: ProcessId) -> Result<(), NotLeader> {
        let (Some(role), name, roster) = (caller.role, &*caller.name, self.log.roster()) else {
            return Ok(());
        };
        let word = Member { role, revision: 0, ..word };
        let mut turn = self.enrolling.lock().await;
        turn.entry(name.into()).or_insert(Tenure::new(process)).enrol(process);
        let recorded = self.feed.read(|ledger| ledger.roster().map(|all| all.get(name).cloned()));
        // A log node moves by its reports, which show whether it has been replaced.
        let has_moved = recorded.iter().flatten().any(|entry| entry.address != word.address);
        let address = StoreAddress::from(&word.address.spec(name, role));
        let is_elsewhere = |store: &StoreAddress| store.name == name && *store != address;
        if has_moved && self.feed.read(|ledger| ledger.stores().iter().any(is_elsewhere)) {
            return Err(NotLeader);
        }
        let known = recorded.clone().flatten().or_else(|| roster.entry(name));
        let entry = known.map(|known| known.amended(&word)).unwrap_or(word);
        if recorded != Some(Some(entry.clone())) {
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
