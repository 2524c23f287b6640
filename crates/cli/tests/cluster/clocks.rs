//! Every node's wall clock is ahead.

#![cfg(target_os = "linux")]

use crate::{
    FEE_ON, SWAP_ON, fees_paid,
    harness::{Cluster, Restarted, exits, until},
    trade,
};
use alloy_primitives::{Address, U64};
use flotilla_load::run::Http;
use serde_json::{Value, json};
use std::{
    fs,
    process::{Child, Command, Stdio},
    time::{Duration, UNIX_EPOCH},
};

const YEAR: u64 = 365 * 86_400;
const AHEAD: &str = "MINUTES_AHEAD";
const SUSPENDED: &str = "MINUTES_SUSPENDED";

fn stopped_cluster() -> Cluster {
    let mut cluster = Cluster::up(&["--slot-ms", "400"]);
    assert_final_time(&cluster, 0, 0);
    assert!(cluster.stop());
    until("every node has stopped", || cluster.nodes().iter().all(|node| !node.is_running()).then_some(()));
    fs::write(cluster.dir.path().join("clock.c"), include_str!("clock_ahead.c")).unwrap();
    exits(
        0,
        Command::new("cc").args(["-shared", "-fPIC", "clock.c", "-o", "clock.so"]).current_dir(&cluster.dir),
    );
    cluster
}

/// `cause` is [`AHEAD`] or [`SUSPENDED`].
fn add_a_year(cluster: &Cluster, cause: &str) {
    set_minutes(cluster, cause, YEAR / 60);
}

fn set_minutes(cluster: &Cluster, cause: &str, minutes: u64) {
    fs::File::create(cluster.dir.path().join(cause)).unwrap().set_len(minutes).unwrap();
}

fn start_all(cluster: &Cluster) -> Vec<Restarted> {
    cluster.nodes().iter().map(|it| Restarted(start(cluster, &["node", "--name", &it.name]))).collect()
}

/// The cluster stops it in order, so its nodes free their ports before another test can take them.
fn start_up(cluster: &mut Cluster) {
    cluster.up = Some(start(cluster, &["up"]));
}

fn start(cluster: &Cluster, arguments: &[&str]) -> Child {
    let (dir, mut command) = (cluster.dir.path(), cluster.command(arguments));
    command.env("LD_PRELOAD", dir.join("clock.so")).envs([AHEAD, SUSPENDED].map(|it| (it, dir.join(it))));
    command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

fn status_once(cluster: &Cluster, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    until(what, || {
        let printed = cluster.command(&["status", "--json"]).output().unwrap().stdout;
        serde_json::from_slice(&printed).ok().filter(&holds)
    })
}

fn asks_for_a_vouch(status: &Value) -> bool {
    status["time"]["trouble"].as_str().is_some_and(|trouble| trouble.contains("vouch --time"))
}

/// Makes a new transaction final, and checks its timestamp.
fn assert_final_time(cluster: &Cluster, nonce: u64, years_ahead: u64) {
    let are_ready =
        |status: &Value| status["nodes"].as_array().unwrap().iter().all(|it| it["state"] == "ready");
    status_once(cluster, "every node is ready", are_ready);
    let now = || UNIX_EPOCH.elapsed().unwrap().as_secs() + years_ahead * YEAR;
    let (gateway, trade, sent) = (cluster.gateway(0), trade(0, nonce, 1), now());
    let number = gateway.send(&trade)["blockNumber"].take();
    gateway.reaches("final", &trade);
    let timestamp = gateway.call(SWAP_ON, "eth_getBlockByNumber", json!([number, false]))["timestamp"].take();
    let timestamp: u64 = serde_json::from_value::<U64>(timestamp).unwrap().to();
    assert!((sent - 15..=now()).contains(&timestamp), "it was sent at {sent}, and ran at {timestamp}");
}

#[test]
fn no_timestamp_follows_them_running_or_after_a_full_stop_until_the_operator_vouches() {
    let cluster = stopped_cluster();
    let running = start_all(&cluster);
    assert_final_time(&cluster, 1, 0);
    add_a_year(&cluster, AHEAD);
    status_once(&cluster, "the gap is named", asks_for_a_vouch);
    assert_final_time(&cluster, 2, 0);

    drop(running);
    let _running = start_all(&cluster);
    let stopped = status_once(&cluster, "the gap is named", asks_for_a_vouch);
    let idle = status_once(&cluster, "every sealed slot is verified", |it| {
        it["verified_slot"] == stopped["sealed_slot"]
    });
    assert_eq!(idle["stall"]["role"], "log");
    std::thread::sleep(Duration::from_secs(3));
    assert!(exits(0, &mut cluster.command(&["status"])).contains("time stopped at"));
    assert_eq!(cluster.status()["sealed_slot"], stopped["sealed_slot"]);
    let is_well =
        |node: &Value| node["state"] == "ready" || node["role"] == "builder" || node["role"] == "gateway";
    status_once(&cluster, "the rest are ready", |status| {
        status["nodes"].as_array().unwrap().iter().all(is_well)
    });
    // With no builder a gateway is not ready, but it serves reads.
    let http = Http::new(&cluster.url(0), Duration::from_secs(30));
    until("a read", || {
        http.call::<Value>(Some(FEE_ON), "eth_getBalance", json!([Address::ZERO, "latest"])).ok()
    });
    assert_eq!(fees_paid(&cluster.gateway(0), "latest"), 3);

    exits(0, &mut cluster.command(&["vouch", "--time"]));
    assert_final_time(&cluster, 3, 1);
}

#[test]
fn a_restore_with_no_voters_disk_does_not_renew_the_hour() {
    let cluster = stopped_cluster();
    set_minutes(&cluster, AHEAD, 50);
    let running = start_all(&cluster);
    let jumped = status_once(&cluster, "time has jumped", |status| {
        status["time"]["network"].as_u64() > Some(UNIX_EPOCH.elapsed().unwrap().as_secs() + 2900)
            && status["sealed_slot"].is_u64()
    });
    let shown_by = jumped["sealed_slot"].as_u64().map(|sealed| sealed + 3);
    status_once(&cluster, "the jump is archived", |status| status["archived_slot"].as_u64() > shown_by);
    drop(running);
    for voter in cluster.nodes().iter().filter(|node| node.name.starts_with("log-")) {
        fs::remove_dir_all(cluster.dir.path().join("data").join(&voter.name)).unwrap();
    }
    exits(0, &mut cluster.command(&["restore"]));
    set_minutes(&cluster, AHEAD, 100);
    let _running = start_all(&cluster);
    let status = status_once(&cluster, "the clocks are read", |status| status["time"]["clocks"].is_u64());
    assert!(asks_for_a_vouch(&status), "{}", status["time"]);
}

#[test]
fn up_needs_one_flag_after_a_year_stopped_and_nothing_after_a_year_suspended() {
    let mut cluster = stopped_cluster();
    add_a_year(&cluster, AHEAD);
    cluster.up = Some(start(&cluster, &["up", "--vouch-time"]));
    assert_final_time(&cluster, 1, 1);
    let later = cluster.status()["time"]["network"].as_u64().unwrap() + YEAR;
    add_a_year(&cluster, SUSPENDED);
    let moved =
        status_once(&cluster, "time has moved", |status| status["time"]["network"].as_u64() >= Some(later));
    let sealed = moved["sealed_slot"].as_u64().unwrap();
    status_once(&cluster, "the builder has heard", |status| {
        status["sealed_slot"].as_u64() > Some(sealed + 3)
    });
    assert_final_time(&cluster, 2, 2);
}

#[test]
fn no_timestamp_follows_a_clock_that_is_set_ahead_while_up_runs() {
    let mut cluster = stopped_cluster();
    start_up(&mut cluster);
    assert_final_time(&cluster, 1, 0);
    add_a_year(&cluster, AHEAD);
    std::thread::sleep(Duration::from_secs(3));
    assert_final_time(&cluster, 2, 0);
    status_once(&cluster, "the gap is named", asks_for_a_vouch);
}

#[test]
fn up_that_starts_with_its_clock_far_behind_waits_until_that_is_right() {
    let mut cluster = stopped_cluster();
    add_a_year(&cluster, AHEAD);
    let nodes = start_all(&cluster);
    status_once(&cluster, "the gap is named", asks_for_a_vouch);
    exits(0, &mut cluster.command(&["vouch", "--time"]));
    assert_final_time(&cluster, 1, 1);
    drop(nodes);

    set_minutes(&cluster, AHEAD, 0);
    start_up(&mut cluster);
    status_once(&cluster, "the clocks are read", |status| status["time"]["clocks"].is_u64());
    std::thread::sleep(Duration::from_secs(3));
    let status = status_once(&cluster, "the time is told", |status| status["time"]["clocks"].is_u64());
    assert!(asks_for_a_vouch(&status), "it vouched for a slow clock: {}", status["time"]);
    add_a_year(&cluster, AHEAD);
    status_once(&cluster, "time runs", |status| status["time"]["network"].is_u64());
    assert_final_time(&cluster, 2, 1);
}

#[test]
fn up_asks_before_it_follows_a_clock_that_is_hours_ahead() {
    let mut cluster = stopped_cluster();
    set_minutes(&cluster, AHEAD, 2 * 60);
    start_up(&mut cluster);
    status_once(&cluster, "the clocks are read", |status| status["time"]["clocks"].is_u64());
    std::thread::sleep(Duration::from_secs(3));
    let status = status_once(&cluster, "the time is told", |status| status["time"]["clocks"].is_u64());
    assert!(asks_for_a_vouch(&status), "it vouched for a fast clock: {}", status["time"]);
}

#[test]
fn up_resumes_unasked_after_any_stop_that_the_time_since_boot_confirms() {
    let mut cluster = stopped_cluster();
    add_a_year(&cluster, SUSPENDED);
    start_up(&mut cluster);
    assert_final_time(&cluster, 1, 1);
}
