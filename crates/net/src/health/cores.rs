//! When a job needs more cores than its holder can get, and a rival could get them. No I/O.

use serde::{Deserialize, Serialize};

/// Less than this many cores is no wait, and no gain.
const TOLERANCE: f64 = 0.5;
/// A rival must be able to get this many times as much.
const FACTOR: f64 = 1.5;

/// How a node has lately fared, in cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cores {
    /// What it has used, with what was there for it to take: at the worst moment, and at the best.
    pub least: f64,
    pub most: f64,
    /// What it may use, by its affinity, its quota and its host.
    pub allowed: f64,
    /// The same, or what it got if it has lately lacked cores.
    pub hoped: f64,
    /// What its threads have waited for throughout, if that was much beside what they got.
    pub lacking: f64,
}

impl Cores {
    /// Waiting alone shows little, since any node that has more threads at work than cores does so. And nodes that share
    /// their cores have the same left to take, so neither beats the other.
    ///
    /// Work that keeps a rival's cores busy may give way to it. So one that is allowed far more gets a try.
    pub fn is_beaten_by(&self, rival: &Self) -> bool {
        let is_far_more = |more: f64, than: f64| more > FACTOR * than + TOLERANCE;
        self.are_lacking() && (is_far_more(rival.least, self.most) || is_far_more(rival.hoped, self.allowed))
    }

    pub fn are_lacking(&self) -> bool {
        self.lacking >= TOLERANCE
    }
}
