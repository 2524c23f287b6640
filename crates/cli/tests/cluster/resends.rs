//! Sending a transaction that is pending or has executed.

use crate::{
    SWAP_ON,
    gateways::payment,
    harness::{Cluster, Node, Restarted, STALLS, despite_deadlines, exits, slot_of, until},
};
use flotilla_load::{
    run::{Http, RpcFailure},
    traffic::Signed,
};
use serde_json::{Value, json};
use std::time::Duration;

#[test]
fn a_copy_that_joins_a_pending_send_shares_its_refusal_for_load() {
    let cluster = Cluster::up(&[]);
    // No builder can read the sender's account now.
    cluster.nodes().iter().filter(|node| node.role == "chain").for_each(Node::kill);
    let (url, signed) = (cluster.url(0), payment(0, 0, 1, 1));
    let send = |resend: bool| {
        let http = Http::new(&url, Duration::from_secs(60));
        match http.call::<Value>(Some(SWAP_ON), SYNC, json!([signed.raw, null, {"resend": resend}])) {
            Err(RpcFailure::Answered(error)) => (error.code, error.data["reason"].clone()),
            other => panic!("{other:?}"),
        }
    };
    // That refusal takes long enough for the others to join.
    let forwarded = || cluster.node("gateway-0").metric("flotilla_gateway_forwarded_total").unwrap_or(0.0);
    until("all are refused for the shard, as one send", || {
        let before = forwarded();
        let errors = std::thread::scope(|threads| {
            [false, false, true]
                .map(|resend| threads.spawn(move || send(resend)))
                .map(|it| it.join().unwrap())
        });
        let are_refused = errors.iter().all(|error| *error == (-32005, json!("shard_unavailable")));
        (are_refused && forwarded() - before == 1.0).then_some(())
    });
}

/// Gateway 2 only sends.
fn cluster(slot_ms: &str) -> Cluster {
    Cluster::up(&["--chains=7", "--chain-nodes=2", "--gateways=3", "--slot-ms", slot_ms])
}

fn each(cluster: &Cluster, role: &str, act: fn(&Node)) {
    cluster.nodes().iter().filter(|node| node.role == role).for_each(act);
}

/// "receipt", "unknown", "unscreened", "unready", the reason for overload, or else the message.
fn answer(cluster: &Cluster, gateway: u16, method: &str, signed: &Signed) -> String {
    answer_after(1, cluster, gateway, method, signed)
}

/// The same, if it is sent again after at most so many `stalls`.
fn answer_after(stalls: u32, cluster: &Cluster, gateway: u16, method: &str, signed: &Signed) -> String {
    let http = Http::new(&cluster.url(gateway), Duration::from_secs(60));
    let params =
        if method == SYNC { json!([signed.raw, null, {"resend": true}]) } else { json!([signed.raw]) };
    match despite_deadlines(&STALLS, stalls, || http.call(Some(SWAP_ON), method, params.clone())).0 {
        Ok(_) => "receipt".into(),
        Err(RpcFailure::Answered(error)) if error.is_unscreened() => "unscreened".into(),
        Err(RpcFailure::Answered(error)) if error.code == 4 => "unknown".into(),
        Err(RpcFailure::Answered(error)) if error.code == 5 => "unready".into(),
        Err(RpcFailure::Answered(error)) => error.data["reason"].as_str().unwrap_or(&error.message).into(),
        Err(other) => other.to_string(),
    }
}

const SYNC: &str = "eth_sendRawTransactionSync";
const PLAIN: &str = "eth_sendRawTransaction";

/// Pays through gateway 0, and waits until the others no longer hold those slots.
fn forgotten_payments(cluster: &Cluster, count: u64) -> Vec<Signed> {
    let payments = Vec::from_iter((0..count).map(|nonce| payment(0, nonce, 1, 1)));
    let last = payments.iter().map(|signed| slot_of(&cluster.gateway(0).send(signed))).max().unwrap();
    for gateway in [1, 2] {
        let status = || cluster.gateway(gateway).call(SWAP_ON, "flotilla_getStatus", json!([]));
        until("they are old", || (status()["finalSlot"].as_u64()? > last + 20).then_some(()));
    }
    payments
}

fn restart(cluster: &Cluster, gateway: u16) -> Restarted {
    let node = cluster.node(&format!("gateway-{gateway}"));
    node.kill();
    let restarted = Restarted::once_stopped(&node);
    until("it answers", || cluster.gateway(gateway).answers().then_some(()));
    restarted
}

#[test]
fn neither_a_higher_fee_nor_a_pause_refuses_a_payment_that_is_long_final() {
    let cluster = cluster("200");
    let mut payments = forgotten_payments(&cluster, 8);
    let _restarted = [1, 2].map(|gateway| restart(&cluster, gateway));
    for (command, refusal) in
        [(&["params", "set", "base_fee=1000000000000000"][..], "base fee"), (&["pause"], "paused")]
    {
        exits(0, &mut cluster.command(command));
        for gateway in [1, 2] {
            let is_refused = || answer(&cluster, gateway, SYNC, &payment(1, 9, 2, 1)).contains(refusal);
            until("a new payment is refused", || is_refused().then_some(()));
            for (method, expected) in [(SYNC, "receipt"), (PLAIN, "already known")] {
                assert_eq!(
                    answer(&cluster, gateway, method, &payments.pop().unwrap()),
                    expected,
                    "{gateway}"
                );
            }
        }
    }
}

#[test]
fn an_old_payment_gets_its_receipt_though_its_resend_is_refused_for_load() {
    let cluster = cluster("200");
    let mut payments = forgotten_payments(&cluster, 40);
    let mut nonce = 0;
    // Gateway 0 remembers them, and the others have never seen them.
    let _restarted = [1, 2].map(|gateway| restart(&cluster, gateway));
    for gateway in [0, 1, 2] {
        until("it is found while a new payment is refused for load", || {
            cluster.gateway(gateway).offer(&payment(1, nonce, 2, 1))?;
            nonce += 1;
            let signed = [payments.pop().expect("none was found"), payment(1, nonce, 2, 1)];
            each(&cluster, "builder", Node::suspend);
            let [old, new] = std::thread::scope(|threads| {
                let send = |signed| answer_after(0, &cluster, gateway, SYNC, signed);
                let sends = signed.each_ref().map(|signed| threads.spawn(move || send(signed)));
                std::thread::sleep(Duration::from_millis(2_000));
                each(&cluster, "builder", Node::resume);
                sends.map(|send| send.join().unwrap())
            });
            // A gateway that is behind, or has given the builders up, does not search.
            assert!(["receipt", "unknown", "unscreened"].contains(&&*old), "{gateway}: {old}");
            (new == "execution" && old == "receipt").then_some(())
        });
    }
}

#[test]
fn a_pause_leaves_a_payment_in_doubt_while_the_history_is_down() {
    let cluster = cluster("200");
    let payments = forgotten_payments(&cluster, 1);
    let _restarted = restart(&cluster, 1);
    exits(0, &mut cluster.command(&["pause"]));
    until("it is refused", || (answer(&cluster, 1, SYNC, &payment(1, 9, 2, 1)) == "paused").then_some(()));
    each(&cluster, "chain", Node::kill);
    assert_eq!(answer(&cluster, 1, SYNC, &payments[0]), "unknown");
}

#[test]
fn a_gateway_with_no_builder_finds_a_payment_that_it_never_saw() {
    let cluster = cluster("200");
    let payments = forgotten_payments(&cluster, 1);
    each(&cluster, "builder", Node::kill);
    let _restarted = [1, 2].map(|gateway| restart(&cluster, gateway));
    for gateway in [2, 1] {
        until("it is found", || (answer(&cluster, gateway, SYNC, &payments[0]) == "receipt").then_some(()));
        assert_eq!(answer(&cluster, gateway, SYNC, &payment(1, 0, 2, 1)), "unready");
    }
}

#[test]
fn a_gateway_that_reaches_no_history_does_not_refuse_an_old_payment() {
    for role in ["log", "chain"] {
        let cluster = cluster("200");
        let payments = forgotten_payments(&cluster, 1);
        [role, "builder"].into_iter().for_each(|role| each(&cluster, role, Node::kill));
        for gateway in [1, 2] {
            let node = cluster.node(&format!("gateway-{gateway}"));
            node.kill();
            let _restarted = Restarted::once_stopped(&node);
            let is_answer =
                |answer: &String| ["receipt", "unknown", "unscreened", "unready"].contains(&&**answer);
            let answer =
                until("it answers", || Some(answer(&cluster, gateway, SYNC, &payments[0])).filter(is_answer));
            assert_eq!(answer, "unscreened", "gateway {gateway} with no {role}");
        }
    }
}

#[test]
fn no_gateway_refuses_what_a_redo_will_execute_or_has() {
    let cluster = cluster("2000");
    let (revoked, competing) = (payment(0, 0, 2, 1), payment(1, 0, 2, 1));
    each(&cluster, "verifier", Node::suspend);
    let slot = slot_of(&cluster.gateway(0).send(&revoked));
    until("it is sealed", || (cluster.status()["sealed_slot"].as_u64()? >= slot).then_some(()));
    each(&cluster, "builder", Node::suspend);
    let depth = cluster.status()["sealed_slot"].as_u64().unwrap() + 1 - slot;
    exits(
        0,
        &mut cluster.command(&[
            "reorg",
            "--depth",
            &depth.to_string(),
            "--first",
            &competing.raw.to_string(),
        ]),
    );
    let _restarted = restart(&cluster, 2);
    let http = Http::new(&cluster.url(1), Duration::from_secs(60));
    let probes = std::cell::Cell::new(1);
    until("gateway 1 takes no sends", || {
        let probe = payment(3, probes.replace(probes.get() + 1), 2, 1);
        let answer = http.call::<Value>(Some(SWAP_ON), SYNC, json!([probe.raw, 100]));
        matches!(answer, Err(RpcFailure::Answered(error)) if error.code == 5).then_some(())
    });
    let answers =
        || [1, 2].map(|gateway| [&revoked, &competing].map(|it| answer(&cluster, gateway, SYNC, it)));
    assert_eq!(answers(), [["unknown"; 2]; 2]);

    each(&cluster, "builder", Node::resume);
    each(&cluster, "verifier", Node::resume);
    until("gateway 2 has passed the redo", || cluster.gateway(2).offer(&payment(0, 1, 2, 1)));
    exits(0, &mut cluster.command(&["pause"]));
    // So that it has only the hashes in its extracts to go by.
    ["gateway-0", "gateway-1"].into_iter().for_each(|name| cluster.node(name).kill());
    assert_eq!([&revoked, &competing].map(|it| answer(&cluster, 2, SYNC, it)), ["unknown"; 2]);
}
