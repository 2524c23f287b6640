//! What a reorg has revoked and its redo has yet to reach.
//!
//! Each revoked receipt is counted in exactly one place: in the `revisions` of an entry, by one listing among
//! a part's `dropped`, or here, until the redo's cursor passes it and a new frame takes the count over.

use alloy_primitives::{TxHash, map::B256Map};
use flotilla_protocol::{Chain, ChainSet, FrameHash, Outline, Redo, RedoSource};
use std::ops::Range;

/// One mention of a transaction in an abandoned frame.
#[derive(Clone, Copy, Debug)]
pub struct Mention {
    pub frame: FrameHash,
    /// The frame's listings of dropped transactions go with its first place.
    pub place: u32,
    pub home: Chain,
    /// The chains that have an entry for it. Empty if it is listed as dropped.
    pub chains: ChainSet,
    /// How many revoked receipts it stands for, now that its frame is abandoned.
    pub receipts: u16,
}

/// The abandoned frames of a redo that began before this gateway followed the log.
#[derive(Default)]
pub struct Inherited(B256Map<Vec<Mention>>);

/// An unfinished redo.
pub(super) struct Owed {
    /// Each abandoned frame's places in the redo, and the first of its own that they stand for.
    frames: B256Map<(Range<u64>, u64)>,
    total: u64,
    pub cursor: u64,
}

impl Mention {
    pub(super) fn dropped(frame: FrameHash, home: Chain) -> Self {
        Self { frame, place: 0, home, chains: ChainSet::EMPTY, receipts: 1 }
    }
}

impl Inherited {
    /// Frames may come in any order.
    pub fn add(&mut self, frame: FrameHash, parts: &[Outline]) {
        let mut entries = B256Map::default();
        for part in parts {
            for hash in &part.dropped {
                self.0.entry(*hash).or_default().push(Mention::dropped(frame, part.chain));
            }
            for entry in &part.entries {
                let first = Mention { place: entry.rank, ..Mention::dropped(frame, entry.context.home) };
                let mention = entries.entry(entry.context.hash).or_insert(first);
                mention.chains.insert(part.chain);
                mention.receipts = mention.receipts.saturating_add(entry.revisions.unwrap_or(0));
            }
        }
        for (hash, mention) in entries {
            self.0.entry(hash).or_insert_with(|| Vec::with_capacity(1)).push(mention);
        }
    }

    pub(super) fn mentions(&self, hash: &TxHash) -> impl Iterator<Item = Mention> {
        self.0.get(hash).into_iter().flatten().copied()
    }
}

impl Owed {
    pub fn new(redo: &Redo, cursor: u64) -> Self {
        let (mut frames, mut total) = (B256Map::default(), 0);
        for source in &redo.sources {
            let start = total;
            total += source.transactions();
            if let RedoSource::Abandoned { frame, skip, .. } = source {
                frames.insert(*frame, (start..total, *skip));
            }
        }
        Self { frames, total, cursor }
    }

    pub fn includes(&self, mention: &Mention) -> bool {
        self.frames.get(&mention.frame).is_some_and(|(places, skip)| {
            let next = self.cursor.max(places.start);
            next < places.end && skip + (next - places.start) <= mention.place.into()
        })
    }

    pub fn is_paid(&self) -> bool {
        self.cursor >= self.total
    }
}
