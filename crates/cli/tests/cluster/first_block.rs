//! `--first-block`: contracts, clients and auditors all see blocks that go on from another chain's height.

use crate::{
    harness::{Cluster, Follower, Gateway, exits, flotilla, read_json, slot_of, until},
    load::EVERY_KIND,
};
use alloy_primitives::{Address, B256};
use flotilla_load::{dev_accounts, keys::Signer, run::Http, traffic::Unsigned};
use flotilla_protocol::{Chain, ChainIds, HISTORY_ADDRESS};
use serde_json::{Value, json};
use std::{fs, time::Duration};

const FIRST: u64 = 20_000_001;
const HOME: Chain = Chain::new(1).unwrap();
const TELLER: Address = Address::repeat_byte(0x77);

fn hex(number: u64) -> String {
    format!("{number:#x}")
}

/// Logs and returns the block's number, its parent's hash, and that of the block before genesis.
fn teller_code() -> String {
    format!("0x435f52600143034060205263{:08x}4060405260605fa060605ff3", FIRST - 1)
}

fn block(gateway: &Gateway, at: impl Into<Value>) -> Value {
    gateway.call(HOME, "eth_getBlockByNumber", json!([at.into(), true]))
}

/// What the teller says in this block.
fn told(gateway: &Gateway, number: u64) -> String {
    let parent = block(gateway, hex(number - 1))["evmHash"].take();
    format!("0x{number:064x}{}{:x}", &parent.as_str().unwrap()[2..], B256::ZERO)
}

fn assert_numbered(gateway: &Gateway, receipt: &Value) {
    let (number, at) = (slot_of(receipt), &receipt["blockNumber"]);
    let call = |method, params| gateway.call(HOME, method, params);
    assert!((FIRST + 1..FIRST + 10_000).contains(&number), "{number}");
    assert_eq!(receipt["logs"][0]["data"], told(gateway, number));
    assert_eq!(call("eth_call", json!([{"to": TELLER}, at])), told(gateway, number));
    let history = json!({"to": HISTORY_ADDRESS, "data": format!("0x{:064x}", number - 1)});
    assert_eq!(call("eth_call", json!([history, at])), block(gateway, hex(number - 1))["evmHash"]);
    let simulated = call("eth_simulateV1", json!([{"blockStateCalls": [{"calls": [{"to": TELLER}]}]}, at]));
    assert_eq!(simulated[0]["calls"][0]["returnData"], told(gateway, number + 1));

    let own = block(gateway, at.clone());
    assert_eq!((&own["number"], &own["transactions"][0]["blockNumber"]), (at, at));
    assert_eq!(call("eth_getBlockByHash", json!([receipt["blockHash"], true])), own);
    assert_eq!(block(gateway, "earliest")["number"], hex(FIRST));
    assert_eq!([0, FIRST - 1].map(|before| block(gateway, hex(before))), [Value::Null, Value::Null]);
    assert_eq!(call("eth_feeHistory", json!(["0x2", at, []]))["oldestBlock"], hex(number - 1));
    assert_eq!(&call("flotilla_getSlot", json!([at]))["slot"], at);
    assert_eq!(&call("flotilla_getProof", json!([TELLER, [], at]))["slot"], at);
    assert_eq!(call("flotilla_getTransactionStatus", json!([receipt["transactionHash"]]))["slot"], number);
    assert!(
        (number..number + 10_000)
            .contains(&call("flotilla_getStatus", json!([]))["finalSlot"].as_u64().unwrap())
    );

    for (from, to, count) in [(0, number, 1), (number, number, 1), (0, FIRST - 1, 0), (FIRST, number - 1, 0)]
    {
        let filter = json!([{"address": TELLER, "fromBlock": hex(from), "toBlock": hex(to)}]);
        for logs in
            [call("eth_getLogs", filter.clone()), call("flotilla_getLogsAfter", filter)["logs"].take()]
        {
            let numbers = Vec::from_iter(logs.as_array().unwrap().iter().map(slot_of));
            assert_eq!(numbers, vec![number; count], "from {from} to {to}");
        }
    }
}

#[test]
fn blocks_go_on_from_a_dumps_height_for_contracts_clients_and_auditors_and_after_a_restore() {
    let mut cluster = Cluster::stopped();
    let (dump, export) = (cluster.dir.path().join("dump.json"), cluster.dir.path().join("export"));
    let accounts = json!({TELLER.to_string(): {"code": teller_code(), "storage": {"0x0": "0x1"}}});
    fs::write(&dump, json!({"block": {"number": hex(FIRST - 1)}, "accounts": accounts}).to_string()).unwrap();
    let flags =
        ["--chains", "2", "--slot-ms", "300", "--state-slots", "1000", "--alloc", dump.to_str().unwrap()];
    assert!(
        exits(1, cluster.command(&["up", "--first-block", "5"]).args(flags)).contains("below block 20000000")
    );
    cluster.resume(&flags);

    let gateway = cluster.gateway(0);
    let call = Unsigned::new(HOME, TELLER, 0, Vec::new(), 100_000);
    let call = call.sign(dev_accounts()[0], 0, &mut Signer::new(0), ChainIds::TEST);
    let receipt = gateway.send(&call);
    gateway.reaches("final", &call);
    assert_numbered(&gateway, &receipt);
    let before = Http::new(&cluster.url(0), Duration::from_secs(60)).call::<Value>(
        Some(HOME),
        "eth_getBalance",
        json!([TELLER, "0x1"]),
    );
    assert!(before.unwrap_err().to_string().contains("start at 20000001"));

    let number = slot_of(&receipt).to_string();
    exits(0, cluster.command(&["export", "--slot", &number]).arg("--out").arg(&export));
    let online = || flotilla(&["verify", "--gateway", &cluster.url(0), "--slot", &number]);
    for verify in [flotilla(&["verify"]).arg(&export), &mut online(), online().arg("--rebuild")] {
        assert!(exits(0, verify).contains(&format!("valid: slot {number}, 1 transactions")));
    }
    exits(0, &mut cluster.command(&["check", "--records-only"]));
    assert_numbered(&Follower::of(&cluster, &[]).gateway, &receipt);

    until("it is archived", || {
        (cluster.status()["archived_slot"].as_u64()? > slot_of(&receipt) - FIRST).then_some(())
    });
    cluster.stop();
    fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    assert_numbered(&cluster.gateway(0), &receipt);
}

#[test]
fn a_reorg_under_load_passes_its_check_at_any_height() {
    let first = FIRST.to_string();
    let cluster = Cluster::up(&[
        "--workload",
        EVERY_KIND,
        "--slot-ms",
        "500",
        "--first-block",
        &first,
        "--fault-injection",
    ]);
    let [workload, findings] = ["workload.toml", "findings.json"].map(|name| cluster.dir.path().join(name));
    fs::write(
        &workload,
        fs::read_to_string(EVERY_KIND).unwrap() + "[[fault]]\nat = 2\nkind = 'reorg'\ndepth = 2\n",
    )
    .unwrap();
    exits(
        0,
        cluster
            .command(&["load", "--rate", "50", "--seconds", "4"])
            .arg(&workload)
            .arg("--report")
            .arg(&findings),
    );
    assert_eq!(read_json(&findings)["unfinal"], 0);
    exits(0, cluster.command(&["check"]).arg("--report").arg(&findings));
    assert!(read_json(&findings)["compared"]["receipts"].as_u64() > Some(0));
}
