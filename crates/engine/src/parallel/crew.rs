//! Threads that work through a bounded queue of jobs between and during calls.

use crossbeam_channel::{Receiver, Sender, bounded};
use std::{io, thread};

/// Its threads end when it is dropped, once they finish the jobs in hand.
pub struct Crew<Job, Done> {
    jobs: Sender<Job>,
    done: Receiver<Done>,
    capacity: usize,
    outstanding: usize,
}

impl<Job: Send + 'static, Done: Send + 'static> Crew<Job, Done> {
    /// Each thread has a `Tool` of its own. At most `capacity` jobs are waiting, running or uncollected.
    pub fn start<Tool: Default + 'static>(
        name: &str,
        threads: usize,
        capacity: usize,
        work: fn(&mut Tool, Job) -> Done,
    ) -> io::Result<Self> {
        let ((jobs, queue), (results, done)) = (bounded::<Job>(capacity), bounded(capacity));
        for _ in 0..threads {
            let (queue, results) = (queue.clone(), results.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                let mut tool = Tool::default();
                queue.iter().map(|job| work(&mut tool, job)).all(|done| results.send(done).is_ok())
            })?;
        }
        Ok(Self { jobs, done, capacity, outstanding: 0 })
    }

    pub fn has_room(&self) -> bool {
        self.outstanding < self.capacity
    }

    /// # Panics
    ///
    /// Unless there [is room](Self::has_room).
    pub fn give(&mut self, job: Job) {
        assert!(self.has_room() && self.jobs.send(job).is_ok(), "the crew cannot take a job");
        self.outstanding += 1;
    }

    /// A finished job, if there is one. With `wait`, `None` means that no job is outstanding.
    pub fn collect(&mut self, wait: bool) -> Option<Done> {
        let done =
            if wait && self.outstanding > 0 { self.done.recv().ok() } else { self.done.try_recv().ok() }?;
        self.outstanding -= 1;
        Some(done)
    }
}
