//! Whether to take a new transaction. No I/O.
//!
//! A long queue is not overload: a burst, a takeover and a reorg each leave one, and it drains. Overload is
//! a queue that stays long and does not shrink. Only then is the queue cut to what can be served promptly.
//! A contract that most of the offered transactions call is shed first. Otherwise the decision ignores what a
//! transaction does, so no kind of traffic is shed before another.

use crate::{
    pending::{Pending, Sender},
    pool::{Fit, Pool, SENDER_LIMIT},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Refusal};
use foldhash::HashMap;
use std::time::{Duration, Instant};

#[cfg(test)]
mod tests;

const WINDOW: Duration = Duration::from_millis(250);
/// While shedding, the queue holds what is served in this time.
const TARGET_WAIT: Duration = Duration::from_millis(40);
/// How many windows a long queue gets to reach a new low.
const GRACE_WINDOWS: u32 = 3;
/// A queue that is shorter than this is never cut, so that frames stay large enough to be efficient.
const SHORTEST_LIMIT: usize = 256;
/// During a storm on one contract, other transactions are taken until the queue is this many times its limit.
const BYSTANDER_ROOM: usize = 3;

pub fn overloaded(retry_after: Duration) -> Refusal {
    Refusal::Overloaded { retry_after_ms: retry_after.as_millis() as u32 }
}

pub struct Admission {
    memory_bytes: usize,
    window: Window,
    /// The previous window's [`Window::shortest`].
    previous_shortest: usize,
    bad_windows: u32,
    /// How many runnable transactions may wait, while shedding.
    limit: Option<usize>,
    /// Each sender's lowest nonce that was shed in this window, and in the one before.
    shed: [HashMap<Sender, u64>; 2],
    /// What most of the previous window's transactions called.
    stormed: Option<Target>,
}

type Target = (Chain, Option<Address>);

struct Window {
    started: Instant,
    served: usize,
    /// The fewest runnable transactions that a frame left behind.
    shortest: usize,
    hit_limit: bool,
    offered: usize,
    /// A running majority vote: the only target that can have most of the offers, and its lead over the rest.
    leader: Option<Target>,
    lead: usize,
}

impl Window {
    fn new(started: Instant) -> Self {
        Self { started, served: 0, shortest: usize::MAX, hit_limit: false, offered: 0, leader: None, lead: 0 }
    }

    fn note_offer(&mut self, target: Target) {
        self.offered += 1;
        if self.lead == 0 {
            self.leader = Some(target);
        }
        self.lead = if self.leader == Some(target) { self.lead + 1 } else { self.lead - 1 };
    }

    /// Among even traffic the lead stays near zero. A tenth of all offers takes a share of about 55%.
    fn stormed(&self) -> Option<Target> {
        self.leader.filter(|_| self.lead * 10 > self.offered)
    }
}

impl Admission {
    pub fn new(memory_bytes: usize, now: Instant) -> Self {
        let window = Window::new(now);
        Self {
            memory_bytes,
            window,
            previous_shortest: 0,
            bad_windows: 0,
            limit: None,
            shed: Default::default(),
            stormed: None,
        }
    }

    pub fn is_shedding(&self) -> bool {
        self.limit.is_some()
    }

    /// `closed` means that the log takes no frames for now.
    pub fn check(&mut self, pending: &Pending, pool: &Pool, closed: bool) -> Result<(), Refusal> {
        let target = (pending.transaction.home, pending.transaction.envelope.to());
        self.window.note_offer(target);
        // Bystanders get room beyond the limit, so that the storm's excess alone is refused.
        let room = if self.stormed.is_some_and(|stormed| stormed != target) { BYSTANDER_ROOM } else { 1 };
        let at_limit = self.limit.is_some_and(|limit| pool.runnable() >= room * limit);
        let admitted = match pool.fit(pending) {
            // The pool merges a copy. Refusing it here would call a waiting transaction refused.
            Fit::Occupied => true,
            // Refusing it would strand the ones that were taken, so it may use the spare memory.
            Fit::FillsGap => pool.bytes() < 2 * self.memory_bytes,
            Fit::Last { ahead } => {
                self.window.hit_limit |= at_limit;
                let has_room = ahead < SENDER_LIMIT && pool.bytes() < self.memory_bytes;
                has_room && !at_limit && !closed && !self.follows_shed_nonce(pending)
            }
        };
        if !admitted {
            self.note_shed(pending);
            return Err(overloaded(WINDOW));
        }
        for shed in self.shed.iter_mut().filter(|shed| !shed.is_empty()) {
            if shed.get(&pending.sender()) == Some(&pending.nonce) {
                shed.remove(&pending.sender());
            }
        }
        Ok(())
    }

    /// The sender's later nonces are then refused at once, instead of waiting seconds for this one.
    pub fn note_shed(&mut self, pending: &Pending) {
        if !self.follows_shed_nonce(pending) {
            self.shed[0].insert(pending.sender(), pending.nonce);
        }
    }

    fn follows_shed_nonce(&self, pending: &Pending) -> bool {
        self.shed.iter().any(|shed| shed.get(&pending.sender()).is_some_and(|nonce| *nonce < pending.nonce))
    }

    /// Notes that the pool had a turn, in which it finished `served` transactions and left `waiting`.
    pub fn record(&mut self, served: usize, waiting: usize) {
        self.window.served += served;
        self.window.shortest = self.window.shortest.min(waiting);
    }

    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - self.window.started;
        if elapsed < WINDOW {
            return;
        }
        let window = std::mem::replace(&mut self.window, Window::new(now));
        self.stormed = window.stormed();
        self.shed.swap(0, 1);
        self.shed[0].clear();

        // A window in which the pool had no turn says nothing about capacity.
        let previous = std::mem::replace(&mut self.previous_shortest, window.shortest);
        if window.shortest == usize::MAX {
            (self.limit, self.bad_windows) = (None, 0);
            return;
        }
        let prompt = (window.served as f64 * TARGET_WAIT.div_duration_f64(elapsed)) as usize;
        let prompt = prompt.max(SHORTEST_LIMIT);
        let is_bad = window.shortest > prompt && window.shortest >= previous;
        self.bad_windows = if is_bad { self.bad_windows + 1 } else { 0 };
        self.limit = (window.hit_limit || self.bad_windows >= GRACE_WINDOWS).then_some(prompt);
    }
}
