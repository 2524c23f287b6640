//! Makes it safe to start from an empty disk, or from an old copy of one.
//!
//! A voter cannot tell that its disk has forgotten a vote or an entry. So at every start it asks enough peers
//! to meet any quorum that it was ever part of. It takes their highest vote for its own, which shuts out earlier
//! leaders and candidates. Their newest entry is its *floor*: until its own log reaches that, it does not stand
//! for election or vote for a log that is older. Peers answer while they are starting too, so a whole cluster
//! can restart.
//!
//! Only a peer that is *sure* counts towards "enough", since one that has just started may have forgotten as much.
//! With too few of those, the voter waits for every peer, and raises a [doubt](crate::server::trust) with them all.
//!
//! With more than three voters, "enough" may leave out the leader, which could still be counting a forgotten
//! acknowledgement towards a quorum. Then the peers that did answer are first made to *bar* that leader. It may
//! also leave out a candidate that holds a forgotten vote, which [`super::ballot`] deals with.

use super::{Entry, LogId, Types, Vote, Wal};
use crate::{
    ledger::{Clearings, RESTORE_STRIDE},
    server::{
        Error,
        trust::{Doubt, Trust},
    },
};
use flotilla_net::Peer;
use flotilla_protocol::request;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use openraft::{storage::RaftLogStorage, type_config::alias::LeaderIdOf};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::RwLock,
    time::{Instant, sleep, timeout_at},
};

/// How long to wait for all peers before settling for enough. Settling may cost an election.
const WAIT_FOR_ALL: Duration = Duration::from_millis(1500);
pub(super) const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// Named in a vote that was never cast. Such votes spread, and a leader that hears a higher one for itself stays in
/// office with no term to lead.
const NOBODY: u64 = u64::MAX;

/// A term and who leads it, or hopes to. These are totally ordered.
type LeaderId = LeaderIdOf<Types>;
/// Tells one start of a voter from all others.
pub(super) type Boot = u64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct GetStanding {
    /// Before answering, stop taking messages from this leader and all earlier ones.
    pub bar: Option<LeaderId>,
    pub doubt: Option<Doubt>,
}
request!(GetStanding, "raft.standing", Standing);

#[derive(Serialize, Deserialize)]
pub(super) struct Standing {
    pub boot: Boot,
    pub vote: Vote,
    pub last: Option<LogId>,
    pub floor: Option<LogId>,
    pub barred: Option<LeaderId>,
    pub is_sure: bool,
    pub cleared: Clearings,
}

/// Some of the entries that follow this one, if the voter has it.
#[derive(Serialize, Deserialize)]
pub(super) struct GetEntries(pub LogId);
request!(GetEntries, "raft.entries", Vec<Entry>);

/// By voter id.
type Answers = BTreeMap<u64, Standing>;

pub(in crate::server) struct Rejoin {
    id: u64,
    pub(super) boot: Boot,
    others: BTreeMap<u64, Peer>,
    wal: Wal,
    trust: Arc<Trust>,
    floor: Mutex<Option<LogId>>,
    /// Held for reading while Raft handles a message, so that none is half done when the bar rises.
    barred: RwLock<Option<LeaderId>>,
}

impl Rejoin {
    pub fn new(id: u64, voters: &[Peer], wal: Wal, trust: Arc<Trust>) -> Self {
        let others = (0..).zip(voters.iter().cloned()).filter(|(other, _)| *other != id).collect();
        Self {
            id,
            boot: rand::random(),
            others,
            wal,
            trust,
            floor: Mutex::default(),
            barred: RwLock::default(),
        }
    }

    pub(super) async fn answer(&self, GetStanding { bar, doubt }: GetStanding) -> Standing {
        doubt.into_iter().for_each(|doubt| self.trust.raise(doubt));
        let barred = self.raise_bar(bar).await;
        let (vote, last) = self.wal.standing();
        let (floor, belief) = (*self.floor.lock(), self.trust.get());
        let (is_sure, cleared) = (belief.is_sure(), belief.cleared.clone());
        Standing { boot: self.boot, vote, last, floor, barred, is_sure, cleared }
    }

    /// Takes over what other voters have cleared, for ever. They may reach an archive or a node that this one cannot.
    pub async fn share_clearings(&self) {
        let share = async |peer: &Peer| {
            loop {
                _ = self.trust.watch().wait_for(|belief| !belief.open.is_empty()).await;
                if let Ok(standing) = peer.call(&GetStanding::default(), ASK_TIMEOUT).await {
                    self.trust.clear(&standing.cleared);
                }
                sleep(4 * RETRY_PAUSE).await;
            }
        };
        join_all(self.others.values().map(share)).await;
    }

    async fn raise_bar(&self, bar: Option<LeaderId>) -> Option<LeaderId> {
        let barred = *self.barred.read().await;
        if bar <= barred {
            return barred;
        }
        let mut barred = self.barred.write().await;
        *barred = bar.max(*barred);
        *barred
    }

    /// Runs the handling of a message from `sender`. If that is barred, gives a vote to answer it with instead:
    /// a higher one, so that it steps down and can stand again. It may have the only log that can win.
    pub(super) async fn admit<T>(&self, sender: Vote, handling: impl Future<Output = T>) -> Result<T, Vote> {
        let barred = self.barred.read().await;
        match barred.filter(|barred| sender.leader_id <= *barred) {
            None => Ok(handling.await),
            Some(barred) => Err(Vote::new(barred.term, NOBODY)),
        }
    }

    pub(super) fn may_vote_for(&self, log: Option<LogId>) -> bool {
        log >= *self.floor.lock()
    }

    /// Must finish before Raft starts.
    pub async fn prepare(&self) -> Result<(), Error> {
        let answers = self.survey().await;
        let (own, last) = self.wal.standing();
        // Logs that began at different restores share no entry, and Raft would overwrite one with the other.
        let logs =
            answers.values().map(|peer| peer.last).chain([last]).flatten().filter(|last| last.index > 0);
        if logs.map(|last| last.leader_id.term / RESTORE_STRIDE).collect::<BTreeSet<_>>().len() > 1 {
            return Err(Error::MixedRestores);
        }
        answers.values().for_each(|peer| self.trust.clear(&peer.cleared));
        self.doubt_unless_sure(&answers).await;
        *self.floor.lock() = self.floor_of(&answers);
        let leader_id = answers.values().map(|peer| peer.vote.leader_id).fold(own.leader_id, Ord::max);
        // A leader must be elected again: it may have forgotten entries that it sent in its term.
        if leader_id > own.leader_id || leader_id.node_id == self.id {
            self.wal.clone().save_vote(&Vote { leader_id, committed: false }).await?;
        }
        if !self.are_sure(&answers) {
            self.extend_log(&answers).await?;
        }
        Ok(())
    }

    /// Raft copies nothing in a doubt, so the log would wait for a voter that alone had the newest entries and died
    /// meanwhile. This log takes them only if they continue it, so it outranks none that their source does not. An
    /// empty one stays empty.
    async fn extend_log(&self, answers: &Answers) -> Result<(), Error> {
        let Some((id, newest)) = answers.iter().max_by_key(|(_, peer)| peer.last) else { return Ok(()) };
        while let Some(last) =
            self.wal.standing().1.filter(|last| last.index > 0 && Some(*last) < newest.last)
        {
            let mut entries = self.others[id].call(&GetEntries(last), ASK_TIMEOUT).await.unwrap_or_default();
            entries.retain(|entry| Some(entry.log_id) <= newest.last);
            if entries.is_empty() {
                break;
            }
            self.wal.extend(entries).await?;
        }
        Ok(())
    }

    /// Returns once this voter has reached its floor and may stand for election.
    pub async fn catch_up(&self) {
        // The floor may be an entry that was never committed and has since been lost, so it is asked for again.
        let lower_floor = async {
            loop {
                sleep(10 * RETRY_PAUSE).await;
                let answers = self.survey().await;
                let fresh = self.floor_of(&answers);
                if fresh < *self.floor.lock() {
                    self.doubt_unless_sure(&answers).await;
                    *self.floor.lock() = fresh;
                }
            }
        };
        let reached = async {
            while !self.may_vote_for(self.wal.standing().1) {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = reached => {}
            () = lower_floor => {}
        }
        self.trust.catch_up();
    }

    fn quorum(&self) -> usize {
        let voters = self.others.len() + 1;
        voters / 2 + 1
    }

    /// Whether every quorum has a member among these peers that has forgotten nothing.
    fn are_sure(&self, answers: &Answers) -> bool {
        answers.values().filter(|peer| peer.is_sure).count() + self.quorum() > self.others.len() + 1
    }

    /// Returns once all these peers have the doubt, so that no leader that this voter helps is without it.
    async fn doubt_unless_sure(&self, answers: &Answers) {
        if self.are_sure(answers) {
            return;
        }
        let logs = answers.values().map(|peer| peer.last).chain([self.wal.standing().1]);
        let empty = logs.filter(|last| last.is_none_or(|last| last.index == 0)).count();
        let doubt = Doubt::new(empty >= self.quorum());
        self.trust.raise(doubt);
        let request = GetStanding { bar: None, doubt: Some(doubt) };
        let tell = async |id| {
            while self.others[id].call(&request, ASK_TIMEOUT).await.is_err() && !self.trust.get().vouched {
                self.trust.wait_for(self.others[id].name());
                sleep(RETRY_PAUSE).await;
            }
        };
        join_all(answers.keys().map(tell)).await;
    }

    /// A peer that is itself catching up stands in with its floor for peers that did not answer.
    fn floor_of(&self, answers: &Answers) -> Option<LogId> {
        let complete = answers.len() == self.others.len();
        answers
            .values()
            .map(|peer| if complete { peer.last } else { peer.last.max(peer.floor) })
            .max()
            .flatten()
    }

    async fn survey(&self) -> Answers {
        loop {
            let answers = self.ask_around().await;
            let answers = if answers.len() == self.others.len() {
                Some(answers)
            } else {
                self.bar_silent(answers).await
            };
            if let Some(answers) = answers.filter(|answers| self.are_enough(answers)) {
                // Bars are kept in memory only, so a voter that restarts takes them back from its peers.
                self.raise_bar(answers.values().map(|peer| peer.barred).max().flatten()).await;
                return answers;
            }
        }
    }

    /// All, or enough that are sure. On the operator's word, any quorum will do.
    fn are_enough(&self, answers: &Answers) -> bool {
        let is_vouched = self.trust.get().vouched && answers.len() + 1 >= self.quorum();
        answers.len() == self.others.len() || self.are_sure(answers) || is_vouched
    }

    async fn ask_around(&self) -> Answers {
        loop {
            let mut asking: FuturesUnordered<_> =
                self.others.iter().map(|(&id, peer)| ask(id, peer)).collect();
            let (mut answers, deadline) = (Answers::new(), Instant::now() + WAIT_FOR_ALL);
            while let Ok(Some((id, answer))) = timeout_at(deadline, asking.next()).await {
                answers.insert(id, answer);
            }
            if self.are_enough(&answers) {
                return answers;
            }
            let silent = self.others.iter().filter(|(id, _)| !answers.contains_key(id));
            self.trust.wait_for(&Vec::from_iter(silent.map(|(_, peer)| peer.name())).join(", "));
        }
    }

    /// Has the same peers bar each silent voter from any term in which it may have been elected, and gives their
    /// answers as of then. A quorum held the vote for such a term, so the highest vote among them is no lower.
    async fn bar_silent(&self, answers: Answers) -> Option<Answers> {
        let highest = answers.values().map(|peer| peer.vote.leader_id).max()?;
        let silent = self.others.keys().filter(|id| !answers.contains_key(id));
        let bar = silent.filter_map(|&id| newest_term_of(id, highest)).max();
        let ask_again = answers.keys().map(|&id| async move {
            self.others[&id]
                .call(&GetStanding { bar, doubt: None }, ASK_TIMEOUT)
                .await
                .map(|answer| (id, answer))
        });
        Some(try_join_all(ask_again).await.ok()?.into_iter().collect())
    }
}

/// The greatest id, up to `highest`, under which `voter` could lead.
pub(super) fn newest_term_of(voter: u64, highest: LeaderId) -> Option<LeaderId> {
    let term = highest.term.checked_sub((voter > highest.node_id).into())?;
    Some(Vote::new(term, voter).leader_id)
}

async fn ask(id: u64, peer: &Peer) -> (u64, Standing) {
    loop {
        match peer.call(&GetStanding::default(), ASK_TIMEOUT).await {
            Ok(standing) => return (id, standing),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
