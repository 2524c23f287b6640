//! The headers of recent records, with their verified roots: a [`Window`] whose files have only a footer.
//!
//! The node needs none of them. With its blocks they make records whole again, if the log or the archive loses those.

use crate::{
    error::Result,
    files::StoreDir,
    in_thread,
    stored::Stored,
    window::{Limits, SlotFile, Window},
};
use flotilla_log::SlotInfo;
use flotilla_protocol::{ChainRoots, RecordHeader, Slot};
use std::sync::Arc;

/// The window may take one byte for this many of the blocks'.
const BLOCK_BYTES_EACH: u64 = 2;

type Footer = (Arc<RecordHeader>, Option<Arc<[ChainRoots]>>);

pub fn open(dir: &StoreDir, of_blocks: Limits, final_slot: Slot) -> Result<Window> {
    let limits = Limits { bytes: of_blocks.bytes / BLOCK_BYTES_EACH, ..of_blocks };
    Window::open(dir.records(), limits, final_slot)
}

pub fn write(window: &Window, header: &RecordHeader, roots: Option<&[ChainRoots]>) -> Result<()> {
    window.write(header.slot(), |_| Ok((header, roots)))
}

/// `final_slot` is the store's newest.
pub fn read(dir: &StoreDir, slot: Slot, final_slot: Slot) -> Result<Option<SlotInfo>> {
    let Some(file) = SlotFile::open(&dir.records(), slot)? else { return Ok(None) };
    let (header, roots): Footer = file.footer()?;
    Ok((header.slot() == slot).then_some(SlotInfo { header, roots, is_final: slot <= final_slot }))
}

/// A final slot's, if the node has it undamaged.
pub async fn serve(stored: Option<Arc<Stored>>, slot: Slot) -> Option<SlotInfo> {
    let stored = stored.filter(|stored| slot <= stored.slot)?;
    in_thread(move || read(&stored.dir, slot, stored.slot)).await.ok()?
}
