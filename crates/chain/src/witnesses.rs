//! Witnesses on disk: a [`Window`] whose file for a slot holds those of all the node's shards, and a [`Footer`].

use crate::{
    error::{Error, Result},
    files::StoreDir,
    service::Reply,
    window::{self, Draft, Extent, Limits, SlotFile, Window},
};
use flotilla_protocol::{
    RecordHash, Shard, Slot,
    rpc::shard::{PIECE_BYTES, Piece, ShardError, WitnessPiece},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A node keeps the witnesses of at least this many final slots,
pub const MIN_WITNESS_SLOTS: usize = 16;
/// and of up to this many,
pub const MAX_WITNESS_SLOTS: usize = 4096;
/// as long as they fit in this.
pub const WITNESS_BYTES: u64 = 512 << 20;

type Witnesses = BTreeMap<Shard, Vec<u8>>;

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
    let witnesses = witnesses.iter().map(|(shard, witness)| (*shard, &witness[..]));
    window.write(slot, |file| fill(file, record, witnesses))
}

fn fill<'a>(
    file: &mut Draft,
    record: RecordHash,
    witnesses: impl Iterator<Item = (Shard, &'a [u8])>,
) -> std::io::Result<Footer> {
    let cut =
        witnesses.flat_map(|(shard, witness)| witness.chunks(PIECE_BYTES).map(move |piece| (shard, piece)));
    let pieces = cut.map(|(shard, piece)| Ok((shard, file.add(piece)?)));
    Ok(Footer { record, pieces: pieces.collect::<std::io::Result<_>>()? })
}

/// Adds the witnesses of new shards to a final slot's file. With no such file, it makes one only if `may_create`.
pub fn extend(
    dir: &StoreDir,
    slot: Slot,
    record: RecordHash,
    new: &[(Shard, Vec<u8>)],
    may_create: bool,
) -> Result<()> {
    let mut old = match read_all(dir, slot).inspect_err(Error::pass_over) {
        Ok(Some((_, old))) => old,
        Ok(None) if !may_create => return Ok(()),
        Ok(None) | Err(_) => Witnesses::new(),
    };
    old.retain(|shard, _| new.iter().all(|(replaced, _)| replaced != shard));
    let old = old.iter().map(|(shard, witness)| (*shard, &witness[..]));
    let all = old.chain(new.iter().map(|(shard, witness)| (*shard, &witness[..])));
    window::rewrite(&dir.witnesses(), slot, |file| fill(file, record, all))
}

/// The record that a slot's file is of, and each shard's witness.
pub fn read_all(dir: &StoreDir, slot: Slot) -> Result<Option<(RecordHash, Witnesses)>> {
    let Some(file) = SlotFile::open(&dir.witnesses(), slot)? else { return Ok(None) };
    let (Footer { record, pieces }, mut all) = (file.footer()?, Witnesses::new());
    for (shard, extent) in pieces {
        all.entry(shard).or_default().extend_from_slice(&file.read(&extent)?);
    }
    Ok(Some((record, all)))
}

/// A piece of a witness. `None` if the node has none for that slot and shard.
pub fn read(dir: &StoreDir, WitnessPiece { witness, number }: WitnessPiece) -> Result<Option<Reply<Piece>>> {
    let Some(file) = SlotFile::open(&dir.witnesses(), witness.slot)? else { return Ok(None) };
    let Footer { record, mut pieces } = file.footer()?;
    pieces.retain(|(shard, _)| *shard == witness.shard);
    Ok(Some(match pieces.get(number) {
        _ if pieces.is_empty() => return Ok(None),
        _ if record != witness.record => Err(ShardError::OtherBranch),
        Some((_, extent)) => Ok(Piece { bytes: file.read(extent)?, count: pieces.len() }),
        None => Err(ShardError::TooLarge),
    }))
}
