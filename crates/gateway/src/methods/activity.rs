//! `flotilla_getBusiestContracts`, for the status page.

use super::{Api, Reply};
use crate::render::Json;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Record, codec::DecodeError};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

const SAMPLED_FRAMES: u32 = 16;
const LISTED_CONTRACTS: usize = 8;

impl Api {
    pub(super) async fn busiest_contracts(&self) -> Reply {
        let slot = self.mirror.resolve(BlockNumberOrTag::Latest).await?;
        let Some((record, _)) = self.mirror.record(slot, self.mirror.params.all_chains()).await? else {
            return Ok(Json::array([]));
        };
        let rank = move || {
            let (transactions, counts) = sample(&record)?;
            let mut counts = Vec::from_iter(counts);
            counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
            Ok(Json::array(counts.into_iter().take(LISTED_CONTRACTS).map(|((chain, address), count)| {
                let share = count as f64 / transactions as f64;
                Json::of(&json!({ "chainId": chain.id(), "address": address, "share": share }))
            })))
        };
        self.workers.run(rank).await
    }
}

type Counts = BTreeMap<(Chain, Address), u64>;

/// How many transactions a record's last frames hold, and in how many of them each contract left a log.
fn sample(record: &Record) -> Result<(u64, Counts), DecodeError> {
    let (mut transactions, mut counts) = (0, Counts::new());
    for parts in record.blocks.values() {
        for part in parts.iter().rev() {
            let part = part.decode()?;
            if part.frame < record.header.frames.saturating_sub(SAMPLED_FRAMES) {
                break;
            }
            transactions += part.totals().home;
            for entry in &part.entries {
                for address in entry.logs.iter().map(|log| log.address).collect::<BTreeSet<_>>() {
                    *counts.entry((part.chain, address)).or_default() += 1;
                }
            }
        }
    }
    Ok((transactions, counts))
}
