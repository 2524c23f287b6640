//! Keeps a node on the log's roster, and its own [copy](flotilla_net::Roster) up to date.
//!
//! A node that finds no leader may know only voters that have left or moved. So it swaps hints with other nodes, and
//! the leader does so with those that it misses.

use crate::{
    LogClient,
    messages::{ATTEND_POLL, Enrol, Twin, attend_pause},
};
use alloy_primitives::B256;
use flotilla_net::{Node, Roll, control::SwapHints, health::shared_interval};
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::future::{join, join_all};
use rand::seq::SliceRandom;
use std::{convert::Infallible, time::Duration};
use tokio::time::sleep;

const LEAST_PAUSE: Duration = Duration::from_millis(100);
const SWAP_INTERVAL: Duration = Duration::from_millis(400);
const SWAP_TIMEOUT: Duration = Duration::from_secs(1);
/// Of log nodes, and as many of the others.
const SWAPS_AT_ONCE: usize = 4;

/// Ends if another process has this node's place.
pub async fn follow(node: &Node, log: &LogClient) -> Result<Infallible, Twin> {
    let mut last = None;
    let first = async {
        while !enrol(node, log, &mut last).await? {
            sleep(LEAST_PAUSE).await;
        }
        Ok(())
    };
    node.ready.not_before("roster", "it has yet to reach the log's leader", first).await?;
    let keep_up = async {
        loop {
            sleep(attend_pause(&node.net.roster, node.spec.role).max(LEAST_PAUSE)).await;
            enrol(node, log, &mut last).await?;
        }
    };
    tokio::select! {
        biased;
        twin = keep_up => twin,
        never = seek_absent(node, log) => Ok(never),
    }
}

/// Says whether a leader has answered.
async fn enrol(node: &Node, log: &LogClient, last: &mut Option<(B256, Roll)>) -> Result<bool, Twin> {
    tokio::select! {
        biased;
        () = async { while log.log_nodes().await.is_err() { sleep(LEAST_PAUSE).await } } => {}
        never = ask_around(node) => match never {},
    }
    let request =
        Enrol { own: node.entry(), process: node.process, seen: last.as_ref().map(|(digest, _)| *digest) };
    let Ok(news) = log.0.leader.call(&request, ATTEND_POLL).await else { return Ok(false) };
    *last = news?.or(last.take());
    // Even if it is the same, since hints may have come meanwhile.
    last.iter().for_each(|(_, roll)| node.net.roster.adopt(roll.clone()));
    Ok(true)
}

async fn ask_around(node: &Node) -> Infallible {
    loop {
        sleep(shared_interval(SWAP_INTERVAL, node.net.roster.with_role(node.spec.role).len())).await;
        let (logs, others) = node.net.roster.everyone().into_iter().partition(|it| it.role == Role::Log);
        join(swap_with_some(node, logs), swap_with_some(node, others)).await;
    }
}

/// One that has lost its disk may know of no node that is left.
async fn seek_absent(node: &Node, log: &LogClient) -> Infallible {
    loop {
        sleep(ATTEND_POLL).await;
        if log.0.leader.last_known().name() == node.spec.name
            && let Ok(present) = log.releases().await
        {
            let mut absent = node.net.roster.members();
            absent.retain(|other| !present.nodes.contains_key(&other.name));
            swap_with_some(node, absent).await;
        }
    }
}

async fn swap_with_some(node: &Node, mut others: Vec<NodeSpec>) {
    others.retain(|other| other.name != node.spec.name);
    others.shuffle(&mut rand::rng());
    others.truncate(SWAPS_AT_ONCE);
    swap_hints(node, others).await;
}

pub async fn swap_hints(node: &Node, others: Vec<NodeSpec>) {
    let request = &SwapHints { own: node.entry(), hints: node.net.roster.hints() };
    let swap = |other| async move {
        if let Ok(hints) = node.net.peer(&other).call(request, SWAP_TIMEOUT).await {
            node.net.roster.merge(hints);
        }
    };
    join_all(others.into_iter().map(swap)).await;
}
