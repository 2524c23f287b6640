//! Which nodes a cluster has, where they listen, and what each holds.

use crate::{Chain, MAX_CHAINS, MAX_SHARD_BITS, Params, SLOT_GAS_LIMITS, Shard, UnknownRules};
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, fmt, ops::RangeInclusive};

/// The version of a cluster's config file.
pub const CONFIG_VERSION: u32 = 1;
/// Three copies of a frame outlast any minority of the most. An even number survives no more than one fewer does.
pub const VOTERS: RangeInclusive<usize> = 3..=6;
/// How many of a role a cluster needs. It takes two verifiers to settle a dispute.
pub const FEWEST: [(Role, usize); 4] =
    [(Role::Log, 3), (Role::Builder, 1), (Role::Verifier, 2), (Role::Gateway, 1)];
pub const MAX_ARCHIVES: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub version: u32,
    pub params: Params,
    /// Where final records go: `file://` or `s3://` URLs that every log node can reach, each with its archive's id.
    #[serde(rename = "archive", default, with = "one_or_many", skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// Where `flotilla import` put the chains that the genesis names: a URL that every chain node can read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
    /// Lets the operator cut nodes off and make builders misbehave. For tests only.
    #[serde(default)]
    pub fault_injection: bool,
    /// Genesis has a bridge, so a builder needs `bridge.json`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bridge: bool,
    /// Who signs exports. It follows from the publishers' key, or on an older network from the operator's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub publisher: Option<alloy_primitives::Address>,
    #[serde(default, skip_serializing_if = "crate::Quotas::is_empty")]
    pub quotas: crate::Quotas,
    pub nodes: Vec<NodeSpec>,
}

/// A config without its list of nodes, which goes out of date while a node runs.
#[derive(Clone, Debug)]
pub struct ClusterSettings {
    pub params: Params,
    pub archives: Vec<String>,
    pub fault_injection: bool,
    pub quotas: crate::Quotas,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSpec {
    pub name: String,
    pub role: Role,
    /// How other nodes reach it. A node listens on loopback if this is loopback, and otherwise everywhere.
    pub host: String,
    /// Machines of one zone may fail together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// For authenticated node-to-node traffic.
    pub port: u16,
    /// Plain HTTP: metrics, health and readiness.
    pub metrics_port: u16,
    /// A gateway's JSON-RPC port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rpc_port: Option<u16>,
    /// Whether a gateway only sends. It then follows no more than the frames' headers, and passes reads on to a full one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sends_only: bool,
    /// Whether a log node votes in a new or restored log. After that the log itself says. All log nodes store frame bodies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub voter: bool,
    /// What a chain node holds, until the log has a [`Placement`](crate::Placement).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<Shard>,
    /// How many cores the node should keep busy at most.
    pub threads: usize,
    /// How much memory its caches may take.
    pub cache_mib: u64,
    /// How much disk a chain node gives to recent blocks, and as much to the archived index. It fetches the rest when asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub blocks_mib: Option<u64>,
    /// How many slots before its newest final one a chain node can read state at. It keeps their writes in memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_slots: Option<u64>,
}

impl NodeSpec {
    /// Whether it votes in a new or restored log.
    pub fn is_founder(&self) -> bool {
        self.role == Role::Log && self.voter
    }

    /// A node of which only the address is known.
    pub fn at(name: String, role: Role, host: String, port: u16) -> Self {
        Self {
            name,
            role,
            host,
            zone: None,
            port,
            metrics_port: 0,
            sends_only: false,
            rpc_port: None,
            voter: false,
            shards: Vec::new(),
            threads: 0,
            cache_mib: 0,
            blocks_mib: None,
            state_slots: None,
        }
    }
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error("`params.{0}` must be {1}")]
    Param(&'static str, String),
    #[error(transparent)]
    Rules(#[from] UnknownRules),
    #[error("node {0:?}: {1}")]
    Node(String, &'static str),
    #[error("a cluster needs at least {1} {0} nodes")]
    TooFew(Role, usize),
    #[error("{} to {} log nodes must have `voter = true`", VOTERS.start(), VOTERS.end())]
    Voters,
    #[error("at least one gateway must not have `sends_only = true`")]
    NoFullGateway,
    #[error("no node holds {0}")]
    Unheld(Shard),
    #[error(
        "a network has at most {MAX_ARCHIVES} archives; to move or replace one, edit `archive` in config.toml"
    )]
    Archives,
}

impl Cluster {
    /// Checks what every role assumes of the config.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Params { chains, slot_ms, slot_gas_limit, max_unfinal_slots, .. } = self.params;
        let ranges = [
            ("chains", chains.into(), 1..=MAX_CHAINS.into()),
            ("slot_ms", slot_ms, 100..=60_000),
            ("slot_gas_limit", slot_gas_limit, SLOT_GAS_LIMITS),
            ("max_unfinal_slots", max_unfinal_slots, 8..=1024),
            ("first_block", self.params.first_block.0, 0..=crate::FirstBlock::MAX),
        ];
        if let Some((key, _, range)) = ranges.iter().find(|(_, value, range)| !range.contains(value)) {
            return Err(ConfigError::Param(key, format!("from {} to {}", range.start(), range.end())));
        }
        self.params.chain_ids.check().map_err(|wanted| ConfigError::Param("chain_id_base", wanted.into()))?;
        self.params.rules.check()?;
        if let Some((role, count)) =
            FEWEST.into_iter().find(|(role, count)| self.with_role(*role).count() < *count)
        {
            return Err(ConfigError::TooFew(role, count));
        }
        if !VOTERS.contains(&self.with_role(Role::Log).filter(|node| node.voter).count()) {
            return Err(ConfigError::Voters);
        }
        if self.full_gateways().next().is_none() {
            return Err(ConfigError::NoFullGateway);
        }
        if self.archives.len() > MAX_ARCHIVES {
            return Err(ConfigError::Archives);
        }
        self.validate_nodes()
    }

    fn validate_nodes(&self) -> Result<(), ConfigError> {
        let chains = self.params.all_chains();
        let shards = |chain| Shard::all(chain, self.shard_bits(chain).min(MAX_SHARD_BITS));
        let all: HashSet<Shard> = chains.iter().flat_map(shards).collect();
        let (mut names, mut ports, mut unheld) = (HashSet::new(), HashSet::new(), all.clone());
        for node in &self.nodes {
            let mut own_ports = node.rpc_port.into_iter().chain([node.port, node.metrics_port]);
            let rules = [
                (names.insert(&node.name), "`name` is used twice"),
                (own_ports.all(|port| ports.insert((&node.host, port))), "a port is used twice on its host"),
                (node.state_slots.is_none_or(|slots| slots >= 32), "`state_slots` must be at least 32"),
                (node.threads > 0, "`threads` must be above 0"),
                (
                    node.rpc_port.is_some() == (node.role == Role::Gateway),
                    "gateways, and only they, have `rpc_port`",
                ),
                (!node.sends_only || node.role == Role::Gateway, "only gateways have `sends_only`"),
                (node.shards.is_empty() || node.role == Role::Chain, "only chain nodes have `shards`"),
                (
                    node.shards.iter().all(|shard| all.contains(shard)),
                    "`shards` do not fit the chains' other shards",
                ),
            ];
            if let Some((_, broken)) = rules.into_iter().find(|(holds, _)| !holds) {
                return Err(ConfigError::Node(node.name.clone(), broken));
            }
            node.shards.iter().for_each(|shard| _ = unheld.remove(shard));
        }
        unheld.into_iter().min().map_or(Ok(()), |shard| Err(ConfigError::Unheld(shard)))
    }

    pub fn settings(&self) -> ClusterSettings {
        let Self { params, archives, fault_injection, quotas, .. } = self.clone();
        ClusterSettings { params, archives, fault_injection, quotas }
    }

    pub fn node(&self, name: &str) -> Option<&NodeSpec> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The voters that a new or restored log begins with, in the order of their ids.
    pub fn founders(&self) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(|node| node.is_founder())
    }

    /// Those that follow whole frames, and so can answer reads.
    pub fn full_gateways(&self) -> impl Iterator<Item = &NodeSpec> {
        self.with_role(Role::Gateway).filter(|node| !node.sends_only)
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

/// A list of one is written as its item.
mod one_or_many {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a URL or a list of URLs")]
    enum Written {
        One(String),
        Many(Vec<String>),
    }

    pub fn serialize<S: Serializer>(items: &[String], serializer: S) -> Result<S::Ok, S::Error> {
        match items {
            [one] => one.serialize(serializer),
            many => many.serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
        Ok(match Written::deserialize(deserializer)? {
            Written::One(one) => vec![one],
            Written::Many(many) => many,
        })
    }
}
