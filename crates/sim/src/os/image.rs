//! A node's disk at one instant, as a backup or a snapshot of its volume would have it.

use super::{Host, names::Names};
use std::{fs, io, os::unix::fs::MetadataExt};

/// The default is an empty disk.
#[derive(Default)]
pub struct Image {
    names: Names,
    /// In the order of the names.
    files: Vec<Vec<u8>>,
}

/// How an image comes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restore {
    /// As new files, from a backup.
    Copy,
    /// As the same files, from a snapshot of the volume.
    Rollback,
}

impl Host {
    /// No other thread runs meanwhile, since reading a file takes no simulated time.
    pub fn take_image(self) -> io::Result<Image> {
        let names = Names::of(&self.root())?;
        let files = names.files().map(|(path, _)| fs::read(path)).collect::<io::Result<_>>()?;
        Ok(Image { names, files })
    }

    pub fn restore(self, image: &Image, how: Restore) -> io::Result<()> {
        image.names.restore(&self.root())?;
        for ((path, _), bytes) in image.names.files().zip(&image.files) {
            if how == Restore::Copy {
                fs::remove_file(path)?;
            }
            fs::write(path, bytes)?;
            // An image may have bytes that were never synced.
            self.show(path, fs::metadata(path)?.ino(), 0..bytes.len() as u64);
        }
        self.settle()
    }
}
