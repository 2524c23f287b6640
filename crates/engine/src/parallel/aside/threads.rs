//! The threads that run long transactions between and during calls.
//!
//! They never see the state, which is lent only for a call. A run starts with copies of the keys that it is known to
//! need, and asks for any other. Each call answers what has been asked.

use crate::{
    Clock, LeftOut, Pulse,
    parallel::shares::{Contract, target},
    plain::Plain,
};
use alloy_primitives::TxHash;
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use flotilla_machine::{Env, Machine, Outcome};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use std::{
    cell::{Cell, RefCell},
    io,
    sync::Arc,
    thread,
    time::Duration,
};

/// How long a call waits for a run's next question. That covers waking its thread.
const NEXT_QUESTION: Duration = Duration::from_micros(200);
/// How many jobs one contract may have for each thread, and all together. It may have twice as many once transactions
/// come back for another run, so that newer ones do not shut those out.
const JOBS_PER_CONTRACT: usize = 4;
const JOBS_IN_ALL: usize = 32;

pub type Copies = HashMap<(Chain, Key), Value>;

pub struct Job {
    /// Lower numbers go first. If transactions that need several runs took turns, all would miss their deadlines together.
    pub number: u64,
    pub transaction: Arc<Transaction>,
    pub copies: Copies,
}

pub struct Finished {
    pub hash: TxHash,
    pub contract: Contract,
    pub env: Env,
    /// Whether its result holds only in that slot.
    pub has_read_slot: bool,
    /// Every value that the run read, and perhaps more.
    pub copies: Copies,
    pub result: Result<Outcome, LeftOut>,
    /// In CPU time.
    pub took: Duration,
}

struct Question {
    key: (Chain, Key),
    answer: Sender<Option<Value>>,
}

enum Report {
    Question(Question),
    Finished(Box<Finished>),
}

#[derive(Default)]
struct Queue {
    /// Those of the latest call, so that a job which has waited does not start in a past slot.
    setting: Option<(Env, Clock)>,
    jobs: Vec<Job>,
    running: HashMap<Contract, usize>,
    is_closed: bool,
}

impl Queue {
    /// The oldest job of a contract with the fewest running. No contract gets more than `most` threads.
    fn next(&self, most: usize) -> Option<usize> {
        let running =
            |at: &usize| self.running.get(&target(&self.jobs[*at].transaction)).copied().unwrap_or(0);
        (0..self.jobs.len())
            .filter(|at| running(at) < most)
            .min_by_key(|at| (running(at), self.jobs[*at].number))
    }
}

/// They end when it is dropped, once they finish the jobs in hand.
pub struct Threads {
    count: usize,
    queue: Arc<(Mutex<Queue>, Condvar)>,
    reports: Receiver<Report>,
    questions: Vec<Question>,
    /// Jobs that are waiting, running or uncollected.
    outstanding: HashMap<Contract, usize>,
    pub finished: Vec<Finished>,
}

impl Threads {
    pub fn start(count: usize) -> io::Result<Self> {
        let (queue, (reporter, reports)) = (Arc::<(Mutex<Queue>, Condvar)>::default(), unbounded());
        for _ in 0..count {
            let (queue, reporter) = (queue.clone(), reporter.clone());
            thread::Builder::new()
                .name("engine-aside".into())
                .spawn(move || work(&queue, &reporter, most_for_one(count)))?;
        }
        let outstanding = HashMap::default();
        Ok(Self { count, queue, reports, questions: Vec::new(), outstanding, finished: Vec::new() })
    }

    pub fn has_room(&self, contract: &Contract, has_run: bool) -> bool {
        let most = JOBS_PER_CONTRACT * self.count * if has_run { 2 } else { 1 };
        self.outstanding.get(contract).is_none_or(|jobs| *jobs < most)
            && self.outstanding.values().sum::<usize>() < JOBS_IN_ALL * self.count
    }

    pub fn give(&mut self, plain: Plain, job: Job) {
        *self.outstanding.entry(target(&job.transaction)).or_default() += 1;
        let mut queue = self.queue.0.lock();
        queue.setting = Some((plain.env.clone(), plain.clock.clone()));
        queue.jobs.push(job);
        self.queue.1.notify_one();
    }

    /// Takes a job back unless it has started.
    pub fn withdraw(&mut self, hash: TxHash) -> Option<Copies> {
        let jobs = &mut self.queue.0.lock().jobs;
        let job = jobs.remove(jobs.iter().position(|job| job.transaction.hash == hash)?);
        count_down(&mut self.outstanding, &target(&job.transaction));
        Some(job.copies)
    }

    /// Takes in finished runs, and answers questions until they stop coming or `time` has passed.
    pub fn serve(&mut self, plain: Plain, state: &impl StateReader, time: Duration) {
        if self.outstanding.is_empty() {
            return;
        }
        self.queue.0.lock().setting = Some((plain.env.clone(), plain.clock.clone()));
        let deadline = plain.clock.now().saturating_add(time);
        loop {
            while let Ok(report) = self.reports.try_recv() {
                self.note(report);
            }
            if self.questions.is_empty() {
                return;
            }
            for Question { key: (chain, key), answer } in self.questions.drain(..) {
                _ = answer.send(state.get(chain, &key));
            }
            if plain.clock.has_reached(deadline) {
                return;
            }
            self.reports.recv_timeout(NEXT_QUESTION).into_iter().for_each(|report| self.note(report));
        }
    }

    /// Returns once no run can go on without an answer.
    pub fn wait(&mut self) {
        let most = most_for_one(self.count);
        while self.questions.len()
            < self.outstanding.values().map(|jobs| most.min(*jobs)).sum::<usize>().min(self.count)
            && let Ok(report) = self.reports.recv()
        {
            self.note(report);
        }
    }

    fn note(&mut self, report: Report) {
        match report {
            Report::Question(question) => self.questions.push(question),
            Report::Finished(finished) => {
                count_down(&mut self.outstanding, &finished.contract);
                self.finished.push(*finished);
            }
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.queue.0.lock().is_closed = true;
        self.queue.1.notify_all();
    }
}

/// One contract leaves a quarter of the threads to the others.
fn most_for_one(threads: usize) -> usize {
    threads - threads.div_ceil(4)
}

fn count_down(counts: &mut HashMap<Contract, usize>, contract: &Contract) {
    match counts.get_mut(contract) {
        Some(count) if *count > 1 => *count -= 1,
        _ => drop(counts.remove(contract)),
    }
}

fn work((queue, wake): &(Mutex<Queue>, Condvar), reporter: &Sender<Report>, most: usize) {
    let (mut machine, pulse) = (Machine::new(), Pulse::default());
    let mut held = queue.lock();
    while !held.is_closed {
        let (Some(at), Some((env, clock))) = (held.next(most), held.setting.clone()) else {
            wake.wait(&mut held);
            continue;
        };
        let Job { transaction, copies, .. } = held.jobs.remove(at);
        let (hash, contract) = (transaction.hash, target(&transaction));
        *held.running.entry(contract).or_default() += 1;
        if !held.jobs.is_empty() {
            wake.notify_one();
        }
        drop(held);

        let clock = clock.beside();
        let (started, state) =
            (clock.worked(), Asking { copies: copies.into(), reporter, has_missed: false.into() });
        let result =
            Plain { env: &env, clock: &clock, pulse: &pulse }.execute(&mut machine, &state, &transaction);
        let (copies, took) = (state.copies.take(), clock.worked() - started);
        let has_read_slot = machine.has_read_slot();
        let finished = Finished { hash, contract, env, has_read_slot, copies, result, took };
        _ = reporter.send(Report::Finished(Box::new(finished)));

        held = queue.lock();
        count_down(&mut held.running, &contract);
    }
}

struct Asking<'a> {
    copies: RefCell<Copies>,
    reporter: &'a Sender<Report>,
    /// From then on the run only guesses at keys, which is not worth a wait.
    has_missed: Cell<bool>,
}

impl Asking<'_> {
    fn ask(&self, key: (Chain, Key)) -> Option<Value> {
        let (answer, answered) = bounded(1);
        self.reporter.send(Report::Question(Question { key, answer })).ok()?;
        answered.recv().ok()?
    }
}

impl StateReader for Asking<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let copy = self.copies.borrow().get(&(chain, *key)).cloned();
        if copy.is_some() || self.has_missed.get() {
            return copy;
        }
        let value = self.ask((chain, *key));
        self.has_missed.set(value.is_none());
        self.copies.borrow_mut().extend(value.clone().map(|value| ((chain, *key), value)));
        value
    }
}
