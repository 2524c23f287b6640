//! The one clock that limits a redo. No I/O.
//!
//! On the new branch a transaction can take another path, even on purpose, and in strict order every wait for it is
//! everyone's. So a redo keeps its order unless [costly](super::effort) transactions hold it up, or it takes far too
//! long. `journal/costly-redos.md` has the alternatives.

use super::RedoStart;
use std::time::{Duration, Instant};

/// How long costly transactions may hold up the others, in all.
const MOST_HELD_UP: Duration = Duration::from_secs(1);
/// A redo is overdue after this long, plus about what each abandoned frame took to build.
pub const GRACE: Duration = Duration::from_secs(15);
const FRAME_COST: Duration = Duration::from_millis(10);
/// A longer time between two attempts is the log's or a shard's doing.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Everything waits for a transaction that has to wait.
    InOrder,
    /// Only what shares a signer with it does.
    Passing,
    /// The same, and the oldest is dropped if it is costly.
    Overdue,
}

pub struct Schedule {
    allowed: Duration,
    worked: Duration,
    held_up: Duration,
    tried_at: Option<Instant>,
}

impl Schedule {
    pub fn new(start: &RedoStart, grace: Duration) -> Self {
        let allowed = grace + FRAME_COST * start.frames();
        Self { allowed, worked: Duration::ZERO, held_up: Duration::ZERO, tried_at: None }
    }

    /// Notes an attempt at a frame. Time does not count while a shard is down.
    pub fn advance(&mut self, waits_for_costly: bool, is_shard_down: bool, now: Instant) {
        if let Some(last) = self.tried_at.replace(now).filter(|_| !is_shard_down) {
            let passed = now.saturating_duration_since(last).min(LONGEST_PAUSE);
            self.worked += passed;
            if waits_for_costly {
                self.held_up += passed;
            }
        }
    }

    pub fn phase(&self) -> Phase {
        if self.worked > self.allowed {
            Phase::Overdue
        } else if self.held_up > MOST_HELD_UP {
            Phase::Passing
        } else {
            Phase::InOrder
        }
    }
}
