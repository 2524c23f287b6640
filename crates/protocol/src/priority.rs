//! The calls that the operator has named to go first, such as an order book's cancels.
//!
//! They decide only where a transaction waits. So no record has them, and a redo knows nothing of them.

use crate::{Chain, Transaction};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, Selector};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Every gateway and every snapshot of the log has them all.
pub const MAX_PRIORITY_CALLS: usize = 256;
/// A call that asks for more gas than this has no priority.
pub const PRIORITY_GAS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PriorityCall {
    pub chain: Chain,
    pub address: Address,
    pub selector: Selector,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Priorities {
    /// Counts the operator's changes to them.
    pub version: u64,
    /// In ascending order.
    pub calls: Vec<PriorityCall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPriorities {
    #[error("at most {MAX_PRIORITY_CALLS} calls can have priority")]
    TooMany,
    #[error("the priority calls are not in ascending order")]
    Unsorted,
    #[error("this network has no chain {0}")]
    NoSuchChain(Chain),
}

impl Priorities {
    pub fn are_unset(&self) -> bool {
        self.version == 0
    }

    /// For a network of so many chains.
    pub fn check(&self, chains: u8) -> Result<(), BadPriorities> {
        match self.calls.last() {
            _ if self.calls.len() > MAX_PRIORITY_CALLS => Err(BadPriorities::TooMany),
            _ if !self.calls.is_sorted() => Err(BadPriorities::Unsorted),
            Some(last) if last.chain.number() > chains => Err(BadPriorities::NoSuchChain(last.chain)),
            _ => Ok(()),
        }
    }

    /// Only what the transaction itself calls counts, since that is all that its bytes show.
    pub fn cover(&self, transaction: &Transaction) -> bool {
        let (chain, envelope) = (transaction.home, &transaction.envelope);
        let is_named = |(address, selector): (Address, &[u8; 4])| {
            self.calls.binary_search(&PriorityCall { chain, address, selector: selector.into() }).is_ok()
        };
        !self.calls.is_empty()
            && envelope.gas_limit() <= PRIORITY_GAS
            && envelope.to().zip(envelope.input().first_chunk()).is_some_and(is_named)
    }
}

impl fmt::Display for PriorityCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.chain, self.address, self.selector)
    }
}
