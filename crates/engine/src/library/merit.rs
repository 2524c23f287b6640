//! Whether an entry's whole programs are worth trying. Those that mostly fail are rested, since the programs for single
//! calls then have to run as well.

/// A review says nothing of an entry with fewer transactions than this.
const MANY: u32 = 32;
/// An entry is fragile unless this many are served for each that is wasted.
const FRAGILE: u32 = 16;
/// An entry rests once this many have been wasted for each that was served, in this many reviews running.
const POOR: (u32, u32) = (2, 2);
/// For how many reviews. It starts at the first figure, and doubles.
const REST: (u32, u32) = (16, 256);

/// One entry's transactions since the last review.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub served: u32,
    /// Their drafts failed, or they had none and none will be learned.
    pub wasted: u32,
}

impl Tally {
    pub fn is_poor(self) -> bool {
        self.wasted > POOR.0 * self.served
    }
}

#[derive(Clone, Copy, Default)]
pub struct Merit {
    /// How many reviews ago it was last of use.
    pub idle: u32,
    pub is_fragile: bool,
    poor_reviews: u32,
    rest_left: u32,
}

impl Merit {
    pub fn is_resting(&self) -> bool {
        self.rest_left > 0
    }

    pub fn review(&mut self, tally @ Tally { served, wasted }: Tally) {
        self.idle = if served > 0 { 0 } else { self.idle.saturating_add(1) };
        self.rest_left = self.rest_left.saturating_sub(1);
        if served + wasted >= MANY {
            self.is_fragile = wasted * FRAGILE > served;
            self.poor_reviews = if tally.is_poor() { self.poor_reviews.saturating_add(1) } else { 0 };
            if let Some(rests) = self.poor_reviews.checked_sub(POOR.1) {
                self.rest_left = REST.0 << rests.min((REST.1 / REST.0).ilog2());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_seldom_tried_while_it_fails_and_always_once_it_serves_again() {
        let mut merit = Merit::default();
        let mut tries = |served, wasted| {
            let review = |_: &u32| {
                let is_tried = !merit.is_resting();
                merit.review(if is_tried { Tally { served, wasted } } else { Tally::default() });
                is_tried
            };
            (0..1000).filter(review).count()
        };
        assert_eq!(tries(50, 50), 1000);
        assert!((3..12).contains(&tries(10, 90)));
        assert!(tries(90, 10) >= 1000 - REST.1 as usize);
        assert_eq!(tries(0, 20), 1000);
    }
}
