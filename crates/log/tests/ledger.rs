//! The ledger's rules, with no I/O.

use alloy_primitives::B256;
use flotilla_log::{
    ledger::*,
    testing::{made_up_frame, made_up_verdicts},
};
use flotilla_protocol::{
    Chain, Event, ExtendError, FrameHeader, Params, RecordHeader, RedoSource, Reorg, Rules, Seal, Sealing,
    Settings, Slot, Tip, Totals, Verdict, codec,
};
use proptest::prelude::*;
use std::sync::Arc;

const CHAINS: u8 = 3;

/// A ledger whose epoch 1 is held by "builder", and that builder's tip.
struct Bench {
    ledger: Ledger,
    tip: Tip,
    events: Vec<Event>,
    history: Vec<Proposal>,
}

impl Bench {
    fn new() -> Self {
        Self::under(Rules::NEWEST)
    }

    fn under(rules: Rules) -> Self {
        let params = Params {
            chains: CHAINS,
            max_unfinal_slots: 6,
            slot_gas_limit: 200_000,
            rules,
            ..Params::default()
        };
        let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), CHAINS);
        let ledger =
            Ledger::genesis(params, vec![StoreAddress { name: "log".into(), host: "".into(), port: 0 }]);
        let mut bench = Self { ledger, tip, events: Vec::new(), history: Vec::new() };
        bench.apply("builder", Command::TakeEpoch { current: 0, nonce: 7 }).unwrap();
        bench
    }

    fn apply(&mut self, author: &str, command: Command) -> Outcome {
        let (proposal, mut effects) = (Proposal { author: author.into(), command }, Effects::default());
        self.history.push(proposal.clone());
        let outcome = self.ledger.apply(proposal, &mut effects);
        for (_, notice) in effects.notices {
            if let Notice::Other(event) = notice {
                if let Event::Reorg(reorg) = &event {
                    self.tip = Tip::open(reorg.open.clone(), CHAINS);
                }
                self.events.push(event);
            }
        }
        outcome
    }

    /// Of three transactions.
    fn frame(&mut self, redo_cursor: u64) -> Item {
        let parts = (1..=CHAINS).map(|number| (Chain::new(number).unwrap(), vec![number].into()));
        Item::Frame {
            header: made_up_frame(&mut self.tip, 1, redo_cursor, parts).header.clone().into(),
            holders: vec![0],
        }
    }

    fn seal(&mut self) -> Item {
        self.seal_with(self.tip.plain_seal(0))
    }

    fn seal_with(&mut self, seal: Seal) -> Item {
        self.tip.apply_seal(seal);
        Item::Seal(seal)
    }

    fn append(&mut self, items: &[Item]) -> (usize, Option<Rejection>) {
        match self.apply("builder", Command::Append { epoch: 1, items: items.to_vec() }) {
            Ok(Applied::Appended { accepted, stopped, .. }) => (accepted, stopped),
            other => (0, other.err()),
        }
    }

    fn slots(&mut self, count: usize) {
        for _ in 0..count {
            let items = [self.frame(0), self.seal()];
            assert_eq!(self.append(&items), (2, None));
        }
    }

    fn verdicts(&self, slot: Slot) -> Vec<Verdict> {
        made_up_verdicts(&self.ledger.listing(slot).unwrap().info.header)
    }

    fn post(&mut self, author: &str, verdicts: &[Verdict]) {
        self.apply(author, Command::Verdicts(verdicts.to_vec())).unwrap();
    }

    fn verify(&mut self, slot: Slot) {
        self.post("v0", &self.verdicts(slot));
    }

    fn reject(&mut self, author: &str, slot: Slot, whole: bool) {
        self.apply(author, Command::Reject { slot, record: self.verdicts(slot)[0].record, whole }).unwrap();
    }

    fn reorg(&mut self, depth: u64, first: &'static str) -> Arc<Reorg> {
        let branch = self.status().branch;
        match self
            .apply("operator", Command::Reorg { branch, depth, first: vec![first.into()], nonce: branch })
        {
            Ok(Applied::Reorged(reorg)) => reorg,
            other => panic!("{other:?}"),
        }
    }

    fn cut_over(&mut self) {
        self.apply("log", Command::Cutover { salt: B256::repeat_byte(6) }).unwrap();
        let opened = self.ledger.replay(false).into_iter().rev().find_map(|notice| match notice {
            Notice::Other(Event::Start { open, .. } | Event::Sealed { next: open, .. }) => Some(open),
            _ => None,
        });
        self.tip = Tip::open(opened.unwrap(), CHAINS);
    }

    /// What the redo has yet to deal with.
    fn owed(&self) -> Vec<RedoSource> {
        match self.ledger.replay(true).pop() {
            Some(Notice::Other(Event::CaughtUp { redo: Some(redo), redo_cursor, .. })) => {
                redo.remaining(redo_cursor).map(|(_, source)| source).collect()
            }
            _ => Vec::new(),
        }
    }

    fn status(&self) -> Status {
        self.ledger.status(String::new())
    }

    fn is_disputed(&self) -> bool {
        self.ledger.unverified().next().is_some_and(|record| record.disputed)
    }
}

#[test]
fn an_epoch_goes_to_one_attempt() {
    let mut bench = Bench::new();
    assert!(bench.apply("builder", Command::TakeEpoch { current: 0, nonce: 7 }).is_ok());
    assert!(bench.apply("builder", Command::TakeEpoch { current: 0, nonce: 8 }).is_err());
    assert!(bench.apply("standby", Command::TakeEpoch { current: 0, nonce: 7 }).is_err());
    assert!(bench.apply("standby", Command::Append { epoch: 1, items: vec![] }).is_err());
    bench.apply("standby", Command::TakeEpoch { current: 1, nonce: 9 }).unwrap();
    let frame = bench.frame(0);
    assert!(matches!(bench.append(&[frame]), (0, Some(Rejection::Fenced(_)))));
}

/// A lone verifier's share is every chain, and such verdicts do not show that the chains fit together.
#[test]
fn a_late_share_of_every_chain_is_no_opinion_of_the_whole_record() {
    let mut bench = Bench::new();
    bench.slots(1);
    let right = bench.verdicts(1);
    let mut wrong = right.clone();
    wrong[0].roots.before.0[0] ^= 1;
    let post_late = |bench: &mut Bench| bench.apply("v0", Command::Share(wrong.clone())).unwrap();

    bench.reject("v1", 1, false);
    post_late(&mut bench);
    assert!(bench.ledger.unverified().all(|record| record.judged_by.is_empty()), "v0 would not judge");
    bench.post("v0", &right);
    post_late(&mut bench);
    bench.post("v1", &right);
    assert_eq!(bench.status().verified, 1);
}

#[test]
fn items_go_in_once_and_in_order() {
    let mut bench = Bench::new();
    let start = bench.tip.clone();
    let items = [bench.frame(0), bench.frame(0), bench.seal(), bench.frame(0)];
    let not_at_tip = Some(Rejection::Extend(ExtendError::NotAtTip));
    assert_eq!(bench.append(&items[..1]), (1, None));
    assert_eq!(bench.append(&items[2..]), (0, not_at_tip.clone()), "a seal needs all its frames");
    assert_eq!(bench.append(&items), (4, None));
    let index = bench.ledger.index();
    assert_eq!((bench.append(&items), bench.ledger.index()), ((4, None), index));

    bench.tip = start;
    for rival in [bench.frame(1), bench.seal()] {
        assert_eq!(bench.append(&[rival]), (0, not_at_tip.clone()), "a rival is not a repeat");
    }
}

#[test]
fn limits_stop_frames_but_not_seals() {
    let mut bench = Bench::new();
    let within = [(); 3].map(|()| bench.frame(0));
    let tip = bench.tip.clone();
    let over = bench.frame(0);
    assert_eq!(bench.append(&[&within[..], &[over]].concat()), (3, Some(Rejection::GasLimit)));
    bench.tip = tip;
    let seals = [(); 7].map(|()| bench.seal());
    let frame = bench.frame(0);
    assert_eq!(bench.append(&[&seals[..], &[frame]].concat()), (7, Some(Rejection::WindowFull)));
}

#[test]
fn finality_needs_depth_on_this_branch_and_every_verdict_in_any_order() {
    let mut bench = Bench::new();
    bench.slots(4);
    bench.verify(2);
    let first = bench.verdicts(1);
    bench.post("v1", &first[1..]);
    assert_eq!(bench.status().verified, 0);
    bench.post("v2", &first[..1]);
    assert_eq!((bench.status().verified, bench.status().finalized), (2, 0));
    let stale = bench.verdicts(3);
    bench.reorg(2, "");
    bench.slots(2);
    bench.post("v1", &stale);
    assert_eq!((bench.status().verified, bench.status().finalized), (2, 0));
    bench.slots(1);
    assert_eq!(bench.status().finalized, 1);
}

#[test]
fn verdicts_that_do_not_join_need_two_whole_acceptances() {
    let flaws: [fn(&mut Verdict); 2] = [
        |verdict| verdict.roots.before = B256::ZERO,
        |verdict| _ = verdict.links.0.insert(Chain::new(2).unwrap(), B256::ZERO),
    ];
    for flaw in flaws {
        let mut bench = Bench::new();
        bench.slots(2);
        let right = bench.verdicts(2);
        let mut wrong = right.clone();
        flaw(&mut wrong[0]);
        bench.post("v0", &wrong);
        bench.verify(1);
        for (author, verdicts) in
            [("v1", &right[..]), ("v1", &right), ("v2", &right[..2]), ("v0", &wrong), ("v2", &right)]
        {
            assert!(bench.is_disputed());
            bench.post(author, verdicts);
        }
        assert_eq!(bench.ledger.listing(2).unwrap().info.roots.as_ref().unwrap()[0], right[0].roots);
    }
}

#[test]
fn two_whole_rejections_drop_a_record_and_fence_its_builder() {
    let mut bench = Bench::new();
    bench.slots(3);
    bench.verify(1);
    bench.reject("v0", 2, false);
    bench.verify(2);
    assert!(bench.is_disputed());
    for (author, whole) in [("v1", true), ("v1", true), ("v2", false), ("v2", true)] {
        assert_eq!(bench.status().branch, 0);
        bench.reject(author, 2, whole);
    }
    let [.., Event::Epoch(lease), Event::Reorg(reorg)] = &bench.events[..] else { panic!("no reorg") };
    assert_eq!((lease.epoch, &lease.holder, reorg.fork.slot(), reorg.dropped.len()), (2, &None, 1, 2));
    assert!(reorg.redo.after_invalid_record);
    assert!(bench.reorg(0, "").redo.after_invalid_record, "an unfinished careful redo stays careful");
}

#[test]
fn a_frame_that_only_lists_dropped_transactions_is_redone() {
    let mut bench = Bench::new();
    let Item::Frame { header, holders } = bench.frame(0) else { panic!() };
    let mut header = FrameHeader::clone(&header);
    header.parts.iter_mut().for_each(|part| part.totals = Totals::default());
    let frame = header.hash();
    assert_eq!(bench.append(&[Item::Frame { header: header.into(), holders }]), (1, None));

    let redo = bench.reorg(0, "a").redo.clone();
    assert_eq!(
        redo.remaining(1).collect::<Vec<_>>(),
        [(1, RedoSource::Abandoned { frame, skip: 0, count: 1 })]
    );
}

#[test]
fn a_redo_names_each_later_slot_up_to_its_last_transaction_through_a_second_reorg() {
    let mut bench = Bench::new();
    for (next_timestamp, has_frame) in [(10, false), (12, true), (12, false), (15, true)] {
        let frame = has_frame.then(|| bench.frame(0));
        let seal = bench.seal_with(bench.tip.plain_seal(next_timestamp));
        bench.append(&Vec::from_iter(frame.into_iter().chain([seal])));
    }
    let slots = |reorg: &Reorg| {
        let slot = |(place, source)| match source {
            RedoSource::Slot { slot, timestamp, .. } => Some((place, slot, timestamp)),
            _ => None,
        };
        let open = (0, reorg.open.slot, reorg.open.timestamp);
        Vec::from_iter([open].into_iter().chain(reorg.redo.timed(0).filter_map(slot)))
    };
    assert_eq!(slots(&bench.reorg(3, "a")), [(0, 2, 10), (4, 3, 12), (4, 4, 12)]);
    let frame = bench.frame(3);
    bench.append(&[frame]);
    assert_eq!(slots(&bench.reorg(1, "b")), [(0, 1, 0), (1, 2, 10), (5, 3, 12), (5, 4, 12)]);
}

#[test]
fn before_rules_4_a_redo_names_only_the_later_timestamps() {
    let mut bench = Bench::under(Rules::V3);
    for next_timestamp in [10, 12, 12, 15] {
        let items = [bench.frame(0), bench.seal_with(bench.tip.plain_seal(next_timestamp))];
        bench.append(&items);
    }
    let frame = bench.frame(0);
    bench.append(&[frame]);
    let times = |reorg: &Reorg| {
        let time =
            |(place, source)| if let RedoSource::Time(time) = source { Some((place, time)) } else { None };
        (reorg.open.timestamp, Vec::from_iter(reorg.redo.timed(0).filter_map(time)))
    };
    assert_eq!(times(&bench.reorg(3, "a")), (10, vec![(4, 12), (10, 15)]));

    let frame = bench.frame(4);
    bench.append(&[frame]);
    assert_eq!(times(&bench.reorg(0, "b")), (10, vec![(4, 12), (10, 15)]));
    assert_eq!(times(&bench.reorg(1, "c")), (0, vec![(4, 10), (8, 12), (14, 15)]));
}

#[test]
fn what_is_redone_ahead_of_the_cursor_is_not_owed_again() {
    let mut bench = Bench::under(Rules::V3);
    bench.slots(2);
    let first = bench.reorg(2, "a").redo.clone();
    let Item::Frame { header, holders } = bench.frame(1) else { panic!() };
    let ahead = |ahead| [Item::FrameAhead { header: header.clone(), holders: holders.clone(), ahead }];
    assert!(matches!(bench.append(&ahead(vec![6..7, 2..3])), (0, Some(Rejection::Invalid(_)))));
    assert_eq!(bench.append(&ahead(vec![2..3, 3..5, 6..9])), (1, None));

    let part = |source: usize, skip| match first.sources[source] {
        RedoSource::Abandoned { frame, .. } => RedoSource::Abandoned { frame, skip, count: 1 },
        _ => panic!(),
    };
    let Some(Notice::Other(Event::CaughtUp { redo: Some(redo), redo_cursor, .. })) =
        bench.ledger.replay(true).pop()
    else {
        panic!()
    };
    assert_eq!(Vec::from_iter(redo.remaining(redo_cursor)), [(1, part(1, 0)), (5, part(2, 1))]);
    assert_eq!(redo.transactions(), first.transactions());
    assert_eq!(bench.reorg(0, "b").redo.sources[2..], [part(1, 0), part(2, 1)]);
}

#[test]
fn from_rules_5_a_reorg_inside_a_redo_keeps_the_redone_frames_of_its_slot_for_their_keys() {
    for (rules, cursor, expected) in [(Rules::V4, 4, 0), (Rules::V5, 4, 1), (Rules::V5, 7, 0)] {
        let mut bench = Bench::under(rules);
        let frame = bench.frame(0);
        bench.append(&[frame]);
        bench.slots(2);
        bench.reorg(2, "a");
        let frame = bench.frame(cursor);
        bench.append(&[frame]);
        for competing in ["b", "c"] {
            let redo = bench.reorg(0, competing).redo.clone();
            let kept = redo.sources.iter().filter(|it| matches!(it, RedoSource::Abandoned { count: 0, .. }));
            assert_eq!(kept.count(), expected, "at {cursor}");
        }
    }
}

#[test]
fn a_reorg_inside_a_redo_keeps_the_rest_and_bodies_stay_until_it_is_final() {
    let mut bench = Bench::new();
    bench.slots(2);
    let first = bench.reorg(2, "a").redo.clone();
    assert_eq!(first.transactions(), 7);
    let frame = bench.frame(3);
    bench.append(&[frame]);
    let redone = bench.tip.position().previous;

    let second = bench.reorg(0, "b").redo.clone();
    let RedoSource::Abandoned { frame: partly, .. } = first.sources[1] else { panic!() };
    let expected = [
        RedoSource::Competing("b".into()),
        RedoSource::Abandoned { frame: redone, skip: 0, count: 3 },
        RedoSource::Abandoned { frame: partly, skip: 2, count: 1 },
        RedoSource::Slot { slot: 2, timestamp: first.sources[2].timestamp().unwrap(), settings: None },
        first.sources[3].clone(),
    ];
    assert_eq!(second.sources, expected);

    // The redo stalls for long enough that its old slots are final, archived and forgotten.
    for slot in 1..=17 {
        let items = [bench.frame(if slot < 13 { 1 } else { 8 }), bench.seal()];
        assert!(
            bench.ledger.unfinal_frames().any(|frame| frame.hash == partly) && bench.ledger.keep_from() <= 1
        );
        bench.append(&items);
        bench.verify(slot);
        bench.apply("log", Command::Archived(bench.status().finalized)).unwrap();
    }
    assert!(!bench.ledger.unfinal_frames().any(|frame| frame.hash == partly) && bench.ledger.keep_from() > 1);
}

/// A history with every kind of command.
fn busy_bench() -> Bench {
    let mut bench = Bench::new();
    for slot in 1..=6 {
        bench.slots(1);
        bench.verify(slot);
    }
    bench.apply("log", Command::Archived(2)).unwrap();
    bench.apply("new", Command::Join(StoreAddress { name: "new".into(), host: "".into(), port: 1 })).unwrap();
    bench.reorg(3, "competing");
    bench.slots(2);
    bench.reject("v0", 4, true);
    bench.reject("v1", 4, true);
    bench
}

proptest! {
    #[test]
    fn late_repeats_change_nothing(repeats: Vec<prop::sample::Index>) {
        let Bench { mut ledger, history, .. } = busy_bench();
        let before = ledger.clone();
        repeats.iter().for_each(|repeat| _ = ledger.apply(repeat.get(&history).clone(), &mut Effects::default()));
        prop_assert_eq!(Ledger::decode(&ledger.encode()).unwrap(), before);
    }

    #[test]
    fn damaged_commands_never_panic_or_undo_finality(damage: Vec<(prop::sample::Index, prop::sample::Index, u8)>) {
        let mut encoded: Vec<_> = busy_bench().history.iter().map(codec::encode).collect();
        for (command, at, byte) in damage.into_iter().take(12) {
            *at.get_mut(&mut command.get_mut(&mut encoded)[..]) = byte;
        }
        let mut ledger = Bench::new().ledger;
        for proposal in encoded.iter().flat_map(|bytes| codec::decode(bytes)) {
            let finalized = ledger.status(String::new()).finalized;
            _ = ledger.apply(proposal, &mut Effects::default());
            prop_assert!(ledger.status(String::new()).finalized >= finalized);
            prop_assert!(ledger.replay(true).len() >= 2 && ledger.keep_from() <= ledger.sealed_slot() + 1);
        }
    }
}

#[test]
fn a_seal_may_name_only_a_verified_slot() {
    let mut bench = Bench::new();
    bench.slots(2);
    bench.verify(1);
    let plain = bench.tip.plain_seal(0);
    let naming = |verified| [Item::Seal(Seal { sealing: Sealing { verified, salt: B256::ZERO }, ..plain })];
    for unverified in [2, 3, Slot::MAX] {
        assert!(matches!(bench.append(&naming(unverified)), (0, Some(Rejection::Invalid(_)))));
    }
    assert_eq!(bench.append(&naming(1)), (1, None));
    assert_eq!(bench.ledger.listing(3).unwrap().info.header.state_root_slot(), 1);
}

/// The builder names slot 1, and slot 2's verdict reaches the log before that seal does.
#[test]
#[should_panic(expected = "U16:")]
fn known_u16_no_block_has_an_older_root_than_the_newest_that_was_verified_at_its_seal() {
    let mut bench = Bench::new();
    bench.slots(2);
    bench.verify(1);
    let seal = Seal { sealing: Sealing { verified: 1, salt: B256::ZERO }, ..bench.tip.plain_seal(0) };
    bench.verify(2);
    bench.append(&[Item::Seal(seal)]);
    let named = bench.ledger.listing(3).map(|it| it.info.header.state_root_slot());
    assert!(named.is_none_or(|slot| slot == 2), "U16: it has the root of {named:?}");
}

#[test]
fn the_stored_seals_of_each_release_still_apply() {
    let params = Params { chains: CHAINS, rules: Rules::V1, ..Params::default() };
    let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), CHAINS);
    let mut bench = Bench { ledger: Ledger::genesis(params, Vec::new()), tip, ..Bench::new() };
    bench.apply("builder", Command::TakeEpoch { current: 0, nonce: 7 }).unwrap();
    let salt = B256::repeat_byte(7);
    for expected in [(11, Rules::V1, B256::ZERO), (12, Rules::V2, B256::ZERO), (13, Rules::V3, salt)] {
        let ((time, rules, _), position) = (expected, bench.tip.position());
        let stored = match rules {
            Rules::V1 => codec::encode(&(1u8, position, time)),
            Rules::V2 => codec::encode(&(2u8, position, time, rules)),
            _ => codec::encode(&(4u8, position, time, rules, salt)),
        };
        assert_eq!(bench.append(&[codec::decode(&stored).unwrap()]), (1, None));
        let Some(Event::Sealed { next, .. }) = bench.events.pop() else { panic!("nothing was sealed") };
        assert_eq!((next.timestamp, next.rules, next.salt), expected);
        bench.tip = Tip::open(next, CHAINS);
    }
}

#[test]
fn the_rules_change_at_a_seal_and_never_go_back() {
    let mut bench = Bench::new();
    let (old, new) = (bench.tip.env().rules, bench.tip.env().rules.next());
    bench.slots(1);
    for rules in [new, old] {
        let upgrade = bench.seal_with(Seal { rules, ..bench.tip.plain_seal(0) });
        assert_eq!(bench.append(&[upgrade.clone(), upgrade]), (2, None));
    }
    bench.slots(1);
    let rules_of = |bench: &Bench, slot| bench.ledger.listing(slot).unwrap().info.header.env.rules;
    assert_eq!([1, 2, 3, 4].map(|slot| rules_of(&bench, slot)), [old, old, new, new]);

    assert_eq!(bench.reorg(2, "rival").open.rules, new);
    bench.reorg(1, "rival");
    bench.slots(1);
    assert_eq!((rules_of(&bench, 2), bench.ledger.rules()), (old, new));
}

#[test]
fn a_slot_is_redone_under_the_rules_that_it_had_once_every_voter_knows_to() {
    let moved_to = |old, rules| {
        let mut bench = Bench::under(old);
        bench.slots(1);
        let upgrade = bench.seal_with(Seal { rules, ..bench.tip.plain_seal(0) });
        let items = [upgrade, bench.seal(), bench.frame(0)];
        bench.append(&items);
        bench
    };
    assert_eq!(moved_to(Rules::V3, Rules::V4).reorg(3, "rival").open.rules, Rules::V4);

    for (old, new) in [(Rules::V3, Rules::V5), (Rules::NEWEST, Rules::NEWEST.next())] {
        let mut bench = moved_to(old, new);
        // Each reorg puts a rival before the three old transactions. Before the last, one frame has dealt with all five.
        for (depth, cursor, upgrade_at) in [(3, 0, 4), (0, 0, 5), (0, 5, 4)] {
            let redone = Vec::from_iter((cursor > 0).then(|| bench.frame(cursor)));
            bench.append(&redone);
            let reorg = bench.reorg(depth, "rival");
            assert_eq!((reorg.open.rules, bench.ledger.rules()), (old, new));
            assert!(reorg.redo.upgrades().eq([(upgrade_at, new)]), "{:?}", reorg.redo);
        }
    }
}

const OLD_RULES: [Rules; 5] = [Rules::V1, Rules::V2, Rules::V3, Rules::V4, Rules::V5];

#[test]
fn the_cutover_seals_the_open_slot_as_it_is_and_no_operator_reorgs_it() {
    for rules in OLD_RULES {
        let mut bench = Bench::under(rules);
        bench.slots(2);
        let last = [bench.frame(0)];
        bench.append(&last);
        let frames = Vec::from_iter(bench.ledger.unfinal_frames().cloned());
        bench.cut_over();
        let once = bench.ledger.clone();
        bench.cut_over();
        assert_eq!(bench.ledger, once);

        assert!(bench.ledger.unfinal_frames().eq(&frames));
        assert_eq!(bench.ledger.listing(3).unwrap().info.header.env.rules, rules);
        let open = bench.tip.env().clone();
        assert_eq!((open.slot, open.branch, open.rules, open.salt[0]), (4, 0, Rules::V6, 6));
        assert!(matches!(bench.append(&last), (0, Some(Rejection::Fenced(_)))));
        let reorg = |depth| Command::Reorg { branch: 0, depth, first: Vec::new(), nonce: 1 };
        assert_eq!(bench.apply("operator", reorg(1)), Err(Rejection::TooDeep { unfinal: 0 }));
        assert!(bench.apply("operator", reorg(0)).is_ok());
        (1..=3).for_each(|slot| bench.verify(slot));
        assert_eq!(bench.status().verified, 3);
    }
}

#[test]
fn the_cutover_keeps_what_a_redo_has_done_and_what_it_owes_and_the_blocks_of_both() {
    for (rules, has_begun) in OLD_RULES.into_iter().flat_map(|rules| [(rules, false), (rules, true)]) {
        let mut bench = Bench::under(rules);
        bench.slots(3);
        bench.reorg(2, "rival");
        let done = Vec::from_iter(has_begun.then(|| bench.frame(2)));
        bench.append(&done);
        let (mut owed, frames) = (bench.owed(), Vec::from_iter(bench.ledger.unfinal_frames().cloned()));
        let is_sealed = has_begun && rules < Rules::V4;
        let again = bench.ledger.open_frames().iter().filter(|_| !is_sealed);
        owed.splice(..0, again.map(|it| RedoSource::Abandoned { frame: it.hash, skip: 0, count: 3 }));

        bench.cut_over();
        assert!(!owed.is_empty() && bench.owed() == owed, "{:?} for {owed:?}", bench.owed());
        assert!(frames.iter().all(|frame| bench.ledger.unfinal_frames().any(|kept| kept == frame)));
        assert_eq!((bench.tip.env().slot, bench.tip.env().rules), (2 + u64::from(is_sealed), Rules::V6));
    }
}

#[test]
fn an_old_slot_that_is_rejected_after_the_cutover_is_redone_under_rules_6() {
    for rules in OLD_RULES {
        let mut bench = Bench::under(rules);
        bench.slots(3);
        bench.cut_over();
        ["v0", "v1"].into_iter().for_each(|verifier| bench.reject(verifier, 2, true));
        assert_eq!((bench.tip.env().slot, bench.tip.env().rules), (2, Rules::V6));
        assert_eq!(bench.owed().iter().map(RedoSource::transactions).sum::<u64>(), 6);
    }
}

#[test]
#[should_panic(expected = "V16:")]
fn known_v16_a_redo_across_the_cutover_keeps_its_rules() {
    let mut bench = Bench::under(Rules::V3);
    bench.slots(3);
    bench.cut_over();
    ["v0", "v1"].into_iter().for_each(|verifier| bench.reject(verifier, 2, true));
    assert_eq!(bench.tip.env().rules, Rules::V3, "V16: its results can change");
}

#[test]
fn a_placement_must_follow_the_last_and_leave_no_shard_unheld_and_outlives_a_snapshot() {
    use flotilla_protocol::{Holder, Placement, Shard, Split};
    let mut bench = Bench::new();
    let chains = bench.ledger.params().all_chains();
    let placed = |version, bits| {
        let shards = Vec::from_iter(chains.iter().flat_map(|chain| Shard::all(chain, bits)));
        let holder = Holder { name: "a".into(), host: "".into(), port: 0, target: shards.clone(), shards };
        Placement { version, holders: vec![holder], splits: Vec::new() }
    };
    let mut place = |placement| bench.apply("operator", Command::Place(placement));
    let mut short = placed(1, 1);
    short.holders[0].target.pop();
    assert!(place(short).unwrap_err().to_string().contains("no node would hold shard 2 of 2"));
    assert!(place(placed(2, 0)).is_err());
    assert!(place(placed(1, 0)).is_ok() && place(placed(1, 0)).is_ok());
    assert!(place(placed(1, 1)).unwrap_err().to_string().contains("meanwhile"));

    bench.slots(2);
    let chain = chains.iter().next().unwrap();
    let split = Placement { splits: vec![Split { chain, bits: 0, through: 0 }], ..placed(2, 1) };
    bench.apply("operator", Command::Place(split)).unwrap();
    bench.reorg(1, "rival");
    let ledger = Ledger::decode(&bench.ledger.encode()).unwrap();
    assert_eq!(ledger, bench.ledger);
    assert_eq!([2, 3].map(|slot| ledger.placement().unwrap().bits_at(chain, slot)), [0, 1]);
}

#[test]
fn revocations_only_grow_by_small_steps_and_survive_a_snapshot() {
    let mut bench = Bench::new();
    let mut revoke = |name: &str, least| {
        bench.apply("operator", Command::Revoke(flotilla_net::Revocations([(name.into(), least)].into())))
    };
    assert!(revoke("a", 2).is_ok() && revoke("a", 1).is_ok() && revoke("b", 1).is_ok());
    assert!(revoke("operator", u64::MAX).is_err());
    let ledger = Ledger::decode(&bench.ledger.encode()).unwrap();
    assert_eq!(["a", "b", "operator"].map(|name| ledger.revocations().least(name)), [2, 1, 0]);
}

#[test]
fn settings_are_only_the_operators_and_a_reorg_gives_each_slot_its_old_ones() {
    let mut bench = Bench::new();
    let first = Settings { version: 1, base_fee: 7, ..bench.ledger.params().settings(None) };
    let second = Settings { version: 2, slot_gas_limit: 1 << 30, ..first };
    assert!(Bench::under(Rules::V3).apply("operator", Command::Configure(first)).is_err());
    let unchosen = Item::Seal(Seal { settings: Some(first), ..bench.tip.plain_seal(0) });
    assert!(matches!(bench.append(&[unchosen]), (0, Some(Rejection::Invalid(_)))));
    for bad in [second, Settings { slot_gas_limit: 5, ..first }] {
        assert!(bench.apply("operator", Command::Configure(bad)).is_err());
    }
    assert_eq!(bench.ledger.settings(), None);

    for settings in [first, first, second] {
        bench.apply("operator", Command::Configure(settings)).unwrap();
        let items =
            [bench.seal_with(Seal { settings: Some(settings), ..bench.tip.plain_seal(0) }), bench.frame(0)];
        assert_eq!(bench.append(&items), (2, None));
    }
    let over_the_first_limit = [(); 8].map(|()| bench.frame(0));
    assert_eq!(bench.append(&over_the_first_limit), (8, None));

    let reorg = bench.reorg(2, "rival");
    let later = reorg.redo.sources.iter().filter_map(|source| match source {
        RedoSource::Slot { settings, .. } => *settings,
        _ => None,
    });
    assert_eq!(Vec::from_iter(reorg.open.settings.into_iter().chain(later)), [first, first, second]);
    assert_eq!(Ledger::decode(&bench.ledger.encode()).unwrap(), bench.ledger);
    assert!(bench.ledger.replay(false).contains(&Notice::Other(Event::Configured(second))));
}

#[test]
fn priority_calls_reach_every_follower_and_a_late_retry_does_not_undo_a_change() {
    use flotilla_protocol::{Priorities, PriorityCall};
    let mut bench = Bench::new();
    let call =
        PriorityCall { chain: Chain::new(1).unwrap(), address: [7; 20].into(), selector: [1; 4].into() };
    let [first, second] = [1, 2].map(|version| Priorities { version, calls: vec![call; version as usize] });
    let mut apply =
        |next: &Priorities| bench.apply("operator", Command::Prioritise(next.clone(), None)).is_ok();
    assert_eq!([&second, &first, &first, &second, &first].map(&mut apply), [false, true, true, true, false]);
    let ledger = Ledger::decode(&bench.ledger.encode()).unwrap();
    assert!(ledger.replay(false).contains(&Notice::Other(Event::Prioritised(second.into()))));
}

/// Raft sends a snapshot whole, so its size decides. That grows in proportion to the unfinal slots.
#[test]
#[should_panic(expected = "N48:")]
fn known_n48_a_snapshot_with_forty_thousand_unfinal_slots_fits_in_a_message() {
    let mut bench = Bench::new();
    for _ in 0..2000 {
        let seal = bench.seal();
        assert_eq!(bench.append(&[seal]), (1, None));
    }
    let bytes = 20 * bench.ledger.encode().len();
    assert!(bytes <= flotilla_protocol::MAX_MESSAGE_BYTES, "N48: it takes {bytes} bytes");
}
