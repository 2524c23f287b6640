//! Reading one record after another. Finality waits for that, so most of a large one is read before its seal.

use super::{LogClient, LogError, read::PartsByFrame};
use crate::messages::ListOpen;
use flotilla_protocol::{ChainSet, Record, RecordHeader, Slot};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::sleep};

/// A slot is read in up to this many rounds,
const MOST_ROUNDS: u64 = 10;
/// of at least about this size, so hundreds of readers with little to read add no calls.
const ROUND_BYTES: u64 = 1 << 20;
const LIST_TIMEOUT: Duration = Duration::from_millis(500);

pub struct RecordReader {
    log: LogClient,
    ahead: Option<Ahead>,
}

/// What has been read of the slot after the last record. Dropping it stops that.
struct Ahead {
    chains: ChainSet,
    parts: Arc<Mutex<PartsByFrame>>,
    _task: JoinSet<()>,
}

impl RecordReader {
    pub fn new(log: LogClient) -> Self {
        Self { log, ahead: None }
    }

    /// What [`LogClient::read_record`] gives. The next slot is taken to be as large, and wanted for the same chains.
    pub async fn read(&mut self, header: &Arc<RecordHeader>, chains: ChainSet) -> Result<Record, LogError> {
        let early = self.ahead.take().filter(|ahead| ahead.chains == chains);
        let early = early.map(|ahead| std::mem::take(&mut *ahead.parts.lock())).unwrap_or_default();
        let blocks = chains.iter().filter_map(|chain| header.blocks.get(chain.index()));
        let bytes = blocks.map(|block| block.bytes).fold(0, u64::saturating_add);
        if bytes == 0 {
            let blocks = chains.iter().map(|chain| (chain, Vec::new())).collect();
            return Ok(Record { header: header.clone(), blocks });
        }
        let record = self.log.read_rest_of_record(header.slot(), header.hash(), chains, early).await?;
        if let rounds @ 2.. = (bytes / ROUND_BYTES).min(MOST_ROUNDS) {
            let (parts, mut task) = (Arc::<Mutex<_>>::default(), JoinSet::new());
            let round =
                (Duration::from_millis(self.log.0.cluster.params.slot_ms) / rounds as u32, bytes / rounds);
            task.spawn(read_ahead(self.log.clone(), header.slot() + 1, chains, round, parts.clone()));
            self.ahead = Some(Ahead { chains, parts, _task: task });
        }
        Ok(record)
    }

    /// How many frames of the next slot have been read.
    pub fn frames_ahead(&self) -> usize {
        self.ahead.as_ref().map_or(0, |ahead| ahead.parts.lock().len())
    }
}

/// What fails here, or belongs to another branch, is read again after the seal.
async fn read_ahead(
    log: LogClient,
    slot: Slot,
    chains: ChainSet,
    (pause, bytes): (Duration, u64),
    parts: Arc<Mutex<PartsByFrame>>,
) {
    let mut from = 0;
    loop {
        sleep(pause).await;
        let Ok(frames) = log.nearby_voter(slot).call(&ListOpen { slot, from }, LIST_TIMEOUT).await else {
            continue;
        };
        from += frames.len();
        if let Ok(read) = log.read_parts(&frames, chains, bytes).await {
            parts.lock().extend(read);
        }
    }
}
