//! Gateways that only send. Here that is gateway 2, which passes its reads on to gateway 0 first.

use crate::{
    CHAINS, SWAP_ON,
    gateways::payment,
    harness::{Cluster, Restarted, exits, slot_of, until},
    trade,
};
use flotilla_load::{
    dev_accounts,
    run::{Http, RpcFailure},
};
use flotilla_log::messages::AlterExtracts;
use flotilla_protocol::{
    cluster::{self, Role},
    rpc::builder::Misbehave,
};
use serde_json::{Value, json};
use std::{fs, process::Stdio, time::Duration};

fn cluster(flags: &[&str]) -> Cluster {
    Cluster::up(&[&["--gateways", "3"], flags].concat())
}

#[test]
fn its_answers_are_those_of_a_full_gateway() {
    let cluster = cluster(&["--slot-ms", "4000"]);
    let (full, sending) = (cluster.gateway(1), cluster.gateway(2));
    // Sent together, so that frames hold both gateways' transactions, at home and as guests.
    let receipts = std::thread::scope(|threads| {
        let send = |user| {
            let gateway = if user % 2 == 0 { &sending } else { &full };
            let send = move |nonce| (trade(user, nonce, 1), gateway.send(&trade(user, nonce, 1)));
            threads.spawn(move || Vec::from_iter((0..5).map(send)))
        };
        Vec::from_iter((0..8).map(send))
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect::<Vec<_>>()
    });
    for (signed, receipt) in &receipts {
        assert_eq!(full.receipt(SWAP_ON, signed), *receipt);
        assert_eq!(sending.send(signed), *receipt, "a resend gives the same receipt");
        assert_eq!(
            CHAINS.map(|chain| sending.receipt(chain, signed)),
            CHAINS.map(|chain| full.receipt(chain, signed))
        );
    }
    let calls =
        ureq::get(cluster.node("gateway-2").metrics).call().unwrap().body_mut().read_to_string().unwrap();
    assert!(
        calls.contains("log.new_extracts") && !calls.contains("log.new_shares"),
        "it follows whole frames"
    );
}

#[test]
fn a_false_receipt_from_the_builder_is_revoked() {
    let cluster = cluster(&["--fault-injection", "--slot-ms", "2000"]);
    let (sending, signed) = (cluster.gateway(2), payment(0, 1, 1, 1));
    sending.send(&payment(0, 0, 1, 1));
    cluster.arm(cluster.status()["active_builder"].as_str().unwrap(), Misbehave::WrongReceipt);
    let given = sending.send(&signed);

    let status = sending.reaches("final", &signed);
    assert_eq!(sending.receipt(SWAP_ON, &signed)["gasUsed"], "0x5208");
    assert!(given["gasUsed"] == "0x5208" || status["revisions"] != 0, "it stands: {given}");
    assert_ne!(status["revisions"], 0, "the builder has not lied");
}

#[test]
fn an_extract_that_a_log_node_has_altered_is_read_again() {
    let cluster = cluster(&["--fault-injection"]);
    let (full, sending) = (cluster.gateway(0), cluster.gateway(2));
    let whole_frames = || {
        let log = fs::read_to_string(cluster.dir.path().join("logs/gateway-2.log")).unwrap();
        log.matches("differs from the builder's digest").count()
    };
    sending.send(&trade(0, 0, 1));
    assert_eq!(whole_frames(), 0);
    cluster
        .nodes()
        .iter()
        .filter(|node| node.role == "log")
        .for_each(|node| cluster.arm(&node.name, AlterExtracts));
    for signed in [trade(0, 1, 1), payment(0, 2, 1, 1)] {
        assert_eq!(sending.send(&signed), full.receipt(SWAP_ON, &signed));
    }
    assert!(whole_frames() >= 2, "no extract was altered");
}

#[test]
fn with_no_builder_it_gives_the_receipt_for_a_resend_that_another_gateway_served() {
    let (cluster, signed) = (cluster(&[]), payment(0, 0, 1, 1));
    let receipt = cluster.gateway(0).send(&signed);
    cluster.gateway(2).send(&payment(0, 1, 1, 1));
    ["builder-0", "builder-1"].into_iter().for_each(|name| cluster.node(name).kill());
    assert_eq!(cluster.gateway(2).send(&signed), receipt);
}

#[test]
fn it_adds_what_it_holds_to_a_full_gateways_answers() {
    let cluster = cluster(&[]);
    let (gateway, early, sender) = (cluster.gateway(2), payment(0, 1, 1, 1), dev_accounts()[0].address);
    assert_eq!(gateway.offer(&early), None);
    gateway.reaches("pending", &early);
    assert_eq!(gateway.call(SWAP_ON, "eth_getRawTransactionByHash", json!([early.hash])), json!(early.raw));
    assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionCount", json!([sender, "pending"])), "0x0");

    cluster.gateway(1).send(&payment(0, 0, 1, 1));
    gateway.send(&early);
    assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionCount", json!([sender, "pending"])), "0x2");
}

#[test]
fn it_reads_its_writes_while_one_full_gateway_is_left_and_sends_without_any() {
    let cluster = cluster(&["--fault-injection"]);
    let (gateway, payee) = (cluster.gateway(2), dev_accounts()[1].address);
    let before = gateway.balance(SWAP_ON, payee, "latest").to::<u128>();
    cluster.isolate("gateway-0", Duration::from_secs(60));
    gateway.send(&payment(0, 0, 1, 7));
    assert_eq!(gateway.balance(SWAP_ON, payee, "latest").to::<u128>(), before + 7);

    cluster.node("gateway-1").kill();
    let slot = slot_of(&gateway.send(&payment(0, 1, 1, 7)));
    until("it follows seals", || {
        (gateway.call(SWAP_ON, "flotilla_getStatus", json!([]))["sealedSlot"].as_u64()? >= slot).then_some(())
    });
    let http = Http::new(&cluster.url(2), Duration::from_secs(60));
    match http.call::<Value>(Some(SWAP_ON), "eth_getBalance", json!([payee, "latest"])) {
        Err(RpcFailure::Answered(error)) => assert_eq!(error.code, -32002),
        other => panic!("{other:?}"),
    }
}

/// Waits until gateway 2 has the balance of an account that nobody has read.
fn reads_cold_state(cluster: &Cluster) {
    let http = Http::new(&cluster.url(2), Duration::from_secs(60));
    let stranger = alloy_primitives::Address::repeat_byte(0x51);
    until("it reads", || {
        http.call::<Value>(Some(SWAP_ON), "eth_getBalance", json!([stranger, "latest"])).ok()
    });
}

#[test]
fn it_finds_a_builder_and_a_full_gateway_that_were_added_while_it_ran() {
    let cluster = cluster(&["--chains", "8"]);
    let (original, machines) = (cluster.nodes(), cluster.dir.path().join("more.toml"));
    let machine =
        "[[machine]]\nhost = '127.0.0.1'\ncores = 4\nmemory_gib = 2\nroles = ['builder', 'gateway']";
    fs::write(&machines, machine).unwrap();
    exits(0, cluster.command(&["plan", "--add", "--full-gateways", "3"]).arg(&machines));
    let start =
        |name| Restarted(cluster.command(&["node", "--name", name]).stderr(Stdio::null()).spawn().unwrap());
    let _added = ["builder-2", "gateway-3"].map(start);
    for node in original.iter().filter(|node| node.name != "gateway-2") {
        ["builder", "gateway"].contains(&&*node.role).then(|| node.kill());
    }

    reads_cold_state(&cluster);
    let (http, raw) = (Http::new(&cluster.url(2), Duration::from_secs(60)), payment(0, 0, 1, 1).raw);
    until("it sends", || {
        http.call::<Value>(Some(SWAP_ON), "eth_sendRawTransactionSync", json!([raw, null, {"resend": true}]))
            .ok()
    });
}

#[test]
fn it_leaves_a_full_gateway_that_reaches_the_log_but_no_chain_node() {
    let cluster = cluster(&["--chains", "8"]);
    let path = cluster.dir.path().join("config.toml");
    let mut config: cluster::Cluster = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    for (unused, node) in (900..).zip(config.nodes.iter_mut().filter(|node| node.role == Role::Chain)) {
        node.port = cluster.ports.first + unused;
    }
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    let _restarted = [0, 2].map(|gateway| {
        let node = cluster.node(&format!("gateway-{gateway}"));
        node.kill();
        let restarted = Restarted::once_stopped(&node);
        until("it answers", || cluster.gateway(gateway).answers().then_some(()));
        restarted
    });
    reads_cold_state(&cluster);
}
