//! What all the calls to one engine share, whichever threads make them.
//!
//! A call has the [`Serial`] part to itself while it commits. It has the [`Memory`] only for moments, and takes a copy of
//! the [`Advice`] in that. Whoever needs both locks takes them in this order.

use super::{
    aside::Aside,
    commit::Notes,
    contention::Contention,
    guess::{Scratch, Setting},
    helpers::Helpers,
    lessons::Lessons,
    lookahead::Line,
    postponed::Setbacks,
    recent::Recent,
    roughness::Roughness,
    shares::{Marked, Shares},
};
use crate::{
    Limits, LongRuns, Options, Order, Stats,
    library::{Library, Tally},
    plain::Plain,
    read_ahead::ReadAhead,
    roll::Deadlines,
    scout::Guide,
};
use alloy_primitives::TxHash;
use flotilla_machine::Env;
use flotilla_protocol::{Included, StateReader};
use foldhash::HashSet;
use parking_lot::Mutex;
use std::{
    io,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

/// The library reviews its entries after this many calls.
const REVIEW_CALLS: u64 = 8;

pub struct Shared {
    pub options: Options,
    pub pool: Helpers,
    /// One for each of the pool's threads.
    pub helpers: Vec<Arc<Mutex<Scratch>>>,
    pub serial: Mutex<Serial>,
    pub memory: Mutex<Memory>,
    /// It looks at every write, which no turn must wait for.
    pub read_ahead: Mutex<ReadAhead>,
    /// How many calls that ran ahead have ended their turns.
    pub turns: AtomicU64,
    /// A draft that begins now sees the writes of so many of them.
    pub flushed: AtomicU64,
}

pub struct Serial {
    pub lessons: Lessons,
    /// By root, since the last review. It never shrinks, since an earlier edition may still be in use.
    pub tallies: Vec<Tally>,
    calls: u64,
    pub aside: Aside,
    pub shares: Shares,
    pub recent: Recent,
    pub stats: Stats,
}

/// What earlier calls have taught. Only timing depends on how new it is.
#[derive(Default)]
pub struct Memory {
    library: Arc<Library>,
    /// What the library's programs take to be constant.
    constants: Option<Env>,
    pub setbacks: Arc<Setbacks>,
    futile: Marked,
    /// Never futile, since their guesses at least find missing keys.
    cold: Marked,
    pub steered: Marked,
    long: Marked,
    slow: Marked,
    contention: Contention,
    pub guide: Guide,
    /// Those that the last call had no time for.
    pub lines: Vec<Line>,
    pub roughness: Roughness,
    /// As of the last commit.
    pub stats: Stats,
}

/// As much of that as one call reads. See [`Setting`].
pub struct Advice {
    options: Options,
    pub library: Arc<Library>,
    setbacks: Arc<Setbacks>,
    futile: Marked,
    steered: Marked,
    long: Marked,
    /// Targets that a worker cannot run a whole chunk of in time.
    pub slow: Marked,
    forecast: Marked,
    uncovered: Marked,
    allowed: LongRuns,
}

impl Shared {
    pub fn start(options: Options) -> io::Result<Self> {
        let helpers = options.threads.get() - 1;
        let serial = Serial {
            lessons: Lessons::start()?,
            tallies: Vec::new(),
            calls: 0,
            aside: Aside::start(options.threads.get())?,
            shares: Shares::default(),
            recent: Recent::default(),
            stats: Stats::default(),
        };
        let library = Library::new(options.library_bytes);
        Ok(Self {
            options,
            pool: Helpers::start(helpers)?,
            helpers: (0..helpers).map(|_| Arc::new(Scratch::new(&library.calls).into())).collect(),
            serial: serial.into(),
            memory: Memory { library: library.into(), ..Memory::default() }.into(),
            read_ahead: Mutex::default(),
            turns: AtomicU64::new(0),
            flushed: AtomicU64::new(0),
        })
    }
}

impl Serial {
    /// Takes in what has been learned. Gives the transactions that are aside.
    pub fn start_call(
        &mut self,
        memory: &mut Memory,
        (plain, whole): (Plain, &impl StateReader),
        limits: Limits,
        transactions: usize,
    ) -> HashSet<TxHash> {
        if !memory.suits(plain.env) {
            memory.constants = Some(plain.env.clone());
            memory.guide.withdraw(Arc::make_mut(&mut memory.library).clear());
            self.lessons.forget_gaps();
        }
        self.calls += 1;
        if self.calls.is_multiple_of(REVIEW_CALLS) {
            Arc::make_mut(&mut memory.library).review(&mut self.tallies);
        }
        self.collect(memory, false);
        self.shares.start_call(isolates(limits).then_some(limits.time), transactions);
        self.aside.start_call(plain, whole, limits, &mut memory.long)
    }

    pub fn collect(&mut self, memory: &mut Memory, wait: bool) {
        self.lessons.collect(wait, &mut memory.library, &mut memory.guide, &mut self.stats);
        self.tallies.resize(self.tallies.len().max(memory.library.path_ids()), Tally::default());
        memory.stats = self.stats;
    }
}

impl Memory {
    /// Whether the library's programs hold in this environment.
    pub fn suits(&self, env: &Env) -> bool {
        self.constants.as_ref().is_some_and(|known| known.has_constants_of(env))
    }

    pub fn needs_helpers(&self) -> bool {
        self.roughness.needs_helpers || !self.contention.forecast.is_empty()
    }

    pub fn library(&self) -> &Library {
        &self.library
    }

    #[cfg(test)]
    pub fn library_mut(&mut self) -> &mut Library {
        Arc::make_mut(&mut self.library)
    }

    pub fn advice(&self, options: Options) -> Advice {
        Advice {
            options,
            library: self.library.clone(),
            setbacks: self.setbacks.clone(),
            futile: self.futile.clone(),
            steered: self.steered.clone(),
            long: self.long.clone(),
            slow: self.slow.clone(),
            forecast: self.contention.forecast.clone(),
            uncovered: self.contention.uncovered.clone(),
            allowed: LongRuns::default(),
        }
    }

    /// A call that ran ahead has no helpers, and a forecast could not know the steps of the calls before it.
    pub fn advice_ahead(&self, options: Options, env: &Env) -> Advice {
        let options = Options {
            threads: std::num::NonZeroUsize::MIN,
            use_programs: options.use_programs && self.suits(env),
            ..options
        };
        Advice { setbacks: Arc::default(), forecast: Marked::default(), ..self.advice(options) }
    }

    pub fn end_call(&mut self, notes: Notes, included: &[Included], has_run_ahead: bool) {
        if !has_run_ahead {
            self.contention.judge_guesses(notes.in_vain, included);
        }
        self.contention.judge_programs(notes.uncovered, included);
        self.steered.next_call([]);
        self.cold.next_call(notes.cold);
        self.futile.next_call(notes.futile);
        self.cold.iter().for_each(|target| self.futile.remove(&target));
        self.long.next_call(notes.long);
        self.slow.next_call(notes.slow);
    }
}

impl Advice {
    pub fn allowing(self, allowed: LongRuns) -> Self {
        Self { allowed, ..self }
    }

    pub fn setting<'a, S>(
        &'a self,
        (plain, state): (Plain<'a>, &'a S),
        (limits, deadlines): (Limits, Deadlines),
        aside: HashSet<TxHash>,
    ) -> Setting<'a, S> {
        Setting {
            plain,
            state,
            library: &self.library,
            futile: &self.futile,
            steered: &self.steered,
            forecast: &self.forecast,
            uncovered: &self.uncovered,
            long: &self.long,
            allowed: &self.allowed,
            setbacks: &self.setbacks,
            aside,
            time: limits.time,
            deadlines,
            options: self.options,
            isolate: isolates(limits),
        }
    }
}

fn isolates(limits: Limits) -> bool {
    limits.order != Order::Strict && limits.time != Duration::MAX
}
