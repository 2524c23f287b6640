//! What a process gets of its cores, as Linux tells it.

use crate::{cores, shared::Ticks};
use std::{
    fs, io,
    num::NonZero,
    thread::available_parallelism,
    time::{Duration, Instant},
};

/// Totals up to one moment.
pub struct Reading {
    at: Instant,
    cores: Vec<usize>,
    ticks: Ticks,
    /// Of all its threads: how long they have run, and how long they have waited in a run queue.
    ran: Duration,
    queued: Duration,
}

/// Means between two readings, in cores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cores: f64,
    /// By the process: what ran, and what was ready to.
    pub used: f64,
    pub queued: f64,
    /// By the cores that it may run on: what they did for anyone, what they did not, and what their host withheld.
    pub busy: f64,
    pub idle: f64,
    pub stolen: f64,
    /// That of its control group, in whole cores, if that is less than those.
    pub quota: Option<f64>,
}

impl Reading {
    /// The calling thread must not be [pinned](cores::pin).
    pub fn take() -> io::Result<Self> {
        let (stat, cores) = (fs::read_to_string("/proc/stat")?, cores::allowed()?);
        let (mut ran, mut queued) = (Duration::ZERO, Duration::ZERO);
        for thread in fs::read_dir("/proc/self/task")? {
            // It may have just ended.
            let times = fs::read_to_string(thread?.path().join("schedstat")).unwrap_or_default();
            for (total, nanos) in [&mut ran, &mut queued].into_iter().zip(times.split(' ')) {
                *total += Duration::from_nanos(nanos.parse().unwrap_or(0));
            }
        }
        Ok(Self { at: Instant::now(), ticks: Ticks::of(&cores, &stat), cores, ran, queued })
    }

    /// `None` if its cores have changed, or a thread that ended has taken its times away.
    pub fn since(&self, earlier: &Self) -> Option<Usage> {
        let (ticks, cores) = (self.ticks.since(earlier.ticks), self.cores.len() as f64);
        let of_cores = |part: u64| cores * part as f64 / ticks.all as f64;
        let of_time =
            |now: Duration, then| Some(now.checked_sub(then)?.div_duration_f64(self.at - earlier.at));
        (self.cores == earlier.cores && ticks.all > 0).then_some(Usage {
            cores,
            used: of_time(self.ran, earlier.ran)?,
            queued: of_time(self.queued, earlier.queued)?,
            busy: of_cores(ticks.all.saturating_sub(ticks.idle + ticks.stolen)),
            idle: of_cores(ticks.idle),
            stolen: of_cores(ticks.stolen),
            quota: available_parallelism()
                .ok()
                .map(NonZero::get)
                .map(|it| it as f64)
                .filter(|it| *it < cores),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::{CpuSet, sched_setaffinity};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    #[test]
    fn threads_that_share_a_core_wait_for_it() {
        let (mut one, is_over) = (CpuSet::new(), AtomicBool::new(false));
        one.set(cores::allowed().unwrap()[0]);
        sched_setaffinity(None, &one).unwrap();
        let usage = std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop();
                    }
                });
            }
            let earlier = Reading::take();
            std::thread::sleep(Duration::from_secs(1));
            let later = Reading::take();
            is_over.store(true, Relaxed);
            later.unwrap().since(&earlier.unwrap()).unwrap()
        });
        assert!(usage.queued > 2.0 * usage.used && usage.idle < 0.5, "{usage:?}");
    }
}
