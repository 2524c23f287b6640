//! What the bridge's tests in `tests/clients` cannot do: restart `up`, and make builders misbehave.

use crate::harness::{Cluster, Gateway, Restarted, until};
use alloy_primitives::{B256, Bytes, U256};
use alloy_sol_types::SolValue;
use flotilla_bridge::{Key, Network, Node, unix_time};
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_protocol::{Chain, ChainIds, SYSTEM_ADDRESS, rpc::builder::Misbehave};
use serde_json::{Value, json};
use std::fs;

/// From here an exit calls the system contract, which no delivery does.
const CHAIN: Chain = Chain::new(2).unwrap();
const SECRET: B256 = B256::repeat_byte(7);
const COIN: u128 = 10u128.pow(18);

#[test]
#[ignore = "needs the bridge's contracts, which tests/run builds"]
fn up_resumes_a_bridge_whose_anvil_stopped_an_hour_ago() {
    let flags = ["--bridge", "--chains=2", "--chain-nodes=2"];
    let mut cluster = Cluster::up(&flags);
    let anvil = Node::new(Network::Ethereum, cluster.url(900));
    anvil.request::<Value>("evm_setTime", json!([unix_time() - 3600])).unwrap();
    anvil.request::<Value>("evm_mine", json!([])).unwrap();
    assert!(cluster.stop());
    cluster.resume(&flags);
}

/// Forces a withdrawal, and has builders crash on it in a redo. Returns once it is final.
fn crash_on_an_exit(cluster: &Cluster, gateway: &Gateway) {
    let (user, file) = (Key::derived(SECRET).address(), cluster.dir.path().join("user.key"));
    fs::write(&file, SECRET.to_string()).unwrap();
    let anvil = Node::new(Network::Ethereum, cluster.url(900));
    anvil.request::<()>("anvil_setBalance", json!([user, format!("{COIN:#x}")])).unwrap();
    let funding =
        Unsigned::transfer(CHAIN, user, COIN).sign(dev_accounts()[0], 0, &mut Signer::new(0), ChainIds::TEST);
    gateway.send(&funding);
    gateway.reaches("final", &funding);

    let mut command = cluster.command(&["bridge", "withdraw", "--force", "--chain=2", "--amount=5"]);
    let _running = Restarted(command.arg("--key").arg(file).spawn().unwrap());
    // A takeover may fail a read.
    let chain = Node::new(Network::Flotilla, format!("{}/chain/{CHAIN}", cluster.url(0)));
    let read = |method, at| chain.request::<U256>(method, json!([user, at])).ok();
    let has_used_nonce = |at| read("eth_getTransactionCount", at).filter(|nonce| !nonce.is_zero());
    until("the exit has run", || has_used_nonce("latest"));
    ["builder-0", "builder-1"]
        .into_iter()
        .for_each(|name| cluster.arm(name, Misbehave::CrashOn(SYSTEM_ADDRESS)));
    cluster.command(&["reorg", "--depth=2"]).output().unwrap();
    until("its nonce is used for good", || has_used_nonce("finalized"));
    let balance = until("the gateway answers", || read("eth_getBalance", "finalized"));
    assert!(balance.to::<u128>() < COIN, "the exit has a failed entry");
}

fn is_served(flags: &[&str]) -> bool {
    let size = ["--bridge", "--chains=2", "--chain-nodes=2", "--slot-ms=2000", "--fault-injection"];
    let cluster = Cluster::up(&[&size, flags].concat());
    crash_on_an_exit(&cluster, &cluster.gateway(0));
    let ran_by = cluster.status()["final_slot"].as_u64().unwrap();
    let get = |path: String| -> Option<Value> {
        let mut reply = ureq::get(format!("{}/{path}", cluster.url(901))).call().ok()?;
        serde_json::from_str(&reply.body_mut().read_to_string().ok()?).ok()
    };
    until("an attester signs a checkpoint that has the exit", || {
        let slot = get("slot".into())?.as_u64().filter(|slot| *slot >= ran_by)?;
        let statement: Bytes = get(format!("checkpoint/{slot}"))?["statement"].as_str()?.parse().ok()?;
        let (_, delivered, served) = <(u64, u64, u64)>::abi_decode(&statement[..96]).unwrap();
        (delivered == 1).then_some(served == 1)
    })
}

#[test]
#[ignore = "needs the bridge's contracts, which tests/run builds"]
fn an_exit_that_crashes_builders_in_a_redo_runs_and_a_follower_counts_it_as_served() {
    assert!(is_served(&[]), "it is owed");
}

#[test]
#[ignore = "needs the bridge's contracts, which tests/run builds"]
fn an_exit_that_crashes_builders_in_a_redo_runs_and_an_attester_with_no_state_counts_it_as_served() {
    let exports = tempfile::tempdir().unwrap();
    assert!(is_served(&["--exports", &format!("file://{}", exports.path().display())]), "it is owed");
}
