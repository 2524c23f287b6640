//! Files are real. What is simulated is the time that `fsync` takes, its failure, and the loss of what it has not covered.
//!
//! Of a file's bytes only the tail can be lost, which includes what replaces zeros that were written ahead. Other writes
//! within the synced length last at once. [`Names`] last once any directory of their disk is synced.

use super::{
    Answer, Host, Nanos, cpu,
    interpose::real,
    kernel,
    names::{self, Names},
    scheduler,
};
use libc::c_int;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const SECTOR_BYTES: u64 = 512;

/// Hears of a file's bytes once they and its name would outlast a power cut. It must not switch threads.
pub type Watcher = fn(Host, &Path, Vec<u8>);

#[derive(Default)]
pub struct Disks {
    /// The process that has each real file open.
    owners: BTreeMap<c_int, usize>,
    /// By inode.
    files: BTreeMap<u64, FileState>,
    volumes: BTreeMap<Host, Volume>,
}

#[derive(Default)]
struct FileState {
    synced: u64,
    /// Its length at the last sync, and where the furthest write at an offset has ended since.
    length: u64,
    written: u64,
    /// What failed syncs left out. As on Linux, it can still be read, and no later sync writes it.
    dropped: Vec<Range<u64>>,
    is_named: bool,
    /// Synced before its name was.
    unnamed: Vec<Vec<u8>>,
}

struct Volume {
    root: PathBuf,
    /// As they were when the newest sync of a directory began.
    names: (Nanos, Names),
    watcher: Option<Watcher>,
    fails_next_sync: bool,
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

fn state_of<T>(inode: u64, act: impl FnOnce(&mut FileState) -> T) -> T {
    kernel(|kernel| act(kernel.disks.files.entry(inode).or_default()))
}

fn status(file: c_int) -> Result<libc::stat, c_int> {
    // SAFETY: `fstat` fills in this plain struct.
    let mut status: libc::stat = unsafe { std::mem::zeroed() };
    unsafe { real(libc::SYS_fstat, [file as usize, &raw mut status as usize, 0, 0, 0, 0]) }?;
    Ok(status)
}

/// Comes before a write of `bytes` at `offset`.
pub fn overwrite(file: c_int, offset: u64, bytes: u64) {
    let mut old = [0u8; SECTOR_BYTES as usize];
    // SAFETY: `pread` fills in at most that buffer.
    let read = unsafe {
        real(libc::SYS_pread64, [file as usize, old.as_mut_ptr() as usize, old.len(), offset as usize, 0, 0])
    };
    let Ok(status) = status(file) else { return };
    state_of(status.st_ino, |state| {
        state.written = state.written.max(offset + bytes);
        if read.is_ok() && old.iter().all(|byte| *byte == 0) {
            state.synced = state.synced.min(offset);
        }
    });
}

pub fn sync(file: c_int) -> Answer {
    let (status, host) = (status(file)?, Host::current());
    let (inode, length) = (status.st_ino, status.st_size as u64);
    let path = cpu::unmetered(|| fs::read_link(format!("/proc/self/fd/{file}"))).expect("it is open");
    let (began, root) =
        kernel(|kernel| (kernel.now, kernel.disks.volumes.get(&host).map(|it| it.root.clone())));
    let root = root.filter(|root| path.starts_with(root));
    let is_directory = status.st_mode & libc::S_IFMT == libc::S_IFDIR;
    let names = root.as_ref().filter(|_| is_directory).map(|root| cpu::unmetered(|| Names::of(root)));
    let new = state_of(inode, |state| {
        state.synced..if length > state.length { length } else { state.written.min(length) }
    });
    scheduler::sleep_until(kernel(|kernel| {
        let most = kernel.hardware().sync.as_nanos() as Nanos;
        kernel.now + kernel.random.random_range(most / 4..=most)
    }));
    if let Some(names) = names {
        cpu::unmetered(|| host.commit(began, names.expect("a readable disk")));
    } else if !is_directory {
        let fails = root.is_some() && host.volume(|volume| std::mem::take(&mut volume.fails_next_sync));
        state_of(inode, |state| {
            (state.synced, state.length, state.written) = (length, length, 0);
            state.dropped.extend(fails.then(|| new.clone()));
        });
        if fails {
            return Err(libc::EIO);
        } else if root.is_some() {
            cpu::unmetered(|| host.show(&path, inode, new));
        }
    }
    super::heed_standstill();
    Ok(0)
}

impl Host {
    /// Gives the host a disk, which is empty.
    pub fn mount(self, root: &Path, watcher: Option<Watcher>) -> io::Result<()> {
        fs::create_dir_all(root)?;
        let volume =
            Volume { root: root.canonicalize()?, names: Default::default(), watcher, fails_next_sync: false };
        kernel(|kernel| kernel.disks.volumes.insert(self, volume));
        Ok(())
    }

    pub(super) fn root(self) -> PathBuf {
        self.volume(|volume| volume.root.clone())
    }

    /// Whether its next sync of a file fails. Gives what that was before.
    pub fn fail_next_sync(self, fails: bool) -> bool {
        self.volume(|volume| std::mem::replace(&mut volume.fails_next_sync, fails))
    }

    /// Cuts off a random part of each file's unsynced tail, and may leave a hole in the rest. What remains is on disk.
    /// True if names were lost too.
    pub fn lose_unsynced_writes(self, may_lose_names: bool) -> io::Result<bool> {
        let (root, synced) = self.volume(|volume| (volume.root.clone(), volume.names.1.clone()));
        let loses_names =
            may_lose_names && kernel(|kernel| kernel.random.random_bool(0.7)) && synced.restore(&root)?;
        for (path, inode) in Names::of(&root)?.files() {
            let (file, length) = (File::options().write(true).open(path)?, fs::metadata(path)?.len());
            let old = state_of(inode, |state| (state.synced.min(length), std::mem::take(&mut state.dropped)));
            let (safe, mut holes) = old;
            let kept = kernel(|kernel| {
                let random = &mut kernel.random;
                let kept = if random.random_bool(0.5) { safe } else { random.random_range(safe..=length) };
                let start = random.random_bool(0.3).then(|| random.random_range(safe..=kept));
                holes.extend(start.map(|start| start..start + SECTOR_BYTES));
                kept
            });
            file.set_len(kept)?;
            for hole in holes.into_iter().filter(|hole| hole.start < hole.end.min(kept)) {
                file.write_all_at(&vec![0; (hole.end.min(kept) - hole.start) as usize], hole.start)?;
            }
            self.show(path, inode, safe..kept);
        }
        self.settle()?;
        Ok(loses_names)
    }

    /// Takes all that the host's files now hold to be on disk.
    pub(super) fn settle(self) -> io::Result<()> {
        let names = Names::of(&self.root())?;
        for (path, inode) in names.files() {
            let length = fs::metadata(path)?.len();
            state_of(inode, |state| {
                (state.synced, state.length, state.written, state.dropped) = (length, length, 0, Vec::new())
            });
        }
        self.commit(kernel(|kernel| kernel.now), names);
        Ok(())
    }

    fn volume<T>(self, act: impl FnOnce(&mut Volume) -> T) -> T {
        kernel(|kernel| act(kernel.disks.volumes.get_mut(&self).expect("it has a disk")))
    }

    fn commit(self, began: Nanos, names: Names) {
        for (path, inode) in names.files() {
            let waiting = state_of(inode, |state| {
                state.is_named = true;
                std::mem::take(&mut state.unnamed)
            });
            waiting.into_iter().for_each(|bytes| self.tell(path, bytes));
        }
        self.volume(|volume| {
            if began >= volume.names.0 {
                volume.names = (began, names);
            }
        });
    }

    /// Passes newly synced bytes to the watcher.
    pub(super) fn show(self, path: &Path, inode: u64, new: Range<u64>) {
        if new.is_empty() || self.volume(|volume| volume.watcher.is_none()) {
            return;
        }
        let mut bytes = vec![0; (new.end - new.start) as usize];
        // It may have been removed or cut short meanwhile.
        let file = File::open(path).or_else(|_| File::open(names::link_to(inode)));
        let read = file.and_then(|file| file.read_at(&mut bytes, new.start)).unwrap_or(0);
        bytes.truncate(read);
        if state_of(inode, |state| state.is_named) {
            self.tell(path, bytes);
        } else {
            state_of(inode, |state| state.unnamed.push(bytes));
        }
    }

    fn tell(self, path: &Path, bytes: Vec<u8>) {
        self.volume(|volume| volume.watcher).expect("only then are bytes kept")(self, path, bytes);
    }
}
