//! What a run of programs for single calls read and wrote, flat, so that the committer can check it by marks alone.

use super::{Cells, Read};
use crate::{
    found::{Found, Kind},
    mark::Mark,
    program::Field,
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Key, StateReader, Value};

#[derive(Clone, Default)]
pub struct Trail {
    pub reads: Vec<Seen>,
    /// One for each read.
    pub found: Vec<Found>,
    /// New values, and the accounts whose code ran, each by its place among the reads.
    pub writes: Vec<(usize, Value)>,
    pub codes: Vec<(usize, B256)>,
}

#[derive(Clone, Copy)]
pub struct Seen {
    pub mark: Mark,
    /// Its value was only guessed. Any other is from the state before the call.
    pub is_guessed: bool,
}

impl Trail {
    pub fn clear(&mut self) {
        self.reads.clear();
        self.found.clear();
        self.writes.clear();
        self.codes.clear();
    }

    pub fn guessed(&self) -> Vec<Mark> {
        self.reads.iter().filter(|seen| seen.is_guessed).map(|seen| seen.mark).collect()
    }

    pub fn written_keys(&self) -> impl Iterator<Item = (Chain, Key)> {
        self.writes.iter().map(|(read, _)| (self.found[*read].chain, self.found[*read].key()))
    }
}

impl Cells<'_> {
    /// Puts in `reads` where each of the trail's keys is, or else gives the first whose value is not as it was found.
    pub fn check<'t>(&self, trail: &'t Trail, reads: &mut Vec<Read>) -> Result<(), &'t Found> {
        reads.clear();
        for (seen, found) in trail.reads.iter().zip(&trail.found) {
            let cell = self.table.find(seen.mark);
            let holds = match cell.filter(|cell| self.table.is_written(*cell)) {
                None => !seen.is_guessed,
                Some(cell) => {
                    let is_same = |field| self.field(cell, field) == found.field(field);
                    match found.kind {
                        Kind::Storage => is_same(Field::Word),
                        _ => [Field::Balance, Field::Nonce, Field::CodeHash].into_iter().all(is_same),
                    }
                }
            };
            if !holds {
                return Err(found);
            }
            reads.push(cell.map_or_else(|| Read::State(seen.mark, *found), Read::Cell));
        }
        Ok(())
    }

    /// Applies a trail that has just been checked, apart from its tip.
    pub fn commit_trail(&mut self, reads: &mut [Read], trail: &Trail, state: &impl StateReader) {
        self.commit_calls(reads, trail.writes.iter().cloned(), trail.codes.iter().copied(), state);
    }
}
