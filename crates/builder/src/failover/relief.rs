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
    Caller, Directory, Introduce, Node, Router,
    control::{CallBack, Errand, PassOn, Ping},
};
use flotilla_protocol::{
    Epoch, Holder, Placement,
    cluster::{NodeSpec, Role},
    codec,
};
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
/// A standby's answer may wait for a probe of its own.
const ASK_TIMEOUT: Duration = Duration::from_millis(450);
/// How many gateways a routine check asks. All are asked before anything is done.
const SAMPLE: usize = 2;

/// What a builder asks of a standby of its epoch, in an [`Errand`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Plea {
    /// To say what it reaches now.
    Fitness(Epoch),
    /// To take over.
    Relieve(Epoch),
}

/// How a standby is asked: itself, or through a voter.
#[derive(Clone, Copy)]
struct Route<'a> {
    standby: &'a NodeSpec,
    via: Option<&'a NodeSpec>,
}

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
        let this = self.clone();
        let may_ask = |caller: &Caller| matches!(caller.role, Some(Role::Builder | Role::Log));
        router.route_if(may_ask, move |_, Errand(plea)| {
            let this = this.clone();
            async move { codec::encode(&this.answer(codec::decode(&plea).ok()).await) }
        })
    }

    async fn answer(self, plea: Option<Plea>) -> Reach {
        match plea {
            Some(Plea::Fitness(epoch)) if self.stands_by_in(epoch) => return self.reach(usize::MAX).await,
            Some(Plea::Relieve(epoch)) => take_over(self.log, epoch, self.standing).await,
            _ => {}
        }
        Reach::default()
    }

    pub async fn watch(self, sequencer: mpsc::Sender<Input>) -> Infallible {
        let mut could_serve_in = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let standbys = self.others(Role::Builder);
            let Some(epoch) = self.building_in().filter(|_| !standbys.is_empty()) else { continue };
            let (mut reach, mut has_answer) = (self.reach(SAMPLE).await, false);
            if !reach.is_whole() {
                let fitter;
                (fitter, has_answer) = self.find_fitter(&standbys, epoch, reach).await;
                // Only now, or nodes that had just come back would count for the standby alone.
                reach = self.reach(usize::MAX).await;
                if let Some((route, _)) = fitter.filter(|(_, theirs)| theirs.worth() > reach.worth()) {
                    let lost = if reach.gateway { "holder of some shard" } else { "gateway" };
                    tracing::warn!(
                        standby = route.standby.name,
                        "giving way, since no {lost} can be reached"
                    );
                    self.ask(route, Plea::Relieve(epoch)).await;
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

    fn others(&self, role: Role) -> Vec<NodeSpec> {
        self.directory.with_role(role).into_iter().filter(|other| other.name != self.node.spec.name).collect()
    }

    /// The first standby to say that it reaches more, and whether any answered at all.
    async fn find_fitter<'a>(
        &'a self,
        standbys: &'a [NodeSpec],
        epoch: Epoch,
        own: Reach,
    ) -> (Option<(Route<'a>, Reach)>, bool) {
        let mut answers =
            FuturesUnordered::from_iter(standbys.iter().map(|standby| self.fitness(standby, epoch)));
        let mut has_answer = false;
        while let Some(answer) = answers.next().await {
            if answer.is_some_and(|(_, theirs)| theirs.worth() > own.worth()) {
                return (answer, true);
            }
            has_answer |= answer.is_some();
        }
        (None, has_answer)
    }

    /// The same cut may part this builder from the standby. Both still reach the log, or neither could build.
    async fn fitness<'a>(&'a self, standby: &'a NodeSpec, epoch: Epoch) -> Option<(Route<'a>, Reach)> {
        let ask = async |via| {
            let route = Route { standby, via };
            Some((route, self.ask(route, Plea::Fitness(epoch)).await?))
        };
        if let Some(answer) = ask(None).await {
            return Some(answer);
        }
        let voters = self.node.cluster.nodes.iter().filter(|node| node.voter);
        FuturesUnordered::from_iter(voters.map(Some).map(ask)).filter_map(ready).next().await
    }

    async fn ask(&self, Route { standby, via }: Route<'_>, plea: Plea) -> Option<Reach> {
        let (errand, net) = (Errand(codec::encode(&plea)), &self.node.net);
        let answer = match via {
            None => net.peer(standby).call(&errand, ASK_TIMEOUT).await.ok()?,
            Some(voter) => {
                let request = PassOn {
                    errand,
                    to: standby.name.clone(),
                    at: Introduce::of(standby),
                    within: ASK_TIMEOUT,
                };
                net.peer(voter).call(&request, ASK_TIMEOUT).await.ok()??
            }
        };
        codec::decode(&answer).ok()
    }

    /// Asks up to `most` gateways, and every chain node. Gateways connect to builders, and builders to chain nodes.
    async fn reach(&self, most: usize) -> Reach {
        let call_back = CallBack { within: PROBE_TIMEOUT, at: Introduce::of(&self.node.spec) };
        let calls_back = async |gateway: NodeSpec| {
            self.node.net.peer(&gateway).call(&call_back, PROBE_TIMEOUT).await.unwrap_or(false)
        };
        let gateways =
            FuturesUnordered::from_iter(self.others(Role::Gateway).into_iter().take(most).map(calls_back));
        let (gateway, (shards, lost_shards)) = tokio::join!(gateways.any(ready), self.reach_shards());
        Reach { gateway, shards, lost_shards }
    }

    async fn reach_shards(&self) -> (usize, usize) {
        let holders = self.placement.borrow().holders.clone();
        let mut lost = BTreeSet::from_iter(holders.iter().flat_map(|holder| holder.shards.clone()));
        let all = lost.len();
        let ask = async |holder: Holder| {
            (self.node.net.peer(&holder.spec()).call(&Ping, PROBE_TIMEOUT).await, holder)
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
