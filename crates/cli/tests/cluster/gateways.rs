//! A gateway stores nothing, so a restarted one must learn everything again.

use crate::{
    CHAINS, SWAP_ON,
    harness::{Cluster, Gateway, Node, Restarted, exits, slot_of, until},
    trade,
};
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    run::{Http, RpcFailure},
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::ChainIds;
use serde_json::{Value, json};
use std::time::Duration;

fn restart_gateway(cluster: &Cluster) -> (Restarted, Gateway) {
    let node = cluster.node("gateway-1");
    node.kill();
    let restarted = Restarted::once_stopped(&node);
    until("the gateway answers", || cluster.gateway(1).answers().then_some(()));
    (restarted, cluster.gateway(1))
}

#[test]
fn a_gateway_that_starts_during_a_redo_reports_revoked() {
    let cluster = Cluster::up(&["--slot-ms", "4000"]);
    let builders = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "builder"));
    let signed = trade(0, 0, 1);
    let slot = slot_of(&cluster.gateway(0).send(&signed));
    // With no builder, the redo stays unfinished.
    builders.iter().for_each(|builder| builder.kill());
    let depth = cluster.status()["sealed_slot"].as_u64().unwrap() + 1 - slot;
    exits(0, &mut cluster.command(&["reorg", "--depth", &depth.to_string()]));

    let (_process, gateway) = restart_gateway(&cluster);
    let revoked = json!({"state": "revoked", "slot": null, "chains": CHAINS.map(|chain| chain.id(ChainIds::TEST)), "revisions": 1});
    for gateway in [&cluster.gateway(0), &gateway] {
        assert_eq!(gateway.call(SWAP_ON, "flotilla_getTransactionStatus", json!([signed.hash])), revoked);
        assert_eq!(gateway.receipt(SWAP_ON, &signed), Value::Null);
    }

    let _builder = Restarted::once_stopped(&builders[0]);
    assert_eq!(gateway.reaches("executed", &signed)["revisions"], 1);
}

fn pending_nonce(cluster: &Cluster, gateway: u16, user: usize) -> Value {
    nonce_at("pending", cluster, gateway, user)
}

fn nonce_at(tag: &str, cluster: &Cluster, gateway: u16, user: usize) -> Value {
    let (http, params) = (
        Http::new(&cluster.url(gateway), Duration::from_secs(60)),
        json!([dev_accounts()[user].address, tag]),
    );
    until("the nonce is known", || http.call(Some(SWAP_ON), "eth_getTransactionCount", params.clone()).ok())
}

#[test]
fn a_pending_nonce_waits_for_a_redo_only_if_that_may_use_it() {
    let cluster = &Cluster::up(&["--gateways", "3", "--chains", "7", "--slot-ms", "60000"]);
    let builders = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "builder"));
    cluster.gateway(0).send(&payment(0, 0, 1, 1));
    builders.iter().for_each(|builder| builder.kill());
    let competing = payment(2, 0, 1, 1).raw.to_string();
    exits(0, &mut cluster.command(&["reorg", "--depth", "0", "--first", &competing]));
    let _restarted = restart_gateway(cluster);
    cluster.gateway(0).balance(SWAP_ON, dev_accounts()[0].address, "latest");

    let (nonces, _builder) = std::thread::scope(|threads| {
        let owed = [("pending", 0), ("pending", 2), ("latest", 0), ("latest", 2)];
        let ask =
            |gateway| owed.map(|(tag, user)| threads.spawn(move || nonce_at(tag, cluster, gateway, user)));
        let asked = [0, 1, 2].map(ask);
        for tag in ["pending", "latest"] {
            assert_eq!([0, 1, 2].map(|gateway| nonce_at(tag, cluster, gateway, 1)), ["0x0"; 3]);
        }
        let builder = Restarted::once_stopped(&builders[0]);
        (asked.map(|asked| asked.map(|nonce| nonce.join().unwrap())), builder)
    });
    assert_eq!(nonces, [["0x1"; 4]; 3]);
}

#[test]
fn a_pending_nonce_counts_a_sync_send_that_timed_out() {
    let cluster = Cluster::up(&["--gateways", "3", "--chains", "7"]);
    // Gateway 0 has the accounts from now on, and no builder does.
    (0..10).for_each(|user| assert_eq!(pending_nonce(&cluster, 0, user), "0x0"));
    // `None` if the send was no longer held, since a gateway may refuse it.
    let while_paused = |role: &str, gateway, user: usize, nonce: u64| {
        let nodes = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == role));
        let (http, signed) =
            (Http::new(&cluster.url(gateway), Duration::from_secs(60)), payment(user, nonce, 1, 1));
        let call = |method, params| http.call::<Value>(Some(SWAP_ON), method, params).ok();
        nodes.iter().for_each(Node::suspend);
        call("eth_sendRawTransactionSync", json!([signed.raw, 100]));
        let counted = call("eth_getTransactionCount", json!([dev_accounts()[user].address, "pending"]));
        let held = call("flotilla_getTransactionStatus", json!([signed.hash]));
        nodes.iter().for_each(Node::resume);
        until("it has a receipt", || cluster.gateway(gateway).offer(&signed));
        held.filter(|held| held["state"] == "pending").map(|_| {
            assert_eq!(counted, Some(json!(format!("{:#x}", nonce + 1))), "gateway {gateway}, {role}")
        })
    };
    for (gateway, first) in [(0, 0), (2, 5)] {
        (first..first + 5)
            .find_map(|user| while_paused("chain", gateway, user, 0))
            .expect("it waits for its keys");
        (1..=5)
            .find_map(|nonce| while_paused("builder", gateway, first, nonce))
            .expect("it waits for a builder");
    }
}

#[test]
fn a_restarted_gateway_serves_long_final_slots_as_they_were() {
    let cluster = Cluster::up(&["--slot-ms", "250"]);
    let (gateway, signed) = (cluster.gateway(1), trade(0, 0, 1));
    let slot = slot_of(&gateway.send(&signed));
    let (hash, number) = (signed.hash, format!("{slot:#x}"));
    let answers = |gateway: &Gateway, chain| {
        let block_hash = gateway.receipt(chain, &signed)["blockHash"].take();
        let calls = [
            ("eth_getTransactionReceipt", json!([hash])),
            ("eth_getTransactionByHash", json!([hash])),
            ("eth_getBlockByNumber", json!([number, true])),
            ("eth_getBlockByHash", json!([block_hash, false])),
            ("eth_getBlockReceipts", json!([number])),
            ("eth_getLogs", json!([{"fromBlock": "0x0", "toBlock": "finalized"}])),
            ("flotilla_getJournal", json!([hash])),
            ("flotilla_getTransactionStatus", json!([hash])),
            ("flotilla_getSlot", json!([number])),
        ];
        calls.map(|(method, params)| (method, gateway.call(chain, method, params)))
    };
    gateway.reaches("final", &signed);
    let before = CHAINS.map(|chain| answers(&gateway, chain));
    for (method, answer) in &before[0] {
        assert!(!answer.is_null() && *answer != json!([]), "{method} gave {answer}");
    }

    // Past the 32 slots for which chain nodes keep old state.
    until("the slot is old", || (cluster.status()["final_slot"].as_u64()? > slot + 40).then_some(()));
    let (_process, gateway) = restart_gateway(&cluster);
    assert_eq!(CHAINS.map(|chain| answers(&gateway, chain)), before);
}

/// Abandons the slot of `receipt` and all later ones.
fn revoke(cluster: &Cluster, receipt: &Value, first: &[&Signed]) {
    // One slot more than is needed, in case another is sealed meanwhile.
    let status = cluster.status();
    let [sealed, finalized] = ["sealed_slot", "final_slot"].map(|height| status[height].as_u64().unwrap());
    let depth = (sealed + 2 - slot_of(receipt)).min(sealed - finalized);
    let first = first.iter().flat_map(|signed| ["--first".into(), signed.raw.to_string()]);
    exits(0, cluster.command(&["reorg", "--depth", &depth.to_string()]).args(first));
}

pub fn payment(from: usize, nonce: u64, to: usize, value: u128) -> Signed {
    let signer = &mut Signer::new((from, nonce, value));
    Unsigned::transfer(SWAP_ON, dev_accounts()[to].address, value).sign(
        dev_accounts()[from],
        nonce,
        signer,
        ChainIds::TEST,
    )
}

#[test]
fn a_restarted_gateway_counts_every_revoked_receipt() {
    let cluster = Cluster::up(&["--slot-ms", "2000"]);
    let gateway = cluster.gateway(0);
    until("there are records to abandon", || (cluster.status()["sealed_slot"].as_u64()? >= 2).then_some(()));
    let (competing, outbid) = (trade(0, 0, 1), trade(1, 0, 1));
    let receipt = gateway.send(&competing);
    gateway.send(&outbid);
    revoke(&cluster, &receipt, &[&competing]);
    gateway.reaches("executed", &outbid);
    revoke(&cluster, &gateway.receipt(SWAP_ON, &competing), &[&trade(1, 0, 20)]);
    gateway.reaches("dropped", &outbid);

    // The rival spends all that the transaction needs, so it fails. Paying its sender does not bring it back.
    let most = gateway.balance(SWAP_ON, dev_accounts()[2].address, "latest").to::<u128>() / 4 * 3;
    let resent = payment(2, 1, 3, most);
    let receipt = gateway.send(&payment(2, 0, 3, 1));
    gateway.send(&resent);
    revoke(&cluster, &receipt, &[&payment(2, 0, 3, most)]);
    gateway.send(&payment(3, 0, 2, most));
    assert_eq!(until("it has a receipt", || gateway.offer(&resent))["gasUsed"], "0x0");

    let statuses = |gateway: &Gateway| {
        [("final", &competing), ("dropped", &outbid), ("final", &resent)]
            .map(|(state, signed)| gateway.reaches(state, signed)["revisions"].as_u64().unwrap())
    };
    let remembered = statuses(&gateway);
    // The last reorg may have reached the first transaction too.
    assert!(matches!(remembered, [2 | 3, 2, 1]), "{remembered:?}");
    let (_process, restarted) = restart_gateway(&cluster);
    assert_eq!(statuses(&restarted), remembered);
}

#[test]
fn a_gateway_that_was_cut_off_across_a_reorg_gives_no_abandoned_receipt() {
    let cluster = Cluster::up(&["--fault-injection"]);
    let (connected, cut_off, signed) = (cluster.gateway(0), cluster.gateway(1), payment(0, 0, 1, 1));
    cut_off.send(&payment(2, 0, 1, 1));
    cluster.isolate("gateway-1", Duration::from_secs(3));
    let abandoned = connected.send(&signed);
    revoke(&cluster, &abandoned, &[]);
    connected.reaches("executed", &signed);
    let standing = connected.receipt(SWAP_ON, &signed);
    assert_ne!(standing["blockHash"], abandoned["blockHash"]);
    assert_eq!(cut_off.send(&signed), standing);
}

#[test]
fn a_gateway_that_takes_nothing_does_not_refuse_what_it_gave_a_receipt_long_ago() {
    let cluster = Cluster::up(&["--slot-ms", "250"]);
    let old = payment(0, 0, 1, 1);
    let slot = slot_of(&cluster.gateway(0).send(&old));
    // Past the 16 final slots that a gateway holds.
    until("the slot is old", || (cluster.status()["final_slot"].as_u64()? > slot + 18).then_some(()));
    cluster.nodes().iter().filter(|node| node.role == "builder").for_each(|builder| builder.kill());

    let http = Http::new(&cluster.url(0), Duration::from_secs(60));
    let code = |signed: &Signed| match http.call::<Value>(
        Some(SWAP_ON),
        "eth_sendRawTransactionSync",
        json!([signed.raw, 100]),
    ) {
        Err(RpcFailure::Answered(error)) => error.code,
        other => panic!("{other:?}"),
    };
    let mut nonces = 0..;
    until("the gateway is out of touch", || (code(&payment(1, nonces.next()?, 2, 1)) == 5).then_some(()));
    assert_eq!(code(&old), -32011);
}

#[test]
fn a_gateway_with_no_builder_gives_the_receipt_of_an_old_transaction_that_it_has_shown() {
    let cluster = Cluster::up(&["--slot-ms", "250"]);
    let signed = trade(0, 0, 1);
    let receipt = cluster.gateway(0).send(&signed);
    let is_old = || (cluster.status()["final_slot"].as_u64()? > slot_of(&receipt) + 40).then_some(());
    until("the slot is old", is_old);
    cluster.nodes().iter().filter(|node| node.role == "builder").for_each(|builder| builder.kill());

    let (_process, gateway) = restart_gateway(&cluster);
    gateway.reaches("final", &signed);
    assert_eq!(gateway.send(&signed), receipt);
}

#[test]
fn a_refusal_is_definite_after_a_takeover_also_for_a_copy_that_found_the_transaction_pending() {
    let cluster = Cluster::up(&["--chains", "8"]);
    let (gateway, signed) = (cluster.gateway(0), payment(0, 0, 1, 1));
    // No builder can read the sender's account.
    cluster.nodes().iter().filter(|node| node.role == "chain").for_each(|node| node.kill());
    let builder = cluster.node(cluster.status()["active_builder"].as_str().unwrap());
    // So it stays pending past the deadline.
    builder.suspend();
    let url = cluster.url(0);
    let code = || {
        let http = Http::new(&url, Duration::from_secs(60));
        match http.call::<Value>(Some(SWAP_ON), "eth_sendRawTransactionSync", json!([signed.raw])) {
            Err(RpcFailure::Answered(error)) => error.code,
            other => panic!("{other:?}"),
        }
    };
    let codes = std::thread::scope(|scope| {
        let first = scope.spawn(code);
        until("it is pending", || {
            let known = gateway.call(SWAP_ON, "eth_getRawTransactionByHash", json!([signed.hash]));
            (!known.is_null()).then_some(())
        });
        let second = scope.spawn(code);
        builder.kill();
        [first, second].map(|send| send.join().unwrap())
    });
    assert_eq!(codes, [-32005; 2]);
    assert_eq!(code(), -32005);
}

#[test]
fn a_gateway_that_was_paused_through_a_reorg_gives_no_revoked_receipt() {
    let cluster = Cluster::up(&["--gateways", "3", "--chains", "7", "--slot-ms", "60000"]);
    let other = cluster.gateway(0);
    for (user, paused) in [(0, 1), (1, 2)] {
        let node = cluster.node(&format!("gateway-{paused}"));
        let http = Http::new(&cluster.url(paused), Duration::from_secs(60));
        let through_a_reorg = |nonce| {
            let [first, second] = [nonce, nonce + 1].map(|nonce| payment(user, nonce, 2, 1));
            let send = || {
                http.call::<Value>(
                    Some(SWAP_ON),
                    "eth_sendRawTransactionSync",
                    json!([second.raw, null, {"resend": true}]),
                )
                .ok()
            };
            let (revoked, answer) = std::thread::scope(|threads| {
                let waiting = threads.spawn(|| until("the waiting send has a receipt", send));
                cluster.gateway(paused).reaches("pending", &second);
                node.suspend();
                other.send(&first);
                let revoked = other.send(&second);
                exits(0, &mut cluster.command(&["reorg", "--depth", "0"]));
                node.resume();
                (revoked, waiting.join().unwrap())
            });
            // If its slot was sealed first, the reorg has missed it.
            let standing = other.receipt(SWAP_ON, &second);
            assert_eq!(answer, standing, "gateway {paused}");
            standing["blockHash"] != revoked["blockHash"]
        };
        assert!([0, 2].into_iter().any(through_a_reorg), "no reorg revoked it");
    }
}
