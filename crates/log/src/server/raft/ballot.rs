//! Keeps a candidate from counting a vote that its giver has since forgotten.
//!
//! Votes arrive one by one, with any delay between them, and a voter may lose its disk and rejoin meanwhile. So
//! Raft is shown no vote until enough have arrived and each giver has *then* confirmed that it has not restarted.
//! That proves a moment at which a whole quorum held the vote, and whoever rejoins later hears of it from a peer.

use super::{
    Vote,
    addresses::Addresses,
    rejoin::{ASK_TIMEOUT, Boot, GetStanding},
};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::watch;

/// One voter's campaigns, of which only the newest is kept.
pub(super) struct Ballots {
    voters: Arc<Addresses>,
    newest: Mutex<Option<Arc<Ballot>>>,
}

struct Ballot {
    vote: Vote,
    givers: Mutex<BTreeMap<u64, Boot>>,
    confirmed: watch::Sender<bool>,
}

impl Ballots {
    pub fn new(voters: Arc<Addresses>) -> Self {
        Self { voters, newest: Mutex::default() }
    }

    /// Notes that another voter granted `vote`, and returns once it may be counted, which may be never.
    pub async fn confirm(&self, vote: Vote, giver: u64, boot: Boot) {
        let ballot = self.ballot(vote);
        let givers = {
            let mut givers = ballot.givers.lock();
            givers.insert(giver, boot);
            givers.clone()
        };
        let needed = self.voters.count() / 2;
        let count = async {
            if givers.len() >= needed {
                let asking: FuturesUnordered<_> =
                    givers.iter().map(|(&giver, &boot)| self.is_still_in(giver, boot)).collect();
                if asking.filter(|same| ready(*same)).take(needed).count().await == needed {
                    ballot.confirmed.send_replace(true);
                }
            }
            std::future::pending().await
        };
        let mut confirmed = ballot.confirmed.subscribe();
        tokio::select! {
            biased;
            _ = confirmed.wait_for(|confirmed| *confirmed) => {}
            () = count => {}
        }
    }

    fn ballot(&self, vote: Vote) -> Arc<Ballot> {
        let new =
            || Arc::new(Ballot { vote, givers: Mutex::default(), confirmed: watch::Sender::new(false) });
        let mut newest = self.newest.lock();
        newest.take_if(|ballot| ballot.vote.leader_id < vote.leader_id);
        let ballot = newest.get_or_insert_with(new);
        if ballot.vote == vote { ballot.clone() } else { new() }
    }

    async fn is_still_in(&self, voter: u64, boot: Boot) -> bool {
        let standing = self.voters.call(voter, &GetStanding::default(), ASK_TIMEOUT).await;
        standing.is_ok_and(|standing| standing.boot == boot)
    }
}
