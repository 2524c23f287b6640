//! A process's workers, which draft in any order and take their turns late. Only one thread runs at a time.

use super::Coverage;
use crate::{
    faults::Faults,
    redo::Returned,
    turns::{Done, STACK_BYTES, Task},
};
use rand::{RngExt, rngs::StdRng};
use std::{
    collections::VecDeque,
    sync::mpsc::{Sender, channel},
    thread::{self, JoinHandle},
};

#[derive(Default)]
pub struct Workers {
    /// Oldest first.
    jobs: VecDeque<Job>,
    /// How many of those are of runs that have ended.
    abandoned: usize,
}

struct Job {
    task: Option<Box<Task>>,
    /// It was drafted before an earlier one of its run had committed.
    is_ahead: bool,
    passes: bool,
    /// It waits for its turn until this is dropped.
    drafted: Option<(Sender<()>, JoinHandle<Option<Done>>)>,
}

impl Workers {
    pub fn give(&mut self, task: Box<Task>) {
        self.jobs.push_back(Job { passes: task.passes(), task: Some(task), is_ahead: false, drafted: None });
    }

    /// Its tasks still go on.
    pub fn end_run(&mut self, coverage: &mut Coverage) {
        coverage.frames_abandoned += (self.jobs.len() - self.abandoned) as u32;
        self.abandoned = self.jobs.len();
    }

    /// Perhaps drafts a frame, and perhaps finishes the oldest. Gives a report for the current run.
    pub fn tick(&mut self, rng: &mut StdRng, coverage: &mut Coverage) -> Option<Done> {
        let place = (!self.jobs.is_empty()).then(|| rng.random_range(0..self.jobs.len()))?;
        self.jobs[place].is_ahead |= place > self.abandoned && self.jobs[place].task.is_some();
        self.jobs[place].draft();
        let mut oldest = self.jobs.pop_front_if(|_| rng.random_ratio(1, 3))?;
        oldest.draft();
        let (_, thread) = oldest.drafted.take().map(|(go, thread)| (drop(go), thread))?;
        let done = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        if self.abandoned > 0 {
            self.abandoned -= 1;
            assert!(
                done.is_none_or(|done| done.frame.is_none()),
                "a frame was written after its run had ended"
            );
            return None;
        }
        coverage.frames_drafted_ahead += u32::from(oldest.is_ahead && done.as_ref()?.frame.is_some());
        coverage.passed_on_workers += u32::from(oldest.passes && done.as_ref()?.frame.is_some());
        match done.as_ref()?.returned {
            Some(Returned::Redone(..)) => coverage.redone_beside_others += u32::from(!self.jobs.is_empty()),
            Some(Returned::Void(_)) => coverage.void_beside_others += u32::from(!self.jobs.is_empty()),
            None => {}
        }
        done
    }
}

impl Job {
    fn draft(&mut self) {
        let Some(task) = self.task.take() else { return };
        let ((go, turn), (arrive, arrived)) = (channel(), channel::<()>());
        let work = move || {
            let (mut done, wait) = (None, || _ = (drop(arrive), turn.recv()));
            task.run((&mut None, &Faults::default()), wait, |report| done = Some(report));
            done
        };
        self.drafted = Some((go, thread::Builder::new().stack_size(STACK_BYTES).spawn(work).unwrap()));
        _ = arrived.recv();
    }
}
