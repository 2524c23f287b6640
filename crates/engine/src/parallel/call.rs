//! How one call's work passes between the threads of the pool.

use super::{
    commit::Committer,
    guess::{Guess, Scratch, Setting},
};
use flotilla_protocol::{Batch, Included, StateReader, Transaction};
use parking_lot::{Mutex, MutexGuard};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

/// Transactions that a worker takes at a time.
const CHUNK: usize = 16;
/// Waking a thread for fewer chunks costs more than it saves.
const CHUNKS_PER_JOB: usize = 3;
/// The committer waits for each chunk, so a worker hurries once it has spent this long on one.
const CHUNK_TIME: Duration = Duration::from_millis(2);

struct Chunk<'a> {
    transactions: &'a [Arc<Transaction>],
    /// The committer turns these into true results, or into nothing for transactions that are left out.
    guesses: OnceLock<Mutex<Vec<Guess<'a>>>>,
    included: OnceLock<Vec<Included>>,
}

pub struct Call<'c, 'a, S> {
    setting: &'c Setting<'a, S>,
    scratch: &'c [Mutex<Scratch>],
    chunks: Vec<Chunk<'a>>,
    /// The first chunk that no thread has taken to guess.
    next: AtomicUsize,
}

impl<'c, 'a, S: StateReader + Sync> Call<'c, 'a, S> {
    pub fn new(
        setting: &'c Setting<'a, S>,
        transactions: &'a [Arc<Transaction>],
        scratch: &'c [Mutex<Scratch>],
    ) -> Self {
        let chunk =
            |transactions| Chunk { transactions, guesses: OnceLock::new(), included: OnceLock::new() };
        Self {
            setting,
            scratch,
            chunks: transactions.chunks(CHUNK).map(chunk).collect(),
            next: AtomicUsize::new(0),
        }
    }

    /// Runs on a thread of the pool, which is the committer.
    pub fn run(self, committer: &mut Committer<'_, 'a, S>) -> Batch {
        let jobs = self.chunks.chunks(CHUNKS_PER_JOB);
        let is_shared = jobs.len() > 1;
        let call = &self;
        let changes = rayon::in_place_scope(|scope| {
            for _ in 1..self.scratch.len().min(jobs.len()) {
                scope.spawn(|_| {
                    let scratch = &mut call.own_scratch();
                    while call.guess_next(scratch) {}
                });
            }
            let mut indexes = 0..;
            for job in jobs {
                job.iter().for_each(|chunk| self.commit(chunk, &mut indexes, committer));
                let finish = move || job.iter().for_each(|chunk| call.build_receipts(chunk));
                if is_shared { scope.spawn(move |_| finish()) } else { finish() }
            }
            if is_shared { committer.cells.changes_in_parallel() } else { committer.cells.changes() }
        });
        let mut transactions = Vec::with_capacity(CHUNK * self.chunks.len());
        self.chunks
            .into_iter()
            .filter_map(|chunk| chunk.included.into_inner())
            .for_each(|included| transactions.extend(included));
        Batch { transactions, changes, dropped: Vec::new() }
    }

    /// Guesses the next chunk, and says whether there was one.
    fn guess_next(&self, scratch: &mut Scratch) -> bool {
        let Some(chunk) = self.chunks.get(self.next.fetch_add(1, Ordering::Relaxed)) else { return false };
        let started = Instant::now();
        let deadlines = self.setting.deadlines;
        let is_late = deadlines.stops_new_work();
        let guess = |transaction: &'a Arc<Transaction>| {
            if is_late || deadlines.stops_all_work() {
                return Guess::None;
            }
            self.setting.guess(transaction, started.elapsed() > CHUNK_TIME, scratch)
        };
        chunk.guesses.get_or_init(|| Mutex::new(chunk.transactions.iter().map(guess).collect()));
        true
    }

    fn commit(
        &self,
        chunk: &Chunk<'a>,
        indexes: impl Iterator<Item = usize>,
        committer: &mut Committer<'_, 'a, S>,
    ) {
        let scratch = &mut self.own_scratch();
        while chunk.guesses.get().is_none() && self.guess_next(scratch) {}
        let mut guesses = chunk.guesses.wait().lock();
        guesses.iter().for_each(Guess::prefetch);
        for ((guess, transaction), index) in guesses.iter_mut().zip(chunk.transactions).zip(indexes) {
            committer.take_turn(index, transaction, guess, scratch);
        }
    }

    fn build_receipts(&self, chunk: &Chunk<'a>) {
        let scratch = &mut self.own_scratch();
        let guesses = std::mem::take(&mut *chunk.guesses.wait().lock());
        let include = |(guess, transaction): (Guess, &Arc<Transaction>)| {
            let executed = self.setting.executed(guess, scratch)?;
            Some(Included { transaction: transaction.clone(), executed, revisions: 0 })
        };
        chunk.included.get_or_init(|| {
            let mut included = Vec::with_capacity(CHUNK);
            included.extend(guesses.into_iter().zip(chunk.transactions).filter_map(include));
            included
        });
    }

    fn own_scratch(&self) -> MutexGuard<'c, Scratch> {
        self.scratch[rayon::current_thread_index().expect("calls run in the pool")].lock()
    }
}
