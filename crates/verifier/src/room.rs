//! Limits the memory of the records and blocks that a verifier works on together.
//!
//! A block's size shows only as it is unpacked. So it takes room part by part, and if it must wait for more, it first
//! gives up all that it has.

use crate::Packed;
use flotilla_protocol::{Changes, EncodedPart, Key, codec::DecodeError, weight};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A part does not say how long the code is that it reads.
const MOST_CODE_BYTES: u64 = 24 << 10;

/// The most memory that a part takes while its block is verified, if no other part lists its keys.
pub fn footprint(changes: &Changes) -> u64 {
    let keys = || changes.keys();
    let code = keys().filter(|key| matches!(key, Key::Code(_))).count() as u64;
    weight::footprint(1, keys().count() as u64, keys().count() as u64, code * MOST_CODE_BYTES)
}

/// It is given out in the order asked for.
#[derive(Clone)]
pub(crate) struct Room {
    free: Arc<Semaphore>,
    kib: u32,
}

/// Room that is given back when this is dropped.
pub(crate) type Held = OwnedSemaphorePermit;

/// There is no room now for this many bytes.
pub(crate) struct Needs(pub u64);

impl Room {
    pub fn new(bytes: u64) -> Self {
        let kib = (bytes >> 10) as u32;
        Self { free: Semaphore::new(kib as usize).into(), kib }
    }

    /// What needs more than there is goes alone, so no size is refused.
    pub async fn take(&self, bytes: u64) -> Held {
        let kib = bytes.div_ceil(1 << 10).min(self.kib.into()) as u32;
        self.free.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }

    fn try_take(&self, bytes: u64) -> Option<Held> {
        self.free.clone().try_acquire_many_owned(bytes.div_ceil(1 << 10).try_into().ok()?).ok()
    }

    /// Keeps the parts only if all find room at once. Beyond that, each thread holds one.
    pub fn unpack(&self, encoded: &[EncodedPart]) -> Result<Result<(Vec<Packed>, Held), Needs>, DecodeError> {
        let held = Mutex::new(self.try_take(0).expect("it is never closed"));
        let unpack = |part: &EncodedPart| {
            let part = Packed::new(part)?;
            let bytes = footprint(&part.changes);
            let has_room = self.try_take(bytes).map(|more| held.lock().merge(more)).is_some();
            Ok((has_room.then_some(part), bytes))
        };
        let unpacked: Vec<_> = encoded.par_iter().map(unpack).collect::<Result<_, DecodeError>>()?;
        let needs = Needs(unpacked.iter().map(|(_, bytes)| bytes).sum());
        let parts: Option<_> = unpacked.into_iter().map(|(part, _)| part).collect();
        Ok(parts.map(|parts| (parts, held.into_inner())).ok_or(needs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::pin::pin;

    #[test]
    fn small_blocks_share_it_and_a_larger_one_than_fits_goes_alone_in_its_turn() {
        let room = Room::new(4 << 30);
        let small = [(); 3].map(|()| room.take(1 << 30).now_or_never().unwrap());
        let (mut huge, mut later) = (pin!(room.take(u64::MAX)), pin!(room.take(1)));
        assert!((&mut huge).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        drop(small);
        let huge = huge.now_or_never().unwrap();
        assert!((&mut later).now_or_never().is_none());
        drop(huge);
        assert!(later.now_or_never().is_some());
    }

    #[test]
    fn parts_that_find_no_room_wait_packed_and_hold_none() {
        let mut part = flotilla_protocol::Part::new(flotilla_protocol::Chain::new(1).unwrap(), 0);
        part.changes.reads = vec![Key::Account(Default::default()); 1 << 10];
        let (room, block) = (Room::new(5 << 20), vec![part.encode().1; 3]);
        let first = room.unpack(&block).unwrap().ok().unwrap();
        assert!(matches!(room.unpack(&block), Ok(Err(Needs(0x32_0000..0x33_0000)))));
        assert!(room.try_take(1_850 << 10).is_some() && room.try_take(2 << 20).is_none());
        drop(first);
        assert_eq!(room.unpack(&block).unwrap().ok().unwrap().0, vec![Packed::new(&block[0]).unwrap(); 3]);
    }
}
