//! The part of the index that is in the database, and the proof that none of it is missing.
//!
//! The database can lose rows in silence. So the [tallies](super::tally) are in a file of their own, which is synced
//! before each head. A bucket is compared with its tally as it grows, at any lookup that comes before that, and whenever
//! its rows are archived. That makes its [cells](super::cells), with which every other lookup checks what it reads. A bucket
//! that differs, or whose tally is lost or behind, is [rebuilt](super::rebuild).

use super::{
    Prefix,
    cells::{CELL_ROWS, Cells, Expected},
    prefixes_in,
    table::{Listing, Table},
    tally::{Digest, Tallies, Tally, buckets},
};
use crate::{
    error::{At, Result},
    files,
    ledger::block::Rows,
};
use fjall::OwnedWriteBatch;
use flotilla_protocol::{Shard, Slot, rpc::shard::Location};
use parking_lot::Mutex;
use std::{collections::BTreeMap, fs::File, path::PathBuf};

/// For each row that a commit adds, it may read this many to make cells.
const ROWS_COMPARED: u64 = 2;

pub struct Recent {
    pub table: Table,
    file: PathBuf,
    /// Held while rows are added or the file is written. Lookups do not wait for it.
    writing: Mutex<()>,
    state: Mutex<State>,
}

struct State {
    tallies: Tallies,
    /// By bucket. They come only from blocks, and from rows that matched a tally.
    cells: BTreeMap<Shard, Cells>,
    /// The database's newest slot. A crash or damage can leave tallies ahead of it.
    head: Slot,
}

/// What the database has of a transaction.
pub struct Found {
    /// For each series.
    pub listings: [Vec<Location>; 2],
    /// If they are proved to be all that it has after some slot.
    pub whole_after: Option<Slot>,
}

impl Recent {
    pub fn open(table: Table, file: PathBuf, head: Slot) -> Self {
        let packed = File::open(&file).at(&file).and_then(|opened| files::read_footer(&opened, &file));
        if let Err(cause) = &packed
            && head > 0
        {
            tracing::info!(%cause, "the transaction index has no tallies, so it is rebuilt from the records");
        }
        let state =
            State { tallies: Tallies::unpack(packed.unwrap_or_default()), cells: BTreeMap::new(), head };
        Self { table, file, writing: Mutex::default(), state: state.into() }
    }

    /// Commits a batch with the rows of some blocks. `head` is the slot of the head that it writes.
    pub fn commit(&self, mut batch: OwnedWriteBatch, blocks: &[Rows], head: Option<Slot>) -> Result<()> {
        let listings = Vec::from_iter(blocks.iter().flat_map(Rows::by_bucket));
        let digests: Vec<(_, _, Digest)> = listings
            .iter()
            .map(|(bucket, slot, all)| (*bucket, *slot, all.iter().map(Listing::digest).sum()))
            .collect();
        let count = |tallies: &mut Tallies| {
            digests.iter().for_each(|&(bucket, slot, digest)| tallies.count(bucket, slot, digest));
        };
        let writing = self.writing.lock();
        blocks.iter().try_for_each(|rows| self.table.insert(&mut batch, rows))?;
        if head.is_some() {
            self.save(count)?;
        }
        batch.commit()?;
        let mut state = self.state.lock();
        count(&mut state.tallies);
        for (bucket, slot, listings) in &listings {
            state.cells.entry(*bucket).and_modify(|cells| cells.count(*slot, listings));
        }
        state.head = head.unwrap_or(state.head);
        drop((state, writing));
        if head.is_some() {
            self.make_cells(&digests);
        }
        Ok(())
    }

    /// For some of the buckets that have grown by these digests and lack them. Otherwise a surge, whose refusals look in
    /// every bucket at once, would wait until the whole table had been read.
    fn make_cells(&self, added: &[(Shard, Slot, Digest)]) {
        let mut rows = ROWS_COMPARED * added.iter().map(|(.., digest)| digest.count).sum::<u64>();
        for &(bucket, ..) in added.iter().filter(|(.., digest)| digest.count > 0) {
            let state = self.state.lock();
            let tally = state.tallies.get(bucket);
            let is_due = tally.digest.count > CELL_ROWS
                && (tally.through == state.head && !tally.differs)
                && !state.cells.get(&bucket).is_some_and(|cells| cells.fit(tally));
            drop(state);
            if is_due {
                // A lookup would meet the same error, and reports it.
                _ = self.compare(bucket, |(), _| ());
                let Some(left) = rows.checked_sub(tally.digest.count) else { return };
                rows = left;
            }
        }
    }

    /// How many rows lookups would read to make the cells that a shard lacks.
    #[cfg(test)]
    pub(super) fn rows_without_cells(&self, shard: Shard) -> u64 {
        let state = self.state.lock();
        let lacking = |bucket| {
            let tally = state.tallies.get(bucket);
            if state.cells.get(&bucket).is_some_and(|cells| cells.fit(tally)) {
                0
            } else {
                tally.digest.count
            }
        };
        buckets(shard).map(lacking).sum()
    }

    /// Writes the tallies as they will be after `change`.
    fn save(&self, change: impl Fn(&mut Tallies)) -> Result<()> {
        let mut tallies = self.state.lock().tallies.clone();
        change(&mut tallies);
        let (draft, packed) = (self.file.with_extension("draft"), tallies.pack());
        let write =
            |mut file: File| files::write_footer(&mut file, 0, &packed).and_then(|()| file.sync_all());
        File::create(&draft).and_then(write).at(&draft)?;
        files::replace(&draft, &self.file)
    }

    /// A transaction's listings. They count as whole only if its bucket's tally reaches `through`.
    pub fn find(&self, bucket: Shard, key: &Prefix, through: Slot) -> Result<Found> {
        let collect = |found: &mut [Vec<Location>; 2], listing: &Listing| {
            found[listing.series as usize].extend((listing.key == *key).then_some(listing.location));
        };
        let state = self.state.lock();
        let (tally, head) = (state.tallies.get(bucket), state.head);
        let expected = state.cells.get(&bucket).and_then(|cells| cells.expected(tally, key));
        drop(state);
        if !tally.differs && tally.through >= through.max(head) {
            let (mut listings, mut read) = (Default::default(), Digest::default());
            let matches = match expected {
                None => false,
                Some(Expected::Nothing) => true,
                Some(Expected::Rows(keys, digest)) => {
                    self.table.scan(bucket.chain, keys, tally, |listing| {
                        read += listing.digest();
                        collect(&mut listings, listing);
                    })?;
                    read == digest
                }
            };
            // A cell also differs if its rows were archived meanwhile, so only the whole bucket shows damage.
            let proved = if matches { Some((listings, tally)) } else { self.compare(bucket, collect)? };
            if let Some((listings, tally)) = proved {
                return Ok(Found {
                    listings,
                    whole_after: (tally.through >= through.max(head)).then_some(tally.after),
                });
            }
        }
        Ok(Found { listings: self.table.listings(bucket.chain, key)?, whole_after: None })
    }

    /// Compares a shard's rows with their tallies afresh. If all match, gives the digest of those in some slots.
    pub(super) fn audit(&self, shard: Shard, archived: Slot, through: Slot) -> Result<Option<Digest>> {
        let add = |sum: &mut Digest, listing: &Listing| {
            if listing.location.slot <= through {
                *sum += listing.digest();
            }
        };
        let of_bucket = |bucket| {
            let (tally, _) = self.tally(bucket);
            if tally.after == archived && through <= tally.through {
                Ok(self.compare(bucket, add)?.map(|(sum, _)| sum))
            } else {
                Ok(None)
            }
        };
        Ok(buckets(shard).map(of_bucket).collect::<Result<Vec<_>>>()?.into_iter().sum())
    }

    fn tally(&self, bucket: Shard) -> (Tally, Slot) {
        let state = self.state.lock();
        (state.tallies.get(bucket), state.head)
    }

    /// Folds a bucket's listings. If they match its tally, gives the result with that tally, and keeps their cells.
    fn compare<T: Default>(
        &self,
        bucket: Shard,
        fold: impl Fn(&mut T, &Listing),
    ) -> Result<Option<(T, Tally)>> {
        loop {
            let (tally, head) = self.tally(bucket);
            let (mut cells, mut folded) = (Cells::new(tally), T::default());
            self.table.scan(bucket.chain, prefixes_in(bucket), tally, |listing| {
                cells.add(listing);
                fold(&mut folded, listing);
            })?;
            let mut state = self.state.lock();
            let now = state.tallies.0.entry(bucket).or_default();
            // Rows leave only after their tally has changed.
            if now.through < tally.through || now.differs {
                return Ok(None);
            } else if now.after != tally.after {
                continue;
            }
            if cells.digest() != tally.digest {
                // The rows of slots past the head are still to come.
                now.differs = tally.through <= head;
                return Ok(None);
            }
            state.cells.insert(bucket, cells);
            return Ok(Some((folded, tally)));
        }
    }

    /// Removes the rows that a shard's manifest has. Those that a crash leaves go the next time.
    pub fn prune(&self, shard: Shard, archived: Slot) -> Result<()> {
        self.discount(shard, archived)?;
        self.table.remove(shard, archived)
    }

    /// Takes the `archived` slots out of a shard's tallies. A row that was lost stays in, so its loss still shows.
    pub(super) fn discount(&self, shard: Shard, archived: Slot) -> Result<()> {
        for bucket in buckets(shard) {
            let (tally, _) = self.tally(bucket);
            if tally.follows(archived) && tally.after < archived {
                let (mut leaving, mut staying) =
                    (Digest::default(), Cells::new(Tally { after: archived, ..tally }));
                self.table.scan(bucket.chain, prefixes_in(bucket), tally, |listing| {
                    if listing.location.slot <= archived {
                        leaving += listing.digest()
                    } else {
                        staying.add(listing)
                    }
                })?;
                let mut state = self.state.lock();
                if [leaving, staying.digest()].into_iter().sum::<Digest>() == tally.digest {
                    state.cells.insert(bucket, staying);
                }
                state.tallies.0.entry(bucket).and_modify(|tally| {
                    tally.after = archived;
                    tally.digest -= leaving;
                });
            }
        }
        let _writing = self.writing.lock();
        self.save(|_| ())
    }

    /// Removes all of a shard.
    pub fn forget(&self, shard: Shard) -> Result<()> {
        self.state.lock().tallies.0.retain(|bucket, _| !shard.includes(*bucket));
        self.state.lock().cells.retain(|bucket, _| !shard.includes(*bucket));
        self.table.remove(shard, Slot::MAX)
    }

    /// For a shard that is about to be stored from the slot after `archived` on, where it is not `held` already.
    pub fn begin(&self, shard: Shard, archived: Slot, held: &[Shard]) {
        let new = buckets(shard).filter(|bucket| !bucket.is_covered_by(held));
        self.state.lock().tallies.0.extend(new.map(|bucket| (bucket, Tally::empty(archived))));
    }

    /// Whether some of a shard's slots after the `archived` ones must be stored again.
    pub fn needs_rebuild(&self, shard: Shard, archived: Slot) -> bool {
        self.slots_to_rebuild(shard, archived) > 0
    }

    pub fn slots_to_rebuild(&self, shard: Shard, archived: Slot) -> u64 {
        let state = self.state.lock();
        let left = |tally: Tally| match tally.follows(archived) {
            true => state.head.saturating_sub(tally.through),
            false => state.head.saturating_sub(archived).max(1),
        };
        state.tallies.of(shard).map(left).max().unwrap_or(0)
    }

    /// Starts such a shard's useless tallies again. Gives the last slot that all have counted, and the head's.
    pub(super) fn prepare_rebuild(&self, shard: Shard, archived: Slot) -> Result<(Slot, Slot)> {
        let (mut counted, mut damaged) = (Slot::MAX, 0);
        for bucket in buckets(shard) {
            let (tally, _) = self.tally(bucket);
            if !tally.follows(archived) {
                self.begin(bucket, archived, &[]);
            }
            // Other buckets keep their rows, so that those are still found meanwhile.
            if tally.differs {
                self.table.remove(bucket, Slot::MAX)?;
                damaged += 1;
            }
            counted = counted.min(if tally.follows(archived) { tally.through } else { archived });
        }
        if damaged > 0 {
            tracing::warn!(%shard, buckets = damaged, "the transaction index is damaged, and is rebuilt from the records");
            metrics::counter!("flotilla_chain_damaged_index_buckets_total").increment(damaged);
        }
        Ok((counted, self.state.lock().head))
    }
}
