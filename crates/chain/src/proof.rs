//! Proofs of keys at a final slot.
//!
//! The node's own trees are ahead of that slot, and belong to the thread that applies records. So a proof makes a
//! tree of its own for each tablet that has one of its keys: the table's, with the buckets written since hashed again.

use crate::{
    state::State,
    stored::{Answer, Stored},
};
use bytes::Bytes;
use flotilla_protocol::{
    Slot,
    rpc::shard::{Prove, ShardError},
};
use flotilla_trie::{Access, Accesses, Section, witness};

impl Stored {
    /// This may wait for the disk.
    pub fn prove(&self, &Prove { shard, slot, ref keys }: &Prove) -> Answer<Bytes> {
        let tablets = match self.tablets(shard, slot) {
            Ok(_) if !self.is_made_of_tablets(shard) => return Ok(Err(ShardError::NotHeld)),
            Ok(tablets) => tablets,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let (accesses, mut sections) = (Accesses::reading(keys), Vec::new());
        for state in tablets {
            let tablet = state.table.grid.shard;
            let root = self.roots[&tablet].iter().rfind(|(since, _)| *since <= slot);
            let Some(&(_, root)) = root else {
                return Ok(Err(ShardError::Pruned { oldest: self.oldest_readable }));
            };
            sections.push(match Section::untouched(root).filter(|_| accesses.of(tablet).is_empty()) {
                Some(section) => section,
                None => section(state, slot, accesses.of(tablet))?,
            });
        }
        Ok(Ok(witness(shard.bits, &sections, accesses.of(shard)).into()))
    }
}

fn section(state: &State, slot: Slot, accesses: &[Access]) -> crate::error::Result<Section> {
    let (mut tree, stale) = (state.table.tree()?, state.table.grid.written_by(&state.runs));
    state.table.prefetch(stale.iter().copied());
    tree.refresh(&stale, &mut state.after(slot))?;
    tree.apply(accesses, &mut state.after(slot))
}
