//! How far time may jump when no voter has counted it, as after a stop of all of them.
//!
//! A stop looks the same as wall clocks that were set ahead, and timestamps never go back. So jumps that the operator
//! has not confirmed share one allowance, which the ledger keeps through restarts.

use super::{Applied, Ledger, Outcome};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

/// The largest gap between the network's time and the voters' wall clocks that closes without the operator.
pub const MAX_TIME_GAP: Duration = Duration::from_secs(3600);
/// One second of the allowance comes back in this many seconds of running: all of it in a day.
const REFILL_SECONDS: u64 = 24;

/// A jump of the network's time, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeJump {
    /// Since the Unix epoch.
    pub to: u64,
    /// How much of the allowance is used once this jump is made.
    pub unconfirmed: u64,
}

impl TimeJump {
    /// How much of the allowance is used once the `next` jump is made.
    fn used_after(self, next: Range<u64>) -> u64 {
        let used = self.unconfirmed.saturating_sub((next.start - self.to) / REFILL_SECONDS);
        used.saturating_add(next.end - next.start)
    }
}

impl Ledger {
    pub(super) fn note_time_jump(&mut self, jump: TimeJump) -> Outcome {
        self.time_jump = jump;
        Ok(Applied::Done)
    }

    /// For a restored ledger, so that a restore does not renew the allowance. `pauses` are the times, oldest first, in
    /// which the kept records show that nothing was sealed. Each that no `earlier` ledger saw may have been a jump.
    pub fn keep_time_allowance_of<'a>(
        &mut self,
        earlier: impl Iterator<Item = &'a Self>,
        pauses: impl Iterator<Item = Range<u64>>,
    ) {
        let newest = earlier.max_by_key(|ledger| (ledger.last_known_time(), ledger.time_jump.to));
        let (known, seen) =
            newest.map(|ledger| (ledger.time_jump, ledger.last_known_time())).unwrap_or_default();
        let last = pauses.filter(|pause| pause.end > seen).fold(known, |last, pause| {
            let unconfirmed = last.used_after(pause.start.max(seen)..pause.end);
            TimeJump { to: pause.end, unconfirmed: unconfirmed.min(MAX_TIME_GAP.as_secs()) }
        });
        self.time_jump = TimeJump { to: last.to.min(self.latest_timestamp()), ..last };
    }

    /// The latest time that the network is known to have reached.
    pub fn last_known_time(&self) -> u64 {
        self.latest_timestamp().max(self.time_jump.to)
    }

    /// The jump to a later time, if the allowance covers it. A new network starts at any time, and so does one that was
    /// restored to its first slot, which has none.
    pub fn allowed_time_jump(&self, to: u64) -> Option<TimeJump> {
        if self.sealed_slot() == 0 || self.last_known_time() == 0 {
            return Some(TimeJump { to, unconfirmed: 0 });
        }
        let from = Some(self.last_known_time()).filter(|from| *from <= to)?;
        let unconfirmed = self.time_jump.used_after(from..to);
        (unconfirmed <= MAX_TIME_GAP.as_secs()).then_some(TimeJump { to, unconfirmed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_whose_slots_have_no_time_starts_at_any() {
        let mut ledger = Ledger::genesis(Default::default(), Vec::new());
        ledger.tip.seal(0);
        assert!(ledger.allowed_time_jump(1_800_000_000).is_some());
    }

    #[test]
    fn a_restore_does_not_renew_the_allowance() {
        let [mut old, mut restored] = [(); 2].map(|()| Ledger::genesis(Default::default(), Vec::new()));
        old.note_time_jump(TimeJump { to: 500, unconfirmed: 3000 }).unwrap();
        restored.tip.seal(500);
        restored.keep_time_allowance_of([&old].into_iter(), [100..200, 300..500].into_iter());
        assert_eq!([1100, 1101].map(|to| restored.allowed_time_jump(to).is_some()), [true, false]);
    }

    #[test]
    fn pauses_that_no_ledger_saw_count_as_jumps() {
        let mut restored = Ledger::genesis(Default::default(), Vec::new());
        restored.tip.seal(900_000);
        // A day of running repays the first, and 40 minutes repay 100 s of the second.
        restored.keep_time_allowance_of(
            [].into_iter(),
            [9..800_000, 895_000..897_000, 899_400..900_000].into_iter(),
        );
        assert_eq!([901_100, 901_101].map(|to| restored.allowed_time_jump(to).is_some()), [true, false]);
    }

    #[test]
    fn the_allowance_comes_back_over_a_day_of_running() {
        for (hours, allowed) in [(0, 0), (12, 1800), (24, 3600), (1000, 3600)] {
            let (mut ledger, stop) = (Ledger::genesis(Default::default(), Vec::new()), 500 + hours * 3600);
            ledger.note_time_jump(TimeJump { to: 500, unconfirmed: 3600 }).unwrap();
            ledger.tip.seal(stop);
            let jumps = [stop - 1, stop + allowed, stop + allowed + 1].map(|to| ledger.allowed_time_jump(to));
            assert_eq!(jumps, [None, Some(TimeJump { to: stop + allowed, unconfirmed: 3600 }), None]);
        }
    }
}
