//! The part of the index that is in the database, and the proof that none of it is missing.
//!
//! The database can lose rows in silence. So the [tallies](super::tally) are in a file of their own, which is synced
//! before each head. A bucket is compared with its tally at its first lookup after a start, and whenever its rows are
//! archived. One that differs, or whose tally is lost or behind, is [rebuilt](super::rebuild).

use super::{
    table::Table,
    tally::{Digest, Tallies, Tally, buckets},
};
use crate::{
    error::{At, Result},
    files,
    ledger::block::Rows,
};
use fjall::OwnedWriteBatch;
use flotilla_protocol::{Shard, Slot};
use parking_lot::Mutex;
use std::{fs::File, path::PathBuf};

pub struct Recent {
    pub table: Table,
    file: PathBuf,
    /// Held while rows are added or the file is written. Lookups do not wait for it.
    writing: Mutex<()>,
    state: Mutex<State>,
}

struct State {
    tallies: Tallies,
    /// The database's newest slot. A crash or damage can leave tallies ahead of it.
    head: Slot,
}

impl Recent {
    pub fn open(table: Table, file: PathBuf, head: Slot) -> Self {
        let packed = File::open(&file).at(&file).and_then(|opened| files::read_footer(&opened, &file));
        if let Err(cause) = &packed
            && head > 0
        {
            tracing::info!(%cause, "the transaction index has no tallies, so it is rebuilt from the records");
        }
        let state = State { tallies: Tallies::unpack(packed.unwrap_or_default()), head };
        Self { table, file, writing: Mutex::default(), state: state.into() }
    }

    /// Commits a batch with the rows of some blocks. `head` is the slot of the head that it writes.
    pub fn commit(&self, mut batch: OwnedWriteBatch, blocks: &[Rows], head: Option<Slot>) -> Result<()> {
        let digests = Vec::from_iter(blocks.iter().flat_map(Rows::digests));
        let count = |tallies: &mut Tallies| {
            digests.iter().for_each(|&(bucket, slot, digest)| tallies.count(bucket, slot, digest));
        };
        let _writing = self.writing.lock();
        blocks.iter().try_for_each(|rows| self.table.insert(&mut batch, rows))?;
        if head.is_some() {
            self.save(count)?;
        }
        batch.commit()?;
        let mut state = self.state.lock();
        count(&mut state.tallies);
        state.head = head.unwrap_or(state.head);
        Ok(())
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

    /// Whether the database has all of a bucket's rows after the `archived` slots, up to `through` at least.
    pub fn is_whole(&self, bucket: Shard, archived: impl Fn() -> Slot, through: Slot) -> Result<bool> {
        // A manifest moves on before its tallies do.
        let ((tally, head), archived) = (self.tally(bucket), archived());
        if !tally.follows(archived) || tally.through < through.max(head) {
            return Ok(false);
        }
        Ok(tally.matched == Some(true) || self.compare(bucket, archived)?.is_some())
    }

    /// Compares a shard's rows with their tallies afresh. If all match, gives the digest of those in some slots.
    pub(super) fn audit(&self, shard: Shard, archived: Slot, through: Slot) -> Result<Option<Digest>> {
        let of_bucket = |bucket| {
            let (tally, _) = self.tally(bucket);
            if tally.after == archived && through <= tally.through {
                self.compare(bucket, through)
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

    /// If a bucket's rows match its tally, gives the digest of those up to `split`.
    fn compare(&self, bucket: Shard, split: Slot) -> Result<Option<Digest>> {
        loop {
            let (tally, head) = self.tally(bucket);
            let found = self.table.digests(bucket, |slot| tally.has(slot), split)?;
            let matches = found.into_iter().sum::<Digest>() == tally.digest;
            let mut state = self.state.lock();
            let now = state.tallies.0.entry(bucket).or_default();
            // Rows leave only after their tally has changed.
            if now.through < tally.through || now.matched == Some(false) {
                return Ok(None);
            } else if now.after != tally.after {
                continue;
            }
            // The rows of slots past the head are still to come.
            if matches || tally.through <= head {
                now.matched = Some(matches);
            }
            return Ok(matches.then_some(found[0]));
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
                let [leaving, _] = self.table.digests(bucket, |slot| tally.has(slot), archived)?;
                self.state.lock().tallies.0.entry(bucket).and_modify(|tally| {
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
        self.table.remove(shard, Slot::MAX)
    }

    /// For a shard that is about to be stored from the slot after `archived` on, where it is not `held` already.
    pub fn begin(&self, shard: Shard, archived: Slot, held: &[Shard]) {
        let new = buckets(shard).filter(|bucket| !bucket.is_covered_by(held));
        self.state.lock().tallies.0.extend(new.map(|bucket| (bucket, Tally::empty(archived))));
    }

    /// Whether some of a shard's slots after the `archived` ones must be stored again.
    pub fn needs_rebuild(&self, shard: Shard, archived: Slot) -> bool {
        let state = self.state.lock();
        let mut tallies = buckets(shard).map(|bucket| state.tallies.get(bucket));
        tallies.any(|tally| !tally.follows(archived) || tally.through < state.head)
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
            if tally.matched == Some(false) {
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
