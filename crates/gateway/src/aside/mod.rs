//! A gateway that is far slower than the others has its load balancer pass it over. It still serves whoever comes.
//!
//! Each gateway has a [`meter`]. One that finds delays asks the others for theirs, and applies the [`rule`] to itself.

mod meter;
mod rule;

pub use meter::Sign;

use flotilla_net::{CallError, Node, Router, health::shared_interval};
use flotilla_protocol::{
    Rules,
    cluster::{NodeSpec, Role},
    request,
};
use futures::future::join_all;
use meter::Meter;
use parking_lot::Mutex;
use rule::{Gateway, Report, Standing, TOLERANCE, chosen};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible, future::ready, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The asker's own link may be what fails, so an answer outlasts a few calls.
const ANSWER_LIFE: Duration = Duration::from_secs(3);
/// A balancer notices within this time. Clients that come later have none, and closing would only cost them handshakes.
const SHEDDING: Duration = Duration::from_secs(10);

/// A gateway that is not ready gives none.
#[derive(Serialize, Deserialize)]
struct GetReport;
request!(GetReport, "gateway.report", Option<Report>);

pub struct Aside {
    node: Node,
    meter: Mutex<Meter>,
    standing: Mutex<Standing>,
}

impl Aside {
    pub fn new(node: Node) -> Self {
        Self { node, meter: Mutex::default(), standing: Mutex::default() }
    }

    pub fn note(&self, sign: Sign, delay: Duration) {
        self.meter.lock().note(sign, delay, Instant::now());
    }

    pub fn note_round_trip(&self, leader: String, took: Duration) {
        self.meter.lock().note_round_trip(leader, took, Instant::now());
    }

    /// Whether HTTP clients should connect again, which a balancer of connections needs to move them.
    pub fn sheds_connections(&self) -> bool {
        self.node.ready.is_aside() && self.standing.lock().is_newly_aside(SHEDDING, Instant::now())
    }

    pub fn route(self: Arc<Self>, router: Router) -> Router {
        router.route_role(Role::Gateway, move |_, GetReport| ready(self.report()))
    }

    fn report(&self) -> Option<Report> {
        let now = Instant::now();
        let measured = self.meter.lock().delays(now);
        self.node.ready.get().then(|| self.standing.lock().report(measured, now))
    }

    pub async fn run(&self) -> Infallible {
        let mut answers = BTreeMap::new();
        loop {
            let mut specs = self.node.net.roster.with_role(Role::Gateway);
            specs.sort_by(|one, other| one.name.cmp(&other.name));
            let packets = [Role::Builder, Role::Log].map(|role| self.node.net.losses.towards(role));
            self.meter.lock().note_packets(packets, Instant::now());
            let is_slow = self.meter.lock().delays(Instant::now()).iter().any(|delay| *delay > TOLERANCE);
            let may_be_chosen = (is_slow || self.node.ready.is_aside())
                && specs.len() >= rule::SPARES_ONE_IN
                && self.node.net.version.has_reached(Rules::V7);
            if may_be_chosen {
                let others = specs.iter().filter(|spec| spec.name != self.node.spec.name);
                let heard = join_all(others.map(|spec| self.ask(spec))).await;
                answers.retain(|_, (at, _): &mut (Instant, _)| at.elapsed() < ANSWER_LIFE);
                answers.extend(heard.into_iter().flatten().map(|(name, it)| (name, (Instant::now(), it))));
            } else {
                answers.clear();
            }
            self.decide(&specs, |name| answers.get(name)?.1);
            sleep(shared_interval(INTERVAL, specs.len())).await;
        }
    }

    async fn ask(&self, spec: &NodeSpec) -> Option<(String, Option<Report>)> {
        let report = match self.node.net.peer(spec).call(&GetReport, CALL_TIMEOUT).await {
            // It takes no connection, so it serves nobody.
            Err(CallError::NotSent(_)) => None,
            answer => answer.ok()?,
        };
        Some((spec.name.clone(), report))
    }

    fn decide(&self, specs: &[NodeSpec], answer_of: impl Fn(&str) -> Option<Report>) {
        let own = self.report();
        let mut standing = self.standing.lock();
        if let Some(report) = own {
            let is_own = |spec: &NodeSpec| spec.name == self.node.spec.name;
            let gateway = |spec: &NodeSpec| Gateway {
                sends_only: spec.sends_only,
                report: if is_own(spec) { own } else { answer_of(&spec.name) },
            };
            let chosen = chosen(&Vec::from_iter(specs.iter().map(gateway)));
            standing.follow(chosen.into_iter().any(|place| is_own(&specs[place])), report, Instant::now());
        } else {
            // Its start, or a fault that has its own condition, says nothing of its speed afterwards.
            *standing = Standing::default();
            self.meter.lock().forget();
        }
        let (is_aside, delays) = (standing.is_aside(), own.map(|it| it.delays));
        match (self.node.ready.set_aside(is_aside), is_aside) {
            (false, true) => tracing::warn!(?delays, "it stands aside, being far slower than other gateways"),
            (true, false) => tracing::info!(?delays, "it no longer stands aside"),
            _ => {}
        }
        metrics::gauge!("flotilla_gateway_aside").set(u8::from(is_aside));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{TestCluster, specs};

    #[tokio::test]
    async fn a_gateway_that_takes_no_connection_counts_as_unready_at_once() {
        let test = TestCluster::new(Default::default(), specs(Role::Gateway, 2));
        let heard = Aside::new(test.node("gateway-0")).ask(&test.cluster.nodes[1]).await;
        assert_eq!(heard, Some(("gateway-1".into(), None)));
    }
}
