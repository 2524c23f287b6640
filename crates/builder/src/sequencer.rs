//! The builder as a state machine: inputs in, [`Effect`]s out, and no I/O.
//!
//! It always follows the log. While the log names it as the holder of the newest epoch it also has a
//! [`Term`]. Losing the epoch drops the term and the uncommitted layers, and keeps the view warm.

use crate::{
    clock::Clock,
    digest::Digest,
    effect::Effect,
    executor::Executor,
    head::Head,
    pending::Pending,
    redo::{Chunk, OwedKeys},
    term::Term,
    trial::{Evidence, Finding},
    turns::Done,
};
use alloy_primitives::B256;
use flotilla_engine::Pulse;
use flotilla_lanes::{Pace, Tuning};
use flotilla_protocol::{
    Branch, Epoch, Event, Lease, LogIndex, Params, Refusal, Slot, SlotEnv, StateReader, codec,
};
use flotilla_view::{Census, ChainKey, Fetched};
use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// Enough for a few seconds of Tidewater's peak, which is what a reorg queues up.
const MIN_POOL_MIB: usize = 256;
const MAX_POOL_MIB: usize = 1024;
/// A request costs far more than a key, so keys gather for this long unless a frame has just missed some.
const FETCH_PAUSE: Duration = Duration::from_millis(10);
const STANDBY_FETCH_PAUSE: Duration = Duration::from_millis(400);

pub enum Input {
    /// `digest` is a frame's, if that has been decoded already.
    Log {
        index: LogIndex,
        event: Event,
        digest: Option<Digest>,
    },
    /// The log has fenced the builder, which began this epoch, and the cache may be wrong. Every earlier event has come, and
    /// an [`Event::Start`] follows.
    Distrust(Epoch),
    Time(Clock),
    /// No leader of the log has lately been heard from.
    Leaderless,
    Submitted {
        epoch: Epoch,
        transactions: Vec<Pending>,
    },
    /// Refused by a trial.
    SetAside {
        epoch: Epoch,
        transactions: Vec<Pending>,
        refusal: Refusal,
    },
    /// A trial asks for values.
    Inquiry {
        keys: Vec<ChainKey>,
        reply: oneshot::Sender<Evidence>,
    },
    /// Predicted keys, which nobody here waits for.
    Prefetched(Fetched),
    /// Predicted keys that are slow to come. An answer or a failure follows for each.
    Requested(Vec<ChainKey>),
    Fetched(Fetched),
    FetchFailed(Vec<ChainKey>),
    /// Every shard can serve this final slot.
    Stored(Slot),
    /// From the current run's tasks only.
    Run(RunNews),
}

pub enum RunNews {
    Done(Box<Done>),
    SlotOpened(SlotEnv),
    LogHasRoom(bool),
    /// A stream has chosen this frame, ahead of the ledger.
    Chosen(B256),
    Redo(Chunk),
    OwedKeys(OwedKeys),
    Tried(Finding),
    /// This run cannot go on, so the builder gives the epoch up. A new one fences whatever is in flight.
    Failed,
}

/// What decides whether to send heartbeats, or to take the next epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    /// `None` until it has caught up with the log.
    pub lease: Option<Lease>,
    pub building: bool,
    /// Whether shards have answered for what the frames read that it replayed to catch up.
    pub is_warm: bool,
    /// The newest event that it has applied.
    pub index: LogIndex,
    /// When the sequencer last ran, or gave out the oldest frame that a worker still has.
    pub stepped: Instant,
    /// When the oldest frame or seal that the log has not confirmed was issued.
    pub waiting_since: Option<Instant>,
}

impl Standing {
    /// A worker's progress also moves `stepped`, which the start of its frame must not undo.
    pub fn update(&mut self, newer: Self) {
        *self = Self { stepped: self.stepped.max(newer.stepped), ..newer };
    }
}

pub struct Sequencer {
    name: String,
    pool_bytes: usize,
    head: Head,
    executor: Executor,
    lease: Option<Lease>,
    /// When it caught up, until it is warm.
    warming_since: Option<Instant>,
    term: Option<Term>,
    /// The branch whose owed keys it reads as a standby.
    reading_keys_of: Option<Branch>,
    effects: Vec<Effect>,
}

impl Sequencer {
    /// The view's cache gets `cache_mib`, and the pool may take up to half as much again.
    pub fn new(name: String, params: Params, cache_mib: u64, executor: Executor, now: Instant) -> Self {
        let pool_bytes = (cache_mib as usize / 2).clamp(MIN_POOL_MIB, MAX_POOL_MIB) << 20;
        let head = Head::new(params, cache_mib, now);
        Self {
            name,
            pool_bytes,
            head,
            executor,
            lease: None,
            warming_since: None,
            term: None,
            reading_keys_of: None,
            effects: Vec::new(),
        }
    }

    /// Call it before the first input.
    pub fn heed(&mut self, curfew: tokio::sync::watch::Receiver<crate::Curfew>) {
        self.head.curfew = curfew;
    }

    pub fn curfew(&self) -> crate::Curfew {
        self.head.curfew()
    }

    pub fn tune(&mut self, tuning: Tuning) {
        (self.head.tuning, self.head.pace) = (tuning, Pace::new(tuning));
    }

    #[cfg(test)]
    pub fn set_redo_budget(&mut self, budget: Duration) {
        self.head.redo_budget = budget;
    }

    #[cfg(test)]
    pub fn wait_for_engine(&mut self) {
        self.executor.wait_for_background();
    }

    /// Handles it, after seating any sends as a session would.
    #[cfg(test)]
    pub fn receive(&mut self, mut input: Input, now: Instant) {
        if let (Input::Submitted { transactions, .. } | Input::SetAside { transactions, .. }, Some(term)) =
            (&mut input, &self.term)
        {
            term.lobby.seat_all(transactions, now);
        }
        self.handle(input, now);
    }

    #[cfg(test)]
    pub fn lobby(&self) -> std::sync::Arc<crate::lobby::Lobby> {
        self.term.as_ref().unwrap().lobby.clone()
    }

    /// Has the lobby refuse what is late, and then steps.
    #[cfg(test)]
    pub fn sweep_and_step(&mut self, now: Instant) {
        let refuse =
            |term: &Term| Effect::Refuse { epoch: term.epoch, refusals: term.lobby.refuse_late(now) };
        self.effects.extend(self.term.as_ref().map(refuse));
        self.step(now);
    }

    pub fn standing(&self, now: Instant) -> Standing {
        Standing {
            lease: self.lease.clone(),
            building: self.term.is_some(),
            is_warm: self.lease.is_some() && self.warming_since.is_none(),
            index: self.head.index,
            stepped: self.term.as_ref().and_then(Term::executing_since).unwrap_or(now),
            waiting_since: self.term.as_ref().and_then(Term::waiting_since),
        }
    }

    /// Call it before each step, as the machine may have been suspended.
    pub fn keep_time(&mut self, uptime: Duration, now: Instant) {
        self.head.clock.advance(uptime, now);
    }

    /// The final slots at which shards may read what the view lacks.
    pub fn window(&self) -> RangeInclusive<Slot> {
        self.head.view.window(self.head.view.head()).expect("the head is held")
    }

    /// Has so many workers execute its frames. Call it before the first input.
    pub fn employ(&mut self, workers: usize) {
        self.head.workers = workers;
    }

    pub fn pulse(&self) -> Pulse {
        self.executor.pulse()
    }

    pub fn census(&self) -> Census {
        self.head.view.census()
    }

    pub fn wants_transactions(&self) -> bool {
        self.term.as_ref().is_none_or(Term::wants_transactions)
    }

    pub fn wants_redo(&self) -> bool {
        self.term.as_ref().is_some_and(Term::wants_redo)
    }

    /// When [`Self::step`] has work even without new input.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let building = self.term.as_ref().and_then(|term| term.due(&self.head, now));
        building.into_iter().chain(self.head.cold.due(now)).min()
    }

    /// Whether new transactions would only wait for the log, so that it need not wake for each batch.
    pub fn awaits_log(&self, now: Instant) -> bool {
        self.term.as_ref().is_some_and(|term| term.log_holds_until(&self.head, now).is_some())
    }

    /// Whether workers rely on its steps, so that those must come often.
    pub fn feeds_workers(&self) -> bool {
        self.term.as_ref().is_some_and(|term| term.feeds_workers(&self.head))
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// Starts a frame or seals the slot, if either is due.
    pub fn step(&mut self, now: Instant) {
        self.head.view.install_all(&std::mem::take(&mut self.head.prefetched));
        if let Some(term) = &mut self.term {
            term.step(&mut self.head, &mut self.executor, now, &mut self.effects);
        }
    }

    /// Asks for the cold keys that have gathered, or that follow from those which have just come, if they are due.
    pub fn fetch(&mut self, now: Instant) {
        if let Some(term) = &mut self.term {
            term.chase(&mut self.head, &mut self.executor, now);
        }
        self.warming_since
            .take_if(|since| self.term.is_some() || !self.head.cold.wants_any_from_before(*since));
        let pause = if self.term.is_some() || self.warming_since.is_some() {
            FETCH_PAUSE
        } else {
            STANDBY_FETCH_PAUSE
        };
        if let Some(keys) = self.head.cold.take_batch(now, pause) {
            self.effects.push(Effect::Fetch { window: self.window(), keys });
        }
    }

    pub fn report(&self) {
        metrics::gauge!("flotilla_builder_active").set(u8::from(self.term.is_some()));
        metrics::gauge!("flotilla_builder_curfew").set(self.head.curfew().level());
        metrics::gauge!("flotilla_builder_view_keys").set(self.head.view.keys() as f64);
        metrics::gauge!("flotilla_builder_cache_bytes").set(self.head.view.cached_bytes() as f64);
        metrics::gauge!("flotilla_builder_keys_being_fetched").set(self.head.cold.len() as f64);
        self.term.iter().for_each(Term::report);
        self.executor.report();
    }

    pub fn handle(&mut self, input: Input, now: Instant) {
        let head = &mut self.head;
        match input {
            Input::Log { index, event, digest } => {
                head.index = index;
                // Before the event can end a send that is in a frame.
                self.term.iter().for_each(|term| term.instruct_lobby(head, now));
                self.follow(&event, digest, now);
                self.read_owed_keys();
            }
            Input::Distrust(epoch) => {
                head.calm_fence = head.redo.is_none().then_some(epoch);
                self.step_down();
                self.lease = None;
                self.head.view.forget(self.head.view.final_slot());
            }
            Input::Time(clock) => head.clock = clock,
            Input::Leaderless => self.term.iter_mut().for_each(|term| term.leaderless_at = Some(now)),
            Input::Submitted { epoch, transactions } => {
                if let Some(term) = self.term.as_mut().filter(|term| term.epoch == epoch) {
                    term.submit(head, transactions, now);
                }
            }
            Input::SetAside { epoch, transactions, refusal } => {
                if let Some(term) = self.term.as_mut().filter(|term| term.epoch == epoch) {
                    transactions.into_iter().for_each(|pending| term.set_aside(pending, refusal.clone()));
                }
            }
            Input::Inquiry { keys, reply } => {
                let values =
                    keys.iter().filter_map(|key| Some((*key, head.view.get(key.0, &key.1)?))).collect();
                head.cold.warm(&head.view, keys, now);
                head.cold.hurry();
                _ = reply.send(Evidence { env: head.tip.env().clone(), values });
            }
            Input::Prefetched(fetched) => head.prefetched.push(fetched),
            Input::Requested(keys) => head.cold.requested(keys, now),
            Input::Fetched(fetched) => self.install(fetched, now),
            Input::FetchFailed(keys) => self.retry(keys, now),
            Input::Stored(slot) => head.view.release(slot),
            Input::Run(news) => match (&mut self.term, news) {
                (None, _) => {}
                (Some(term), RunNews::Done(done)) => {
                    term.done((head, &mut self.executor), done, now, &mut self.effects)
                }
                (Some(term), RunNews::SlotOpened(env)) => term.slot_opened(env),
                (Some(term), RunNews::Chosen(frame)) => term.chosen(frame, now),
                (Some(term), RunNews::LogHasRoom(has_room)) => term.log_has_room = has_room,
                (Some(term), RunNews::Redo(mut chunk)) => {
                    chunk.bar_expired(head.clock.at(now));
                    term.redo_loaded(head, chunk, now)
                }
                (Some(term), RunNews::OwedKeys(owed)) => term.owed_keys_loaded(head, owed),
                (Some(term), RunNews::Tried(finding)) => term.redo_tried(finding),
                (Some(_), RunNews::Failed) => self.step_down(),
            },
        }
    }

    fn follow(&mut self, event: &Event, digest: Option<Digest>, now: Instant) {
        match event {
            Event::Start { .. } => {
                self.step_down();
                self.lease = None;
            }
            // A lease with this node's name on it here is an earlier process's, whose sessions are lost.
            Event::CaughtUp { lease, .. } => {
                (self.lease, self.warming_since) = (Some(lease.clone()), Some(now))
            }
            Event::Epoch(lease) if self.lease.is_some() => self.change_epoch(lease, now),
            Event::Frame(frame) => {
                if let Some(digest) =
                    digest.as_ref().filter(|digest| !digest.sample.is_empty() && self.term.is_none())
                {
                    self.executor.rehearse(&self.head.view, self.head.tip.env(), &digest.sample);
                }
                let apply =
                    |head: &mut Head| head.apply(&digest.unwrap_or_else(|| Digest::of(frame)).changes, now);
                return self.extend(event, frame.header.hash(), apply, now);
            }
            Event::Sealed { next, .. } => {
                return self.extend(event, seal_id(next), |head| head.view.seal(), now);
            }
            Event::Reorg(_) => self.term.iter().for_each(Term::close_turns),
            Event::Epoch(_)
            | Event::Heartbeat
            | Event::Origins(_)
            | Event::Configured(_)
            | Event::Prioritised(_)
            | Event::Extract(_)
            | Event::Verified { .. }
            | Event::Final { .. } => {}
        }
        self.head.view.observe(event);
        self.head.advance(event, now);
        if let (Event::Reorg(reorg), Some(term)) = (event, &mut self.term) {
            tracing::info!(
                fork = reorg.fork.slot(),
                transactions = reorg.redo.transactions(),
                "redoing a reorg"
            );
            term.reorged(&self.head, now, &mut self.effects);
        }
    }

    /// Nothing passes a redo until its keys are known, so a standby must not begin to read them only when it takes over.
    fn read_owed_keys(&mut self) {
        let is_due = self.head.redo.is_some() && self.lease.is_some() && self.term.is_none();
        let branch = is_due.then(|| self.head.tip.env().branch);
        if std::mem::replace(&mut self.reading_keys_of, branch) != branch {
            self.effects.push(Effect::ReadOwedKeys(branch.and_then(|_| self.head.redo_start(None))));
        }
    }

    /// Follows a frame or a seal. The view has it already if this run issued it, and otherwise needs `apply`.
    fn extend(&mut self, event: &Event, id: B256, apply: impl FnOnce(&mut Head), now: Instant) {
        if !self.term.as_mut().is_some_and(|term| term.confirm(id, now, &mut self.effects)) {
            self.step_down();
            apply(&mut self.head);
        }
        self.head.advance(event, now);
    }

    fn change_epoch(&mut self, lease: &Lease, now: Instant) {
        self.step_down();
        self.lease = Some(lease.clone());
        if lease.holder.as_ref() == Some(&self.name) {
            let position = self.head.tip.position();
            tracing::info!(epoch = lease.epoch, slot = position.slot, frame = position.index, "building");
            self.term = Some(Term::begin(lease.epoch, &self.head, self.pool_bytes, now, &mut self.effects));
        }
    }

    /// Gateways send the pool's transactions to the next builder themselves.
    fn step_down(&mut self) {
        if let Some(term) = self.term.take() {
            tracing::info!(epoch = term.epoch, "no longer building");
            term.close_turns();
            self.head.discard_uncommitted();
            self.head.cold.clear_waiters();
            self.effects.push(Effect::Serve(None));
        }
    }

    fn install(&mut self, fetched: Fetched, now: Instant) {
        let keys = match self.head.view.install(fetched) {
            Ok(keys) => keys,
            Err(keys) => return self.retry(keys, now),
        };
        for waiters in keys.iter().map(|key| self.head.cold.arrived(key)) {
            if let Some(term) = &mut self.term {
                term.key_arrived(waiters);
            }
        }
    }

    fn retry(&mut self, keys: Vec<ChainKey>, now: Instant) {
        for waiter in self.head.cold.retry(keys, now) {
            self.term.iter_mut().for_each(|term| term.key_failed(waiter));
        }
    }
}

/// Identifies a seal by the slot that it opens, which commits to the sealed record too.
pub fn seal_id(next: &SlotEnv) -> B256 {
    codec::digest("seal", next)
}
