//! Indexes every export in turn. All that it knows is in the index, and any write may be repeated, so any number may run.
//!
//! It needs no genesis, and believes the exports. A [reader](crate::Reader) holds each slot to the archive.

use crate::{
    Error, Index, Result, replay_payments,
    store::{Entry, Origin},
};
use flotilla_exports::{Exports, Feed};
use flotilla_gateway::Payment;
use flotilla_protocol::Slot;
use flotilla_verifier::{Export, Witnessed};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, thread, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Indexer {
    index: Index,
    feed: Feed,
    next: Slot,
    /// That of the slot before, unless the index lacks it.
    last: Option<Origin>,
    /// Slots up to this one may be indexed already.
    found: Slot,
}

/// `None` for what must be written again.
fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is_loss() => Ok(None),
        read => read.map(Some),
    }
}

impl Indexer {
    /// Goes on from the index's newest slot, or from the first export. With `from`, it first mends all from there on.
    pub fn new(index: Index, exports: Exports, from: Option<Slot>) -> Result<Self> {
        let newest = index.newest()?;
        let next = from.or(newest).map_or_else(|| index.runtime.block_on(exports.first()), Ok)?;
        let (feed, found) = (Feed::new(exports, index.runtime.clone()), newest.unwrap_or(0));
        let mut indexer = Self { index, feed, next, last: None, found };
        indexer.go_to(next).map(|()| indexer)
    }

    fn go_to(&mut self, slot: Slot) -> Result<()> {
        let before = (slot > 1).then(|| unless_lost(self.index.entry(slot - 1))).transpose()?;
        (self.next, self.last) = (slot, before.flatten().map(|entry| entry.origin));
        Ok(())
    }

    /// Blocks until an export that it needs is gone for good, or needs a newer release. `reached` hears each slot.
    pub fn run(mut self, mut reached: impl FnMut(Slot)) -> Result<Infallible> {
        loop {
            match self.step() {
                Ok(()) => reached(self.next - 1),
                Err(error @ (Error::Exports(_) | Error::Format(..))) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot index");
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }

    fn follows(&self, origin: &Origin) -> bool {
        self.last.is_none_or(|last| origin.follows(&last))
    }

    fn step(&mut self) -> Result<()> {
        let origin = match self.indexed()? {
            Some(origin) => origin,
            None => {
                let export = self.feed.wait_for(self.next)?.export;
                if !self.follows(&Origin::of_export(&export)) {
                    return self.go_back();
                }
                self.add(&export)?
            }
        };
        (self.next, self.last) = (self.next + 1, Some(origin));
        Ok(())
    }

    /// The next slot, if the index has all of it.
    fn indexed(&self) -> Result<Option<Origin>> {
        if self.next > self.found {
            return Ok(None);
        }
        let read =
            self.index.entry(self.next).and_then(|it| self.index.rows::<Payment>(&it).map(|_| it.origin));
        Ok(unless_lost(read)?.filter(|origin| self.follows(origin)))
    }

    /// After a restore that gave slots up, their exports are replaced, and so must their index be.
    fn go_back(&mut self) -> Result<()> {
        let last = self.last.expect("anything follows nothing");
        if Origin::of_export(&self.feed.wait_for(last.slot)?.export) == last {
            return Err(Error::Unlinked(self.index.number(self.next)));
        }
        tracing::warn!(
            block = self.index.number(last.slot),
            "indexing a block again, whose export was replaced"
        );
        self.found = 0;
        self.go_to(last.slot)
    }

    fn add(&self, export: &Export) -> Result<Origin> {
        let found = Mutex::new(BTreeMap::new());
        let replay = |witnessed: &Witnessed| {
            let (links, payments) = replay_payments(&self.index.params, &export.record.header, witnessed)?;
            found.lock().insert(witnessed.block.chain, payments);
            Ok(links)
        };
        export
            .verify_chains(replay)
            .map_err(|it| Error::WrongExport(self.index.number(self.next), it.into()))?;
        let mut entry = Entry::new(Origin::of_export(export));
        self.index.put_rows(&mut entry, &Vec::from_iter(found.into_inner().into_values().flatten()))?;
        self.index.put_entry(&entry).map(|()| entry.origin)
    }
}
