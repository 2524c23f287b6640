//! Repeats the operator's word to the voters until the log serves, and then takes it back.

use super::LogClient;
use crate::{
    ledger::Status,
    messages::{Awaited, Stake, Ticket, VOUCH_TERM, Vouch},
};
use flotilla_net::{CallError, Peer, Refusal};
use futures::future::{join, join_all};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_PAUSE: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(20);
/// For how long the log may wait for one that is not excused, which may be just starting.
const GRACE: Duration = Duration::from_secs(4);

/// Why the log does not serve. Nobody is excused any more.
#[derive(Clone, Debug, Default)]
pub struct Unserved {
    /// What it waited for in spite of the vouch.
    pub awaited: BTreeSet<Awaited>,
    /// The log nodes that have answered.
    pub running: BTreeSet<String>,
    /// Those of them that take no vouch.
    pub refusals: BTreeMap<String, Refusal>,
}

impl Unserved {
    /// A voter that runs may have receipts, and will answer its peers if it can.
    pub fn is_excusable(&self, awaited: &Awaited) -> bool {
        awaited.stake != Stake::Voter || !self.running.contains(&awaited.name)
    }
}

struct Rounds<'a> {
    nodes: &'a [Peer],
    tickets: BTreeMap<&'a str, Ticket>,
    last: Unserved,
}

impl Rounds<'_> {
    async fn tell(&mut self, without: &BTreeSet<String>) {
        let tell = async |node: &Peer| {
            let (running, ticket) = (self.last.running.clone(), self.tickets.get(node.name()).copied());
            node.call(&Vouch { without: without.clone(), running, ticket }, ASK_TIMEOUT).await
        };
        let answers = join_all(self.nodes.iter().map(tell)).await;
        self.last.awaited.clear();
        for (name, answer) in self.nodes.iter().map(Peer::name).zip(answers) {
            match answer {
                Ok(waiting) => {
                    self.tickets.insert(name, waiting.ticket);
                    self.last.awaited.extend(waiting.awaited);
                }
                Err(CallError::Refused(refusal)) => _ = self.last.refusals.insert(name.into(), refusal),
                Err(_) => continue,
            }
            self.last.running.insert(name.into());
        }
    }
}

impl LogClient {
    /// Tells these log nodes, of which any may vote by now, not to wait for those that are named.
    pub async fn vouch(&self, nodes: &[Peer], without: &BTreeSet<String>) -> Result<Status, Unserved> {
        let mut rounds = Rounds { nodes, tickets: BTreeMap::new(), last: Unserved::default() };
        let (began, nobody, mut status) = (Instant::now(), &BTreeSet::new(), None);
        let mut unhindered = began;
        let look = async || {
            sleep(ROUND_PAUSE).await;
            timeout(ASK_TIMEOUT, self.status()).await.ok()?.ok()
        };
        // A voter may begin to wait only once another has gone on.
        while status.is_none() && began.elapsed() < PATIENCE && unhindered.elapsed() < GRACE {
            status = join(rounds.tell(without), look()).await.1;
            let is_left_out = |it| rounds.last.is_excusable(it) && !without.contains(&it.name);
            if !rounds.last.awaited.iter().any(is_left_out) {
                unhindered = Instant::now();
            }
        }
        let (unserved, lapse) = (rounds.last.clone(), Instant::now() + VOUCH_TERM);
        if !without.is_empty() {
            rounds.tell(nobody).await;
            // A voter may have missed that, or have acted just before it.
            while status.is_none() && Instant::now() < lapse {
                status = look().await;
            }
        }
        status.ok_or(unserved)
    }
}
