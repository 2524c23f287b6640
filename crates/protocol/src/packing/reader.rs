//! Reads what [`super::writer`] writes.

use super::*;
use crate::{Chain, Charge, KeccakBatch, MAX_PART_BYTES, codec::DecodeError};
use alloy_primitives::{Address, Bytes, FixedBytesSliceExt};
use alloy_rlp::{Encodable, Header};
use bytes::BufMut;

/// Small, so that it costs nothing to pass up from every field.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flaw(pub &'static &'static str);
pub(crate) type Read<T> = Result<T, Flaw>;

const CUT_SHORT: Flaw = Flaw(&"a part is cut short");
pub(super) const OUT_OF_RANGE: Flaw = Flaw(&"a field of a part is out of range");
const TOO_LARGE: Flaw = Flaw(&"a part's size is over the limit");

impl From<Flaw> for DecodeError {
    fn from(flaw: Flaw) -> Self {
        Self::malformed(flaw.0)
    }
}

/// The start of a part, which the rest refers to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Table {
    pub chain: Chain,
    pub frame: u32,
    words: Vec<B256>,
}

impl Table {
    pub fn empty(chain: Chain, frame: u32) -> Self {
        Self { chain, frame, words: Vec::new() }
    }

    /// Also returns the rest of the part.
    pub fn read(mut rest: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let mut table = Self::empty(Chain::new(1).expect("a chain"), 0);
        let mut reader = table.reader(rest);
        let (chain, frame, items) = (reader.chain()?, reader.integer()?, reader.count()?);
        (rest, table.chain, table.frame) = (reader.rest, chain, frame);
        table.words.reserve(COMMON_WORDS.len() + items);
        table.words.extend(COMMON_WORDS);
        let mut slots = Slots::default();
        for _ in 0..items {
            let mut reader = table.reader(rest);
            let (word, preimage) = match reader.byte()? {
                length @ ..=32 => (B256::left_padding_from(reader.take(length.into())?), None),
                MAPPING => (B256::ZERO, Some([reader.place()?, reader.place()?])),
                _ => return Err(OUT_OF_RANGE.into()),
            };
            rest = reader.rest;
            preimage.map_or(Ok(()), |places| slots.defer(places, table.words.len()))?;
            table.words.push(word);
        }
        slots.fill(&mut table.words);
        Ok((table, rest))
    }

    pub fn reader<'a, 'b>(&'a self, rest: &'b [u8]) -> Reader<'a, 'b> {
        Reader {
            rest,
            table: self,
            allowance: MAX_PART_BYTES,
            keep: true,
            took_millis: 0,
            charge: None,
            has_stated_hash: false,
            left: Left::default(),
        }
    }
}

/// The mappings' slots in a table that are yet to be hashed.
#[derive(Default)]
struct Slots(Vec<Slot>);

struct Slot {
    place: u32,
    preimage: [u32; 2],
    /// How many hashes must be worked out before it, one after another.
    depth: u32,
}

impl Slots {
    /// The word at `place`, which is the table's next, is to be the hash of the words at `preimage`.
    fn defer(&mut self, preimage: [usize; 2], place: usize) -> Read<()> {
        if preimage.iter().any(|earlier| *earlier >= place) {
            return Err(OUT_OF_RANGE);
        }
        let preimage = preimage.map(|place| place as u32);
        let after = |earlier: u32| match self.0.first() {
            Some(first) if earlier >= first.place => {
                self.0.binary_search_by_key(&earlier, |slot| slot.place).map_or(0, |at| self.0[at].depth + 1)
            }
            _ => 0,
        };
        let depth = after(preimage[0]).max(after(preimage[1]));
        self.0.push(Slot { place: place as u32, preimage, depth });
        Ok(())
    }

    fn fill(mut self, words: &mut [B256]) {
        self.0.sort_by_key(|slot| slot.depth);
        let mut preimages = KeccakBatch::default();
        for slots in self.0.chunk_by(|a, b| a.depth == b.depth).flat_map(|level| level.chunks(HASHES_AT_ONCE))
        {
            for [key, base] in slots.iter().map(|slot| slot.preimage.map(|place| &words[place as usize])) {
                preimages.push(key.concat_const::<32, 64>(*base).as_slice());
            }
            preimages.finish_with(&mut |nth, hash| words[slots[nth].place as usize] = hash);
        }
    }
}

pub(crate) struct Reader<'a, 'b> {
    pub rest: &'b [u8],
    pub(super) table: &'a Table,
    /// How much more the part may expand to: its bytes, and 32 for each item of a list.
    allowance: usize,
    pub(super) keep: bool,
    /// What the last entry at home gave as its CPU time.
    pub(super) took_millis: u16,
    /// The frame's, once an entry has given it.
    pub charge: Option<Charge>,
    /// Whether an entry at home has stored its hash.
    pub has_stated_hash: bool,
    /// Of the last entry.
    pub(super) left: Left,
}

/// Where an entry and its fields begin, as the bytes that are left of the part. Only one at home has an output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Left {
    pub entry: u32,
    pub output: u32,
    pub logs: u32,
}

impl<'a, 'b> Reader<'a, 'b> {
    #[inline]
    pub(super) fn byte(&mut self) -> Read<u8> {
        self.rest.split_off_first().copied().ok_or(CUT_SHORT)
    }

    pub(super) fn take(&mut self, length: usize) -> Read<&'b [u8]> {
        self.rest.split_off(..length).ok_or(CUT_SHORT)
    }

    /// Steps over the next byte if it is this one.
    #[inline]
    fn next_is(&mut self, byte: u8) -> bool {
        self.rest.first() == Some(&byte) && self.byte().is_ok()
    }

    #[inline]
    pub(super) fn integer<T: TryFrom<u64>>(&mut self) -> Read<T> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value.try_into().map_err(|_| OUT_OF_RANGE);
            }
        }
        Err(OUT_OF_RANGE)
    }

    pub(super) fn chain(&mut self) -> Read<Chain> {
        Chain::new(self.byte()?).ok_or(OUT_OF_RANGE)
    }

    /// A number of things that take `each` bytes unpacked, and at least a byte for every 32 of those packed.
    #[inline]
    fn amount(&mut self, each: usize) -> Read<usize> {
        let amount: usize = self.integer()?;
        let bytes = amount.saturating_mul(each);
        self.allowance = self.allowance.checked_sub(bytes).ok_or(TOO_LARGE)?;
        if bytes / 32 > self.rest.len() { Err(CUT_SHORT) } else { Ok(amount) }
    }

    pub fn count(&mut self) -> Read<usize> {
        self.amount(32)
    }

    /// Also returns the list's length, which is of use when it is not kept.
    #[inline]
    pub(super) fn counted_list<T>(
        &mut self,
        mut read: impl FnMut(&mut Self) -> Read<T>,
    ) -> Read<(usize, Vec<T>)> {
        let count = self.count()?;
        let mut items = Vec::with_capacity(if self.keep { count.min(1 << 12) } else { 0 });
        for _ in 0..count {
            let item = read(self)?;
            if self.keep {
                items.push(item);
            }
        }
        items.shrink_to_fit();
        Ok((count, items))
    }

    #[inline]
    pub fn list<T>(&mut self, read: impl FnMut(&mut Self) -> Read<T>) -> Read<Vec<T>> {
        Ok(self.counted_list(read)?.1)
    }

    #[inline(always)]
    pub(super) fn word(&mut self) -> Read<&'a B256> {
        self.table.words.get(self.place()?).ok_or(OUT_OF_RANGE)
    }

    #[inline(always)]
    fn place(&mut self) -> Read<usize> {
        Ok(match usize::from(self.byte()?) {
            place @ ..ONE_BYTE_PLACES => place,
            high if high < usize::from(item::STRING) => {
                ONE_BYTE_PLACES + (high - ONE_BYTE_PLACES) * 256 + usize::from(self.byte()?)
            }
            far if far == usize::from(FAR_PLACE) => {
                self.take(4)?.iter().rfold(0, |place, byte| place << 8 | usize::from(*byte))
            }
            _ => return Err(OUT_OF_RANGE),
        })
    }

    #[inline]
    pub(super) fn number(&mut self) -> Read<U256> {
        Ok(U256::from_be_bytes(self.word()?.0))
    }

    /// Like the EVM, it ignores the word's first twelve bytes.
    #[inline]
    pub(super) fn address(&mut self) -> Read<Address> {
        Ok(Address::from_word(*self.word()?))
    }

    pub(super) fn bytes(&mut self) -> Read<Bytes> {
        let length = self.amount(1)?;
        if !self.keep || length == 0 {
            return self.contents(length, &mut |_| ()).map(|()| Bytes::new());
        }
        let mut out = Vec::with_capacity(length);
        self.contents(length, &mut |piece| out.extend_from_slice(piece))?;
        Ok(out.into())
    }

    /// Appends bytes to `out`, with zeros to fill the last word, and returns their length.
    pub(super) fn bytes_as_words(&mut self, out: &mut Vec<B256>) -> Read<usize> {
        let (length, start) = (self.amount(1)?, out.len());
        out.resize(start + length.div_ceil(32), B256::ZERO);
        let mut room = out[start..].as_flattened_mut();
        self.contents(length, &mut |piece| room.put_slice(piece))?;
        Ok(length)
    }

    #[inline]
    fn contents(&mut self, length: usize, put: &mut impl FnMut(&[u8])) -> Read<()> {
        if !length.is_multiple_of(32) {
            put(&self.word()?[32 - length % 32..]);
        }
        let mut words = length / 32;
        while words > 0 {
            words -= 1;
            if !self.next_is(NESTED) {
                put(&self.word()?.0);
                continue;
            }
            let call: usize = self.integer()?;
            words = words.checked_sub(call / 32 + 1).filter(|_| call % 32 == 4).ok_or(OUT_OF_RANGE)?;
            put(&U256::from(call).to_be_bytes::<32>());
            put(&self.word()?[28..]);
            for _ in 0..call / 32 {
                put(&self.word()?.0);
            }
            put(&CALL_PADDING);
        }
        Ok(())
    }

    /// Appends a signed transaction to `out`.
    pub(super) fn rlp(&mut self, out: &mut Vec<u8>) -> Read<()> {
        let length: usize = self.integer()?;
        self.allowance = self.allowance.checked_sub(length).ok_or(TOO_LARGE)?;
        out.reserve(length.min(crate::MAX_TX_BYTES));
        while out.len() < length {
            if self.next_is(item::LIST) {
                Header { list: true, payload_length: self.integer()? }.encode(out);
            } else if self.next_is(item::RANDOM) {
                self.take(32)?.encode(out);
            } else if self.next_is(item::STRING) {
                let payload_length =
                    self.integer().ok().filter(|bytes| *bytes <= length).ok_or(OUT_OF_RANGE)?;
                // A single byte is here only if it is zero, which stands for itself.
                if payload_length != 1 {
                    Header { list: false, payload_length }.encode(out);
                }
                self.contents(payload_length, &mut |piece| out.extend_from_slice(piece))?;
            } else {
                let word = self.word()?;
                word[U256::from_be_bytes(word.0).leading_zeros() / 8..].encode(out);
            }
        }
        if out.len() == length { Ok(()) } else { Err(OUT_OF_RANGE) }
    }

    /// Lists and bytes are checked as usual but come back empty, and so nothing is allocated.
    #[inline]
    pub fn skim<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let kept = std::mem::replace(&mut self.keep, false);
        let skimmed = read(self);
        self.keep = kept;
        skimmed
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.rest.is_empty() { Ok(()) } else { Err(DecodeError::Trailing(self.rest.len())) }
    }
}
