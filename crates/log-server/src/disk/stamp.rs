//! Tells a directory from any copy of it, by what the kernel records and no tool can set.
//!
//! A new or overwritten file has a new inode or change time. But `rsync` passes over a file that looks the same, as the
//! stamp would. It does set back the modification time of those that it restores, which then differs from their change
//! time. A write sets both alike.

use alloy_primitives::B256;
use flotilla_protocol::codec;
use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

/// It is empty, and never changes.
const FILE: &str = "stamp";

fn changed(file: &Metadata) -> (i64, i64) {
    (file.ctime(), file.ctime_nsec())
}

fn is_handled(file: &Metadata) -> bool {
    changed(file) != (file.mtime(), file.mtime_nsec())
}

/// `None` if it is missing, or a tool has handled it.
fn find(directory: &Path) -> io::Result<Option<Metadata>> {
    match fs::metadata(directory.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found?).filter(|stamp| !is_handled(stamp))),
    }
}

/// Removes a stamp that is older than a tool's work on another file. Any write to that file would hide the work.
pub(super) fn check(directory: &Path, handle: &File) -> io::Result<()> {
    let Some(stamp) = find(directory)? else { return Ok(()) };
    for entry in fs::read_dir(directory)? {
        let file = entry?.metadata()?;
        if is_handled(&file) && changed(&file) >= changed(&stamp) {
            return fs::remove_file(directory.join(FILE)).and_then(|()| handle.sync_all());
        }
    }
    Ok(())
}

pub(super) fn get(directory: &Path, handle: &File) -> io::Result<B256> {
    let stamp = match find(directory)? {
        Some(stamp) => stamp,
        None => {
            // This also truncates one that is there, which sets both times.
            let file = File::create(directory.join(FILE))?;
            file.sync_all().and_then(|()| handle.sync_all())?;
            file.metadata()?
        }
    };
    Ok(codec::digest("stamp", &(stamp.ino(), changed(&stamp))))
}

#[cfg(test)]
mod tests {
    use crate::disk::{Disk, FileDisk};
    use std::{process::Command, time::Duration};

    #[tokio::test]
    async fn a_stamp_outlasts_writes_and_renames_but_no_way_of_putting_files_back() {
        let ways = [
            ("mv log away && mv away log", true),
            ("rm -r log && mv backup log", false),
            ("rm -r log && cp -r backup log", false),
            ("cp -a backup/. log", false),
            ("cp -r backup/. log", false),
            ("tar c -C backup . | tar x -C log", false),
            // As `rsync -a` does, without and with `--inplace`.
            ("cp -p backup/raft log/.part && mv log/.part log/raft", false),
            ("cp -p backup/raft log/raft", false),
        ];
        for (way, is_original) in ways {
            let home = tempfile::tempdir().unwrap();
            let run = async |script| {
                // Longer than a tick of the kernel's clock.
                tokio::time::sleep(Duration::from_millis(20)).await;
                assert!(
                    Command::new("sh").args(["-c", script]).current_dir(&home).status().unwrap().success()
                );
                tokio::time::sleep(Duration::from_millis(20)).await;
            };
            let start = async || {
                // As `restore` does, which takes no stamp.
                let disk = FileDisk::open(&home.path().join("log")).await.unwrap();
                disk.write("raft".into(), 0, vec![vec![1].into()]).await.unwrap();
                drop(disk);
                FileDisk::open(&home.path().join("log")).await.unwrap().stamp().await.unwrap()
            };
            let first = start().await;
            run("cp -a log backup").await;
            assert_eq!(start().await, first);
            run(way).await;
            let second = start().await;
            assert_eq!(second == first, is_original, "{way}");
            assert_eq!(start().await, second, "{way}");
        }
    }
}
