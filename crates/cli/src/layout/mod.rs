//! Deciding which nodes a cluster has and where they run.

mod machines;
mod moves;
mod places;
mod shards;
mod zones;

pub use machines::{Machine, choose_roles, read_machines};
pub use moves::Moves;
pub use places::check_places;
pub use shards::{Sharding, parse_bits};
pub use zones::weak_zones;

use anyhow::{Context, Result, bail, ensure};
use flotilla_protocol::cluster::{NodeSpec, Role};
use std::collections::HashSet;

/// A machine's ports lie in `port..port + PORT_RANGE`: first JSON-RPC, then node-to-node, then metrics.
pub const PORT_RANGE: u16 = 1000;
const FIRST_NODE_PORT: u16 = 100;
const FIRST_METRICS_PORT: u16 = 550;
const MAX_NODES_PER_MACHINE: u16 = FIRST_METRICS_PORT - FIRST_NODE_PORT;

/// The share of a node's memory that goes to its caches. The rest is for work in flight and the OS.
const CACHE_SHARE: u64 = 4;
/// A gateway's caches fill with the whole network's traffic, read or not, and every send looks in each held slot.
const GATEWAY_CACHE_MIB: u64 = 768;
/// So does a builder's. This holds 60 million keys, and each one that it lacks costs a cold read.
const BUILDER_CACHE_MIB: u64 = 8192;

/// Two keep reads served while one is down. Each further one would follow every frame too, to no gain for sends.
pub const FULL_GATEWAYS: u8 = 2;

/// One node for each role that each machine lists, with the shards spread over the chain nodes.
pub fn lay_out(
    machines: &[Machine],
    chains: u8,
    sharding: &Sharding,
    copies: usize,
    port: u16,
) -> Result<Vec<NodeSpec>> {
    let mut nodes = Vec::new();
    for machine in machines {
        add_nodes(&mut nodes, machine, |_| false);
    }
    complete(nodes, chains, sharding, copies, port)
}

/// Gives new nodes their votes, shards and ports.
pub fn complete(
    mut nodes: Vec<NodeSpec>,
    chains: u8,
    sharding: &Sharding,
    copies: usize,
    port: u16,
) -> Result<Vec<NodeSpec>> {
    choose_voters(&mut nodes);
    sharding.place(chains, copies, &mut nodes)?;
    assign_ports(&mut nodes, 0, port)?;
    Ok(nodes)
}

/// The first log node of each of five machines, or else of three, spread over the zones. With fewer machines, the first log nodes.
fn choose_voters(nodes: &mut [NodeSpec]) {
    let mut hosts = HashSet::new();
    let logs = nodes.iter_mut().filter(|node| node.role == Role::Log);
    let (apart, rest): (Vec<_>, Vec<_>) = logs.partition(|node| hosts.insert(node.host.clone()));
    let mut candidates = if apart.len() >= 3 { apart } else { apart.into_iter().chain(rest).collect() };
    let choose = |count| {
        zones::spread(Vec::from_iter(0..candidates.len()), count, Vec::new(), |&at| {
            candidates[at].zone.clone()
        })
    };
    let survives = |voters: &[usize]| {
        let beside = |one: &usize| {
            voters.iter().filter(|other| candidates[**other].zone == candidates[*one].zone).count()
        };
        voters.iter().map(beside).max() <= Some(voters.len() / 2)
    };
    // Three in three zones are safer than five with three in one.
    let (three, five) = (choose(3), choose(5));
    let voters = if five.len() == 5 && (survives(&five) || !survives(&three)) { five } else { three };
    voters.into_iter().for_each(|at| candidates[at].voter = true);
}

pub fn check_voters_apart(nodes: &[NodeSpec]) -> Result<()> {
    let mut hosts = HashSet::new();
    let Some(node) = nodes.iter().find(|node| node.voter && !hosts.insert(&node.host)) else { return Ok(()) };
    bail!(
        "two of the log's voters would be on {}, and would fail together: give the role \"log\" to three machines",
        node.host
    )
}

/// Appends a machine's nodes, under names that no node has and none `was_used`. Ports are left at zero.
pub fn add_nodes(nodes: &mut Vec<NodeSpec>, machine: &Machine, was_used: impl Fn(&str) -> bool) {
    let sharers = machine.roles.len();
    for &role in &machine.roles {
        let peers = machine.roles.iter().filter(|other| **other == role).count();
        let mut names = (nodes.iter().filter(|node| node.role == role).count()..)
            .map(|number| format!("{role}-{number}"));
        let is_new = |name: &String| !was_used(name) && nodes.iter().all(|node| node.name != *name);
        let name = names.find(is_new).expect("the numbers do not end");
        // Roles on one machine peak at different times, so each may use more than an equal share of it.
        let cores = match role {
            Role::Builder => machine.cores,
            // These work in a burst at each seal. Fewer threads spread it out, so that receipts don't feel it.
            Role::Chain | Role::Verifier if machine.roles.contains(&Role::Builder) => {
                machine.cores * 3 / 8 / peers
            }
            _ => machine.cores / peers,
        };
        let most_cache = match role {
            Role::Gateway => GATEWAY_CACHE_MIB,
            Role::Builder => BUILDER_CACHE_MIB,
            _ => u64::MAX,
        };
        nodes.push(NodeSpec {
            name,
            role,
            host: machine.host.clone(),
            zone: machine.zone.clone(),
            port: 0,
            metrics_port: 0,
            sends_only: false,
            rpc_port: None,
            voter: false,
            shards: Vec::new(),
            threads: cores.clamp(1, 8),
            cache_mib: (machine.memory_gib * 1024 / CACHE_SHARE / sharers as u64).clamp(64, most_cache),
            blocks_mib: None,
            state_slots: nodes.iter().find(|node| node.role == role).and_then(|node| node.state_slots),
        });
    }
}

/// Has the gateways among `nodes[first..]` only send, once the cluster has `full` that do not.
pub fn choose_sending_gateways(nodes: &mut [NodeSpec], first: usize, full: usize) {
    let is_full = |node: &NodeSpec| node.role == Role::Gateway && !node.sends_only;
    let zones =
        Vec::from_iter(nodes[..first].iter().filter(|node| is_full(node)).map(|node| node.zone.clone()));
    let mut new = Vec::from_iter(nodes[first..].iter_mut().filter(|node| node.role == Role::Gateway));
    new.iter_mut().for_each(|node| node.sends_only = true);
    for node in zones::spread(new, full.saturating_sub(zones.len()), zones, |node| node.zone.clone()) {
        node.sends_only = false;
    }
}

/// Gives each of `nodes[first..]` the lowest ports from `port` on that no earlier node has on its machine.
pub fn assign_ports(nodes: &mut [NodeSpec], first: usize, port: u16) -> Result<()> {
    ensure!(port > 0 && port.checked_add(PORT_RANGE - 1).is_some(), "--port must be from 1 to 64536");
    for at in first..nodes.len() {
        let (earlier, [node, ..]) = nodes.split_at_mut(at) else { unreachable!("`at` is in range") };
        let neighbours = earlier.iter().filter(|other| other.host == node.host);
        let taken: HashSet<_> = neighbours
            .flat_map(|other| other.rpc_port.into_iter().chain([other.port, other.metrics_port]))
            .collect();
        let free = |start, count| {
            (port + start..port + start + count).find(|port| !taken.contains(port)).with_context(|| {
                format!(
                    "{} would run more than {MAX_NODES_PER_MACHINE} nodes or {FIRST_NODE_PORT} gateways",
                    node.host
                )
            })
        };
        (node.port, node.metrics_port, node.rpc_port) = (
            free(FIRST_NODE_PORT, MAX_NODES_PER_MACHINE)?,
            free(FIRST_METRICS_PORT, MAX_NODES_PER_MACHINE)?,
            (node.role == Role::Gateway).then(|| free(0, FIRST_NODE_PORT)).transpose()?,
        );
    }
    Ok(())
}

/// The `port` that these nodes were numbered from. Those that had the first ports may have been removed.
pub fn first_port(nodes: &[NodeSpec]) -> Option<u16> {
    let highest = nodes.iter().map(|node| node.port).min()?.checked_sub(FIRST_NODE_PORT)?;
    // The operator may have given a gateway any other port.
    let fits = |first: &u16| nodes.iter().all(|node| node.port.saturating_sub(*first) < FIRST_METRICS_PORT);
    nodes.iter().filter_map(|node| node.rpc_port).filter(fits).chain([highest]).min()
}

#[cfg(test)]
mod tests;
