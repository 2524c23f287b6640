//! Finds a frame in synced bytes. This is all that the oracle knows of how the log stores one.

use super::{super::os::Host, names};
use flotilla_protocol::{Epoch, codec};
use memchr::memmem::find;
use std::{collections::BTreeSet, fmt, path::Path};

/// What one sync added to a disk.
pub struct Synced {
    host: Host,
    /// Whether it is in a file that fixes the order of frames.
    orders: bool,
    bytes: Vec<u8>,
}

impl Synced {
    pub fn new(host: Host, file: &Path, bytes: Vec<u8>) -> Self {
        let orders = file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"raft-"));
        Self { host, orders, bytes }
    }
}

pub struct Frame {
    pub epoch: Epoch,
    pub transactions: BTreeSet<[u8; 32]>,
    /// The place of the voters that were committed when it was built, and how many syncs had come before.
    pub voters: usize,
    syncs: usize,
    pub has_receipt: bool,
    header: Vec<u8>,
    parts: Vec<u8>,
}

/// The disks that have synced a frame's body, and the entry that gives its place.
#[derive(Default)]
pub struct Copies {
    pub body: BTreeSet<Host>,
    pub entry: BTreeSet<Host>,
}

impl Frame {
    pub fn new(frame: &flotilla_protocol::Frame, syncs: usize, voters: usize) -> Self {
        let entries = frame.body.iter().flat_map(|part| part.outline()).flat_map(|outline| outline.entries);
        Self {
            epoch: frame.header.epoch,
            transactions: entries.map(|entry| entry.context.hash.0).collect(),
            voters,
            syncs,
            has_receipt: false,
            // Without the version, which only a whole record has.
            header: codec::encode(&frame.header).split_off(1),
            parts: frame.body.iter().flat_map(|part| part.0.clone()).collect(),
        }
    }

    /// Whether this sync has its entry in Raft. A stream's record may come before the body, and has the builder's name
    /// and a tag just before the header.
    pub fn is_ordered_by(&self, sync: &Synced) -> bool {
        let is_streamed = |at: usize| sync.bytes[at.saturating_sub(10)..].starts_with(b"builder-");
        sync.orders && memchr::memmem::find_iter(&sync.bytes, &self.header).any(|at| !is_streamed(at))
    }

    pub fn copies(&self, synced: &[Synced]) -> Copies {
        let mut copies = Copies::default();
        for Synced { host, orders, bytes } in synced.iter().skip(self.syncs) {
            let hosts = if *orders { &mut copies.entry } else { &mut copies.body };
            let has = |needle| find(bytes, needle).is_some();
            if !hosts.contains(host) && has(&self.header) && (*orders || has(&self.parts)) {
                hosts.insert(*host);
            }
        }
        copies
    }
}

impl Copies {
    /// Whether most of these voters have both. Then it outlasts any minority of them, and any zone that leaves a majority.
    pub fn suit(&self, voters: &BTreeSet<Host>) -> bool {
        2 * self.entry.intersection(&self.body).filter(|host| voters.contains(host)).count() > voters.len()
    }
}

impl fmt::Display for Copies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Its body is synced on {}, and its entry on {}", names(&self.body), names(&self.entry))
    }
}
