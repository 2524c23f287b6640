//! Receipts and logs.

use super::{Json, bloom::accrue, transaction::guest_call};
use crate::block::{LogPlace, Placed, TxPlace};
use alloy_consensus::{Transaction as _, TxType};
use alloy_primitives::{Bloom, Keccak256, TxHash};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Chain, ChainIds, Log, SYSTEM_ADDRESS};

/// About the length of its receipt.
pub fn receipt_bytes(transaction: &Placed) -> usize {
    let log = |log: &Log| 400 + 70 * log.topics.len() + 2 * log.data.len();
    let reason = transaction.revert_data().map_or(0, |(start, _)| 64 + 2 * start.len());
    1280 + reason + transaction.entry().logs.iter().map(log).sum::<usize>()
}

pub fn receipt(transaction: &Placed) -> Json {
    step(Step::Shown(transaction.probed()));
    let mut json = unclosed_receipt(transaction, false);
    json.text("}");
    json
}

/// A receipt with its chain. `removed` says that a reorg revoked it.
pub fn executed_receipt(transaction: &Placed, removed: bool) -> Json {
    let (mut json, block) = (unclosed_receipt(transaction, removed), transaction.block());
    json.number(r#","chainId":"#, block.chain.id(block.ids)).text(ending(removed));
    json
}

fn unclosed_receipt(transaction: &Placed, removed: bool) -> Json {
    let entry = transaction.entry();
    let (context, gas_used) = (&entry.context, entry.totals().gas_used);
    let mut json = Json::with_capacity(receipt_bytes(transaction));
    json.number(r#"{"status":"#, context.success);
    position(&mut json, &transaction.place());
    match transaction.envelope() {
        Some(envelope) => {
            let created = envelope.is_create().then(|| context.signer.create(envelope.nonce()));
            json.number(r#","type":"#, envelope.tx_type() as u8)
                .fixed(r#","from":"#, &context.signer.0)
                .data_or_null(r#","to":"#, envelope.to())
                .data_or_null(r#","contractAddress":"#, created)
                .number(r#","revisions":"#, transaction.revisions().unwrap_or_default())
        }
        None => json
            .number(r#","type":"#, TxType::Eip1559 as u8)
            .fixed(r#","from":"#, &SYSTEM_ADDRESS.0)
            .fixed(r#","to":"#, &guest_call(transaction).0.0)
            .text(r#","contractAddress":null"#)
            .number(r#","homeChainId":"#, context.home.id(transaction.block().ids))
            .fixed(r#","signer":"#, &context.signer.0),
    };
    if let Some((start, length)) = transaction.revert_data() {
        json.data(r#","revertReason":"#, start);
        if length > start.len() as u64 {
            json.number(r#","revertReasonLength":"#, length);
        }
    }
    let mut bloom = Bloom::ZERO;
    accrue(&mut bloom, &entry.logs);
    json.number(r#","gasUsed":"#, gas_used)
        .number(r#","cumulativeGasUsed":"#, transaction.before.gas_used.saturating_add(gas_used))
        .number(r#","effectiveGasPrice":"#, context.gas_price)
        .number(r#","branch":"#, transaction.block().branch)
        .number(r#","frame":"#, transaction.frame())
        .number(r#","rank":"#, entry.rank)
        .fixed(r#","logsBloom":"#, &bloom.0)
        .text(r#","logs":["#);
    for (place, log) in transaction.logs() {
        write_log(json.next_item(), &place, log, removed);
    }
    json.text("]");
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
    write_log(&mut json, place, log, removed);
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

fn write_log(json: &mut Json, place: &LogPlace, log: &Log, removed: bool) {
    json.fixed(r#"{"address":"#, &log.address.0).text(r#","topics":["#);
    for topic in &log.topics {
        json.next_item().fixed("", topic);
    }
    json.data(r#"],"data":"#, &log.data);
    position(json, &place.transaction);
    json.number(r#","blockTimestamp":"#, place.transaction.block.timestamp)
        .number(r#","logIndex":"#, place.index)
        .text(ending(removed));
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
