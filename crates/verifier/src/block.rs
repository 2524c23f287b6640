//! One chain's block, decoded and checked against its record's header.

use crate::{
    Claim, Fault, Invalid, Signers,
    room::{Held, Needs, Room},
    signers::{check_signers, decode_trusting},
};
use flotilla_protocol::{Chain, ChainIds, EncodedPart, Entry, EntryKind, Part, Record, Totals, Transaction};
use flotilla_trie::Accesses;
use rayon::prelude::*;

pub struct Block {
    pub chain: Chain,
    /// In strictly ascending order of frame.
    pub parts: Vec<Part>,
    pub accesses: Accesses,
    /// Whether a replay may take each entry's word for its signer and hash.
    pub(crate) signers_checked: bool,
}

impl Block {
    pub fn decode(record: &Record, chain: Chain) -> Result<Self, Invalid> {
        let decode = |parts: &[EncodedPart]| {
            Ok(parts.par_iter().map(EncodedPart::decode).collect::<Result<_, _>>()?)
        };
        let parts = committed_parts(record, chain).and_then(decode).map_err(|fault| fault.on(chain))?;
        Self::of_parts(record, chain, parts)
    }

    /// The same, if there is room for it now.
    pub(crate) fn decode_in(
        room: &Room,
        record: &Record,
        chain: Chain,
    ) -> Result<Result<(Self, Held), Needs>, Invalid> {
        let unpacked = committed_parts(record, chain).and_then(|parts| Ok(room.unpack(parts)?));
        Ok(match unpacked.map_err(|fault| fault.on(chain))? {
            Ok((parts, held)) => Ok((Self::of_parts(record, chain, parts)?, held)),
            Err(needs) => Err(needs),
        })
    }

    fn of_parts(record: &Record, chain: Chain, parts: Vec<Part>) -> Result<Self, Invalid> {
        check_parts(record, chain, &parts).map_err(|fault| fault.on(chain))?;
        let accesses = Accesses::new(parts.iter().map(|part| &part.changes));
        Ok(Self { chain, accesses, parts, signers_checked: false })
    }

    /// Checks who signed each transaction now, so that a replay need not. That is a quarter of the work, and needs
    /// no witness. With `known` signers, a replay proves nothing unless the returned claims hold too.
    pub fn check_signers(&mut self, known: Option<&Signers>, ids: ChainIds) -> Result<Vec<Claim>, Invalid> {
        let claims = check_signers(&self.parts, known, ids).map_err(|fault| fault.on(self.chain))?;
        self.signers_checked = true;
        Ok(claims)
    }
}

/// An entry's transaction, if that is at home.
pub(crate) fn transaction(
    Entry { kind, context, .. }: &Entry,
    signers_checked: bool,
    ids: ChainIds,
) -> Result<Option<Transaction>, Fault> {
    let EntryKind::Home { raw, .. } = kind else { return Ok(None) };
    match signers_checked {
        true => decode_trusting((raw, context), ids),
        false => {
            Transaction::recover(raw.clone(), ids).map_err(|refusal| Fault::Refused(context.hash, refusal))
        }
    }
    .map(Some)
}

fn committed_parts(record: &Record, chain: Chain) -> Result<&[EncodedPart], Fault> {
    let summary = record.header.blocks.get(chain.index()).ok_or(Fault::MissingBlock)?;
    let encoded = record.blocks.get(&chain).ok_or(Fault::MissingBlock)?;
    if summary.commits_to(encoded) { Ok(encoded) } else { Err(Fault::Uncommitted) }
}

fn check_parts(record: &Record, chain: Chain, parts: &[Part]) -> Result<(), Fault> {
    let summary = &record.header.blocks[chain.index()];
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
        None => Ok(()),
    }
}
