use super::{Marks, Outcome, Pending, Waiter};
use crate::{
    fixtures::{HOME, SIGNER, Story, TARGET, call, crossing, transaction},
    limits,
};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Overload, Refusal, Transaction,
    rpc::builder::{Backlog, Pressure},
};
use std::time::{Duration, Instant};
use tokio::sync::oneshot::{Receiver, error::TryRecvError};

const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 1, reason: Overload::PoolFull };

impl Pending {
    pub fn admit(
        &mut self,
        sent: Transaction,
        marks: &Marks,
        now: Instant,
    ) -> Result<Receiver<Outcome>, Overload> {
        let (waiter, outcome) = Waiter::alone();
        self.take_in((sent, marks), waiter, now).map(|()| outcome)
    }

    pub fn watch(&mut self, hash: &TxHash) -> Option<Receiver<Outcome>> {
        Some(self.waiters(hash)?.add())
    }
}

pub fn hash(nonce: u64) -> TxHash {
    transaction(nonce).hash
}

fn admit(pending: &mut Pending, nonce: u64, now: Instant) -> Option<Receiver<Outcome>> {
    pending.admit(transaction(nonce), &Marks::of(&transaction(nonce)), now).ok()
}

pub fn queue(pending: &mut Pending, nonce: u64, now: Instant) -> Receiver<Outcome> {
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
    pending.refused(1, hash(0), OVERLOADED);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(OVERLOADED))));
    assert_eq!(pending.len(), 0);
}

#[test]
fn so_is_a_later_builders() {
    for refusal in [Refusal::FeeCapTooLow, OVERLOADED] {
        let (mut pending, mut outcome) = forwarded(3);
        pending.refused(3, hash(0), refusal.clone());
        assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(told)) if told == refusal));
    }
}

#[test]
fn after_skipped_frames_no_refusal_is_definite_until_the_history_has_been_searched() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.skipped_frames();
    pending.reroute(2);
    pending.sweep(Instant::now() + 2 * limits::ORPHAN_LIFETIME);
    assert_eq!(pending.take_batch(2, 1, Instant::now()).len(), 1);
    pending.refused(2, hash(0), OVERLOADED);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::RefusedAfterGap(OVERLOADED))));
}

#[test]
fn what_a_fenced_builder_had_is_refused_in_time_if_no_other_takes_it() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.reroute(2);
    pending.sweep(Instant::now() + 2 * limits::ORPHAN_LIFETIME);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
}

#[test]
fn a_refusal_ends_a_send_at_once_even_behind_an_earlier_nonce() {
    let for_load = [Overload::Execution, Overload::LogFull, Overload::EarlierNonceRefused];
    let gap = Refusal::NonceTooHigh { expected: 0, got: 1 };
    for refusal in for_load.map(|reason| reason.retry_in(Duration::ZERO)).into_iter().chain([gap]) {
        let ((mut pending, _first), now) = (forwarded(1), Instant::now());
        let mut second = queue(&mut pending, 1, now);
        pending.take_batch(1, 1, now);
        pending.refused(1, hash(1), refusal.clone());
        assert!(matches!(second.try_recv(), Ok(Outcome::Refused(told)) if told == refusal));
        pending.sweep(now);
        assert!(pending.take_batch(1, 1, now).is_empty());
        assert_eq!(pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER)), [0]);
    }
}

#[test]
fn while_no_builder_takes_anything_new_sends_and_then_waiting_ones_are_refused() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let mut outcome = queue(&mut pending, 0, start);
    pending.sweep(start);
    assert!(admit(&mut pending, 1, start + 2 * limits::OUTBOX_STALL).is_none());

    let late = start + 2 * limits::ORPHAN_LIFETIME;
    pending.sweep(late);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
    assert!(pending.take_batch(0, 1, Instant::now()).is_empty());
    assert!(admit(&mut pending, 1, late).is_some());
}

#[test]
fn one_that_no_builder_was_sent_is_refused_in_two_seconds_and_one_that_a_fenced_builder_had_waits_on() {
    let ((mut pending, mut orphan), start) = (forwarded(1), Instant::now());
    pending.reroute(2);
    let mut unsent = queue(&mut pending, 1, start);
    pending.sweep(start + Duration::from_millis(1_750));
    assert!(matches!(unsent.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
    assert!(orphan.try_recv().is_err());
}

#[test]
fn an_old_route_can_neither_take_nor_refuse() {
    let (mut pending, mut outcome) = forwarded(1);
    pending.reroute(2);
    assert!(pending.take_batch(1, 1, Instant::now()).is_empty());
    assert_eq!(pending.take_batch(2, 1, Instant::now()).len(), 1);
    pending.refused(1, hash(0), Refusal::FeeCapTooLow);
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
    let (waiters, origin) = pending.executed(&hash(0), (None, false), start);
    waiters.tell(Outcome::Executed(Box::new(part.find(&hash(0)).unwrap().unwrap().into()), origin));
    pending.reroute(2);

    assert!(matches!(outcomes[0].try_recv(), Ok(Outcome::Executed(..))));
    assert!(matches!(repeat.try_recv(), Ok(Outcome::Executed(..))));
    let resent =
        pending.take_batch(2, usize::MAX, Instant::now()).into_iter().map(|submission| submission.raw);
    assert!(resent.eq((1..20).map(|nonce| transaction(nonce).raw)));
}

#[test]
fn expiry_is_not_a_refusal() {
    let (mut pending, mut outcome) = forwarded(1);
    assert_eq!(pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER)), [0]);
    pending.sweep(Instant::now() + 2 * limits::PENDING_LIFETIME);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Unknown(_))));
    assert!(pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER)).is_empty());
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
        pending
            .take_unrecovered(20, now)
            .iter()
            .for_each(|it| drop(pending.executed(&it.hash, (None, false), now)));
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
    (0..3).for_each(|nonce| drop(pending.executed(&hash(nonce), (None, false), later)));
    assert_eq!(taken(&mut pending), 3);
}

#[test]
fn a_deadline_counts_from_arrival_through_takeovers() {
    let (mut pending, now) = (Pending::default(), Instant::now());
    queue(&mut pending, 0, now);
    let waited = [(0, 70), (1, 5_000), (2, 20_000)].map(|(epoch, ms)| {
        pending.reroute(epoch);
        pending.take_batch(epoch, 1, now + Duration::from_millis(ms))[0].waited_ms
    });
    assert_eq!(waited, [70, 5_000, 20_000]);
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
    let later = start + limits::ORPHAN_LIFETIME + Duration::from_secs(1);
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
    pending.refused(1, hash(0), Refusal::FeeCapTooLow);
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
    drop(pending.executed(&hash(0), (None, false), came(3)));
    assert_eq!(pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER)), [1, 2]);
}

#[test]
fn a_refused_rival_leaves_the_nonce_listed() {
    let ((mut pending, _), now) = (forwarded(1), Instant::now());
    let rival = call(HOME, TARGET, vec![1]);
    pending.admit(rival.clone(), &Marks::of(&rival), now).unwrap();
    pending.recovered(rival.hash, Some(SIGNER));
    assert_eq!(pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER)), [0, 0]);
    pending.take_batch(1, 1, Instant::now());
    pending.refused(1, rival.hash, Refusal::NonceTaken);
    assert_eq!((pending.len(), pending.nonces(flotilla_protocol::Sender::own(HOME, SIGNER))), (1, vec![0]));
}

#[test]
fn what_has_executed_is_remembered_and_what_was_refused_is_not() {
    let ((mut pending, _), now) = (forwarded(1), Instant::now());
    queue(&mut pending, 1, now);
    pending.take_batch(1, 1, Instant::now());
    drop(pending.executed(&hash(0), (None, false), now));
    pending.refused(1, hash(1), OVERLOADED);
    assert_eq!([0, 1].map(|nonce| pending.may_have_executed(&hash(nonce))), [true, false]);
    assert!(pending.deadlines.is_empty());
}

#[test]
fn a_refusal_names_the_slowest_stage() {
    let (long, none) = (Duration::from_secs(1), Duration::ZERO);
    let behind = Pressure { backlog: Backlog::common(long), ..Pressure::default() };
    for (pressure, follower, reason) in [
        (behind.clone(), none, Overload::Execution),
        (Pressure { is_paced: true, ..behind }, none, Overload::Verification),
        (Pressure { is_halted: true, ..Pressure::default() }, none, Overload::Halted),
    ] {
        let (mut pending, now) = (Pending::default(), Instant::now());
        pending.hear(0, pressure, follower, now);
        assert_eq!(pending.admit(transaction(1), &Marks::of(&transaction(1)), now).err(), Some(reason));
    }
}

#[test]
fn so_does_one_for_a_wait_that_no_queue_reports() {
    for (checked, forwarded, follower, reason) in [
        (false, false, 0, Overload::Signatures),
        (true, false, 0, Overload::Forwarding),
        (true, true, 0, Overload::Execution),
        (true, true, 300, Overload::GatewayBehind),
    ] {
        let (mut pending, now) = (Pending::default(), Instant::now());
        (0..600).for_each(|nonce| drop(admit(&mut pending, nonce, now)));
        if checked {
            pending.take_unrecovered(600, now).iter().for_each(|it| pending.recovered(it.hash, Some(SIGNER)));
        }
        if forwarded {
            pending.take_batch(0, usize::MAX, now);
        }
        let (later, next) = (now + Duration::from_millis(450), transaction(600));
        pending.hear(0, Pressure::default(), Duration::from_millis(follower), later);
        assert_eq!(pending.admit(next.clone(), &Marks::of(&next), later).err(), Some(reason));
    }
}

#[test]
fn a_send_that_a_live_builder_has_no_room_to_read_is_refused_at_its_deadline() {
    let (mut pending, start) = (Pending::default(), Instant::now());
    let (mut outcome, later) = (queue(&mut pending, 0, start), start + Duration::from_millis(610));
    pending.hear(0, Pressure::default(), Duration::ZERO, later);
    pending.sweep(later);
    assert!(matches!(outcome.try_recv(), Ok(Outcome::Refused(Refusal::Overloaded { .. }))));
}

#[test]
fn only_a_call_that_the_operator_has_named_passes_the_queue() {
    use flotilla_protocol::{Chain, Priorities, PriorityCall, rpc::builder::Lane};
    let (mut pending, now) = (Pending::default(), Instant::now());
    let calls = vec![PriorityCall { chain: HOME, address: TARGET, selector: [1; 4].into() }];
    pending.priorities = Priorities { version: 1, calls }.into();
    let named = call(HOME, TARGET, vec![1; 36]);
    let others = [
        (HOME, TARGET, vec![2; 4]),
        (HOME, TARGET, vec![1; 3]),
        (HOME, SIGNER, vec![1; 4]),
        (Chain::new(9).unwrap(), TARGET, vec![1; 4]),
    ];
    for sent in others.map(|(home, to, input)| call(home, to, input)).into_iter().chain([named.clone()]) {
        let (hash, marks) = (sent.hash, Marks::of(&sent));
        pending.admit(sent, &marks, now).unwrap();
        pending.recovered(hash, Some(SIGNER));
    }
    pending.reroute(1);
    let batch = pending.take_batch(1, usize::MAX, now);
    assert_eq!(batch[0].hash, named.hash);
    assert!(batch.iter().map(|it| it.lane == Lane::PRIORITY).eq([true, false, false, false, false]));
}
