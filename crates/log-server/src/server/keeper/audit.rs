//! Every log node keeps every body until it is archived. So a node only has to fetch what the log lists and it lacks.
//!
//! It checks all unfinal frames regularly, and each final slot once. The same audit completes what a lagging voter took as
//! committed, refills a wiped or old disk, and fills a new node.

use super::{AUDIT_INTERVAL, Keeper, REPORT_INTERVAL, readiness::Refill};
use crate::server::{Error, presence::STORE_TIMEOUT};
use flotilla_log::{
    LogError,
    ledger::FrameRef,
    messages::{Found, ListUnfinal, Lookup},
};
use flotilla_protocol::Slot;
use std::{collections::HashSet, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// How many final slots one pass checks, before it looks at how far the archive has come.
const AUDIT_SLOTS: u64 = 64;

/// The slot that was final before the oldest brief silence that is yet to be checked.
type Silence = watch::Sender<Option<Slot>>;

impl Keeper {
    /// Those that this node has not synced. One that has left the log for good needs none.
    pub(super) fn missing<'a>(&self, frames: &'a [FrameRef]) -> Vec<&'a FrameRef> {
        let is_retired =
            self.duties.borrow().as_ref().is_some_and(|it| it.stores[usize::from(it.you)].is_retired);
        frames.iter().filter(|frame| !is_retired && !self.shelves.store.has_body(&frame.hash)).collect()
    }

    /// Waits until each frame that is unfinal now is on this node. Gives a final slot that has all other committed frames.
    async fn refill_unfinal(&self) -> Result<Slot, Error> {
        let mut earlier = None;
        loop {
            self.last_duties().await;
            if let Ok(mut unfinal) = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await
                && let Ok(status) = self.log.status().await
            {
                let earlier: &HashSet<_> =
                    earlier.get_or_insert_with(|| unfinal.iter().map(|frame| frame.hash).collect());
                unfinal.retain(|frame| earlier.contains(&frame.hash));
                let missing = self.missing(&unfinal);
                self.refill.send_replace(Refill::Unfinal { frames: missing.len() });
                if self.repair_all(missing).await? {
                    return Ok(status.finalized);
                }
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Begins again after every absence, in which frames were written without this node.
    pub(super) async fn audit_while_present(&self) -> Result<(), Error> {
        loop {
            let silence = Silence::new(None);
            self.contact.lock().is_unchecked = false;
            tokio::select! {
                biased;
                () = self.absence(&silence) => drop(self.refill.send_replace(Refill::Unknown)),
                ended = self.refill_and_audit(&silence) => return ended,
            }
            self.fresh_duties().await;
        }
    }

    /// Waits until the leader may count this node as dead, and notes shorter silences.
    async fn absence(&self, silence: &Silence) {
        let (mut heard, mut finalized) = (Instant::now(), self.last_duties().await.finalized);
        let mut usual = REPORT_INTERVAL;
        // After a pause, an answer can come before the timeout.
        while let Ok(duties) = timeout(STORE_TIMEOUT, self.fresh_duties()).await
            && heard.elapsed() < STORE_TIMEOUT
        {
            if heard.elapsed() >= usual + REPORT_INTERVAL {
                silence.send_modify(|since| *since = since.or(Some(finalized)));
                self.contact.lock().is_unchecked = true;
            }
            // It includes the round trip. It rises slowly, so that one silence does not hide the next.
            usual = heard.elapsed().min(usual + REPORT_INTERVAL / 4);
            (heard, finalized) = (Instant::now(), duties.finalized);
            self.contact.lock().due = heard + usual + REPORT_INTERVAL;
        }
    }

    /// A silence in which frames were missed calls for another refill, but never ends one that is running.
    async fn refill_and_audit(&self, silence: &Silence) -> Result<(), Error> {
        loop {
            let through = self.refill_unfinal().await?;
            if self.has_missed_frames(silence).await {
                continue;
            }
            self.refill.send_replace(Refill::Final { through });
            let lapse = async {
                while !self.has_missed_frames(silence).await {
                    _ = silence.subscribe().wait_for(Option::is_some).await;
                }
            };
            tokio::select! {
                biased;
                () = lapse => {}
                ended = self.audit_unfinal() => ended?,
            }
            self.refill.send_replace(Refill::Unknown);
        }
    }

    async fn has_missed_frames(&self, silence: &Silence) -> bool {
        let Some(slot) = silence.send_replace(None) else { return false };
        let has_all = timeout(STORE_TIMEOUT, self.has_all_after(slot)).await == Ok(Ok(true));
        self.contact.lock().is_unchecked = silence.borrow().is_some();
        !has_all
    }

    /// Whether this node has all the frames after a final slot.
    async fn has_all_after(&self, slot: Slot) -> Result<bool, LogError> {
        let mut frames = self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await?;
        for slot in slot + 1..=self.log.status().await?.finalized {
            if let Found::OnLog(listing) = self.log.lookup(Lookup { slot, with_frames: true }).await? {
                frames.extend_from_slice(&listing.frames);
            }
        }
        Ok(self.missing(&frames).iter().all(|frame| self.shelves.store.holds(&frame.hash)))
    }

    /// Returns once it has twice in a row failed to get some body. It runs apart from the audit of history, which can wait
    /// seconds for a node that is cut off.
    async fn audit_unfinal(&self) -> Result<(), Error> {
        let mut had_all = true;
        loop {
            let unfinal =
                self.log.0.leader.call(&ListUnfinal(None), Duration::ZERO).await.unwrap_or_default();
            sleep(AUDIT_INTERVAL).await;
            let has_all = self.repair_all(self.missing(&unfinal)).await?;
            if !std::mem::replace(&mut had_all, has_all) && !has_all {
                return Ok(());
            }
        }
    }

    pub(super) async fn audit_history(&self) -> Result<(), Error> {
        let mut audited = 0;
        loop {
            let duties = self.last_duties().await;
            audited = audited.max(duties.archived);
            let whole_pass = audited + AUDIT_SLOTS;
            self.audited.send_replace(audited);
            while audited < duties.finalized.min(whole_pass) && self.audit_final(audited + 1).await? {
                audited += 1;
                self.audited.send_replace(audited);
            }
            if audited < whole_pass {
                if self.node.ready.get() {
                    sleep(AUDIT_INTERVAL).await;
                }
                self.fresh_duties().await;
            }
        }
    }

    /// Whether this node now has all of the slot, or needs none of it.
    async fn audit_final(&self, slot: Slot) -> Result<bool, Error> {
        let listing = match self.log.lookup(Lookup { slot, with_frames: true }).await {
            Ok(Found::OnLog(listing)) if listing.info.is_final => listing,
            found => return Ok(matches!(found, Ok(Found::InArchive(_)))),
        };
        // Any node may become a voter, which must have these.
        if !self.shelves.store.has_listing(slot) {
            self.shelves.store.put_listing(&listing).await?.await?;
        }
        self.repair_all(self.missing(&listing.frames)).await
    }
}
