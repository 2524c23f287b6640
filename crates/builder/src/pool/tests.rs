use super::*;
use crate::{
    admission::Admission,
    redo::OwedKeys,
    testing::{keyed, pending},
};
use alloy_primitives::Address;
use flotilla_engine::LeftOut;
use flotilla_protocol::{Account, Chain, Key, Overload, Refusal, Transaction, Value, rpc::builder::Lane};
use rand::{distr::weighted::WeightedIndex, prelude::*};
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
fn a_frame_ends_before_its_copies_are_too_many_for_an_entry_of_the_log() {
    let (now, mut pool) = (Instant::now(), Pool::default());
    for nonce in 0..500 {
        let mut sent = pending(1, nonce, 0, now);
        let copy = |gateway| crate::lobby::Claim::loose(sent.transaction.hash, u64::MAX - gateway, now);
        sent.claims = (0..400).map(copy).collect();
        pool.insert(sent).unwrap();
    }
    let mut origins = flotilla_protocol::Origins::default();
    turn(&mut pool, now, |_| None)
        .included
        .iter()
        .map(Pending::sessions)
        .for_each(|it| origins.push(it[0], &it[1..]));
    let bytes = flotilla_protocol::codec::encoded_len(&origins);
    assert!((300_000..800_000).contains(&bytes), "they take {bytes} bytes of an entry's 1 MiB");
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

fn late(pool: &mut Pool, cutoff: Instant, now: Instant) -> Vec<Pending> {
    pool.evict_late(cutoff, now).into_iter().flat_map(|(_, late)| late).collect()
}

fn missing() -> LeftOut {
    LeftOut::Missing(vec![(Chain::new(1).unwrap(), Key::Account(Address::ZERO))])
}

#[test]
fn a_deadline_runs_in_any_line_but_not_while_a_nonce_is_missing() {
    let start = Instant::now();
    let mut pool = fill([(2, 1)], start);
    turn(&mut pool, start, gap);
    [(1, 0), (1, 1)]
        .into_iter()
        .for_each(|(user, nonce)| pool.insert(pending(user, nonce, 0, start)).unwrap());
    let now = start + 1000 * MS;
    expect(&late(&mut pool, start, now), &[(1, 0), (1, 1)]);
    pool.insert(pending(2, 0, 0, now)).unwrap();
    turn(&mut pool, now, |tx| (tx.nonce() > 0).then_some(LeftOut::NoRoom));
    expect(&late(&mut pool, start, now + 300 * MS), &[]);
    expect(&late(&mut pool, now, now + 310 * MS), &[(2, 1)]);
}

#[test]
fn a_deadline_finds_those_behind_younger_senders_or_waiting_for_keys_or_in_a_new_line() {
    let start = Instant::now();
    let (mut pool, mut now) = (fill([(1, 0), (2, 0)], start), start + 300 * MS);
    let waiters = turn(&mut pool, now, |_| Some(missing())).missing;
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

    expect(&late(&mut pool, start, now), &[(1, 0), (2, 0), (3, 0)]);
    assert_eq!((pool.len(), pool.runnable()), (100, 100));
}

/// Each sender's first transaction is in a redo, and is dealt with by that cursor.
fn first_nonces(senders: impl Iterator<Item = (Sender, u64)>) -> OwedKeys {
    let mut owed = OwedKeys::default();
    senders.for_each(|(sender, until)| owed.add_send(sender, 0, until));
    owed
}

#[test]
fn a_wait_for_a_redo_ends_at_the_deadline_however_near_the_redo_is() {
    let start = Instant::now();
    let mut pool = fill([(1, 1), (2, 1), (3, 1)], start);
    let owed =
        [(1, 300), (2, 301), (3, 5_000)].map(|(user, until)| (pending(user, 0, 0, start).sender(), until));
    pool.owe(first_nonces(owed.into_iter()), 0);
    assert!(turn(&mut pool, start, |_| None).included.is_empty());
    expect(&late(&mut pool, start - MS, start + 1_699 * MS), &[]);
    pool.redo_reached(300);
    let late = pool.evict_late(start, start + 1_700 * MS);
    let reasons = [Overload::RedoStalled, Overload::RedoStalled, Overload::Execution];
    assert!(late.iter().map(|(reason, _)| *reason).eq(reasons), "{late:?}");
}

#[test]
fn a_chase_of_cold_keys_ends_at_the_deadline_or_its_last_round_whatever_its_gas() {
    for gas_limit in [100_000, 2_000_000] {
        let chase = |rounds| {
            let (mut pool, now) = (Pool::default(), Instant::now());
            let mut chaser = pending(1, 0, 0, now);
            chaser.gas_limit = gas_limit;
            pool.insert(chaser).unwrap();
            let (mut waiters, mut shed) = (Vec::new(), Vec::new());
            for _ in 0..rounds {
                waiters.drain(..).for_each(|(ticket, _)| pool.answer(ticket));
                offer::Settled { missing: waiters, shed, .. } = turn(&mut pool, now, |_| Some(missing()));
            }
            (shed.pop().map(|(reason, _)| reason), pool.evict_late(now, now).pop().map(|(delay, _)| delay))
        };
        assert_eq!(chase(1), (None, Some(Overload::ShardUnavailable)));
        assert_eq!(chase(MAX_FETCH_ROUNDS), (None, Some(Overload::ColdReads)));
        assert_eq!(chase(MAX_FETCH_ROUNDS + 1), (Some(Overload::ColdReads), None));
    }
}

#[test]
fn a_later_nonce_has_its_own_time_after_a_long_call_and_is_refused_with_it() {
    let start = Instant::now();
    let (mut pool, ended) = (fill([(1, 0), (1, 1), (1, 2)], start), start + 500 * MS);
    let first_is = |nonce, verdict: Option<LeftOut>| {
        move |tx: &Transaction| if tx.nonce() == nonce { verdict.clone() } else { gap(tx) }
    };
    turn(&mut pool, start, first_is(0, Some(LeftOut::Running)));
    let settled = turn(&mut pool, ended, |tx| (tx.nonce() > 0).then_some(LeftOut::Running));
    expect(&settled.included, &[(1, 0)]);
    expect(&late(&mut pool, ended - MS, ended + 599 * MS), &[]);

    let overloaded = LeftOut::Refused(Overload::Execution.retry_in(MS));
    let (reason, shed) = turn(&mut pool, ended + 599 * MS, first_is(1, Some(overloaded))).shed.remove(0);
    expect(&Vec::from(shed), &[(1, 1), (1, 2)]);
    assert_eq!((reason, pool.len(), pool.bytes()), (Overload::Execution, 0, 0));
}

/// Each user has one transaction, so its clock is simply the time since it came. The deadline swings, as near a fault.
#[test]
fn whatever_the_verdicts_and_the_clock_nothing_is_offered_after_its_deadline_and_the_next_sweep_takes_it() {
    let template = crate::testing::sign(1, 1, Address::ZERO, 0);
    let signer = |number: u64| Address::from(alloy_primitives::U160::from(number));
    let verdicts = [
        None,
        Some(LeftOut::NoRoom),
        Some(LeftOut::Running),
        Some(LeftOut::Throttled { chain: template.home, contract: Address::ZERO }),
        Some(LeftOut::Refused(Overload::Execution.retry_in(MS))),
        Some(missing()),
    ];
    let (mut offered, mut refused) = (0, 0);
    for seed in 0..200 {
        let (mut random, mut pool, mut now) = (StdRng::seed_from_u64(seed), Pool::default(), Instant::now());
        let (mut waiting, mut waiters, mut sent, mut cursor) = (HashMap::default(), Vec::new(), 0, 0);
        let owed = (0..200)
            .step_by(5)
            .map(|user| (Sender::own(template.home, signer(user)), random.random_range(1..300)));
        pool.owe(first_nonces(owed), 0);
        let mut long = Vec::new();
        let odds = verdicts.each_ref().map(|_| random.random_range(1..10u32).pow(3));
        let odds = WeightedIndex::new(odds).unwrap();
        for _ in 0..200 {
            let step = MS * *[1, 1, 10, 10, 50, 400].choose(&mut random).unwrap();
            now += step;
            for _ in 0..random.random_range(0..3) {
                let transaction = Transaction { signer: signer(sent), ..Transaction::clone(&template) };
                let mut pending = Pending::new(transaction.into(), 0, now - random.random_range(0..700) * MS);
                pending.lane = Lane(random.random_range(0..4));
                pending.gas_limit = *[21_000, 16_000_000].choose(&mut random).unwrap();
                waiting.insert(signer(sent), pending.since);
                pool.insert(pending).unwrap();
                sent += 1;
            }
            cursor += random.random_range(0..3);
            pool.redo_reached(cursor);
            waiters.extract_if(.., |_| random.random_bool(0.3)).for_each(|(ticket, _)| pool.answer(ticket));

            let cutoff = now - MS * if random.random_bool(0.2) { 1_700 } else { 600 };
            let grace = if waiting.len() <= 32 { 300 * MS } else { Duration::ZERO };
            let is_in_time =
                |signer: &Address, since: Instant| since + grace * long.contains(signer).into() > cutoff;
            for pending in late(&mut pool, cutoff, now) {
                let since = waiting.remove(&pending.sender().signer).unwrap();
                assert!(since + 600 * MS <= now, "seed {seed}: refused early");
                refused += 1;
            }
            assert!(
                step < 10 * MS || waiting.iter().all(|(signer, since)| is_in_time(signer, *since)),
                "seed {seed}: not swept"
            );
            pool.expire(now);
            let offer = pool.offer(random.random_range(1..40_000_000));
            assert!(
                offer.transactions.iter().all(|it| is_in_time(&it.signer, waiting[&it.signer])),
                "seed {seed}: offered"
            );
            offered += offer.transactions.len();
            let left_out = (0..offer.transactions.len())
                .filter_map(|place| Some((place, verdicts[random.sample(&odds)].clone()?)));
            let left_out = Vec::from_iter(left_out);
            let running = left_out.iter().filter(|(_, why)| *why == LeftOut::Running);
            long.extend(running.map(|(place, _)| offer.transactions[*place].signer));
            let settled = pool.settle(offer, left_out, now);
            waiters.extend(settled.missing);
            for pending in settled.included.into_iter().chain(settled.shed.into_iter().flat_map(|it| it.1)) {
                waiting.remove(&pending.sender().signer).unwrap();
            }
            assert_eq!(pool.len(), waiting.len());
        }
    }
    assert!(offered > 10_000 && refused > 10_000, "{offered} offered, {refused} refused");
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
fn early_nonces_are_no_backlog_during_their_senders_turn() {
    let start = Instant::now();
    let mut pool = fill([(1, 1)], start);
    turn(&mut pool, start, gap);
    (2..=100).for_each(|nonce| pool.insert(pending(1, nonce, 0, start + 1000 * MS)).unwrap());
    pool.insert(pending(2, 0, 0, start + 1000 * MS)).unwrap();
    let now = start + EARLY_NONCE_WAIT;
    pool.expire(now);
    assert_eq!((pool.runnable(), pool.came_early()), (101, 100));
    turn(&mut pool, now, |it| gap(it).filter(|_| it.nonce() > 0));
    assert_eq!((pool.len(), pool.came_early()), (99, 99));

    pool.insert(pending(1, 1, 0, now)).unwrap();
    assert_eq!((pool.runnable(), pool.came_early()), (100, 99));
    turn(&mut pool, now, |_| None);
    assert_eq!((pool.len(), pool.came_early()), (0, 0));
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
    assert!(matches!(&refused[..], [(only, Refusal::Poisonous)] if only.sessions()[..] == [0, 7]));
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
    state.set(funded.home, Key::Account(funded.signer), Value::account(rich));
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

#[test]
fn priority_calls_lead_their_frame_and_carry_no_other_call_along() {
    let now = Instant::now();
    let mut pool = fill([(1, 0), (2, 0)], now);
    pool.lines.separate(Lane(7));
    for (user, nonce, lane) in
        [(5, 0, Lane(7)), (3, 0, Lane::PRIORITY), (3, 1, Lane(0)), (4, 0, Lane::PRIORITY)]
    {
        let mut pending = pending(user, nonce, 0, now);
        pending.lane = lane;
        pool.insert(pending).unwrap();
    }
    expect(&turn(&mut pool, now, |_| None).included, &[(3, 0), (4, 0), (1, 0), (2, 0), (5, 0)]);
    expect(&turn(&mut pool, now, |_| None).included, &[(3, 1)]);
}

#[test]
fn priority_calls_that_use_most_of_the_gas_lead_only_while_nobody_else_is_kept_waiting() {
    let (now, mut pool) = (Instant::now(), Pool::default());
    let mut leader = |nonce, others_fit: bool| {
        let mut call = pending(1, nonce, 0, now);
        call.lane = Lane::PRIORITY;
        [pending(2, nonce, 0, now), call].into_iter().for_each(|it| pool.insert(it).unwrap());
        let signer = crate::testing::address(1);
        let included =
            turn(&mut pool, now, |it| (it.signer != signer && !others_fit).then_some(LeftOut::NoRoom))
                .included;
        let gas = |it: &Pending| if it.lane == Lane::PRIORITY { 900_000 } else { 21_000 };
        let ran =
            Vec::from_iter(included.iter().map(|it| (crate::assembler::identity(&it.transaction), gas(it))));
        pool.note_gas(&included, &ran);
        included[0].lane == Lane::PRIORITY
    };
    assert_eq!(
        [(0, true), (1, false), (2, true), (3, true)].map(|(nonce, fit)| leader(nonce, fit)),
        [true, true, false, true]
    );
}

#[test]
fn a_gap_a_refusal_an_expiry_or_a_cold_key_under_one_nonce_key_delays_no_other() {
    let (now, mut pool) = (Instant::now(), Pool::default());
    for (key, nonce) in (1..=5).flat_map(|key| [(key, 0), (key, 1)]) {
        let mut pending = keyed(1, key, nonce, now);
        pending.expires_at_ms = if (key, nonce) == (1, 0) { 1 } else { pending.expires_at_ms };
        pool.insert(pending).unwrap();
    }
    assert_eq!(pool.evict_expired(1, now).len(), 1);
    let settled = turn(&mut pool, now, |it| match it.sender().key[31] {
        1 | 2 => gap(it),
        3 => Some(LeftOut::Refused(Overload::ColdReads.retry_in(MS))),
        4 => Some(missing()),
        _ => None,
    });
    assert_eq!(hashes(&settled.included), hashes(&[0, 1].map(|nonce| keyed(1, 5, nonce, now))));
    assert_eq!((pool.runnable(), pool.evict_all().len()), (0, 5));
    assert!(pool.keyed.is_empty());
}

#[test]
fn an_account_gains_no_room_for_early_nonces_by_spreading_them_over_keys() {
    let now = Instant::now();
    let mut pool = fill((1..=1_000).map(|nonce| (1, nonce)), now);
    for key in 1..400 {
        let mut large = keyed(2, key, 1, now);
        large.size = 100_000;
        pool.insert(large).unwrap();
    }
    while pool.has_work() {
        turn(&mut pool, now, gap);
    }
    let evicted = pool.evict_early_excess(|_| true);
    assert!(!evicted.is_empty() && evicted.iter().all(|pending| pending.size == 100_000));
}
