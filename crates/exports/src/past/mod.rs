//! Any final slot's state, from the archive's snapshots and records, in memory that does not grow with it.
//!
//! Nothing is executed, since records hold their writes. Nothing is trusted either: a state must have its slot's root, or
//! an older snapshot is tried, and at last genesis. Every call blocks.

mod part;
mod parts;
mod spool;
#[cfg(test)]
mod tests;
mod values;
mod witnesses;
mod words;

pub use words::Words;

use crate::{Error, Exports, Result};
use alloy_primitives::B256;
use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use flotilla_archive::{Archive, ArchiveError};
use flotilla_chain::{ArchivedSnapshot, genesis::Source};
use flotilla_protocol::{
    Chain, ChainRoots, Key, Params, Record, Shard, Slot, SlotInfo, genesis::GenesisState,
};
use flotilla_trie::{Accesses, Section, combine, witness};
use flotilla_verifier::{Block, Export, RootPair};
use futures::future::join_all;
use parking_lot::Mutex;
use part::Part;
use parts::{Layout, Parts};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow::{self, Continue},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{runtime::Handle, time::sleep};

const PART_BYTES: u64 = 64 << 20;
/// A quiet shard's snapshot may be half a million slots old, and most of its blocks are empty.
const HEADERS_AT_ONCE: usize = 256;
const BLOCK_BYTES_AT_ONCE: u64 = 16 << 20;
/// An hour's work outlasts a store's restart: these retries take about half a minute.
const RETRIES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(250)).with_max_times(7);

pub struct Past {
    archive: Archive,
    /// For records that the archive lacks.
    exports: Option<Exports>,
    params: Params,
    /// It is loaded only if some shard has no snapshot.
    source: Box<dyn Source>,
    genesis: Mutex<Option<Arc<dyn GenesisState>>>,
    scratch: PathBuf,
    runtime: Handle,
    part_bytes: u64,
}

/// The snapshots that have turned out to be damaged or wrong.
type Passed = BTreeSet<String>;

/// Each chain's root at slot 0.
pub fn genesis_roots(genesis: &dyn GenesisState, params: &Params, scratch: &Path) -> Result<Vec<B256>> {
    let root = |chain| {
        let whole = Shard { chain, bits: 0, index: 0 };
        let mut parts = Parts::new(Layout(vec![(whole, None)]), Some(genesis), scratch)?;
        parts.refine(PART_BYTES, 0)?;
        if parts.layout.0.len() > 1 {
            tracing::info!(%chain, "hashing a chain's genesis");
        }
        Ok(combine(&parts.map(|_, _| unreachable!("no part has a snapshot"), |_, part| Ok(part.root()))?))
    };
    params.all_chains().iter().map(root).collect()
}

/// Makes another attempt for as long as snapshots can be blamed.
fn despite_damage<T>(passed: &mut Passed, mut attempt: impl FnMut(&Passed) -> Result<T>) -> Result<T> {
    loop {
        match attempt(passed) {
            Err(Error::WrongState { snapshots, .. }) if !snapshots.is_empty() => {
                let snapshots = Passed::from_iter(snapshots);
                tracing::warn!(?snapshots, "passing over snapshots that are damaged or wrong");
                passed.extend(snapshots);
            }
            outcome => return outcome,
        }
    }
}

async fn patiently<T, F: Future<Output = Result<T, ArchiveError>>>(read: impl FnMut() -> F) -> Result<T> {
    Ok(read.retry(RETRIES).sleep(sleep).when(ArchiveError::may_pass).await?)
}

/// It has no shard's root, so a proof loads the whole chain.
fn info_of(Export { trusted, record, .. }: Export) -> SlotInfo {
    let roots = |RootPair { before, after }| ChainRoots { before, after, shards: Vec::new() };
    let roots = Some(trusted.roots.into_values().map(roots).collect());
    SlotInfo { header: record.header, roots, is_final: true }
}

impl Past {
    /// `scratch` needs room for one chain's writes since its snapshots. The runtime must have threads of its own.
    pub fn new(
        archive: Archive,
        params: Params,
        genesis: impl Source,
        scratch: PathBuf,
        runtime: Handle,
    ) -> Self {
        let (source, genesis) = (Box::new(genesis), Mutex::default());
        Self { archive, exports: None, params, source, genesis, scratch, runtime, part_bytes: PART_BYTES }
    }

    /// For an archive that has lost records, or a copy that lacks the last ones.
    pub fn with_exports(self, exports: Option<Exports>) -> Self {
        Self { exports, ..self }
    }

    /// It may be of any history.
    pub fn info(&self, slot: Slot) -> Result<SlotInfo> {
        self.or_exported(slot, self.runtime.block_on(patiently(|| self.archive.info(slot))), info_of)
    }

    /// Each chain's after a slot, which may be genesis. They may be of any history.
    pub fn roots(&self, slot: Slot) -> Result<Option<Arc<[ChainRoots]>>> {
        if slot > 0 {
            return Ok(self.info(slot)?.roots);
        }
        let roots = genesis_roots(&*self.genesis()?, &self.params, &self.scratch)?;
        Ok(Some(
            roots
                .into_iter()
                .map(|root| ChainRoots { before: root, after: root, shards: Vec::new() })
                .collect(),
        ))
    }

    fn or_exported<T>(&self, slot: Slot, archived: Result<T>, take: impl FnOnce(Export) -> T) -> Result<T> {
        let (Err(Error::Store(cause)), Some(exports)) = (&archived, &self.exports) else { return archived };
        if !cause.is_loss() {
            return archived;
        }
        let may_pass = |error: &Error| matches!(error, Error::Store(cause) if cause.may_pass());
        let export = (|| exports.get(slot)).retry(RETRIES).sleep(sleep).when(may_pass);
        self.runtime.block_on(export)?.map(take).map_or(archived, Ok)
    }

    /// Each shard's witness of one key after a slot, whose roots these are. Only the key's own shard is loaded.
    pub fn prove(&self, chain: Chain, slot: Slot, roots: &ChainRoots, key: Key) -> Result<Vec<Bytes>> {
        let is_divided = roots.shards.len().is_power_of_two()
            && roots.shards.len() <= 1 << flotilla_protocol::MAX_SHARD_BITS
            && combine(&roots.shards) == roots.after;
        let roots = if is_divided { &roots.shards[..] } else { std::slice::from_ref(&roots.after) };
        let accesses = Accesses::reading(&[key]);
        let prove = |(shard, &root): (Shard, &B256)| {
            let sections = match Section::untouched(root).filter(|_| accesses.of(shard).is_empty()) {
                Some(section) => vec![section],
                None => despite_damage(&mut Passed::new(), |passed| {
                    self.sections(shard, slot, root, &accesses, passed)
                })?,
            };
            Ok(witness(shard.bits, &sections, accesses.of(shard)).into())
        };
        Shard::all(chain, roots.len().ilog2() as u8).zip(roots).map(prove).collect()
    }

    /// Makes all of the state after a slot, which must have these roots.
    pub fn check(&self, slot: Slot, roots: &[B256]) -> Result<()> {
        self.params.all_chains().iter().zip(roots).try_for_each(|(chain, &root)| {
            let (whole, nothing) = (Shard { chain, bits: 0, index: 0 }, Accesses::reading(&[]));
            despite_damage(&mut Passed::new(), |passed| self.sections(whole, slot, root, &nothing, passed))
                .map(drop)
        })
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    fn sections(
        &self,
        shard: Shard,
        slot: Slot,
        root: B256,
        accesses: &Accesses,
        passed: &Passed,
    ) -> Result<Vec<Section>> {
        self.with_parts(shard, slot, 0, passed, |parts| {
            let read = |place: usize, mut part: Part| {
                Ok((part.root(), part.apply(accesses.of(parts.layout.0[place].0))))
            };
            let (roots, sections): (Vec<_>, _) =
                parts.map(|snapshot, part| self.leaves(snapshot, part), read)?.into_iter().unzip();
            if combine(&roots) == root { Ok(sections) } else { Err(parts.layout.wrong_root()) }
        })
    }

    /// Lends a shard's parts as they were after a slot, each with room for its share of `more` bytes.
    fn with_parts<T>(
        &self,
        shard: Shard,
        slot: Slot,
        more: u64,
        passed: &Passed,
        work: impl FnOnce(&Parts) -> Result<T>,
    ) -> Result<T> {
        let layout = self.layout(shard, slot, passed)?;
        let genesis =
            layout.0.iter().any(|(_, start)| start.is_none()).then(|| self.genesis()).transpose()?;
        let mut parts = Parts::new(layout, genesis.as_deref(), &self.scratch)?;
        let first = parts.layout.oldest() + 1;
        tracing::debug!(%shard, records = slot + 1 - first, "loading past state");
        self.for_each_block(shard.chain, first..=slot, |slot, accesses| parts.write(slot, &accesses))?;
        parts.refine(self.part_bytes, more)?;
        work(&parts)
    }

    fn genesis(&self) -> Result<Arc<dyn GenesisState>> {
        let mut loaded = self.genesis.lock();
        if loaded.is_none() {
            *loaded = Some(self.source.load(self.params.all_chains()).map_err(Error::Genesis)?);
        }
        Ok(loaded.clone().expect("it is loaded"))
    }

    /// Each part starts from its newest snapshot that is no later than `slot`. A split gives a shard several.
    fn layout(&self, shard: Shard, slot: Slot, passed: &Passed) -> Result<Layout> {
        let mut listed = self.runtime.block_on(patiently(|| ArchivedSnapshot::list(&self.archive, shard)))?;
        listed.retain(|(taken, _, name)| *taken <= slot && !passed.contains(name));
        let bits = listed.iter().map(|(_, of, _)| of.bits).fold(shard.bits, u8::max);
        let (mut opened, mut layout) = (BTreeMap::new(), Vec::new());
        for part in shard.parts(bits) {
            let mut start = None;
            for (_, of, name) in listed.iter().rev().filter(|(_, of, _)| of.includes(part)) {
                if !opened.contains_key(name) {
                    let open = patiently(|| ArchivedSnapshot::open(&self.archive, *of, name));
                    opened.insert(name, self.runtime.block_on(open)?.map(Arc::new));
                }
                start = opened[name].clone();
                if start.is_some() {
                    break;
                }
            }
            layout.push((part, start));
        }
        Ok(Layout(layout))
    }

    fn leaves(&self, snapshot: &ArchivedSnapshot, part: Shard) -> Result<Vec<Bytes>> {
        let slices = self.runtime.block_on(patiently(|| snapshot.leaves(&self.archive, part)))?;
        slices.ok_or_else(|| Error::WrongState { chain: part.chain, snapshots: vec![snapshot.name.clone()] })
    }

    /// Gives the keys and writes of each block that has any, in order.
    fn for_each_block(
        &self,
        chain: Chain,
        slots: impl Iterator<Item = Slot>,
        mut take: impl FnMut(Slot, Accesses) -> Result<()>,
    ) -> Result<()> {
        let taken = self.scan::<()>(chain, slots, |records| {
            let busy = records.into_par_iter().filter(|record| !record.blocks[&chain].is_empty());
            let decode = |record: Record| Ok((record.header.slot(), Block::decode(&record, chain)?.accesses));
            let blocks: Vec<_> = busy.map(decode).collect::<Result<_>>()?;
            blocks.into_iter().try_for_each(|(slot, accesses)| take(slot, accesses)).map(Continue)
        });
        taken.map(drop)
    }

    /// Gives these slots' records, with one chain's blocks, a few at a time. They may be of any history.
    pub fn scan<T>(
        &self,
        chain: Chain,
        mut slots: impl Iterator<Item = Slot>,
        mut take: impl FnMut(Vec<Record>) -> Result<ControlFlow<T>>,
    ) -> Result<Option<T>> {
        let read = async |SlotInfo { header, .. }: &SlotInfo| match header.blocks.get(chain.index()) {
            Some(block) if block.commits_to(&[]) => {
                Ok(Record { header: header.clone(), blocks: [(chain, Vec::new())].into() })
            }
            Some(_) => patiently(|| self.archive.block(header.slot(), chain)).await,
            None => Err(Error::OtherHistory(self.params.first_block.number(header.slot()))),
        };
        loop {
            let (infos, mut bytes) = (self.infos(slots.by_ref())?, 0);
            if infos.is_empty() {
                return Ok(None);
            }
            for group in infos.split_inclusive(|info| {
                let held = if bytes >= BLOCK_BYTES_AT_ONCE { 0 } else { bytes };
                bytes = held.saturating_add(info.header.bytes(flotilla_protocol::ChainSet::only(chain)));
                bytes >= BLOCK_BYTES_AT_ONCE
            }) {
                let archived = self.runtime.block_on(join_all(group.iter().map(&read)));
                let records = group.iter().zip(archived).map(|(info, record)| {
                    self.or_exported(info.header.slot(), record, |Export { record, .. }| Record {
                        blocks: [(chain, record.blocks.get(&chain).cloned().unwrap_or_default())].into(),
                        header: record.header,
                    })
                });
                if let ControlFlow::Break(found) = take(records.collect::<Result<_>>()?)? {
                    return Ok(Some(found));
                }
            }
        }
    }

    /// Those of the next few slots.
    fn infos(&self, slots: impl Iterator<Item = Slot>) -> Result<Vec<SlotInfo>> {
        let read = async |slot| (slot, patiently(move || self.archive.info(slot)).await);
        let archived = self.runtime.block_on(join_all(slots.take(HEADERS_AT_ONCE).map(read)));
        archived.into_iter().map(|(slot, info)| self.or_exported(slot, info, info_of)).collect()
    }
}
