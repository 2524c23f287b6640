//! How gateways and builders learn of the nodes that were added after their config was written.
//!
//! Of any two nodes, the later one's config lists the other. So each keeps introducing itself to those that need to
//! know it, which also reaches one that has restarted with its old config.

use crate::{Caller, Node, Router};
use flotilla_protocol::{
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
use tokio::{sync::watch, time::sleep};

const INTERVAL: Duration = Duration::from_millis(500);
/// A node that has this one in its config forgets it only if it is given an older config.
const LISTED_INTERVAL: Duration = Duration::from_secs(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the caller listens. Its key gives its name and role. The answer is true if the config lists it already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduce {
    host: String,
    port: u16,
}
request!(Introduce, "node.introduce", bool);

impl Introduce {
    pub fn of(spec: &NodeSpec) -> Self {
        Self { host: spec.host.clone(), port: spec.port }
    }

    /// Only the name, role, host and port are the caller's.
    pub(crate) fn into_spec(self, name: &str, role: Role, own: &NodeSpec) -> NodeSpec {
        NodeSpec {
            name: name.into(),
            role,
            host: self.host,
            port: self.port,
            sends_only: false,
            ..own.clone()
        }
    }
}

/// A gateway's or a builder's list of nodes: those in its config, and then those that have introduced themselves. Clones share it.
#[derive(Clone)]
pub struct Directory(watch::Sender<Vec<NodeSpec>>);

impl Directory {
    pub fn new(node: &Node) -> Self {
        Self(watch::Sender::new(node.cluster.nodes.clone()))
    }

    pub fn add_routes(&self, router: Router, node: &Node) -> Router {
        let (nodes, own, config) = (self.0.clone(), node.spec.clone(), node.cluster.clone());
        let may_introduce = |caller: &Caller| matches!(caller.role, Some(Role::Builder | Role::Gateway));
        router.route_if(may_introduce, move |Caller { name, role }, address: Introduce| {
            // The config decides for the nodes that it lists, since a machine may have its own way to reach them.
            if let (None, Some(role)) = (config.node(&name), role) {
                let spec = address.into_spec(&name, role, &own);
                nodes.send_if_modified(|nodes| {
                    let is_news = !nodes.contains(&spec);
                    if is_news {
                        tracing::info!(
                            node = spec.name,
                            spec.host,
                            spec.port,
                            "an added node introduced itself"
                        );
                        nodes.retain(|known| known.name != spec.name);
                        nodes.push(spec);
                    }
                    is_news
                });
            }
            ready(config.node(&name).is_some())
        })
    }

    /// Waits until the node is known. Of one that introduced itself, only the name, role, host and port are.
    pub async fn find(&self, name: &str) -> NodeSpec {
        let mut nodes = self.0.subscribe();
        loop {
            if let Some(found) = nodes.borrow_and_update().iter().find(|node| node.name == name) {
                return found.clone();
            }
            _ = nodes.changed().await;
        }
    }

    pub fn with_role(&self, role: Role) -> Vec<NodeSpec> {
        self.0.borrow().iter().filter(|node| node.role == role).cloned().collect()
    }

    /// Only a gateway can tell, since those that only send do not introduce themselves to it.
    pub fn full_gateways(&self) -> Vec<NodeSpec> {
        self.with_role(Role::Gateway).into_iter().filter(|node| !node.sends_only).collect()
    }
}

pub(crate) async fn keep_introducing(node: &Node) -> Infallible {
    let needs_it = |other: &&NodeSpec| match (node.spec.role, other.role) {
        (Role::Builder, Role::Gateway) => true,
        (Role::Builder | Role::Gateway, Role::Builder) => other.name != node.spec.name,
        (Role::Gateway, Role::Gateway) => other.sends_only && !node.spec.sends_only,
        _ => false,
    };
    let introduce = async |other| {
        let (peer, request) = (node.net.peer(other), Introduce::of(&node.spec));
        loop {
            let is_listed = peer.call(&request, CALL_TIMEOUT).await == Ok(true);
            sleep(if is_listed { LISTED_INTERVAL } else { INTERVAL }).await;
        }
    };
    let _: Vec<()> = join_all(node.cluster.nodes.iter().filter(needs_it).map(introduce)).await;
    pending().await
}
