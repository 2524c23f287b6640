//! When the reads that wait for one group of nodes go out. No I/O.
//!
//! A request costs both ends far more than a key does. So an idle group is asked at once, and under load requests grow
//! larger instead of more frequent.

use crate::{
    replicas::NodeId,
    wanted::{Part, Wanted},
};
use flotilla_protocol::rpc::shard::{PIECE_BYTES, Read};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::Instant;

/// The most [weight](Read::weight), and the most parts, in one request.
const MAX_READ_WEIGHT: usize = PIECE_BYTES >> 10;
pub(crate) const MAX_PARTS: usize = 256;
/// For each group. A request counts until its first reply, or until it is overdue.
const IN_FLIGHT: usize = 4;
/// How many requests a second one reader's paced reads may make chain nodes answer, all together.
const REQUESTS_A_SECOND: u32 = 12_000;
/// However few nodes there are, a group's paced requests are this far apart.
const LEAST_GAP: Duration = Duration::from_millis(1);
/// Nor are they further apart than this, even over that budget. Most transactions may have a cold key to wait for.
const LONGEST_GAP: Duration = Duration::from_millis(4);
/// One reader may repeat a request this often, after a burst of so many.
const REPEAT_GAP: Duration = Duration::from_millis(1);
const REPEAT_BURST: u32 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// For keys that work has stopped for.
    Now,
    /// For a steady stream of predicted keys.
    Paced,
}

type Waiting = VecDeque<(NodeId, Arc<Wanted>)>;

pub(crate) struct Queue {
    urgent: Waiting,
    paced: Waiting,
    in_flight: usize,
    /// The newest of those has yet to take its parts.
    is_starting: bool,
    paced_from: Instant,
    /// How far each part of a paced request puts the next off.
    gap_per_part: Duration,
    /// A task will look at it again at `paced_from`.
    pub has_timer: bool,
}

impl Queue {
    pub fn new(groups: usize, now: Instant) -> Self {
        let gap_per_part = Duration::from_secs(groups as u64) / REQUESTS_A_SECOND;
        let (urgent, paced) = Default::default();
        Self {
            urgent,
            paced,
            in_flight: 0,
            is_starting: false,
            paced_from: now,
            gap_per_part,
            has_timer: false,
        }
    }

    pub fn push(&mut self, node: NodeId, wanted: Arc<Wanted>, urgency: Urgency) {
        match urgency {
            Urgency::Now => self.urgent.push_back((node, wanted)),
            Urgency::Paced => self.paced.push_back((node, wanted)),
        }
    }

    /// When a request may go that only time holds back.
    pub fn due(&self) -> Option<Instant> {
        (!self.paced.is_empty() && !self.is_starting && self.in_flight < IN_FLIGHT).then_some(self.paced_from)
    }

    /// Whether a request may go. If so, the caller must [take](Self::take) its parts, and later [end](Self::end) it.
    pub fn start(&mut self, now: Instant) -> bool {
        let has_work = !self.urgent.is_empty() || self.due().is_some_and(|due| due <= now);
        let starts = has_work && !self.is_starting && self.in_flight < IN_FLIGHT;
        self.is_starting |= starts;
        self.in_flight += usize::from(starts);
        starts
    }

    /// There are none if all their readers have left.
    pub fn take(&mut self, now: Instant) -> Vec<Part> {
        self.is_starting = false;
        let (mut parts, mut room) = (Vec::new(), MAX_READ_WEIGHT);
        fill(&mut parts, &mut room, &mut self.urgent);
        if now >= self.paced_from && !self.paced.is_empty() {
            fill(&mut parts, &mut room, &mut self.paced);
            if self.paced.is_empty() {
                self.paced_from =
                    now + (self.gap_per_part * parts.len() as u32).clamp(LEAST_GAP, LONGEST_GAP);
            }
        }
        parts
    }

    pub fn end(&mut self) {
        self.in_flight -= 1;
    }
}

fn fill(parts: &mut Vec<Part>, room: &mut usize, waiting: &mut Waiting) {
    while parts.len() < MAX_PARTS
        && let Some((node, wanted)) = waiting.pop_front_if(|(_, next)| Read::weight(&next.key) <= *room)
    {
        if wanted.is_needed() {
            *room -= Read::weight(&wanted.key);
            match parts.iter_mut().find(|part| part.node == node && part.keys[0].window == wanted.window) {
                Some(part) => part.keys.push(wanted),
                None => parts.push(Part { node, keys: vec![wanted] }),
            }
        }
    }
}

/// The wait that only one answer in [`ONE_IN`](Self::ONE_IN) exceeds. Each answer moves it a step, so a long stall
/// counts for no more than a short one.
pub(crate) struct Tail(pub Duration);

impl Tail {
    /// At the full size, that many hedges just fit the budget.
    const ONE_IN: f64 = 32.0;
    const STEP: f64 = 1.0 / 8192.0;

    pub fn add(&mut self, wait: Duration) {
        let steps = if wait >= self.0 { Self::ONE_IN - 1.0 } else { -1.0 };
        self.0 = self.0.mul_f64(1.0 + steps * Self::STEP);
    }
}

/// The budget for repeating requests that are only late, so that a slow network is not given much more work.
pub(crate) struct Repeats {
    /// When the budget will be whole again.
    pub restored_at: Instant,
}

impl Repeats {
    pub fn spend(&mut self, now: Instant) -> bool {
        self.spend_of(REPEAT_BURST, now)
    }

    /// The same for a hedge, which leaves half of the burst to requests that are overdue.
    pub fn spend_spare(&mut self, now: Instant) -> bool {
        self.spend_of(REPEAT_BURST / 2, now)
    }

    fn spend_of(&mut self, burst: u32, now: Instant) -> bool {
        let has_room = self.restored_at < now + REPEAT_GAP * burst;
        if has_room {
            self.restored_at = self.restored_at.max(now) + REPEAT_GAP;
        }
        has_room
    }
}
