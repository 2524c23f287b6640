//! What is mounted at an archive's directory. The kernel's table of mounts answers even while that hangs.

use super::ArchiveError;
use object_store::PutPayload;
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags, linkat, mkdirat, openat, unlinkat},
    io::Errno,
};
use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::Semaphore, time::sleep};

pub(super) const MOUNT_TABLE: &str = "/proc/self/mountinfo";
pub(super) const FSTAB: &str = "/etc/fstab";
/// Each takes one of the threads that the node's own disk needs too.
const CALLS_AT_ONCE: usize = 64;
const NESTED_LINKS: u8 = 8;
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Volume {
    /// It may be a mount, so it is never created.
    directory: PathBuf,
    table: PathBuf,
    /// Says what should be mounted.
    fstab: PathBuf,
    state: Mutex<State>,
}

struct State {
    /// The directory with no symbolic links, once that is known.
    resolved: PathBuf,
    mount: Option<Mount>,
    /// For calls to that mount.
    turns: Arc<Semaphore>,
    /// The directory's device and inode when it last had the network's folder.
    home: Option<(u64, u64)>,
}

#[derive(PartialEq)]
struct Mount {
    /// Not used again while a call to it is pending.
    id: String,
    point: PathBuf,
    /// It shows a whole file system, and not some directory of one, which might itself be a bare mount point.
    is_whole: bool,
}

fn mounts(table: &Path) -> Vec<Mount> {
    let parse = |line: &str| {
        let [id, _, _, root, point, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
        Some(Mount { id: id.into(), point: point.replace(r"\040", " ").into(), is_whole: root == "/" })
    };
    String::from_utf8_lossy(&fs::read(table).unwrap_or_default()).lines().filter_map(parse).collect()
}

/// The mount that has `path`.
fn mount_of(table: &Path, path: &Path) -> Option<Mount> {
    let around = mounts(table).into_iter().filter(|mount| path.starts_with(&mount.point));
    around.max_by_key(|mount| mount.point.as_os_str().len())
}

fn declared_points(fstab: &Path) -> Vec<PathBuf> {
    let fstab = fs::read(fstab).unwrap_or_default();
    let fstab = String::from_utf8_lossy(&fstab);
    let entries = fstab.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points =
        entries.filter_map(|line| Some(PathBuf::from(line.split_whitespace().nth(1)?.replace(r"\040", " "))));
    points.filter(|point| point.is_absolute()).collect()
}

/// Where `path` leads from `start`, through at most `depth` nested links. `None` if the way enters one of `avoided`.
fn follow_links(start: PathBuf, path: &Path, avoided: &[PathBuf], depth: u8) -> Option<PathBuf> {
    path.components().try_fold(start, |at, part| match at.join(part) {
        _ if part == Component::ParentDir => Some(at.parent().unwrap_or(&at).into()),
        next if avoided.contains(&next) => None,
        next => match next.read_link() {
            Ok(target) => follow_links(at, &target, avoided, depth.checked_sub(1)?),
            Err(_) => Some(next),
        },
    })
}

fn open_folder(parent: &File, name: &str) -> io::Result<File> {
    Ok(openat(parent, name, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn open_or_make_folder(parent: &File, name: &str) -> io::Result<File> {
    open_folder(parent, name).or_else(|_| match mkdirat(parent, name, Mode::from_raw_mode(0o777)) {
        Ok(()) | Err(Errno::EXIST) => parent.sync_all().and_then(|()| open_folder(parent, name)),
        Err(error) => Err(error.into()),
    })
}

/// The file appears whole or not at all. False if it exists.
fn create_file(folder: &File, name: &str, contents: &PutPayload) -> io::Result<bool> {
    // Listings leave out a name that ends in `#` and digits.
    let staged = format!("{name}#{}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(folder, &staged, flags, Mode::from_raw_mode(0o666))?);
    let written = contents.iter().try_for_each(|piece| file.write_all(piece)).and_then(|()| file.sync_all());
    drop(file);
    let linked = written.and_then(|()| match linkat(folder, &staged, folder, name, AtFlags::empty()) {
        Ok(()) => folder.sync_all().map(|()| true),
        Err(Errno::EXIST) => Ok(false),
        Err(error) => Err(error.into()),
    });
    _ = unlinkat(folder, &staged, AtFlags::empty());
    linked
}

impl Volume {
    pub fn new(directory: PathBuf, table: PathBuf, fstab: PathBuf) -> Self {
        let (mount, turns) = (mount_of(&table, &directory), Semaphore::new(CALLS_AT_ONCE).into());
        let state = State { resolved: directory.clone(), mount, turns, home: None }.into();
        Self { directory, table, fstab, state }
    }

    pub fn turns(&self) -> Arc<Semaphore> {
        self.state.lock().turns.clone()
    }

    /// Gives `call` up if the directory gets another mount meanwhile. That has its own turns, since calls to a mount
    /// that was detached may never return.
    pub async fn unless_replaced<T>(&self, call: impl Future<Output = T>) -> Result<T, ArchiveError> {
        let turns = self.turns();
        let replaced = async {
            while Arc::ptr_eq(&turns, &self.turns()) {
                sleep(WATCH_INTERVAL).await;
                let state = &mut *self.state.lock();
                let now = mount_of(&self.table, &state.resolved);
                if now.is_some() && now != state.mount {
                    (state.mount, state.turns) = (now, Semaphore::new(CALLS_AT_ONCE).into());
                }
            }
        };
        tokio::select! {
            biased;
            outcome = call => Ok(outcome),
            () = replaced => Err(ArchiveError::Silent),
        }
    }

    /// Blocks. The directory with no symbolic links, unless it is missing or is known to lack its mount.
    pub fn resolve(&self) -> Result<PathBuf, ArchiveError> {
        let resolved = self.directory.canonicalize().ok().filter(|resolved| resolved.is_dir());
        let resolved = resolved.ok_or_else(|| ArchiveError::NoDirectory(self.directory.clone()))?;
        let is_bare = |point: &PathBuf| {
            mount_of(&self.table, &resolved).is_some_and(|mount| !mount.point.starts_with(point))
        };
        match self.declared_point(&resolved).filter(is_bare) {
            Some(point) => Err(ArchiveError::NotMounted(point)),
            None => Ok(resolved),
        }
    }

    /// The innermost mount point around the `resolved` directory that `fstab` lists, under any name.
    fn declared_point(&self, resolved: &Path) -> Option<PathBuf> {
        let is_on_the_way =
            |point: &PathBuf| resolved.starts_with(point) || self.directory.starts_with(point);
        let mounted = mounts(&self.table).into_iter().map(|mount| mount.point);
        // A look into another mount may wait for its server, so it is taken only for a point with a name in the path.
        let others = Vec::from_iter(mounted.filter(|point| !is_on_the_way(point)));
        let follow = |point: PathBuf| {
            let is_related = resolved.iter().any(|part| Some(part) == point.file_name());
            follow_links(PathBuf::new(), &point, if is_related { &[] } else { &others }, NESTED_LINKS)
        };
        let points = declared_points(&self.fstab).into_iter().filter_map(follow);
        // A container or chroot need not show its root as a mount.
        let around = points.filter(|point| point.parent().is_some() && resolved.starts_with(point));
        around.max_by_key(|point| point.iter().count())
    }

    /// Blocks. Makes a missing folder only if the directory is no bare mount point: it is the very one that had the
    /// folder, or a file system is mounted on it.
    pub fn require_folder(&self, name: &str) -> Result<(), ArchiveError> {
        let absent = |_| ArchiveError::NoDirectory(self.directory.clone());
        let resolved = self.resolve()?;
        let identity = |found: io::Result<Metadata>| found.map(|it| (it.dev(), it.ino())).map_err(absent);
        let (directory, folder) = (File::open(&resolved).map_err(absent)?, resolved.join(name));
        let opened = identity(directory.metadata())?;
        if open_folder(&directory, name).is_err() {
            let is_mounted = mount_of(&self.table, &resolved)
                .is_some_and(|it| it.is_whole && it.point == resolved)
                && identity(fs::metadata(&resolved))? == opened;
            let was_home = self.state.lock().home == Some(opened);
            if (is_mounted || was_home) && open_or_make_folder(&directory, name).is_ok() {
                tracing::warn!(folder = %folder.display(), "the archive is empty, and is written again");
            } else {
                return Err(ArchiveError::NoDirectory(self.directory.join(name)));
            }
        }
        let state = &mut *self.state.lock();
        state.home = Some(opened);
        if state.resolved != resolved {
            (state.mount, state.resolved) = (mount_of(&self.table, &resolved), resolved);
        }
        Ok(())
    }

    /// Blocks. Makes a missing folder, whatever is mounted.
    pub fn make_folder(&self, name: &str) -> Result<(), ArchiveError> {
        let made = File::open(self.resolve()?).and_then(|directory| open_or_make_folder(&directory, name));
        Ok(made.map(drop)?)
    }

    /// Blocks. Creates the file at `path` in `folder`, which must exist. False if the file does.
    ///
    /// Each step starts from the open folder, so a mount that goes meanwhile takes the write with it. By path, the rest
    /// would land in the bare mount point.
    pub fn create(&self, folder: &str, path: &[String], contents: &PutPayload) -> Result<bool, ArchiveError> {
        let (name, parents) = path.split_last().ok_or(io::Error::from(io::ErrorKind::InvalidFilename))?;
        let folder = File::open(self.resolve()?.join(folder))?;
        let parent = parents.iter().try_fold(folder, |parent, name| open_or_make_folder(&parent, name))?;
        Ok(create_file(&parent, name, contents)?)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Archive, *};
    use flotilla_protocol::Params;
    use futures::future::{join_all, pending};
    use tempfile::{NamedTempFile, TempDir};

    /// An empty directory, and a table that has only the root.
    fn archive() -> (Archive, TempDir, NamedTempFile) {
        archive_with_fstab(Path::new("/dev/null"))
    }

    fn archive_with_fstab(fstab: &Path) -> (Archive, TempDir, NamedTempFile) {
        let (dir, table) = (TempDir::new().unwrap(), NamedTempFile::new().unwrap());
        fs::write(&table, "1 0 8:1 / / rw\n").unwrap();
        let volume =
            Some(Volume::new(dir.path().canonicalize().unwrap(), table.path().into(), fstab.into()).into());
        let memory = Arc::new(object_store::memory::InMemory::new());
        (Archive { volume, ..Archive::new(memory, "".into(), &Params::default()) }, dir, table)
    }

    fn mount(table: &NamedTempFile, id: u32, root: &str, point: &TempDir) {
        let point = point.path().canonicalize().unwrap();
        fs::write(table, format!("1 0 8:1 / / rw\n{id} 1 8:2 {root} {} rw\n", point.display())).unwrap();
    }

    #[tokio::test]
    async fn an_empty_directory_gets_the_folder_only_once_a_file_system_is_mounted_on_it() {
        let (archive, dir, table) = archive();
        assert!(archive.check_mounted().await.is_err());
        mount(&table, 2, "/mnt/bare", &dir);
        assert!(archive.check_mounted().await.is_err(), "a container's view of a bare mount point");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
        mount(&table, 3, "/", &dir);
        archive.check_mounted().await.unwrap();
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }

    #[tokio::test]
    async fn a_mount_point_that_fstab_lists_is_neither_read_nor_written_while_it_is_bare() {
        let fstab = NamedTempFile::new().unwrap();
        let (archive, dir, table) = archive_with_fstab(fstab.path());
        let point = dir.path().canonicalize().unwrap();
        let entry = format!("nas:/records\t{}/ nfs nofail 0 0", point.display());
        fs::write(&fstab, format!("/dev/sda1 / ext4\n#{entry}\n")).unwrap();
        archive.slots().await.unwrap();

        fs::write(&fstab, format!("/dev/sda1 / ext4\n{entry}\n")).unwrap();
        fs::create_dir(point.join(archive.prefix.filename().unwrap())).unwrap();
        let written = archive.leave("claims", 1, &()).await.map(drop);
        for refused in [archive.slots().await.map(drop), written, archive.check_mounted().await] {
            assert!(matches!(&refused, Err(ArchiveError::NotMounted(bare)) if *bare == point), "{refused:?}");
        }
        let links = TempDir::new().unwrap();
        std::os::unix::fs::symlink(point.parent().unwrap(), links.path().join("mnt")).unwrap();
        let linked = links.path().join("mnt").join(point.file_name().unwrap());
        fs::write(&fstab, format!("nas:/records {} nfs\n", linked.display())).unwrap();
        assert!(matches!(archive.slots().await, Err(ArchiveError::NotMounted(_))));

        mount(&table, 2, "/", &dir);
        archive.slots().await.unwrap();
    }

    #[tokio::test]
    async fn a_look_at_a_mount_that_hangs_fails() {
        // Reading a pipe waits for as long as its other end is open.
        let pipes = TempDir::new().unwrap();
        let fstab = pipes.path().join("fstab");
        assert!(std::process::Command::new("mkfifo").arg(&fstab).status().unwrap().success());
        let (archive, _dir, _table) = archive_with_fstab(&fstab);
        let look = tokio::spawn(async move { archive.check_mounted().await });
        let _hung = tokio::task::spawn_blocking(move || File::create(fstab)).await.unwrap().unwrap();
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(60)).await;
        tokio::time::resume();
        let ended = tokio::time::timeout(Duration::from_secs(5), look).await;
        assert!(matches!(ended, Ok(Ok(Err(ArchiveError::Silent)))), "{ended:?}");
    }

    #[test]
    fn a_listed_mount_point_is_found_through_a_link_with_another_name() {
        let (_, dir, table) = archive();
        let (point, links) = (dir.path().canonicalize().unwrap(), TempDir::new().unwrap());
        let [listed, alias, fstab] = ["records", "alias", "fstab"].map(|name| links.path().join(name));
        fs::create_dir(point.join("inner")).unwrap();
        std::os::unix::fs::symlink(&point, &listed).unwrap();
        std::os::unix::fs::symlink("records/inner", &alias).unwrap();
        fs::write(&fstab, format!("nas:/records {} nfs\n", listed.display())).unwrap();
        let volumes = [listed.join("inner"), listed, alias, point.clone()]
            .map(|directory| Volume::new(directory, table.path().into(), fstab.clone()));
        for volume in &volumes {
            let refused = volume.resolve();
            assert!(matches!(&refused, Err(ArchiveError::NotMounted(bare)) if *bare == point), "{refused:?}");
        }
        mount(&table, 2, "/", &dir);
        assert!(volumes.iter().all(|volume| volume.resolve().is_ok()));
    }

    #[tokio::test]
    async fn a_write_whose_mount_goes_after_the_check_leaves_nothing_in_the_mount_point() {
        let dir = TempDir::new().unwrap();
        let (point, away) = (dir.path().join("archive"), dir.path().join("away"));
        let archive =
            Archive::open(&format!("file://{}", point.display()), None, &Params::default()).unwrap();
        let object = archive.prefix.clone().join("shards").join("state");
        fs::create_dir_all(point.join(archive.prefix.filename().unwrap())).unwrap();
        archive.check_mounted().await.unwrap();

        fs::rename(&point, &away).unwrap();
        assert!(archive.create(&object, "lost".into()).await.is_err() && !point.exists());
        fs::create_dir(&point).unwrap();
        assert!(archive.create(&object, "lost".into()).await.is_err());
        assert_eq!(fs::read_dir(&point).unwrap().count(), 0);

        fs::rename(&away, &point).unwrap();
        assert!(archive.create(&object, "first".into()).await.unwrap());
        assert!(!archive.create(&object, "second".into()).await.unwrap());
        assert_eq!(archive.get_object("state", None).await.unwrap().unwrap(), "first");
        let shards = point.join(archive.prefix.filename().unwrap()).join("shards");
        assert_eq!(fs::read_dir(shards).unwrap().count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_hang_on_a_detached_mount_end_and_leave_the_next_its_turns() {
        let (archive, dir, table) = archive();
        let hung = join_all((0..CALLS_AT_ONCE).map(|_| archive.in_turn(pending::<()>())));
        let remount = async {
            sleep(10 * WATCH_INTERVAL).await;
            assert!(archive.in_turn(async {}).await.is_err(), "the same mount got more threads");
            mount(&table, 2, "/", &dir);
        };
        let ended = tokio::time::timeout(60 * WATCH_INTERVAL, async { tokio::join!(hung, remount) });
        assert!(ended.await.expect("their end").0.iter().all(Result::is_err));
        archive.in_turn(async {}).await.unwrap();
    }
}
