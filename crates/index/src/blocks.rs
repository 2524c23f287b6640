//! The archive's blocks, which a server can read only whole. Every call blocks.

use crate::{Error, Result};
use bytes::Bytes;
use flotilla_protocol::{Chain, EncodedPart, Slot, Totals, rpc::shard::StoredPart};
use flotilla_view::{SizedCache, sized_cache};
use futures::executor::block_on;
use std::{ops::RangeInclusive, sync::Arc};
use tokio::sync::Semaphore;

const CACHED_BYTES: u64 = 320 << 20;
/// Of blocks that are being read. A larger one is read alone.
const BYTES_AT_ONCE: u32 = 128 << 20;

/// Each part with its frame.
type Block = Arc<[(u32, StoredPart)]>;

pub struct Blocks {
    cached: SizedCache<(Slot, Chain), Block>,
    room: Semaphore,
}

impl Default for Blocks {
    fn default() -> Self {
        Self { cached: sized_cache(CACHED_BYTES), room: Semaphore::new(BYTES_AT_ONCE as usize) }
    }
}

impl Blocks {
    /// Callers that miss together share one `open`, which gives the block's size and a way to read it.
    pub fn parts<Read: FnOnce() -> Result<Vec<EncodedPart>>>(
        &self,
        key: (Slot, Chain),
        frames: RangeInclusive<u32>,
        open: impl FnOnce() -> Result<(u64, Read)>,
    ) -> Result<Vec<StoredPart>> {
        let load = || {
            let (bytes, read) = open()?;
            let _room = block_on(self.room.acquire_many(bytes.min(BYTES_AT_ONCE.into()) as u32));
            let (mut block, mut before) = (Vec::new(), Totals::default());
            for encoded in read()? {
                let outline = encoded.outline().map_err(Error::Part)?;
                // A slice would keep the whole block alive in whichever cache has one part.
                let part = EncodedPart(Bytes::copy_from_slice(&encoded.0));
                block.push((outline.frame, StoredPart { before, part }));
                outline.entries.iter().for_each(|entry| before += entry.totals);
            }
            let bytes = bytes as usize + size_of_val(&block[..]);
            Result::<_>::Ok((block.into(), bytes))
        };
        let (block, _) = self.cached.get_or_insert_with(&key, load)?;
        Ok(block.iter().filter(|(frame, _)| frames.contains(frame)).map(|(_, part)| part.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        sync::atomic::{AtomicU32, Ordering::SeqCst},
        thread,
        time::Duration,
    };

    #[test]
    fn lookups_share_the_read_of_a_block_and_large_blocks_take_turns() {
        let (blocks, reads, under_way) = (Blocks::default(), AtomicU32::new(0), AtomicU32::new(0));
        let read = || {
            reads.fetch_add(1, SeqCst);
            assert_eq!(under_way.fetch_add(1, SeqCst), 0);
            thread::sleep(Duration::from_millis(20));
            under_way.fetch_sub(1, SeqCst);
            Ok(Vec::new())
        };
        let look_up = |frame: u32| {
            let key = (u64::from(frame % 3), Chain::new(1).unwrap());
            blocks.parts(key, frame..=frame, || Ok((80 << 20, read))).unwrap();
        };
        thread::scope(|scope| (0..30).for_each(|frame| drop(scope.spawn(move || look_up(frame)))));
        assert_eq!(reads.into_inner(), 3);
    }
}
