//! Reads the archives again without end, at a bounded rate, and mends what one of them has lost or damaged. A
//! record of another history counts as damaged.
//!
//! A pass reads every object whole. On a large archive it takes days, by when no node has a copy of what was young at
//! its start. So each round also probes some young records, which is what protects a lone archive.

use super::{
    Archive, ArchiveError, Error,
    ancestry::Ancestry,
    mend::{Mender, Outcome},
    routes::Shelves,
};
use flotilla_archive::ObjectScrub;
use flotilla_log::Status;
use flotilla_protocol::{Slot, SlotInfo, codec};
use futures::{
    StreamExt,
    future::{join, join_all, ready},
    stream,
};
use std::{
    collections::BTreeSet,
    iter::Chain,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep_until};

const ROUND: Duration = Duration::from_secs(1);
const FAILURE_PAUSE: Duration = Duration::from_secs(3);
/// A pass reads this much a second from each archive, in at most this many objects a round. Records have one such
/// budget, and the other objects another.
const PASS_RATE: u64 = 8 << 20;
const PASS_OBJECTS: usize = 32;
/// Between two passes over the other objects, each of which begins with a listing.
const LISTING_PAUSE: Duration = Duration::from_secs(10);
/// How far back each sweep of probes goes, and how many slots it takes in a round.
const SWEEPS: [(u64, u64); 3] = [(1 << 8, 8), (1 << 12, 8), (YOUNG_SLOTS, 32)];
/// No node that has an archive keeps older copies.
const YOUNG_SLOTS: u64 = 1 << 16;
const PARALLEL_PROBES: usize = 16;

pub(super) async fn run(
    archive: Archive,
    ancestry: Arc<Ancestry>,
    mender: Mender,
    shelves: Arc<Shelves>,
) -> Result<(), Error> {
    let mut next_round = Instant::now() + ROUND;
    let mut scrub = Scrub {
        archive,
        ancestry,
        mender,
        sweeps: Sweeps::default(),
        pass: (0..0).chain(0..0),
        objects: ObjectScrub::default(),
        budgets: [Budget(next_round); 2],
        suspects: Suspects::default(),
        coverage: Coverage::default(),
    };
    loop {
        sleep_until(next_round).await;
        next_round = Instant::now() + ROUND;
        if !shelves.votes.load(Relaxed) {
            // Only a voter's ledger can tell which records are the log's.
            (scrub.suspects, scrub.objects, scrub.coverage) = Default::default();
        } else if shelves.may_write_archive.load(Relaxed)
            && let Ok(status) = scrub.mender.log.status().await
            && !scrub.round(&status).await
        {
            next_round = Instant::now() + FAILURE_PAUSE;
        }
        let unmended = scrub.suspects.slots.len();
        shelves.unmended.store(unmended as u64, Relaxed);
        metrics::gauge!("flotilla_log_archive_unmended_records").set(unmended as f64);
        if unmended == 0 && scrub.coverage.take() {
            metrics::counter!("flotilla_log_archive_scrub_passes_total").increment(1);
        }
    }
}

struct Scrub {
    archive: Archive,
    ancestry: Arc<Ancestry>,
    mender: Mender,
    sweeps: Sweeps,
    /// The slots that this pass has yet to read.
    pass: Chain<Range<Slot>, Range<Slot>>,
    objects: ObjectScrub,
    /// For records, and for the other objects.
    budgets: [Budget; 2],
    suspects: Suspects,
    coverage: Coverage,
}

/// Whether passes have compared everything in every archive. Operators take that as the sign that an archive is full.
#[derive(Default)]
struct Coverage {
    /// For a pass over the records that has had every archive so far: the final slots that it began too early for.
    unarchived: Option<Range<Slot>>,
    /// In the present pass over the other objects.
    has_missed_object: bool,
    has_records: bool,
    has_objects: bool,
}

impl Coverage {
    /// True once for each pair of whole passes.
    fn take(&mut self) -> bool {
        let is_whole = self.has_records && self.has_objects;
        if is_whole {
            (self.has_records, self.has_objects) = (false, false);
        }
        is_whole
    }
}

impl Scrub {
    /// False if anything failed.
    async fn round(&mut self, &Status { archived, finalized, .. }: &Status) -> bool {
        let (all, mut usable) = (self.archive.copies(), Vec::new());
        for copy in &all {
            match copy.check_id().await {
                Ok(()) => usable.push(copy.clone()),
                Err(error) => report(&error),
            }
        }
        if !usable.is_empty() && archived > 0 {
            self.probe_young(&usable, archived).await;
            self.read_records(&usable, archived, finalized).await;
            let (mender, usable) = (&self.mender, &usable);
            let mend = |slot| async move {
                let looks = usable.iter().map(|copy| join(copy.info(slot - 1), copy.info(slot)));
                let due = match slot + YOUNG_SLOTS > archived {
                    true => usable.clone(),
                    false => still_due(usable, join_all(Vec::from_iter(looks)).await),
                };
                if due.is_empty() { Outcome::Whole } else { mender.ensure_whole(&due, slot).await }
            };
            self.suspects.mend(mend).await;
        }
        let is_compared = usable.len() < 2 || self.compare_objects().await.inspect_err(report).is_ok();
        self.coverage.has_objects |= all.len() == 1;
        self.coverage.has_missed_object |= !is_compared;
        if usable.len() < all.len() {
            (self.coverage.unarchived, self.coverage.has_records) = (None, false);
        }
        is_compared && usable.len() == all.len() && self.suspects.slots.is_empty()
    }

    async fn probe_young(&mut self, copies: &[Archive], archived: Slot) {
        let ancestry = &self.ancestry;
        let probe = |slot| async move {
            let found = join_all(Vec::from_iter(copies.iter().map(|copy| copy.probe(slot)))).await;
            agreed(ancestry, copies, found).await.is_none().then_some(slot)
        };
        let probes = stream::iter(self.sweeps.advance(archived)).map(probe).buffer_unordered(PARALLEL_PROBES);
        self.suspects.slots.extend(probes.filter_map(ready).collect::<Vec<_>>().await);
    }

    async fn read_records(&mut self, copies: &[Archive], archived: Slot, finalized: Slot) {
        let end = Instant::now() + ROUND;
        if let (None, Some(left)) = (self.pass.clone().next(), &mut self.coverage.unarchived) {
            let next = left.start..left.end.min(archived + 1);
            left.start = next.end;
            self.pass = next.chain(0..0);
        }
        if self.pass.clone().next().is_none() {
            self.ancestry.prepare().await;
            // Voters start at different places, and so does one that restarts before its passes end.
            let seed = codec::digest("scrub", &(&self.mender.node.spec.name, archived));
            let first = 1 + u64::from_le_bytes(*seed.first_chunk().expect("32 bytes")) % archived;
            self.pass = (first..archived + 1).chain(1..first);
            self.coverage.unarchived = Some(archived + 1..finalized + 1);
        }
        for _ in 0..PASS_OBJECTS {
            let Some(slot) = self.budgets[0].allows(end).then(|| self.pass.next()).flatten() else { break };
            let found = join_all(Vec::from_iter(copies.iter().map(|copy| copy.check_exact(slot)))).await;
            match agreed(&self.ancestry, copies, found).await {
                Some(info) => self.budgets[0].spend(info.header.blocks.iter().map(|block| block.bytes).sum()),
                None => _ = self.suspects.slots.insert(slot),
            }
        }
        if self.pass.clone().next().is_none() {
            self.coverage.has_records |=
                self.coverage.unarchived.take_if(|left| left.start >= left.end).is_some();
        }
    }

    async fn compare_objects(&mut self) -> Result<(), ArchiveError> {
        let (end, budget) = (Instant::now() + ROUND, &mut self.budgets[1]);
        for _ in 0..PASS_OBJECTS {
            if !budget.allows(end) {
                break;
            }
            match self.objects.step(&self.archive).await? {
                Some((bytes, writes)) => {
                    budget.spend(bytes);
                    metrics::counter!("flotilla_log_archive_mended_total").increment(writes);
                }
                None => {
                    self.coverage.has_objects |= !std::mem::take(&mut self.coverage.has_missed_object);
                    (self.objects, *budget) = (ObjectScrub::default(), Budget(end + LISTING_PAUSE));
                }
            }
        }
        Ok(())
    }
}

fn report(error: &ArchiveError) {
    metrics::counter!("flotilla_log_archive_failures_total").increment(1);
    tracing::error!(%error, "cannot scrub the archive");
}

/// The record that every archive has, if it is the log's. An anchor's header is then copied too.
async fn agreed(
    ancestry: &Ancestry,
    copies: &[Archive],
    found: Vec<Result<SlotInfo, ArchiveError>>,
) -> Option<SlotInfo> {
    let mut found: Vec<_> = found.into_iter().collect::<Result<_, _>>().ok()?;
    let info = found.pop().filter(|last| found.iter().all(|other| other.header == last.header))?;
    let own = ancestry.is_own(&info).await.then_some(info)?;
    _ = ancestry.keep(&own.header, copies).await.inspect_err(report);
    Some(own)
}

/// The copies that should give an old record, by what each gave of its parent and of it. The operator may put old
/// records in cold storage, or move the oldest off. One whose parent is still there was lost instead.
fn still_due<C: Clone, T>(
    copies: &[C],
    looks: Vec<(Result<T, ArchiveError>, Result<T, ArchiveError>)>,
) -> Vec<C> {
    let is_absent = |found: &Result<T, ArchiveError>| found.as_ref().is_err_and(ArchiveError::is_not_found);
    let mut warm = Vec::from_iter(copies.iter().zip(looks));
    warm.retain(|(_, (_, own))| !own.as_ref().is_err_and(ArchiveError::is_cold));
    if warm.iter().all(|(_, (parent, own))| is_absent(parent) && is_absent(own)) {
        return Vec::new();
    }
    warm.into_iter().map(|(copy, _)| copy.clone()).collect()
}

/// When what has been read so far will be paid for, at [`PASS_RATE`].
#[derive(Clone, Copy)]
struct Budget(Instant);

impl Budget {
    fn allows(self, end: Instant) -> bool {
        self.0.max(Instant::now()) < end
    }

    fn spend(&mut self, bytes: u64) {
        self.0 = self.0.max(Instant::now()) + Duration::from_micros(bytes * 1_000_000 / PASS_RATE);
    }
}

/// Each sweep goes down from here, and begins again at its end.
#[derive(Default)]
struct Sweeps([Slot; SWEEPS.len()]);

impl Sweeps {
    /// The slots of one round. The newest is among them.
    fn advance(&mut self, archived: Slot) -> BTreeSet<Slot> {
        let mut slots = BTreeSet::from([archived]);
        for (next, (depth, probes)) in self.0.iter_mut().zip(SWEEPS) {
            let end = archived.saturating_sub(depth);
            let top = if *next > end { *next } else { archived };
            *next = top.saturating_sub(probes).max(end);
            slots.extend(*next + 1..=top);
        }
        slots
    }
}

/// The slots that are not known to be whole.
#[derive(Default)]
struct Suspects {
    slots: BTreeSet<Slot>,
    /// The slot with a missing child that failed last.
    turn: Option<Slot>,
}

impl Suspects {
    /// Goes from the newest to the oldest, since a record vouches for its parent, and follows each gap to its end. One
    /// whose child is missing too can seldom be mended. So those take turns, and only one of them fails in a round.
    async fn mend<F: Future<Output = Outcome>>(&mut self, mend: impl Fn(Slot) -> F) {
        let (mut last, mut below) = (Slot::MAX, self.turn.take().unwrap_or(Slot::MAX));
        while let Some(&slot) = self.slots.range(..last).next_back() {
            last = slot;
            let lacks_child = self.slots.contains(&(slot + 1));
            if lacks_child && slot >= below {
                continue;
            }
            match mend(slot).await {
                Outcome::Failed if lacks_child => (self.turn, below) = (Some(slot), 0),
                Outcome::Failed => {}
                outcome => {
                    self.slots.remove(&slot);
                    self.slots.extend((outcome == Outcome::Mended && slot > 1).then(|| slot - 1));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    #[test]
    fn every_young_slot_is_probed_again_and_again_while_new_ones_come() {
        let (mut sweeps, mut probed) = (Sweeps::default(), vec![0; 110_000]);
        for archived in 100_001..110_000 {
            sweeps.advance(archived).into_iter().for_each(|slot| probed[slot as usize] = archived);
        }
        for (depth, probes) in SWEEPS {
            let stalest = probed[110_000 - depth as usize..].iter().min().unwrap();
            assert!(110_000 - stalest <= 2 * depth / probes, "{depth} slots back: {stalest}");
        }
    }

    #[test]
    fn an_old_record_is_not_due_where_it_is_cold_or_if_it_has_left_with_its_parent() {
        let look = |kind| match kind {
            b'w' => Ok(()),
            b'c' => Err(ArchiveError::Cold(String::new())),
            b'a' => Err(ArchiveError::NotFound(String::new())),
            _ => Err(ArchiveError::Silent),
        };
        let due =
            |copies: [&[u8; 2]; 2]| still_due(&[0, 1], copies.map(|it| (look(it[0]), look(it[1]))).into());
        for gone in [[b"aa", b"aa"], [b"cc", b"wc"], [b"cc", b"aa"]] {
            assert!(due(gone).is_empty());
        }
        assert_eq!(due([b"cc", b"ww"]), [1]);
        assert_eq!(due([b"cc", b"ca"]), [1]);
        assert_eq!(due([b"aa", b"ww"]), [0, 1]);
        assert_eq!(due([b"aa", b"??"]), [0, 1]);
    }

    #[tokio::test]
    async fn a_gap_is_followed_past_a_passing_failure_and_a_lost_record_holds_up_no_other() {
        // Slots 1 to 1000 are missing, the last is lost, and the log has the header of 997.
        let mut suspects = Suspects { slots: BTreeSet::from_iter(997..=1000), turn: None };
        let headers = RefCell::new(BTreeSet::from([997]));
        for round in 0..5 {
            let mend = |slot: Slot| {
                let is_mended = headers.borrow().contains(&slot) && (slot != 500 || round > 3);
                headers.borrow_mut().extend(is_mended.then_some(slot - 1));
                ready(if is_mended { Outcome::Mended } else { Outcome::Failed })
            };
            suspects.mend(mend).await;
        }
        assert_eq!(suspects.slots, [998, 999, 1000].into());
        assert_eq!(*headers.borrow(), BTreeSet::from_iter(0..=997));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pass_keeps_to_its_rate_whatever_the_size_of_records() {
        for size in [300 << 10, 1 << 20, 44 << 20] {
            let (mut budget, mut read) = (Budget(Instant::now()), 0);
            for _ in 0..100 {
                let end = Instant::now() + ROUND;
                while budget.allows(end) {
                    budget.spend(size);
                    read += size;
                }
                sleep_until(end).await;
            }
            assert!((100 * PASS_RATE..=101 * PASS_RATE + size).contains(&read), "{size}: {read}");
        }
    }
}
