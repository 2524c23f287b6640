//! Checks a whole run from the log's events.

use super::{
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

/// Counts of redone transactions.
#[derive(Debug, Default)]
pub struct Redone {
    /// With no competitor, and so with the same slot and result.
    pub alone: u32,
    pub in_their_slots: u32,
    pub moved: u32,
}

pub fn check(log: &Log, clients: &Clients) -> Redone {
    assert!(!log.is_redoing());
    let (branch, redone) = follow(log);
    replay(&branch);

    let frames = branch.iter().map(|(_, frame)| open(frame));
    let included: HashSet<_> = frames.flat_map(|(_, homes)| homes).map(|entry| entry.context.hash).collect();
    for sent in &clients.sent {
        let hash = sent.transaction.hash;
        // A rivalled one that had a receipt was revoked, and `follow` saw it dropped.
        let lost = sent.is_rivalled && (sent.lost_its_nonce || log.first_receipts.contains_key(&hash));
        assert!(included.contains(&hash) || lost, "nonce {} never got an outcome", sent.transaction.nonce());
    }
    redone
}

/// Returns the last branch. On the way it checks that a redo keeps the old order and timestamps, and with no competitor
/// the slots and results, and that nothing passes its own signer or the competing transactions. In the end the branch must
/// count every revoked receipt once.
fn follow(log: &Log) -> (Vec<(SlotEnv, &Frame)>, Redone) {
    let mut env = RecordHeader::genesis(&params()).child(0, 0);
    let mut branch = Vec::<(SlotEnv, &Frame)>::new();
    let mut revoked = HashMap::<TxHash, u16>::new();
    let mut senders = HashMap::new();
    // By place in the redo.
    let mut owed = BTreeMap::<u64, Option<TxHash>>::new();
    // Those that a competitor has come before since they last ran.
    let mut rivalled = HashSet::new();
    let (mut competing, mut ran_at, mut redone) = (0, HashMap::new(), Redone::default());
    let hashes = |frame: &Frame| open(frame).1.into_iter().map(|entry| entry.context.hash);
    for (_, event) in &log.events {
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
                rivalled.extend(owed.values().flatten().filter(|_| competing > 0).copied());
            }
            Event::Frame(frame) => {
                let later = owed.split_off(&frame.header.redo_cursor);
                let dealt = Vec::from_iter(std::mem::replace(&mut owed, later));
                let mut rest = dealt.iter();
                for entry in open(frame).1 {
                    let (place, _) = match dealt.is_empty() {
                        true => (u64::MAX, None),
                        false => {
                            *rest.find(|(_, hash)| *hash == Some(entry.context.hash)).expect("out of order")
                        }
                    };
                    let result = (entry.context.success, entry.totals().gas_used);
                    let before = ran_at.insert(entry.context.hash, (env.slot, env.timestamp, result));
                    let is_rivalled = rivalled.remove(&entry.context.hash);
                    if let (EntryKind::Home { revisions: 1.., .. }, Some((slot, timestamp, old))) =
                        (&entry.kind, before)
                    {
                        assert_eq!(env.timestamp, timestamp, "a deadline or a time lock could have failed");
                        assert!(is_rivalled || (env.slot, result) == (slot, old), "nothing competed with it");
                        redone.alone += u32::from(!is_rivalled);
                        *if env.slot == slot { &mut redone.in_their_slots } else { &mut redone.moved } += 1;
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
    (branch, redone)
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
