//! The `pending` nonce: the next one to sign, given what this gateway holds or has lately given up.

use super::{Client, Polling, Reply, reads::REDO_WAIT};
use crate::{error::RpcError, message::Params, send::Nonce};
use alloy_eips::BlockId;
use alloy_primitives::{Address, TxHash, U64};
use flotilla_protocol::Chain;
use tokio::time::{Instant, timeout_at};

pub const METHOD: &str = "eth_getTransactionCount";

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
        let (sender, deadline) = (&self.api.sender, Instant::now() + REDO_WAIT);
        sender.await_signers().await;
        let (mut carriers, mut charge) = (sender.carriers(home, signer), self.connection.charge(0));
        if !carriers.is_empty() {
            charge.try_grow(carriers.capacity() * size_of::<(u64, TxHash)>())?;
        }
        loop {
            let reply = self.read(Some(home), METHOD, params, polling).await?;
            let nonce = reply.start().trim_matches('"').parse::<U64>().map_err(RpcError::unavailable)?.to();
            if carriers.iter().all(|(carried, _)| *carried != nonce) {
                let untold = sender.untold(Nonce { home, signer, nonce });
                return untold.map_or(Ok(reply), |hash| Err(RpcError::NonceUntold { nonce, hash }));
            }
            for (_, hash) in carriers.extract_if(.., |(carried, _)| *carried == nonce) {
                timeout_at(deadline, sender.await_outcome(&hash))
                    .await
                    .or(Err(RpcError::NonceCarried(hash)))?;
            }
        }
    }
}
