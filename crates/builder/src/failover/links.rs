//! Times a builder's round trips to gateways and chain nodes.
//!
//! It probes a fixed number in each round, however many there are. It asks more only about a need that is unmet.

use flotilla_net::{
    Address, Node,
    control::{CallBack, Ping},
    health::{Delays, Need, RoundTrip, TOLERANCE},
};
use flotilla_protocol::{
    Holder,
    cluster::{NodeSpec, Role},
};
use flotilla_view::Shards;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::{task::JoinSet, time::Instant};

const GATEWAY: Need = Need::Any(Role::Gateway);
const GATEWAYS_IN_ROUND: usize = 2;
/// One in so many probes of a gateway has full packets, as batches do.
const FULL_EVERY: usize = 5;
const CHAIN_NODES_IN_ROUND: usize = 4;
/// While a shard is lost, every chain node is asked this often, so that builders compare all that they have lost.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

pub struct Links {
    node: Node,
    /// Its failed reads show where to probe first.
    shards: Shards,
    round_trips: BTreeMap<String, RoundTrip>,
    probes: JoinSet<()>,
    round: usize,
    next_sweep: Instant,
}

impl Links {
    pub fn new(node: Node, shards: Shards) -> Self {
        Self {
            node,
            shards,
            round_trips: BTreeMap::new(),
            probes: JoinSet::new(),
            round: 0,
            next_sweep: Instant::now(),
        }
    }

    /// The needs whose round trips are late even beyond an `allowance`.
    pub fn late(&self, gateways: &[NodeSpec], holders: &[Holder], allowance: Duration) -> Delays {
        let of_gateways = gateways.iter().map(|gateway| (GATEWAY, &gateway.name));
        let of_holders =
            holders.iter().flat_map(|it| it.shards.iter().map(|shard| (Need::Shard(*shard), &it.name)));
        Delays::nearest(of_gateways.chain(of_holders).map(|(need, name)| (need, self.delay(name, allowance))))
            .late()
    }

    /// `doubted` are the needs that are late for this builder or for the one that it may relieve.
    pub fn probe(&mut self, gateways: &[NodeSpec], holders: &[Holder], doubted: &BTreeSet<&Need>) {
        while self.probes.try_join_next().is_some() {}
        self.round += 1;

        // Any gateway will do, so the rest matter only once the first are late.
        let is_late = |name: &str| self.delay(name, Duration::ZERO) > TOLERANCE;
        let asks_all =
            doubted.contains(&GATEWAY) || gateways.iter().take(GATEWAYS_IN_ROUND).all(|it| is_late(&it.name));
        let gateways = gateways.iter().take(if asks_all { usize::MAX } else { GATEWAYS_IN_ROUND });

        let failing = self.shards.failing();
        let at_risk = BTreeSet::from_iter(
            holders.iter().filter(|it| is_late(&it.name)).flat_map(|it| &it.shards).chain(&failing),
        );
        let partners =
            Vec::from_iter(holders.iter().filter(|it| it.shards.iter().any(|shard| at_risk.contains(shard))));
        let mut due = Vec::from_iter(
            holders.iter().filter(|it| it.shards.iter().any(|shard| doubted.contains(&Need::Shard(*shard)))),
        );
        if !due.is_empty() && Instant::now() >= self.next_sweep {
            (due, self.next_sweep) = (holders.iter().collect(), Instant::now() + SWEEP_INTERVAL);
        }
        due.extend(in_turn(holders, self.round).chain(in_turn(&partners, self.round).copied()));

        for holder in BTreeMap::from_iter(due.into_iter().map(|holder| (&holder.name, holder))).into_values()
        {
            let peer = self.node.net.peer(&holder.spec());
            self.time(&holder.name, async move { peer.call(&Ping, RoundTrip::TIMEOUT).await.is_ok() });
        }
        // Gateways connect to builders.
        for gateway in gateways {
            let (peer, within) = (self.node.net.peer(gateway), RoundTrip::TIMEOUT);
            // A small probe must not make up for a full one that was lost.
            let with_full_packets = self.round.is_multiple_of(FULL_EVERY)
                || self.round_trips.get(&gateway.name).is_some_and(RoundTrip::awaits_answer);
            let request = CallBack { within, at: Address::of(&self.node.spec), with_full_packets };
            self.time(&gateway.name, async move { peer.call(&request, within).await == Ok(true) });
        }
    }

    fn delay(&self, name: &str, allowance: Duration) -> Duration {
        self.round_trips.get(name).map_or(Duration::ZERO, |round_trip| round_trip.delay(allowance))
    }

    fn time(&mut self, name: &str, probe: impl Future<Output = bool> + Send + 'static) {
        self.probes.spawn(self.round_trips.entry(name.into()).or_default().time(probe));
    }
}

fn in_turn<T>(all: &[T], round: usize) -> impl Iterator<Item = &T> {
    all.iter().cycle().skip(round * CHAIN_NODES_IN_ROUND % all.len().max(1)).take(CHAIN_NODES_IN_ROUND)
}
