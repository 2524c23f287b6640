//! Takes a rebuild past records that have left the archive, or cannot be read.
//!
//! Their rows cannot be made again, so they are kept from the old manifest if that is proved. Otherwise the rebuild
//! waits for the records, and no transaction is called unknown meanwhile.

use super::{Archiver, Manifest, prefixes_in, upkeep::Draft};
use crate::error::Failure;
use flotilla_protocol::{Shard, Slot};
use std::collections::BTreeMap;

impl Archiver<'_> {
    /// The manifests end just before `slot`, whose record is there but cannot be read. It may yet be mended, so only rows
    /// that are proved stand in for it.
    pub(super) async fn pass_unreadable(
        &self,
        manifests: BTreeMap<Shard, Manifest>,
        slot: Slot,
        last: Slot,
        cause: Failure,
    ) -> Result<BTreeMap<Shard, Manifest>, Failure> {
        let Failure::Log(cause) = cause else { return Err(cause) };
        // Before version 4 of the rules, the log serves no record whose child is gone.
        if slot < self.log.status().await?.archived && self.log.is_moved_off(slot + 1).await? {
            return self.pass_moved_off(manifests, slot, last).await;
        }
        if manifests.keys().any(|shard| self.history.manifest(*shard).is_unproved) {
            return Err(Failure::Log(format!("{cause}; if record {slot} is damaged, put back a whole copy")));
        }
        self.keep_old_rows_of_all(manifests, slot).await
    }

    /// The manifests end just before `first`, which is moved off. They go on to the end of that gap, or to `last`.
    pub(super) async fn pass_moved_off(
        &self,
        manifests: BTreeMap<Shard, Manifest>,
        first: Slot,
        last: Slot,
    ) -> Result<BTreeMap<Shard, Manifest>, Failure> {
        let through = self.end_of_gap(first, last).await?;
        if let Some(shard) = manifests.keys().find(|shard| self.history.manifest(**shard).is_unproved) {
            return Err(Failure::Unusable(format!(
                "an earlier release may have lost rows of the index of {shard}; put back records {first} to {through}"
            )));
        }
        let passed = self.keep_old_rows_of_all(manifests, through).await?;
        tracing::warn!(
            first,
            through,
            "the archive lacks these records, so their rows of the index are kept"
        );
        Ok(passed)
    }

    /// It takes growing steps, so a few records that are left within a long gap may count as part of it.
    async fn end_of_gap(&self, first: Slot, last: Slot) -> Result<Slot, Failure> {
        let (mut end, mut step) = (first, 1);
        while step > 0 {
            let is_within = end + step <= last && self.log.is_moved_off(end + step).await?;
            (end, step) = if is_within { (end + step, 2 * step) } else { (end, step / 2) };
        }
        Ok(end)
    }

    async fn keep_old_rows_of_all(
        &self,
        mut manifests: BTreeMap<Shard, Manifest>,
        through: Slot,
    ) -> Result<BTreeMap<Shard, Manifest>, Failure> {
        for (shard, manifest) in &mut manifests {
            *manifest = self.keep_old_rows(*shard, std::mem::take(manifest), through).await?;
        }
        Ok(manifests)
    }

    async fn keep_old_rows(
        &self,
        shard: Shard,
        mut manifest: Manifest,
        through: Slot,
    ) -> Result<Manifest, Failure> {
        let (slots, keys) = (manifest.through + 1..=through, prefixes_in(shard));
        for (series, runs) in self.history.manifest(shard).within(shard).runs.into_iter().enumerate() {
            for run in runs {
                let (mut drafts, mut is_last) = (Draft::of_each_series(), false);
                for chunk in run.0 {
                    let (_, mut rows) = self.read(chunk).await?;
                    is_last |= rows.iter().flat_map(|row| &row.locations).any(|it| it.slot > through);
                    rows.retain_mut(|row| {
                        row.locations.retain(|location| slots.contains(&location.slot));
                        keys.contains(&row.key) && !row.locations.is_empty()
                    });
                    self.add(&mut drafts[series], rows).await?;
                }
                manifest = self.append(shard, manifest, drafts).await?;
                if is_last {
                    break;
                }
            }
        }
        Ok(Manifest { through, ..manifest })
    }
}
