//! Takes reruns that nobody depends on off the committer.
//!
//! A run that reverts writes only its sender's account. So when a costly guess of that kind is stale, the committer keeps
//! its place and goes on. At the end, all threads rerun those side by side, each on the state at its own turn. One is
//! included in that place if it again wrote nothing else, and no other transaction of the call has used that account.
//! Otherwise it is left out, and the committer runs it when it is next offered.

use super::{
    guess::{Guess, Scratch, Setting},
    shares::{Contract, Marked, target},
    trailing::Mode,
};
use crate::{
    LeftOut,
    cells::{Cells, Past, Read, Trail},
    roll::Roll,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::TxHash;
use flotilla_machine::Outcome;
use flotilla_protocol::{Executed, Included, StateReader, Transaction};
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A target's transactions are not postponed for a while once a call has left out this many of them, and more than one for
/// each so many that it included.
const FICKLE: (usize, usize) = (4, 4);
const MAX_REMEMBERED: usize = 1 << 14;

type Run = (Box<Outcome>, Trail);

pub struct Job<'a> {
    /// Its place in the offer, and among the cells' changes.
    pub index: usize,
    pub point: usize,
    pub transaction: &'a Arc<Transaction>,
    /// The stale guess, and then the rerun.
    pub run: Mutex<Result<Run, LeftOut>>,
}

/// What is not to be postponed again.
#[derive(Clone, Default)]
pub struct Setbacks {
    transactions: HashSet<TxHash>,
    targets: Marked,
}

impl Setbacks {
    pub fn contains(&self, transaction: &Transaction) -> bool {
        self.transactions.contains(&transaction.hash) || self.targets.contains(&target(transaction))
    }

    pub fn next_call(&mut self, Settled { included, left_out }: &Settled) {
        if self.transactions.len() > MAX_REMEMBERED {
            self.transactions.clear();
        }
        let mut counts = HashMap::<Contract, [usize; 2]>::default();
        for (hash, target) in left_out {
            self.transactions.insert(*hash);
            target.iter().for_each(|target| counts.entry(*target).or_default()[0] += 1);
        }
        for (_, included) in included.iter().take_while(|_| !left_out.is_empty()) {
            counts.entry(target(&included.transaction)).and_modify(|counts| counts[1] += 1);
        }
        counts.retain(|_, [left_out, included]| *left_out >= FICKLE.0 && *left_out * FICKLE.1 > *included);
        self.targets.next_call(counts.into_keys());
    }
}

/// What became of a call's postponed transactions.
#[derive(Default)]
pub struct Settled {
    /// By their places in the offer.
    pub included: Vec<(usize, Included)>,
    /// With their targets, unless they were only late or lacked a program.
    left_out: Vec<(TxHash, Option<Contract>)>,
}

impl Settled {
    /// Puts them in their places among the other transactions of the batch.
    pub fn merge(self, others: Vec<Included>, left_out: &[(usize, LeftOut)]) -> Vec<Included> {
        if self.included.is_empty() {
            return others;
        }
        let (mut all, mut others) =
            (Vec::with_capacity(others.len() + self.included.len()), others.into_iter());
        for (index, included) in self.included {
            let place = index - left_out.partition_point(|(other, _)| *other < index);
            all.extend(others.by_ref().take(place - all.len()));
            all.push(included);
        }
        all.extend(others);
        all
    }
}

/// The default has nothing to do.
#[derive(Default)]
pub struct Postponed<'c, 'a> {
    /// Each thread that is at work holds it.
    past: RwLock<Option<Past<'c>>>,
    jobs: Vec<Job<'a>>,
    next: AtomicUsize,
}

impl<'c, 'a> Postponed<'c, 'a> {
    pub fn new(cells: Cells<'c>, jobs: Vec<Job<'a>>) -> Self {
        Self { past: RwLock::new(Some(Past::of(cells))), jobs, next: AtomicUsize::new(0) }
    }

    /// Returns once no rerun is left to start.
    pub fn help<S: StateReader>(&self, setting: &Setting<S>, scratch: &mut Scratch) {
        let Some(past) = &*self.past.read() else { return };
        while let Some(Job { point, transaction, run, .. }) = self.jobs.get(self.next.fetch_add(1, Relaxed)) {
            let run = &mut *run.lock();
            let (_, stale) = std::mem::replace(run, Err(LeftOut::NoRoom)).expect("it has not been rerun");
            if setting.deadlines.is_overrun() {
                continue;
            }
            *run = match setting.along_trail(
                (transaction, None),
                Mode::Past(past, *point, stale.hints()),
                scratch,
            ) {
                Ok(mut outcome) => {
                    let Scratch { calls, trail, .. } = scratch;
                    calls.receipts.complete(
                        &mut trail.record.runs(),
                        setting.plain.env.rules,
                        &mut outcome.executed,
                    );
                    trail.record.clear();
                    Ok((Box::new(outcome), trail.clone()))
                }
                Err(Guess::Missing(keys)) => Err(LeftOut::Missing(keys)),
                Err(_) => Err(LeftOut::NoRoom),
            };
        }
    }

    /// Waits for the reruns, which must all have started, and includes or leaves out each.
    pub fn settle(&self, state: &impl StateReader, roll: &mut Roll) -> (Cells<'c>, Settled) {
        let (mut cells, mut settled) =
            (self.past.write().take().expect("it is settled once").cells, Settled::default());
        let (known, mut reads) = (cells.table.len(), Vec::new());
        let mut include = |(outcome, trail): Run, roll: &mut Roll| -> Option<Executed> {
            reads.clear();
            reads.extend(trail.marks.iter().zip(&trail.found).map(|(mark, found)| cells.read(*mark, found)));
            // The only newer cells that are written are the accounts of earlier postponed senders.
            let is_stale = |read: &Read| matches!(read, Read::Cell(cell) if *cell >= known && cells.table.is_written(*cell));
            let is_alone = matches!(reads[0], Read::State(..)) && !reads.iter().any(is_stale);
            (is_alone && writes_only_its_sender(&outcome, &trail) && !roll.is_full()).then_some(())?;
            cells.commit_trail(&mut reads, &trail, state);
            roll.include(outcome.executed.gas_used, trail.weight, cells.load());
            Some(outcome.executed)
        };
        for &Job { index, transaction, ref run, .. } in &self.jobs {
            roll.release(transaction.envelope.gas_limit());
            let run = std::mem::replace(&mut *run.lock(), Err(LeftOut::NoRoom));
            let culprit = run.is_ok().then(|| target(transaction));
            match run.and_then(|run| include(run, roll).ok_or(LeftOut::NoRoom)) {
                Ok(executed) => settled.included.push((
                    index,
                    Included { transaction: transaction.clone(), executed: executed.into(), revisions: 0 },
                )),
                Err(why) => {
                    settled.left_out.extend((why == LeftOut::NoRoom).then_some((transaction.hash, culprit)));
                    roll.leave_out(index, transaction, why);
                }
            }
        }
        roll.left_out.sort_by_key(|(index, _)| *index);
        (cells, settled)
    }
}

pub fn writes_only_its_sender(outcome: &Outcome, trail: &Trail) -> bool {
    matches!(trail.writes[..], [(0, _)]) && outcome.access.tip.is_none()
}
