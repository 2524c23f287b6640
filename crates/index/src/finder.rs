//! Finds rows in one table of a run, and reads only the pieces that may have them.

use crate::{
    Index, Result,
    rows::{Sorted, Spot},
    run::Run,
    sorted::{Bounds, Filter, Footer, Group},
};
use alloy_primitives::B256;
use flotilla_protocol::{ChainSet, Slot};
use flotilla_view::{SizedCache, sized_cache};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// For each kind of piece of each table.
const CACHED_BYTES: u64 = 64 << 20;
/// In one run.
const READS_AT_ONCE: usize = 8;

/// Some chains' blocks in each of some slots.
pub type Blocks = BTreeMap<Slot, ChainSet>;

#[derive(Clone)]
pub struct Wanted<'a> {
    /// Any of these, which are in order.
    pub keys: &'a [B256],
    pub detail: Option<u32>,
    pub slots: RangeInclusive<Slot>,
    pub chains: ChainSet,
    /// If it is given, only these blocks.
    pub among: Option<&'a Blocks>,
}

/// Its caches go by hashes, so they outlast any change of the store.
pub struct Finder<R> {
    index: Arc<Index>,
    footers: SizedCache<B256, Arc<Footer>>,
    filters: SizedCache<B256, Arc<Filter>>,
    groups: SizedCache<B256, Arc<[R]>>,
}

impl Wanted<'_> {
    fn keys_in(&self, keys: &RangeInclusive<B256>) -> &[B256] {
        let from = &self.keys[self.keys.partition_point(|key| key < keys.start())..];
        &from[..from.partition_point(|key| key <= keys.end())]
    }

    fn may_be_in(&self, Bounds { slots, chains, keys, details }: &Bounds) -> bool {
        let slots = *slots.start().max(self.slots.start())..=*slots.end().min(self.slots.end());
        let has_chain = |set: ChainSet| set.iter().any(|chain| chains.contains(&chain));
        !self.keys_in(keys).is_empty()
            && !slots.is_empty()
            && self.detail.is_none_or(|detail| details.contains(&detail))
            && has_chain(self.chains)
            && self.among.is_none_or(|blocks| blocks.range(slots).any(|(_, set)| has_chain(*set)))
    }

    fn has(&self, Spot { slot, chain, key, detail }: Spot) -> bool {
        self.keys.binary_search(&key).is_ok()
            && self.slots.contains(&slot)
            && self.detail.is_none_or(|wanted| wanted == detail)
            && self.chains.contains(chain)
            && self.among.is_none_or(|blocks| blocks.get(&slot).is_some_and(|set| set.contains(chain)))
    }
}

impl<R: Sorted> Finder<R> {
    pub fn new(index: Arc<Index>) -> Self {
        let (footers, filters, groups) =
            (sized_cache(CACHED_BYTES), sized_cache(CACHED_BYTES), sized_cache(CACHED_BYTES));
        Self { index, footers, filters, groups }
    }

    async fn footer(&self, run: &Run, file: usize) -> Result<Arc<Footer>> {
        let read = async {
            let footer = self.index.footer::<R>(run, file).await?;
            let bytes = footer.bytes();
            Result::<_>::Ok((footer.into(), bytes))
        };
        Ok(self.footers.get_or_insert_async(&self.index.files::<R>(run)?[file].rows, read).await?.0)
    }

    /// The row groups whose statistics allow what is wanted, last first: each one's file, footer and number.
    fn groups<'a>(
        &'a self,
        run: &'a Run,
        files: Vec<usize>,
        wanted: &'a Wanted,
    ) -> impl Stream<Item = Result<(usize, Arc<Footer>, usize)>> {
        let in_file = async move |file| {
            let footer = self.footer(run, file).await?;
            let groups =
                (0..footer.groups.len()).rev().filter(|nth| wanted.may_be_in(&footer.groups[*nth].bounds));
            Result::<_>::Ok(stream::iter(Vec::from_iter(groups.map(|nth| Ok((file, footer.clone(), nth))))))
        };
        stream::iter(files.into_iter().rev())
            .map(move |file| async move { in_file(file).await })
            .buffered(READS_AT_ONCE)
            .try_flatten()
    }

    fn files(&self, run: &Run, wanted: &Wanted) -> Result<Vec<usize>> {
        let files = self.index.files::<R>(run)?;
        Ok((0..files.len()).filter(|nth| wanted.may_be_in(&files[*nth].bounds)).collect())
    }

    /// At most how many row groups [`Self::find`] reads. A file of one key alone is not opened for this.
    pub async fn cost(&self, run: &Run, wanted: &Wanted<'_>) -> Result<usize> {
        let all = self.index.files::<R>(run)?;
        let (solid, mixed): (Vec<_>, _) = self.files(run, wanted)?.into_iter().partition(|nth| {
            let Bounds { keys, slots, .. } = &all[*nth].bounds;
            keys.start() == keys.end()
                && wanted.slots.contains(slots.start())
                && wanted.slots.contains(slots.end())
        });
        let solid = solid.into_iter().map(|nth| all[nth].groups as usize).sum();
        self.groups(run, mixed, wanted).try_fold(solid, async |sum, _| Ok(sum + 1)).await
    }

    /// Each row group's wanted rows, the last first. It reads a few groups ahead.
    pub fn find<'a>(
        &'a self,
        run: &'a Run,
        wanted: &'a Wanted,
    ) -> Result<impl Stream<Item = Result<Vec<R>>>> {
        let read = move |(file, footer, nth): (_, Arc<Footer>, _)| async move {
            let found = self.in_group(run, file, &footer, nth, wanted).await;
            // The file may have been mended, by a release that writes other bytes.
            if found.as_ref().is_err_and(|error| error.is_loss()) {
                self.footers.remove(&self.index.files::<R>(run)?[file].rows);
            }
            found
        };
        Ok(self.groups(run, self.files(run, wanted)?, wanted).map_ok(read).try_buffered(READS_AT_ONCE))
    }

    async fn in_group(
        &self,
        run: &Run,
        file: usize,
        footer: &Footer,
        nth: usize,
        wanted: &Wanted<'_>,
    ) -> Result<Vec<R>> {
        let (index, Group { bounds, columns, filter }) = (&self.index, &footer.groups[nth]);
        let keys = wanted.keys_in(&bounds.keys);
        let has_key =
            [bounds.keys.start(), bounds.keys.end()].iter().any(|end| keys.binary_search(end).is_ok());
        if !has_key {
            let read = async {
                let bytes = index.read::<R>(run, file, filter.range.clone()).await?;
                let filter = Filter::decode(filter, &bytes)?.ok_or_else(|| index.damaged(run))?;
                Result::<_>::Ok((filter.into(), bytes.len()))
            };
            let (filter, _) = self.filters.get_or_insert_async(&filter.hash, read).await?;
            if !keys.iter().any(|key| filter.may_have::<R>(key)) {
                return Ok(Vec::new());
            }
        }
        let read = async {
            let bytes = index.read::<R>(run, file, columns.range.clone()).await?;
            let rows = footer.rows::<R>(nth, bytes, &index.params)?.ok_or_else(|| index.damaged(run))?;
            let bytes = size_of_val(&rows[..]);
            Result::<_>::Ok((rows.into(), bytes))
        };
        let (rows, _) = self.groups.get_or_insert_async(&columns.hash, read).await?;
        let from = &rows[rows.partition_point(|row| row.spot().key < keys[0])..];
        let near = from.iter().take_while(|row| row.spot().key <= keys[keys.len() - 1]);
        Ok(near.filter(|row| wanted.has(row.spot())).copied().collect())
    }
}
