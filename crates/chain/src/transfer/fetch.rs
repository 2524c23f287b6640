//! The receiving side of a copy.

use super::{
    history, leaves,
    sources::{Failure, RETRY_PAUSE, Sources},
};
use crate::{
    Settings,
    error::Result,
    files::StoreDir,
    history::{Head, History},
    in_thread,
};
use flotilla_log::{GetFinalSlot, LogClient};
use flotilla_net::Node;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long to go on with copies that are down or failing, before leaving it to a replay from genesis.
const PATIENCE: Duration = Duration::from_secs(20);
/// Copies that fail part-way are given up after this many.
const MAX_COPIES: usize = 4;

/// Gives the node a store copied from others. Returns false, leaving it with none, if they cannot supply one.
pub async fn copy(node: &Node, log: &LogClient, settings: &Settings) -> Result<bool> {
    let (mut copies, mut failed, mut deadline) = (0, Vec::new(), Instant::now() + PATIENCE);
    while copies < MAX_COPIES && Instant::now() < deadline {
        if has_shard_without_copy(node).await {
            return Ok(false);
        }
        if let Some(sources) = Sources::choose(node, &settings.shards, &failed).await {
            let outcome = tokio::select! {
                outcome = attempt(node, log, settings, &sources) => outcome,
                never = sources.keep_pinned() => match never {},
            };
            match outcome {
                Ok(()) => return Ok(true),
                Err(Failure::Local(error)) => return Err(error),
                Err(Failure::Log(cause)) => {
                    tracing::warn!(cause, "cannot read the log to check a copy against")
                }
                Err(Failure::Source { nodes, cause }) => {
                    tracing::warn!(sources = ?nodes, cause, "a copy failed");
                    failed.extend(nodes);
                    copies += 1;
                }
            }
            deadline = Instant::now() + PATIENCE;
        }
        sleep(RETRY_PAUSE).await;
    }
    Ok(false)
}

/// Whether every other holder of some shard says that it has nothing, as after the loss of all disks.
async fn has_shard_without_copy(node: &Node) -> bool {
    let others = node.cluster.nodes.iter().filter(|other| other.name != node.spec.name);
    let sharers = others.filter(|other| other.shards.iter().any(|shard| node.spec.shards.contains(shard)));
    let ask = async |other| (other, node.net.peer(other).call(&GetFinalSlot, RETRY_PAUSE).await.ok());
    let finals = join_all(sharers.map(ask)).await;
    let may_have =
        |shard| finals.iter().any(|(other, slot)| *slot != Some(0) && other.shards.contains(shard));
    !node.spec.shards.iter().all(may_have)
}

async fn attempt(
    node: &Node,
    log: &LogClient,
    settings: &Settings,
    sources: &Sources,
) -> Result<(), Failure> {
    let (started, slot) = (Instant::now(), sources.slot);
    let (header, roots) = history::final_record(log, slot).await.map_err(Failure::Log)?;
    let (data_dir, budget) = (settings.data_dir.clone(), settings.budget);
    let (dir, database) = in_thread(move || {
        let dir = StoreDir::incoming(&data_dir)?;
        History::open(&dir, budget).map(|database| (dir, database))
    })
    .await?;

    tracing::info!(slot, sources = ?sources.names(), "copying shards");
    // Every writer must have ended before another attempt clears the directory, so neither is cut short.
    let (roots, history) = tokio::join!(
        leaves::copy(sources, &dir, budget, &roots),
        history::copy(node, log, settings, sources, &dir, &database),
    );
    history?;
    let head = Head { slot, record: header.hash(), roots: roots? };
    in_thread(move || database.complete(&head).and_then(|()| dir.adopt())).await?;
    tracing::info!(slot, seconds = started.elapsed().as_secs_f64(), "copied every shard");
    Ok(())
}
