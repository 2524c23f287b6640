//! How one call's work passes between threads.
//!
//! The calling thread is the committer, and guesses only while it has nothing to commit.
//!
//! A helper is woken to guess chunks. It builds their receipts as they are committed, since they are still in its cache.
//! Helpers also share any postponed reruns, and the [ending](super::ending).

use super::{
    commit::{Committer, Drafted, Notes, Verdicts},
    drafting::Findings,
    ending::{Ending, Latch},
    forecast::Steps,
    guess::{Guess, Scratch, Setting},
    helpers::Helpers,
    lookahead::{self, Line},
    postponed::Postponed,
    shared::Serial,
    shares::{Marked, target},
};
use crate::{
    cells::{Cells, Current},
    mark::Mark,
    prefetch::prefetch,
    program::Openings,
    roll::Roll,
};
use alloy_consensus::Transaction as _;
use flotilla_protocol::{Chain, Changes, Included, StateReader, Transaction};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

/// Transactions that a worker takes at a time.
const CHUNK: usize = 16;
/// Or as few as the first figure, once their gas limits add up to the second or if their target is slow. Heavy ones often come back
/// with their keys together.
const HEAVY_CHUNK: (usize, u64) = (4, 16_000_000);
const _: () = assert!(CHUNK <= Openings::MAX_TRANSACTIONS);
/// While guesses are this many chunks ahead of the committer, receipts come first.
const LEAD: usize = 16;
/// Waking a thread for less than this much guessing costs the other roles more than it gains the call.
const WORK_PER_THREAD: Duration = Duration::from_micros(1000);
/// A helper does not wait to build so few chunks' receipts. The call would then have to wake it, which takes longer.
const FEW_CHUNKS: usize = 2;
const RERUNS_PER_THREAD: usize = 12;
/// What a chunk takes when programs cover it.
const USUAL_CHUNK_TIME: Duration = Duration::from_micros(150);
/// The committer waits for each chunk, so a worker hurries once it has spent this long on one.
const CHUNK_TIME: Duration = Duration::from_millis(2);

pub struct Chunk<'a> {
    /// Its first transaction's place in the offer.
    start: usize,
    transactions: &'a [Arc<Transaction>],
    /// The committer turns these into true results, or into nothing for transactions that are left out.
    guesses: OnceLock<Mutex<(Vec<Guess<'a>>, Verdicts)>>,
    /// Of the transactions that are forecast.
    steps: OnceLock<Steps>,
    /// Set before the guesses, with the number of the thread that made them.
    findings: OnceLock<(usize, Findings)>,
    included: OnceLock<Vec<Included>>,
}

impl<'a> Chunk<'a> {
    pub fn split(transactions: &'a [Arc<Transaction>], slow: &Marked) -> Vec<Self> {
        let chunk = |start, transactions| Self {
            start,
            transactions,
            guesses: OnceLock::new(),
            steps: OnceLock::new(),
            findings: OnceLock::new(),
            included: OnceLock::new(),
        };
        let (mut chunks, mut start) = (Vec::with_capacity(transactions.len().div_ceil(CHUNK)), 0);
        while let rest @ [first, ..] = &transactions[start..] {
            // Only the first is looked at, since none is in this core's cache.
            let is_slow = !slow.is_empty() && slow.contains(&target(first));
            let fitting = if is_slow { 0 } else { HEAVY_CHUNK.1 / first.envelope.gas_limit().max(1) };
            let len = (fitting as usize).clamp(HEAVY_CHUNK.0, CHUNK).min(rest.len());
            chunks.push(chunk(start, &rest[..len]));
            start += len;
        }
        chunks
    }

    /// Once it is guessed, [refreshes](Cells::refresh) each key that was read and `may_be_stale`.
    pub fn refresh(&self, cells: &mut Cells, state: &impl StateReader, may_be_stale: impl Fn(Mark) -> bool) {
        let (_, Findings { drafts, found, .. }) = self.findings.get().expect("it is guessed");
        assert_eq!(drafts.marks.len(), found.len(), "each mark has its key");
        // Nearly all of this is waiting for memory that other cores wrote, so each step loads its lines together.
        let mut suspects =
            Vec::with_capacity(drafts.marks.iter().filter(|mark| may_be_stale(**mark)).count());
        suspects.extend(drafts.marks.iter().zip(found).filter(|(mark, _)| may_be_stale(**mark)));
        suspects.iter().for_each(|(_, saw)| prefetch(*saw));
        let unknown = suspects.iter().filter(|(mark, _)| cells.find(**mark).is_none());
        state.prefetch(&Vec::from_iter(unknown.map(|(_, saw)| (saw.chain, saw.key()))));
        let mut refresh = |mark, saw: &_| cells.refresh(mark, saw, state);
        suspects.into_iter().for_each(|(mark, saw)| refresh(*mark, saw));
        self.guesses.wait().lock().0.iter().for_each(|guess| guess.visit_reads(&may_be_stale, &mut refresh));
    }

    /// Puts together the receipts of a call that has run, and gives each thread its buffers back.
    pub fn join(chunks: Vec<Self>, scratch: &[Arc<Mutex<Scratch>>]) -> Vec<Included> {
        let mut transactions = Vec::with_capacity(chunks.iter().map(|chunk| chunk.transactions.len()).sum());
        for chunk in chunks {
            transactions.append(&mut chunk.included.into_inner().unwrap_or_default());
            if let Some(((thread, findings), guesses)) =
                chunk.findings.into_inner().zip(chunk.guesses.into_inner())
            {
                scratch[thread].lock().give_back((findings, guesses.into_inner().1));
            }
        }
        transactions
    }
}

pub type Write<'w> = &'w mut dyn FnMut(&Cells, &Roll);

pub struct Ran {
    pub changes: BTreeMap<Chain, Changes>,
    pub roll: Roll,
    pub notes: Notes,
}

pub struct Call<'c, 'a, S> {
    setting: &'c Setting<'a, S>,
    pool: &'c Helpers,
    /// The calling thread's, and one for each thread of the pool that may help.
    scratch: &'c [Arc<Mutex<Scratch>>],
    offer: &'a [Arc<Transaction>],
    chunks: &'c [Chunk<'a>],
    /// The last call's, and whether no helper has taken them yet.
    lines: (&'c [Line], AtomicBool),
    /// How many the work seems worth at the start.
    threads: usize,
    /// The first chunk that no thread has taken to guess.
    next: AtomicUsize,
    committed: AtomicUsize,
    all_committed: Latch,
    /// Helpers that have gone before then, and the chunks whose receipts they have left to others.
    gone: AtomicUsize,
    left_behind: Mutex<Vec<usize>>,
    postponed: OnceLock<Postponed<'c, 'a>>,
    ending: OnceLock<Ending<'c>>,
}

/// Lets go of the threads that wait for a value, if its maker panics.
struct Release<'a, T: Default>(&'a OnceLock<T>);

impl<T: Default> Drop for Release<'_, T> {
    fn drop(&mut self) {
        self.0.get_or_init(T::default);
    }
}

impl<'c, 'a, S: StateReader + Sync> Call<'c, 'a, S> {
    pub fn new(
        setting: &'c Setting<'a, S>,
        (pool, scratch): (&'c Helpers, &'c [Arc<Mutex<Scratch>>]),
        (offer, chunks): (&'a [Arc<Transaction>], &'c [Chunk<'a>]),
        lines: &'c [Line],
    ) -> Self {
        let guessed = chunks.partition_point(|chunk| chunk.guesses.get().is_some());
        Self {
            setting,
            pool,
            scratch,
            threads: threads_for(chunks.len(), USUAL_CHUNK_TIME).max(1) + lines.len().min(1),
            offer,
            chunks,
            next: AtomicUsize::new(guessed),
            committed: AtomicUsize::new(0),
            all_committed: Latch::default(),
            gone: AtomicUsize::new(0),
            left_behind: Mutex::new((0..guessed).collect()),
            lines: (lines, AtomicBool::new(!lines.is_empty())),
            postponed: OnceLock::new(),
            ending: OnceLock::new(),
        }
    }

    /// Guesses on the calling thread, until that has [worked](crate::Clock::worked) so long. Another call with the same
    /// chunks goes on from there.
    pub fn guess_until(self, until: Duration) {
        let (scratch, mut own) = (&mut *self.scratch[0].lock(), VecDeque::new());
        let has_time = || until == Duration::MAX || self.setting.plain.clock.worked() < until;
        while self.guess_next(0, &mut own, scratch).is_some() && has_time() {}
    }

    /// It gives `serial` to `end_commit` as soon as every transaction has its fate. `write` runs while helpers finish.
    pub fn run<'g>(
        self,
        mut serial: MutexGuard<'g, Serial>,
        start: (Cells<'c>, Roll),
        end_commit: impl FnOnce(MutexGuard<'g, Serial>, &Cells, &Roll, &mut Notes),
        write: Option<Write>,
    ) -> Ran {
        let scratch = self.scratch;
        let help = |helper: usize| self.help(1 + helper, &mut scratch[1 + helper].lock());
        let (mut roll, notes) = self.pool.scope(&help, |recruit_one| {
            let mut committer = Committer::new((self.setting, self.offer), &mut serial, start);
            let _release = (Release(&self.ending), Release(&self.postponed));
            let _set = self.all_committed.guard();
            let mut threads = 1;
            let mut recruit = |wanted: usize| {
                for _ in threads - self.gone.load(Ordering::Relaxed)..wanted.min(scratch.len()) {
                    threads += 1;
                    recruit_one();
                }
            };
            recruit(self.threads);
            let (scratch, mut own) = (&mut *scratch[0].lock(), VecDeque::new());
            for (number, chunk) in self.chunks.iter().enumerate() {
                while chunk.guesses.get().is_none()
                    && let Some(took) = self.guess_next(0, &mut own, scratch)
                {
                    let unclaimed = self.chunks.len().saturating_sub(self.next.load(Ordering::Relaxed));
                    recruit(threads_for(unclaimed, took));
                }
                self.commit(number, &mut committer, scratch);
                self.committed.store(number + 1, Ordering::Release);
            }
            let Committer { mut cells, mut roll, mut notes, postponed: jobs, .. } = committer;
            if !jobs.is_empty() {
                let threads = jobs.len().div_ceil(RERUNS_PER_THREAD);
                let postponed = self.postponed.get_or_init(|| Postponed::new(cells, jobs));
                self.all_committed.set();
                recruit(threads);
                postponed.help(self.setting, scratch);
                (cells, notes.postponed) = postponed.settle(self.setting.state, &mut roll);
            }
            end_commit(serial, &cells, &roll, &mut notes);
            roll.coinbase_used = cells.coinbase_used(self.setting.plain.env);
            let chains =
                cells.by_chain().into_iter().map(|(chain, cells)| (chain, cells, OnceLock::new())).collect();
            let Setting { time, isolate, plain, options, .. } = *self.setting;
            let (mut lines, mut deadline) = (Vec::new(), Duration::ZERO);
            if time != Duration::MAX && !roll.left_out.is_empty() {
                lines = Line::among(&roll.left_out, |index| &self.offer[index], !isolate);
                deadline = plain.clock.now().saturating_add(time / lookahead::SHARE);
                if isolate
                    && options.threads.get() > 1
                    && !lines.is_empty()
                    && roll.deadlines.time_left() < time / 2
                {
                    notes.lines = std::mem::take(&mut lines);
                }
            }
            let ending = self.ending.get_or_init(|| Ending {
                cells: Some(cells),
                lines,
                deadline,
                chains,
                next: AtomicUsize::new(0),
            });
            self.postponed.get_or_init(Postponed::default);
            self.all_committed.set();
            recruit(ending.threads() + usize::from(write.is_some() && ending.threads() > 1));
            write.zip(ending.cells.as_ref()).into_iter().for_each(|(write, cells)| write(cells, &roll));
            self.finish(own, scratch);
            (roll, notes)
        });
        // A helper may never have begun, or may have gone at the last moment.
        self.run_last_lines(&mut scratch[0].lock());
        self.build_left_behind(&mut scratch[0].lock());
        let Ending { lines, chains, .. } = self.ending.into_inner().unwrap_or_default();
        lines.into_iter().for_each(|line| line.report(&mut roll.left_out));
        let changes = chains
            .into_iter()
            .filter_map(|(chain, _, changes)| Some((chain, changes.into_inner()?)))
            .collect();
        Ran { changes, roll, notes }
    }

    #[inline(never)]
    fn commit(&self, number: usize, committer: &mut Committer<'c, 'a, '_, S>, scratch: &mut Scratch) {
        let chunk = &self.chunks[number];
        let (guesses, verdicts) = &mut *chunk.guesses.wait().lock();
        let started = Instant::now();
        let (_, findings @ Findings { drafts, found, hashes, dead_ends, .. }) =
            chunk.findings.get().expect("the chunk's guesser has not panicked");
        drafts.prefetch();
        // One turn ahead, so that it comes while the committer works.
        let prepare = |at: usize, guesses: &[Guess]| {
            if at < guesses.len() && findings.may_need_a_rerun(at) {
                guesses.get(at + 1).into_iter().for_each(prefetch);
                chunk.transactions.get(at + 1).into_iter().for_each(|next| prefetch(&**next));
                prefetch(&chunk.transactions[at].envelope.input()[..]);
                match &guesses[at] {
                    Guess::Trailed(outcome, trail, _) => _ = (prefetch(&**outcome), trail.prefetch()),
                    _ => findings.prefetch(at),
                }
            }
        };
        prepare(0, guesses);
        committer.count_dead_ends(dead_ends);
        let mut drafted = Drafted {
            drafts,
            own: 0..0,
            found,
            hashes: &[],
            origin: committer.cells.borrow(found),
            verdicts,
        };
        for (at, transaction) in chunk.transactions.iter().enumerate() {
            prepare(at + 1, guesses);
            let (turn, guess) = ((chunk.start + at, transaction), &mut guesses[at]);
            let [own, own_hashes] = findings.own(at);
            (drafted.own, drafted.hashes) = (own, &hashes[own_hashes]);
            if let Guess::Supplied(supplied) = guess {
                *guess = committer.adopt(std::mem::take(supplied));
            }
            committer.take_turn(turn, guess, &mut drafted, scratch);
        }
        committer.stats.committing += started.elapsed();
        self.setting.plain.pulse.beat();
    }

    /// Unless another thread has taken them.
    fn run_last_lines(&self, scratch: &mut Scratch) {
        let Setting { plain, state, time, .. } = self.setting;
        if self.lines.1.swap(false, Ordering::Relaxed) {
            let deadline = plain.clock.now().saturating_add(*time / lookahead::SHARE);
            self.lines.0.iter().for_each(|line| line.run(self.setting, *state, deadline, scratch));
        }
    }

    fn help(&self, thread: usize, scratch: &mut Scratch) {
        self.run_last_lines(scratch);
        let (mut own, mut is_guessing) = (VecDeque::new(), true);
        loop {
            let committed = self.committed.load(Ordering::Acquire);
            let has_lead = self.next.load(Ordering::Relaxed) > committed + LEAD;
            match own.pop_front_if(|number| *number < committed && (has_lead || !is_guessing)) {
                Some(number) => self.build_receipts(&self.chunks[number], scratch),
                None if is_guessing => is_guessing = self.guess_next(thread, &mut own, scratch).is_some(),
                None if own.len() <= FEW_CHUNKS && self.postponed.get().is_none() => {
                    self.left_behind.lock().extend(own);
                    self.gone.fetch_add(1, Ordering::Relaxed);
                    return;
                }
                None if self.all_committed.poll() => break,
                None => {}
            }
        }
        self.finish(own, scratch);
    }

    /// Guesses the next chunk and adds it to `own`, and says how long that took.
    fn guess_next(
        &self,
        thread: usize,
        own: &mut VecDeque<usize>,
        scratch: &mut Scratch,
    ) -> Option<Duration> {
        let number = self.next.fetch_add(1, Ordering::Relaxed);
        let chunk = self.chunks.get(number)?;
        let _release = Release(&chunk.guesses);
        own.push_back(number);
        let (clock, deadlines) = (self.setting.plain.clock, &self.setting.deadlines);
        let started = clock.now();
        let is_late = deadlines.stops_new_work();
        let starts = if is_late { Vec::new() } else { self.setting.open(chunk.transactions, scratch) };
        let is_hurried = || self.setting.isolate && clock.has_reached(started + CHUNK_TIME);
        let has_forecasts = !is_late && self.setting.has_forecasts();
        let forecasts = if has_forecasts { self.forecast(number, is_hurried, scratch) } else { Vec::new() };
        let mut forecasts = forecasts.into_iter().peekable();
        let (mut findings, verdicts) = scratch.take_buffers();
        let guess = |(at, transaction): (usize, &'a Arc<Transaction>)| {
            let guess = match forecasts.next_if(|(place, _)| *place == at) {
                Some((_, forecast)) => forecast,
                None => starts.get(at).filter(|_| !deadlines.stops_all_work()).map_or(Guess::None, |start| {
                    self.setting.guess((transaction, start), is_hurried, &mut findings, scratch)
                }),
            };
            findings.ends.push([findings.drafts.heads.len(), findings.hashes.len()].map(|end| end as u16));
            guess
        };
        let guesses = Mutex::new((chunk.transactions.iter().enumerate().map(guess).collect(), verdicts));
        chunk.findings.get_or_init(|| (thread, findings));
        chunk.guesses.get_or_init(|| guesses);
        Some(clock.now() - started)
    }

    /// Guesses those of a chunk's transactions that are to be forecast, and gives their places in it.
    fn forecast(
        &self,
        number: usize,
        is_hurried: impl Fn() -> bool,
        scratch: &mut Scratch,
    ) -> Vec<(usize, Guess<'a>)> {
        let (setting, chunk, started) = (self.setting, &self.chunks[number], Instant::now());
        let (steps, rehearsed) = Steps::rehearse(setting, chunk.transactions, &is_hurried, scratch);
        chunk.steps.get_or_init(|| steps.clone());
        if rehearsed.is_empty() {
            return Vec::new();
        }
        // Earlier chunks began sooner. If one's thread has lost its core, waiting would stop all the others too.
        let patience = 2 * started.elapsed();
        let mut sums = std::mem::take(&mut scratch.sums);
        for earlier in &self.chunks[sums.chunks..number] {
            while earlier.steps.get().is_none() && started.elapsed() < patience {
                std::hint::spin_loop();
            }
            sums.add_chunk(earlier.steps.get().unwrap_or_else(|| {
                let (steps, _) = Steps::rehearse(setting, earlier.transactions, &is_hurried, scratch);
                earlier.steps.get_or_init(|| steps)
            }));
        }
        let guess = |(at, rehearsed): (usize, Result<_, _>)| match rehearsed {
            Ok(_) if setting.deadlines.stops_all_work() => (at, Guess::None),
            Ok(own) => (at, sums.guess(setting, (&chunk.transactions[at], &steps, own), scratch)),
            Err(guess) => (at, guess),
        };
        let guesses = rehearsed.into_iter().map(guess).collect();
        sums.chunks += 1;
        scratch.sums = sums;
        guesses
    }

    fn finish(&self, own: VecDeque<usize>, scratch: &mut Scratch) {
        self.postponed.wait().help(self.setting, scratch);
        let Ending { cells: Some(cells), lines, deadline, chains, next } = self.ending.wait() else { return };
        let do_next = |scratch: &mut Scratch| {
            let task = next.fetch_add(1, Ordering::Relaxed);
            if let Some(line) = lines.get(task) {
                line.run(self.setting, &Current(cells, self.setting.state), *deadline, scratch);
            } else {
                let (chain, own, changes) = chains.get(task - lines.len())?;
                changes.get_or_init(|| cells.changes_of(*chain, own));
            }
            Some(())
        };
        // The first tasks take longest, so they cannot wait for the receipts.
        do_next(scratch);
        own.into_iter().for_each(|number| self.build_receipts(&self.chunks[number], scratch));
        while do_next(scratch).is_some() {}
        self.build_left_behind(scratch);
    }

    /// Every chunk must be committed.
    fn build_left_behind(&self, scratch: &mut Scratch) {
        let numbers = std::iter::from_fn(|| self.left_behind.lock().pop());
        numbers.for_each(|number| self.build_receipts(&self.chunks[number], scratch));
    }

    fn build_receipts(&self, chunk: &Chunk<'a>, scratch: &mut Scratch) {
        let (guesses, verdicts) = &mut *chunk.guesses.wait().lock();
        let (_, findings) = chunk.findings.get().expect("this thread made them");
        verdicts.stale.drain(..).for_each(|(_, trail)| scratch.give_back_trail(trail));
        let receipts =
            self.setting.receipts(std::mem::take(guesses).into_iter(), (findings, verdicts), scratch);
        let mut included = Vec::with_capacity(CHUNK);
        for (executed, transaction) in receipts.zip(chunk.transactions) {
            included.extend(executed.map(|executed| Included {
                transaction: transaction.clone(),
                executed,
                revisions: 0,
            }));
        }
        chunk.included.get_or_init(|| included);
    }
}

fn threads_for(chunks: usize, each: Duration) -> usize {
    (chunks * each.as_micros() as usize).div_ceil(WORK_PER_THREAD.as_micros() as usize).min(chunks)
}
