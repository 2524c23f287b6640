//! Keeps the state still for a redo's oldest transaction, when others may be what keeps moving its keys. No I/O.
//!
//! In a solo there is no new work and no seal, and nothing passes it. So it either gets through or proves costly.

use super::{chunk::Item, effort::Moment};
use std::time::{Duration, Instant};

/// The longest that a transaction's first solo lasts. Each further one may last twice as long, so that slow shards
/// cannot keep a redo from ending.
const FIRST: Duration = Duration::from_millis(400);
/// That makes 6.4 s. Sends that cannot wait that long are refused meanwhile.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Solo {
    /// Whose it is, and when it began and must end.
    current: Option<(u64, Instant, Instant)>,
    /// After a solo everything else gets as much time as it took.
    rested_at: Option<Instant>,
}

impl Solo {
    /// When it ends at the latest, if one is under way.
    pub fn until(&self, now: Instant) -> Option<Instant> {
        self.current.map(|(.., until)| until).filter(|until| now < *until)
    }

    pub(super) fn end_if_over(&mut self, next: Option<&Item>, moment: Moment, now: Instant) {
        let is_undecided = |place| next.is_some_and(|it| it.place == place && !it.effort.is_costly(moment));
        if let Some((_, since, until)) = self.current.take_if(|it| now >= it.2 || !is_undecided(it.0)) {
            let ended = now.min(until);
            self.rested_at = Some(ended + (ended - since));
        }
    }

    pub(super) fn begin_if_due(&mut self, oldest: &mut Item, moment: Moment, now: Instant) {
        if self.current.is_none()
            && self.rested_at.is_none_or(|rested| now >= rested)
            && !oldest.effort.is_costly(moment)
            && let Some(solos) = oldest.effort.take_solo()
        {
            self.current = Some((oldest.place, now, now + FIRST * (1 << solos.min(MOST_DOUBLINGS))));
        }
    }
}
