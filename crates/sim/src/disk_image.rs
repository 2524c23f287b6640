//! A copy of a node's disk at one instant, as a backup or a snapshot of its volume would be.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

/// Parents first. A directory has no bytes.
pub type Image = Vec<(PathBuf, Option<Vec<u8>>)>;

/// No other thread runs meanwhile, since reading a file takes no simulated time.
pub fn take(path: &Path) -> io::Result<Image> {
    if !path.is_dir() {
        return Ok(vec![(path.into(), Some(fs::read(path)?))]);
    }
    let mut image = vec![(path.into(), None)];
    for entry in fs::read_dir(path)? {
        image.extend(take(&entry?.path())?);
    }
    Ok(image)
}

pub fn restore(disk: &Path, image: Image) -> io::Result<()> {
    fs::remove_dir_all(disk)?;
    image.into_iter().try_for_each(|(path, bytes)| {
        let Some(bytes) = bytes else { return fs::create_dir(path) };
        let mut file = File::create(path)?;
        file.write_all(&bytes)?;
        file.sync_all()
    })
}
