//! The index's rows in the database.
//!
//! A key is the chain, the first 16 bytes of a transaction's hash, and 0 for its entry or n for its nth listing as
//! dropped. Past 255, that byte is 255 and n follows in two more. The value is a [`Location`].

use super::{
    Prefix, Row, Series, prefixes_in,
    tally::{Digest, Tally},
};
use crate::{
    error::Result,
    history::{corrupt, decode},
    ledger::block::Rows,
};
use fjall::{Database, Keyspace, OwnedWriteBatch};
use flotilla_protocol::{Chain, Shard, Slot, codec, rpc::shard::Location};
use std::ops::{Bound, RangeInclusive};

const REMOVALS_AT_ONCE: usize = 16 << 10;

/// One mention of a transaction in a block.
#[derive(Clone, Copy)]
pub struct Listing {
    pub series: Series,
    pub key: Prefix,
    pub location: Location,
}

impl Listing {
    pub fn digest(&self) -> Digest {
        Digest::of(self.series, &self.key, self.location)
    }
}

/// A transaction, the number of one of its listings, and where that is.
type Numbered = (Prefix, u16, Location);

fn short_key(chain: Chain, prefix: &Prefix, number: u8) -> [u8; 18] {
    let mut key = [chain.number(); 18];
    key[1..17].copy_from_slice(prefix);
    key[17] = number;
    key
}

fn listing_key(chain: Chain, prefix: &Prefix, number: u16) -> Vec<u8> {
    match u8::try_from(number) {
        Ok(number) => short_key(chain, prefix, number).into(),
        Err(_) => [&short_key(chain, prefix, u8::MAX)[..], &number.to_be_bytes()].concat(),
    }
}

fn listing(row: fjall::Guard) -> Result<Numbered> {
    let (key, value) = row.into_inner()?;
    let (&[_, prefix @ .., byte], rest) = key.split_first_chunk::<18>().ok_or_else(corrupt)?;
    let number = match (byte, rest) {
        (_, []) => byte.into(),
        (u8::MAX, &[high, low]) => u16::from_be_bytes([high, low]),
        _ => return Err(corrupt()),
    };
    Ok((prefix, number, decode(&value)?))
}

fn series_of(number: u16) -> Series {
    if number == 0 { Series::Entries } else { Series::Drops }
}

pub struct Table {
    pub database: Database,
    pub keyspace: Keyspace,
}

impl Table {
    /// What it has of a transaction, for each series.
    pub fn listings(&self, chain: Chain, key: &Prefix) -> Result<[Vec<Location>; 2]> {
        let mut found = [Vec::new(), Vec::new()];
        for row in self.of_transaction(chain, key) {
            let (_, number, location) = row?;
            found[series_of(number) as usize].push(location);
        }
        Ok(found)
    }

    fn of_transaction(&self, chain: Chain, key: &Prefix) -> impl Iterator<Item = Result<Numbered>> {
        self.keyspace.prefix(&short_key(chain, key, 0)[..17]).map(listing)
    }

    /// A shard's listings, from the transaction after `last` on.
    fn of_shard(&self, shard: Shard, last: Option<Prefix>) -> impl Iterator<Item = Result<Numbered>> {
        let (first, end) = prefixes_in(shard).into_inner();
        let start = match last {
            Some(last) => Bound::Excluded(listing_key(shard.chain, &last, u16::MAX)),
            None => Bound::Included(listing_key(shard.chain, &first, 0)),
        };
        self.keyspace.range((start, Bound::Included(listing_key(shard.chain, &end, u16::MAX)))).map(listing)
    }

    /// For each series, a shard's rows of some slots: those of the `most` transactions after `last`.
    pub fn rows(
        &self,
        shard: Shard,
        mut last: Option<Prefix>,
        slots: RangeInclusive<Slot>,
        most: usize,
    ) -> Result<[Vec<Row>; 2]> {
        let (mut rows, mut count) = ([Vec::<Row>::new(), Vec::new()], 0);
        for row in self.of_shard(shard, last) {
            let (key, number, location) = row?;
            if !slots.contains(&location.slot) {
                continue;
            }
            count += usize::from(last.replace(key) != Some(key));
            let rows = &mut rows[series_of(number) as usize];
            match rows.last_mut() {
                _ if count > most => break,
                Some(row) if row.key == key => row.locations.push(location),
                _ => rows.push(Row { key, locations: vec![location] }),
            }
        }
        Ok(rows)
    }

    /// Visits the listings of some transactions in the slots of a tally.
    pub(super) fn scan(
        &self,
        chain: Chain,
        keys: RangeInclusive<Prefix>,
        tally: Tally,
        mut visit: impl FnMut(&Listing),
    ) -> Result<()> {
        let keys = listing_key(chain, keys.start(), 0)..=listing_key(chain, keys.end(), u16::MAX);
        for row in self.keyspace.range(keys).map(listing) {
            let (key, number, location) = row?;
            if tally.has(location.slot) {
                visit(&Listing { series: series_of(number), key, location });
            }
        }
        Ok(())
    }

    /// The earlier slots must be stored. Listings as dropped are numbered after theirs, so any that the database had
    /// lost may replace those of later slots, which must then be stored again too.
    pub(super) fn insert(&self, batch: &mut OwnedWriteBatch, rows: &Rows) -> Result<()> {
        let (chain, slot) = (rows.chain, rows.slot);
        let value = |frame| codec::encode(&Location { slot, frame });
        for (key, frame) in &rows.entries {
            batch.insert(&self.keyspace, short_key(chain, key, 0), value(*frame));
        }
        for (key, frames) in &rows.drops {
            let known = self.of_transaction(chain, key).collect::<Result<Vec<_>>>()?;
            let own = || known.iter().filter(|(.., location)| location.slot == slot);
            if own().map(|(.., location)| &location.frame).eq(frames) {
                continue;
            }
            let earlier =
                known.iter().rfind(|(.., location)| location.slot < slot).map_or(0, |listing| listing.1);
            let is_replaced = |number| earlier < number && usize::from(number - earlier) <= frames.len();
            for (_, number, _) in own().filter(|listing| !is_replaced(listing.1)) {
                batch.remove(&self.keyspace, listing_key(chain, key, *number));
            }
            for (number, &frame) in (earlier..=u16::MAX).skip(1).zip(frames) {
                batch.insert(&self.keyspace, listing_key(chain, key, number), value(frame));
            }
        }
        Ok(())
    }

    /// Removes a shard's listings up to a slot. It does not sync.
    pub(super) fn remove(&self, shard: Shard, through: Slot) -> Result<()> {
        let mut batch = self.database.batch();
        for row in self.of_shard(shard, None) {
            let (key, number, location) = row?;
            if location.slot <= through {
                batch.remove(&self.keyspace, listing_key(shard.chain, &key, number));
            }
            if batch.len() == REMOVALS_AT_ONCE {
                std::mem::replace(&mut batch, self.database.batch()).commit()?;
            }
        }
        Ok(batch.commit()?)
    }
}
