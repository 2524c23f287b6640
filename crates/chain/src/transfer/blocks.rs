//! Checks copied blocks against the log's record headers.

use crate::{error::Result, follow::RETRY_PAUSE, history::History, in_thread};
use flotilla_log::LogClient;
use flotilla_protocol::{RecordHeader, Shard, Slot};
use futures::{StreamExt, stream};
use std::sync::Arc;

const HEADERS_AT_ONCE: usize = 16;

/// The first block of these shards, up to the final slot `last`, that is not the one in its record.
pub async fn first_wrong(
    log: &LogClient,
    history: &History,
    shards: &[Shard],
    last: Slot,
) -> Result<Option<(Shard, Slot)>> {
    let mut headers = stream::iter(1..=last).map(|slot| final_header(log, slot)).buffered(HEADERS_AT_ONCE);
    while let Some(header) = headers.next().await {
        let (history, shards, slot) = (history.clone(), shards.to_vec(), header.slot());
        if let Some(shard) = in_thread(move || wrong_in(&header, &history, &shards)).await? {
            return Ok(Some((shard, slot)));
        }
    }
    Ok(None)
}

fn wrong_in(header: &RecordHeader, history: &History, shards: &[Shard]) -> Result<Option<Shard>> {
    let slot = header.slot();
    for &shard in shards.iter().filter(|shard| **shard == Shard::of_block(shard.chain, shard.bits, slot)) {
        let stored = history.parts(shard.chain, slot, 0..=u32::MAX)?;
        let parts: Vec<_> = stored.into_iter().map(|(_, stored)| stored.part).collect();
        if !header.blocks[shard.chain.index()].commits_to(&parts) {
            return Ok(Some(shard));
        }
    }
    Ok(None)
}

/// An outage of the log should not cost the whole copy, so this waits it out.
async fn final_header(log: &LogClient, slot: Slot) -> Arc<RecordHeader> {
    loop {
        match log.header(slot).await {
            Ok(Some(info)) if info.is_final => return info.header,
            answer => {
                tracing::warn!(slot, error = ?answer.err(), "waiting for a header to check a copy against")
            }
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
