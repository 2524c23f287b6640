//! Whatever a transaction waits for, it has its outcome in time.

use super::*;
use crate::{intake::Lobby, testing::submission};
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
    // With the log full each is refused at once, and held since it may be the revoked transaction.
    bench.handle(Input::Run(RunNews::LogHasRoom(false)));
    let resend = |number: u64| {
        let hash = U256::from(number).into();
        Pending::new(Arc::new(Transaction { hash, ..(*owed).clone() }), 0, bench.now)
    };
    let transactions = (0..1 << 17).map(resend).collect();
    bench.handle(Input::Submitted { epoch: 1, transactions });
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
fn a_takeovers_backlog_is_served_though_it_outlasts_the_deadline() {
    let mut bench = Bench { commits: true, ..Bench::with(Executor::counting) };
    bench.follow(Event::Epoch(Lease { epoch: 2, holder: Some("this".into()) }));
    let since = bench.now - Duration::from_millis(1_690);
    let sends = (0..5_000).map(|nonce| Pending::new(sign(USERS[0], nonce, address(2), 1), 0, since));
    bench.handle(Input::Submitted { epoch: 2, transactions: sends.collect() });
    (0..20).for_each(|_| bench.submit([]));
    assert_eq!((bench.executed.len(), bench.refused.len()), (5_000, 0));
}

#[test]
fn a_long_queue_that_will_be_served_in_time_interrupts_the_redo_once_a_second() {
    let ([payer, bystander, payee], places) = (USERS, 140 * 2_048);
    let mut bench = Bench { commits: true, ..Bench::with(Executor::counting) };
    bench.take_over();
    bench.warm(bystander);
    bench.reorg(places);
    bench.owe_at(places - 1, &sign(payer, 0, address(payee), 1));
    let sends = (0..10_000).map(|nonce| sign(bystander, nonce, address(bystander), 1));
    let transactions = sends.map(|send| Pending::new(send, 0, bench.now)).collect();
    bench.sequencer.handle(Input::Submitted { epoch: 1, transactions }, bench.now);
    let invalid = (0..places).map(|start| Source { start, content: Content::Competing(Bytes::new()) });
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&Vec::from_iter(invalid), ChainIds::TEST))));
    (0..10).for_each(|_| bench.submit([]));
    let passed = bench.frames.iter().filter(|frame| frame.header.transactions() > 0).count();
    assert!(bench.cursor < places && passed == 1, "{passed} frames passed");
    (0..10).for_each(|_| bench.submit([]));
    assert_eq!((bench.cursor, bench.executed.len(), bench.refused.len()), (places, 10_000, 0));
}

#[test]
fn a_send_that_comes_late_gets_a_new_clock_only_after_a_fault() {
    for met_fault in [false, true] {
        let (mut bench, send) = (builder(), sign(USERS[0], 0, address(2), 1));
        bench.wait(10);
        let mut late = Pending::new(send, 0, bench.now - Duration::from_secs(2));
        late.met_fault = met_fault;
        bench.handle(Input::Submitted { epoch: 1, transactions: vec![late] });
        assert_eq!((bench.executed.len(), bench.refused.len()), if met_fault { (1, 0) } else { (0, 1) });
    }
}

#[test]
fn a_send_that_was_refused_on_its_way_to_the_pool_has_no_second_outcome() {
    let (mut bench, send, mut lobby) = (builder(), sign(USERS[0], 0, address(2), 1), Lobby::default());
    let (tuning, mut pending) = (Default::default(), Pending::new(send.clone(), 0, bench.now));
    pending.claim = lobby.enter(&[submission(&send)], Duration::from_secs(1), &tuning, bench.now).next();
    assert_eq!(lobby.refuse_late(false, &tuning, bench.now), [send.hash]);
    bench.handle(Input::Submitted { epoch: 1, transactions: vec![pending] });
    assert!(bench.executed.is_empty() && bench.refused.is_empty());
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
