//! What gateways and operators ask of a builder. Receipts never come this way: they come from the log.

use crate::{Epoch, Refusal, request};
use alloy_primitives::{Address, Bytes, TxHash};
use serde::{Deserialize, Serialize};

/// Hands transactions to the holder of `epoch`. Sending one again in the same epoch is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub epoch: Epoch,
    /// Drawn at random when the gateway starts. Names its queue of [`Refusals`].
    pub session: u64,
    /// Counts the session's batches in this epoch from 0. The builder takes them in this order, once each.
    pub sequence: u64,
    pub transactions: Vec<Submission>,
}
request!(Submit, "builder.submit", Result<(), NotBuilding>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub raw: Bytes,
    pub signer: Address,
    /// How many earlier builders were given this transaction and did not publish it.
    pub earlier_builders: u8,
}

/// Waits for the session's refusals after the first `seen`, or returns none after a while.
/// This builder will not execute a refused transaction unless it is submitted again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusals {
    pub epoch: Epoch,
    pub session: u64,
    pub seen: u64,
}
request!(Refusals, "builder.refusals", Result<Vec<(TxHash, Refusal)>, NotBuilding>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("this builder is not building in that epoch")]
pub struct NotBuilding;

/// Makes a builder misbehave once. Honoured only in a cluster with `fault_injection`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Misbehave {
    /// Publish a value that execution did not write.
    WrongWrite,
    /// Publish the caller's half of a cross-chain call and not the callee's.
    HalfCall,
    /// From now on, abort the process on executing any transaction to this address.
    CrashOn(Address),
}
request!(Misbehave, "builder.misbehave", bool);
