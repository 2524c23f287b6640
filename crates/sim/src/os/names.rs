//! What a disk's directories held at one instant, and putting that back.
//!
//! Journalling file systems keep changes of names in order, so a power cut takes a disk's names back to one instant.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::DirEntryExt,
    path::{Path, PathBuf},
};

/// Has a link to every file that was ever listed, so that one can come back after it was removed.
pub const LINKS: &str = "links";

/// Each path with its inode, which a directory lacks. Parents come first.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Names(BTreeMap<PathBuf, Option<u64>>);

/// Its length is fixed, since inode numbers do not repeat from a seed.
pub fn link_to(inode: u64) -> PathBuf {
    let mut digits = [b'0'; 16];
    (0..16).for_each(|place| digits[place] = b'a' + (inode >> (4 * place) & 15) as u8);
    Path::new(LINKS).join(str::from_utf8(&digits).expect("they are letters"))
}

impl Names {
    pub fn of(root: &Path) -> io::Result<Self> {
        let (mut names, mut folders) = (BTreeMap::new(), vec![root.to_owned()]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                let (path, inode) = (entry.path(), (!entry.file_type()?.is_dir()).then(|| entry.ino()));
                match inode.map(link_to) {
                    None => folders.push(path.clone()),
                    Some(link) if link.exists() => {}
                    Some(link) => fs::hard_link(&path, link)?,
                }
                names.insert(path, inode);
            }
        }
        Ok(Self(names))
    }

    pub fn files(&self) -> impl Iterator<Item = (&Path, u64)> {
        self.0.iter().filter_map(|(path, inode)| Some((path.as_path(), (*inode)?)))
    }

    /// Files keep their present bytes. False if there was nothing to change.
    pub fn restore(&self, root: &Path) -> io::Result<bool> {
        let now = Self::of(root)?;
        for (path, inode) in now.beyond(self).rev() {
            if inode.is_some() { fs::remove_file(path) } else { fs::remove_dir(path) }?;
        }
        for (path, inode) in self.beyond(&now) {
            inode.map_or_else(|| fs::create_dir(path), |inode| fs::hard_link(link_to(inode), path))?;
        }
        Ok(now != *self)
    }

    fn beyond<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl DoubleEndedIterator<Item = (&'a PathBuf, &'a Option<u64>)> {
        self.0.iter().filter(|(path, inode)| other.0.get(*path) != Some(inode))
    }
}
