//! The real disk.

use super::{Disk, Io, Mark, Subject, memory::Memory, stamp};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_probe::{Bug, is_planted};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// How many times to wait 20 ms for an earlier owner's last writes to end.
const LOCK_ATTEMPTS: usize = 250;

/// A directory, locked for as long as this or any operation on it lasts.
pub struct FileDisk {
    directory: Arc<Directory>,
    memory: Option<Memory>,
}

struct Directory {
    path: PathBuf,
    handle: File,
}

impl FileDisk {
    pub async fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        for parent in path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(parent)?.sync_all()?;
        }
        let handle = File::open(path)?;
        for _ in 0..LOCK_ATTEMPTS {
            match handle.try_lock() {
                Ok(()) => {
                    stamp::check(path, &handle)?;
                    return Ok(Self {
                        directory: Directory { path: path.into(), handle }.into(),
                        memory: None,
                    });
                }
                Err(TryLockError::WouldBlock) => tokio::time::sleep(Duration::from_millis(20)).await,
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other(format!("another process is using {}", path.display())))
    }

    /// It [remembers](Disk::remember) in this file, if that opens.
    pub fn with_memory(self, file: &Path) -> Self {
        let warn = |error: &io::Error| {
            tracing::warn!(%error, ?file, "after a crash, this node will be unable to show that its disk is the newest");
        };
        Self { memory: Memory::open(file).inspect_err(warn).ok(), ..self }
    }

    fn run<T: Send + 'static>(
        &self,
        file: String,
        job: impl FnOnce(&Path, &File) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let directory = self.directory.clone();
        let blocking = move || {
            let path = directory.path.join(file);
            let named =
                |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
            job(&path, &directory.handle).map_err(named)
        };
        Box::pin(async { tokio::task::spawn_blocking(blocking).await? })
    }
}

impl Disk for FileDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.run(String::new(), |path, _| {
            let describe = |entry: io::Result<fs::DirEntry>| {
                let entry = entry?;
                Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
            };
            fs::read_dir(path)?.map(describe).collect()
        })
    }

    fn write(&self, file: String, offset: u64, data: Vec<Bytes>) -> Io<()> {
        self.run(file, move |path, directory| {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            data.iter().try_fold(offset, |at, bytes| {
                file.write_all_at(bytes, at).map(|()| at + bytes.len() as u64)
            })?;
            if !is_planted(Bug::MissingSync) {
                file.sync_data()?;
            }
            if offset == 0 && !is_planted(Bug::MissingNameSync) { directory.sync_all() } else { Ok(()) }
        })
    }

    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<Bytes>> {
        // Not on the blocking threads, for each of which the allocator would keep pages of every size.
        let buffers =
            Vec::from_iter(ranges.iter().map(|it| Vec::with_capacity((it.end - it.start) as usize)));
        self.run(file, move |path, _| {
            let mut file = File::open(path)?;
            let read = |(Range { start, end }, mut bytes): (_, Vec<u8>)| {
                file.seek(SeekFrom::Start(start))?;
                (&file).take(end - start).read_to_end(&mut bytes)?;
                Ok(bytes.into())
            };
            ranges.into_iter().zip(buffers).map(read).collect()
        })
    }

    /// Linux marks the pages of a failed write-back as clean, and reports the failure only once.
    fn drop_cached(&self, file: String) -> Io<()> {
        self.run(file, |path, _| {
            let file = File::open(path)?;
            file.sync_data()?;
            Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
        })
    }

    fn truncate(&self, file: String, length: u64) -> Io<()> {
        self.run(file, move |path, directory| {
            let file = File::options().write(true).open(path)?;
            file.set_len(length)?;
            file.sync_all()?;
            directory.sync_all()
        })
    }

    fn remove(&self, file: String) -> Io<()> {
        self.run(file, |path, directory| fs::remove_file(path).and_then(|()| directory.sync_all()))
    }

    fn free_bytes(&self) -> Io<u64> {
        self.run(String::new(), |_, directory| {
            let volume = rustix::fs::fstatvfs(directory)?;
            Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
        })
    }

    fn stamp(&self) -> Io<B256> {
        self.run(String::new(), stamp::get)
    }

    fn remember(&self, subject: Subject, mark: Mark) {
        self.memory.iter().for_each(|memory| memory.write(subject, mark));
    }

    fn recall(&self, subject: Subject) -> Option<Mark> {
        self.memory.as_ref()?.read(subject)
    }
}
