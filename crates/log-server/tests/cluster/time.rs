//! Wall clocks that are ahead, through elections and restarts.

use crate::support::*;
use flotilla_log::{AppendError, LogError, NetworkTime};
use flotilla_log_server::testing::TestLog;
use flotilla_net::{Router, WallClock, testing::specs};
use flotilla_protocol::cluster::Role;
use std::time::Duration;

const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];
const MINUTE: u64 = 60;
const DAY: u64 = 24 * 60 * MINUTE;
const YEAR: u64 = 365 * DAY;

fn ahead(seconds: u64) -> Duration {
    WallClock::default().now() + Duration::from_secs(seconds)
}

/// Whether the log takes a timestamp that is this far ahead.
async fn seals(log: &TestLog, seconds: u64) -> bool {
    let Builder { appender, tip, .. } = Builder::take_over(log.client("builder-0")).await;
    appender.seal(tip.plain_seal(ahead(seconds).as_secs())).await.unwrap();
    match appender.flush().await {
        Err(AppendError::Invalid(_)) => false,
        sealed => sealed.map(|()| true).unwrap(),
    }
}

async fn running() -> TestLog {
    let log = start(config(3)).await;
    assert!(seals(&log, 0).await);
    log
}

/// Restarts some voters together, with clocks that are this far ahead.
async fn restart(log: &mut TestLog, voters: &[&str], seconds: u64) -> NetworkTime {
    // Enough for a snapshot, and for every voter to have a count.
    for _ in 0..20 {
        Builder::take_over(log.client("builder-0")).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for voter in voters {
        log.stop_node(voter).await;
    }
    log.clock_skew = seconds as i64;
    voters.iter().for_each(|voter| log.start_node(voter));
    for voter in voters {
        log.ready(voter).await;
    }
    let operator = log.operator();
    eventually("the clocks", async || operator.time().await.ok().filter(|time| time.clocks().is_some())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_restart_in_turn_with_clocks_a_year_ahead_keep_the_time() {
    let mut log = running().await;
    for voter in VOTERS {
        restart(&mut log, &[voter], YEAR).await;
        assert!(!seals(&log, MINUTE).await && seals(&log, 0).await, "after {voter}");
    }
    assert!(log.operator().time().await.unwrap().trouble().unwrap().contains("vouch --time"));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_full_stop_a_long_gap_waits_for_right_clocks_or_the_operator() {
    let mut log = running().await;
    for _ in 0..2 {
        let time = restart(&mut log, &VOTERS, YEAR).await;
        assert!(time.now().is_none() && time.trouble().unwrap().contains("vouch --time"));
        assert!(!seals(&log, YEAR).await && !seals(&log, MINUTE).await);
    }
    assert_eq!(restart(&mut log, &VOTERS, 0).await.trouble(), None);
    assert!(!seals(&log, MINUTE).await && seals(&log, 0).await);

    restart(&mut log, &VOTERS, YEAR).await;
    assert!(matches!(log.client("builder-0").vouch_for_time(ahead(YEAR)).await, Err(LogError::Denied(_))));
    assert_eq!(log.operator().vouch_for_time(ahead(DAY)).await, Ok(false));
    assert!(!seals(&log, DAY).await);
    assert_eq!(log.operator().vouch_for_time(ahead(YEAR)).await, Ok(true));
    // The log keeps the vouch, though nothing was sealed since.
    assert_eq!(restart(&mut log, &VOTERS, YEAR).await.trouble(), None);
    assert!(seals(&log, YEAR).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn restarts_share_one_hour_until_the_operator_vouches() {
    let mut log = running().await;
    for (minutes, resumes) in [(25, true), (55, true), (80, false)] {
        restart(&mut log, &VOTERS, minutes * MINUTE).await;
        assert_eq!(seals(&log, minutes * MINUTE).await, resumes, "{minutes} minutes ahead");
    }
    assert_eq!(log.operator().vouch_for_time(ahead(80 * MINUTE)).await, Ok(true));
    restart(&mut log, &VOTERS, 135 * MINUTE).await;
    assert!(seals(&log, 135 * MINUTE).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_come_back_a_day_behind_wait_for_right_ones_or_the_operator() {
    let mut log = running().await;
    restart(&mut log, &VOTERS, DAY).await;
    assert_eq!(log.operator().vouch_for_time(ahead(DAY)).await, Ok(true));
    assert!(seals(&log, DAY).await);

    let time = restart(&mut log, &VOTERS, 0).await;
    assert!(time.now().is_none() && time.trouble().unwrap().contains("vouch --time"), "{time:?}");
    assert_eq!(restart(&mut log, &VOTERS, DAY).await.trouble(), None);
    restart(&mut log, &VOTERS, 0).await;
    assert_eq!(log.operator().vouch_for_time(ahead(0)).await, Ok(true));
    assert!(log.operator().time().await.unwrap().now().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_come_back_under_an_hour_behind_are_not_believed() {
    let mut log = running().await;
    restart(&mut log, &VOTERS, 30 * MINUTE).await;
    let sealed = ahead(30 * MINUTE).as_secs();
    assert!(seals(&log, 30 * MINUTE).await);

    let time = restart(&mut log, &VOTERS, 0).await;
    assert!(time.now().is_none_or(|now| now.as_secs() >= sealed), "timestamps stand still");
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_come_back_equally_wrong_wait_if_most_other_clocks_differ() {
    let mut config = config(3);
    config.nodes.retain(|node| node.role == Role::Log);
    config.nodes.extend([specs(Role::Builder, 1), specs(Role::Verifier, 4)].concat());
    let mut log = start(config).await;
    let others = Vec::from_iter((0..4).map(|nth| log.nodes.node(&format!("verifier-{nth}"))));
    for node in others.clone() {
        tokio::spawn(async move { node.serve(Router::new()).await });
    }
    assert!(seals(&log, 0).await);
    // The voters are ahead, and then the others are, as when the voters' clocks have missed a stop.
    for (of_voters, of_others) in [(30 * MINUTE, 0), (0, 30 * MINUTE)] {
        others.iter().for_each(|node| node.net.clock.skew(of_others as i64));
        let time = restart(&mut log, &VOTERS, of_voters).await;
        assert!(time.now().is_none() && time.trouble().unwrap().contains("other nodes"), "{time:?}");
    }
    assert_eq!(log.operator().vouch_for_time(ahead(0)).await, Ok(true));
    assert!(log.operator().time().await.unwrap().now().is_some());
}
