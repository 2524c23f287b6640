//! Runs: the sorted rows of one slot, or of 16 runs that were merged. There is no I/O here.
//!
//! A run is named by the [`Point`] at which it ends, and says at which it starts. So hashes lead back from a server's
//! newest record through every run that it uses, and one of a history that was given up is never taken for its own.

use crate::{rows::Sorted, signature::Manifest, sorted::File};
use alloy_primitives::B256;
use flotilla_protocol::Slot;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// A run of this level has a month of 2.5 s slots, and is merged no further.
pub const TOP_LEVEL: u8 = 5;
const FAN_IN: Slot = 16;

/// A place between two slots of one history: a hash of the record before it, and of the roots which that left.
pub type Point = B256;

/// The slots of a run. At level 0 it is one, and each level has 16 times as many. `last` is a multiple of their number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub level: u8,
    pub last: Slot,
}

/// By table, its files in the order of their rows.
pub type Files = BTreeMap<String, Vec<File>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub span: Span,
    pub start: Point,
    pub end: Point,
    pub files: Files,
}

fn length(level: u8) -> Slot {
    FAN_IN.pow(level.into())
}

impl Span {
    pub fn first(self) -> Slot {
        self.last + 1 - length(self.level)
    }

    pub fn slots(self) -> RangeInclusive<Slot> {
        self.first()..=self.last
    }

    /// Those that end with a slot, longest first.
    pub fn ending_at(last: Slot) -> impl Iterator<Item = Self> {
        let spans = (0..=TOP_LEVEL).rev().map(move |level| Self { level, last });
        spans.filter(move |span| last > 0 && last.is_multiple_of(length(span.level)))
    }

    /// Those of a level that the slots through `head` fill, and that are in no longer one yet. Oldest first.
    pub fn newest(level: u8, head: Slot) -> impl Iterator<Item = Self> {
        let merged = if level < TOP_LEVEL { head - head % length(level + 1) } else { 0 };
        (merged / length(level) + 1..=head / length(level))
            .map(move |nth| Self { level, last: nth * length(level) })
    }

    /// Oldest first.
    pub fn children(self) -> impl Iterator<Item = Self> {
        let level = self.level - 1;
        (0..FAN_IN).rev().map(move |later| Self { level, last: self.last - later * length(level) })
    }

    pub fn previous(self) -> Option<Self> {
        Some(Self { last: self.first() - 1, ..self }).filter(|span| span.last > 0)
    }
}

impl Manifest for Run {
    const KIND: &str = "index run";

    fn files(&mut self) -> &mut Files {
        &mut self.files
    }
}

impl Run {
    /// `None` if it was written without that table.
    pub fn files<R: Sorted>(&self) -> Option<&[File]> {
        self.files.get(R::TABLE).map(Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_spans_of_all_levels_have_each_slot_once() {
        for head in (0..600).chain([4095, 4096, 4097, 3 * length(TOP_LEVEL) + 70_001]) {
            let mut next = 1;
            for span in (0..=TOP_LEVEL).rev().flat_map(|level| Span::newest(level, head)) {
                assert_eq!((span.first(), Span::ending_at(span.last).next()), (next, Some(span)));
                assert!(span.level == 0 || span.children().flat_map(Span::slots).eq(span.slots()));
                next = span.last + 1;
            }
            assert_eq!(next, head + 1);
        }
    }
}
