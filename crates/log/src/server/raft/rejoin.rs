//! Makes it safe to start from an empty disk, or from an old copy of one.
//!
//! A voter cannot tell that its disk has forgotten a vote or an entry. So at every start it asks enough peers
//! to meet any quorum that it was ever part of. It takes their highest vote for its own, which shuts out earlier
//! leaders and candidates. Their newest entry is its *floor*: until its own log reaches that, it does not stand
//! for election or vote for a log that is older. Peers answer while they are starting too, so a whole cluster
//! can restart.

use super::{LogId, Raft, Vote, Wal};
use flotilla_net::Peer;
use flotilla_protocol::request;
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{io, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// How long to wait for all peers before settling for enough. This outlasts Raft's calls, so a vote or an
/// acknowledgement from before the restart is no longer being counted by a peer that does not answer.
const WAIT_FOR_ALL: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
pub(super) struct GetStanding;
request!(GetStanding, "raft.standing", Standing);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Standing {
    vote: Vote,
    last: Option<LogId>,
    floor: Option<LogId>,
}

pub(in crate::server) struct Rejoin {
    id: u64,
    others: Vec<Peer>,
    wal: Wal,
    floor: Mutex<Option<LogId>>,
}

impl Rejoin {
    pub fn new(id: u64, voters: &[Peer], wal: Wal) -> Self {
        let mut others = voters.to_vec();
        others.remove(id as usize);
        Self { id, others, wal, floor: Mutex::default() }
    }

    pub(super) fn standing(&self) -> Standing {
        let (vote, last) = self.wal.standing();
        Standing { vote, last, floor: *self.floor.lock() }
    }

    pub(super) fn may_vote_for(&self, log: Option<LogId>) -> bool {
        log >= *self.floor.lock()
    }

    /// Must finish before Raft starts.
    pub async fn prepare(&self) -> io::Result<()> {
        let answers = self.survey().await;
        *self.floor.lock() = self.floor_of(&answers);
        let own = self.standing().vote;
        let leader_id = answers.iter().map(|peer| peer.vote.leader_id).fold(own.leader_id, Ord::max);
        // A leader must be elected again: it may have forgotten entries that it sent in its term.
        if leader_id > own.leader_id || leader_id.node_id == self.id {
            self.wal.clone().save_vote(&Vote { leader_id, committed: false }).await?;
        }
        Ok(())
    }

    /// Returns once this voter has reached its floor and may stand for election.
    pub async fn catch_up(&self, raft: &Raft) {
        // The floor may be an entry that was never committed and has since been lost, so it is asked for again.
        let lower_floor = async {
            loop {
                sleep(10 * RETRY_PAUSE).await;
                let fresh = self.floor_of(&self.survey().await);
                let mut floor = self.floor.lock();
                *floor = fresh.min(*floor);
            }
        };
        let reached = async {
            while !self.may_vote_for(self.standing().last) {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = reached => raft.runtime_config().elect(true),
            () = lower_floor => {}
        }
    }

    /// A peer that is itself catching up stands in with its floor for peers that did not answer.
    fn floor_of(&self, answers: &[Standing]) -> Option<LogId> {
        let complete = answers.len() == self.others.len();
        answers
            .iter()
            .map(|peer| if complete { peer.last } else { peer.last.max(peer.floor) })
            .max()
            .flatten()
    }

    async fn survey(&self) -> Vec<Standing> {
        let voters = self.others.len() + 1;
        let quorum = voters / 2 + 1;
        let enough = (voters - quorum + 1).min(self.others.len());
        let mut asking: FuturesUnordered<_> = self.others.iter().map(ask).collect();
        let (mut answers, deadline) = (Vec::new(), Instant::now() + WAIT_FOR_ALL);
        while let Ok(Some(answer)) = timeout_at(deadline, asking.next()).await {
            answers.push(answer);
        }
        while answers.len() < enough {
            tracing::warn!(heard = answers.len(), enough, "waiting for other voters before taking part");
            answers.extend(asking.next().await);
        }
        answers
    }
}

async fn ask(peer: &Peer) -> Standing {
    loop {
        match peer.call(&GetStanding, WAIT_FOR_ALL / 3).await {
            Ok(standing) => return standing,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
