//! How release 0.4.0 learns of added gateways and builders, which have no roster to find each other by while it runs.
//!
//! Of any two nodes, the later one's config lists the other. So each keeps introducing itself to those that need to
//! know it, which also reaches one that has restarted with its old config.

use crate::{Address, Caller, Member, Node, Router};
use flotilla_protocol::{
    Rules,
    cluster::{NodeSpec, Role},
    request,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{
    convert::Infallible,
    future::{pending, ready},
    time::Duration,
};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_millis(500);
/// A node that has this one in its config forgets it only if it is given an older config.
const LISTED_INTERVAL: Duration = Duration::from_secs(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the caller listens. Its key gives its name and role. The answer is true if the config lists it already.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Introduce(Address);
request!(Introduce, "node.introduce", bool);

pub(crate) fn add_route(router: Router, node: &Node) -> Router {
    let roster = node.net.roster.clone();
    let may_introduce = |caller: &Caller| matches!(caller.role, Some(Role::Builder | Role::Gateway));
    router.route_if(may_introduce, move |Caller { name, role }, Introduce(address)| {
        let is_listed = roster.is_in_config(&name);
        if !is_listed && roster.entry(&name).is_none_or(|known| known.address != address) {
            roster.hear(&name, Member::of(&address.spec(&name, role.expect("the route is for two roles"))));
        }
        ready(is_listed)
    })
}

pub(crate) async fn keep_introducing(node: &Node) -> Infallible {
    let needs_it = |other: &&NodeSpec| match (node.spec.role, other.role) {
        (Role::Builder, Role::Gateway) => true,
        (Role::Builder | Role::Gateway, Role::Builder) => other.name != node.spec.name,
        (Role::Gateway, Role::Gateway) => other.sends_only && !node.spec.sends_only,
        _ => false,
    };
    let introduce = async |other| {
        let (peer, request) = (node.net.peer(other), Introduce(Address::of(&node.spec)));
        while !node.net.version.has_reached(Rules::V5) {
            let is_listed = peer.call(&request, CALL_TIMEOUT).await == Ok(true);
            sleep(if is_listed { LISTED_INTERVAL } else { INTERVAL }).await;
        }
    };
    let others = node.net.roster.everyone();
    let _: Vec<()> = join_all(others.iter().filter(needs_it).map(introduce)).await;
    pending().await
}
