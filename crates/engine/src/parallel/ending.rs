//! What is left of a call once every chunk is committed, and how helpers wait for that.

use super::lookahead::Line;
use crate::cells::{CellId, Cells};
use flotilla_protocol::{Chain, Changes};
use std::{
    sync::{Condvar, Mutex, OnceLock, atomic::AtomicUsize},
    time::Duration,
};

/// Sorting fewer takes no longer than waking a thread.
const CELLS_PER_THREAD: usize = 1500;
/// A helper looks this often for chunks that have been committed. Telling it would cost the committer a system call each time.
const POLL: Duration = Duration::from_micros(400);

/// Looking ahead, and sorting each chain's cells, the largest first.
#[derive(Default)]
pub struct Ending<'c> {
    pub cells: Option<Cells<'c>>,
    pub lines: Vec<Line>,
    pub deadline: Duration,
    pub chains: Vec<(Chain, Vec<CellId>, OnceLock<Changes>)>,
    pub next: AtomicUsize,
}

impl Ending<'_> {
    /// How many it is worth.
    pub fn threads(&self) -> usize {
        let others: usize = self.chains.iter().skip(1).map(|(_, cells, _)| cells.len()).sum();
        1 + self.lines.len() + others / CELLS_PER_THREAD
    }
}

/// Set once every chunk is committed. Unlike parking_lot's, this `Condvar` wakes its waiters together.
#[derive(Default)]
pub struct Latch(Mutex<bool>, Condvar);

pub struct Guard<'a>(&'a Latch);

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        self.0.set();
    }
}

impl Latch {
    pub fn set(&self) {
        if !std::mem::replace(&mut *self.0.lock().expect("nothing panics while it holds this"), true) {
            self.1.notify_all();
        }
    }

    /// Sets it when it is dropped, so also if the committer panics.
    pub fn guard(&self) -> Guard<'_> {
        Guard(self)
    }

    /// Waits for a short while, and says whether it is set.
    pub fn poll(&self) -> bool {
        let is_set = self.0.lock().expect("nothing panics while it holds this");
        self.1.wait_timeout_while(is_set, POLL, |is_set| !*is_set).is_ok_and(|(is_set, _)| *is_set)
    }
}
