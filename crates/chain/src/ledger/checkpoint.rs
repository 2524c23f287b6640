//! Checkpoints: writing a shard a new table in the background, which frees the memory of its older writes
//! and shortens its restart. This is all the compaction that state needs.

use super::held::Held;
use crate::{
    Settings,
    error::{Error, Result},
    files::StoreDir,
    os,
    state::{Grid, ReadBuffer, Table, TableWriter},
};
use flotilla_protocol::Slot;
use flotilla_trie::Tree;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::JoinHandle,
    time::Instant,
};

/// Fewer writes than this are not worth a new table while there is memory for them.
const MIN_WRITES_BYTES: u64 = 4 << 20;

/// The memory taken by a shard's writes that no read needs any more apart from the rest of its state.
pub fn settled_bytes(held: &Held, oldest_readable: Slot) -> u64 {
    held.logged.iter().take_while(|logged| logged.slot <= oldest_readable).map(|logged| logged.bytes).sum()
}

/// Which shard most needs a new table, if any does, given each one's [`settled_bytes`].
pub fn due(shards: &[Held], settled: &[u64], budget: u64) -> Option<usize> {
    let short_of_memory = settled.iter().sum::<u64>() > budget / 2;
    let outgrown = |index: usize| settled[index] > shards[index].state.table.bytes().max(MIN_WRITES_BYTES);
    (0..shards.len()).filter(|&index| short_of_memory || outgrown(index)).max_by_key(|&index| settled[index])
}

/// A table being written. Dropping this stops the work and waits for its thread.
pub struct Checkpoint {
    /// The shard's place among the node's.
    pub index: usize,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<(Table, Tree)>>>,
}

impl Checkpoint {
    /// Starts on the state at `slot`, which must be stored. `None` if the table already has that.
    pub fn start(settings: &Settings, index: usize, held: &Held, slot: Slot) -> Option<Self> {
        let verified = held.logged.iter().rfind(|logged| logged.slot <= slot)?.root;
        let (shard, state, budget) = (held.shard, held.state.clone(), settings.budget);
        let (path, stop) = (StoreDir::of(&settings.data_dir).table(shard), Arc::new(AtomicBool::new(false)));
        let stopped = stop.clone();
        let write = move || {
            os::step_back(os::Priority::Upkeep);
            let (started, size) = (Instant::now(), state.size());
            let grid = Grid { shard, levels: budget.levels(size.leaves) };
            let (slices, mut buffer) = (grid.slices(size.bytes), ReadBuffer::default());
            let mut writer = TableWriter::create(path, grid, slices, slot)?;
            for number in 0..slices.buckets() {
                if stopped.load(Ordering::Relaxed) {
                    return Err(Error::Stopping);
                }
                writer.push(&state.slice(slices, number, slot, &mut buffer)?)?;
            }
            let check = |ours| {
                if ours == verified { Ok(()) } else { Err(Error::Diverged { shard, slot, ours, verified }) }
            };
            let (table, tree) = writer.finish(check)?;
            let seconds = started.elapsed().as_secs_f64();
            tracing::info!(%shard, slot, keys = table.leaves, bytes = table.bytes(), seconds, "wrote a table");
            metrics::counter!("flotilla_chain_table_bytes_written_total").increment(table.bytes());
            Ok((table, tree))
        };
        Some(Self { index, stop, thread: Some(std::thread::spawn(write)) })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    pub fn wait(mut self) -> Result<(Table, Tree)> {
        self.thread.take().and_then(|thread| thread.join().ok()).ok_or(Error::Panicked)?
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}
