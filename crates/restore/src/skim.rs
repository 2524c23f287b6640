//! Which old headers a survey may leave unread. There is no I/O here.
//!
//! A header lists the hashes of the [`WINDOW`] before it, and branches and shards never go back. So two headers that far
//! apart, which are linked and alike, say all that a restore needs of the records between. Their pauses do not matter,
//! since a day of running repays the allowance for jumps in time.

use crate::tree::WINDOW;
use flotilla_protocol::Slot;
use std::collections::BTreeSet;

const DAY_MS: u64 = 86_400_000;

/// The last slots of the windows that may be skimmed: those which are a day old and before `needed`, which have no
/// `notable` slot, and of which each archive lists all or nothing.
pub fn windows(
    listed: &[BTreeSet<Slot>],
    notable: &BTreeSet<Slot>,
    needed: Slot,
    slot_ms: u64,
) -> BTreeSet<Slot> {
    let newest = listed.iter().filter_map(BTreeSet::last).max().copied().unwrap_or(0);
    let floor = needed.min(newest.saturating_sub(DAY_MS.div_ceil(slot_ms)));
    let ends =
        listed.iter().flatten().copied().filter(|end| end % WINDOW == 0 && (2 * WINDOW..floor).contains(end));
    let is_plain = |&end: &Slot| {
        let is_even = |slots: &BTreeSet<Slot>| {
            [0, WINDOW + 1].contains(&(slots.range(end - WINDOW..=end).count() as u64))
        };
        listed.iter().all(is_even) && notable.range(end - WINDOW..=end).next().is_none()
    };
    ends.filter(is_plain).collect()
}
