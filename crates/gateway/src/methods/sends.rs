//! `eth_sendRawTransaction` and `eth_sendRawTransactionSync`.
//!
//! Neither succeeds before the log has committed the transaction, so a gateway's memory holds no promise to a client.
//!
//! A wallet with a stale nonce signs two equal payments as the same bytes, and takes each success for a payment. So at
//! most one copy succeeds, unless it says that it is a resend.

use super::{
    Api, Client, Reply,
    receipts::look_up,
    verdict::{Failure, Known, Method, verdict},
};
use crate::{
    block::Placed,
    clients::Connection,
    error::RpcError,
    limits,
    message::{Call, Params, only_bytes},
    mirror::Seen,
    render::Json,
    send::{Origin, Outcome, Pass, Sender, Sent, Shed, Terms},
};
use alloy_primitives::{Address, Bytes, TxHash, U64, keccak256};
use flotilla_protocol::{Branch, Chain, Refusal, Transaction};
use futures::{FutureExt, TryFutureExt, future::ready};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

const RIVAL_CHECK: Duration = Duration::from_millis(100);

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct SendOptions {
    expires_at_ms: Option<U64>,
    resend: Option<bool>,
}

/// The arguments of a sync send, apart from its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wishes {
    pub method: Method,
    pub timeout: Option<Duration>,
    pub expires_at_ms: Option<u64>,
}

/// What it takes to answer one.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub method: Method,
    pub timeout: Option<Duration>,
    pub home: Chain,
    pub hash: TxHash,
    pub at: Instant,
    /// The level of the [fence](crate::send::Fence) at that time.
    pub fence: Branch,
}

impl Wishes {
    pub fn parse(params: Option<&str>) -> Result<(Bytes, Self), RpcError> {
        let (raw, timeout, SendOptions { expires_at_ms, resend }) = match only_bytes(params) {
            Some(raw) => (raw, None, SendOptions::default()),
            None => {
                let params = Params::parse(params)?;
                (params.at_most(3).and(params.required(0))?, sync_timeout(&params), params.or_default(2)?)
            }
        };
        let method = if resend == Some(true) { Method::Resend } else { Method::Sync };
        Ok((raw, Self { method, timeout, expires_at_ms: expires_at_ms.map(|ms| ms.to()) }))
    }

    pub fn asked(self, (home, hash): Shed, at: Instant, fence: Branch) -> Asked {
        Asked { method: self.method, timeout: self.timeout, home, hash, at, fence }
    }
}

impl Client {
    /// The answer to a send that is given up at any point.
    pub fn unanswered(call: &Call, cause: &str) -> RpcError {
        let raw =
            Params::parse(call.params.map(|params| params.get())).and_then(|it| it.required::<Bytes>(0));
        let unknown =
            |raw| verdict(Method::Sync, keccak256(raw), Failure::Unknown(cause.into()), Known::Nothing);
        raw.map_or_else(|invalid| invalid, unknown)
    }
}

impl Api {
    pub(super) fn sender(&self) -> &Arc<Sender> {
        self.sender.as_ref().expect("a follower refuses sends before they come here")
    }

    /// Answers with the receipt.
    ///
    /// The future does not hold the transaction, since thousands of them wait at once.
    pub(super) fn send_and_wait<'a>(
        &'a self,
        connection: &'a Connection,
        url: Option<Chain>,
        params: Option<&str>,
        refusal: Option<Refusal>,
    ) -> Result<impl Future<Output = Result<(Json, Pass), RpcError>> + use<'a>, RpcError> {
        let (raw, wishes) = Wishes::parse(params)?;
        let transaction = self.decode(url, keccak256(&raw), raw)?;
        let asked =
            wishes.asked((transaction.home, transaction.hash), Instant::now(), self.mirror.fence.level());
        let terms = Terms { refusal, expires_at_ms: wishes.expires_at_ms };
        let entry = match self.sender().has_likely_executed(&asked.hash) {
            true => Box::pin(self.find_or_send(connection, transaction, terms)).left_future(),
            false => ready(self.send_for_entry(connection, transaction, terms)).try_flatten().right_future(),
        };
        Ok(self.answer(connection, asked, entry))
    }

    /// Sees a sync send through, given how this copy of it ends.
    pub(super) fn answer<'a, Entry: Future<Output = Result<(Placed, Origin), Failure>>>(
        &'a self,
        connection: &'a Connection,
        Asked { method, timeout, home, hash, at, fence }: Asked,
        entry: Entry,
    ) -> impl Future<Output = Result<(Json, Pass), RpcError>> + use<'a, Entry> {
        let (wait, rival_until) =
            (timeout.unwrap_or(limits::SEND_TIMEOUT), at + timeout.unwrap_or(limits::RIVAL_WAIT));
        let fail = move |failure| self.fail(method, hash, failure);
        let entry = entry.or_else(move |failure| {
            let is_void = method == Method::Sync && failure.is_void();
            self.judge(connection, method, home, hash, failure).or_else(move |error| match error {
                RpcError::OutcomeUnknown { .. } if is_void => {
                    Box::pin(self.await_rival(hash, error, rival_until)).map(Err).left_future()
                }
                error => ready(Err(error)).right_future(),
            })
        });
        let entry = timeout_at(at + wait, entry).unwrap_or_else(move |_| Err(fail(timed_out(wait))));
        let entry = entry.map(move |found| match (method, found?) {
            (Method::Resend, (entry, _)) | (_, (entry, Origin::Here)) => Ok(entry),
            (_, (_, Origin::Elsewhere)) => Err(RpcError::AlreadyKnown(Some(hash))),
            (_, (_, Origin::Unknown)) => Err(fail(Failure::OriginUnknown)),
        });
        entry.and_then(move |entry| self.standing_receipt(connection, entry, fence).map_err(fail))
    }

    /// viem answers an early code 4 by fetching the receipt, and would take another copy's for its own. So doubt about
    /// that copy is told only when the caller's time is up.
    async fn await_rival(&self, hash: TxHash, doubt: RpcError, until: Instant) -> RpcError {
        while self.known(&hash) != Known::Executed {
            if Instant::now() >= until || self.sender().is_draining() {
                return doubt;
            }
            sleep(RIVAL_CHECK).await;
        }
        RpcError::AlreadyKnown(Some(hash))
    }

    /// The receipt, unless a reorg that revoked it has been announced since the [fence](crate::send::Fence) was at `level`.
    async fn standing_receipt(
        &self,
        connection: &Connection,
        mut entry: Placed,
        mut level: Branch,
    ) -> Result<(Json, Pass), Failure> {
        let fence = &self.mirror.fence;
        loop {
            let (block, hash) = (*entry.block(), entry.hash());
            let receipt = self.render_receipt(connection, entry).await.map_err(not_found_out)?;
            if !fence.has_lease() && !Box::pin(fence.await_lease()).await {
                return Err(Failure::Unknown("the log has not said lately that its receipt stands".into()));
            }
            if let Some(pass) = fence.pass(&block, level) {
                return Ok((receipt, pass));
            }
            drop(receipt);
            level = fence.level();
            let (sender, chain) = (self.sender().clone(), block.chain);
            let search = look_up(connection, async move { sender.find_redone(chain, hash).await }, bytes_of);
            entry = Box::pin(search).await.map_err(not_found_out)?.ok_or_else(revoked)?;
        }
    }

    /// Every refusal passes here. Gives the entry if the refused bytes turn out to have executed.
    fn judge<'a>(
        &'a self,
        connection: &'a Connection,
        method: Method,
        home: Chain,
        hash: TxHash,
        failure: Failure,
    ) -> impl Future<Output = Result<(Placed, Origin), RpcError>> + use<'a> {
        let known = self.known(&hash);
        let fail = move |failure| self.fail(method, hash, failure);
        let needs_search = failure.needs_search(known, || self.sender().reaches_history());
        if !needs_search && !failure.needs_screen(known) {
            return ready(Err(verdict(method, hash, failure, known))).left_future();
        }
        let look = async move {
            let seen =
                if needs_search { Seen::Perhaps } else { self.sender().screen(vec![(home, hash)]).await[0] };
            self.follow_up(connection, (home, hash), failure, seen).await.map_err(fail)
        };
        Box::pin(look).right_future()
    }

    /// Searches for refused bytes if the screen has `seen` a reason to.
    pub(super) async fn follow_up(
        &self,
        connection: &Connection,
        (home, hash): Shed,
        failure: Failure,
        seen: Seen,
    ) -> Result<(Placed, Origin), Failure> {
        match (seen, failure) {
            (Seen::No, Failure::Refused(refusal)) => Err(Failure::Screened(refusal)),
            (Seen::Unknown, Failure::Refused(refusal)) => Err(Failure::Unscreened(refusal)),
            (_, failure) => Box::pin(self.search(connection, home, hash, failure)).await,
        }
    }

    async fn search(
        &self,
        connection: &Connection,
        home: Chain,
        hash: TxHash,
        failure: Failure,
    ) -> Result<(Placed, Origin), Failure> {
        let (origin, is_over_quota) = match &failure {
            Failure::RefusedAfterGap(refusal) => (Origin::Unknown, refusal.is_over_quota()),
            Failure::Refused(refusal) => (Origin::Elsewhere, refusal.is_over_quota()),
            _ => unreachable!("only a refusal needs a search"),
        };
        let search = self.sender().clone().find_refused(home, hash, is_over_quota);
        match look_up(connection, search, bytes_of).await {
            Ok(Some(entry)) => Ok((entry, origin)),
            Ok(None) => Err(failure.once_absent()),
            Err(error) => Err(failure.once_unsearched(&error)),
        }
    }

    async fn confirm(&self, connection: &Connection, entry: Placed) -> Result<Placed, Failure> {
        let sender = self.sender().clone();
        let entry = look_up(connection, async move { sender.bring_up_to_date(entry).await }, bytes_of).await;
        entry.map_err(not_found_out)?.ok_or_else(revoked)
    }

    async fn find(
        &self,
        connection: &Connection,
        transaction: &Transaction,
    ) -> Result<Option<Placed>, Failure> {
        let (sender, home, hash) = (self.sender().clone(), transaction.home, transaction.hash);
        look_up(connection, async move { sender.find_current(home, hash).await }, bytes_of)
            .await
            .map_err(|error| Failure::Rivalled(error.to_string()))
    }

    pub(super) async fn find_or_send(
        &self,
        connection: &Connection,
        transaction: Transaction,
        terms: Terms,
    ) -> Result<(Placed, Origin), Failure> {
        match self.find(connection, &transaction).await? {
            Some(entry) => Ok((entry, self.sender().claim(&transaction.hash))),
            None => self.send_for_entry(connection, transaction, terms)?.await,
        }
    }

    fn send_for_entry<'a>(
        &'a self,
        connection: &'a Connection,
        transaction: Transaction,
        terms: Terms,
    ) -> Result<impl Future<Output = Result<(Placed, Origin), Failure>> + use<'a>, Failure> {
        let sent = self.sender().send(transaction, terms).map_err(Failure::Refused)?;
        Ok(self.await_entry(connection, sent))
    }

    fn await_entry<'a>(
        &'a self,
        connection: &'a Connection,
        Sent { outcome, is_repeat, answering, .. }: Sent,
    ) -> impl Future<Output = Result<(Placed, Origin), Failure>> + use<'a> {
        let outcome = outcome.unwrap_or_else(|_| Outcome::Unknown("the gateway is stopping".into()));
        outcome
            .then(move |outcome| self.entry_of(connection, outcome, is_repeat))
            .inspect(move |_| drop(answering))
    }

    pub(super) fn entry_of<'a>(
        &'a self,
        connection: &'a Connection,
        outcome: Outcome,
        is_repeat: bool,
    ) -> impl Future<Output = Result<(Placed, Origin), Failure>> + use<'a> {
        match outcome {
            Outcome::Executed(entry, origin) => ready(Ok(((*entry).into(), origin))).right_future(),
            Outcome::ExecutedEarlier(entry, origin) => Box::pin(self.confirm(connection, (*entry).into()))
                .map_ok(move |entry| (entry, origin))
                .left_future(),
            failed => ready(Err(Failure::of(failed, is_repeat).expect("it has not executed"))).right_future(),
        }
    }

    /// Answers with the hash.
    pub(super) async fn send(
        &self,
        connection: &Connection,
        url: Option<Chain>,
        params: &Params<'_>,
        refusal: Option<Refusal>,
    ) -> Reply {
        params.at_most(1)?;
        let raw: Bytes = params.required(0)?;
        let transaction = self.decode(url, keccak256(&raw), raw)?;
        let (home, hash, wait) = (transaction.home, transaction.hash, limits::SEND_TIMEOUT);
        let judge =
            |failure| self.judge(connection, Method::Plain, home, hash, failure).map_ok(|(_, origin)| origin);
        let origin = self.commit_if_new(connection, transaction, refusal).or_else(judge);
        let fail = |failure| self.fail(Method::Plain, hash, failure);
        match timeout(wait, origin).await.map_err(|_| fail(timed_out(wait)))?? {
            Origin::Here => Ok(Json::of(&hash)),
            Origin::Elsewhere => Err(RpcError::AlreadyKnown(None)),
            Origin::Unknown => Err(fail(Failure::OriginUnknown)),
        }
    }

    /// It does not wait for a transaction that is pending here already.
    async fn commit_if_new(
        &self,
        connection: &Connection,
        transaction: Transaction,
        refusal: Option<Refusal>,
    ) -> Result<Origin, Failure> {
        let (home, hash) = (transaction.home, transaction.hash);
        if self.sender().home_of(&hash).is_some() {
            return Ok(Origin::Elsewhere);
        }
        if self.sender().has_likely_executed(&hash) {
            let sender = self.sender().clone();
            let search = look_up(connection, async move { sender.has_executed(home, hash).await }, |_| 0);
            if search.await.map_err(not_found_out)? {
                return Ok(Origin::Elsewhere);
            }
        }
        let sent = self
            .sender()
            .send(transaction, Terms { refusal, expires_at_ms: None })
            .map_err(Failure::Refused)?;
        if sent.is_repeat {
            return Ok(Origin::Elsewhere);
        }
        Ok(self.await_entry(connection, sent).await?.1)
    }

    fn fail(&self, method: Method, hash: TxHash, failure: Failure) -> RpcError {
        verdict(method, hash, failure, self.known(&hash))
    }

    pub(super) fn known(&self, hash: &TxHash) -> Known {
        let in_ledger = self.mirror.ledger().ok().and_then(|ledger| {
            let owed = || ledger.may_redo(hash).then_some(Known::Unsettled);
            // A gateway that is behind may hold a receipt that is long revoked.
            let executed = if self.sender().is_current() { Known::Executed } else { Known::Unsettled };
            ledger.executed(hash).map(|_| executed).or_else(owed)
        });
        let earlier = || if self.sender().may_have_executed(hash) { Known::Earlier } else { Known::Nothing };
        in_ledger.unwrap_or_else(earlier)
    }

    pub(super) fn decode(
        &self,
        url: Option<Chain>,
        hash: TxHash,
        raw: Bytes,
    ) -> Result<Transaction, RpcError> {
        let transaction = Transaction::with_signer_and_hash(raw, Address::ZERO, hash, self.chain_ids())?;
        let signed = transaction.home;
        match url {
            Some(url) if url != signed => {
                Err(RpcError::OtherChain { signed: transaction.chain_id(), url: url.id(self.chain_ids()) })
            }
            _ if !self.has_chain(signed) => Err(Refusal::WrongChain(transaction.chain_id()).into()),
            _ => Ok(transaction),
        }
    }
}

fn bytes_of(entry: &Option<Placed>) -> usize {
    entry.as_ref().map_or(0, Placed::bytes)
}

fn revoked() -> Failure {
    Failure::Unknown("a reorg revoked its receipt".into())
}

pub(super) fn timed_out(wait: Duration) -> Failure {
    Failure::Unknown(format!("it was not processed within {} ms", wait.as_millis()))
}

fn not_found_out(error: RpcError) -> Failure {
    Failure::Unknown(error.to_string())
}

/// EIP-7966 has a timeout that is invalid, or over the node's maximum, replaced by the default.
fn sync_timeout(params: &Params) -> Option<Duration> {
    let asked = params.optional::<U64>(1).ok().flatten().map(|ms| Duration::from_millis(ms.to()));
    asked.filter(|wait| !wait.is_zero() && *wait <= limits::PENDING_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_for_load_says_when_to_retry_and_why() {
        let error = RpcError::overloaded(flotilla_protocol::Overload::GatewayBehind).into_json();
        let error: serde_json::Value = serde_json::from_str(&error.to_string()).unwrap();
        assert_eq!(error["data"], serde_json::json!({"retryAfterMs": 200, "reason": "gateway_behind"}));
    }

    #[test]
    fn an_invalid_timeout_means_the_default() {
        let given = |json| sync_timeout(&Params::parse(Some(&format!(r#"["0x",{json}]"#))).unwrap());
        assert_eq!(["200", r#""0xc8""#].map(given), [Some(Duration::from_millis(200)); 2]);
        assert_eq!(given("300000"), Some(limits::PENDING_LIFETIME));
        for json in ["null", "0", "-1", "1.5", r#""soon""#, "300001"] {
            assert_eq!(given(json), None, "{json}");
        }
    }
}
