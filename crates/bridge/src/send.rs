//! The one way that a transaction is signed, saved, sent and awaited.

use crate::{
    Error, Key, Network, Node, Result,
    fees::{Market, Wait},
    force::purpose,
    outbox::Entry,
    rpc::{Receipt, as_call},
};
use alloy_consensus::{SignableTransaction, Signed, TxEip1559};
use alloy_eips::{
    BlockNumberOrTag::{self, Finalized, Latest, Pending},
    Encodable2718,
};
use alloy_primitives::{Address, Bytes, TxHash, U64, U128, keccak256};
use alloy_sol_types::SolValue;
use flotilla_protocol::{Slot, recover_signer};
use serde_json::{Value, json};
use std::{
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Polls also slow down to this.
pub(crate) const RESEND_INTERVAL: Duration = Duration::from_millis(1500);
/// A node can lose sight of a transaction for a few polls while it is mined.
const LONGEST_UNSEEN: Duration = Duration::from_secs(3);
/// One behind a balancer may not see it for some blocks.
const LONGEST_UNSEEN_IF_SAVED: Duration = Duration::from_secs(60);
/// Two of Ethereum's slots.
const LONG_WAIT: Duration = Duration::from_secs(24);

/// How long a success is awaited.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Until {
    Mined,
    Finalized,
}

enum Progress {
    Done(Receipt),
    /// It is mined, and not yet finalized.
    Confirming,
    Pending,
    /// Only an older version is pending.
    Outdated,
    Unseen,
    /// Another transaction has its nonce for good.
    Displaced,
    /// Its nonce is used for good, perhaps by itself.
    Untraced,
}

fn newest(entry: &Entry) -> &Signed<TxEip1559> {
    entry.versions().last().expect("one was signed")
}

impl Node {
    /// Fills in the chain, nonce and fees, and the gas if that is 0. Then sends it, and waits for it to succeed. If the
    /// outbox has it from an earlier run, this goes on with that one.
    pub(crate) fn send(&self, key: &Key, tx: TxEip1559) -> Result<Receipt> {
        self.send_then(self.until_sure(), key, tx, Ok)
    }

    /// The same for a step that only leads to another, and of which the user is not told.
    pub(crate) fn send_step(&self, key: &Key, tx: TxEip1559) -> Result<Receipt> {
        self.send_then(Until::Mined, key, tx, Ok)
    }

    /// A command tells its user, who acts on that. A relayer tells nobody, and starts each turn from what the chain shows.
    pub(crate) fn until_sure(&self) -> Until {
        if self.outbox.is_some() { Until::Finalized } else { Until::Mined }
    }

    /// The same as [`Node::send`], and it stays in the outbox unless `record` succeeds.
    pub(crate) fn send_then<T, E: From<Error>>(
        &self,
        until: Until,
        key: &Key,
        mut tx: TxEip1559,
        record: impl FnOnce(Receipt) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut entry = self.entry(key, &mut tx)?;
        match self.attempt(until, key, &mut entry, tx)? {
            Ok(receipt) => record(receipt).inspect(|_| self.keep_until_told(entry)),
            Err(failure) => {
                entry.close()?;
                Err(failure.into())
            }
        }
    }

    /// The inner error is a failure for good. The entry stays in the outbox, whatever comes of it.
    pub(crate) fn attempt(
        &self,
        until: Until,
        key: &Key,
        entry: &mut Entry,
        tx: TxEip1559,
    ) -> Result<Result<Receipt>> {
        match entry.versions().last() {
            Some(saved) => {
                if let Some(next) = self.market()?.outbid(saved.tx(), Wait::Short) {
                    entry.add(self.signed(key, next))?;
                }
            }
            None => self.sign_anew(key, entry, tx)?,
        }
        let receipt = self.settle(until, key, entry)?;
        Ok(match receipt.inspect(|it| self.newest_receipt.store(it.block_number.to(), Relaxed)) {
            Some(receipt) if receipt.status.is_zero() => Err(Error::Reverted(receipt.transaction_hash)),
            Some(receipt) => Ok(receipt),
            None => Err(Error::Displaced(*entry.versions()[0].hash())),
        })
    }

    /// With the key's next nonce. Whatever the entry has must have failed for good.
    pub(crate) fn sign_anew(&self, key: &Key, entry: &mut Entry, tx: TxEip1559) -> Result<()> {
        entry.add(self.signed(key, self.complete(key.address(), tx)?))
    }

    pub(crate) fn keep_until_told(&self, entry: Entry) {
        if let Some(outbox) = &self.outbox {
            outbox.keep_until_told(entry);
        }
    }

    /// A stale nonce would give two equal commands the same bytes, and both would take one receipt for theirs.
    fn signed(&self, key: &Key, tx: TxEip1559) -> Signed<TxEip1559> {
        if self.outbox.is_some() { key.signed_uniquely(tx) } else { key.signed(tx) }
    }

    /// An earlier run's, if [`Node::send`] would go on with that.
    pub(crate) fn saved(&self, key: &Key, tx: &TxEip1559) -> Result<Option<TxEip1559>> {
        Ok(self.entry(key, &mut tx.clone())?.versions().last().map(|saved| saved.tx().clone()))
    }

    /// Fills in the chain. All deployments share one entry, so that other terms cannot pay for a second portal.
    pub(crate) fn entry(&self, key: &Key, tx: &mut TxEip1559) -> Result<Entry> {
        tx.chain_id = self.number("eth_chainId", json!([]))?;
        let intent = |sender: Address, tx: &TxEip1559| {
            let to = tx.to.into_to().unwrap_or_default();
            keccak256((tx.chain_id, sender, to, tx.value, purpose(&tx.input)).abi_encode())
        };
        let asked = intent(key.address(), tx);
        let name = if tx.to.is_create() { "deploy".into() } else { format!("{asked:x}") };
        let entry = self.outbox.as_ref().map_or_else(|| Ok(Entry::default()), |outbox| outbox.open(&name))?;
        for saved in entry.versions() {
            let sender = recover_signer(saved.signature(), saved.tx().signature_hash()).unwrap_or_default();
            if intent(sender, saved.tx()) != asked {
                return Err(Error::OtherUnderWay(*saved.hash()));
            }
        }
        Ok(entry)
    }

    /// A relayer saves nothing, so what it left in Ethereum's pool is out of date, and must not hold up what follows.
    fn replaces_pending(&self) -> bool {
        self.network == Network::Ethereum && self.outbox.is_none()
    }

    fn complete(&self, sender: Address, mut tx: TxEip1559) -> Result<TxEip1559> {
        let at = match self.network {
            Network::Ethereum => self.head()?.number.into(),
            Network::Flotilla => Latest,
        };
        if tx.gas_limit == 0 {
            let gas = self.number("eth_estimateGas", json!([as_call(sender, &tx), at]))?;
            // Another user's call may come first, and leave a call more slots to write.
            tx.gas_limit = gas.saturating_add(if tx.to.is_create() { gas / 10 } else { gas });
        }
        tx.nonce = self.nonce(sender, at)?;
        if !self.replaces_pending() {
            tx.nonce = tx.nonce.max(self.nonce(sender, Pending)?);
        }
        Ok(self.market()?.offer(tx))
    }

    fn market(&self) -> Result<Market> {
        let fee = |method| self.request::<U128>(method, json!([])).map(|fee| fee.to());
        Ok(Market { price: fee("eth_gasPrice")?, tip: fee("eth_maxPriorityFeePerGas")? })
    }

    pub(crate) fn nonce(&self, sender: Address, at: BlockNumberOrTag) -> Result<u64> {
        self.number("eth_getTransactionCount", json!([sender, at]))
    }

    /// Its key may be unable to afford the newest version, so the older ones follow a refusal.
    fn broadcast(&self, entry: &Entry) -> Result<TxHash> {
        let mut sends = entry.versions().iter().rev().map(|version| {
            let raw = Bytes::from(version.encoded_2718());
            self.request_within(Duration::ZERO, "eth_sendRawTransaction", json!([raw]))
        });
        match sends.next().expect("one was signed") {
            Err(refusal) if self.outbox.is_some() => sends.find_map(Result::ok).ok_or(refusal),
            outcome => outcome,
        }
    }

    /// Sends the newest version, replaces it while its fees hold it up, and waits for as long as it is pending. `None` if
    /// no version can ever run.
    fn settle(&self, until: Until, key: &Key, entry: &mut Entry) -> Result<Option<Receipt>> {
        let unknown = |entry: &Entry, cause: Option<Error>| {
            let cause = cause.map_or("it is no longer pending".into(), |error| error.to_string());
            Err(Error::UnknownOutcome(*newest(entry).hash(), cause))
        };
        let mut refusal = self.broadcast(entry).err();
        // Without an outbox, the caller starts again from what the chain shows.
        if refusal.is_some() && self.outbox.is_none() && !self.replaces_pending() {
            return unknown(entry, refusal);
        }
        let began = Instant::now();
        let (mut seen, mut sent, mut warned, mut was_taken) = (began, began, began, false);
        let mut is_told = false;
        loop {
            was_taken |= refusal.is_none();
            // Each client has its own words for a replacement that offers too little.
            let is_blocked = self.replaces_pending()
                && refusal.as_ref().is_some_and(|it| it.to_string().to_lowercase().contains("replace"));
            let patience =
                if was_taken && self.outbox.is_some() { LONGEST_UNSEEN_IF_SAVED } else { LONGEST_UNSEEN };
            let progress = match self.progress(until, key.address(), entry) {
                Ok(Progress::Done(receipt)) => return Ok(Some(receipt)),
                Ok(Progress::Displaced) => return Ok(None),
                Ok(Progress::Untraced) => return Err(Error::Untraced(*newest(entry).hash(), entry.name())),
                Ok(progress @ (Progress::Confirming | Progress::Pending | Progress::Outdated)) => {
                    (seen, was_taken) = (Instant::now(), true);
                    progress
                }
                missed if !is_blocked && sent > seen + patience => {
                    return unknown(entry, refusal.or(missed.err()));
                }
                _ => Progress::Unseen,
            };
            let is_confirming = matches!(progress, Progress::Confirming);
            if is_confirming && self.network == Network::Ethereum && !std::mem::replace(&mut is_told, true) {
                tracing::info!("it is mined, and Ethereum takes about 15 minutes to finalize it");
            }
            if !is_confirming && sent.elapsed() >= RESEND_INTERVAL {
                let wait = match began.elapsed() >= LONG_WAIT {
                    false => Wait::Short,
                    true if is_blocked => Wait::Blocked,
                    true => Wait::Long,
                };
                let is_refused = refusal.is_some() && !is_blocked && matches!(progress, Progress::Unseen);
                if self.reprice(key, entry, wait, is_refused)? || !matches!(progress, Progress::Pending) {
                    refusal = self.broadcast(entry).err();
                }
                sent = Instant::now();
                if warned.elapsed() >= LONG_WAIT {
                    let (transaction, seconds) = (newest(entry).hash(), began.elapsed().as_secs());
                    tracing::warn!(%transaction, seconds, "a transaction is not mined yet");
                    warned = sent;
                }
            }
            thread::sleep((began.elapsed() / 20).clamp(FIRST_POLL_INTERVAL, RESEND_INTERVAL));
        }
    }

    /// Says whether it added a version. If the node gives no prices, the next try asks again.
    fn reprice(&self, key: &Key, entry: &mut Entry, wait: Wait, is_refused: bool) -> Result<bool> {
        let Ok(market) = self.market() else { return Ok(false) };
        let (transaction, tx) = (newest(entry).hash(), newest(entry).tx());
        // Its key may be unable to afford the fee of a spike that has passed. Flotilla's base fee does not move.
        let lowered = market.underbid(tx).filter(|_| is_refused && self.network == Network::Ethereum);
        let Some(next) = lowered.or_else(|| market.outbid(tx, wait)) else { return Ok(false) };
        tracing::warn!(%transaction, fee = %next.max_fee_per_gas, "replacing a transaction whose fees the market has left");
        entry.add(self.signed(key, next)).map(|()| true)
    }

    fn progress(&self, until: Until, sender: Address, entry: &Entry) -> Result<Progress> {
        let mined = |receipt: Receipt| {
            // A reorg can turn a revert into a payment, and a user who hears of the revert pays again.
            let is_refusal = self.outbox.is_some() && receipt.status.is_zero();
            let is_done = (until == Until::Mined && !is_refusal) || self.has_finalized(&receipt)?;
            Ok(if is_done { Progress::Done(receipt) } else { Progress::Confirming })
        };
        if let Some(receipt) = self.receipt(entry)? {
            return mined(receipt);
        }
        let newest = newest(entry);
        let nonce = newest.tx().nonce;
        for hash in entry.versions().iter().rev().map(Signed::hash) {
            let found: Value = self.request("eth_getTransactionByHash", json!([hash]))?;
            if !found.is_null() && found["blockNumber"].is_null() {
                return Ok(match self.nonce(sender, Pending)? > nonce {
                    true if hash == newest.hash() => Progress::Pending,
                    true => Progress::Outdated,
                    // A reorg can leave a gap before its nonce.
                    false => Progress::Unseen,
                });
            }
        }
        // Only what is saved needs a verdict, and that needs state which a node may have dropped.
        if self.outbox.is_none() || self.nonce(sender, Finalized)? <= nonce {
            return Ok(Progress::Unseen);
        }
        // It may have become final since the first look.
        if let Some(receipt) = self.receipt(entry)? {
            return mined(receipt);
        }
        if self.network == Network::Flotilla {
            for version in entry.versions() {
                if !self.has_not_executed(*version.hash())? {
                    return Ok(Progress::Unseen);
                }
            }
            return Ok(Progress::Displaced);
        }
        // Ethereum's nodes drop old receipts, so there only a block can show that it never ran.
        let lacks_it = |hashes: Vec<TxHash>| entry.versions().iter().all(|it| !hashes.contains(it.hash()));
        let is_displaced = self.block_that_used(sender, nonce).is_ok_and(lacks_it);
        Ok(if is_displaced { Progress::Displaced } else { Progress::Untraced })
    }

    /// On Flotilla. One URL may lead to a follower too, which may only be behind, so this takes a gateway's word alone.
    pub(crate) fn has_not_executed(&self, hash: TxHash) -> Result<bool> {
        self.has_not_executed_by(hash, Slot::MAX)
    }

    /// The same, and it takes the word of a follower that has this slot too.
    pub(crate) fn has_not_executed_by(&self, hash: TxHash, slot: Slot) -> Result<bool> {
        let status: Value = self.request("flotilla_getTransactionStatus", json!([hash]))?;
        let searched = &status["searchedThrough"];
        Ok(matches!(status["state"].as_str(), Some("unknown" | "dropped"))
            && (searched.is_null() || searched.as_u64() >= Some(slot)))
    }

    /// The transactions of the finalized block that used this nonce. It looks back no further than twice what it must,
    /// since a node may have only recent state.
    fn block_that_used(&self, sender: Address, nonce: u64) -> Result<Vec<TxHash>> {
        #[derive(serde::Deserialize)]
        struct Block {
            transactions: Vec<TxHash>,
        }
        let (mut unused, mut used, mut step) = (0u64, self.finality()?.0, 1u64);
        if self.nonce(sender, used.into())? <= nonce {
            return Err(Error::LacksBlock(used + 1));
        }
        while used - unused > 1 {
            let number = used.saturating_sub(step).max(unused.midpoint(used));
            *(if self.nonce(sender, number.into())? > nonce { &mut used } else { &mut unused }) = number;
            step = step.saturating_mul(2);
        }
        Ok(self.request::<Block>("eth_getBlockByNumber", json!([U64::from(used), false]))?.transactions)
    }

    fn receipt(&self, entry: &Entry) -> Result<Option<Receipt>> {
        let mut hashes = entry.versions().iter().map(|version| version.hash());
        hashes
            .find_map(|hash| {
                self.request::<Option<_>>("eth_getTransactionReceipt", json!([hash])).transpose()
            })
            .transpose()
    }
}
