//! Which of a network's copies a store of exports belongs to. A restored copy has the network's genesis and keys, and
//! differs from the restored network only in its archives.

use flotilla_archive::Location;
use flotilla_log::ledger::HistoryId;
use flotilla_protocol::codec;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Owner {
    history: String,
    /// The hashes of their URLs, since anyone may read this.
    archives: BTreeSet<String>,
}

impl Owner {
    pub fn new(history: HistoryId, archives: &[Location]) -> Self {
        let hash = |archive: &Location| format!("{:x}", codec::hash_bytes(archive.name.as_bytes()));
        Self { history: history.to_string(), archives: archives.iter().map(hash).collect() }
    }

    /// A restore changes the history, and a move the archives, but neither changes both.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        self.history == earlier.history
            || self.archives == earlier.archives
            || !self.archives.is_disjoint(&earlier.archives)
    }
}
