//! How one call's work passes between threads.
//!
//! The calling thread is the committer. It calls in helpers twice: to guess chunks, and to finish once all are
//! committed. Helpers never wait, and any thread can do any piece, so one that is slow to get a core holds up nobody.
//! A thread prefers to build the receipts of chunks that it guessed, which are still in its cache.

use super::{
    aside::LONG_GAS,
    commit::{Committer, Notes},
    guess::{Guess, Scratch, Setting},
};
use crate::{cells::Cells, roll::Roll};
use alloy_consensus::Transaction as _;
use flotilla_protocol::{Batch, Chain, Changes, Included, StateReader, Transaction};
use parking_lot::Mutex;
use rayon::{Scope, ThreadPool};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

/// Transactions that a worker takes at a time.
const CHUNK: usize = 16;
/// Waking a thread for less than this much guessing costs the other roles more than it gains the call.
const WORK_PER_THREAD: Duration = Duration::from_micros(800);
/// What a chunk takes when programs cover it.
const USUAL_CHUNK_TIME: Duration = Duration::from_micros(150);
/// The committer waits for each chunk, so a worker hurries once it has spent this long on one.
const CHUNK_TIME: Duration = Duration::from_millis(2);

/// The calling thread's number. Those of the pool follow.
const COMMITTER: usize = 0;

struct Chunk<'a> {
    transactions: &'a [Arc<Transaction>],
    /// The committer turns these into true results, or into nothing for transactions that are left out.
    guesses: OnceLock<Mutex<Vec<Guess<'a>>>>,
    guesser: AtomicUsize,
    included: OnceLock<Vec<Included>>,
}

/// What is left to do once every chunk is committed: sorting each chain's cells, the largest first.
struct Ending<'c> {
    cells: &'c Cells,
    chains: Vec<(Chain, OnceLock<Changes>)>,
    next: AtomicUsize,
}

pub struct Call<'c, 'a, S> {
    setting: &'c Setting<'a, S>,
    /// One for the calling thread, and one for each thread of the pool.
    scratch: &'c [Mutex<Scratch>],
    chunks: Vec<Chunk<'a>>,
    /// How many the work seems worth at the start.
    threads: usize,
    /// The first chunk that no thread has taken to guess.
    next: AtomicUsize,
    committed: AtomicUsize,
    ending: OnceLock<Ending<'c>>,
}

/// Lets go of the committer, if the maker of the value that it waits for panics.
struct Release<'a, T: Default>(&'a OnceLock<T>);

impl<T: Default> Drop for Release<'_, T> {
    fn drop(&mut self) {
        self.0.get_or_init(T::default);
    }
}

impl<'c, 'a, S: StateReader + Sync> Call<'c, 'a, S> {
    pub fn new(
        setting: &'c Setting<'a, S>,
        transactions: &'a [Arc<Transaction>],
        scratch: &'c [Mutex<Scratch>],
    ) -> Self {
        // Unless they are run aside, long transactions each end a chunk, and are each worth a thread.
        let is_long =
            |transaction: &Arc<Transaction>| !setting.isolate && transaction.envelope.gas_limit() > LONG_GAS;
        let chunk = |transactions| Chunk {
            transactions,
            guesses: OnceLock::new(),
            guesser: AtomicUsize::new(usize::MAX),
            included: OnceLock::new(),
        };
        let stretches = transactions.split_inclusive(is_long);
        let chunks: Vec<_> = stretches.flat_map(|stretch| stretch.chunks(CHUNK)).map(chunk).collect();
        let long = chunks.iter().filter(|chunk| chunk.transactions.last().is_some_and(is_long)).count();
        Self {
            setting,
            scratch,
            threads: long + threads_for(chunks.len() - long, USUAL_CHUNK_TIME),
            chunks,
            next: AtomicUsize::new(0),
            committed: AtomicUsize::new(0),
            ending: OnceLock::new(),
        }
    }

    pub fn run(self, pool: &ThreadPool, mut committer: Committer<'c, 'a, S>) -> (Batch, Roll, Notes) {
        let (roll, notes) = pool.in_place_scope(|scope| {
            let scratch = &mut *self.scratch[COMMITTER].lock();
            let threads = self.commit(scope, &mut committer, scratch);
            let Committer { cells, roll, notes, .. } = committer;
            let chains = cells.chains().into_iter().map(|chain| (chain, OnceLock::new())).collect();
            self.ending.get_or_init(|| Ending { cells, chains, next: AtomicUsize::new(0) });
            (1..threads).for_each(|_| self.call_helper(scope));
            self.work(COMMITTER, scratch);
            (roll, notes)
        });
        let mut transactions = Vec::with_capacity(CHUNK * self.chunks.len());
        for included in self.chunks.into_iter().filter_map(|chunk| chunk.included.into_inner()) {
            transactions.extend(included);
        }
        let chains = self.ending.into_inner().into_iter().flat_map(|ending| ending.chains);
        let changes = chains.filter_map(|(chain, changes)| Some((chain, changes.into_inner()?))).collect();
        (Batch { transactions, changes, dropped: Vec::new() }, roll, notes)
    }

    /// Commits every chunk, and says how many threads the work turned out to be worth.
    fn commit<'s>(
        &'s self,
        scope: &Scope<'s>,
        committer: &mut Committer<'c, 'a, S>,
        scratch: &mut Scratch,
    ) -> usize {
        let mut threads = 1;
        let mut recruit = |wanted: usize| {
            while threads < wanted.min(self.scratch.len()) {
                threads += 1;
                self.call_helper(scope);
            }
        };
        recruit(self.threads);
        let mut indexes = 0..;
        for (number, chunk) in self.chunks.iter().enumerate() {
            while chunk.guesses.get().is_none()
                && let Some(took) = self.guess_next(COMMITTER, scratch)
            {
                let unclaimed = self.chunks.len().saturating_sub(self.next.load(Ordering::Relaxed));
                recruit(threads_for(unclaimed, took));
            }
            let mut guesses = chunk.guesses.wait().lock();
            guesses.iter().for_each(Guess::prefetch);
            for ((guess, transaction), index) in guesses.iter_mut().zip(chunk.transactions).zip(&mut indexes)
            {
                committer.take_turn(index, transaction, guess, scratch);
            }
            drop(guesses);
            self.committed.store(number + 1, Ordering::Release);
        }
        threads
    }

    fn call_helper<'s>(&'s self, scope: &Scope<'s>) {
        scope.spawn(|_| {
            let thread = 1 + rayon::current_thread_index().expect("helpers run in the pool");
            self.work(thread, &mut self.scratch[thread].lock());
        });
    }

    /// Does whatever can be done now, the most urgent first.
    fn work(&self, thread: usize, scratch: &mut Scratch) {
        while self.guess_next(thread, scratch).is_some() {}
        self.sort_next();
        let is_committed = |(number, _): &(usize, &Chunk)| *number < self.committed.load(Ordering::Acquire);
        for (_, chunk) in self.chunks.iter().enumerate().take_while(is_committed) {
            if chunk.guesser.load(Ordering::Relaxed) == thread {
                self.build_receipts(chunk, scratch);
            }
        }
        while self.sort_next().is_some() {}
        if self.ending.get().is_some() {
            self.chunks.iter().rev().for_each(|chunk| self.build_receipts(chunk, scratch));
        }
    }

    /// Guesses the next chunk, and says how long that took.
    fn guess_next(&self, thread: usize, scratch: &mut Scratch) -> Option<Duration> {
        let chunk = self.chunks.get(self.next.fetch_add(1, Ordering::Relaxed))?;
        let _release = Release(&chunk.guesses);
        chunk.guesser.store(thread, Ordering::Relaxed);
        let (started, deadlines) = (Instant::now(), self.setting.deadlines);
        let is_late = deadlines.stops_new_work();
        if !is_late {
            self.setting.prefetch(chunk.transactions);
        }
        let guess = |transaction: &'a Arc<Transaction>| {
            if is_late || deadlines.stops_all_work() {
                return Guess::None;
            }
            self.setting.guess(transaction, || started.elapsed() > CHUNK_TIME, scratch)
        };
        let guesses = Mutex::new(chunk.transactions.iter().map(guess).collect());
        chunk.guesses.get_or_init(|| guesses);
        Some(started.elapsed())
    }

    fn sort_next(&self) -> Option<&Changes> {
        let Ending { cells, chains, next } = self.ending.get()?;
        let (chain, changes) = chains.get(next.fetch_add(1, Ordering::Relaxed))?;
        Some(changes.get_or_init(|| cells.changes_of(*chain)))
    }

    /// Does nothing if another thread has taken the chunk.
    fn build_receipts(&self, chunk: &Chunk<'a>, scratch: &mut Scratch) {
        let mut guesses = std::mem::take(&mut *chunk.guesses.wait().lock());
        if guesses.is_empty() {
            return;
        }
        let mut included = Vec::with_capacity(CHUNK);
        for (guess, transaction) in guesses.iter_mut().zip(chunk.transactions) {
            if let Some(executed) = self.setting.executed(guess, scratch) {
                included.push(Included { transaction: transaction.clone(), executed, revisions: 0 });
            }
        }
        chunk.included.get_or_init(|| included);
    }
}

fn threads_for(chunks: usize, each: Duration) -> usize {
    (chunks * each.as_micros() as usize).div_ceil(WORK_PER_THREAD.as_micros() as usize).min(chunks)
}
