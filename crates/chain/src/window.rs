//! Windows: directories with one file for each recent slot. A file is some checksummed pieces and a footer.
//!
//! A file is written when its record is sealed, and synced before its slot is stored as final. A start
//! [sets aside](crate::leftovers) the files of later slots, so none that a crash tore is ever read.

use crate::{
    error::{At, Error, Result},
    files, os,
};
use bytes::Bytes;
use flotilla_protocol::Slot;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufWriter, ErrorKind, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64;

const WRITE_BYTES: usize = 256 << 10;

/// Where a piece is in its file.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    pub bytes: usize,
    checksum: u64,
}

fn path_of(dir: &Path, slot: Slot) -> PathBuf {
    dir.join(slot.to_string())
}

/// The slots that have a file, in no order. None if the directory cannot be read.
pub fn slots_in(dir: &Path) -> impl Iterator<Item = Slot> + use<> {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.filter_map(|file| file.file_name().to_str()?.parse().ok())
}

pub struct SlotFile {
    file: File,
    slot: Slot,
    pub path: PathBuf,
}

impl SlotFile {
    pub fn open(dir: &Path, slot: Slot) -> Result<Option<Self>> {
        let path = path_of(dir, slot);
        match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Ok(Some(Self { file: file.at(&path)?, slot, path })),
        }
    }

    pub fn footer<T: DeserializeOwned>(&self) -> Result<T> {
        self.footer_and_is_own().map(|(footer, _)| footer)
    }

    /// Also says whether the file is known to be its slot's. An earlier release's could be any slot's.
    pub fn footer_and_is_own<T: DeserializeOwned>(&self) -> Result<(T, bool)> {
        files::read_footer_of(Some(self.slot), &self.file, &self.path)
    }

    pub fn read(&self, extent: &Extent) -> Result<Bytes> {
        let mut piece = vec![0; extent.bytes];
        self.file.read_exact_at(&mut piece, extent.offset).at(&self.path)?;
        if xxh3_64(&piece) == extent.checksum { Ok(piece.into()) } else { Err(Error::corrupt(&self.path)) }
    }
}

/// A file being written.
pub struct Draft {
    file: BufWriter<File>,
    offset: u64,
}

impl Draft {
    pub fn add(&mut self, piece: &[u8]) -> io::Result<Extent> {
        let extent = Extent { offset: self.offset, bytes: piece.len(), checksum: xxh3_64(piece) };
        self.offset += piece.len() as u64;
        self.file.write_all(piece).map(|()| extent)
    }
}

fn write_draft<T: Serialize>(
    path: &Path,
    slot: Slot,
    fill: impl FnOnce(&mut Draft) -> io::Result<T>,
) -> io::Result<File> {
    let mut draft = Draft { file: BufWriter::with_capacity(WRITE_BYTES, File::create(path)?), offset: 0 };
    let footer = fill(&mut draft)?;
    files::write_footer_of(Some(slot), &mut draft.file, draft.offset, &footer)?;
    Ok(draft.file.into_inner()?)
}

/// Replaces a final slot's file, beside the window's writer. The window counts it once it is opened again.
pub fn rewrite<T: Serialize>(
    dir: &Path,
    slot: Slot,
    fill: impl FnOnce(&mut Draft) -> io::Result<T>,
) -> Result<()> {
    let draft = dir.join("rewritten");
    let synced = write_draft(&draft, slot, fill).and_then(|file| file.sync_all());
    synced.and_then(|()| fs::rename(&draft, path_of(dir, slot))).at(&draft)
}

/// A window keeps as many final slots as fit in `bytes`, within `slots`.
pub struct Limits {
    pub slots: RangeInclusive<usize>,
    pub bytes: u64,
}

/// A directory's one writer.
pub struct Window {
    dir: PathBuf,
    limits: Limits,
    /// The size of each final slot's file.
    kept: BTreeMap<Slot, u64>,
    bytes: u64,
}

impl Window {
    pub fn open(dir: PathBuf, limits: Limits, final_slot: Slot) -> Result<Self> {
        let mut kept = BTreeMap::new();
        for entry in fs::read_dir(&dir).at(&dir)? {
            let entry = entry.at(&dir)?;
            match entry.file_name().to_str().and_then(|name| name.parse().ok()) {
                Some(slot) if slot <= final_slot => _ = kept.insert(slot, entry.metadata().at(&dir)?.len()),
                _ => fs::remove_file(entry.path()).at(&dir)?,
            }
        }
        Ok(Self { dir, limits, bytes: kept.values().sum(), kept })
    }

    /// The oldest final slot that is kept.
    pub fn oldest(&self) -> Option<Slot> {
        self.kept.keys().next().copied()
    }

    /// Replaces the file of a slot that is not final. `fill` adds its pieces, and returns its footer.
    pub fn write<T: Serialize>(
        &self,
        slot: Slot,
        fill: impl FnOnce(&mut Draft) -> io::Result<T>,
    ) -> Result<()> {
        let draft = self.dir.join("draft");
        write_draft(&draft, slot, fill).and_then(|_| fs::rename(&draft, path_of(&self.dir, slot))).at(&draft)
    }

    /// Removes the file of a slot that is not final.
    pub fn remove(&self, slot: Slot) -> Result<()> {
        match fs::remove_file(path_of(&self.dir, slot)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.at(&self.dir),
        }
    }

    /// Makes a slot's file durable.
    pub fn sync(&self, slot: Slot) -> Result<File> {
        let path = path_of(&self.dir, slot);
        let file = File::open(&path).at(&path)?;
        file.sync_all().at(&path)?;
        files::sync(&self.dir).map(|()| file)
    }

    /// Makes a slot's file durable, and removes those that leave the window.
    pub fn keep(&mut self, slot: Slot) -> Result<()> {
        let (path, file) = (path_of(&self.dir, slot), self.sync(slot)?);
        // It is seldom read from now on, and the state has a better use for the page cache.
        os::write_back(&file);
        let size = file.metadata().at(&path)?.len();
        self.kept.insert(slot, size);
        self.bytes += size;
        let Limits { slots, bytes } = &self.limits;
        while self.kept.len() > *if self.bytes > *bytes { slots.start() } else { slots.end() }
            && let Some((oldest, size)) = self.kept.pop_first()
        {
            self.remove(oldest)?;
            self.bytes -= size;
        }
        Ok(())
    }
}
