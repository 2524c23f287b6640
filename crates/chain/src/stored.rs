//! A node's final slots as readers see them: a snapshot that slot processing replaces and never changes.

use crate::{
    error::Result,
    files::{self, StoreDir},
    history::History,
    state::{Grid, ReadBuffer, Size, State, leaves},
};
use alloy_primitives::B256;
use flotilla_protocol::{
    Chain, Key, RecordHash, Shard, Slot, Value,
    rpc::shard::{Holding, ShardError},
};
use flotilla_trie::paths;
use std::{
    collections::{BTreeMap, HashSet},
    ops::RangeInclusive,
};

pub struct Stored {
    /// The newest final slot.
    pub slot: Slot,
    pub(crate) record: RecordHash,
    /// A shard that came lately cannot be read as far back.
    pub oldest_readable: Slot,
    pub(crate) read_window: u64,
    pub(crate) oldest_witnessed: Slot,
    /// In ascending order.
    pub(crate) shards: Vec<Shard>,
    /// By tablet.
    pub(crate) states: BTreeMap<Shard, State>,
    /// By tablet: each root with the slot from which it holds, oldest first.
    pub(crate) roots: BTreeMap<Shard, Vec<(Slot, B256)>>,
    pub(crate) history: History,
    pub(crate) dir: StoreDir,
}

/// The answer to a request, unless the store failed.
pub(crate) type Answer<T> = Result<Result<T, ShardError>>;

impl Stored {
    /// The newest readable slot among `wanted`.
    pub fn choose(&self, wanted: RangeInclusive<Slot>) -> Result<Slot, ShardError> {
        match self.slot.min(*wanted.end()) {
            slot if slot < *wanted.start() => Err(ShardError::Behind),
            slot if slot < self.oldest_readable => Err(ShardError::Pruned { oldest: self.oldest_readable }),
            slot => Ok(slot),
        }
    }

    /// The values of keys at a readable slot. This may wait for the disk.
    pub fn read(&self, slot: Slot, keys: &[(Chain, Key)]) -> Answer<Vec<Value>> {
        self.read_into(ReadBuffer::default(), slot, keys)
    }

    /// The same, if it can be had from memory alone.
    pub(crate) fn read_cached(&self, slot: Slot, keys: &[(Chain, Key)]) -> Option<Vec<Value>> {
        self.read_into(ReadBuffer::cached_only(), slot, keys).ok()?.ok()
    }

    fn read_into(&self, mut buffer: ReadBuffer, slot: Slot, keys: &[(Chain, Key)]) -> Answer<Vec<Value>> {
        let place = |(path, (chain, _)): (B256, &(Chain, Key))| {
            let state = self.state_of(*chain, &path).ok_or(ShardError::NotHeld)?;
            reaches(state, slot).map(|()| (state, path))
        };
        let places: Vec<_> = match paths(keys.iter().map(|(_, key)| *key)).zip(keys).map(place).collect() {
            Ok(places) => places,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if buffer.may_wait() && places.len() > 1 {
            places.iter().for_each(|(state, path)| state.table.prefetch([state.table.grid.bucket_of(path)]));
        }
        places.iter().map(|(state, path)| state.get(path, slot, &mut buffer)).collect::<Result<_>>().map(Ok)
    }

    /// A chain's tablets differ in size if its shards came at different times.
    pub(crate) fn state_of(&self, chain: Chain, path: &B256) -> Option<&State> {
        let mut bits = 0;
        loop {
            let (next, _) = self.states.range(Shard { chain, bits, index: 0 }..).next()?;
            bits = Some(next.bits).filter(|_| next.chain == chain)?;
            match self.states.get(&Shard::of(chain, bits, path)) {
                None => bits += 1,
                found => return found,
            }
        }
    }

    fn overlapping(&self, shard: Shard) -> impl Iterator<Item = &State> {
        self.states.iter().filter(move |(tablet, _)| tablet.overlaps(shard)).map(|(_, state)| state)
    }

    /// The states that have a shard's keys at `slot`, in order of path.
    pub(crate) fn tablets(&self, shard: Shard, slot: Slot) -> Result<Vec<&State>, ShardError> {
        if !shard.is_covered_by(&self.shards) {
            return Err(ShardError::NotHeld);
        }
        self.choose(slot..=slot)?;
        self.overlapping(shard).map(|state| reaches(state, slot).map(|()| state)).collect()
    }

    /// Whether the node can make a shard's witnesses.
    pub(crate) fn is_made_of_tablets(&self, shard: Shard) -> bool {
        is_made_of(shard, self.states.keys().copied())
    }

    pub(crate) fn size_of(&self, shard: Shard) -> Size {
        let share = |state: &State| {
            let (Size { leaves, bytes }, bits) =
                (state.size(), shard.bits.saturating_sub(state.table.grid.shard.bits));
            Size { leaves: leaves >> bits, bytes: bytes >> bits }
        };
        self.overlapping(shard).map(share).sum()
    }

    /// The encoded leaves in one bucket of a grid over keys that the node has. This may wait for the disk.
    pub(crate) fn slice(&self, slices: Grid, number: usize, slot: Slot) -> Result<Vec<u8>> {
        let (mut bytes, mut buffer) = (Vec::new(), ReadBuffer::default());
        let mut states = Vec::from_iter(self.overlapping(slices.shard));
        states.sort_by_key(|state| *crate::index::prefixes_in(state.table.grid.shard).start());
        for state in states {
            let slice = state.slice(slices, number, slot, &mut buffer)?;
            slice.into_iter().for_each(|leaf| leaves::put(&mut bytes, leaf));
        }
        Ok(bytes)
    }

    pub(crate) fn holding(&self) -> Holding {
        let oldest = |&shard: &Shard| {
            (
                shard,
                self.overlapping(shard).map(|state| state.table.slot).fold(self.oldest_readable, Slot::max),
            )
        };
        let bytes = self.states.values().map(|state| state.size().bytes).sum();
        Holding {
            slot: self.slot,
            shards: self.shards.iter().map(oldest).collect(),
            read_window: self.read_window,
            bytes,
        }
    }

    /// Removes the files and rows of tablets that are not the node's. No shard may be on its way in.
    pub(crate) fn sweep(&self) -> Result<()> {
        let tablets = Vec::from_iter(self.states.keys().copied());
        let tables: HashSet<_> = tablets.iter().map(|&tablet| self.dir.table(tablet)).collect();
        files::retain(&self.dir.tables(), |path| tables.contains(&path.with_extension("table")))?;
        self.history.retain(&tablets)
    }
}

fn reaches(state: &State, slot: Slot) -> Result<(), ShardError> {
    if slot < state.table.slot { Err(ShardError::Pruned { oldest: state.table.slot }) } else { Ok(()) }
}

/// Whether some of `tablets` are all of the shard's parts of one size.
pub(crate) fn is_made_of(shard: Shard, tablets: impl Iterator<Item = Shard>) -> bool {
    let parts = Vec::from_iter(tablets.filter(|tablet| shard.includes(*tablet)));
    parts.first().is_some_and(|first| shard.parts(first.bits).eq(parts.iter().copied()))
}

/// Those that have no part among the others.
pub(crate) fn finest(shards: &[Shard]) -> Vec<Shard> {
    let has_part = |shard: &Shard| shards.iter().any(|part| part != shard && shard.includes(*part));
    shards.iter().copied().filter(|shard| !has_part(shard)).collect()
}
