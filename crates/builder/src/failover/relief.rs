//! Hands the epoch on when this builder is cut off from every gateway or every chain node, and a standby is not.
//!
//! Its heartbeats still reach the log, so nobody else would notice. It gives way only to a builder that has just
//! reached both roles, so the epoch stays where it is when the fault is theirs.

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
use flotilla_protocol::{Epoch, cluster::Role, request};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{
    convert::Infallible,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// How many nodes of each role a routine check asks. All are asked before anything is done.
const SAMPLE: usize = 2;

/// Whether a standby of this epoch reaches both roles now.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct IsFit(Epoch);
request!(IsFit, "builder.is_fit", bool);

/// Asks a standby to succeed this epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Relieve(Epoch);
request!(Relieve, "builder.relieve", ());

#[derive(Clone)]
pub struct Relief {
    pub node: Node,
    pub directory: Directory,
    pub log: LogClient,
    pub standing: watch::Receiver<Standing>,
}

/// Whether any node of each role answered.
#[derive(Clone, Copy)]
struct Reach {
    gateway: bool,
    chain_node: bool,
}

impl Reach {
    fn is_whole(self) -> bool {
        self.gateway && self.chain_node
    }
}

impl Relief {
    pub fn serve(&self, router: Router) -> Router {
        let (asked, relieving) = (self.clone(), self.clone());
        router
            .route_role(Role::Builder, move |_, IsFit(epoch)| {
                let this = asked.clone();
                async move { this.stands_by_in(epoch) && this.reach(usize::MAX).await.is_whole() }
            })
            .route_role(Role::Builder, move |_, Relieve(epoch)| {
                take_over(relieving.log.clone(), epoch, relieving.standing.clone())
            })
    }

    pub async fn watch(self, sequencer: mpsc::Sender<Input>) -> Infallible {
        let mut had_gateway_in = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            let standbys = self.peers(Role::Builder, usize::MAX);
            let Some(epoch) = self.building_in().filter(|_| !standbys.is_empty()) else { continue };
            let (mut reach, mut has_answer) = (self.reach(SAMPLE).await, false);
            if !reach.is_whole() {
                let fit;
                (fit, has_answer) = find_fit(&standbys, epoch).await;
                // Only now, or nodes that had just come back would count for the standby alone.
                reach = self.reach(usize::MAX).await;
                if let Some(standby) = fit.filter(|_| !reach.is_whole()) {
                    let lost = if reach.gateway { "chain node" } else { "gateway" };
                    tracing::warn!(standby = standby.name(), "giving way, since no {lost} can be reached");
                    _ = standby.call(&Relieve(epoch), PROBE_TIMEOUT).await;
                }
            }
            if reach.gateway {
                had_gateway_in = Some(epoch);
            }
            // A successor that finds no gateway either keeps its epoch.
            let is_stranded = !reach.gateway && !has_answer && had_gateway_in == Some(epoch);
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

    /// Asks up to `most` nodes of each role. Gateways connect to builders, and builders to chain nodes.
    async fn reach(&self, most: usize) -> Reach {
        let call_back = CallBack { within: PROBE_TIMEOUT, at: Introduce::of(&self.node.spec) };
        let calls_back = async |gateway: Peer| gateway.call(&call_back, PROBE_TIMEOUT).await.unwrap_or(false);
        let answers = async |node: Peer| node.call(&ReadClock, PROBE_TIMEOUT).await.is_ok();
        let gateways =
            FuturesUnordered::from_iter(self.peers(Role::Gateway, most).into_iter().map(calls_back));
        let chain_nodes = FuturesUnordered::from_iter(self.peers(Role::Chain, most).into_iter().map(answers));
        let (gateway, chain_node) = tokio::join!(gateways.any(ready), chain_nodes.any(ready));
        Reach { gateway, chain_node }
    }
}

/// The first standby to say that it is fit, and whether any answered at all.
async fn find_fit(standbys: &[Peer], epoch: Epoch) -> (Option<Peer>, bool) {
    let ask = async |standby: Peer| (standby.call(&IsFit(epoch), PROBE_TIMEOUT * 3 / 2).await, standby);
    let (mut answers, mut has_answer) =
        (FuturesUnordered::from_iter(standbys.iter().cloned().map(ask)), false);
    while let Some((answer, standby)) = answers.next().await {
        match answer {
            Ok(true) => return (Some(standby), true),
            Ok(false) => has_answer = true,
            Err(_) => {}
        }
    }
    (None, has_answer)
}
