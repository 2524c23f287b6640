//! The one way that a transaction is signed, saved, sent and awaited.

use crate::{Error, Key, Node, Result, outbox::Entry, rpc::Receipt};
use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::{BlockNumberOrTag::Finalized, Encodable2718};
use alloy_primitives::{Address, Bytes, TxHash, U128, keccak256};
use alloy_sol_types::SolValue;
use flotilla_protocol::recover_signer;
use serde_json::{Value, json};
use std::{thread, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node can lose sight of a transaction for a few polls while it is mined.
const MOST_MISSES: u32 = 12;
/// One behind a balancer may not see it for some blocks.
const MOST_MISSES_IF_SAVED: u32 = 240;

enum Progress {
    Mined(Receipt),
    Pending,
    Unseen,
    /// Another transaction has its nonce for good.
    Displaced,
}

impl Node {
    /// Fills in the chain, nonce and fees, and the gas if that is 0. Then sends it, and waits for it to succeed. If the
    /// outbox has it from an earlier run, this goes on with that one.
    pub(crate) fn send(&self, key: &Key, tx: TxEip1559) -> Result<Receipt> {
        self.send_then(key, tx, Ok)
    }

    /// The same, and it stays in the outbox until `record` has succeeded.
    pub(crate) fn send_then<T, E: From<Error>>(
        &self,
        key: &Key,
        mut tx: TxEip1559,
        record: impl FnOnce(Receipt) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut entry = self.entry(key, &mut tx)?;
        let next = match entry.versions().last() {
            Some(saved) => self.outbid(saved.tx())?,
            None => Some(self.complete(key.address(), tx)?),
        };
        if let Some(next) = next {
            entry.add(key.signed(next))?;
        }
        let outcome = match self.settle(key.address(), &entry)? {
            Some(receipt) if receipt.status.is_zero() => Err(Error::Reverted(receipt.transaction_hash)),
            Some(receipt) => Ok(record(receipt)?),
            None => Err(Error::Displaced(*entry.versions()[0].hash())),
        };
        entry.close()?;
        Ok(outcome?)
    }

    /// Whether [`Node::send`] would go on with an earlier run's.
    pub(crate) fn has_saved(&self, key: &Key, tx: &TxEip1559) -> Result<bool> {
        Ok(!self.entry(key, &mut tx.clone())?.versions().is_empty())
    }

    /// Fills in the chain. All deployments share one entry, so that other terms cannot pay for a second portal.
    fn entry(&self, key: &Key, tx: &mut TxEip1559) -> Result<Entry> {
        tx.chain_id = self.number("eth_chainId", json!([]))?;
        let intent = |sender: Address, tx: &TxEip1559| {
            let to = tx.to.into_to().unwrap_or_default();
            keccak256((tx.chain_id, sender, to, tx.value, tx.input.clone()).abi_encode())
        };
        let asked = intent(key.address(), tx);
        let name = if tx.to.is_create() { "deploy".into() } else { format!("{asked:x}") };
        let entry = Entry::open(self.outbox.as_deref(), &name)?;
        for saved in entry.versions() {
            let sender = recover_signer(saved.signature(), saved.tx().signature_hash()).unwrap_or_default();
            if intent(sender, saved.tx()) != asked {
                return Err(Error::OtherUnderWay(*saved.hash()));
            }
        }
        Ok(entry)
    }

    fn complete(&self, sender: Address, mut tx: TxEip1559) -> Result<TxEip1559> {
        if tx.gas_limit == 0 {
            let call = json!({
                "from": sender, "to": tx.to, "value": tx.value, "data": tx.input, "accessList": tx.access_list,
            });
            // Another user's call may come first, and leave this one more slots to write.
            tx.gas_limit = self.number("eth_estimateGas", json!([call]))?.saturating_mul(2);
        }
        tx.nonce = self.next_nonce(sender)?;
        self.priced(tx, self.fee("eth_gasPrice")?)
    }

    /// A version that replaces this one, if the price has risen above what it offers.
    fn outbid(&self, saved: &TxEip1559) -> Result<Option<TxEip1559>> {
        let (price, tip) = (self.fee("eth_gasPrice")?, saved.max_priority_fee_per_gas);
        // Nodes want both fees raised by a tenth.
        let raised = TxEip1559 { max_priority_fee_per_gas: tip.saturating_add(tip / 8 + 1), ..saved.clone() };
        (price > saved.max_fee_per_gas).then(|| self.priced(raised, price)).transpose()
    }

    fn priced(&self, tx: TxEip1559, price: u128) -> Result<TxEip1559> {
        let (most, tip) = (price.saturating_mul(3), self.fee("eth_maxPriorityFeePerGas")?);
        let max_priority_fee_per_gas = tip.max(tx.max_priority_fee_per_gas).min(most);
        Ok(TxEip1559 { max_fee_per_gas: most, max_priority_fee_per_gas, ..tx })
    }

    fn fee(&self, method: &str) -> Result<u128> {
        Ok(self.request::<U128>(method, json!([]))?.to())
    }

    fn next_nonce(&self, sender: Address) -> Result<u64> {
        self.number("eth_getTransactionCount", json!([sender, "pending"]))
    }

    /// Sends the newest version, and waits for as long as it is pending. `None` if no version can ever run.
    fn settle(&self, sender: Address, entry: &Entry) -> Result<Option<Receipt>> {
        let newest = entry.versions().last().expect("one was signed");
        let raw = Bytes::from(newest.encoded_2718());
        let broadcast = || self.request::<TxHash>("eth_sendRawTransaction", json!([raw]));
        let mut failure = broadcast().err();
        // Without an outbox, the caller starts again from what the chain shows.
        let mut misses_left = match (&self.outbox, &failure) {
            (None, Some(_)) => 0,
            (Some(_), None) => MOST_MISSES_IF_SAVED,
            _ => MOST_MISSES,
        };
        while misses_left > 0 {
            match self.progress(sender, entry) {
                Ok(Progress::Mined(receipt)) => return Ok(Some(receipt)),
                Ok(Progress::Displaced) => return Ok(None),
                Ok(Progress::Pending) => {}
                Ok(Progress::Unseen) => {
                    misses_left -= 1;
                    if self.outbox.is_some() && misses_left % MOST_MISSES == MOST_MISSES / 2 {
                        failure = broadcast().err();
                    }
                }
                Err(error) => (misses_left, failure) = (misses_left - 1, Some(error)),
            }
            thread::sleep(POLL_INTERVAL);
        }
        let cause = failure.map_or("it is no longer pending".into(), |error| error.to_string());
        Err(Error::UnknownOutcome(*newest.hash(), cause))
    }

    fn progress(&self, sender: Address, entry: &Entry) -> Result<Progress> {
        if let Some(receipt) = self.receipt(entry)? {
            return Ok(Progress::Mined(receipt));
        }
        let newest = entry.versions().last().expect("one was signed");
        let TxEip1559 { nonce, to, .. } = *newest.tx();
        if !self.request::<Value>("eth_getTransactionByHash", json!([newest.hash()]))?.is_null() {
            // A reorg can leave a gap before its nonce.
            return Ok(if self.next_nonce(sender)? > nonce { Progress::Pending } else { Progress::Unseen });
        }
        if self.number("eth_getTransactionCount", json!([sender, Finalized]))? <= nonce {
            return Ok(Progress::Unseen);
        }
        // A node may have dropped an old receipt, but not the contract.
        let created = json!([sender.create(nonce), Finalized]);
        if to.is_create() && !self.request::<Bytes>("eth_getCode", created)?.is_empty() {
            return Ok(Progress::Unseen);
        }
        // It may have become final since the first look.
        Ok(self.receipt(entry)?.map_or(Progress::Displaced, Progress::Mined))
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
