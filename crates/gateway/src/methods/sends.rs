//! `eth_sendRawTransaction` and `eth_sendRawTransactionSync`.

use super::{Api, Reply};
use crate::{
    block::Placed,
    error::RpcError,
    limits,
    message::{Params, only_bytes},
    render::{self, Json},
    send::{Nonce, Outcome},
};
use alloy_primitives::{Address, Bytes, TxHash, U64};
use flotilla_protocol::{Chain, Refusal, Transaction};
use futures::{FutureExt, TryFutureExt, future::ready};
use std::time::Duration;
use tokio::time::timeout;

/// How long `eth_sendRawTransaction` waits for the builder's word before it answers with the hash alone.
const VERDICT_WAIT: Duration = Duration::from_secs(1);
/// How often, meanwhile, it checks whether the transaction is only waiting for an earlier nonce.
const EARLY_CHECK: Duration = Duration::from_millis(5);
/// A gateway that only sends must ask a full one, so it lets most transactions have their outcome first.
const REMOTE_EARLY_CHECK: Duration = Duration::from_millis(50);

impl Api {
    /// Answers with the receipt. Sending a transaction again, at any time, gives that same receipt.
    ///
    /// The future does not hold the transaction, since thousands of them wait at once.
    pub(super) fn send_and_wait(
        &self,
        url: Option<Chain>,
        params: Option<&str>,
        is_backlogged: bool,
    ) -> Result<impl Future<Output = Reply> + use<'_>, RpcError> {
        let (raw, wait) = match only_bytes(params) {
            Some(raw) => (raw, limits::DEFAULT_SYNC_TIMEOUT),
            None => {
                Params::parse(params).and_then(|params| Ok((params.required(0)?, sync_timeout(&params))))?
            }
        };
        let transaction = self.decode(url, raw)?;
        let hash = transaction.hash;
        let outcome = match self.sender.has_likely_executed(&hash) {
            true => Box::pin(self.find_or_send(transaction)).left_future(),
            false => self.send_for_outcome(transaction, is_backlogged)?.map(Ok).right_future(),
        };
        let outcome = outcome.and_then(|outcome| match outcome {
            Outcome::ExecutedEarlier(entry) => Box::pin(self.confirm(*entry)).map(Ok).left_future(),
            outcome => ready(Ok(outcome)).right_future(),
        });
        let late =
            move |_| Ok(Outcome::Unknown(format!("it was not processed within {} ms", wait.as_millis())));
        Ok(timeout(wait, outcome).map(move |outcome| match outcome.unwrap_or_else(late)? {
            Outcome::Executed(transaction) => Ok(render::receipt(&transaction)),
            Outcome::ExecutedEarlier(_) => unreachable!("it was confirmed"),
            Outcome::Refused(Refusal::NonceTooHigh { expected, got }) => {
                Err(self.refuse(hash, RpcError::NonceGap { expected, got }))
            }
            Outcome::Refused(refusal) => Err(self.refuse(hash, refusal.into())),
            Outcome::Unknown(cause) => Err(RpcError::OutcomeUnknown { hash, cause }),
        }))
    }

    async fn confirm(&self, entry: Placed) -> Outcome {
        match self.sender.bring_up_to_date(entry).await {
            Ok(Some(entry)) => Outcome::Executed(entry.into()),
            Ok(None) => Outcome::Unknown("a reorg revoked its receipt".into()),
            Err(error) => Outcome::Unknown(error.to_string()),
        }
    }

    async fn find_or_send(&self, transaction: Transaction) -> Result<Outcome, RpcError> {
        Ok(match self.sender.find_current(transaction.home, transaction.hash).await {
            Ok(Some(executed)) => Outcome::Executed(executed.into()),
            Ok(None) => self.send_for_outcome(transaction, false)?.await,
            Err(error) => Outcome::Unknown(error.to_string()),
        })
    }

    fn send_for_outcome(
        &self,
        transaction: Transaction,
        is_backlogged: bool,
    ) -> Result<impl Future<Output = Outcome> + use<>, RpcError> {
        let hash = transaction.hash;
        let sent = self.sender.send(transaction, is_backlogged).map_err(|error| self.refuse(hash, error))?;
        let is_repeat = sent.is_repeat;
        Ok(sent.outcome.map(move |outcome| match outcome {
            // The gateway held it when this copy came, so only the first is told of a missed deadline.
            Ok(Outcome::Refused(refusal @ Refusal::Overloaded { .. })) if is_repeat => {
                Outcome::Unknown(format!("it was already pending, and that send was refused: {refusal}"))
            }
            Ok(outcome) => outcome,
            Err(_) => Outcome::Unknown("the gateway is stopping".into()),
        }))
    }

    /// Only the builder can check nonces and funds, and clients expect those errors from this call. So it waits
    /// for the outcome too, but briefly, and not at all for a nonce that is ahead of its turn.
    pub(super) async fn send(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let transaction = self.decode(url, params.required(0)?)?;
        let hash = transaction.hash;
        if self.sender.has_likely_executed(&hash)
            && !matches!(self.sender.find_current(transaction.home, hash).await, Ok(None))
        {
            return Err(RpcError::AlreadyKnown);
        }
        let refuse = |error| match self.refuse(hash, error) {
            RpcError::OutcomeUnknown { .. } => RpcError::AlreadyKnown,
            error => error,
        };
        let mut sent = self.sender.send(transaction, false).map_err(refuse)?;
        if sent.is_repeat {
            self.sender.acknowledge(&hash);
            return Err(RpcError::AlreadyKnown);
        }
        let outcome = tokio::select! {
            biased;
            outcome = &mut sent.outcome => outcome.ok(),
            _ = timeout(VERDICT_WAIT, self.found_early(hash)) => {
                self.sender.acknowledge(&hash);
                // A refusal that came just before that has not been kept for its status.
                sent.outcome.try_recv().ok()
            }
        };
        match outcome {
            Some(Outcome::Refused(refusal)) => Err(refuse(refusal.into())),
            Some(Outcome::Unknown(cause)) => Err(RpcError::OutcomeUnknown { hash, cause }),
            _ => Ok(Json::of(&hash)),
        }
    }

    /// Every refusal of a decoded transaction passes here, so that none is given for one that the gateway knows.
    fn refuse(&self, hash: TxHash, refusal: RpcError) -> RpcError {
        let in_ledger = self.mirror.ledger().ok().and_then(|ledger| {
            // The builder executes a revoked transaction again by itself, whatever happens to a resend of it.
            let revoked =
                || ledger.awaits_redo(&hash).then_some("a reorg revoked it, and it is being redone");
            ledger.executed(&hash).map(|_| "it has just executed").or_else(revoked)
        });
        // Any other refusal says that the transaction was looked at.
        let is_blind = refusal.is_overload() || matches!(refusal, RpcError::NotReady(_));
        let earlier = || {
            (is_blind && self.sender.may_have_executed(&hash))
                .then_some("it was sent before, and the gateway cannot look it up now")
        };
        match in_ledger.or_else(earlier) {
            Some(cause) => RpcError::OutcomeUnknown { hash, cause: cause.into() },
            None => refusal,
        }
    }

    /// Returns only if the pending transaction's nonce is ahead of its sender's.
    async fn found_early(&self, hash: TxHash) {
        let Nonce { home, signer, nonce } = loop {
            tokio::time::sleep(if self.sender.upstream.is_some() { REMOTE_EARLY_CHECK } else { EARLY_CHECK })
                .await;
            if let Some((_, nonce)) = self.sender.get(&hash) {
                break nonce;
            }
        };
        if !self.sender.nonce(home, signer).await.is_ok_and(|next| next < nonce) {
            std::future::pending().await
        }
    }

    fn decode(&self, url: Option<Chain>, raw: Bytes) -> Result<Transaction, RpcError> {
        let transaction = Transaction::with_signer(raw, Address::ZERO)?;
        let signed = transaction.home;
        match url {
            Some(url) if url != signed => Err(RpcError::OtherChain { signed, url }),
            _ if !self.has_chain(signed) => Err(Refusal::WrongChain(signed.id()).into()),
            _ => Ok(transaction),
        }
    }
}

/// EIP-7966 has a timeout that is invalid, or over the node's maximum, replaced by the default.
fn sync_timeout(params: &Params) -> Duration {
    let asked = params.optional::<U64>(1).ok().flatten().map(|ms| Duration::from_millis(ms.to()));
    let valid = asked.filter(|wait| !wait.is_zero() && *wait <= limits::PENDING_LIFETIME);
    valid.unwrap_or(limits::DEFAULT_SYNC_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_for_load_says_when_to_retry_and_why() {
        let error = RpcError::overloaded(flotilla_protocol::Overload::GatewayBehind).to_json();
        let error: serde_json::Value = serde_json::from_str(&error.to_string()).unwrap();
        assert_eq!(error["data"], serde_json::json!({"retryAfterMs": 200, "reason": "gateway_behind"}));
    }

    #[test]
    fn an_invalid_timeout_means_the_default() {
        let given = |json| sync_timeout(&Params::parse(Some(&format!(r#"["0x",{json}]"#))).unwrap());
        assert_eq!(["200", r#""0xc8""#].map(given), [Duration::from_millis(200); 2]);
        assert_eq!(given("300000"), limits::PENDING_LIFETIME);
        for json in ["null", "0", "-1", "1.5", r#""soon""#, "300001"] {
            assert_eq!(given(json), limits::DEFAULT_SYNC_TIMEOUT, "{json}");
        }
    }
}
