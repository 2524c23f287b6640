//! What shows that a voter has forgotten nothing, and when some voters can answer for all.
//!
//! Every vote and commit is on a majority. So any majority that has forgotten nothing knows of them all.

use crate::{majority, planted};
use serde::{Deserialize, Serialize};

/// The weakest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Evidence {
    /// Its disk is empty, a copy, or known to be old.
    Suspect,
    /// Its files are those that it wrote. A recent snapshot of its volume would look the same.
    Original,
    /// It has kept running, or its machine's memory shows that the disk has its last write.
    Proven,
}

impl Evidence {
    /// Whether those of so many `voters` that gave this evidence include a majority that has forgotten nothing. That holds
    /// unless two or more of their disks are old, one of them unseen. With fewer than three voters, none may be old unseen.
    pub fn is_intact(heard: impl IntoIterator<Item = Self>, voters: usize) -> bool {
        let (heard, quorum) = (Vec::from_iter(heard), majority(voters));
        let count = |wanted| heard.iter().filter(|it| **it == wanted).count();
        let has_one_to_spare = heard.len() > quorum || heard.len() == voters || planted!(NoneToSpare);
        count(Self::Proven) >= quorum || has_one_to_spare && heard.len() - count(Self::Suspect) >= quorum
    }
}

#[cfg(test)]
mod tests {
    use super::{Evidence::*, *};

    #[test]
    fn voters_that_count_as_intact_have_every_commit_though_any_one_disk_is_old() {
        for voters in 3..=5 {
            for mix in 0..1usize << (2 * voters) {
                let of = |id| [None, Some(Suspect), Some(Original), Some(Proven)][mix >> (2 * id) & 3];
                let heard = Vec::from_iter((0..voters).filter_map(of));
                let suspects = heard.iter().filter(|it| **it == Suspect).count();
                let old = suspects.max(heard.contains(&Original).into());
                let fewest_with_a_commit = majority(voters).saturating_sub(voters - heard.len() + old);
                assert!(
                    !Evidence::is_intact(heard.clone(), voters) || fewest_with_a_commit > 0,
                    "{heard:?} of {voters}"
                );
            }
        }
    }
}
