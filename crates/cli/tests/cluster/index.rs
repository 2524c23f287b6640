//! Receipts while every copy of the transaction index is wrong.

use crate::{
    harness::{Cluster, until},
    trade,
};
use flotilla_load::run::Http;
use serde_json::{Value, json};
use std::time::Duration;

#[test]
fn a_final_receipt_is_never_null_if_its_row_is_lost_or_names_another_slot() {
    let mut cluster = Cluster::up(&["--slot-ms", "400"]);
    let (gateway, trades) = (cluster.gateway(0), [0, 1].map(|nonce| trade(0, nonce, 1)));
    let receipts = trades.each_ref().map(|trade| {
        gateway.send(trade);
        gateway.reaches("final", trade);
        gateway.receipt(trade.home, trade)
    });
    // A gateway that starts then has neither in its memory.
    let stored = cluster.status()["final_slot"].as_u64().unwrap() + 5;
    until("more slots are final", || (cluster.status()["final_slot"].as_u64()? > stored).then_some(()));
    assert!(cluster.stop());

    let mut damaged = 0;
    for node in cluster.nodes().iter().filter(|node| node.role == "chain") {
        let path = cluster.dir.path().join(format!("data/{}/store/history", node.name));
        let database = until("its database is free", || fjall::Database::builder(&path).open().ok());
        let index = database.keyspace("index", Default::default).unwrap();
        let [wrong, lost] = trades.each_ref().map(|it| [&[it.home.number()], &it.hash[..16], &[0]].concat());
        if let Some(location) = index.get(&lost).unwrap() {
            index.insert(wrong, location).and_then(|()| index.remove(lost)).unwrap();
            damaged += 1;
        }
    }
    assert_eq!(damaged, 2);

    cluster.resume(&[]);
    let http = Http::new(&cluster.url(0), Duration::from_secs(30));
    for (trade, receipt) in trades.iter().zip(receipts) {
        let ask =
            || http.call::<Value>(Some(trade.home), "eth_getTransactionReceipt", json!([trade.hash])).ok();
        assert_eq!(until("it is answered", ask), receipt);
    }
}
