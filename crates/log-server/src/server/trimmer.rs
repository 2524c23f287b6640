//! Deletes a node's copies of archived slots, but only if their records have just been read back whole.
//!
//! On a busy network the archiver's check is recent enough, as long as every archive still has its id. Otherwise, and
//! after a start, they are read again.

use super::{
    Archive, Error,
    mend::{Mender, Outcome},
    store::Store,
};
use flotilla_archive::ARCHIVE_AHEAD;
use flotilla_log::messages::{CheckArchived, CheckArchives, Duties};
use flotilla_protocol::Slot;
use futures::{
    StreamExt,
    future::{ready, try_join4},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// How long the archiver's check of a record counts. It must outlast a busy segment, also while the archive lags, or
/// every node's reading would slow the archive further.
const CHECK_LIFE: Duration = Duration::from_secs(300);
const MEASURE_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const FAILURE_PAUSE: Duration = Duration::from_secs(3);

/// For each recent moment, the newest slot that the archiver can have checked by then.
#[derive(Default)]
struct Checks(VecDeque<(Instant, Slot)>);

impl Checks {
    /// Gives the newest slot whose check may be too old.
    fn stale_through(&mut self, finalized: Slot, archived: Slot) -> Slot {
        self.0.push_back((Instant::now(), finalized.min(archived + ARCHIVE_AHEAD as u64)));
        while self.0.front().is_some_and(|(at, _)| at.elapsed() > CHECK_LIFE) && self.0.len() > 1 {
            self.0.pop_front();
        }
        self.0[0].1
    }
}

pub(super) struct Trimmer<'a> {
    pub store: &'a Store,
    pub archive: Option<&'a Archive>,
    pub mender: Mender,
}

impl Trimmer<'_> {
    /// Reading again runs apart, so a hung archive holds up only the segments that wait for it.
    pub async fn run<F: Future<Output = Arc<Duties>>>(
        &self,
        fresh_duties: impl Fn() -> F,
    ) -> Result<(), Error> {
        let checks = Mutex::new(Checks::default());
        let limits = || async {
            let duties = fresh_duties().await;
            (duties.keep_from, checks.lock().stale_through(duties.finalized, duties.archived))
        };
        // This never waits for the archive, so it keeps the checks current.
        let note_checks = async {
            loop {
                limits().await;
            }
        };
        try_join4(self.trim_fresh(&limits), self.trim_stale(&limits), self.measure_room(), note_checks)
            .await
            .map(|((), (), (), ())| ())
    }

    /// It waits for no leader, since one may need this node's room for its first commit.
    async fn measure_room(&self) -> Result<(), Error> {
        loop {
            sleep(MEASURE_INTERVAL).await;
            self.store.measure_room().await?;
        }
    }

    async fn trim_fresh<F: Future<Output = (Slot, Slot)>>(
        &self,
        limits: impl Fn() -> F,
    ) -> Result<(), Error> {
        loop {
            let (keep_from, stale) = limits().await;
            let is_fresh = |slots: &RangeInclusive<Slot>| self.archive.is_none() || *slots.start() > stale;
            if self.store.expired(keep_from).iter().any(is_fresh) && self.are_archives_there().await {
                self.store.trim(keep_from, is_fresh).await?;
            }
        }
    }

    /// Any log node's word will do, since this one may lack a mount.
    async fn are_archives_there(&self) -> bool {
        let stores = self.mender.log.0.stores.remaining();
        let request = CheckArchives { within: CALL_TIMEOUT, with_writes: false };
        let calls =
            FuturesUnordered::from_iter(stores.iter().map(|store| store.peer.call(&request, CALL_TIMEOUT)));
        self.archive.is_none() || calls.any(|answer| ready(matches!(answer, Ok(Ok(_))))).await
    }

    async fn trim_stale<F: Future<Output = (Slot, Slot)>>(
        &self,
        limits: impl Fn() -> F,
    ) -> Result<(), Error> {
        let Some(copies) = self.archive.map(Archive::copies) else { return Ok(()) };
        let mender = &self.mender;
        let mut reader = mender
            .log
            .0
            .stores
            .all()
            .iter()
            .position(|store| store.peer.name() == mender.node.spec.name)
            .unwrap_or(0);
        let mut failed = BTreeSet::new();
        loop {
            let (keep_from, stale) = limits().await;
            let earlier = std::mem::take(&mut failed);
            'segments: for slots in self.store.expired(keep_from) {
                if *slots.start() > stale {
                    continue;
                }
                // One that has failed goes first, so the rest are not read in vain. Genesis has no record.
                let suspects = Vec::from_iter(earlier.range(slots.clone()).copied());
                for slot in suspects.into_iter().chain(*slots.start().max(&1)..=*slots.end()) {
                    if !is_read_back(mender, &mut reader, slot).await
                        && mender.ensure_whole(&copies, slot).await == Outcome::Failed
                    {
                        failed.insert(slot);
                        continue 'segments;
                    }
                }
                self.store.trim(keep_from, |others| *others == slots).await?;
            }
            if !failed.is_empty() {
                sleep(FAILURE_PAUSE).await;
            }
        }
    }
}

/// Whether some log node reads all of the record, since this one may lack the mount. `reader` stays with one that does.
async fn is_read_back(mender: &Mender, reader: &mut usize, slot: Slot) -> bool {
    let Ok(Some(info)) = mender.log.header(slot).await else { return false };
    let (request, stores) = (CheckArchived(slot, info.header.hash()), mender.log.0.stores.remaining());
    for _ in 0..stores.len() {
        if let Ok(Ok(())) = stores[*reader % stores.len()].peer.call(&request, CALL_TIMEOUT).await {
            return true;
        }
        *reader += 1;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the check of a slot still counts once so many more are archived.
    async fn still_counts(later_slots: Slot, archive_lag: Slot) -> bool {
        let (mut checks, mut stale, slot) = (Checks::default(), 0, 100);
        for archived in 0..=slot + later_slots {
            sleep(Duration::from_millis(2_500)).await;
            stale = checks.stale_through(archived + archive_lag, archived);
        }
        stale < slot
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_quiet_networks_records_are_read_again() {
        // A busy segment has three slots' bodies and the listings of the five before, and stays for five more.
        assert!(still_counts(13, 0).await && still_counts(13, 200).await);
        assert!(!still_counts(200, 0).await);
    }
}
