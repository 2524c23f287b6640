use super::{Marks, Outcome, Pending, ending::ACKNOWLEDGED_NONCE_WAIT};
use crate::{
    fixtures::{HOME, SIGNER, Story, TARGET, call, crossing, transaction},
    limits,
};
use alloy_primitives::TxHash;
use flotilla_protocol::{Overload, Refusal, rpc::builder::LineId};
use std::time::{Duration, Instant};
use tokio::sync::oneshot::Receiver;

const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 1, reason: Overload::PoolFull };
const USED: Refusal = Refusal::NonceTooLow { expected: 1, got: 0 };

fn hash(nonce: u64) -> TxHash {
    transaction(nonce).hash
}

fn admit(pending: &mut Pending, nonce: u64, now: Instant) -> Option<Receiver<Outcome>> {
    pending.admit(transaction(nonce), &Marks::of(&transaction(nonce)), now).ok()
}

fn queue(pending: &mut Pending, nonce: u64, now: Instant) -> Receiver<Outcome> {
    let outcome = admit(pending, nonce, now).unwrap();
    assert_eq!(pending.take_unrecovered(1).len(), 1);
    pending.recovered(hash(nonce), Some(SIGNER));
    outcome
}

/// A pending set whose one transaction has gone to `builders` builders, the last in epoch `builders`.
fn forwarded(builders: u8) -> (Pending, Receiver<Outcome>) {
    let mut pending = Pending::default();
    let outcome = queue(&mut pending, 0, Instant::now());
    for epoch in 1..=builders.into() {
        pending.reroute(epoch);
        assert_eq!(pending.forwarded().is_empty(), epoch == 1);
        assert_eq!(pending.take_batch(epoch, 1).len(), 1);
    }
    (pending, outcome)
}

#[test]
fn the_only_builders_refusal_is_definite() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.refused(1, hash(0), OVERLOADED, Instant::now());
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(OVERLOADED))));
    assert_eq!(pending.len(), 0);
}

#[test]
fn a_second_builders_refusal_is_not() {
    let (mut pending, mut outcome) = forwarded(2);
    pending.refused(2, hash(0), Refusal::FeeCapTooLow, Instant::now());
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
}

#[test]
fn overload_after_a_takeover_is_retried_without_counting_another_builder() {
    let (mut pending, mut outcome) = forwarded(2);
    pending.refused(2, hash(0), OVERLOADED, Instant::now());
    assert!(outcome.try_recv().is_err() && pending.take_batch(2, 1).is_empty());
    pending.sweep(Instant::now());
    assert_eq!(pending.take_batch(2, 1).len(), 1);
    assert_eq!(pending.waiting[&hash(0)].builders, 2);
}

#[test]
fn those_retries_end() {
    let (mut pending, mut outcome) = forwarded(2);
    for _ in 0..=limits::DEFERRALS {
        assert!(outcome.try_recv().is_err());
        pending.refused(2, hash(0), OVERLOADED, Instant::now());
        pending.sweep(Instant::now());
        pending.take_batch(2, 1);
    }
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
}

#[test]
fn while_no_builder_takes_anything_new_sends_and_then_waiting_ones_are_refused() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let mut outcome = queue(&mut pending, 0, start);
    pending.sweep(start);
    assert!(admit(&mut pending, 1, start + 2 * limits::OUTBOX_STALL).is_none());

    let late = start + 2 * limits::UNFORWARDED_LIFETIME;
    pending.sweep(late);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
    assert!(pending.take_batch(0, 1).is_empty());
    assert!(admit(&mut pending, 1, late).is_some());
}

#[test]
fn an_old_route_can_neither_take_nor_refuse() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.reroute(2);
    assert!(pending.take_batch(1, 1).is_empty());
    assert_eq!(pending.take_batch(2, 1).len(), 1);
    pending.refused(1, hash(0), Refusal::FeeCapTooLow, Instant::now());
    assert!(outcome.try_recv().is_err());
}

#[test]
fn a_new_builder_gets_what_has_no_receipt_in_order_of_arrival() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let mut outcomes: Vec<_> =
        (0..20).map(|nonce| queue(&mut pending, nonce, start + Duration::from_micros(nonce))).collect();
    assert_eq!(pending.take_batch(0, usize::MAX).len(), 20);
    let mut repeat = pending.watch(&hash(0)).unwrap();

    let part = Story::new(0).execute(vec![crossing(0, true)]).remove(0);
    pending.executed(&hash(0), start).tell(Outcome::Executed(part.find(&hash(0)).unwrap().unwrap().into()));
    pending.reroute(2);

    assert!(matches!(outcomes[0].try_recv(), Ok(Outcome::Executed(_))));
    assert!(matches!(repeat.try_recv(), Ok(Outcome::Executed(_))));
    let resent = pending.take_batch(2, usize::MAX).into_iter().map(|submission| submission.raw);
    assert!(resent.eq((1..20).map(|nonce| transaction(nonce).raw)));
}

#[test]
fn a_used_nonce_is_no_refusal_until_the_history_has_been_searched() {
    let (mut pending, mut outcome) = forwarded(1);
    assert_eq!(pending.refused(1, hash(0), USED, Instant::now()).unwrap().home, HOME);
    assert!(outcome.try_recv().is_err());
    pending.settle(1, hash(0), Outcome::Refused(USED));
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(USED))));
}

#[test]
fn a_search_that_a_takeover_overtook_settles_nothing() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.refused(1, hash(0), USED, Instant::now());
    pending.reroute(2);
    pending.settle(1, hash(0), Outcome::Refused(USED));
    assert!(outcome.try_recv().is_err());
}

#[test]
fn expiry_is_not_a_refusal() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.acknowledge(&hash(0), Instant::now());
    assert_eq!(pending.acknowledged_nonces(HOME, SIGNER), [0]);
    pending.sweep(Instant::now() + 2 * limits::PENDING_LIFETIME);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
    assert!(pending.acknowledged_nonces(HOME, SIGNER).is_empty());
}

#[test]
fn admission_stops_at_the_bound_and_resumes_below_it() {
    let (mut pending, bound) = (Pending::default(), limits::INTAKE_TRANSACTIONS as u64);
    let now = Instant::now();
    let admitted = (0..bound + 5).filter_map(|nonce| admit(&mut pending, nonce, now));
    assert_eq!(admitted.count() as u64, bound);
    pending.take_unrecovered(1);
    assert!(admit(&mut pending, bound, now).is_some());
}

#[test]
fn a_burst_may_wait_but_a_growing_queue_may_not() {
    let refused = |burst: u64, each_turn: u64| {
        let (mut pending, start, mut nonces) = (Pending::default(), Instant::now(), 0..);
        let turn = |turn: u64| {
            let (now, count) =
                (start + Duration::from_millis(10 * turn), if turn == 0 { burst } else { each_turn });
            let sent = nonces.by_ref().take(count as usize);
            let refused = sent.filter(|nonce| admit(&mut pending, *nonce, now).is_none()).count();
            pending.take_unrecovered(20);
            refused
        };
        (0..200).map(turn).sum::<usize>()
    };
    assert_eq!(refused(10_000, 19), 0);
    assert!(refused(0, 60) > 5_000);
}

#[test]
fn a_builders_allowance_is_kept_to_until_it_lapses() {
    let (mut pending, now) = (Pending::default(), Instant::now());
    pending.allowance.renew(vec![(LineId::Common, 1_000)], now);
    let mut nonces = 0..;
    let mut taken = |pending: &mut Pending, after| {
        nonces.by_ref().take(500).filter_map(|nonce| admit(pending, nonce, now + after)).count()
    };
    assert_eq!(taken(&mut pending, Duration::from_millis(20)), 21);
    assert_eq!(pending.allowance.take_pressed(), [LineId::Common]);
    assert_eq!(taken(&mut pending, Duration::from_millis(200)), 100, "only so much can be saved up");
    assert_eq!(taken(&mut pending, limits::ALLOWANCE_LIFETIME), 500);
}

#[test]
fn a_bad_signature_is_refused_and_never_forwarded() {
    let mut pending = Pending::default();
    let mut outcome = admit(&mut pending, 0, Instant::now()).unwrap();
    pending.recovered(hash(0), None);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::InvalidSender))));
    assert!(pending.take_batch(0, 1).is_empty());
}

#[test]
fn one_that_is_refused_for_its_age_leaves_the_intake() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let later = start + limits::UNFORWARDED_LIFETIME + Duration::from_secs(1);
    let (mut old, _new) = (admit(&mut pending, 0, start).unwrap(), admit(&mut pending, 1, later));
    pending.sweep(later);
    assert!(matches!(old.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
    assert_eq!(pending.unrecovered(), 1);
    assert_eq!(pending.take_unrecovered(2)[0].hash, hash(1));
}

#[test]
fn a_follower_that_restarts_finds_the_same_builder() {
    let (mut pending, mut outcome) = forwarded(1);
    assert!(!pending.reroute(1));
    assert!(pending.take_batch(1, 1).is_empty());
    pending.refused(1, hash(0), Refusal::FeeCapTooLow, Instant::now());
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::FeeCapTooLow))));
}

#[test]
fn a_missed_trial_is_never_a_definite_refusal() {
    let (mut pending, mut outcome) = forwarded(1);
    for _ in 0..=limits::DEFERRALS {
        pending.refused(1, hash(0), Overload::Untried.retry_in(Duration::ZERO), Instant::now());
        pending.sweep(Instant::now());
        pending.take_batch(1, 1);
    }
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
}

#[test]
fn a_refused_rival_leaves_the_nonce_listed() {
    let ((mut pending, _), now) = (forwarded(1), Instant::now());
    let rival = call(HOME, TARGET, vec![1]);
    pending.admit(rival.clone(), &Marks::of(&rival), now).unwrap();
    // The hash may be given before the signer is known.
    pending.acknowledge(&rival.hash, now);
    pending.recovered(rival.hash, Some(SIGNER));
    assert_eq!(pending.acknowledged_nonces(HOME, SIGNER), [0]);
    pending.acknowledge(&hash(0), now);
    pending.take_batch(1, 1);
    pending.refused(1, rival.hash, Refusal::NonceTaken, now).unwrap();
    pending.settle(1, rival.hash, Outcome::Refused(Refusal::NonceTaken));
    assert_eq!((pending.len(), pending.acknowledged_nonces(HOME, SIGNER)), (1, vec![0]));
}

#[test]
fn an_early_nonce_whose_hash_was_given_waits_a_minute_and_then_its_refusal_is_kept() {
    const GAP: Refusal = Refusal::NonceTooHigh { expected: 0, got: 1 };
    let ((mut pending, mut outcome), start) = (forwarded(1), Instant::now());
    pending.refused(1, hash(0), GAP, start);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(GAP))), "a sync send does not");
    assert_eq!(pending.refusal(&hash(0)), None);

    queue(&mut pending, 1, start);
    pending.acknowledge(&hash(1), start);
    for wait in [5, 30, 59].map(Duration::from_secs).into_iter().chain([ACKNOWLEDGED_NONCE_WAIT]) {
        pending.sweep(start + wait);
        assert_eq!(pending.take_batch(1, 1).len(), 1);
        pending.refused(1, hash(1), GAP, start + wait);
    }
    assert_eq!((pending.len(), pending.refusal(&hash(1))), (0, Some((HOME, GAP))));
    queue(&mut pending, 1, start);
    assert_eq!(pending.refusal(&hash(1)), None);
}

#[test]
fn what_has_executed_is_remembered_and_what_was_refused_is_not() {
    let ((mut pending, _), now) = (forwarded(1), Instant::now());
    queue(&mut pending, 1, now);
    pending.take_batch(1, 1);
    drop(pending.executed(&hash(0), now));
    pending.refused(1, hash(1), OVERLOADED, now);
    assert_eq!([0, 1].map(|nonce| pending.may_have_executed(&hash(nonce))), [true, false]);
    assert!(pending.deadlines.is_empty());
}

#[test]
fn a_spent_allowance_and_a_halted_builder_have_their_own_reasons() {
    for (rate, reason) in [(1, Overload::Execution), (0, Overload::Halted)] {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.allowance.renew(vec![(LineId::Common, rate)], now);
        admit(&mut pending, 0, now);
        assert_eq!(pending.admit(transaction(1), &Marks::of(&transaction(1)), now).err(), Some(reason));
    }
}
