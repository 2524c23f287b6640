//! Transactions that have proved long run off to the side, while calls go on.
//!
//! Such a run is only a guess, like a worker's. It counts once every value that it read is still current. If one is
//! not, a transaction that fits in a call takes its turn on the committer, and a longer one reserves its keys.

mod reservation;
mod threads;

use super::{
    guess::RUN_SHARE,
    shares::{Marked, target},
};
use crate::{LeftOut, Limits, Order, plain::Plain};
use alloy_primitives::{B256, TxHash};
use flotilla_machine::{Env, Outcome};
use flotilla_protocol::{Chain, Key, Overload, StateReader, Transaction};
use foldhash::{HashMap, HashSet};
use reservation::Reservation;
use std::{io, sync::Arc, time::Duration};
use threads::{Copies, Finished, Job, Threads};

const MAX_TRANSACTIONS: usize = 4096;
/// A call spends one part in this many of its time limit on answering runs' questions.
const ANSWERING_SHARE: u32 = 10;
/// After this many runs, and this much time in runs that came to nothing, a transaction is refused. In strict order it
/// takes the committer instead.
const MAX_RUNS: u32 = 4;
const MAX_WASTED: Duration = Duration::from_secs(3);
/// In order by signer, one is also refused once it has waited this long for a thread, or has been aside for this long
/// and needs another run. In free order the caller has a deadline of its own.
const MAX_WAIT_FOR_THREAD: Duration = Duration::from_millis(600);
const MAX_STAY: Duration = Duration::from_secs(5);
const OVERLOADED: LeftOut = LeftOut::Refused(Overload::Execution.retry_in(Duration::from_secs(1)));
/// A transaction that is not offered for this long is forgotten. That outlasts a wait for its keys.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
/// It loses its reservation, and its place in the threads' queue, much sooner. A run that has begun goes on, so that a
/// resend finds its result.
const LAPSES_AFTER: Duration = Duration::from_millis(200);

struct Entry {
    /// Its place in order of admission.
    number: u64,
    admitted: Duration,
    /// When its last run was given to the threads.
    given: Duration,
    offered: Duration,
    runs: u32,
    /// The CPU time of those that have finished.
    took: Duration,
    /// Whether it runs only with its keys reserved.
    is_contended: bool,
    /// The fee recipient's account is among its keys only in case a run needs it, so that is not reserved.
    spares_coinbase: bool,
    /// A seal has cost it a result.
    needs_slot: bool,
    stage: Stage,
}

enum Stage {
    /// To be run with these keys.
    Ready(Vec<(Chain, Key)>),
    Running,
    Finished(Box<Finished>),
    /// To be run by the committer, for at most this long.
    Inline(Duration),
}

pub enum Progress {
    Done(Box<Outcome>),
    /// The committer is to run it, for at most this long.
    Inline(Duration),
    Waiting(LeftOut),
}

pub struct Aside {
    threads: Threads,
    entries: HashMap<TxHash, Entry>,
    /// Those that the last call let go of, with their CPU time.
    released: Vec<(TxHash, Duration)>,
    admissions: u64,
    pub reservation: Reservation,
    /// Those of the current call.
    limits: Limits,
    now: Duration,
}

impl Aside {
    pub fn start(threads: usize) -> io::Result<Self> {
        Ok(Self {
            threads: Threads::start(threads.max(2))?,
            entries: HashMap::default(),
            released: Vec::new(),
            admissions: 0,
            reservation: Reservation::default(),
            limits: Limits::NONE,
            now: Duration::ZERO,
        })
    }

    pub fn needs_slot(&self) -> bool {
        self.entries.values().any(|entry| entry.needs_slot && self.now < entry.offered + LAPSES_AFTER)
    }

    /// Whether it holds a transaction that is still being offered.
    pub fn is_busy(&self) -> bool {
        self.entries.values().any(|entry| self.now < entry.offered + LAPSES_AFTER)
    }

    pub fn wait(&mut self) {
        self.threads.wait();
    }

    /// Takes in the runs that have finished. Gives the transactions that it holds, which workers need not try.
    /// A target is no longer taken to be `long` once one of its runs has turned out short.
    pub fn start_call(
        &mut self,
        plain: Plain,
        state: &impl StateReader,
        limits: Limits,
        long: &mut Marked,
    ) -> HashSet<TxHash> {
        self.released.clear();
        self.threads.serve(plain, state, limits.time / ANSWERING_SHARE);
        (self.limits, self.now) = (limits, plain.clock.now());
        for finished in self.threads.finished.drain(..) {
            if finished.took < limits.time / RUN_SHARE {
                long.remove(&finished.contract);
            }
            if let Some(entry) = self.entries.get_mut(&finished.hash) {
                entry.took += finished.took;
                entry.stage = Stage::Finished(finished.into());
            }
        }
        let is_offered = |entry: &Entry, within| self.now < entry.offered + within;
        for (hash, entry) in &mut self.entries {
            if matches!(entry.stage, Stage::Running)
                && !is_offered(entry, LAPSES_AFTER)
                && let Some(copies) = self.threads.withdraw(*hash)
            {
                (entry.stage, entry.runs) = (Stage::Ready(copies.into_keys().collect()), entry.runs - 1);
            }
        }
        if let Some(holder) = self.reservation.holder() {
            // It ended then, however long it has been since the last call.
            let lapses_at = self.entries.get(&holder).map_or(self.now, |entry| entry.offered + LAPSES_AFTER);
            if lapses_at <= self.now {
                self.reservation.release(holder, lapses_at);
            }
        }
        self.entries.retain(|_, entry| is_offered(entry, ABANDONED_AFTER));
        if limits.time == Duration::MAX { HashSet::default() } else { self.entries.keys().copied().collect() }
    }

    /// Takes on a transaction that ran out of time having read `keys`.
    pub fn admit(&mut self, plain: Plain, transaction: &Transaction, mut keys: Vec<(Chain, Key)>) {
        if self.entries.len() >= MAX_TRANSACTIONS && !self.entries.contains_key(&transaction.hash) {
            return;
        }
        let spares_coinbase = !keys.contains(&coinbase(plain, transaction));
        keys.push(coinbase(plain, transaction));
        let stage = Stage::Ready(keys);
        match self.entries.get_mut(&transaction.hash) {
            Some(entry) => {
                // The committer has tried it in vain.
                entry.is_contended |= matches!(entry.stage, Stage::Inline(_));
                (entry.stage, entry.spares_coinbase) = (stage, spares_coinbase);
            }
            None => {
                self.admissions += 1;
                let entry = Entry {
                    number: self.admissions,
                    admitted: self.now,
                    given: self.now,
                    offered: self.now,
                    runs: 0,
                    took: Duration::ZERO,
                    is_contended: false,
                    spares_coinbase,
                    needs_slot: false,
                    stage,
                };
                self.entries.insert(transaction.hash, entry);
            }
        }
    }

    /// Lets go of a transaction that is included or refused.
    pub fn forget(&mut self, hash: TxHash) {
        self.released.extend(self.entries.remove(&hash).map(|entry| (hash, entry.took)));
        self.reservation.release(hash, self.now);
    }

    pub fn long_runs(&self) -> impl Iterator<Item = (TxHash, Duration)> {
        self.entries.iter().map(|(hash, entry)| (*hash, entry.took)).chain(self.released.iter().copied())
    }

    /// Moves a transaction on at its turn.
    pub fn advance(
        &mut self,
        plain: Plain,
        state: &impl StateReader,
        transaction: &Arc<Transaction>,
    ) -> Progress {
        if let Some(entry) = self.entries.get_mut(&transaction.hash)
            && matches!(entry.stage, Stage::Finished(_))
            && let Stage::Finished(finished) = std::mem::replace(&mut entry.stage, Stage::Running)
        {
            let Finished { env, has_read_slot, copies, result, took, .. } = *finished;
            let suits_slot = env.has_constants_of(plain.env)
                && (!has_read_slot || slot_of(&env) == slot_of(plain.env))
                && !plain.env.is_past(transaction.expires_at_ms());
            let mut keys = Vec::from_iter(copies.keys().copied());
            if let Ok(outcome) = &result {
                let mut touched = outcome.access.touches.iter().map(|touch| (touch.chain, touch.key));
                entry.spares_coinbase = !touched.any(|key| key == coinbase(plain, transaction));
            }
            let result = match result {
                Ok(outcome) => match changed(&copies, &outcome, state) {
                    None if suits_slot => return Progress::Done(Box::new(outcome)),
                    changed => Ok(changed),
                },
                Err(why) => Err(why),
            };
            entry.needs_slot |= !suits_slot;
            let fits = took <= self.limits.time && !entry.is_contended;
            let mut inline = None;
            match result {
                Ok(Some(Key::Storage(..))) if fits => inline = Some(self.limits.time.saturating_mul(2)),
                Ok(_) if fits && entry.runs >= MAX_RUNS => inline = Some(self.limits.time.saturating_mul(2)),
                Ok(changed) => entry.is_contended |= changed.is_some() && !fits,
                Err(LeftOut::Missing(more)) => keys.extend(more),
                Err(LeftOut::Panicked) => return Progress::Waiting(LeftOut::Panicked),
                // Only the true state can say that it is invalid, which takes no time.
                Err(_) => inline = Some(self.limits.time),
            }
            if entry.runs >= MAX_RUNS && entry.took >= MAX_WASTED {
                if self.limits.order != Order::Strict {
                    return Progress::Waiting(OVERLOADED);
                }
                inline = Some(Duration::MAX);
            }
            entry.stage = inline.map_or(Stage::Ready(keys), Stage::Inline);
        }
        match self.entries.get(&transaction.hash) {
            Some(Entry { stage: Stage::Inline(time), .. }) => Progress::Inline(*time),
            _ => Progress::Waiting(self.run(plain, state, transaction)),
        }
    }

    /// Starts a transaction's run if it is ready for one, and says what it waits for.
    pub fn run(&mut self, plain: Plain, state: &impl StateReader, transaction: &Arc<Transaction>) -> LeftOut {
        let (hash, (chain, contract)) = (transaction.hash, target(transaction));
        let throttled = LeftOut::Throttled { chain, contract };
        let Some(entry) = self.entries.get_mut(&hash) else { return throttled };
        entry.offered = self.now;
        let is_overdue =
            |since: Duration, most| self.limits.order == Order::BySigner && self.now > since + most;
        let Stage::Ready(keys) = &entry.stage else {
            let gives_up =
                is_overdue(entry.given, MAX_WAIT_FOR_THREAD) && self.threads.withdraw(hash).is_some();
            return if gives_up { OVERLOADED } else { LeftOut::Running };
        };
        if is_overdue(entry.admitted, MAX_STAY) {
            return OVERLOADED;
        }
        // In strict order nothing yields to a reservation, and its holder could be behind the one that waits for it.
        let reserves = entry.is_contended && self.limits.order != Order::Strict;
        let spared = entry.spares_coinbase.then(|| coinbase(plain, transaction));
        let needed = keys.iter().copied().filter(|key| Some(*key) != spared);
        if !self.threads.has_room(&(chain, contract), entry.runs > 0)
            || (reserves && !self.reservation.take(hash, needed, self.now))
        {
            return throttled;
        }
        match copy(state, keys) {
            Ok(copies) => {
                self.threads
                    .give(plain, Job { number: entry.number, transaction: transaction.clone(), copies });
                (entry.stage, entry.runs, entry.given) = (Stage::Running, entry.runs + 1, self.now);
                LeftOut::Running
            }
            Err(missing) => {
                self.reservation.release(hash, self.now);
                LeftOut::Missing(missing)
            }
        }
    }
}

fn coinbase(plain: Plain, transaction: &Transaction) -> (Chain, Key) {
    (transaction.home, Key::Account(plain.env.coinbase))
}

fn slot_of(env: &Env) -> (B256, u64) {
    (env.prevrandao, env.timestamp)
}

/// A key that a run read and that now has another value: one in storage, if there is one. The run wrote any key of
/// which it had no copy without reading it.
fn changed(copies: &Copies, outcome: &Outcome, state: &impl StateReader) -> Option<Key> {
    let touches = outcome.access.touches.iter();
    let changed = touches.filter(|touch| {
        let copy = copies.get(&(touch.chain, touch.key));
        copy.is_some() && state.get(touch.chain, &touch.key).as_ref() != copy
    });
    changed.map(|touch| touch.key).max_by_key(|key| matches!(key, Key::Storage(..)))
}

fn copy(state: &impl StateReader, keys: &[(Chain, Key)]) -> Result<Copies, Vec<(Chain, Key)>> {
    let (mut copies, mut missing) = (Copies::default(), Vec::new());
    for &(chain, key) in keys {
        match state.get(chain, &key) {
            Some(value) => drop(copies.insert((chain, key), value)),
            None => missing.push((chain, key)),
        }
    }
    if missing.is_empty() { Ok(copies) } else { Err(missing) }
}
