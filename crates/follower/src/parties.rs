//! The addresses under which a transaction is listed on one chain.

use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::Address;
use alloy_sol_types::{SolEvent, sol};
use flotilla_machine::{Access, COIN_LOG_TOPIC, abi::Function};
use flotilla_protocol::{Chain, ChainIds, Entry, EntryKind, Key, Log, Rules, SYSTEM_ADDRESS};
use std::collections::BTreeSet;

sol! {
    event TransferSingle(address indexed operator, address indexed from, address indexed to, uint256 id, uint256 value);
    event TransferBatch(address indexed operator, address indexed from, address indexed to, uint256[] ids, uint256[] values);
}

/// At home its signer and the targets of it and its legs. Anywhere, the targets of calls that arrive, the parties to
/// transfers, and the accounts whose coin it changed.
pub fn parties(
    chain: Chain,
    ids: ChainIds,
    rules: Rules,
    entry: &Entry,
    access: &Access,
) -> BTreeSet<Address> {
    let paid = access.touches.iter().filter_map(|touch| match (touch.key, touch.after.as_ref()?) {
        (Key::Account(holder), after) if after.as_account().balance != touch.before.as_account().balance => {
            Some(holder)
        }
        _ => None,
    });
    let mut parties =
        BTreeSet::from_iter(named(chain, entry).chain(paid).chain(entry.logs.iter().flat_map(transferring)));
    if let EntryKind::Home { raw, .. } = &entry.kind {
        let signed = TxEnvelope::decode_2718_exact(raw).expect("it was replayed");
        parties.insert(signed.to().unwrap_or_else(|| entry.context.signer.create(signed.nonce())));
        if signed.to() == Some(SYSTEM_ADDRESS)
            && let Some(Function::Run(legs)) = Function::decode(rules, signed.input())
        {
            parties
                .extend(legs.iter().filter(|(leg, _)| leg.chain_id == chain.id(ids)).map(|(leg, _)| leg.to));
        }
    }
    parties
}

/// Those that take no replay to find, and that 0.4.0 listed too.
pub fn named(chain: Chain, entry: &Entry) -> impl Iterator<Item = Address> {
    let called = entry.calls.iter().filter(move |call| call.to_chain == chain).map(|call| call.request.to);
    called.chain((entry.context.home == chain).then_some(entry.context.signer))
}

fn transferring(log: &Log) -> impl Iterator<Item = Address> {
    let skipped = match log.topics.first() {
        // Coin logs, ERC-20 and ERC-721 share one event.
        Some(&COIN_LOG_TOPIC) => 1,
        Some(&TransferSingle::SIGNATURE_HASH | &TransferBatch::SIGNATURE_HASH) => 2,
        _ => usize::MAX,
    };
    log.topics.iter().skip(skipped).take(2).copied().map(Address::from_word)
}
