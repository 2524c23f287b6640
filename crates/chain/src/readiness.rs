//! A node is ready when its shards' other copies may be taken away.

use crate::{Stored, service::Published};
use flotilla_log::{LogClient, Status};
use flotilla_net::Node;
use flotilla_protocol::Placement;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A start waits this long for a rebuild of the index. A longer one goes on while the node serves.
const REBUILD_WAIT: Duration = Duration::from_secs(10);
const REBUILD_POLL: Duration = Duration::from_millis(20);

/// Keeps the node's flag true while it keeps up with every shard that readers ask it for. A node with no shards
/// follows nothing, and is ready unless some are on their way.
pub async fn report(
    node: &Node,
    log: &LogClient,
    placements: watch::Receiver<Arc<Placement>>,
    published: Published,
    caught_up: watch::Receiver<bool>,
) -> Infallible {
    _ = timeout(REBUILD_WAIT, index_is_proved(&published)).await;
    let (is_behind, stores) = (watch::Sender::new(false), published.clone());
    let reach = |Status { finalized, .. }| {
        let mut stores = stores.clone();
        async move { drop(stores.wait_for(|it| it.as_ref().is_none_or(|it| it.slot >= finalized)).await) }
    };
    tokio::select! {
        biased;
        never = tell(node, placements, published, caught_up, is_behind.subscribe()) => never,
        never = log.watch_lag(&is_behind, reach) => never,
    }
}

async fn index_is_proved(published: &Published) {
    let is_unproved =
        |stored: Arc<Stored>| stored.shards.iter().any(|&shard| stored.history.is_unproved(shard));
    let newest = || published.borrow().clone();
    while newest().is_none_or(is_unproved) {
        sleep(REBUILD_POLL).await;
    }
}

async fn tell(
    node: &Node,
    mut placements: watch::Receiver<Arc<Placement>>,
    mut published: Published,
    mut caught_up: watch::Receiver<bool>,
    mut is_behind: watch::Receiver<bool>,
) -> Infallible {
    loop {
        let held = published.borrow_and_update().as_ref().map(|stored| stored.shards.clone());
        let placement = placements.borrow_and_update().clone();
        let (holder, is_caught_up) = (placement.holder(&node.spec.name), *caught_up.borrow_and_update());
        let (served, target) = holder.map_or((&[][..], &[][..]), |holder| (&holder.shards, &holder.target));
        match held.as_ref().map(|held| (held, served.iter().find(|shard| !held.contains(shard)))) {
            None => node.ready.set(false),
            Some((_, Some(shard))) => node.ready.lacks(format!("it does not have {shard} yet")),
            Some((held, None)) if !held.is_empty() && *is_behind.borrow_and_update() => {
                node.ready.lacks("it has lost touch with the log, or fallen behind it")
            }
            Some((held, None)) => {
                node.ready.set(if held.is_empty() { target.is_empty() } else { is_caught_up })
            }
        }
        tokio::select! {
            Ok(()) = placements.changed() => {}
            Ok(()) = published.changed() => {}
            Ok(()) = caught_up.changed() => {}
            Ok(()) = is_behind.changed() => {}
            else => std::future::pending().await,
        }
    }
}
