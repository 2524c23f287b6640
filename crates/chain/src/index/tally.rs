//! What the database must hold of the index, as counted from the final blocks. No I/O.
//!
//! There is a tally for each *bucket*: a shard of the smallest size. So no split divides one, and checking one reads
//! a 256th of a chain's rows.

use super::{Prefix, Row, Series};
use flotilla_protocol::{MAX_SHARD_BITS, Shard, Slot, rpc::shard::Location};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    iter::Sum,
    ops::{AddAssign, SubAssign},
};
use xxhash_rust::xxh3::xxh3_64;

pub fn buckets(shard: Shard) -> impl Iterator<Item = Shard> {
    shard.parts(MAX_SHARD_BITS)
}

/// The count and checksum of some listings, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub count: u64,
    sum: u64,
}

impl Digest {
    pub fn of(series: Series, key: &Prefix, location: Location) -> Self {
        let mut bytes = [series as u8; 29];
        bytes[..16].copy_from_slice(key);
        bytes[16..24].copy_from_slice(&location.slot.to_be_bytes());
        bytes[24..28].copy_from_slice(&location.frame.to_be_bytes());
        Self { count: 1, sum: xxh3_64(&bytes) }
    }

    pub fn of_rows<'a>(series: Series, rows: impl IntoIterator<Item = &'a Row>) -> Self {
        let of_row =
            |row: &'a Row| row.locations.iter().map(move |&location| Self::of(series, &row.key, location));
        rows.into_iter().flat_map(of_row).sum()
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count.wrapping_add(other.count), sum: self.sum.wrapping_add(other.sum) };
    }
}

impl SubAssign for Digest {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { count: self.count.wrapping_sub(other.count), sum: self.sum.wrapping_sub(other.sum) };
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        let mut total = Self::default();
        digests.for_each(|digest| total += digest);
        total
    }
}

/// A bucket's listings in the slots after `after`, up to `through`. Those are final, so a tally is true however old
/// it is, and whatever has become of the database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub after: Slot,
    pub through: Slot,
    pub digest: Digest,
    /// Whether this process has found that the database's rows do not match.
    #[serde(skip)]
    pub differs: bool,
}

impl Tally {
    pub fn empty(after: Slot) -> Self {
        Self { after, through: after, ..Self::default() }
    }

    pub fn has(&self, slot: Slot) -> bool {
        self.after < slot && slot <= self.through
    }

    /// Whether it may go on from a manifest that ends at this slot.
    pub fn follows(&self, archived: Slot) -> bool {
        (self.after..=self.through).contains(&archived) && !self.differs
    }
}

/// By bucket. One that is absent has counted no slot.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tallies(pub BTreeMap<Shard, Tally>);

/// Neighbours with one tally, as on an idle chain, are stored together: the first, and the last one's index.
pub type Packed = Vec<(Shard, u8, Tally)>;

impl Tallies {
    pub fn get(&self, bucket: Shard) -> Tally {
        self.0.get(&bucket).copied().unwrap_or_default()
    }

    /// That of each of a shard's buckets, in no order.
    pub fn of(&self, shard: Shard) -> impl Iterator<Item = Tally> {
        let (all, first) =
            (shard.parts(MAX_SHARD_BITS).len(), buckets(shard).next().expect("it has buckets"));
        let kept = self.0.range(first..).take_while(move |(bucket, _)| shard.includes(**bucket));
        kept.map(|(_, tally)| *tally).chain(std::iter::repeat(Tally::default())).take(all)
    }

    /// Only a bucket's next slot counts. So a slot may be stored twice, and none is skipped.
    pub fn count(&mut self, bucket: Shard, slot: Slot, digest: Digest) {
        let tally = self.0.entry(bucket).or_default();
        if tally.through + 1 == slot {
            tally.through = slot;
            tally.digest += digest;
        }
    }

    pub fn pack(&self) -> Packed {
        let mut packed = Packed::new();
        for (&bucket, &tally) in &self.0 {
            let tally = Tally { differs: false, ..tally };
            match packed.last_mut() {
                Some((first, last, same))
                    if (first.chain, last.checked_add(1), *same)
                        == (bucket.chain, Some(bucket.index), tally) =>
                {
                    *last = bucket.index
                }
                _ => packed.push((bucket, bucket.index, tally)),
            }
        }
        packed
    }

    pub fn unpack(packed: Packed) -> Self {
        let neighbours = |(first, last, tally): (Shard, _, _)| {
            (first.index..=last).map(move |index| (Shard { index, ..first }, tally))
        };
        Self(packed.into_iter().flat_map(neighbours).collect())
    }
}
