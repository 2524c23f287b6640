//! The data directory, and what its files have in common.
//!
//! ```text
//! store/history/     the newest final slot, recent writes and the recent transaction index
//! store/tallies      the count and checksum of that index
//! store/journal-cut  there once the database has lost part of an older journal
//! store/tables/      one table for each tablet
//! store/index/       some chunks of the archived index
//! store/filters/     a filter of each chunk, if there is only one archive
//! store/blocks/      one file for each recent slot
//! store/records/     one file for each recent slot
//! store/witnesses/   one file for each recent slot
//! store/leftovers/   the last three folders' files that were not final at the start, until the node has caught up
//! incoming/          a store that is being built, and becomes `store` by one rename
//! ```

use crate::error::{At, Error, Result};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot, codec};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The version of the files that have a footer.
const FOOTER_VERSION: u8 = 4;
/// The same, with a slot's number as the checksum's seed, so that no slot's file passes for another's. Releases before
/// 0.4.0 gave slots' files the version above.
const SLOT_FOOTER_VERSION: u8 = 5;

/// The footer's offset and checksum, and the version.
const TRAILER_BYTES: usize = 17;

/// The directory of one store.
#[derive(Clone, Debug)]
pub struct StoreDir(PathBuf);

impl StoreDir {
    pub fn of(data_dir: &Path) -> Self {
        Self(crate::store_folder(data_dir))
    }

    /// An empty store, in place of any half-built one.
    pub fn incoming(data_dir: &Path) -> Result<Self> {
        let dir = Self(data_dir.join("incoming"));
        match fs::remove_dir_all(&dir.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed.at(&dir.0)?,
        }
        fs::create_dir_all(dir.tables()).at(&dir.0)?;
        dir.mend().map(|()| dir)
    }

    /// Makes any missing folder whose files the node can do without. Stores of earlier releases have no `records`.
    pub fn mend(&self) -> Result<()> {
        for path in [self.chunks(), self.filters(), self.blocks(), self.records(), self.witnesses()] {
            fs::create_dir_all(&path).at(&path)?;
        }
        sync(&self.0)
    }

    /// Makes a complete incoming store the node's own.
    pub fn adopt(self) -> Result<()> {
        // The database does not sync the directory that lists its keyspaces when it adds one.
        sync_directories(&self.0)?;
        replace(&self.0, &self.0.with_file_name("store"))
    }

    pub fn exists(&self) -> Result<bool> {
        self.0.try_exists().at(&self.0)
    }

    pub fn free_bytes(&self) -> Result<u64> {
        let volume = rustix::fs::statvfs(&self.0).map_err(std::io::Error::from).at(&self.0)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize))
    }

    pub fn history(&self) -> PathBuf {
        self.0.join("history")
    }

    pub fn bookmark(&self) -> PathBuf {
        self.0.join("bookmark")
    }

    pub fn tallies(&self) -> PathBuf {
        self.0.join("tallies")
    }

    pub fn journal_links(&self) -> PathBuf {
        self.0.join("journal-links")
    }

    pub fn leftovers(&self) -> Self {
        Self(self.0.join("leftovers"))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn blocks(&self) -> PathBuf {
        self.0.join("blocks")
    }

    pub fn records(&self) -> PathBuf {
        self.0.join("records")
    }

    pub fn witnesses(&self) -> PathBuf {
        self.0.join("witnesses")
    }

    pub fn tables(&self) -> PathBuf {
        self.0.join("tables")
    }

    pub fn table(&self, Shard { chain, bits, index }: Shard) -> PathBuf {
        self.tables().join(format!("{chain}-{bits}-{index}.table"))
    }

    pub fn chunks(&self) -> PathBuf {
        self.0.join("index")
    }

    pub fn chunk(&self, id: B256) -> PathBuf {
        self.chunks().join(format!("{id:x}"))
    }

    pub fn filters(&self) -> PathBuf {
        self.0.join("filters")
    }

    pub fn filter(&self, chunk: B256) -> PathBuf {
        self.filters().join(format!("{chunk:x}"))
    }

    /// Version 4 named a table without its tablet's bits. This can be repeated after a crash.
    pub fn migrate(&self, tablets: &[Shard]) -> Result<()> {
        for &tablet in tablets {
            let old = self.tables().join(format!("{}-{}.table", tablet.chain, tablet.index));
            if old.try_exists().at(&old)? {
                fs::rename(&old, self.table(tablet)).at(&old)?;
            }
        }
        fs::create_dir_all(self.chunks()).at(&self.0)?;
        sync(&self.tables()).and_then(|()| sync(&self.0))
    }
}

/// Removes a directory's files, but for those that `is_wanted` picks.
pub fn retain(dir: &Path, is_wanted: impl Fn(&Path) -> bool) -> Result<()> {
    for entry in fs::read_dir(dir).at(dir)? {
        let path = entry.at(dir)?.path();
        if !is_wanted(&path) {
            fs::remove_file(&path).at(&path)?;
        }
    }
    Ok(())
}

/// Syncs a file or a directory.
pub fn sync(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).at(path)
}

/// Syncs a directory and every directory under it.
fn sync_directories(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir).at(dir)? {
        let path = entry.at(dir)?.path();
        if path.is_dir() {
            sync_directories(&path)?;
        }
    }
    sync(dir)
}

/// Renames durably.
pub fn replace(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).at(to)?;
    to.parent().map_or(Ok(()), sync)
}

/// Ends a file whose body has `offset` bytes: `footer | offset: u64 | xxh3(footer): u64 | version: u8`.
pub fn write_footer(file: &mut impl Write, offset: u64, footer: &impl Serialize) -> std::io::Result<()> {
    write_footer_of(None, file, offset, footer)
}

pub fn write_footer_of(
    slot: Option<Slot>,
    file: &mut impl Write,
    offset: u64,
    footer: &impl Serialize,
) -> std::io::Result<()> {
    let footer = codec::encode(footer);
    let (version, seed) = slot.map_or((FOOTER_VERSION, 0), |slot| (SLOT_FOOTER_VERSION, slot));
    let checksum = xxh3_64_with_seed(&footer, seed);
    file.write_all(&footer)?;
    file.write_all(&[&offset.to_le_bytes()[..], &checksum.to_le_bytes(), &[version]].concat())
}

pub fn read_footer<T: DeserializeOwned>(file: &File, path: &Path) -> Result<T> {
    read_footer_of(None, file, path).map(|(footer, _)| footer)
}

/// Also says whether the checksum shows that the file is that slot's.
pub fn read_footer_of<T: DeserializeOwned>(
    slot: Option<Slot>,
    file: &File,
    path: &Path,
) -> Result<(T, bool)> {
    let corrupt = || Error::corrupt(path);
    let end = file.metadata().at(path)?.len().checked_sub(TRAILER_BYTES as u64).ok_or_else(corrupt)?;
    let mut trailer = [0; TRAILER_BYTES];
    file.read_exact_at(&mut trailer, end).at(path)?;
    let (&[offset, checksum], &[version]) = trailer.as_chunks::<8>() else { return Err(corrupt()) };
    let seed = slot.filter(|_| version >= SLOT_FOOTER_VERSION).unwrap_or(0);
    let offset = u64::from_le_bytes(offset);
    let mut footer = vec![0; end.checked_sub(offset).ok_or_else(corrupt)? as usize];
    file.read_exact_at(&mut footer, offset).at(path)?;
    if xxh3_64_with_seed(&footer, seed).to_le_bytes() != checksum {
        return Err(corrupt());
    }
    // Only the checksum shows that the last byte is a version at all.
    if !matches!((version, slot), (FOOTER_VERSION, _) | (SLOT_FOOTER_VERSION, Some(_))) {
        return Err(Error::FileVersion { path: path.into(), version });
    }
    Ok((codec::decode(&footer).map_err(|_| corrupt())?, version == SLOT_FOOTER_VERSION))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_cut_short_is_corrupt_and_one_of_another_version_is_named() {
        let (file, mut whole) = (tempfile::NamedTempFile::new().unwrap(), vec![0; 200]);
        write_footer(&mut whole, 200, &7_u64).unwrap();
        let failure = |bytes: &[u8]| {
            fs::write(&file, bytes).unwrap();
            read_footer::<u64>(file.as_file(), file.path()).unwrap_err()
        };
        for length in 0..whole.len() {
            assert!(matches!(failure(&whole[..length]), Error::Corrupt(_)), "{length} bytes");
        }
        *whole.last_mut().unwrap() = 9;
        assert!(
            failure(&whole)
                .to_string()
                .starts_with(&format!("{} has format version 9", file.path().display()))
        );
    }
}
