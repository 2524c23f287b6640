//! Gateways that only send. Here that is gateway 2, which passes its reads on to gateway 0 first.

use crate::{
    CHAINS, SWAP_ON,
    gateways::payment,
    harness::{Cluster, slot_of, until},
    trade,
};
use flotilla_load::{
    dev_accounts,
    run::{Http, RpcFailure},
};
use serde_json::{Value, json};
use std::time::Duration;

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
}

#[test]
fn it_adds_what_it_holds_to_a_full_gateways_answers() {
    let cluster = cluster(&[]);
    let (gateway, early, sender) = (cluster.gateway(2), payment(0, 1, 1, 1), dev_accounts()[0].address);
    let unaffordable = payment(0, 2, 1, u128::MAX);
    for signed in [&early, &unaffordable] {
        assert_eq!(gateway.call(SWAP_ON, "eth_sendRawTransaction", json!([signed.raw])), json!(signed.hash));
    }
    gateway.reaches("pending", &early);
    assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionByHash", json!([early.hash]))["nonce"], "0x1");
    assert_eq!(gateway.call(SWAP_ON, "eth_getTransactionCount", json!([sender, "pending"])), "0x0");

    cluster.gateway(1).send(&payment(0, 0, 1, 1));
    gateway.reaches("refused", &unaffordable);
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
