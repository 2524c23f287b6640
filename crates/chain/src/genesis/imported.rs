//! Joins a tablet's imported leaves to the rest of its genesis. They come in order, so they need no sorting.

use crate::{
    error::{Error, Result},
    state::{Grid, Size, leaves},
};
use bytes::Bytes;
use flotilla_protocol::genesis::ImportedLeaves;
use flotilla_trie::Leaf;

pub struct Imported {
    source: Option<ImportedLeaves>,
    /// What is left of the last piece.
    rest: Bytes,
}

impl Imported {
    pub fn new(source: Option<ImportedLeaves>) -> Self {
        Self { source, rest: Bytes::new() }
    }

    pub fn size(&self) -> Size {
        self.source.as_ref().map_or(Size::default(), |it| Size { leaves: it.count, bytes: it.bytes })
    }

    /// The encoded leaves of the next slice.
    pub fn take(&mut self, slices: Grid, slice: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let Some(source) = &mut self.source else { return Ok(bytes) };
        loop {
            while !self.rest.is_empty() {
                let (leaf, rest) = leaves::split_first(&self.rest).ok_or(Error::BadLeaves(slices.shard))?;
                if slices.bucket_of(leaf.path) > slice {
                    return Ok(bytes);
                }
                bytes.extend_from_slice(&self.rest.split_to(self.rest.len() - rest.len()));
            }
            let Some(piece) = source.pieces.next() else { return Ok(bytes) };
            self.rest = piece.map_err(Error::Genesis)?;
        }
    }
}

/// Both may have one code. Any other key that both have is left twice, for the table to refuse.
pub fn merge<'a>(listed: &[Leaf<'a>], mut imported: Vec<Leaf<'a>>) -> Vec<Leaf<'a>> {
    imported.extend(listed);
    imported.sort_by_key(|leaf| leaves::order(leaf.path));
    imported.dedup();
    imported
}
