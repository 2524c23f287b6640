//! A node's shards as they move with the log. One thread drives this, and it knows nothing of the network.

pub(crate) mod block;
mod checkpoint;
mod held;

use crate::{
    READ_WINDOW, Settings,
    error::{Error, Result},
    files::StoreDir,
    history::{Head, History},
    state::State,
    stored::Stored,
    witnesses::Witnesses,
};
use alloy_primitives::B256;
use checkpoint::Checkpoint;
use flotilla_protocol::{Chain, ChainRoots, Record, RecordHash, Shard, Slot};
use held::Held;
use rayon::{ThreadPool, prelude::*};
use std::collections::{BTreeMap, VecDeque};

/// A record that is applied and not yet final. Each shard has a layer for it.
struct Sealed {
    record: RecordHash,
    rows: Vec<(Chain, block::Rows)>,
    verified: bool,
}

pub struct Ledger {
    /// First, so that its thread has ended before the database lets another process in.
    checkpoint: Option<Checkpoint>,
    settings: Settings,
    pool: ThreadPool,
    history: History,
    witnesses: Witnesses,
    head: Head,
    /// The slots after `head`, in order.
    sealed: VecDeque<Sealed>,
    shards: Vec<Held>,
}

impl Ledger {
    /// Opens the node's store at its newest final slot.
    pub fn open(settings: Settings) -> Result<Self> {
        let dir = StoreDir::of(&settings.data_dir);
        let history = History::open(&dir, settings.budget)?;
        let head = history.head()?;
        if !head.roots.keys().eq(&settings.shards) {
            return Err(Error::OtherShards);
        }
        let pool = settings.pool()?;
        let open = |&shard: &Shard| Held::open(&dir, &history, &head, shard);
        let shards = pool.install(|| settings.shards.par_iter().map(open).collect::<Result<_>>())?;
        let witnesses = Witnesses::open(dir.witnesses(), head.slot)?;
        Ok(Self {
            checkpoint: None,
            settings,
            pool,
            history,
            witnesses,
            head,
            sealed: VecDeque::new(),
            shards,
        })
    }

    pub fn final_slot(&self) -> Slot {
        self.head.slot
    }

    /// The hash of the record that is applied at `slot`, from the newest final one on.
    pub fn record_at(&self, slot: Slot) -> Option<RecordHash> {
        let sealed = || Some(self.sealed.get(self.layer_of(slot)?)?.record);
        if slot == self.head.slot { Some(self.head.record) } else { sealed() }
    }

    /// What can be served now.
    pub fn stored(&self) -> Stored {
        let states: BTreeMap<Shard, State> =
            self.shards.iter().map(|held| (held.shard, held.state.clone())).collect();
        let tables = states.values().map(|state| state.table.slot);
        Stored {
            slot: self.head.slot,
            oldest_readable: tables.fold(self.head.slot.saturating_sub(READ_WINDOW), Slot::max),
            oldest_witnessed: self.witnesses.oldest().unwrap_or(self.head.slot + 1),
            states,
            history: self.history.clone(),
            witness_dir: StoreDir::of(&self.settings.data_dir).witnesses(),
        }
    }

    /// Applies a sealed record and writes its witnesses, in place of any other at or after its slot.
    pub fn apply(&mut self, record: &Record) -> Result<()> {
        let (slot, hash) = (record.header.slot(), record.header.hash());
        if slot.checked_sub(1).and_then(|parent| self.record_at(parent)) != Some(record.header.env.parent) {
            return Err(Error::OutOfOrder(slot));
        }
        if self.record_at(slot) == Some(hash) {
            return Ok(());
        }
        self.rewind(slot - 1)?;
        let apply_block = |shards: &mut [Held]| {
            let chain = shards[0].shard.chain;
            let parts = record.blocks.get(&chain).ok_or(Error::OutOfOrder(slot))?;
            let (accesses, rows) =
                block::read(&Vec::from_iter(shards.iter().map(|held| held.shard)), slot, parts);
            let witnesses = shards.par_iter_mut().map(|held| Ok((held.shard, held.apply(slot, &accesses)?)));
            Ok(((chain, rows), witnesses.collect::<Result<Vec<_>>>()?))
        };
        let chains = self.shards.par_chunk_by_mut(|a, b| a.shard.chain == b.shard.chain);
        let (rows, witnesses): (_, Vec<_>) =
            self.pool.install(|| chains.map(apply_block).collect::<Result<_>>())?;
        self.witnesses.write(slot, hash, &Vec::from_iter(witnesses.into_iter().flatten()))?;
        self.sealed.push_back(Sealed { record: hash, rows, verified: false });
        Ok(())
    }

    /// Drops every record after `fork`. Nothing on disk is undone, because none of them was final.
    pub fn rewind(&mut self, fork: Slot) -> Result<()> {
        let keep = fork.checked_sub(self.head.slot).ok_or(Error::OutOfOrder(fork))? as usize;
        if keep >= self.sealed.len() {
            return Ok(());
        }
        for (slot, _) in (fork + 1..).zip(self.sealed.split_off(keep)) {
            self.witnesses.remove(slot)?;
        }
        self.pool.install(|| self.shards.par_iter_mut().try_for_each(|held| held.rewind(keep)))
    }

    /// Each shard's root after a record that is applied and not yet final.
    pub fn roots(&self, slot: Slot) -> Result<BTreeMap<Shard, B256>> {
        let layer = self.layer_of(slot).ok_or(Error::OutOfOrder(slot))?;
        Ok(self.shards.iter().map(|held| (held.shard, held.root(layer))).collect())
    }

    /// Checks this node's roots against the verified ones, which are by chain index.
    pub fn check(&mut self, slot: Slot, roots: &[ChainRoots]) -> Result<()> {
        for (shard, ours) in self.roots(slot)? {
            check_root(shard, slot, ours, roots)?;
        }
        self.sealed[(slot - self.head.slot - 1) as usize].verified = true;
        Ok(())
    }

    /// Stores the oldest applied record, which must have been checked.
    pub fn finalize(&mut self) -> Result<()> {
        let slot = self.head.slot + 1;
        let roots = self.roots(slot)?;
        let sealed = self.sealed.pop_front_if(|sealed| sealed.verified).ok_or(Error::OutOfOrder(slot))?;
        self.head = Head { slot, record: sealed.record, roots };
        let finalize = |held: &mut Held| Some((held.shard, held.finalize(slot)?));
        let writes: Vec<_> = self.pool.install(|| self.shards.par_iter_mut().filter_map(finalize).collect());

        let mut batch = self.history.batch();
        batch.head(&self.head);
        writes.into_iter().for_each(|(shard, writes)| batch.writes(shard, slot, &writes));
        sealed.rows.into_iter().try_for_each(|(chain, rows)| rows.add_to(&mut batch, chain, slot))?;
        self.witnesses.keep(slot)?;
        batch.commit()?;
        self.tend_checkpoints()
    }

    /// Takes a finished table and starts the next. Waits for one only while memory is over its budget.
    fn tend_checkpoints(&mut self) -> Result<()> {
        let (oldest, budget) =
            (self.head.slot.saturating_sub(READ_WINDOW), self.settings.budget.settled_writes());
        loop {
            let settled: Vec<_> =
                self.shards.iter().map(|held| checkpoint::settled_bytes(held, oldest)).collect();
            if self.checkpoint.is_none() {
                let start = |index| Checkpoint::start(&self.settings, index, &self.shards[index], oldest);
                self.checkpoint = checkpoint::due(&self.shards, &settled, budget).and_then(start);
            }
            let over_budget = settled.iter().sum::<u64>() > budget;
            let Some(done) = self.checkpoint.take_if(|running| over_budget || running.is_finished()) else {
                return Ok(());
            };
            let held = &mut self.shards[done.index];
            let (table, tree) = done.wait()?;
            let mut batch = self.history.batch();
            batch.forget_writes(held.shard, table.slot)?;
            batch.commit()?;
            held.rebase(table, tree)?;
        }
    }

    fn layer_of(&self, slot: Slot) -> Option<usize> {
        Some(slot.checked_sub(self.head.slot + 1)? as usize).filter(|&layer| layer < self.sealed.len())
    }
}

/// Compares a shard's root with the one in a slot's verified roots.
pub(crate) fn check_root(shard: Shard, slot: Slot, ours: B256, roots: &[ChainRoots]) -> Result<()> {
    let verified =
        roots.get(shard.chain.index()).and_then(|chain| chain.shards.get(usize::from(shard.index)));
    match *verified.ok_or(Error::OtherShards)? {
        verified if verified == ours => Ok(()),
        verified => Err(Error::Diverged { shard, slot, ours, verified }),
    }
}
