//! The values that keys have had.
//!
//! A key's newest version is in its cell. A write moves the one before to the end of one journal that all keys share,
//! so it allocates nothing, a rewind reads the journal backwards, and old versions leave from the front.

use crate::{index::CellId, layers::Stamp};
use alloy_primitives::U256;
use flotilla_protocol::{Account, Value};
use std::{collections::VecDeque, mem};

/// The stamp of a value that came from a shard, and so holds from the horizon until the first write.
const BASE: Stamp = 0;
/// A search for an old version passes this many frames at a step.
const STRIDE: Stamp = 64;
const CHUNK: usize = 1024;

/// Counts the journal's records. It wraps, which is safe because far fewer fit in memory.
type Place = u32;

/// A [`Value`] in 48 bytes instead of 80.
#[derive(Default)]
pub(crate) enum Stored {
    /// The key was written without having been fetched, so this is what came before.
    #[default]
    Unknown,
    Absent,
    Word(U256),
    Wallet(u64, U256),
    Other(Box<Value>),
}

#[derive(Default)]
pub(crate) struct Version {
    pub value: Stored,
    pub since: Stamp,
    /// The version before this one, and the last one before its stride. They last while `since` is after the horizon.
    pub previous: Place,
    pub leap: Place,
}

pub(crate) struct Replaced {
    pub cell: CellId,
    pub version: Version,
}

#[derive(Default)]
pub(crate) struct Journal {
    /// All but the last are full. Each has the stamp of its last write.
    chunks: VecDeque<(Stamp, Vec<Replaced>)>,
    first: Place,
    end: Place,
}

impl Stored {
    #[inline]
    pub fn of(value: &Value) -> Self {
        match *value {
            Value::Absent => Self::Absent,
            Value::Word(word) => Self::Word(word),
            Value::Account(Account { nonce, balance, code_hash: None }) => Self::Wallet(nonce, balance),
            _ => Self::Other(Box::new(value.clone())),
        }
    }

    #[inline]
    pub fn value(&self) -> Option<Value> {
        Some(match *self {
            Self::Unknown => return None,
            Self::Absent => Value::Absent,
            Self::Word(word) => Value::Word(word),
            Self::Wallet(nonce, balance) => Value::Account(Account { nonce, balance, code_hash: None }),
            Self::Other(ref value) => Value::clone(value),
        })
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown)
    }

    pub fn heap_bytes(&self) -> usize {
        let Self::Other(value) = self else { return 0 };
        size_of::<Value>() + if let Value::Code(code) = &**value { code.len() } else { 0 }
    }
}

impl Journal {
    #[inline]
    pub fn write(&mut self, cell: CellId, newest: &mut Version, value: Stored, since: Stamp) {
        let same_stride = newest.since != BASE && newest.since / STRIDE == since / STRIDE;
        let leap = if same_stride { newest.leap } else { self.end };
        let version = mem::replace(newest, Version { value, since, previous: self.end, leap });
        if self.chunks.back().is_none_or(|(_, last)| last.len() == CHUNK) {
            self.chunks.push_back((since, Vec::with_capacity(CHUNK)));
        }
        let (written, last) = self.chunks.back_mut().expect("there is room");
        *written = since;
        last.push(Replaced { cell, version });
        self.end = self.end.wrapping_add(1);
    }

    /// The version as of `stamp`, which must not be before the horizon.
    #[inline]
    pub fn at<'a>(&'a self, newest: &'a Version, stamp: Stamp) -> &'a Version {
        self.find(newest, stamp).map_or(newest, |(chunk, offset)| &self.chunks[chunk].1[offset].version)
    }

    pub fn at_mut<'a>(&'a mut self, newest: &'a mut Version, stamp: Stamp) -> &'a mut Version {
        self.find(newest, stamp).map_or(newest, |(chunk, offset)| &mut self.chunks[chunk].1[offset].version)
    }

    /// The cells of the last so many writes.
    pub fn last(&self, count: usize) -> impl Iterator<Item = CellId> {
        self.chunks.iter().flat_map(|(_, chunk)| chunk).rev().take(count).map(|replaced| replaced.cell)
    }

    /// Takes back the last write, if `is_abandoned` says so of its cell.
    pub fn pop_if(&mut self, is_abandoned: impl FnOnce(CellId) -> bool) -> Option<Replaced> {
        let replaced = self.chunks.back_mut()?.1.pop_if(|last| is_abandoned(last.cell))?;
        self.chunks.pop_back_if(|(_, last)| last.is_empty());
        self.end = self.end.wrapping_sub(1);
        Some(replaced)
    }

    /// Frees about `most` of the versions that were replaced at or before the horizon.
    pub fn trim(&mut self, horizon: Stamp, most: usize) {
        for _ in 0..most.div_ceil(CHUNK) {
            let Some((_, chunk)) = self.chunks.pop_front_if(|(written, _)| *written <= horizon) else {
                return;
            };
            self.first = self.first.wrapping_add(chunk.len() as Place);
        }
    }

    #[inline]
    fn find<'a>(&'a self, mut version: &'a Version, stamp: Stamp) -> Option<(usize, usize)> {
        let mut found = None;
        while version.since > stamp {
            let place = if stamp / STRIDE < version.since / STRIDE { version.leap } else { version.previous };
            let offset = place.wrapping_sub(self.first) as usize;
            version = &self.chunks[offset / CHUNK].1[offset % CHUNK].version;
            found = Some((offset / CHUNK, offset % CHUNK));
        }
        found
    }
}
