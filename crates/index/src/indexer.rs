//! Indexes every export in turn. All that it knows is in the index, and any write may be repeated, so any number may run.
//!
//! It needs no genesis, and believes the exports that a publisher has signed. A [reader](crate::Reader) holds each slot to the archive.

use crate::{
    Error, Index, Replayed, Result,
    error::unless_lost,
    merge::Merger,
    replay_listing,
    rows::{Party, Rows},
    store::Origin,
};
use flotilla_exports::{Exports, Feed};
use flotilla_gateway::Payment;
use flotilla_protocol::Slot;
use flotilla_verifier::{Export, Witnessed};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, mpsc::RecvError},
    thread,
    time::Duration,
};
use tokio::sync::watch;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Indexer {
    index: Arc<Index>,
    feed: Feed,
    next: Slot,
    /// That of the slot before, unless the index lacks it.
    last: Option<Origin>,
    /// Slots up to this one may be indexed already.
    found: Slot,
    from: Option<Slot>,
}

impl Indexer {
    /// Goes on from the index's newest slot, or from the first export. With `from`, it first mends all from there on.
    pub fn new(index: Index, exports: Exports, from: Option<Slot>) -> Result<Self> {
        let newest = index.newest()?;
        let next = from.or(newest).map_or_else(|| index.runtime.block_on(exports.first()), Ok)?;
        let (feed, found) = (Feed::new(exports, index.runtime.clone()), newest.unwrap_or(0));
        let mut indexer = Self { index: index.into(), feed, next, last: None, found, from };
        indexer.go_to(next).map(|()| indexer)
    }

    fn go_to(&mut self, slot: Slot) -> Result<()> {
        let before = (slot > 1).then(|| unless_lost(self.index.entry(slot - 1))).transpose()?;
        (self.next, self.last) = (slot, before.flatten().map(|entry| entry.origin));
        Ok(())
    }

    /// Blocks until an export that it needs is gone for good, or needs a newer release. `ready` hears the newest slot once
    /// the `awaited` one is indexed, and all that was to be mended is.
    pub fn run(mut self, awaited: Slot, ready: impl FnOnce(Slot) + Send + 'static) -> Result<Infallible> {
        let (indexed, mut head) = watch::channel(0);
        let (mended, runtime) =
            (Merger::new(self.index.clone()).spawn(head.clone(), self.from), self.index.runtime.clone());
        thread::spawn(move || {
            let Err(RecvError) = mended.recv();
            let reached = runtime.block_on(head.wait_for(|slot| *slot >= awaited.max(1))).map(|slot| *slot);
            reached.map(ready)
        });
        loop {
            match self.step() {
                // The runs that an older slot would need may have been merged and deleted.
                Ok(()) if self.next > self.found => _ = indexed.send_replace(self.next - 1),
                Ok(()) => {}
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
        let read = self.index.entry(self.next).and_then(|entry| {
            let origin = entry.origin;
            self.index.rows::<Payment>(&entry, |_| Ok(()))?;
            self.index.mend_empty_files(&entry)?;
            self.index.check(&entry.into_run()).map(|()| origin)
        });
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
            let Replayed { links, listings, payments } =
                replay_listing(&self.index.params, &export.record.header, witnessed)?;
            let parts =
                witnessed.block.parts.iter().map(|part| part.encoded.decode().expect("it was replayed"));
            let mut rows = Rows::of_block(self.next, parts);
            rows.parties.extend(listings.into_iter().map(|(party, listing)| Party::new(party, listing)));
            found.lock().insert(witnessed.block.chain, (payments, rows));
            Ok(links)
        };
        export
            .verify_chains(replay)
            .map_err(|it| Error::WrongExport(self.index.number(self.next), it.into()))?;
        let (origin, mut payments, mut rows) = (Origin::of_export(export), Vec::new(), Rows::default());
        for block in found.into_inner().into_values() {
            payments.extend(block.0);
            rows.append(block.1);
        }
        self.index.put_slot(origin, &payments, rows).map(|()| origin)
    }
}
