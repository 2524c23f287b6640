//! What `flotilla_revisions` reports of each frame: the new outcomes of revoked transactions, without their logs.

use super::{Api, watch::Items};
use crate::{
    block::{BlockRef, PlacedPart},
    error::RpcError,
    ledger::{FrameCursor, FrameStep},
    render::{self, Json},
};
use alloy_primitives::{Address, B256, map::B256Set};
use alloy_rpc_types_eth::FilterSet;
use flotilla_protocol::{Chain, ChainSet, rpc::shard::StoredPart};
use flotilla_view::SizedCache;
use serde::Deserialize;
use std::{convert::Infallible, sync::Arc};

/// What a filter takes for each address.
const ADDRESS_BYTES: usize = 48;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RevisionFilter {
    from: FilterSet<Address>,
}

pub struct Revision {
    chain: Chain,
    /// A record does not say who signed a dropped transaction.
    signer: Option<Address>,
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
        chains: ChainSet,
        filter: &Arc<RevisionFilter>,
    ) -> Result<Option<Items>, RpcError> {
        let (mut next, all) = (*cursor, self.mirror.params.all_chains());
        let step = self.mirror.ledger()?.next_frame(&mut next, all).or(Err(RpcError::UnknownFilter))?;
        let mut items = Items::for_current_client();
        let items = match step {
            None => None,
            Some(FrameStep { frame, parts, removed: false, revises: true }) => {
                let (cache, filter) = (self.frame_revisions.clone(), filter.clone());
                let select = move || {
                    let read = || Ok::<_, Infallible>(revisions_in(&parts));
                    let Ok((all, _)) = cache.get_or_insert_with(&(parts[0].0.hash, frame), read);
                    let is_wanted = |it: &&Revision| {
                        chains.contains(it.chain)
                            && it.signer.is_none_or(|signer| filter.from.matches(&signer))
                    };
                    let mut wanted = all.iter().filter(is_wanted).map(|it| it.json.clone()).peekable();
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
}

/// With their size. A garbled part counts as empty, as it does for receipts.
fn revisions_in(parts: &[(BlockRef, StoredPart)]) -> (Arc<[Revision]>, usize) {
    let parts = Vec::from_iter(parts.iter().flat_map(|(block, part)| PlacedPart::decode(*block, part)));
    let entries = parts.iter().flat_map(|part| &part.outline.entries);
    let redone = B256Set::from_iter(entries.filter(|it| it.revisions > Some(0)).map(|it| it.context.hash));
    let mut revisions = Vec::new();
    for part in &parts {
        let chain = part.block.chain;
        for placed in part.select(|it, _| it.totals.listed > 0 && redone.contains(&it.context.hash)).flatten()
        {
            let signer = Some(placed.entry().context.signer);
            revisions.push(Revision { chain, signer, json: render::revised(&placed) });
        }
        // It is listed once for each receipt that it has lost.
        for listings in part.outline.dropped.chunk_by(PartialEq::eq) {
            revisions.push(Revision { chain, signer: None, json: render::dropped(chain, &listings[0]) });
        }
    }
    let bytes = revisions.iter().map(|it| size_of::<Revision>() + it.json.footprint()).sum();
    (revisions.into(), bytes)
}
