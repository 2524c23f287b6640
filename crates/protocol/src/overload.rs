//! Why work is refused for load.

use crate::Refusal;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overload {
    /// The gateway has its most connections.
    Connections,
    /// The gateway has no room for more reads.
    Reads,
    /// The client's connection is not taking its receipts fast enough.
    SlowConnection,
    /// The gateway is far behind the log.
    GatewayBehind,
    /// The gateway holds its most pending transactions.
    GatewayFull,
    /// The gateway cannot check signatures fast enough.
    Signatures,
    /// The gateway cannot hand transactions to the builder fast enough.
    Forwarding,
    /// No builder has taken transactions from the gateway for some seconds.
    NoBuilder,
    /// The builder cannot execute any more for this contract, or for the network.
    Execution,
    /// Verifiers cannot keep up with any more.
    Verification,
    /// The builder takes nothing for now: the log is full, or a redo has stalled.
    Halted,
    /// The builder's pool is out of memory.
    PoolFull,
    /// The sender has its most transactions waiting.
    SenderLimit,
    /// One of the sender's earlier nonces was just refused for load.
    EarlierNonceRefused,
    /// The room for early nonces is full, and this sender takes the most.
    EarlyNonces,
    /// The log takes no frames: too many slots are not final, or its disks are full.
    LogFull,
    /// State that the transaction needs cannot be read in time.
    ShardUnavailable,
    /// The transaction needs too many rounds of reads from chain nodes.
    ColdReads,
    /// It would have to wait for a reorg's redo, which is not moving or is taking too long.
    RedoStalled,
    /// The operator has paused the network, or its bridge's checkpoints are late.
    Paused,
    /// The client has used up its quota on this gateway.
    Quota,
}

impl Overload {
    pub const fn retry_in(self, wait: Duration) -> Refusal {
        Refusal::Overloaded { retry_after_ms: wait.as_millis() as u32, reason: self }
    }

    /// As errors and metrics give it. `docs/reference/errors.md` lists these for users.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::Reads => "reads",
            Self::SlowConnection => "slow_connection",
            Self::GatewayBehind => "gateway_behind",
            Self::GatewayFull => "gateway_full",
            Self::Signatures => "signatures",
            Self::Forwarding => "forwarding",
            Self::NoBuilder => "no_builder",
            Self::Execution => "execution",
            Self::Verification => "verification",
            Self::Halted => "halted",
            Self::PoolFull => "pool_full",
            Self::SenderLimit => "sender_limit",
            Self::EarlierNonceRefused => "earlier_nonce_refused",
            Self::EarlyNonces => "early_nonces",
            Self::LogFull => "log_full",
            Self::ShardUnavailable => "shard_unavailable",
            Self::ColdReads => "cold_reads",
            Self::RedoStalled => "redo_stalled",
            Self::Paused => "paused",
            Self::Quota => "quota",
        }
    }
}
