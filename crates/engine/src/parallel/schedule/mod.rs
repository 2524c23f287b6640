//! Guessing in the order of real conflicts, for calls that the committer would mostly have to rerun.
//!
//! Each transaction runs once on the state from before the call, which shows what it reads and writes. If an earlier one
//! writes any of that, it runs again as soon as those are done, on their results. So unrelated contracts go side by side,
//! and a transaction that reverts holds nobody up. All this is still guessing: the committer checks every value read.

mod board;
mod choice;
mod versions;

pub use choice::{Choice, Timing};

use super::{
    guess::{Guess, Scratch, Setting},
    shares::{Contract, Marked, target},
};
use crate::{mark::Mark, plain::AsIfNext};
use board::{Board, Footprint, Task, Writers};
use flotilla_machine::{Outcome, Touch};
use flotilla_protocol::{Key, StateReader, Transaction};
use foldhash::{HashMap, HashSet};
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::{
    mem::take,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};
use versions::{Version, Versions};

/// Costly second runs leave one part in this many of a call's time limit to everyone else.
const SPARE_TIME: u32 = 4;
const COSTLY_GAS: u64 = 80_000;
/// A committer that has caught up sleeps until this many more transactions are done.
const STRIDE: usize = 16;
/// A target is erratic if it surprises once for each this many of its transactions that would lose by that.
const TOLERANCE: usize = 8;

/// A guess, and the keys for which it saw an earlier guess's values.
pub type Scheduled<'a> = (Guess<'a>, Vec<Mark>);

#[derive(Default)]
struct Job<'a> {
    guess: Guess<'a>,
    supplied: Vec<Mark>,
    /// From the first run until it is on the board.
    plan: Option<Plan>,
    /// Its second run wrote storage that the first gave no sign of.
    has_surprised: bool,
    /// Its second run wrote storage, so it would lose nothing by waiting for the rest of its target's.
    is_serial: bool,
}

struct Plan {
    footprint: Footprint,
    /// What it writes, unless it reads from an earlier one. `None` if it must run again in any case.
    versions: Option<Vec<Version>>,
    can_change: bool,
}

#[derive(Default)]
struct Shared {
    board: Board,
    idle: usize,
    /// The frontier that the committer sleeps until.
    awaited: Option<usize>,
    /// A thread has panicked, so its task will never be done.
    is_abandoned: bool,
}

/// The default is that of a call which is not scheduled.
#[derive(Default)]
pub struct Schedule<'a> {
    offer: &'a [Arc<Transaction>],
    /// Targets whose first runs say little of their second. Each one's transactions run one after another.
    erratic: Option<&'a Marked>,
    jobs: Vec<Mutex<Job<'a>>>,
    versions: Versions,
    /// With how many transactions it has.
    writers: Mutex<(usize, Writers)>,
    shared: Mutex<Shared>,
    /// A copy of the board's.
    frontier: AtomicUsize,
    has_work: Condvar,
    has_advanced: Condvar,
    /// Targets that have run out of time.
    throttled: Mutex<HashSet<Contract>>,
}

/// Lets the other threads go if this one panics.
struct Watch<'s, 'a>(&'s Schedule<'a>);

impl Drop for Watch<'_, '_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.shared.lock().is_abandoned = true;
            self.0.has_work.notify_all();
            self.0.has_advanced.notify_all();
        }
    }
}

impl<'a> Schedule<'a> {
    pub fn new(offer: &'a [Arc<Transaction>], erratic: &'a Marked) -> Self {
        Self {
            offer,
            erratic: Some(erratic),
            jobs: offer.iter().map(|_| Mutex::default()).collect(),
            versions: Versions::new(offer.len()),
            writers: Mutex::new((0, Writers::with_capacity(4 * offer.len()))),
            shared: Mutex::new(Shared { board: Board::new(offer.len()), ..Shared::default() }),
            ..Self::default()
        }
    }

    /// How many transactions it has: all of the call's, or none.
    pub fn len(&self) -> usize {
        self.offer.len()
    }

    /// A helper's part. It needs no other thread, and returns once every transaction has its guess.
    pub fn help<S: StateReader>(&self, setting: &Setting<'a, S>, scratch: &mut Scratch) {
        if self.offer.is_empty() {
            return;
        }
        let _watch = Watch(self);
        let mut shared = self.shared.lock();
        while !shared.board.is_finished() && !shared.is_abandoned {
            if let Some(task) = shared.board.next() {
                shared = self.work(shared, task, setting, scratch);
            } else {
                shared.idle += 1;
                self.has_work.wait(&mut shared);
                shared.idle -= 1;
            }
        }
    }

    /// The committer's part: waits for a transaction's guess, and meanwhile helps if no helper is free.
    pub fn take<S: StateReader>(
        &self,
        index: usize,
        setting: &Setting<'a, S>,
        scratch: &mut Scratch,
    ) -> Option<Scheduled<'a>> {
        let job = self.jobs.get(index)?;
        if self.frontier.load(Ordering::Acquire) <= index {
            let _watch = Watch(self);
            let mut shared = self.shared.lock();
            while shared.board.frontier <= index && !shared.is_abandoned {
                if let Some(task) = (shared.idle == 0).then(|| shared.board.next()).flatten() {
                    shared = self.work(shared, task, setting, scratch);
                } else {
                    self.share(&shared);
                    shared.awaited = Some(self.offer.len().min(index + STRIDE));
                    self.has_advanced.wait(&mut shared);
                }
            }
            self.share(&shared);
        }
        let job = &mut *job.lock();
        Some((take(&mut job.guess), take(&mut job.supplied)))
    }

    /// The targets that have proved erratic in this call.
    pub fn into_erratic(self) -> Vec<Contract> {
        let jobs = Vec::from_iter(self.jobs.into_iter().map(Mutex::into_inner).zip(self.offer));
        let mut counts = HashMap::<Contract, [usize; 2]>::default();
        for (_, transaction) in jobs.iter().filter(|(job, _)| job.has_surprised) {
            counts.entry(target(transaction)).or_default()[0] += 1;
        }
        if !counts.is_empty() {
            for (_, transaction) in jobs.iter().filter(|(job, _)| !job.is_serial) {
                counts.entry(target(transaction)).and_modify(|[_, free]| *free += 1);
            }
        }
        counts.retain(|_, [surprises, free]| *surprises * TOLERANCE > *free);
        counts.into_keys().collect()
    }

    /// Wakes a helper if there is work for one. That one will do the same.
    fn share(&self, shared: &Shared) {
        if shared.idle > 0 && shared.board.has_ready() {
            self.has_work.notify_one();
        }
    }

    fn work<'s, S: StateReader>(
        &'s self,
        shared: MutexGuard<'s, Shared>,
        task: Task,
        setting: &Setting<'a, S>,
        scratch: &mut Scratch,
    ) -> MutexGuard<'s, Shared> {
        self.share(&shared);
        drop(shared);
        let mut shared = match task {
            Task::FirstRuns(group) => self.first_runs(group, setting, scratch),
            Task::SecondRun(index) => {
                self.second_run(index, setting, scratch);
                let mut shared = self.shared.lock();
                shared.board.finish(index);
                shared
            }
        };
        let frontier = shared.board.frontier;
        self.frontier.store(frontier, Ordering::Release);
        if shared.awaited.take_if(|awaited| *awaited <= frontier).is_some() {
            self.has_advanced.notify_one();
        }
        if shared.board.is_finished() {
            self.has_work.notify_all();
        }
        shared
    }

    fn first_runs<S: StateReader>(
        &self,
        group: Range<usize>,
        setting: &Setting<'a, S>,
        scratch: &mut Scratch,
    ) -> MutexGuard<'_, Shared> {
        setting.prefetch(&self.offer[group.clone()]);
        for index in group {
            let transaction = &self.offer[index];
            let guess = if setting.aside.contains(&transaction.hash) {
                Guess::Aside
            } else if is_short_of_time(setting) && self.throttled.lock().contains(&target(transaction)) {
                Guess::Excess
            } else if setting.deadlines.stops_new_work() {
                Guess::Unguessed
            } else {
                setting.in_full(&AsIfNext(setting.state, transaction), transaction, None, scratch)
            };
            let plan = Some(self.plan(transaction, &guess, setting.state));
            *self.jobs[index].lock() = Job { guess, plan, ..Job::default() };
        }

        // Whoever comes last to a stretch of the offer puts it on the board, in order.
        let mut writers = self.writers.lock();
        let mut added = Vec::new();
        while let (index, writers) = &mut *writers
            && let Some(plan) = self.jobs.get(*index).and_then(|job| job.lock().plan.take())
        {
            let sources = writers.add(*index, &plan.footprint);
            let is_leaf = plan.footprint.iter().filter(|(_, writes)| *writes).count() <= 1;
            let stands = plan.versions.filter(|_| sources.is_empty() || !plan.can_change);
            added.push((*index, stands.is_none().then_some(sources), is_leaf));
            stands.into_iter().for_each(|versions| self.versions.publish(*index, versions));
            *index += 1;
        }
        drop(writers);
        let mut shared = self.shared.lock();
        for (index, sources, is_leaf) in added {
            match sources {
                Some(sources) => shared.board.add(index, &sources, is_leaf),
                None => shared.board.finish(index),
            }
        }
        shared
    }

    fn plan(&self, transaction: &Transaction, guess: &Guess, state: &impl StateReader) -> Plan {
        let hash = |chain, key| Mark::new(chain, &key).hash();
        let sender = Key::Account(transaction.signer);
        let Guess::Plain(outcome, _) = guess else {
            let footprint = vec![(hash(transaction.home, sender), true)];
            return Plan { footprint, versions: Some(Vec::new()), can_change: matches!(guess, Guess::None) };
        };
        let (home, to) = target(transaction);
        let is_erratic = self.erratic.is_some_and(|erratic| erratic.contains(&(home, to)));
        let mut footprint = Vec::with_capacity(outcome.access.touches.len() + 1);
        for touch in outcome.access.touches.iter().filter(|touch| !matches!(touch.key, Key::Code(_))) {
            let writes = touch.after.is_some() || (is_erratic && is_storage(touch));
            footprint.push((hash(touch.chain, touch.key), writes));
        }
        footprint.extend(is_erratic.then(|| (!hash(home, Key::Account(to)), true)));
        // One whose turn never comes must write nothing.
        let is_next = state.get(home, &sender).is_some_and(|it| it.as_account().nonce == transaction.nonce());
        Plan { footprint, versions: is_next.then(|| Version::all_of(&outcome.access)), can_change: true }
    }

    fn second_run<S: StateReader>(&self, index: usize, setting: &Setting<'a, S>, scratch: &mut Scratch) {
        let (transaction, job) = (&self.offer[index], &mut *self.jobs[index].lock());
        let first = if let Guess::Plain(first, _) = take(&mut job.guess) { Some(first) } else { None };
        if first.as_ref().is_some_and(|first| first.gas_spent >= COSTLY_GAS) && is_short_of_time(setting) {
            self.throttled.lock().insert(target(transaction));
            job.guess = Guess::Excess;
            return;
        } else if setting.deadlines.stops_all_work() {
            job.guess = Guess::Unguessed;
            return;
        }
        let state = self.versions.before(index, setting.state);
        job.guess = setting.in_full(&state, transaction, None, scratch);
        job.supplied = state.supplied.into_inner();
        if let Guess::Plain(second, _) = &job.guess {
            self.versions.publish(index, Version::all_of(&second.access));
            job.is_serial = stores(second).next().is_some();
            job.has_surprised = first.is_some_and(|first| surprises(&first, second));
        }
    }
}

fn is_short_of_time<S>(setting: &Setting<S>) -> bool {
    setting.isolate && setting.deadlines.time_left() <= setting.time / SPARE_TIME
}

fn is_storage(touch: &Touch) -> bool {
    matches!(touch.key, Key::Storage(..))
}

fn stores(outcome: &Outcome) -> impl Iterator<Item = &Touch> {
    outcome.access.touches.iter().filter(|touch| touch.after.is_some() && is_storage(touch))
}

/// Whether the second run stored where the first stored nothing, or to a key that the first never read.
fn surprises(first: &Outcome, second: &Outcome) -> bool {
    let has_stored = stores(first).next().is_some();
    let was_read = |touch: &Touch| {
        first.access.touches.iter().any(|earlier| earlier.chain == touch.chain && earlier.key == touch.key)
    };
    stores(second).any(|touch| !has_stored || !was_read(touch))
}
