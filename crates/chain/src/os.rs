//! What Linux offers to keep reads quick. Elsewhere a node gives the same answers without it.

use std::{fs::File, io, ops::Range};

/// Hints that part of a file will soon be read.
#[cfg(target_os = "linux")]
pub fn will_read(file: &File, bytes: Range<u64>) {
    if let Some(length) = std::num::NonZero::new(bytes.end - bytes.start) {
        _ = rustix::fs::fadvise(file, bytes.start, Some(length), rustix::fs::Advice::WillNeed);
    }
}

/// Fills `buffer` from the page cache, or fails rather than wait for the disk.
#[cfg(target_os = "linux")]
pub fn read_cached(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (wanted, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    let read = rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)?;
    if read == wanted { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
}

/// Lets threads that serve reads go ahead of this one.
#[cfg(target_os = "linux")]
pub fn yield_to_reads() {
    _ = rustix::process::nice(5);
}

#[cfg(not(target_os = "linux"))]
pub fn will_read(_: &File, _: Range<u64>) {}

#[cfg(not(target_os = "linux"))]
pub fn read_cached(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub fn yield_to_reads() {}
