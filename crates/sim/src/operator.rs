//! Changes the voters, and moves and splits shards in the steps that `flotilla shards` takes, while the nemesis is at work.

use super::{
    scenario::{FAULTS, Random, pick},
    world::World,
};
use flotilla_protocol::{MAX_SHARD_BITS, Placement, Shard, rpc::shard::GetHolding};
use rand::RngExt;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const POLL: Duration = Duration::from_millis(200);

/// Begins changes for as long as faults begin, and sees the last one through. Gives their kinds.
pub async fn run(world: &World, origin: Instant, random: Random) -> Vec<String> {
    let (shards, voters) = tokio::join!(change_shards(world, origin, random), change_voters(world, origin));
    [shards, voters].concat()
}

/// A fault may have a change refused, and so does a log of three nodes.
async fn change_voters(world: &World, origin: Instant) -> Vec<String> {
    let mut kinds = Vec::new();
    sleep_until(origin).await;
    while origin.elapsed().as_secs_f64() < FAULTS.end {
        let outcome = flotilla_load::faults::replace_leader(&world.log).await;
        tracing::info!("CHANGE voters: {outcome:?}");
        kinds.extend(outcome.map(|()| "voters".into()));
        sleep(5 * POLL).await;
    }
    kinds
}

async fn change_shards(world: &World, origin: Instant, mut random: Random) -> Vec<String> {
    let mut kinds = Vec::new();
    sleep_until(origin + Duration::from_secs_f64(random.random_range(FAULTS) / 2.0)).await;
    while origin.elapsed().as_secs_f64() < FAULTS.end {
        let mut placement = persist(async || world.log.placement().await.ok()).await;
        let kind = change(&mut placement, &mut random);
        tracing::info!("CHANGE {kind}");
        let begun = place(world, placement).await;
        for holder in &begun.holders {
            let peer = world.net.peer(&holder.spec());
            persist(async || {
                let finalized = world.log.status().await.ok()?.finalized;
                let holding = peer.call(&GetHolding, POLL * 5).await.ok()?.ok()?;
                let has = |shard: &Shard| holding.shards.iter().any(|(held, _)| held == shard);
                (holder.target.iter().all(has) && holding.slot + 1 >= finalized).then_some(())
            })
            .await;
        }
        let through = place(world, begun.arrived()).await.splits.last().map_or(0, |split| split.through + 1);
        persist(async || world.log.status().await.ok().filter(|status| status.finalized > through)).await;
        kinds.push(kind.into());
    }
    kinds
}

/// Every node keeps a shard.
fn change(placement: &mut Placement, random: &mut Random) -> &'static str {
    let holders = &mut placement.holders;
    let [from, to] = [(); 2].map(|()| random.random_range(0..holders.len()));
    let shard = pick(random, &holders[from].target);
    let kind = if holders[to].target.contains(&shard) {
        // The finest split cuts the nodes' tablets too.
        let bits = pick(random, &[1, 1, 1, MAX_SHARD_BITS]).saturating_add(shard.bits).min(MAX_SHARD_BITS);
        let parts = |held: &Shard| held.parts(if held.chain == shard.chain { bits } else { held.bits });
        holders.iter_mut().for_each(|holder| holder.target = holder.target.iter().flat_map(parts).collect());
        "split"
    } else {
        holders[to].target.push(shard);
        let is_last = holders[from].target.len() == 1;
        holders[from].target.retain(|held| is_last || *held != shard);
        "move"
    };
    holders.iter_mut().for_each(|holder| holder.target.sort());
    kind
}

async fn place(world: &World, placement: Placement) -> Placement {
    let next = Placement { version: placement.version + 1, ..placement };
    persist(async || world.log.place(next.clone()).await.ok()).await;
    persist(async || world.log.placement().await.ok()).await
}

async fn persist<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    loop {
        match attempt().await {
            Some(done) => return done,
            None => sleep(POLL).await,
        }
    }
}
