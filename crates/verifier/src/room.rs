//! Limits the memory of the blocks that a verifier works on together.

use crate::Block;
use flotilla_protocol::Key;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What blocks may take together. One that needs more is verified alone, so no size is refused.
const ROOM_KIB: u32 = 4 << 20;
/// A key's places in the block's indexes, and its share of a witness that is large enough to matter.
const KEY_BYTES: usize = 1_280;
/// Code is held in its witness, and again as a value.
const CODE_BYTES: usize = 2 * (24 << 10);

/// The most memory that a block's keys and witnesses take while it is verified.
pub fn footprint(block: &Block) -> usize {
    let keys = block.accesses.all();
    keys.len() * KEY_BYTES
        + keys.iter().filter(|access| matches!(access.key, Key::Code(_))).count() * CODE_BYTES
}

/// It is given out in the order asked for.
pub(crate) struct Room(Arc<Semaphore>);

impl Room {
    pub fn new() -> Self {
        Self(Semaphore::new(ROOM_KIB as usize).into())
    }

    pub async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kib = bytes.div_ceil(1 << 10).min(ROOM_KIB as usize) as u32;
        self.0.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::pin::pin;

    #[test]
    fn small_blocks_share_it_and_a_larger_one_than_fits_goes_alone_in_its_turn() {
        let room = Room::new();
        let small = [(); 3].map(|()| room.take(1 << 30).now_or_never().unwrap());
        let (mut huge, mut later) = (pin!(room.take(usize::MAX)), pin!(room.take(1)));
        assert!((&mut huge).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        drop(small);
        let huge = huge.now_or_never().unwrap();
        assert!((&mut later).now_or_never().is_none());
        drop(huge);
        assert!(later.now_or_never().is_some());
    }
}
