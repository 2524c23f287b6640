//! What Linux offers to keep reads quick. Elsewhere a node gives the same answers without it.

use flotilla_workers::Priority;
use std::{fs::File, io, ops::Range};

/// Finality waits for this work. It is less urgent than reads of state, which receipts wait for.
pub const SLOTS: Priority = Priority::Nice(5);
/// Checkpoints and copies.
pub const UPKEEP: Priority = Priority::Nice(12);

/// Hints that part of a file will soon be read.
#[cfg(target_os = "linux")]
pub fn will_read(file: &File, bytes: Range<u64>) {
    if let Some(length) = std::num::NonZero::new(bytes.end - bytes.start) {
        _ = rustix::fs::fadvise(file, bytes.start, Some(length), rustix::fs::Advice::WillNeed);
    }
}

/// Stops the system from reading more of a file than is asked for.
#[cfg(target_os = "linux")]
pub fn reads_are_random(file: &File) {
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
}

/// Starts writing a file's changes to the disk, and drops from the page cache what is there already.
#[cfg(target_os = "linux")]
pub fn write_back(file: &File) {
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Fills `buffer` from the page cache, or fails rather than wait for the disk.
#[cfg(target_os = "linux")]
pub fn read_cached(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (wanted, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    let read = rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)?;
    if read == wanted { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

#[cfg(not(target_os = "linux"))]
pub fn will_read(_: &File, _: Range<u64>) {}

#[cfg(not(target_os = "linux"))]
pub fn read_cached(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn reads_are_random(_: &File) {}

#[cfg(not(target_os = "linux"))]
pub fn write_back(_: &File) {}
