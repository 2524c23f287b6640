//! The JSON that gateways answer with.

use crate::history::{LogsDigest, Overload, Receipt, TxState, UNSCREENED};
use alloy_primitives::{Address, B256, Bytes, U8, U32, U64};
use flotilla_protocol::{Branch, RecordHash, Slot};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

const NOT_READY: &str = "not_ready";
/// It takes the place of code 4 for a sync send without `resend` that cannot execute.
const NO_EFFECT: i64 = -32011;

/// The usual reply, which is worth parsing in one pass.
#[derive(Deserialize)]
pub struct Receipted {
    pub id: u64,
    pub result: WireReceipt,
}

/// A response or, with `params`, a notification.
#[derive(Deserialize)]
pub struct Reply<'a> {
    pub id: Option<u64>,
    #[serde(borrow)]
    pub result: Option<&'a RawValue>,
    pub error: Option<ReplyError>,
    pub params: Option<Notification>,
}

#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("{message} (code {code})")]
pub struct ReplyError {
    pub code: i64,
    pub message: String,
    #[serde(default)]
    pub data: Value,
}

impl ReplyError {
    /// As a history has it. What a refusal for load advises is taken from its data, which is what clients read.
    pub fn cause(self) -> String {
        let overload = || Overload::deserialize(&self.data).unwrap_or_default();
        match Overload::parse(&self.message) {
            Some(_) => overload().to_string(),
            None if self.is_unscreened() && self.data["reason"] == NOT_READY => {
                format!("not ready: {UNSCREENED}")
            }
            None if self.is_unscreened() => format!("{} {UNSCREENED}", overload()),
            None => self.message,
        }
    }

    /// This send was not accepted, but the gateway could not tell whether an earlier one executed.
    pub fn is_unscreened(&self) -> bool {
        matches!(self.code, 4 | NO_EFFECT) && self.data["retryAfterMs"].is_u64()
    }
}

#[derive(Deserialize)]
pub struct Notification {
    pub result: ReorgEvent,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReorgEvent {
    pub fork_slot: U64,
    pub branch: U64,
    pub dropped: Vec<RecordHash>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct WireReceipt {
    status: U8,
    block_number: U64,
    block_hash: B256,
    transaction_index: U32,
    gas_used: U64,
    pub branch: U64,
    pub logs: Vec<WireLog>,
}

#[derive(Deserialize)]
pub struct WireLog {
    pub address: Address,
    pub topics: Vec<B256>,
    pub data: Bytes,
}

impl WireReceipt {
    pub fn slot(&self) -> Slot {
        self.block_number.to()
    }

    pub fn receipt(&self) -> Receipt {
        let mut logs = LogsDigest::default();
        self.logs.iter().for_each(|log| logs.add(&log.address, &log.topics, &log.data));
        Receipt {
            slot: self.slot(),
            block_hash: self.block_hash,
            index: self.transaction_index.to(),
            success: !self.status.is_zero(),
            gas_used: self.gas_used.to(),
            logs: logs.finish(),
        }
    }
}

/// `flotilla_getStatus`.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    pub branch: Branch,
    pub sealed_slot: Slot,
    pub verified_slot: Slot,
    pub final_slot: Slot,
    #[serde(default)]
    pub first_block: Slot,
}

/// `flotilla_getSlot`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SlotInfo {
    pub hash: RecordHash,
    pub branch: U64,
    pub transactions: U64,
    pub record_bytes: U64,
    pub blocks: Vec<BlockInfo>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BlockInfo {
    pub hash: B256,
    pub state_root: Option<B256>,
}

/// `flotilla_getTransactionStatus`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TxStatus {
    pub state: TxState,
    pub slot: Option<Slot>,
    pub chains: Vec<u64>,
    pub revisions: u16,
}

/// What an error says of one attempt to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answered {
    /// This gateway cannot reach a builder. Another may.
    NotReady,
    /// The account has used every nonce below this one.
    NonceUsed {
        next: u64,
    },
    Refused,
    Doubt,
}

pub fn refusal_or_doubt(error: &ReplyError) -> Answered {
    let next_nonce =
        || error.message.strip_prefix("nonce too low: next nonce ")?.split(',').next()?.parse().ok();
    match error.code {
        5 => Answered::NotReady,
        // The generator knows its own earlier sends.
        _ if error.is_unscreened() && error.data["reason"] == NOT_READY => Answered::NotReady,
        _ if error.is_unscreened() => Answered::Refused,
        -32000 if error.message == "already known" => Answered::Doubt,
        6 | -32000 | -32005 | -32602 => {
            next_nonce().map_or(Answered::Refused, |next| Answered::NonceUsed { next })
        }
        _ => Answered::Doubt,
    }
}
