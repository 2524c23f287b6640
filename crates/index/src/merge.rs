//! Merges runs, so that a search reads at most 15 of each level. Every call blocks.
//!
//! A slot's own files are never deleted, and every merged run can be made again from those. Its name and rows follow
//! from its slots, and its manifest is written last. So any number of mergers may work at once, and stop anywhere.

use crate::{
    Error, Index, Result,
    error::unless_lost,
    rows::{Party, Sorted, Term, Transaction},
    run::{Files, Point, Run, Span, TOP_LEVEL},
    sorted::{File, GROUP_ROWS},
};
use flotilla_protocol::Slot;
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    convert::Infallible,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};
use tokio::sync::watch;

/// Part of the format, since two mergers must cut a run alike.
const FILE_ROWS: usize = 128 * GROUP_ROWS;
/// A long merge makes a million requests, so one that fails must not start it again.
const TRIES: u32 = 300;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Merger {
    index: Arc<Index>,
    /// By level. Whoever merges holds one, and a thread that needs the same run then finds it done.
    turns: [Mutex<()>; TOP_LEVEL as usize + 1],
    tries: u32,
}

impl Merger {
    pub fn new(index: Arc<Index>) -> Self {
        Self { index, turns: Default::default(), tries: TRIES }
    }

    #[cfg(test)]
    pub fn with_tries(self, tries: u32) -> Self {
        Self { tries, ..self }
    }

    fn patiently<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        for _ in 1..self.tries {
            match attempt() {
                Err(Error::Store(error)) if error.may_pass() => tracing::warn!(%error, "a merge waits"),
                outcome => return outcome,
            }
            thread::sleep(RETRY_PAUSE);
        }
        attempt()
    }

    /// Keeps up with `head` until its sender is dropped. Each level has a thread, since a long run takes hours.
    /// At first it reads all of the runs that end at `doubted` or later, and mends them. The channel closes after that.
    pub fn spawn(self, head: watch::Receiver<Slot>, doubted: Option<Slot>) -> mpsc::Receiver<Infallible> {
        let (merger, (mending, mended)) = (Arc::new(self), mpsc::channel());
        for level in 1..=TOP_LEVEL {
            let (merger, head, doubt) =
                (merger.clone(), head.clone(), doubted.map(|from| (from, mending.clone())));
            thread::spawn(move || merger.follow(level, head, doubt));
        }
        mended
    }

    fn follow(
        &self,
        level: u8,
        mut head: watch::Receiver<Slot>,
        mut doubt: Option<(Slot, mpsc::Sender<Infallible>)>,
    ) {
        let mut done = None;
        while self.index.runtime.block_on(head.changed()).is_ok() {
            let head = *head.borrow_and_update();
            let newest = Span::newest(level, head).last();
            if newest == done && doubt.is_none() {
                continue;
            }
            match self.merge_level(level, head, doubt.as_ref().map(|(from, _)| *from)) {
                Ok(()) => (done, doubt) = (newest, None),
                // Only `index --from` mends a slot, and that merges what it held up.
                Err(error) if error.is_loss() => {
                    tracing::warn!(level, %error, "some blocks stay unmerged");
                    (done, doubt) = (newest, None);
                }
                Err(error) => tracing::warn!(level, %error, "cannot merge"),
            }
        }
    }

    /// Makes the runs of one level that a search from `head` uses.
    pub fn merge_level(&self, level: u8, head: Slot, doubted: Option<Slot>) -> Result<()> {
        self.runs(Span::newest(level, head), doubted).map(drop)
    }

    /// A lost slot holds up only the runs that have it.
    fn runs(&self, spans: impl Iterator<Item = Span>, doubted: Option<Slot>) -> Result<Vec<Run>> {
        let (mut runs, mut loss) = (Vec::new(), None);
        for span in spans {
            match self.run(span, doubted) {
                Err(error) if error.is_loss() => loss = Some(error),
                run => runs.push(run?),
            }
        }
        loss.map_or(Ok(runs), Err)
    }

    fn stored(&self, span: Span, end: Point) -> Result<Option<Run>> {
        self.index.runtime.block_on(self.index.merged(span, end))
    }

    /// Makes it unless it is there. One that ends at `doubted` or later must also be whole.
    fn run(&self, span: Span, doubted: Option<Slot>) -> Result<Run> {
        let is_doubted = doubted.is_some_and(|from| from <= span.last);
        let last = self.index.entry(span.last)?.into_run();
        if span.level == 0 {
            return if is_doubted { self.index.check(&last).map(|()| last) } else { Ok(last) };
        }
        let whole = || match self.stored(span, last.end)? {
            Some(run) if is_doubted => Ok(unless_lost(self.index.check(&run))?.map(|()| run)),
            found => Ok::<_, Error>(found),
        };
        if let Some(run) = whole()? {
            return Ok(run);
        }
        let attempt = |doubted| {
            let children = self.runs(span.children(), doubted)?;
            let _turn = self.turns[usize::from(span.level)].lock();
            Ok::<_, Error>(whole()?.map_or_else(|| self.merge(span, &children), Ok))
        };
        // If it cannot be made, searches read its children instead.
        let run = match attempt(doubted)? {
            // Either a child is damaged, or another merger has finished this run long ago and deleted them.
            Err(error) if error.is_loss() => whole()?.map_or_else(|| attempt(Some(0))?, Ok)?,
            run => run?,
        };
        // Servers may still be reading this one's children, but have had a whole span in which to leave the last one's.
        if let Some(previous) = span.previous().filter(|_| span.level > 1)
            && self.stored(previous, run.start)?.is_some()
        {
            self.index.delete_merged_within(previous)?;
        }
        Ok(run)
    }

    fn merge(&self, span: Span, children: &[Run]) -> Result<Run> {
        if let Some(pair) = children.windows(2).find(|pair| pair[0].end != pair[1].start) {
            return Err(Error::Missing(self.index.number(pair[0].span.last)));
        }
        let (start, end) = (children[0].start, children[children.len() - 1].end);
        let files = Files::from([
            self.merge_table::<Transaction>(span, end, children)?,
            self.merge_table::<Term>(span, end, children)?,
            self.merge_table::<Party>(span, end, children)?,
        ]);
        let run = Run { span, start, end, files };
        self.patiently(|| self.index.put_merged(&run))?;
        if span.level > 1 {
            let [first, last] = [span.first(), span.last].map(|slot| self.index.number(slot));
            tracing::info!(first, last, "merged some blocks");
        }
        Ok(run)
    }

    /// It holds one file's rows, and a few row groups of each child.
    fn merge_table<R: Sorted>(
        &self,
        span: Span,
        end: Point,
        children: &[Run],
    ) -> Result<(String, Vec<File>)> {
        let mut scans = children.iter().map(|run| self.index.scan::<R>(run)).collect::<Result<Vec<_>>>()?;
        let (mut heads, mut rows, mut files) = (BinaryHeap::new(), Vec::new(), Vec::new());
        for (child, scan) in scans.iter_mut().enumerate() {
            heads.extend(self.patiently(|| scan.next())?.map(|row| Reverse((row, child))));
        }
        loop {
            while rows.len() < FILE_ROWS
                && let Some(mut least) = heads.peek_mut()
            {
                let Reverse((row, child)) = *least;
                rows.push(row);
                match self.patiently(|| scans[child].next())? {
                    Some(next) => *least = Reverse((next, child)),
                    None => drop(PeekMut::pop(least)),
                }
            }
            if rows.is_empty() {
                return Ok((R::TABLE.into(), files));
            }
            let put = || self.index.runtime.block_on(self.index.put_file(span, end, files.len(), &rows));
            let file = self.patiently(put)?;
            files.extend(file);
            rows.clear();
        }
    }
}
