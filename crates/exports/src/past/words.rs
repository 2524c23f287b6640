//! One contract's storage after a slot, with no proof. A word costs one slice of a snapshot, and not its shard.

use super::{Passed, Past, despite_damage, parts::Layout, patiently};
use crate::{Error, Result};
use alloy_primitives::{Address, B256, U256};
use flotilla_chain::leaves;
use flotilla_protocol::{Chain, Key, Shard, Slot, Value, codec};
use std::collections::HashMap;

/// It is for a contract with little storage, whose answers something else checks.
pub struct Words<'a> {
    past: &'a Past,
    chain: Chain,
    address: Address,
    slot: Slot,
    passed: Passed,
    loaded: Option<Loaded>,
}

struct Loaded {
    layout: Layout,
    /// The leaf's bytes of each word that was written since the oldest snapshot.
    written: HashMap<B256, Vec<u8>>,
}

impl Past {
    /// It reads nothing yet.
    pub fn words(&self, chain: Chain, address: Address, slot: Slot) -> Words<'_> {
        Words { past: self, chain, address, slot, passed: Passed::new(), loaded: None }
    }
}

impl Words<'_> {
    /// `None` if it is as genesis left it.
    pub fn get(&mut self, place: U256) -> Result<Option<U256>> {
        let (path, mut passed) = (Key::Storage(self.address, place).path(), std::mem::take(&mut self.passed));
        let word = despite_damage(&mut passed, |passed| {
            let loaded = self.loaded.take().map_or_else(|| self.load(passed), Ok)?;
            let word = self.find(&loaded, &path)?;
            self.loaded = Some(loaded);
            Ok(word)
        });
        self.passed = passed;
        word
    }

    fn load(&self, passed: &Passed) -> Result<Loaded> {
        let whole = Shard { chain: self.chain, bits: 0, index: 0 };
        let (layout, mut written) = (self.past.layout(whole, self.slot, passed)?, HashMap::new());
        self.past.for_each_block(self.chain, layout.oldest() + 1..=self.slot, |_, accesses| {
            let own = accesses.keys(whole).iter().zip(accesses.all());
            let own =
                own.filter(|(key, _)| matches!(key, Key::Storage(address, _) if *address == self.address));
            written
                .extend(own.filter_map(|(_, access)| Some((access.path, access.write.as_ref()?.to_vec()))));
            Ok(())
        })?;
        Ok(Loaded { layout, written })
    }

    fn find(&self, Loaded { layout, written }: &Loaded, path: &B256) -> Result<Option<U256>> {
        let word = |bytes: &[u8]| match bytes {
            [] => Some(U256::ZERO),
            bytes => codec::decode::<Value>(bytes).ok().map(|value| value.as_word()),
        };
        if let Some(bytes) = written.get(path) {
            return Ok(Some(word(bytes).expect("it was encoded here")));
        }
        let Some(snapshot) = layout.start_of(path).expect("it has the whole chain") else {
            return Ok(None);
        };
        let slice =
            self.past.runtime.block_on(patiently(|| snapshot.slice_with(&self.past.archive, path)))?;
        let leaves = slice.as_deref().and_then(leaves::decode);
        let found = leaves
            .and_then(|all| word(all.iter().find(|leaf| leaf.path == path).map_or(&[], |leaf| leaf.value)));
        found
            .map(Some)
            .ok_or_else(|| Error::WrongState { chain: self.chain, snapshots: vec![snapshot.name.clone()] })
    }
}
