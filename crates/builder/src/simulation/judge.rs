//! Checks a whole run from the log's events.

use super::{
    clients::{self, Clients},
    log::{Log, open},
    params,
};
use alloy_primitives::{TxHash, keccak256};
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{EntryKind, Event, Frame, RecordHeader, RedoSource, SlotEnv, Transaction};
use std::collections::{HashSet, VecDeque};

pub fn check(log: &Log, clients: &Clients) {
    assert!(!log.is_redoing());
    let branch = follow(log);
    replay(&branch);

    let frames = branch.iter().map(|(_, frame)| open(frame));
    let included: HashSet<_> = frames.flat_map(|(_, homes)| homes).map(|entry| entry.context.hash).collect();
    for sent in &clients.sent {
        let hash = sent.transaction.hash;
        // A rivalled one that had a receipt was revoked, and `follow` saw it dropped.
        let lost = sent.is_rivalled && (sent.lost_its_nonce || log.first_receipts.contains_key(&hash));
        assert!(included.contains(&hash) || lost, "nonce {} never got an outcome", sent.transaction.nonce());
    }
}

/// Returns the last branch. On the way it checks that each revoked transaction is executed again or dropped,
/// in its old order and ahead of new work, and that it counts its revisions.
fn follow(log: &Log) -> Vec<(SlotEnv, &Frame)> {
    let mut env = RecordHeader::genesis(&params()).child(0, 0);
    let mut branch = Vec::<(SlotEnv, &Frame)>::new();
    let mut owed = VecDeque::<(TxHash, u16)>::new();
    // One that is listed here may still execute, if it was sent again. Its entry then wins.
    let mut dropped = HashSet::new();
    let mut competing = HashSet::new();
    for (_, event) in &log.events {
        match event {
            Event::Sealed { next, .. } => env = next.clone(),
            Event::Reorg(reorg) => {
                env = reorg.open.clone();
                let abandoned =
                    branch.split_off(branch.partition_point(|(earlier, _)| earlier.slot < env.slot));
                for entry in abandoned.iter().flat_map(|(_, frame)| open(frame).1).rev() {
                    let EntryKind::Home { revisions, .. } = entry.kind else { unreachable!() };
                    owed.push_front((entry.context.hash, revisions + 1));
                }
                for source in &reorg.redo.sources {
                    if let RedoSource::Competing(raw) = source {
                        competing.insert(keccak256(raw));
                    }
                }
            }
            Event::Frame(frame) => {
                let (parts, homes) = open(frame);
                dropped.extend(parts.into_iter().flat_map(|part| part.dropped));
                for entry in homes {
                    let EntryKind::Home { revisions, .. } = entry.kind else { unreachable!() };
                    if revisions > 0 || !competing.contains(&entry.context.hash) {
                        let found = (entry.context.hash, revisions);
                        while owed.pop_front_if(|next| *next != found && dropped.contains(&next.0)).is_some()
                        {
                        }
                        assert_eq!(found, owed.pop_front().unwrap_or((found.0, 0)));
                    }
                }
                branch.push((env.clone(), frame));
            }
            _ => {}
        }
    }
    assert!(owed.iter().all(|(hash, _)| dropped.contains(hash)));
    branch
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
            let transaction = Transaction::with_signer(raw, entry.context.signer).unwrap();
            let outcome = machine.execute(&Env::new(&params(), env), &state, &transaction).unwrap();
            assert_eq!((outcome.executed.context, outcome.executed.gas_used), (entry.context, gas_used));
            let mut touched = outcome.access.touches.iter();
            assert!(touched.all(|touch| listed.contains(&(env.slot, touch.chain, touch.key))));
            state.commit(&outcome.access);
        }
        assert_eq!(state, published);
    }
}
