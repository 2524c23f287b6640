//! The heaviest valid transactions, as new work and in a redo, beside another user's payments.

#[allow(dead_code)]
#[path = "../../../machine/tests/machine/asm.rs"]
pub mod asm;
#[path = "../../../engine/tests/engine/heavy.rs"]
mod heavy;

use crate::harness::{Cluster, Gateway, Node, STALLS, despite_deadlines, exits, flotilla, slot_of, until};
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use asm::*;
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    run::Http,
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::{Chain, ChainIds, ChainSet, TX_GAS_CAP};
use heavy::{KINDS, Kind};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Map, Value, json};
use std::{
    collections::BTreeSet,
    fs,
    time::{Duration, Instant},
};

const HOME: Chain = Chain::new(1).unwrap();
const FAR: Chain = Chain::new(2).unwrap();
/// The most memory that any node may have held at once.
const MOST_MIB: u64 = 1_024;

/// From a development account, with all the gas that it may have.
fn at_the_cap(account: usize, nonce: u64, shape: impl FnOnce(TxEip1559) -> TxEip1559) -> Signed {
    let (wallet, max_fee_per_gas) = (dev_accounts()[account], 1_000_000_000);
    let tx = shape(TxEip1559 {
        chain_id: HOME.id(ChainIds::TEST),
        nonce,
        gas_limit: TX_GAS_CAP,
        max_fee_per_gas,
        ..Default::default()
    });
    let home = if tx.chain_id == FAR.id(ChainIds::TEST) { FAR } else { HOME };
    let signature = Signer::new(tx.signature_hash()).sign(wallet.secret, tx.signature_hash());
    let envelope = TxEnvelope::from(tx.into_signed(signature));
    let (raw, hash) = (envelope.encoded_2718().into(), *envelope.tx_hash());
    let (gas_limit, declared) = (TX_GAS_CAP, ChainSet::first(2));
    Signed { raw, hash, signer: wallet.address, home, nonce, gas_limit, declared, chain_ids: ChainIds::TEST }
}

fn cluster_with(contracts: Vec<(Address, Vec<u8>)>) -> Cluster {
    let account =
        |(address, code): (Address, Vec<u8>)| (address.to_string(), json!({"code": Bytes::from(code)}));
    cluster_of(Value::Object(Map::from_iter(contracts.into_iter().map(account))))
}

fn cluster_of(accounts: Value) -> Cluster {
    let alloc = tempfile::NamedTempFile::new().unwrap();
    fs::write(&alloc, accounts.to_string()).unwrap();
    Cluster::up(&["--chains", "2", "--alloc", alloc.path().to_str().unwrap()])
}

fn peak_mib(node: &Node) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    kib.trim().parse::<u64>().unwrap() >> 10
}

fn outcome(gateway: &Gateway, signed: &Signed) -> [Value; 2] {
    let status = gateway.reaches("final", signed);
    [status["slot"].clone(), status["revisions"].clone()]
}

/// `FLOTILLA_SEED` chooses another order and other data.
#[test]
fn heavy_transactions_of_every_kind_become_final_through_a_reorg_and_cost_nobody_a_receipt() {
    let seed = std::env::var("FLOTILLA_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed);
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_with(heavy::contracts(FAR));
    let gateway = cluster.gateway(0);

    let client = Http::new(&cluster.url(0), Duration::from_secs(30));

    // Each gets a frame of its own. The last ones run so fast that a redo has time for more than a part holds.
    let mut kinds = [KINDS, KINDS].concat();
    kinds.shuffle(rng);
    kinds.extend([Kind::LoggedZeros; 100]);
    let (payee, signer) = (Address::repeat_byte(9), &mut Signer::new(seed));
    let (mut sent, mut first_slot, mut refused) = (Vec::new(), None, 0);
    for (nonce, kind) in (0..).zip(&kinds) {
        let (heavy, payment) =
            (at_the_cap(0, nonce, |tx| kind.shape(tx, FAR, rng)), Unsigned::transfer(HOME, payee, 1));
        let payment = payment.sign(dev_accounts()[1], nonce, signer, ChainIds::TEST);
        // On a busy machine, thousands of cold reads outlast several deadlines, and verifiers fall behind.
        let send = || client.call(Some(HOME), "eth_sendRawTransactionSync", json!([heavy.raw]));
        let (receipt, resent) = despite_deadlines(&[&STALLS[..], &["verification"]].concat(), 3, send);
        let receipt = receipt.unwrap();
        refused += usize::from(!resent.is_empty());
        assert_eq!(receipt["status"] == "0x1", *kind != Kind::RevertData, "{kind:?}");
        first_slot.get_or_insert(slot_of(&receipt));
        gateway.send(&payment);
        sent.extend([heavy, payment]);
    }
    assert!(refused <= kinds.len() / 4, "{refused} heavy calls were refused");
    let depth = cluster.status()["sealed_slot"].as_u64().unwrap() + 1 - first_slot.unwrap();
    exits(0, &mut cluster.command(&["reorg", "--depth", &depth.min(3).to_string()]));

    let outcomes = Vec::from_iter(sent.iter().map(|signed| outcome(&gateway, signed)));
    assert!(outcomes.iter().all(|[_, revisions]| revisions.as_u64() <= Some(1)), "a record was rejected");
    assert_eq!(outcomes.last().unwrap()[1], 1);
    assert_eq!(cluster.gateway(1).balance(HOME, payee, "finalized"), U256::from(kinds.len()));
    for slot in BTreeSet::from_iter(outcomes.iter().map(|[slot, _]| slot.to_string())) {
        let export = dir.path().join(&slot);
        exits(0, cluster.command(&["export", "--slot", &slot]).arg("--out").arg(&export));
        exits(0, flotilla(&["verify"]).arg(&export));
    }
    for node in cluster.nodes() {
        println!("{}: {} MiB", node.name, peak_mib(&node));
        assert!(peak_mib(&node) <= MOST_MIB, "{} held {} MiB", node.name, peak_mib(&node));
    }
}

#[test]
fn a_redo_fails_only_what_has_become_too_costly_to_end_in_its_budget() {
    // Together they take well under a second.
    assert_eq!(spins_failed_of(5, false), 0);
}

/// How many of these end in time depends on the machine. The rules for the rest do not.
#[test]
fn hundreds_of_calls_that_have_become_far_costlier_fail_only_once_the_budget_is_spent() {
    println!("{} failed", spins_failed_of(401, false));
}

#[test]
fn those_that_come_after_the_budget_is_spent_fail_for_their_gas() {
    assert_eq!(spins_failed_of(41, true), 41);
}

/// Redoes one sender's calls that now need hundreds of times their old gas, and then three others' transactions.
/// If `is_held`, that sender first chases keys on another chain, so that the calls wait until that has failed.
fn spins_failed_of(count: u64, is_held: bool) -> usize {
    const BUDGET: Duration = Duration::from_secs(2);
    let [flag, chaser, spinner, steady] = [0xf0, 0xf1, 0xf2, 0xf3].map(Address::repeat_byte);
    let repeat = |start: Asm, body: Asm| {
        let again = asm().push(20_000).ops(&[GAS, GT]).push(start.0.len() as u64).ops(&[JUMPI, STOP]);
        start.ops(&[JUMPDEST]).then(body).then(again).0
    };
    let once_flagged = || asm().address(flag).ops(&[BALANCE]).if_zero(asm().ops(&[STOP]));
    // Each slot's value is part of the next one's key.
    let chase = asm().ops(&[DUP1, SLOAD, ADD, PUSH0, MSTORE]).push(32).ops(&[PUSH0, KECCAK256]);
    let cluster = cluster_with(vec![
        (chaser, repeat(once_flagged().push(1), chase)),
        (spinner, repeat(once_flagged(), asm())),
        (steady, repeat(asm(), asm())),
    ]);
    let (gateway, signer) = (cluster.gateway(0), &mut Signer::new(1));
    let call =
        |account, nonce, to: Address| at_the_cap(account, nonce, |tx| TxEip1559 { to: to.into(), ..tx });
    let payment = Unsigned::transfer(HOME, Address::repeat_byte(9), 1).sign(
        dev_accounts()[3],
        0,
        signer,
        ChainIds::TEST,
    );
    let holder =
        at_the_cap(1, 0, |tx| TxEip1559 { chain_id: FAR.id(ChainIds::TEST), to: chaser.into(), ..tx });
    let held_from = is_held.then(|| slot_of(&gateway.send(&holder)));
    let spins = Vec::from_iter((0..count).map(|nonce| call(1, nonce, spinner)));
    // Each waits for its commit. One at a time, they could spread over more slots than a reorg reaches.
    for together in spins[..spins.len() - 1].chunks(40) {
        let cluster = &cluster;
        std::thread::scope(|threads| {
            together.iter().for_each(|spin| _ = threads.spawn(move || cluster.gateway(0).submit(spin)))
        });
    }
    let sent = [call(1, count - 1, spinner), call(0, 0, chaser), call(2, 0, steady), payment];
    let slots = sent.each_ref().map(|signed| slot_of(&gateway.send(signed)));

    let depth = cluster.status()["sealed_slot"].as_u64().unwrap() + 1 - held_from.unwrap_or(slots[0]);
    let mut reorg = cluster.command(&["reorg", "--depth", &(depth + 1).min(3).to_string()]);
    for chain in [HOME, FAR] {
        let first = Unsigned::transfer(chain, flag, 1).sign(dev_accounts()[4], 0, signer, ChainIds::TEST);
        reorg.args(["--first", &first.raw.to_string()]);
    }
    let before_reorg = Instant::now();
    exits(0, &mut reorg);

    let has_failed = |signed: &Signed| gateway.receipt(HOME, signed)["gasUsed"] == "0x0";
    let last = || gateway.call(HOME, "flotilla_getTransactionStatus", json!([sent[3].hash]));
    until("the redo ends", || Some(last()).filter(|it| it["revisions"] == 1 && it["state"] != "revoked"));
    let took = before_reorg.elapsed();
    assert!((BUDGET..5 * BUDGET).contains(&took), "it took {took:?}");
    for signed in spins.iter().chain(&sent) {
        gateway.reaches("final", signed);
    }
    assert!(sent.iter().all(|signed| gateway.reaches("final", signed)["revisions"] == 1));
    assert!(sent[1..].iter().map(has_failed).eq([true, false, false]));

    // Once one call has failed so do the rest, and each still uses its nonce.
    let failed = Vec::from_iter(spins.iter().map(has_failed));
    assert!(failed.is_sorted());
    let nonce = gateway.call(HOME, "eth_getTransactionCount", json!([sent[0].signer, "finalized"]));
    assert_eq!(nonce, format!("{count:#x}"));
    failed.into_iter().filter(|has_failed| *has_failed).count()
}

#[test]
fn a_walk_down_a_long_list_gets_through_the_trial_after_a_takeover() {
    const NODES: u64 = 200;
    let list = Address::repeat_byte(0xf4);
    // Each slot holds the next one's key, and they are too far apart to guess.
    let key = |node: u64| if node.is_multiple_of(NODES) { B256::ZERO } else { keccak256(node.to_be_bytes()) };
    let storage = Map::from_iter((0..NODES).map(|node| (key(node).to_string(), json!(key(node + 1)))));
    let walk = asm().ops(&[PUSH0, JUMPDEST, SLOAD, DUP1]).push(1).ops(&[JUMPI, STOP]).0;
    let cluster = cluster_of(json!({list.to_string(): {"code": Bytes::from(walk), "storage": storage}}));
    let (gateway, walk) = (cluster.gateway(0), at_the_cap(0, 0, |tx| TxEip1559 { to: list.into(), ..tx }));
    gateway.send(&Unsigned::transfer(HOME, Address::repeat_byte(9), 1).sign(
        dev_accounts()[1],
        0,
        &mut Signer::new(1),
        ChainIds::TEST,
    ));

    // The builder is given it, and never answers.
    let builder = cluster.node(cluster.status()["active_builder"].as_str().unwrap());
    let client = Http::new(&cluster.url(0), Duration::from_secs(30));
    let send = || {
        client.call::<Value>(
            Some(HOME),
            "eth_sendRawTransactionSync",
            json!([walk.raw, null, {"resend": true}]),
        )
    };
    kill_process(Pid::from_raw(builder.pid).unwrap(), Signal::STOP).unwrap();
    let mut outcome = send();
    builder.kill();
    // Its keys are cold, so it may be refused a few times. Each resend comes after the child has been ended.
    for _ in 0..12 {
        outcome = outcome.or_else(|_| {
            std::thread::sleep(Duration::from_millis(2_500));
            send()
        });
    }
    assert_eq!(outcome.unwrap()["status"], "0x1");
}
