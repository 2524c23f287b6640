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
    ChainSet, Shard, Slot,
    rpc::shard::{Page, ShardError},
};
use flotilla_view::{SizedCache, sized_cache};
use std::{error::Error, ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

const FETCHES_AT_ONCE: usize = 2;
/// How long a request waits for its fetch to start. A caller waits 3 s for a part.
const TURN_WAIT: Duration = Duration::from_secs(2);
/// Pages are large, because a block that does not fit in the cache is fetched again for each.
const PAGE_BYTES: usize = 64 << 20;

pub struct Recall {
    log: LogClient,
    fetches: Semaphore,
    /// Whoever wants one old receipt often wants its neighbours. All who want one block share its fetch.
    cached: SizedCache<(Shard, Slot), Arc<Block>>,
}

impl Recall {
    pub fn new(log: LogClient, cached_bytes: u64) -> Self {
        Self { log, fetches: Semaphore::new(FETCHES_AT_ONCE), cached: sized_cache(cached_bytes) }
    }

    /// A page of the block that `shard` stores for a final slot.
    pub async fn parts(&self, shard: Shard, slot: Slot, frames: RangeInclusive<u32>) -> Reply<Page> {
        let latest_start = Instant::now() + TURN_WAIT;
        let fetch = async {
            // One that has waited for another's failed fetch may be late already.
            let turn = timeout_at(latest_start, self.fetches.acquire()).await;
            let _turn = turn.ok().filter(|_| Instant::now() < latest_start).ok_or(ShardError::Busy)?;
            let block =
                self.fetch(shard, slot).await.map_err(|error| ShardError::Failed(error.to_string()))?;
            let bytes = block.iter().map(|(_, stored)| stored.part.0.len()).sum();
            Ok::<_, ShardError>((block, bytes))
        };
        let (block, _) = self.cached.get_or_insert_async(&(shard, slot), fetch).await?;
        let (taken, next) =
            blocks::page(&block, &frames, PAGE_BYTES, |(frame, stored)| (*frame, stored.part.0.len()));
        Ok(Page { parts: taken.iter().map(|(_, part)| part.clone()).collect(), next })
    }

    async fn fetch(&self, shard: Shard, slot: Slot) -> Result<Arc<Block>, Box<dyn Error + Send + Sync>> {
        let info = self
            .log
            .header(slot)
            .await?
            .filter(|info| info.is_final)
            .ok_or("the log does not have it as final")?;
        let record = self.log.read_record(slot, info.header.hash(), ChainSet::only(shard.chain)).await?;
        let parts = Vec::from_iter(record.blocks.into_values().flatten());
        Ok(in_thread(move || Ok(block::read(&[shard], &[], slot, &parts).stored.unwrap_or_default()))
            .await?
            .into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log::testing::TestLog;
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
}
