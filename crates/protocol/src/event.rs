//! What a follower of the settlement log sees, in the order committed.

use crate::{
    ChainRoots, Epoch, Extract, Frame, FrameHash, Origins, RecordHash, RecordHeader, Rules, Settings, Slot,
    SlotEnv, UnknownRules,
};
use alloy_primitives::Bytes;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// A place in the log's committed order. It only grows, reorgs included.
pub type LogIndex = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// Comes first, and again if the follower fell too far behind to continue: forget all that is not final.
    /// `base` is final, and `open` is the slot on top of it. The events that lead from there to the log's
    /// present follow, and then [`Event::CaughtUp`].
    Start {
        base: Arc<RecordHeader>,
        open: SlotEnv,
    },
    /// The follower has seen everything that was committed when it started. `redo` is the current
    /// branch's, if that is not finished, and `redo_cursor` is how far it has got.
    CaughtUp {
        lease: Lease,
        redo: Option<Arc<Redo>>,
        redo_cursor: u64,
    },
    /// A builder took over, or the log fenced one.
    Epoch(Lease),
    /// The builder is alive.
    Heartbeat,
    Frame(Arc<Frame>),
    Sealed {
        record: Arc<RecordHeader>,
        next: SlotEnv,
    },
    /// Every chain of this slot and of all earlier ones is verified. `roots` is by chain index.
    Verified {
        slot: Slot,
        roots: Arc<[ChainRoots]>,
    },
    Final {
        slot: Slot,
    },
    Reorg(Arc<Reorg>),
    /// Those of the frame that is the next event. The frames between a start and [`Event::CaughtUp`] come without.
    Origins(Arc<Origins>),
    /// In place of a frame, for a gateway that only sends.
    Extract(Arc<Extract>),
    /// The operator's newest settings. A pause holds at once, and the rest from the next seal that is not a redo's.
    Configured(Settings),
    /// The operator's newest priority calls. They hold at once.
    Prioritised(Arc<crate::Priorities>),
}

/// Places in a redo, ascending.
pub type Places = Vec<Range<u64>>;

impl Event {
    /// Fails if it opens a slot whose rules this release does not know.
    pub fn check_rules(&self) -> Result<(), UnknownRules> {
        match self {
            Self::Start { open, .. } | Self::Sealed { next: open, .. } => open.rules.check(),
            Self::Reorg(reorg) => reorg.open.rules.check(),
            _ => Ok(()),
        }
    }
}

/// The right to append frames and seals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: Epoch,
    /// The builder's node name. `None` at genesis and after a fence.
    pub holder: Option<String>,
}

/// Abandons the open slot and every record after `fork`, on all chains in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reorg {
    /// The newest record that stays.
    pub fork: Arc<RecordHeader>,
    /// The slot that opens on top of it, on the new branch.
    pub open: SlotEnv,
    /// The abandoned records, oldest first.
    pub dropped: Vec<RecordHash>,
    pub redo: Arc<Redo>,
}

/// The transactions that a new branch must deal with, in order. Each has a place, counted from 0. A frame's
/// cursor is the first place that is still owed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redo {
    /// Competing transactions, the abandoned frames, and then what an earlier redo had not reached.
    pub sources: Vec<RedoSource>,
    /// Verifiers found a record invalid. Builders distrust their views, check every result, and
    /// recover every signature themselves.
    pub after_invalid_record: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RedoSource {
    /// A signed transaction.
    Competing(Bytes),
    /// `count` transactions of an abandoned frame, after its first `skip`. With none, only its keys matter.
    Abandoned { frame: FrameHash, skip: u64, count: u64 },
    /// So many places that a release before 0.4.0 dealt with ahead of the cursor.
    Done(u64),
    /// Before rules 4: what follows ran under this later timestamp. It takes no place.
    Time(u64),
    /// What follows ran in this slot. It takes no place.
    Slot { slot: Slot, timestamp: u64, settings: Option<Settings> },
    /// From rules 5: what follows ran under these newer rules. It takes no place.
    Rules(Rules),
}

impl RedoSource {
    pub fn transactions(&self) -> u64 {
        match self {
            Self::Competing(_) => 1,
            Self::Time(_) | Self::Slot { .. } | Self::Rules(_) => 0,
            Self::Abandoned { count, .. } | Self::Done(count) => *count,
        }
    }

    /// The timestamp of what follows, if it gives that instead of places.
    pub fn timestamp(&self) -> Option<u64> {
        match *self {
            Self::Time(timestamp) | Self::Slot { timestamp, .. } => Some(timestamp),
            Self::Competing(_) | Self::Abandoned { .. } | Self::Done(_) | Self::Rules(_) => None,
        }
    }

    /// Whether it only describes what follows.
    fn is_marker(&self) -> bool {
        matches!(self, Self::Time(_) | Self::Slot { .. } | Self::Rules(_))
    }

    /// Some of its places, counted from its first. Only an abandoned frame can be left with none.
    fn slice(&self, Range { start, end }: Range<u64>) -> Self {
        match *self {
            Self::Abandoned { frame, skip, .. } => {
                Self::Abandoned { frame, skip: skip + start, count: end - start }
            }
            Self::Done(_) => Self::Done(end - start),
            Self::Competing(_) | Self::Time(_) | Self::Slot { .. } | Self::Rules(_) => self.clone(),
        }
    }
}

impl Redo {
    /// How many places it has, dealt with or not.
    pub fn transactions(&self) -> u64 {
        self.sources.iter().map(RedoSource::transactions).sum()
    }

    /// Each source with its places.
    pub fn placed(&self) -> impl Iterator<Item = (Range<u64>, &RedoSource)> {
        self.sources.iter().scan(0, |end, source| {
            let start = *end;
            *end += source.transactions();
            Some((start..*end, source))
        })
    }

    /// Each change of rules, with the first place that it applies to.
    pub fn upgrades(&self) -> impl Iterator<Item = (u64, Rules)> {
        self.placed().filter_map(|(places, source)| match source {
            RedoSource::Rules(rules) => Some((places.start, *rules)),
            _ => None,
        })
    }

    /// What is still owed at `cursor`, each source with its first place.
    pub fn remaining(&self, cursor: u64) -> impl Iterator<Item = (u64, RedoSource)> {
        self.timed(cursor).filter(|(_, source)| !source.is_marker())
    }

    /// The same, with the slots that are yet to come.
    pub fn timed(&self, cursor: u64) -> impl Iterator<Item = (u64, RedoSource)> {
        self.placed().filter_map(move |(Range { start, end }, source)| {
            let first = cursor.max(start);
            match source {
                RedoSource::Done(_) => None,
                _ if source.is_marker() => (start >= cursor).then(|| (start, source.clone())),
                _ => (first < end).then(|| (first, source.slice(first - start..end - start))),
            }
        })
    }

    /// What a further reorg inherits at `cursor`, from rules 5. A slot lists each read once, so the redone frames of the
    /// cursor's slot stay too, with no places.
    pub fn inherited(&self, cursor: u64) -> Vec<RedoSource> {
        let mut sources = Vec::<RedoSource>::new();
        for (Range { start, end }, source) in self.placed() {
            if source.timestamp().is_some() && start <= cursor {
                sources.retain(RedoSource::is_marker);
            }
            match source {
                RedoSource::Abandoned { .. } => {
                    sources.push(source.slice(cursor.clamp(start, end) - start..end - start))
                }
                RedoSource::Done(_) => {}
                _ => sources.extend((start >= cursor).then(|| source.clone())),
            }
        }
        sources
    }

    /// Notes places as dealt with. Every place keeps its number, whatever `places` holds.
    pub fn mark_done(&mut self, places: &[Range<u64>]) {
        let (mut sources, mut places) = (Vec::with_capacity(self.sources.len()), places.iter().peekable());
        for (Range { start, end }, source) in self.placed() {
            sources.extend(source.is_marker().then(|| source.clone()));
            let mut at = start;
            while at < end {
                while places.next_if(|done| done.end <= at).is_some() {}
                let (stop, is_done) = match places.peek() {
                    Some(done) if done.start <= at => (done.end.min(end), true),
                    next => {
                        (next.map_or(end, |done| done.start.min(end)), matches!(source, RedoSource::Done(_)))
                    }
                };
                match sources.last_mut() {
                    Some(RedoSource::Done(count)) if is_done => *count += stop - at,
                    _ if is_done => sources.push(RedoSource::Done(stop - at)),
                    _ => sources.push(source.slice(at - start..stop - start)),
                }
                at = stop;
            }
        }
        self.sources = sources;
    }
}
