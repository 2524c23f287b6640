//! Which of a network's copies a store of exports belongs to. A restored copy has the network's genesis and keys, and
//! differs from the restored network only in its archives.

use flotilla_archive::Location;
use flotilla_protocol::{Slot, codec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// The slot to which it was last restored, or 0. A history's id would not do, since any full stop changes that.
    restored_through: Slot,
    /// The hashes of their URLs, since anyone may read this.
    archives: BTreeSet<String>,
}

/// A publisher's right to a store.
#[derive(PartialEq)]
pub(crate) enum Claim {
    Named,
    Heir,
    /// The store is new, or only release 0.6.0 has written to it.
    Unproven,
}

impl Owner {
    pub fn new(restored_through: Slot, archives: &[Location]) -> Self {
        let hash = |archive: &Location| format!("{:x}", codec::hash_bytes(archive.name.as_bytes()));
        Self { restored_through, archives: archives.iter().map(hash).collect() }
    }

    /// A drill both restores and has other archives. The network does one at a time.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        self.restored_through == earlier.restored_through
            || self.archives == earlier.archives
            || !self.archives.is_disjoint(&earlier.archives)
    }
}
