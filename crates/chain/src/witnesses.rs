//! Witnesses on disk: a file for each slot, holding those of all the node's shards and then a [`Footer`].
//!
//! A file is written when its record is sealed, and synced before its slot is stored as final. A start
//! removes the files of later slots, so none that a crash tore is ever read.

use crate::{
    error::{At, Error, Result},
    files,
};
use bytes::Bytes;
use flotilla_protocol::{RecordHash, Shard, Slot};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64;

/// A node keeps the witnesses of at least this many final slots,
pub const MIN_WITNESS_SLOTS: usize = 16;
/// and of up to this many,
pub const MAX_WITNESS_SLOTS: usize = 4096;
/// as long as they fit in this.
pub const WITNESS_BYTES: u64 = 512 << 20;

#[derive(Serialize, Deserialize)]
struct Footer {
    record: RecordHash,
    extents: BTreeMap<Shard, Extent>,
}

#[derive(Serialize, Deserialize)]
struct Extent {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

fn path_of(dir: &Path, slot: Slot) -> PathBuf {
    dir.join(slot.to_string())
}

/// A shard's witness for a slot, and the record that it is for. `None` if the slot has no file.
pub fn read(dir: &Path, shard: Shard, slot: Slot) -> Result<Option<(RecordHash, Bytes)>> {
    let path = path_of(dir, slot);
    let file = match File::open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.at(&path)?,
    };
    let footer: Footer = files::read_footer(&file, &path)?;
    let extent = footer.extents.get(&shard).ok_or_else(|| Error::corrupt(&path))?;
    let mut witness = vec![0; extent.bytes];
    file.read_exact_at(&mut witness, extent.offset).at(&path)?;
    if xxh3_64(&witness) != extent.checksum {
        return Err(Error::corrupt(&path));
    }
    Ok(Some((footer.record, witness.into())))
}

/// The directory's one writer.
pub struct Witnesses {
    dir: PathBuf,
    /// The size of each final slot's file.
    kept: BTreeMap<Slot, u64>,
}

impl Witnesses {
    pub fn open(dir: PathBuf, final_slot: Slot) -> Result<Self> {
        let mut kept = BTreeMap::new();
        for entry in fs::read_dir(&dir).at(&dir)? {
            let entry = entry.at(&dir)?;
            match entry.file_name().to_str().and_then(|name| name.parse().ok()) {
                Some(slot) if slot <= final_slot => _ = kept.insert(slot, entry.metadata().at(&dir)?.len()),
                _ => fs::remove_file(entry.path()).at(&dir)?,
            }
        }
        Ok(Self { dir, kept })
    }

    /// The oldest final slot whose witnesses are kept.
    pub fn oldest(&self) -> Option<Slot> {
        self.kept.keys().next().copied()
    }

    /// Replaces the file of a slot that is not final.
    pub fn write(&self, slot: Slot, record: RecordHash, witnesses: &[(Shard, Vec<u8>)]) -> Result<()> {
        let draft = self.dir.join("draft");
        let mut file = File::create(&draft).at(&draft)?;
        let (mut extents, mut offset) = (BTreeMap::new(), 0);
        for (shard, witness) in witnesses {
            file.write_all(witness).at(&draft)?;
            extents.insert(*shard, Extent { offset, bytes: witness.len(), checksum: xxh3_64(witness) });
            offset += witness.len() as u64;
        }
        files::write_footer(&mut file, offset, &Footer { record, extents }).at(&draft)?;
        fs::rename(&draft, path_of(&self.dir, slot)).at(&draft)
    }

    pub fn remove(&self, slot: Slot) -> Result<()> {
        fs::remove_file(path_of(&self.dir, slot)).at(&self.dir)
    }

    /// Removes every final slot's file.
    pub fn clear(&mut self) -> Result<()> {
        std::mem::take(&mut self.kept).into_keys().try_for_each(|slot| self.remove(slot))
    }

    /// Makes a slot's file durable, and removes those that leave the window.
    pub fn keep(&mut self, slot: Slot) -> Result<()> {
        let path = path_of(&self.dir, slot);
        files::sync(&path)?;
        files::sync(&self.dir)?;
        self.kept.insert(slot, fs::metadata(&path).at(&path)?.len());
        let mut bytes: u64 = self.kept.values().sum();
        while self.kept.len() > if bytes > WITNESS_BYTES { MIN_WITNESS_SLOTS } else { MAX_WITNESS_SLOTS }
            && let Some((oldest, size)) = self.kept.pop_first()
        {
            self.remove(oldest)?;
            bytes -= size;
        }
        Ok(())
    }
}
