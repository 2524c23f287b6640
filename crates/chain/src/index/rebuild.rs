//! Makes the index again from the final records, some slots at a time. Each record is read once for all shards.

use super::{
    Archiver, Manifest, Row,
    upkeep::{Draft, united},
};
use crate::{
    INDEX_SLOTS,
    error::{Failure, Result},
    in_thread,
    ledger::block::{self, Rows},
    transfer::final_record,
};
use flotilla_log::RecordReader;
use flotilla_protocol::{Shard, Slot};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::{collections::BTreeMap, pin::pin};

const RECORDS_AT_ONCE: usize = 4;

impl Archiver<'_> {
    /// Stores some of the slots that these shards' tallies lack, beginning with the shards that lack the most.
    pub async fn rebuild_recent(&self, shards: Vec<Shard>) -> Result<(), Failure> {
        let history = self.history.clone();
        let prepare =
            move |shard| Ok((history.index.prepare_rebuild(shard, history.manifest(shard).through)?, shard));
        let progress: Vec<_> = in_thread(move || shards.into_iter().map(prepare).collect()).await?;
        let Some(((after, head), _)) = progress.iter().min().copied() else { return Ok(()) };
        let lacking =
            |slot| progress.iter().filter(|((counted, _), _)| *counted < slot).map(|it| it.1).collect();
        let mut slots = pin!(self.blocks(after, head, lacking));
        let (mut blocks, mut rows) = (Vec::new(), 0);
        while rows < self.chunk_rows
            && let Some(more) = slots.try_next().await?
        {
            rows += more.iter().map(Rows::len).sum::<usize>();
            blocks.push(more);
        }
        let history = self.history.clone();
        Ok(in_thread(move || blocks.iter().try_for_each(|slot| history.store_again(slot))).await?)
    }

    /// Adds some of the slots up to `last` to manifests that start out empty, and all end at `after`.
    pub async fn rebuild_archived(
        &self,
        mut manifests: BTreeMap<Shard, Manifest>,
        after: Slot,
        last: Slot,
    ) -> Result<BTreeMap<Shard, Manifest>, Failure> {
        if after < last && self.log.is_moved_off(after + 1).await? {
            return self.pass_moved_off(manifests, after + 1, last).await;
        }
        let shards = Vec::from_iter(manifests.keys().copied());
        let mut slots = pin!(self.blocks(after, last, |_| shards.clone()));
        let (mut series, mut rows, mut through) = (BTreeMap::<Shard, [Vec<Row>; 2]>::new(), 0, after);
        while rows < self.chunk_rows
            && let Some(blocks) = slots.next().await
        {
            let blocks = match blocks {
                // The next step begins at this record, which may be moved off.
                Err(_) if through > after => break,
                Err(cause) => return self.pass_unreadable(manifests, after + 1, last, cause).await,
                Ok(blocks) => blocks,
            };
            for block in &blocks {
                for &shard in &block.shards {
                    let series = series.entry(shard).or_default().iter_mut();
                    series.zip(block.series(shard)).for_each(|(rows, more)| rows.extend(more));
                }
                rows += block.len();
            }
            through += 1;
        }
        for (shard, series) in series {
            let mut drafts = Draft::of_each_series();
            for (draft, rows) in drafts.iter_mut().zip(in_thread(|| Ok(series.map(united))).await?) {
                self.add(draft, rows).await?;
            }
            let manifest = Manifest { through, ..manifests.remove(&shard).expect("its rows were read") };
            manifests.insert(shard, self.append(shard, manifest, drafts).await?);
        }
        Ok(manifests)
    }

    /// For each of some slots after `after` and up to `last`, the rows of the shards that are `wanted` in it.
    fn blocks(
        &self,
        after: Slot,
        last: Slot,
        wanted: impl Fn(Slot) -> Vec<Shard>,
    ) -> impl Stream<Item = Result<Vec<Rows>, Failure>> {
        let slots = stream::iter(after + 1..=last.min(after + INDEX_SLOTS));
        slots.map(move |slot| self.rows_of(wanted(slot), slot)).buffered(RECORDS_AT_ONCE)
    }

    async fn rows_of(&self, mut shards: Vec<Shard>, slot: Slot) -> Result<Vec<Rows>, Failure> {
        let (header, _) = final_record(self.log, slot).await.map_err(Failure::Log)?;
        let chains = shards.iter().map(|shard| shard.chain).collect();
        let record = RecordReader::new(self.log.clone()).read(&header, chains).await?;
        shards.sort();
        let read =
            move |shards: &[Shard]| block::read(shards, shards, slot, &record.blocks[&shards[0].chain]).rows;
        Ok(in_thread(move || Ok(shards.chunk_by(|a, b| a.chain == b.chain).map(read).collect())).await?)
    }
}
