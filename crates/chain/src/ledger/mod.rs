//! A node's shards as they move with the log. One thread drives this, and it knows nothing of the network.

pub(crate) mod block;
mod checkpoint;
mod tablet;

use crate::{
    Settings,
    blocks::{self, Block},
    budget::Budget,
    error::{At, Error, Result},
    files::StoreDir,
    history::{Head, History},
    state::State,
    stored::Stored,
    window::Window,
    witnesses,
};
use alloy_primitives::B256;
use checkpoint::Checkpoint;
use flotilla_protocol::{Chain, ChainRoots, Record, RecordHash, Shard, Slot};
use flotilla_trie::{combine, witness};
use rayon::{ThreadPool, prelude::*};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    fs,
};
use tablet::Tablet;

/// A record that is applied and not yet final. Each tablet has a layer for it.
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
    witnesses: Window,
    blocks: Window,
    head: Head,
    /// The slots after `head`, in order.
    sealed: VecDeque<Sealed>,
    /// In ascending order.
    tablets: Vec<Tablet>,
}

impl Ledger {
    /// Opens the node's store at its newest final slot.
    pub fn open(mut settings: Settings) -> Result<Self> {
        let dir = StoreDir::of(&settings.data_dir);
        let history = History::open(&dir, settings.budget)?;
        let head = history.head()?;
        let tablets = settings.tablets();
        if !head.roots.keys().eq(&tablets) {
            return Err(Error::OtherShards);
        }
        let file_bytes =
            |&tablet: &Shard| fs::metadata(dir.table(tablet)).map(|file| file.len()).at(&dir.table(tablet));
        settings.budget = settings.budget.holding(tablets.iter().map(file_bytes).sum::<Result<_>>()?);
        let pool = settings.pool()?;
        let open = |&shard: &Shard| Tablet::open(&settings, &history, &head, shard);
        let tablets = pool.install(|| tablets.par_iter().map(open).collect::<Result<_>>())?;
        let witnesses = witnesses::open(&dir, head.slot)?;
        let blocks = blocks::open(&dir, settings.block_bytes, head.slot)?;
        Ok(Self {
            checkpoint: None,
            settings,
            pool,
            history,
            witnesses,
            blocks,
            head,
            sealed: VecDeque::new(),
            tablets,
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
            self.tablets.iter().map(|tablet| (tablet.shard, tablet.state.clone())).collect();
        let tables = states.values().map(|state| state.table.slot);
        Stored {
            slot: self.head.slot,
            oldest_readable: tables.fold(self.head.slot.saturating_sub(self.settings.read_window), Slot::max),
            oldest_witnessed: self.witnesses.oldest().unwrap_or(self.head.slot + 1),
            shards: self.settings.shards.clone(),
            roots: self.tablets.iter().map(|tablet| (tablet.shard, tablet.final_roots())).collect(),
            states,
            history: self.history.clone(),
            dir: StoreDir::of(&self.settings.data_dir),
        }
    }

    /// Applies a sealed record and writes its witnesses and blocks, in place of any other at or after its slot.
    pub fn apply(&mut self, record: &Record) -> Result<()> {
        let (slot, hash) = (record.header.slot(), record.header.hash());
        if slot.checked_sub(1).and_then(|parent| self.record_at(parent)) != Some(record.header.env.parent) {
            return Err(Error::OutOfOrder(slot));
        }
        if self.record_at(slot) == Some(hash) {
            return Ok(());
        }
        self.rewind(slot - 1)?;
        let settings = &self.settings;
        // The largest block takes longest, so it starts first.
        let mut chains = Vec::from_iter(self.tablets.chunk_by_mut(|a, b| a.shard.chain == b.shard.chain));
        let bytes = |chain: Chain| record.header.blocks.get(chain.index()).map(|block| block.bytes);
        chains.sort_by_key(|tablets| Reverse(bytes(tablets[0].shard.chain)));
        let chains = chains.into_iter().par_bridge();
        let mut applied: Vec<_> = self.pool.install(|| {
            chains.map(|tablets| apply_block(settings, tablets, record)).collect::<Result<_>>()
        })?;
        applied.sort_by_key(|block| block.chain);
        let (mut rows, mut stored, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
        for block in applied {
            rows.push((block.chain, block.rows));
            stored.extend(block.stored.map(|parts| (block.chain, parts)));
            proofs.extend(block.witnesses);
        }
        let (proved, kept) = self.pool.join(
            || witnesses::write(&self.witnesses, slot, hash, &proofs),
            || blocks::write(&self.blocks, slot, &stored),
        );
        proved.and(kept)?;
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
            self.blocks.remove(slot)?;
        }
        self.pool.install(|| self.tablets.par_iter_mut().try_for_each(|tablet| tablet.rewind(keep)))
    }

    /// Each shard's root after a record that is applied and not yet final.
    pub fn roots(&self, slot: Slot) -> Result<BTreeMap<Shard, B256>> {
        let tablets = self.tablet_roots(slot)?;
        Ok(self
            .settings
            .shards
            .iter()
            .map(|&shard| (shard, shard_root(shard, self.settings.budget, &tablets)))
            .collect())
    }

    fn tablet_roots(&self, slot: Slot) -> Result<BTreeMap<Shard, B256>> {
        let layer = self.layer_of(slot).ok_or(Error::OutOfOrder(slot))?;
        Ok(self.tablets.iter().map(|tablet| (tablet.shard, tablet.root(layer))).collect())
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
        let roots = self.tablet_roots(slot)?;
        let sealed = self.sealed.pop_front_if(|sealed| sealed.verified).ok_or(Error::OutOfOrder(slot))?;
        self.head = Head { slot, record: sealed.record, roots };
        let finalize = |tablet: &mut Tablet| Some((tablet.shard, tablet.finalize(slot)?));
        let writes: Vec<_> = self.pool.install(|| self.tablets.par_iter_mut().filter_map(finalize).collect());

        let mut batch = self.history.batch();
        batch.head(&self.head);
        writes.into_iter().for_each(|(shard, writes)| batch.writes(shard, slot, &writes));
        sealed.rows.into_iter().try_for_each(|(chain, rows)| rows.add_to(&mut batch, chain, slot))?;
        self.witnesses.keep(slot)?;
        self.blocks.keep(slot)?;
        batch.commit()?;
        self.tend_checkpoints()
    }

    /// Takes finished tables and starts the next. Waits for them only while memory is over its budget.
    fn tend_checkpoints(&mut self) -> Result<()> {
        let (oldest, budget) =
            (self.head.slot.saturating_sub(self.settings.read_window), self.settings.budget.settled_writes());
        loop {
            let settled = Vec::from_iter(self.tablets.iter().map(|tablet| tablet.settled_bytes(oldest)));
            if self.checkpoint.is_none() {
                let state_bytes = self.tablets.iter().map(|tablet| tablet.state.size().bytes).sum();
                self.settings.budget = self.settings.budget.holding(state_bytes);
                let due = checkpoint::due(&self.tablets, &settled, budget);
                self.checkpoint = Checkpoint::start(&self.settings, &self.tablets, &due, oldest);
            }
            let over_budget = settled.iter().sum::<u64>() > budget;
            let Some(done) = self.checkpoint.take_if(|running| over_budget || running.is_finished()) else {
                return Ok(());
            };
            let mut batch = self.history.batch();
            for (index, table, tree) in done.wait()? {
                batch.forget_writes(table.grid.shard, table.slot)?;
                self.tablets[index].rebase(table, tree)?;
            }
            batch.commit()?;
        }
    }

    fn layer_of(&self, slot: Slot) -> Option<usize> {
        Some(slot.checked_sub(self.head.slot + 1)? as usize).filter(|&layer| layer < self.sealed.len())
    }
}

/// What is left to store of a block that has been applied.
struct Applied {
    chain: Chain,
    witnesses: Vec<(Shard, Vec<u8>)>,
    stored: Option<Block>,
    rows: block::Rows,
}

/// Applies one chain's block to all the node's tablets of that chain.
fn apply_block(settings: &Settings, tablets: &mut [Tablet], record: &Record) -> Result<Applied> {
    let (chain, slot) = (tablets[0].shard.chain, record.header.slot());
    let shards = Vec::from_iter(settings.shards.iter().copied().filter(|shard| shard.chain == chain));
    let parts = record.blocks.get(&chain).ok_or(Error::OutOfOrder(slot))?;
    let block::Taken { accesses, stored, rows } = block::read(&shards, slot, parts);
    let sections: Vec<_> =
        tablets.par_iter_mut().map(|tablet| tablet.apply(slot, &accesses)).collect::<Result<_>>()?;
    let prove = |(&shard, sections): (&Shard, _)| {
        let witness = witness(shard.bits, sections, accesses.of(shard));
        let keys = accesses.of(shard).len();
        tracing::debug!(%shard, slot, keys, bytes = witness.len(), "built a witness");
        metrics::counter!("flotilla_chain_keys_total").increment(keys as u64);
        metrics::counter!("flotilla_chain_witness_bytes_total").increment(witness.len() as u64);
        (shard, witness)
    };
    let witnesses = shards.iter().zip(sections.chunks(sections.len() / shards.len())).map(prove).collect();
    Ok(Applied { chain, witnesses, stored, rows })
}

pub(crate) fn shard_root(shard: Shard, budget: Budget, tablet_roots: &BTreeMap<Shard, B256>) -> B256 {
    combine(&Vec::from_iter(budget.tablets_of(shard).map(|tablet| tablet_roots[&tablet])))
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
