//! Whom the leader has heard from. None of this is replicated, and a new leader gives everyone a fresh start.

use super::attendance::Attendance;
use flotilla_net::Caller;
use flotilla_protocol::{Epoch, Placement, cluster::Role};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

const VERIFIER_TIMEOUT: Duration = Duration::from_millis(1200);
/// Long enough that a quick restart does not set off a round of repairs.
pub(super) const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// Every running node that follows the log or verifies calls the leader well within this.
const ROLE_TIMEOUT: Duration = Duration::from_secs(2);

/// A live builder was already waiting for the election to end, so it needs less time than usual to be heard.
const SILENCE_AT_ELECTION: Duration = Duration::from_millis(200);

pub(super) struct Roster {
    pub term: u64,
    pub attendance: Attendance,
    /// Since when this voter has led without a break.
    since: Instant,
    builder: (Epoch, Instant),
    verifiers: BTreeMap<Arc<str>, (Instant, u16)>,
    stores: BTreeMap<Arc<str>, (Instant, bool)>,
    roles: BTreeMap<Role, Instant>,
    chain_nodes: BTreeMap<Arc<str>, Instant>,
}

impl Roster {
    pub fn new(
        term: u64,
        epoch: Epoch,
        just_elected: bool,
        verifiers: &[(Arc<str>, u16)],
        attendance: Attendance,
    ) -> Self {
        let now = Instant::now();
        let verifiers = verifiers.iter().map(|(name, cores)| (name.clone(), (now, *cores))).collect();
        let heard = now.checked_sub(SILENCE_AT_ELECTION).filter(|_| just_elected).unwrap_or(now);
        Self {
            term,
            attendance,
            since: now,
            builder: (epoch, heard),
            verifiers,
            stores: BTreeMap::new(),
            roles: BTreeMap::new(),
            chain_nodes: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, caller: &Caller) {
        self.roles.extend(caller.role.map(|role| (role, Instant::now())));
        if caller.role == Some(Role::Chain) {
            self.chain_nodes.insert(caller.name.clone(), Instant::now());
        }
    }

    /// Whether no node that can do this one's work has reached the leader lately: none of its role, or no holder of
    /// one of its shards.
    pub fn misses(&self, name: &str, role: Role, placement: &Placement) -> bool {
        let is_silent = |heard: Option<&Instant>| heard.unwrap_or(&self.since).elapsed() > ROLE_TIMEOUT;
        let is_missed = |shard| {
            let mut holders = placement.holders.iter().filter(|holder| holder.shards.contains(shard));
            holders.all(|holder| is_silent(self.chain_nodes.get(&*holder.name)))
        };
        let own = placement.holders.iter().filter(|holder| holder.name == name);
        is_silent(self.roles.get(&role)) || own.flat_map(|holder| &holder.shards).any(is_missed)
    }

    pub fn hear_builder(&mut self, epoch: Epoch) {
        self.builder = (epoch, Instant::now());
    }

    /// Counts only up to `acked`, when a quorum last followed this leader, so its own stalls are not silence.
    pub fn builder_silence(&mut self, epoch: Epoch, acked: Instant) -> Duration {
        if epoch > self.builder.0 {
            self.hear_builder(epoch);
        }
        acked.saturating_duration_since(self.builder.1)
    }

    pub fn hear_verifier(&mut self, name: Arc<str>, cores: u16) {
        self.verifiers.insert(name, (Instant::now(), cores));
    }

    pub fn live_verifiers(&self) -> Vec<(String, u16)> {
        let live = self.verifiers.iter().filter(|(_, (heard, _))| heard.elapsed() < VERIFIER_TIMEOUT);
        live.map(|(name, (_, cores))| (name.to_string(), *cores)).collect()
    }

    pub fn hear_store(&mut self, name: Arc<str>, has_room: bool) {
        self.stores.insert(name, (Instant::now(), has_room));
    }

    /// Whether it has reported lately. This fails before it counts as dead.
    pub fn hears_store(&self, name: &str) -> bool {
        self.stores.get(name).map_or(self.since, |(heard, _)| *heard).elapsed() <= ROLE_TIMEOUT
    }

    /// Whether it is alive, and whether it has room.
    pub fn store(&self, name: &str) -> (bool, bool) {
        let (heard, has_room) = self.stores.get(name).copied().unwrap_or((self.since, true));
        (heard.elapsed() < STORE_TIMEOUT, has_room)
    }
}
