//! Hands the epoch on when this builder is cut off from every gateway or all of a shard's holders, and a standby is not.
//!
//! Its heartbeats still reach the log, so nobody else would notice. It gives way only to a builder that has just
//! reached more, so the epoch stays where it is when the fault is theirs.

use super::is_healthy;
use crate::{
    follow::take_over,
    sequencer::{Input, Standing},
};
use flotilla_log::LogClient;
use flotilla_net::{
    Directory, Introduce, Node, Peer, Router,
    control::{CallBack, ReadClock},
};
use flotilla_protocol::{Epoch, Holder, Placement, cluster::Role, request};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// How many gateways a routine check asks. All are asked before anything is done.
const SAMPLE: usize = 2;

/// What a standby of this epoch reaches now.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Fitness(Epoch);
request!(Fitness, "builder.fitness", Reach);

/// Asks a standby to succeed this epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Relieve(Epoch);
request!(Relieve, "builder.relieve", ());

#[derive(Clone)]
pub struct Relief {
    pub node: Node,
    pub directory: Directory,
    pub log: LogClient,
    pub placement: watch::Receiver<Arc<Placement>>,
    pub standing: watch::Receiver<Standing>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Reach {
    /// Whether any answered.
    gateway: bool,
    /// How many shards had a holder that answered, and how many had none.
    shards: usize,
    lost_shards: usize,
}

impl Reach {
    fn is_whole(self) -> bool {
        self.gateway && self.lost_shards == 0
    }

    /// For how many shards it could serve sends.
    fn worth(self) -> usize {
        if self.gateway { self.shards } else { 0 }
    }
}

impl Relief {
    pub fn serve(&self, router: Router) -> Router {
        let (asked, relieving) = (self.clone(), self.clone());
        router
            .route_role(Role::Builder, move |_, Fitness(epoch)| {
                let this = asked.clone();
                async move {
                    if this.stands_by_in(epoch) { this.reach(usize::MAX).await } else { Reach::default() }
                }
            })
            .route_role(Role::Builder, move |_, Relieve(epoch)| {
                take_over(relieving.log.clone(), epoch, relieving.standing.clone())
            })
    }

    pub async fn watch(self, sequencer: mpsc::Sender<Input>) -> Infallible {
        let mut could_serve_in = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let standbys = self.peers(Role::Builder, usize::MAX);
            let Some(epoch) = self.building_in().filter(|_| !standbys.is_empty()) else { continue };
            let (mut reach, mut has_answer) = (self.reach(SAMPLE).await, false);
            if !reach.is_whole() {
                let fitter;
                (fitter, has_answer) = find_fitter(&standbys, epoch, reach).await;
                // Only now, or nodes that had just come back would count for the standby alone.
                reach = self.reach(usize::MAX).await;
                if let Some((standby, _)) = fitter.filter(|(_, theirs)| theirs.worth() > reach.worth()) {
                    let lost = if reach.gateway { "holder of some shard" } else { "gateway" };
                    tracing::warn!(standby = standby.name(), "giving way, since no {lost} can be reached");
                    _ = standby.call(&Relieve(epoch), PROBE_TIMEOUT).await;
                }
            }
            if reach.worth() > 0 {
                could_serve_in = Some(epoch);
            }
            // A successor that can serve nothing either keeps its epoch.
            let is_stranded = reach.worth() == 0 && !has_answer && could_serve_in == Some(epoch);
            _ = sequencer.send(Input::Stranded(is_stranded.then_some(epoch))).await;
        }
    }

    fn building_in(&self) -> Option<Epoch> {
        let standing = self.standing.borrow();
        standing.lease.as_ref().filter(|_| standing.building).map(|lease| lease.epoch)
    }

    fn stands_by_in(&self, epoch: Epoch) -> bool {
        let standing = self.standing.borrow();
        standing.lease.as_ref().is_some_and(|lease| lease.epoch == epoch)
            && is_healthy(&standing, Instant::now())
    }

    fn peers(&self, role: Role, most: usize) -> Vec<Peer> {
        let Node { net, spec, .. } = &self.node;
        let others = self.directory.with_role(role).into_iter().filter(|other| other.name != spec.name);
        others.take(most).map(|other| net.peer(&other)).collect()
    }

    /// Asks up to `most` gateways, and every chain node. Gateways connect to builders, and builders to chain nodes.
    async fn reach(&self, most: usize) -> Reach {
        let call_back = CallBack { within: PROBE_TIMEOUT, at: Introduce::of(&self.node.spec) };
        let calls_back = async |gateway: Peer| gateway.call(&call_back, PROBE_TIMEOUT).await.unwrap_or(false);
        let gateways =
            FuturesUnordered::from_iter(self.peers(Role::Gateway, most).into_iter().map(calls_back));
        let (gateway, (shards, lost_shards)) = tokio::join!(gateways.any(ready), self.reach_shards());
        Reach { gateway, shards, lost_shards }
    }

    async fn reach_shards(&self) -> (usize, usize) {
        let holders = self.placement.borrow().holders.clone();
        let mut lost = BTreeSet::from_iter(holders.iter().flat_map(|holder| holder.shards.clone()));
        let all = lost.len();
        let ask = async |holder: Holder| {
            (self.node.net.peer(&holder.spec()).call(&ReadClock, PROBE_TIMEOUT).await, holder)
        };
        let mut answers = FuturesUnordered::from_iter(holders.into_iter().map(ask));
        while !lost.is_empty()
            && let Some((answer, holder)) = answers.next().await
        {
            lost.retain(|shard| answer.is_err() || !holder.serves(*shard));
        }
        (all - lost.len(), lost.len())
    }
}

/// The first standby to say that it reaches more, and whether any answered at all.
async fn find_fitter(standbys: &[Peer], epoch: Epoch, own: Reach) -> (Option<(Peer, Reach)>, bool) {
    let ask = async |standby: Peer| (standby.call(&Fitness(epoch), PROBE_TIMEOUT * 3 / 2).await, standby);
    let (mut answers, mut has_answer) =
        (FuturesUnordered::from_iter(standbys.iter().cloned().map(ask)), false);
    while let Some((answer, standby)) = answers.next().await {
        match answer {
            Ok(theirs) if theirs.worth() > own.worth() => return (Some((standby, theirs)), true),
            Ok(_) => has_answer = true,
            Err(_) => {}
        }
    }
    (None, has_answer)
}
