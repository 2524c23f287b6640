//! What every node answers, whatever its role.

use crate::{Address, Caller, Hints, Member, Node, Peer, ProcessId, Revocations, Router, client::relay};
use bytes::Bytes;
use flotilla_protocol::{cluster::Role, request};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{future::ready, time::Duration};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe;
request!(Probe, "node.probe", Health);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub ready: bool,
    /// Why the node is not ready, if it says.
    pub reason: Option<String>,
    /// User and system time of the whole process.
    pub cpu_time: Duration,
    /// Resident memory of the whole process.
    pub memory_bytes: u64,
    pub pid: u32,
    #[serde(default)]
    pub notice: Option<String>,
}

/// Silently cuts the node off from all others, though not from the operator. It replaces any earlier
/// isolation, so a zero duration heals. The answer is false in a cluster without `fault_injection`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Isolate {
    pub duration: Duration,
}
request!(Isolate, "node.isolate", bool);

/// Has the node [hand over and drain](crate::Ready::stop), and is answered once it has. The process goes on, unready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drain;
request!(Drain, "node.drain", ());

/// Shows that the node can be reached. Any node may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping;
request!(Ping, "node.ping", ());

/// The same with full packets both ways, which a link with a wrong MTU drops. That stalls only a bulk connection.
#[derive(Serialize, Deserialize)]
struct FullPing(Bytes);
request!(FullPing, "node.full_ping", Bytes, bulk);

/// More than a jumbo frame holds.
static PADDING: [u8; 9_216] = [0; _];

/// Tells two processes with one key apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identify;
request!(Identify, "node.identify", ProcessId);

/// The node's wall clock, since the Unix epoch. For voters whose own clocks disagree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadWallClock;
request!(ReadWallClock, "node.wall_clock", Duration);

/// Its machine's [`boot_id`](crate::boot_id). Release 0.6.0 does not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameMachine;
request!(NameMachine, "node.machine", Option<String>);

/// The revocations that the node honours. For voters, whose log may have forgotten them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRevoked;
request!(ListRevoked, "node.revoked", Revocations);

/// Whether the node can call the builder or chain node that asks, within this time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallBack {
    pub within: Duration,
    /// For a node that has yet to hear of the caller.
    pub at: Address,
    pub with_full_packets: bool,
}
request!(CallBack, "node.call_back", bool);

/// Only `callers` that answer and cannot call back show that the node is out of reach.
pub async fn is_callable(node: &Node, callers: &[Peer]) -> bool {
    const WITHIN: Duration = Duration::from_secs(3);
    let request = CallBack { within: WITHIN, at: Address::of(&node.spec), with_full_packets: false };
    let mut is_denied = false;
    let calls = FuturesUnordered::from_iter(callers.iter().map(|caller| caller.call(&request, 2 * WITHIN)));
    let answers = calls.inspect(|answer| is_denied |= *answer == Ok(false));
    answers.any(|answer| ready(answer == Ok(true))).await || !is_denied
}

/// Two nodes tell each other whom they know of, since one of them may be unable to find the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwapHints {
    pub own: Member,
    pub hints: Hints,
}
request!(SwapHints, "node.swap_hints", Hints);

/// Whether these would shut out the key that the node runs with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAmong(pub Revocations);
request!(IsAmong, "node.is_among", bool);

/// Sets the node's wall clock wrong by this much. The answer is false in a cluster without `fault_injection`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkewClock {
    pub seconds: i64,
}
request!(SkewClock, "node.skew_clock", bool);

pub(crate) fn add_routes(router: Router, node: &Node) -> Router {
    let (readiness, isolation) = (node.ready.clone(), node.net.isolation.clone());
    let allowed = node.cluster.fault_injection;
    let (clock, revoked) = (node.net.clock.clone(), node.net.revoked.clone());
    let (net, process, wall) = (node.net.clone(), node.process, clock.clone());
    let call_back = move |Caller { name, role }, CallBack { within, at, with_full_packets }| {
        let announced = || at.spec(&name, role.expect("the route is for two roles"));
        let peer = net.peer(&net.roster.get(&name).unwrap_or_else(announced));
        async move {
            match with_full_packets {
                true => peer.call(&FullPing(Bytes::from_static(&PADDING)), within).await.is_ok(),
                false => peer.call(&Ping, within).await.is_ok(),
            }
        }
    };
    let (roster, identity) = (node.net.roster.clone(), node.net.identity.clone());
    let swap_hints = move |Caller { name, role }, SwapHints { own, hints }| {
        roster.merge(hints);
        roster.hear(&name, Member { role: role.expect("the route is for nodes"), ..own });
        ready(roster.hints())
    };
    let draining = node.ready.clone();
    let drain = move |Drain| {
        tracing::info!("drained by the operator");
        let ready = draining.clone();
        async move { ready.stop().await }
    };
    let router = match node.spec.role {
        Role::Log => relay::add_route(router, node.net.roster.clone()),
        _ => router,
    };
    router
        .route_operator(drain)
        .route_if(|caller| caller.role.is_some(), swap_hints)
        .route_role(Role::Log, move |_, IsAmong(revocations)| {
            ready(identity.as_ref().is_some_and(|own| own.is_among(&revocations)))
        })
        .route_role(Role::Log, move |_, ListRevoked| ready(revoked.get()))
        .route_role(Role::Log, move |_, ReadWallClock| ready(wall.now()))
        .route_role(Role::Log, |_, NameMachine| ready(crate::boot_id()))
        .route_if(|_| true, |_, Ping| ready(()))
        .route_if(|_| true, |_, FullPing(padding)| ready(padding))
        .route_role(Role::Log, move |_, Identify| ready(process))
        .route_if(|caller| matches!(caller.role, Some(Role::Builder | Role::Chain)), call_back)
        .route_operator(move |SkewClock { seconds }| {
            if allowed {
                tracing::warn!(seconds, "the operator has skewed the clock");
                clock.skew(seconds);
            }
            ready(allowed)
        })
        .route_operator(move |Probe| {
            let cpu_time = crate::health::cpu_time();
            let memory_bytes = memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64);
            let readiness = readiness.clone();
            async move {
                let answer = readiness.ask().await;
                let (ready, reason) = (answer.is_ok(), answer.err().flatten());
                let notice = readiness.notice().map(String::from);
                Health { ready, reason, cpu_time, memory_bytes, pid: std::process::id(), notice }
            }
        })
        .route_operator(move |Isolate { duration }| {
            if allowed {
                tracing::warn!(?duration, "isolated by the operator");
                isolation.start(duration);
            }
            ready(allowed)
        })
}
