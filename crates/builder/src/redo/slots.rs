//! The slot numbers, timestamps, settings and rules that a redo's transactions ran under, which they get again. No I/O.

use flotilla_protocol::{Redo, RedoSource, Rules, Settings, Slot, SlotEnv};
use std::ops::Range;

pub struct Slots {
    /// In order of place. The branch opens in the first slot, which needs none.
    starts: Vec<Start>,
    upgrades: Vec<(u64, Rules)>,
    places: u64,
}

struct Start {
    place: u64,
    slot: Slot,
    timestamp: u64,
    settings: Option<Settings>,
}

impl Slots {
    pub fn of(redo: &Redo) -> Self {
        let start = |(Range { start: place, .. }, source): (_, &RedoSource)| match *source {
            RedoSource::Slot { slot, timestamp, settings } => {
                Some(Start { place, slot, timestamp, settings })
            }
            RedoSource::Time(timestamp) => Some(Start { place, slot: 0, timestamp, settings: None }),
            _ => None,
        };
        Self {
            starts: redo.placed().filter_map(start).collect(),
            upgrades: redo.upgrades().collect(),
            places: redo.transactions(),
        }
    }

    /// The starts up to a place, and those after it.
    fn split(&self, place: u64) -> (&[Start], &[Start]) {
        self.starts.split_at(self.starts.partition_point(|start| start.place <= place))
    }

    /// The places that share a slot with this one.
    pub fn around(&self, place: u64) -> Range<u64> {
        let (earlier, later) = self.split(place);
        earlier.last().map_or(0, |it| it.place)..later.first().map_or(self.places, |it| it.place)
    }

    /// Whether the slot of this place has come. It has gone by only if the redo has overfilled an earlier one.
    pub fn has_come(&self, place: u64, open: &SlotEnv) -> bool {
        open.rules == self.rules(place, open)
            && self.split(place).0.iter().all(|start| {
                open.slot >= start.slot
                    && open.timestamp >= start.timestamp
                    && open.settings >= start.settings
            })
    }

    /// The rules of this place, which must not be before the open slot's places.
    pub fn rules(&self, place: u64, open: &SlotEnv) -> Rules {
        let reached = self.upgrades.iter().filter(|(from, _)| *from <= place);
        reached.map(|(_, rules)| *rules).fold(open.rules, Rules::max)
    }

    /// The timestamp and settings for `slot`, if that opens when the redo is at this place. A seal raises them to the parent's.
    pub fn opening(&self, place: u64, slot: Slot) -> (u64, Option<Settings>) {
        let reached = self.split(place).0;
        reached
            .iter()
            .find(|start| start.slot == slot)
            .or(reached.last())
            .map_or((0, None), |it| (it.timestamp, it.settings))
    }
}
