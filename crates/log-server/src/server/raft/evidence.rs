//! What shows that a voter has forgotten nothing, and when some voters can answer for all. No I/O.
//!
//! Every vote and commit is on a quorum. So any quorum that has forgotten nothing knows of them all.

use super::Configuration;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::server) enum Evidence {
    /// Its disk is empty, a copy, or known to be old.
    Suspect,
    /// Its files are those that it wrote. So would be those of a snapshot that no [tally](super::tally) outdates.
    Original,
    /// It has kept running, or its machine's memory shows that the disk has its last write.
    Proven,
}

impl Configuration {
    /// Whether the voters that gave this evidence include a quorum that has forgotten nothing. That holds unless two or
    /// more of their disks are old, one of them unseen. With fewer than three voters, none may be old unseen.
    pub(in crate::server) fn is_intact(&self, heard: impl IntoIterator<Item = Evidence>) -> bool {
        let (heard, quorum) = (Vec::from_iter(heard), self.quorum());
        let count = |wanted| heard.iter().filter(|it| **it == wanted).count();
        let has_one_to_spare = heard.len() > quorum || heard.len() == self.voters.len();
        count(Evidence::Proven) >= quorum
            || has_one_to_spare && heard.len() - count(Evidence::Suspect) >= quorum
    }
}

#[cfg(test)]
mod tests {
    use super::{Evidence::*, *};

    #[test]
    fn voters_that_count_as_intact_have_every_commit_though_any_one_disk_is_old() {
        for voters in 3..=5 {
            let members = Configuration { voters: (0..voters).collect(), ..Configuration::default() };
            for mix in 0..1usize << (2 * voters) {
                let of = |id| [None, Some(Suspect), Some(Original), Some(Proven)][mix >> (2 * id) & 3];
                let heard = Vec::from_iter((0..voters).filter_map(of));
                let suspects = heard.iter().filter(|it| **it == Suspect).count();
                let old = suspects.max(heard.contains(&Original).into());
                let fewest_with_a_commit =
                    members.quorum().saturating_sub(voters as usize - heard.len() + old);
                assert!(
                    !members.is_intact(heard.clone()) || fewest_with_a_commit > 0,
                    "{heard:?} of {voters}"
                );
            }
        }
    }
}
