//! Keeps an export of every final slot in the store.
//!
//! One loop stores new slots, and leaves what it cannot to the other, which fills gaps. So a long rebuild lets no newer
//! witness expire. All that a publisher knows is in the store, and any write may be repeated, so any number may run.
//! Neither loop runs until the store is [known to be of the log's history](crate::lineage).

use crate::{
    Error, Exports, Past, Result, gaps, in_thread,
    lineage::{self, Shelf},
    owner::{Claim, Owner},
};
use flotilla_archive::Location;
use flotilla_protocol::{RecordHash, Slot, SlotInfo, rpc::shard::ShardError};
use flotilla_verifier::{Export, FetchError, RootPair, Sources, Trusted};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const SLOTS_AT_ONCE: usize = 3;
const STORE_ATTEMPTS: usize = 100;
const DELETES_AT_ONCE: usize = 16;
/// It sweeps this often in the time for which exports are kept: hourly in ten days.
const SWEEPS: u64 = 240;
/// A rebuild reads the whole state, so a chain node that fails gets this many slots to come back.
const PATIENCE_SLOTS: u64 = 256;
/// Shards take snapshots no more often, so a hold that moved by less would free nothing.
const HOLD_STEP: u64 = 256;

/// A final record. While the log has it, the log has given up nothing before it.
type Anchor = (Slot, RecordHash);

pub struct Publisher {
    sources: Sources,
    exports: Exports,
    /// `None` if the network has no archive.
    past: Option<Arc<Past>>,
    kept_slots: u64,
    /// Tells its directory from any copy, as in a drill.
    place: u64,
    /// No slot up to this one is on its way from the first loop.
    passed: Mutex<Anchor>,
    held: Mutex<Option<Slot>>,
    has_gap: Notify,
}

impl Publisher {
    pub fn new(sources: Sources, exports: Exports, past: Option<Past>, kept_slots: u64, place: u64) -> Self {
        let (passed, held, has_gap) = Default::default();
        Self { sources, exports, past: past.map(Arc::new), kept_slots, place, passed, held, has_gap }
    }

    /// `whole` hears of slots through which the store has no gap.
    pub async fn run(&self, mut whole: impl FnMut(Slot)) -> Infallible {
        loop {
            let Err(error) = self.run_on_one_history(&mut whole).await;
            tracing::warn!(%error, "cannot publish");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn run_on_one_history(&self, whole: impl FnMut(Slot)) -> Result<Infallible> {
        let status = self.sources.log.status().await?;
        let mut owner = Owner::new(
            status.restored_through(),
            &Location::parse_all(&self.sources.cluster.archives)?,
            self.place,
        );
        let (anchor, claim) =
            (self.anchor(status.finalized).await?, self.exports.claim_of(&mut owner).await?);
        *self.passed.lock() = anchor;
        let may_give_up = status.may_have_gone_back() && claim != Claim::Unproven;
        lineage::settle(self, self.exports.slots().await?, may_give_up).await?;
        if claim != Claim::Named {
            self.exports.put_owner(&owner).await?;
        }
        tokio::select! {
            ended = self.follow(status.restored_through()) => ended,
            never = self.keep(whole) => Ok(never),
        }
    }

    /// Fails only when the log is restored again, or gives slots up.
    async fn follow(&self, restored_through: Slot) -> Result<Infallible> {
        loop {
            match self.store_new(restored_through).await {
                Ok(()) => sleep(POLL_INTERVAL).await,
                Err(error @ Error::WentBack) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot publish");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn store_new(&self, restored_through: Slot) -> Result<()> {
        let last = *self.passed.lock();
        let status = self.sources.log.status().await?;
        if status.restored_through() != restored_through {
            return Err(Error::WentBack);
        }
        let finalized = status.finalized;
        if finalized == last.0 {
            return Ok(());
        }
        let next = self.anchor(finalized).await?;
        self.check(last).await?;
        if finalized < last.0 {
            return Ok(());
        }
        let stored = self.store_kept(next, last.0 + 1..=finalized).await;
        *self.passed.lock() = next;
        stored.map_err(|(_, error)| error).inspect_err(|_| self.has_gap.notify_one())
    }

    async fn anchor(&self, slot: Slot) -> Result<Anchor> {
        Ok((slot, self.info(slot).await?.header.hash()))
    }

    async fn check(&self, (slot, hash): Anchor) -> Result<()> {
        self.is_on_log(slot, hash).await?.then_some(()).ok_or(Error::WentBack)
    }

    /// A restore may come while an export is fetched. Stored above one that was given up, it would hide that for good.
    async fn put(&self, anchor: Anchor, export: Export) -> Result<()> {
        assert!(export.trusted.slot <= anchor.0);
        self.check(anchor).await?;
        self.exports.put(export).await
    }

    async fn info(&self, slot: Slot) -> Result<SlotInfo> {
        self.sources.log.header(slot).await?.ok_or(Error::NotFinal(self.exports.number(slot)))
    }

    async fn is_on_log(&self, slot: Slot, hash: RecordHash) -> Result<bool> {
        Ok(slot <= self.sources.log.status().await?.sealed && self.info(slot).await?.header.hash() == hash)
    }

    /// With the witnesses that chain nodes keep. Gives the first slot that fails.
    async fn store_kept(
        &self,
        anchor: Anchor,
        slots: impl Iterator<Item = Slot>,
    ) -> Result<(), (Slot, Error)> {
        let store = async |slot| {
            let export = Export::fetch(&self.sources, slot).await?;
            self.put(anchor, export.ok_or(Error::NotFinal(self.exports.number(slot)))?).await
        };
        let stored = stream::iter(slots).map(async |slot| store(slot).await.map_err(|error| (slot, error)));
        stored.buffered(SLOTS_AT_ONCE).try_collect().await
    }

    async fn keep(&self, mut whole: impl FnMut(Slot)) -> Infallible {
        let slot_ms = self.exports.params.slot_ms;
        let between = (self.kept_slots / SWEEPS).max(1000u64.div_ceil(slot_ms));
        let interval = Duration::from_millis(between.saturating_mul(slot_ms));
        let mut expiry = Instant::now() + interval;
        loop {
            let anchor @ (passed, _) = *self.passed.lock();
            if let Err(error) = self.fill_gaps(anchor).await {
                tracing::warn!(%error, "cannot fill a gap");
                sleep(RETRY_PAUSE).await;
                continue;
            }
            whole(passed);
            if expiry <= Instant::now() {
                expiry = Instant::now() + interval;
                if let Err(error) = self.expire(passed, 2 * between).await {
                    tracing::warn!(%error, "cannot delete old exports");
                }
            }
            _ = timeout_at(expiry, self.has_gap.notified()).await;
        }
    }

    /// The first slot moves on by no more than `most`. So exports that fill an old gap stay while auditors catch up.
    async fn expire(&self, newest: Slot, most: u64) -> Result<()> {
        let first = self.exports.first().await?;
        let next = (newest + 1).saturating_sub(self.kept_slots).min(first + most);
        if next <= first {
            return Ok(());
        }
        self.exports.keep_from(next).await?;
        let expired = self.exports.slots().await?.into_iter().take_while(|slot| *slot < next);
        stream::iter(expired)
            .map(|slot| self.exports.delete(slot))
            .buffered(DELETES_AT_ONCE)
            .try_collect()
            .await
    }

    async fn fill_gaps(&self, anchor @ (newest, _): Anchor) -> Result<()> {
        let missing = async || {
            // In this order, whatever another publisher has deleted is before the first.
            let (stored, first) = (self.exports.slots().await?, self.exports.first().await?);
            let missing = Vec::from_iter((first..=newest).filter(|slot| !stored.contains(slot)));
            self.hold(missing.first().map_or(newest, |first| first - 1)).await;
            Ok(missing)
        };
        let store = async |slots: Vec<Slot>| match self.store_kept(anchor, slots.into_iter()).await {
            Err((slot, Error::Fetch(error))) if is_lost(&error, newest - slot) => Ok(Some(slot)),
            stored => stored.map(|()| None).map_err(|(_, error)| error),
        };
        gaps::fill(missing, store, async |slots: Vec<Slot>| self.rebuild(anchor, &slots).await).await?;
        self.hold(newest).await;
        Ok(())
    }

    /// Has `archive prune` keep what would rebuild the exports after this slot, should the publishers stop.
    async fn hold(&self, slot: Slot) {
        let is_held = self.held.lock().is_some_and(|held| (held..held + HOLD_STEP).contains(&slot));
        if self.past.is_none() || is_held {
            return;
        }
        let reader = format!("the exports in {}", self.exports.name());
        match flotilla_chain::hold(&self.sources.log, &reader, slot).await {
            Ok(()) => *self.held.lock() = Some(slot),
            Err(error) => {
                tracing::warn!(%error, "cannot tell `archive prune` which snapshots a gap would need")
            }
        }
    }

    /// Stores the first of these slots, and as many more as one pass over the state allows.
    async fn rebuild(&self, anchor: Anchor, missing: &[Slot]) -> Result<()> {
        let (log, params, first) = (&self.sources.log, &self.exports.params, missing[0]);
        let last = log.status().await?.archived.min(missing[missing.len() - 1]);
        let past = self.past.clone().filter(|_| first <= last);
        let past = past.ok_or(Error::NotArchived(self.exports.number(first)))?;
        let sizing = past.clone();
        let last = in_thread(move || sizing.last_that_fits(first..=last)).await??;
        let [from, to] = [first, last].map(|slot| self.exports.number(slot));
        tracing::warn!(
            from,
            to,
            "rebuilding witnesses from the archive, since chain nodes no longer have them"
        );

        let roots_of = async |slot| {
            let SlotInfo { header, roots, .. } = self.info(slot).await?;
            let roots = roots.ok_or(Error::NotFinal(self.exports.number(slot)))?;
            let pairs = roots.iter().map(|roots| RootPair { before: roots.before, after: roots.after });
            Ok::<_, Error>((header.hash(), Vec::from_iter(pairs)))
        };
        let (start, end) = (roots_of(first).await?.1, roots_of(last).await?.1);
        let ends = Vec::from_iter(
            start.iter().zip(end).map(|(start, end)| RootPair { before: start.before, ..end }),
        );
        let rebuilt = Arc::new(in_thread(move || past.witnesses(first..=last, &ends)).await??);
        let store = async |&slot: &Slot| {
            let ((hash, roots), rebuilt) = (roots_of(slot).await?, rebuilt.clone());
            let record = log.read_record(slot, hash, params.all_chains()).await?;
            let trusted =
                Trusted::new(&record, params.clone(), params.all_chains().iter().zip(roots).collect());
            let witnesses = in_thread(move || rebuilt.of(slot)).await??;
            self.put(anchor, Export { trusted, record, witnesses }).await
        };
        // A failure here would waste the whole pass.
        let store = async |slot| {
            for _ in 0..STORE_ATTEMPTS {
                match store(slot).await {
                    Ok(()) => return Ok(()),
                    Err(error) => tracing::warn!(%error, "cannot publish"),
                }
                sleep(RETRY_PAUSE).await;
            }
            store(slot).await
        };
        let slots = missing.iter().take_while(|slot| **slot <= last);
        stream::iter(slots).map(store).buffered(SLOTS_AT_ONCE).try_collect().await
    }
}

impl Shelf for Publisher {
    type Export = Export;

    fn number(&self, slot: Slot) -> u64 {
        self.exports.number(slot)
    }

    async fn read(&self, slot: Slot) -> Result<Option<Export>> {
        self.exports.get(slot).await
    }

    async fn is_own(&self, export: &Export) -> Result<bool> {
        self.is_on_log(export.trusted.slot, export.trusted.record_hash).await
    }

    async fn set_aside(&self, export: Export) -> Result<()> {
        let slot = self.exports.number(export.trusted.slot);
        tracing::warn!(slot, "moving an export that is not of the log's history to exports/given-up");
        self.exports.set_aside(export).await
    }

    async fn replace(&self, slot: Slot) -> Result<()> {
        let anchor = *self.passed.lock();
        if slot > anchor.0 {
            return Err(Error::NotFinal(self.exports.number(slot)));
        }
        self.store_kept(anchor, [slot].into_iter()).await.map_err(|(_, error)| error)
    }
}

/// Whether to stop waiting for the witnesses of a slot that is this many behind.
fn is_lost(error: &FetchError, age: u64) -> bool {
    use flotilla_view::FetchError::Refused;
    match error {
        FetchError::Log(_) => false,
        FetchError::BadWitness(_)
        | FetchError::Witness(_, Refused { error: ShardError::Pruned { .. }, .. }) => true,
        FetchError::Witness(..) => age > PATIENCE_SLOTS,
    }
}
