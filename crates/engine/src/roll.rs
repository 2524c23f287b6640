//! Who gets a turn in one call: its limits, and the order among transactions that wait.

use crate::{Clock, LeftOut, Limits, Load, Order, Outcome};
use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_protocol::{Batch, ChainSet, Sender, TX_GAS_CAP, Transaction};
use foldhash::HashSet;
use std::time::Duration;

/// In strict order one transaction without a result wastes all the work done on later ones. So work that has
/// begun may go on for this many times the limit.
const STRICT_GRACE: u32 = 10;
/// Postponed reruns may overrun the limit by one part in this many.
const OVERRUN: u32 = 3;

#[derive(Clone)]
pub struct Deadlines {
    clock: Clock,
    new_work: Duration,
    all_work: Duration,
    overrun: Duration,
}

impl Deadlines {
    pub fn stops_new_work(&self) -> bool {
        self.clock.has_reached(self.new_work)
    }

    pub fn time_left(&self) -> Duration {
        self.new_work.saturating_sub(self.clock.now())
    }

    pub fn is_overrun(&self) -> bool {
        self.clock.has_reached(self.overrun)
    }

    pub fn stops_all_work(&self) -> bool {
        self.clock.has_reached(self.all_work)
    }
}

/// Whose transactions keep their order.
#[derive(PartialEq, Eq, Hash)]
enum Line {
    Sender(Sender),
    Signer(Address),
}

pub struct Roll {
    limits: Limits,
    pub deadlines: Deadlines,
    /// Senders that have a transaction waiting.
    waiting: HashSet<Line>,
    pub left_out: Vec<(usize, LeftOut)>,
    pub included: u64,
    pub gas_used: u64,
    /// Of the included transactions' entries.
    weight: u64,
    /// Of their keys.
    keys: Load,
    pub coinbase_used: ChainSet,
}

impl Roll {
    pub fn new(limits: Limits, clock: &Clock) -> Self {
        let grace = if limits.order == Order::Strict { STRICT_GRACE } else { 1 };
        let [new_work, all_work] =
            [1, grace].map(|times| clock.now().saturating_add(limits.time.saturating_mul(times)));
        Self {
            limits,
            deadlines: Deadlines {
                clock: clock.clone(),
                new_work,
                all_work,
                overrun: all_work.saturating_add(limits.time / OVERRUN),
            },
            waiting: HashSet::default(),
            left_out: Vec::new(),
            included: 0,
            gas_used: 0,
            weight: 0,
            keys: Load::default(),
            coinbase_used: ChainSet::default(),
        }
    }

    /// Why the transaction cannot be next, if it cannot.
    pub fn obstacle(&self, transaction: &Transaction) -> Option<LeftOut> {
        self.obstacle_for(transaction, transaction.envelope.gas_limit())
    }

    /// The same, given its gas limit. It reads the transaction only while another waits.
    #[inline]
    pub fn obstacle_for(&self, transaction: &Transaction, gas_limit: u64) -> Option<LeftOut> {
        let follows = || self.limits.order == Order::Strict || self.waiting.contains(&self.line(transaction));
        if !self.waiting.is_empty() && follows() {
            Some(LeftOut::Behind)
        } else {
            let gas = self.limits.gas.min(self.limits.transaction_gas);
            let is_too_long = gas < TX_GAS_CAP && gas_limit > gas;
            (is_too_long || self.is_full()).then_some(LeftOut::NoRoom)
        }
    }

    pub fn is_full(&self) -> bool {
        self.load().reaches(self.limits.load)
    }

    /// Whether a transaction that is left out holds up only the later ones of its own sequence of nonces.
    pub fn is_free(&self) -> bool {
        self.limits.order == Order::Free
    }

    /// Keeps gas for a transaction that has had no obstacle, until it is released.
    pub fn reserve(&mut self, gas: u64) {
        self.limits.gas -= gas;
    }

    pub fn release(&mut self, gas: u64) {
        self.limits.gas += gas;
    }

    /// `keys` covers every transaction so far.
    pub fn include(&mut self, gas_used: u64, weight: u64, keys: Load) {
        self.limits.gas -= gas_used;
        self.included += 1;
        self.gas_used += gas_used;
        self.weight += weight;
        self.keys = keys;
    }

    pub fn load(&self) -> Load {
        Load { weight: self.weight + self.keys.weight, ..self.keys }
    }

    pub fn leave_out(&mut self, index: usize, transaction: &Transaction, why: LeftOut) {
        if why.will_return() || self.limits.order == Order::BySigner {
            self.waiting.insert(self.line(transaction));
        }
        self.left_out.push((index, why));
    }

    pub fn into_outcome(self, batch: Batch) -> Outcome {
        Outcome {
            batch,
            load: self.load(),
            left_out: self.left_out,
            wanted: Vec::new(),
            coinbase_used: self.coinbase_used,
        }
    }

    fn line(&self, transaction: &Transaction) -> Line {
        match self.limits.order {
            Order::BySigner => Line::Signer(transaction.signer),
            Order::Free | Order::Strict => Line::Sender(transaction.sender()),
        }
    }
}
