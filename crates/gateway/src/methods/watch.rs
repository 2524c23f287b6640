//! What filters, subscriptions and log queries report of each step, a page at a time.

use super::{
    Api,
    log_pages::LogQuery,
    logs::{ends, reversed_range},
    receipt_feeds::ReceiptFilter,
    revisions::RevisionFilter,
};
use crate::{
    block::{BlockRef, PlacedPart, SlotHeader},
    clients::{Charge, Connection},
    error::RpcError,
    ledger::{Offset, Reach, Step},
    limits,
    render::{self, Contents, Json},
};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, ChainSet};
use std::sync::Arc;

/// A page ends with the log, or the part of transactions, that takes it past this.
const PAGE_BYTES: usize = 4 << 20;

/// What a feed is after.
#[derive(Clone)]
pub enum Watch {
    Logs(Arc<LogQuery>, Reach),
    /// With the ledger's count of restarts when it began.
    Revisions(Arc<RevisionFilter>, u32),
    Receipts(Arc<ReceiptFilter>),
    BlockHashes,
    Headers,
    /// There is no public pool, so transactions are reported when their block is sealed.
    Transactions {
        in_full: bool,
    },
}

impl Watch {
    /// Standard logs, as their blocks are sealed. Refuses a range that it could not keep to.
    pub fn new_logs(filter: Filter) -> Result<Self, RpcError> {
        use BlockNumberOrTag::{Earliest, Finalized, Number, Safe};
        match ends(&filter)? {
            (_, Earliest | Safe | Finalized) => Err(RpcError::invalid_params(
                "a filter reports blocks as they are sealed: end it at a number or latest",
            )),
            (Number(first), Number(last)) if first > last => Err(reversed_range()),
            _ => Ok(Self::Logs(LogQuery::standard(filter)?, Reach::Sealed)),
        }
    }

    /// What it takes to keep a filter, with its cursor and its entry.
    pub fn bytes(&self) -> usize {
        limits::WATCH_BYTES + self.term_bytes(2 * size_of::<B256>())
    }

    /// What a subscription's terms take, with their place in an index.
    pub fn subscribed_bytes(&self) -> usize {
        self.term_bytes(8 * size_of::<B256>())
    }

    fn term_bytes(&self, each: usize) -> usize {
        match self {
            Self::Logs(query, _) => query.terms() * each,
            Self::Revisions(filter, _) => filter.bytes(),
            Self::Receipts(filter) => filter.terms() * each,
            _ => 0,
        }
    }

    /// How many subscriptions it counts as. These read every frame or block by themselves.
    pub fn places(&self) -> usize {
        match self {
            Self::Revisions(..) => 256,
            Self::Receipts(filter) if filter.reach() == Reach::Executed => 256,
            Self::Transactions { .. } | Self::Receipts(_) => 32,
            _ => 1,
        }
    }

    pub fn reach(&self) -> Reach {
        match self {
            Self::Logs(_, reach) => *reach,
            Self::Revisions(..) => Reach::Executed,
            Self::Receipts(filter) => filter.reach(),
            _ => Reach::Sealed,
        }
    }

    /// A cursor begins no later than the node's open slot, and a reorg takes it back, so it passes blocks that nobody asked for.
    fn covers(&self, block: &BlockRef) -> bool {
        match self {
            Self::Logs(query, _) => query.covers(block),
            Self::Receipts(filter) => filter.first_number().is_none_or(|first| first <= block.number),
            Self::Revisions(..) | Self::BlockHashes | Self::Headers | Self::Transactions { .. } => true,
        }
    }

    /// Whether it needs the parts of this stored block.
    pub fn reads(&self, header: &SlotHeader, chain: Chain) -> bool {
        let totals = header.totals(chain);
        match self {
            _ if !self.covers(&header.block(chain)) => false,
            Self::Logs(..) => totals.logs > 0,
            Self::Transactions { .. } | Self::Receipts(_) => totals.listed > 0,
            Self::BlockHashes | Self::Headers | Self::Revisions(..) => false,
        }
    }
}

/// A page's items, counted against the client from the moment that they are made.
pub struct Items {
    pub list: Vec<Json>,
    charge: Charge,
}

/// Items, and where the step's next page begins if it has one.
pub type Page = (Items, Option<Offset>);

impl Items {
    pub fn new(connection: &Connection) -> Self {
        Self { list: Vec::new(), charge: connection.charge(0) }
    }

    pub fn push(&mut self, item: Json) -> Result<(), RpcError> {
        self.charge.try_grow(item.footprint())?;
        self.list.push(item);
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.charge.bytes() >= PAGE_BYTES
    }

    /// What they add to an array.
    pub fn json_bytes(&self) -> usize {
        self.list.iter().map(|item| item.len() + 1).sum()
    }
}

impl Api {
    pub(super) async fn page(
        &self,
        watch: &Watch,
        chains: ChainSet,
        step: Arc<Step>,
        from: Offset,
    ) -> Result<Page, RpcError> {
        let mut items = Items::new(&Connection::current());
        let has_parts =
            step.groups_from(from).next().is_some_and(|group| watch.covers(&group.parts[0].block));
        let sealed = chains.iter().next().zip(step.header.as_ref());
        match watch.clone() {
            Watch::Logs(query, _) if has_parts => {
                let cache = self.part_logs.clone();
                return self.workers.run(move || query.page(&cache, &step, from, items)).await;
            }
            Watch::Revisions(filter, _) => {
                return self.revisions(filter, step, from, items).await;
            }
            Watch::Receipts(filter) if has_parts => {
                let cache = self.part_receipts.clone();
                return self.workers.run(move || filter.page(&cache, &step, from, items)).await;
            }
            Watch::Transactions { in_full } if has_parts && !step.removed => {
                return self.workers.run(move || transactions(&step, from, in_full, items)).await;
            }
            Watch::BlockHashes => {
                if let Some((chain, header)) = sealed {
                    items.push(Json::of(&header.block(chain).hash))?;
                }
            }
            Watch::Headers => {
                if let Some((chain, header)) = sealed {
                    // Only the mirror gives a block with its state root, as of one moment.
                    let block = self.mirror.block(chain, header.slot()).await?;
                    let block =
                        block.filter(|it| it.header.hash == header.hash).ok_or(RpcError::Superseded)?;
                    items.push(self.render_block(block, Contents::HeaderOnly).await?)?;
                }
            }
            _ => {}
        }
        Ok((items, None))
    }
}

fn transactions(step: &Step, from: Offset, in_full: bool, mut items: Items) -> Result<Page, RpcError> {
    for group in step.groups_from(from) {
        if items.is_full() {
            return Ok((items, Some(Offset::before(group.index))));
        }
        for part in &group.parts {
            for transaction in PlacedPart::decode(part.block, &part.stored)?.listed() {
                let transaction = transaction?;
                items.push(match in_full {
                    true => Json::of(&render::placed_transaction(&transaction)),
                    false => Json::of(&transaction.hash()),
                })?;
            }
        }
    }
    Ok((items, None))
}
