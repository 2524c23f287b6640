//! What is left of a redo, which is dealt with strictly in order. No I/O.
//!
//! Each attempt makes at most one frame: of the next transactions that cannot run, or else of the next that can.
//! While all goes well, it [lends](Lent) the next few frames' to workers instead.

use super::{
    Chunk, Halfway, Lent, OwedKeys, RedoStart, Returned,
    chunk::{Item, allowances},
    cost::TimeBudget,
    probation::{Probation, Verdict},
    review::{Reviewer, Ruling},
};
use crate::{
    cold::ColdKeys,
    trial::{Attempt, Finding},
};
use alloy_primitives::TxHash;
use flotilla_engine::{Clock, LeftOut, Load, LongRuns, Outcome, Pulse};
use flotilla_machine::{Env, Overlay};
use flotilla_probe::threshold;
use flotilla_protocol::{Batch, FRAME_DROPPED, Included, Refusal, SlotEnv, Transaction, weight};
use flotilla_view::{ChainKey, View};
use std::{
    collections::VecDeque,
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

/// The most transactions, and signed bytes, that are offered for one frame. A large frame costs every node
/// less for each transaction, and nobody is waiting for any one of these.
const FRAME_TRANSACTIONS: usize = 2048;
const FRAME_BYTES: usize = 1 << 20;
/// The most that are lent for one frame. A frame of new transactions waits for all that are out.
pub const LENT_TRANSACTIONS: usize = 1024;
/// A loan ends once its long calls took this long on the old branch, since one thread must run them all.
const LENT_TIME: Duration = Duration::from_millis(30);
/// After a transaction has had to wait or been charged, the next loan follows so many attempts in a row without either.
const CLEAN_ATTEMPTS: u8 = 2;
/// The work on transactions behind one that waits is wasted, but for the keys that they name. So offers shrink to this.
const SMALLEST_OFFER: usize = 32;
/// How far beyond the committed cursor a builder executes, and so how many its successor must suspect.
/// When the log is the bottleneck, it is also how many a new frame has to queue behind.
pub const RUN_AHEAD: u64 = 20 * FRAME_TRANSACTIONS as u64;
/// How many transactions are loaded ahead, so that their keys arrive before they are needed.
const LOOKAHEAD: usize = 12 * FRAME_TRANSACTIONS;
/// Dry runs hold up the execution thread, so an attempt starts none once they have taken this long.
const REVIEW_TIME: Duration = Duration::from_millis(25);

pub struct RedoQueue {
    total: u64,
    competing_until: u64,
    /// How many places are yet to be loaded, and the place after the last that is.
    unloaded: u64,
    loaded_to: u64,
    /// The cursor of its last frame.
    issued_to: u64,
    highest_gas_limit: u64,
    /// How many items have been loaded, and what their long calls took on the old branch.
    loaded: (u32, Duration),
    items: VecDeque<Item>,
    /// The first place of each loan that is out, and the items of earlier ones that came to nothing.
    loans: VecDeque<u64>,
    unused: Vec<Item>,
    pub halfway: Halfway,
    attempts_to_lend: u8,
    /// The most transactions in the next offer.
    offer_size: usize,
    budget: TimeBudget,
    reviewer: Reviewer,
    probation: Probation,
    /// A competing transaction may come again, as a revoked one.
    guilty: Vec<TxHash>,
}

/// What an attempt at a frame works with.
pub struct Setting<'a> {
    pub slot: &'a SlotEnv,
    pub env: &'a Env,
    pub view: &'a View,
    pub cold: &'a mut ColdKeys,
    /// `None` until the abandoned frames have been read.
    pub owed: Option<&'a mut OwedKeys>,
    /// The first place that belongs in a later slot.
    pub end: u64,
    pub now: Instant,
    pub pulse: Pulse,
    pub clock: Clock,
}

#[derive(Default)]
pub struct Progress {
    /// How many places the frame deals with. With none there is no frame.
    pub places: usize,
    pub batch: Batch,
    pub load: Load,
    /// The next transaction does not fit in the limits that the engine was given.
    pub lacks_room: bool,
    /// A child must make this attempt first.
    pub trial: Option<Attempt>,
    /// For another thread to free.
    pub garbage: Vec<Arc<Transaction>>,
}

impl RedoQueue {
    pub fn new(start: &RedoStart, budget: Duration, now: Instant) -> Self {
        Self {
            total: start.redo.transactions(),
            competing_until: start.competing_until(),
            unloaded: start.sources().map(|(_, source)| source.transactions()).sum(),
            loaded_to: start.cursor,
            issued_to: start.cursor,
            highest_gas_limit: 0,
            loaded: Default::default(),
            items: VecDeque::new(),
            loans: VecDeque::new(),
            unused: Vec::new(),
            halfway: Halfway::new(start),
            attempts_to_lend: 0,
            offer_size: FRAME_TRANSACTIONS,
            budget: TimeBudget::new(budget, now),
            reviewer: Reviewer::default(),
            probation: Probation::new(start),
            guilty: Vec::new(),
        }
    }

    /// The first place that is still owed, whether or not the log has committed those before it.
    pub fn cursor(&self) -> u64 {
        let out = self.unused.first().map(|first| first.place).or(self.loans.front().copied());
        out.unwrap_or_else(|| self.place_after(0))
    }

    /// The first place after the loans that are out, and so many more items.
    fn place_after(&self, count: usize) -> u64 {
        let unloaded = if self.unloaded > 0 { self.loaded_to } else { self.total };
        self.items.get(count).map_or(unloaded, |next| next.place)
    }

    /// Whether the loans that are out leave it [`Halfway`].
    pub fn ends_halfway(&self) -> bool {
        !self.halfway.is_boundary(self.place_after(0))
    }

    pub fn is_finished(&self) -> bool {
        self.items.is_empty() && self.unloaded == 0 && self.loans.is_empty()
    }

    /// Nothing passes a competing transaction, since no frame lists its keys.
    pub fn owes_competing(&self) -> bool {
        self.cursor() < self.competing_until
    }

    /// Whether a frame can be attempted, given the log's cursor.
    pub fn is_ready(&self, committed: u64) -> bool {
        let has_items = !self.items.is_empty() || self.unloaded == 0;
        has_items
            && !self.probation.awaits_child(self.cursor())
            && self.issued_to + FRAME_TRANSACTIONS as u64 <= committed + RUN_AHEAD
    }

    /// The keys that the next transaction is waiting for.
    pub fn blocked_on(&self) -> &[ChainKey] {
        self.items.front().map_or(&[], |next| &next.cost.missing)
    }

    pub fn wants_more(&self) -> bool {
        self.items.len() < LOOKAHEAD
    }

    /// No transaction before the place `end` asks for more gas. `None` until all of those are loaded.
    pub fn highest_gas_limit(&self, end: u64) -> Option<u64> {
        (self.loaded_to >= end).then_some(self.highest_gas_limit)
    }

    /// Whether long calls take most of its time. Helpers would then wait for the slowest at the end of each frame.
    pub fn is_heavy(&self) -> bool {
        self.loaded.1 * LENT_TRANSACTIONS as u32 > LENT_TIME * self.loaded.0
    }

    pub fn has_suspects(&self) -> bool {
        self.cursor() < self.probation.until
    }

    pub fn tried(&mut self, finding: Finding) {
        self.probation.finding = Some(finding);
    }

    pub fn extend(&mut self, mut chunk: Chunk) {
        assert!(
            chunk.items.first().is_none_or(|first| first.place >= self.loaded_to),
            "chunks come in order"
        );
        self.unloaded -= chunk.items.len() as u64;
        self.loaded = (self.loaded.0 + chunk.items.len() as u32, self.loaded.1 + chunk.long_time);
        self.loaded_to = self.loaded_to.max(chunk.end());
        self.highest_gas_limit = self.highest_gas_limit.max(chunk.highest_gas_limit);
        chunk.items.iter_mut().for_each(|item| item.bar_if_among(&self.guilty));
        self.items.extend(chunk.items);
    }

    /// Whether nothing has lately needed a wait or a ruling.
    pub fn is_calm(&self) -> bool {
        self.attempts_to_lend == 0
            && !self.budget.is_spent()
            && !self.has_suspects()
            && !self.owes_competing()
    }

    /// Whether a worker can take the next items, given the log's cursor and the first place of a later slot.
    pub fn can_lend(&self, committed: u64, end: u64) -> bool {
        let is_worth_it = self.loans.is_empty() || self.unloaded == 0 || self.items.len() >= loan_size();
        let can_go = |next: &Item| {
            is_plain(next)
                && next.place < end
                && next.place + LENT_TRANSACTIONS as u64 <= committed + RUN_AHEAD
        };
        self.is_calm() && is_worth_it && self.items.front().is_some_and(can_go)
    }

    /// It must be [able to](Self::can_lend).
    pub fn lend(&mut self, end: u64, now: Instant) -> Lent {
        self.budget.tick(now);
        let mut time = Duration::ZERO;
        let has_time = |item: &&Item| {
            let before = time;
            time += item.cost.expected_time();
            before < LENT_TIME
        };
        let next = self.items.iter().take(loan_size()).take_while(has_time);
        let count = fitting(next.take_while(|item| item.place < end && is_plain(item)));
        // New transactions can follow a loan at once only if that does not end halfway.
        let boundary = self.halfway.boundary_at(self.place_after(count));
        let whole = self.items.partition_point(|item| item.place < boundary);
        self.loans.push_back(self.items[0].place);
        let items = self.items.drain(..if whole > 0 { whole } else { count }).collect();
        Lent { items, ends_halfway: self.ends_halfway() }
    }

    /// For the oldest loan. Gives how many places its frame deals with.
    pub fn take_back(&mut self, returned: Returned) -> usize {
        self.loans.pop_front().expect("each loan comes back once");
        match returned {
            Returned::Redone(places, charges, writes) => {
                assert!(self.unused.is_empty(), "nothing passes what is owed");
                self.budget.pay(charges);
                if !charges.is_zero() {
                    self.attempts_to_lend = CLEAN_ATTEMPTS;
                }
                self.issue(writes);
                places
            }
            Returned::Void(Lent { items, .. }) => {
                self.attempts_to_lend = CLEAN_ATTEMPTS;
                self.unused.extend(items);
                if self.loans.is_empty() {
                    self.unused.drain(..).rev().for_each(|item| self.items.push_front(item));
                }
                0
            }
        }
    }

    /// `execute` runs an offer in strict order, [allowing](flotilla_engine::Engine::allow) some so long. With no such times it
    /// uses only the plain machine.
    pub fn attempt(
        &mut self,
        mut setting: Setting,
        execute: impl FnOnce(&[Arc<Transaction>], Option<LongRuns>) -> (Outcome, LongRuns),
    ) -> Progress {
        assert!(self.loans.is_empty(), "nothing passes what is owed");
        self.budget.tick(setting.now);
        if let Some(verdict) = self.probation.verdict() {
            let may_run_ahead = matches!(verdict, Verdict::Cleared { count: 1.., ends_refused: false, .. });
            self.apply_verdict(verdict, &mut setting);
            let next = self.items.iter().position(|item| self.probation.holds(item, setting.slot.slot));
            let trial = next
                .filter(|next| may_run_ahead && *next > 0)
                .and_then(|next| self.ask_child(next, &mut setting));
            if trial.is_some() || self.blocked_on().iter().any(|key| setting.cold.is_wanted(key)) {
                return Progress { trial, ..Progress::default() };
            }
        }
        let (mut progress, can_next_run) = self.fail_or_drop(&mut setting);
        let executes = progress.places == 0 && can_next_run;
        let skips_engine = executes && self.items[0].skips_engine;
        if executes {
            let next = self.offer(0, setting.end).take(if skips_engine { 1 } else { usize::MAX });
            let cleared = next.take_while(|item| !self.probation.holds(item, setting.slot.slot));
            let offer = Vec::from_iter(cleared.filter_map(|item| item.transaction.clone()));
            if offer.is_empty() {
                return Progress { trial: self.ask_child(0, &mut setting), ..progress };
            }
            let allowed = (!skips_engine).then(|| allowances(self.items.iter().take(offer.len())));
            progress = self.settle(offer.len(), execute(&offer, allowed), &mut setting);
            progress.garbage.extend(offer);
        }
        if progress.places > 0 {
            self.issue(Halfway::writes_of(&progress.batch));
            self.probation.note_frame(&progress.batch, executes && !skips_engine, self.issued_to);
        }
        progress
    }

    /// Notes a frame that has brought it to its cursor.
    fn issue(&mut self, writes: impl IntoIterator<Item = u64>) {
        self.halfway.advance(self.issued_to..self.cursor(), writes);
        self.issued_to = self.cursor();
    }

    /// The items that can be executed together, after the first `skip`.
    fn offer(&self, skip: usize, end: u64) -> impl Iterator<Item = &Item> {
        let next = self.items.range(skip..).take(self.fitting(skip, end)).enumerate();
        next.map_while(|(index, item)| {
            item.runnable().filter(|_| index == 0 || !item.needs_review).and(Some(item))
        })
    }

    fn ask_child(&mut self, skip: usize, setting: &mut Setting) -> Option<Attempt> {
        let offer = Vec::from_iter(self.items.range(skip..).take(self.offer(skip, setting.end).count()));
        self.probation.attempt((&offer, skip > 0), setting.slot, setting.view, setting.owed.as_deref_mut()?)
    }

    /// A suspect's runs and waits for keys cost it what they would in the builder, which is all that bounds a trial.
    fn apply_verdict(&mut self, verdict: Verdict, setting: &mut Setting) {
        match verdict {
            Verdict::Cleared { count, ends_refused, blocked_on, missing, took } => {
                self.resize_offers(count, ends_refused || !blocked_on.is_empty());
                if count == 0 && !blocked_on.is_empty() {
                    let item = &mut self.items[0];
                    let for_time = item.cost.charge_time(took);
                    // The builder might not have waited, since the keys that the view lacks may be wrong guesses.
                    let for_round = if blocked_on.iter().any(|key| setting.view.contains(key.0, &key.1)) {
                        item.cost.charge_copy()
                    } else {
                        setting.wait(item, LeftOut::Missing(blocked_on))
                    };
                    self.budget.pay(for_time + for_round);
                }
                setting.cold.warm(setting.view, missing, setting.now);
            }
            Verdict::NextIsGuilty => {
                self.guilty.extend(self.items[0].transaction.as_ref().map(|culprit| culprit.hash));
                self.items.iter_mut().for_each(|item| item.bar_if_among(&self.guilty));
            }
        }
    }

    /// How many of the items after the first `skip`, before the place `end`, fit in one frame even if all are dropped.
    fn fitting(&self, skip: usize, end: u64) -> usize {
        let next = self.items.range(skip..).take(self.offer_size).take_while(|item| item.place < end);
        // Each count is in another core's cache. Reads wait for them together, and increments would take turns.
        black_box(next.clone().flat_map(|item| &item.transaction).map(Arc::strong_count).sum::<usize>());
        fitting(next)
    }

    /// Deals with the next transactions for as long as they cannot run, and says whether it stopped at one that can.
    fn fail_or_drop(&mut self, setting: &mut Setting) -> (Progress, bool) {
        let (mut progress, mut state, mut can_next_run) =
            (Progress::default(), Overlay::new(setting.view), false);
        let Reviewer { took, pulse, clock, .. } = &mut self.reviewer;
        (*took, *pulse, *clock) = (Duration::ZERO, setting.pulse.clone(), setting.clock.clone());
        for _ in 0..self.fitting(0, setting.end) {
            let (item, owed) = (&mut self.items[0], setting.owed.as_deref_mut());
            let (is_spent, is_held) = (self.budget.is_spent(), self.probation.holds(item, setting.slot.slot));
            // A dry run could stop this process too, so a suspect gets one only once that can end its trial.
            let dry_run = item.cost.dry_run(is_spent).filter(|_| is_spent || !is_held);
            let mut ruling = self.reviewer.rule(item, (setting.env, &state), owed, dry_run, is_spent);
            // The child may have copies of keys that the view has let go, and so would never ask for them.
            if matches!(ruling, Ruling::Run)
                && is_held
                && dry_run.is_some()
                && !self.reviewer.missed.is_empty()
            {
                ruling = Ruling::Wait(std::mem::take(&mut self.reviewer.missed));
            }
            match ruling {
                Ruling::Run => {
                    can_next_run = true;
                    break;
                }
                Ruling::Wait(keys) => {
                    self.budget.pay(setting.wait(item, LeftOut::Missing(keys)));
                    break;
                }
                Ruling::Fail(outcome) => {
                    metrics::counter!("flotilla_builder_failed_entries_total").increment(1);
                    state.commit(&outcome.access);
                    let (transaction, executed) =
                        (item.transaction.clone().expect("it has failed"), outcome.executed);
                    progress.load.weight += weight::entries(&transaction, &executed) + weight::KEY;
                    progress.batch.transactions.push(Included {
                        transaction,
                        executed: executed.into(),
                        revisions: 0,
                    });
                    self.pop_into(Some(progress.batch.transactions.len() - 1), &mut progress);
                }
                Ruling::Drop => self.pop_into(None, &mut progress),
            }
            if self.reviewer.took >= REVIEW_TIME {
                break;
            }
        }
        self.resize_offers(progress.places, false);
        progress.batch.changes = state.into_changes();
        (progress, can_next_run)
    }

    /// Takes the engine's outcome for the first `offered` items.
    fn settle(
        &mut self,
        offered: usize,
        (outcome, long_runs): (Outcome, LongRuns),
        setting: &mut Setting,
    ) -> Progress {
        let Outcome { batch, left_out, load, .. } = outcome;
        let mut verdicts = left_out.into_iter().peekable();
        let mut included = batch.transactions.iter().map(|it| it.executed.gas_used).enumerate();
        // For each item before the first that stays, its place in the batch if it has one.
        let mut dealt_with = Vec::with_capacity(offered);
        let (mut charges, mut stop, mut is_sound) = (Duration::ZERO, None, true);
        for (index, item) in self.items.iter_mut().take(offered).enumerate() {
            let verdict = verdicts.next_if(|(at, _)| *at == index).map(|(_, verdict)| verdict);
            let took = item.runnable().and_then(|it| long_runs.get(&it.hash)).filter(|_| stop.is_none());
            let (mut entry, mut charge) =
                (None, took.map_or(Duration::ZERO, |took| item.cost.charge_time(*took)));
            match verdict {
                None => {
                    let (at, gas_used) = included.next().expect("what is not left out is included");
                    (entry, charge) = (Some(at), charge.max(item.cost.charge_gas(gas_used)));
                    // The first has just been reviewed.
                    item.needs_review = !charge.is_zero() && index > 0 && self.budget.is_spent();
                    is_sound &= stop.is_none() && !item.needs_review;
                }
                Some(LeftOut::Refused(Refusal::NonceTooLow { .. })) => {}
                Some(verdict) => {
                    item.needs_review = !verdict.will_return();
                    item.is_barred = verdict == LeftOut::Panicked && stop.is_none() && is_sound;
                    match verdict {
                        verdict if stop.is_none() => stop = Some(verdict),
                        LeftOut::Missing(keys) => setting.cold.warm(setting.view, keys, setting.now),
                        _ => {}
                    }
                }
            }
            charges += charge;
            dealt_with.extend(stop.is_none().then_some(entry));
        }
        // The engine goes on past a transaction that may fail, and what follows has then not seen its nonce used.
        if !is_sound {
            self.resize_offers(0, true);
            return Progress::default();
        }
        self.attempts_to_lend = if stop.is_some() || !charges.is_zero() {
            CLEAN_ATTEMPTS
        } else {
            self.attempts_to_lend.saturating_sub(1)
        };
        let lacks_room = stop == Some(LeftOut::NoRoom);
        // The long calls behind one that runs aside start there too, but only if they are offered.
        let shares_wait = stop == Some(LeftOut::Running) && long_runs.len() > 1;
        self.resize_offers(dealt_with.len(), stop.is_some() && !lacks_room && !shares_wait);
        let mut progress = Progress { batch, load, lacks_room, ..Progress::default() };
        dealt_with.into_iter().for_each(|entry| self.pop_into(entry, &mut progress));

        if let Some(verdict) = stop {
            charges += setting.wait(&mut self.items[0], verdict);
        }
        self.budget.pay(charges);
        progress
    }

    fn resize_offers(&mut self, dealt_with: usize, has_waited: bool) {
        if dealt_with == self.offer_size {
            self.offer_size = (4 * self.offer_size).min(FRAME_TRANSACTIONS);
        } else if has_waited && dealt_with < self.offer_size / 4 {
            self.offer_size = (self.offer_size / 2).max(SMALLEST_OFFER);
        }
    }

    /// `entry` is the next item's place in the batch, if it has one.
    fn pop_into(&mut self, entry: Option<usize>, progress: &mut Progress) {
        let mut item = self.items.pop_front().expect("it is loaded");
        item.account(entry, &mut progress.batch);
        progress.garbage.extend(item.transaction);
        progress.places += 1;
    }
}

/// A simulation shrinks it less than other sizes, or its redos would crawl.
fn loan_size() -> usize {
    threshold(16 * LENT_TRANSACTIONS).min(LENT_TRANSACTIONS)
}

/// How many of the first fit in one frame even if all are dropped.
fn fitting<'a>(items: impl Iterator<Item = &'a Item>) -> usize {
    let (mut hashes, mut bytes) = (0, 0);
    let fits = |(index, item): &(usize, &Item)| {
        hashes += item.listed.len() + usize::from(item.revisions);
        bytes += item.transaction.as_ref().map_or(0, |transaction| transaction.raw.len());
        *index == 0 || (hashes <= FRAME_DROPPED && bytes <= FRAME_BYTES)
    };
    items.enumerate().take_while(fits).count()
}

/// Whether it is a revoked transaction that has given no trouble.
fn is_plain(item: &Item) -> bool {
    item.runnable().is_some()
        && item.keeps_nonce
        && !item.needs_review
        && !item.skips_engine
        && item.cost.is_untouched()
}

impl Setting<'_> {
    /// Notes what the item whose turn it is waits for, and gives what the budget pays.
    fn wait(&mut self, item: &mut Item, verdict: LeftOut) -> Duration {
        let charge = item
            .cost
            .charge_wait(verdict, |key| self.owed.as_ref().is_none_or(|owed| owed.until(key).used > 0));
        let cold = item.cost.missing.iter().filter(|key| !self.view.contains(key.0, &key.1));
        cold.for_each(|key| self.cold.want(*key, None, self.now));
        charge
    }
}
