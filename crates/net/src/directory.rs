//! How gateways learn of the builders and full gateways that were added after their config was written.
//!
//! Of any two nodes, the later one's config lists the other. So each of those keeps introducing itself to the gateways
//! that it knows, which also reaches one that has restarted with its old config.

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
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the caller listens. Its key gives its name and role.
#[derive(Serialize, Deserialize)]
struct Introduce {
    host: String,
    port: u16,
}
request!(Introduce, "gateway.introduce", ());

/// A gateway's list of nodes: those in its config, and then those that have introduced themselves. Clones share it.
#[derive(Clone)]
pub struct Directory(watch::Sender<Vec<NodeSpec>>);

impl Directory {
    pub fn new(node: &Node) -> Self {
        Self(watch::Sender::new(node.cluster.nodes.clone()))
    }

    pub fn add_routes(&self, router: Router, node: &Node) -> Router {
        let (nodes, own, config) = (self.0.clone(), node.spec.clone(), node.cluster.clone());
        let may_introduce = |caller: &Caller| matches!(caller.role, Some(Role::Builder | Role::Gateway));
        router.route_if(may_introduce, move |Caller { name, role }, Introduce { host, port }| {
            // The config decides for the nodes that it lists, since a machine may have its own way to reach them.
            if let (None, Some(role)) = (config.node(&name), role) {
                let spec =
                    NodeSpec { name: name.to_string(), role, host, port, sends_only: false, ..own.clone() };
                nodes.send_if_modified(|nodes| {
                    let is_news = !nodes.contains(&spec);
                    if is_news {
                        tracing::info!(node = spec.name, spec.host, port, "an added node introduced itself");
                        nodes.retain(|known| known.name != spec.name);
                        nodes.push(spec);
                    }
                    is_news
                });
            }
            ready(())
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

    pub fn full_gateways(&self) -> Vec<NodeSpec> {
        self.0
            .borrow()
            .iter()
            .filter(|node| node.role == Role::Gateway && !node.sends_only)
            .cloned()
            .collect()
    }
}

pub(crate) async fn keep_introducing(node: &Node) -> Infallible {
    let needs_it = |gateway: &&NodeSpec| match node.spec.role {
        Role::Builder => true,
        Role::Gateway => gateway.sends_only && !node.spec.sends_only,
        _ => false,
    };
    let introduce = async |gateway| {
        let (peer, NodeSpec { host, port, .. }) = (node.net.peer(gateway), node.spec.clone());
        let request = Introduce { host, port };
        loop {
            _ = peer.call(&request, CALL_TIMEOUT).await;
            sleep(INTERVAL).await;
        }
    };
    let _: Vec<()> = join_all(node.cluster.with_role(Role::Gateway).filter(needs_it).map(introduce)).await;
    pending().await
}
