//! What a caller asks of one call to the engine, and what it gets back.

use crate::Load;
use alloy_primitives::Address;
use flotilla_protocol::{Batch, Chain, Key, Refusal};
use std::time::Duration;

/// How much one call may do.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A transaction is included only if its gas limit fits in what the batch has left of this.
    pub gas: u64,
    /// Nor is one whose gas limit is above this.
    pub transaction_gas: u64,
    /// No transaction is included once the batch has reached either part of this. So it ends at most one above.
    pub load: Load,
    /// No transaction starts to execute after this long, except that the first always does. One contended
    /// contract is sure of a third of it, and finishing what workers have run may overrun it by as much.
    /// A transaction that takes a quarter of it runs aside. With `Duration::MAX`, nothing is throttled or run aside.
    pub time: Duration,
    pub order: Order,
}

impl Limits {
    pub const NONE: Self = Self {
        gas: u64::MAX,
        transaction_gas: u64::MAX,
        load: Load::MAX,
        time: Duration::MAX,
        order: Order::Free,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Other senders pass a transaction that has to wait.
    Free,
    /// Nothing passes a transaction that has to wait, and nothing is throttled.
    /// Later transactions still report their missing keys. Work that has begun may overrun the time limit tenfold.
    Strict,
    /// Like `Free`, but once a transaction is left out, for any reason, so are its signer's later ones on every chain.
    BySigner,
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// Transactions keep the order in which they were offered. `revisions` is zero.
    pub batch: Batch,
    /// Every transaction that is not in the batch, by its place in the offer, ascending.
    pub left_out: Vec<(usize, LeftOut)>,
    pub load: Load,
    /// Keys that later calls will probably need. Nothing waits for them, and some may be in memory.
    pub wanted: Vec<(Chain, Key)>,
}

/// Why a transaction is not in the batch. It has had no effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeftOut {
    /// It is invalid at this point of the order. That includes a nonce that is too high.
    Refused(Refusal),
    /// These keys are not in memory. Offer it again once they are; it may then ask for more.
    /// A transaction that would be `Behind` reports its missing keys instead, if it has any.
    Missing(Vec<(Chain, Key)>),
    /// It must follow an earlier transaction that has to wait: its sender's, or any in strict order.
    Behind,
    /// The call ran out of gas, load or time, or it could not keep this one's place.
    NoRoom,
    /// It is long, and is executing off to the side. Offer it again in each call.
    Running,
    /// This contract has used its share of the serial path for now.
    Throttled { chain: Chain, contract: Address },
    /// Executing it panicked.
    Panicked,
}

impl LeftOut {
    /// Whether the transaction is expected back, so that those which must follow it wait too.
    pub fn will_return(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Panicked)
    }
}
