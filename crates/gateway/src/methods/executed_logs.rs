//! What `flotilla_executedLogs` reports of each frame.

use super::{
    Api,
    watch::{Items, matcher},
};
use crate::{
    block::{BlockRef, LogPlace, PlacedPart},
    error::RpcError,
    ledger::{FrameCursor, FrameStep},
    render,
};
use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{ChainSet, Log, rpc::shard::StoredPart};
use flotilla_view::SizedCache;
use std::{convert::Infallible, sync::Arc};

/// Each log of a part, with its transaction's rank.
type Ranked = Arc<[(u32, LogPlace, Log)]>;

/// By block hash and frame. Every subscription reads the same parts at about the same time.
pub type PartLogs = SizedCache<(B256, u32), Ranked>;

impl Api {
    /// The next frame's logs, in the one order or, for an abandoned frame, its reverse. `None` if there is no
    /// next frame yet. After an error, it gives the same frame again.
    pub(super) async fn executed_logs(
        &self,
        cursor: &mut FrameCursor,
        chains: ChainSet,
        filter: &Arc<Filter>,
    ) -> Result<Option<Items>, RpcError> {
        let mut next = *cursor;
        let step = self.mirror.ledger()?.next_frame(&mut next, chains).or(Err(RpcError::UnknownFilter))?;
        let mut items = Items::for_current_client();
        let items = match step {
            None => None,
            Some(step) if step.parts.is_empty() => Some(items),
            Some(FrameStep { frame, parts, removed, .. }) => {
                let (cache, filter) = (self.part_logs.clone(), filter.clone());
                let select = move || {
                    let parts = Vec::from_iter(parts.iter().map(|(block, part)| {
                        let Ok((logs, _)) = cache.get_or_insert_with(&(block.hash, frame), || {
                            Ok::<_, Infallible>(logs_of(*block, part))
                        });
                        logs
                    }));
                    let wanted = matcher(&filter);
                    let mut logs = Vec::from_iter(
                        parts.iter().flat_map(|logs| logs.iter()).filter(|(.., log)| wanted(log)),
                    );
                    logs.sort_by_key(|(rank, ..)| *rank);
                    if removed {
                        logs.reverse();
                    }
                    for (rank, place, log) in logs {
                        items.push(render::executed_log(place, log, (frame, *rank), removed))?;
                    }
                    Ok(items)
                };
                Some(self.workers.run(select).await?)
            }
        };
        *cursor = next;
        Ok(items)
    }
}

/// With their size. A garbled part counts as empty, as it does for receipts.
fn logs_of(block: BlockRef, part: &StoredPart) -> (Ranked, usize) {
    let (mut logs, mut bytes) = (Vec::new(), 0);
    if let Ok(part) = PlacedPart::decode(block, part) {
        for transaction in part.select(|entry, _| entry.totals.logs > 0).flatten() {
            for (place, log) in transaction.logs() {
                bytes += size_of::<(u32, LogPlace, Log)>() + size_of_val(&log.topics[..]) + log.data.len();
                logs.push((transaction.entry().rank, place, log.clone()));
            }
        }
    }
    (logs.into(), bytes + size_of::<(B256, Ranked)>())
}
