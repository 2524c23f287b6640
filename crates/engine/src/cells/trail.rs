//! What a run of programs for single calls read and wrote, flat, so that the committer can check it by marks alone.

use super::{Cells, Hints, Read};
use crate::{
    calls::{Record, Room},
    found::{Found, Kind},
    mark::Mark,
    program::Field,
};
use alloy_primitives::{B256, U256};
use flotilla_machine::{Hashed, Touch};
use flotilla_protocol::{Account, Chain, Key, StateReader, Value};

#[derive(Clone, Default)]
pub struct Trail {
    /// These four have an item for each read.
    pub marks: Vec<Mark>,
    pub found: Vec<Found>,
    /// Whether its value was only guessed. Any other is from the state before the call.
    pub is_guessed: Vec<bool>,
    pub rooms: Vec<Room>,
    /// New values, and the accounts whose code ran, each by its place among the reads.
    pub writes: Vec<(usize, Value)>,
    pub codes: Vec<(usize, B256)>,
    /// Those that the run's thread had not seen lately.
    pub hashes: Vec<Hashed>,
    pub record: Record,
    /// At least that of the transaction's entries.
    pub weight: u64,
}

/// A read, and how much higher its true word or balance is. It wraps.
pub type Shift = (usize, U256);

impl Trail {
    pub fn clear(&mut self) {
        let Self { marks, found, is_guessed, rooms, writes, codes, hashes, record, weight: _ } = self;
        _ = (marks.clear(), found.clear(), is_guessed.clear(), rooms.clear());
        _ = (writes.clear(), codes.clear(), hashes.clear(), record.clear());
    }

    pub fn guessed(&self) -> Vec<Mark> {
        self.marks.iter().zip(&self.is_guessed).filter(|(_, is)| **is).map(|(mark, _)| *mark).collect()
    }

    pub fn written_keys(&self) -> impl Iterator<Item = (Chain, Key)> {
        self.writes.iter().map(|(read, _)| (self.found[*read].chain, self.found[*read].key()))
    }

    /// Reads a little of each cache line that the committer will need.
    pub fn touch(&self) -> u64 {
        let marks = self.marks.iter().step_by(4).map(|mark| mark.hash());
        let others = self
            .is_guessed
            .first()
            .map(|is| u64::from(*is))
            .into_iter()
            .chain(self.hashes.iter().map(Hashed::touch));
        self.found.iter().map(Found::touch).chain(marks).chain(others).fold(0, u64::wrapping_add)
    }

    pub fn hints(&self) -> Hints<'_> {
        Hints { marks: &self.marks, found: &self.found, is_guessed: &self.is_guessed }
    }

    /// Its reads as the machine lists them. `None` if `state` lacks code that it ran.
    pub fn reads(&self, state: &impl StateReader) -> Option<Vec<Touch>> {
        let read = |chain, key, before| Some(Touch { chain, key, before, after: None });
        let codes = self.codes.iter().map(|(account, hash)| {
            let (chain, key) = (self.found[*account].chain, Key::Code(*hash));
            read(chain, key, state.get(chain, &key).filter(|code| *code != Value::Absent)?)
        });
        self.found
            .iter()
            .map(|found| read(found.chain, found.key(), found.value(|_| None)))
            .chain(codes)
            .collect()
    }

    /// Makes it what a run on the shifted values would have given.
    pub fn shift(&mut self, shifts: &[Shift]) {
        for &(read, by) in shifts {
            let (chain, key) = (self.found[read].chain, self.found[read].key());
            let written = self.writes.iter_mut().find(|(own, _)| *own == read).map(|(_, value)| value);
            if let Key::Storage(address, slot) = key {
                written.into_iter().for_each(|value| *value = Value::word(value.as_word().wrapping_add(by)));
                self.record.shift((chain, address, slot), by);
            } else if let Some(value) = written {
                let account = value.as_account();
                *value = Value::account(Account { balance: account.balance.wrapping_add(by), ..account });
            }
        }
    }
}

impl Cells<'_> {
    /// Puts in `reads` where each of the trail's keys is, and in `shifts` the sums that have moved within their room.
    /// Or else it gives the first key whose value makes the trail useless.
    pub fn check<'t>(
        &self,
        trail: &'t Trail,
        reads: &mut Vec<Read>,
        shifts: &mut Vec<Shift>,
    ) -> Result<(), &'t Found> {
        reads.clear();
        shifts.clear();

        for (read, (mark, found)) in trail.marks.iter().zip(&trail.found).enumerate() {
            let cell = self.table.find(*mark);
            let holds = match cell.filter(|cell| self.table.is_written(*cell)) {
                None => !trail.is_guessed[read],
                Some(cell) => {
                    let shift = self.field(cell, Field::Word).wrapping_sub(found.field(Field::Word));
                    shifts.extend((!shift.is_zero()).then_some((read, shift)));
                    let is_same = |field| self.field(cell, field) == found.field(field);
                    (shift.is_zero() || trail.rooms[read].admits(shift))
                        && (found.kind == Kind::Storage
                            || (is_same(Field::Nonce) && is_same(Field::CodeHash)))
                }
            };
            if !holds {
                return Err(found);
            }
            reads.push(cell.map_or_else(|| Read::State(*mark, *found), Read::Cell));
        }
        Ok(())
    }

    /// Applies a trail that has just been checked and shifted, apart from its tip.
    pub fn commit_trail(&mut self, reads: &mut [Read], trail: &Trail, state: &impl StateReader) {
        self.commit_calls(reads, trail.writes.iter().cloned(), trail.codes.iter().copied(), state);
    }
}
