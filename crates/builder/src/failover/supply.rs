//! How many [`Cores`] this builder can get, and whether it needs more. Only [`Supply::measure`] does I/O.

use flotilla_net::health::Cores;
use flotilla_workers::usage::{Reading, Usage};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    convert::Infallible,
    time::{Duration, Instant},
};
use tokio::time::sleep;

const WINDOW: Duration = Duration::from_millis(500);
/// With so many, two builders' spans always overlap.
const WINDOWS: usize = 3;
/// An idle machine cannot tell what its host would withhold, so it goes by what it saw at work this long ago.
const MEMORY: Duration = Duration::from_secs(300);
/// A host withholds cores if it takes this share of the time that they want, and at least so many cores.
const WITHHOLDING: (f64, f64) = (0.25, 0.5);
/// A process is held to its quota if it uses this share of it.
const AT_QUOTA: f64 = 0.9;

#[derive(Default)]
pub struct Supply(Mutex<Windows>);

impl Supply {
    /// `None` for the first moments, and where the system does not tell.
    pub fn cores(&self) -> Option<Cores> {
        self.0.lock().cores()
    }

    pub async fn measure(&self) -> Infallible {
        let mut last = None;
        loop {
            let earlier = std::mem::replace(&mut last, Reading::take().ok());
            if let Some(usage) = last.as_ref().zip(earlier).and_then(|(last, earlier)| last.since(&earlier)) {
                self.0.lock().note(usage, Instant::now());
            }
            sleep(WINDOW).await;
        }
    }
}

#[derive(Default)]
struct Windows {
    newest: VecDeque<Cores>,
    /// What the host last let the machine have while it withheld cores, and when.
    ceiling: Option<(f64, Instant)>,
    /// How it last fared while it lacked cores, and when.
    shortage: Option<(Cores, Instant)>,
}

impl Windows {
    fn note(&mut self, Usage { cores, used, queued, busy, idle, stolen, quota }: Usage, now: Instant) {
        let wanted = (busy + stolen).max(f64::MIN_POSITIVE);
        // Some kernels count stolen time as the thread's own.
        let used = used.min(busy);
        self.ceiling.take_if(|(ceiling, seen)| now - *seen > MEMORY || busy > *ceiling + WITHHOLDING.1);
        if stolen / wanted >= WITHHOLDING.0 && stolen >= WITHHOLDING.1 {
            self.ceiling = Some((busy + idle * busy / wanted, now));
        }
        let limits = quota.into_iter().chain(self.ceiling.map(|(ceiling, _)| ceiling));
        let allowed = limits.fold(cores, f64::min).max(used);
        let available = allowed.min(used + idle);
        // A thread that its quota has stopped may be in no run queue.
        let throttled = quota.filter(|quota| used >= AT_QUOTA * quota).unwrap_or(0.0);
        let waited = queued + throttled + stolen * used / busy.max(f64::MIN_POSITIVE);
        let lacking = if 2.0 * waited >= used { waited } else { 0.0 };
        self.newest.push_front(Cores { least: available, most: available, allowed, hoped: allowed, lacking });
        self.newest.truncate(WINDOWS);
        self.shortage.take_if(|(then, seen)| now - *seen > MEMORY || allowed >= then.allowed + 1.0);
        self.shortage = self.cores().filter(Cores::are_lacking).map(|cores| (cores, now)).or(self.shortage);
    }

    fn cores(&self) -> Option<Cores> {
        let widen = |all: Cores, one: Cores| Cores {
            least: all.least.min(one.least),
            most: all.most.max(one.most),
            allowed: all.allowed.max(one.allowed),
            hoped: all.hoped.min(one.hoped),
            lacking: all.lacking.min(one.lacking),
        };
        let cores = self.newest.iter().copied().reduce(widen).filter(|_| self.newest.len() == WINDOWS)?;
        Some(Cores {
            hoped: self.shortage.map_or(cores.hoped, |(then, _)| then.most.min(cores.hoped)),
            ..cores
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On eight cores.
    fn usage(used: f64, queued: f64, others: f64, stolen: f64) -> Usage {
        let busy = used + others;
        Usage { cores: 8.0, used, queued, busy, idle: 8.0 - busy - stolen, stolen, quota: None }
    }

    fn confined() -> Usage {
        Usage { cores: 1.0, idle: 0.0, ..usage(0.6, 2.0, 0.4, 0.0) }
    }

    fn after(usages: impl IntoIterator<Item = Usage>) -> Cores {
        let (mut windows, began) = (Windows::default(), Instant::now());
        (0..).zip(usages).for_each(|(nth, usage)| windows.note(usage, began + WINDOW * nth));
        windows.cores().unwrap()
    }

    #[test]
    fn a_builder_gives_way_only_if_it_waits_for_cores_that_its_standby_has() {
        let (idle, quota) = (usage(0.2, 0.0, 0.0, 0.0), |quota, usage| Usage { quota: Some(quota), ..usage });
        for (why, builder, standby, gives_way) in [
            ("its host takes five cores", usage(3.0, 0.0, 0.0, 5.0), idle, true),
            ("its host slows its one busy thread", usage(0.4, 0.0, 0.0, 0.6), idle, true),
            ("other processes take most", usage(2.0, 3.0, 6.0, 0.0), idle, true),
            ("it has one core", confined(), idle, true),
            ("it has a quota", quota(2.0, usage(2.0, 0.0, 0.0, 0.0)), idle, true),
            ("so has its standby", quota(2.0, usage(2.0, 4.0, 0.0, 0.0)), quota(2.0, idle), false),
            ("it is overloaded", usage(8.0, 9.0, 0.0, 0.0), idle, false),
            ("it needs little", usage(0.2, 0.3, 7.8, 0.0), idle, false),
            ("it gets what it needs", usage(2.0, 0.6, 5.0, 0.0), idle, false),
            (
                "the standby's machine is full too",
                usage(2.0, 3.0, 6.0, 0.0),
                usage(0.2, 0.3, 7.0, 0.0),
                false,
            ),
            ("they share a machine", usage(1.0, 2.0, 2.2, 0.0), usage(0.2, 0.0, 3.0, 0.0), false),
        ] {
            let (builder, standby) = (after([builder; WINDOWS]), after([standby; WINDOWS]));
            assert_eq!(builder.is_beaten_by(&standby), gives_way, "{why}");
            assert!(!standby.is_beaten_by(&builder), "{why}");
        }
    }

    #[test]
    #[should_panic(expected = "N1240:")]
    fn known_n1240_it_also_gives_way_if_only_the_core_of_its_busiest_thread_is_shared() {
        let (builder, standby) = (usage(2.4, 0.6, 0.6, 0.0), usage(0.2, 0.0, 0.0, 0.0));
        assert!(
            after([builder; WINDOWS]).is_beaten_by(&after([standby; WINDOWS])),
            "N1240: it has cores to spare"
        );
    }

    #[test]
    fn a_standby_that_is_allowed_far_more_gets_one_try_though_its_cores_are_busy() {
        let (builder, standing_by) = (after([confined(); WINDOWS]), [usage(0.2, 0.1, 7.8, 0.0); WINDOWS]);
        let once = |at_work| after([[at_work; WINDOWS], standing_by].concat());
        assert!(builder.is_beaten_by(&after(standing_by)));
        assert!(!builder.is_beaten_by(&once(usage(0.6, 2.0, 7.4, 0.0))));
        assert!(builder.is_beaten_by(&once(confined())), "it is no longer confined");
    }

    #[test]
    fn one_bad_moment_or_one_good_one_counts_for_nothing() {
        let (starved, well) = (usage(1.0, 3.0, 7.0, 0.0), usage(1.0, 0.0, 0.0, 0.0));
        assert!(!after([starved, well, starved]).is_beaten_by(&after([well; WINDOWS])));
        assert!(!after([starved; WINDOWS]).is_beaten_by(&after([well, starved, well])));
    }

    #[test]
    fn a_builder_whose_host_withheld_cores_does_not_take_the_job_back_from_one_that_fares_the_same() {
        let (robbed, idle) = (usage(3.0, 0.0, 0.0, 5.0), usage(0.2, 0.0, 0.0, 0.0));
        let resting = |windows| after([robbed].into_iter().chain(std::iter::repeat_n(idle, windows)));
        assert!(!after([robbed; WINDOWS]).is_beaten_by(&resting(500)));
        assert!(after([usage(1.0, 0.0, 0.0, 7.0); WINDOWS]).is_beaten_by(&resting(500)));
        assert!(after([robbed; WINDOWS]).is_beaten_by(&resting(700)));
    }
}
