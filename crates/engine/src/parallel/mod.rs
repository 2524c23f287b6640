//! Parallel execution with one committer.
//!
//! Workers take chunks of the offer and [guess](guess) each transaction's result on the state from before the
//! call. Close behind them, the [committer](commit) puts the guesses right in order. Then all threads build the
//! receipts. Between calls, the library takes in what the [learner] has traced.

mod aside;
mod commit;
mod crew;
mod guess;
mod learner;
mod shares;

use crate::{Limits, Options, Order, Outcome, Stats, cells::Cells, library::Library, roll::Roll};
use aside::Aside;
use commit::{Buffers, Committer, Notes};
use crew::Crew;
use flotilla_machine::Env;
use flotilla_protocol::{Batch, Included, StateReader, Transaction};
use guess::{Guess, Scratch, Setting};
use learner::{Failure, Learned, Learner, Lesson};
use parking_lot::{Mutex, MutexGuard};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use shares::{Futile, Shares};
use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

/// Transactions that a worker takes at a time.
const CHUNK: usize = 16;
/// Waking a thread for less costs more than it saves.
const CHUNKS_PER_THREAD: usize = 3;
/// The committer waits for each chunk, so a worker hurries once it has spent this long on one.
const CHUNK_TIME: Duration = Duration::from_millis(2);
/// One contended contract may take one part in this many of a call's time limit.
const SHARES_OF_A_CALL: u32 = 3;
const MAX_LESSONS: usize = 64;

type Chunk<'a> = OnceLock<Mutex<Vec<Guess<'a>>>>;

pub struct Parallel {
    options: Options,
    pool: ThreadPool,
    /// One for each of the pool's threads.
    scratch: Vec<Mutex<Scratch>>,
    pub library: Library,
    /// What the library's programs take to be constant.
    constants: Option<Constants>,
    learner: Crew<Lesson, Learned>,
    aside: Aside,
    shares: Shares,
    futile: Futile,
    cells: Cells,
    pub stats: Stats,
}

type Constants = (flotilla_protocol::ChainSet, alloy_primitives::Address, [u64; 3]);

impl Parallel {
    pub fn start(options: Options) -> io::Result<Self> {
        let pool = ThreadPoolBuilder::new()
            .num_threads(options.threads.get())
            .thread_name(|at| format!("engine-{at}"));
        Ok(Self {
            options,
            pool: pool.build().map_err(io::Error::other)?,
            scratch: (0..options.threads.get()).map(|_| Mutex::default()).collect(),
            library: Library::default(),
            constants: None,
            learner: Crew::start("engine-learner", 1, MAX_LESSONS, Learner::learn)?,
            aside: Aside::start()?,
            shares: Shares::default(),
            futile: Futile::default(),
            cells: Cells::default(),
            stats: Stats::default(),
        })
    }

    /// Takes in what background threads have finished. With `wait`, that is everything that they were given.
    pub fn collect(&mut self, wait: bool) {
        self.aside.collect(wait);
        while let Some(Learned { edition, fork, result }) = self.learner.collect(wait) {
            match result {
                Ok((program, slice)) if edition == self.library.edition => {
                    self.stats.programs += 1;
                    self.library.add(fork, program, slice);
                }
                Ok(_) => {}
                Err(failure) => {
                    self.stats.rejected_traces += u64::from(failure == Failure::Rejected);
                    self.library.give_up(fork);
                }
            }
        }
    }

    pub fn execute<S: StateReader + Sync>(
        &mut self,
        env: &Env,
        state: &S,
        transactions: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        let roll = Roll::new(limits);
        let constants = Some((env.chains, env.coinbase, [env.base_fee, env.gas_limit, env.chain_id_base]));
        if std::mem::replace(&mut self.constants, constants) != constants {
            self.library.clear();
        }
        self.collect(false);
        let isolate = limits.order == Order::Free && limits.time != Duration::MAX;
        self.shares.start_call(isolate.then(|| limits.time / SHARES_OF_A_CALL));
        self.cells.clear();

        let Self { options, pool, scratch, library, aside, shares, futile, cells, stats, .. } = self;
        let setting = Setting { env, state, library, futile, use_programs: options.use_programs, isolate };
        let (notes, buffers) = (Notes::default(), Buffers::default());
        let call = Call {
            setting: &setting,
            transactions,
            scratch,
            deadline: roll.deadline(),
            next: AtomicUsize::new(0),
        };
        let mut committer =
            Committer { setting: &setting, cells, shares, aside, stats, roll, notes, buffers };
        let (changes, included) = pool.install(|| {
            let chunks = call.commit(&mut committer);
            if chunks.len() < 2 * CHUNKS_PER_THREAD {
                return (committer.cells.changes(), call.receipts(chunks));
            }
            rayon::join(|| committer.cells.changes_in_parallel(), || call.receipts(chunks))
        });

        let Committer { roll, notes, .. } = committer;
        self.futile.next_call(notes.futile);
        notes.contended.into_iter().for_each(|(path, observed)| self.library.cover(path, observed));
        for (fork, position, access) in notes.unlearned {
            if self.learner.has_room() && self.library.wants(fork, self.options.patience) {
                let (edition, merge_branches) = (self.library.edition, self.options.merge_branches);
                let included = included[position].clone();
                self.learner.give(Lesson {
                    edition,
                    fork,
                    env: env.clone(),
                    included,
                    access,
                    merge_branches,
                });
            }
        }
        Outcome {
            batch: Batch { transactions: included, changes, dropped: Vec::new() },
            left_out: roll.into_left_out(),
        }
    }
}

struct Call<'c, 'a, S> {
    setting: &'c Setting<'a, S>,
    transactions: &'a [Arc<Transaction>],
    scratch: &'c [Mutex<Scratch>],
    deadline: Option<Instant>,
    /// The first chunk that no thread has taken.
    next: AtomicUsize,
}

impl<'a, S: StateReader + Sync> Call<'_, 'a, S> {
    /// Gives each transaction's true result, or nothing for one that is left out.
    fn commit(&self, committer: &mut Committer<'_, 'a, S>) -> Vec<Vec<Guess<'a>>> {
        let chunks: Vec<Chunk> = self.transactions.chunks(CHUNK).map(|_| OnceLock::new()).collect();
        rayon::in_place_scope(|scope| {
            for _ in 1..self.scratch.len().min(chunks.len().div_ceil(CHUNKS_PER_THREAD)) {
                scope.spawn(|_| {
                    let mut scratch = self.own_scratch();
                    while self.guess_next(&chunks, &mut scratch) {}
                });
            }
            let mut scratch = self.own_scratch();
            for (number, (chunk, transactions)) in
                chunks.iter().zip(self.transactions.chunks(CHUNK)).enumerate()
            {
                while chunk.get().is_none() && self.guess_next(&chunks, &mut scratch) {}
                for (at, (guess, transaction)) in chunk.wait().lock().iter_mut().zip(transactions).enumerate()
                {
                    committer.take_turn(number * CHUNK + at, transaction, guess, &mut scratch);
                }
            }
        });
        chunks.into_iter().filter_map(OnceLock::into_inner).map(Mutex::into_inner).collect()
    }

    /// Guesses the next chunk, and says whether there was one.
    fn guess_next(&self, chunks: &[Chunk<'a>], scratch: &mut Scratch) -> bool {
        let number = self.next.fetch_add(1, Ordering::Relaxed);
        let Some(transactions) = self.transactions.chunks(CHUNK).nth(number) else { return false };
        chunks[number].get_or_init(|| {
            let mut started = None;
            let guess = |transaction: &'a Arc<Transaction>| {
                let now = Instant::now();
                if self.deadline.is_some_and(|deadline| now >= deadline) {
                    return Guess::None;
                }
                self.setting.guess(transaction, now - *started.get_or_insert(now) > CHUNK_TIME, scratch)
            };
            Mutex::new(transactions.iter().map(guess).collect())
        });
        true
    }

    fn receipts(&self, chunks: Vec<Vec<Guess>>) -> Vec<Included> {
        let receipts = |(guesses, transactions): (Vec<Guess>, &[Arc<Transaction>])| {
            let scratch = &mut self.own_scratch();
            let include = |(guess, transaction): (Guess, &Arc<Transaction>)| {
                let executed = self.setting.executed(guess, scratch)?;
                Some(Included { transaction: transaction.clone(), executed, revisions: 0 })
            };
            guesses.into_iter().zip(transactions).filter_map(include).collect()
        };
        let chunks: Vec<Vec<Included>> = chunks
            .into_par_iter()
            .zip(self.transactions.par_chunks(CHUNK))
            .with_min_len(CHUNKS_PER_THREAD)
            .map(receipts)
            .collect();
        let mut included = Vec::with_capacity(self.transactions.len());
        chunks.into_iter().for_each(|chunk| included.extend(chunk));
        included
    }

    fn own_scratch(&self) -> MutexGuard<'_, Scratch> {
        self.scratch[rayon::current_thread_index().expect("calls run in the pool")].lock()
    }
}
