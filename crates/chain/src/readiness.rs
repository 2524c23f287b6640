//! A node is ready when its shards' other copies may be taken away.

use crate::service::Published;
use flotilla_net::Node;
use flotilla_protocol::Placement;
use std::{convert::Infallible, sync::Arc};
use tokio::sync::watch;

/// Keeps the node's flag true while it has caught up with every shard that readers ask it for. A node with no shards
/// follows nothing, and is ready unless some are on their way.
pub async fn report(
    node: &Node,
    mut placements: watch::Receiver<Arc<Placement>>,
    mut published: Published,
    mut caught_up: watch::Receiver<bool>,
) -> Infallible {
    loop {
        let held = published.borrow_and_update().as_ref().map(|stored| stored.shards.clone());
        let placement = placements.borrow_and_update().clone();
        let (holder, is_caught_up) = (placement.holder(&node.spec.name), *caught_up.borrow_and_update());
        let (served, target) = holder.map_or((&[][..], &[][..]), |holder| (&holder.shards, &holder.target));
        match held.as_ref().map(|held| (held, served.iter().find(|shard| !held.contains(shard)))) {
            None => node.ready.set(false),
            Some((_, Some(shard))) => node.ready.lacks(format!("it does not have {shard} yet")),
            Some((held, None)) => {
                node.ready.set(if held.is_empty() { target.is_empty() } else { is_caught_up })
            }
        }
        tokio::select! {
            Ok(()) = placements.changed() => {}
            Ok(()) = published.changed() => {}
            Ok(()) = caught_up.changed() => {}
            else => std::future::pending().await,
        }
    }
}
