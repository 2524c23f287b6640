//! Fetches from the log, or its archive, the final blocks that a node no longer keeps.

use crate::{blocks::Block, in_thread, ledger::block, service::Reply};
use flotilla_log::LogClient;
use flotilla_protocol::{
    ChainSet, Shard, Slot,
    rpc::shard::{ShardError, StoredPart},
};
use parking_lot::Mutex;
use std::{collections::VecDeque, error::Error, sync::Arc};
use tokio::sync::Semaphore;

const FETCHES_AT_ONCE: usize = 2;
/// Whoever wants one old receipt often wants its neighbours.
const CACHED_BYTES: usize = 64 << 20;
const CACHED_BLOCKS: usize = 256;

pub struct Recall {
    log: LogClient,
    fetches: Semaphore,
    /// Oldest first.
    cached: Mutex<VecDeque<Cached>>,
}

struct Cached {
    place: (Shard, Slot),
    block: Arc<Block>,
    bytes: usize,
}

impl Recall {
    pub fn new(log: LogClient) -> Self {
        Self { log, fetches: Semaphore::new(FETCHES_AT_ONCE), cached: Mutex::default() }
    }

    /// The parts of the block that `shard` stores for a final slot, or only the one from `frame`.
    pub async fn parts(&self, shard: Shard, slot: Slot, frame: Option<u32>) -> Reply<Vec<StoredPart>> {
        let block = self.block(shard, slot).await.map_err(|error| ShardError::Failed(error.to_string()))?;
        let wanted = block.iter().filter(|(from, _)| frame.is_none_or(|frame| frame == *from));
        Ok(wanted.map(|(_, part)| part.clone()).collect())
    }

    async fn block(&self, shard: Shard, slot: Slot) -> Result<Arc<Block>, Box<dyn Error + Send + Sync>> {
        let cached =
            || self.cached.lock().iter().find(|it| it.place == (shard, slot)).map(|it| it.block.clone());
        if let Some(block) = cached() {
            return Ok(block);
        }
        let _turn = self.fetches.acquire().await;
        if let Some(block) = cached() {
            return Ok(block);
        }
        let info = self
            .log
            .header(slot)
            .await?
            .filter(|info| info.is_final)
            .ok_or("the log does not have it as final")?;
        let record = self.log.read_record(slot, info.header.hash(), ChainSet::only(shard.chain)).await?;
        let parts = Vec::from_iter(record.blocks.into_values().flatten());
        let bytes = parts.iter().map(|part| part.0.len()).sum();
        let block = Arc::new(
            in_thread(move || Ok(block::read(&[shard], slot, &parts).stored.unwrap_or_default())).await?,
        );

        let mut cached = self.cached.lock();
        cached.push_back(Cached { place: (shard, slot), block: block.clone(), bytes });
        while cached.len() > CACHED_BLOCKS || cached.iter().map(|it| it.bytes).sum::<usize>() > CACHED_BYTES {
            cached.pop_front();
        }
        Ok(block)
    }
}
