//! What only the gateway that took a transaction knows of it, added to what the log says.

use super::{
    Api,
    next_nonce::{self, next_nonce_of},
};
use crate::{message::Params, render::Json};
use alloy_primitives::{Bytes, TxHash, U64};
use flotilla_protocol::{Chain, ChainIds};
use serde_json::{Value, json};

pub(super) enum Amendment {
    /// The nonces of one sender's pending transactions, in order. They count as far as they run unbroken.
    Nonces(Vec<u64>),
    /// A pending transaction's shared bytes. They are rendered last, since its calls may wait in thousands.
    ///
    /// `eth_getTransactionByHash` shows none. viem would take any transaction with that sender and nonce for its
    /// replacement, whatever their nonce keys.
    Raw(Bytes),
    Pending(Chain),
}

impl Api {
    /// It must be asked before the log's answer is: what leaves the pending set is in the log by then.
    pub(super) fn amendment(
        &self,
        chain: Option<Chain>,
        method: &str,
        params: Option<&str>,
    ) -> Option<Amendment> {
        let sender = self.sender.as_ref()?;
        let params = || Params::parse(params).ok();
        let hash = || params()?.required::<TxHash>(0).ok();
        let pending = || sender.raw(chain?, &hash()?);
        match method {
            next_nonce::OWN | next_nonce::KEYED => {
                Some(Amendment::Nonces(sender.pending_nonces(next_nonce_of(chain?, method, &params()?)?)))
            }
            "eth_getRawTransactionByHash" | "debug_getRawTransaction" => pending().map(Amendment::Raw),
            "flotilla_getTransactionStatus" => sender.home_of(&hash()?).map(Amendment::Pending),
            _ => None,
        }
    }

    /// Remembers a transaction that a client was shown.
    pub(super) fn note_shown(&self, method: &str, params: Option<&str>, result: &Json) {
        let is_shown = match method {
            "flotilla_getTransactionStatus" => value(result)["state"] != "unknown",
            "eth_getTransactionReceipt" | "eth_getTransactionByHash" | "flotilla_getJournal" => {
                !result.is_null()
            }
            "eth_getRawTransactionByHash" | "debug_getRawTransaction" => !result.is_null(),
            _ => false,
        };
        if is_shown
            && let Some(sender) = &self.sender
            && let Ok(hash) = Params::parse(params).and_then(|params| params.required(0))
        {
            sender.note_shown(&hash);
        }
    }
}

impl Amendment {
    /// What it holds that no other call shares.
    pub fn bytes(&self) -> usize {
        if let Self::Nonces(nonces) = self { nonces.capacity() * size_of::<u64>() } else { 0 }
    }

    pub fn apply(self, result: Json, ids: ChainIds) -> Json {
        match self {
            Self::Nonces(nonces) => serde_json::from_value(value(&result)).map_or(result, |used: U64| {
                let next = |next: u64, nonce| next.saturating_add((nonce == next).into());
                Json::quantity(nonces.into_iter().fold(used.to(), next))
            }),
            Self::Raw(_) if !result.is_null() => result,
            Self::Raw(raw) => Json::of(&raw),
            Self::Pending(home) => {
                let mut status = value(&result);
                if !matches!(status["state"].as_str(), Some("unknown" | "dropped")) {
                    return result;
                }
                (status["state"], status["chains"]) = (json!("pending"), json!([home.id(ids)]));
                Json::of(&status)
            }
        }
    }
}

fn value(result: &Json) -> Value {
    serde_json::from_str(&result.to_string()).unwrap_or_default()
}
