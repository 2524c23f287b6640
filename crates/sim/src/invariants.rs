//! What must hold of the log at every moment, and of every node once the faults have stopped.

use super::{os, run, world::World};
use flotilla_log::{GetFinalSlot, Status};
use flotilla_protocol::{FINALITY_DEPTH, cluster::Role};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a cluster with no fault may take to have every node at work.
const RECOVERY: Duration = Duration::from_secs(30);
/// In a whole run. A usual one takes 30 million, and a long one 100.
const MOST_EFFORT: u64 = 600_000_000;

/// Aborts the run at the first breach.
pub async fn watch(world: &World) -> ! {
    let mut last: Option<Status> = None;
    loop {
        if let Ok(now) = world.log.status().await {
            if let Some(broken) = breach(last.as_ref().unwrap_or(&now), &now) {
                run::abort("invariant", format!("{broken}: {last:?}, then {now:?}"));
            }
            last = Some(now);
        }
        sleep(INTERVAL).await;
    }
}

/// Aborts a run whose nodes spin, which would take too long to reach its end in simulated time.
pub async fn bound_effort() -> ! {
    let mut total = 0;
    loop {
        sleep(INTERVAL).await;
        let hosts = os::take_effort();
        total += hosts.iter().map(|(effort, _)| effort).sum::<u64>();
        if total > MOST_EFFORT {
            run::abort("livelock", format!("the work of the last {INTERVAL:?} was {hosts:?}"));
        }
    }
}

fn breach(before: &Status, now: &Status) -> Option<&'static str> {
    let is_same_branch = now.branch == before.branch;
    let rules = [
        (now.finalized >= before.finalized, "finality went back"),
        (now.lease.epoch >= before.lease.epoch, "the epoch went back"),
        (
            now.lease.epoch > before.lease.epoch
                || now.lease.holder.is_none()
                || now.lease.holder == before.lease.holder,
            "an epoch had two builders",
        ),
        (now.branch >= before.branch, "the branch went back"),
        (!is_same_branch || now.sealed >= before.sealed, "a record was dropped without a reorg"),
        (
            now.finalized <= now.verified && now.verified <= now.sealed,
            "a final slot is not verified and sealed",
        ),
        (now.archived <= now.finalized, "a slot was archived before it was final"),
        (
            !is_same_branch
                || now.finalized == before.finalized
                || now.finalized + FINALITY_DEPTH <= now.sealed,
            "a slot became final too early",
        ),
    ];
    rules.into_iter().find(|(holds, _)| !holds).map(|(_, broken)| broken)
}

/// Waits until every node is ready, a further slot is final, and every chain node has stored it.
pub async fn recovered(world: &World) -> Result<(), String> {
    let (deadline, mut goal) = (Instant::now() + RECOVERY, None);
    loop {
        let mut lagging = world.unready();
        goal = goal.or(world.log.status().await.ok().map(|status| status.finalized + 1));
        for node in world.cluster.with_role(Role::Chain) {
            let stored = world.net.peer(node).call(&GetFinalSlot, RECOVERY).await.ok().map(|(slot, _)| slot);
            lagging
                .extend(stored.zip(goal).is_none_or(|(stored, goal)| stored < goal).then_some(&*node.name));
        }
        if lagging.is_empty() {
            return Ok(());
        } else if Instant::now() >= deadline {
            return Err(format!(
                "{lagging:?} not ready or short of slot {goal:?}: {:?}",
                world.log.status().await
            ));
        }
        sleep(INTERVAL).await;
    }
}
