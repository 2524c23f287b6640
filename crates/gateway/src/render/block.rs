//! Block objects.

use super::{Array, Json, bloom::accrue, placed_transaction};
use crate::block::{Block, Stage};
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, EMPTY_ROOT_HASH};
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::{B64, B256, Bloom, U64};
use flotilla_protocol::{Params, codec::DecodeError};
use serde_json::json;

/// How much a block object says of its transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Contents {
    HeaderOnly,
    Hashes,
    Transactions,
}

/// `grew` hears how many bytes each transaction adds, and may stop it.
pub fn block<E: From<DecodeError>>(
    block: &Block,
    params: &Params,
    contents: Contents,
    mut grew: impl FnMut(usize) -> Result<(), E>,
) -> Result<Json, E> {
    let (mut bloom, mut transactions) = (Bloom::ZERO, Array::new());
    block.try_for_each_listed(|transaction| {
        let before = transactions.bytes();
        // A busy block fills its bloom within the first few thousand logs.
        if bloom != Bloom::repeat_byte(0xff) {
            accrue(&mut bloom, transaction.entry().logs.iter().map(flotilla_protocol::LogView::of));
        }
        match contents {
            Contents::HeaderOnly => {}
            Contents::Hashes => transactions.push(Json::of(&transaction.hash())),
            Contents::Transactions => transactions.push(Json::of(&placed_transaction(&transaction))),
        }
        grew(transactions.bytes() - before)
    })?;

    let (chain, env) = (block.chain, &block.header.record.env);
    let is_sealed = block.header.stage != Stage::Open;
    let summary = &block.header.record.blocks[chain.index()];
    // One digest commits to a block's transactions and its receipts. Clients expect the empty root for none.
    let contents_root = if summary.totals.listed == 0 { EMPTY_ROOT_HASH } else { summary.digest };
    let header = Json::of(&json!({
        "number": U64::from(params.first_block.number(env.slot)),
        // As in geth, so that nobody stores a block that is still growing under its hash.
        "hash": is_sealed.then(|| env.block_hash(chain)),
        "parentHash": env.parent_block_hash(chain),
        "evmHash": block.header.evm_hash(chain),
        "timestamp": U64::from(env.timestamp),
        "miner": params.coinbase_in(env),
        "gasLimit": U64::from(params.settings_in(env).slot_gas_limit),
        "gasUsed": U64::from(summary.totals.gas_used),
        "baseFeePerGas": U64::from(params.settings_in(env).base_fee),
        "stateRoot": block.state_root.unwrap_or_default(),
        "stateRootBlock": is_sealed.then(|| U64::from(params.first_block.number(block.header.record.state_root_slot()))),
        "transactionsRoot": contents_root,
        "receiptsRoot": contents_root,
        "logsBloom": bloom,
        "mixHash": env.seed(),
        "size": U64::from(summary.bytes),
        "sha3Uncles": EMPTY_OMMER_ROOT_HASH,
        "withdrawalsRoot": EMPTY_ROOT_HASH,
        "requestsHash": EMPTY_REQUESTS_HASH,
        "parentBeaconBlockRoot": B256::ZERO,
        "nonce": B64::ZERO,
        "difficulty": "0x0",
        "blobGasUsed": "0x0",
        "excessBlobGas": "0x0",
        "extraData": "0x",
    }));
    if contents == Contents::HeaderOnly {
        return Ok(header);
    }
    let fields = &header.last[..header.last.len() - 1];
    Ok(transactions.finish().enclosed(&[fields, r#","uncles":[],"withdrawals":[],"transactions":"#], "}"))
}
