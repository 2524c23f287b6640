//! `eth_sendRawTransaction` and `eth_sendRawTransactionSync`.
//!
//! Neither succeeds before the log has committed the transaction, so a gateway's memory holds no promise to a client.
//!
//! A wallet with a stale nonce signs two equal payments as the same bytes, and takes each success for a payment. So at
//! most one [copy](crate::send::copies) succeeds, unless it says that it is a resend.

use super::{
    Api, Client, Reply,
    receipts::look_up,
    verdict::{Failure, Known, Verdict, success, verdict},
};
use crate::{
    block::Placed,
    clients::Connection,
    error::RpcError,
    limits,
    message::{Call, Params, only_bytes},
    mirror::Seen,
    render::Json,
    send::{Heir, Method, Origin, Outcome, Pass, Sender, Sent, Shed, Terms},
};
use alloy_primitives::{Address, Bytes, TxHash, U64, keccak256};
use flotilla_protocol::{Branch, Chain, Refusal, Transaction};
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// Unless it names a timeout, viem's sync send gives up after this long or so many blocks, whichever is more.
const VIEM_PATIENCE: (Duration, u32) = (Duration::from_secs(5), 3);
/// viem's timers are not exact.
const VIEM_SLACK: Duration = Duration::from_millis(100);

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
    pub fn is_resend(call: &Call) -> bool {
        Wishes::parse(call.params.map(|params| params.get())).is_ok_and(|(_, it)| it.method == Method::Resend)
    }

    /// The answer to a send that was never begun, or whose receipt is left out.
    pub fn unanswered(call: &Call, origin: Origin, cause: &str) -> RpcError {
        let in_doubt = |(raw, wishes): (Bytes, Wishes)| {
            let method = if call.method == "eth_sendRawTransaction" { Method::Plain } else { wishes.method };
            verdict(method, keccak256(raw), Failure::Doubt(origin, cause.into()), Known::Nothing).error
        };
        Wishes::parse(call.params.map(|params| params.get())).map_or_else(|invalid| invalid, in_doubt)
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
        client @ Client { connection, .. }: &'a Client,
        url: Option<Chain>,
        params: Option<&str>,
        refusal: Option<Refusal>,
    ) -> Result<impl Future<Output = Result<(Json, Pass), RpcError>> + use<'a>, RpcError> {
        let (raw, wishes) = Wishes::parse(params)?;
        let transaction = self.decode(url, keccak256(&raw), raw)?;
        let asked =
            wishes.asked((transaction.home, transaction.hash), Instant::now(), self.mirror.fence.level());
        let refusal = client.unless_priority(refusal, &transaction);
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
        let wait = timeout.unwrap_or(limits::SEND_TIMEOUT);
        let fail = move |failure| self.fail(method, hash, failure);
        let entry = entry.or_else(move |failure| self.judge(connection, method, home, hash, failure));
        let entry = timeout_at(at + wait, entry).unwrap_or_else(move |_| Err(fail(timed_out(wait))));
        let entry = entry.map(move |found| {
            let (entry, origin) = found?;
            success(method, hash, origin).map(|()| (entry, origin))
        });
        let receipt = entry.and_then(move |(entry, origin)| {
            self.standing_receipt(connection, entry, fence)
                .map_err(move |cause| fail(Failure::Doubt(origin, cause)))
        });
        receipt.or_else(move |Verdict { error, is_held }| match is_held {
            true => Box::pin(sleep_until(at + self.patience(timeout))).map(|()| Err(error)).left_future(),
            false => ready(Err(error)).right_future(),
        })
    }

    /// How long a sync send's caller waits.
    fn patience(&self, timeout: Option<Duration>) -> Duration {
        let (least, blocks) = VIEM_PATIENCE;
        timeout.unwrap_or(least.max(blocks * Duration::from_millis(self.mirror.params.slot_ms)) + VIEM_SLACK)
    }

    /// The receipt, unless a reorg that revoked it has been announced since the [fence](crate::send::Fence) was at `level`.
    async fn standing_receipt(
        &self,
        connection: &Connection,
        mut entry: Placed,
        mut level: Branch,
    ) -> Result<(Json, Pass), String> {
        let fence = &self.mirror.fence;
        loop {
            let (block, hash) = (*entry.block(), entry.hash());
            let receipt = self.render_receipt(connection, entry).await.map_err(|error| error.to_string())?;
            if !fence.has_lease() && !Box::pin(fence.await_lease()).await {
                return Err("the log has not said lately that its receipt stands".into());
            }
            if let Some(pass) = fence.pass(&block, level) {
                return Ok((receipt, pass));
            }
            drop(receipt);
            level = fence.level();
            let (sender, chain) = (self.sender().clone(), block.chain);
            let search = look_up(connection, async move { sender.find_redone(chain, hash).await }, bytes_of);
            entry = unless_revoked(Box::pin(search).await)?;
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
    ) -> impl Future<Output = Result<(Placed, Origin), Verdict>> + use<'a> {
        let known = self.known(&hash);
        let fail = move |failure| self.fail(method, hash, failure);
        let needs_search = failure.needs_search(known, || self.sender().reaches_history());
        if !needs_search && !failure.needs_screen(known) {
            return ready(Err(verdict(method, hash, failure, known))).left_future();
        }
        let look = async move {
            let screen = || self.sender().screen(vec![(home, hash)], method == Method::Resend);
            let seen = if needs_search { Seen::Perhaps } else { screen().await[0] };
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
        let (Failure::Refused(refusal) | Failure::RefusedAfterGap(refusal)) = &failure else {
            unreachable!("only a refusal needs a search")
        };
        let search = self.sender().clone().find_refused(home, hash, refusal.is_over_quota());
        match look_up(connection, search, bytes_of).await {
            Ok(Some(entry)) => Ok((entry, failure.origin())),
            Ok(None) => Err(failure.once_absent()),
            Err(error) => Err(failure.once_unsearched(&error)),
        }
    }

    async fn confirm(&self, connection: &Connection, entry: Placed) -> Result<Placed, String> {
        let sender = self.sender().clone();
        unless_revoked(
            look_up(connection, async move { sender.bring_up_to_date(entry).await }, bytes_of).await,
        )
    }

    async fn find(&self, connection: &Connection, (home, hash): Shed) -> Result<Option<Placed>, RpcError> {
        let sender = self.sender().clone();
        look_up(connection, async move { sender.find_current(home, hash).await }, bytes_of).await
    }

    pub(super) async fn find_or_send(
        &self,
        connection: &Connection,
        transaction: Transaction,
        terms: Terms,
    ) -> Result<(Placed, Origin), Failure> {
        match self.find(connection, (transaction.home, transaction.hash)).await.map_err(unsent)? {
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
        Sent { outcome, heir, answering }: Sent,
    ) -> impl Future<Output = Result<(Placed, Origin), Failure>> + use<'a> {
        let outcome = outcome.unwrap_or_else(|_| Outcome::Unknown("the gateway is stopping".into()));
        outcome
            .then(move |outcome| self.entry_of(connection, outcome, heir))
            .inspect(move |_| drop(answering))
    }

    pub(super) fn entry_of<'a>(
        &'a self,
        connection: &'a Connection,
        outcome: Outcome,
        heir: Option<Heir>,
    ) -> impl Future<Output = Result<(Placed, Origin), Failure>> + use<'a> {
        match outcome {
            Outcome::Executed(entry, origin) => ready(Ok(((*entry).into(), origin))).right_future(),
            Outcome::ExecutedEarlier(..)
            | Outcome::ExecutedUnseen(..)
            | Outcome::Refused(Refusal::Expired) => self.pursue(connection, outcome, heir).left_future(),
            failed => ready(Err(Failure::of(failed).expect("it has not executed"))).right_future(),
        }
    }

    /// For the rare outcomes that take another step.
    fn pursue<'a>(
        &'a self,
        connection: &'a Connection,
        outcome: Outcome,
        heir: Option<Heir>,
    ) -> BoxFuture<'a, Result<(Placed, Origin), Failure>> {
        Box::pin(async move {
            let (entry, origin) = match (outcome, heir) {
                (Outcome::ExecutedEarlier(entry, origin), _) => {
                    (self.confirm(connection, (*entry).into()).await, origin)
                }
                (Outcome::ExecutedUnseen(home, hash), _) => {
                    (unless_revoked(self.find(connection, (home, hash)).await), Origin::Elsewhere)
                }
                (_, Some(heir)) => return self.send_for_entry(connection, heir.0, heir.1)?.await,
                (expired, None) => return Err(Failure::of(expired).expect("it has not executed")),
            };
            entry.map(|entry| (entry, origin)).map_err(|cause| Failure::Doubt(origin, cause))
        })
    }

    /// Answers with the hash.
    pub(super) async fn send(
        &self,
        client @ Client { connection, .. }: &Client,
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
        let refusal = client.unless_priority(refusal, &transaction);
        let origin = self.commit_if_new(connection, transaction, refusal).or_else(judge);
        let origin = timeout(wait, origin)
            .await
            .unwrap_or_else(|_| Err(self.fail(Method::Plain, hash, timed_out(wait))));
        let paid = origin.and_then(|origin| success(Method::Plain, hash, origin));
        paid.map(|()| Json::of(&hash)).map_err(|verdict| verdict.error)
    }

    async fn commit_if_new(
        &self,
        connection: &Connection,
        transaction: Transaction,
        refusal: Option<Refusal>,
    ) -> Result<Origin, Failure> {
        let (home, hash) = (transaction.home, transaction.hash);
        if self.sender().has_likely_executed(&hash) {
            let sender = self.sender().clone();
            let search = look_up(connection, async move { sender.has_executed(home, hash).await }, |_| 0);
            if search.await.map_err(unsent)? {
                return Ok(Origin::Elsewhere);
            }
        }
        Ok(self.send_for_entry(connection, transaction, Terms { refusal, expires_at_ms: None })?.await?.1)
    }

    fn fail(&self, method: Method, hash: TxHash, failure: Failure) -> Verdict {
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

fn unless_revoked(found: Result<Option<Placed>, RpcError>) -> Result<Placed, String> {
    found.map_err(|error| error.to_string())?.ok_or_else(|| "a reorg revoked its receipt".into())
}

pub(super) fn timed_out(wait: Duration) -> Failure {
    Failure::Doubt(Origin::Unknown, format!("it was not processed within {} ms", wait.as_millis()))
}

/// The search for an earlier copy failed, so this one went nowhere.
fn unsent(error: RpcError) -> Failure {
    Failure::Doubt(Origin::Elsewhere, error.to_string())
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
