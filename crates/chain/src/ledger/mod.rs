//! A node's shards as they move with the log. One thread drives this, and it knows nothing of the network.

pub(crate) mod block;
mod checkpoint;
mod tablet;

use crate::{
    Settings,
    blocks::{self, Block},
    error::{At, Error, Result},
    files::StoreDir,
    history::{Head, History},
    os, records,
    state::State,
    stored::{Stored, is_made_of},
    window::Window,
    witnesses,
};
use alloy_primitives::B256;
use block::Share;
use checkpoint::Checkpoint;
use flotilla_log::OtherHistory;
use flotilla_protocol::{Chain, ChainRoots, MAX_SHARD_BITS, Record, RecordHash, RecordHeader, Shard, Slot};
use flotilla_trie::{combine, within, witness};
use flotilla_workers::Workers;
use rayon::prelude::*;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    fs,
    sync::Arc,
};
use tablet::Tablet;

/// A record that is applied and not yet final. Each tablet has a layer for it.
struct Sealed {
    record: RecordHash,
    header: Arc<RecordHeader>,
    rows: Vec<block::Rows>,
    verified: bool,
}

enum Standing {
    /// The store's head is this ledger's.
    Own { witnesses: Window, blocks: Window, records: Box<Window> },
    /// It has shards on their way in, and takes only final records. The node's own ledger indexes these shards.
    Joining { indexed: Vec<Shard> },
}

impl Standing {
    fn own(settings: &Settings, slot: Slot) -> Result<Self> {
        let dir = StoreDir::of(&settings.data_dir);
        Ok(Self::Own {
            witnesses: witnesses::open(&dir, slot)?,
            blocks: blocks::open(&dir, settings.block_limits(), slot)?,
            records: records::open(&dir, settings.block_limits(), slot)?.into(),
        })
    }

    fn windows(&mut self) -> impl Iterator<Item = &mut Window> {
        match self {
            Self::Own { witnesses, blocks, records } => Some([witnesses, blocks, records]),
            Self::Joining { .. } => None,
        }
        .into_iter()
        .flatten()
    }
}

pub struct Ledger {
    /// First, so that its thread has ended before the database lets another process in.
    checkpoint: Option<Checkpoint>,
    settings: Settings,
    pub(crate) workers: Arc<Workers>,
    history: History,
    standing: Standing,
    head: Head,
    /// The slots after `head`, in order.
    sealed: VecDeque<Sealed>,
    /// In ascending order.
    tablets: Vec<Tablet>,
}

impl Ledger {
    /// Opens the node's store at its newest final slot.
    pub fn open(settings: Settings) -> Result<Self> {
        let dir = StoreDir::of(&settings.data_dir);
        let history = History::open(&dir, settings.budget)?;
        let mut head = history.head()?;
        if head.shards.is_empty() && !head.roots.is_empty() {
            // Version 4 held just what the config said.
            if !head.roots.keys().eq(&settings.tablets()) {
                return Err(Error::OtherShards);
            }
            head.shards = settings.shards.clone();
            dir.migrate(&settings.tablets()).and_then(|()| history.migrate(&head))?;
        }
        if settings.predates_tallies {
            history.doubt_earlier_proofs()?;
        }
        dir.mend()?;
        crate::leftovers::set_aside(&dir, head.slot)?;
        let standing = Standing::own(&settings, head.slot)?;
        Self::new(settings, history, head, standing)
    }

    /// For new tables in a store that is open.
    pub(crate) fn joining(
        settings: Settings,
        history: History,
        head: Head,
        indexed: Vec<Shard>,
    ) -> Result<Self> {
        Self::new(settings, history, head, Standing::Joining { indexed })
    }

    fn new(mut settings: Settings, history: History, head: Head, standing: Standing) -> Result<Self> {
        let (dir, tablets) = (StoreDir::of(&settings.data_dir), Vec::from_iter(head.roots.keys().copied()));
        let file_bytes =
            |&tablet: &Shard| fs::metadata(dir.table(tablet)).map(|file| file.len()).at(&dir.table(tablet));
        settings.budget = settings.budget.adding(tablets.iter().map(file_bytes).sum::<Result<_>>()?);
        let workers = Arc::new(Workers::new("shards", settings.threads, os::SLOTS));
        let open = |&shard: &Shard| Tablet::open(&settings, &history, &head, shard);
        let tablets = workers.pool().install(|| tablets.par_iter().map(open).collect::<Result<_>>())?;
        Ok(Self {
            checkpoint: None,
            settings,
            workers,
            history,
            standing,
            head,
            sealed: VecDeque::new(),
            tablets,
        })
    }

    /// Takes over the shards of a joining ledger at the same slot, in place of any tablets that they overlap. With no
    /// shards of its own, it moves to that slot.
    pub(crate) fn absorb(&mut self, mut other: Self) -> Result<()> {
        if !self.tablets.is_empty()
            && (self.head.slot, self.head.record) != (other.head.slot, other.head.record)
        {
            return Err(OtherHistory::Record(self.head.slot).into());
        }
        self.rewind(self.head.slot)?;
        (self.checkpoint, other.checkpoint) = (None, None);
        self.tablets.retain(|own| other.tablets.iter().all(|new| !new.shard.overlaps(own.shard)));
        self.tablets.append(&mut other.tablets);
        self.tablets.sort_by_key(|tablet| tablet.shard);
        self.head.roots.append(&mut other.head.roots);
        (self.head.slot, self.head.record) = (other.head.slot, other.head.record);
        self.hold([&self.head.shards[..], &other.head.shards].concat())
    }

    /// Makes witnesses for these shards from now on, and lets go of all tablets outside them. The records after the
    /// final one must be applied again.
    pub(crate) fn hold(&mut self, mut shards: Vec<Shard>) -> Result<()> {
        self.rewind(self.head.slot)?;
        self.checkpoint = None;
        shards.sort();
        shards.dedup();
        shards.retain(|&shard| is_made_of(shard, self.tablets.iter().map(|tablet| tablet.shard)));
        self.tablets.retain(|tablet| shards.iter().any(|shard| shard.includes(tablet.shard)));
        self.head.roots.retain(|kept, _| self.tablets.iter().any(|tablet| tablet.shard == *kept));
        self.head = if shards.is_empty() { Head::default() } else { Head { shards, ..self.head.clone() } };
        if let Standing::Own { .. } = self.standing {
            let mut batch = self.history.batch();
            batch.head(&self.head);
            batch.commit()?;
            self.standing = Standing::own(&self.settings, self.head.slot)?;
        }
        Ok(())
    }

    /// For when it has applied every record that the log has.
    pub(crate) fn remove_leftovers(&self) -> Result<()> {
        crate::leftovers::remove(&StoreDir::of(&self.settings.data_dir))
    }

    /// In ascending order.
    pub fn shards(&self) -> &[Shard] {
        &self.head.shards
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
        let oldest_table = states.values().map(|state| state.table.slot).min().unwrap_or(0);
        let oldest_witnessed = match &self.standing {
            Standing::Own { witnesses, .. } => witnesses.oldest(),
            Standing::Joining { .. } => None,
        };
        Stored {
            slot: self.head.slot,
            record: self.head.record,
            oldest_readable: self.head.slot.saturating_sub(self.settings.read_window).max(oldest_table),
            read_window: self.settings.read_window,
            oldest_witnessed: oldest_witnessed.unwrap_or(self.head.slot + 1),
            shards: self.head.shards.clone(),
            roots: self.tablets.iter().map(|tablet| (tablet.shard, tablet.final_roots())).collect(),
            states,
            history: self.history.clone(),
            dir: StoreDir::of(&self.settings.data_dir),
        }
    }

    /// Applies a sealed record and writes its witnesses and blocks, in place of any other at or after its slot.
    pub fn apply(&mut self, record: &Record) -> Result<()> {
        let (slot, shards, mut indexed) = (record.header.slot(), &self.head.shards, self.head.shards.clone());
        if let Standing::Joining { indexed: by_node } = &self.standing {
            indexed.retain(|shard| !shard.is_covered_by(by_node));
        }
        let read = |shards: &[Shard]| {
            let parts = record.blocks.get(&shards[0].chain).ok_or(Error::OutOfOrder(slot))?;
            Ok(block::read(shards, &block::of_chain(&indexed, shards[0].chain), slot, parts).into())
        };
        let read_all = || shards.par_chunk_by(|a, b| a.chain == b.chain).map(read).collect::<Result<_>>();
        let shares = self.workers.pool().install(read_all)?;
        self.apply_shares(&record.header, shares)
    }

    /// The same, given one share for each of the node's chains.
    pub(crate) fn apply_shares(&mut self, header: &Arc<RecordHeader>, mut shares: Vec<Share>) -> Result<()> {
        let (slot, hash) = (header.slot(), header.hash());
        if slot.checked_sub(1).and_then(|parent| self.record_at(parent)) != Some(header.env.parent) {
            return Err(Error::OutOfOrder(slot));
        }
        if self.record_at(slot) == Some(hash) {
            return Ok(());
        }
        self.rewind(slot - 1)?;
        shares.sort_by_key(|share| share.rows.chain);
        let tablets = Vec::from_iter(self.tablets.chunk_by_mut(|a, b| a.shard.chain == b.shard.chain));
        assert!(tablets.iter().map(|it| it[0].shard.chain).eq(shares.iter().map(|share| share.rows.chain)));
        // The largest block takes longest, so it starts first.
        let mut chains = Vec::from_iter(tablets.into_iter().zip(shares));
        chains.sort_by_key(|(_, share)| Reverse(share.accesses.len()));
        let (chains, shards) = (chains.into_iter().par_bridge(), &self.head.shards);
        let mut applied: Vec<_> = self.workers.pool().install(|| {
            chains.map(|(tablets, share)| apply_block(shards, tablets, share)).collect::<Result<_>>()
        })?;
        applied.sort_by_key(|block| block.chain);
        let (mut rows, mut stored, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
        for block in applied {
            rows.push(block.rows);
            stored.extend(block.stored.map(|parts| (block.chain, parts)));
            proofs.extend(block.witnesses);
        }
        if let Standing::Own { witnesses, blocks, records } = &self.standing {
            let prove = || witnesses::write(witnesses, slot, hash, &proofs);
            let keep =
                || blocks::write(blocks, slot, &stored).and_then(|()| records::write(records, header, None));
            if self.settings.unarchived_lag.is_some() {
                // A witness lets other nodes store the slot as final, and then a restore needs these blocks.
                keep().and_then(|()| blocks.sync(slot)).and_then(|_| prove())?;
            } else {
                let (proved, kept) = self.workers.pool().join(prove, keep);
                proved.and(kept)?;
            }
        } else {
            witnesses::extend(&StoreDir::of(&self.settings.data_dir), slot, hash, &proofs, false)?;
        }
        self.sealed.push_back(Sealed { record: hash, header: header.clone(), rows, verified: false });
        Ok(())
    }

    /// Drops every record after `fork`. Nothing on disk is undone, because none of them was final.
    pub fn rewind(&mut self, fork: Slot) -> Result<()> {
        let keep = fork.checked_sub(self.head.slot).ok_or(Error::OutOfOrder(fork))? as usize;
        if keep >= self.sealed.len() {
            return Ok(());
        }
        for (slot, _) in (fork + 1..).zip(self.sealed.split_off(keep)) {
            self.standing.windows().try_for_each(|window| window.remove(slot))?;
        }
        self.workers.pool().install(|| self.tablets.par_iter_mut().try_for_each(|tablet| tablet.rewind(keep)))
    }

    /// Each shard's root after a record that is applied and not yet final.
    pub fn roots(&self, slot: Slot) -> Result<BTreeMap<Shard, B256>> {
        let tablets = self.tablet_roots(slot)?;
        Ok(self.head.shards.iter().map(|&shard| (shard, shard_root(shard, &tablets))).collect())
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
        let sealed = &mut self.sealed[(slot - self.head.slot - 1) as usize];
        if let Standing::Own { records, .. } = &self.standing {
            records::write(records, &sealed.header, Some(roots))?;
        }
        sealed.verified = true;
        Ok(())
    }

    /// Stores the oldest applied record, which must have been checked.
    pub fn finalize(&mut self) -> Result<()> {
        let slot = self.head.slot + 1;
        let roots = self.tablet_roots(slot)?;
        let sealed = self.sealed.pop_front_if(|sealed| sealed.verified).ok_or(Error::OutOfOrder(slot))?;
        (self.head.slot, self.head.record, self.head.roots) = (slot, sealed.record, roots);
        let finalize = |tablet: &mut Tablet| Some((tablet.shard, tablet.finalize(slot)?));
        let writes: Vec<_> =
            self.workers.pool().install(|| self.tablets.par_iter_mut().filter_map(finalize).collect());

        let mut batch = self.history.batch();
        if let Standing::Own { .. } = self.standing {
            batch.head(&self.head);
        }
        writes.into_iter().for_each(|(shard, writes)| batch.writes(shard, slot, &writes));
        sealed.rows.into_iter().for_each(|rows| batch.index(rows));
        self.standing.windows().try_for_each(|window| window.keep(slot))?;
        self.workers.pool().install(|| batch.commit())?;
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
fn apply_block(
    shards: &[Shard],
    tablets: &mut [Tablet],
    Share { accesses, stored, rows }: Share,
) -> Result<Applied> {
    let (chain, slot) = (rows.chain, rows.slot);
    let shards = block::of_chain(shards, chain);
    let sections: Vec<_> =
        tablets.par_iter_mut().map(|tablet| tablet.apply(slot, &accesses)).collect::<Result<_>>()?;
    let prove = |&shard: &Shard| {
        // A shard's tablets are of one size, so they are next to each other.
        let is_part = |tablet: &Tablet| shard.includes(tablet.shard);
        let sections = &sections[tablets.iter().position(is_part).unwrap_or(0)..]
            [..tablets.iter().filter(|tablet| is_part(tablet)).count()];
        let witness = witness(shard.bits, sections, within(&accesses, shard));
        let keys = within(&accesses, shard).len();
        tracing::debug!(%shard, slot, keys, bytes = witness.len(), "built a witness");
        metrics::counter!("flotilla_chain_keys_total").increment(keys as u64);
        metrics::counter!("flotilla_chain_witness_bytes_total").increment(witness.len() as u64);
        (shard, witness)
    };
    let witnesses = shards.iter().map(prove).collect();
    Ok(Applied { chain, witnesses, stored, rows })
}

pub(crate) fn shard_root(shard: Shard, tablet_roots: &BTreeMap<Shard, B256>) -> B256 {
    let parts = tablet_roots.iter().filter(|(tablet, _)| shard.includes(**tablet));
    combine(&Vec::from_iter(parts.map(|(_, root)| *root)))
}

/// Compares a shard's root with a slot's verified roots. Before a shard was split off those have none for it, and only
/// the whole can be compared.
pub(crate) fn check_root(shard: Shard, slot: Slot, ours: B256, roots: &[ChainRoots]) -> Result<()> {
    let roots = &roots.get(shard.chain.index()).ok_or(Error::OtherShards)?.shards;
    let bits =
        roots.len().checked_ilog2().filter(|&bits| bits <= MAX_SHARD_BITS.into()).ok_or(Error::OtherShards)?
            as u8;
    if bits < shard.bits {
        return Ok(());
    }
    match combine(&Vec::from_iter(shard.parts(bits).map(|part| roots[usize::from(part.index)]))) {
        verified if verified == ours => Ok(()),
        verified => Err(Error::Diverged { shard, slot, ours, verified }),
    }
}
