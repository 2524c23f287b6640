//! Changing the placement of a cluster that runs. These set the holders' targets, and move nothing themselves.

use anyhow::{Context, Result, bail, ensure};
use flotilla_protocol::{
    Chain, Holder, Placement, Shard,
    cluster::{Cluster, Role},
};
use std::cmp::Reverse;

pub struct Moves<'a> {
    pub cluster: &'a Cluster,
    pub placement: Placement,
}

impl Moves<'_> {
    /// Gives the `new` nodes their share, and evens out the others' too.
    pub fn balance(&mut self, new: &[String]) -> Result<()> {
        self.placement.holders.retain(|holder| !holder.target.is_empty());
        new.iter().try_for_each(|name| self.place_of(name).map(drop))?;
        while let Some((shard, from, to)) = self.evening_move() {
            self.shift(shard, from, to)?;
        }
        match self.placement.holders.iter().find(|holder| holder.target.is_empty()) {
            Some(idle) => bail!("{} would hold nothing: split a chain first", idle.name),
            None => Ok(()),
        }
    }

    /// From the most loaded node that can give to the least loaded that can take.
    fn evening_move(&self) -> Option<(Shard, usize, usize)> {
        let holders = &self.placement.holders;
        let mut order = Vec::from_iter(0..holders.len());
        order.sort_by_cached_key(|&place| self.load(place, 0));
        let pairs = order.iter().flat_map(|&to| order.iter().rev().map(move |&from| (from, to)));
        let can_spare = |from: usize| holders[from].target.len() > 1;
        pairs.filter(|&(from, to)| can_spare(from) && self.load(to, 1) < self.load(from, 0)).find_map(
            |(from, to)| {
                let mut shards = holders[from].target.clone();
                shards.sort_by_cached_key(|shard| Reverse(self.of_chain(to, shard.chain)));
                shards
                    .into_iter()
                    .find(|&shard| self.may_take(shard, from, to) && !self.crowds(shard, from, to))
                    .map(|shard| (shard, from, to))
            },
        )
    }

    /// Spreads these nodes' shards over the other nodes that have some.
    pub fn drain(&mut self, names: &[String]) -> Result<()> {
        let drained = names.iter().map(|name| self.place_of(name)).collect::<Result<Vec<_>>>()?;
        let mut heirs = Vec::from_iter(0..self.placement.holders.len());
        heirs.retain(|place| !drained.contains(place) && !self.placement.holders[*place].target.is_empty());
        for &from in &drained {
            for shard in self.placement.holders[from].target.clone() {
                heirs.sort_by_cached_key(|&to| {
                    (self.crowds(shard, from, to), self.load(to, 1), Reverse(self.of_chain(to, shard.chain)))
                });
                let to = heirs.iter().find(|&&to| self.may_take(shard, from, to));
                let to = to.with_context(|| {
                    format!("every other machine has {shard} already: add a chain node, and replace this one with it")
                })?;
                self.shift(shard, from, *to)?;
            }
        }
        Ok(())
    }

    /// Gives `to` those of `from`'s shards that `is_meant` picks.
    pub fn hand_over(&mut self, from: &str, to: &str, is_meant: impl Fn(&Shard) -> bool) -> Result<()> {
        let (giver, taker) = (self.place_of(from)?, self.place_of(to)?);
        let shards = Vec::from_iter(self.placement.holders[giver].target.iter().copied().filter(is_meant));
        ensure!(!shards.is_empty(), "{from} holds no such shard");
        shards.into_iter().try_for_each(|shard| self.shift(shard, giver, taker))
    }

    /// Each holder of the chain cuts what it has.
    pub fn split(&mut self, chain: Chain, bits: u8) -> Result<()> {
        ensure!(self.cluster.params.all_chains().contains(chain), "this network has no chain {chain}");
        let now = self.placement.bits(chain);
        ensure!(bits > now, "chain {chain} has {} shards already, and they cannot be joined", 1 << now);
        for holder in &mut self.placement.holders {
            let parts = |shard: &Shard| shard.parts(if shard.chain == chain { bits } else { shard.bits });
            holder.target = holder.target.iter().flat_map(parts).collect();
        }
        Ok(())
    }

    /// Adds the node to the placement if need be.
    fn place_of(&mut self, name: &str) -> Result<usize> {
        let spec = self.cluster.node(name).filter(|node| node.role == Role::Chain);
        let spec = spec.with_context(|| format!("the config has no chain node named {name:?}"))?;
        let holders = &mut self.placement.holders;
        Ok(holders.iter().position(|holder| holder.name == name).unwrap_or_else(|| {
            holders.push(Holder { shards: Vec::new(), target: Vec::new(), ..Holder::of(spec) });
            holders.len() - 1
        }))
    }

    /// Shards for each thread, once it has `more`.
    fn load(&self, place: usize, more: usize) -> usize {
        let holder = &self.placement.holders[place];
        (holder.target.len() + more) * 1000 / self.cluster.node(&holder.name).map_or(1, |node| node.threads)
    }

    /// Each chain that a node has shards of costs it messages in every slot, so they had better stay together.
    fn of_chain(&self, place: usize, chain: Chain) -> usize {
        self.placement.holders[place].target.iter().filter(|shard| shard.chain == chain).count()
    }

    /// Two copies never share a machine, unless the whole cluster is on one.
    fn may_take(&self, shard: Shard, from: usize, to: usize) -> bool {
        let (nodes, holders) = (&self.cluster.nodes, &self.placement.holders);
        let one_machine = nodes.iter().all(|node| node.host == nodes[0].host);
        let is_near = |place: usize| {
            place == to || !one_machine && place != from && holders[place].host == holders[to].host
        };
        !(0..holders.len()).any(|place| is_near(place) && holders[place].target.contains(&shard))
    }

    /// Whether the move would leave the shard in fewer zones.
    fn crowds(&self, shard: Shard, from: usize, to: usize) -> bool {
        let holders = &self.placement.holders;
        let zone =
            |place: usize| self.cluster.node(&holders[place].name).and_then(|node| node.zone.as_deref());
        let others =
            (0..holders.len()).filter(|&place| place != from && holders[place].target.contains(&shard));
        let zones = Vec::from_iter(others.map(zone));
        zones.contains(&zone(to)) && !zones.contains(&zone(from))
    }

    fn shift(&mut self, shard: Shard, from: usize, to: usize) -> Result<()> {
        let taker = &self.placement.holders[to].name;
        ensure!(self.may_take(shard, from, to), "{taker} or its machine has {shard} already");
        self.placement.holders[from].target.retain(|held| *held != shard);
        let target = &mut self.placement.holders[to].target;
        target.insert(target.partition_point(|held| *held < shard), shard);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{self, Machine, Sharding};
    use flotilla_protocol::{Params, Split};
    use std::collections::HashSet;

    /// 16 chains in two copies on three machines with two chain nodes each, and two more machines that hold nothing.
    fn cluster() -> Cluster {
        let machine = |n| Machine {
            host: format!("m{n}"),
            zone: None,
            cores: 2,
            memory_gib: 4,
            roles: vec![Role::Chain; 2],
        };
        let sharding = Sharding { copies: None, bits: 0, hot: Vec::new() };
        let mut nodes = layout::lay_out(&[0, 1, 2].map(machine), 16, &sharding, 2, 1000).unwrap();
        [3, 4].map(machine).iter().for_each(|machine| layout::add_nodes(&mut nodes, machine, |_| false));
        let params = Params { chains: 16, ..Params::default() };
        Cluster {
            version: 1,
            params,
            archives: Vec::new(),
            state: None,
            fault_injection: false,
            bridge: false,
            publisher: None,
            quotas: Default::default(),
            nodes,
        }
    }

    /// Also checks that each shard still has two copies, on two machines.
    fn counts(moves: &mut Moves) -> Vec<usize> {
        moves.placement.validate(moves.cluster.params.all_chains()).unwrap();
        moves.placement = moves.placement.clone().arrived();
        let holders = &moves.placement.holders;
        for shard in holders.iter().flat_map(|holder| &holder.shards) {
            let hosts = Vec::from_iter(
                holders.iter().filter(|holder| holder.serves(*shard)).map(|holder| &holder.host),
            );
            assert_eq!((hosts.len(), HashSet::<_>::from_iter(hosts).len()), (2, 2), "{shard}");
        }
        holders.iter().map(|holder| holder.shards.len()).collect()
    }

    #[test]
    fn adding_and_draining_keep_copies_in_different_zones() {
        let machine = |n: usize| Machine {
            host: format!("m{n}"),
            zone: Some((n % 2).to_string()),
            cores: 2,
            memory_gib: 4,
            roles: vec![Role::Chain],
        };
        let sharding = Sharding { copies: None, bits: 0, hot: Vec::new() };
        let mut nodes = layout::lay_out(&[0, 1, 2, 3].map(machine), 16, &sharding, 2, 1000).unwrap();
        layout::add_nodes(&mut nodes, &machine(4), |_| false);
        let cluster = Cluster { nodes, ..cluster() };
        let mut moves = Moves { cluster: &cluster, placement: Placement::of(&cluster) };
        moves.balance(&["chain-4".into()]).unwrap();
        moves.drain(&["chain-1".into()]).unwrap();
        assert_eq!(counts(&mut moves), [6, 5, 16, 5]);
    }

    #[test]
    fn copies_stay_as_many_and_apart_and_nodes_even() {
        let (cluster, names) =
            (cluster(), |numbers: &[u8]| Vec::from_iter(numbers.iter().map(|n| format!("chain-{n}"))));
        let mut moves = Moves { cluster: &cluster, placement: Placement::of(&cluster) };
        moves.balance(&names(&[6, 7])).unwrap();
        let kept = |holder: &Holder| holder.target.iter().all(|shard| holder.shards.contains(shard));
        assert!(moves.placement.holders[..6].iter().all(kept), "only the new nodes copy");
        assert_eq!(counts(&mut moves), [4; 8]);

        moves.split(Chain::new(7).unwrap(), 2).unwrap();
        assert_eq!(counts(&mut moves).iter().sum::<usize>(), 38);
        assert_eq!(moves.placement.splits, [Split { chain: Chain::new(7).unwrap(), bits: 0, through: 0 }]);
        assert!(moves.split(Chain::new(7).unwrap(), 1).is_err());

        moves.hand_over("chain-0", "chain-8", |_| true).unwrap();
        counts(&mut moves);
        moves.drain(&names(&[1, 2, 3, 8])).unwrap();
        assert_eq!(counts(&mut moves).len(), 4);
        assert!(moves.hand_over("chain-4", "chain-6", |_| true).unwrap_err().to_string().contains("already"));
        assert!(moves.drain(&names(&[4, 5])).unwrap_err().to_string().contains("every other machine"));
    }
}
