//! The expiry that a transaction signs, which holds whoever sends it. No I/O.

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256, address};
use flotilla_protocol::Transaction;

/// In an access list, its storage keys are Unix times in milliseconds.
const EXPIRY_ADDRESS: Address = address!("0x000000000000000000000000000000000000f109");

pub fn signed_expiries(transaction: &Transaction) -> impl Iterator<Item = u64> {
    let listed = transaction.envelope.access_list().into_iter().flat_map(|list| list.iter());
    let times = listed.filter(|item| item.address == EXPIRY_ADDRESS).flat_map(|item| &item.storage_keys);
    times.map(|time| U256::from_be_bytes(time.0).saturating_to())
}
