//! Which of a network's copies a store of exports belongs to. A restored copy has the network's genesis and keys, and
//! differs from the restored network only in its archives or its machines.

use flotilla_archive::Location;
use flotilla_protocol::{Slot, codec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const MOST_PUBLISHERS: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// The slot to which it was last restored, or 0. A history's id would not do, since any full stop changes that.
    restored_through: Slot,
    /// The hashes of their URLs, since anyone may read this.
    archives: BTreeSet<String>,
    /// What tells apart the directories of its latest publishers, newest first.
    publishers: Vec<u64>,
}

/// A publisher's right to a store.
#[derive(Debug, PartialEq)]
pub(crate) enum Claim {
    Named,
    Heir,
    /// The store is new, or only release 0.6.0 has written to it, or the publisher may be a drill's.
    Unproven,
}

impl Owner {
    pub fn new(restored_through: Slot, archives: &[Location], publisher: u64) -> Self {
        let hash = |archive: &Location| format!("{:x}", codec::hash_bytes(archive.name.as_bytes()));
        Self { restored_through, archives: archives.iter().map(hash).collect(), publishers: vec![publisher] }
    }

    /// A drill restores, and has other archives or runs elsewhere. `None` if the store is surely another copy's. An heir
    /// takes on the earlier publishers.
    pub fn claim_from(&mut self, earlier: Self) -> Option<Claim> {
        let (own, is_same_restore) = (self.publishers[0], self.restored_through == earlier.restored_through);
        let (is_known, are_same) = (earlier.publishers.contains(&own), self.archives == earlier.archives);
        if !is_same_restore && !are_same && self.archives.is_disjoint(&earlier.archives) {
            return None;
        } else if !is_same_restore && !is_known {
            return Some(Claim::Unproven);
        }
        self.publishers.extend(earlier.publishers.into_iter().filter(|it| *it != own).take(MOST_PUBLISHERS));
        Some(if is_same_restore && are_same && is_known { Claim::Named } else { Claim::Heir })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_restore_only_an_earlier_publisher_with_an_earlier_archive_inherits_a_store() {
        let owner =
            |restored, url, publisher| Owner::new(restored, &[Location::parse(url).unwrap()], publisher);
        let claim = |mut new: Owner| {
            let mut second = owner(0, "file:///a", 2);
            assert_eq!(second.claim_from(owner(0, "file:///a", 1)), Some(Claim::Heir));
            new.claim_from(second)
        };
        assert_eq!(claim(owner(0, "file:///a", 1)), Some(Claim::Named));
        assert_eq!(claim(owner(0, "file:///b", 3)), Some(Claim::Heir));
        assert_eq!(claim(owner(9, "file:///a", 1)), Some(Claim::Heir));
        assert_eq!(claim(owner(9, "file:///a", 3)), Some(Claim::Unproven));
        assert_eq!(claim(owner(9, "file:///b", 1)), None);
    }
}
