//! One account's storage, which may not fit in memory. Geth names the account only after it.

use crate::Result;
use alloy_primitives::B256;
use rayon::prelude::*;
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

/// A slot and its word.
pub type Pair = [[u8; 32]; 2];

const PAIRS_AT_ONCE: u64 = 1 << 14;

#[derive(Default)]
pub struct Slots {
    pub held: Vec<Pair>,
    /// With its number of pairs.
    spilled: Option<(File, u64)>,
}

impl Slots {
    pub fn push(&mut self, slot: B256, word: B256) {
        self.held.push([slot.0, word.0]);
    }

    pub fn spill(&mut self, dir: &Path) -> io::Result<()> {
        let (file, count) = match &mut self.spilled {
            Some(spilled) => spilled,
            none => none.insert((tempfile::tempfile_in(dir)?, 0)),
        };
        file.write_all(self.held.as_flattened().as_flattened())?;
        *count += self.held.len() as u64;
        self.held.clear();
        Ok(())
    }

    pub fn is_spilled(&self) -> bool {
        self.spilled.is_some()
    }

    /// Visits every pair once, on many threads.
    pub fn for_each_chunk(&self, visit: impl Fn(&[Pair]) -> Result<()> + Sync) -> Result<()> {
        visit(&self.held)?;
        let Some((ref file, count)) = self.spilled else { return Ok(()) };
        (0..count.div_ceil(PAIRS_AT_ONCE)).into_par_iter().try_for_each(|number| {
            let first = number * PAIRS_AT_ONCE;
            let mut pairs = vec![Pair::default(); PAIRS_AT_ONCE.min(count - first) as usize];
            file.read_exact_at(
                pairs.as_flattened_mut().as_flattened_mut(),
                first * size_of::<Pair>() as u64,
            )?;
            visit(&pairs)
        })
    }
}
