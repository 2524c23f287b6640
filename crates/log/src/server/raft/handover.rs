//! A leader hands over to a voter that would [do far better](flotilla_net::health).
//!
//! The leader does the asking. Raft needs only the connections that a leader opens, so it may stay in office though
//! nobody can call it.

use super::{LEAD_EXPIRY, Raft, network::Voters};
use crate::{
    client::Safety,
    server::{Voter, reports::Callers},
};
use flotilla_net::health::{Contest, Delays, Need, RoundTrip, UNSERVED};
use flotilla_protocol::request;
use futures::future::{join, join_all};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_millis(250);
/// Long enough for every caller to report twice.
pub(in crate::server) const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);
/// If every voter lacks something that the network cannot do without, each leads for this long.
const TURN: Duration = Duration::from_secs(3);

/// Followers ask too, to time their own quorum. The answer is `None` from a voter that may not lead.
#[derive(Serialize, Deserialize)]
pub(super) struct GetFitness {
    pub leader: usize,
}
request!(GetFitness, "raft.fitness", Option<Fitness>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Fitness {
    /// Those that the voter measures itself.
    delays: Delays,
    record: Option<Delays>,
    complaints: Callers,
}

pub(super) fn fitness(voter: &Voter, leader: usize) -> Option<Fitness> {
    voter.is_fit_to_lead().then(|| Fitness {
        delays: own_delays(voter),
        record: voter.contest.lock().record(),
        complaints: voter.reports.complaints_about(leader),
    })
}

fn own_delays(voter: &Voter) -> Delays {
    let mut to_voters = Vec::from_iter(voter.round_trips.iter().map(|it| it.delay(Duration::ZERO)));
    to_voters.sort();
    // Raft takes no write without a lease.
    let quorum =
        Some(to_voters[to_voters.len() / 2]).filter(|delay| *delay < LEAD_EXPIRY).unwrap_or(UNSERVED);
    let measured =
        [(Need::Processor, voter.stalls.delay()), (Need::Disk, voter.wal.delay()), (Need::Quorum, quorum)];
    Delays(measured.into_iter().chain(voter.ready.lifetime()).collect())
}

pub(in crate::server) async fn hand_over_when_beaten(
    voter: &Voter,
    raft: &Raft,
    voters: &Voters,
    safety: Safety,
) {
    let (own, answers) = (voter.id as usize, Mutex::new(BTreeMap::new()));
    let leads = || raft.metrics().borrow_watched().state.is_leader();
    // An heir may be unable to win. So the one that was tried last goes last.
    let mut heirs = Vec::from_iter((0..voter.peers.len()).filter(|id| *id != own));
    let ask = async |id: usize| {
        loop {
            let probe = async {
                let answer =
                    voters.link(id as u64).call(GetFitness { leader: own }, RoundTrip::TIMEOUT).await;
                let mut answers = answers.lock();
                answers.remove(&id);
                answer.map(|fitness| answers.insert(id, fitness)).is_ok()
            };
            voter.round_trips[id].time(probe).await;
            sleep(INTERVAL).await;
        }
    };
    let asking = join_all(heirs.clone().into_iter().map(ask));
    let judging = async {
        let mut turn = Contest::new(TURN);
        loop {
            sleep(INTERVAL).await;
            let answers = answers.lock().clone();
            let Some(field) = leads().then(|| Field::of(voter, &answers, &heirs, &safety)) else { continue };
            let better = field.first(|rival| field.own.is_beaten_by(rival, &field.records));
            let other = field.first(|rival| field.own.needs_a_turn_of(rival));
            let (is_lost, is_over) =
                (voter.contest.lock().is_lost(better.is_some()), turn.is_lost(other.is_some()));
            if let Some(heir) = better.filter(|_| is_lost).or(other.filter(|_| is_over)) {
                tracing::warn!(heir = voter.peers[heir].name(), late = ?field.own.late().0, "this leader hands over");
                voter.contest.lock().give_way(&field.own);
                heirs.sort_by_key(|id| *id == heir);
                voter.succession.hand_over(raft, heir as u64).await;
            }
        }
    };
    let _: (Vec<()>, ()) = join(asking, judging).await;
}

/// The delays that the leader has, and that each heir would.
struct Field {
    own: Delays,
    heirs: Vec<(usize, Delays)>,
    records: Vec<Delays>,
}

impl Field {
    fn of(voter: &Voter, answers: &BTreeMap<usize, Fitness>, heirs: &[usize], safety: &Safety) -> Self {
        let (mut callers, placement, stores) =
            (voter.reports.all(), voter.placement(), voter.log.0.stores.all());
        callers.0.extend(answers.values().flat_map(|answer| answer.complaints.0.clone()));
        let as_leader = |id: usize, mut delays: Delays| {
            let has_stores =
                safety.is_met(&stores, |store| callers.round_trip(&store.address.name, id) < UNSERVED);
            delays.0.extend((!has_stores).then_some((Need::Stores, UNSERVED)));
            delays.0.extend(callers.delays(id, &placement).0);
            delays
        };
        Self {
            own: as_leader(voter.id as usize, own_delays(voter)),
            heirs: heirs
                .iter()
                .filter_map(|id| Some((*id, as_leader(*id, answers.get(id)?.delays.clone()))))
                .collect(),
            records: answers.values().filter_map(|answer| answer.record.clone()).collect(),
        }
    }

    fn first(&self, wins: impl Fn(&Delays) -> bool) -> Option<usize> {
        self.heirs.iter().find(|(_, delays)| wins(delays)).map(|(id, _)| *id)
    }
}

/// If this voter leads, waits until another does. The heir may need its vote.
pub(in crate::server) async fn succeeded(raft: &Raft) {
    let leads = raft.metrics().borrow_watched().state.is_leader();
    if leads {
        _ = raft.wait(None).metrics(|now| now.current_leader.is_some_and(|id| id != now.id), "an heir").await;
    }
}
