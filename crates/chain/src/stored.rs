//! A node's final slots as readers see them: a snapshot that slot processing replaces and never changes.

use crate::{
    error::Result,
    files::StoreDir,
    history::History,
    state::{ReadBuffer, State},
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Key, Shard, Slot, Value, rpc::shard::ShardError};
use flotilla_trie::paths;
use std::{collections::BTreeMap, ops::RangeInclusive};

pub struct Stored {
    /// The newest final slot.
    pub slot: Slot,
    pub oldest_readable: Slot,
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
            self.state_of(*chain, &path).map(|state| (state, path)).ok_or(ShardError::NotHeld)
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

    fn state_of(&self, chain: Chain, path: &B256) -> Option<&State> {
        let (first, _) = self.states.range(Shard { chain, bits: 0, index: 0 }..).next()?;
        self.states.get(&Shard::of(chain, first.bits, path))
    }

    /// The shard that `pick` chooses, given that `chain` has `2^bits`, if this node holds it.
    pub(crate) fn held(&self, chain: Chain, pick: impl FnOnce(u8) -> Shard) -> Result<Shard, ShardError> {
        let shard = self.shards.iter().find(|shard| shard.chain == chain).map(|any| pick(any.bits));
        shard.filter(|shard| self.shards.contains(shard)).ok_or(ShardError::NotHeld)
    }

    /// The states of a shard's tablets, in order.
    pub(crate) fn tablets(&self, shard: Shard) -> Result<impl Iterator<Item = &State>, ShardError> {
        self.held(shard.chain, |_| shard)?;
        let within = move |tablet: &Shard| {
            tablet.chain == shard.chain
                && u16::from(tablet.index) >> (tablet.bits - shard.bits) == u16::from(shard.index)
        };
        Ok(self.states.iter().filter(move |(tablet, _)| within(tablet)).map(|(_, state)| state))
    }
}
