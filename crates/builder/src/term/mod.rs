//! One epoch of building: what comes in from gateways, and what the log makes of what goes out. No I/O.
//!
//! The builder runs ahead of the log. At a reorg it returns its unconfirmed transactions to the pool, and
//! starts a new run of frames from the fork.

mod build;
mod crowd;
mod execute;
mod flights;
mod gait;
mod patience;
mod pressure;
mod redo;
mod time;

use crate::{
    Curfew,
    admission::Admission,
    budget::Budget,
    chase::Chase,
    effect::{Effect, RunStart},
    executor::Executor,
    head::Head,
    lobby::{self, Gap, Lobby, SHED_RETRY, Terms},
    outbox::Outbox,
    pending::Pending,
    pool::{Fit, Pool, Ticket},
    turns::Turns,
};
use alloy_primitives::{B256, TxHash};
use crowd::Crowd;
use flights::Flights;
use flotilla_engine::LeftOut;
use flotilla_machine::exit;
use flotilla_protocol::{ChainIds, Epoch, Overload, Refusal, Rules, SlotEnv};
use gait::Gait;
use pressure::Gauge;
use redo::{Redoing, may_be_owed};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// With this many refusals waiting for the log, no more transactions are read from gateways.
const MAX_HELD_REFUSALS: usize = 1 << 17;

pub struct Term {
    pub epoch: Epoch,
    pub lobby: Arc<Lobby>,
    pool: Pool,
    exits: exit::Form,
    chase: Chase,
    admission: Admission,
    gauge: Gauge,
    outbox: Outbox,
    run: Run,
    /// If it took over during a redo: how many transactions at the end of that, or of any that replaces it, need
    /// no trial.
    trusted: Option<u64>,
    /// The long call for which the engine last had keys reserved.
    reserving: Option<TxHash>,
    gait: Gait,
    crowd: Crowd,
    /// The mean in the last frame of new transactions.
    gas_each: u64,
    /// False while the log's disks are nearly full.
    pub log_has_room: bool,
    /// When the log was last found to have no leader.
    pub leaderless_at: Option<Instant>,
}

struct Run {
    /// `None` between a seal and the publisher's word on which slot that opened.
    env: Option<SlotEnv>,
    budget: Budget,
    flights: Flights,
    redo: Option<Redoing>,
    redo_cursor: u64,
    seal_at: Instant,
    /// When its newest frame began to execute.
    frame_began: Instant,
    /// When to try again, after an attempt that made no frame, unless new transactions come.
    retry_at: Option<Instant>,
    /// See [`flotilla_engine::Engine::needs_slot`].
    is_slot_needed: bool,
}

/// What admission needs to know of the head.
#[derive(Clone, Copy)]
struct Room {
    closed: bool,
    slot_gas_limit: u64,
    curfew: Curfew,
    ids: ChainIds,
}

impl Run {
    fn start(
        epoch: Epoch,
        head: &Head,
        trusted: Option<u64>,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let redo = head.redo_start(trusted);
        let budget = Budget::after(head.tip.record());
        // A slot that another builder may have filled ends now, so that nobody waits for room.
        let may_continue = budget.is_ample(&head.params, head.tip.record())
            && redo.as_ref().is_none_or(|redo| redo.open_frames.is_empty());
        let run = Self {
            env: Some(head.tip.env().clone()),
            budget: if redo.is_some() { Budget::in_redo(head.tip.record()) } else { budget },
            flights: Flights::new(Turns::new(head.view.writer(), &head.tip)),
            redo: redo.as_ref().map(|start| Redoing::new(start, head, now)),
            redo_cursor: head.redo_cursor,
            seal_at: if may_continue {
                head.opened + Duration::from_millis(head.params.slot_ms)
            } else {
                now
            },
            frame_began: now,
            retry_at: None,
            is_slot_needed: false,
        };
        let start = RunStart { epoch, tip: head.tip.clone(), redo };
        effects.push(Effect::StartRun(start.into()));
        run
    }
}

impl Term {
    pub fn begin(
        epoch: Epoch,
        head: &Head,
        pool_bytes: usize,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) -> Self {
        assert!(head.tip.env().rules >= Rules::V6, "the log gives no epoch before its cutover");
        let trusted = head.redo.is_some().then_some(head.redo_untouched);
        let mut gauge = Gauge::new(head.tuning, now);
        if epoch > 1 {
            gauge.disturb(now);
            gauge.took_over_at = Some(now);
        }
        let lobby = Arc::new(Lobby::new(Terms {
            deadline: gauge.deadline(now),
            is_recovering: gauge.is_recovering(now),
            bottleneck: Overload::Execution,
            reserving: None,
            through: head.index,
        }));
        effects.push(Effect::Serve(Some((epoch, lobby.clone()))));
        Self {
            epoch,
            lobby,
            pool: Pool::new(gauge.tuning),
            exits: exit::Form::of(&head.params),
            chase: Chase::default(),
            admission: Admission::new(pool_bytes, now),
            gauge,
            outbox: Outbox::default(),
            run: Run::start(epoch, head, trusted, now, effects),
            trusted,
            reserving: None,
            gait: Gait::Single(0),
            crowd: Crowd::new(now),
            gas_each: 0,
            log_has_room: true,
            leaderless_at: None,
        }
    }

    /// When the oldest frame or seal that the log has not confirmed was issued.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.outbox.unconfirmed_since()
    }

    /// When the oldest frame that a worker still has began.
    pub fn executing_since(&self) -> Option<Instant> {
        self.run.flights.began().map(|(oldest, _)| oldest)
    }

    /// Call it before the view is rewound. The run must then be replaced, or the term dropped.
    pub fn close_turns(&self) {
        self.run.flights.turns.close();
    }

    pub fn wants_transactions(&self) -> bool {
        self.outbox.refusals() < MAX_HELD_REFUSALS
    }

    pub fn submit(&mut self, head: &Head, mut transactions: Vec<Pending>, now: Instant) {
        self.receive(&mut transactions, now);
        let room = self.room(head);
        transactions.into_iter().for_each(|pending| self.consider(head, pending, room));
    }

    fn receive(&mut self, transactions: &mut [Pending], now: Instant) {
        self.gauge.submitted(transactions, now);
        self.close_gaps();
        transactions.iter_mut().for_each(|pending| self.pool.number(pending));
        self.run.retry_at = None;
    }

    /// Drops what the lobby has refused.
    fn close_gaps(&mut self) {
        self.lobby.take_gaps().into_iter().for_each(|gap| self.close_gap(gap));
    }

    fn close_gap(&mut self, Gap { sender, nonce, reason }: Gap) {
        let evicted = self.pool.evict_refused(sender, nonce);
        self.shed(evicted, reason);
    }

    fn room(&self, head: &Head) -> Room {
        Room {
            closed: self.is_closed(head),
            slot_gas_limit: head.params.settings(head.settings).slot_gas_limit,
            curfew: head.curfew(),
            ids: head.params.chain_ids,
        }
    }

    fn consider(
        &mut self,
        head: &Head,
        pending: Pending,
        Room { closed, slot_gas_limit, curfew, ids }: Room,
    ) {
        if pending.is_refused() {
            return;
        }
        if let Some(held) = self.run.flights.holder_of(&pending) {
            return held.push((pending, None));
        }
        let checked = if u64::from(pending.gas_limit) > slot_gas_limit {
            Err(Refusal::Invalid("exceeds block gas limit".into()))
        } else if curfew.bars(&pending.transaction, ids) && self.pool.fit(&pending) != Fit::Occupied {
            Err(Overload::Paused.retry_in(SHED_RETRY))
        } else {
            let start = head.params.key_start().under(head.tip.env().rules);
            let next_nonce = || pending.sender().next_nonce(start, &head.view);
            let is_owed = |nonce| may_be_owed(head, &self.pool, (pending.sender(), nonce));
            self.admission.forget_spent(&pending, next_nonce, is_owed);
            self.admission.check(&pending, &self.pool, closed)
        };
        match checked {
            Ok(()) => self.admit(pending),
            Err(refusal) => self.outbox.refuse(pending, refusal),
        }
    }

    /// Each comes with its refusal if a trial has set it aside.
    fn reconsider(&mut self, head: &Head, held: impl IntoIterator<Item = (Pending, Option<Refusal>)>) {
        let room = self.room(head);
        for (pending, refusal) in held {
            match refusal {
                Some(refusal) => self.set_aside(pending, refusal),
                None => self.consider(head, pending, room),
            }
            self.run.retry_at = None;
        }
    }

    fn admit(&mut self, mut pending: Pending) {
        self.outbox.withdraw_for(&mut pending);
        let (sender, is_reserving) = (pending.sender(), self.is_reserving(&pending));
        match self.pool.insert(pending) {
            // Behind the writers that it holds up, it would get no turn before its reservation lapsed.
            Ok(()) if is_reserving => self.pool.put_first(sender),
            Ok(()) => {}
            // Its client may have signed another as soon as it heard.
            Err(pending) if self.pool.is_refused(sender, pending.nonce) => {
                self.close_gap(Gap { sender, nonce: pending.nonce, reason: Overload::Execution });
                self.admit(pending);
            }
            Err(pending) => self.outbox.refuse(self.pool.contest(pending, self.exits), Refusal::NonceTaken),
        }
    }

    fn is_reserving(&self, pending: &Pending) -> bool {
        self.reserving.is_some_and(|hash| hash == pending.transaction.hash)
    }

    pub fn key_arrived(&mut self, waiters: impl Iterator<Item = Ticket>) {
        self.chase.key_arrived(&mut self.pool, waiters);
    }

    pub fn chase(&mut self, head: &mut Head, executor: &mut Executor, now: Instant) {
        let env = self.run.env.as_ref().unwrap_or(head.tip.env());
        self.chase.advance(&mut self.pool, &mut head.cold, executor.missing_keys(&head.view, env), now);
    }

    pub fn key_failed(&mut self, waiter: Ticket) {
        let evicted = self.pool.evict(waiter);
        self.shed(evicted, Overload::ShardUnavailable);
    }

    /// Refuses a transaction that did not pass its trial, unless a copy that did is in the pool.
    pub fn set_aside(&mut self, mut pending: Pending, refusal: Refusal) {
        if let Some(held) = self.run.flights.holder_of(&pending) {
            return held.push((pending, Some(refusal)));
        }
        // A copy that the lobby has refused would be brought back.
        self.close_gap(Gap { sender: pending.sender(), nonce: pending.nonce, reason: Overload::Execution });
        if self.pool.fit(&pending) == Fit::Occupied {
            match self.pool.insert(pending) {
                Ok(()) => return,
                Err(rival) => pending = rival,
            }
        }
        pending.is_set_aside = true;
        self.outbox.refuse(pending, refusal);
    }

    fn shed(&mut self, evicted: impl IntoIterator<Item = Pending>, reason: Overload) {
        for pending in evicted {
            self.admission.note_shed(&pending);
            let refusal = lobby::shed(reason, pending.transaction.hash, self.reserving);
            self.outbox.refuse(pending, refusal);
        }
    }

    pub fn slot_opened(&mut self, env: SlotEnv) {
        self.run.env = Some(env);
    }

    pub fn chosen(&mut self, frame: B256, now: Instant) {
        self.outbox.choose(frame, now);
    }

    /// Whether a committed frame or seal is the next one that this run issued.
    pub fn confirm(&mut self, id: B256, now: Instant, effects: &mut Vec<Effect>) -> bool {
        self.outbox.confirm(id, now).map(|included| effects.push(Effect::Free(Box::new(included)))).is_some()
    }

    /// Starts a new run at the fork. The log takes nothing more of the old branch, so every outcome that
    /// it had not confirmed is decided again.
    pub fn reorged(&mut self, head: &Head, now: Instant, effects: &mut Vec<Effect>) {
        let run = Run::start(self.epoch, head, self.trusted, now, effects);
        let mut flights = std::mem::replace(&mut self.run, run).flights.abandon();
        // Each goes back to the front of its lines.
        for offer in flights.iter_mut().rev().filter_map(|flight| flight.offer.take()) {
            let left_out = (0..offer.len()).map(|place| (place, LeftOut::NoRoom)).collect();
            self.pool
                .settle(offer, left_out, now)
                .refused
                .into_iter()
                .for_each(|(it, why)| self.outbox.refuse(it, why));
        }
        effects.push(Effect::Free(Box::new(self.pool.end_redo())));
        self.log_has_room = true;
        self.outbox.abandon().into_iter().for_each(|pending| self.admit(pending));
        let refused = self.outbox.withdraw_refusals().into_iter();
        let refused = refused.map(|(pending, refusal)| (pending.is_set_aside.then_some(refusal), pending));
        self.reconsider(head, refused.map(|(refusal, pending)| (pending, refusal)));
        self.reconsider(head, flights.into_iter().flat_map(|flight| flight.held));
    }

    /// Whether the log takes no frames for now. A frame sent anyway would hold up the seals behind it.
    fn is_closed(&self, head: &Head) -> bool {
        is_window_full(head) || !self.log_has_room
    }
}

/// Whether `max_unfinal_slots` await finality. That is over the finality depth, so they need no further seal.
fn is_window_full(head: &Head) -> bool {
    head.view.head().slot() - 1 - head.view.final_slot() >= head.params.max_unfinal_slots
}
