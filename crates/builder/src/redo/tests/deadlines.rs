//! Whatever a transaction waits for, it has its outcome in time.

use super::*;
use crate::redo::claims::Claim;
use flotilla_protocol::ChainIds;

const REDO: u64 = 16;

fn builder() -> Bench {
    let mut bench = Bench { commits: true, ..Bench::new() };
    bench.take_over();
    bench
}

/// A redo that has `owed` at `place`.
fn survey(bench: &mut Bench, owed: &Transaction, place: u64) {
    let claims = Survey::claims(&[Source { start: place, ..source(owed) }]);
    bench.handle(Input::Run(RunNews::Surveyed(claims)));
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
    survey(&mut bench, &first, 0);
    bench.submit([&send]);
    expect_refusal(&mut bench, &send, |_| {});
}

#[test]
fn when_only_the_redo_could_pay_for_it() {
    let [payer, _, payee] = USERS;
    let (owed, spending) = (sign(payer, 0, address(payee), PLENTY), sign(payee, 0, address(payee), 1));
    let mut bench = builder();
    bench.reorg(REDO);
    survey(&mut bench, &owed, REDO - 1);
    bench.submit([&spending]);
    expect_refusal(&mut bench, &spending, |_| {});
}

#[test]
fn when_a_second_reorg_comes_just_as_its_wait_for_the_first_ends() {
    let [payer, _, payee] = USERS;
    let (owed, next) = (sign(payer, 0, address(payee), 1), sign(payer, 1, address(payee), 1));
    let mut bench = builder();
    bench.reorg(REDO);
    survey(&mut bench, &owed, 0);
    bench.submit([&next]);
    bench.commits = false;
    bench.load(&owed);
    assert_eq!(std::mem::take(&mut bench.executed), [owed.hash, next.hash]);

    bench.commits = true;
    bench.reorg(REDO);
    survey(&mut bench, &owed, REDO - 1);
    expect_refusal(&mut bench, &next, |_| {});
}

#[test]
fn but_an_early_nonce_waits_for_its_gap_as_at_any_other_time() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), 1);
    let [next, early] = [1, 3].map(|nonce| sign(payer, nonce, address(payee), 1));
    let unclaimed = sign(bystander, 1, address(payee), 1);
    for is_stalled in [false, true] {
        let mut bench = builder();
        bench.reorg(1_000);
        survey(&mut bench, &owed, 999);
        bench.warm(payer);
        bench.submit([&next, &early, &unclaimed]);
        for _ in 0..130 {
            if is_stalled { bench.submit([]) } else { advance(&mut bench) }
        }
        let refusal = |it: &Transaction| {
            &bench.refusals[bench.refused.iter().position(|hash| *hash == it.hash).unwrap()]
        };
        assert!(matches!(refusal(&next), Refusal::Overloaded { reason: Overload::RedoStalled, .. }));
        // A gateway that has given out the hash offers these again.
        assert!(matches!(refusal(&early), Refusal::NonceTooHigh { got: 3, .. }), "{:?}", bench.refusals);
        assert!(matches!(refusal(&unclaimed), Refusal::NonceTooHigh { got: 1, .. }), "{:?}", bench.refusals);
    }
}

#[test]
fn no_nonce_is_called_too_high_while_the_redo_may_run_its_accounts_code() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), 1);
    let sends = [payer, bystander].map(|user| sign(user, 2, address(payee), 1));
    for (is_stalled, is_unreadable) in [(false, false), (true, false), (true, true)] {
        let mut bench = builder();
        bench.state = |key| match key {
            Key::Account(_) => Value::account(Account { code_hash: Some(B256::ZERO), ..rich().as_account() }),
            _ => Value::Code([&[0xef, 1, 0][..], &[7; 20]].concat().into()),
        };
        bench.unreadable = is_unreadable.then(|| Key::Account(address(payer)));
        bench.reorg(1_000);
        survey(&mut bench, &owed, 999);
        bench.warm(payer);
        bench.submit(sends.each_ref());
        for _ in 0..130 {
            if is_stalled { bench.submit([]) } else { advance(&mut bench) }
        }
        let refusals = &bench.refusals;
        assert!(
            matches!(refusals[..], [Refusal::Overloaded { .. }, Refusal::Overloaded { .. }]),
            "{refusals:?}"
        );
    }
}

#[test]
fn nor_while_the_redo_may_give_its_account_code() {
    let [payer, _, payee] = USERS;
    let send = sign(payer, 3, address(payee), 1);
    let mut bench = builder();
    bench.reorg(REDO * 100);
    let claim = Claim { until: REDO * 100, highest_nonce: None, delegates: true };
    let claims = [((home(payer), address(payer)), claim)].into_iter().collect();
    bench.handle(Input::Run(RunNews::Surveyed(claims)));
    bench.warm(payer);
    bench.submit([&send]);
    (0..130).for_each(|_| bench.submit([]));
    assert!(matches!(bench.refusals[..], [Refusal::Overloaded { .. }]), "{:?}", bench.refusals);
}

#[test]
fn resends_that_a_redo_holds_do_not_stop_the_intake() {
    let [payer, _, payee] = USERS;
    let owed = sign(payer, 0, address(payee), 1);
    let mut bench = builder();
    bench.reorg(REDO);
    survey(&mut bench, &owed, REDO - 1);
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
    survey(&mut bench, &owed, REDO - 1);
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
fn when_it_takes_the_nonce_of_one_that_the_redo_has_dropped() {
    let [_, _, poor] = USERS;
    let (dropped, send) = (sign(poor, 0, address(poor), 1), sign(poor, 0, address(poor), 2));
    let mut bench = builder();
    bench.reorg(REDO);
    survey(&mut bench, &dropped, 0);
    bench.load(&dropped);
    bench.submit([&send]);
    expect_refusal(&mut bench, &send, |_| {});
}
