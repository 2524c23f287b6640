//! One chain's block, checked against its record's header.
//!
//! Only its keys and writes stay in memory. A part's entries take several times as much, so they are unpacked as the part
//! is replayed, and leave only a [`Summary`].

use crate::{
    Fault, Invalid,
    room::{Held, Needs, Room},
};
use alloy_primitives::B256;
use flotilla_protocol::{
    Branch, Chain, Changes, EncodedPart, Entry, EntryKind, FailedEntry, Links, Part, Record, Rules, Totals,
    codec::DecodeError,
};
use flotilla_trie::Accesses;
use rayon::prelude::*;
use std::sync::OnceLock;

pub struct Block {
    pub chain: Chain,
    /// In strictly ascending order of frame.
    pub parts: Vec<Packed>,
    pub accesses: Accesses,
    /// What the header says.
    pub totals: Totals,
    rules: Rules,
    branch: Branch,
    /// Set with its links, since both take every part's entries.
    failed: OnceLock<Vec<FailedEntry>>,
}

/// A part whose entries are still packed, and not checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed {
    pub frame: u32,
    pub changes: Changes,
    pub encoded: EncodedPart,
}

/// What some consecutive parts' entries add up to.
#[derive(Default)]
pub(crate) struct Summary {
    totals: Totals,
    /// Each part's own [`Links`].
    links: Vec<(Chain, B256)>,
    failed: Vec<FailedEntry>,
    /// Unless so, decoding has worked out each transaction's hash.
    pub has_stated_hashes: bool,
}

impl Packed {
    pub fn new(encoded: &EncodedPart) -> Result<Self, DecodeError> {
        let Part { frame, changes, .. } = encoded.decode_up_to_entries()?;
        Ok(Self { frame, changes, encoded: encoded.clone() })
    }

    /// The whole part, if it is a well-formed one of this chain.
    pub(crate) fn unpack(&self, chain: Chain, summary: &mut Summary) -> Result<Part, Fault> {
        let (part, is_hashed) = self.encoded.decode_and_hash()?;
        summary.has_stated_hashes |= !is_hashed;
        let rules = [
            (part.chain == chain, "it holds another chain's part"),
            (part.entries.is_sorted_by(|a, b| a.order() < b.order()), "its transactions are out of order"),
            (
                part.entries
                    .iter()
                    .all(|entry| (entry.kind == EntryKind::Guest) == (entry.context.home != chain)),
                "a transaction's home is misstated",
            ),
        ];
        rules.into_iter().try_for_each(require)?;
        summary.totals += part.totals();
        summary.links.extend(Links::of([&part]).0);
        summary.failed.extend(part.entries.iter().filter_map(Entry::as_failed));
        Ok(part)
    }
}

fn require((holds, otherwise): (bool, &'static str)) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault::Malformed(otherwise)) }
}

impl Block {
    pub fn decode(record: &Record, chain: Chain) -> Result<Self, Invalid> {
        let decode =
            |parts: &[EncodedPart]| Ok(parts.par_iter().map(Packed::new).collect::<Result<_, _>>()?);
        let parts = committed_parts(record, chain).and_then(decode).map_err(|fault| fault.on(chain))?;
        Self::of_parts(record, chain, parts)
    }

    /// The same, if there is room for it now, of a record that the log's client has checked.
    pub(crate) fn decode_in(
        room: &Room,
        record: &Record,
        chain: Chain,
    ) -> Result<Result<(Self, Held), Needs>, Invalid> {
        Ok(match room.unpack(&record.blocks[&chain]).map_err(|error| Fault::from(error).on(chain))? {
            Ok((parts, held)) => Ok((Self::of_parts(record, chain, parts)?, held)),
            Err(needs) => Err(needs),
        })
    }

    fn of_parts(record: &Record, chain: Chain, parts: Vec<Packed>) -> Result<Self, Invalid> {
        let rules = [
            (parts.iter().all(|part| part.frame < record.header.frames), "a part is past the last frame"),
            (parts.is_sorted_by(|a, b| a.frame < b.frame), "its parts are out of order"),
        ];
        rules.into_iter().try_for_each(require).map_err(|fault| fault.on(chain))?;
        let accesses = Accesses::new(parts.iter().map(|part| &part.changes));
        Ok(Self {
            chain,
            accesses,
            parts,
            totals: record.header.blocks[chain.index()].totals,
            rules: record.header.env.rules,
            branch: record.header.env.branch,
            failed: OnceLock::new(),
        })
    }

    /// Checks all that needs no replay, and gives its links.
    pub fn links(&self) -> Result<Links, Invalid> {
        let summarize = |part: &Packed| {
            let mut summary = Summary::default();
            part.unpack(self.chain, &mut summary).map(|_| summary)
        };
        self.conclude(in_order(self.parts.par_iter().map(summarize)).map_err(|fault| fault.on(self.chain))?)
    }

    /// Only the log can tell whether a redo was owed these. Its links must have been worked out.
    pub(crate) fn failed_entries(&self) -> &[FailedEntry] {
        self.failed.get().expect("every part has been unpacked")
    }

    /// Its links, given the summaries of all its parts in order.
    pub(crate) fn conclude(&self, summaries: Vec<Summary>) -> Result<Links, Invalid> {
        let mut totals = Totals::default();
        summaries.iter().for_each(|summary| totals += summary.totals);
        require((totals == self.totals, "its totals differ from the header's"))
            .map_err(|fault| fault.on(self.chain))?;
        let failed = || summaries.iter().flat_map(|summary| &summary.failed).copied().collect();
        // This much needs no log: nothing is revoked before the first reorg.
        if let [first, ..] = &self.failed.get_or_init(failed)[..]
            && self.branch == 0
            && self.rules >= Rules::V6
        {
            return Err(Fault::NotOwed(first.hash).on(self.chain));
        }
        if self.rules < Rules::V4 {
            return Ok(crate::legacy::links(&self.parts));
        }
        Ok(Links::joined(summaries.into_iter().flat_map(|summary| summary.links)))
    }
}

impl Summary {
    pub fn shrunk(mut self) -> Self {
        self.links.shrink_to_fit();
        self
    }
}

/// Fails with the first failure, so that a record's fault is always the same.
pub(crate) fn in_order<T: Send, E: Send>(
    results: impl ParallelIterator<Item = Result<T, E>>,
) -> Result<Vec<T>, E> {
    results.collect::<Vec<_>>().into_iter().collect()
}

fn committed_parts(record: &Record, chain: Chain) -> Result<&[EncodedPart], Fault> {
    let summary = record.header.blocks.get(chain.index()).ok_or(Fault::MissingBlock)?;
    let encoded = record.blocks.get(&chain).ok_or(Fault::MissingBlock)?;
    if summary.commits_to(encoded) { Ok(encoded) } else { Err(Fault::Uncommitted) }
}
