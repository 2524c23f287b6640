//! Which slots and frames a view holds, and the stamps that order their writes.

use flotilla_protocol::Slot;
use std::collections::VecDeque;

/// Numbers a view's frames in the order applied. A stamp is never reused, even after a rewind.
pub(crate) type Stamp = u64;

/// A boundary between frames. The state at a point never changes, but a point can be [`Gone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    slot: Slot,
    frames: u32,
    pub(crate) stamp: Stamp,
}

impl Point {
    /// The slot that the point is in. The end of one slot is the start of the next.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// How many of that slot's frames come before it.
    pub fn frames(&self) -> u32 {
        self.frames
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that state is no longer held: a reorg abandoned it, or it has left the kept window")]
pub struct Gone;

pub(crate) struct Layers {
    /// The newest slot that has no layer.
    horizon: Slot,
    /// One for each later slot, the open one last. Each holds the stamp at its start and after each frame.
    slots: VecDeque<Vec<Stamp>>,
}

impl Layers {
    pub fn new() -> Self {
        Self { horizon: 0, slots: [vec![0]].into() }
    }

    pub fn horizon(&self) -> Slot {
        self.horizon
    }

    /// The stamp at the end of the horizon slot.
    pub fn horizon_stamp(&self) -> Stamp {
        self.slots[0][0]
    }

    pub fn head(&self) -> Point {
        let open = &self.slots[self.slots.len() - 1];
        let frames = open.len() - 1;
        Point { slot: self.horizon + self.slots.len() as Slot, frames: frames as u32, stamp: open[frames] }
    }

    pub fn point(&self, slot: Slot, frames: u32) -> Option<Point> {
        let layer = self.slots.get(usize::try_from(slot.checked_sub(self.horizon + 1)?).ok()?)?;
        Some(Point { slot, frames, stamp: *layer.get(frames as usize)? })
    }

    pub fn check(&self, point: Point) -> Result<(), Gone> {
        if self.point(point.slot, point.frames) == Some(point) { Ok(()) } else { Err(Gone) }
    }

    /// Adds a frame to the open slot.
    pub fn push_frame(&mut self, stamp: Stamp) {
        assert!(stamp > self.head().stamp, "frames are added in the order written");
        let open = self.slots.len() - 1;
        self.slots[open].push(stamp);
    }

    pub fn seal(&mut self) {
        self.slots.push_back(vec![self.head().stamp]);
    }

    /// Makes a held point the head.
    pub fn rewind(&mut self, to: Point) {
        let open = (to.slot - self.horizon - 1) as usize;
        self.slots.truncate(open + 1);
        self.slots[open].truncate(to.frames as usize + 1);
    }

    /// Forgets the layers up to `slot`, which is sealed.
    pub fn advance_horizon(&mut self, slot: Slot) {
        while self.horizon < slot {
            self.slots.pop_front();
            self.horizon += 1;
        }
    }

    /// Forgets every layer, and opens the slot after `base`.
    pub fn restart(&mut self, base: Slot, stamp: Stamp) {
        self.horizon = base;
        self.slots = [vec![stamp]].into();
    }
}
