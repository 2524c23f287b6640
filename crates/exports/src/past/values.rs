//! Some of a chain's keys after a slot, with no proof. They cost the records since its snapshots, and a slice for each.

use super::{Passed, Past, despite_damage, patiently};
use crate::{Error, Result};
use alloy_primitives::B256;
use flotilla_chain::leaves;
use flotilla_protocol::{Chain, Key, Shard, Slot, Value, codec};
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, HashMap, HashSet};

const SLICES_AT_ONCE: usize = 8;

fn value_of(leaf: &[u8]) -> Option<Value> {
    if leaf.is_empty() { Some(Value::Absent) } else { codec::decode(leaf).ok() }
}

/// Takes the wanted leaves of an encoded list. `None` if that is malformed.
fn pick(encoded: &[u8], wanted: &HashSet<B256>, found: &mut HashMap<B256, Value>) -> Option<()> {
    for leaf in leaves::decode(encoded)?.into_iter().filter(|leaf| wanted.contains(leaf.path)) {
        found.insert(*leaf.path, value_of(leaf.value)?);
    }
    Some(())
}

impl Past {
    /// In the order of the keys. No root is checked, so it is for a caller whose results something else checks.
    pub fn values(&self, chain: Chain, slot: Slot, keys: &[Key]) -> Result<Vec<Value>> {
        let paths = Vec::from_iter(keys.iter().map(Key::path));
        let found = despite_damage(&mut Passed::new(), |passed| {
            self.find(chain, slot, paths.iter().copied().collect(), passed)
        })?;
        Ok(paths.iter().map(|path| found.get(path).cloned().unwrap_or_default()).collect())
    }

    fn find(
        &self,
        chain: Chain,
        slot: Slot,
        mut wanted: HashSet<B256>,
        passed: &Passed,
    ) -> Result<HashMap<B256, Value>> {
        let layout = self.layout(Shard { chain, bits: 0, index: 0 }, slot, passed)?;
        let mut found = HashMap::new();
        self.for_each_block(chain, layout.oldest() + 1..=slot, |_, accesses| {
            let own = accesses.all().iter().filter(|access| wanted.contains(&access.path));
            found.extend(own.filter_map(|access| Some((access.path, value_of(access.write.as_ref()?)?))));
            Ok(())
        })?;
        wanted.retain(|path| !found.contains_key(path));

        let mut of_genesis = HashSet::new();
        for (part, start) in &layout.0 {
            let own = HashSet::from_iter(wanted.iter().copied().filter(|path| part.contains(path)));
            let Some(snapshot) = start else {
                of_genesis.extend(own);
                continue;
            };
            let one_of_each = BTreeMap::from_iter(own.iter().map(|path| (snapshot.slice_of(path), path)));
            let mut slices = stream::iter(one_of_each.into_values())
                .map(|path| patiently(move || snapshot.slice_with(&self.archive, path)))
                .buffer_unordered(SLICES_AT_ONCE);
            while let Some(slice) = self.runtime.block_on(slices.next()) {
                let picked = slice?.and_then(|slice| pick(&slice, &own, &mut found));
                picked.ok_or_else(|| Error::WrongState { chain, snapshots: vec![snapshot.name.clone()] })?;
            }
        }
        if !of_genesis.is_empty() {
            self.find_in_genesis(chain, &of_genesis, &mut found)?;
        }
        Ok(found)
    }

    fn find_in_genesis(
        &self,
        chain: Chain,
        wanted: &HashSet<B256>,
        found: &mut HashMap<B256, Value>,
    ) -> Result<()> {
        let genesis = self.genesis()?;
        let parts = Shard::all(chain, flotilla_protocol::MAX_SHARD_BITS);
        for part in parts.filter(|part| wanted.iter().any(|path| part.contains(path))) {
            for piece in genesis.imported(part).map_err(Error::Genesis)?.into_iter().flat_map(|it| it.pieces)
            {
                let picked = pick(&piece.map_err(Error::Genesis)?, wanted, found);
                picked.ok_or(Error::WrongState { chain, snapshots: Vec::new() })?;
            }
        }
        genesis.produce_all(chain, &mut |key, value| {
            let path = key.path();
            found.extend(wanted.contains(&path).then_some((path, value)));
        });
        Ok(())
    }
}
