//! Reads all of a run's table in order, in little memory. Every call blocks.

use crate::{
    Index, Result,
    rows::{Party, Sorted, Term, Transaction},
    run::Run,
    sorted::Footer,
};
use bytes::Bytes;
use std::{collections::VecDeque, ops::Range, vec};

const GROUPS_AT_ONCE: usize = 32;

pub struct Scan<'a, R> {
    index: &'a Index,
    run: &'a Run,
    unopened: Range<usize>,
    /// A file's number and footer, and its row groups that are still to be fetched.
    open: Option<(usize, Footer, Range<usize>)>,
    fetched: VecDeque<(usize, Bytes)>,
    rows: vec::IntoIter<R>,
}

impl Index {
    pub(crate) fn scan<'a, R: Sorted>(&'a self, run: &'a Run) -> Result<Scan<'a, R>> {
        let (unopened, (fetched, rows)) = (0..self.files::<R>(run)?.len(), Default::default());
        Ok(Scan { index: self, run, unopened, open: None, fetched, rows })
    }

    /// Fails unless every piece of the run is whole.
    pub(crate) fn check(&self, run: &Run) -> Result<()> {
        self.scan::<Transaction>(run)?.finish()?;
        self.scan::<Term>(run)?.finish()?;
        self.scan::<Party>(run)?.finish()
    }
}

impl<R: Sorted> Scan<'_, R> {
    /// After a request has failed, it can be called again.
    pub fn next(&mut self) -> Result<Option<R>> {
        let Self { index, run, .. } = *self;
        loop {
            if let Some(row) = self.rows.next() {
                return Ok(Some(row));
            }
            match (&mut self.open, self.fetched.pop_front()) {
                (Some((_, footer, _)), Some((nth, bytes))) => {
                    let rows = footer.rows(nth, bytes, &index.params)?;
                    self.rows = rows.ok_or_else(|| index.damaged(run))?.into_iter();
                }
                (Some((file, footer, left)), None) if left.start < left.end => {
                    let batch = left.start..left.end.min(left.start + GROUPS_AT_ONCE);
                    let groups = &footer.groups[batch.clone()];
                    // Each filter follows its row group.
                    let all = groups[0].columns.range.start..groups[groups.len() - 1].filter.range.end;
                    let bytes = index.runtime.block_on(index.read::<R>(run, *file, all.clone()))?;
                    left.start = batch.end;
                    for (nth, group) in batch.zip(groups) {
                        let [columns, filter] =
                            [&group.columns, &group.filter].map(|it| it.cut(all.start, &bytes));
                        let whole = filter.and_then(|filter| group.filter.check(&filter)).and(columns);
                        self.fetched.push_back((nth, whole.ok_or_else(|| index.damaged(run))?));
                    }
                }
                _ => {
                    let Some(file) = self.unopened.clone().next() else { return Ok(None) };
                    let footer = index.runtime.block_on(index.footer::<R>(run, file))?;
                    let groups = 0..footer.groups.len();
                    (self.open, self.unopened.start) = (Some((file, footer, groups)), file + 1);
                }
            }
        }
    }

    fn finish(mut self) -> Result<()> {
        while self.next()?.is_some() {}
        Ok(())
    }
}
