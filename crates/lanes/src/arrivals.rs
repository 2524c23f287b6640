//! How much of the arriving gas each lane brings.
//!
//! It counts gas limits, which are known before execution and cannot be understated, unless a lane has overstated them.

use flotilla_protocol::rpc::builder::Lane;
use foldhash::HashMap;

/// A lane is heavy if it brings more than one part in this many of the gas.
const HEAVY_PARTS: u64 = 16;
const HEAVY_FAMILY_PARTS: u64 = 4;
/// And more than this in a window, which is a few milliseconds' work. So a quiet network has only one line.
const HEAVY_GAS: u64 = 10_000_000;
/// A storm's line closes now and then, so its peak fades over about this many windows.
const PEAK_WINDOWS: u64 = 16;

/// Each window counts for half as much as the next.
#[derive(Default)]
pub struct Arrivals {
    by_lane: HashMap<Lane, u64>,
    by_family: HashMap<Lane, u64>,
    total: u64,
    /// The largest total of the present storm. Windows refuse most of a storm before it arrives, and beside what is left
    /// of it any popular contract would look like another.
    peak: u64,
}

impl Arrivals {
    /// Gives the lane if that is now heavy, or else its family if the lanes of that which are not are heavy together.
    pub fn add(&mut self, lane: Lane, gas: u64) -> Option<Lane> {
        self.total += gas;
        let is_heavy = |counts: &mut HashMap<Lane, u64>, lane, share: u64| {
            let brought = counts.entry(lane).or_default();
            *brought += gas;
            (*brought > HEAVY_GAS.max(share)).then_some(lane)
        };
        self.peak = self.peak.max(self.total);
        is_heavy(&mut self.by_lane, lane, self.total / HEAVY_PARTS)
            .or_else(|| is_heavy(&mut self.by_family, lane.family(), self.peak / HEAVY_FAMILY_PARTS))
    }

    /// Forgets the lanes that are far from heavy, so the map never holds much more than one window's arrivals.
    pub fn next_window(&mut self, has_storm: bool) {
        self.total /= 2;
        if !has_storm {
            self.peak -= self.peak / PEAK_WINDOWS;
        }
        for counts in [&mut self.by_lane, &mut self.by_family] {
            counts.retain(|_, brought| {
                *brought /= 2;
                *brought > HEAVY_GAS / 8
            });
        }
    }
}
