//! Sorts values by 32-byte keys, in memory that does not grow with their number.
//!
//! They are dealt into parts by their keys' first byte. A part that is too large to sort at once is dealt again, by
//! the next four bits. The files have no names, so a crash leaves none behind.

use crate::Result;
use flotilla_chain::leaves;
use flotilla_trie::Leaf;
use parking_lot::Mutex;
use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    path::Path,
};

const BLOCK_BYTES: usize = 64 << 10;
const KEY_NIBBLES: usize = 64;

#[derive(Clone, Copy)]
pub struct Scratch<'a> {
    pub dir: &'a Path,
    /// The most that one thread sorts at once.
    pub sort_bytes: u64,
}

pub struct Sorter<'a>(Vec<Mutex<Spool<'a>>>);

impl<'a> Sorter<'a> {
    pub fn new(scratch: Scratch<'a>) -> Self {
        Self((0..=u8::MAX).map(|_| Spool::new(scratch, 2).into()).collect())
    }

    pub fn add(&self, leaf: Leaf) -> io::Result<()> {
        self.0[usize::from(leaf.path[0])].lock().add(leaf)
    }

    /// One for each first byte, in order.
    pub fn into_parts(self) -> Vec<Spool<'a>> {
        self.0.into_iter().map(Mutex::into_inner).collect()
    }
}

/// Leaves in no order, in a file and a buffer.
pub struct Spool<'a> {
    scratch: Scratch<'a>,
    /// How many leading nibbles its keys share.
    depth: usize,
    buffer: Vec<u8>,
    /// Blocks of whole leaves, each after its length.
    file: Option<File>,
    pub bytes: u64,
}

impl<'a> Spool<'a> {
    fn new(scratch: Scratch<'a>, depth: usize) -> Self {
        Self { scratch, depth, buffer: Vec::new(), file: None, bytes: 0 }
    }

    fn add(&mut self, leaf: Leaf) -> io::Result<()> {
        // With a margin for the key and the length, so that the buffer does not double.
        if self.buffer.len() + leaf.value.len() + 40 > BLOCK_BYTES {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tempfile::tempfile_in(self.scratch.dir)?),
            };
            file.write_all(&(self.buffer.len() as u32).to_le_bytes())?;
            file.write_all(&self.buffer)?;
            self.buffer.clear();
        }
        let before = self.buffer.len();
        leaves::put(&mut self.buffer, leaf);
        self.bytes += (self.buffer.len() - before) as u64;
        Ok(())
    }

    fn for_each_block(self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let Self { mut buffer, file, bytes, .. } = self;
        visit(&buffer)?;
        let Some(mut file) = file else { return Ok(()) };
        file.rewind()?;
        let mut left = bytes - buffer.len() as u64;
        while left > 0 {
            let mut length = [0; 4];
            file.read_exact(&mut length)?;
            buffer.resize(u32::from_le_bytes(length) as usize, 0);
            file.read_exact(&mut buffer)?;
            visit(&buffer)?;
            left -= buffer.len() as u64;
        }
        Ok(())
    }

    /// Leaves with equal keys come in any order.
    pub fn for_each_sorted(self, visit: &mut dyn FnMut(Leaf) -> Result<()>) -> Result<()> {
        let Self { scratch, depth, bytes, .. } = self;
        if depth == KEY_NIBBLES {
            return self.for_each_block(|block| decode(block)?.into_iter().try_for_each(&mut *visit));
        }
        if bytes > scratch.sort_bytes {
            let mut parts: [_; 16] = std::array::from_fn(|_| Spool::new(scratch, depth + 1));
            let nibble = |leaf: Leaf| usize::from(leaf.path[depth / 2] >> (4 - depth % 2 * 4) & 0xf);
            self.for_each_block(|block| {
                Ok(decode(block)?.into_iter().try_for_each(|leaf| parts[nibble(leaf)].add(leaf))?)
            })?;
            return parts.into_iter().try_for_each(|part| part.for_each_sorted(visit));
        }
        let mut all = Vec::with_capacity(bytes as usize);
        self.for_each_block(|block| Ok(all.write_all(block)?))?;
        let mut leaves = decode(&all)?;
        leaves.sort_unstable_by_key(|leaf| leaves::order(leaf.path));
        leaves.into_iter().try_for_each(visit)
    }
}

fn decode(block: &[u8]) -> io::Result<Vec<Leaf<'_>>> {
    leaves::decode(block).ok_or_else(|| io::Error::other("a file in it is damaged"))
}
