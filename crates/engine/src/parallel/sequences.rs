//! Contended targets that have nothing to do with each other are each run in order on a thread of their own.
//!
//! Such a run sees the writes of those before it in its sequence. It is still only a guess, which the committer checks
//! like any other, so nothing relies on the targets' being unrelated.

use super::{
    guess::{Guess, Scratch, Setting},
    shadow::Shadow,
    shares::{Contract, Marked, target},
};
use crate::{place::Place, plain::AsIfNext};
use flotilla_protocol::{StateReader, Transaction};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

/// Fewer transactions than this are not worth a thread.
const SHORTEST: usize = 8;
/// A sequence leaves one part in this many of a call's time limit to what comes after it.
const SPARE_TIME: u32 = 5;

/// A guess, and the keys for which it saw its sequence's values.
pub type Sequenced<'a> = (Guess<'a>, Vec<Place>);

#[derive(Default)]
pub struct Sequences<'a> {
    offer: &'a [Arc<Transaction>],
    pub targets: Vec<Contract>,
    /// Places in the offer.
    sequences: Vec<Vec<usize>>,
    next: AtomicUsize,
    /// By place in the offer, for the transactions that are in a sequence.
    guesses: Vec<Option<OnceLock<Mutex<Sequenced<'a>>>>>,
}

impl<'a> Sequences<'a> {
    /// Makes at most `threads` of them, and none unless there would be two.
    pub fn new(offer: &'a [Arc<Transaction>], contended: &Marked, threads: usize) -> Self {
        if contended.len().min(threads) < 2 {
            return Self::default();
        }
        let mut places = HashMap::<Contract, Vec<usize>>::default();
        for (index, target) in
            offer.iter().map(|it| target(it)).enumerate().filter(|(_, it)| contended.contains(it))
        {
            places.entry(target).or_default().push(index);
        }
        let mut places = Vec::from_iter(places.into_iter().filter(|(_, places)| places.len() >= SHORTEST));
        if places.len() < 2 {
            return Self::default();
        }
        places.sort_unstable_by_key(|(_, places)| places[0]);
        let mut sequences = vec![Vec::new(); threads.min(places.len())];
        let mut guesses = Vec::from_iter(offer.iter().map(|_| None));
        for (_, places) in &places {
            places.iter().for_each(|index| guesses[*index] = Some(OnceLock::new()));
            sequences.iter_mut().min_by_key(|sequence| sequence.len()).expect("there are two").extend(places);
        }
        sequences.iter_mut().for_each(|sequence| sequence.sort_unstable());
        let targets = places.into_iter().map(|(target, _)| target).collect();
        Self { offer, targets, sequences, next: AtomicUsize::new(0), guesses }
    }

    /// This many helpers must each call [`Self::run_next`] before they wait for anything.
    pub fn len(&self) -> usize {
        self.sequences.len()
    }

    pub fn transactions(&self) -> usize {
        self.sequences.iter().map(Vec::len).sum()
    }

    pub fn run_next<S: StateReader>(&self, setting: &Setting<'a, S>, scratch: &mut Scratch) {
        let Some(sequence) = self.sequences.get(self.next.fetch_add(1, Ordering::Relaxed)) else { return };
        let mut state = Shadow::new(setting.state);
        for index in sequence {
            let transaction = &self.offer[*index];
            let guess = if setting.aside.contains(&transaction.hash) {
                Guess::Aside
            } else if setting.deadlines.time_left() <= setting.time / SPARE_TIME {
                if setting.isolate { Guess::Excess } else { Guess::Unguessed }
            } else {
                setting.in_full(&AsIfNext(&state, transaction), transaction, None, scratch)
            };
            let mut supplied = Vec::new();
            if let Guess::Plain(outcome, _) = &guess {
                supplied = state.supplied(&outcome.access);
                state.commit(&outcome.access);
            }
            _ = self.guesses[*index].as_ref().expect("it is in a sequence").set((guess, supplied).into());
        }
    }

    /// Waits for the transaction's guess, if it is in a sequence.
    pub fn take(&self, index: usize) -> Option<Sequenced<'a>> {
        Some(std::mem::take(&mut self.guesses.get(index)?.as_ref()?.wait().lock()))
    }
}
