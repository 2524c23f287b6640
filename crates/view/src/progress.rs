//! Finds how far the chain nodes have come. That also finds dead nodes, and those that are back, before a read has to.

use crate::{
    Shards,
    groups::Group,
    replicas::NodeId,
    shards::{SMALL, Waits},
};
use flotilla_protocol::{
    Slot,
    rpc::shard::{Progress, Relay},
};
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, BoxStream},
};
use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_millis(500);
/// About how many nodes are asked each time, so that a reader's polls do not grow with the cluster.
const NODES_A_POLL: usize = 64;

impl Shards {
    /// The newest final slot that some copy of every shard can serve, if each has a copy that answers.
    pub async fn progress(&self) -> Option<Slot> {
        self.newest().poll(usize::MAX).await
    }

    /// Keeps track of [`Self::progress`] for ever. While all is well, it asks the groups' slices in turn.
    pub fn watch_progress(&self) -> BoxStream<'_, Slot> {
        let poll = async |()| {
            sleep(INTERVAL).await;
            let shards = self.newest();
            let shape = shards.replicas.shape;
            let is_new = shards.replicas.polled.load(Relaxed) < shape.relays * shape.groups * shape.slices;
            shards.poll(if is_new || !shards.were_all_reached() { usize::MAX } else { NODES_A_POLL }).await
        };
        stream::repeat(()).filter_map(poll).boxed()
    }

    async fn poll(&self, nodes: usize) -> Option<Slot> {
        let (replicas, shape) = (&self.replicas, self.replicas.shape);
        let slices = shape.groups * shape.slices;
        let count = nodes.div_ceil(shape.size.div_ceil(shape.slices)).min(slices);
        let turns = (replicas.polled.fetch_add(count, Relaxed)..).take(count);
        let poll = |turn: usize| {
            let (group, slice) = (&replicas.groups[turn % slices / shape.slices], turn % shape.slices);
            self.poll_slice(group, group.slice(slice), turn / slices + slice)
        };
        join_all(turns.map(poll)).await;
        let newest =
            |holders: &[NodeId]| holders.iter().filter_map(|id| replicas.nodes[*id].progress()).max();
        let progress = replicas.by_shard().map(newest).min().flatten();
        self.note_reach(progress.is_some());
        progress
    }

    /// The relay and its stand-ins take turns, so that all have their connections when a read needs them.
    async fn poll_slice(&self, group: &Group, members: Range<NodeId>, turn: usize) {
        let (nodes, mut relayed) = (&self.replicas.nodes, Vec::new());
        if members.len() > 1 {
            let requests = members.clone().map(|member| (member, Progress)).collect();
            let request = Relay { placement: self.replicas.placement.version, requests };
            let replies = nodes[group.relay_in_turn(nodes, turn)].relay(request);
            relayed = replies.take_until(sleep(INTERVAL / 2)).concat().await;
        }
        let settle = async |(place, member): (usize, NodeId)| {
            let answer = match relayed.iter().find(|(at, _)| *at == place) {
                Some((_, answer)) => answer.clone().ok(),
                None => nodes[member].call(&Progress, Waits { give_up: INTERVAL, ..SMALL }).await.ok(),
            };
            nodes[member].note_progress(answer);
        };
        join_all(members.enumerate().map(settle)).await;
    }
}
