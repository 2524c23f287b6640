//! One tablet: its final state, the layers of later slots, and the tree over all of them.

use crate::{
    Settings,
    error::{Error, Result},
    files::StoreDir,
    history::{Hashes, Head, History, SlotWrites},
    state::{Run, State, Table, leaves},
};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot};
use flotilla_trie::{Access, Leaf, Section, Tree, within};
use std::{collections::VecDeque, sync::Arc};

/// A slot that is sealed and not yet final.
struct Layer {
    writes: Arc<Run>,
    hashes: Hashes,
    /// The earlier roots of the buckets in `hashes`.
    undo: Vec<(usize, B256)>,
}

/// A final slot whose writes are not yet in the table.
struct Logged {
    slot: Slot,
    root: B256,
    bytes: u64,
}

pub struct Tablet {
    /// Its paths, as a shard of a finer division.
    pub shard: Shard,
    /// Final slots only.
    pub state: State,
    read_window: u64,
    table_root: B256,
    /// Oldest first.
    logged: Vec<Logged>,
    /// Oldest first.
    layers: VecDeque<Layer>,
    /// As of the newest layer.
    tree: Tree,
}

impl Tablet {
    /// Loads the table, replays the writes since, and checks that the root is the one stored.
    pub fn open(settings: &Settings, history: &History, head: &Head, shard: Shard) -> Result<Self> {
        let corrupt = || Error::Corrupt(format!("the state of {shard}"));
        let (table, tree) = Table::open(&StoreDir::of(&settings.data_dir).table(shard), settings.budget)?;
        if table.grid.shard != shard || table.slot > head.slot {
            return Err(corrupt());
        }
        let mut tablet = Self {
            shard,
            read_window: settings.read_window,
            table_root: tree.root(),
            state: State::new(table),
            logged: vec![],
            layers: VecDeque::new(),
            tree,
        };
        let (grid, mut root) = (tablet.state.table.grid, tablet.tree.root());
        let (mut bucket_roots, mut on_other_grids) = (Vec::new(), Vec::new());
        for row in history.writes(shard, tablet.state.table.slot + 1..=Slot::MAX) {
            let (slot, SlotWrites { leaves, hashes }) = row?;
            let leaves = leaves::decode(&leaves).filter(|_| hashes.before == root).ok_or_else(corrupt)?;
            let writes = Arc::new(Run::of_slot(shard, slot, leaves));
            root = hashes.after;
            if hashes.grid == grid {
                bucket_roots.extend(grid.written_by([&writes]).into_iter().zip(hashes.buckets));
            } else {
                on_other_grids.push(writes.clone());
            }
            tablet.settle(slot, writes, root, head.slot);
        }
        tablet.tree.set_bucket_roots(bucket_roots);
        tablet.refresh(&on_other_grids)?;
        if head.roots.get(&shard) == Some(&tablet.tree.root()) { Ok(tablet) } else { Err(corrupt()) }
    }

    /// Adds a layer for the next slot.
    pub fn apply(&mut self, slot: Slot, accesses: &[Access]) -> Result<Section> {
        let (accesses, state, before) = (within(accesses, self.shard), self.layered(), self.tree.root());
        let grid = state.table.grid;
        state.table.prefetch(accesses.iter().map(|access| grid.bucket_of(&access.path)));
        let writes =
            accesses.iter().filter_map(|at| Some(Leaf { path: &at.path, value: at.write.as_ref()? }));
        let writes = Run::of_slot(self.shard, slot, writes).into();
        let undo =
            Vec::from_iter(grid.written_by([&writes]).into_iter().map(|at| (at, self.tree.bucket_root(at))));
        let section = self.tree.apply(accesses, &mut state.newest())?;
        let buckets = undo.iter().map(|(at, _)| self.tree.bucket_root(*at)).collect();
        let hashes = Hashes { before, after: self.tree.root(), grid, buckets };
        self.layers.push_back(Layer { writes, hashes, undo });
        Ok(section)
    }

    /// The root after a stored slot, if the tablet was written between its table's slot and that one.
    pub fn logged_root(&self, slot: Slot) -> Option<B256> {
        self.logged.iter().rfind(|logged| logged.slot <= slot).map(|logged| logged.root)
    }

    /// Each root that a readable slot can have, with the slot from which it holds, oldest first.
    pub fn final_roots(&self) -> Vec<(Slot, B256)> {
        let logged = self.logged.iter().map(|logged| (logged.slot, logged.root));
        let newest = self.logged.last().map_or(0, |logged| logged.slot);
        let settled =
            self.logged.partition_point(|logged| logged.slot <= newest.saturating_sub(self.read_window));
        [(self.state.table.slot, self.table_root)].into_iter().chain(logged).skip(settled).collect()
    }

    /// The size of the writes that no read needs any more apart from the rest of the state.
    pub fn settled_bytes(&self, oldest_readable: Slot) -> u64 {
        self.logged
            .iter()
            .take_while(|logged| logged.slot <= oldest_readable)
            .map(|logged| logged.bytes)
            .sum()
    }

    /// The root after one of the layers, counted from the oldest.
    pub fn root(&self, layer: usize) -> B256 {
        self.layers[layer].hashes.after
    }

    /// Drops all but the oldest layers.
    pub fn rewind(&mut self, keep: usize) -> Result<()> {
        let dropped = self.layers.split_off(keep);
        if dropped.iter().all(|layer| layer.hashes.grid == self.state.table.grid) {
            self.tree.set_bucket_roots(dropped.into_iter().rev().flat_map(|layer| layer.undo));
            return Ok(());
        }
        self.refresh(&Vec::from_iter(dropped.into_iter().map(|layer| layer.writes)))
    }

    /// Moves the oldest layer into the final state. Returns what must be stored, if it wrote anything.
    pub fn finalize(&mut self, slot: Slot) -> Option<SlotWrites> {
        let Layer { writes, hashes, .. } = self.layers.pop_front().filter(|layer| layer.writes.len() > 0)?;
        let leaves = leaves::encode(writes.writes().map(|write| write.leaf)).into();
        self.settle(slot, writes, hashes.after, slot);
        Some(SlotWrites { leaves, hashes })
    }

    /// Swaps in a newer table.
    pub fn rebase(&mut self, table: Table, tree: Tree) -> Result<()> {
        self.logged.retain(|logged| logged.slot > table.slot);
        self.table_root = tree.root();
        self.state.rebase(table);
        if tree.bucket_bits() == self.tree.bucket_bits() {
            return Ok(());
        }
        self.tree = tree;
        self.refresh(&self.layered().runs)
    }

    fn settle(&mut self, slot: Slot, writes: Arc<Run>, root: B256, newest: Slot) {
        self.logged.push(Logged { slot, root, bytes: writes.memory_bytes() });
        self.state.push(writes, newest.saturating_sub(self.read_window));
    }

    /// The final state under all the layers.
    fn layered(&self) -> State {
        let mut state = self.state.clone();
        state.runs.extend(self.layers.iter().map(|layer| layer.writes.clone()));
        state
    }

    /// Hashes again every bucket that these runs write to.
    fn refresh(&mut self, runs: &[Arc<Run>]) -> Result<()> {
        let state = self.layered();
        let stale = state.table.grid.written_by(runs);
        state.table.prefetch(stale.iter().copied());
        self.tree.refresh(&stale, &mut state.newest())
    }
}
