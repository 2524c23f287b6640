//! What must hold of the log at every moment, and of every node once the faults have stopped.

use super::{os, run, scenario::SURGE, world::World};
use flotilla_load::{
    history::{Answer, FaultNote, Item, Outcome, Resend, Sent},
    report::Second,
};
use flotilla_log::{GetFinalSlot, Status};
use flotilla_protocol::{FINALITY_DEPTH, cluster::Role};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a cluster with no fault may take to have every node at work.
const RECOVERY: Duration = Duration::from_secs(30);
/// How many seconds a fault or a surge may go on costing refusals.
const AFTERMATH: u64 = 10;
/// A fault can cost a send of so many seconds before it a refusal.
const LOOKAHEAD: u64 = 2;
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

/// The load after a surge is light, so a cluster that is well again must refuse none of it. `check` allows 5%, and would
/// miss a window that has lost some of its places for good.
pub fn needless_refusal(series: &[Second], faults: &[FaultNote], outrun: &[Sent]) -> Option<String> {
    let needed = |at: u64| outrun.iter().filter(|sent| sent.scheduled / 1_000_000 == at).count() as u64;
    let is_near = |at: u64, fault: &FaultNote| {
        let [start, end] = [fault.start, fault.undone.unwrap_or(fault.applied)].map(|it| it / 1_000_000);
        (start.saturating_sub(LOOKAHEAD)..=end + AFTERMATH).contains(&at)
    };
    let mut calm = (0..)
        .zip(series)
        .filter(|(at, _)| *at >= SURGE.end + AFTERMATH && !faults.iter().any(|fault| is_near(*at, fault)));
    let (at, Second { sent, refused, .. }) = calm.find(|(at, second)| second.refused > needed(*at))?;
    Some(format!("{refused} of the {sent} sends of second {at}"))
}

/// The sends that were rightly refused because the generator's own resend of other bytes had used their nonce. Its
/// senders reuse a refused nonce, and do not hear of resends.
pub fn outrun_by_resends(items: impl IntoIterator<Item = Item>) -> Vec<Sent> {
    let (mut sends, mut keys) = (BTreeMap::new(), BTreeMap::new());
    let (mut refusals, mut resends) = (Vec::new(), Vec::new());
    for item in items {
        match item {
            Item::Sent(sent) => _ = sends.insert(sent.id, sent),
            Item::Terms { id, key, .. } => _ = keys.insert(id, key),
            Item::Answer(Answer { id, at, outcome: outcome @ Outcome::Refused(_), .. }) => {
                refusals.extend(outcome.says_nonce_is_used().then_some((id, at)))
            }
            Item::Resend(Resend { id, asked, outcome: Outcome::Receipt(_), .. })
            | Item::Copy(Resend { id, asked, outcome: Outcome::Receipt(_), .. }) => {
                resends.push((id, asked.start))
            }
            _ => {}
        }
    }
    let nonce =
        |id| sends.get(id).map(|it| (it.signer, it.home, keys.get(id).copied().unwrap_or(0), it.nonce));
    let outrun = refusals.iter().filter(|(id, refused)| {
        resends.iter().any(|(other, began)| other != id && began <= refused && nonce(other) == nonce(id))
    });
    outrun.filter_map(|(id, _)| sends.get(id)).copied().collect()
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
