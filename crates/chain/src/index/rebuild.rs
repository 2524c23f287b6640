//! Makes a shard's archived index again from the final records, one run at a time.

use super::{
    Archiver, Manifest, Row,
    upkeep::{Draft, united},
};
use crate::{INDEX_SLOTS, error::Failure, in_thread, ledger::block, transfer::final_record};
use flotilla_log::RecordReader;
use flotilla_protocol::{ChainSet, Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};

const RECORDS_AT_ONCE: usize = 4;

impl Archiver<'_> {
    /// Adds some of the slots up to `last` to a manifest that starts out empty.
    pub async fn rebuild(
        &self,
        shard: Shard,
        mut manifest: Manifest,
        last: Slot,
    ) -> Result<Manifest, Failure> {
        let slots = manifest.through + 1..=last.min(manifest.through + INDEX_SLOTS);
        let mut blocks = stream::iter(slots).map(|slot| self.rows_of(shard, slot)).buffered(RECORDS_AT_ONCE);
        let mut series = [Vec::new(), Vec::new()];
        while series.iter().all(|rows| rows.len() < self.chunk_rows)
            && let Some(block) = blocks.try_next().await?
        {
            series.iter_mut().zip(block).for_each(|(rows, more)| rows.extend(more));
            manifest.through += 1;
        }
        let mut drafts = <[Draft; 2]>::default();
        for (draft, rows) in drafts.iter_mut().zip(in_thread(|| Ok(series.map(united))).await?) {
            self.add(draft, rows).await?;
        }
        self.append(shard, manifest, drafts).await
    }

    /// For each series.
    async fn rows_of(&self, shard: Shard, slot: Slot) -> Result<[Vec<Row>; 2], Failure> {
        let (header, _) = final_record(self.log, slot).await.map_err(Failure::Log)?;
        let record = RecordReader::new(self.log.clone()).read(&header, ChainSet::only(shard.chain)).await?;
        let parts = Vec::from_iter(record.blocks.into_values().flatten());
        Ok(in_thread(move || Ok(block::read(&[shard], &[shard], slot, &parts).rows.into_series(slot)))
            .await?)
    }
}
