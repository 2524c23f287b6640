//! Moves rows from the database to the archive, merges runs, and keeps the smallest on this disk.
//!
//! The copies of a shard usually make the same chunks, and the archive then keeps each once.

use super::{
    Digest, Manifest, Row, Series,
    filter::Filter,
    lending::borrow_filter,
    prefixes_in,
    run::{Chunk, ROW_BYTES, Run},
};
use crate::{
    error::{At, Failure},
    files::{self, StoreDir},
    history::History,
    in_thread,
};
use bytes::Bytes;
use flotilla_log::{LogClient, LogError};
use flotilla_net::Peer;
use flotilla_protocol::{Shard, Slot};
use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    fs,
};

/// A run is merged with the later ones once those are this many times as large. So four of a size make one.
const MERGE_RATIO: u64 = 3;
/// A run's first chunks go straight to the disk as well. It may be over its budget by these for a while.
const CHUNKS_KEPT_AS_WRITTEN: usize = 32;
/// How many missing filters are made between two turns of other work.
const FILTERS_AT_ONCE: usize = 8;

pub struct Archiver<'a> {
    pub log: &'a LogClient,
    pub history: &'a History,
    pub dir: &'a StoreDir,
    /// Tests lower it from [`CHUNK_ROWS`](super::CHUNK_ROWS).
    pub chunk_rows: usize,
    /// Whether it keeps a [`Filter`] of each chunk.
    pub has_filters: bool,
    /// The shards that are known to have lost a chunk. Their newer runs are merged without the run that has it.
    pub damaged: BTreeSet<Shard>,
}

/// A run that is being written.
pub(super) struct Draft {
    series: Series,
    run: Run,
    /// Of the rows in `run`.
    written: Digest,
    rows: Vec<Row>,
}

impl Draft {
    fn new(series: Series) -> Self {
        Self { series, run: Run::default(), written: Digest::default(), rows: Vec::new() }
    }

    pub(super) fn of_each_series() -> [Self; 2] {
        [Series::Entries, Series::Drops].map(Self::new)
    }

    fn digest(&self) -> Digest {
        [self.written, Digest::of_rows(self.series, &self.rows)].into_iter().sum()
    }
}

impl Archiver<'_> {
    /// Writes a shard's rows up to `through` to the archive, and gives the manifest that has them. `None` if they do
    /// not match their tallies.
    pub async fn extend(&self, shard: Shard, through: Slot) -> Result<Option<Manifest>, Failure> {
        let (manifest, index) = (self.history.manifest(shard).within(shard), self.history.index.clone());
        let archived = manifest.through;
        let audit =
            move || index.discount(shard, archived).and_then(|()| index.audit(shard, archived, through));
        let Some(expected) = in_thread(audit).await? else { return Ok(None) };
        let (mut drafts, mut last) = (Draft::of_each_series(), None);
        loop {
            let (index, most) = (self.history.index.clone(), self.chunk_rows);
            let rows = in_thread(move || index.table.rows(shard, last, archived + 1..=through, most)).await?;
            last = rows.iter().filter_map(|rows| rows.last()).map(|row| row.key).max();
            if last.is_none() {
                break;
            }
            for (draft, rows) in drafts.iter_mut().zip(rows) {
                self.add(draft, rows).await?;
            }
        }
        if drafts.iter().map(Draft::digest).sum::<Digest>() != expected {
            return Ok(None);
        }
        self.append(shard, Manifest { through, ..manifest }, drafts).await.map(Some)
    }

    /// One manifest for parts that are in order, and archived through the same slot. They may share chunks, so each
    /// one's rows are written again.
    pub async fn join(&self, parts: &[Shard]) -> Result<Manifest, Failure> {
        let mut joined = Manifest { through: self.history.manifest(parts[0]).through, ..Manifest::default() };
        for series in [Series::Entries, Series::Drops] {
            let mut run = Run::default();
            for &part in parts {
                let own = self.history.manifest(part).within(part);
                assert!(own.through == joined.through && !own.is_unproved);
                run.0.extend(self.merge(part, series, own.runs[series as usize].clone()).await?.0);
            }
            joined.runs[series as usize].extend((run.rows() > 0).then_some(run));
        }
        Ok(joined)
    }

    /// Adds a run to each series.
    pub(super) async fn append(
        &self,
        shard: Shard,
        mut manifest: Manifest,
        drafts: [Draft; 2],
    ) -> Result<Manifest, Failure> {
        for (runs, draft) in manifest.runs.iter_mut().zip(drafts) {
            let series = draft.series;
            runs.push(self.finish(draft).await?);
            runs.retain(|run| run.rows() > 0);
            let mut settled = 0;
            while let Some(skipped) = first_to_merge(&Vec::from_iter(runs[settled..].iter().map(Run::rows))) {
                let first = settled + skipped;
                match self.merge(shard, series, runs[first..].into()).await {
                    Err(Failure::LostChunk(chunk)) if self.may_be_lost(shard, &chunk) => settled = first + 1,
                    merged => {
                        runs.splice(first.., [merged?]);
                        break;
                    }
                }
            }
        }
        Ok(manifest)
    }

    fn may_be_lost(&self, shard: Shard, chunk: &Chunk) -> bool {
        self.damaged.contains(&shard) && self.history.manifest(shard).has(chunk)
    }

    /// Gives the archive those of a shard's chunks that it lacks and this disk has, as after it was replaced.
    pub async fn restock(&self, shard: Shard) -> Result<(), Failure> {
        for &chunk in Vec::from_iter(self.history.manifest(shard).within(shard).chunks()) {
            let (name, is_whole) = (chunk.object(), |bytes: &[u8]| chunk.has_directory(bytes));
            match self.log.get_object(&name, Some(chunk.directory()), is_whole).await {
                Err(LogError::ObjectLost(_)) => match self.read(chunk).await {
                    Err(Failure::LostChunk(_)) if self.may_be_lost(shard, &chunk) => {}
                    read => self.log.put_object(&name, read?.0).await?,
                },
                found => drop(found?),
            }
        }
        Ok(())
    }

    /// Holds one chunk of each run at a time.
    async fn merge(&self, shard: Shard, series: Series, runs: Vec<Run>) -> Result<Run, Failure> {
        let mut inputs =
            Vec::from_iter(runs.into_iter().map(|run| (VecDeque::from(run.0), Vec::<Row>::new())));
        let (mut draft, mut read, keys) = (Draft::new(series), Digest::default(), prefixes_in(shard));
        loop {
            for (chunks, rows) in &mut inputs {
                if rows.is_empty()
                    && let Some(chunk) = chunks.pop_front()
                {
                    *rows = self.read(chunk).await?.1;
                    read += Digest::of_rows(series, rows.iter().filter(|row| keys.contains(&row.key)));
                }
            }
            let Some(bound) = inputs.iter().filter_map(|(_, rows)| Some(rows.last()?.key)).min() else {
                assert_eq!(draft.digest(), read, "a merge changed the rows of {shard}");
                return self.finish(draft).await;
            };
            let keys = keys.clone();
            let merge = move || {
                let mut merged = Vec::new();
                for (_, rows) in &mut inputs {
                    let below = rows.partition_point(|row| row.key <= bound);
                    merged.extend(rows.drain(..below).filter(|row| keys.contains(&row.key)));
                }
                Ok((inputs, united(merged)))
            };
            let merged;
            (inputs, merged) = in_thread(merge).await?;
            self.add(&mut draft, merged).await?;
        }
    }

    pub(super) async fn add(&self, draft: &mut Draft, rows: Vec<Row>) -> Result<(), Failure> {
        draft.rows.extend(rows);
        while draft.rows.len() >= self.chunk_rows {
            self.write(draft).await?;
        }
        Ok(())
    }

    async fn finish(&self, mut draft: Draft) -> Result<Run, Failure> {
        if !draft.rows.is_empty() {
            self.write(&mut draft).await?;
        }
        Ok(draft.run)
    }

    async fn write(&self, draft: &mut Draft) -> Result<(), Failure> {
        let rows = Vec::from_iter(draft.rows.drain(..draft.rows.len().min(self.chunk_rows)));
        let series = draft.series;
        let ((chunk, bytes), digest, rows) =
            in_thread(move || Ok((Chunk::encode(&rows), Digest::of_rows(series, &rows), rows))).await?;
        draft.written += digest;
        self.log.put_object(&chunk.object(), bytes.clone()).await?;
        if self.has_filters {
            self.make_filter(chunk, rows).await?;
        }
        draft.run.0.push(chunk);
        if draft.run.0.len() <= CHUNKS_KEPT_AS_WRITTEN {
            self.keep(chunk, bytes).await?;
        }
        Ok(())
    }

    /// A checked chunk, from this disk or else from the archive.
    pub async fn read(&self, chunk: Chunk) -> Result<(Bytes, Vec<Row>), Failure> {
        let (path, open) =
            (self.dir.chunk(chunk.id), move |bytes: Bytes| chunk.decode(&bytes).map(|rows| (bytes, rows)));
        if let Some(read) =
            in_thread(move || Ok(fs::read(path).ok().and_then(|bytes| open(bytes.into())))).await?
        {
            return Ok(read);
        }
        let read = match self.log.get_object(&chunk.object(), None, |bytes| chunk.is(bytes)).await {
            Err(LogError::ObjectLost(_)) => None,
            bytes => {
                let bytes = bytes?;
                in_thread(move || Ok(open(bytes))).await?
            }
        };
        read.ok_or(Failure::LostChunk(chunk))
    }

    /// It is not synced. Readers check it, and one that a crash tore only sends them to the archive.
    async fn keep(&self, chunk: Chunk, bytes: Bytes) -> Result<(), Failure> {
        let path = self.dir.chunk(chunk.id);
        let draft = path.with_extension("draft");
        Ok(in_thread(move || fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, &path)).at(&path))
            .await?)
    }

    async fn make_filter(&self, chunk: Chunk, rows: Vec<Row>) -> Result<(), Failure> {
        let encode = move || Ok(Filter::of(&chunk).encode(rows.iter().map(|row| &row.key)));
        self.keep_filter(chunk, in_thread(encode).await?.into()).await
    }

    /// It is synced, since it cannot be made again once its chunk is lost.
    async fn keep_filter(&self, chunk: Chunk, bytes: Bytes) -> Result<(), Failure> {
        let path = self.dir.filter(chunk.id);
        let keep = move || {
            let draft = path.with_extension("draft");
            fs::write(&draft, bytes).at(&draft)?;
            files::sync(&draft).and_then(|()| files::replace(&draft, &path))
        };
        Ok(in_thread(keep).await?)
    }

    /// Removes the filters that no manifest or rebuild needs, and makes some that are missing, as after an upgrade or
    /// a copy. Other `copies` of the shards may have those of lost chunks. Says whether more are missing.
    pub async fn tend_filters(&self, shards: &[Shard], mut copies: Vec<Peer>) -> Result<bool, Failure> {
        let (history, dir, shards) = (self.history.clone(), self.dir.clone(), shards.to_vec());
        let absent = in_thread(move || {
            let mut wanted = Vec::new();
            for shard in shards {
                wanted.extend(history.manifest(shard).within(shard).chunks());
                wanted.extend(history.draft(shard)?.chunks());
            }
            let paths: HashSet<_> = wanted.iter().map(|chunk: &Chunk| dir.filter(chunk.id)).collect();
            files::retain(&dir.filters(), |path| paths.contains(path))?;
            wanted.retain(|chunk| !dir.filter(chunk.id).exists());
            Ok(wanted)
        });
        let (absent, mut made) = (absent.await?, 0);
        for chunk in absent.into_iter().filter(|_| self.has_filters) {
            match self.read(chunk).await {
                Err(Failure::LostChunk(_)) if self.is_of_damaged(&chunk) => {
                    match borrow_filter(&mut copies, &chunk).await {
                        Some(bytes) => self.keep_filter(chunk, bytes).await?,
                        None => continue,
                    }
                }
                read => self.make_filter(chunk, read?.1).await?,
            }
            made += 1;
            if made == FILTERS_AT_ONCE {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_of_damaged(&self, chunk: &Chunk) -> bool {
        self.damaged.iter().any(|&shard| self.may_be_lost(shard, chunk))
    }

    /// Leaves on this disk the chunks of the smallest runs that fit in `bytes`. Each saves a miss the same reads.
    pub async fn tend_cache(&self, shards: &[Shard], bytes: u64) -> Result<(), Failure> {
        let manifests =
            Vec::from_iter(shards.iter().map(|&shard| self.history.manifest(shard).within(shard)));
        let runs = [Series::Drops, Series::Entries].into_iter().flat_map(|series| {
            let mut runs =
                Vec::from_iter(manifests.iter().flat_map(|manifest| &manifest.runs[series as usize]));
            runs.sort_by_cached_key(|run| run.rows());
            runs
        });
        // The parts of a shard that was split share some chunks.
        let (mut total, mut seen) = (0, HashSet::new());
        let chunks = runs.flat_map(|run| run.0.clone()).filter(|chunk| seen.insert(chunk.id));
        let wanted = Vec::from_iter(chunks.take_while(|chunk| {
            total += u64::from(chunk.rows) * ROW_BYTES;
            total <= bytes
        }));
        let dir = self.dir.clone();
        let absent = in_thread(move || {
            let paths: HashSet<_> = wanted.iter().map(|chunk| dir.chunk(chunk.id)).collect();
            files::retain(&dir.chunks(), |path| paths.contains(path))?;
            Ok(Vec::from_iter(wanted.into_iter().filter(|chunk| !dir.chunk(chunk.id).exists())))
        });
        for chunk in absent.await? {
            if !self.is_of_damaged(&chunk) {
                self.keep(chunk, self.read(chunk).await?.0).await?;
            }
        }
        Ok(())
    }
}

/// Sorts rows that are oldest first, and makes one of those that share a key.
pub(super) fn united(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by_key(|row| row.key);
    rows.dedup_by(|later, kept| {
        (later.key == kept.key).then(|| kept.locations.append(&mut later.locations)).is_some()
    });
    rows
}

/// Given the sizes of runs, oldest first. The runs from there on are to become one.
fn first_to_merge(rows: &[u64]) -> Option<usize> {
    // A little short of the ratio is enough, or chance would put off half of all merges.
    (0..rows.len()).find(|&at| rows[at + 1..].iter().sum::<u64>() * 8 >= rows[at] * MERGE_RATIO * 7)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_runs_stays_few_and_each_row_is_written_a_few_times() {
        let (mut runs, mut written, mut most) = (Vec::new(), 0, 0);
        for _ in 0..50_000 {
            runs.push(rand::random_range(500..1500));
            if let Some(first) = first_to_merge(&runs) {
                let merged = runs.drain(first..).sum();
                runs.push(merged);
                written += merged;
            }
            most = most.max(runs.len());
        }
        assert!(most <= 30, "{most} runs");
        assert!(written <= 9 * runs.iter().sum::<u64>(), "{written} rows written");
    }
}
