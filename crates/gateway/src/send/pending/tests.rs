use super::{Marks, Nonce, Outcome, Pending, ending::ACKNOWLEDGED_NONCE_WAIT};
use crate::{
    block::PlacedPart,
    fixtures::{HOME, SIGNER, Story, TARGET, call, crossing, transaction},
    limits,
};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Overload, Refusal,
    rpc::builder::{Backlog, Pressure},
};
use std::{
    ops::Range,
    time::{Duration, Instant},
};
use tokio::sync::oneshot::{Receiver, error::TryRecvError};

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
    assert_eq!(pending.take_unrecovered(1, Instant::now()).len(), 1);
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
        assert_eq!(pending.take_batch(epoch, 1, Instant::now()).len(), 1);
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
fn so_is_a_later_builders() {
    for refusal in [Refusal::FeeCapTooLow, OVERLOADED] {
        let (mut pending, mut outcome) = forwarded(3);
        pending.refused(3, hash(0), refusal.clone(), Instant::now());
        assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(told)) if told == refusal));
    }
}

#[test]
fn after_skipped_frames_no_refusal_is_definite_until_the_history_has_been_searched() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.skipped_frames();
    pending.reroute(2);
    pending.sweep(Instant::now() + 2 * limits::UNFORWARDED_LIFETIME);
    assert_eq!(pending.take_batch(2, 1, Instant::now()).len(), 1);
    assert!(pending.refused(2, hash(0), OVERLOADED, Instant::now()).is_some());
    assert!(outcome.try_recv().is_err());
    pending.settle(2, hash(0), Outcome::Refused(OVERLOADED));
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(OVERLOADED))));
}

#[test]
fn what_a_fenced_builder_had_is_refused_in_time_if_no_other_takes_it() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.reroute(2);
    pending.sweep(Instant::now() + 2 * limits::UNFORWARDED_LIFETIME);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
}

#[test]
fn overload_is_retried_a_few_times_once_the_hash_was_given() {
    let (mut pending, _) = forwarded(2);
    let later = pending.waiting[&hash(0)].since + Duration::from_secs(1);
    pending.acknowledge(&hash(0), later);
    for _ in 0..limits::DEFERRALS {
        pending.refused(2, hash(0), OVERLOADED, later);
        assert!(pending.take_batch(2, 1, later).is_empty());
        pending.sweep(later);
        assert_eq!(pending.take_batch(2, 1, later)[0].waited_ms, 0, "it has a new deadline");
    }
    pending.refused(2, hash(0), OVERLOADED, later);
    assert_eq!(pending.refusal(&hash(0)), Some((HOME, OVERLOADED)));
}

#[test]
fn with_its_hash_it_waits_for_the_resend_of_an_earlier_nonce_that_was_refused() {
    let (mut pending, _) = forwarded(2);
    let start = pending.waiting[&hash(0)].since;
    pending.acknowledge(&hash(0), start);
    let refused_at = (0..100).find(|second| {
        let now = start + Duration::from_secs(*second);
        pending.refused(2, hash(0), Overload::EarlierNonceRefused.retry_in(Duration::ZERO), now);
        pending.sweep(now);
        pending.take_batch(2, 1, now).is_empty()
    });
    assert!(refused_at >= Some(60), "{refused_at:?}");
}

/// Nonces from 0, which a builder has. Their sender has the hashes of all but the first.
fn hashed_queue(length: u64) -> (Pending, Instant) {
    let (mut pending, start) = (Pending::default(), Instant::now());
    (0..length).for_each(|nonce| drop(queue(&mut pending, nonce, start)));
    (1..length).for_each(|nonce| pending.acknowledge(&hash(nonce), start));
    pending.take_batch(0, usize::MAX, start);
    (pending, start)
}

/// Refuses these nonces' offers, and has the gateway make its next ones.
fn shed(pending: &mut Pending, nonces: Range<u64>, reason: Overload, now: Instant) {
    nonces.for_each(|nonce| _ = pending.refused(0, hash(nonce), reason.retry_in(Duration::ZERO), now));
    pending.sweep(now);
    pending.take_batch(0, usize::MAX, now);
}

/// The second in which the last of these nonces ends, if they are refused in each.
fn given_up_at(pending: &mut Pending, nonces: Range<u64>, reason: Overload, start: Instant) -> Option<u64> {
    (0..100).find(|second| {
        shed(pending, nonces.clone(), reason, start + Duration::from_secs(*second));
        pending.refusal(&hash(nonces.end - 1)).is_some()
    })
}

#[test]
fn behind_a_refused_or_pending_nonce_refusals_for_load_are_free_for_a_minute() {
    let last = ACKNOWLEDGED_NONCE_WAIT.as_secs() + u64::from(limits::DEFERRALS);
    for reason in [Overload::ShardUnavailable, Overload::Execution, Overload::PoolFull] {
        for nonces in [0..2, 0..3, 1..2] {
            let (mut pending, start) = hashed_queue(3);
            assert_eq!(given_up_at(&mut pending, nonces.clone(), reason, start), Some(last), "{nonces:?}");
        }
    }
}

#[test]
fn a_sender_that_is_over_its_limits_gets_no_such_wait() {
    for (reason, second) in [(Overload::EarlyNonces, 0), (Overload::SenderLimit, 9)] {
        let (mut pending, start) = hashed_queue(2);
        assert_eq!(given_up_at(&mut pending, 1..2, reason, start), Some(second));
    }
}

#[test]
fn once_the_nonce_before_it_has_executed_its_offers_count_unless_a_reorg_drops_that() {
    for (is_dropped, wait) in [(false, Duration::ZERO), (true, ACKNOWLEDGED_NONCE_WAIT)] {
        let (mut pending, start) = hashed_queue(2);
        drop(pending.executed(&hash(0), start));
        pending.note_early(&hash(1));
        if is_dropped {
            pending.refused(0, hash(1), Refusal::NonceTooHigh { expected: 0, got: 1 }, start);
            pending.take_batch(0, 1, start);
        }
        let last = wait.as_secs() + u64::from(limits::DEFERRALS);
        assert_eq!(given_up_at(&mut pending, 1..2, Overload::Execution, start), Some(last));
    }
}

#[test]
fn its_offers_count_too_once_an_authorization_has_used_the_nonce_before_it() {
    // While earlier nonces are pending, the authorization may have been skipped.
    for (is_behind, wait) in [(false, Duration::ZERO), (true, ACKNOWLEDGED_NONCE_WAIT)] {
        let (mut pending, start) = hashed_queue(9);
        if !is_behind {
            (1..8).for_each(|nonce| _ = pending.refused(0, hash(nonce), Refusal::FeeCapTooLow, start));
        }
        pending.note_early(&hash(8));
        let carried = [Nonce { nonce: 7, ..pending.waiting[&hash(0)].nonce }].into();
        pending.note_authorizations(&hash(0), super::Authorizations { own: 0, carried });
        drop(pending.executed(&hash(0), start));
        let last = wait.as_secs() + u64::from(limits::DEFERRALS);
        assert_eq!(given_up_at(&mut pending, 8..9, Overload::Execution, start), Some(last));
    }
}

#[test]
fn a_refused_resend_leaves_the_status_refused() {
    for pause in [Duration::ZERO, 2 * limits::UNTOLD_LIFETIME] {
        let (mut pending, start) = hashed_queue(2);
        pending.refused(0, hash(1), Refusal::FeeCapTooLow, start);
        let later = start + pause;
        pending.sweep(later);
        let _resend = queue(&mut pending, 1, later);
        pending.take_batch(0, 1, later);
        pending.refused(0, hash(1), Refusal::FeeCapTooLow, later);
        assert!(matches!(pending.refusal(&hash(1)), Some((_, Refusal::FeeCapTooLow))), "{pause:?}");
    }
}

#[test]
fn a_queue_that_moves_is_not_refused() {
    let (mut pending, start) = hashed_queue(100);
    for nonce in 0..100 {
        let now = start + Duration::from_secs(nonce);
        assert_eq!(pending.refusal(&hash(nonce)), None, "{nonce}");
        drop(pending.executed(&hash(nonce), now));
        shed(&mut pending, nonce + 1..100, Overload::ShardUnavailable, now);
    }
    assert_eq!(pending.len(), 0);
}

#[test]
fn an_old_queue_that_has_just_moved_waits_for_the_resend_of_its_head() {
    for refused_resends in 0..3 {
        let (mut pending, start) = hashed_queue(4);
        let moved = start + 2 * ACKNOWLEDGED_NONCE_WAIT;
        drop(pending.executed(&hash(0), moved));
        assert_eq!(given_up_at(&mut pending, 1..2, Overload::ShardUnavailable, moved), Some(0));
        for _ in 0..refused_resends {
            let _resend = queue(&mut pending, 1, moved);
            pending.take_batch(0, 1, moved);
            shed(&mut pending, 1..2, Overload::ShardUnavailable, moved);
        }
        shed(&mut pending, 2..4, Overload::ShardUnavailable, moved);
        drop(queue(&mut pending, 1, moved));
        let last = given_up_at(&mut pending, 2..4, Overload::ShardUnavailable, moved);
        assert!(last >= Some(ACKNOWLEDGED_NONCE_WAIT.as_secs()), "{refused_resends}: {last:?}");
    }
}

#[test]
fn so_it_does_at_a_gap_and_behind_a_send_that_is_invalid() {
    for is_gap in [true, false] {
        let (mut pending, start) = hashed_queue(3);
        let moved = start + 2 * ACKNOWLEDGED_NONCE_WAIT;
        let refuse = |pending: &mut Pending| _ = pending.refused(0, hash(1), Refusal::FeeCapTooLow, moved);
        if is_gap {
            refuse(&mut pending);
        }
        drop(pending.executed(&hash(0), moved));
        refuse(&mut pending);
        pending.refused(0, hash(2), Refusal::NonceTooHigh { expected: 1, got: 2 }, moved);
        assert_eq!(pending.refusal(&hash(2)), None, "{is_gap}");
    }
}

#[test]
fn so_it_does_when_the_builder_finds_its_nonces_too_high() {
    let (mut pending, start) = hashed_queue(4);
    let moved = start + 2 * ACKNOWLEDGED_NONCE_WAIT;
    drop(pending.executed(&hash(0), moved));
    assert_eq!(given_up_at(&mut pending, 1..2, Overload::ShardUnavailable, moved), Some(0));
    let refused_at = (0..100).find(|second| {
        let now = moved + Duration::from_secs(*second);
        (2..4).for_each(|got| {
            _ = pending.refused(0, hash(got), Refusal::NonceTooHigh { expected: 1, got }, now)
        });
        pending.take_batch(0, usize::MAX, now).len() < 2
    });
    assert_eq!(refused_at, Some(ACKNOWLEDGED_NONCE_WAIT.as_secs()));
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
    assert!(pending.take_batch(0, 1, Instant::now()).is_empty());
    assert!(admit(&mut pending, 1, late).is_some());
}

#[test]
fn an_old_route_can_neither_take_nor_refuse() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.reroute(2);
    assert!(pending.take_batch(1, 1, Instant::now()).is_empty());
    assert_eq!(pending.take_batch(2, 1, Instant::now()).len(), 1);
    pending.refused(1, hash(0), Refusal::FeeCapTooLow, Instant::now());
    assert!(outcome.try_recv().is_err());
}

#[test]
fn a_new_builder_gets_what_has_no_receipt_in_order_of_arrival() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let mut outcomes: Vec<_> =
        (0..20).map(|nonce| queue(&mut pending, nonce, start + Duration::from_micros(nonce))).collect();
    assert_eq!(pending.take_batch(0, usize::MAX, Instant::now()).len(), 20);
    let mut repeat = pending.watch(&hash(0)).unwrap();

    let part = Story::new(0).execute(vec![crossing(0, true)]).remove(0);
    pending.executed(&hash(0), start).tell(Outcome::Executed(part.find(&hash(0)).unwrap().unwrap().into()));
    pending.reroute(2);

    assert!(matches!(outcomes[0].try_recv(), Ok(Outcome::Executed(_))));
    assert!(matches!(repeat.try_recv(), Ok(Outcome::Executed(_))));
    let resent =
        pending.take_batch(2, usize::MAX, Instant::now()).into_iter().map(|submission| submission.raw);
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
    assert_eq!(pending.nonces(HOME, SIGNER), [0]);
    pending.sweep(Instant::now() + 2 * limits::PENDING_LIFETIME);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
    assert!(pending.nonces(HOME, SIGNER).is_empty());
}

#[test]
fn an_end_that_its_sender_does_not_hear_keeps_the_nonce_for_a_while() {
    let nonce = Nonce { home: HOME, signer: SIGNER, nonce: 0 };
    let (refused, unknown) = (Outcome::Refused(OVERLOADED), Outcome::Unknown(String::new()));
    for (outcome, has_left, is_kept) in
        [(refused.clone(), false, false), (refused, true, true), (unknown, false, true)]
    {
        let (mut pending, waiter) = forwarded(1);
        let _waiter = (!has_left).then_some(waiter);
        let before = Instant::now();
        pending.conclude(&hash(0), outcome);
        pending.sweep(before + limits::UNTOLD_LIFETIME);
        assert_eq!(pending.untold.with_nonce(nonce), is_kept.then(|| hash(0)));
        pending.sweep(Instant::now() + 2 * limits::UNTOLD_LIFETIME);
        assert_eq!(pending.untold.with_nonce(nonce), None);
    }
}

#[test]
fn an_executed_send_is_remembered_by_its_nonce_even_if_only_the_history_showed_it() {
    let nonce = Nonce { home: HOME, signer: SIGNER, nonce: 0 };
    for was_skipped in [false, true] {
        let ((mut pending, _waiter), now) = (forwarded(1), Instant::now());
        pending.note_wants_hash(&hash(0));
        if was_skipped {
            let parts = Story::new(0).execute(vec![crossing(0, true)]);
            let receipt = PlacedPart::receipts(&parts, |_| true).remove(0);
            pending.conclude(&hash(0), Outcome::ExecutedEarlier(receipt.into()));
        } else {
            drop(pending.executed(&hash(0), now));
        }
        let later = now + 2 * limits::UNTOLD_LIFETIME;
        pending.sweep(later);
        assert_eq!(pending.untold.executed_with(nonce), Some(hash(0)));
        assert_eq!(pending.untold.with_nonce(nonce), None);

        pending.untold.dropped(hash(0), nonce, later);
        assert_eq!(pending.untold.with_nonce(nonce), Some(hash(0)));
        pending.sweep(later + 2 * limits::UNTOLD_LIFETIME);
        assert_eq!([pending.untold.with_nonce(nonce), pending.untold.executed_with(nonce)], [None; 2]);
    }
}

/// Offers transactions to a gateway that checks 2,000 signatures a second, and whose builder is instant. Returns how
/// many were refused on arrival and how many later, and the longest wait for either outcome.
fn offer_signatures(burst: u64, each_turn: u64) -> (usize, usize, Duration) {
    let (mut pending, start, mut nonces) = (Pending::default(), Instant::now(), 0..);
    let (mut refused, mut late, mut longest, mut waiting) = (0, 0, Duration::ZERO, Vec::new());
    for turn in 0..200 {
        let now = start + Duration::from_millis(10 * turn);
        for nonce in nonces.by_ref().take(if turn == 0 { burst } else { each_turn } as usize) {
            match admit(&mut pending, nonce, now) {
                Some(outcome) => waiting.push((now, outcome)),
                None => refused += 1,
            }
        }
        pending.take_unrecovered(20, now).iter().for_each(|it| drop(pending.executed(&it.hash, now)));
        waiting.retain_mut(|(since, outcome)| {
            longest = longest.max(now - *since);
            let outcome = outcome.try_recv();
            late += usize::from(matches!(outcome, Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
            matches!(outcome, Err(TryRecvError::Empty))
        });
    }
    (refused, late, longest)
}

#[test]
fn a_short_burst_waits_a_surge_is_refused_on_arrival_and_a_long_burst_at_its_deadline() {
    let ms = Duration::from_millis;
    assert!(matches!(offer_signatures(500, 19), (0, 0, _)));
    let (refused, late, longest) = offer_signatures(0, 60);
    assert!((7_500..8_100).contains(&refused) && late == 0 && longest < ms(400), "{refused}, {longest:?}");
    let (_, late, longest) = offer_signatures(5_000, 0);
    assert!(late > 3_500 && longest <= ms(600), "{late}, {longest:?}");
}

#[test]
fn a_place_is_freed_only_by_an_answer_even_while_the_builder_is_silent() {
    let (mut pending, now) = (Pending::default(), Instant::now());
    (0..10).for_each(|nonce| drop(queue(&mut pending, nonce, now)));
    let wait = |ms| Pressure { backlog: Backlog::common(Duration::from_millis(ms)), ..Pressure::default() };
    pending.hear(0, wait(400), Duration::ZERO, now + Duration::from_millis(10));
    pending.hear(0, wait(100), Duration::ZERO, now + Duration::from_millis(20));
    let later = now + Duration::from_secs(2);
    let mut nonces = 10..;
    let mut taken = |pending: &mut Pending| {
        nonces.by_ref().take(9).filter_map(|nonce| admit(pending, nonce, later)).count()
    };
    assert!(taken(&mut pending) <= 1);
    (0..3).for_each(|nonce| drop(pending.executed(&hash(nonce), later)));
    assert_eq!(taken(&mut pending), 3);
}

#[test]
fn a_deadline_counts_from_arrival_through_takeovers_and_each_builder_gets_some_time() {
    let (mut pending, now) = (Pending::default(), Instant::now());
    queue(&mut pending, 0, now);
    let waited = [(0, 70), (1, 5_000), (2, 20_000)].map(|(epoch, ms)| {
        pending.reroute(epoch);
        pending.take_batch(epoch, 1, now + Duration::from_millis(ms))[0].waited_ms
    });
    assert_eq!(waited, [70, 5_000, 7_400]);
}

#[test]
fn a_bad_signature_is_refused_and_never_forwarded() {
    let mut pending = Pending::default();
    let mut outcome = admit(&mut pending, 0, Instant::now()).unwrap();
    pending.recovered(hash(0), None);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::InvalidSender))));
    assert!(pending.take_batch(0, 1, Instant::now()).is_empty());
}

#[test]
fn one_that_is_refused_for_its_age_leaves_the_intake() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let later = start + limits::UNFORWARDED_LIFETIME + Duration::from_secs(1);
    let (mut old, _new) = (admit(&mut pending, 0, start).unwrap(), admit(&mut pending, 1, later));
    pending.sweep(later);
    assert!(matches!(old.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
    assert_eq!(pending.unrecovered(), 1);
    assert_eq!(pending.take_unrecovered(2, Instant::now())[0].hash, hash(1));
}

#[test]
fn a_follower_that_restarts_finds_the_same_builder() {
    let (mut pending, mut outcome) = forwarded(1);
    assert!(!pending.reroute(1));
    assert!(pending.take_batch(1, 1, Instant::now()).is_empty());
    pending.refused(1, hash(0), Refusal::FeeCapTooLow, Instant::now());
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::FeeCapTooLow))));
}

#[test]
fn every_nonce_is_listed_once_its_signer_is_known_and_until_then_none_is_sure() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let came = |nonce| start + Duration::from_micros(nonce);
    (0..3).for_each(|nonce| drop(admit(&mut pending, nonce, came(nonce))));
    for (nonce, oldest) in [(1, Some(0)), (0, Some(2)), (2, None)] {
        pending.recovered(hash(nonce), Some(SIGNER));
        assert_eq!(pending.oldest_unrecovered(), oldest.map(came));
    }
    drop(pending.executed(&hash(0), came(3)));
    assert_eq!(pending.nonces(HOME, SIGNER), [1, 2]);
}

#[test]
fn a_refused_rival_leaves_the_nonce_listed() {
    let ((mut pending, _), now) = (forwarded(1), Instant::now());
    let rival = call(HOME, TARGET, vec![1]);
    pending.admit(rival.clone(), &Marks::of(&rival), now).unwrap();
    // The hash may be given before the signer is known.
    pending.acknowledge(&rival.hash, now);
    pending.recovered(rival.hash, Some(SIGNER));
    assert_eq!(pending.nonces(HOME, SIGNER), [0, 0]);
    pending.acknowledge(&hash(0), now);
    pending.take_batch(1, 1, Instant::now());
    pending.refused(1, rival.hash, Refusal::NonceTaken, now).unwrap();
    pending.settle(1, rival.hash, Outcome::Refused(Refusal::NonceTaken));
    assert_eq!((pending.len(), pending.nonces(HOME, SIGNER)), (1, vec![0]));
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
        assert_eq!(pending.take_batch(1, 1, Instant::now()).len(), 1);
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
    pending.take_batch(1, 1, Instant::now());
    drop(pending.executed(&hash(0), now));
    pending.refused(1, hash(1), OVERLOADED, now);
    assert_eq!([0, 1].map(|nonce| pending.may_have_executed(&hash(nonce))), [true, false]);
    assert!(pending.deadlines.is_empty());
}

#[test]
fn a_refusal_names_the_slowest_stage() {
    let (long, none) = (Duration::from_secs(1), Duration::ZERO);
    let behind = Pressure { backlog: Backlog::common(long), ..Pressure::default() };
    for (pressure, follower, reason) in [
        (behind.clone(), none, Overload::Execution),
        (Pressure { is_paced: true, ..behind.clone() }, none, Overload::Verification),
        (behind, 2 * long, Overload::GatewayBehind),
        (Pressure { is_halted: true, ..Pressure::default() }, none, Overload::Halted),
    ] {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.hear(0, pressure, follower, now);
        assert_eq!(pending.admit(transaction(1), &Marks::of(&transaction(1)), now).err(), Some(reason));
    }
}

#[test]
fn a_send_that_has_its_hash_is_refused_at_the_last_deadline() {
    let ((mut pending, _), sent) = (forwarded(1), Instant::now());
    pending.acknowledge(&hash(0), sent);
    let due = sent + flotilla_lanes::Tuning::default().longest_wait;
    pending.refused(1, hash(0), Overload::ShardUnavailable.retry_in(Duration::ZERO), due);
    assert!(pending.refusal(&hash(0)).is_some(), "its wait starts again");
}

#[test]
#[should_panic(expected = "N270:")]
fn known_n270_a_send_that_has_its_hash_ends_at_its_first_deadline() {
    let ((mut pending, _), sent) = (forwarded(1), Instant::now());
    pending.acknowledge(&hash(0), sent);
    let due = sent + flotilla_lanes::Tuning::default().calm.deadline;
    pending.refused(1, hash(0), Overload::Execution.retry_in(Duration::ZERO), due);
    assert!(pending.refusal(&hash(0)).is_some(), "N270: it gets a second deadline, which ends after 1 s");
}
