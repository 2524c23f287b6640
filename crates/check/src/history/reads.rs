//! Each read against the states that it could have seen: promises 3, 5 and 15.
//!
//! A read at `latest` must match a point no earlier than the last receipt given before it started, and
//! before the first transaction sent after it ended. A read at `finalized` is bounded in the same way by
//! the heads round it. A read that only matches something older is stale; one that matches nothing is wrong.

use super::{
    Case,
    clock::{Clock, Floor},
    index::key_of,
    reorgs::Forks,
};
use crate::{
    findings::report,
    ledger::{Fate, Held, Ledger, Point},
};
use alloy_primitives::U256;
use flotilla_load::history::{Asked, Level, ProbeRead, Query, StateRead};
use rayon::prelude::*;

#[derive(Debug)]
enum Read<'a> {
    State(&'a StateRead),
    /// With the fate of the probe that it looked for.
    Probe(Option<&'a Fate>, &'a ProbeRead),
}

/// The points that a read could have seen.
struct Window {
    earliest: Point,
    latest: Point,
}

pub fn check(case: Case<'_>, clock: &Clock, forks: &Forks) {
    let Case { history, ledger, tally, .. } = case;
    let probes =
        history.probes.iter().map(|(send, probe)| Read::Probe(case.fate(&history.sends[*send]), probe));
    let reads = history.reads.iter().map(Read::State).chain(probes);
    let reads: Vec<_> = reads.filter_map(|read| Some((read.window(ledger, clock, forks)?, read))).collect();
    let seen: Vec<_> = reads.par_iter().map(|(window, read)| read.first_match(ledger, window)).collect();

    // What one read saw is a floor for every later read at its level.
    let floor = |level| {
        let at_level = reads.iter().zip(&seen).filter(|((_, read), _)| read.request().1 == level);
        Floor::new(at_level.filter_map(|((_, read), point)| Some((read.request().0.end, (*point)?))))
    };
    let floors = [Level::Latest, Level::Finalized].map(|level| (level, floor(level)));
    reads.par_iter().for_each(|(window, read)| {
        let (asked, level) = read.request();
        let floor =
            floors.iter().find(|(of, _)| *of == level).and_then(|(_, floor)| floor.before(asked.start));
        let matches_from = |earliest| read.first_match(ledger, &Window { earliest, ..*window }).is_some();
        if matches_from(window.earliest.max(floor.unwrap_or(0))) {
        } else if !matches!(level, Level::Slot(_)) && matches_from(0) {
            report!(tally, StaleRead, "{read:?}");
        } else {
            report!(
                tally,
                WrongRead,
                "{read:?} fits no state from frame {} to {}",
                window.earliest,
                window.latest
            );
        }
    });
    tally.compared("reads", reads.len());
    let unjudged = history.reads.len() + history.probes.len() - reads.len();
    if unjudged > 0 {
        tally.skip(format!(
            "the values of {unjudged} reads that may be of an abandoned branch or an unfinal slot"
        ));
    }
}

impl Read<'_> {
    fn request(&self) -> (Asked, Level) {
        match self {
            Self::State(read) => (read.asked, read.level),
            Self::Probe(_, probe) => (probe.asked, probe.level),
        }
    }

    /// `None` if it may have seen a state that the final records do not hold.
    fn window(&self, ledger: &Ledger, clock: &Clock, forks: &Forks) -> Option<Window> {
        let (Asked { start, end, .. }, level) = self.request();
        let end_of = |slot| ledger.record(slot).map(|record| record.end);
        let receipted = clock.receipted.before(start).map_or(0, |(before, _)| before + 1);
        let mut forks = forks.still_to_come(start);
        let (earliest, latest) = match level {
            Level::Slot(slot) if forks.any(|fork| fork.slot < slot) => return None,
            Level::Slot(slot) => {
                let record = ledger.record(slot)?;
                let was_sealed = clock
                    .sealed
                    .before(start)
                    .is_some_and(|(branch, sealed)| branch >= record.branch && sealed >= slot);
                // An open slot's number names the head state. A reorg can reopen a slot that the client saw sealed.
                let opened = if was_sealed { record.end } else { end_of(slot.saturating_sub(1))? };
                let unsent = clock.unsent.after(end).unwrap_or(record.end);
                (receipted.clamp(opened, record.end), unsent.min(record.end))
            }
            Level::Finalized => {
                let newest = clock.final_at_most.after(end).and_then(end_of).unwrap_or(ledger.end());
                (end_of(clock.final_at_least.before(start).unwrap_or(0))?, newest)
            }
            Level::Latest => {
                let latest = clock.unsent.after(end).or_else(|| end_of(clock.open_at_most.after(end)?));
                let latest = latest.or((end < clock.settled_until).then(|| ledger.end()))?;
                if forks.any(|fork| fork.point <= latest) {
                    return None;
                }
                (receipted, latest)
            }
        };
        Some(Window { earliest, latest: latest.max(earliest) })
    }

    fn first_match(&self, ledger: &Ledger, window: &Window) -> Option<Point> {
        let ends_a_slot = |point| ledger.slots.binary_search_by_key(&point, |record| record.end).is_ok();
        let visible = |point| self.request().1 != Level::Finalized || ends_a_slot(point);
        let mut points = (window.earliest..=window.latest).filter(|&point| visible(point));
        match *self {
            Self::State(read) => {
                let held = ledger.writes.timeline(read.chain, key_of(read.query));
                let has_amount = Held::has_amount(read.value);
                points.find(|&point| match read.query {
                    Query::Nonce(_) => U256::from(held(point).nonce) == read.value,
                    Query::Balance(_) | Query::Storage(..) => has_amount(held(point)),
                })
            }
            Self::Probe(fate, probe) => points.find(|&point| {
                probe.marked.is_empty() != fate.is_some_and(|fate| fate.success && fate.before < point)
            }),
        }
    }
}
