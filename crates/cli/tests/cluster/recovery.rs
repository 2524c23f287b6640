//! One transaction at a time through a builder crash, a reorg and a full stop.

use crate::{
    CHAINS, SETTLE_ON, SWAP_ON, fees_paid,
    gateways::payment,
    harness::{Cluster, Restarted, exits, slot_of, until},
    trade,
};
use flotilla_load::{dev_accounts, run::Http, traffic::Signed};
use flotilla_protocol::{Refusal, rpc::builder::Misbehave};
use serde_json::{Value, json};
use std::{path::Path, time::Duration};

#[test]
fn the_standby_replaces_a_killed_builder_and_no_receipt_changes() {
    let cluster = Cluster::up(&["--slot-ms", "1000"]);
    let gateway = cluster.gateway(0);
    let (before, after) = (trade(0, 0, 1), trade(0, 1, 20));
    let receipt = gateway.send(&before);

    let builder = cluster.node(cluster.status()["active_builder"].as_str().unwrap());
    builder.kill();
    gateway.send_once(&after);
    assert_ne!(cluster.status()["active_builder"], builder.name.as_str());

    assert_eq!(gateway.reaches("final", &after)["revisions"], 0);
    assert_eq!(gateway.reaches("final", &before)["revisions"], 0);
    assert_eq!(cluster.gateway(1).receipt(SWAP_ON, &before), receipt);
    assert_eq!(fees_paid(&gateway, "finalized"), 21);
}

#[test]
fn a_three_slot_reorg_rolls_every_chain_back() {
    let cluster = Cluster::up(&["--slot-ms", "4000"]);
    let gateway = cluster.gateway(0);
    let sealed = || cluster.status()["sealed_slot"].as_u64().unwrap();
    until("there is a record to keep", || (sealed() >= 2).then_some(()));
    let (outbid, redone, rival) = (trade(0, 0, 1), trade(1, 0, 20), trade(0, 0, 300));
    gateway.send(&outbid);
    let slot = slot_of(&gateway.send(&redone));
    let settled = gateway.receipt(SETTLE_ON, &redone);
    assert_eq!(fees_paid(&gateway, "latest"), 21);
    until("both are sealed", || (sealed() >= slot).then_some(()));

    // The rival takes the first transaction's nonce, and one more trade moves the price.
    let extra = trade(2, 0, 4_000);
    let first = ["--first", &rival.raw.to_string(), "--first", &extra.raw.to_string()];
    exits(0, cluster.command(&["reorg", "--depth", "3"]).args(first));

    assert_eq!(gateway.reaches("dropped", &outbid)["revisions"], 1);
    assert_eq!(gateway.reaches("final", &redone)["revisions"], 1);
    for gateway in [gateway, cluster.gateway(1)] {
        for chain in CHAINS {
            assert_eq!(gateway.receipt(chain, &outbid), Value::Null);
            assert_eq!(gateway.receipt(chain, &rival)["status"], "0x1");
        }
        assert_eq!(fees_paid(&gateway, "finalized"), 4_320);
        let resettled = gateway.receipt(SETTLE_ON, &redone);
        assert_ne!(resettled["blockHash"], settled["blockHash"]);
        assert_ne!(resettled["logs"][0]["data"], settled["logs"][0]["data"], "the price has moved");
    }
    let refusal = exits(1, &mut cluster.command(&["reorg", "--depth", "6"]));
    assert!(refusal.contains("final"), "{refusal}");
}

#[test]
fn up_resumes_after_a_stop_with_every_receipt() {
    let mut cluster = Cluster::up(&["--slot-ms", "500"]);
    let (old, recent, new) = (trade(0, 0, 1), trade(0, 1, 20), trade(0, 2, 300));
    let gateway = cluster.gateway(0);
    let old_receipt = gateway.send(&old);
    gateway.reaches("final", &old);
    let recent_receipt = gateway.send(&recent);

    assert!(cluster.stop());
    assert!(cluster.nodes().iter().all(|node| !node.is_running()));
    let refusal = exits(1, &mut cluster.command(&["up", "--chains", "8"]));
    assert!(refusal.contains("--chains 64"), "{refusal}");
    cluster.resume(&[]);

    let gateway = cluster.gateway(1);
    assert_eq!(gateway.receipt(SWAP_ON, &old), old_receipt);
    assert_eq!(gateway.receipt(SWAP_ON, &recent), recent_receipt);
    gateway.send_once(&new);
    gateway.reaches("final", &new);
    assert_eq!(fees_paid(&gateway, "finalized"), 321);
}

#[test]
fn a_node_with_other_parameters_stops_and_says_why() {
    let cluster = Cluster::up(&["--slot-ms", "1000", "--chains", "2"]);
    let config = cluster.dir.path().join("config.toml");
    let edited = std::fs::read_to_string(&config).unwrap().replace("base_fee = 1000000", "base_fee = 7");
    std::fs::write(&config, edited).unwrap();
    for node in ["builder-1", "gateway-1", "verifier-0", "chain-0"].map(|name| cluster.node(name)) {
        node.kill();
        until("it has stopped", || (!node.is_running()).then_some(()));
        let printed = exits(1, &mut cluster.command(&["node", "--name", &node.name]));
        assert!(printed.contains("the `params` in config.toml differ from those of log-"), "{printed}");
    }
}

fn send_briefly(cluster: &Cluster, gateway: u16, signed: &Signed) -> Result<Value, String> {
    let gateway = Http::new(&cluster.url(gateway), Duration::from_secs(30));
    let outcome = gateway.call(
        Some(signed.home),
        "eth_sendRawTransactionSync",
        json!([signed.raw, 1_000, {"resend": true}]),
    );
    outcome.map_err(|error| format!("{error:?}"))
}

#[test]
fn a_transaction_that_killed_a_lone_builder_spares_the_next_though_its_gateway_is_gone() {
    assert_lone_builders_successor_is_spared(|_| {});
}

#[test]
#[should_panic(expected = "the successor ran it untried")]
fn known_k15_a_transaction_that_killed_a_lone_builder_spares_the_next_on_an_empty_disk() {
    assert_lone_builders_successor_is_spared(|data| std::fs::remove_dir_all(data).unwrap());
}

fn assert_lone_builders_successor_is_spared(after_crash: fn(&Path)) {
    let cluster =
        Cluster::up(&["--chains=7", "--slot-ms=500", "--fault-injection", "--chain-nodes=2", "--builders=1"]);
    let (builder, poison) = (cluster.node("builder-0"), payment(0, 0, 9, 1));
    let arm = || cluster.arm("builder-0", Misbehave::CrashOn(dev_accounts()[9].address));
    arm();
    until("the builder has crashed", || {
        (cluster.gateway(1).offer(&poison).is_none() && !builder.is_running()).then_some(())
    });
    cluster.node("gateway-1").kill();
    after_crash(&cluster.dir.path().join("data").join(&builder.name));

    let mut successor = Restarted::once_stopped(&builder);
    until("the successor serves", || cluster.gateway(0).offer(&payment(1, 0, 2, 1)));
    arm();
    until("it is refused", || {
        assert!(successor.0.try_wait().unwrap().is_none(), "the successor ran it untried");
        send_briefly(&cluster, 0, &poison)
            .err()
            .filter(|error| error.contains(&Refusal::Poisonous.to_string()))
    });
}

#[test]
fn a_transaction_that_killed_the_builder_spares_the_standby_though_its_gateway_is_gone() {
    let cluster = Cluster::up(&["--chains", "7", "--slot-ms", "500", "--fault-injection", "--chain-nodes=2"]);
    let send = |gateway, signed: &Signed| send_briefly(&cluster, gateway, signed);
    let builders = ["builder-0", "builder-1"].map(|name| cluster.node(name));
    let living = || builders.iter().filter(|builder| builder.is_running()).count();
    cluster.gateway(1).send(&payment(1, 0, 2, 1));
    for builder in &builders {
        cluster.arm(&builder.name, Misbehave::CrashOn(dev_accounts()[9].address));
    }
    // The gateway must be gone before it can name the suspect.
    let (poison, first) = (payment(0, 0, 9, 1), cluster.node("gateway-1"));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            until("a builder has crashed", || (send(1, &poison).is_err() && living() < 2).then_some(()))
        });
        until("a builder has crashed", || (living() < 2).then_some(()));
        first.kill();
    });

    until("the standby serves", || send(0, &payment(1, 1, 2, 1)).ok());
    until("it is refused", || {
        assert_eq!(living(), 1, "the standby ran it untried");
        send(0, &poison).err().filter(|error| error.contains(&Refusal::Poisonous.to_string()))
    });
}
