//! Witnesses on disk: a [`Window`] whose file for a slot holds those of all the node's shards, and a [`Footer`].

use crate::{
    error::{Error, Result},
    files::StoreDir,
    service::Reply,
    window::{Extent, Limits, SlotFile, Window},
};
use flotilla_protocol::{
    RecordHash, Shard, Slot,
    rpc::shard::{PIECE_BYTES, Piece, ShardError, WitnessPiece},
};
use serde::{Deserialize, Serialize};

/// A node keeps the witnesses of at least this many final slots,
pub const MIN_WITNESS_SLOTS: usize = 16;
/// and of up to this many,
pub const MAX_WITNESS_SLOTS: usize = 4096;
/// as long as they fit in this.
pub const WITNESS_BYTES: u64 = 512 << 20;

#[derive(Serialize, Deserialize)]
struct Footer {
    record: RecordHash,
    /// Each shard has one or more, in order.
    pieces: Vec<(Shard, Extent)>,
}

pub fn open(dir: &StoreDir, final_slot: Slot) -> Result<Window> {
    let limits = Limits { slots: MIN_WITNESS_SLOTS..=MAX_WITNESS_SLOTS, bytes: WITNESS_BYTES };
    Window::open(dir.witnesses(), limits, final_slot)
}

pub fn write(window: &Window, slot: Slot, record: RecordHash, witnesses: &[(Shard, Vec<u8>)]) -> Result<()> {
    window.write(slot, |file| {
        let cut = witnesses
            .iter()
            .flat_map(|(shard, witness)| witness.chunks(PIECE_BYTES).map(|piece| (*shard, piece)));
        let pieces = cut.map(|(shard, piece)| Ok((shard, file.add(piece)?)));
        Ok(Footer { record, pieces: pieces.collect::<std::io::Result<_>>()? })
    })
}

/// A piece of a witness. `None` if the slot has no file.
pub fn read(dir: &StoreDir, WitnessPiece { witness, number }: WitnessPiece) -> Result<Option<Reply<Piece>>> {
    let Some(file) = SlotFile::open(&dir.witnesses(), witness.slot)? else { return Ok(None) };
    let Footer { record, mut pieces } = file.footer()?;
    pieces.retain(|(shard, _)| *shard == witness.shard);
    Ok(Some(match pieces.get(number) {
        _ if pieces.is_empty() => return Err(Error::corrupt(&file.path)),
        _ if record != witness.record => Err(ShardError::OtherBranch),
        Some((_, extent)) => Ok(Piece { bytes: file.read(extent)?, count: pieces.len() }),
        None => Err(ShardError::TooLarge),
    }))
}
