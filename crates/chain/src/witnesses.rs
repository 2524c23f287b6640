//! Witnesses on disk: a [`Window`] whose file for a slot holds those of all the node's shards, and a [`Footer`].

use crate::{
    error::{Error, Result},
    files::StoreDir,
    window::{Extent, Limits, SlotFile, Window},
};
use bytes::Bytes;
use flotilla_protocol::{RecordHash, Shard, Slot};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A node keeps the witnesses of at least this many final slots,
pub const MIN_WITNESS_SLOTS: usize = 16;
/// and of up to this many,
pub const MAX_WITNESS_SLOTS: usize = 4096;
/// as long as they fit in this.
pub const WITNESS_BYTES: u64 = 512 << 20;

#[derive(Serialize, Deserialize)]
struct Footer {
    record: RecordHash,
    extents: BTreeMap<Shard, Extent>,
}

pub fn open(dir: &StoreDir, final_slot: Slot) -> Result<Window> {
    let limits = Limits { slots: MIN_WITNESS_SLOTS..=MAX_WITNESS_SLOTS, bytes: WITNESS_BYTES };
    Window::open(dir.witnesses(), limits, final_slot)
}

pub fn write(window: &Window, slot: Slot, record: RecordHash, witnesses: &[(Shard, Vec<u8>)]) -> Result<()> {
    window.write(slot, |file| {
        let extents = witnesses.iter().map(|(shard, witness)| Ok((*shard, file.add(witness)?)));
        Ok(Footer { record, extents: extents.collect::<std::io::Result<_>>()? })
    })
}

/// A shard's witness for a slot, and the record that it is for. `None` if the slot has no file.
pub fn read(dir: &StoreDir, shard: Shard, slot: Slot) -> Result<Option<(RecordHash, Bytes)>> {
    let Some(file) = SlotFile::open(&dir.witnesses(), slot)? else { return Ok(None) };
    let Footer { record, extents } = file.footer()?;
    let extent = extents.get(&shard).ok_or_else(|| Error::corrupt(&file.path))?;
    Ok(Some((record, file.read(extent)?)))
}
