use super::Cursor;
use super::{Inherited, Losses};
use crate::{
    block::Stage,
    fixtures::{FAR, HOME, SIGNER, Story, TARGET, crossing, transaction},
};
use alloy_primitives::B256;
use flotilla_protocol::{
    Account, Batch, ChainSet, Changes, Included, Key, KeyStart, RedoSource, Sender, Value,
};

#[test]
fn indexes_run_on_across_frames_and_skip_failed_guests() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true), crossing(1, false)]);
    story.execute(vec![crossing(2, true)]);

    let positions = |chain| {
        let mut seen = Vec::new();
        let block = story.ledger.block(chain, 1).unwrap();
        block
            .try_for_each_listed(|tx| {
                seen.push((tx.before.listed, tx.before.logs, tx.before.gas_used));
                Ok::<_, crate::error::RpcError>(())
            })
            .unwrap();
        seen
    };
    assert_eq!(positions(HOME), [(0, 0, 0), (1, 2, 30_000), (2, 2, 60_000)]);
    assert_eq!(positions(FAR), [(0, 0, 0), (1, 1, 0)]);
    let (place, _) = story.ledger.executed(&transaction(2).hash).unwrap();
    assert_eq!((place.frame, place.home, place.chains), (1, HOME, ChainSet::first(2)));
}

#[test]
fn a_reorg_revokes_sealed_and_open_slots_on_every_chain() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true)]);
    story.seal();
    story.execute(vec![crossing(1, true)]);
    let abandoned = story.seal();
    story.ledger.verify(2, [].into());
    story.execute(vec![crossing(2, true)]);
    let old_hash = story.ledger.block(FAR, 2).unwrap().header.block(FAR).hash;

    assert_eq!(story.reorg(1), 2);

    assert!(story.ledger.executed(&transaction(0).hash).is_some());
    for nonce in [1, 2] {
        assert!(story.ledger.executed(&transaction(nonce).hash).is_none());
        assert_eq!(story.ledger.losses(&transaction(nonce).hash).receipts, 1);
    }
    let reopened = story.ledger.block(FAR, 2).unwrap();
    assert!(reopened.parts.is_empty() && reopened.header.stage == Stage::Open);
    assert_ne!(reopened.header.block(FAR).hash, old_hash);
    assert_eq!((story.ledger.heights().sealed, story.ledger.heights().verified), (1, 1));
    assert!(story.ledger.back(Cursor::before(&abandoned.child(0, 1)), ChainSet::only(FAR)).is_some());
}

#[test]
fn losses_count_each_revoked_receipt_and_survive_a_drop() {
    let (mut story, hash) = (Story::new(0), transaction(0).hash);
    story.execute(vec![crossing(0, true)]);
    story.reorg(0);
    story.redo_cursor = 1;
    story.execute(vec![Included { revisions: 1, ..crossing(0, false) }]);
    assert_eq!(story.ledger.executed(&hash).unwrap().0.revisions, 1);
    assert_eq!(story.ledger.losses(&hash), Losses::default());
    story.reorg(0);
    assert_eq!(story.ledger.losses(&hash).receipts, 2);
    assert!(story.ledger.awaits_redo(&hash));

    story.redo_cursor = 1;
    story.publish(Batch { dropped: vec![(HOME, hash); 2], ..Batch::default() });
    let dropped = Losses { receipts: 2, home: Some(HOME), revoked_on: ChainSet::EMPTY };
    assert_eq!(story.ledger.losses(&hash), dropped);
    // Abandoning the frame that dropped it revokes no receipt.
    story.reorg(0);
    assert_eq!(story.ledger.losses(&hash), dropped);
}

#[test]
fn a_transaction_that_was_dropped_and_sent_again_can_be_revoked_again() {
    let (mut story, hash) = (Story::new(0), transaction(0).hash);
    story.publish(Batch { dropped: vec![(HOME, hash)], ..Batch::default() });
    story.seal();
    story.execute(vec![crossing(0, true)]);
    story.reorg(1);
    assert_eq!(story.ledger.losses(&hash).receipts, 2);
    assert!(story.ledger.awaits_redo(&hash));
}

#[test]
fn a_count_moves_from_the_redo_to_the_frame_that_passes_it() {
    let mut story = Story::new(0);
    let losses = |story: &Story| [0, 1].map(|nonce| story.ledger.losses(&transaction(nonce).hash).receipts);
    story.execute(vec![crossing(0, true), crossing(1, true)]);
    story.reorg(0);
    // The second returns as a competing transaction, whose entry counts nothing.
    story.execute(vec![crossing(1, true)]);
    assert_eq!(losses(&story), [1, 1]);
    story.redo_cursor = 1;
    story.execute(vec![Included { revisions: 1, ..crossing(0, true) }]);
    assert_eq!(losses(&story), [0, 1]);
    story.reorg(0);
    assert_eq!(losses(&story), [2, 2]);
}

/// A ledger that begins during the redo of this transaction.
fn inheriting(revoked: Included) -> Story {
    let (mut earlier, mut story) = (Story::new(0), Story::new(0));
    let abandoned = earlier.execute(vec![revoked]);
    earlier.reorg(0);
    let RedoSource::Abandoned { frame, .. } = earlier.redo.sources[0] else { unreachable!() };
    let mut inherited = Inherited::default();
    inherited.add(frame, &Vec::from_iter(abandoned.into_iter().map(|part| part.outline)));
    story.ledger.inherit(inherited, earlier.redo, 0);
    story
}

#[test]
fn an_inherited_revert_has_no_far_receipt_to_lose() {
    for (had_succeeded, loss) in [(false, None), (true, Some((ChainSet::only(FAR), false)))] {
        let mut story = inheriting(crossing(0, had_succeeded));
        story.redo_cursor = 1;
        story.execute(vec![Included { revisions: 1, ..crossing(0, false) }]);
        assert_eq!(last_word(&story), (false, loss));
    }
}

#[test]
fn a_ledger_that_begins_during_a_redo_knows_what_was_revoked() {
    let (mut story, hash) = (inheriting(Included { revisions: 1, ..crossing(0, true) }), transaction(0).hash);

    let revoked = Losses { receipts: 2, home: Some(HOME), revoked_on: ChainSet::first(2) };
    assert_eq!(story.ledger.losses(&hash), revoked);
    story.redo_cursor = 1;
    story.execute(vec![Included { revisions: 2, ..crossing(0, true) }]);
    story.reorg(0);
    assert_eq!(story.ledger.losses(&hash).receipts, 3);
}

#[test]
fn nonces_are_owed_at_home_until_the_redo_ends_even_through_another_reorg() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true)]);
    story.seal();
    story.execute(vec![crossing(1, true), crossing(2, false)]);
    for _ in 0..2 {
        story.reorg(1);
        let owed = story.ledger.owed_nonces().unwrap();
        assert_eq!(
            [0, 1, 2, 3].map(|nonce| owed.reaches(Sender::own(HOME, SIGNER), KeyStart::Zero, nonce)),
            [true, true, true, false]
        );
        assert!(!owed.reaches(Sender::own(FAR, SIGNER), KeyStart::Zero, 1));
    }
    story.redo_cursor = 2;
    story.execute(vec![crossing(1, true), crossing(2, false)]);
    assert!(story.ledger.owed_nonces().is_none());
}

#[test]
fn a_new_key_waits_for_the_accounts_own_nonce_only_where_it_starts_from_that() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true), crossing(1, true)]);
    story.reorg(0);
    let owed = story.ledger.owed_nonces().unwrap();
    let keyed = Sender { key: B256::with_last_byte(7), ..Sender::own(HOME, SIGNER) };
    let reached = |start| [0, 1, 2].map(|nonce| owed.reaches(keyed, start, nonce));
    assert_eq!([KeyStart::OwnNonce, KeyStart::Zero].map(reached), [[true, true, false], [false; 3]]);
}

#[test]
fn a_nonce_that_an_accounts_code_used_is_owed_too() {
    let mut story = Story::new(0);
    let delegated = Account { nonce: 3, code_hash: Some(B256::repeat_byte(1)), ..Account::default() };
    let changes =
        Changes { reads: Vec::new(), writes: vec![(Key::Account(TARGET), Value::account(delegated))] };
    let transactions = vec![crossing(0, true)];
    story.publish(Batch { transactions, changes: [(HOME, changes)].into(), ..Batch::default() });
    story.reorg(0);
    let owed = story.ledger.owed_nonces().unwrap();
    assert_eq!(
        [2, 3].map(|nonce| owed.reaches(Sender::own(HOME, TARGET), KeyStart::Zero, nonce)),
        [true, false]
    );
    assert!(!owed.reaches(Sender::own(FAR, TARGET), KeyStart::Zero, 2));
}

#[test]
fn an_entry_outranks_a_later_drop() {
    let (mut story, hash) = (Story::new(0), transaction(0).hash);
    story.execute(vec![crossing(0, true)]);
    story.publish(Batch { dropped: vec![(HOME, hash)], ..Batch::default() });
    story.seal();
    story.publish(Batch { dropped: vec![(HOME, hash)], ..Batch::default() });
    assert_eq!(story.ledger.executed(&hash).unwrap().1.slot(), 1);
}

#[test]
fn an_index_that_outgrows_its_table_keeps_every_place() {
    let mut story = Story::new(0);
    for frame in 0..100 {
        story.execute((0..10).map(|nth| crossing(10 * frame + nth, true)).collect());
    }
    for nonce in 0..1000 {
        let (place, _) = story.ledger.executed(&transaction(nonce).hash).unwrap();
        assert_eq!((u64::from(place.frame), place.chains), (nonce / 10, ChainSet::first(2)));
    }
}

#[test]
fn only_final_slots_are_evicted_and_the_budget_decides_how_many() {
    for (budget, stored_through) in [(0, 18), (1 << 20, 4)] {
        let mut story = Story::new(budget);
        for nonce in 1..=24 {
            story.execute(vec![crossing(nonce, true)]);
            story.seal();
        }
        story.ledger.finalize(20);
        assert_eq!(story.ledger.stored_through(), stored_through);
        for nonce in 1..=24 {
            assert_eq!(story.ledger.executed(&transaction(nonce).hash).is_some(), nonce > stored_through);
        }
        assert_eq!(story.ledger.slot(20).unwrap().0.stage, Stage::Final);
        assert_eq!(story.ledger.slot(21).unwrap().0.stage, Stage::Sealed);
    }
}

/// What the newest frame says of nonce 0: whether it has returned, and where it has no receipt any more.
fn last_word(story: &Story) -> (bool, Option<(ChainSet, bool)>) {
    let (open, hash) = (&story.ledger.open, transaction(0).hash);
    open.revising.get(&(open.frames.len() as u32 - 1)).map_or((false, None), |revising| {
        let loss = revising.losses.iter().find(|loss| loss.hash == hash);
        (revising.returned.contains(&hash), loss.map(|loss| (loss.chains, loss.dropped_from.is_some())))
    })
}

fn list_as_dropped(story: &mut Story, redo_cursor: u64) {
    story.redo_cursor = redo_cursor;
    story.publish(Batch { dropped: vec![(HOME, transaction(0).hash)], ..Batch::default() });
}

#[test]
fn a_transaction_whose_copy_has_executed_is_not_dropped_however_long_ago_that_was() {
    for slots in [0, 8] {
        let mut story = Story::new(0);
        story.execute(vec![crossing(0, true)]);
        story.reorg(0);
        story.execute(vec![crossing(0, true)]);
        assert_eq!(last_word(&story), (true, None));
        (0..slots).for_each(|_| _ = story.seal());
        story.ledger.finalize(slots);
        list_as_dropped(&mut story, 1);
        assert_eq!(last_word(&story), (false, None), "{slots} slots later");
    }
}

#[test]
fn a_drop_is_told_to_every_chain_that_had_a_receipt_until_the_transaction_returns() {
    let (mut story, everywhere) = (Story::new(0), (false, Some((ChainSet::first(2), true))));
    story.execute(vec![crossing(0, true)]);
    story.reorg(0);
    list_as_dropped(&mut story, 1);
    assert_eq!(last_word(&story), everywhere);
    // A subscriber that was behind never sees the abandoned listing.
    story.reorg(0);
    list_as_dropped(&mut story, 1);
    assert_eq!(last_word(&story), everywhere);

    story.execute(vec![crossing(0, true)]);
    assert_eq!(last_word(&story), (true, None));
    story.reorg(0);
    list_as_dropped(&mut story, 1);
    assert_eq!(last_word(&story), (false, None), "it is still to be redone");
    list_as_dropped(&mut story, 2);
    assert_eq!(last_word(&story), everywhere);
}

#[test]
fn a_drop_that_the_ledger_was_only_told_of_has_its_return_reported() {
    let mut story = Story::new(0);
    assert_eq!([(); 2].map(|()| story.ledger.note_dropped(transaction(0).hash, HOME)), [true, false]);
    story.execute(vec![crossing(0, true)]);
    assert_eq!(last_word(&story), (true, None));
}

#[test]
fn a_chain_is_told_when_a_redone_transaction_no_longer_reaches_it() {
    let mut story = Story::new(0);
    story.execute(vec![crossing(0, true)]);
    for (revisions, success, lost) in [(1, true, None), (2, false, Some((ChainSet::only(FAR), false)))] {
        story.reorg(0);
        story.redo_cursor = 1;
        story.execute(vec![Included { revisions, ..crossing(0, success) }]);
        assert_eq!(last_word(&story), (false, lost));
    }
}
