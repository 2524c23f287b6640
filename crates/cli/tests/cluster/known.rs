//! Expected failures, for the README's known issues.

use crate::{
    gateways::payment,
    harness::{Cluster, Restarted, exits, slot_of, until},
};
use flotilla_load::{dev_accounts, run::Http, traffic::Signed};
use flotilla_protocol::rpc::builder::Misbehave;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::{
    fs,
    os::unix::process::ExitStatusExt,
    thread::sleep,
    time::{Duration, Instant},
};

const SMALL: [&str; 6] = ["--chains", "7", "--slot-ms", "500", "--fault-injection", "--chain-nodes=2"];

fn small(flags: &[&str]) -> Cluster {
    Cluster::up(&[&SMALL, flags].concat())
}

/// Whether it comes true within so many seconds.
fn within(seconds: u64, mut is_true: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    until(
        "the time is up",
        || if is_true() { Some(true) } else { (Instant::now() > deadline).then_some(false) },
    )
}

/// Whether it had a receipt within a second.
fn offer(cluster: &Cluster, gateway: u16, signed: &Signed) -> bool {
    let gateway = Http::new(&cluster.url(gateway), Duration::from_secs(30));
    gateway.call::<Value>(Some(signed.home), "eth_sendRawTransactionSync", json!([signed.raw, 1_000])).is_ok()
}

#[tokio::main]
async fn arm(cluster: &Cluster, fault: Misbehave) {
    assert!(cluster.peer("operator", "builder-0").call(&fault, Duration::from_secs(30)).await.unwrap());
}

fn await_ready(cluster: &Cluster) {
    let is_ready = |node: &Value| node["state"] == "ready";
    until("all are ready", || cluster.status()["nodes"].as_array()?.iter().all(is_ready).then_some(()));
}

fn log_of(cluster: &Cluster, node: &str) -> String {
    fs::read_to_string(cluster.dir.path().join(format!("logs/{node}.log"))).unwrap()
}

#[test]
#[should_panic(expected = "K1:")]
fn known_k1_a_restore_keeps_the_open_slots_receipts_that_a_disk_still_has() {
    let mut cluster = Cluster::up(&["--chains", "7", "--slot-ms", "1000", "--builders", "1"]);
    until("a slot is final", || (cluster.status()["final_slot"].as_u64()? > 1).then_some(()));
    // With the builder paused, the slot stays open unless it was sealed just before.
    let (builder, mut nonce) = (Pid::from_raw(cluster.node("builder-0").pid).unwrap(), 0);
    let signed = until("a receipt is in the open slot", || {
        let signed = payment(0, nonce, 1, 1);
        kill_process(builder, Signal::CONT).unwrap();
        offer(&cluster, 0, &signed).then_some(())?;
        let slot = slot_of(&cluster.gateway(0).receipt(signed.home, &signed));
        kill_process(builder, Signal::STOP).unwrap();
        nonce += 1;
        sleep(Duration::from_secs(2));
        (cluster.status()["sealed_slot"].as_u64()? < slot).then_some(signed)
    });
    assert!(cluster.stop());
    // Two of the three disks had it, so one that is left does.
    fs::remove_dir_all(cluster.dir.path().join("data/log-0")).unwrap();
    exits(0, &mut cluster.command(&["restore", "--replace-log"]));
    cluster.resume(&[]);
    assert!(!cluster.gateway(0).receipt(signed.home, &signed).is_null(), "K1: its receipt is void");
}

#[test]
#[should_panic(expected = "K15:")]
fn known_k15_a_transaction_that_killed_a_builder_spares_the_next_though_its_gateway_is_gone() {
    let cluster = small(&["--builders", "1"]);
    let (builder, poison) = (cluster.node("builder-0"), payment(0, 0, 9, 1));
    arm(&cluster, Misbehave::CrashOn(dev_accounts()[9].address));
    until("the builder has crashed", || {
        (!offer(&cluster, 1, &poison) && !builder.is_running()).then_some(())
    });
    cluster.node("gateway-1").kill();

    let mut successor = Restarted::once_stopped(&builder);
    until("the successor serves", || offer(&cluster, 0, &payment(1, 0, 2, 1)).then_some(()));
    arm(&cluster, Misbehave::CrashOn(dev_accounts()[9].address));
    let dies = within(60, || !offer(&cluster, 0, &poison) && successor.0.try_wait().unwrap().is_some());
    assert!(!dies, "K15: the successor ran it untried");
}

#[test]
#[should_panic(expected = "K21:")]
fn known_k21_a_chain_node_whose_tables_cannot_be_read_stops_with_an_error() {
    let cluster = small(&[]);
    let node = cluster.node("chain-0");
    node.kill();
    let mut process = Restarted::once_stopped(&node);
    await_ready(&cluster);
    // The other holder would answer in its place.
    cluster.node("chain-1").kill();
    for table in fs::read_dir(cluster.dir.path().join("data/chain-0/store/tables")).unwrap() {
        fs::File::create(table.unwrap().path()).unwrap();
    }
    let status = until("it has stopped", || {
        offer(&cluster, 0, &payment(0, 0, 1, 1));
        process.0.try_wait().unwrap()
    });
    assert_eq!(status.signal(), None, "K21: a signal ended it, so it named no file");
}

#[test]
#[should_panic(expected = "K23:")]
fn known_k23_a_wrong_record_is_dropped_while_one_verifier_of_two_is_down() {
    let cluster = small(&["--builders", "1", "--verifiers", "2"]);
    cluster.node("verifier-1").kill();
    arm(&cluster, Misbehave::WrongWrite);
    until("it has a receipt", || offer(&cluster, 0, &payment(0, 0, 1, 1)).then_some(()));
    until("it is rejected", || log_of(&cluster, "verifier-0").contains("invalid record").then_some(()));
    assert!(within(10, || cluster.status()["branch"] != 0), "K23: finality waits for the other verifier");
}

#[test]
#[should_panic(expected = "N120:")]
fn known_n120_a_replaced_chain_node_is_ready_only_with_its_old_state() {
    let cluster = small(&["--state-slots", "4096"]);
    let (gateway, node) = (Http::new(&cluster.url(0), Duration::from_secs(30)), cluster.node("chain-0"));
    // A gateway holds the last 16 final slots itself.
    until("slots are old", || (cluster.status()["final_slot"].as_u64()? > 20).then_some(()));
    let reads = |account: usize| {
        let params = json!([dev_accounts()[account].address, "0x2"]);
        gateway.call::<Value>(Some(crate::SWAP_ON), "eth_getBalance", params).is_ok()
    };
    until("old state is served", || reads(0).then_some(()));
    node.kill();
    until("it has stopped", || (!node.is_running()).then_some(()));
    fs::remove_dir_all(cluster.dir.path().join("data/chain-0")).unwrap();
    let _replaced = Restarted::once_stopped(&node);
    await_ready(&cluster);
    cluster.node("chain-1").kill();
    assert!(within(5, || reads(1)), "N120: state within `state_slots` is gone");
}
