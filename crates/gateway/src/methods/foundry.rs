//! Foundry assumes that whatever has executed is in a block that is already out. Here that block is usually still open.
//!
//! Nothing in its requests tells them from those of clients that want no wait, so it is known by its `User-Agent`.

use super::{Client, Polling, Reply, next_nonce::quantity_in};
use crate::{clients::Use, error::RpcError, message::Params, render::Json};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::TxHash;
use flotilla_lanes::Recent;
use flotilla_protocol::Chain;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

const COUNT: &str = "eth_getBlockTransactionCountByNumber";
const REMEMBERED_SENDS: usize = 4_096;
/// A request for a receipt that comes later than this after the send is another command's.
const FIRST_LOOK: Duration = Duration::from_secs(2);

pub fn is_foundry(user_agent: &[u8]) -> bool {
    user_agent.starts_with(b"foundry/")
}

/// Foundry's sends whose receipts it has yet to ask for, and when they were answered.
pub(super) struct Unasked(Mutex<Recent<TxHash, Instant>>);

impl Default for Unasked {
    fn default() -> Self {
        Self(Recent::new(REMEMBERED_SENDS).into())
    }
}

impl Unasked {
    fn note(&self, hash: TxHash) {
        self.0.lock().insert(hash, Instant::now());
    }

    fn is_first_look(&self, hash: &TxHash) -> bool {
        let mut sends = self.0.lock();
        let sent_at = sends.get(hash).copied();
        sends.remove(hash);
        sent_at.is_some_and(|at| at.elapsed() < FIRST_LOOK)
    }
}

impl Client {
    /// Comes before each of its calls, and may answer it.
    pub(super) async fn before_foundry(
        &self,
        chain: Chain,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Option<Reply> {
        let asks_for_newest = match method {
            "eth_blockNumber" => true,
            "eth_getBlockByNumber" => {
                Params::parse(params).ok()?.required::<BlockNumberOrTag>(0).ok()?.is_latest()
            }
            // `cast send` counts confirmations only if it first finds no receipt. It then asks again at once.
            "eth_getTransactionReceipt" => {
                let hash = Params::parse(params).ok()?.required(0).ok()?;
                return self.api.unasked.is_first_look(&hash).then(|| Ok(Json::null()));
            }
            _ => false,
        };
        if asks_for_newest { self.await_executed(chain, polling).await.err().map(Err) } else { None }
    }

    pub(super) fn after_foundry(&self, method: &str, result: &Json) {
        if method == "eth_sendRawTransaction"
            && let Ok(hash) = serde_json::from_str(&result.to_string())
        {
            self.api.unasked.note(hash);
        }
    }

    /// Waits until the newest block has all that the chain has executed so far, since Foundry simulates on that block.
    async fn await_executed(&self, chain: Chain, polling: Polling) -> Result<(), RpcError> {
        self.spend(Use::Read, || 3)?;
        let read = |method, params| self.read(Some(chain), method, params, polling);
        // In this order, a seal between the two can hide nothing.
        let open = format!("[{}]", Json::quantity(quantity_in(&read("eth_blockNumber", None).await?)? + 1));
        if quantity_in(&read(COUNT, Some(r#"["pending"]"#)).await?)? > 0 {
            // A read that names the open block waits for its seal.
            read(COUNT, Some(&open)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_request_that_follows_a_send_finds_no_receipt() {
        let (unasked, [prompt, late, other]) = (Unasked::default(), [1, 2, 3].map(TxHash::repeat_byte));
        [prompt, late].into_iter().for_each(|hash| unasked.note(hash));
        assert_eq!([prompt, prompt, other].map(|hash| unasked.is_first_look(&hash)), [true, false, false]);
        tokio::time::advance(FIRST_LOOK).await;
        assert!(!unasked.is_first_look(&late));
    }
}
