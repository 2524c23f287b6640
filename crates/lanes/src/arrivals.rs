//! How much of the arriving gas each lane brings.
//!
//! It counts gas limits, which are known before execution and cannot be understated, unless a lane has overstated them.

use flotilla_protocol::rpc::builder::Lane;
use foldhash::HashMap;

/// A lane is heavy if it brings more than one part in this many of the gas.
const HEAVY_PARTS: u64 = 16;
/// And more than this in a window, which is a few milliseconds' work. So a quiet network has only one line.
const HEAVY_GAS: u64 = 10_000_000;

/// Each window counts for half as much as the next.
#[derive(Default)]
pub struct Arrivals {
    by_lane: HashMap<Lane, u64>,
    total: u64,
}

impl Arrivals {
    /// Says whether the lane is now heavy.
    pub fn add(&mut self, lane: Lane, gas: u64) -> bool {
        let brought = self.by_lane.entry(lane).or_default();
        *brought += gas;
        self.total += gas;
        *brought > HEAVY_GAS.max(self.total / HEAVY_PARTS)
    }

    /// Forgets the lanes that are far from heavy, so the map never holds much more than one window's arrivals.
    pub fn next_window(&mut self) {
        self.total /= 2;
        self.by_lane.retain(|_, brought| {
            *brought /= 2;
            *brought > HEAVY_GAS / 8
        });
    }
}
