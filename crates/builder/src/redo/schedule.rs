//! The one clock that limits a redo. No I/O.
//!
//! On the new branch a transaction can take another path, even on purpose. And in strict order every wait for a key or
//! for a long run is everyone's, so even honest traffic can cost far more than it first did. A redo therefore keeps its
//! order only while that is cheap. `journal/costly-redos.md` has the alternatives.

use super::RedoStart;
use std::time::{Duration, Instant};

/// About what an abandoned frame took to build.
const FRAME_COST: Duration = Duration::from_millis(10);
/// What any redo is given beyond its share of that cost: to keep its order, and to finish.
const ORDER_GRACE: Duration = Duration::from_secs(1);
const FINISH_GRACE: Duration = Duration::from_secs(4);
/// New work stops for this long before a redo is overdue, since it may be what keeps moving a transaction's keys.
const STILLNESS: Duration = Duration::from_millis(400);
/// A longer time between two attempts is the log's or a shard's doing.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// They come in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Everything waits for a transaction that has to wait.
    InOrder,
    /// Only its signer does. One that has become far costlier is dropped.
    Passing,
    /// The same, with no new work until then.
    Still(Instant),
    /// [Less](super::effort) is tolerated.
    Overdue,
}

pub struct Schedule {
    cost: Duration,
    worked: Duration,
    tried_at: Option<Instant>,
    pub phase: Phase,
}

impl Schedule {
    pub fn new(start: &RedoStart) -> Self {
        Self {
            cost: FRAME_COST * start.frames(),
            worked: Duration::ZERO,
            tried_at: None,
            phase: Phase::InOrder,
        }
    }

    /// Notes an attempt at a frame, with this share of the redo done. Time does not count while a shard is down.
    pub fn advance(&mut self, done: f64, is_shard_down: bool, now: Instant) {
        if let Some(last) = self.tried_at.replace(now).filter(|_| !is_shard_down) {
            self.worked += now.saturating_duration_since(last).min(LONGEST_PAUSE);
        }
        self.phase = match self.phase {
            Phase::InOrder if self.worked > ORDER_GRACE + self.cost.mul_f64(done / 2.0) => Phase::Passing,
            Phase::Passing if self.worked > FINISH_GRACE + 2 * self.cost => Phase::Still(now + STILLNESS),
            Phase::Still(until) if now >= until => Phase::Overdue,
            phase => phase,
        };
    }
}
