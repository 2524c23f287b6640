//! A few bytes in a file on a tmpfs. They outlast a process and whatever is done to its disk, but not a reboot.
//!
//! A file that a backup or a snapshot could bring back would prove an old disk. So it must be on a tmpfs, and of this boot.

use flotilla_net::boot_id;
use flotilla_protocol::codec;
use rustix::fs::{FsWord, OFlags, fstatfs};
use std::{
    fs::File,
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// The boot's id comes after the first two marks, and has the room of two more.
const BOOT_OFFSET: u64 = 2 * size_of::<Mark>() as u64;

pub type Mark = [[u8; 16]; 2];

/// What a [`Mark`] is of. The newest of each is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The last synced write of Raft's journal.
    Journal,
    /// The last item of a stream that was synced with its body.
    Stream,
    /// The voters that may keep this one's farewell.
    Keepers = 4,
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
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_in(path, boot_id().unwrap_or_default().as_bytes())
    }

    /// Other users can write to its directory.
    fn open_in(path: &Path, boot: &[u8]) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(path)?;
        if fstatfs(&file)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other("it is not on a tmpfs"));
        }
        // Release 0.6.0 noted no boot.
        let mut noted = vec![0; boot.len()];
        if file.read_exact_at(&mut noted, BOOT_OFFSET).is_ok() && noted != boot {
            file.set_len(0)?;
        }
        file.write_all_at(boot, BOOT_OFFSET)?;
        Ok(Self(file))
    }

    /// A mark that was never written is zeros, like the gap before the boot's id.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_counts_only_on_a_tmpfs_and_in_the_boot_that_wrote_it() {
        let (home, mark) = (tempfile::tempdir_in("/dev/shm").unwrap(), [[7; 16]; 2]);
        let open = |boot: &[u8]| Memory::open_in(&home.path().join("memory"), boot).unwrap();
        open(b"one").write(Subject::Stream, mark);
        assert_eq!([Subject::Journal, Subject::Stream].map(|it| open(b"one").read(it)), [None, Some(mark)]);
        let boot = boot_id().unwrap_or_default().into_bytes();
        open(&boot).write(Subject::Keepers, mark);
        assert_eq!(open(&boot).read(Subject::Keepers), Some(mark), "it is clear of the boot's id");
        open(b"one").write(Subject::Stream, mark);
        assert_eq!(open(b"two").read(Subject::Stream), None);
        assert_eq!(open(b"one").read(Subject::Stream), None);
        // It is no tmpfs on any machine, and it may be opened for writing.
        let refusal = Memory::open(Path::new("/proc/self/comm")).err().unwrap();
        assert_eq!(refusal.to_string(), "it is not on a tmpfs");
    }
}
