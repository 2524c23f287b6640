//! The addresses under which a transaction is listed on one chain.

use crate::payments::Collector;
use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::Address;
use alloy_sol_types::{SolEvent, sol};
use flotilla_gateway::{Listing, Payment};
use flotilla_machine::{Access, COIN_LOG_TOPIC, Machine, abi::Function};
use flotilla_protocol::{
    Chain, ChainIds, Entry, EntryKind, Links, Log, Params, RecordHeader, Rules, SYSTEM_ADDRESS,
};
use flotilla_verifier::{Invalid, Recovery, Witnessed, replay_chain_observed};
use parking_lot::Mutex;
use std::collections::BTreeSet;

sol! {
    event TransferSingle(address indexed operator, address indexed from, address indexed to, uint256 id, uint256 value);
    event TransferBatch(address indexed operator, address indexed from, address indexed to, uint256[] ids, uint256[] values);
}

/// What only the replay of a block shows.
pub struct Replayed {
    pub links: Links,
    /// Its items in the lists of addresses, in any order.
    pub listings: Vec<(Address, Listing)>,
    pub payments: Vec<Payment>,
}

pub fn replay_listing(
    params: &Params,
    header: &RecordHeader,
    witnessed: &Witnessed,
) -> Result<Replayed, Invalid> {
    let (chain, rows) = (witnessed.block.chain, Mutex::new(Vec::new()));
    let payments = Collector::new(chain);
    let list = |frame, entry: &Entry, machine: &Machine, _: &Access| {
        payments.observe(frame, entry, machine);
        if entry.is_listed() {
            let listing =
                Listing { hash: entry.context.hash, chain, slot: header.slot(), frame, rank: entry.rank };
            let parties = parties(chain, params.chain_ids, header.env.rules, entry, machine);
            rows.lock().extend(parties.into_iter().map(|party| (party, listing)));
        }
    };
    let links = replay_chain_observed(params, header, witnessed, Recovery::Lanes, Some(&list))?;
    Ok(Replayed { links, listings: rows.into_inner(), payments: payments.finish() })
}

/// At home its signer and the targets of it and its legs. Anywhere, the targets of calls that arrive, the parties to
/// transfers, and the accounts that paid or were paid coin.
fn parties(chain: Chain, ids: ChainIds, rules: Rules, entry: &Entry, machine: &Machine) -> BTreeSet<Address> {
    let paid = (!entry.is_failed_entry()).then(|| machine.coin_parties()).into_iter().flatten();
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
