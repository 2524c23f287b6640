//! Opens the database after a power cut.
//!
//! It drops a last batch that is cut short, but refuses one whose end reached the disk before its middle did. Neither
//! was synced, so the second is made to look like the first. Damage to an earlier batch is corruption.

use crate::error::{At, Error, Result};
use fjall::Database;
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub fn recover(dir: &Path, open: impl Fn() -> fjall::Result<Database>) -> Result<Database> {
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => {}
        opened => return Ok(opened?),
    }
    let path = newest_journal(dir)?;
    let (file, bytes) = (File::options().write(true).open(&path).at(&path)?, fs::read(&path).at(&path)?);
    // A journal is padded with zeros, and a batch ends with a marker that has none.
    let last = bytes.iter().rposition(|&byte| byte != 0).ok_or_else(|| Error::corrupt(dir))?;
    let write = |byte| file.write_all_at(&[byte], last as u64).at(&path);
    write(0)?;
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => write(bytes[last]).and(Err(Error::corrupt(dir))),
        opened => Ok(opened.inspect(|_| tracing::warn!("dropped the database's unfinished last write"))?),
    }
}

fn newest_journal(dir: &Path) -> Result<PathBuf> {
    let entries = fs::read_dir(dir).and_then(Iterator::collect::<std::io::Result<Vec<_>>>).at(dir)?;
    let numbered = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok()?, entry.path()))
    };
    Ok(entries.into_iter().filter_map(numbered).max().ok_or_else(|| Error::corrupt(dir))?.1)
}
