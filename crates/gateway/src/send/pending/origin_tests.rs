use super::{
    Origin, Pending,
    tests::{hash, queue},
};
use flotilla_protocol::{Epoch, Session};
use std::time::Instant;

/// A gateway with one send, which it has forwarded in these epochs. No builder has replied.
fn gateway(epochs: &[Epoch]) -> Pending {
    let mut pending = Pending::default();
    drop(queue(&mut pending, 0, Instant::now()));
    for epoch in epochs {
        pending.reroute(*epoch);
        assert_eq!(pending.take_batch(*epoch, 1, Instant::now()).len(), 1);
    }
    pending
}

fn commit(mut gateway: Pending, named: Option<Session>) -> Origin {
    gateway.executed(&hash(0), named, Instant::now()).1
}

#[test]
fn copies_get_one_hash_though_the_builder_commits_and_dies_with_no_reply() {
    for epochs in [&[1][..], &[1, 2]] {
        let gateways = [gateway(epochs), gateway(epochs), gateway(&[])];
        let named = Some(gateways[1].session);
        let found = gateways.map(|gateway| commit(gateway, named));
        assert_eq!(found, [Origin::Elsewhere, Origin::Here, Origin::Elsewhere]);
    }
}

#[test]
fn no_send_is_the_origin_of_a_redone_transaction() {
    assert_eq!(commit(gateway(&[1]), None), Origin::Elsewhere);
}

#[test]
fn a_gateway_that_may_have_missed_the_origin_does_not_guess() {
    let skipping = |epochs| {
        let mut gateway = gateway(epochs);
        gateway.skipped_frames();
        gateway
    };
    assert_eq!(commit(skipping(&[1]), None), Origin::Unknown);
    assert_eq!(commit(skipping(&[]), None), Origin::Elsewhere);
    let named = skipping(&[1]);
    let session = named.session;
    assert_eq!(commit(named, Some(session)), Origin::Here);
}
