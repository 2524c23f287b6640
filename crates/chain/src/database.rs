//! Opens the database after a power cut.
//!
//! It drops a last batch that is cut short, but refuses one whose end reached the disk before its middle did. Neither
//! was synced, so the second is made to look like the first. Damage to an earlier batch is corruption.
//!
//! It also cuts a journal at an entry that does not decode, and goes on with the next. That hole is corruption too.
//! And it records a checksum of each keyspace's list of tables, but never checks it. The index needs neither check, as it has
//! tallies. State does: roots do not show the loss of writes that undid each other.

use crate::{
    error::{At, Error, Result},
    files::{StoreDir, sync},
    legacy,
};
use fjall::Database;
use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_128;

pub fn recover(store: &StoreDir, open: impl Fn() -> fjall::Result<Database>) -> Result<Database> {
    let dir = store.history();
    check_version_file(&dir)?;
    check_table_lists(&dir)?;
    if legacy::has_cut_journal(store) {
        return Err(Error::corrupt(&dir));
    }
    check_uncut(store)?;
    link_older_journals(store)?;
    let opened = open_despite_tear(&dir, open);
    check_uncut(store).and(opened)
}

/// The database of a program that is no chain node. Every batch must be synced, so that a power cut can tear only the last.
pub fn open_or_create(dir: &Path, cache_bytes: u64) -> Result<Database> {
    // With more workers, one of them spins whenever another is compacting.
    let open = |dir: &Path| Database::builder(dir).cache_size(cache_bytes).worker_threads(1).open();
    let parent = dir.parent().expect("a database is in a folder");
    fs::create_dir_all(parent).at(parent)?;
    // Once it is open, the database has a lock of its own.
    let lock = File::open(parent).at(parent)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(fjall::Error::Locked.into()),
        locked => locked.map_err(std::io::Error::from).at(parent)?,
    }
    // One that is half made never opens, so it gets its name last. 0.4.0 could leave one with no tables.
    if entries(&dir.join("keyspaces"))?.is_empty() {
        let draft = dir.with_extension("new");
        for leftover in [dir, &draft] {
            if leftover.try_exists().at(leftover)? {
                fs::remove_dir_all(leftover).at(leftover)?;
            }
        }
        drop(open(&draft)?);
        fs::rename(draft, dir).at(dir).and_then(|()| sync(parent))?;
    }
    check_table_lists(dir)?;
    open_despite_tear(dir, || open(dir))
}

/// A cut leaves no trace, and the database may then remove the journal. So each first gets a second name, which ends
/// with the place of its last byte. That outlasts any crash.
fn link_older_journals(store: &StoreDir) -> Result<()> {
    let links = store.journal_links();
    for (number, path) in journals(&store.history())?.into_iter().rev().skip(1).enumerate() {
        if let Some((place, _)) = last_byte(&path)? {
            fs::create_dir_all(&links).at(&links)?;
            fs::hard_link(&path, links.join(format!("{number}.{place}"))).at(&path)?;
            sync(&links).and_then(|()| sync(store.path()))?;
        }
    }
    Ok(())
}

/// The link to a journal that was cut stays, so later starts fail too.
fn check_uncut(store: &StoreDir) -> Result<()> {
    for link in entries(&store.journal_links())? {
        let path = link.path();
        let place = path.extension().and_then(|place| place.to_str()?.parse::<u64>().ok());
        if place >= Some(link.metadata().at(&path)?.len()) {
            return Err(Error::corrupt(&store.history()));
        }
        fs::remove_file(&path).at(&path)?;
    }
    Ok(())
}

/// The database gives the same error for a damaged file as for a version that it does not know.
fn check_version_file(dir: &Path) -> Result<()> {
    let path = dir.join("version");
    let is_damaged = fs::read(&path).is_ok_and(|bytes| !matches!(bytes[..], [b'F', b'J', b'L', _, ..]));
    if is_damaged { Err(Error::corrupt(&path)) } else { Ok(()) }
}

pub fn check_table_lists(dir: &Path) -> Result<()> {
    for keyspace in entries(&dir.join("keyspaces"))? {
        // A keyspace has none while it is being made.
        let path = keyspace.path().join("current");
        if !keyspace.path().is_dir() || !path.try_exists().at(&path)? {
            continue;
        }
        let current = fs::read(&path).at(&path)?;
        let is_whole = current.split_first_chunk().is_some_and(|(version, checksum)| {
            let list = fs::read(keyspace.path().join(format!("v{}", u64::from_le_bytes(*version))));
            list.is_ok_and(|list| checksum.starts_with(&xxh3_128(&list).to_le_bytes()))
        });
        if !is_whole {
            return Err(Error::corrupt(&path));
        }
    }
    Ok(())
}

/// Each batch must have been synced before the next was written.
pub fn open_despite_tear(dir: &Path, open: impl Fn() -> fjall::Result<Database>) -> Result<Database> {
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => {}
        opened => return Ok(opened?),
    }
    let path = journals(dir)?.pop().ok_or_else(|| Error::corrupt(dir))?;
    let file = File::options().write(true).open(&path).at(&path)?;
    let (place, last) = last_byte(&path)?.ok_or_else(|| Error::corrupt(dir))?;
    let write = |byte| file.write_all_at(&[byte], place).at(&path);
    write(0)?;
    match open() {
        Err(fjall::Error::JournalRecovery(_)) => write(last).and(Err(Error::corrupt(dir))),
        opened => Ok(opened.inspect(|_| tracing::warn!("dropped the database's unfinished last write"))?),
    }
}

/// With its place. A journal is padded with zeros, and a batch ends with a marker that has none.
fn last_byte(journal: &Path) -> Result<Option<(u64, u8)>> {
    let bytes = fs::read(journal).at(journal)?;
    Ok(bytes.iter().rposition(|&byte| byte != 0).map(|place| (place as u64, bytes[place])))
}

fn entries(dir: &Path) -> Result<Vec<fs::DirEntry>> {
    if !dir.try_exists().at(dir)? {
        return Ok(Vec::new());
    }
    fs::read_dir(dir).and_then(Iterator::collect).at(dir)
}

/// Oldest first.
fn journals(dir: &Path) -> Result<Vec<PathBuf>> {
    let numbered = |entry: fs::DirEntry| {
        Some((entry.file_name().to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok()?, entry.path()))
    };
    Ok(BTreeMap::from_iter(entries(dir)?.into_iter().filter_map(numbered)).into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_noticed_though_the_node_dies_as_the_database_opens() {
        let data = tempfile::tempdir().unwrap();
        let store = StoreDir::incoming(data.path()).unwrap();
        let open = || Database::builder(store.history()).open();
        open().unwrap().keyspace("writes", Default::default).unwrap();
        fs::write(store.history().join("0.jnl"), [0xff; 64]).unwrap();
        fs::write(store.history().join("1.jnl"), "").unwrap();
        let open_and_die = || open().map(|_| panic!("killed"));
        assert!(std::panic::catch_unwind(|| recover(&store, open_and_die).is_ok()).is_err());
        assert!(matches!(recover(&store, open), Err(Error::Corrupt(_))));
    }
}
