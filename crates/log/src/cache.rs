//! The newest frames, in memory.

use crate::body::Body;
use flotilla_protocol::{FrameHash, Slot};
use std::collections::{HashMap, VecDeque};

/// First in, first out.
pub struct BodyCache {
    bodies: HashMap<FrameHash, Body>,
    order: VecDeque<(Slot, FrameHash)>,
    bytes: usize,
    max_bytes: usize,
}

impl BodyCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { bodies: HashMap::new(), order: VecDeque::new(), bytes: 0, max_bytes }
    }

    pub fn get(&self, hash: &FrameHash) -> Option<Body> {
        self.bodies.get(hash).cloned()
    }

    pub fn insert(&mut self, hash: FrameHash, body: &Body) {
        if body.weight() <= self.max_bytes && self.bodies.insert(hash, body.clone()).is_none() {
            self.order.push_back((body.frame.header.position.slot, hash));
            self.bytes += body.weight();
            self.evict_while(|cache, _| cache.bytes > cache.max_bytes);
        }
    }

    /// Drops the oldest frames, as long as they are of `slot` or earlier ones.
    pub fn release(&mut self, slot: Slot) {
        self.evict_while(|_, oldest| oldest <= slot);
    }

    fn evict_while(&mut self, unwanted: impl Fn(&Self, Slot) -> bool) {
        while let Some(&(_, hash)) = self.order.front().filter(|(slot, _)| unwanted(self, *slot)) {
            self.order.pop_front();
            self.bytes -= self.bodies.remove(&hash).map_or(0, |body| body.weight());
        }
    }
}
