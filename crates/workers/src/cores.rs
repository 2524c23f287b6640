//! A core for each thread that a frame waits for, in a process that has its cores to itself.
//!
//! Otherwise such threads wait in one core's run queue while others idle. `journal/builder-threads.md` has the measurements.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::{io, sync::OnceLock};

static CLAIMED: OnceLock<Vec<usize>> = OnceLock::new();

/// Says that no other node runs on this machine. Nothing is claimed unless there is a core for each of `threads` and no more,
/// since a process with more probably shares them.
pub fn claim(threads: usize) -> io::Result<()> {
    let cores = allowed()?;
    if cores.len() == threads {
        CLAIMED.get_or_init(|| cores);
    }
    Ok(())
}

/// Keeps the calling thread to one of the claimed cores, if there are any. Threads that it starts would inherit that.
///
/// Places count down from the last core, because devices interrupt the first most.
pub fn pin(place: usize) {
    if let Some(core) = CLAIMED.get().and_then(|cores| cores.iter().rev().nth(place)) {
        let mut only = CpuSet::new();
        only.set(*core);
        // It fails if the core has been taken away, and then the thread keeps the others.
        _ = sched_setaffinity(None, &only);
    }
}

pub(crate) fn allowed() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_get_a_core_each_only_once_all_the_cores_are_claimed() {
        let pinned = |place| std::thread::spawn(move || (pin(place), allowed().unwrap()).1).join().unwrap();
        let all = allowed().unwrap();
        for threads in [all.len() - 1, all.len() + 1] {
            claim(threads).unwrap();
            assert_eq!(pinned(0), all);
        }
        claim(all.len()).unwrap();
        assert_eq!(Vec::from_iter((0..all.len()).rev().flat_map(pinned)), all);
        assert_eq!(pinned(all.len()), all);
    }
}
