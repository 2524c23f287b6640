//! When a node fetches a sealed record.
//!
//! Every holder of a chain's shards needs its whole block, and all learn of a seal at once. Hundreds asking
//! together would fill the log's links, which receipts need. So they take turns, the busiest first.

use flotilla_protocol::{
    ChainSet, RecordHeader,
    cluster::{Cluster, Role},
};
use std::{cmp::Reverse, time::Duration};

/// What chain nodes together may ask of each log node.
const BYTES_PER_SECOND: f64 = 50e6;
/// The last turn comes no later than this, which leaves verification its time.
const LONGEST_WAIT: Duration = Duration::from_millis(1000);

pub struct Turns {
    /// The chains of each chain node.
    nodes: Vec<ChainSet>,
    this_node: usize,
    log_nodes: usize,
}

impl Turns {
    pub fn new(cluster: &Cluster, name: &str) -> Self {
        let nodes =
            cluster.with_role(Role::Chain).map(|node| node.shards.iter().map(|shard| shard.chain).collect());
        Self {
            nodes: nodes.collect(),
            this_node: cluster.with_role(Role::Chain).take_while(|node| node.name != name).count(),
            log_nodes: cluster.with_role(Role::Log).count().max(1),
        }
    }

    /// How long after the seal this node's turn comes. As many go at once as the log has nodes.
    pub fn wait(&self, header: &RecordHeader) -> Duration {
        let block_bytes = |index: usize| header.blocks.get(index).map_or(0, |block| block.bytes);
        let bytes = |chains: &ChainSet| chains.iter().map(|chain| block_bytes(chain.index())).sum::<u64>();
        let mut order = Vec::from_iter(self.nodes.iter().map(bytes).map(Reverse).zip(0..));
        order.sort_unstable();
        let place = order.iter().take_while(|(_, node)| *node != self.this_node).count();
        let wait_at = |place: usize| {
            let done = &order[..(place + 1).saturating_sub(self.log_nodes)];
            done.iter().map(|(bytes, _)| bytes.0 as f64).sum::<f64>()
                / BYTES_PER_SECOND
                / self.log_nodes as f64
        };
        let squeeze = (wait_at(order.len() - 1) / LONGEST_WAIT.as_secs_f64()).max(1.0);
        Duration::from_secs_f64(wait_at(place) / squeeze)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Params};

    fn waits(holders: usize, block_bytes: [u64; 2]) -> Vec<u128> {
        let mut header = RecordHeader::genesis(&Params { chains: 2, ..Params::default() });
        header.blocks.iter_mut().zip(block_bytes).for_each(|(block, bytes)| block.bytes = bytes);
        let nodes = [1, 2].map(|number| vec![ChainSet::only(Chain::new(number).unwrap()); holders]).concat();
        let wait =
            |this_node| Turns { nodes: nodes.clone(), this_node, log_nodes: 2 }.wait(&header).as_millis();
        (0..nodes.len()).map(wait).collect()
    }

    #[test]
    fn the_busiest_go_first_and_nobody_waits_long() {
        assert_eq!(waits(1, [50_000_000, 90_000_000]), [0, 0]);
        assert_eq!(waits(2, [1_000_000, 25_000_000]), [250, 500, 0, 0]);
        assert_eq!(waits(2, [1_000_000, 500_000_000]), [500, 1000, 0, 0]);
    }
}
