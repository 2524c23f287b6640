//! Finds the cold keys of transactions that each take theirs from the one before, as a mint takes the next number.
//!
//! They all miss the same key, and once it has come only the first gets through. So one thread runs them one after another as
//! if every missing key were absent, which a new one is. That gives each its own key, and those of some yet to arrive.
//!
//! The same serves one sender's transactions behind one that misses keys. Their guesses were made too early to miss
//! anything, and the committer does not run them, so each would otherwise take a round trip of its own.
//!
//! A call that has had little to do ends with this. After a busier one, a helper does it while the next is being committed.

use super::{
    guess::{Guess, Scratch, Setting},
    shadow::Shadow,
    shares::{Contract, target},
};
use crate::{LeftOut, hopeful::Hopeful};
use flotilla_protocol::{Chain, Key, StateReader, Transaction};
use foldhash::{HashMap, HashSet};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// How many times a waiting transaction is run, for as long as it finds new keys.
const PASSES: usize = 4;
/// It may take one part in this many of a call's time limit.
pub const SHARE: u32 = 5;
/// A transaction that finds more missing keys than this is of another kind.
const MAX_KEYS: usize = 32;

type Keys = Vec<(Chain, Key)>;

/// The transactions that wait together for one contract's storage, or for their senders' earlier ones.
#[derive(Default)]
pub struct Line {
    /// With their places among those left out.
    transactions: Vec<(usize, Arc<Transaction>)>,
    found: OnceLock<Vec<(usize, Keys)>>,
}

/// The slots that a transaction waits for, with their contracts.
fn slots(why: &LeftOut) -> impl Iterator<Item = (&(Chain, Key), Contract)> {
    let keys = match why {
        LeftOut::Missing(keys) if keys.len() <= MAX_KEYS => &keys[..],
        _ => &[],
    };
    keys.iter().filter_map(|key| {
        if let Key::Storage(address, _) = key.1 { Some((key, (key.0, address))) } else { None }
    })
}

impl Line {
    /// `offered` gives a transaction by its place in the offer. In strict order the others are only behind the first.
    pub fn among<'a>(
        left_out: &[(usize, LeftOut)],
        offered: impl Fn(usize) -> &'a Arc<Transaction>,
        is_strict: bool,
    ) -> Vec<Self> {
        let mut waiters = HashMap::<_, usize>::default();
        left_out
            .iter()
            .flat_map(|(_, why)| slots(why))
            .for_each(|(key, _)| *waiters.entry(key).or_default() += 1);
        let has_misses = left_out.iter().any(|(_, why)| matches!(why, LeftOut::Missing(_)));
        let behind = left_out.iter().filter(|(_, why)| has_misses && !is_strict && *why == LeftOut::Behind);
        // For each sender that has some behind, its line once it has missed keys.
        let mut senders = HashMap::from_iter(behind.map(|(index, _)| (offered(*index).sender(), None)));
        let (mut lines, mut stuck) = (BTreeMap::<Option<Contract>, Self>::new(), HashMap::default());
        for (at, (index, why)) in left_out.iter().enumerate().take_while(|_| has_misses) {
            let shared =
                slots(why).find(|(key, _)| is_strict || waiters[key] > 1).map(|(_, contract)| contract);
            stuck.extend(shared.map(|contract| (target(offered(*index)), contract)));
            let behind =
                || (*why == LeftOut::Behind).then(|| stuck.get(&target(offered(*index))).copied())?;
            let contract = shared.or_else(behind);
            let own = match (senders.get_mut(&offered(*index).sender()), why) {
                (Some(line), LeftOut::Missing(keys)) if keys.len() <= MAX_KEYS => {
                    Some(*line.get_or_insert(contract))
                }
                (Some(line), LeftOut::Behind) => *line,
                _ => None,
            };
            if let Some(line) = contract.map(Some).or(own) {
                lines.entry(line).or_default().transactions.push((at, offered(*index).clone()));
            }
        }
        lines.into_values().collect()
    }

    /// `state` is that after the call that left them out.
    pub fn run<S: StateReader>(
        &self,
        setting: &Setting<S>,
        state: &impl StateReader,
        deadline: Duration,
        scratch: &mut Scratch,
    ) {
        let hopeful = Hopeful::new(state, MAX_KEYS);
        let (mut state, mut known, mut found) = (Shadow::new(&hopeful), HashSet::default(), Vec::new());
        let mut finds_more = |&(at, ref transaction): &(usize, Arc<Transaction>)| {
            let (home, sender) = (transaction.home, transaction.sender());
            let leaf = sender.nonce_leaf();
            let next =
                sender.leaf_with_nonce(&state.get(home, &leaf).unwrap_or_default(), transaction.nonce());
            state.write(home, leaf, next);
            let (guess, keys) = (setting.rehearse(&state, transaction, scratch), hopeful.take_missing());
            let (Guess::Plain(ran, _), before) = (guess, known.len()) else { return false };
            state.commit(&ran.access);
            known.extend(keys.iter().flatten().copied());
            found.extend(keys.map(|keys| (at, keys)));
            known.len() > before
        };
        let mut transactions = Vec::from_iter(&self.transactions);
        for _ in 0..PASSES {
            transactions
                .retain(|transaction| !setting.plain.clock.has_reached(deadline) && finds_more(transaction));
        }
        self.found.get_or_init(|| found);
    }

    pub fn into_keys(self) -> impl Iterator<Item = (Chain, Key)> {
        self.found.into_inner().into_iter().flatten().flat_map(|(_, keys)| keys)
    }

    /// Adds what it found to the keys that are reported as missing.
    pub fn report(self, left_out: &mut [(usize, LeftOut)]) {
        for (at, mut found) in self.found.into_inner().unwrap_or_default() {
            if let LeftOut::Missing(keys) = &mut left_out[at].1 {
                found.append(keys);
            }
            found.sort_unstable();
            found.dedup();
            left_out[at].1 = LeftOut::Missing(found);
        }
    }
}
