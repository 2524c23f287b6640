//! Reports how far a genesis has come.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Producing a chunk counts as one step, and so does storing a chunk's worth of keys.
pub struct Progress {
    steps: f64,
    started: Instant,
    done: Mutex<Done>,
}

#[derive(Default)]
struct Done {
    steps: f64,
    keys: u64,
    reported: Duration,
}

impl Progress {
    pub fn new(steps: usize) -> Self {
        Self { steps: steps.max(1) as f64, started: Instant::now(), done: Mutex::default() }
    }

    pub fn advance(&self, steps: f64, keys: u64) {
        let mut done = self.done.lock();
        done.steps += steps;
        done.keys += keys;
        if self.started.elapsed() >= done.reported + REPORT_EVERY {
            done.reported = self.started.elapsed();
            let share = done.steps / self.steps;
            metrics::gauge!("flotilla_chain_genesis_progress").set(share);
            tracing::info!(percent = (share * 100.0) as u8, keys = done.keys, "building genesis");
        }
    }

    pub fn finish(self) {
        metrics::gauge!("flotilla_chain_genesis_progress").set(1.0);
        let (keys, seconds) = (self.done.into_inner().keys, self.started.elapsed().as_secs_f64());
        tracing::info!(keys, seconds, "built genesis");
    }
}
