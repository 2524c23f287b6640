//! Transaction objects.

use crate::block::Placed;
use alloy_consensus::{Signed, TxEip1559, TxEnvelope, transaction::Recovered};
use alloy_primitives::{Address, Signature, U64, U256};
use alloy_rpc_types_eth::Transaction;
use flotilla_protocol::SYSTEM_ADDRESS;
use serde_json::{Value, json};

/// Away from home, a transaction shows as an unsigned call from the system contract, so that no wallet takes it
/// for a use of the signer's nonce on this chain.
pub fn placed_transaction(transaction: &Placed) -> Value {
    let (context, block) = (&transaction.entry().context, transaction.block());
    let place = |envelope, from| Transaction {
        block_hash: Some(block.hash),
        block_number: Some(block.number),
        block_timestamp: Some(block.timestamp),
        transaction_index: Some(transaction.before.listed),
        effective_gas_price: Some(context.gas_price),
        ..unplaced(envelope, from)
    };
    if let Some(envelope) = transaction.envelope() {
        return json!(place(envelope, context.signer));
    }
    let (to, input) = transaction.guest_call();
    let (chain_id, max_fee_per_gas) = (block.chain.id(block.ids), context.gas_price);
    let call = TxEip1559 { chain_id, to: to.into(), input, max_fee_per_gas, ..Default::default() };
    let unsigned = Signed::new_unchecked(call, Signature::new(U256::ZERO, U256::ZERO, false), context.hash);
    let mut object = json!(place(unsigned.into(), SYSTEM_ADDRESS));
    object["homeChainId"] = json!(U64::from(context.home.id(block.ids)));
    object["signer"] = json!(context.signer);
    object
}

fn unplaced(envelope: TxEnvelope, from: Address) -> Transaction {
    Transaction {
        inner: Recovered::new_unchecked(envelope, from),
        block_hash: None,
        block_number: None,
        block_timestamp: None,
        transaction_index: None,
        effective_gas_price: None,
    }
}
