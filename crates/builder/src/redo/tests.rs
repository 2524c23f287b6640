//! Redos of payments, and what is sent meanwhile.

mod bench;
mod costly;
mod deadlines;
mod takeovers;

use super::{Chunk, OwedKeys, RUN_AHEAD, RedoStart, Source, Survey, chunk::Content, owed::Gathering};
use crate::{
    assembler::Linker,
    effect::{Effect, Job},
    executor::Executor,
    pending::Pending,
    sequencer::{Input, RunNews, Sequencer},
    testing::{address, home, sign, sign_abroad, sign_sponsored},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{B256, Bytes, TxHash, U256};
use bench::Bench;
use flotilla_protocol::{
    Account, Batch, ChainIds, ChainSet, Entry, EntryKind, Event, Executed, FRAME_DROPPED, Frame, Included,
    Key, Lease, Overload, Params, Part, RecordHeader, Redo, RedoSource, Refusal, Reorg, Tip, Transaction,
    TxContext, Value,
};
use flotilla_view::{ChainKey, Fetched};
use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

/// Users of one chain. Only the last has no coin.
const USERS: [u8; 3] = [0, 2, 4];
const PLENTY: u64 = 1 << 50;

fn only_coin(key: &Key) -> Value {
    let is_rich = USERS[..2].iter().any(|user| *key == Key::Account(address(*user)));
    if is_rich { rich() } else { Value::Absent }
}

fn rich() -> Value {
    Value::account(Account { balance: U256::from(u64::MAX), ..Account::default() })
}

fn source(owed: &Arc<Transaction>) -> Source {
    Source { start: 0, content: Content::Abandoned(frame_of(&[(owed.clone(), 21_000)]), 0..1) }
}

/// A frame in which each transaction used so much gas, and touched only its sender and anyone whom it pays.
fn frame_of(owed: &[(Arc<Transaction>, u64)]) -> Arc<Frame> {
    encode(batch_of(owed))
}

pub(super) fn batch_of(owed: &[(Arc<Transaction>, u64)]) -> Batch {
    let mut batch = Batch::default();
    for (transaction, gas_used) in owed.iter().cloned() {
        let Transaction { hash, signer, home, ref envelope, .. } = *transaction;
        let accounts = [signer].into_iter().chain(envelope.to().filter(|_| !envelope.value().is_zero()));
        let writes = &mut batch.changes.entry(home).or_default().writes;
        writes.extend(accounts.map(|account| (Key::Account(account), rich())));
        writes.sort_by_key(|(key, _)| *key);
        writes.dedup();
        let context =
            TxContext { hash, signer, home, declared: ChainSet::only(home), gas_price: 1, success: true };
        let executed =
            Executed { context, gas_used, output: Bytes::new(), logs: Vec::new(), journal: Vec::new() };
        // With no gas it is a failed entry, which follows a reorg.
        let revisions = u16::from(gas_used == 0);
        batch.transactions.push(Included { transaction, executed: executed.into(), revisions });
    }
    batch
}

fn encode(batch: Batch) -> Arc<Frame> {
    linked(batch.into_parts(0).iter().map(Part::encode).collect())
}

pub(super) fn linked(body: crate::assembler::Body) -> Arc<Frame> {
    let params = Params::default();
    let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    Linker { epoch: 1, tip }.frame(body, 0).into()
}

#[test]
fn strangers_pass_a_redo_but_neither_its_payer_nor_its_payee_does() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), PLENTY);
    let (usurper, next) = (sign(payer, 0, address(payer), 1), sign(payer, 1, address(payer), 1));
    let (passing, spending) = (sign(bystander, 0, address(bystander), 1), sign(payee, 0, address(payer), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    let pending = |transaction: &Arc<Transaction>| Pending::new(transaction.clone(), 0, bench.now);
    let transactions = [&usurper, &next, &spending, &passing].map(pending).into();
    bench.handle(Input::Submitted { epoch: 1, transactions });
    assert!(bench.executed.is_empty());

    bench.owe(&owed);
    assert_eq!(bench.executed, [passing.hash]);
    bench.load(&owed);
    assert_eq!(bench.executed[1..], [owed.hash, next.hash, spending.hash]);
}

/// The status and gas of each entry, and how many drops are listed.
fn fates(bench: &Bench) -> (Vec<(bool, u64)>, usize) {
    let parts = bench.frames.iter().flat_map(|frame| &frame.body);
    let dropped = parts.map(|part| part.decode().unwrap().dropped.len()).sum();
    (bench.results.iter().map(|it| (it.context.success, it.gas_used)).collect(), dropped)
}

fn redone(frames: &[Arc<Frame>], state: fn(&Key) -> Value) -> Bench {
    let mut bench = Bench { commits: true, state, ..Bench::new() };
    bench.take_over();
    bench.abandon(frames);
    bench.load_all();
    (0..10).for_each(|_| bench.submit([]));
    assert!(!bench.sequencer.wants_redo());
    bench
}

#[test]
fn a_revoked_nonce_is_used_whether_or_not_its_transaction_can_run() {
    let [payer, other, poor] = USERS;
    let owed = [
        sign(poor, 0, address(payer), 1),
        sign(payer, 0, address(poor), PLENTY),
        sign(poor, 1, address(payer), 1),
        // Another transaction has taken its nonce.
        sign(payer, 0, address(poor), 1),
        // An authorization, which is gone, had used the nonce before.
        sign(other, 1, address(payer), 1),
        sign(other, 2, address(payer), 1),
    ];
    let bench = redone(&[frame_of(&owed.map(|it| (it, 21_000)))], only_coin);
    let (failed, paid) = ((false, 0), (true, 21_000));
    assert_eq!(fates(&bench), (vec![failed, paid, paid, failed, paid], 1));
    // Its sender may have paid again since, so a further reorg does not bring a failed payment back.
    assert_eq!(fates(&redone(&bench.frames, |_| rich())), fates(&bench));
}

#[test]
fn a_redo_across_a_change_of_rules_seals_before_the_first_transaction_that_had_the_new_ones() {
    let owed = [USERS[0], USERS[1]].map(|user| sign(user, 0, address(user), 1));
    let frames = owed.clone().map(|it| frame_of(&[(it, 21_000)]));
    let [first, second] =
        frames.each_ref().map(|it| RedoSource::Abandoned { frame: it.header.hash(), skip: 0, count: 1 });
    let next = flotilla_protocol::Rules::NEWEST.next();
    let mut bench = Bench { commits: true, abandoned: frames.into(), ..Bench::new() };
    bench.take_over();
    bench.reorg_with(vec![
        first,
        RedoSource::Slot { slot: 2, timestamp: 0, settings: None },
        RedoSource::Rules(next),
        second,
    ]);
    bench.read_owed_keys();
    bench.load_all();
    assert_eq!((&bench.executed[..], bench.next_rules), (&[owed[0].hash][..], Some(next)));
}

#[test]
fn it_goes_on_from_a_redo_that_an_old_release_did_out_of_order() {
    let [payer, other, poor] = USERS;
    let owed = [(payer, 0), (other, 0), (poor, 0), (other, 1), (payer, 1)]
        .map(|(user, nonce)| (sign(user, nonce, address(user), 1), 21_000));
    let (frame, fork) = (frame_of(&owed), RecordHeader::genesis(&Params::default()));
    let sources = vec![RedoSource::Abandoned { frame: frame.header.hash(), skip: 0, count: 5 }];
    let mut redo = Redo { sources, after_invalid_record: false };
    redo.mark_done(&[1..2, 3..4]);

    let mut bench = Bench { commits: true, abandoned: vec![frame], ..Bench::new() };
    bench.follow(Event::Reorg(
        Reorg { open: fork.child(1, 0), fork: fork.into(), dropped: Vec::new(), redo: redo.into() }.into(),
    ));
    bench.take_over();
    bench.read_owed_keys();
    bench.load_all();
    assert_eq!((bench.cursor, fates(&bench)), (5, (vec![(true, 21_000), (false, 0), (true, 21_000)], 0)));
    assert_eq!(bench.executed, [0, 2, 4].map(|place| owed[place].0.hash));
}

#[test]
fn a_refusal_waits_for_no_revoked_transaction_of_another_nonce_key() {
    let keyed = |key, nonce| crate::testing::keyed(USERS[0], key, nonce, Instant::now()).transaction;
    let (owed, competing, other) = (keyed(1, 5), keyed(2, 0), keyed(3, 0));
    let mut batch = batch_of(&[(owed.clone(), 21_000)]);
    let leaf = (owed.sender().nonce_leaf(), Value::Word(U256::from(6)));
    batch.changes.get_mut(&owed.home).unwrap().writes.push(leaf);
    let frames = [encode(batch)];
    // No frame lists a competing transaction's keys.
    for (first, released) in [(vec![], vec![competing.hash, other.hash]), (vec![competing.clone()], vec![])] {
        let mut bench = Bench::new();
        bench.take_over();
        bench.abandon_for(&first, &frames);
        bench.set_aside([&owed, &competing, &other]);
        assert_eq!(bench.refused, released);
    }
}

#[test]
fn a_refusal_for_cause_waits_for_a_redo_only_if_it_may_be_of_a_revoked_transaction() {
    let [payer, bystander, payee] = USERS;
    let owed = sign(payer, 0, address(payee), PLENTY);
    let (next, unrelated) = (sign(payer, 1, address(payee), 1), sign(bystander, 0, address(payee), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    bench.set_aside([&owed, &next, &unrelated]);
    assert!(bench.refused.is_empty());

    bench.owe(&owed);
    assert_eq!(bench.refused, [next.hash, unrelated.hash]);
    bench.load(&owed);
    assert_eq!((bench.executed, bench.refused), (vec![owed.hash], vec![next.hash, unrelated.hash]));
}

#[test]
fn a_builder_suspects_what_its_predecessor_could_have_reached() {
    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(3 * RUN_AHEAD);
    assert_eq!(bench.suspects(), 0);

    let mut bench = Bench::new();
    bench.reorg(3 * RUN_AHEAD);
    // A second reorg puts more ahead of the culprit, whether it comes before the takeover or after.
    bench.reorg(3 * RUN_AHEAD + 5);
    bench.take_over();
    assert_eq!(bench.suspects(), RUN_AHEAD + 5);
    bench.reorg(3 * RUN_AHEAD + 12);
    assert_eq!(bench.suspects(), RUN_AHEAD + 12);
}

#[test]
fn a_fence_needs_no_trial_unless_some_builder_may_have_begun_part_of_the_redo() {
    let suspects = |was_redoing: bool, holders: &[&str]| {
        let mut bench = Bench::new();
        bench.reorg(if was_redoing { 5 } else { 0 });
        bench.handle(Input::Distrust(7));
        let base = Arc::new(RecordHeader::genesis(&Params::default()));
        bench.follow(Event::Start { open: base.child(0, 0), base });
        let sources = vec![RedoSource::Abandoned { frame: B256::ZERO, skip: 0, count: 2 * RUN_AHEAD }];
        let redo = Some(Redo { sources, after_invalid_record: true }.into());
        let mut leases = (7..)
            .zip(holders)
            .map(|(epoch, name)| Lease { epoch, holder: (!name.is_empty()).then(|| name.to_string()) });
        bench.follow(Event::CaughtUp { lease: leases.next().unwrap(), redo, redo_cursor: 0 });
        leases.for_each(|lease| bench.follow(Event::Epoch(lease)));
        bench.suspects()
    };
    assert_eq!(suspects(false, &["", "this"]), 0);
    assert_eq!(suspects(true, &["", "this"]), RUN_AHEAD);
    assert_eq!(suspects(false, &["", "other", "this"]), RUN_AHEAD);
    assert_eq!(suspects(false, &["other", "this"]), RUN_AHEAD);
}

#[test]
fn a_second_reorg_needs_no_trial_once_the_suspects_are_redone() {
    let mut bench = Bench { commits: true, ..Bench::new() };
    bench.reorg(2 * RUN_AHEAD);
    bench.take_over();
    let invalid = |start| Source { start, content: Content::Competing(Bytes::new()) };
    let suspects = Chunk::of(&Vec::from_iter((0..RUN_AHEAD).map(invalid)), ChainIds::TEST);
    bench.handle(Input::Run(RunNews::Redo(suspects)));
    while bench.cursor < RUN_AHEAD {
        bench.submit([]);
    }
    bench.submit([]);
    bench.reorg(3 * RUN_AHEAD);
    assert_eq!(bench.suspects(), 0);
}

#[test]
fn a_slow_log_holds_a_redo_only_to_its_own_bound() {
    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(2 * RUN_AHEAD);
    for places in [0..RUN_AHEAD / 10, RUN_AHEAD / 10..2 * RUN_AHEAD] {
        let invalid = places.map(|start| Source { start, content: Content::Competing(Bytes::new()) });
        bench.handle(Input::Run(RunNews::Redo(Chunk::of(&Vec::from_iter(invalid), ChainIds::TEST))));
        (0..3).for_each(|_| bench.submit([]));
    }
    assert_eq!(bench.cursor, RUN_AHEAD);
}

#[test]
fn a_standby_reads_the_newest_redos_keys_before_it_takes_over() {
    let length = |start: &Option<RedoStart>| start.as_ref().map(|start| start.redo.transactions());
    let mut bench = Bench::new();
    bench.reorg(5);
    bench.reorg(7);
    bench.take_over();
    assert_eq!(length(&bench.taken), Some(7));
    bench.reorg(9);
    assert_eq!(length(&bench.taken), None);

    bench.follow(Event::Epoch(Lease { epoch: 2, holder: Some("other".into()) }));
    assert_eq!(length(&bench.ahead), Some(9));
    bench.reorg(0);
    assert_eq!(length(&bench.ahead), None);
}

#[test]
fn a_signer_passes_its_revoked_transaction_neither_on_another_chain_nor_by_an_authorization() {
    let [payer, sponsor, payee] = USERS;
    let (owed, abroad) = (sign(payer, 0, address(payee), PLENTY), sign_abroad(payer, 0));
    let (passing, sponsored) = (sign(sponsor, 0, address(sponsor), 1), sign_sponsored(sponsor, 1, payer));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    bench.owe(&owed);
    bench.submit([&abroad, &passing, &sponsored]);
    assert_eq!(bench.executed, [passing.hash]);
    bench.load(&owed);
    assert_eq!(bench.executed[1], owed.hash);
    assert!([abroad, sponsored].iter().all(|later| bench.executed[2..].contains(&later.hash)));
}

#[test]
fn a_parts_senders_include_the_signers_of_its_authorizations() {
    let [authority, sponsor, _] = USERS;
    let (revoked, chain) = (sign_sponsored(sponsor, 5, authority), home(sponsor));
    let (hash, signer, declared) = (revoked.hash, revoked.signer, ChainSet::only(chain));
    let entry = Entry {
        rank: 0,
        context: TxContext { hash, signer, home: chain, declared, gas_price: 1, success: true },
        kind: EntryKind::Home { raw: revoked.raw.clone(), gas_used: 1, output: Bytes::new(), revisions: 0 },
        logs: Vec::new(),
        calls: Vec::new(),
    };
    let part =
        Part { chain, frame: 0, changes: Default::default(), entries: vec![entry], dropped: Vec::new() };
    let signers = vec![(signer, Some(5), false), (address(authority), Some(0), true)];
    assert_eq!(part.encode().1.decode_senders(), Ok((chain, signers)));
}

#[test]
fn sends_are_refused_while_a_competing_transaction_waits_for_a_dead_shard() {
    let [rival, bystander, payee] = USERS;
    let (first, send) = (sign(rival, 0, address(payee), 1), sign(bystander, 0, address(bystander), 1));

    let mut bench = Bench::new();
    bench.unreadable = Some(Key::Account(address(rival)));
    bench.take_over();
    bench.reorg_with(vec![RedoSource::Competing(first.raw.clone())]);
    bench.owe(&first);
    bench.load(&first);
    bench.submit([&send, &first]);
    bench.wait(3);
    assert_eq!((bench.executed, bench.refused), (vec![], vec![send.hash, first.hash]));
    assert_eq!(bench.refusals, vec![Overload::RedoStalled.retry_in(Duration::from_secs(1)); 2]);
}

#[test]
#[should_panic(expected = "N265:")]
fn known_n265_a_takeover_serves_strangers_however_long_the_competing_transactions_take() {
    let [rival, bystander, payee] = USERS;
    let (first, send) = (sign(rival, 0, address(payee), 1), sign(bystander, 0, address(payee), 1));

    let mut bench = Bench::new();
    bench.reorg_with(vec![RedoSource::Competing(first.raw.clone())]);
    bench.take_over();
    // It is loaded only once its trial has ended.
    bench.owe(&first);
    bench.submit([&send]);
    bench.wait(2);
    assert_eq!(bench.executed, [send.hash], "N265: nothing passes a competing transaction");
}

#[test]
fn whatever_waits_for_a_stalled_redo_is_refused_and_the_rest_is_served() {
    let [payer, bystander, payee] = USERS;
    let (owed, next) = (sign(payer, 0, address(payee), PLENTY), sign(payer, 1, address(payee), 1));
    let (spending, passing) = (sign(payee, 0, address(payee), 1), sign(bystander, 0, address(bystander), 1));

    let mut bench = Bench::new();
    bench.unreadable = Some(Key::Account(address(payer)));
    bench.take_over();
    bench.reorg(1);
    bench.owe(&owed);
    bench.load(&owed);
    bench.submit([&next, &spending]);
    assert!(bench.refused.is_empty());
    bench.wait(3);
    bench.submit([&passing]);
    assert_eq!((bench.executed, bench.refused), (vec![passing.hash], vec![next.hash, spending.hash]));
    assert!(bench.refusals.iter().all(|refusal| matches!(refusal, Refusal::Overloaded { .. })));
}

#[test]
fn a_send_behind_a_rejected_records_redo_is_refused_in_time_too() {
    let [payer, _, payee] = USERS;
    let (owed, next) = (sign(payer, 0, address(payee), 1), sign(payer, 1, address(payee), 1));

    let mut bench = Bench { after_invalid_record: true, ..Bench::new() };
    bench.take_over();
    bench.reorg(1);
    bench.owe(&owed);
    bench.submit([&next]);
    bench.wait(3);
    assert_eq!(bench.refused, [next.hash]);
}

#[test]
fn a_copy_that_missed_its_trial_is_not_refused_while_another_is_in_the_pool() {
    let [user, ..] = USERS;
    let (first, early) = (sign(user, 0, address(user), 1), sign(user, 1, address(user), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.submit([&early]);
    let transactions = vec![Pending::new(early.clone(), 1, bench.now)];
    bench.handle(Input::SetAside {
        epoch: 1,
        transactions,
        refusal: Overload::Execution.retry_in(Duration::ZERO),
    });
    bench.submit([&first]);
    assert_eq!((bench.executed, bench.refused), (vec![first.hash, early.hash], vec![]));
}

#[test]
fn a_refusal_that_has_not_gone_out_is_withdrawn_when_a_copy_is_taken() {
    let [payer, user, _] = USERS;
    let (owed, send) = (sign(payer, 0, address(payer), 1), sign(user, 0, address(user), 1));

    let mut bench = Bench::new();
    bench.take_over();
    bench.reorg(1);
    bench.set_aside([&send]);
    bench.submit([&send]);
    bench.owe(&owed);
    assert_eq!((bench.executed, bench.refused), (vec![send.hash], vec![]));
}

#[test]
fn a_frame_lists_no_more_dropped_transactions_than_its_part_can_hold() {
    // Frames that only listed dropped transactions. Each takes one place in a redo, and is listed again.
    let (frames, each) = (100, FRAME_DROPPED / 2);
    let frame = encode(Batch { dropped: vec![(home(0), B256::ZERO); each], ..Batch::default() });
    assert_eq!(fates(&redone(&vec![frame; frames], only_coin)).1, frames * each);
}

#[test]
fn a_false_signer_is_corrected() {
    let right = [0, 2, 4].map(|user| sign(user, 0, address(1), 1));
    let mut chunk = Chunk::of(&right.map(|transaction| source(&transaction)), ChainIds::TEST);
    chunk.items[0].transaction = None;
    Arc::make_mut(chunk.items[2].transaction.as_mut().unwrap()).signer = address(9);
    chunk.correct_signers();
    assert_eq!(Vec::from_iter(chunk.transactions().map(|it| it.signer)), [address(2), address(4)]);
}
