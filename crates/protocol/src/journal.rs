//! The cross-chain journal: every call that left one chain for another.
//!
//! A transaction has one clock, which ticks when a crossing is entered, exits or is rolled back. Each
//! [`Call`] holds its ticks, so the calls that one chain made and received give the ordered enter, exit
//! and rollback events that it saw. That is enough to replay the chain alone.

use crate::{Chain, codec};
use alloy_primitives::{Address, Bytes, U256};
use serde::{Deserialize, Serialize};

/// A moment in one transaction.
pub type Tick = u32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub from_chain: Chain,
    pub to_chain: Chain,
    pub request: CallRequest,
    pub response: CallResponse,
    pub entered: Tick,
    pub exited: Tick,
    /// When a caller's revert undid this call, after it had succeeded.
    pub undone: Option<Tick>,
    /// Storage that the call read and wrote on `to_chain`. Only that chain's entry carries it.
    pub effects: CallEffects,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallRequest {
    pub kind: CallKind,
    /// The caller on `from_chain`, before aliasing.
    pub caller: Address,
    pub to: Address,
    #[serde(with = "codec::word")]
    pub value: U256,
    pub gas: u64,
    pub depth: u16,
    /// The chain on which `tx.origin` is the signer itself.
    pub origin_chain: Chain,
    pub input: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallKind {
    /// A leg of `run`, which acts as the signer and spends the signer's balance on the far chain.
    Leg,
    Call,
    Static,
    /// Adds the coins that waited at a proxy to its target's balance, and runs no code. The caller is the proxy.
    Sweep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallResponse {
    pub outcome: CallOutcome,
    pub gas_used: u64,
    pub gas_refunded: i64,
    pub output: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallOutcome {
    Success,
    Failure,
    /// The call touched an undeclared chain, which no caller can catch.
    Undeclared,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallEffects {
    pub reads: Vec<StorageAccess>,
    pub writes: Vec<StorageAccess>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageAccess {
    pub address: Address,
    #[serde(with = "codec::word")]
    pub slot: U256,
    #[serde(with = "codec::word")]
    pub value: U256,
}

impl Call {
    /// The call as the entry of `chain` holds it, if that chain is one of its ends.
    pub fn seen_from(&self, chain: Chain) -> Option<Self> {
        let effects = self.effects_for(chain)?.clone();
        Some(Self { request: self.request.clone(), response: self.response.clone(), effects, ..*self })
    }

    pub(crate) fn effects_for(&self, chain: Chain) -> Option<&CallEffects> {
        static NONE: CallEffects = CallEffects { reads: Vec::new(), writes: Vec::new() };
        if chain == self.to_chain { Some(&self.effects) } else { (chain == self.from_chain).then_some(&NONE) }
    }
}
