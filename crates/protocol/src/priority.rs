//! The calls that the operator has named to go first, such as an order book's cancels.
//!
//! They decide only where a transaction waits. So no record has them, and a redo knows nothing of them.

use crate::Chain;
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

    pub fn cover(&self, call: &PriorityCall) -> bool {
        self.calls.binary_search(call).is_ok()
    }
}

impl PriorityCall {
    /// What the operator would have to name. Only what a transaction itself calls counts, since that is all that its
    /// bytes show.
    pub fn of(chain: Chain, to: Option<Address>, input: &[u8], gas_limit: u64) -> Option<Self> {
        let (address, selector) = to.zip(input.first_chunk()).filter(|_| gas_limit <= PRIORITY_GAS)?;
        Some(Self { chain, address, selector: selector.into() })
    }
}

impl fmt::Display for PriorityCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.chain, self.address, self.selector)
    }
}
