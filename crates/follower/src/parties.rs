//! The addresses under which a transaction is listed on one chain.

use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::Address;
use flotilla_machine::COIN_LOG_TOPIC;
use flotilla_protocol::{Chain, Entry, EntryKind};
use std::collections::BTreeSet;

/// At home its signer and its target, and anywhere the targets of calls that arrive and the parties to transfers.
pub fn parties(chain: Chain, entry: &Entry) -> BTreeSet<Address> {
    // Coin logs, ERC-20 and ERC-721 share one event.
    let transfers = entry.logs.iter().filter(|log| log.topics.first() == Some(&COIN_LOG_TOPIC));
    let paid = transfers.flat_map(|log| log.topics.iter().skip(1).take(2).copied().map(Address::from_word));
    let called = entry.calls.iter().filter(|call| call.to_chain == chain).map(|call| call.request.to);
    let mut parties = BTreeSet::from_iter(paid.chain(called));
    if let EntryKind::Home { raw, .. } = &entry.kind {
        let (signer, signed) =
            (entry.context.signer, TxEnvelope::decode_2718_exact(raw).expect("it was replayed"));
        parties.extend([signer, signed.to().unwrap_or_else(|| signer.create(signed.nonce()))]);
    }
    parties
}
