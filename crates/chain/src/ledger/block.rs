//! What a node takes from one chain's block.

use crate::history::{Batch, IndexKey};
use flotilla_protocol::{
    Chain, EncodedPart, Shard, Slot, Totals,
    rpc::shard::{Location, StoredPart},
};
use flotilla_trie::Accesses;

/// The rows of history that wait for a slot to become final.
#[derive(Default)]
pub struct Rows {
    /// By frame. Empty unless this node holds the shard that stores the block.
    parts: Vec<(u32, StoredPart)>,
    index: Vec<(IndexKey, Location)>,
}

impl Rows {
    pub fn add_to(self, batch: &mut Batch, chain: Chain, slot: Slot) {
        self.parts.iter().for_each(|(frame, part)| batch.part(chain, slot, *frame, part));
        self.index.into_iter().for_each(|(key, location)| batch.index(key, location));
    }
}

/// Reads a block for some shards of its chain. It skips a part that does not decode: verifiers will reject
/// the record, and until then the node has only to stay up.
pub fn read(shards: &[Shard], slot: Slot, block: &[EncodedPart]) -> (Accesses, Rows) {
    let chain = shards[0].chain;
    let stores_block = shards.contains(&Shard::of_block(chain, shards[0].bits, slot));
    let (mut rows, mut changes, mut before) = (Rows::default(), Vec::new(), Totals::default());
    for encoded in block {
        let part = match encoded.decode() {
            Ok(part) => part,
            Err(error) => {
                tracing::warn!(%chain, slot, %error, "skipping a part that does not decode");
                continue;
            }
        };
        let included = part.entries.iter().map(|entry| (&entry.context.hash, false));
        for (hash, dropped) in included.chain(part.dropped.iter().map(|hash| (hash, true))) {
            if shards.iter().any(|shard| shard.contains(hash)) {
                rows.index.push((IndexKey::new(chain, hash, dropped), Location { slot, frame: part.frame }));
            }
        }
        if stores_block {
            rows.parts.push((part.frame, StoredPart { before, part: encoded.clone() }));
            before += part.totals();
        }
        changes.push(part.changes);
    }
    // Rows in order are cheaper to insert. Of two with one key, the later stays.
    rows.index.reverse();
    rows.index.sort_by_key(|(key, _)| *key);
    rows.index.dedup_by_key(|(key, _)| *key);
    (Accesses::new(&changes), rows)
}
