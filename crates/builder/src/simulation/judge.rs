//! Checks a whole run from the log's events.

use super::{
    REDO_GRACE,
    clients::{self, Clients},
    log::{Log, open},
    params,
};
use alloy_primitives::{TxHash, keccak256};
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{
    ChainIds, Entry, EntryKind, Event, Frame, RecordHeader, RedoSource, SlotEnv, Transaction,
};
use std::collections::{BTreeMap, HashMap, HashSet};

/// How many redone transactions ran under the timestamp that they had, and how many under a later one.
pub type Times = [u32; 2];

pub fn check(log: &Log, clients: &Clients) -> Times {
    assert!(!log.is_redoing());
    let (branch, times) = follow(log);
    replay(&branch);

    let frames = branch.iter().map(|(_, frame)| open(frame));
    let included: HashSet<_> = frames.flat_map(|(_, homes)| homes).map(|entry| entry.context.hash).collect();
    for sent in &clients.sent {
        let hash = sent.transaction.hash;
        // A rivalled one that had a receipt was revoked, and `follow` saw it dropped.
        let lost = sent.is_rivalled && (sent.lost_its_nonce || log.first_receipts.contains_key(&hash));
        assert!(included.contains(&hash) || lost, "nonce {} never got an outcome", sent.transaction.nonce());
    }
    times
}

/// Returns the last branch. On the way it checks that each frame of a redo keeps the old order, and that nothing passes
/// its own signer or the competing transactions. No revoked one passes any other until the redo has had its grace under
/// one builder. In the end the branch must count every revoked receipt once.
fn follow(log: &Log) -> (Vec<(SlotEnv, &Frame)>, Times) {
    let mut env = RecordHeader::genesis(&params()).child(0, 0);
    let mut branch = Vec::<(SlotEnv, &Frame)>::new();
    let mut revoked = HashMap::<TxHash, u16>::new();
    let mut senders = HashMap::new();
    // By place in the redo.
    let (mut owed, mut ahead) = (BTreeMap::<u64, Option<TxHash>>::new(), Vec::new());
    let (mut competing, mut ran_at, mut times) = (0, HashMap::new(), Times::default());
    let hashes = |frame: &Frame| open(frame).1.into_iter().map(|entry| entry.context.hash);
    let mut on_schedule_until = log.began;
    for ((_, event), &at) in log.events.iter().zip(&log.committed) {
        if let Event::Reorg(_) | Event::Epoch(_) = event {
            on_schedule_until = at + REDO_GRACE;
        }
        match event {
            Event::Sealed { next, .. } => env = next.clone(),
            Event::Reorg(reorg) => {
                env = reorg.open.clone();
                let kept = branch.partition_point(|(earlier, _)| earlier.slot < env.slot);
                let mut rest = Vec::new();
                for (_, frame) in branch.split_off(kept) {
                    hashes(frame).for_each(|hash| *revoked.entry(hash).or_default() += 1);
                    // A frame that only lists dropped transactions takes one place.
                    if frame.header.transactions() == 0 && !frame.body.is_empty() {
                        rest.push(None);
                    }
                    rest.extend(hashes(frame).map(Some));
                }
                rest.extend(owed.into_values());
                competing = reorg.redo.transactions() - rest.len() as u64;
                let first = reorg.redo.sources[..competing as usize].iter().map(|source| {
                    let RedoSource::Competing(raw) = source else { panic!("{source:?} is not owed") };
                    senders.extend(
                        Transaction::recover(raw.clone(), ChainIds::TEST)
                            .map(|first| (first.hash, first.signer)),
                    );
                    Some(keccak256(raw))
                });
                owed = (0..).zip(first.chain(rest)).collect();
            }
            Event::RedoneAhead(places) => ahead = places.clone(),
            Event::Frame(frame) => {
                let cursor = frame.header.redo_cursor;
                let places = Vec::from_iter(
                    owed.range(..cursor).map(|(place, _)| *place).chain(ahead.drain(..).flatten()),
                );
                let dealt = Vec::from_iter(
                    places.iter().map(|place| (*place, owed.remove(place).expect("it is owed"))),
                );
                let has_passed = places.last().is_some_and(|last| owed.range(..last).next().is_some());
                assert!(
                    !has_passed || at > on_schedule_until,
                    "a redo that was on schedule gave up its order"
                );
                let mut rest = dealt.iter();
                for entry in open(frame).1 {
                    let (place, _) = match dealt.is_empty() {
                        true => (u64::MAX, None),
                        false => {
                            *rest.find(|(_, hash)| *hash == Some(entry.context.hash)).expect("out of order")
                        }
                    };
                    let before = ran_at.insert(entry.context.hash, env.timestamp);
                    if let Some(before) = before.filter(|_| (competing..u64::MAX).contains(&place)) {
                        assert!(env.timestamp >= before, "a time lock would have failed");
                        times[usize::from(env.timestamp > before)] += 1;
                    }
                    let is_own = |hash: &TxHash| senders.get(hash) == Some(&entry.context.signer);
                    let mut passed = owed.range(..place);
                    assert!(
                        passed.all(|(place, hash)| *place >= competing && !hash.as_ref().is_some_and(is_own))
                    );
                }
                senders.extend(open(frame).1.iter().map(|entry| (entry.context.hash, entry.context.signer)));
                branch.push((env.clone(), frame));
            }
            _ => {}
        }
    }
    let mut counted = HashMap::<TxHash, u16>::new();
    for (parts, homes) in branch.iter().map(|(_, frame)| open(frame)) {
        let in_entry = |entry: Entry| match entry.kind {
            EntryKind::Home { revisions, .. } => (entry.context.hash, revisions),
            EntryKind::Guest => unreachable!(),
        };
        let listed = parts.into_iter().flat_map(|part| part.dropped).map(|hash| (hash, 1));
        for (hash, receipts) in listed.chain(homes.into_iter().map(in_entry)).filter(|(_, count)| *count > 0)
        {
            *counted.entry(hash).or_default() += receipts;
        }
    }
    assert!(counted == revoked, "revoked receipts are miscounted");
    (branch, times)
}

/// Executes the branch serially, and compares it with what was published.
fn replay(branch: &[(SlotEnv, &Frame)]) {
    let (mut machine, mut state, mut published) = (Machine::new(), clients::genesis(), clients::genesis());
    let mut listed = HashSet::new();
    for (env, frame) in branch {
        let (parts, homes) = open(frame);
        for part in parts {
            listed.extend(part.changes.keys().map(|key| (env.slot, part.chain, *key)));
            part.changes.writes.into_iter().for_each(|(key, value)| published.set(part.chain, key, value));
        }
        for entry in homes {
            let EntryKind::Home { raw, gas_used, .. } = entry.kind else { unreachable!() };
            let transaction = Transaction::with_signer(raw, entry.context.signer, ChainIds::TEST).unwrap();
            let outcome = machine.execute(&Env::new(&params(), env), &state, &transaction).unwrap();
            assert_eq!((outcome.executed.context, outcome.executed.gas_used), (entry.context, gas_used));
            let mut touched = outcome.access.touches.iter();
            assert!(touched.all(|touch| listed.contains(&(env.slot, touch.chain, touch.key))));
            state.commit(&outcome.access);
        }
        assert_eq!(state, published);
    }
}
