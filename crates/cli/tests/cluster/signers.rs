//! The builder takes a gateway's word for a signer. Verifiers must not, even for a sender that they know.

use crate::{
    SWAP_ON,
    gateways::payment,
    harness::{Cluster, slot_of, until},
};
use flotilla_load::dev_accounts;
use flotilla_protocol::rpc::builder::{Down, Lane, Open, Submission, Up};
use serde_json::json;
use std::{fs, time::Duration};

/// Plays a faulty gateway, with the keys of a real one, in whichever epoch the builder serves.
#[tokio::main]
async fn submit(cluster: &Cluster, submission: Submission) {
    let builder = cluster.peer("gateway-1", cluster.status()["active_builder"].as_str().unwrap());
    let in_epoch = async |epoch| {
        let mut stream = builder.stream(&Open { epoch, session: 1 });
        stream.send(&Up::Batch { counted_at: None, transactions: vec![submission.clone()] });
        // The batch goes with the opening, so the builder has read it by its second answer.
        for _ in 0..2 {
            let _: Down = stream.receive().await;
        }
    };
    let first = futures::future::select_all((1..10).map(|epoch| Box::pin(in_epoch(epoch))));
    tokio::time::timeout(Duration::from_secs(30), first).await.expect("the builder served no epoch");
}

#[test]
fn a_transaction_run_as_another_known_sender_is_never_final() {
    let cluster = Cluster::up(&["--slot-ms", "500"]);
    let (gateway, victim) = (cluster.gateway(0), dev_accounts()[0].address);
    // Verifiers take the busiest chain in turn, so each meets the victim.
    let (mut nonce, mut turns) = (0, [0; 3]);
    while turns.iter().any(|sends| *sends < 2) {
        turns[slot_of(&gateway.send(&payment(0, nonce, 2, 1))) as usize % 3] += 1;
        nonce += 1;
    }
    gateway.reaches("final", &payment(0, nonce - 1, 2, 1));

    let theft = payment(1, nonce, 1, 1_000);
    let (raw, hash) = (theft.raw, theft.hash);
    submit(
        &cluster,
        Submission { raw, hash, signer: victim, lane: Lane::default(), waited_ms: 0, expires_at_ms: None },
    );

    let refusal = format!("transaction {hash} is not valid: invalid sender");
    let logs: Vec<_> =
        (0..3).map(|nth| cluster.dir.path().join(format!("logs/verifier-{nth}.log"))).collect();
    let is_refused = || logs.iter().any(|log| fs::read_to_string(log).unwrap().contains(&refusal));
    until("a verifier finds the claim false", || is_refused().then_some(()));
    let later = payment(2, 0, 3, 1);
    gateway.send(&later);
    gateway.reaches("final", &later);
    let used = gateway.call(SWAP_ON, "eth_getTransactionCount", json!([victim, "finalized"]));
    assert_eq!(used, format!("{nonce:#x}"));
}
