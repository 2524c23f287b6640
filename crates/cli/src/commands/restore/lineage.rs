//! Tells the current history from those that earlier restores gave up. There is no I/O here.
//!
//! A slot's [`SlotEnv`] names its history. Branches only rise within one, and a restore takes a higher branch than any
//! before it. So where two histories part, the one on the higher branch is the later.

use alloy_primitives::B256;
use flotilla_protocol::{Chain, SlotEnv};

/// Whether a final slot shows that `other` was given up. It cannot tell for one that is older than its ancestors' hashes.
pub fn supersedes(last: &SlotEnv, other: &SlotEnv) -> bool {
    let (ancestor, own) = hashes(last, other);
    last.branch > other.branch && (last.slot <= other.slot || !ancestor.is_zero() && ancestor != own)
}

/// Whether an older slot may have been given up, though `last` is too far on to show it.
pub fn may_supersede(last: &SlotEnv, other: &SlotEnv) -> bool {
    last.branch > other.branch && hashes(last, other).0.is_zero()
}

/// Whether `last` shows that `other` is one of its ancestors.
pub fn descends(last: &SlotEnv, other: &SlotEnv) -> bool {
    let (ancestor, own) = hashes(last, other);
    ancestor == own
}

/// The hash of a block in `other`'s slot, as `last` has it (zero if it does not) and as `other` does.
fn hashes(last: &SlotEnv, other: &SlotEnv) -> (B256, B256) {
    let chain = Chain::new(1).expect("every network has a first chain");
    (last.ancestor_hash(chain, other.slot), other.block_hash(chain))
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Branch, Params, RecordHeader};

    /// Slots 0 to 9, which are on `branch` from slot `from` on.
    fn history(from: u64, branch: Branch) -> Vec<SlotEnv> {
        let next = |parent: &RecordHeader| {
            let branch = if parent.slot() + 1 < from { 0 } else { branch };
            Some(RecordHeader { env: parent.child(branch, 0), ..parent.clone() })
        };
        let headers = std::iter::successors(Some(RecordHeader::genesis(&Params::default())), next);
        headers.take(10).map(|header| header.env).collect()
    }

    #[test]
    #[should_panic(expected = "N404:")]
    fn known_n404_the_second_restore_by_0_2_0_is_the_later_history() {
        // That release took a restore's branch from its slot, and the second restore is from an older backup.
        let (first, mut second) = (history(6, 5 << 24), history(3, 2 << 24));
        second[9].timestamp = first[9].timestamp + 3_600;
        assert!(!supersedes(&first[6], &second[9]), "N404: the higher branch is taken for the later");
    }

    #[test]
    fn a_later_history_supersedes_just_what_follows_the_fork() {
        let (old, new) = (history(3, 1), history(5, 2));
        for (last, slot) in (5..10).flat_map(|last| (0..10).map(move |slot| (last, slot))) {
            assert_eq!(supersedes(&new[last], &old[slot]), slot >= 3, "{last} {slot}");
            assert!(!supersedes(&new[last], &new[slot]) && !supersedes(&old[last], &new[slot.max(5)]));
        }
    }
}
