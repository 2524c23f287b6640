//! Judges a leader by the work that it gets done, whatever holds it up. No I/O.
//!
//! Its work is to get the builder's items, and to commit them. A voter that holds more of them would do better, and cannot
//! be beaten in turn by one that holds less. Whether another could commit what this one cannot shows only by trying, so
//! that delay never counts as [`UNSERVED`], and one leader's record of it excuses the next.

use super::backoff::SYNCS_IN_ROUND;
use flotilla_commit::Place;
use flotilla_net::health::{TOLERANCE, UNSERVED};
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// An heir that lacks the leader's last entries costs an election, so commits get this long beyond their syncs.
const SLOWEST_COMMIT: Duration = Duration::from_secs(1);

/// What the leader has done by one moment, and what there is to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    /// How far it holds the builder's items, and how far any other voter does.
    pub held: Place,
    pub held_by_others: Place,
    /// Indexes of Raft's entries.
    pub committed: Option<u64>,
    pub appended: Option<u64>,
    /// How long the slowest disk takes that a commit needs.
    pub sync: Duration,
}

/// For one unbroken lead.
#[derive(Default)]
pub(super) struct Progress {
    items: Backlog<Place>,
    entries: Backlog<Option<u64>>,
}

/// How long work has waited for the leader.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Arrears {
    held: Place,
    items: Duration,
    entries: Duration,
}

impl Progress {
    pub fn note(&mut self, work: Work, now: Instant) -> Arrears {
        let Work { held, held_by_others, committed, appended, sync } = work;
        let items = self.items.note(held, held_by_others, now);
        let entries = self.entries.note(committed, appended, now);
        let allowance = SLOWEST_COMMIT + sync * SYNCS_IN_ROUND;
        Arrears {
            held,
            items: if items.standstill > TOLERANCE { UNSERVED } else { items.oldest.min(UNSERVED / 2) },
            entries: entries.standstill.saturating_sub(allowance).min(UNSERVED / 2),
        }
    }
}

impl Arrears {
    pub fn delay(self) -> Duration {
        self.items.max(self.entries)
    }

    /// That of an heir which holds the items up to there. It is never longer, since any leader can fetch what it lacks.
    pub fn delay_of(self, held: Place) -> Duration {
        match held.cmp(&self.held) {
            std::cmp::Ordering::Less => self.delay(),
            std::cmp::Ordering::Equal => self.items,
            std::cmp::Ordering::Greater => Duration::ZERO,
        }
    }
}

#[derive(Default)]
struct Backlog<T> {
    /// How far the work was done, and since when.
    done: Option<(T, Instant)>,
    /// How far there was work, and since when. None of it is done.
    due: VecDeque<(T, Instant)>,
}

struct Wait {
    oldest: Duration,
    /// How long there has been work, and none was done.
    standstill: Duration,
}

impl<T: Copy + Ord> Backlog<T> {
    fn note(&mut self, done: T, due: T, now: Instant) -> Wait {
        self.done.take_if(|(before, _)| *before != done);
        let (_, moved) = *self.done.get_or_insert((done, now));
        // Work that has gone, as with the only voter that held it, is not owed.
        self.due.iter_mut().for_each(|(end, _)| *end = due.min(*end));
        if self.due.back().is_none_or(|(end, _)| *end < due) {
            self.due.push_back((due, now));
        }
        self.due.retain(|(end, _)| *end > done);
        let since = self.due.front().map_or(now, |(_, since)| *since);
        Wait { oldest: now - since, standstill: now - since.max(moved) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::health::{Delays, Need};

    const TICK: Duration = Duration::from_millis(250);

    fn at(index: u32) -> Place {
        Place { index, ..Place::default() }
    }

    /// After five seconds.
    fn arrears(work: impl Fn(u32) -> Work) -> Arrears {
        let (mut progress, began) = (Progress::default(), Instant::now());
        (0..=20).fold(None, |_, tick| Some(progress.note(work(tick), began + TICK * tick))).unwrap()
    }

    fn items(held: u32, held_by_others: u32) -> Work {
        Work { held: at(held), held_by_others: at(held_by_others), ..Work::default() }
    }

    fn delays(delay: Duration) -> Delays {
        Delays([(Need::Progress, delay)].into())
    }

    #[test]
    fn a_leader_is_as_late_as_the_oldest_item_that_it_lacks_and_another_holds() {
        assert_eq!(arrears(|_| items(7, 7)).delay(), Duration::ZERO);
        assert_eq!(arrears(|tick| items(tick, tick + 1)).delay(), Duration::ZERO);
        assert_eq!(arrears(|tick| items(tick, tick + 4)).delay(), 3 * TICK);
        assert_eq!(arrears(|tick| items(7, if tick < 20 { 8 } else { 7 })).delay(), Duration::ZERO);
        assert_eq!(arrears(|tick| items(7, if tick < 19 { 7 } else { 8 })).delay(), TICK);
        assert_eq!(arrears(|_| items(7, 8)).delay(), UNSERVED);
    }

    #[test]
    fn commits_are_late_only_if_they_stand_still_for_longer_than_the_disks_explain() {
        let delay = |step: u32, sync| {
            let committed = |tick| Some(u64::from(tick * step));
            arrears(|tick| Work { committed: committed(tick), appended: Some(99), sync, ..items(0, 0) })
                .delay()
        };
        assert_eq!(delay(0, Duration::ZERO), UNSERVED / 2);
        assert_eq!([delay(1, Duration::ZERO), delay(0, 4 * TICK)], [Duration::ZERO; 2]);
    }

    /// Nothing gets any better, wherever the lead goes.
    #[test]
    fn the_lead_moves_only_towards_more_items_and_once_more_for_commits() {
        for mix in 0..3u32.pow(5) * 2 {
            let (held, can_commit) = ([0, 1, 2, 3, 4].map(|id| mix / 2 / 3u32.pow(id) % 3), mix % 2 == 0);
            let (mut leader, mut records, mut sideways) = (0, Vec::new(), 0);
            let furthest = held.into_iter().max().unwrap();
            loop {
                let appended = (!can_commit).then_some(0);
                let own = arrears(|_| Work { appended, ..items(held[leader], furthest) });
                let wins = |id: &usize| {
                    *id != leader
                        && delays(own.delay()).is_beaten_by(&delays(own.delay_of(at(held[*id]))), &records)
                };
                let Some(heir) = (0..held.len()).find(wins) else { break };
                sideways += usize::from(held[heir] == held[leader]);
                assert!(held[heir] >= held[leader] && sideways <= usize::from(!can_commit), "{held:?}");
                records.push(delays(own.delay()));
                leader = heir;
            }
            assert_eq!(held[leader], furthest, "{held:?}");
        }
    }
}
