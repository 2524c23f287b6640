//! Which nodes a cluster has, where they listen, and what each holds.

use crate::{Chain, Params, Shard};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The version of a cluster's config file.
pub const CONFIG_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub version: u32,
    pub params: Params,
    /// Where final records go: a `file://` or `s3://` URL that every log node can reach.
    pub archive: Option<String>,
    /// Lets the operator cut nodes off and make builders misbehave. For tests only.
    #[serde(default)]
    pub fault_injection: bool,
    pub nodes: Vec<NodeSpec>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    /// How other nodes reach it. A node listens on loopback if this is loopback, and otherwise everywhere.
    pub host: String,
    /// For authenticated node-to-node traffic.
    pub port: u16,
    /// Plain HTTP: metrics, health and readiness.
    pub metrics_port: u16,
    /// A gateway's JSON-RPC port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rpc_port: Option<u16>,
    /// Whether a log node votes in Raft. All log nodes store frame bodies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub voter: bool,
    /// What a chain node holds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<Shard>,
    /// How many cores the node should keep busy at most.
    pub threads: usize,
    /// How much memory its caches may take.
    pub cache_mib: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Chain,
    Builder,
    Verifier,
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Log => "log",
            Self::Chain => "chain",
            Self::Builder => "builder",
            Self::Verifier => "verifier",
            Self::Gateway => "gateway",
        })
    }
}

impl Cluster {
    pub fn node(&self, name: &str) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The chain has `2^bits` shards.
    pub fn shard_bits(&self, chain: Chain) -> u8 {
        let mut shards = self.nodes.iter().flat_map(|node| &node.shards);
        shards.find(|shard| shard.chain == chain).map_or(0, |shard| shard.bits)
    }

    /// The nodes that hold a copy of `shard`.
    pub fn holders(&self, shard: Shard) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.shards.contains(&shard))
    }

    /// Each gateway's base URL.
    pub fn gateway_urls(&self) -> Vec<String> {
        let url = |node: &NodeSpec| Some(format!("http://{}:{}", node.host, node.rpc_port?));
        self.with_role(Role::Gateway).filter_map(url).collect()
    }
}
