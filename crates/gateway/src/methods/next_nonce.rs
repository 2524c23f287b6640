//! The `pending` nonce: the next one to sign, given what this gateway holds.

use super::{Client, Polling, Reply, accounts::nonce_asked, reads::REDO_WAIT};
use crate::{
    error::RpcError,
    message::Params,
    render::Json,
    send::{self, Nonce},
};
use alloy_primitives::{TxHash, U64};
use flotilla_protocol::{Chain, Sender};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

pub const OWN: &str = "eth_getTransactionCount";
pub const KEYED: &str = "flotilla_getNonce";
/// How often a sponsor's nonce is read while its send is pending.
const SPONSOR_CHECK: Duration = Duration::from_millis(50);

/// Whose nonce one of those methods asks for, if it does so at `pending`.
pub fn next_nonce_of(home: Chain, method: &str, params: &Params) -> Option<Sender> {
    let (sender, block) = nonce_asked(home, method, params).ok()?;
    block.is_pending().then_some(sender)
}

impl Client {
    /// It waits for another sender's transaction that carries the account's authorization for that nonce. To count
    /// that instead would let anyone who has seen the authorization leave a gap, with a send that cannot run.
    pub(super) async fn next_nonce(&self, whose: Sender, polling: Polling) -> Reply {
        let Some(sender) = &self.api.sender else { return self.pending_nonce(whose, polling).await };
        let deadline = Instant::now() + REDO_WAIT;
        sender.await_signers().await;
        let (mut carriers, mut charge) = (sender.carriers(whose), self.connection.charge(0));
        if !carriers.is_empty() {
            charge.try_grow(carriers.capacity() * size_of::<(u64, TxHash)>())?;
        }
        loop {
            let reply = self.pending_nonce(whose, polling).await?;
            let nonce = quantity_in(&reply)?;
            if carriers.iter().all(|(carried, _)| *carried != nonce) {
                return Ok(reply);
            }
            for (_, hash) in carriers.extract_if(.., |(carried, _)| *carried == nonce) {
                timeout_at(deadline, Box::pin(self.await_carrier(sender, hash, polling)))
                    .await
                    .or(Err(RpcError::NonceCarried(hash)))??;
            }
        }
    }

    /// Waits while the transaction is pending, unless there is a gap in its sender's nonces before it.
    async fn await_carrier(
        &self,
        sender: &send::Sender,
        hash: TxHash,
        polling: Polling,
    ) -> Result<(), RpcError> {
        loop {
            let Some(Nonce { sender: whose, nonce }) = sender.nonce_of(&hash) else { return Ok(()) };
            if quantity_in(&self.pending_nonce(whose, polling).await?)? <= nonce {
                return Ok(());
            }
            sleep(SPONSOR_CHECK).await;
        }
    }

    async fn pending_nonce(&self, sender @ Sender { home, signer, key }: Sender, polling: Polling) -> Reply {
        let (method, params) = if sender.is_keyed() {
            (KEYED, format!(r#"["{signer}","{key}","pending"]"#))
        } else {
            (OWN, format!(r#"["{signer}","pending"]"#))
        };
        self.read(Some(home), method, Some(&params), polling).await
    }
}

pub(super) fn quantity_in(reply: &Json) -> Result<u64, RpcError> {
    Ok(reply.start().trim_matches('"').parse::<U64>().map_err(RpcError::unavailable)?.to())
}
