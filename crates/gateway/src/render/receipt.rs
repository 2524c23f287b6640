//! Receipts and logs.

use super::{Json, bloom::accrue};
use crate::{
    block::{LogPlace, Placed, TxPlace},
    receipt::{Head, ReceiptView, Way},
};
use alloy_consensus::TxType;
use alloy_primitives::{Bloom, Keccak256, TxHash};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Chain, ChainIds, Log, LogView, SYSTEM_ADDRESS, read_kept_output};

impl<'a, Logs: Iterator<Item = LogView<'a>> + Clone> ReceiptView<'a, Logs> {
    /// About the length of its text.
    pub fn bytes(&self) -> usize {
        let log = |log: LogView| 400 + 70 * log.topics.len() + 2 * log.data.len();
        let reason = self.revert_data().map_or(0, |(start, _)| 64 + 2 * start.len());
        1280 + reason + self.logs.clone().map(log).sum::<usize>()
    }

    /// If it failed with revert data: as much of that as its home chain keeps, and the length of the whole.
    pub fn revert_data(&self) -> Option<(&'a [u8], u64)> {
        let has_reverted = !self.head.context.success && !self.output.is_empty();
        has_reverted.then(|| read_kept_output(self.head.block.rules, self.output))
    }

    /// All but the closing brace.
    fn write(self, json: &mut Json, removed: bool) {
        let Head { block, frame, rank, before, context, gas_used, revisions } = self.head;
        json.number(r#"{"status":"#, context.success);
        let start = json.last.len();
        position(json, &TxPlace { block, hash: context.hash, index: before.listed });
        let position = start..json.last.len();
        match self.way {
            Way::Signed { tx_type, nonce, to } => json
                .number(r#","type":"#, tx_type)
                .fixed(r#","from":"#, &context.signer.0)
                .data_or_null(r#","to":"#, to.to())
                .data_or_null(r#","contractAddress":"#, to.is_create().then(|| context.signer.create(nonce)))
                .number(r#","revisions":"#, revisions),
            Way::Guest(to) => json
                .number(r#","type":"#, TxType::Eip1559 as u8)
                .fixed(r#","from":"#, &SYSTEM_ADDRESS.0)
                .fixed(r#","to":"#, &to.0)
                .text(r#","contractAddress":null"#)
                .number(r#","homeChainId":"#, context.home.id(block.ids))
                .fixed(r#","signer":"#, &context.signer.0),
        };
        if let Some((start, length)) = self.revert_data() {
            json.data(r#","revertReason":"#, start);
            if length > start.len() as u64 {
                json.number(r#","revertReasonLength":"#, length);
            }
        }
        let mut bloom = Bloom::ZERO;
        accrue(&mut bloom, self.logs.clone());
        json.number(r#","gasUsed":"#, gas_used)
            .number(r#","cumulativeGasUsed":"#, before.gas_used.saturating_add(gas_used))
            .number(r#","effectiveGasPrice":"#, context.gas_price)
            .number(r#","branch":"#, block.branch)
            .number(r#","frame":"#, frame)
            .number(r#","rank":"#, rank)
            .fixed(r#","logsBloom":"#, &bloom.0)
            .text(r#","logs":["#);
        for (nth, log) in (0..).zip(self.logs) {
            start_log(json.next_item(), log).last.extend_from_within(position.clone());
            end_log(json, block.timestamp, before.logs.saturating_add(nth), removed);
        }
        json.text("]");
    }
}

/// About the length of its receipt.
pub fn receipt_bytes(transaction: &Placed) -> usize {
    transaction.receipt().bytes()
}

pub fn receipt(transaction: &Placed) -> Json {
    enclosed_receipt(transaction.receipt(), &[], "")
}

/// With `start` before it and `end` after it.
pub fn enclosed_receipt<'a>(
    receipt: ReceiptView<'a, impl Iterator<Item = LogView<'a>> + Clone>,
    start: &[&str],
    end: &str,
) -> Json {
    step(Step::Shown(receipt.head.probed()));
    let mut json = Json::with_capacity(receipt.bytes() + start.iter().map(|text| text.len()).sum::<usize>());
    start.iter().for_each(|text| _ = json.text(text));
    receipt.write(&mut json, false);
    json.text("}").text(end);
    json
}

/// A receipt with its chain. `removed` says that a reorg revoked it.
pub fn executed_receipt(transaction: &Placed, removed: bool) -> Json {
    let (receipt, block) = (transaction.receipt(), transaction.block());
    let mut json = Json::with_capacity(receipt.bytes());
    receipt.write(&mut json, removed);
    json.number(r#","chainId":"#, block.chain.id(block.ids)).text(ending(removed));
    json
}

/// What can differ between a transaction's old receipt and its new one, with a hash for the logs.
pub fn revised(transaction: &Placed) -> Json {
    let (entry, mut logs) = (transaction.entry(), Keccak256::new());
    for log in &entry.logs {
        logs.update(log.address);
        logs.update([log.topics.len() as u8]);
        log.topics.iter().for_each(|topic| logs.update(topic));
        logs.update((log.data.len() as u32).to_be_bytes());
        logs.update(&log.data);
    }
    let mut json = Json::with_capacity(400);
    json.number(r#"{"chainId":"#, transaction.block().chain.id(transaction.block().ids));
    position(&mut json, &transaction.place());
    json.number(r#","status":"#, entry.context.success)
        .number(r#","gasUsed":"#, entry.totals().gas_used)
        .number(r#","logIndex":"#, transaction.before.logs)
        .fixed(r#","logsHash":"#, &logs.finalize())
        .text("}");
    json
}

pub fn dropped(chain: Chain, hash: &TxHash, ids: ChainIds) -> Json {
    let mut json = Json::default();
    json.number(r#"{"chainId":"#, chain.id(ids))
        .fixed(r#","transactionHash":"#, hash)
        .text(r#","dropped":true}"#);
    json
}

/// `removed` says that a reorg abandoned its block.
pub fn log(place: &LogPlace, log: &Log, removed: bool) -> Json {
    let mut json = Json::with_capacity(768);
    position(start_log(&mut json, LogView::of(log)), &place.transaction);
    end_log(&mut json, place.transaction.block.timestamp, place.index, removed);
    json
}

/// A log with its chain, and its transaction's place in the slot's one order.
pub fn executed_log(place: &LogPlace, log: &Log, (frame, rank): (u32, u32), removed: bool) -> Json {
    let (mut json, block) = (self::log(place, log, removed), place.transaction.block);
    json.last.pop();
    json.number(r#","chainId":"#, block.chain.id(block.ids))
        .number(r#","branch":"#, block.branch)
        .number(r#","frame":"#, frame)
        .number(r#","rank":"#, rank)
        .text("}");
    json
}

/// Its transaction's position comes next.
fn start_log<'a>(json: &'a mut Json, log: LogView) -> &'a mut Json {
    json.fixed(r#"{"address":"#, &log.address.0).text(r#","topics":["#);
    for topic in log.topics {
        json.next_item().fixed("", topic);
    }
    json.data(r#"],"data":"#, log.data)
}

fn end_log(json: &mut Json, timestamp: u64, index: u64, removed: bool) {
    json.number(r#","blockTimestamp":"#, timestamp).number(r#","logIndex":"#, index).text(ending(removed));
}

fn ending(removed: bool) -> &'static str {
    if removed { r#","removed":true}"# } else { r#","removed":false}"# }
}

fn position(json: &mut Json, place: &TxPlace) {
    json.fixed(r#","transactionHash":"#, &place.hash)
        .number(r#","transactionIndex":"#, place.index)
        .fixed(r#","blockHash":"#, &place.block.hash)
        .number(r#","blockNumber":"#, place.block.number);
}
