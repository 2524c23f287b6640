//! Whether priority calls go first. They do unless others are kept waiting, and have lately had less of the work.

/// Each turn counts for one part in this many less than the next.
const FADE: u64 = 8;

#[derive(Default)]
pub struct Precedence {
    priority: u64,
    others: u64,
    pub are_others_behind: bool,
}

impl Precedence {
    pub fn note(&mut self, priority: u64, others: u64) {
        for (lately, work) in [(&mut self.priority, priority), (&mut self.others, others)] {
            *lately = *lately - lately.div_ceil(FADE) + work;
        }
    }

    pub fn holds(&self) -> bool {
        !self.are_others_behind || self.priority <= self.others
    }
}
