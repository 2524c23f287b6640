//! A [`History`] of the index and the archive, with nothing but a cache. Every call blocks.
//!
//! It gives a slot only once both have the same record. So a restore from that archive keeps all that it has given.

use crate::{
    Error, Index, Result,
    blocks::Blocks,
    run::Point,
    search::Search,
    store::{Entry, Origin},
};
use alloy_primitives::Address;
use flotilla_archive::{Archive, ArchiveError};
use flotilla_gateway::{
    Candidates, FinalHeader, Freshness, History, HistoryError, Listing, LogSearch, Need, Outlook, Payment,
    PaymentCache, SlotPayments,
};
use flotilla_protocol::{
    Chain, ChainSet, FINALITY_DEPTH, Key, Params, RecordHeader, Slot, SlotInfo, Value,
    rpc::shard::{Sighting, Sought, StoredPart},
};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// It is behind if either store is this far ahead of the other.
const LAG_MS: u64 = 10_000;

pub struct Reader {
    index: Arc<Index>,
    search: Search,
    archive: Archive,
    head: Mutex<Option<Origin>>,
    /// When the slot after the head should be final. From then on, stores that lack it may both have stopped.
    next_due: Mutex<Option<Instant>>,
    /// It is in doubt unless the archive had the head when it was last asked.
    freshness: Mutex<Freshness>,
    payments: PaymentCache,
    blocks: Blocks,
}

/// Which stores have a slot.
enum Held {
    Both(SlotInfo),
    One,
    Neither,
}

impl Reader {
    /// Slots with very many payments are kept in `scratch`.
    pub fn new(index: Index, archive: Archive, scratch: PathBuf) -> Self {
        let (head, next_due, freshness, blocks) = Default::default();
        let (index, payments) = (Arc::new(index), PaymentCache::new(scratch));
        Self {
            search: Search::new(index.clone()),
            index,
            archive,
            head,
            next_due,
            freshness,
            payments,
            blocks,
        }
    }

    /// Blocks until a slot that it has announced is given up.
    pub fn follow(&self, mut announce: impl FnMut(Arc<RecordHeader>)) -> Result<Infallible> {
        loop {
            let pause = match self.advance(&mut announce) {
                Ok(()) => {
                    if let Ok(head) = self.head() {
                        self.search.prepare(head);
                    }
                    POLL_INTERVAL
                }
                Err(error @ (Error::GivenUp(_) | Error::Format(..))) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot find the newest block");
                    RETRY_PAUSE
                }
            };
            thread::sleep(pause);
        }
    }

    fn advance(&self, announce: &mut impl FnMut(Arc<RecordHeader>)) -> Result<()> {
        let known = *self.head.lock();
        let mut next = match known {
            Some(head) => {
                let archived = self.archived_as(&head);
                self.freshness.lock().is_in_doubt = archived.is_err();
                if let Err(Error::Unlike(block)) = archived {
                    return Err(Error::GivenUp(block));
                }
                head.slot + 1
            }
            None => self.newest_in_both()?,
        };
        loop {
            let asked_at = Instant::now();
            let info = match self.held(next) {
                Ok(Held::Both(info)) => info,
                Ok(Held::Neither) => {
                    self.note_none_later(asked_at);
                    return Ok(());
                }
                Ok(Held::One) | Err(_) => match self.past_gap(next)? {
                    Some(later) => later,
                    None => return Ok(()),
                },
            };
            let (origin, last) = (Origin::of_archived(&info), *self.head.lock());
            if let Some(last) = last.filter(|last| !origin.follows(last)) {
                // Past a gap, only the archive shows that its history has not changed.
                match self.archived_as(&last) {
                    Err(Error::Unlike(block)) => return Err(Error::GivenUp(block)),
                    same => same?,
                };
            }
            (*self.head.lock(), next) = (Some(origin), origin.slot);
            let age =
                (UNIX_EPOCH + Duration::from_secs(info.header.env.timestamp)).elapsed().unwrap_or_default();
            *self.next_due.lock() = next_due(&self.index.params, asked_at, age);
            self.freshness.lock().is_in_doubt = false;
            if matches!(self.held(next + self.lag()), Ok(Held::Neither)) {
                self.note_none_later(asked_at);
            }
            announce(info.header);
            next += 1;
        }
    }

    fn note_none_later(&self, asked_at: Instant) {
        let (due, mut freshness) = (*self.next_due.lock(), self.freshness.lock());
        if !freshness.is_in_doubt {
            freshness.current_at = freshness.current_at.max(due.min(Some(asked_at)));
        }
    }

    fn head(&self) -> Result<(Slot, Point)> {
        self.head.lock().map(|head| (head.slot, head.end())).ok_or(Error::NothingShared)
    }

    fn lag(&self) -> Slot {
        LAG_MS.div_ceil(self.index.params.slot_ms).max(2)
    }

    /// A slot that both have, some way after one that only one has. Reads of the gap say what is wrong with it.
    fn past_gap(&self, slot: Slot) -> Result<Option<SlotInfo>> {
        if matches!(self.held(slot + self.lag())?, Held::Neither) {
            return Ok(None);
        }
        let newest = self.newest_in_both()?;
        let (_, info) = self.entry_and_info(newest.max(slot))?;
        Ok(Some(info))
    }

    fn newest_in_both(&self) -> Result<Slot> {
        let mut unsigned = None;
        for slot in (1..=self.index.newest()?.unwrap_or(0)).rev() {
            match self.held(slot) {
                Ok(Held::Both(_)) => return Ok(slot),
                Err(error @ Error::Unsigned(_)) if unsigned.is_none() => {
                    tracing::warn!(%error, "looking for an older block");
                    unsigned = Some(error);
                }
                Err(error) if !error.is_loss() && !matches!(error, Error::Unlike(_)) => return Err(error),
                _ => {}
            }
        }
        Err(unsigned.unwrap_or(Error::NothingShared))
    }

    fn archived(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        self.index.runtime.block_on(self.archive.info(slot))
    }

    /// From an archive whose record the entry was made from.
    fn archived_as(&self, origin: &Origin) -> Result<SlotInfo> {
        let mut failure = None;
        for copy in self.archive.copies() {
            match self.index.runtime.block_on(copy.info(origin.slot)) {
                Ok(info) if Origin::of_archived(&info) == *origin => return Ok(info),
                Ok(_) => failure = Some(Error::Unlike(self.index.number(origin.slot))),
                Err(error) => failure = failure.or(Some(error.into())),
            }
        }
        Err(failure.expect("there is an archive"))
    }

    fn entry_and_info(&self, slot: Slot) -> Result<(Entry, SlotInfo)> {
        let entry = self.index.entry(slot)?;
        self.archived_as(&entry.origin).map(|info| (entry, info))
    }

    fn held(&self, slot: Slot) -> Result<Held> {
        match self.entry_and_info(slot) {
            Ok((_, info)) => Ok(Held::Both(info)),
            Err(Error::Store(error)) if error.is_not_found() => Ok(Held::One),
            Err(Error::Missing(_)) => match self.archived(slot) {
                Err(error) if error.is_not_found() => Ok(Held::Neither),
                found => Ok(found.map(|_| Held::One)?),
            },
            Err(error) => Err(error),
        }
    }

    fn open_payments(&self, slot: Slot) -> Result<(Outlook, impl FnOnce(&mut SlotPayments) -> Result<()>)> {
        let entry = self.index.entry(slot)?;
        match self.archived_as(&entry.origin) {
            // Old records may be moved away, or lost. One that a restore gave up would have taken the newest with it.
            Err(Error::Store(error)) if error.is_loss() || error.is_cold() => {
                let head = self.head.lock().expect("only announced slots are asked for");
                self.archived_as(&head)?
            }
            archived => archived?,
        };
        let Origin { record, parent, .. } = entry.origin;
        let outlook = Outlook { record, parent, most: self.index.summary::<Payment>(&entry)?.0 };
        Ok((outlook, move |slot: &mut SlotPayments| self.index.rows(&entry, |rows| Ok(slot.push(rows)?))))
    }
}

/// A network seals on the clock, so each final slot is due a slot after the last. That one was `found_at` this `age`, by its
/// timestamp. Late finality looks just like slow stores, so it is taken to have become final as early as usual.
fn next_due(params: &Params, found_at: Instant, age: Duration) -> Option<Instant> {
    let slots = |count: Slot| Duration::from_millis(params.slot_ms.saturating_mul(count));
    (found_at + slots(1)).checked_sub(age.saturating_sub(slots(FINALITY_DEPTH + 1)))
}

impl History for Reader {
    fn chains(&self) -> ChainSet {
        self.index.params.all_chains()
    }

    fn freshness(&self) -> Freshness {
        *self.freshness.lock()
    }

    fn header(&self, slot: Slot) -> Result<Option<FinalHeader>, HistoryError> {
        if slot == 0 {
            return Ok(Some(FinalHeader {
                record: RecordHeader::genesis(&self.index.params).into(),
                roots: None,
            }));
        }
        let (_, SlotInfo { header, roots, .. }) = self.entry_and_info(slot)?;
        Ok(Some(FinalHeader { record: header, roots }))
    }

    fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frames: RangeInclusive<u32>,
    ) -> Result<Vec<StoredPart>, HistoryError> {
        if slot == 0 {
            return Ok(Vec::new());
        }
        let open = || {
            let header = self.entry_and_info(slot)?.1.header;
            let (bytes, hash) = (header.blocks[chain.index()].bytes, header.hash());
            let read = move || match self.index.runtime.block_on(self.archive.block(slot, chain))? {
                record if record.header.hash() == hash => Ok(record.blocks.into_values().flatten().collect()),
                _ => Err(Error::Unlike(self.index.number(slot))),
            };
            Ok((bytes, read))
        };
        Ok(self.blocks.parts((slot, chain), frames, open)?)
    }

    fn value(&self, _: Chain, _: &Key, _: Slot) -> Result<Value, HistoryError> {
        Err(Error::NoState.into())
    }

    fn prove(&self, _: Chain, _: &[Key], _: Slot) -> Result<Vec<u8>, HistoryError> {
        Err(Error::NoState.into())
    }

    fn locate(&self, sought: Sought) -> Result<Sighting, HistoryError> {
        Ok(self.search.locate(self.head()?, sought)?)
    }

    fn listings(&self, address: Address, first: &Listing, most: usize) -> Result<Vec<Listing>, HistoryError> {
        Ok(self.search.listings(self.head()?, address, first, most)?)
    }

    fn candidates(&self, search: &LogSearch) -> Result<Option<Candidates>, HistoryError> {
        Ok(self.search.candidates(self.head()?, search)?)
    }

    fn payments(&self, slot: Slot, need: Need) -> Result<Option<Arc<SlotPayments>>, HistoryError> {
        Ok(self.payments.get_or_read((slot, need), || self.open_payments(slot))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_slot_is_due_a_slot_after_one_that_came_in_time_and_is_overdue_after_an_old_one() {
        let params = Params { slot_ms: 1_000, max_unfinal_slots: 30, ..Params::default() };
        let start = Instant::now();
        let due = |age| {
            let due = next_due(&params, start + Duration::from_secs(1_000), Duration::from_secs(age));
            (due.unwrap() - start).as_secs()
        };
        assert_eq!([0, 5, 6, 31, 605].map(due), [1_001, 1_001, 1_000, 975, 401]);
    }
}
