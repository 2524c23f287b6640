//! Finds how far the chain nodes have come. That also finds dead nodes, and those that are back, before a read has to.

use crate::{
    Shards,
    groups::{Group, RELAYS},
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
use std::{sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::sleep;

const INTERVAL: Duration = Duration::from_millis(500);
/// About how many nodes are asked each time, so that a reader's polls do not grow with the cluster.
const NODES_A_POLL: usize = 64;

impl Shards {
    /// The newest final slot that some copy of every shard can serve, if each has a copy that answers.
    pub async fn progress(&self) -> Option<Slot> {
        self.newest().poll(usize::MAX).await
    }

    /// Keeps track of [`Self::progress`] for ever. While all is well, it asks the groups in turn.
    pub fn watch_progress(&self) -> BoxStream<'_, Slot> {
        let poll = async |()| {
            sleep(INTERVAL).await;
            let shards = self.newest();
            let is_new = shards.replicas.polled.load(Relaxed) < RELAYS * shards.replicas.groups.len();
            shards.poll(if is_new || !shards.were_all_reached() { usize::MAX } else { NODES_A_POLL }).await
        };
        stream::repeat(()).filter_map(poll).boxed()
    }

    async fn poll(&self, nodes: usize) -> Option<Slot> {
        let (replicas, groups) = (&self.replicas, self.replicas.groups.len());
        let count = nodes.div_ceil(replicas.group_size).min(groups);
        let turns = (replicas.polled.fetch_add(count, Relaxed)..).take(count);
        join_all(turns.map(|turn| self.poll_group(&replicas.groups[turn % groups], turn / groups))).await;
        let newest =
            |holders: &[NodeId]| holders.iter().filter_map(|id| replicas.nodes[*id].progress()).max();
        let progress = replicas.by_shard().map(newest).min().flatten();
        self.note_reach(progress.is_some());
        progress
    }

    /// The relay and its stand-ins take turns, so that all have their connections when a read needs them.
    async fn poll_group(&self, group: &Group, lap: usize) {
        let (nodes, mut relayed) = (&self.replicas.nodes, Vec::new());
        if group.members.len() > 1 { if lap < usize::MAX { return; }
            let requests = group.members.clone().map(|member| (member, Progress)).collect();
            let request = Relay { placement: self.replicas.placement.version, requests };
            let replies = nodes[group.relay_in_turn(nodes, lap)].relay(request);
            relayed = replies.take_until(sleep(INTERVAL / 2)).concat().await;
        }
        let settle = async |(place, member): (usize, NodeId)| {
            let answer = match relayed.iter().find(|(at, _)| *at == place) {
                Some((_, answer)) => answer.clone().ok(),
                None => nodes[member].call(&Progress, Waits { give_up: INTERVAL, ..SMALL }).await.ok(),
            };
            nodes[member].note_progress(answer);
        };
        join_all(group.members.clone().enumerate().map(settle)).await;
    }
}
