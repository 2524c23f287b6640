//! One chain's block, decoded and checked against its record's header.

use crate::{Fault, Invalid};
use flotilla_protocol::{Chain, EntryKind, Part, Record, Totals};
use flotilla_trie::Accesses;
use rayon::prelude::*;

pub struct Block {
    pub chain: Chain,
    /// In strictly ascending order of frame.
    pub parts: Vec<Part>,
    pub accesses: Accesses,
}

impl Block {
    pub fn decode(record: &Record, chain: Chain) -> Result<Self, Invalid> {
        let parts = checked_parts(record, chain).map_err(|fault| fault.on(chain))?;
        Ok(Self { chain, accesses: Accesses::new(parts.iter().map(|part| &part.changes)), parts })
    }
}

fn checked_parts(record: &Record, chain: Chain) -> Result<Vec<Part>, Fault> {
    let summary = record.header.blocks.get(chain.index()).ok_or(Fault::MissingBlock)?;
    let encoded = record.blocks.get(&chain).ok_or(Fault::MissingBlock)?;
    if !summary.commits_to(encoded) {
        return Err(Fault::Uncommitted);
    }
    let parts: Vec<Part> = encoded.par_iter().map(|part| part.decode()).collect::<Result<_, _>>()?;

    let mut totals = Totals::default();
    parts.iter().for_each(|part| totals += part.totals());
    let entries = || parts.iter().flat_map(|part| &part.entries);
    let rules = [
        (totals == summary.totals, "its totals differ from the header's"),
        (parts.iter().all(|part| part.chain == chain), "it holds another chain's part"),
        (parts.iter().all(|part| part.frame < record.header.frames), "a part is past the last frame"),
        (parts.is_sorted_by(|a, b| a.frame < b.frame), "its parts are out of order"),
        (
            parts.iter().all(|part| part.entries.is_sorted_by(|a, b| a.order() < b.order())),
            "its transactions are out of order",
        ),
        (
            entries().all(|entry| (entry.kind == EntryKind::Guest) == (entry.context.home != chain)),
            "a transaction's home is misstated",
        ),
    ];
    match rules.into_iter().find(|(holds, _)| !holds) {
        Some((_, broken)) => Err(Fault::Malformed(broken)),
        None => Ok(parts),
    }
}
