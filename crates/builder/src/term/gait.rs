//! Whether frames overlap, given how the engine has fared with the last ones. No I/O.

use flotilla_probe::threshold;

/// Traffic is smooth once fewer than one transaction in so many is [rough](flotilla_engine::Engine::roughness), and until
/// the second figure. Older drafts are spoiled more often.
const SMOOTH: [usize; 2] = [24, 12];
/// Rough frames overlap after so many in a row had no use for helpers but to draft, and for at most the second figure.
/// Only a frame that runs alone can show that there is another use.
const STINTS: (u32, u32) = (24, 384);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gait {
    /// Every worker may have a frame.
    Smooth,
    /// One frame at a time. It counts those in a row that did not need their helpers.
    Single(u32),
    /// A few small ones, so that the committer never waits. It counts them.
    Staggered(u32),
}

/// Of one frame of new transactions.
#[derive(Clone, Copy)]
pub struct Footing {
    /// See [`flotilla_engine::Engine::needs_helpers`].
    pub needs_helpers: bool,
    pub has_throttled: bool,
    /// Frames would not keep up one at a time.
    pub is_busy: bool,
}

impl Gait {
    pub fn note_roughness(&mut self, roughness: f64) {
        let was_smooth = *self == Self::Smooth;
        if roughness * (threshold(SMOOTH[usize::from(was_smooth)]) as f64) < 1.0 {
            *self = Self::Smooth;
        } else if was_smooth {
            *self = Self::Single(0);
        }
    }

    pub fn note_footing(&mut self, Footing { needs_helpers, has_throttled, is_busy }: Footing) {
        *self = match *self {
            Self::Smooth => Self::Smooth,
            _ if needs_helpers => Self::Single(0),
            Self::Single(frames) if frames >= STINTS.0 && is_busy => Self::Staggered(0),
            Self::Single(frames) => Self::Single(frames.saturating_add(1)),
            // A throttled frame took all its time, and bystanders would wait for several such.
            Self::Staggered(frames) if frames < STINTS.1 && is_busy && !has_throttled => {
                Self::Staggered(frames + 1)
            }
            Self::Staggered(_) => Self::Single(0),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rough_frames_overlap_only_under_load_and_while_that_costs_nobody() {
        let percent_staggered = |footing: Footing| {
            let mut gait = Gait::Smooth;
            let mut is_staggered = |_: &_| {
                gait.note_roughness(0.3);
                gait.note_footing(footing);
                matches!(gait, Gait::Staggered(_))
            };
            (0..10_000).filter(&mut is_staggered).count() / 100
        };
        let busy = Footing { needs_helpers: false, has_throttled: false, is_busy: true };
        assert_eq!(percent_staggered(busy), 93);
        assert_eq!(percent_staggered(Footing { has_throttled: true, ..busy }), 3);
        assert_eq!(percent_staggered(Footing { needs_helpers: true, ..busy }), 0);
        assert_eq!(percent_staggered(Footing { is_busy: false, ..busy }), 0);
    }
}
