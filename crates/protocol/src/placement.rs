//! Which chain nodes hold which shards. The config gives the first placement, and the log every later one.
//!
//! A change takes two entries. The first sets some nodes' `target`, and they copy what they lack. Once they have it,
//! the second makes that their `shards`: readers turn to them, and the former holders let go.

use crate::{
    Chain, ChainSet, MAX_SHARD_BITS, Shard, Slot,
    cluster::{Cluster, NodeSpec, Role},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Counts changes. The config's is 0.
    pub version: u64,
    pub holders: Vec<Holder>,
    /// Oldest first.
    pub splits: Vec<Split>,
}

/// A chain node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub name: String,
    pub host: String,
    pub port: u16,
    /// What readers ask it for.
    pub shards: Vec<Shard>,
    /// What it will hold once the change under way is over. With none, it is `shards`.
    pub target: Vec<Shard>,
}

/// A chain had `2^bits` shards up to a slot, on any branch. So all verifiers of a record use the same witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub chain: Chain,
    pub bits: u8,
    /// The log sets this to its newest sealed slot.
    pub through: Slot,
}

impl Holder {
    /// With the shards that the config gives it.
    pub fn of(spec: &NodeSpec) -> Self {
        let NodeSpec { name, host, port, mut shards, .. } = spec.clone();
        shards.sort();
        shards.dedup();
        Self { name, host, port, target: shards.clone(), shards }
    }

    /// Enough to call it.
    pub fn spec(&self) -> NodeSpec {
        NodeSpec {
            name: self.name.clone(),
            role: Role::Chain,
            host: self.host.clone(),
            zone: None,
            port: self.port,
            metrics_port: 0,
            rpc_port: None,
            sends_only: false,
            voter: false,
            shards: self.shards.clone(),
            threads: 1,
            cache_mib: 0,
            blocks_mib: None,
            state_slots: None,
        }
    }

    /// Whether readers ask it for all of `shard`'s keys.
    pub fn serves(&self, shard: Shard) -> bool {
        shard.is_covered_by(&self.shards)
    }
}

impl Placement {
    pub fn of(cluster: &Cluster) -> Self {
        Self { version: 0, holders: cluster.with_role(Role::Chain).map(Holder::of).collect(), splits: vec![] }
    }

    /// Gives the config's chain nodes their shards, and adds the nodes that it lacks.
    pub fn impose_on(&self, cluster: &mut Cluster) {
        for node in cluster.nodes.iter_mut().filter(|node| node.role == Role::Chain) {
            node.shards = self.holder(&node.name).map(|holder| holder.shards.clone()).unwrap_or_default();
        }
        let unlisted = self.holders.iter().filter(|holder| cluster.node(&holder.name).is_none());
        cluster.nodes.extend(Vec::from_iter(unlisted.map(Holder::spec)));
    }

    pub fn holder(&self, name: &str) -> Option<&Holder> {
        self.holders.iter().find(|holder| holder.name == name)
    }

    /// Whether no change is under way.
    pub fn is_settled(&self) -> bool {
        self.holders.iter().all(|holder| holder.shards == holder.target)
    }

    /// The placement that ends the change under way.
    pub fn arrived(mut self) -> Self {
        let targets: BTreeMap<_, _> = self
            .holders
            .iter()
            .flat_map(|holder| &holder.target)
            .map(|shard| (shard.chain, shard.bits))
            .collect();
        for (chain, bits) in targets {
            let split = Split { chain, bits: self.bits(chain), through: 0 };
            self.splits.extend(Some(split).filter(|split| split.bits < bits));
        }
        self.holders.iter_mut().for_each(|holder| holder.shards = holder.target.clone());
        self.holders.retain(|holder| !holder.shards.is_empty());
        self
    }

    /// The chain has `2^bits` shards.
    pub fn bits(&self, chain: Chain) -> u8 {
        let mut shards = self.holders.iter().flat_map(|holder| &holder.shards);
        shards.find(|shard| shard.chain == chain).map_or(0, |shard| shard.bits)
    }

    /// The chain has `2^bits` witnesses in `slot`.
    pub fn bits_at(&self, chain: Chain, slot: Slot) -> u8 {
        let split = self.splits.iter().find(|split| split.chain == chain && slot <= split.through);
        split.map_or_else(|| self.bits(chain), |split| split.bits)
    }

    /// The shards that a node must have if its next slot is `next`, in order. While a shard is being split, it has the
    /// whole as well as the parts.
    pub fn duties(&self, name: &str, next: Slot) -> Vec<Shard> {
        let Some(holder) = self.holder(name) else { return Vec::new() };
        let mut duties = [&holder.shards[..], &holder.target].concat();
        for split in self.splits.iter().filter(|split| next <= split.through) {
            let wholes = Shard::all(split.chain, split.bits);
            duties.extend(wholes.filter(|whole| holder.serves(*whole)));
        }
        duties.sort();
        duties.dedup();
        duties
    }

    /// Fails unless every key of every chain has a holder, now and once the change is over.
    pub fn validate(&self, chains: ChainSet) -> Result<(), String> {
        let mut names = HashSet::new();
        if let Some(twice) = self.holders.iter().find(|holder| !names.insert(&holder.name)) {
            return Err(format!("{} is listed twice", twice.name));
        }
        if self.splits.iter().any(|split| split.bits >= MAX_SHARD_BITS) {
            return Err("a split is of too many shards".into());
        }
        let sides: [fn(&Holder) -> &Vec<Shard>; 2] = [|holder| &holder.shards, |holder| &holder.target];
        for side in sides {
            let held: HashSet<Shard> = self.holders.iter().flat_map(side).copied().collect();
            let bits = |chain| held.iter().filter(|shard| shard.chain == chain).map(|shard| shard.bits).max();
            let divide = |chain| Shard::all(chain, bits(chain).unwrap_or(0).min(MAX_SHARD_BITS));
            let all = Vec::from_iter(chains.iter().flat_map(divide));
            if let Some(unheld) = all.iter().find(|shard| !held.contains(shard)) {
                return Err(format!("no node would hold {unheld}"));
            }
            if held.len() != all.len() {
                return Err("some shards do not fit their chain's others".into());
            }
        }
        Ok(())
    }
}
