//! Tables in several databases. One database writes on one thread, and compacts on one.

use crate::Error;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use rayon::prelude::*;
use std::{ops::Deref, path::Path};

/// For each database.
const CACHE_BYTES: u64 = 256 << 20;
/// By [`Group`].
const FOLDERS: [&str; 4] = ["state", "versions", "blocks", "addresses"];

/// The tables that share a database.
#[derive(Clone, Copy)]
pub enum Group {
    State,
    Versions,
    Blocks,
    Addresses,
}

pub struct Databases(Vec<Database>);

pub struct Table(Group, Keyspace);

/// `None` deletes.
pub struct Row<'a>(pub &'a Table, pub Slice, pub Option<Slice>);

impl Deref for Table {
    type Target = Keyspace;

    fn deref(&self) -> &Keyspace {
        &self.1
    }
}

impl Databases {
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let recover = |folder| {
            flotilla_chain::open_or_create(&dir.join(folder), CACHE_BYTES).map_err(|error| match error {
                flotilla_chain::Error::Database(fjall::Error::Locked) => Error::InUse,
                error => error.into(),
            })
        };
        FOLDERS.into_iter().map(recover).collect::<Result<_, _>>().map(Self)
    }

    pub fn table(&self, group: Group, name: &str) -> Result<Table, Error> {
        Ok(Table(group, self.0[group as usize].keyspace(name, KeyspaceCreateOptions::default)?))
    }

    /// Writes rows that have distinct keys. Those of [`Group::State`] are written all or none, and only after the rest.
    ///
    /// Every batch is synced, so that a power cut can tear only a database's last.
    pub fn commit<'a>(&self, rows: impl IntoIterator<Item = Row<'a>>) -> Result<(), Error> {
        let mut groups = FOLDERS.map(|_| Vec::new());
        rows.into_iter().for_each(|row| groups[row.0.0 as usize].push(row));
        let [state, rest @ ..] = groups;
        self.0[1..].par_iter().zip(rest).try_for_each(|(database, rows)| write(database, rows))?;
        write(&self.0[0], state)
    }
}

fn write(database: &Database, mut rows: Vec<Row>) -> Result<(), Error> {
    // In order, each insertion finds its path through the memtable in the processor's cache.
    rows.par_sort_by(|a, b| a.1.cmp(&b.1));
    let mut batch = database.batch().durability(Some(PersistMode::SyncAll));
    for Row(table, key, value) in rows {
        match value {
            Some(value) => batch.insert(table, key, value),
            None => batch.remove(table, key),
        }
    }
    Ok(batch.commit()?)
}
