//! What `flotilla_revisions` reports of each frame: the new outcomes of revoked transactions, without their logs.

use super::{
    Api,
    watch::{Items, Page},
};
use crate::{
    block::PlacedPart,
    error::RpcError,
    ledger::{BlockPart, Offset, Revising, Step},
    render::{self, Json},
};
use alloy_primitives::{Address, B256, map::B256Set};
use alloy_rpc_types_eth::FilterSet;
use flotilla_protocol::{Chain, Slot};
use flotilla_view::SizedCache;
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use serde::Deserialize;
use std::{convert::Infallible, sync::Arc};

/// What a filter takes for each address.
const ADDRESS_BYTES: usize = 48;
const LOOKUPS_AT_ONCE: usize = 256;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RevisionFilter {
    from: FilterSet<Address>,
    #[serde(skip)]
    pub url: Option<Chain>,
}

pub struct Revision {
    chain: Chain,
    signer: Address,
    json: Json,
}

/// By a block hash of the frame's slot, and its group's index. Every subscription reads the same ones at about the same time.
pub type FrameRevisions = SizedCache<(B256, u32), Arc<[Revision]>>;

impl RevisionFilter {
    pub fn bytes(&self) -> usize {
        ADDRESS_BYTES * self.from.len()
    }
}

impl Api {
    /// One array for the step's next frame that redoes or drops anything, unless none of that is wanted.
    pub(super) async fn revisions(
        &self,
        filter: Arc<RevisionFilter>,
        step: Arc<Step>,
        from: Offset,
        mut items: Items,
    ) -> Result<Page, RpcError> {
        let next = step.groups_from(from).find_map(|group| Some((group, group.revising.clone()?)));
        let Some((group, revising)) = next.filter(|_| !step.removed) else { return Ok((items, None)) };
        let (frame, parts, url, cache) =
            (group.index, group.parts.clone(), filter.url, self.frame_revisions.clone());
        let standing = self.executed_before(parts[0].block.slot, &revising).await?;
        let select = move || {
            let read = || Ok::<_, Infallible>(redone_in(&parts, &revising));
            let Ok((all, _)) = cache.get_or_insert_with(&(parts[0].block.hash, frame), read);
            let is_wanted =
                |it: &&Revision| url.is_none_or(|chain| chain == it.chain) && filter.from.matches(&it.signer);
            let redone = all.iter().filter(is_wanted).map(|it| it.json.clone());
            let lost =
                revising.losses.iter().filter(|loss| !standing.contains(&loss.hash)).filter_map(|loss| {
                    let chain = url.map_or(loss.dropped_from, |url| loss.chains.contains(url).then_some(url));
                    Some(render::dropped(chain?, &loss.hash, parts[0].block.ids))
                });
            let mut wanted = redone.chain(lost).peekable();
            if wanted.peek().is_some() {
                items.push(Json::array(wanted))?;
            }
            Ok(items)
        };
        Ok((self.workers.run(select).await?, Some(Offset::before(frame + 1))))
    }

    /// Those of a frame's unsure drops that an earlier slot has executed.
    async fn executed_before(&self, slot: Slot, revising: &Revising) -> Result<B256Set, RpcError> {
        let unsure = revising.losses.iter().filter(|loss| loss.is_unsure);
        let unsure = Vec::from_iter(unsure.filter_map(|loss| Some((loss.dropped_from?, loss.hash))));
        stream::iter(unsure)
            .map(|(home, hash)| self.mirror.transaction(home, hash))
            .buffer_unordered(LOOKUPS_AT_ONCE)
            .try_filter_map(|found| ready(Ok(found.filter(|it| it.block().slot < slot).map(|it| it.hash()))))
            .try_collect()
            .await
    }
}

/// With their size. A garbled part counts as empty, as it does for receipts.
fn redone_in(parts: &[BlockPart], revising: &Revising) -> (Arc<[Revision]>, usize) {
    let parts = Vec::from_iter(parts.iter().flat_map(|part| PlacedPart::decode(part.block, &part.stored)));
    let entries = parts.iter().flat_map(|part| &part.outline.entries);
    let mut redone =
        B256Set::from_iter(entries.filter(|it| it.revisions > Some(0)).map(|it| it.context.hash));
    redone.extend(&revising.returned);
    let mut revisions = Vec::new();
    for part in &parts {
        let chain = part.block.chain;
        for placed in part.select(|it, _| it.totals.listed > 0 && redone.contains(&it.context.hash)).flatten()
        {
            let signer = placed.entry().context.signer;
            revisions.push(Revision { chain, signer, json: render::revised(&placed) });
        }
    }
    let bytes = revisions.iter().map(|it| size_of::<Revision>() + it.json.footprint()).sum();
    (revisions.into(), bytes)
}
