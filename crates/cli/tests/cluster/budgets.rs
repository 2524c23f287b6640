//! The heaviest valid transactions, as new work and in a redo, beside another user's payments.

#[allow(dead_code)]
#[path = "../../../machine/tests/machine/asm.rs"]
pub mod asm;
#[path = "../../../engine/tests/engine/heavy.rs"]
mod heavy;

use crate::harness::{Cluster, Gateway, Node, exits, flotilla, slot_of};
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Bytes, U256};
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::{Chain, ChainSet, TX_GAS_CAP};
use heavy::{KINDS, Kind};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::{Map, Value, json};
use std::{collections::BTreeSet, fs};

const HOME: Chain = Chain::new(1).unwrap();
const FAR: Chain = Chain::new(2).unwrap();
/// The most memory that any node may have held at once.
const MOST_MIB: u64 = 1_024;

fn heaviest(kind: Kind, nonce: u64, rng: &mut StdRng) -> Signed {
    let (wallet, max_fee_per_gas) = (dev_accounts()[0], 1_000_000_000);
    let tx = TxEip1559 {
        chain_id: HOME.id(),
        nonce,
        gas_limit: TX_GAS_CAP,
        max_fee_per_gas,
        ..Default::default()
    };
    let tx = kind.shape(tx, FAR, rng);
    let signature = Signer::new(tx.signature_hash()).sign(wallet.secret, tx.signature_hash());
    let envelope = TxEnvelope::from(tx.into_signed(signature));
    let (raw, hash) = (envelope.encoded_2718().into(), *envelope.tx_hash());
    let (gas_limit, declared) = (TX_GAS_CAP, ChainSet::first(2));
    Signed { raw, hash, signer: wallet.address, home: HOME, nonce, gas_limit, declared }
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
    let alloc = dir.path().join("alloc.json");
    let account =
        |(address, code): (Address, Vec<u8>)| (address.to_string(), json!({"code": Bytes::from(code)}));
    fs::write(
        &alloc,
        Value::Object(Map::from_iter(heavy::contracts(FAR).into_iter().map(account))).to_string(),
    )
    .unwrap();
    let cluster = Cluster::up(&["--chains", "2", "--alloc", alloc.to_str().unwrap()]);
    let gateway = cluster.gateway(0);

    // Each gets a frame of its own. The last ones run so fast that a redo has time for more than a part holds.
    let mut kinds = [KINDS, KINDS].concat();
    kinds.shuffle(rng);
    kinds.extend([Kind::LoggedZeros; 100]);
    let (payee, signer) = (Address::repeat_byte(9), &mut Signer::new(seed));
    let (mut sent, mut first_slot) = (Vec::new(), None);
    for (nonce, kind) in (0..).zip(&kinds) {
        let (heavy, payment) = (heaviest(*kind, nonce, rng), Unsigned::transfer(HOME, payee, 1));
        let payment = payment.sign(dev_accounts()[1], nonce, signer);
        let receipt = gateway.call(HOME, "eth_sendRawTransactionSync", json!([heavy.raw]));
        assert_eq!(receipt["status"] == "0x1", *kind != Kind::RevertData, "{kind:?}");
        first_slot.get_or_insert(slot_of(&receipt));
        gateway.send(&payment);
        sent.extend([heavy, payment]);
    }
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
