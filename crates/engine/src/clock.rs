//! The engine's only source of time, and its sign of life.

use cpu_time::ThreadTime;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

/// Time decides what is left out of a batch, and never a result.
#[derive(Clone, Debug)]
pub struct Clock(Source);

#[derive(Clone, Debug)]
enum Source {
    Wall(Instant),
    Stepping { step: Duration, readings: Arc<AtomicU64> },
}

impl Default for Clock {
    fn default() -> Self {
        Self(Source::Wall(Instant::now()))
    }
}

impl Clock {
    /// Moves on by `step` each time that it is read, which the engine does for each transaction and as gas is spent.
    /// So time counts work, and an engine with one thread repeats itself on any machine.
    pub fn stepping(step: Duration) -> Self {
        Self(Source::Stepping { step, readings: Arc::default() })
    }

    /// A clock for work that goes on beside this one's, and so must not move it.
    pub(crate) fn beside(&self) -> Self {
        match self.0 {
            Source::Wall(_) => self.clone(),
            Source::Stepping { step, .. } => Self::stepping(step),
        }
    }

    /// The time since it was made.
    pub fn now(&self) -> Duration {
        match &self.0 {
            Source::Wall(start) => start.elapsed(),
            Source::Stepping { step, readings } => {
                Duration::from_nanos(readings.fetch_add(1, Ordering::Relaxed) * step.as_nanos() as u64)
            }
        }
    }

    /// How long this thread has run. Unlike [`Self::now`], it stands still while the thread waits or has no core.
    pub fn worked(&self) -> Duration {
        match self.0 {
            Source::Wall(_) => ThreadTime::now().as_duration(),
            Source::Stepping { .. } => self.now(),
        }
    }

    /// Whether `deadline` has come. `Duration::MAX` never does, and costs no reading.
    pub fn has_reached(&self, deadline: Duration) -> bool {
        deadline != Duration::MAX && self.now() >= deadline
    }
}

/// Counts up while a call commits transactions, or is held up by one that is spending its gas. Both run out, so a
/// watchdog can tell such a call from one that is stuck.
#[derive(Clone, Debug, Default)]
pub struct Pulse(Arc<AtomicU64>);

impl Pulse {
    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn beat(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}
