//! Files are real. What is simulated is the time that `fsync` takes, and the loss of what it has not covered.
//!
//! Only a file's tail can be lost, which includes what replaces zeros that were written ahead.
//! Changes to directories, and other writes within the synced length, last at once.

use super::{Answer, Nanos, interpose::real, kernel, scheduler};
use libc::c_int;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

const SECTOR_BYTES: u64 = 512;

#[derive(Default)]
pub struct Disks {
    /// The process that has each real file open.
    owners: BTreeMap<c_int, usize>,
    /// By inode.
    synced_lengths: BTreeMap<u64, u64>,
}

impl Disks {
    pub fn opened(&mut self, file: c_int, process: usize) {
        self.owners.insert(file, process);
    }

    pub fn closed(&mut self, file: c_int) {
        self.owners.remove(&file);
    }

    /// This also frees the process's locks on files.
    pub fn close_all(&mut self, process: usize) {
        for (file, _) in self.owners.extract_if(.., |_, owner| *owner == process) {
            // SAFETY: its owner will never run again.
            _ = unsafe { real(libc::SYS_close, [file as usize, 0, 0, 0, 0, 0]) };
        }
    }
}

fn status(file: c_int) -> Result<libc::stat, c_int> {
    // SAFETY: `fstat` fills in this plain struct.
    let mut status: libc::stat = unsafe { std::mem::zeroed() };
    unsafe { real(libc::SYS_fstat, [file as usize, &raw mut status as usize, 0, 0, 0, 0]) }?;
    Ok(status)
}

/// Comes before a write at `offset`.
pub fn overwrite(file: c_int, offset: u64) {
    let mut old = [0u8; SECTOR_BYTES as usize];
    // SAFETY: `pread` fills in at most that buffer.
    let read = unsafe {
        real(libc::SYS_pread64, [file as usize, old.as_mut_ptr() as usize, old.len(), offset as usize, 0, 0])
    };
    if read.is_ok()
        && old.iter().all(|byte| *byte == 0)
        && let Ok(status) = status(file)
    {
        kernel(|kernel| {
            _ = kernel
                .disks
                .synced_lengths
                .entry(status.st_ino)
                .and_modify(|synced| *synced = offset.min(*synced))
        });
    }
}

pub fn sync(file: c_int) -> Answer {
    let status = status(file)?;
    scheduler::sleep_until(kernel(|kernel| {
        let most = kernel.hardware().sync.as_nanos() as Nanos;
        kernel.now + kernel.random.random_range(most / 4..=most)
    }));
    kernel(|kernel| kernel.disks.synced_lengths.insert(status.st_ino, status.st_size as u64));
    Ok(0)
}

/// Cuts off a random part of each file's unsynced tail, and may leave a hole in the rest. What remains is on disk.
pub fn lose_unsynced_writes(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| lose_unsynced_writes(&entry?.path()));
    }
    let (kept, hole) = kernel(|kernel| {
        let synced = kernel.disks.synced_lengths.entry(metadata.ino()).or_default();
        let safe = metadata.len().min(*synced);
        *synced = if kernel.random.random_bool(0.5) {
            safe
        } else {
            kernel.random.random_range(safe..=metadata.len())
        };
        (*synced, kernel.random.random_bool(0.3).then(|| kernel.random.random_range(safe..=*synced)))
    });
    let file = File::options().write(true).open(path)?;
    file.set_len(kept)?;
    hole.map_or(Ok(()), |start| file.write_all_at(&vec![0; SECTOR_BYTES.min(kept - start) as usize], start))
}
