//! Receipts and logs.

use super::{Json, transaction::guest_call};
use crate::block::Placed;
use alloy_consensus::{Transaction as _, TxType};
use alloy_primitives::Bloom;
use flotilla_protocol::{Log, SYSTEM_ADDRESS};

pub fn receipt(transaction: &Placed) -> Json {
    let entry = transaction.entry();
    let (context, gas_used) = (&entry.context, entry.totals().gas_used);
    let mut json = Json::with_capacity(1280 + 768 * entry.logs.len());
    json.number(r#"{"status":"#, context.success);
    position(&mut json, transaction);
    match transaction.envelope() {
        Some(envelope) => {
            let created = envelope.is_create().then(|| context.signer.create(envelope.nonce()));
            json.number(r#","type":"#, envelope.tx_type() as u8)
                .data(r#","from":"#, context.signer)
                .data_or_null(r#","to":"#, envelope.to())
                .data_or_null(r#","contractAddress":"#, created)
                .number(r#","revisions":"#, transaction.revisions().unwrap_or_default())
        }
        None => json
            .number(r#","type":"#, TxType::Eip1559 as u8)
            .data(r#","from":"#, SYSTEM_ADDRESS)
            .data(r#","to":"#, guest_call(transaction).0)
            .text(r#","contractAddress":null"#)
            .number(r#","homeChainId":"#, context.home.id())
            .data(r#","signer":"#, context.signer),
    };
    let mut bloom = Bloom::ZERO;
    accrue(&mut bloom, &entry.logs);
    json.number(r#","gasUsed":"#, gas_used)
        .number(r#","cumulativeGasUsed":"#, transaction.before.gas_used.saturating_add(gas_used))
        .number(r#","effectiveGasPrice":"#, context.gas_price)
        .number(r#","branch":"#, transaction.block().branch)
        .number(r#","frame":"#, transaction.frame())
        .number(r#","rank":"#, entry.rank)
        .data(r#","logsBloom":"#, bloom)
        .text(r#","logs":["#);
    for index in 0..entry.logs.len() {
        write_log(json.next_item(), transaction, index, false);
    }
    json.text("]}");
    json
}

/// One of a transaction's logs. `removed` says that a reorg abandoned its block.
pub fn log(transaction: &Placed, index: usize, removed: bool) -> Json {
    let mut json = Json::with_capacity(768);
    write_log(&mut json, transaction, index, removed);
    json
}

fn write_log(json: &mut Json, transaction: &Placed, index: usize, removed: bool) {
    let log = &transaction.entry().logs[index];
    json.data(r#"{"address":"#, log.address).text(r#","topics":["#);
    for topic in &log.topics {
        json.next_item().data("", topic);
    }
    json.data(r#"],"data":"#, &log.data);
    position(json, transaction);
    json.number(r#","blockTimestamp":"#, transaction.block().timestamp)
        .number(r#","logIndex":"#, transaction.before.logs.saturating_add(index as u64))
        .text(if removed { r#","removed":true}"# } else { r#","removed":false}"# });
}

fn position(json: &mut Json, transaction: &Placed) {
    json.data(r#","transactionHash":"#, transaction.hash())
        .number(r#","transactionIndex":"#, transaction.before.listed)
        .data(r#","blockHash":"#, transaction.block().hash)
        .number(r#","blockNumber":"#, transaction.block().slot);
}

pub(super) fn accrue(bloom: &mut Bloom, logs: &[Log]) {
    logs.iter().for_each(|log| bloom.accrue_raw_log(log.address, &log.topics));
}
