use super::*;
use crate::{admission::Admission, testing::pending};
use alloy_primitives::Address;
use flotilla_engine::LeftOut;
use flotilla_protocol::{Account, Chain, Key, Refusal, Transaction, Value, rpc::builder::Lane};
use std::sync::Arc;

const MS: Duration = Duration::from_millis(1);

fn fill(transactions: impl IntoIterator<Item = (u8, u64)>, now: Instant) -> Pool {
    let mut pool = Pool::default();
    transactions.into_iter().for_each(|(user, nonce)| pool.insert(pending(user, nonce, 0, now)).unwrap());
    pool
}

/// Gives the pool a turn with an engine that leaves out what `judge` says. The rest are listed as they were offered.
fn turn(pool: &mut Pool, now: Instant, judge: impl Fn(&Transaction) -> Option<LeftOut>) -> offer::Settled {
    let offer = pool.offer(u64::MAX);
    let verdict = |(place, transaction): (usize, &Arc<Transaction>)| Some((place, judge(transaction)?));
    let left_out = offer.transactions.iter().enumerate().filter_map(verdict).collect();
    let offered = offer.transactions.clone();
    let mut settled = pool.settle(offer, left_out, now);
    settled.included.sort_by_cached_key(|it| offered.iter().position(|tx| Arc::ptr_eq(tx, &it.transaction)));
    settled
}

fn hashes(transactions: &[Pending]) -> Vec<alloy_primitives::TxHash> {
    transactions.iter().map(|pending| pending.transaction.hash).collect()
}

fn expect(transactions: &[Pending], expected: &[(u8, u64)]) {
    let expected: Vec<_> =
        expected.iter().map(|(user, nonce)| pending(*user, *nonce, 0, Instant::now())).collect();
    assert_eq!(hashes(transactions), hashes(&expected));
}

fn gap(transaction: &Transaction) -> Option<LeftOut> {
    Some(LeftOut::Refused(Refusal::NonceTooHigh { expected: 0, got: transaction.nonce() }))
}

#[test]
fn transactions_go_in_order_of_arrival_and_keep_it_when_a_frame_has_no_room() {
    let now = Instant::now();
    let mut pool = fill([(3, 1), (1, 0), (3, 0), (2, 0)], now);
    turn(&mut pool, now, |_| Some(LeftOut::NoRoom));
    pool.insert(pending(4, 0, 0, now)).unwrap();
    expect(&turn(&mut pool, now, |_| None).included, &[(1, 0), (3, 0), (3, 1), (2, 0), (4, 0)]);
    assert_eq!((pool.len(), pool.bytes(), pool.runnable()), (0, 0, 0));
}

#[test]
fn a_busy_lane_that_keeps_up_keeps_its_place_and_no_sender_gains_by_an_earlier_transaction() {
    let (now, mut pool) = (Instant::now(), Pool::default());
    let sent: Vec<_> = (0..100).flat_map(|nonce| [(1, 2 * nonce), (1, 2 * nonce + 1), (2, nonce)]).collect();
    for &(user, nonce) in &sent {
        let mut pending = pending(user, nonce, 0, now);
        (pending.lane, pending.gas_limit) = if user == 1 { (Lane(7), 1_000_000) } else { (Lane(0), 21_000) };
        pool.insert(pending).unwrap();
    }
    expect(&turn(&mut pool, now, |_| None).included, &sent);
}

#[test]
fn a_deadline_runs_only_in_a_congested_line_and_not_while_a_nonce_is_missing() {
    let start = Instant::now();
    let mut pool = fill([(2, 1)], start);
    turn(&mut pool, start, gap);
    [(1, 0), (1, 1)]
        .into_iter()
        .for_each(|(user, nonce)| pool.insert(pending(user, nonce, 0, start)).unwrap());
    let now = start + 1000 * MS;
    assert!(pool.evict_late(start, now).is_empty());
    pool.insert(pending(2, 0, 0, now)).unwrap();
    let has_room = |tx: &Transaction| tx.nonce() == 0 && tx.signer == crate::testing::address(2);
    for frame in 0..30 {
        turn(&mut pool, now + frame * 10 * MS, |tx| (!has_room(tx)).then_some(LeftOut::NoRoom));
    }
    expect(&pool.evict_late(start, now + 300 * MS), &[(1, 0), (1, 1)]);
    expect(&pool.evict_late(now, now + 310 * MS), &[(2, 1)]);
}

#[test]
fn a_deadline_finds_those_behind_younger_senders_or_waiting_for_keys_or_in_a_new_line() {
    let start = Instant::now();
    let (mut pool, mut now) = (fill([(1, 0), (2, 0)], start), start + 300 * MS);
    let missing = LeftOut::Missing(vec![(Chain::new(1).unwrap(), Key::Account(Address::ZERO))]);
    let waiters = turn(&mut pool, now, |_| Some(missing.clone())).missing;
    (10..110).for_each(|user| pool.insert(pending(user, 0, 0, now)).unwrap());
    for _ in 0..30 {
        now += 10 * MS;
        turn(&mut pool, now, |_| Some(LeftOut::NoRoom));
    }
    pool.answer(waiters[0].0);
    let mut moved = pending(3, 0, 0, start);
    moved.lane = Lane(7);
    pool.lines.separate(moved.lane);
    pool.insert(moved).unwrap();

    expect(&pool.evict_late(start, now), &[(1, 0), (2, 0), (3, 0)]);
    assert_eq!((pool.len(), pool.runnable()), (100, 100));
}

#[test]
fn a_wait_for_a_redo_ends_early_if_the_redo_is_too_slow_and_is_bounded_if_it_slows_down() {
    let start = Instant::now();
    let mut pool = fill([(1, 1), (2, 1), (3, 1)], start);
    let claims =
        [(1, 300), (2, 600), (3, 5_000)].map(|(user, until)| (pending(user, 0, 0, start).sender(), until));
    pool.claim(crate::redo::Claims::of_first_nonces(claims.into_iter()), 0);
    assert!(turn(&mut pool, start, |_| None).included.is_empty());
    let mut late_at = |ms: u32, cursor| {
        pool.redo_reached(cursor);
        let mut late = pool.evict_late_claimed(2_000 * MS, 8_000 * MS, start + ms * MS);
        late.extend(pool.evict_overdue(8_000 * MS, start + ms * MS).unwrap());
        late
    };
    expect(&late_at(0, 0), &[]);
    expect(&late_at(2_000, 200), &[(3, 1)]);
    expect(&late_at(7_800, 400), &[]);
    expect(&turn(&mut pool, start, |_| None).included, &[(1, 1)]);
    expect(&pool.evict_overdue(8_000 * MS, start + 8_000 * MS).unwrap(), &[(2, 1)]);
}

#[test]
fn a_chase_of_cold_keys_ends_at_the_first_deadline_unless_it_is_brief_or_a_long_calls() {
    let now = Instant::now();
    let rounds_until_refused = |(cutoff, gas_limit)| {
        let (mut pool, mut chaser) = (Pool::default(), pending(1, 0, 0, now));
        chaser.gas_limit = gas_limit;
        pool.insert(chaser).unwrap();
        pool.evict_late(cutoff, now);
        let missing = LeftOut::Missing(vec![(Chain::new(1).unwrap(), Key::Account(Address::ZERO))]);
        let answer = |_: &_| {
            let waiter = turn(&mut pool, now, |_| Some(missing.clone())).missing.pop();
            waiter.map(|(ticket, _)| pool.answer(ticket)).is_some()
        };
        (0..1000).take_while(answer).count()
    };
    let (cases, most) = ([(now - MS, 100_000), (now, 100_000), (now, 2_000_000)], MAX_FETCH_ROUNDS.into());
    assert_eq!(cases.map(rounds_until_refused), [most, 8, most]);
}

#[test]
fn thousands_of_early_nonces_wait_for_the_first() {
    let now = Instant::now();
    let mut pool = fill((1..=4096).rev().map(|nonce| (1, nonce)), now);
    assert!(turn(&mut pool, now, gap).refused.is_empty());
    assert!(!pool.has_work());

    pool.insert(pending(1, 0, 0, now)).unwrap();
    let nonces = (0..5).flat_map(|_| turn(&mut pool, now, |_| None).included).map(|pending| pending.nonce);
    assert!(nonces.eq(0..=4096));
}

#[test]
fn each_early_nonce_waits_its_own_five_seconds() {
    let start = Instant::now();
    let mut pool = fill([(1, 1)], start);
    turn(&mut pool, start, gap);
    pool.insert(pending(1, 2, 0, start + 1000 * MS)).unwrap();
    for (after, refused) in [(4999, vec![]), (5000, vec![1]), (5999, vec![]), (6000, vec![2])] {
        let now = start + after * MS;
        pool.expire(now);
        let refusals = turn(&mut pool, now, gap).refused.into_iter().map(|(_, refusal)| refusal);
        assert!(refusals.eq(refused.into_iter().map(|got| Refusal::NonceTooHigh { expected: 0, got })));
    }
    assert_eq!(pool.len(), 0);
}

#[test]
fn a_copy_joins_its_original_even_when_nothing_else_is_taken() {
    let now = Instant::now();
    let (mut pool, copy) = (fill([(1, 0)], now), pending(1, 0, 7, now));
    let mut admission = Admission::new(0, now);
    assert!(admission.check(&pending(2, 0, 7, now), &pool, true).is_err());
    admission.check(&copy, &pool, true).unwrap();
    pool.insert(copy).unwrap();

    let rival = Pending::new(crate::testing::sign(1, 0, Address::ZERO, 1), 8, now);
    assert!(pool.insert(rival).is_err());
    let refused = turn(&mut pool, now, |_| Some(LeftOut::Panicked)).refused;
    assert!(matches!(&refused[..], [(only, Refusal::Poisonous)] if only.sessions[..] == [0, 7]));
}

#[test]
fn others_pass_a_sender_that_waits_for_keys() {
    let now = Instant::now();
    let mut pool = fill([(1, 0), (1, 1), (2, 0)], now);
    let cold = crate::testing::address(1);
    let keys = |nonce| vec![(Chain::new(1).unwrap(), Key::Account(Address::with_last_byte(nonce as u8))); 2];
    let settled = turn(&mut pool, now, |tx| (tx.signer == cold).then(|| LeftOut::Missing(keys(tx.nonce()))));
    expect(&settled.included, &[(2, 0)]);
    assert_eq!(settled.needed_later, keys(1));

    pool.insert(pending(3, 0, 0, now)).unwrap();
    pool.answer(settled.missing[0].0);
    assert_eq!(pool.runnable(), 1);
    pool.answer(settled.missing[0].0);
    expect(&turn(&mut pool, now, |_| None).included, &[(1, 0), (1, 1), (3, 0)]);
}

#[test]
fn a_throttled_lane_goes_last_and_its_senders_keep_their_order() {
    let now = Instant::now();
    let stormy = |user, nonce| {
        let mut pending = pending(user, nonce, 0, now);
        pending.lane = Lane(7);
        pending
    };
    let mut pool = Pool::default();
    for pending in [stormy(1, 0), pending(1, 1, 0, now), stormy(2, 0)] {
        pool.insert(pending).unwrap();
    }
    let throttled = LeftOut::Throttled { chain: Chain::new(1).unwrap(), contract: Address::ZERO };
    assert!(turn(&mut pool, now, |_| Some(throttled.clone())).refused.is_empty());

    pool.insert(pending(3, 0, 0, now)).unwrap();
    expect(&turn(&mut pool, now, |_| None).included, &[(3, 0), (1, 0), (1, 1), (2, 0)]);
}

#[test]
fn a_long_queue_and_a_long_line_both_move() {
    let now = Instant::now();
    let mut pool = fill((0..2000).map(|nonce| (1, nonce)), now);
    let template = crate::testing::sign(2, 0, Address::ZERO, 0);
    for signer in (0..10_000u64).map(|number| alloy_primitives::U160::from(number).into()) {
        pool.insert(Pending::new(Transaction { signer, ..Transaction::clone(&template) }.into(), 0, now))
            .unwrap();
    }
    turn(&mut pool, now, |_| None);
    let busy = crate::testing::address(1);
    for _ in 0..4 {
        let included = turn(&mut pool, now, |_| None).included;
        let share = included.iter().filter(|pending| pending.transaction.signer == busy).count();
        assert!((1..=included.len() / 2).contains(&share), "{share} of {}", included.len());
    }
    turn(&mut pool, now, |_| None);
    assert_eq!(pool.len(), 0, "the long queue has the room that nobody else wants");
}

#[test]
fn early_nonces_that_cannot_pay_displace_none_that_can() {
    let (now, mut state) = (Instant::now(), flotilla_machine::MemoryState::default());
    let mut pool = fill((1..=4096).map(|nonce| (1, nonce)), now);
    let funded = pending(1, 1, 0, now).sender();
    let rich = Account { balance: alloy_primitives::U256::from(u64::MAX), ..Account::default() };
    state.set(funded.0, Key::Account(funded.1), Value::account(rich));
    // Each takes less room than the funded sender.
    for user in 2..100 {
        let mut large = pending(user, 1, 0, now);
        large.size = 1 << 20;
        pool.insert(large).unwrap();
    }
    while pool.has_work() {
        turn(&mut pool, now, gap);
    }
    let evicted = pool.evict_early_excess(|pending| pending.may_be_funded(&state));
    assert!(pool.bytes() <= early::EARLY_BYTES);
    assert!(!evicted.is_empty() && evicted.iter().all(|pending| pending.sender() != funded));
}

#[test]
fn early_nonces_have_a_bounded_room_and_the_greediest_sender_gives_way() {
    let now = Instant::now();
    let mut pool = fill((1..=4096).map(|nonce| (1, nonce)).chain([(2, 1)]), now);
    turn(&mut pool, now, gap);
    for nonce in 2..1000 {
        let mut large = pending(2, nonce, 0, now);
        large.size = 100_000;
        pool.insert(large).unwrap();
    }
    let evicted = pool.evict_early_excess(|_| true);
    assert!((early::EARLY_BYTES - 300_000..=early::EARLY_BYTES).contains(&pool.bytes()));
    assert!(evicted.iter().all(|pending| pending.size == 100_000));
    assert!(evicted.iter().map(|pending| pending.nonce).eq((1000 - evicted.len() as u64..1000).rev()));

    [1, 2].into_iter().for_each(|user| pool.insert(pending(user, 0, 0, now)).unwrap());
    assert!(pool.evict_early_excess(|_| true).is_empty());
    while !turn(&mut pool, now, |_| None).included.is_empty() {}
    assert_eq!((pool.len(), pool.bytes()), (0, 0));
}
