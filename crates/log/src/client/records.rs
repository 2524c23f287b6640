//! Reading each record as it is sealed, without a burst that would delay new frames.
//!
//! Most of a large block is read before its seal, and the others take [turns](LogClient::turn) after it.

use super::{LogClient, LogError, read::PartsByFrame};
use crate::{
    ledger::FrameRef,
    messages::{ListFrames, Listed},
};
use flotilla_protocol::{Chain, ChainSet, Record, RecordHeader, Slot};
use parking_lot::Mutex;
use std::{cmp::Reverse, sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::sleep};

/// A slot is read in up to this many rounds,
const MOST_ROUNDS: u64 = 10;
/// of at least about this size, so hundreds of readers with little to read add no calls.
const ROUND_BYTES: u64 = 1 << 20;
const LIST_TIMEOUT: Duration = Duration::from_millis(250);
/// Blocks get their turns at this many bytes a second,
const TURN_RATE: f64 = 20e6;
/// or as much faster as gives the last its turn within this share of a slot.
const TURN_SHARE: f64 = 0.4;

pub struct RecordReader {
    log: LogClient,
    ahead: Option<Ahead>,
}

/// Reads the open slot until it is dropped.
struct Ahead {
    of: (Slot, ChainSet),
    read: Arc<Mutex<Begun>>,
    _task: JoinSet<()>,
}

/// What has been read of a slot's first frames.
#[derive(Default)]
struct Begun {
    count: usize,
    /// Those that have a wanted part.
    frames: Vec<FrameRef>,
    parts: PartsByFrame,
}

impl RecordReader {
    pub fn new(log: LogClient) -> Self {
        Self { log, ahead: None }
    }

    /// What [`LogClient::read_record`] gives. It then reads ahead, on the same chains.
    pub async fn read(&mut self, header: &Arc<RecordHeader>, chains: ChainSet) -> Result<Record, LogError> {
        self.read_rest(header, chains).await.inspect(|_| self.read_ahead(header, chains))
    }

    async fn read_rest(&mut self, header: &Arc<RecordHeader>, chains: ChainSet) -> Result<Record, LogError> {
        let ahead = self.ahead.take().filter(|ahead| ahead.of == (header.slot(), chains));
        let mut begun = ahead.map(|ahead| std::mem::take(&mut *ahead.read.lock())).unwrap_or_default();
        if header.bytes(chains) == 0 {
            let blocks = chains.iter().map(|chain| (chain, Vec::new())).collect();
            return Ok(Record { header: header.clone(), blocks });
        }
        let rest = ListFrames { slot: header.slot(), from: begun.count, chains, is_sealed: true };
        if let Ok(Listed { frames, count }) = self.log.nearby_voter(rest.slot).call(&rest, LIST_TIMEOUT).await
            && count == header.frames as usize
        {
            begun.frames.extend(frames);
            if let Ok(record) = self.log.read_striped(header, &begun.frames, chains, begun.parts).await {
                return Ok(record);
            }
        }
        // The slot is old, or some of those frames were of another branch.
        self.log.read_record(header.slot(), header.hash(), chains).await
    }

    /// Starts on just these chains in the slot after `header`'s, if they were large in that.
    pub fn read_ahead(&mut self, header: &RecordHeader, chains: ChainSet) {
        let (bytes, of) = (header.bytes(chains), (header.slot() + 1, chains));
        self.ahead = None;
        if let rounds @ 2.. = (bytes / ROUND_BYTES).min(MOST_ROUNDS) {
            let (read, mut task) = (Arc::<Mutex<_>>::default(), JoinSet::new());
            let pause = Duration::from_millis(self.log.0.cluster.params.slot_ms) / rounds as u32;
            task.spawn(read_rounds(self.log.clone(), of, (pause, bytes / rounds), read.clone()));
            self.ahead = Some(Ahead { of, read, _task: task });
        }
    }

    /// How many frames of the next slot have been read.
    pub fn frames_ahead(&self) -> usize {
        self.ahead.as_ref().map_or(0, |ahead| ahead.read.lock().parts.len())
    }
}

/// What fails here is read after the seal.
async fn read_rounds(
    log: LogClient,
    (slot, chains): (Slot, ChainSet),
    (pause, bytes): (Duration, u64),
    begun: Arc<Mutex<Begun>>,
) {
    loop {
        sleep(pause).await;
        let more = ListFrames { slot, from: begun.lock().count, chains, is_sealed: false };
        if let Ok(Listed { frames, count }) = log.nearby_voter(slot).call(&more, LIST_TIMEOUT).await
            && count > more.from
        {
            let parts = log.read_parts(&frames, chains, bytes).await.unwrap_or_default();
            let mut begun = begun.lock();
            begun.count = count;
            begun.frames.extend(frames);
            begun.parts.extend(parts);
        }
    }
}

impl LogClient {
    /// How long after a seal the readers of one of its blocks should start. The largest goes first, as it takes longest.
    pub fn turn(&self, header: &RecordHeader, chain: Chain) -> Duration {
        turn(header, chain, Duration::from_millis(self.0.cluster.params.slot_ms))
    }
}

fn turn(header: &RecordHeader, chain: Chain, slot: Duration) -> Duration {
    let rank = |chain| (Reverse(header.bytes(ChainSet::only(chain))), chain);
    let all = ChainSet::first(header.blocks.len() as u8);
    let (total, earlier) = (header.bytes(all), all.iter().filter(|other| rank(*other) < rank(chain)));
    if total < ROUND_BYTES {
        return Duration::ZERO;
    }
    let span = slot.mul_f64(TURN_SHARE).min(Duration::from_secs_f64(total as f64 / TURN_RATE));
    span.mul_f64(header.bytes(earlier.collect()) as f64 / total as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_take_turns_by_size_within_part_of_a_slot_and_a_small_record_does_not_wait() {
        let turns = |unit: u64| {
            let mut header = RecordHeader::genesis(&Default::default());
            header.blocks.iter_mut().zip([1, 2, 1]).for_each(|(block, units)| block.bytes = units * unit);
            [1, 2, 3]
                .map(|chain| turn(&header, Chain::new(chain).unwrap(), Duration::from_secs(5)).as_millis())
        };
        assert_eq!([1_000, 1_000_000, 100_000_000].map(turns), [[0; 3], [100, 0, 150], [1_000, 0, 1_500]]);
    }
}
