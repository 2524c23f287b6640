//! The operator's connection to a running cluster.

use crate::cluster_dir::ClusterDir;
use anyhow::Result;
use flotilla_log::LogClient;
use flotilla_net::{Network, OPERATOR, control::Probe};
use flotilla_protocol::cluster::{Cluster, NodeSpec, Role};
use futures::future::join_all;
use serde::Serialize;
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Operator {
    pub cluster: Arc<Cluster>,
    pub net: Network,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Ready,
    NotReady,
    Unreachable,
}

impl Operator {
    pub fn open(dir: &ClusterDir) -> Result<Self> {
        Ok(Self { cluster: dir.cluster()?.into(), net: dir.network(OPERATOR)? })
    }

    pub fn log(&self) -> LogClient {
        LogClient::new(&self.net, self.cluster.clone())
    }

    pub async fn node_states(&self) -> Vec<(&NodeSpec, NodeState)> {
        join_all(self.cluster.nodes.iter().map(async |node| {
            let state = match self.net.peer(node).call(&Probe, PROBE_TIMEOUT).await {
                Ok(health) if health.ready => NodeState::Ready,
                Ok(_) => NodeState::NotReady,
                Err(_) => NodeState::Unreachable,
            };
            (node, state)
        }))
        .await
    }

    /// What each builder says of its bridge's curfew.
    pub async fn curfews(&self) -> BTreeMap<&str, String> {
        let asked = self.cluster.with_role(Role::Builder).map(async |node| {
            Some((&*node.name, self.net.peer(node).call(&Probe, PROBE_TIMEOUT).await.ok()?.notice?))
        });
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Why a node in this state is not ready, if it says.
    pub async fn reason(&self, node: &NodeSpec, state: NodeState) -> Option<String> {
        if state != NodeState::NotReady {
            return None;
        }
        self.net.peer(node).call(&Probe, PROBE_TIMEOUT).await.ok()?.reason
    }
}

impl NodeState {
    pub fn is_ready(self) -> bool {
        self == Self::Ready
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Ready => "ready",
            Self::NotReady => "catching up",
            Self::Unreachable => "not answering",
        })
    }
}
