//! A failed entry becomes final only if a reorg revoked its transaction.

use crate::{
    SWAP_ON,
    gateways::payment,
    harness::{Cluster, Gateway, exits, slot_of, until},
};
use alloy_primitives::U256;
use flotilla_load::{dev_accounts, traffic::Signed};
use flotilla_protocol::rpc::builder::Misbehave;

fn cluster() -> Cluster {
    Cluster::up(&["--chains=7", "--chain-nodes=2", "--slot-ms=2000", "--fault-injection"])
}

/// Has the builder fail a payment for no cause, and expects that to be paid in the end.
fn plant(cluster: &Cluster, gateway: &Gateway) {
    let (planted, payee) = (payment(5, 0, 6, 7), dev_accounts()[6].address);
    let before = gateway.balance(SWAP_ON, payee, "latest");
    cluster.arm(cluster.status()["active_builder"].as_str().unwrap(), Misbehave::FailedEntry);
    assert_eq!(gateway.outcome(&planted)["gasUsed"], "0x0", "the builder has not lied");
    gateway.reaches("final", &planted);
    assert_eq!(gateway.receipt(SWAP_ON, &planted)["status"], "0x1", "the false failure is final");
    assert_eq!(gateway.balance(SWAP_ON, payee, "finalized"), before + U256::from(7));
}

/// A payment from an account whose funds a competing transaction then takes.
fn fail_by_reorg(cluster: &Cluster, gateway: &Gateway) -> Signed {
    let most = gateway.balance(SWAP_ON, dev_accounts()[0].address, "latest").to::<u128>() / 3 * 2;
    let (outbid, rival, spending) = (payment(0, 0, 1, 1), payment(0, 0, 1, most), payment(0, 1, 1, most));
    let slot = slot_of(&gateway.send(&outbid));
    gateway.send(&spending);
    let depth = cluster.status()["sealed_slot"].as_u64().unwrap() + 2 - slot;
    exits(
        0,
        &mut cluster.command(&["reorg", "--depth", &depth.to_string(), "--first", &rival.raw.to_string()]),
    );
    until("it has failed", || (gateway.receipt(SWAP_ON, &spending)["gasUsed"] == "0x0").then_some(()));
    spending
}

#[test]
fn a_planted_one_is_rejected_and_its_transaction_runs_while_a_true_one_becomes_final() {
    let cluster = cluster();
    let gateway = cluster.gateway(0);
    until("there is a record to drop", || {
        (cluster.status()["sealed_slot"].as_u64() >= Some(2)).then_some(())
    });
    let failed = fail_by_reorg(&cluster, &gateway);
    assert_eq!(gateway.reaches("final", &failed)["revisions"], 1, "verifiers rejected a true failed entry");
    plant(&cluster, &gateway);
}

#[test]
fn a_planted_fault_that_found_no_frame_ends_with_its_builders_term() {
    let cluster = cluster();
    let (gateway, active) =
        (cluster.gateway(0), || Some(cluster.status()["active_builder"].as_str()?.to_owned()));
    gateway.send(&payment(5, 0, 6, 7));
    let armed = active().unwrap();
    cluster.arm(&armed, Misbehave::FailedEntry);
    cluster.node(&armed).suspend();
    let heir = until("the standby takes over", || active().filter(|name| *name != armed));
    cluster.node(&heir).kill();
    cluster.node(&armed).resume();
    until("the first builds again", || active().filter(|name| *name == armed));
    assert_eq!(gateway.outcome(&payment(5, 1, 6, 7))["status"], "0x1");
}
