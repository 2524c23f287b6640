//! Parts that were decoded to find a transaction.
//!
//! After a reorg or an outage, clients ask after tens of thousands of neighbouring transactions at once. A part can
//! take a millisecond to decode, so all who want one share its fetch and its decoding, which is done off the threads
//! that serve connections.

use crate::{
    block::{BlockRef, Placed, PlacedPart},
    error::RpcError,
    workers::apart,
};
use alloy_primitives::{B256, TxHash};
use flotilla_protocol::{EntryOutline, Outline, codec::DecodeError, rpc::shard::StoredPart};
use flotilla_view::{SizedCache, sized_cache};
use std::sync::Arc;
use tokio::{sync::Semaphore, task::spawn_blocking};

const CACHED_BYTES: u64 = 64 << 20;
/// About how many times its stored size a decoded part takes, unless it compresses unusually well.
const UNPACKED: usize = 5;
/// A smaller part is not worth the wake-ups of handing it to another thread.
const SMALL_PART_BYTES: usize = 16 << 10;
/// An entry with more logs is decoded like a part, and shared.
const SMALL_ENTRY_LOGS: u64 = 256;
/// So is one with logs that has spent more gas, which buys 256 KiB of their data.
const SMALL_ENTRY_GAS: u64 = 8 << 18;
const DECODED_AT_ONCE: usize = 2;

pub struct Parts {
    /// By block hash and frame.
    decoded: SizedCache<(B256, u32), Arc<PlacedPart>>,
    /// By block hash and transaction.
    large_entries: SizedCache<(B256, TxHash), Option<Placed>>,
    turns: Semaphore,
}

impl Parts {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            decoded: sized_cache(CACHED_BYTES),
            large_entries: sized_cache(CACHED_BYTES / 2),
            turns: Semaphore::new(DECODED_AT_ONCE),
        })
    }

    /// A transaction's entry in one part, which `fetch` gives if need be.
    pub async fn find(
        self: &Arc<Self>,
        (block, frame): (BlockRef, u32),
        fetch: impl Future<Output = Result<StoredPart, RpcError>> + Send + 'static,
        hash: &TxHash,
    ) -> Result<Option<Placed>, RpcError> {
        let (key, parts) = ((block.hash, frame), self.clone());
        let load = async move {
            let decode = async {
                let stored = fetch.await?;
                let stored_bytes = stored.part.0.len();
                let decode = move || PlacedPart::decode(block, &stored);
                let part =
                    if stored_bytes < SMALL_PART_BYTES { decode()? } else { parts.in_turn(decode).await? };
                let bytes = (UNPACKED * stored_bytes).max(2 * part.outline.packed_bytes());
                Ok::<_, RpcError>((part.into(), bytes))
            };
            parts.decoded.get_or_insert_async(&key, decode).await
        };
        let (part, _) = match self.decoded.get(&key) {
            Some(cached) => cached,
            None => apart(load).await?,
        };
        let Outline { entries, dropped, .. } = &part.outline;
        if !entries.iter().any(|entry| entry.context.hash == *hash) && !dropped.contains(hash) {
            self.decoded.remove(&key);
            return Err(RpcError::unavailable(
                "a block does not have a transaction that the index lists in it",
            ));
        }
        let is_large = |EntryOutline { totals, context, .. }: &EntryOutline| {
            (totals.logs > SMALL_ENTRY_LOGS || totals.logs > 0 && totals.gas_used > SMALL_ENTRY_GAS)
                && context.hash == *hash
        };
        if !part.outline.entries.iter().any(is_large) {
            return Ok(part.find(hash)?);
        }
        let (parts, hash) = (self.clone(), *hash);
        let load = async move {
            let decode = async {
                let entry = parts.in_turn(move || part.find(&hash)).await?;
                let bytes = entry.as_ref().map_or(0, Placed::bytes);
                Ok::<_, RpcError>((entry, bytes))
            };
            parts.large_entries.get_or_insert_async(&(block.hash, hash), decode).await
        };
        Ok(apart(load).await?.0)
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        decode: impl FnOnce() -> Result<T, DecodeError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let _turn = self.turns.acquire().await;
        Ok(spawn_blocking(decode).await??)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{HOME, Story, TARGET, crossing};
    use flotilla_protocol::{Chain, Log, Params, RecordHeader};
    use std::{future::ready, time::Duration};
    use tokio::{sync::oneshot, time::timeout};

    /// Looks twice for a transaction with these logs.
    async fn find_twice(logs: Vec<Log>) -> (Arc<Parts>, [Placed; 2]) {
        let (mut story, mut included, parts) = (Story::new(0), crossing(0, true), Parts::new());
        included.rebuild(|executed| executed.logs = logs.into_iter().map(|log| (HOME, log)).collect());
        let (hash, block) = (included.transaction.hash, story.execute(vec![included])[0].block);
        let stored = story.ledger.block(HOME, 1).unwrap().parts.remove(0);
        let find = async || parts.find((block, 0), ready(Ok(stored.clone())), &hash).await.unwrap().unwrap();
        (parts.clone(), [find().await, find().await])
    }

    #[tokio::test]
    async fn an_entry_with_many_logs_is_decoded_once() {
        let log = Log { address: TARGET, topics: Vec::new(), data: Default::default() };
        let (_, [first, second]) = find_twice(vec![log; 1_000]).await;
        assert!(std::ptr::eq(first.entry(), second.entry()));
    }

    #[tokio::test]
    async fn a_part_counts_as_what_it_takes_however_well_it_compresses() {
        let log = Log { address: TARGET, topics: Vec::new(), data: vec![0xab; 1 << 20].into() };
        // Each repeated word is packed as one byte.
        assert!(find_twice(vec![log]).await.0.decoded.weight() >= 1 << 15);
    }

    #[tokio::test]
    async fn a_part_that_lacks_its_transaction_is_an_error_and_is_not_kept() {
        let (mut story, parts) = (Story::new(0), Parts::new());
        let block = story.execute(vec![crossing(0, true)])[0].block;
        let stored = story.ledger.block(HOME, 1).unwrap().parts.remove(0);
        assert!(parts.find((block, 0), ready(Ok(stored)), &TxHash::ZERO).await.is_err());
        assert_eq!(parts.decoded.weight(), 0);
    }

    #[tokio::test]
    async fn a_fetch_ends_when_its_caller_gives_up() {
        let block = BlockRef::new(
            &RecordHeader::genesis(&Params::default()).env,
            Chain::new(1).unwrap(),
            flotilla_protocol::ChainIds::TEST,
            Default::default(),
        );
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
