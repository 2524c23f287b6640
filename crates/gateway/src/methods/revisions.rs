//! What `flotilla_revisions` reports of each frame: the new outcomes of revoked transactions, without their logs.

use super::{Api, watch::Items};
use crate::{
    block::{BlockRef, PlacedPart},
    error::RpcError,
    ledger::{FrameCursor, FrameStep, Revising},
    render::{self, Json},
};
use alloy_primitives::{Address, B256, map::B256Set};
use alloy_rpc_types_eth::FilterSet;
use flotilla_protocol::{Chain, Slot, rpc::shard::StoredPart};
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
}

pub struct Revision {
    chain: Chain,
    signer: Address,
    json: Json,
}

/// By a block hash of the frame's slot, and the frame. Every subscription reads the same ones at about the same time.
pub type FrameRevisions = SizedCache<(B256, u32), Arc<[Revision]>>;

impl RevisionFilter {
    pub fn bytes(&self) -> usize {
        ADDRESS_BYTES * self.from.len()
    }
}

impl Api {
    /// One array, unless the next frame has nothing to report. `None` if there is no next frame yet. After an error, it
    /// gives the same frame again.
    pub(super) async fn revisions(
        &self,
        cursor: &mut FrameCursor,
        url: Option<Chain>,
        filter: &Arc<RevisionFilter>,
    ) -> Result<Option<Items>, RpcError> {
        let (mut next, all) = (*cursor, self.mirror.params.all_chains());
        let step = self.mirror.ledger()?.next_frame(&mut next, all).or(Err(RpcError::UnknownFilter))?;
        let mut items = Items::for_current_client();
        let items = match step {
            None => None,
            Some(FrameStep { frame, parts, removed: false, revising: Some(revising) }) => {
                let standing = self.executed_before(parts[0].0.slot, &revising).await?;
                let (cache, filter) = (self.frame_revisions.clone(), filter.clone());
                let select = move || {
                    let read = || Ok::<_, Infallible>(redone_in(&parts, &revising));
                    let Ok((all, _)) = cache.get_or_insert_with(&(parts[0].0.hash, frame), read);
                    let is_wanted = |it: &&Revision| {
                        url.is_none_or(|chain| chain == it.chain) && filter.from.matches(&it.signer)
                    };
                    let redone = all.iter().filter(is_wanted).map(|it| it.json.clone());
                    let lost = revising
                        .losses
                        .iter()
                        .filter(|loss| !standing.contains(&loss.hash))
                        .filter_map(|loss| {
                            let chain =
                                url.map_or(loss.dropped_from, |url| loss.chains.contains(url).then_some(url));
                            Some(render::dropped(chain?, &loss.hash, parts[0].0.ids))
                        });
                    let mut wanted = redone.chain(lost).peekable();
                    if wanted.peek().is_some() {
                        items.push(Json::array(wanted))?;
                    }
                    Ok(items)
                };
                Some(self.workers.run(select).await?)
            }
            Some(_) => Some(items),
        };
        *cursor = next;
        Ok(items)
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
fn redone_in(parts: &[(BlockRef, StoredPart)], revising: &Revising) -> (Arc<[Revision]>, usize) {
    let parts = Vec::from_iter(parts.iter().flat_map(|(block, part)| PlacedPart::decode(*block, part)));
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
