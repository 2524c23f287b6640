//! One run of one transaction in a schedule.

use super::{roster::Use, versions::Version};
use crate::{
    cells::Trail,
    found::{Found, Kind},
    mark::Mark,
    parallel::{
        guess::{Guess, Scratch, Setting},
        trailing::Mode,
    },
};
use flotilla_machine::Outcome;
use flotilla_protocol::{Key, StateReader, Transaction, Value};
use foldhash::HashSet;
use std::cell::LazyCell;

#[derive(Default)]
pub struct Ran<'a> {
    pub guess: Guess<'a>,
    /// For a [`Guess::Plain`], the keys for which it saw an earlier guess's values.
    pub supplied: Vec<Mark>,
    /// That of a rehearsal on programs.
    pub rehearsed: Trail,
    pub uses: Vec<Use>,
    pub versions: Vec<Version>,
    pub gas_spent: u64,
}

impl<'a> Ran<'a> {
    /// That of a transaction with no result. Its sender's next must still wait for it.
    pub fn without_result(transaction: &Transaction, guess: Guess<'a>) -> Self {
        let hash = Mark::new(transaction.home, &Key::Account(transaction.signer)).hash();
        Self { guess, uses: vec![Use { hash, is_storage: false, writes: true }], ..Self::default() }
    }

    pub fn new<S: StateReader>(
        setting: &Setting<'a, S>,
        transaction: &Transaction,
        mode: Mode,
        scratch: &mut Scratch,
    ) -> Self {
        let is_rehearsal = matches!(mode, Mode::Rehearsal);
        let guess = match setting.along_trail((transaction, None), mode, scratch) {
            Ok(outcome) => return Self::along(outcome, &scratch.trail, is_rehearsal),
            Err(guess) => guess,
        };
        let supplied = scratch.trail.guessed();
        let Guess::Plain(outcome, _) = &guess else { return Self::without_result(transaction, guess) };
        let (mut uses, mut versions, gas_spent) = (Vec::new(), Vec::new(), outcome.gas_spent);
        // Versions are published in this order, and whoever sees a new account must find its code.
        let touches = |are_code| {
            outcome.access.touches.iter().filter(move |touch| matches!(touch.key, Key::Code(_)) == are_code)
        };
        for touch in touches(true).chain(touches(false)) {
            let (mark, is_storage) =
                (Mark::new(touch.chain, &touch.key), matches!(touch.key, Key::Storage(..)));
            uses.push(Use { hash: mark.hash(), is_storage, writes: touch.after.is_some() });
            versions.extend(touch.after.clone().map(|value| Version::new(mark, value)));
        }
        Self {
            guess: if is_rehearsal { Guess::None } else { guess },
            supplied,
            uses,
            versions,
            gas_spent,
            ..Self::default()
        }
    }

    fn along(outcome: Outcome, trail: &Trail, is_rehearsal: bool) -> Self {
        let read = |(mark, found): (&Mark, &Found)| Use {
            hash: mark.hash(),
            is_storage: found.kind == Kind::Storage,
            writes: false,
        };
        let mut uses = Vec::from_iter(trail.marks.iter().zip(&trail.found).map(read));
        // The committer adds up sums, so they make nobody wait.
        let (steps, writes): (Vec<_>, Vec<_>) =
            trail.writes.iter().partition(|write| trail.is_small_step(write));
        writes.iter().for_each(|(read, _)| uses[*read].writes = true);
        steps.iter().for_each(|(read, _)| uses[*read] = Use { writes: false, ..uses[0] });
        let ran = Self { uses, gas_spent: outcome.gas_spent, ..Self::default() };
        if is_rehearsal {
            let (marks, found, is_guessed) =
                (trail.marks.clone(), trail.found.clone(), trail.is_guessed.clone());
            let rehearsed = Trail { marks, found, is_guessed, ..Trail::default() };
            return Self { rehearsed, ..ran };
        }
        let version = |(read, value): &(usize, Value)| Version::new(trail.marks[*read], value.clone());
        let versions = writes.into_iter().map(version).collect();
        Self { guess: Guess::Trailed(Box::new(outcome), trail.clone(), None), versions, ..ran }
    }

    pub fn stores(&self) -> impl Iterator<Item = &Use> {
        self.uses.iter().filter(|used| used.writes && used.is_storage)
    }

    /// Whether this stored where `first` stored nothing, or to a key that `first` never read.
    pub fn surprises(&self, first: &Self) -> bool {
        let has_stored = first.stores().next().is_some();
        // Most runs read the same keys in the same order.
        let all = LazyCell::new(|| HashSet::from_iter(first.uses.iter().map(|used| used.hash)));
        let was_read =
            |at, hash| first.uses.get(at).is_some_and(|used: &Use| used.hash == hash) || all.contains(&hash);
        let mut stores = self.uses.iter().enumerate().filter(|(_, used)| used.writes && used.is_storage);
        stores.any(|(at, store)| !(has_stored && was_read(at, store.hash)))
    }
}
