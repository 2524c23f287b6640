//! Parts that were decoded to find a transaction.
//!
//! After a reorg or an outage, clients ask after tens of thousands of neighbouring transactions at once. A part can
//! take a millisecond to decode, so all who want one share its fetch and its decoding, which is done off the threads
//! that serve connections.

use crate::{
    block::{BlockRef, Placed, PlacedPart},
    error::RpcError,
};
use alloy_primitives::{B256, TxHash};
use flotilla_protocol::rpc::shard::StoredPart;
use flotilla_view::{SizedCache, sized_cache};
use std::sync::Arc;
use tokio::{
    sync::Semaphore,
    task::{JoinError, JoinSet, spawn_blocking},
};

const CACHED_BYTES: u64 = 64 << 20;
/// About how many times its stored size a decoded part takes.
const UNPACKED: usize = 5;
/// A smaller part is not worth the wake-ups of handing it to another thread.
const SMALL_PART_BYTES: usize = 16 << 10;
const DECODED_AT_ONCE: usize = 2;

pub struct Parts {
    /// By block hash and frame.
    decoded: SizedCache<(B256, u32), Arc<PlacedPart>>,
    turns: Semaphore,
}

impl Parts {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { decoded: sized_cache(CACHED_BYTES), turns: Semaphore::new(DECODED_AT_ONCE) })
    }

    /// A transaction's entry in one part, which `fetch` gives if need be.
    pub async fn find(
        self: &Arc<Self>,
        (block, frame): (BlockRef, u32),
        fetch: impl Future<Output = Result<StoredPart, RpcError>> + Send + 'static,
        hash: &TxHash,
    ) -> Result<Option<Placed>, RpcError> {
        let key = (block.hash, frame);
        if let Some((part, _)) = self.decoded.get(&key) {
            return Ok(part.find(hash)?);
        }
        // Others may wait for this load, and the caller's task stands still whenever its client does.
        // If the caller leaves, the set ends the load and one of them takes it up.
        let (parts, mut loading) = (self.clone(), JoinSet::new());
        loading.spawn(async move {
            let load = async {
                let stored = fetch.await?;
                let bytes = UNPACKED * stored.part.0.len();
                Ok::<_, RpcError>((parts.decode(block, stored).await?.into(), bytes))
            };
            parts.decoded.get_or_insert_async(&key, load).await
        });
        let (part, _) = loading.join_next().await.expect("it has a task").map_err(panicked)??;
        Ok(part.find(hash)?)
    }

    async fn decode(&self, block: BlockRef, stored: StoredPart) -> Result<PlacedPart, RpcError> {
        if stored.part.0.len() < SMALL_PART_BYTES {
            return Ok(PlacedPart::decode(block, &stored)?);
        }
        let _turn = self.turns.acquire().await;
        Ok(spawn_blocking(move || PlacedPart::decode(block, &stored)).await.map_err(panicked)??)
    }
}

fn panicked(panic: JoinError) -> RpcError {
    RpcError::Internal(panic.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Params, RecordHeader};
    use std::time::Duration;
    use tokio::{sync::oneshot, time::timeout};

    #[tokio::test]
    async fn a_fetch_ends_when_its_caller_gives_up() {
        let block = BlockRef::new(&RecordHeader::genesis(&Params::default()).env, Chain::new(1).unwrap());
        let (alive, ended) = oneshot::channel::<()>();
        let fetch = async move {
            let _alive = alive;
            std::future::pending().await
        };
        let parts = Parts::new();
        assert!(
            timeout(Duration::from_millis(10), parts.find((block, 0), fetch, &TxHash::ZERO)).await.is_err()
        );
        assert!(timeout(Duration::from_secs(10), ended).await.is_ok(), "the fetch went on");
    }
}
