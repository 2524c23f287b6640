//! Checkpoints: writing a tablet a new table in the background, which frees the memory of its older writes
//! and shortens its restart. This is all the compaction that state needs.
//!
//! The tablets with the most writes go first, a few at a time. So the work is spread evenly, and the disk
//! holds little of the state twice.

use super::tablet::Tablet;
use crate::{
    Settings,
    error::{Error, Result},
    files::StoreDir,
    os,
    state::{ReadBuffer, State, Table, TableWriter},
};
use alloy_primitives::B256;
use flotilla_protocol::Slot;
use flotilla_trie::Tree;
use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::JoinHandle,
    time::Instant,
};

/// Fewer writes than this are not worth a new table while there is memory for them.
const MIN_WRITES_BYTES: u64 = 1 << 20;
/// A checkpoint takes at most one tablet in this many.
const BATCH_SHARE: usize = 16;

/// The tablets that most need new tables, given each one's [settled bytes](Tablet::settled_bytes).
pub fn due(tablets: &[Tablet], settled: &[u64], budget: u64) -> Vec<usize> {
    let mut order = Vec::from_iter((0..tablets.len()).filter(|&index| settled[index] > 0));
    order.sort_by_key(|&index| Reverse(settled[index]));
    let mut excess = settled.iter().sum::<u64>().saturating_sub(budget / 2);
    order.retain(|&index| {
        let outgrown = settled[index] > tablets[index].state.table.bytes().max(MIN_WRITES_BYTES);
        let short_of_memory = excess > 0;
        excess = excess.saturating_sub(settled[index]);
        short_of_memory || outgrown
    });
    order.truncate(tablets.len().div_ceil(BATCH_SHARE));
    order
}

/// Each new table, with its tablet's place among the node's.
type Written = Vec<(usize, Table, Tree)>;

/// Tables being written. Dropping this stops the work and waits for its thread.
pub struct Checkpoint {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<Written>>>,
}

impl Checkpoint {
    /// Starts on some tablets' state at `slot`, which must be stored. `None` if their tables have that.
    pub fn start(settings: &Settings, tablets: &[Tablet], chosen: &[usize], slot: Slot) -> Option<Self> {
        let job =
            |&index: &usize| Some((index, tablets[index].state.clone(), tablets[index].logged_root(slot)?));
        let jobs = Some(Vec::from_iter(chosen.iter().filter_map(job))).filter(|jobs| !jobs.is_empty())?;
        let (settings, stop) = (settings.clone(), Arc::new(AtomicBool::new(false)));
        let stopped = stop.clone();
        let thread = std::thread::spawn(move || {
            os::UPKEEP.adopt();
            let write = |(index, state, root)| {
                write_table(&settings, &state, slot, root, &stopped).map(|(table, tree)| (index, table, tree))
            };
            jobs.into_iter().map(write).collect()
        });
        Some(Self { stop, thread: Some(thread) })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    pub fn wait(mut self) -> Result<Written> {
        self.thread.take().and_then(|thread| thread.join().ok()).ok_or(Error::Panicked)?
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

/// Hashes every leaf again, so the old table is replaced only if it and the writes give the `verified` root.
fn write_table(
    settings: &Settings,
    state: &State,
    slot: Slot,
    verified: B256,
    stop: &AtomicBool,
) -> Result<(Table, Tree)> {
    let (started, shard) = (Instant::now(), state.table.grid.shard);
    let path = StoreDir::of(&settings.data_dir).table(shard);
    let mut writer = TableWriter::create(path, shard, state.size(), slot, settings.budget)?;
    let (slices, mut buffer) = (writer.slices(), ReadBuffer::default());
    for number in 0..slices.buckets() {
        if stop.load(Ordering::Relaxed) {
            return Err(Error::Stopping);
        }
        writer.push(&state.slice(slices, number, slot, &mut buffer)?)?;
    }
    let check =
        |ours| if ours == verified { Ok(()) } else { Err(Error::Diverged { shard, slot, ours, verified }) };
    let (table, tree) = writer.finish(check)?;
    let seconds = started.elapsed().as_secs_f64();
    tracing::debug!(%shard, slot, keys = table.leaves, bytes = table.bytes(), seconds, "wrote a table");
    metrics::counter!("flotilla_chain_table_bytes_written_total").increment(table.bytes());
    Ok((table, tree))
}
