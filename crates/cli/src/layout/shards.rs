//! Spreading copies of shards over chain nodes.

use anyhow::{Context, Result, anyhow, ensure};
use flotilla_protocol::{
    Chain, ChainSet, MAX_SHARD_BITS, Shard,
    cluster::{NodeSpec, Role},
};
use std::{cmp::Reverse, collections::BTreeMap};

#[derive(Clone, Debug, clap::Args)]
pub struct Sharding {
    /// Copies of each shard [default: 2 for `up`, 3 for `plan`]
    #[arg(long, value_name = "N")]
    pub copies: Option<usize>,
    /// Shards in each chain: a power of two, up to 256
    #[arg(long = "shards", value_name = "COUNT", default_value = "1", value_parser = parse_bits)]
    pub bits: u8,
    /// Give a busy chain its own number of shards, as in 7=8
    #[arg(long = "hot", value_name = "CHAIN=COUNT", value_parser = parse_hot)]
    pub hot: Vec<(Chain, u8)>,
}

pub fn parse_bits(count: &str) -> Result<u8> {
    let count: u32 = count.parse()?;
    ensure!(count.is_power_of_two() && count <= 1 << MAX_SHARD_BITS, "not a power of two up to 256");
    Ok(count.ilog2() as u8)
}

fn parse_hot(text: &str) -> Result<(Chain, u8)> {
    let (chain, count) = text.split_once('=').context("expected CHAIN=COUNT")?;
    Ok((chain.parse()?, parse_bits(count)?))
}

impl Sharding {
    /// Gives each chain node an even share of the copies, for its threads.
    /// Two copies never share a machine, unless the whole cluster is on one, nor a zone while another has fewer.
    pub(super) fn place(&self, chains: u8, copies: usize, nodes: &mut [NodeSpec]) -> Result<()> {
        ensure!(copies > 0, "--copies must be at least 1");
        for (chain, _) in &self.hot {
            ensure!(chain.number() <= chains, "--hot names chain {chain}, but there are only {chains}");
        }
        let is_hot = |shard: &Shard| self.hot.iter().any(|(hot, _)| *hot == shard.chain);
        let (hot, ordinary): (Vec<_>, Vec<_>) = self.shards(chains).partition(is_hot);

        // Dealing shards one at a time shows each node's even share, whatever the zones' sizes.
        let mut singly = nodes.to_vec();
        for shard in ordinary.chunks(1).chain(hot.chunks(1)) {
            deal(shard, copies, &mut singly, nodes)?;
        }
        // A node reads a chain's whole genesis and its whole part of each record, however few of its shards it
        // holds, so an ordinary chain stays on few nodes. A hot one is spread.
        for group in ordinary.chunks(1 << self.bits).chain(hot.chunks(1)) {
            deal(group, copies, nodes, &singly)?;
        }
        match nodes.iter().find(|node| node.role == Role::Chain && node.shards.is_empty()) {
            Some(idle) => Err(anyhow!("{} on {} would hold nothing: raise --shards", idle.name, idle.host)),
            None => Ok(()),
        }
    }

    pub fn shards(&self, chains: u8) -> impl Iterator<Item = Shard> {
        ChainSet::first(chains).iter().flat_map(|chain| {
            let hot = self.hot.iter().rfind(|(hot, _)| *hot == chain);
            Shard::all(chain, hot.map_or(self.bits, |(_, bits)| *bits))
        })
    }
}

/// Keeps the group together, unless a holder would then have more than in `even`. A single shard always goes.
fn deal(group: &[Shard], copies: usize, nodes: &mut [NodeSpec], even: &[NodeSpec]) -> Result<()> {
    let holders = least_loaded(group[0].chain, copies, nodes)?;
    let has_room = |&at: &usize| nodes[at].shards.len() + group.len() <= even[at].shards.len();
    if group.len() > 1 && !holders.iter().all(has_room) {
        return group.chunks(group.len() / 2).try_for_each(|half| deal(half, copies, nodes, even));
    }
    holders.into_iter().for_each(|at| nodes[at].shards.extend(group));
    Ok(())
}

/// The places of the chain nodes that take the next copies, preferring those with less of the same chain.
fn least_loaded(chain: Chain, copies: usize, nodes: &[NodeSpec]) -> Result<Vec<usize>> {
    let one_machine = nodes.iter().all(|node| node.host == nodes[0].host);
    let mut chosen = Vec::<usize>::new();
    for _ in 0..copies {
        let is_apart = |at: usize| {
            chosen.iter().all(|&other| other != at && (one_machine || nodes[other].host != nodes[at].host))
        };
        let burden = |node: &NodeSpec| {
            let in_zone = chosen.iter().filter(|&&other| nodes[other].zone == node.zone).count();
            (in_zone, node.shards.len() * 1000 / node.threads)
        };
        let mut best =
            Vec::from_iter((0..nodes.len()).filter(|&at| nodes[at].role == Role::Chain && is_apart(at)));
        let least = best.iter().map(|&at| burden(&nodes[at])).min();
        best.retain(|&at| Some(burden(&nodes[at])) == least);
        // A zone that was left to the last would have no other to share its copies with.
        let mut in_zones = BTreeMap::<_, usize>::new();
        best.iter().for_each(|&at| *in_zones.entry(&nodes[at].zone).or_default() += 1);
        let holder = best.into_iter().min_by_key(|&at| {
            let of_chain = nodes[at].shards.iter().filter(|held| held.chain == chain).count();
            (of_chain, Reverse(in_zones[&nodes[at].zone]))
        });
        chosen.push(holder.with_context(|| format!("{0} copies need {0} separate chain machines", copies))?);
    }
    Ok(chosen)
}
