//! When the reads that wait for one group of nodes go out. No I/O.
//!
//! A request costs both ends far more than a key does. So an idle group is asked at once, and under load requests grow
//! larger instead of more frequent.

use crate::{
    groups::Shape,
    replicas::NodeId,
    wanted::{Part, Wanted},
};
use flotilla_protocol::rpc::shard::{PIECE_BYTES, Read};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

/// The most [weight](Read::weight), and the most parts, in one request.
const MAX_READ_WEIGHT: usize = PIECE_BYTES >> 10;
pub(crate) const MAX_PARTS: usize = 256;
/// For each [slice](Shape::slices) of a group. A request counts until its first reply, or until it is overdue.
const IN_FLIGHT: usize = 4;
/// How many requests a second one reader's paced reads may make chain nodes answer, all together.
const REQUESTS_A_SECOND: u32 = 12_000;
/// However few nodes there are, a group's paced requests are this far apart.
const LEAST_GAP: Duration = Duration::from_millis(1);
/// Nor are they further apart than this, even over that budget. Most transactions may have a cold key to wait for.
const LONGEST_GAP: Duration = Duration::from_millis(4);
/// [Wide](Shape::is_wide) groups have a budget for the reader's own requests instead.
const WIDE_REQUESTS_A_SECOND: u32 = 4_500;
/// How many of those a group may save up. While it would keep half of them, it asks owners directly.
const MOST_SAVED: u32 = 10;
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

#[derive(Default)]
struct Waiting {
    by_node: BTreeMap<NodeId, VecDeque<Arc<Wanted>>>,
    /// Each request goes on from where the last stopped, so every node has its turn, with all that gathered meanwhile.
    next: NodeId,
}

pub(crate) struct Queue {
    urgent: Waiting,
    paced: Waiting,
    shape: Shape,
    in_flight: usize,
    /// The newest of those has yet to take its parts.
    is_starting: bool,
    paced_from: Instant,
    /// A task will look at it again at `paced_from`.
    pub has_timer: bool,
}

impl Queue {
    pub fn new(shape: Shape, now: Instant) -> Self {
        let (urgent, paced) = Default::default();
        Self { urgent, paced, shape, in_flight: 0, is_starting: false, paced_from: now, has_timer: false }
    }

    pub fn push(&mut self, node: NodeId, wanted: Arc<Wanted>, urgency: Urgency) {
        let waiting = match urgency {
            Urgency::Now => &mut self.urgent,
            Urgency::Paced => &mut self.paced,
        };
        waiting.by_node.entry(node).or_default().push_back(wanted);
    }

    fn has_room(&self) -> bool {
        !self.is_starting && self.in_flight < IN_FLIGHT * self.shape.slices
    }

    /// When a request may go that only time holds back.
    pub fn due(&self) -> Option<Instant> {
        (!self.paced.by_node.is_empty() && self.has_room()).then_some(self.paced_from)
    }

    /// Whether a request may go. If so, the caller must [take](Self::take) its parts, and later [end](Self::end) it.
    pub fn start(&mut self, now: Instant) -> bool {
        let has_work = !self.urgent.by_node.is_empty() || self.due().is_some_and(|due| due <= now);
        let starts = has_work && self.has_room();
        self.is_starting |= starts;
        self.in_flight += usize::from(starts);
        starts
    }

    /// There are none if all their readers have left.
    pub fn take(&mut self, now: Instant) -> Vec<Part> {
        self.is_starting = false;
        let (mut parts, mut room) = (Vec::new(), MAX_READ_WEIGHT);
        self.urgent.fill(&mut parts, &mut room, self.shape.fan_out);
        if now >= self.paced_from && !self.paced.by_node.is_empty() {
            // What is saved keeps a late timer from putting the next request off.
            let saved = (now - self.paced_from).min(self.most_saved());
            let may_go_directly =
                saved >= self.most_saved() / 2 + self.gap(1) * self.paced.by_node.len() as u32;
            let nodes = if may_go_directly && parts.is_empty() { 1 } else { self.shape.fan_out };
            if self.paced.fill(&mut parts, &mut room, nodes) {
                self.paced_from = now - saved + self.gap(parts.len());
            }
        }
        parts
    }

    /// How far a paced request puts the next off.
    fn gap(&self, parts: usize) -> Duration {
        let all = Duration::from_secs(self.shape.groups as u64);
        if self.shape.is_wide() {
            all / WIDE_REQUESTS_A_SECOND
        } else {
            (all / REQUESTS_A_SECOND * parts as u32).clamp(LEAST_GAP, LONGEST_GAP)
        }
    }

    fn most_saved(&self) -> Duration {
        if self.shape.is_wide() { self.gap(1) * MOST_SAVED } else { Duration::ZERO }
    }

    pub fn end(&mut self) {
        self.in_flight -= 1;
    }
}

impl Waiting {
    /// Takes the keys of the next few nodes. Says whether there was room for them all.
    fn fill(&mut self, parts: &mut Vec<Part>, room: &mut usize, nodes: usize) -> bool {
        for _ in 0..nodes {
            let Some((&node, _)) = self.by_node.range(self.next..).chain(&self.by_node).next() else { break };
            let mut keys = self.by_node.remove(&node).unwrap_or_default();
            self.next = node + 1;
            while parts.len() < MAX_PARTS
                && let Some(wanted) = keys.pop_front_if(|next| Read::weight(&next.key) <= *room)
            {
                if wanted.is_needed() {
                    *room -= Read::weight(&wanted.key);
                    let is_same =
                        |part: &&mut Part| part.node == node && part.keys[0].window == wanted.window;
                    match parts.iter_mut().rfind(is_same) {
                        Some(part) => part.keys.push(wanted),
                        None => parts.push(Part { node, keys: vec![wanted] }),
                    }
                }
            }
            if !keys.is_empty() {
                self.by_node.insert(node, keys);
                return false;
            }
        }
        true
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
