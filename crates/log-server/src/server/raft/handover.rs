//! A leader hands over to a voter that would [do far better](flotilla_net::health).
//!
//! The leader does the asking. Raft needs only the connections that a leader opens, so it may stay in office though
//! nobody can call it.

use super::{
    LEAD_EXPIRY, Raft,
    progress::{Arrears, Progress, Work},
    standing::Boot,
};
use crate::server::{Voter, reports::Callers};
use flotilla_commit::Place;
use flotilla_log::ledger::{Change, StoreAddress};
use flotilla_net::health::{Contest, Delays, Need, RoundTrip, UNSERVED};
use flotilla_protocol::request;
use futures::future::{join, join_all};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_millis(250);
/// Long enough for every caller to report twice.
pub(in crate::server) const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);
/// If every voter lacks something that the network cannot do without, each leads for this long.
const TURN: Duration = Duration::from_secs(3);

/// Followers ask too, to time their own quorum. The answer is `None` from a voter that may not lead.
#[derive(Serialize, Deserialize)]
pub(super) struct GetFitness {
    pub leader: String,
    /// The caller's.
    #[serde(default)]
    pub boot: Option<Boot>,
}
request!(GetFitness, "raft.fitness", Option<Fitness>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Fitness {
    /// Those that the voter measures itself.
    delays: Delays,
    record: Option<Delays>,
    complaints: Callers,
    /// The record's [`Need::Progress`].
    #[serde(default)]
    arrears: Duration,
    #[serde(default)]
    held: Place,
}

impl Fitness {
    fn record(&self) -> Option<Delays> {
        let mut record = self.record.clone()?;
        record.0.insert(Need::Progress, self.arrears);
        Some(record)
    }
}

pub(super) fn fitness(voter: &Voter, leader: &str) -> Option<Fitness> {
    let mut record = voter.contest.lock().record();
    voter.is_fit_to_lead().then(|| Fitness {
        delays: own_delays(voter),
        arrears: record.as_mut().and_then(|it| it.0.remove(&Need::Progress)).unwrap_or_default(),
        record,
        held: voter.held(),
        complaints: voter.reports.complaints_about(leader),
    })
}

fn own_delays(voter: &Voter) -> Delays {
    let mut to_voters = Vec::from_iter(voter.round_trips.lock().iter().map(|it| it.delay(Duration::ZERO)));
    to_voters.push(Duration::ZERO);
    to_voters.sort();
    // Raft takes no write without a lease.
    let quorum =
        Some(to_voters[to_voters.len() / 2]).filter(|delay| *delay < LEAD_EXPIRY).unwrap_or(UNSERVED);
    let disk = if voter.wal.bodies().is_full() { UNSERVED } else { voter.wal.delay() };
    let measured = [(Need::Processor, voter.stalls.delay()), (Need::Disk, disk), (Need::Quorum, quorum)];
    let lifetime = voter.ready.lifetime().or(is_being_removed(voter).then_some((Need::Lifetime, UNSERVED)));
    // A leader must store each frame that it proposes.
    let room = (!voter.wal.bodies().has_room()).then_some((Need::Stores, UNSERVED));
    Delays(measured.into_iter().chain(lifetime).chain(room).collect())
}

fn is_being_removed(voter: &Voter) -> bool {
    voter.feed.read(|ledger| match ledger.members().change {
        Some(Change::RemoveVoter(id)) => {
            ledger.stores().get(usize::from(id)).is_some_and(|it| it.name == voter.name())
        }
        _ => false,
    })
}

/// Another voter, with its id.
type Other = (u64, StoreAddress);

/// None, if this node does not vote.
fn others(voter: &Voter) -> Vec<Other> {
    let members = voter.rejoin.configuration();
    let others = members.addresses().filter(|(_, it)| it.name != voter.name() && members.votes(voter.name()));
    others.map(|(id, address)| (id, address.clone())).collect()
}

async fn fitness_of(voter: &Voter, (id, address): &Other) -> Option<Fitness> {
    let link = voter.links.link_to(*id, || address.clone());
    link.call(&GetFitness { leader: voter.name().into(), boot: Some(voter.rejoin.boot) }, RoundTrip::TIMEOUT)
        .await
        .ok()
}

pub(in crate::server) async fn hand_over_when_beaten(voter: &Voter, raft: &Raft) {
    loop {
        let known = others(voter);
        let changed = async {
            while others(voter) == known {
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = changed => {}
            () = compare_with(voter, raft, &known) => {}
        }
    }
}

/// Here a voter is known by its place among the `others`.
async fn compare_with(voter: &Voter, raft: &Raft, others: &[Other]) {
    let round_trips = Vec::from_iter(others.iter().map(|_| RoundTrip::default()));
    voter.round_trips.lock().clone_from(&round_trips);
    let answers = Mutex::new(BTreeMap::new());
    let leads = || raft.metrics().borrow_watched().state.is_leader();
    // An heir may be unable to win. So the one that was tried last goes last.
    let mut heirs = Vec::from_iter(0..others.len());
    let ask = async |id: usize| {
        loop {
            let probe = async {
                let answer = fitness_of(voter, &others[id]).await;
                let mut answers = answers.lock();
                answers.remove(&id);
                answer.map(|fitness| answers.insert(id, fitness)).is_some()
            };
            round_trips[id].time(probe).await;
            sleep(INTERVAL).await;
        }
    };
    let asking = join_all(heirs.clone().into_iter().map(ask));
    let judging = async {
        let (mut turn, mut progress) = (Contest::new(TURN), Progress::default());
        loop {
            sleep(INTERVAL).await;
            let answers = answers.lock().clone();
            if !leads() {
                progress = Progress::default();
                continue;
            }
            let arrears = progress.note(work(voter, raft, &answers, others.len()), Instant::now());
            let field = Field::of(voter, arrears, &answers, &heirs, others);
            let better = field.first(|rival| field.own.is_beaten_by(rival, &field.records));
            let other = field.first(|rival| field.own.needs_a_turn_of(rival));
            let (is_lost, is_over) =
                (voter.contest.lock().is_lost(better.is_some()), turn.is_lost(other.is_some()));
            if let Some(heir) = better.filter(|_| is_lost).or(other.filter(|_| is_over)) {
                tracing::warn!(heir = others[heir].1.name, late = ?field.own.late().0, "this leader hands over");
                voter.contest.lock().give_way(&field.own);
                heirs.sort_by_key(|id| *id == heir);
                voter.succession.hand_over(raft, others[heir].0).await;
            }
        }
    };
    let _: (Vec<()>, ()) = join(asking, judging).await;
}

/// So many `others` were asked for these `answers`.
fn work(voter: &Voter, raft: &Raft, answers: &BTreeMap<usize, Fitness>, others: usize) -> Work {
    let mut syncs = Vec::from_iter(answers.values().map(|answer| answer.delays.of(&Need::Disk)));
    syncs.resize(others, UNSERVED);
    syncs.push(Duration::ZERO);
    syncs.sort();
    let (held, metrics) = (voter.held(), raft.metrics().borrow_watched().clone());
    Work {
        held,
        held_by_others: answers.values().map(|answer| answer.held).max().unwrap_or_default(),
        committed: metrics.last_applied.map(|entry| entry.index),
        appended: metrics.last_log_index,
        sync: syncs[syncs.len() / 2].max(voter.wal.delay()),
    }
}

/// The delays that the leader has, and that each heir would.
struct Field {
    own: Delays,
    heirs: Vec<(usize, Delays)>,
    records: Vec<Delays>,
}

impl Field {
    fn of(
        voter: &Voter,
        arrears: Arrears,
        answers: &BTreeMap<usize, Fitness>,
        heirs: &[usize],
        others: &[Other],
    ) -> Self {
        let (mut callers, placement, stores) = (voter.reports.all(), voter.placement(), &voter.log.0.stores);
        callers.0.extend(answers.values().flat_map(|answer| answer.complaints.0.clone()));
        let as_leader = |name: &str, mut delays: Delays, progress| {
            delays.0.insert(Need::Progress, progress);
            let has_stores =
                stores.is_majority(|store| callers.round_trip(&store.address.name, name) < UNSERVED);
            delays.0.extend((!has_stores).then_some((Need::Stores, UNSERVED)));
            delays.0.extend(callers.delays(name, &placement).0);
            delays
        };
        let as_heir = |id: &usize| {
            let Fitness { delays, held, .. } = answers.get(id)?;
            Some((*id, as_leader(&others[*id].1.name, delays.clone(), arrears.delay_of(*held))))
        };
        Self {
            own: as_leader(voter.name(), own_delays(voter), arrears.delay()),
            heirs: heirs.iter().filter_map(as_heir).collect(),
            records: answers.values().filter_map(Fitness::record).collect(),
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
