//! Relates the clients' time to the final order: how far had the network certainly got, and not yet got?

use super::{Case, index};
use crate::ledger::{Fate, Point};
use flotilla_load::history::Micros;
use flotilla_protocol::{Branch, Slot};
use rayon::prelude::*;

/// How many sends are reduced to their steps at a time. Few of them are steps.
const CHUNK: usize = 1 << 16;

/// The greatest value that had been seen before each moment.
pub struct Floor<T>(Vec<(Micros, T)>);

impl<T: Copy + Ord + Send> Floor<T> {
    pub fn new(seen: impl IntoIterator<Item = (Micros, T)>) -> Self {
        let mut steps: Vec<_> = seen.into_iter().collect();
        steps.sort_unstable();
        steps.dedup_by(|later, kept| later.1 <= kept.1);
        Self(steps)
    }

    /// Over what `seen` makes of each final transaction.
    fn of_finals(case: Case<'_>, seen: impl Fn(&index::Send, &Fate) -> Option<(Micros, T)> + Sync) -> Self {
        let steps =
            |sends: &[index::Send]| Self::new(sends.iter().filter_map(|send| seen(send, case.fate(send)?))).0;
        Self::new(case.history.sends.par_chunks(CHUNK).flat_map_iter(steps).collect::<Vec<_>>())
    }

    pub fn before(&self, time: Micros) -> Option<T> {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().map(|(_, value)| *value)
    }

    /// When a value of at least `value` was first seen.
    pub fn reached(&self, value: T) -> Option<Micros> {
        self.0.get(self.0.partition_point(|(_, seen)| *seen < value)).map(|(at, _)| *at)
    }
}

/// The least value that was still to come after each moment.
pub struct Ceiling<T>(Floor<std::cmp::Reverse<T>>);

impl<T: Copy + Ord + Send> Ceiling<T> {
    fn new(to_come: impl IntoIterator<Item = (Micros, T)>) -> Self {
        Self(Floor::new(to_come.into_iter().map(Self::mirrored)))
    }

    fn mirrored((at, value): (Micros, T)) -> (Micros, std::cmp::Reverse<T>) {
        (!at, std::cmp::Reverse(value))
    }

    pub fn after(&self, time: Micros) -> Option<T> {
        self.0.before(!time).map(|reversed| reversed.0)
    }
}

pub struct Clock {
    /// The places, as a [`Fate`]'s point and rank, of transactions whose lasting receipt had arrived.
    pub receipted: Floor<(Point, u32)>,
    /// The last point before transactions that had not been sent yet.
    pub unsent: Ceiling<Point>,
    /// The newest branch, and its newest sealed slot.
    pub sealed: Floor<(Branch, Slot)>,
    /// The slot that was open, or a later one.
    pub open_at_most: Ceiling<Slot>,
    /// Everything sent before this is final or was refused, so the final records hold all that it did.
    pub settled_until: Micros,
    pub final_at_least: Floor<Slot>,
    pub final_at_most: Ceiling<Slot>,
}

impl Clock {
    pub fn new(case: Case<'_>) -> Self {
        let history = case.history;
        let unsettled = history.sends.par_iter().filter(|send| send.fate().is_none() && send.unrefused > 0);
        let settled_until = unsettled.map(|send| send.sent).min().unwrap_or(Micros::MAX);
        let notices = history.finalities.iter().map(|notice| (notice.asked.end, notice.slot));
        let heads = history.heads.iter();
        Self {
            receipted: Floor::of_finals(case, |send, fate| {
                Some((send.receipted()?, (fate.before, fate.rank)))
            }),
            unsent: Ceiling(Floor::of_finals(case, |send, fate| {
                Some(Ceiling::mirrored((send.sent, fate.before)))
            })),
            sealed: Floor::new(heads.clone().map(|head| (head.asked.end, (head.branch, head.sealed)))),
            open_at_most: Ceiling::new(heads.clone().map(|head| (head.asked.start, head.sealed + 1))),
            settled_until: if history.complete { settled_until } else { 0 },
            final_at_least: Floor::new(
                heads.clone().map(|head| (head.asked.end, head.finalized)).chain(notices),
            ),
            final_at_most: Ceiling::new(heads.map(|head| (head.asked.start, head.finalized))),
        }
    }
}
