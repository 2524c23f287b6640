//! Followers that outlive the history that they followed.

use crate::{faults::isolate, support::*};
use flotilla_log::{Follower, LogClient, OtherHistory, Select};
use flotilla_log_server::testing::TestLog;
use flotilla_net::{Router, control::Probe};
use flotilla_protocol::{Event, Slot};
use futures::FutureExt;
use std::time::Duration;

/// A log with six final slots, and a client whose follower has been given them.
async fn followed(select: Select) -> (TestLog, Builder, LogClient, Follower) {
    let log = start(config(1)).await;
    let node = log.nodes.node("gateway-0");
    let gateway = LogClient::of(&node);
    tokio::spawn(async move { node.serve(Router::new()).await });
    let mut follower = gateway.follow(select);
    find(&mut follower, |event| matches!(event, Event::CaughtUp { .. }).then_some(())).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 10).await;
    find(&mut follower, |event| matches!(event, Event::Verified { slot: 10, .. }).then_some(())).await;
    (log, builder, gateway, follower)
}

async fn restore_to(log: &mut TestLog, slot: Slot) {
    let newest = log.operator().header(slot).await.unwrap().unwrap();
    wipe(log, "log-0").await;
    crate::archive::restore_voter(log, "log-0", newest).await;
    log.start_all().await;
}

async fn verdict(client: &LogClient, follower: &mut Follower) -> OtherHistory {
    let other = eventually("the follower stop", async || client.other_history().now_or_never()).await;
    let next = tokio::time::timeout(Duration::from_millis(100), follower.next()).await;
    assert!(next.is_err(), "it went on with {next:?}");
    other
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_returns_to_a_log_that_went_back_stops_and_so_does_the_log() {
    for select in [Select::Frames, Select::Records { after: 0 }] {
        let (mut log, _, gateway, mut follower) = followed(select).await;
        isolate(&log, "gateway-0", 600).await;
        wipe(&mut log, "log-0").await;
        log.start_all().await;
        isolate(&log, "gateway-0", 0).await;
        assert_eq!(verdict(&gateway, &mut follower).await, OtherHistory::Events);
        let voter = log.nodes.operator().peer(log.nodes.cluster.node("log-0").unwrap());
        let reason = async || voter.call(&Probe, Duration::from_secs(1)).await.ok()?.reason;
        eventually("the loss named", async || reason().await.filter(|it| it.contains("gone back"))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_at_a_restore_that_gave_up_its_final_slots() {
    let (mut log, builder, gateway, mut follower) = followed(Select::Frames).await;
    restore_to(&mut log, 3).await;
    assert_eq!(verdict(&gateway, &mut follower).await, OtherHistory::Ahead { slot: 6, finalized: 3 });

    // Nor does it help that the log gets as far again.
    Builder::take_over(log.client("builder-1")).await.verified_slots(&log, 8).await;
    assert_eq!(gateway.confirm_final(6, builder.records[5].hash()).await, Err(OtherHistory::Record(6)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_at_a_restore_that_kept_its_final_slots() {
    let (mut log, _, gateway, mut follower) = followed(Select::Frames).await;
    restore_to(&mut log, 6).await;
    assert_eq!(verdict(&gateway, &mut follower).await, OtherHistory::Restored);
}
