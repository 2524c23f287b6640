//! What filters, subscriptions and log queries report of each block, a page at a time.

use super::{
    Api,
    logs::{ends, reversed_range},
};
use crate::{
    block::{Block, LogPlace},
    clients::{Charge, Connection},
    error::RpcError,
    limits,
    mirror::Step,
    render::{self, Contents, Json},
};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::B256;
use alloy_rpc_types_eth::{Filter, FilterSet};
use flotilla_protocol::Log;
use flotilla_view::SizedCache;
use std::{hash::Hash, sync::Arc};

/// A page ends with the log, or the part of transactions, that takes it past this.
const PAGE_BYTES: usize = 4 << 20;

/// Sealed blocks' logs in runs of whole parts, by block hash, whether they are reversed, and first part. Every filter
/// and subscription of a chain reads the same ones.
pub type Logged = SizedCache<(B256, bool, usize), Arc<LogRun>>;

pub struct LogRun {
    logs: Vec<(LogPlace, Log)>,
    next_part: usize,
}

/// What one block, added or removed, means to a watcher.
pub struct Report {
    watch: Watch,
    step: Arc<Step>,
    /// `None` once all is told.
    pub next: Option<Progress>,
}

/// Where a report's next page begins. The parts of a removed block count from its end.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    part: usize,
    /// In the run that begins with that part.
    logs: usize,
}

/// What a filter or a subscription is after.
#[derive(Clone)]
pub enum Watch {
    Logs(Arc<Filter>),
    BlockHashes,
    Headers,
    /// There is no public pool, so transactions are reported when their block is sealed.
    Transactions {
        in_full: bool,
    },
}

impl Watch {
    /// The logs of blocks yet to be sealed. Refuses a range that it could not keep to.
    pub fn new_logs(filter: Filter) -> Result<Self, RpcError> {
        use BlockNumberOrTag::{Earliest, Finalized, Number, Safe};
        match ends(&filter)? {
            (_, Earliest | Safe | Finalized) => Err(RpcError::invalid_params(
                "a filter reports blocks as they are sealed: end it at a number or latest",
            )),
            (Number(first), Number(last)) if first > last => Err(reversed_range()),
            _ => Self::logs(filter),
        }
    }

    pub fn logs(filter: Filter) -> Result<Self, RpcError> {
        let watch = Self::Logs(Arc::new(filter));
        if watch.terms() > limits::FILTER_TERMS {
            let most = limits::FILTER_TERMS;
            return Err(RpcError::InvalidParams(format!("exceed max addresses and topics: {most} in all")));
        }
        Ok(watch)
    }

    fn terms(&self) -> usize {
        let Self::Logs(filter) = self else { return 0 };
        filter.address.len() + filter.topics.iter().map(|topics| topics.len()).sum::<usize>()
    }

    /// What it takes to keep one, with its cursor and its task or entry.
    pub fn bytes(&self) -> usize {
        limits::WATCH_BYTES + self.terms() * 2 * size_of::<B256>()
    }

    pub fn report(&self, step: Step) -> Report {
        Report { watch: self.clone(), step: step.into(), next: Some(Progress::default()) }
    }
}

/// A page's items, counted against the client from the moment that they are made.
pub struct Items {
    pub list: Vec<Json>,
    charge: Charge,
}

impl Items {
    pub fn for_current_client() -> Self {
        Self { list: Vec::new(), charge: Connection::current().charge(0) }
    }

    pub fn push(&mut self, item: Json) -> Result<(), RpcError> {
        self.charge.try_grow(item.footprint())?;
        self.list.push(item);
        Ok(())
    }
}

impl Api {
    /// `None` at the end. After an error, it gives the same page again.
    pub(super) async fn next_page(&self, report: &mut Report) -> Result<Option<Items>, RpcError> {
        let (Some(from), step) = (report.next, report.step.clone()) else { return Ok(None) };
        let Step { block, removed } = &*report.step;
        let (hash, totals) = (block.header.block(block.chain).hash, block.header.totals(block.chain));
        let mut items = Items::for_current_client();
        let mut next = Progress { part: block.parts.len(), logs: 0 };
        match report.watch.clone() {
            Watch::Logs(filter) if totals.logs > 0 && covers(&filter, block) => {
                let cache = self.logged.clone();
                let select = move || {
                    let key = (hash, step.removed, from.part);
                    let (run, _) = cache.get_or_insert_with(&key, || logs_from(&step, from.part))?;
                    let is_wanted = matcher(&filter);
                    let logs = run.logs.iter().enumerate().skip(from.logs);
                    for (nth, (place, log)) in logs.filter(|(_, (_, log))| is_wanted(log)) {
                        if items.charge.bytes() >= PAGE_BYTES {
                            return Ok((items, Progress { logs: nth, ..from }));
                        }
                        items.push(render::log(place, log, step.removed))?;
                    }
                    Ok((items, Progress { part: run.next_part, logs: 0 }))
                };
                (items, next) = self.workers.run(select).await?;
            }
            Watch::Transactions { in_full } if totals.listed > 0 && !removed => {
                let select = move || {
                    let mut part = from.part;
                    while items.charge.bytes() < PAGE_BYTES && part < step.block.parts.len() {
                        step.block.try_for_each_in_part(part, |transaction| {
                            items.push(match in_full {
                                true => Json::of(&render::placed_transaction(&transaction)),
                                false => Json::of(&transaction.hash()),
                            })
                        })?;
                        part += 1;
                    }
                    Ok((items, Progress { part, logs: 0 }))
                };
                (items, next) = self.workers.run(select).await?;
            }
            Watch::BlockHashes if !removed => items.push(Json::of(&hash))?,
            Watch::Headers if !removed => {
                items.push(self.render_block(block.clone(), Contents::HeaderOnly).await?)?
            }
            _ => {}
        }
        report.next = Some(next).filter(|next| next.part < block.parts.len());
        Ok(Some(items))
    }
}

fn logs_from(Step { block, removed }: &Step, first: usize) -> Result<(Arc<LogRun>, usize), RpcError> {
    let (mut logs, mut bytes, mut next_part) = (Vec::new(), 0, first);
    while bytes < PAGE_BYTES && next_part < block.parts.len() {
        let (start, part) =
            (logs.len(), if *removed { block.parts.len() - 1 - next_part } else { next_part });
        block.try_for_each_in_part(part, |transaction| {
            for (place, log) in transaction.logs() {
                bytes += size_of::<(LogPlace, Log)>() + size_of_val(&log.topics[..]) + log.data.len();
                logs.push((place, log.clone()));
            }
            Ok::<_, RpcError>(())
        })?;
        if *removed {
            logs[start..].reverse();
        }
        next_part += 1;
    }
    Ok((LogRun { logs, next_part }.into(), bytes))
}

/// Tests a log's address and topics. Most criteria have one value, and comparing is far quicker than hashing.
pub(super) fn matcher(filter: &Filter) -> impl Fn(&Log) -> bool {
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
            && filter.matches_address(log.address)
            && filter.matches_topics(&log.topics)
    }
}

fn covers(filter: &Filter, block: &Block) -> bool {
    let slot = block.header.slot();
    filter.get_from_block().is_none_or(|from| from <= slot)
        && filter.get_to_block().is_none_or(|to| slot <= to)
        && filter.get_block_hash().is_none_or(|hash| hash == block.header.block(block.chain).hash)
}
