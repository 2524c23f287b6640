//! A worker's part: running a transaction on the state from before the call.

use super::{
    commit::Verdicts,
    drafting::{Findings, NoStart, Start},
    forecast::{Foretold, Sums},
    postponed::Setbacks,
    shares::{Marked, target},
    trailing::Mode,
};
use crate::{
    Forecasts, LeftOut, LongRuns, Options,
    calls::{self, Calls, Route},
    cells::Trail,
    facts::Facts,
    found::Found,
    library::{Fork, Library},
    mark::Mark,
    plain::{Plain, Stopped},
    prefetch::prefetch,
    program::{Openings, Registers},
    read_ahead::{Entries, FEW_KEYS},
    roll::Deadlines,
    walk::Shortcuts,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{TxHash, U256};
use flotilla_machine::{Machine, Outcome, Touch};
use flotilla_protocol::{Chain, Executed, Key, StateReader, Transaction};
use foldhash::HashSet;
use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

/// A run in the machine is long once it has taken one part in this many of a call's time limit.
pub const RUN_SHARE: u32 = 4;
/// The same where the target has lately had long ones, so that little time goes on finding that out again.
const SUSPECT_RUN_SHARE: u32 = 40;
/// A call with hardly any time does not make every transaction long.
const LEAST_RUN_TIME: Duration = Duration::from_micros(250);
const MAX_SPARES: usize = 256;

/// One thread's tools.
#[derive(Default)]
pub struct Scratch {
    pub machine: Machine,
    pub regs: Registers,
    pub openings: Openings,
    pub shortcuts: Shortcuts,
    pub calls: calls::Buffers,
    pub trail: Trail,
    pub sums: Sums,
    pub entries: Entries,
    /// Used buffers. Freeing them on one thread and allocating on another costs far more.
    spares: Vec<(Findings, Verdicts)>,
    spare_trails: Vec<Trail>,
}

impl Scratch {
    pub fn new(calls: &Calls) -> Self {
        Self { machine: calls.machine(), ..Self::default() }
    }

    pub fn take_buffers(&mut self) -> (Findings, Verdicts) {
        let (mut findings, mut verdicts) = self.spares.pop().unwrap_or_default();
        findings.clear();
        verdicts.taken.clear();
        verdicts.redone.clear();
        verdicts.reruns.clear();
        (findings, verdicts)
    }

    /// Notes what the keys stand for that the last run has missed, and what their mappings do if those are nested.
    pub fn explain(&mut self, missing: &[(Chain, Key)]) {
        let hashes = [&self.regs.hashes, self.machine.hashes()];
        for key in missing.iter().take_while(|_| missing.len() <= FEW_KEYS) {
            let (chain, Key::Storage(contract, slot)) = *key else { continue };
            let mut note = |slot: U256| {
                let entry = hashes.iter().filter(|_| slot.bit_len() > 64).find_map(|it| it.entry_of(slot))?;
                self.entries.insert((chain, Key::Storage(contract, slot)), entry);
                Some(entry.mapping)
            };
            note(slot).and_then(note);
        }
    }

    /// That of the last run.
    pub fn take_trail(&mut self) -> Trail {
        std::mem::replace(&mut self.trail, self.spare_trails.pop().unwrap_or_default())
    }

    pub fn give_back_trail(&mut self, trail: Trail) {
        if self.spare_trails.len() < MAX_SPARES && trail.is_small() {
            self.spare_trails.push(trail);
        }
    }

    pub fn give_back(&mut self, buffers: (Findings, Verdicts)) {
        if self.spares.len() < MAX_SPARES {
            self.spares.push(buffers);
        }
    }
}

/// What a transaction would do if nothing before it in the call mattered. The committer puts it right.
#[derive(Default)]
pub enum Guess<'a> {
    #[default]
    None,
    Missing(Vec<(Chain, Key)>),
    /// It ran out of time in the machine, having read these keys.
    Long(Vec<(Chain, Key)>),
    /// It did so in an earlier call.
    Aside,
    /// A whole program ran it, and its drafts are among the chunk's findings.
    Drafted(Facts<'a>),
    /// No whole program covers it, and the worker did not try anything else.
    Skipped(Option<Fork>),
    /// The worker did not try at all.
    Unguessed,
    /// The result of programs for single calls, or of the machine.
    Plain(Box<Outcome>, Lacking),
    /// The former, with a trail in place of its touches and its receipt, and where a whole program is lacking.
    Trailed(Box<Outcome>, Trail, Option<Fork>),
    /// The committer's own run of those programs. Its record is among the chunk's verdicts.
    Rerun(Executed),
    /// A plain one from a forecast, which the committer has yet to adopt.
    Supplied(Box<Foretold<'a>>),
}

/// Where a program for a single call was lacking, and where a whole one was.
pub type Lacking = [Option<Fork>; 2];

impl<'a> Guess<'a> {
    /// Of one that was drafted.
    pub fn facts(&self) -> &Facts<'a> {
        let Self::Drafted(facts) = self else { unreachable!("it has drafts") };
        facts
    }

    /// Gives `visit` each value that it relies on and whose mark is chosen, apart from those of drafts.
    pub fn visit_reads(&self, is_chosen: &impl Fn(Mark) -> bool, visit: &mut impl FnMut(Mark, &Found)) {
        match self {
            Self::Trailed(_, trail, _) => {
                let reads = trail.marks.iter().zip(&trail.found).filter(|(mark, _)| is_chosen(**mark));
                reads.for_each(|(mark, found)| visit(*mark, found));
            }
            Self::Plain(outcome, _) => {
                for Touch { chain, key, before, .. } in &outcome.access.touches {
                    let mark = Mark::new(*chain, key);
                    if is_chosen(mark) {
                        visit(mark, &Found::new(*chain, key, before));
                    }
                }
            }
            Self::Supplied(foretold) => foretold.0.visit_reads(is_chosen, visit),
            Self::Rerun(_) => unreachable!("it has not been committed"),
            Self::None
            | Self::Missing(_)
            | Self::Long(_)
            | Self::Aside
            | Self::Drafted(_)
            | Self::Skipped(_)
            | Self::Unguessed => {}
        }
    }
}

/// All that is fixed during a call.
pub struct Setting<'a, S> {
    pub plain: Plain<'a>,
    pub state: &'a S,
    pub library: &'a Library,
    /// Targets that are being throttled because the machine's results for them go stale.
    pub futile: &'a Marked,
    /// Targets whose missing keys only a run on the true state may report.
    pub steered: &'a Marked,
    /// Targets that workers guess by a forecast.
    pub forecast: &'a Marked,
    /// Targets that the committer runs in the machine at once.
    pub uncovered: &'a Marked,
    /// Targets that have had long transactions.
    pub long: &'a Marked,
    /// See [`crate::Engine::allow`].
    pub allowed: &'a LongRuns,
    pub setbacks: &'a Setbacks,
    /// Transactions that have gone aside.
    pub aside: HashSet<TxHash>,
    /// The call's limit.
    pub time: Duration,
    pub deadlines: Deadlines,
    pub options: Options,
    /// Whether others may pass a transaction that is throttled.
    pub isolate: bool,
}

impl<'a, S: StateReader> Setting<'a, S> {
    /// Asks for what each transaction will need first. None of it is in this core's cache.
    pub fn prefetch(&self, transactions: &[Arc<Transaction>]) {
        transactions.iter().for_each(|transaction| prefetch(&**transaction));
        transactions.iter().for_each(|transaction| prefetch(&transaction.envelope.input()[..]));
        let accounts = transactions.iter().flat_map(|transaction| {
            let (home, to) = target(transaction);
            [transaction.signer, to].map(|address| (home, Key::Account(address)))
        });
        self.state.prefetch(&Vec::from_iter(accounts));
    }

    /// Says why a worker is not to try the transaction, if it is not.
    pub fn exempt(&self, transaction: &Transaction) -> Option<NoStart> {
        if !self.aside.is_empty() && self.aside.contains(&transaction.hash) {
            return Some(NoStart::Aside);
        }
        if self.options.forecasts == Forecasts::Always {
            return Some(NoStart::Forecast);
        }
        (!self.forecast.is_empty() && self.forecast.contains(&target(transaction)))
            .then_some(NoStart::Forecast)
    }

    pub fn has_forecasts(&self) -> bool {
        !self.forecast.is_empty() || self.options.forecasts == Forecasts::Always
    }

    /// Whether a worker is to leave it to the committer if it needs the machine.
    pub fn is_futile(&self, transaction: &Transaction) -> bool {
        self.isolate && self.futile.contains(&target(transaction))
    }

    /// `start` is from [`Self::open`]. A worker that is `hurried` leaves to the committer whatever no whole program covers.
    pub fn guess(
        &self,
        (transaction, start): (&'a Transaction, &Result<Start<'a>, NoStart>),
        hurried: impl Fn() -> bool,
        findings: &mut Findings,
        scratch: &mut Scratch,
    ) -> Guess<'a> {
        let fork = match start {
            Ok(start) => match self.by_program((transaction, start), findings, scratch) {
                Ok(guess) => return guess,
                Err(fork) => fork,
            },
            Err(NoStart::Lacking(fork)) => *fork,
            Err(NoStart::Aside) => return Guess::Aside,
            Err(NoStart::Forecast) => return Guess::Unguessed,
        };
        if hurried() {
            return Guess::Skipped(fork);
        }
        match self.along_trail((transaction, fork), Mode::First, scratch) {
            Ok(outcome) => Guess::Trailed(Box::new(outcome), scratch.take_trail(), fork),
            Err(guess) => guess,
        }
    }

    /// Finds what it reads and writes, with programs for single calls or else with the machine.
    pub fn rehearse(
        &self,
        state: &impl StateReader,
        transaction: &Transaction,
        scratch: &mut Scratch,
    ) -> Guess<'a> {
        match self.with_calls(transaction, scratch, |calls, facts, regs, buffers| {
            let mut outcome = calls.run_in_place(facts, state, regs, buffers, calls::Purpose::Rehearsal)?;
            buffers.complete(facts, state, &mut outcome).ok_or(None).map(|()| outcome)
        }) {
            Ok(outcome) => Guess::Plain(Box::new(outcome), [None; 2]),
            Err(route) => self.by_machine(state, transaction, [route, None], scratch),
        }
    }

    pub fn by_machine(
        &self,
        state: &impl StateReader,
        transaction: &Transaction,
        lacking: Lacking,
        scratch: &mut Scratch,
    ) -> Guess<'a> {
        match self.plain.execute_within(&mut scratch.machine, state, transaction, self.run_time(transaction))
        {
            Ok(outcome) => Guess::Plain(Box::new(outcome), lacking),
            Err(Stopped::Long(keys)) => Guess::Long(keys),
            Err(Stopped::LeftOut(LeftOut::Missing(keys))) => Guess::Missing(keys),
            Err(Stopped::LeftOut(_)) => Guess::None,
        }
    }

    pub fn with_calls<'t, T>(
        &self,
        transaction: &'t Transaction,
        scratch: &mut Scratch,
        run: impl FnOnce(&Calls, &Facts<'t>, &mut Registers, &mut calls::Buffers) -> Result<T, Option<Route>>,
    ) -> Result<T, Option<Fork>>
    where
        'a: 't,
    {
        let Scratch { machine, regs, calls, .. } = scratch;
        let facts = self
            .options
            .use_programs
            .then(|| Facts::new(machine, self.plain.env, transaction))
            .flatten()
            .ok_or(None)?;
        let run = AssertUnwindSafe(|| run(&self.library.calls, &facts, regs, calls));
        catch_unwind(run).or(Err(None))?.map_err(|route| route.map(Fork::Call))
    }

    /// How long a transaction may run in the machine before it goes aside.
    pub fn run_time(&self, transaction: &Transaction) -> Duration {
        let share = if self.long.contains(&target(transaction)) { SUSPECT_RUN_SHARE } else { RUN_SHARE };
        let least = self.allowed.get(&transaction.hash).copied().unwrap_or(LEAST_RUN_TIME);
        if self.time == Duration::MAX { self.time } else { (self.time / share).max(least) }
    }
}
