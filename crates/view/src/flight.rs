//! Takes reads to the nodes that own their keys: directly if a request is for one node, and otherwise through a relay.
//!
//! A relay only saves packets. The slowest few of its answers are [hedged](hedge). Whatever is overdue even so is asked of
//! another copy through another relay, and then of the owner itself.

use crate::{
    FetchError, Urgency,
    replicas::{Replica, Replicas},
    shards::SMALL,
    wanted::{Delivery, Part, Wanted},
};
use flotilla_protocol::rpc::shard::{Relay, Values};
use futures::{StreamExt, stream};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// A request may take this much longer for each key.
const WAIT_PER_KEY: Duration = Duration::from_micros(10);
/// Up to this many late parts of a request are hedged directly. Any more go together through another relay.
const FEW_STRAGGLERS: usize = 2;

/// Queues each key for a copy that it has not been asked of. Says whether any had one.
pub(crate) fn ask(
    replicas: &Arc<Replicas>,
    keys: impl Iterator<Item = Arc<Wanted>>,
    urgency: Urgency,
) -> bool {
    let (now, mut is_asked) = (Instant::now(), vec![false; replicas.groups.len()]);
    for wanted in keys {
        if let Some(node) = wanted.next_node(|tried| replicas.choose_for_read(wanted.shard, tried, now)) {
            is_asked[node / replicas.shape.size] = true;
            replicas.groups[node / replicas.shape.size].queue.lock().push(node, wanted, urgency);
        }
    }
    (0..is_asked.len()).filter(|group| is_asked[*group]).for_each(|group| dispatch(replicas, group));
    is_asked.contains(&true)
}

/// Sends whatever a group's queue lets go.
fn dispatch(replicas: &Arc<Replicas>, group: usize) {
    let mut queue = replicas.groups[group].queue.lock();
    if queue.start(Instant::now()) {
        tokio::spawn(request(replicas.clone(), group));
    }
    if let Some(due) = queue.due().filter(|_| !queue.has_timer) {
        queue.has_timer = true;
        let replicas = replicas.clone();
        tokio::spawn(async move {
            sleep_until(due).await;
            replicas.groups[group].queue.lock().has_timer = false;
            dispatch(&replicas, group);
        });
    }
}

async fn request(replicas: Arc<Replicas>, number: usize) {
    let (replicas, started) = (&replicas, Instant::now());
    let (group, nodes) = (&replicas.groups[number], &replicas.nodes);
    let end = || {
        group.queue.lock().end();
        dispatch(replicas, number);
    };
    let parts = group.queue.lock().take(started);
    if parts.is_empty() {
        return end();
    }
    dispatch(replicas, number);
    let relay = (parts.len() > 1).then(|| &nodes[group.relay(nodes)]);
    relay.inspect(|relay| relay.note_relaying(started));
    let owners = Vec::from_iter(parts.iter().map(|part| &nodes[part.node]));
    let requests = Vec::from_iter(parts.iter().map(|part| (part.node, part.request())));
    let (patience, replies) = match relay {
        None => {
            metrics::counter!("flotilla_view_read_requests_total", "route" => "direct").increment(1);
            let reply = async { vec![(0, owners[0].call(&requests[0].1, SMALL).await)] };
            (owners[0].patience(), stream::once(reply).left_stream())
        }
        Some(relay) => {
            metrics::counter!("flotilla_view_read_requests_total", "route" => "relayed").increment(1);
            let judge = |(place, answer): (usize, Result<_, _>)| {
                let wait = started.elapsed();
                group.took(wait);
                replicas.tail.lock().add(wait);
                (place, answer.map_err(|error| owners[place].refused(error)))
            };
            let replies = relay.relay(Relay { placement: replicas.placement.version, requests });
            (
                group.patience(),
                replies.map(move |reply| reply.into_iter().map(judge).collect()).right_stream(),
            )
        }
    };
    let for_keys = WAIT_PER_KEY * parts.iter().map(|part| part.keys.len() as u32).sum();
    let (patience, tail) = (patience + for_keys, replicas.tail.lock().0 + for_keys);
    let slow = group.usual_wait() * 5 / 4 + for_keys;

    let mut open = Vec::from_iter(parts.into_iter().map(|part| Some(Arc::new(part))));
    let (mut replies, mut overdue) = (pin!(replies.fuse()), pin!(sleep(patience)));
    let (mut in_tail, mut may_hedge) = (pin!(sleep(tail)), relay.is_some());
    let (mut is_counted, mut is_pursued, mut owing) = (true, false, relay);
    loop {
        let reply = tokio::select! {
            biased;
            reply = replies.next() => {
                if let Some(relay) = owing.take() {
                    relay.note_relayed(started.elapsed());
                    let answers = reply.as_deref().unwrap_or_default();
                    note_lateness(&owners, answers, started.elapsed() > slow);
                    // The relay has waited for these already.
                    if (answers.len() + 1..=answers.len() + FEW_STRAGGLERS).contains(&open.len()) {
                        in_tail.as_mut().reset(started);
                    }
                }
                reply
            }
            () = &mut overdue, if !is_pursued => None,
            () = &mut in_tail, if may_hedge && !is_pursued => {
                may_hedge = false;
                hedge(replicas, &Vec::from_iter(open.iter().flatten()));
                continue;
            }
        };
        if let Some(answers) = reply {
            settle(replicas, answers.into_iter().filter_map(|(at, answer)| Some((open[at].take()?, answer))));
        } else if std::mem::replace(&mut is_pursued, true) {
            return;
        } else {
            let late = Vec::from_iter(open.iter().flatten().cloned());
            // A few stragglers say nothing about the relay.
            match relay.filter(|_| late.len() > 1 && 2 * late.len() >= open.len()) {
                Some(relay) => relay.shun(),
                None => late.iter().for_each(|part| nodes[part.node].shun()),
            }
            for part in late {
                tokio::spawn(pursue(replicas.clone(), part, patience, relay.is_some(), replies.is_done()));
            }
        }
        if std::mem::take(&mut is_counted) {
            end();
        }
    }
}

/// Blames the owners that a relay's first reply lacks, or else the last to answer if it `was_slow`.
fn note_lateness<T>(owners: &[&Replica], answers: &[(usize, T)], was_slow: bool) {
    // If most are missing, the relay is the likelier cause.
    if 2 * answers.len() >= owners.len() {
        let waited_for = usize::from(was_slow && answers.len() == owners.len());
        let prompt = &answers[..answers.len() - waited_for];
        for (place, owner) in owners.iter().enumerate() {
            owner.note_lateness(prompt.iter().all(|(other, _)| *other != place));
        }
    }
}

/// Asks other copies. Keys that join the paced ones add no request.
fn hedge(replicas: &Arc<Replicas>, late: &[&Arc<Part>]) {
    let rest = late.iter().filter(|part| late.len() > FEW_STRAGGLERS || !hedge_directly(replicas, part));
    ask(replicas, rest.flat_map(|part| part.keys.iter().cloned()), Urgency::Paced);
}

/// Says whether the budget allowed it. It takes one round trip, and avoids both the relay and the owner, either of which
/// may be the slow one. Nothing counts on it, so its failure is not passed on.
fn hedge_directly(replicas: &Arc<Replicas>, part: &Part) -> bool {
    let now = Instant::now();
    let Some(first) = part.keys.iter().find(|wanted| wanted.is_needed()) else { return true };
    let other = replicas.choose_for_read(first.shard, &[part.node], now);
    let node = other.filter(|other| !replicas.nodes[*other].is_down()).unwrap_or(part.node);
    if !replicas.repeats.lock().spend_spare(now) {
        return false;
    }
    metrics::counter!("flotilla_view_read_requests_total", "route" => "hedged").increment(1);
    let held = part.keys.iter().filter(|wanted| replicas.holders(wanted.shard).contains(&node));
    let (part, replicas) = (Part { node, keys: held.cloned().collect() }, replicas.clone());
    tokio::spawn(async move {
        if let Ok(values) = replicas.nodes[node].call(&part.request(), SMALL).await {
            _ = Delivery::default().add(&part, &replicas.nodes[node], values);
        }
    });
    true
}

/// Gives readers their values, and asks other copies for those that were refused.
fn settle(
    replicas: &Arc<Replicas>,
    answers: impl IntoIterator<Item = (Arc<Part>, Result<Values, FetchError>)>,
) {
    let (mut delivery, mut failed) = (Delivery::default(), Vec::new());
    for (part, answer) in answers {
        if let Err(error) = answer.and_then(|values| delivery.add(&part, &replicas.nodes[part.node], values))
        {
            part.note_failure(&error);
            failed.extend_from_slice(&part.keys);
        }
    }
    if !failed.is_empty() {
        ask(replicas, failed.into_iter(), Urgency::Now);
    }
}

/// Tries the other ways to a late part's values. Unless its request `has_ended`, that adds to the load, and has a budget.
async fn pursue(
    replicas: Arc<Replicas>,
    part: Arc<Part>,
    patience: Duration,
    was_relayed: bool,
    has_ended: bool,
) {
    let (owner, gives_up) = (&replicas.nodes[part.node], Instant::now() + SMALL.give_up);
    let may_repeat = async || {
        while part.is_needed() && Instant::now() < gives_up {
            if has_ended || replicas.repeats.lock().spend(Instant::now()) {
                metrics::counter!("flotilla_view_hedges_total").increment(1);
                return true;
            }
            sleep(patience).await;
        }
        false
    };
    if may_repeat().await && ask(&replicas, part.keys.iter().cloned(), Urgency::Now) && was_relayed {
        sleep(patience).await;
    }
    if was_relayed && may_repeat().await {
        let answer = owner.call(&part.request(), SMALL).await;
        settle(&replicas, [(part, answer)]);
    } else if was_relayed && part.is_needed() {
        let silence =
            FetchError::Unreachable { node: owner.name.clone(), cause: "no relay heard from it".into() };
        settle(&replicas, [(part, Err(silence))]);
    }
}
