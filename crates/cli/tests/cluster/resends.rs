//! Sending a transaction that a gateway already holds.

use crate::{
    SWAP_ON,
    gateways::payment,
    harness::{Cluster, Node, until},
};
use flotilla_load::run::{Http, RpcFailure};
use serde_json::{Value, json};
use std::time::Duration;

#[test]
fn a_resend_that_joins_a_pending_send_does_not_share_its_refusal_for_load() {
    let cluster = Cluster::up(&[]);
    // No builder can read the sender's account now.
    cluster.nodes().iter().filter(|node| node.role == "chain").for_each(Node::kill);
    let (url, signed) = (cluster.url(0), payment(0, 0, 1, 1));
    let send = || {
        let http = Http::new(&url, Duration::from_secs(60));
        match http.call::<Value>(Some(SWAP_ON), "eth_sendRawTransactionSync", json!([signed.raw])) {
            Err(RpcFailure::Answered(error)) => (error.code, error.message.contains("already pending")),
            other => panic!("{other:?}"),
        }
    };
    until("one of two sends joins the other", || {
        let mut errors =
            std::thread::scope(|threads| [send; 2].map(|it| threads.spawn(it)).map(|it| it.join().unwrap()));
        errors.sort_unstable();
        (errors == [(-32005, false), (4, true)]).then_some(())
    });
}
