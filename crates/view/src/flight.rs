//! Takes a batch of reads to the nodes that own its keys: directly if that is one node, and otherwise through a relay.
//!
//! A relay only saves packets. Whatever it does not bring back in time is asked of another copy, and then of the owner.

use crate::{
    ChainKey,
    pacing::{Batch, Part, Seat},
    replicas::{Group, NodeId, Replicas},
    shards::SMALL,
};
use flotilla_protocol::{Slot, rpc::shard::Relay};
use futures::future::{join, join_all};
use std::{ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// The most slow owners of one batch that are asked directly. With more, it is not the owners that are slow.
const MOST_APART: usize = 2;
/// A relay waits this much longer for each key, by weight.
const WAIT_PER_KEY: Duration = Duration::from_micros(10);

type Room<'a> = Option<SemaphorePermit<'a>>;

/// Queues reads of nodes that are all in one group, so that they leave together.
pub(crate) fn board(
    replicas: &Arc<Replicas>,
    window: &RangeInclusive<Slot>,
    reads: &[(NodeId, Vec<ChainKey>)],
) -> Vec<Seat> {
    let Some(&(member, _)) = reads.first() else { return Vec::new() };
    let mut queue = replicas.group_of(member).queue.lock();
    let before = queue.batches.len();
    let seats = reads.iter().map(|(node, keys)| queue.join(*node, window, keys)).collect();
    (before..queue.batches.len()).for_each(|_| drop(tokio::spawn(fly(replicas.clone(), member))));
    seats
}

/// Waits for room, and sends the oldest batch of `member`'s group with whatever keys it has by then.
async fn fly(replicas: Arc<Replicas>, member: NodeId) {
    let (room, group) = (replicas.reads.acquire().await.ok(), replicas.group_of(member));
    let Some(Batch { mut parts, weight, .. }) = group.queue.lock().batches.pop_front() else { return };
    let slow = |part: &mut Part| replicas.nodes[part.node].is_lagging();
    let apart: Vec<_> = parts.extract_if(.., slow).take(MOST_APART).collect();
    let together = async {
        match <[Part; 1]>::try_from(parts) {
            Ok([only]) => ask_owner(&replicas, only, room).await,
            Err(none) if none.is_empty() => drop(room),
            Err(parts) => ask_relay(&replicas, group, parts, weight, room).await,
        }
    };
    join(together, ask_owners(&replicas, apart)).await;
}

async fn ask_owners(replicas: &Replicas, parts: Vec<Part>) {
    let ask = async |part: Part| ask_owner(replicas, part, replicas.reads.acquire().await.ok()).await;
    join_all(parts.into_iter().map(ask)).await;
}

/// A slow or dead node gives up its `room`, so that it holds nobody else back.
async fn ask_owner(replicas: &Replicas, mut part: Part, room: Room<'_>) {
    if part.readers.have_left() {
        return;
    }
    metrics::counter!("flotilla_view_read_requests_total", "route" => "direct").increment(1);
    let (owner, started) = (&replicas.nodes[part.node], Instant::now());
    let answer = {
        let mut call = pin!(owner.call(&part.request, SMALL));
        let prompt = timeout(owner.patience(), &mut call).await;
        drop(room);
        if let Ok(answer) = prompt {
            answer
        } else {
            part.readers.overdue();
            owner.set_lagging(true);
            call.await
        }
    };
    owner.set_lagging(started.elapsed() > replicas.group_of(part.node).wait());
    part.land(owner, answer);
}

async fn ask_relay(replicas: &Replicas, group: &Group, parts: Vec<Part>, weight: usize, room: Room<'_>) {
    metrics::counter!("flotilla_view_read_requests_total", "route" => "relayed").increment(1);
    let (requests, mut readers): (Vec<_>, Vec<_>) =
        parts.into_iter().map(|part| ((part.node, part.request), part.readers)).unzip();
    let wait = group.wait() + WAIT_PER_KEY * weight as u32;
    let request = Relay { placement: replicas.placement.version, wait, requests };
    let started = Instant::now();
    let relay = group.rota.relay(started, |member| !replicas.nodes[member].is_shunned());

    let (answers, hedged_by) = {
        let mut call = pin!(replicas.nodes[relay].relay(&request));
        let prompt = timeout(request.wait * 2, &mut call).await;
        drop(room);
        let hedged_by = Instant::now() + request.wait;
        if let Ok(answers) = prompt {
            (answers, hedged_by)
        } else {
            group.rota.relieve(relay, Instant::now());
            readers.iter_mut().for_each(|readers| readers.overdue());
            (timeout_at(hedged_by, call).await.unwrap_or_default(), hedged_by)
        }
    };

    // A few stragglers say nothing about the relay, or about how long the others need.
    let answered = answers.iter().flatten().count();
    let mostly_late = answered * 2 <= readers.len() && readers.len() - answered > 1;
    if mostly_late {
        group.rota.relieve(relay, Instant::now());
    }
    if mostly_late || answered == readers.len() {
        group.took(started.elapsed());
    }

    let (mut answers, mut late) = (answers.into_iter(), Vec::new());
    for ((node, request), readers) in request.requests.into_iter().zip(readers) {
        let (owner, mut part) = (&replicas.nodes[node], Part { node, request, readers });
        if let Some(answer) = answers.next().flatten() {
            part.land(owner, answer.map_err(|error| owner.refused(error)));
        } else {
            part.readers.overdue();
            late.push(part);
        }
    }
    if !late.is_empty() {
        metrics::counter!("flotilla_view_relay_misses_total").increment(late.len() as u64);
        // By then most readers have their values from another copy, and have left.
        sleep_until(hedged_by).await;
        ask_owners(replicas, late).await;
    }
}
