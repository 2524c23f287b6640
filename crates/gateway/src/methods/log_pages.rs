//! Selects and renders a step's logs: in the network's one order or, for a step back, its reverse.

#[cfg(test)]
mod tests;

use super::{
    log_summary::LogSummary,
    watch::{Items, Page},
};
use crate::{
    block::{Block, BlockRef, LogPlace, PlacedPart},
    error::RpcError,
    ledger::{BlockPart, Offset, Step},
    limits,
    render::{self, Json},
};
use alloy_primitives::B256;
use alloy_rpc_types_eth::{Filter, FilterSet};
use flotilla_protocol::{Branch, Chain, Log, codec::DecodeError};
use flotilla_view::{SizedCache, sized_cache};
use std::{hash::Hash, ops::RangeInclusive, sync::Arc};

/// A page ends with the frame that takes it past this many logs, however few of them match.
pub const PAGE_LOGS: usize = 1 << 17;
/// A part with this many logs is summarized.
const MANY_LOGS: usize = 1 << 10;
/// So is a sealed block, unless it has too many to stay unpacked for the search that follows.
pub const SUMMARIZED_BLOCK_LOGS: RangeInclusive<u64> = MANY_LOGS as u64..=2 * PAGE_LOGS as u64;
/// In place of a [`BlockPart::nth`].
const WHOLE_BLOCK: u32 = u32::MAX;

/// By block hash and [`BlockPart::nth`]. Every feed of a chain reads the same parts at about the same time.
pub struct PartLogs {
    logs: SizedCache<(B256, u32), Arc<[RankedLog]>>,
    /// A slot's logs can fill that cache a hundred times. These spare all but the first search from unpacking them.
    summaries: SizedCache<(B256, u32), LogSummary>,
}

impl PartLogs {
    pub fn new(bytes: u64) -> Self {
        Self { logs: sized_cache(bytes), summaries: sized_cache(bytes) }
    }

    /// That of a sealed block, if it has been [made](Self::summarize).
    pub fn summary(&self, block: &BlockRef) -> Option<LogSummary> {
        Some(self.summaries.get(&(block.hash, WHOLE_BLOCK))?.0)
    }

    /// The block must be sealed.
    pub fn summarize(&self, block: &Block) -> Result<LogSummary, DecodeError> {
        let make = || {
            let summary = LogSummary::of(block, |part| Ok(self.get(part, None)?.unwrap_or_default()))?;
            Ok((summary.clone(), summary.bytes()))
        };
        let key = (block.header.block(block.chain).hash, WHOLE_BLOCK);
        self.summaries.get_or_insert_with(&key, make).map(|(summary, _)| summary)
    }

    /// `None` if its summary shows that it has nothing for the filter.
    fn get(
        &self,
        part: &BlockPart,
        filter: Option<&Filter>,
    ) -> Result<Option<Arc<[RankedLog]>>, DecodeError> {
        let key = (part.block.hash, part.nth);
        if filter.is_some_and(|filter| self.summaries.get(&key).is_some_and(|(it, _)| !it.may_match(filter)))
        {
            return Ok(None);
        }
        let unpack = || {
            let (logs, bytes) = logs_of(part)?;
            if logs.len() >= MANY_LOGS && !self.summaries.contains_key(&key) {
                let summary = LogSummary::of_logs(&logs);
                self.summaries.insert(key, (summary.clone(), summary.bytes()));
            }
            Ok((logs, bytes))
        };
        self.logs.get_or_insert_with(&key, unpack).map(|(logs, _)| Some(logs))
    }
}

pub struct RankedLog {
    /// Its transaction's frame and rank.
    order: (u32, u32),
    place: LogPlace,
    pub log: Log,
}

/// What a feed reports of a transaction's entry.
pub trait Ranked {
    /// Its [`Offset::entry`], by which a frame's items are ordered.
    fn entry(&self) -> (u32, Chain);
}

impl Ranked for RankedLog {
    fn entry(&self) -> (u32, Chain) {
        (self.order.1, self.place.transaction.block.chain)
    }
}

pub struct LogQuery {
    pub filter: Filter,
    /// Each log also names its chain and its place in the one order.
    is_extended: bool,
    /// Blocks of later branches than this count even below the filter's start.
    since: Option<Branch>,
}

impl LogQuery {
    pub fn standard(filter: Filter) -> Result<Arc<Self>, RpcError> {
        Self { filter, is_extended: false, since: None }.bounded()
    }

    pub fn extended(filter: Filter) -> Result<Arc<Self>, RpcError> {
        Self::extended_since(filter, None)
    }

    pub fn extended_since(filter: Filter, since: Option<Branch>) -> Result<Arc<Self>, RpcError> {
        Self { filter, is_extended: true, since }.bounded()
    }

    fn bounded(self) -> Result<Arc<Self>, RpcError> {
        let most = limits::FILTER_TERMS;
        if self.terms() > most {
            return Err(RpcError::InvalidParams(format!("exceed max addresses and topics: {most} in all")));
        }
        Ok(self.into())
    }

    pub fn terms(&self) -> usize {
        self.filter.address.len() + self.filter.topics.iter().map(|topics| topics.len()).sum::<usize>()
    }

    pub fn covers(&self, block: &BlockRef) -> bool {
        let is_later = self.since.is_some_and(|since| block.branch > since);
        (is_later || self.filter.get_from_block().is_none_or(|from| from <= block.number))
            && self.filter.get_to_block().is_none_or(|to| block.number <= to)
            && self.filter.get_block_hash().is_none_or(|hash| hash == block.hash)
    }

    pub fn matches(&self, RankedLog { place, log, .. }: &RankedLog) -> bool {
        self.covers(&place.transaction.block)
            && self.filter.matches_address(log.address)
            && self.filter.matches_topics(&log.topics)
    }

    pub fn render(&self, RankedLog { order, place, log }: &RankedLog, removed: bool) -> Json {
        match self.is_extended {
            true => render::executed_log(place, log, *order, removed),
            false => render::log(place, log, removed),
        }
    }

    pub fn page(
        &self,
        cache: &PartLogs,
        step: &Step,
        from: Offset,
        mut items: Items,
    ) -> Result<Page, RpcError> {
        let may_match = quick_test(&self.filter);
        let rest = walk(cache, step, from, Some(&self.filter), |log| {
            if may_match(&log.log) && self.matches(log) {
                items.push(self.render(log, step.removed))?;
            }
            Ok(!items.is_full())
        })?;
        Ok((items, rest))
    }
}

/// [Walks](walk_parts) a step's logs. It may leave out those that do not match `filter`.
pub fn walk(
    cache: &PartLogs,
    step: &Step,
    from: Offset,
    filter: Option<&Filter>,
    visit: impl FnMut(&RankedLog) -> Result<bool, RpcError>,
) -> Result<Option<Offset>, RpcError> {
    walk_parts(step, from, |part| cache.get(part, filter), visit)
}

/// Shows `visit` the items that are `read` from a step's parts while it has room for more. Returns where the rest begin,
/// if there are any.
pub fn walk_parts<T: Ranked>(
    step: &Step,
    from: Offset,
    read: impl Fn(&BlockPart) -> Result<Option<Arc<[T]>>, DecodeError>,
    mut visit: impl FnMut(&T) -> Result<bool, RpcError>,
) -> Result<Option<Offset>, RpcError> {
    let (mut has_room, mut searched) = (true, 0);
    for group in step.groups_from(from) {
        if searched >= PAGE_LOGS {
            return Ok(Some(Offset::before(group.index + u32::from(step.removed))));
        }
        let parts = group.parts.iter().map(&read).collect::<Result<Vec<_>, _>>()?;
        let mut items = Vec::from_iter(parts.iter().flatten().flat_map(|items| items.iter()));
        searched += items.len();
        items.sort_by_key(|it| it.entry());
        let before = |entry| items.partition_point(|it| Some(it.entry()) < entry);
        let whole = if step.removed { items.len() } else { 0 };
        let mut passed = if group.index == from.group {
            // The entry may be on a chain that this step leaves out, if another's filter ended the last page.
            let end = items.partition_point(|it| from.entry.is_none_or(|entry| it.entry() <= entry));
            before(from.entry).saturating_add(from.logs).min(end)
        } else {
            whole
        };
        while passed != items.len() - whole {
            if !has_room {
                let entry = items[..passed].last().filter(|_| step.chains.len() > 1).map(|it| it.entry());
                return Ok(Some(Offset { group: group.index, logs: passed - before(entry), entry }));
            }
            let next = if step.removed { passed - 1 } else { passed + 1 };
            has_room = visit(items[passed.min(next)])?;
            passed = next;
        }
    }
    Ok(None)
}

/// With their size.
pub fn logs_of(part: &BlockPart) -> Result<(Arc<[RankedLog]>, usize), DecodeError> {
    let (mut logs, mut bytes) = (Vec::new(), size_of::<RankedLog>());
    for transaction in PlacedPart::decode(part.block, &part.stored)?.select(|entry, _| entry.totals.logs > 0)
    {
        let transaction = transaction?;
        for (place, log) in transaction.logs() {
            bytes += size_of::<RankedLog>() + size_of_val(&log.topics[..]) + log.data.len();
            logs.push(RankedLog {
                order: (transaction.frame(), transaction.entry().rank),
                place,
                log: log.clone(),
            });
        }
    }
    Ok((logs.into(), bytes))
}

/// Tests the criteria that have one value. Most do, and comparing is far quicker than hashing.
fn quick_test(filter: &Filter) -> impl Fn(&Log) -> bool {
    fn only<T: Eq + Hash + Copy>(set: &FilterSet<T>) -> Option<T> {
        set.iter().next().copied().filter(|_| set.len() == 1)
    }
    let (address, topics) = (only(&filter.address), filter.topics.each_ref().map(only));
    move |log| {
        address.is_none_or(|address| address == log.address)
            && topics
                .iter()
                .enumerate()
                .all(|(at, topic)| topic.is_none() || topic.as_ref() == log.topics.get(at))
    }
}
