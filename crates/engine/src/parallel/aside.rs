//! Long transactions run off to the side, on copies of the keys that they need, while calls go on.
//!
//! The result is only a guess, like a worker's. It counts once every value that it read is still current.

use super::crew::Crew;
use crate::{LeftOut, plain};
use alloy_consensus::Transaction as _;
use alloy_primitives::{B256, TxHash};
use flotilla_machine::{Env, Machine, Outcome};
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use foldhash::HashMap;
use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

/// A transaction that no program covers runs aside if it may use more gas than this: a few milliseconds' worth.
pub const LONG_GAS: u64 = 1_000_000;

const THREADS: usize = 2;
const MAX_TRANSACTIONS: usize = 64;
/// After this many finished runs that turned out stale, a transaction takes its turn on the serial path.
const MAX_STALE_RUNS: u8 = 3;
/// A transaction that is not offered for this long is forgotten.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Copies(HashMap<(Chain, Key), Value>);

impl Copies {
    /// Whether the keys that a run read from these still have their values. It wrote any others without reading.
    fn are_current(&self, outcome: &Outcome, state: &impl StateReader) -> bool {
        outcome.access.touches.iter().all(|touch| {
            let copy = self.0.get(&(touch.chain, touch.key));
            copy.is_none() || state.get(touch.chain, &touch.key).as_ref() == copy
        })
    }
}

impl StateReader for Copies {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(&(chain, *key)).cloned()
    }
}

struct Job {
    env: Env,
    transaction: Arc<Transaction>,
    copies: Copies,
}

struct Finished {
    hash: TxHash,
    slot: (B256, u64),
    copies: Copies,
    result: Result<Outcome, LeftOut>,
}

struct Entry {
    offered: Instant,
    stale_runs: u8,
    stage: Stage,
}

enum Stage {
    /// To be run with these keys.
    Ready(Vec<(Chain, Key)>),
    Running,
    Finished(Box<Finished>),
}

pub enum Progress {
    Done(Box<Outcome>),
    /// Running it aside is no use: it is short, invalid or contended.
    Inline,
    Waiting(LeftOut),
}

pub struct Aside {
    crew: Crew<Job, Finished>,
    entries: HashMap<TxHash, Entry>,
}

impl Aside {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            crew: Crew::start("engine-aside", THREADS, MAX_TRANSACTIONS, run)?,
            entries: HashMap::default(),
        })
    }

    /// Takes in the runs that have finished.
    pub fn collect(&mut self, wait: bool) {
        while let Some(finished) = self.crew.collect(wait) {
            if let Some(entry) = self.entries.get_mut(&finished.hash) {
                entry.stage = Stage::Finished(Box::new(finished));
            }
        }
        self.entries.retain(|_, entry| {
            matches!(entry.stage, Stage::Running) || entry.offered.elapsed() < ABANDONED_AFTER
        });
    }

    /// Moves a transaction on at its turn.
    pub fn advance(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Arc<Transaction>,
    ) -> Progress {
        let mut entry = match self.entries.remove(&transaction.hash) {
            Some(entry) => Entry { offered: Instant::now(), ..entry },
            None if self.entries.len() >= MAX_TRANSACTIONS => {
                let contract = transaction.envelope.to().unwrap_or_default();
                return Progress::Waiting(LeftOut::Throttled { chain: transaction.home, contract });
            }
            None => Entry {
                offered: Instant::now(),
                stale_runs: 0,
                stage: Stage::Ready(first_keys(env, state, transaction)),
            },
        };
        if let Stage::Finished(finished) = entry.stage {
            let Finished { slot, copies, result, .. } = *finished;
            let mut keys: Vec<_> = copies.0.keys().copied().collect();
            match result {
                Ok(outcome) if slot == slot_of(env) && copies.are_current(&outcome, state) => {
                    return Progress::Done(Box::new(outcome));
                }
                Ok(outcome) if outcome.gas_spent > LONG_GAS && entry.stale_runs + 1 < MAX_STALE_RUNS => {
                    entry.stale_runs += 1
                }
                Err(LeftOut::Missing(more)) => keys.extend(more),
                Err(LeftOut::Panicked) => return Progress::Waiting(LeftOut::Panicked),
                Ok(_) | Err(_) => return Progress::Inline,
            }
            entry.stage = Stage::Ready(keys);
        }
        let mut why = LeftOut::Running;
        if let Stage::Ready(keys) = &entry.stage {
            match copy(state, keys) {
                Ok(copies) if self.crew.has_room() => {
                    self.crew.give(Job { env: env.clone(), transaction: transaction.clone(), copies });
                    entry.stage = Stage::Running;
                }
                Ok(_) => {}
                Err(missing) => why = LeftOut::Missing(missing),
            }
        }
        self.entries.insert(transaction.hash, entry);
        Progress::Waiting(why)
    }
}

fn run(machine: &mut Machine, Job { env, transaction, copies }: Job) -> Finished {
    let result = plain::execute(machine, &env, &copies, &transaction);
    Finished { hash: transaction.hash, slot: slot_of(&env), copies, result }
}

fn slot_of(env: &Env) -> (B256, u64) {
    (env.prevrandao, env.timestamp)
}

/// The keys that any transaction needs. Its first run finds the others.
fn first_keys(env: &Env, state: &impl StateReader, transaction: &Transaction) -> Vec<(Chain, Key)> {
    let (home, to) = (transaction.home, transaction.envelope.to());
    let code_hash = to.and_then(|to| state.get(home, &Key::Account(to))?.as_account().code_hash);
    let accounts = [transaction.signer, env.coinbase].into_iter().chain(to).map(Key::Account);
    accounts.chain(code_hash.map(Key::Code)).map(|key| (home, key)).collect()
}

fn copy(state: &impl StateReader, keys: &[(Chain, Key)]) -> Result<Copies, Vec<(Chain, Key)>> {
    let (mut copies, mut missing) = (Copies::default(), Vec::new());
    for &(chain, key) in keys {
        match state.get(chain, &key) {
            Some(value) => drop(copies.0.insert((chain, key), value)),
            None => missing.push((chain, key)),
        }
    }
    if missing.is_empty() { Ok(copies) } else { Err(missing) }
}
