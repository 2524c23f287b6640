//! An archive in a directory, which may be a mount that goes, changes or hangs.
//!
//! Each call opens the directory, reads its id through that handle, and takes every further step from the same handle.
//! So a call happens wholly in the archive or fails, whatever is mounted meanwhile.

use super::{
    Entries, Existing, ID_OBJECT, Identity, id_in,
    mounts::{self, Mounts},
    threads::Threads,
};
use crate::ArchiveError;
use bytes::Bytes;
use object_store::{PutPayload, path::Path};
use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, fsync, linkat, mkdirat, openat, renameat, statat, unlinkat},
    io::Errno,
};
use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, ErrorKind::NotFound, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{self, PathBuf},
};

/// A longer range may go far past its file's end. Larger buffers share no pages anyway.
const MOST_RESERVED: u64 = 1 << 20;

pub(super) struct Directory {
    /// It may be a mount, so it is never created.
    root: PathBuf,
    identity: Identity,
    threads: Threads,
}

impl Directory {
    pub fn new(root: PathBuf, identity: Identity) -> Self {
        Self { threads: Threads::new(Some(Mounts::new(mounts::TABLE.into(), root.clone()))), root, identity }
    }

    async fn run<T: Send + 'static>(
        &self,
        path: &Path,
        call: impl FnOnce(&File, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let (root, identity, path) = (self.root.clone(), self.identity.clone(), path.to_string());
        let call = move || {
            let root = open_root(&root)?;
            identity.check(unless_absent(read_id(&root))?)?;
            unless_absent(call(&root, &path))?.ok_or(ArchiveError::NotFound(path))
        };
        self.threads.run(call).await
    }

    pub async fn init(&self, id: String) -> Result<String, ArchiveError> {
        let root = self.root.clone();
        self.threads.run(move || init(&root, &id)).await
    }

    pub async fn check_id(&self) -> Result<(), ArchiveError> {
        self.run(&Path::default(), |_, _| Ok(())).await
    }

    pub async fn size(&self, path: &Path) -> Result<u64, ArchiveError> {
        self.run(path, |root, path| Ok(open(root, path)?.metadata()?.len())).await
    }

    /// A mount that is lost gives the same error as a bad sector, but then the second try fails to read the id.
    pub async fn read(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        for _ in 0..2 {
            if let Some(bytes) = self.try_read(path, range.clone()).await? {
                return Ok(bytes);
            }
        }
        Err(ArchiveError::BadSector(self.root.join(path.as_ref()).display().to_string()))
    }

    /// `None` if the disk, or the file system's checksum, fails.
    async fn try_read(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>, ArchiveError> {
        // The allocator keeps pages of each size for each thread, and there are dozens of blocking threads.
        let length = Some(range.end - range.start).filter(|length| *length <= MOST_RESERVED);
        let buffer = Vec::with_capacity(length.unwrap_or(0) as usize);
        self.run(path, |root, path| match read(root, path, range, buffer) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::BADMSG)) => Ok(None),
            outcome => outcome.map(Some),
        })
        .await
    }

    pub async fn write(
        &self,
        path: &Path,
        bytes: PutPayload,
        existing: Existing,
    ) -> Result<(), ArchiveError> {
        self.run(path, move |root, path| write(root, path, &bytes, existing)).await
    }

    pub async fn link(&self, path: &Path, second: &Path) -> Result<(), ArchiveError> {
        let second = second.to_string();
        self.run(path, move |root, path| {
            let (folder, name) = make_folders(root, &second)?;
            match linkat(root, path, &folder, name, AtFlags::empty()) {
                Ok(()) | Err(Errno::EXIST) => folder.sync_all(),
                Err(error) => Err(error.into()),
            }
        })
        .await
    }

    pub async fn delete(&self, path: &Path) -> Result<(), ArchiveError> {
        self.run(path, |root, path| Ok(unlinkat(root, path, AtFlags::empty())?)).await
    }

    pub async fn list(&self, folder: &Path) -> Result<Entries, ArchiveError> {
        self.run(folder, |root, folder| {
            let mut entries = Entries::default();
            visit(root, folder, &mut |name, is_folder| {
                if is_folder { &mut entries.folders } else { &mut entries.objects }.push(name.into());
            })?;
            Ok(entries)
        })
        .await
    }

    pub async fn page(
        &self,
        folder: &Path,
        after: &Path,
        count: usize,
    ) -> Result<BTreeSet<Path>, ArchiveError> {
        let after = after.clone();
        self.run(folder, move |root, folder| {
            let (mut first, mut folders) = (BTreeSet::new(), vec![folder.to_string()]);
            while let Some(folder) = folders.pop() {
                visit(root, &folder, &mut |name, is_folder| {
                    let path = format!("{folder}/{name}");
                    if is_folder {
                        return folders.push(path);
                    }
                    first.extend(Path::parse(path).ok().filter(|path| *path > after));
                    if first.len() > count {
                        first.pop_last();
                    }
                })?;
            }
            Ok(first)
        })
        .await
    }
}

/// Stores this id unless there is one, and gives the one that is stored.
pub fn init(root: &path::Path, id: &str) -> Result<String, ArchiveError> {
    let root = open_root(root)?;
    if unless_absent(read_id(&root))?.is_none() {
        write(&root, ID_OBJECT, &format!("{id}\n").into(), Existing::Keep)?;
    }
    Ok(read_id(&root)?)
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == NotFound { Ok(None) } else { Err(error) })
}

fn open_root(root: &path::Path) -> Result<File, ArchiveError> {
    unless_absent(File::open(root))?.ok_or_else(|| ArchiveError::NoDirectory(root.into()))
}

fn open(folder: &File, path: &str) -> io::Result<File> {
    Ok(openat(folder, format!("./{path}"), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn read_id(root: &File) -> io::Result<String> {
    Ok(id_in(&read(root, ID_OBJECT, 0..64, Vec::new())?))
}

fn read(root: &File, path: &str, range: Range<u64>, mut bytes: Vec<u8>) -> io::Result<Bytes> {
    let mut file = open(root, path)?;
    let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
    bytes.reserve_exact(length as usize);
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

/// Gives the last of those on a path, and the name in it.
fn make_folders<'a>(root: &File, mut path: &'a str) -> io::Result<(File, &'a str)> {
    let mut folder = root.try_clone()?;
    while let Some((inner, rest)) = path.split_once('/') {
        match mkdirat(&folder, inner, Mode::from_raw_mode(0o777)) {
            Ok(()) => folder.sync_all()?,
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        (folder, path) = (open(&folder, inner)?, rest);
    }
    Ok((folder, path))
}

fn write(root: &File, path: &str, bytes: &PutPayload, existing: Existing) -> io::Result<()> {
    let (ref folder, path) = make_folders(root, path)?;
    let staged = format!("{path}#{}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(folder, &staged, flags, Mode::from_raw_mode(0o666))?);
    let written = bytes.iter().try_for_each(|piece| file.write_all(piece)).and_then(|()| file.sync_all());
    drop(file);
    let name = || match existing {
        Existing::Keep => linkat(folder, &staged, folder, path, AtFlags::empty()),
        Existing::Replace => renameat(folder, &staged, folder, path),
        Existing::Displace => link_aside(folder, path).and_then(|()| renameat(folder, &staged, folder, path)),
    };
    let named = written.and_then(|()| match name() {
        Ok(()) => folder.sync_all(),
        Err(Errno::EXIST) if existing == Existing::Keep => folder.sync_all(),
        Err(error) => Err(error.into()),
    });
    _ = unlinkat(folder, &staged, AtFlags::empty());
    named
}

fn link_aside(folder: &File, name: &str) -> Result<(), Errno> {
    let aside = format!("{name}#unreadable-{}", statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?.st_ino);
    match linkat(folder, name, folder, aside, AtFlags::empty()) {
        Ok(()) | Err(Errno::EXIST) => fsync(folder),
        failure => failure,
    }
}

/// Gives each name in a folder, and whether that is a folder. Files that are being written or displaced are left out.
fn visit(root: &File, folder: &str, take: &mut dyn FnMut(&str, bool)) -> io::Result<()> {
    let Some(folder) = unless_absent(open(root, folder))? else { return Ok(()) };
    for entry in Dir::read_from(&folder)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().to_str() else { continue };
        if name.starts_with('.') || name.contains('#') {
            continue;
        }
        let kind = match entry.file_type() {
            FileType::Unknown | FileType::Symlink => {
                FileType::from_raw_mode(statat(&folder, name, AtFlags::empty())?.st_mode)
            }
            kind => kind,
        };
        take(name, kind == FileType::Directory);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[tokio::test]
    async fn a_write_whose_mount_goes_after_the_check_leaves_nothing_in_the_mount_point() {
        let dir = tempfile::tempdir().unwrap();
        let [point, away] = ["archive", "away"].map(|name| dir.path().join(name));
        fs::create_dir(&point).unwrap();
        let identity =
            Identity { is_required: true, name: String::new(), id: Some(init(&point, "1").unwrap()) };
        let (from, to) = (point.clone(), away.clone());
        let unmount_and_write = move |root: &File, path: &str| {
            fs::rename(&from, to).and_then(|()| fs::create_dir(from))?;
            write(root, path, &"contents".into(), Existing::Keep)
        };
        Directory::new(point.clone(), identity).run(&"a/b".into(), unmount_and_write).await.unwrap();
        assert_eq!(fs::read_dir(point).unwrap().count(), 0);
        assert_eq!(fs::read(away.join("a/b")).unwrap(), b"contents");
    }
}
