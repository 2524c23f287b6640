//! Finds the cold keys of transactions that each take theirs from the one before, as a mint takes the next number.
//!
//! They all miss the same key, and once it has come only the first gets through. So they are run one after another as
//! if every missing key were absent, which a new one is. That gives each its own key, and those of some yet to arrive.

use super::{
    guess::{Guess, Scratch, Setting},
    shadow::Shadow,
    shares::target,
};
use crate::{LeftOut, Outcome};
use flotilla_protocol::{Account, Chain, Changes, Key, StateReader, Transaction, Value};
use foldhash::{HashMap, HashSet};
use std::{cell::RefCell, collections::BTreeMap, sync::Arc};

/// How many times the waiting transactions are run.
const PASSES: usize = 4;
/// It may take one part in this many of a call's time limit.
const SHARE: u32 = 5;
/// A transaction that finds more missing keys than this is of another kind.
const MAX_KEYS: usize = 32;

/// The state after a call, in which a missing key is noted and taken to be absent.
struct Hopeful<'a, S> {
    before: &'a S,
    changes: &'a BTreeMap<Chain, Changes>,
    missing: RefCell<Vec<(Chain, Key)>>,
}

impl<S: StateReader> StateReader for Hopeful<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let writes = self.changes.get(&chain).map_or(&[][..], |changes| &changes.writes);
        let written = writes.binary_search_by_key(key, |(key, _)| *key).ok().map(|at| writes[at].1.clone());
        written.or_else(|| self.before.get(chain, key)).or_else(|| {
            let mut missing = self.missing.borrow_mut();
            (missing.len() < MAX_KEYS).then(|| missing.push((chain, *key))).map(|()| Value::Absent)
        })
    }
}

/// Adds to the keys that the outcome reports as missing.
pub fn look_ahead<S: StateReader>(
    setting: &Setting<S>,
    offer: &[Arc<Transaction>],
    outcome: &mut Outcome,
    scratch: &mut Scratch,
) {
    let Outcome { batch, left_out, .. } = outcome;
    // In strict order the others are only behind the first.
    let enough = if setting.isolate { 2 } else { 1 };
    let (mut waiters, mut stuck) = (HashMap::<_, usize>::default(), HashSet::default());
    for (index, why) in &*left_out {
        let LeftOut::Missing(keys) = why else { continue };
        for key in keys.iter().filter(|(_, key)| matches!(key, Key::Storage(..))).take(MAX_KEYS) {
            let count = waiters.entry(key).or_default();
            *count += 1;
            stuck.extend((*count >= enough).then(|| target(&offer[*index])));
        }
    }
    if stuck.is_empty() {
        return;
    }
    let clock = setting.plain.clock;
    let deadline = clock.now().saturating_add(setting.time / SHARE);
    let hopeful = Hopeful { before: setting.state, changes: &batch.changes, missing: RefCell::default() };
    let mut state = Shadow::new(&hopeful);
    for _ in 0..PASSES {
        for (index, why) in left_out.iter_mut().filter(|(index, _)| stuck.contains(&target(&offer[*index]))) {
            let transaction = &offer[*index];
            let sender = (transaction.home, Key::Account(transaction.signer));
            if clock.has_reached(deadline) {
                return;
            } else if !matches!(why, LeftOut::Missing(_) | LeftOut::Behind) {
                continue;
            }
            let account = state.get(sender.0, &sender.1).unwrap_or_default().as_account();
            state.write(
                sender.0,
                sender.1,
                Value::account(Account { nonce: transaction.nonce(), ..account }),
            );
            let guess = setting.in_full(&state, transaction, None, scratch);
            let mut found = hopeful.missing.take();
            let Guess::Plain(ran, _) = guess else { continue };
            state.commit(&ran.access);
            if let LeftOut::Missing(keys) = why {
                found.append(keys);
            }
            found.sort_unstable();
            found.dedup();
            if !found.is_empty() {
                *why = LeftOut::Missing(found);
            }
        }
    }
}
