//! Guessing in the order of real conflicts, for calls that the committer would mostly have to rerun.
//!
//! Each transaction runs once on the state from before the call, which shows what it reads and writes. If an earlier one
//! writes any of that, it runs again as soon as those are done, on their results. So unrelated contracts go side by side,
//! and a transaction that reverts holds nobody up. All this is still guessing: the committer checks every value read.

mod board;
mod choice;
mod forecast;
mod habits;
mod roster;
mod run;
mod versions;

pub use choice::{Choice, Timing};
pub use forecast::{Steps, Sums};
pub use habits::Habits;
pub use versions::Versions;

use super::{
    guess::{Guess, Scratch, Setting},
    shares::{Contract, target},
    trailing::Mode,
};
use crate::mark::Mark;
use board::{Board, Task};
use flotilla_protocol::{Key, StateReader, Transaction};
use foldhash::{HashMap, HashSet};
use habits::{Conduct, Report};
use parking_lot::{Condvar, Mutex, MutexGuard};
use roster::Roster;
use run::Ran;
use std::{
    mem::take,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

/// Costly second runs leave one part in this many of a call's time limit to everyone else.
const SPARE_TIME: u32 = 4;
const COSTLY_GAS: u64 = 80_000;
/// A target whose second runs have spent less than this in a call is a bystander, and is not throttled for coming late.
const BYSTANDER_GAS: u64 = 2_000_000;
/// A committer that has caught up sleeps until this many more transactions are done.
const STRIDE: usize = 16;

/// A guess, and the keys for which it saw an earlier guess's values.
pub type Scheduled<'a> = (Guess<'a>, Vec<Mark>);

#[derive(Default)]
struct Job<'a> {
    /// Its last run.
    ran: Ran<'a>,
    /// From the first run until it is on the board.
    plan: Option<(Plan, Contract)>,
    conduct: Conduct,
}

/// Whether a transaction is to run again.
#[derive(Clone, Copy, PartialEq)]
enum Plan {
    Always,
    /// If it reads from an earlier one.
    IfStale,
    Never,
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
    habits: Option<&'a Habits>,
    jobs: Vec<Mutex<Job<'a>>>,
    versions: Versions,
    roster: Mutex<Roster>,
    shared: Mutex<Shared>,
    /// A copy of the board's.
    frontier: AtomicUsize,
    has_work: Condvar,
    has_advanced: Condvar,
    /// The gas of each target's costly second runs, by their first.
    spent: Mutex<HashMap<Contract, u64>>,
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
    pub fn new(offer: &'a [Arc<Transaction>], habits: &'a Habits) -> Self {
        Self {
            offer,
            habits: Some(habits),
            jobs: offer.iter().map(|_| Mutex::default()).collect(),
            versions: Versions::new(offer.len()),
            roster: Mutex::new(Roster::with_capacity(offer.len())),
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
        let ran = &mut job.lock().ran;
        Some((take(&mut ran.guess), take(&mut ran.supplied)))
    }

    /// Also gives what another thread is to free.
    pub fn finish(self) -> (Report, Versions) {
        let is_one_chain = self.roster.lock().is_one_chain();
        let Roster { targets, entangled, .. } = self.roster.into_inner();
        let conduct = self.jobs.into_iter().map(|job| job.into_inner().conduct);
        (
            Report { transactions: targets.into_iter().zip(conduct).collect(), entangled, is_one_chain },
            self.versions,
        )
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
            let (ran, plan) = self.first_run(&self.offer[index], setting, scratch);
            let plan = Some((plan, target(&self.offer[index])));
            *self.jobs[index].lock() = Job { ran, plan, conduct: Conduct::default() };
        }

        // Whoever comes last to a stretch of the offer puts it on the board, in order.
        let (mut roster, mut added) = (self.roster.lock(), Vec::new());
        while let index = roster.targets.len()
            && let Some(mut job) = self.jobs.get(index).map(Mutex::lock)
            && let Some((plan, target)) = job.plan.take()
        {
            let is_erratic = self.habits.is_some_and(|habits| habits.erratic.contains(&target));
            let (sources, is_leaf) = roster.add(target, &job.ran.uses, is_erratic);
            job.conduct.has_waited = !sources.is_empty();
            let runs_again = plan == Plan::Always || (plan == Plan::IfStale && job.conduct.has_waited);
            if !runs_again {
                self.versions.publish(index, take(&mut job.ran.versions));
                job.ran.uses = Vec::new();
            }
            added.push((index, runs_again.then_some(sources), is_leaf));
        }
        drop(roster);
        let mut shared = self.shared.lock();
        for (index, sources, is_leaf) in added {
            match sources {
                Some(sources) => shared.board.add(index, &sources, is_leaf),
                None => shared.board.finish(index),
            }
        }
        shared
    }

    fn first_run<S: StateReader>(
        &self,
        transaction: &Transaction,
        setting: &Setting<'a, S>,
        scratch: &mut Scratch,
    ) -> (Ran<'a>, Plan) {
        let skipped = |guess| (Ran::without_result(transaction, guess), Plan::Never);
        if setting.aside.contains(&transaction.hash) {
            return skipped(Guess::Aside);
        } else if is_short_of_time(setting) && self.throttled.lock().contains(&target(transaction)) {
            return skipped(Guess::Excess);
        } else if setting.deadlines.stops_new_work() {
            return skipped(Guess::Unguessed);
        } else if self.habits.is_some_and(|habits| habits.is_apart(&target(transaction))) {
            let unknown = Ran { gas_spent: COSTLY_GAS, ..Ran::without_result(transaction, Guess::None) };
            return (unknown, Plan::Always);
        }
        let sender = || setting.state.get(transaction.home, &Key::Account(transaction.signer));
        // The run will meet any panic again, and report it.
        let sender = || catch_unwind(AssertUnwindSafe(sender)).unwrap_or_default();
        let rehearses = self.habits.is_some_and(|habits| habits.contended.contains(&target(transaction)))
            || sender().is_some_and(|sender| sender.as_account().nonce != transaction.nonce());
        let ran =
            Ran::new(setting, transaction, if rehearses { Mode::Rehearsal } else { Mode::First }, scratch);
        let plan = match ran.guess {
            Guess::Missing(_) | Guess::Long(_) => Plan::Never,
            _ if rehearses => Plan::Always,
            _ => Plan::IfStale,
        };
        (ran, plan)
    }

    fn second_run<S: StateReader>(&self, index: usize, setting: &Setting<'a, S>, scratch: &mut Scratch) {
        let (transaction, job) = (&self.offer[index], &mut *self.jobs[index].lock());
        let is_heavy = job.ran.gas_spent >= COSTLY_GAS && {
            let mut spent = self.spent.lock();
            *spent
                .entry(target(transaction))
                .and_modify(|gas| *gas += job.ran.gas_spent)
                .or_insert(job.ran.gas_spent)
                >= BYSTANDER_GAS
        };
        if is_heavy && is_short_of_time(setting) {
            self.throttled.lock().insert(target(transaction));
            job.ran.guess = Guess::Excess;
        } else if setting.deadlines.stops_all_work() {
            job.ran.guess = Guess::Unguessed;
        } else {
            let first =
                if let Guess::Trailed(_, trail, _) = &job.ran.guess { trail } else { &job.ran.rehearsed };
            let mut ran =
                Ran::new(setting, transaction, Mode::Second(&self.versions, index, first.hints()), scratch);
            self.versions.publish(index, take(&mut ran.versions));
            job.conduct.has_stored = ran.stores().next().is_some();
            job.conduct.has_surprised = ran.surprises(&job.ran);
            job.ran = Ran { uses: Vec::new(), ..ran };
        }
    }
}

fn is_short_of_time<S>(setting: &Setting<S>) -> bool {
    setting.isolate && setting.deadlines.time_left() <= setting.time / SPARE_TIME
}
