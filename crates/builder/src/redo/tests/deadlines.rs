//! Whatever a transaction waits for, it has its outcome in time.

use super::*;
use flotilla_protocol::ChainIds;

const REDO: u64 = 16;

fn builder() -> Bench {
    let mut bench = Bench { commits: true, ..Bench::new() };
    bench.take_over();
    bench
}

/// Moves the redo on by one place.
fn advance(bench: &mut Bench) {
    let invalid = Source { start: bench.cursor, content: Content::Competing(Bytes::new()) };
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&[invalid], ChainIds::TEST))));
}

/// Lets 9 s pass, in which the redo is too slow to end but never stalls, and then expects a refusal for load.
fn expect_refusal(bench: &mut Bench, send: &Transaction, mut each_second: impl FnMut(&mut Bench)) {
    let ends = bench.now + Duration::from_secs(9);
    while bench.now < ends && bench.refused.is_empty() {
        advance(bench);
        each_second(bench);
        (0..8).for_each(|_| bench.submit([]));
    }
    assert_eq!(bench.refused, [send.hash]);
    assert!(matches!(bench.refusals[0], Refusal::Overloaded { .. }), "{:?}", bench.refusals);
    assert!(!bench.executed.contains(&send.hash));
}

#[test]
fn behind_competing_transactions() {
    let [rival, user, _] = USERS;
    let (first, send) = (sign(rival, 0, address(user), 1), sign(user, 0, address(user), 1));
    let mut bench = builder();
    let (sources, fork) = (
        vec![RedoSource::Competing(first.raw.clone()); REDO as usize],
        RecordHeader::genesis(&Params::default()),
    );
    let redo = Redo { sources, after_invalid_record: false }.into();
    bench.follow(Event::Reorg(
        Reorg { open: fork.child(1, 0), fork: fork.into(), dropped: Vec::new(), redo }.into(),
    ));
    bench.owe_at(0, &first);
    bench.submit([&send]);
    expect_refusal(&mut bench, &send, |_| {});
}

#[test]
fn a_builder_that_has_only_caught_up_with_a_slow_redo_holds_no_send_for_it() {
    let ([payer, _, payee], places) = (USERS, 1_000);
    let mut bench = Bench { commits: true, ..Bench::new() };
    let sources = vec![RedoSource::Abandoned { frame: B256::ZERO, skip: 0, count: places }];
    let redo = Some(Redo { sources, after_invalid_record: true }.into());
    bench.follow(Event::CaughtUp { lease: Lease::default(), redo, redo_cursor: 0 });
    bench.follow(Event::Epoch(Lease { epoch: 3, holder: Some("this".into()) }));
    bench.owe_at(places - 1, &sign(payer, 0, address(payee), 1));
    let send = sign(payer, 1, address(payee), 1);
    bench.handle(Input::Submitted { epoch: 3, transactions: vec![Pending::new(send.clone(), 0, bench.now)] });
    (0..19).for_each(|_| advance(&mut bench));
    assert_eq!(bench.refused, [send.hash]);
}

#[test]
fn when_only_the_redo_could_pay_for_it() {
    let [payer, _, payee] = USERS;
    let (owed, spending) = (sign(payer, 0, address(payee), PLENTY), sign(payee, 0, address(payee), 1));
    let mut bench = builder();
    bench.reorg(REDO);
    bench.owe_at(REDO - 1, &owed);
    bench.submit([&spending]);
    expect_refusal(&mut bench, &spending, |_| {});
}

#[test]
fn when_a_second_reorg_comes_just_as_its_wait_for_the_first_ends() {
    let [payer, _, payee] = USERS;
    let (owed, next) = (sign(payer, 0, address(payee), 1), sign(payer, 1, address(payee), 1));
    let mut bench = builder();
    bench.reorg(1);
    bench.owe_at(0, &owed);
    bench.submit([&next]);
    bench.commits = false;
    bench.load(&owed);
    assert_eq!(std::mem::take(&mut bench.executed), [owed.hash, next.hash]);

    bench.commits = true;
    bench.reorg(REDO);
    bench.owe_at(REDO - 1, &owed);
    expect_refusal(&mut bench, &next, |_| {});
}

#[test]
fn no_nonce_is_called_too_high_while_the_redo_is_yet_to_write_its_account() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), 1);
    let sends = [payer, payee, bystander].map(|user| sign(user, 3, address(user), 1));
    for is_stalled in [false, true] {
        let mut bench = builder();
        bench.reorg(1_000);
        bench.owe_at(999, &owed);
        bench.submit(sends.each_ref());
        for _ in 0..130 {
            if is_stalled { bench.submit([]) } else { advance(&mut bench) }
        }
        let for_load = Overload::RedoStalled.retry_in(Duration::from_secs(1));
        assert_eq!(
            bench.refusals,
            [for_load.clone(), for_load, Refusal::NonceTooHigh { expected: 0, got: 3 }]
        );
        assert_eq!(bench.refused[2], sends[2].hash);
    }
}

#[test]
fn resends_that_a_redo_holds_do_not_stop_the_intake() {
    let [payer, _, payee] = USERS;
    let owed = sign(payer, 0, address(payee), 1);
    let mut bench = builder();
    bench.reorg(REDO);
    bench.owe_at(REDO - 1, &owed);
    let resend = |number: u64| {
        let hash = U256::from(number).into();
        Pending::new(Arc::new(Transaction { hash, ..(*owed).clone() }), 0, bench.now)
    };
    let transactions = (0..1 << 17).map(resend).collect();
    // Each is held, since it may be the revoked transaction.
    bench.handle(Input::SetAside { epoch: 1, transactions, refusal: Refusal::Poisonous });
    assert!(bench.refused.is_empty() && bench.sequencer.wants_transactions());
}

#[test]
fn however_often_a_copy_comes() {
    let [payer, _, payee] = USERS;
    let (owed, next) = (sign(payer, 0, address(payee), 1), sign(payer, 1, address(payee), 1));
    let mut bench = builder();
    bench.reorg(REDO);
    bench.owe_at(REDO - 1, &owed);
    expect_refusal(&mut bench, &next, |bench| bench.submit([&next]));
}

#[test]
fn when_a_shard_neither_answers_nor_fails() {
    let [user, ..] = USERS;
    let send = sign(user, 0, address(user), 1);
    let mut bench = Bench { unreadable: Some(Key::Account(address(user))), ..builder() };
    bench.submit([&send]);
    expect_refusal(&mut bench, &send, |_| {});
}

#[test]
fn when_it_takes_the_nonce_of_one_that_the_redo_has_failed() {
    let [_, _, poor] = USERS;
    let (failed, send) = (sign(poor, 0, address(poor), 1), sign(poor, 0, address(poor), 2));
    let mut bench = builder();
    bench.reorg(REDO);
    bench.owe_at(0, &failed);
    bench.load(&failed);
    bench.submit([&send]);
    expect_refusal(&mut bench, &send, |_| {});
}

#[test]
fn a_takeovers_backlog_is_served_until_its_deadline() {
    for (waited_ms, outcomes) in [(1_000, (5_000, 0)), (1_700, (0, 5_000))] {
        let mut bench = Bench { commits: true, ..Bench::with(Executor::counting) };
        bench.follow(Event::Epoch(Lease { epoch: 2, holder: Some("this".into()) }));
        let since = bench.now - Duration::from_millis(waited_ms);
        let sends = (0..5_000).map(|nonce| Pending::new(sign(USERS[0], nonce, address(2), 1), 0, since));
        bench.handle(Input::Submitted { epoch: 2, transactions: sends.collect() });
        (0..20).for_each(|_| bench.submit([]));
        assert_eq!((bench.executed.len(), bench.refused.len()), outcomes);
    }
}

#[test]
fn though_each_reorg_comes_before_the_last_ones_keys() {
    let (mut bench, send) = (builder(), sign(USERS[0], 0, address(2), 1));
    bench.reorg(1);
    bench.submit([&send]);
    (0..17).for_each(|_| bench.reorg(1));
    assert_eq!(bench.refused, [send.hash]);
}

#[test]
fn a_refusal_that_rests_on_a_slow_frame_gives_way_to_one_for_load_unless_that_frame_has_a_copy() {
    let ([payer, _, poor], mut bench) = (USERS, Bench { commits: false, ..builder() });
    let [paid, unfunded] = [payer, poor].map(|user| sign(user, 0, address(2), 1));
    bench.submit([&paid]);
    bench.submit([&paid, &unfunded]);
    (0..17).for_each(|_| bench.submit([]));
    assert_eq!((&bench.executed[..], &bench.refused[..]), (&[paid.hash][..], &[unfunded.hash][..]));
    assert!(matches!(bench.refusals[0], Refusal::Overloaded { .. }), "{:?}", bench.refusals);
}

#[test]
fn the_nonce_of_a_send_that_was_refused_is_free_at_once() {
    let [refused, anew] = [1, 2].map(|value| sign(USERS[0], 0, address(2), value));
    let mut bench = builder();
    bench.reorg(1);
    bench.submit([&refused]);
    // The execution thread hears of the refusal last.
    let lobby = bench.sequencer.lobby();
    assert_eq!(
        (lobby.refuse_late(bench.now + Duration::from_secs(2)).len(), lobby.take_gaps().len()),
        (1, 1)
    );
    bench.submit([&anew]);
    let owed = sign(USERS[1], 0, address(USERS[1]), 1);
    bench.owe(&owed);
    bench.load(&owed);
    assert_eq!((bench.executed, bench.refused), (vec![owed.hash, anew.hash], vec![]));
}

#[test]
fn a_resend_that_a_redo_has_outlasted_costs_the_next_nonce_nothing() {
    let [owed, next] = [0, 1].map(|nonce| sign(USERS[0], nonce, address(USERS[2]), 1));
    let mut bench = builder();
    bench.warm(USERS[0]);
    bench.reorg(1);
    bench.owe(&owed);
    bench.submit([&owed]);
    while bench.refused.is_empty() {
        bench.submit([]);
    }
    bench.submit([&next]);
    bench.load(&owed);
    assert_eq!((bench.executed, bench.refused), (vec![owed.hash, next.hash], vec![owed.hash]));
}

#[test]
fn a_log_that_is_slow_under_load_is_no_fault_unless_it_has_lost_its_leader() {
    for (load, has_leader, is_refused) in [(2_048, true, true), (2_048, false, false), (1, true, false)] {
        let mut bench = Bench::with(Executor::counting);
        bench.take_over();
        let sends = (0..load).map(|nonce| Pending::new(sign(USERS[0], nonce, address(2), 1), 0, bench.now));
        bench.handle(Input::Submitted { epoch: 1, transactions: sends.collect() });
        bench.submit([]);
        assert_eq!(bench.executed.len() as u64, load);
        if !has_leader {
            bench.handle(Input::Leaderless);
        }
        (0..7).for_each(|_| bench.submit([]));
        let send = sign(USERS[1], 0, address(2), 1);
        bench.submit([&send]);
        bench.submit([]);
        let outcome = |bench: &Bench| [&bench.refused, &bench.executed].map(|all| all.contains(&send.hash));
        // Until the log confirms the load, a send behind that can only wait.
        assert_eq!(outcome(&bench), [is_refused, load == 1], "{load}, {has_leader}");
        bench.commit();
        bench.submit([]);
        assert_eq!(outcome(&bench), [is_refused, !is_refused], "{load}, {has_leader}");
    }
}

#[test]
fn an_expired_send_is_refused_though_its_sender_waits_for_an_earlier_nonce() {
    let (mut bench, [early, expired]) = (builder(), [1, 2].map(|nonce| sign(USERS[0], nonce, address(2), 1)));
    bench.submit([&early]);
    let mut pending = Pending::new(expired.clone(), 0, bench.now);
    pending.expires_at_ms = 1;
    bench.handle(Input::Submitted { epoch: 1, transactions: vec![pending] });
    assert_eq!(bench.refused, [expired.hash]);
}

#[test]
fn a_builder_whose_machine_was_suspended_seals_its_old_slot_before_it_runs_a_send() {
    for (suspension, seals, executed) in [(0, 0, 1), (20, 1, 0)] {
        let mut bench = builder();
        bench.sequencer.keep_time(Duration::from_secs(suspension), bench.now);
        bench.submit([&sign(USERS[0], 0, address(2), 1)]);
        assert_eq!((bench.seals, bench.executed.len()), (seals, executed));
    }
}
