//! What a call can fail with. Clients match on codes and messages, so both follow geth's where it has one.

use crate::render::Json;
use alloy_primitives::{Bytes, TxHash, U64};
use alloy_sol_types::{Panic, Revert, SolError};
use flotilla_machine::IChains;
use flotilla_protocol::{Chain, Overload, Refusal, Slot, codec::DecodeError, rpc::shard::ShardError};
use flotilla_view::{Distrust, FetchError};
use serde::Serialize;

#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    #[error("parse error")]
    Parse,
    #[error("{0}")]
    InvalidRequest(String),
    #[error("the method {0} does not exist/is not available{1}")]
    MethodNotFound(String, &'static str),
    #[error("{0}")]
    InvalidParams(String),
    #[error("this method needs a chain: use /chain/<n>")]
    NoChain,

    /// The transaction will not execute unless it is sent again.
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("invalid sender: invalid chain id for signer: have {signed} want {url}")]
    OtherChain { signed: u64, url: u64 },
    /// geth's answer to a plain send of bytes that have executed.
    #[error("already known")]
    AlreadyKnown,
    /// A sync send's. Callers take -32000 for a refusal, and viem reports geth's words as a nonce that is too low.
    #[error("already executed: another send of these bytes ran as {0}")]
    AlreadyExecuted(TxHash),
    /// Code 4 would make viem fetch that other copy's receipt, and report it as this send's.
    #[error("this send had no effect, but another of these bytes may have executed, or may yet: {cause}")]
    NoEffect { hash: TxHash, cause: String },
    /// EIP-7966's code 4. It is never a refusal.
    #[error("the transaction was accepted but has no receipt, and may yet execute: {cause}")]
    OutcomeUnknown { hash: TxHash, cause: String },
    /// For a send that was turned away when the history was out of reach. It has the code of one of the last two.
    #[error(
        "the outcome is unknown: this send was not accepted ({reason}), and the gateway cannot tell now whether an earlier \
         one executed"
    )]
    Unscreened { hash: TxHash, retry_after_ms: u32, reason: &'static str, as_no_effect: bool },
    /// EIP-7966's code 5.
    #[error("the transaction was not accepted: this gateway is stopping, or is not in touch with a builder")]
    NotReady(TxHash),
    /// EIP-7966's code 6.
    #[error("nonce too high: next nonce {expected}, tx nonce {got}")]
    NonceGap { expected: u64, got: u64 },

    #[error("execution reverted{}", revert_reason(.0).map_or(String::new(), |reason| format!(": {reason}")))]
    Reverted(Bytes),
    /// A call that was invalid, or that stopped without reverting.
    #[error("{0}")]
    Execution(String),
    /// An error to which `eth_simulateV1` gives a code of its own.
    #[error("{1}")]
    Simulation(i32, String),
    #[error("header not found")]
    UnknownBlock,
    #[error("header not found: this network's blocks start at {0}")]
    BeforeGenesis(u64),
    #[error("transaction not found")]
    UnknownTransaction,
    #[error("filter not found")]
    UnknownFilter,
    /// A feed's cursor is on an abandoned branch that the gateway does not hold. Each kind of feed has its own answer.
    #[error("filter not found")]
    BranchLost,
    #[error(
        "a reorg removed more logs than the cursor carries, and this gateway does not have them: discard all logs from \
         block {from} on, and go on with this error's cursor"
    )]
    RemovalsUnknown { from: Slot, cursor: Bytes },
    #[error(
        "release 0.4.0 made this cursor inside a block, and its place there is not known: discard all logs from block \
         {from} on, and go on with this error's cursor"
    )]
    AmbiguousCursor { from: Slot, cursor: Bytes },
    #[error(
        "a reorg has replaced blocks below this old cursor's start, and it does not say whether it should give those: \
         discard all logs from block {from} on, and go on with this error's cursor, which gives nothing earlier"
    )]
    UnknownStart { from: Slot, cursor: Bytes },
    #[error("the cursor is from another network, or from final blocks that a restore gave up")]
    OtherHistory,
    #[error("unknown account: this node holds no keys, so sign locally and use eth_sendRawTransaction")]
    NoKeys,
    #[error("historical state is not available: the kept window starts at block {oldest}")]
    Pruned { oldest: Slot },
    #[error("this follower does not hold chain {0}")]
    NotFollowed(Chain),
    /// The same request would fail again.
    #[error("{0}")]
    Limit(String),
    /// Another node did not answer, or this one is out of touch. The same request may work later.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// A chain node had no turn for it.
    #[error("unavailable: {0}")]
    ChainNodeBusy(String),
    /// The state that a read began on has since been abandoned or released. The gateway tries again.
    #[error("unavailable: the chain changed during the request")]
    Superseded,
    /// A read's time ran out behind replies that its client had yet to take. The gateway tries again once it has.
    #[error("unavailable: the connection's earlier replies are still unread")]
    SlowClient,
    /// A read named the open block by number or hash. The gateway tries again once that is sealed.
    #[error("unavailable: block {0} has not been sealed in time")]
    Unsealed(Slot),
    /// A proof needs a verified slot to be final. The gateway tries again then.
    #[error("unavailable: block {0} has not become final in time")]
    Unfinal(Slot),
    /// A `pending` nonce depends on a redo. The gateway tries again for a while.
    #[error("unavailable: the next nonce is not known yet: a redo may still use it")]
    NonceOwed,
    /// The same for a call.
    #[error("unavailable: a redo may still change what this call reads")]
    StateOwed,
    /// The same for a transaction's lookup.
    #[error("unavailable: a reorg revoked the transaction, and the redo has yet to reach it")]
    TransactionOwed,
    #[error("unavailable: the next nonce is not known yet: an authorization in transaction {0} may use it")]
    NonceCarried(TxHash),
    #[error("internal error: {0}")]
    Internal(String),
    /// The error object that a full gateway gave.
    #[error("{0}")]
    Relayed(Box<Json>),
    /// Another of these, as its code and its error object.
    #[error("{1}")]
    Rendered(i32, Box<Json>),
}

impl RpcError {
    /// The gateway has no room for a read.
    pub const OVERLOADED: Self = Self::overloaded(Overload::Reads);

    pub const fn overloaded(reason: Overload) -> Self {
        Self::Refused(Refusal::Overloaded { retry_after_ms: crate::limits::RETRY_AFTER_MS, reason })
    }

    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub fn invalid_params(cause: impl ToString) -> Self {
        Self::InvalidParams(cause.to_string())
    }

    /// Turns the slot that it names into the number that clients know. Only a read's last step calls this.
    pub fn numbered(mut self, first: flotilla_protocol::FirstBlock) -> Self {
        if let Self::RemovalsUnknown { from: slot, .. }
        | Self::AmbiguousCursor { from: slot, .. }
        | Self::UnknownStart { from: slot, .. }
        | Self::Pruned { oldest: slot }
        | Self::Unsealed(slot)
        | Self::Unfinal(slot) = &mut self
        {
            *slot = first.number(*slot);
        }
        self
    }

    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Refused(Refusal::Overloaded { .. }))
    }

    pub fn is_over_quota(&self) -> bool {
        matches!(self, Self::Refused(Refusal::Overloaded { reason: Overload::Quota, .. }))
    }

    pub fn code(&self) -> i32 {
        match self {
            Self::Reverted(_) => 3,
            Self::OutcomeUnknown { .. } | Self::Unscreened { as_no_effect: false, .. } => 4,
            Self::AlreadyExecuted(_) => -32010,
            Self::NoEffect { .. } | Self::Unscreened { .. } => -32011,
            Self::NotReady(_) => 5,
            Self::NonceGap { .. } => 6,
            Self::Simulation(code, _) | Self::Rendered(code, _) => *code,
            Self::Parse => -32700,
            Self::InvalidRequest(_) | Self::NoChain => -32600,
            Self::MethodNotFound(..) => -32601,
            Self::InvalidParams(_) | Self::Refused(Refusal::Malformed(_)) => -32602,
            Self::Internal(_) | Self::Relayed(_) => -32603,
            Self::Unavailable(_)
            | Self::ChainNodeBusy(_)
            | Self::Superseded
            | Self::Unsealed(_)
            | Self::Unfinal(_)
            | Self::NonceOwed
            | Self::StateOwed
            | Self::TransactionOwed
            | Self::NonceCarried(_) => -32002,
            Self::Limit(_) | Self::Refused(Refusal::Overloaded { .. }) => -32005,
            _ => -32000,
        }
    }

    /// Renders it now, if that can take long.
    pub fn rendered(self) -> Self {
        match self {
            Self::Reverted(_) => Self::Rendered(self.code(), self.into_json().into()),
            short => short,
        }
    }

    /// Whether a call failed for this reason, here or on the full gateway that ran it.
    pub fn says(&self, refusal: &Refusal) -> bool {
        match self {
            Self::Execution(message) => *message == refusal.to_string(),
            Self::Relayed(object) | Self::Rendered(_, object) => {
                serde_json::from_str::<serde_json::Value>(object.start())
                    .is_ok_and(|error| error["message"] == refusal.to_string())
            }
            _ => false,
        }
    }

    pub fn into_json(self) -> Json {
        if let Self::Relayed(object) | Self::Rendered(_, object) = self {
            return *object;
        }
        let data = match &self {
            Self::Reverted(output) => Some(Data::Output(output)),
            Self::OutcomeUnknown { hash, .. }
            | Self::NotReady(hash)
            | Self::NoEffect { hash, .. }
            | Self::AlreadyExecuted(hash) => Some(Data::Hash(hash)),
            Self::RemovalsUnknown { from, cursor }
            | Self::AmbiguousCursor { from, cursor }
            | Self::UnknownStart { from, cursor } => {
                Some(Data::Resume { from_block: U64::from(*from), cursor })
            }
            Self::NonceGap { expected, .. } => Some(Data::Nonce(U64::from(*expected))),
            &Self::Refused(Refusal::Overloaded { retry_after_ms, reason }) => {
                Some(Data::Retry { hash: None, retry_after_ms, reason: reason.name() })
            }
            &Self::Unscreened { hash, retry_after_ms, reason, .. } => {
                Some(Data::Retry { hash: Some(hash), retry_after_ms, reason })
            }
            Self::Refused(Refusal::Expired) => Some(Data::Reason { reason: "expired" }),
            _ => None,
        };
        Json::of(&Object { code: self.code(), data, message: self.to_string() })
    }
}

#[derive(Serialize)]
struct Object<'a> {
    code: i32,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<Data<'a>>,
    message: String,
}

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
enum Data<'a> {
    Output(&'a Bytes),
    Hash(&'a TxHash),
    Nonce(U64),
    Resume {
        from_block: U64,
        cursor: &'a Bytes,
    },
    Reason {
        reason: &'static str,
    },
    Retry {
        #[serde(skip_serializing_if = "Option::is_none")]
        hash: Option<TxHash>,
        retry_after_ms: u32,
        reason: &'static str,
    },
}

impl From<DecodeError> for RpcError {
    fn from(error: DecodeError) -> Self {
        Self::Internal(error.to_string())
    }
}

impl From<tokio::task::JoinError> for RpcError {
    fn from(panic: tokio::task::JoinError) -> Self {
        Self::Internal(panic.to_string())
    }
}

impl From<FetchError> for RpcError {
    fn from(error: FetchError) -> Self {
        match error {
            FetchError::Refused { error: ShardError::Pruned { oldest }, .. } => Self::Pruned { oldest },
            FetchError::Refused { error: ShardError::Busy, .. } => Self::ChainNodeBusy(error.to_string()),
            // These causes can have an internal address, which is not for clients.
            FetchError::Unreachable { node, cause }
            | FetchError::Distrusted { node, cause: Distrust::Unknown(cause) } => {
                tracing::debug!(node, cause, "a read failed");
                Self::Unavailable(format!("chain node {node} gave no usable answer"))
            }
            error => Self::unavailable(error),
        }
    }
}

/// The text of a Solidity `Error(string)` or `Panic(uint256)`, or of the system contract's errors.
pub fn revert_reason(output: &[u8]) -> Option<String> {
    if let Ok(revert) = Revert::abi_decode(output) {
        Some(revert.reason)
    } else if let Ok(panic) = Panic::abi_decode(output) {
        Some(panic.as_geth_str().into_owned())
    } else if let Ok(IChains::UndeclaredChain { chainId }) = SolError::abi_decode(output) {
        Some(format!("chain {chainId} is not declared: eth_createAccessList gives the declaration"))
    } else if let Ok(IChains::UnknownChain { chainId }) = SolError::abi_decode(output) {
        Some(format!("no chain has the id {chainId}"))
    } else if let Ok(IChains::LegFailed { index, chainId }) = SolError::abi_decode(output) {
        Some(format!("leg {index}, on chain {chainId}, failed with no reason"))
    } else if let Ok(IChains::NoCode { chainId, target }) = SolError::abi_decode(output) {
        Some(format!("{target} has no code on chain {chainId}"))
    } else {
        None
    }
}
