//! What a reorg has revoked and its redo has yet to reach.
//!
//! Each revoked receipt is counted in exactly one place: in the `revisions` of an entry, by one listing among
//! a part's `dropped`, or here, until a new frame deals with its place and takes the count over.

use super::{Ledger, OwedNonces};
use alloy_primitives::{TxHash, keccak256, map::B256Map};
use flotilla_protocol::{Chain, ChainIds, ChainSet, EncodedPart, FrameHash, Outline, Redo, RedoSource};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// One mention of a transaction in an abandoned frame.
#[derive(Clone, Copy, Debug)]
pub struct Mention {
    pub frame: FrameHash,
    /// The frame's listings of dropped transactions go with its first place.
    pub place: u32,
    pub home: Chain,
    /// The chains that have an entry for it. Empty if it is listed as dropped.
    pub chains: ChainSet,
    /// Those on which it had a receipt.
    pub listed_on: ChainSet,
    /// How many revoked receipts it stands for, now that its frame is abandoned.
    pub receipts: u16,
}

/// The abandoned frames of a redo that began before this gateway followed the log.
#[derive(Default)]
pub struct Inherited {
    mentions: B256Map<Vec<Mention>>,
    pub parts: Vec<(Chain, EncodedPart)>,
}

/// An unfinished redo.
pub(super) struct Owed {
    /// By an abandoned frame and a place in it: the places in the redo of the run that starts there.
    runs: BTreeMap<(FrameHash, u64), Range<u64>>,
    /// The last place of each competing transaction.
    competing: B256Map<u64>,
    total: u64,
    cursor: u64,
    pub nonces: Arc<OwedNonces>,
}

impl Mention {
    pub(super) fn dropped(frame: FrameHash, home: Chain) -> Self {
        Self { frame, place: 0, home, chains: ChainSet::EMPTY, listed_on: ChainSet::EMPTY, receipts: 1 }
    }
}

/// The transactions that a redo runs though they have had no receipt, with their places.
pub fn competing(redo: &Redo) -> impl Iterator<Item = (TxHash, u64)> {
    redo.placed().filter_map(|(places, source)| match source {
        RedoSource::Competing(raw) => Some((keccak256(raw), places.start)),
        _ => None,
    })
}

impl Ledger {
    /// Whether an unfinished redo may yet execute the transaction.
    pub fn may_redo(&self, hash: &TxHash) -> bool {
        let competes = |owed: &Owed| owed.competing.get(hash) >= Some(&owed.cursor);
        self.owed.as_ref().is_some_and(competes) || self.awaits_redo(hash)
    }
}

impl Inherited {
    /// Frames may come in any order.
    pub fn add(&mut self, frame: FrameHash, parts: &[Outline]) {
        let mut entries = B256Map::default();
        for part in parts {
            for hash in &part.dropped {
                self.mentions.entry(*hash).or_default().push(Mention::dropped(frame, part.chain));
            }
            for entry in &part.entries {
                let first = Mention { place: entry.rank, ..Mention::dropped(frame, entry.context.home) };
                let mention = entries.entry(entry.context.hash).or_insert(first);
                mention.chains.insert(part.chain);
                if entry.totals.listed > 0 {
                    mention.listed_on.insert(part.chain);
                }
                mention.receipts = mention.receipts.saturating_add(entry.revisions.unwrap_or(0));
            }
        }
        for (hash, mention) in entries {
            self.mentions.entry(hash).or_insert_with(|| Vec::with_capacity(1)).push(mention);
        }
    }

    pub(super) fn mentions(&self, hash: &TxHash) -> impl Iterator<Item = Mention> {
        self.mentions.get(hash).into_iter().flatten().copied()
    }
}

impl Owed {
    /// `parts` includes those of the abandoned frames.
    pub fn new(redo: &Redo, cursor: u64, parts: Vec<(Chain, EncodedPart)>, ids: ChainIds) -> Self {
        let run = |(places, source): (_, &RedoSource)| match *source {
            RedoSource::Abandoned { frame, skip, .. } => Some(((frame, skip), places)),
            _ => None,
        };
        let (runs, total) = (redo.placed().filter_map(run).collect(), redo.transactions());
        Self {
            runs,
            competing: competing(redo).collect(),
            total,
            cursor,
            nonces: OwedNonces::new(redo, parts, ids).into(),
        }
    }

    /// Moves past a frame with this cursor.
    pub fn follow(&mut self, cursor: u64) {
        self.cursor = cursor;
    }

    pub fn includes(&self, mention: &Mention) -> bool {
        let (frame, rank) = (mention.frame, u64::from(mention.place));
        self.runs.range((frame, 0)..=(frame, rank)).next_back().is_some_and(|((_, skip), places)| {
            let place = places.start + (rank - skip);
            (self.cursor..places.end).contains(&place)
        })
    }

    pub fn is_paid(&self) -> bool {
        self.cursor >= self.total
    }
}
