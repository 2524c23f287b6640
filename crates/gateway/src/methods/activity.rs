//! `flotilla_getBusiestContracts`, for the status page.

use super::{Api, Reply};
use crate::render::Json;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Key, Part, Record, codec::DecodeError};
use serde_json::json;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

const SAMPLED_FRAMES: u32 = 16;
const LISTED_CONTRACTS: usize = 8;

impl Api {
    pub(super) async fn busiest_contracts(&self) -> Reply {
        let slot = self.mirror.resolve(BlockNumberOrTag::Latest).await?;
        let Some((record, _)) = self.mirror.record(slot, self.mirror.params.all_chains()).await? else {
            return Ok(Json::array([]));
        };
        let ids = self.chain_ids();
        let rank = move || {
            let (transactions, counts) = sample(&record)?;
            Ok(Json::array(ranked(counts).map(|((chain, address), count)| {
                let [share, contended] = [count.logged, count.contended].map(|count| count as f64 / transactions as f64);
                Json::of(&json!({ "chainId": chain.id(ids), "address": address, "share": share, "contended": contended }))
            })))
        };
        self.workers.run(rank).await
    }
}

/// Transactions at one contract.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Count {
    /// Those that left a log there.
    logged: u64,
    /// By how many those outnumber the storage slots that their frame changed there. Frames keep no
    /// transaction's own keys, but if each of them writes, this many must have shared a slot with another.
    contended: u64,
}

type Counts = BTreeMap<(Chain, Address), Count>;

/// How many transactions a record's last frames hold, and each contract's count in them.
fn sample(record: &Record) -> Result<(u64, Counts), DecodeError> {
    let (mut transactions, mut counts) = (0, Counts::new());
    for parts in record.blocks.values() {
        for part in parts.iter().rev() {
            let part = part.decode()?;
            if part.frame < record.header.frames.saturating_sub(SAMPLED_FRAMES) {
                break;
            }
            transactions += part.totals().home;
            tally(&part, &mut counts);
        }
    }
    Ok((transactions, counts))
}

fn tally(part: &Part, counts: &mut Counts) {
    let (mut logged, mut slots) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for entry in &part.entries {
        for address in entry.logs.iter().map(|log| log.address).collect::<BTreeSet<_>>() {
            *logged.entry(address).or_default() += 1;
        }
    }
    for (key, _) in &part.changes.writes {
        if let Key::Storage(address, _) = key {
            *slots.entry(*address).or_default() += 1;
        }
    }
    for (address, logged) in logged {
        let count = counts.entry((part.chain, address)).or_default();
        count.logged += logged;
        count.contended += slots.get(&address).map_or(0, |slots| logged.saturating_sub(*slots));
    }
}

fn ranked(counts: Counts) -> impl Iterator<Item = ((Chain, Address), Count)> {
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| Reverse((count.contended, count.logged)));
    counts.into_iter().take(LISTED_CONTRACTS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{HOME, crossing};
    use alloy_primitives::U256;
    use flotilla_protocol::{Batch, Value};

    #[test]
    fn a_pool_outranks_a_busier_token_whose_transactions_share_no_slot() {
        let [pool, token, stateless] = [1, 2, 3].map(Address::repeat_byte);
        let mut counts = Counts::new();
        for (address, transactions, slots) in [(pool, 10, 2), (token, 20, 40), (stateless, 15, 0)] {
            let transactions = (0..transactions).map(|nonce| crossing(nonce, true)).collect();
            let mut part = Batch { transactions, ..Batch::default() }.into_parts(0).remove(0);
            part.entries.iter_mut().flat_map(|entry| &mut entry.logs).for_each(|log| log.address = address);
            let write = |slot: u8| (Key::Storage(address, U256::from(slot)), Value::Word(U256::ONE));
            part.changes.writes = (0..slots).map(write).collect();
            tally(&part, &mut counts);
        }
        let expected = [(pool, 10, 8), (token, 20, 0), (stateless, 15, 0)]
            .map(|(address, logged, contended)| ((HOME, address), Count { logged, contended }));
        assert_eq!(Vec::from_iter(ranked(counts)), expected);
    }
}
