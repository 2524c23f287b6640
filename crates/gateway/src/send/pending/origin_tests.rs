use super::{
    Outcome, Pending,
    tests::{hash, queue},
};
use crate::{
    fixtures::{Story, crossing},
    limits,
    receipt::HomeReceipt,
    send::Origin,
};
use flotilla_protocol::{Epoch, Refusal, Session};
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
    gateway.executed(&hash(0), (named, false), Instant::now()).1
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

fn receipt() -> HomeReceipt {
    Story::new(0).execute(vec![crossing(0, true)]).remove(0).find(&hash(0)).unwrap().unwrap().into()
}

#[test]
fn only_an_earlier_run_overrules_a_frame_that_names_the_gateway() {
    let refuse: fn(&mut Pending) = |it| it.refused(1, hash(0), Refusal::NonceTooHigh { expected: 0, got: 1 });
    for end in [refuse, |it| it.searched(&hash(0), Err("it is out of reach".into()))] {
        for (saw_it_run, origin) in [(false, Origin::Here), (true, Origin::Elsewhere)] {
            let mut gateway = gateway(&[1]);
            gateway.skipped_frames();
            end(&mut gateway);
            assert!(gateway.may_have_executed(&hash(0)));
            drop(queue(&mut gateway, 0, Instant::now()));
            assert_eq!(
                gateway.executed(&hash(0), (Some(gateway.session), saw_it_run), Instant::now()).1,
                origin
            );
        }
    }
}

#[test]
fn a_search_that_is_ahead_of_the_frames_ends_only_a_send_that_met_a_gap() {
    let mut gateway = gateway(&[1]);
    let mut outcome = gateway.watch(&hash(0)).unwrap();
    gateway.searched(&hash(0), Ok(receipt()));
    assert!(outcome.try_recv().is_err());
    gateway.skipped_frames();
    gateway.searched(&hash(0), Ok(receipt()));
    assert!(matches!(outcome.try_recv(), Ok(Outcome::ExecutedEarlier(_, Origin::Unknown))));
}

#[test]
fn a_send_that_is_forwarded_during_a_replay_may_be_in_it() {
    let mut gateway = gateway(&[]);
    gateway.is_replaying = true;
    assert_eq!(gateway.take_batch(0, 1, Instant::now()).len(), 1);
    assert_eq!(commit(gateway, None), Origin::Unknown);
}

#[test]
fn of_any_number_of_requests_the_oldest_that_waits_succeeds_and_few_are_handed_a_receipt() {
    let mut gateway = gateway(&[1]);
    let mut outcomes = Vec::from_iter((0..1_000).map(|_| gateway.watch(&hash(0)).unwrap()));
    outcomes.drain(..100);
    let (waiters, origin) = gateway.executed(&hash(0), (Some(gateway.session), false), Instant::now());
    waiters.tell(Outcome::Executed(receipt().into(), origin));
    for (nth, mut outcome) in outcomes.into_iter().enumerate() {
        match outcome.try_recv().unwrap() {
            Outcome::Executed(_, origin) => {
                assert!(nth < limits::RECEIPT_COPIES && (origin == Origin::Here) == (nth == 0), "{nth}");
            }
            other => assert!(
                nth >= limits::RECEIPT_COPIES && matches!(other, Outcome::ExecutedUnseen(..)),
                "{nth}"
            ),
        }
    }
}
