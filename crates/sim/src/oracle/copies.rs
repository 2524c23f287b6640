//! Finds a frame in synced bytes. This is all that the oracle knows of how the log stores one.

use super::{super::os::Host, names};
use flotilla_protocol::{Epoch, codec};
use memchr::memmem::{find, find_iter};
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

/// The disks that have synced a frame's body, and the entry or the stream's record that gives its place.
#[derive(Default)]
pub struct Copies {
    pub body: BTreeSet<Host>,
    pub entry: BTreeSet<Host>,
    pub record: BTreeSet<Host>,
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

    /// Whether this sync has its entry in Raft.
    pub fn is_ordered_by(&self, sync: &Synced) -> bool {
        self.mentions(sync).any(|is_record| !is_record)
    }

    /// Says of each whether it is a stream's record, which has the builder's name and one tag just before the header.
    fn mentions(&self, sync: &Synced) -> impl Iterator<Item = bool> {
        let bytes = if sync.orders { &sync.bytes[..] } else { &[] };
        find_iter(bytes, &self.header).map(|at| bytes[at.saturating_sub(10)..].starts_with(b"builder-"))
    }

    pub fn copies(&self, synced: &[Synced]) -> Copies {
        let mut copies = Copies::default();
        for sync @ Synced { host, orders, bytes } in synced.iter().skip(self.syncs) {
            for is_record in self.mentions(sync) {
                if is_record { &mut copies.record } else { &mut copies.entry }.insert(*host);
            }
            let has = |needle| find(bytes, needle).is_some();
            if !orders && !copies.body.contains(host) && has(&self.header) && has(&self.parts) {
                copies.body.insert(*host);
            }
        }
        copies
    }
}

impl Copies {
    /// Whether most of these voters have the body and the entry, or else the body and the record. Then it outlasts any
    /// minority of them, and any zone that leaves a majority.
    pub fn suit(&self, voters: &BTreeSet<Host>) -> bool {
        self.is_on_most(&self.entry, voters) || self.is_on_most(&self.record, voters)
    }

    /// Whether most of these voters are among those `ordering` disks, and have the body.
    pub fn is_on_most(&self, ordering: &BTreeSet<Host>, voters: &BTreeSet<Host>) -> bool {
        2 * ordering.intersection(&self.body).filter(|host| voters.contains(host)).count() > voters.len()
    }

    pub fn is_ordered(&self) -> bool {
        !self.entry.is_empty() || !self.record.is_empty()
    }
}

impl fmt::Display for Copies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [body, entry, record] = [&self.body, &self.entry, &self.record].map(names);
        write!(f, "Its body is synced on {body}, its entry on {entry}, and its record on {record}")
    }
}
