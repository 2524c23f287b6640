//! The `pending` nonce: the next one to sign, given what this gateway holds.

use super::{Client, Polling, Reply, reads::REDO_WAIT};
use crate::{
    error::RpcError,
    message::Params,
    render::Json,
    send::{Nonce, Sender},
};
use alloy_eips::BlockId;
use alloy_primitives::{Address, TxHash, U64};
use flotilla_protocol::Chain;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

pub const METHOD: &str = "eth_getTransactionCount";
/// How often a sponsor's nonce is read while its send is pending.
const SPONSOR_CHECK: Duration = Duration::from_millis(50);

/// The account that [`METHOD`] asks about, if it does so at `pending`.
pub fn next_nonce_of(params: &Params) -> Option<Address> {
    params.or_default(1).ok().filter(BlockId::is_pending).and_then(|_| params.required(0).ok())
}

impl Client {
    /// It waits for another sender's transaction that carries the account's authorization for that nonce. To count
    /// that instead would let anyone who has seen the authorization leave a gap, with a send that cannot run.
    pub(super) async fn next_nonce(
        &self,
        home: Chain,
        signer: Address,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let Some(sender) = &self.api.sender else {
            return self.read(Some(home), METHOD, params, polling).await;
        };
        let deadline = Instant::now() + REDO_WAIT;
        sender.await_signers().await;
        let (mut carriers, mut charge) = (sender.carriers(home, signer), self.connection.charge(0));
        if !carriers.is_empty() {
            charge.try_grow(carriers.capacity() * size_of::<(u64, TxHash)>())?;
        }
        loop {
            let reply = self.read(Some(home), METHOD, params, polling).await?;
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
    async fn await_carrier(&self, sender: &Sender, hash: TxHash, polling: Polling) -> Result<(), RpcError> {
        loop {
            let Some(Nonce { home, signer, nonce }) = sender.nonce_of(&hash) else { return Ok(()) };
            let params = format!(r#"["{signer}","pending"]"#);
            if quantity_in(&self.read(Some(home), METHOD, Some(&params), polling).await?)? <= nonce {
                return Ok(());
            }
            sleep(SPONSOR_CHECK).await;
        }
    }
}

pub(super) fn quantity_in(reply: &Json) -> Result<u64, RpcError> {
    Ok(reply.start().trim_matches('"').parse::<U64>().map_err(RpcError::unavailable)?.to())
}
