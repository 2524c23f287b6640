//! What a run of programs for single calls read and wrote, flat, so that the committer can check it by marks alone.

use super::{Cells, Hints, Read};
use crate::{
    calls::{Record, Rooms},
    found::{Found, Kind},
    mark::Mark,
    prefetch::prefetch,
    program::Field,
};
use alloy_primitives::{B256, U256};
use flotilla_machine::{Hashed, Touch};
use flotilla_protocol::{Account, Chain, Key, StateReader, Value};

const SMALL_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub struct Trail {
    /// These three have an item for each read.
    pub marks: Vec<Mark>,
    pub found: Vec<Found>,
    /// Whether its value was only guessed. Any other is from the state before the call.
    pub is_guessed: Vec<bool>,
    pub rooms: Rooms,
    /// New values, and the accounts whose code ran, each by its place among the reads.
    pub writes: Vec<(usize, Value)>,
    pub codes: Vec<(usize, B256)>,
    /// Those that a rerun will probably need.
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

    /// Whether its buffers are worth keeping for another run.
    pub fn is_small(&self) -> bool {
        let Self { found, hashes, rooms, record: Record { events, bytes }, .. } = self;
        let items = found.capacity() + hashes.capacity() + rooms.fields.capacity() + events.capacity();
        items * size_of::<Hashed>() + bytes.capacity() <= SMALL_BYTES
    }

    pub fn guessed(&self) -> Vec<Mark> {
        self.marks.iter().zip(&self.is_guessed).filter(|(_, is)| **is).map(|(mark, _)| *mark).collect()
    }

    pub fn written_keys(&self) -> impl Iterator<Item = (Chain, Key)> {
        self.writes.iter().map(|(read, _)| (self.found[*read].chain, self.found[*read].key()))
    }

    /// Of all that a check or a rerun needs.
    #[inline]
    pub fn prefetch(&self) {
        _ = (
            prefetch(&*self.marks),
            prefetch(&*self.is_guessed),
            prefetch(&*self.found),
            prefetch(&*self.hashes),
        );
        _ = (prefetch(&*self.rooms.free), prefetch(&*self.writes), prefetch(&*self.codes));
    }

    pub fn hints(&self) -> Hints<'_> {
        Hints { marks: &self.marks, found: &self.found, is_guessed: &self.is_guessed }
    }

    /// Its reads as the machine lists them. `None` if `state` lacks code that it ran.
    pub fn reads(&self, state: &impl StateReader) -> Option<Vec<Touch>> {
        let read = |chain, key, before| Some(Touch { chain, key, before, after: None });
        let codes = self.codes.iter().map(|(account, hash)| {
            let chain = self.found[*account].chain;
            read(chain, Key::Code(*hash), Value::Code(state.code_by_hash(chain, *hash)?))
        });
        self.found
            .iter()
            .map(|found| read(found.chain, found.key(), found.value(|_| None)))
            .chain(codes)
            .collect()
    }

    /// Makes it what a run on the shifted values would have given, in one pass. `shifts` are in the order of their reads.
    pub fn shift(&mut self, shifts: &[Shift]) {
        if shifts.is_empty() {
            return;
        }
        let shift_of = |read| shifts.binary_search_by_key(&read, |shift| shift.0).ok().map(|at| shifts[at].1);
        for (read, value) in &mut self.writes {
            let Some(by) = shift_of(*read) else { continue };
            *value = if self.found[*read].kind == Kind::Storage {
                Value::word(value.as_word().wrapping_add(by))
            } else {
                let account = value.as_account();
                Value::account(Account { balance: account.balance.wrapping_add(by), ..account })
            };
        }
        self.record.shift(shift_of);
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
                    let (seen, now) = (found.field(Field::Word), self.field(cell, Field::Word));
                    let shift = now.wrapping_sub(seen);
                    shifts.extend((!shift.is_zero()).then_some((read, shift)));
                    let is_same = |field| self.field(cell, field) == found.field(field);
                    (shift.is_zero() || trail.rooms.admit(read, &seen, &now))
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
