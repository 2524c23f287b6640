//! Keeps an export of every final slot in the store.
//!
//! One loop stores new slots, and leaves what it cannot to the other, which fills gaps. So a long rebuild lets no newer
//! witness expire. All that a publisher knows is in the store, and any write may be repeated, so any number may run.

use crate::{Error, Exports, Past, Result, in_thread};
use flotilla_archive::ArchiveError;
use flotilla_protocol::{RecordHash, Slot, SlotInfo, rpc::shard::ShardError};
use flotilla_verifier::{Export, FetchError, RootPair, Sources, Trusted};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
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

pub struct Publisher {
    sources: Sources,
    exports: Exports,
    /// `None` if the network has no archive.
    past: Option<Arc<Past>>,
    kept_slots: u64,
    /// No slot up to this one is on its way from the first loop.
    passed: AtomicU64,
    has_gap: Notify,
}

impl Publisher {
    pub fn new(sources: Sources, exports: Exports, past: Option<Past>, kept_slots: u64) -> Self {
        let (passed, has_gap) = (AtomicU64::new(0), Notify::new());
        Self { sources, exports, past: past.map(Arc::new), kept_slots, passed, has_gap }
    }

    /// `whole` hears of slots through which the store has no gap.
    pub async fn run(&self, whole: impl FnMut(Slot)) -> Infallible {
        tokio::join!(self.follow(), self.keep(whole)).0
    }

    async fn follow(&self) -> Infallible {
        let mut last = None;
        loop {
            let outcome = self.store_new(&mut last).await;
            let pause = outcome.inspect_err(|error| tracing::warn!(%error, "cannot publish"));
            sleep(if pause.is_ok() { POLL_INTERVAL } else { RETRY_PAUSE }).await;
        }
    }

    /// `last` is the newest final slot that it has seen.
    async fn store_new(&self, last: &mut Option<(Slot, RecordHash)>) -> Result<()> {
        let finalized = self.sources.log.status().await?.finalized;
        if last.is_some_and(|(slot, _)| slot == finalized) {
            return Ok(());
        }
        let hash = self.info(finalized).await?.header.hash();
        let (stored, has_gap) = match *last {
            Some((slot, hash)) if self.is_on_log(slot, hash).await? => {
                if finalized < slot {
                    return Ok(());
                }
                let stored = self.store_kept(slot + 1..=finalized).await.map_err(|(_, error)| error);
                let has_gap = stored.is_err();
                (stored, has_gap)
            }
            // This is the start, or a restore has given slots up.
            _ => self.drop_other_history().await.map(|()| (Ok(()), true))?,
        };
        *last = Some((finalized, hash));
        self.passed.store(finalized, Relaxed);
        if has_gap {
            self.has_gap.notify_one();
        }
        stored
    }

    async fn info(&self, slot: Slot) -> Result<SlotInfo> {
        self.sources.log.header(slot).await?.ok_or(Error::NotFinal(self.exports.number(slot)))
    }

    async fn is_on_log(&self, slot: Slot, hash: RecordHash) -> Result<bool> {
        Ok(slot <= self.sources.log.status().await?.sealed && self.info(slot).await?.header.hash() == hash)
    }

    async fn drop_other_history(&self) -> Result<()> {
        for slot in self.exports.slots().await?.into_iter().rev() {
            match self.exports.get(slot).await {
                Ok(Some(export)) if self.is_on_log(slot, export.trusted.record_hash).await? => break,
                Ok(_) | Err(Error::Damaged(_) | Error::Store(ArchiveError::BadSector(_))) => {}
                Err(error) => return Err(error),
            }
            tracing::warn!(
                slot = self.exports.number(slot),
                "deleting an export that is damaged, or not of the log's history"
            );
            self.exports.delete(slot).await?;
        }
        Ok(())
    }

    /// With the witnesses that chain nodes keep. Gives the first slot that fails.
    async fn store_kept(&self, slots: impl Iterator<Item = Slot>) -> Result<(), (Slot, Error)> {
        let store = async |slot| {
            let export = Export::fetch(&self.sources, slot).await?;
            self.exports.put(export.ok_or(Error::NotFinal(self.exports.number(slot)))?).await
        };
        let stored = stream::iter(slots).map(async |slot| store(slot).await.map_err(|error| (slot, error)));
        stored.buffered(SLOTS_AT_ONCE).try_collect().await
    }

    async fn keep(&self, mut whole: impl FnMut(Slot)) -> Infallible {
        let slot_ms = self.exports.params.slot_ms;
        let between = (self.kept_slots / SWEEPS).max(1000u64.div_ceil(slot_ms));
        let interval = Duration::from_millis(between.saturating_mul(slot_ms));
        self.has_gap.notified().await;
        let mut expiry = Instant::now() + interval;
        loop {
            let passed = self.passed.load(Relaxed);
            if let Err(error) = self.fill_gaps(passed).await {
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

    async fn fill_gaps(&self, newest: Slot) -> Result<()> {
        loop {
            // In this order, whatever another publisher has deleted is before the first.
            let (stored, first) = (self.exports.slots().await?, self.exports.first().await?);
            let missing = Vec::from_iter((first..=newest).filter(|slot| !stored.contains(slot)));
            match self.store_kept(missing.iter().copied()).await {
                Ok(()) => return Ok(()),
                Err((slot, Error::Fetch(error))) if is_lost(&error, newest - slot) => {
                    self.rebuild(&missing[missing.partition_point(|other| *other < slot)..]).await?;
                }
                Err((_, error)) => return Err(error),
            }
        }
    }

    /// Stores the first of these slots, and as many more as one pass over the state allows.
    async fn rebuild(&self, missing: &[Slot]) -> Result<()> {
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
            self.exports.put(Export { trusted, record, witnesses }).await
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
