//! Spreading copies of shards over chain nodes.

use anyhow::{Context, Result, anyhow, ensure};
use flotilla_protocol::{
    Chain, ChainSet, MAX_SHARD_BITS, Shard,
    cluster::{NodeSpec, Role},
};
use std::collections::HashSet;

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
    /// Gives each copy of each group of shards to the least loaded chain node, preferring one with less of the same chain.
    /// Two copies never share a machine, unless the whole cluster is on one, nor a zone while another has fewer.
    pub(super) fn place(&self, chains: u8, copies: usize, nodes: &mut [NodeSpec]) -> Result<()> {
        ensure!(copies > 0, "--copies must be at least 1");
        for (chain, _) in &self.hot {
            ensure!(chain.number() <= chains, "--hot names chain {chain}, but there are only {chains}");
        }
        let one_machine = nodes.iter().all(|node| node.host == nodes[0].host);
        let failure_domain = |node: &NodeSpec| if one_machine { &node.name } else { &node.host }.clone();

        let holders = nodes.iter().filter(|node| node.role == Role::Chain).count();
        let per_node = self.shards(chains).count() * copies / holders.max(1);
        for group in self.groups(chains, per_node.max(1)) {
            let (mut taken, mut zones) = (HashSet::new(), Vec::new());
            for _ in 0..copies {
                let holder = nodes
                    .iter_mut()
                    .filter(|node| node.role == Role::Chain && !taken.contains(&failure_domain(node)))
                    .min_by_key(|node| {
                        let of_chain = node.shards.iter().filter(|held| held.chain == group[0].chain).count();
                        let in_zone = zones.iter().filter(|zone| **zone == node.zone).count();
                        (in_zone, node.shards.len() * 1000 / node.threads, of_chain)
                    })
                    .with_context(|| format!("{0} copies need {0} separate chain machines", copies))?;
                holder.shards.extend(&group);
                zones.push(holder.zone.clone());
                taken.insert(failure_domain(holder));
            }
        }
        match nodes.iter().find(|node| node.role == Role::Chain && node.shards.is_empty()) {
            Some(idle) => Err(anyhow!("{} on {} would hold nothing: raise --shards", idle.name, idle.host)),
            None => Ok(()),
        }
    }

    /// The shards that stay together. A node reads a chain's whole genesis and its whole part of each record,
    /// however few of its shards it holds, so an ordinary chain stays on few nodes. A hot one is spread.
    fn groups(&self, chains: u8, per_node: usize) -> Vec<Vec<Shard>> {
        let is_hot = |shard: &Shard| self.hot.iter().any(|(hot, _)| *hot == shard.chain);
        let (hot, ordinary): (Vec<_>, Vec<_>) = self.shards(chains).partition(is_hot);
        let together = ordinary.chunks(1 << per_node.ilog2().min(self.bits.into()));
        together.chain(hot.chunks(1)).map(Vec::from).collect()
    }

    pub fn shards(&self, chains: u8) -> impl Iterator<Item = Shard> {
        ChainSet::first(chains).iter().flat_map(|chain| {
            let hot = self.hot.iter().rfind(|(hot, _)| *hot == chain);
            Shard::all(chain, hot.map_or(self.bits, |(_, bits)| *bits))
        })
    }
}
