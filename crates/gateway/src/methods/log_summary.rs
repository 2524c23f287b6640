//! What the logs of a sealed block, or of a part, mention, so that later searches skip those in which they would find nothing. No I/O.

use super::log_pages::RankedLog;
use crate::{block::Block, ledger::BlockPart};
use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, Slot, codec::DecodeError};
use flotilla_view::SizedCache;
use foldhash::quality::FixedState;
use std::{hash::BuildHasher, iter::once, sync::Arc};

pub type LogSummaries = SizedCache<(Chain, Slot), LogSummary>;

/// What a summary takes beside its keys.
const ENTRY_BYTES: usize = 128;

/// A key for each distinct address and topic, in ascending order.
#[derive(Clone, Default)]
pub struct LogSummary(Arc<[u32]>);

/// Field 0 is the address, and the topics follow. A collision costs only a needless fetch.
fn key(field: usize, value: B256) -> u32 {
    FixedState::default().hash_one((field, value)) as u32
}

fn keys_of(RankedLog { log, .. }: &RankedLog) -> impl Iterator<Item = u32> {
    let values = once(log.address.into_word()).chain(log.topics.iter().copied());
    values.enumerate().map(|(field, value)| key(field, value))
}

impl LogSummary {
    pub fn of(
        block: &Block,
        read: impl Fn(&BlockPart) -> Result<Arc<[RankedLog]>, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let (mut keys, reference) = (Vec::new(), block.header.block(block.chain));
        for (nth, stored) in (0..).zip(&block.parts) {
            let logs = read(&BlockPart { block: reference, nth, stored: stored.clone() })?;
            keys.extend(logs.iter().flat_map(keys_of));
        }
        Ok(Self::of_keys(keys))
    }

    pub fn of_logs(logs: &[RankedLog]) -> Self {
        Self::of_keys(logs.iter().flat_map(keys_of).collect())
    }

    fn of_keys(mut keys: Vec<u32>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        Self(keys.into())
    }

    pub fn bytes(&self) -> usize {
        ENTRY_BYTES + size_of_val(&*self.0)
    }

    pub fn may_match(&self, filter: &Filter) -> bool {
        let has = |field, value| self.0.binary_search(&key(field, value)).is_ok();
        !self.0.is_empty()
            && (filter.address.is_empty() || filter.address.iter().any(|address| has(0, address.into_word())))
            && (1..)
                .zip(&filter.topics)
                .all(|(field, any)| any.is_empty() || any.iter().any(|it| has(field, *it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{HOME, SIGNER, Story, TARGET, crossing},
        methods::log_pages::PartLogs,
    };

    #[test]
    fn it_rules_out_only_filters_that_the_block_cannot_match() {
        let mut story = Story::new(1 << 20);
        story.execute(vec![crossing(0, false)]);
        story.execute(vec![crossing(1, true)]);
        story.seal();
        let summary = PartLogs::new(1 << 20).summarize(&story.ledger.block(HOME, 1).unwrap()).unwrap();
        let (any, [logged, other]) = (Filter::new, [1, 2].map(B256::repeat_byte));
        for filter in [any(), any().address(vec![SIGNER, TARGET]).event_signature(vec![other, logged])] {
            assert!(summary.may_match(&filter) && !LogSummary::default().may_match(&filter));
        }
        for filter in
            [any().address(SIGNER), any().address(TARGET).event_signature(other), any().topic1(logged)]
        {
            assert!(!summary.may_match(&filter));
        }
    }
}
