//! Fetches from the log, or its archive, the final blocks that a node no longer keeps.
//!
//! Nothing tells a node that a caller has given up. So a request that cannot start soon is refused, or else a burst
//! would leave minutes of work that nobody waits for, and every later request would time out behind it.

use crate::{
    blocks::{self, Block},
    in_thread,
    ledger::block,
    service::Reply,
};
use flotilla_log::LogClient;
use flotilla_protocol::{
    ChainSet, MAX_BLOCK_BYTES, Shard, Slot,
    rpc::shard::{Page, ShardError},
};
use flotilla_view::{SizedCache, sized_cache};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout_at},
};

/// Each takes several round trips to the archive.
const FETCHES_AT_ONCE: usize = 32;
/// Those of them that may be for blocks of over [`SMALL_BYTES`].
const LARGE_AT_ONCE: usize = 2;
const SMALL_BYTES: u64 = 1 << 20;
/// How long a request waits for its fetch to start.
const TURN_WAIT: Duration = Duration::from_secs(2);
/// Pages are large, because a block that has left the cache is fetched again for the next.
const PAGE_BYTES: usize = 64 << 20;
/// Any block must fit, with the cache's own slack, or each of its receipts would cost a fetch of all of it.
const LEAST_CACHED_BYTES: u64 = MAX_BLOCK_BYTES + MAX_BLOCK_BYTES / 16;

pub struct Recall {
    log: LogClient,
    fetches: Semaphore,
    large_fetches: Semaphore,
    /// Whoever wants one old receipt often wants its neighbours. All who want one block share its fetch.
    cached: SizedCache<(Shard, Slot), Arc<Block>>,
}

impl Recall {
    pub fn new(log: LogClient, cached_bytes: u64) -> Self {
        let cached = sized_cache(cached_bytes.max(LEAST_CACHED_BYTES));
        Self {
            log,
            fetches: Semaphore::new(FETCHES_AT_ONCE),
            large_fetches: Semaphore::new(LARGE_AT_ONCE),
            cached,
        }
    }

    /// A page of the block that `shard` stores for a final slot.
    pub async fn parts(&self, shard: Shard, slot: Slot, frames: RangeInclusive<u32>) -> Reply<Page> {
        let latest_start = Instant::now() + TURN_WAIT;
        let fetch = async {
            let block = self.fetch(shard, slot, latest_start).await?;
            let bytes = block.iter().map(|(_, stored)| stored.part.0.len()).sum();
            Ok::<_, ShardError>((block, bytes))
        };
        let (block, _) = self.cached.get_or_insert_async(&(shard, slot), fetch).await?;
        let (taken, next) =
            blocks::page(&block, &frames, PAGE_BYTES, |(frame, stored)| (*frame, stored.part.0.len()));
        Ok(Page { parts: taken.iter().map(|(_, part)| part.clone()).collect(), next })
    }

    async fn fetch(&self, shard: Shard, slot: Slot, latest_start: Instant) -> Reply<Arc<Block>> {
        let _turn = turn(&self.fetches, latest_start).await?;
        let info = self.log.header(slot).await.map_err(failed)?.filter(|info| info.is_final);
        let header = info.ok_or_else(|| failed("the log does not have it as final"))?.header;
        let _large_turn = match header.blocks[shard.chain.index()].bytes {
            0 => return Ok(Arc::default()),
            1..=SMALL_BYTES => None,
            _ => Some(turn(&self.large_fetches, latest_start).await?),
        };
        let record = self.log.read_record(slot, header.hash(), ChainSet::only(shard.chain)).await;
        let parts = Vec::from_iter(record.map_err(failed)?.blocks.into_values().flatten());
        let read = move || Ok(block::read(&[shard], &[], slot, &parts).stored.unwrap_or_default().into());
        in_thread(read).await.map_err(failed)
    }
}

async fn turn(turns: &Semaphore, latest_start: Instant) -> Reply<SemaphorePermit<'_>> {
    let turn = timeout_at(latest_start, turns.acquire()).await.ok().and_then(Result::ok);
    // One that has waited for another's failed fetch may be late already.
    turn.filter(|_| Instant::now() < latest_start).ok_or(ShardError::Busy)
}

fn failed(cause: impl ToString) -> ShardError {
    ShardError::Failed(cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log_server::testing::TestLog;
    use flotilla_protocol::{Chain, Params};
    use futures::future::join_all;

    #[tokio::test(flavor = "multi_thread")]
    async fn requests_that_cannot_start_in_time_are_refused_and_leave_no_work() {
        let log = TestLog::start(Params::default(), Vec::new()).await;
        let (recall, shard) =
            (Recall::new(log.operator(), 1 << 20), Shard::of_block(Chain::new(1).unwrap(), 0, 1));
        let slow_fetches = recall.fetches.acquire_many(FETCHES_AT_ONCE as u32).await;
        // Ten for each block, so most wait for another's fetch first.
        let burst = join_all((0..1000).map(|request| recall.parts(shard, request % 100, 0..=0)));
        let answers = timeout_at(Instant::now() + 4 * TURN_WAIT, burst).await.expect("they waited in turn");
        assert!(answers.iter().all(|answer| matches!(answer, Err(ShardError::Busy))));

        drop(slow_fetches);
        let unsealed = recall.parts(shard, 1, 0..=0).await;
        assert!(matches!(unsealed, Err(ShardError::Failed(why)) if why.contains("as final")));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_largest_block_is_kept_however_small_the_cache() {
        let log = TestLog::start(Params::default(), Vec::new()).await;
        let shard = Shard::of_block(Chain::new(1).unwrap(), 0, 1);
        let recall = Recall::new(log.operator(), 1 << 20);
        recall.cached.insert((shard, 1), (Arc::default(), MAX_BLOCK_BYTES as usize));
        assert!(recall.parts(shard, 1, 0..=0).await.is_ok(), "it asked the log again");
    }
}
