//! A block is the same from its seal on, wherever it is read from.

use crate::harness::{Cluster, Gateway, exits, slot_of, until};
use alloy_primitives::Address;
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_protocol::{Chain, ChainIds, Slot};
use serde_json::{Value, json};

const HOME: Chain = Chain::new(1).unwrap();

fn up(slot_ms: &str) -> Cluster {
    Cluster::up(&["--chains", "2", "--hot", "1=4", "--builders", "1", "--slot-ms", slot_ms])
}

fn block(gateway: &Gateway, slot: Slot) -> Value {
    gateway.call(HOME, "eth_getBlockByNumber", json!([format!("{slot:#x}"), true]))
}

#[test]
fn block_0_has_its_root_before_any_slot_is_verified() {
    let early = block(&up("60000").gateway(0), 0);
    let twin = up("200");
    let verified = until("slot 1 is verified", || {
        let mut slot = twin.gateway(0).call(HOME, "flotilla_getSlot", json!(["0x1"]));
        Some(slot["blocks"][0]["parentStateRoot"].take()).filter(Value::is_string)
    });
    assert_eq!((&early["stateRoot"], &early["stateRootBlock"]), (&verified, &json!("0x0")));
}

#[test]
fn blocks_are_as_first_served_after_a_restart_and_after_a_restore_from_the_archive() {
    let mut cluster = up("200");
    let (gateway, mut first) = (cluster.gateway(0), Vec::new());
    for nonce in 0..4 {
        let payment = Unsigned::transfer(HOME, Address::repeat_byte(7), 1);
        let payment = payment.sign(dev_accounts()[0], nonce, &mut Signer::new(nonce), ChainIds::TEST);
        let slots = first.len() as Slot..=slot_of(&gateway.send(&payment));
        first.extend(slots.map(|slot| block(&gateway, slot)));
    }
    let assert_same = |gateway: Gateway| {
        (0..).zip(&first).for_each(|(slot, first)| assert_eq!(&block(&gateway, slot), first));
    };
    until("they are archived", || {
        (cluster.status()["archived_slot"].as_u64()? >= first.len() as Slot).then_some(())
    });
    assert_same(cluster.gateway(1));
    cluster.stop();
    cluster.resume(&[]);
    assert_same(cluster.gateway(0));

    cluster.stop();
    std::fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    assert_same(cluster.gateway(0));
}
