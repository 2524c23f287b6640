//! Copies stored entries into another part without decoding them. Only ranks, revisions and words' places change.

use super::{
    NESTED, flag, item,
    reader::{Read, Reader, Table},
    writer::{Writer, put_place},
};
use crate::Totals;

/// An abandoned part's entries, which have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredEntries {
    pub(crate) table: Table,
    /// The places of each mapping's slot in the table, and of its key and base.
    pub(crate) mappings: Vec<[usize; 3]>,
    pub(crate) packed: Vec<u8>,
    pub(crate) entries: Vec<StoredEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StoredEntry {
    pub rank: u32,
    /// How far its start is from the end of the part.
    pub from_end: u32,
    pub totals: Totals,
}

/// Some of a part's entries, each with its new rank.
pub(crate) type Copied<'a> = (&'a StoredEntries, Vec<(u32, &'a StoredEntry)>);

const UNPLACED: u32 = u32::MAX;

pub(super) struct Copier<'a> {
    from: &'a StoredEntries,
    reader: Reader<'a, 'a>,
    pub writer: &'a mut Writer,
    /// Each word's new place, by its old one.
    places: Vec<u32>,
}

impl<'a> Copier<'a> {
    pub fn new(from: &'a StoredEntries, writer: &'a mut Writer) -> Self {
        let words = from.table.words();
        for &[slot, key, base] in &from.mappings {
            writer.words.add_mapping(&words[slot], &words[key], &words[base]);
        }
        Self { from, reader: from.table.reader(&[]), writer, places: vec![UNPLACED; words.len()] }
    }

    /// Writes the entry with one more revision.
    pub fn copy(&mut self, entry: &StoredEntry, rank: u32) {
        self.reader.rest = &self.from.packed[self.from.packed.len() - entry.from_end as usize..];
        self.entry(rank).expect("it was checked when its part was read");
    }

    fn entry(&mut self, rank: u32) -> Read<()> {
        let flags = self.byte()?;
        let has = |flag| flags & flag == flag;
        self.reader.integer::<u32>()?;
        self.writer.integer(rank);
        if has(flag::HOME) {
            if has(flag::RLP) { self.rlp() } else { self.bytes().map(drop) }?;
            self.integers(1)?;
            self.bytes()?;
            let revisions: u16 = self.reader.integer()?;
            self.writer.integer(revisions.saturating_add(1));
            self.integers(has(flag::TIMED).into())?;
        }
        self.verbatim(if has(flag::HASH_LEFT_OUT) { 0 } else { 32 })?;
        self.words(1)?;
        self.verbatim(has(flag::FOREIGN).into())?;
        if has(flag::DECLARES) {
            let declared = self.byte()?;
            self.verbatim(declared.into())?;
        }
        self.words(1)?;
        for _log in 0..self.integer()? {
            self.words(1)?;
            let topics = self.integer()?;
            self.words(topics)?;
            self.bytes()?;
        }
        (0..self.integer()?).try_for_each(|_| self.call())
    }

    fn call(&mut self) -> Read<()> {
        let is_undone = self.byte()? & 16 != 0;
        self.verbatim(3)?;
        self.words(3)?;
        for _request_and_response in 0..2 {
            self.integers(2)?;
            self.bytes()?;
        }
        self.integers(2 + usize::from(is_undone))?;
        for _reads_and_writes in 0..2 {
            let accesses = self.integer()?;
            self.words(3 * accesses)?;
        }
        Ok(())
    }

    /// Only the length of the signed bytes shows where their items end.
    fn rlp(&mut self) -> Read<()> {
        let (length, mut read) = (self.integer()?, 0);
        while read < length {
            read += if self.marker(item::LIST) {
                alloy_rlp::length_of_length(self.integer()?)
            } else if self.marker(item::RANDOM) {
                self.verbatim(32).map(|()| 33)?
            } else if self.marker(item::STRING) {
                self.bytes()
                    .map(|bytes| if bytes == 1 { 1 } else { bytes + alloy_rlp::length_of_length(bytes) })?
            } else {
                alloy_rlp::Encodable::length(&alloy_primitives::U256::from_be_bytes(*self.word()?))
            };
        }
        Ok(())
    }

    /// Gives their length.
    fn bytes(&mut self) -> Read<usize> {
        let length = self.integer()?;
        self.words((length % 32 > 0).into())?;
        let mut words = length / 32;
        while words > 0 {
            let call = if self.marker(NESTED) { self.integer()? / 32 + 1 } else { 0 };
            self.words(call.max(1))?;
            words -= 1 + call;
        }
        Ok(length)
    }

    #[inline]
    fn word(&mut self) -> Read<&'a [u8; 32]> {
        let old = self.reader.place()?;
        let (word, place) = (&self.from.table.words()[old].0, &mut self.places[old]);
        if *place == UNPLACED {
            *place = self.writer.words.place(word);
        }
        put_place(&mut self.writer.out, *place);
        Ok(word)
    }

    #[inline]
    fn words(&mut self, count: usize) -> Read<()> {
        (0..count).try_for_each(|_| self.word().map(drop))
    }

    #[inline]
    fn integer(&mut self) -> Read<usize> {
        self.reader.integer::<u64>().inspect(|value| self.writer.integer(*value)).map(|value| value as usize)
    }

    #[inline]
    fn integers(&mut self, count: usize) -> Read<()> {
        (0..count).try_for_each(|_| self.integer().map(drop))
    }

    #[inline]
    fn byte(&mut self) -> Read<u8> {
        self.reader.byte().inspect(|byte| self.writer.byte(*byte))
    }

    /// Copies the next byte if it is this one.
    #[inline]
    fn marker(&mut self, byte: u8) -> bool {
        self.reader.rest.first() == Some(&byte) && self.byte().is_ok()
    }

    #[inline]
    fn verbatim(&mut self, length: usize) -> Read<()> {
        self.reader.take(length).map(|bytes| self.writer.out.extend_from_slice(bytes))
    }
}
