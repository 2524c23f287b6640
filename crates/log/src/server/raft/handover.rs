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
    // An heir may be unable to win, or may hand back. So the one that was tried last goes last.
    let mut heirs = Vec::from_iter(others.map(|(id, _)| id));
    loop {
        sleep(ASK_INTERVAL).await;
        if !*voter.leading.borrow() {
            continue;
        }
        let answers = heirs.iter().map(async |&id| voters.link(id).call(GetSeekers, ASK_INTERVAL).await);
        let (answers, placement, stores) = (join_all(answers).await, voter.placement(), log.0.stores.all());
        let heir = voter.lead(|roster, _| {
            let has_stores = safety.is_met(&stores, |store| roster.hears_store(&store.address.name));
            let is_missed = |(name, role): &(String, Role)| match role {
                Role::Log => !has_stores && !roster.hears_store(name),
                role => roster.misses(name, *role, &placement),
            };
            let missed = |(place, seekers): (usize, Result<Vec<_>, _>)| {
                Some((place, seekers.ok()?.into_iter().find(is_missed)?))
            };
            answers.into_iter().enumerate().find_map(missed)
        });
        if let Ok(Some((place, (name, _)))) = heir {
            let heir = heirs.remove(place);
            heirs.push(heir);
            tracing::warn!(
                name,
                heir,
                "too few nodes that do this one's work reach this leader, which hands over"
            );
            voter.succession.hand_over(raft, heir).await;
        }
    }
}
