//! The values that one key has had.

use crate::layers::Stamp;
use flotilla_protocol::Value;
use std::{mem, ops::Range};

/// The stamp of a value that came from a shard, and so holds from the horizon until the first write.
const BASE: Stamp = 0;

struct Version {
    since: Stamp,
    value: Value,
}

/// Versions in ascending order of stamp. The newest is inline, so reading the head chases no pointer.
pub(crate) struct History {
    newest: Version,
    older: Vec<Version>,
}

/// Stamps of frames that a rewind abandoned. Versions that carry them are skipped until they are pruned.
pub(crate) type Abandoned = [Range<Stamp>];

impl Version {
    fn is_live(&self, abandoned: &Abandoned) -> bool {
        !abandoned.iter().any(|stamps| stamps.contains(&self.since))
    }
}

impl History {
    pub fn fetched(value: Value) -> Self {
        Self::written(BASE, value)
    }

    pub fn written(since: Stamp, value: Value) -> Self {
        Self { newest: Version { since, value }, older: Vec::new() }
    }

    #[inline]
    pub fn at(&self, stamp: Stamp, abandoned: &Abandoned) -> Option<&Value> {
        if self.newest.since <= stamp && self.newest.is_live(abandoned) {
            return Some(&self.newest.value);
        }
        let earlier = &self.older[..self.older.partition_point(|version| version.since <= stamp)];
        earlier.iter().rfind(|version| version.is_live(abandoned)).map(|version| &version.value)
    }

    /// A busy key sheds the versions that no reader can see whenever it would otherwise need more room.
    pub fn write(&mut self, since: Stamp, value: Value, horizon: Stamp, abandoned: &Abandoned) {
        if self.older.capacity() == 0 {
            // Most keys are written once, and `push` would make room for four.
            self.older.reserve_exact(1);
        } else if self.older.len() == self.older.capacity() {
            let settled = &self.older[..self.older.partition_point(|version| version.since <= horizon)];
            self.older.drain(..settled.iter().rposition(|version| version.is_live(abandoned)).unwrap_or(0));
        }
        self.older.push(mem::replace(&mut self.newest, Version { since, value }));
    }

    /// Puts a shard's value under all versions. The caller has checked that no live one is older than it.
    pub fn underlay(&mut self, value: Value) {
        self.older.insert(0, Version { since: BASE, value });
    }

    /// Drops abandoned versions, and a settled key's older ones. Returns false if none is left.
    pub fn prune(&mut self, horizon: Stamp, abandoned: &Abandoned) -> bool {
        if !abandoned.is_empty() {
            self.older.retain(|version| version.is_live(abandoned));
            if !self.newest.is_live(abandoned) {
                let Some(previous) = self.older.pop() else { return false };
                self.newest = previous;
            }
        }
        if self.newest.since <= horizon {
            self.older = Vec::new();
        }
        true
    }

    /// The value, if it has not changed since the horizon. Shards can then serve it.
    pub fn settled(&self, horizon: Stamp) -> Option<&Value> {
        (self.newest.since <= horizon).then_some(&self.newest.value)
    }
}
