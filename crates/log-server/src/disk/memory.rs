//! A few bytes in a file on a tmpfs. They outlast a process and whatever is done to its disk, but not a reboot.

use flotilla_protocol::codec;
use rustix::fs::OFlags;
use std::{
    fs::File,
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

pub type Mark = [[u8; 16]; 2];

/// What a [`Mark`] is of. The newest of each is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The last synced write of Raft's journal.
    Journal,
    /// The last item of a stream that was synced with its body.
    Stream,
}

impl Subject {
    fn offset(self) -> u64 {
        self as u64 * size_of::<Mark>() as u64
    }
}

/// The file for the log node that has this data directory.
pub fn memory_of(data_dir: &Path) -> io::Result<PathBuf> {
    let key = codec::digest("memory", &std::path::absolute(data_dir)?.as_os_str().as_bytes());
    Ok(format!("/dev/shm/flotilla-{key:x}").into())
}

pub(super) struct Memory(File);

impl Memory {
    /// Other users can write to its directory.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        options.open(path).map(Self)
    }

    /// A mark that was never written is zeros, if a later one was.
    pub fn read(&self, subject: Subject) -> Option<Mark> {
        let mut mark = Mark::default();
        self.0.read_exact_at(mark.as_flattened_mut(), subject.offset()).ok()?;
        (mark != Mark::default()).then_some(mark)
    }

    /// Only the first can fail, for lack of room. That leaves no mark, which proves nothing.
    pub fn write(&self, subject: Subject, mark: Mark) {
        _ = self.0.write_all_at(mark.as_flattened(), subject.offset());
    }
}
