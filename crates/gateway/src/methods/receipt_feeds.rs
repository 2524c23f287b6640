//! What `transactionReceipts` and `flotilla_executedReceipts` report of each step.

use super::{
    log_pages::{Ranked, walk_parts},
    watch::{Items, Page},
};
use crate::{
    block::{Placed, PlacedPart},
    error::RpcError,
    ledger::{BlockPart, Offset, Reach, Step},
    limits,
    message::one_or_many,
    render::{self, Json},
};
use alloy_primitives::{Address, B256, TxHash};
use alloy_rpc_types_eth::{BlockNumberOrTag, FilterSet};
use flotilla_protocol::Chain;
use flotilla_view::SizedCache;
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use std::{convert::Infallible, hash::Hash, sync::Arc};

/// By block hash and [`BlockPart::nth`]. Every feed of a chain reads the same parts at about the same time.
pub type PartReceipts = SizedCache<(B256, u32), Arc<[Listed]>>;

/// A transaction that a block lists.
pub struct Listed {
    to: Option<Address>,
    transaction: Placed,
}

impl Ranked for Listed {
    fn entry(&self) -> (u32, Chain) {
        (self.transaction.entry().rank, self.transaction.block().chain)
    }
}

/// Geth's.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct SealedFilter {
    /// Go's client gives it a capital.
    #[serde(alias = "TransactionHashes", deserialize_with = "any_of")]
    transaction_hashes: FilterSet<TxHash>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct ExecutedFilter {
    #[serde(deserialize_with = "any_of")]
    from: FilterSet<Address>,
    #[serde(deserialize_with = "any_of")]
    to: FilterSet<Address>,
    pub from_block: Option<BlockNumberOrTag>,
    /// web3.py takes a lone receipt for geth's `syncing` event, because it has a `status`.
    arrays: bool,
}

/// One value or a list. `null` and an empty list match everything.
fn any_of<'de, T, D>(deserializer: D) -> Result<FilterSet<T>, D::Error>
where
    T: DeserializeOwned + Eq + Hash,
    D: Deserializer<'de>,
{
    Ok(one_or_many::<T, D>(deserializer)?.map(FilterSet::from).unwrap_or_default())
}

pub enum ReceiptFilter {
    Sealed(SealedFilter),
    Executed(ExecutedFilter),
}

impl ReceiptFilter {
    pub fn bounded(self) -> Result<Arc<Self>, RpcError> {
        let most = limits::FILTER_TERMS;
        if self.terms() > most {
            return Err(RpcError::InvalidParams(format!("exceed max addresses or hashes: {most} in all")));
        }
        Ok(self.into())
    }

    pub fn terms(&self) -> usize {
        match self {
            Self::Sealed(filter) => filter.transaction_hashes.len(),
            Self::Executed(filter) => filter.from.len() + filter.to.len(),
        }
    }

    pub fn reach(&self) -> Reach {
        match self {
            Self::Sealed(_) => Reach::Sealed,
            Self::Executed(_) => Reach::Executed,
        }
    }

    pub fn first_number(&self) -> Option<u64> {
        let Self::Executed(filter) = self else { return None };
        filter.from_block?.as_number()
    }

    fn matches(&self, Listed { to, transaction }: &Listed) -> bool {
        match self {
            Self::Sealed(filter) => filter.transaction_hashes.matches(&transaction.hash()),
            Self::Executed(filter) => {
                filter.from.matches(&transaction.entry().context.signer)
                    && to.map_or(filter.to.is_empty(), |to| filter.to.matches(&to))
            }
        }
    }

    /// A page of sealed receipts is one array. As in geth, they have no removals.
    pub fn page(
        &self,
        cache: &PartReceipts,
        step: &Step,
        from: Offset,
        mut items: Items,
    ) -> Result<Page, RpcError> {
        let is_sealed = self.reach() == Reach::Sealed;
        if is_sealed && step.removed {
            return Ok((items, None));
        }
        let read = |part: &BlockPart| {
            let list = || Ok::<_, Infallible>(listed_in(part));
            let Ok((listed, _)) = cache.get_or_insert_with(&(part.block.hash, part.nth), list);
            Ok(Some(listed))
        };
        let rest = walk_parts(step, from, read, |listed| {
            if self.matches(listed) {
                items.push(match is_sealed {
                    true => render::receipt(&listed.transaction),
                    false => render::executed_receipt(&listed.transaction, step.removed),
                })?;
            }
            Ok(!items.is_full())
        })?;
        if matches!(self, Self::Sealed(_) | Self::Executed(ExecutedFilter { arrays: true, .. }))
            && !items.list.is_empty()
        {
            items.list = vec![Json::array(std::mem::take(&mut items.list))];
        }
        Ok((items, rest))
    }
}

/// With their size. A garbled part counts as empty, as it does for a send's receipt.
fn listed_in(part: &BlockPart) -> (Arc<[Listed]>, usize) {
    let part = PlacedPart::decode(part.block, &part.stored);
    let listed = part.iter().flat_map(PlacedPart::listed).flatten();
    let listed = Arc::from_iter(listed.map(|transaction| {
        let to = transaction.receipt().way.recipient();
        Listed { to, transaction }
    }));
    let bytes = size_of_val(&*listed) + listed.iter().map(|it| it.transaction.bytes()).sum::<usize>();
    (listed, size_of::<Listed>() + bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{SIGNER, Story, TARGET, crossing},
        ledger::{Cursor, Next},
    };
    use flotilla_protocol::ChainSet;
    use flotilla_view::sized_cache;
    use serde_json::{Value, from_value, json};

    /// Each page's events, to the end.
    fn pages(story: &Story, filter: &ReceiptFilter, cursor: &mut Cursor) -> Vec<Vec<Value>> {
        let connection = crate::rpc::clients().admit([10, 0, 0, 1].into()).unwrap();
        let (cache, mut pages) = (sized_cache(1 << 20), Vec::new());
        while let Next::Step(step) = story.ledger.next(*cursor, ChainSet::first(2), filter.reach()) {
            let (items, rest) =
                filter.page(&cache, &step, step.offset_of(*cursor), Items::new(&connection)).unwrap();
            pages.push(items.list.iter().map(|it| serde_json::from_str(&it.to_string()).unwrap()).collect());
            *cursor = step.cursor_at(rest);
        }
        pages
    }

    fn executed(filter: Value) -> ReceiptFilter {
        ReceiptFilter::Executed(from_value(filter).unwrap())
    }

    #[test]
    fn a_frame_that_overfills_a_page_is_given_in_order_and_removed_in_reverse() {
        let mut story = Story::new(1 << 30);
        let (filter, mut cursor) = (executed(json!({})), story.ledger.end(ChainSet::first(2)));
        story.execute((0..2_000).map(|nonce| crossing(nonce, nonce % 2 == 0)).collect());
        let given = pages(&story, &filter, &mut cursor);
        assert!(given.len() > 1);
        let mut given = given.concat();
        let place = |it: &Value| (it["rank"].clone(), it["homeChainId"].is_null());
        // One that failed has a receipt only at home.
        let expected = (0..2_000).flat_map(|rank| [(rank, true), (rank, false)]);
        let expected = expected.filter(|(rank, is_home)| *is_home || rank % 2 == 0);
        assert!(given.iter().map(place).eq(expected.map(|(rank, it)| (json!(format!("{rank:#x}")), it))));

        story.reorg(0);
        given.reverse();
        for receipt in &mut given {
            assert_eq!(receipt["removed"], false);
            receipt["removed"] = true.into();
            receipt["logs"].as_array_mut().unwrap().iter_mut().for_each(|log| log["removed"] = true.into());
        }
        assert!(pages(&story, &filter, &mut cursor).concat() == given);
    }

    #[test]
    fn every_field_of_a_filter_must_match() {
        let mut story = Story::new(1 << 20);
        let start = story.ledger.end(ChainSet::first(2));
        story.execute(vec![crossing(0, true)]);
        for (filter, count) in [
            (json!({"from": null, "to": []}), 2),
            (json!({"from": SIGNER, "to": [SIGNER, TARGET]}), 2),
            (json!({"from": TARGET, "to": TARGET}), 0),
            (json!({"from": SIGNER, "to": SIGNER}), 0),
        ] {
            assert_eq!(
                pages(&story, &executed(filter.clone()), &mut { start }).concat().len(),
                count,
                "{filter}"
            );
        }
    }
}
