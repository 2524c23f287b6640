//! Bytes that are dealt into bins, in a file with no name. Memory does not grow with them.

use parking_lot::Mutex;
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// All bins together buffer about this much.
const BUFFER_BYTES: usize = 16 << 20;

pub struct Spool {
    file: File,
    end: AtomicU64,
    bins: Vec<Mutex<Bin>>,
}

#[derive(Default)]
struct Bin {
    buffer: Vec<u8>,
    /// The offset and length of its last piece in the file. Each piece ends with those of the one before.
    last: [u64; 2],
    spilled: u64,
}

impl Spool {
    pub fn new(scratch: &Path, bins: usize) -> io::Result<Self> {
        let bins = (0..bins).map(|_| Mutex::default()).collect();
        Ok(Self { file: tempfile::tempfile_in(scratch)?, end: AtomicU64::new(0), bins })
    }

    pub fn add(&self, bin: usize, put: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let bin = &mut *self.bins[bin].lock();
        put(&mut bin.buffer);
        if bin.buffer.len() >= BUFFER_BYTES / self.bins.len() {
            let mut piece = std::mem::take(&mut bin.buffer);
            bin.spilled += piece.len() as u64;
            piece.extend(bin.last.map(u64::to_le_bytes).as_flattened());
            bin.last = [self.end.fetch_add(piece.len() as u64, Relaxed), piece.len() as u64];
            self.file.write_all_at(&piece, bin.last[0])?;
        }
        Ok(())
    }

    pub fn bytes(&self, bin: usize) -> u64 {
        let bin = self.bins[bin].lock();
        bin.spilled + bin.buffer.len() as u64
    }

    /// What a bin was given, in order. Each piece is one or more whole additions.
    pub fn read(&self, bin: usize) -> io::Result<Vec<Vec<u8>>> {
        let bin = self.bins[bin].lock();
        let (mut pieces, mut next) = (vec![bin.buffer.clone()], bin.last);
        while let [offset, length @ (1..)] = next {
            let mut piece = vec![0; length as usize];
            self.file.read_exact_at(&mut piece, offset)?;
            let link = piece.split_off(piece.len() - size_of_val(&next));
            next = std::array::from_fn(|place| u64::from_le_bytes(link.as_chunks().0[place]));
            pieces.push(piece);
        }
        pieces.reverse();
        Ok(pieces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bin_gives_back_its_own_bytes_in_order() {
        let spool = Spool::new(&std::env::temp_dir(), BUFFER_BYTES / 1024).unwrap();
        let mut given = [vec![], vec![], vec![]];
        for number in 0..5_000usize {
            let bytes = number.to_le_bytes().repeat(number % 7);
            spool.add(number % 2, |buffer| buffer.extend(&bytes)).unwrap();
            given[number % 2].extend(bytes);
        }
        assert_eq!(spool.bytes(1), given[1].len() as u64);
        assert!(spool.read(0).unwrap().len() > 10);
        assert_eq!([0, 1, 2].map(|bin| spool.read(bin).unwrap().concat()), given);
    }
}
