use super::{
    Origin, Pending,
    tests::{hash, queue},
};
use flotilla_protocol::{Epoch, Origins};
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

fn commit(mut gateway: Pending, origins: &Origins) -> Origin {
    gateway.executed(&hash(0), origins.of(1), Instant::now()).1
}

#[test]
fn copies_get_one_hash_though_the_builder_commits_and_dies_with_no_reply() {
    for epochs in [&[1][..], &[1, 2]] {
        let gateways = [gateway(epochs), gateway(epochs), gateway(&[])];
        let origins = Origins::from_iter([0, 1, 0].map(|nth| gateways[nth].session));
        let found = gateways.map(|gateway| commit(gateway, &origins));
        assert_eq!(found, [Origin::Elsewhere, Origin::Here, Origin::Elsewhere]);
    }
}

#[test]
fn no_send_is_the_origin_of_a_redone_transaction() {
    assert_eq!(commit(gateway(&[1]), &Origins::default()), Origin::Elsewhere);
}

#[test]
fn a_gateway_that_may_have_missed_the_origin_does_not_guess() {
    let skipping = |epochs| {
        let mut gateway = gateway(epochs);
        gateway.skipped_frames();
        gateway
    };
    assert_eq!(commit(skipping(&[1]), &Origins::default()), Origin::Unknown);
    assert_eq!(commit(skipping(&[]), &Origins::default()), Origin::Elsewhere);
    let named = skipping(&[1]);
    let origins = Origins::from_iter([named.session; 2]);
    assert_eq!(commit(named, &origins), Origin::Here);
}
