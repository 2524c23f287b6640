//! Blocks on disk: a [`Window`] whose file for a slot holds the blocks that the node's shards store.
//!
//! A block is its parts and then a list of them. The footer says where each chain's list is, so reading one
//! part takes little else. Blocks that have left the window are [fetched from the log](crate::recall).

use crate::{
    error::{Error, Result},
    files::StoreDir,
    records,
    window::{Draft, Extent, Limits, SlotFile, Window},
};
use flotilla_protocol::{
    Chain, EncodedPart, Slot, Totals, codec,
    rpc::shard::{PIECE_BYTES, Page, Parts, StoredPart},
};
use std::{collections::BTreeMap, io, ops::RangeInclusive};

/// Bounds the number of files while the network is idle.
pub const MAX_BLOCK_SLOTS: usize = 1 << 16;

/// A block's parts, each with its frame.
pub type Block = Vec<(u32, StoredPart)>;

/// Each part's frame, the totals before it, and its place.
type List = Vec<(u32, Totals, Extent)>;
type Footer = BTreeMap<Chain, Extent>;

pub fn open(dir: &StoreDir, limits: Limits, final_slot: Slot) -> Result<Window> {
    Window::open(dir.blocks(), limits, final_slot)
}

pub fn write(window: &Window, slot: Slot, blocks: &[(Chain, Block)]) -> Result<()> {
    let add = |file: &mut Draft, block: &Block| {
        let list = block.iter().map(|(frame, stored)| Ok((*frame, stored.before, file.add(&stored.part.0)?)));
        let list: List = list.collect::<io::Result<_>>()?;
        file.add(&codec::encode(&list))
    };
    window.write(slot, |file| {
        blocks.iter().map(|(chain, block)| Ok((*chain, add(file, block)?))).collect::<io::Result<Footer>>()
    })
}

/// A page of a final block. `None` if the node does not have it.
pub fn read(dir: &StoreDir, Parts { chain, slot, frames }: &Parts) -> Result<Option<Page>> {
    let Some(file) = SlotFile::open(&dir.blocks(), *slot)? else { return Ok(None) };
    let (mut footer, is_own) = file.footer_and_is_own::<Footer>()?;
    let Some(list) = footer.remove(chain) else { return Ok(None) };
    let list = read_list(&file, &list)?;
    if !is_own {
        let Ok(Some(info)) = records::read(dir, *slot, *slot) else { return Ok(None) };
        if !info.header.blocks[chain.index()].commits_to(&read_parts(&file, &list)?) {
            return Ok(None);
        }
    }
    let (taken, next) = page(&list, frames, PIECE_BYTES, |(frame, _, extent)| (*frame, extent.bytes));
    let part = |(_, before, extent): &(_, Totals, _)| {
        Ok(StoredPart { before: *before, part: EncodedPart(file.read(extent)?) })
    };
    Ok(Some(Page { parts: taken.iter().map(part).collect::<Result<_>>()?, next }))
}

/// Every block in a slot's file, whether or not the slot is final.
pub fn read_all(dir: &StoreDir, slot: Slot) -> Result<Vec<(Chain, Vec<EncodedPart>)>> {
    let Some(file) = SlotFile::open(&dir.blocks(), slot)? else { return Ok(Vec::new()) };
    let block = |(chain, list)| Ok((chain, read_parts(&file, &read_list(&file, &list)?)?));
    file.footer::<Footer>()?.into_iter().map(block).collect()
}

fn read_parts(file: &SlotFile, list: &List) -> Result<Vec<EncodedPart>> {
    list.iter().map(|(_, _, extent)| file.read(extent).map(EncodedPart)).collect()
}

fn read_list(file: &SlotFile, list: &Extent) -> Result<List> {
    codec::decode(&file.read(list)?).map_err(|_| Error::corrupt(&file.path))
}

/// The first parts in `frames` that fit in `bytes`, but at least one, and the frame of the first that is left out.
/// `describe` gives a part's frame and size.
pub fn page<'a, T>(
    block: &'a [T],
    frames: &RangeInclusive<u32>,
    bytes: usize,
    describe: impl Fn(&T) -> (u32, usize),
) -> (&'a [T], Option<u32>) {
    let block = &block[block.partition_point(|part| describe(part).0 < *frames.start())..];
    let wanted = &block[..block.partition_point(|part| describe(part).0 <= *frames.end())];
    let mut total = 0;
    let fits = |part: &&T| {
        total += describe(part).1;
        total <= bytes
    };
    let count = wanted.iter().take_while(fits).count().max(1).min(wanted.len());
    (&wanted[..count], wanted.get(count).map(|part| describe(part).0))
}
