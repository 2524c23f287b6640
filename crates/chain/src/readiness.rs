//! A node is ready when its shards' other copies may be taken away.

use crate::{Stored, service::Published};
use flotilla_log::{LogClient, Status};
use flotilla_net::{
    Node,
    control::is_callable,
    health::{Condition, shared_interval},
};
use flotilla_protocol::{Placement, Slot, cluster::Role};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A start waits this long for a rebuild of the index. A longer one goes on while the node serves.
const REBUILD_WAIT: Duration = Duration::from_secs(10);
const REBUILD_POLL: Duration = Duration::from_millis(20);
const CALL_BACK_INTERVAL: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Keeps the conditions of a chain node up to date.
pub async fn report(
    node: &Node,
    log: &LogClient,
    genesis_trouble: watch::Receiver<Option<String>>,
    placements: watch::Receiver<Arc<Placement>>,
    published: Published,
    caught_up: watch::Receiver<bool>,
    applied: watch::Receiver<Slot>,
) -> Infallible {
    _ = timeout(REBUILD_WAIT, index_is_proved(&published)).await;
    let [shards, lag, callable] = node.ready.require(["shards", "lag", "callable"]);
    tokio::select! {
        biased;
        never = watch_lag(&lag, log, &published, caught_up.clone(), &applied) => never,
        never = watch_shards(&shards, node, genesis_trouble, placements, published.clone(), caught_up) => never,
        never = watch_callers(&callable, node, log) => never,
    }
}

/// A follower that starts again, as after a change of shards, must catch up again. With no shards there is none.
async fn watch_lag(
    condition: &Condition,
    log: &LogClient,
    published: &Published,
    mut caught_up: watch::Receiver<bool>,
    applied: &watch::Receiver<Slot>,
) -> Infallible {
    let reach = |Status { finalized, sealed, .. }| {
        // The newest may be waiting for its turn. Each that is applied wakes those who wait for the store.
        let has_reached = move |it: &Arc<Stored>| {
            it.shards.is_empty() || it.slot >= finalized && *applied.borrow() + 1 >= sealed
        };
        let mut stores = published.clone();
        async move { drop(stores.wait_for(|it| it.as_ref().is_some_and(has_reached)).await) }
    };
    loop {
        tokio::select! {
            biased;
            Ok(()) = caught_up.changed() => {}
            never = log.watch_lag(condition, reach) => return never,
        }
    }
}

async fn watch_callers(condition: &Condition, node: &Node, log: &LogClient) -> Infallible {
    loop {
        let interval = shared_interval(CALL_BACK_INTERVAL, node.net.roster.with_role(Role::Chain).len());
        let is_callable = is_callable(node, &log.voters()).await;
        condition.check(is_callable, "no voter can call it");
        sleep(if is_callable { interval } else { RETRY_PAUSE }).await;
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

/// A node with no shards is ready unless some are on their way.
async fn watch_shards(
    condition: &Condition,
    node: &Node,
    mut genesis_trouble: watch::Receiver<Option<String>>,
    mut placements: watch::Receiver<Arc<Placement>>,
    mut published: Published,
    mut caught_up: watch::Receiver<bool>,
) -> Infallible {
    loop {
        let held = published.borrow_and_update().as_ref().map(|stored| stored.shards.clone());
        let placement = placements.borrow_and_update().clone();
        let (holder, is_caught_up) = (placement.holder(&node.spec.name), *caught_up.borrow_and_update());
        let (served, target) = holder.map_or((&[][..], &[][..]), |holder| (&holder.shards, &holder.target));
        let why =
            genesis_trouble.borrow_and_update().as_ref().map_or(String::new(), |why| format!(": {why}"));
        match held.as_ref().map(|held| (held, served.iter().find(|shard| !held.contains(shard)))) {
            None => condition.fail("its store is not open"),
            Some((_, Some(shard))) => condition.fail(&format!("it does not have {shard} yet{why}")),
            Some((held, None)) if held.is_empty() => {
                condition.check(target.is_empty(), "its first are on their way")
            }
            Some(_) => condition.check(is_caught_up, "it is replaying the log"),
        }
        tokio::select! {
            Ok(()) = placements.changed() => {}
            Ok(()) = genesis_trouble.changed() => {}
            Ok(()) = published.changed() => {}
            Ok(()) = caught_up.changed() => {}
            else => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log_server::testing::TestLog;
    use flotilla_net::{Router, testing::specs};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_is_not_ready_until_it_can_be_called() {
        let log = TestLog::start(Default::default(), specs(Role::Chain, 1)).await;
        let (node, client) = (log.nodes.node("chain-0"), log.client("chain-0"));
        let [callable] = node.ready.require(["callable"]);
        let listen_late = async {
            while !node.ready.reason().expect("it was ready too soon").contains("no voter can call it") {
                sleep(REBUILD_POLL).await;
            }
            tokio::select! {
                stopped = node.serve(Router::new()) => panic!("{stopped:?}"),
                () = node.ready.wait() => {}
            }
        };
        tokio::select! {
            _ = watch_callers(&callable, &node, &client) => {}
            done = timeout(Duration::from_secs(60), listen_late) => done.unwrap(),
        }
    }
}
