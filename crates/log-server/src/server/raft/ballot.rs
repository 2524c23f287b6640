//! Keeps a candidate from counting a vote that its giver has since forgotten.
//!
//! Votes arrive one by one, with any delay between them, and a voter may lose its disk and rejoin meanwhile. So
//! Raft is shown no vote until enough have arrived and each giver has *then* confirmed that it has not restarted.
//! That proves a moment at which a whole quorum held the vote, and whoever rejoins later hears of it from a peer.

use super::{
    Vote,
    addresses::Address,
    incarnation::{Incarnations, Known},
    rejoin::ASK_TIMEOUT,
    standing::{Boot, GetStanding},
};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::watch;

/// One voter's campaigns, of which only the newest is kept.
pub(super) struct Ballots {
    incarnations: Arc<Incarnations>,
    newest: Mutex<Option<Arc<Ballot>>>,
}

struct Ballot {
    vote: Vote,
    givers: Mutex<BTreeMap<String, (Arc<Address>, Boot)>>,
    confirmed: watch::Sender<bool>,
}

impl Ballots {
    pub fn new(incarnations: Arc<Incarnations>) -> Self {
        Self { incarnations, newest: Mutex::default() }
    }

    /// Notes that another voter granted `vote`, as `needed` must. Returns once it may be counted, which may be never.
    pub async fn confirm(&self, vote: Vote, needed: usize, giver: Arc<Address>, boot: Boot) {
        let ballot = self.ballot(vote);
        let givers = {
            let mut givers = ballot.givers.lock();
            givers.insert(giver.name().into(), (giver, boot));
            givers.clone()
        };
        let count = async {
            if givers.len() >= needed {
                let asking: FuturesUnordered<_> = givers.into_values().map(is_still_in).collect();
                let mut heard = vec![];
                // Any answer may show that an earlier one's giver, or the candidate, has been replaced.
                let completes = |(name, known): (String, Known)| {
                    self.incarnations.learn(&known);
                    heard.push((name, known.own));
                    let counted = heard.iter().filter(|(name, own)| self.incarnations.counts(name, *own));
                    ready(counted.count() >= needed && self.incarnations.is_current())
                };
                if asking.filter_map(ready).any(completes).await {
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
}

async fn is_still_in((voter, boot): (Arc<Address>, Boot)) -> Option<(String, Known)> {
    let standing = voter.call(&GetStanding, ASK_TIMEOUT).await.ok()?;
    (standing.boot == boot).then(|| (voter.name().into(), standing.incarnations))
}
