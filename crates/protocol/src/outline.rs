//! A part, read only as far as indexing it and following its writes takes.
//!
//! A gateway follows every transaction of the network but answers for few, and a full decode allocates for each
//! log, topic and call. An outline steps over those, and decodes an entry only when asked. The `*Shape` types
//! repeat the fields of the real ones, in order, without owning anything.

use crate::{
    CallKind, CallOutcome, Chain, Changes, EncodedPart, Entry, Key, StorageAccess, Tick, Totals, TxContext,
    codec::{self, DecodeError},
};
use alloy_primitives::{Address, B256, TxHash};
use serde::{
    Deserialize, Deserializer,
    de::{SeqAccess, Visitor},
};
use std::{fmt, marker::PhantomData, ops::Range};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    pub chain: Chain,
    pub frame: u32,
    /// Without its reads.
    pub changes: Changes,
    pub entries: Vec<EntryOutline>,
    pub dropped: Vec<TxHash>,
    plain: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EntryOutline {
    pub rank: u32,
    pub context: TxContext,
    pub totals: Totals,
    /// `None` in a guest's entry.
    pub revisions: Option<u16>,
    bytes: Range<usize>,
}

impl Outline {
    pub fn empty(chain: Chain, frame: u32) -> Self {
        Self {
            chain,
            frame,
            changes: Changes::default(),
            entries: Vec::new(),
            dropped: Vec::new(),
            plain: Vec::new(),
        }
    }

    /// Decodes one of this outline's own entries.
    pub fn decode(&self, entry: &EntryOutline) -> Result<Entry, DecodeError> {
        postcard::from_bytes(&self.plain[entry.bytes.clone()]).map_err(DecodeError::malformed)
    }
}

impl EncodedPart {
    /// Accepts exactly the parts that [`Self::decode`] does.
    pub fn outline(&self) -> Result<Outline, DecodeError> {
        let plain = self.decompress()?;
        let mut rest = codec::strip_version(&plain)?;
        let (chain, frame, _reads, writes, count): (_, _, Count<Key>, _, usize) = take(&mut rest)?;
        let mut entries = Vec::new();
        for _ in 0..count {
            let start = plain.len() - rest.len();
            let (rank, context, kind, Count(logs, _), _calls): EntryShape = take(&mut rest)?;
            let (home, gas_used, revisions) = match kind {
                KindShape::Home { gas_used, revisions, .. } => (1, gas_used, Some(revisions)),
                KindShape::Guest => (0, 0, None),
            };
            let totals = Totals { listed: home.max(context.success.into()), home, logs, gas_used };
            entries.push(EntryOutline {
                rank,
                context,
                totals,
                revisions,
                bytes: start..plain.len() - rest.len(),
            });
        }
        let dropped = take(&mut rest)?;
        if !rest.is_empty() {
            return Err(DecodeError::Trailing(rest.len()));
        }
        Ok(Outline { chain, frame, changes: Changes { reads: Vec::new(), writes }, entries, dropped, plain })
    }
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(DecodeError::malformed)?;
    Ok(value)
}

type EntryShape<'a> = (u32, TxContext, KindShape<'a>, Count<LogShape<'a>>, Count<CallShape<'a>>);
type LogShape<'a> = (Address, Count<B256>, &'a [u8]);
type CallShape<'a> =
    (Chain, Chain, RequestShape<'a>, ResponseShape<'a>, Tick, Tick, Option<Tick>, EffectsShape);
type RequestShape<'a> = (CallKind, Address, Address, WordShape, u64, u16, Chain, &'a [u8]);
type ResponseShape<'a> = (CallOutcome, u64, i64, &'a [u8]);
type EffectsShape = (Count<StorageAccess>, Count<StorageAccess>);

#[derive(Deserialize)]
enum KindShape<'a> {
    Home { _raw: &'a [u8], gas_used: u64, _output: &'a [u8], revisions: u16 },
    Guest,
}

#[derive(Deserialize)]
struct WordShape {
    #[serde(with = "codec::word")]
    _word: alloy_primitives::U256,
}

/// A sequence of `T`, of which only the length is kept.
struct Count<T>(u64, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Count<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(0, PhantomData))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Count<T> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<T>()?.is_some() {
            self.0 += 1;
        }
        Ok(self)
    }
}
