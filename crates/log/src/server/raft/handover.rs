//! A leader that cannot be reached by those who need it hands over to a voter that can.
//!
//! The leader does the asking. Raft needs only the connections that a leader opens, so it may stay in office though
//! nobody can call it.

use super::{Raft, network::Voters};
use crate::{LogClient, client::Safety, server::Voter};
use flotilla_protocol::{cluster::Role, request};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// Also how long an answer may take.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// A node that is still looking has called again within this.
const STILL_LOOKING: Duration = Duration::from_secs(1);

/// The answer is `None` from a voter that is not fit to lead.
#[derive(Serialize, Deserialize)]
pub(super) struct GetSeekers;
request!(GetSeekers, "raft.seekers", Option<Vec<(String, Role)>>);

/// The nodes that have looked for the leader at this voter in vain.
#[derive(Default)]
pub(in crate::server) struct Seekers(Mutex<BTreeMap<Arc<str>, (Role, Instant)>>);

impl Seekers {
    pub fn note(&self, name: Arc<str>, role: Role) {
        self.0.lock().insert(name, (role, Instant::now()));
    }

    pub(super) fn current(&self) -> Vec<(String, Role)> {
        let mut seekers = self.0.lock();
        seekers.retain(|_, (_, heard)| heard.elapsed() < STILL_LOOKING);
        seekers.iter().map(|(name, (role, _))| (name.to_string(), *role)).collect()
    }
}

pub(in crate::server) async fn hand_over_when_unreachable(
    voter: &Voter,
    raft: &Raft,
    voters: &Voters,
    log: &LogClient,
    safety: Safety,
) -> ! {
    let others = (0..).zip(&voter.peers).filter(|(_, peer)| peer.name() != voter.name());
    let mut links = Vec::from_iter(others.map(|(id, _)| (id, voters.link(id))));
    loop {
        sleep(ASK_INTERVAL).await;
        if !*voter.leading.borrow() {
            continue;
        }
        let answers =
            links.iter_mut().map(async |(id, link)| (*id, link.call(GetSeekers, ASK_INTERVAL).await));
        let (answers, placement, stores) = (join_all(answers).await, voter.placement(), log.0.stores.all());
        let heir = voter.lead(|roster, _| {
            let has_stores = safety.is_met(&stores, |store| roster.hears_store(&store.address.name));
            let is_missed = |(name, role): &(String, Role)| match role {
                Role::Log => !has_stores && !roster.hears_store(name),
                role => roster.misses(name, *role, &placement),
            };
            let missed = |(id, seekers): (u64, Result<Vec<_>, _>)| {
                Some((id, Vec::from_iter(seekers.ok()?.into_iter().filter(is_missed))))
            };
            answers.into_iter().filter_map(missed).max_by_key(|(_, missed)| missed.len())
        });
        if let Ok(Some((heir, missed))) = heir
            && let Some((name, _)) = missed.first()
        {
            tracing::warn!(
                name,
                heir,
                "too few nodes that do this one's work reach this leader, which hands over"
            );
            _ = raft.trigger().transfer_leader(heir).await;
        }
    }
}
