//! The state that a run of one chain's parts claims at the start of each of its frames.
//!
//! That state is the one before the run, plus the writes published by earlier frames. So frames can be replayed in
//! parallel: if each reproduces its own writes from there, then by induction the whole run is right.

use crate::{Fault, Packed};
use alloy_primitives::map::HashMap;
use flotilla_protocol::{Key, Value};
use std::ops::Range;

/// An index of some parts. Every method must be given those same parts.
pub(crate) struct Versions {
    keys: HashMap<Key, OfKey>,
    /// Grouped by key, and then in frame order.
    writes: Vec<Write>,
}

struct OfKey {
    first: Value,
    writes: Range<u32>,
}

#[derive(Clone, Copy, Default)]
struct Write {
    frame: u32,
    part: u32,
    /// In the part's writes.
    place: u32,
}

impl Versions {
    /// `start` has the value of each of `count` keys before the parts.
    pub fn new(parts: &[Packed], count: usize, start: impl Iterator<Item = (Key, Value)>) -> Self {
        let mut keys = HashMap::with_capacity_and_hasher(count, Default::default());
        keys.extend(start.map(|(key, first)| (key, OfKey { first, writes: 0..0 })));
        let writes = index_writes(parts, &mut keys);
        Self { keys, writes }
    }

    /// `None` for a key that has no starting value.
    pub fn before_frame<'a>(&'a self, parts: &'a [Packed], frame: u32, key: &Key) -> Option<&'a Value> {
        let OfKey { first, writes } = self.keys.get(key)?;
        let writes = &self.writes[writes.start as usize..writes.end as usize];
        let earlier = &writes[..writes.partition_point(|write| write.frame < frame)];
        let published = |write: &Write| &parts[write.part as usize].changes.writes[write.place as usize].1;
        Some(earlier.last().map_or(first, published))
    }

    /// Checks that the writes published in `frame` leave the state as `replayed` does.
    pub fn check_writes(&self, parts: &[Packed], frame: u32, replayed: &[(Key, Value)]) -> Result<(), Fault> {
        let part = parts.binary_search_by_key(&frame, |part| part.frame).ok();
        let published = part.map_or(&[][..], |part| &parts[part].changes.writes);
        // The usual case. A replay gives no key twice.
        if published == replayed {
            return Ok(());
        }
        let published_by_key: HashMap<_, _> = published.iter().map(|(key, value)| (key, value)).collect();
        if published_by_key.len() != published.len() {
            return Err(Fault::Malformed("a part writes one key twice"));
        }
        let replayed_by_key: HashMap<_, _> = replayed.iter().map(|(key, value)| (key, value)).collect();

        for (key, _) in published.iter().chain(replayed) {
            let [published, replayed] = [&published_by_key, &replayed_by_key]
                .map(|writes| writes.get(key).copied().or_else(|| self.before_frame(parts, frame, key)));
            if published != replayed {
                let [published, replayed] =
                    [published, replayed].map(|value| Box::new(value.cloned().unwrap_or_default()));
                return Err(Fault::WrongWrite { frame, key: Box::new(*key), published, replayed });
            }
        }
        Ok(())
    }
}

/// A counting sort of the parts' writes by key.
fn index_writes(parts: &[Packed], keys: &mut HashMap<Key, OfKey>) -> Vec<Write> {
    let all = || {
        (0..).zip(parts).flat_map(|(part, Packed { frame, changes, .. })| {
            (0..)
                .zip(&changes.writes)
                .map(move |(place, (key, _))| (key, Write { frame: *frame, part, place }))
        })
    };
    for (key, _) in all() {
        keys.entry(*key).and_modify(|of_key| of_key.writes.end += 1);
    }
    let mut total = 0;
    for OfKey { writes, .. } in keys.values_mut() {
        (*writes, total) = (total..total, total + writes.end);
    }
    let mut sorted = vec![Write::default(); total as usize];
    for (key, write) in all() {
        keys.entry(*key).and_modify(|OfKey { writes, .. }| {
            sorted[writes.end as usize] = write;
            writes.end += 1;
        });
    }
    sorted
}
