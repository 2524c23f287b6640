//! `params set`, `pause` and `resume`.

use crate::harness::{Cluster, exits, slot_of, until};
use alloy_primitives::{Address, U256};
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    run::RpcFailure,
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::{Chain, ChainIds};
use serde_json::{Value, json};

const HOME: Chain = Chain::new(1).unwrap();
const RECIPIENT: Address = Address::repeat_byte(0x77);

fn up() -> Cluster {
    Cluster::up(&["--chains", "2", "--slot-ms", "500"])
}

fn payment(nonce: u64) -> Signed {
    let unsigned = Unsigned::transfer(HOME, RECIPIENT, 1);
    unsigned.sign(dev_accounts()[0], nonce, &mut Signer::new(nonce), ChainIds::TEST)
}

fn run(cluster: &Cluster, code: i32, line: &str) -> String {
    exits(code, &mut cluster.command(&Vec::from_iter(line.split(' '))))
}

/// Its reason, or else its message.
fn refusal(cluster: &Cluster, nonce: u64) -> String {
    match cluster.gateway(0).try_send(&payment(nonce)) {
        Err(RpcFailure::Answered(error)) => error.data["reason"].as_str().unwrap_or(&error.message).into(),
        other => panic!("{other:?}"),
    }
}

fn hex(number: u64) -> Value {
    json!(format!("{number:#x}"))
}

#[test]
fn each_slot_keeps_its_fee_through_a_reorg_and_a_takeover_and_outsiders_verify_it() {
    let cluster = up();
    let gateway = cluster.gateway(0);
    let verifiers = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "verifier"));
    verifiers.iter().for_each(|node| node.suspend());
    let mut receipts = vec![gateway.send(&payment(0))];
    run(&cluster, 0, &format!("params set base_fee=1500 fee_recipient={RECIPIENT} slot_gas_limit=30000000"));
    receipts.extend([1, 2].map(|nonce| gateway.send(&payment(nonce))));
    assert_eq!([0, 1].map(|at| receipts[at]["effectiveGasPrice"].clone()), [1_000_000, 1500].map(hex));

    // No payment offers this much, so a redo at the newest fee would drop them all.
    run(&cluster, 0, "params set base_fee=1000000000000000 fee_recipient=none");
    assert!(refusal(&cluster, 3).contains("base fee"));
    assert_eq!(gateway.call(HOME, "eth_gasPrice", json!([])), hex(10u64.pow(15)));
    run(&cluster, 0, "pause");
    assert_eq!(gateway.call(HOME, "flotilla_getStatus", json!([]))["paused"], true);
    let builders = ["builder-0", "builder-1"].map(|name| cluster.node(name));
    builders.iter().for_each(|node| node.suspend());
    let status = cluster.status();
    let depth = status["sealed_slot"].as_u64().unwrap() + 1 - slot_of(&receipts[0]);
    println!("{}", run(&cluster, 0, &format!("reorg --depth {depth}")));
    builders
        .iter()
        .for_each(|node| if status["active_builder"] == node.name { node.kill() } else { node.resume() });
    verifiers.iter().for_each(|node| node.resume());
    for (nonce, old) in (0..).zip(&receipts) {
        gateway.reaches("final", &payment(nonce));
        let new = gateway.receipt(HOME, &payment(nonce));
        assert_ne!(new["blockHash"], old["blockHash"]);
        ["status", "blockNumber", "effectiveGasPrice"].iter().for_each(|key| assert_eq!(new[key], old[key]));
    }
    assert_eq!([3, 4].map(|nonce| refusal(&cluster, nonce)), ["paused"; 2]);
    run(&cluster, 0, "resume");
    assert!(refusal(&cluster, 3).contains("base fee"));
    run(&cluster, 0, "params set base_fee=9");
    assert_eq!(gateway.send(&payment(3))["effectiveGasPrice"], hex(9));
    assert_eq!(gateway.balance(HOME, RECIPIENT, "latest"), U256::from(2 * 21_000 * 1500 + 4));

    let (first, paid) = (slot_of(&receipts[0]), slot_of(&receipts[1]));
    let block = gateway.call(HOME, "eth_getBlockByNumber", json!([hex(paid), false]));
    let shown = ["baseFeePerGas", "gasLimit", "miner"].map(|key| block[key].clone());
    assert_eq!(shown, [hex(1500), hex(30_000_000), json!(RECIPIENT)]);
    let history = gateway.call(HOME, "eth_feeHistory", json!([hex(paid - first), hex(paid - 1), []]));
    let fees = history["baseFeePerGas"].as_array().unwrap();
    assert_eq!((fees.first(), fees.last()), (Some(&hex(1_000_000)), Some(&hex(1500))));

    let out = cluster.dir.path().join("export").display().to_string();
    run(&cluster, 0, &format!("export --slot {paid} --out {out}"));
    exits(0, &mut crate::harness::flotilla(&["verify", &out]));
    run(&cluster, 0, "check --records-only");
}

#[test]
fn a_bad_value_is_refused_and_changes_nothing() {
    let cluster = up();
    let before = cluster.status()["settings"].take();
    for (code, changes, cause) in [
        (2, "chains=3", "only base_fee"),
        (2, "base_fee=-1", "whole number"),
        (2, "fee_recipient=0x12", "40 hex digits"),
        (2, "fee_recipient=0xF39Fd6e51aad88F6F4ce6aB8827279cffFb92266", "checksum"),
        (1, "base_fee=5 base_fee=6", "twice"),
        (1, "base_fee=1000000000000001", "base_fee must be from 0 to"),
        (1, "base_fee=5 slot_gas_limit=21000", "slot_gas_limit must be from 16777216"),
        (1, "fee_recipient=0x000000000000000000000000000000000000f107", "reserved"),
        (2, "priority_calls=1:0x7777777777777777777777777777777777777777", "CHAIN:ADDRESS:SELECTOR"),
        (2, "priority_calls=1:0x7777777777777777777777777777777777777777:0x1234", "8 hex digits"),
        (
            1,
            "base_fee=5 priority_calls=3:0x7777777777777777777777777777777777777777:0x12345678",
            "no chain 3",
        ),
        (
            1,
            "base_fee=1000000000000001 priority_calls=1:0x7777777777777777777777777777777777777777:0x12345678",
            "base_fee must",
        ),
    ] {
        let printed = run(&cluster, code, &format!("params set {changes}"));
        assert!(printed.contains(cause), "{printed}");
    }
    assert_eq!((&cluster.status()["settings"], &before["base_fee"]), (&before, &json!(1_000_000)));
    assert_eq!(cluster.status()["priority_calls"], json!([]));
}

#[test]
fn settings_survive_a_restore_from_a_voters_disk_and_from_the_archive_alone() {
    let mut cluster = up();
    let restore_without = |cluster: &mut Cluster, folders: &[&str]| {
        cluster.stop();
        folders.iter().for_each(|folder| std::fs::remove_dir_all(cluster.dir.path().join(folder)).unwrap());
        run(cluster, 0, "restore --replace-log");
        cluster.resume(&[]);
        assert_eq!(refusal(cluster, 0), "paused");
    };
    let await_archive = |cluster: &Cluster| {
        let open = cluster.status()["sealed_slot"].as_u64().unwrap() + 2;
        until("it is archived", || (cluster.status()["archived_slot"].as_u64()? >= open).then_some(()));
    };
    let call = format!("2:{RECIPIENT}:0x12345678");
    run(&cluster, 0, &format!("params set base_fee=1500 priority_calls={call}"));
    await_archive(&cluster);
    // So that only the voters know of the pause.
    cluster.nodes().iter().filter(|node| node.role == "builder").for_each(|node| node.kill());
    let _pausing = crate::harness::Restarted(cluster.command(&["pause"]).spawn().unwrap());
    let leader = until("the log has the pause", || {
        Some(cluster.status())
            .filter(|status| status["settings"]["paused"] == true)
            .map(|it| it["log_leader"].clone())
    });
    let others = ["data/log-0", "data/log-1", "data/log-2"].into_iter().filter(|it| leader != it[5..]);
    restore_without(&mut cluster, &Vec::from_iter(others));
    assert_eq!(cluster.status()["priority_calls"], json!([call]));
    await_archive(&cluster);
    restore_without(&mut cluster, &["data"]);
    assert_eq!(cluster.status()["priority_calls"], json!([call]));
    run(&cluster, 0, "resume");
    assert_eq!(cluster.gateway(0).send(&payment(0))["effectiveGasPrice"], hex(1500));
}

#[test]
fn pause_succeeds_only_once_it_holds() {
    let cluster = up();
    let builders = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "builder"));
    builders.iter().for_each(|node| node.suspend());
    assert!(run(&cluster, 1, "pause").contains("does not hold yet"));
    builders.iter().for_each(|node| node.resume());
    until("it holds", || cluster.command(&["pause"]).output().unwrap().status.success().then_some(()));
    until("sends are refused", || (refusal(&cluster, 0) == "paused").then_some(()));
}

#[test]
fn a_missing_file_does_not_lift_the_bridges_cap_on_the_base_fee() {
    let mut cluster = up();
    assert!(cluster.stop());
    let path = |name| cluster.dir.path().join(name);
    let config = std::fs::read_to_string(path("config.toml")).unwrap();
    std::fs::remove_file(path("genesis.json")).unwrap();
    assert!(run(&cluster, 1, "params set base_fee=200000000").contains("genesis.json"));
    std::fs::write(path("config.toml"), format!("bridge = true\n{config}")).unwrap();
    assert!(run(&cluster, 1, "params set base_fee=200000000").contains("can be at most 100000000 wei"));
}
