//! One network's index, at an archive's kind of URL. Every call blocks.
//!
//! | Object under `index/` | Holds |
//! |---|---|
//! | `params.json` | the network's parameters |
//! | `<table>/<slot / 4096>/<slot>.parquet` | one slot's rows of a [table](crate::table) |
//! | `slots/<slot / 4096>/<slot>` | its [`Entry`], in an [envelope]. It is written after those |
//!
//! An entry names its tables, so more can be added, and a slot that lacks one is never taken for empty. It commits to
//! rows and not to a file's bytes, so indexers of two releases agree, and rows can be merged into larger files.

use crate::{
    Error, Result,
    table::{self, Row},
};
use alloy_primitives::B256;
use flotilla_archive::{Folder, S3Keys};
use flotilla_exports::{envelope, params_in};
use flotilla_protocol::{Params, RecordHash, RecordHeader, Slot, SlotInfo, codec};
use flotilla_verifier::Export;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::runtime::Handle;

const PARAMS: &str = "index/params.json";
const SLOTS: &str = "slots";
const SLOTS_IN_FOLDER: Slot = 4096;

pub struct Index {
    folder: Folder,
    pub params: Params,
    pub(crate) runtime: Handle,
}

/// What a slot's rows follow from. A record's hash does not cover the roots.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub slot: Slot,
    pub record: RecordHash,
    pub parent: RecordHash,
    /// The hashes of every chain's root, before and after.
    roots: [B256; 2],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub origin: Origin,
    /// By name, the number of rows and their hash.
    tables: BTreeMap<String, (u64, B256)>,
}

impl Origin {
    fn new(header: &RecordHeader, roots: impl Iterator<Item = (B256, B256)>) -> Self {
        let (before, after): (Vec<_>, Vec<_>) = roots.unzip();
        let roots = [before, after].map(|roots| codec::hash_bytes(&roots.concat()));
        Self { slot: header.slot(), record: header.hash(), parent: header.env.parent, roots }
    }

    pub fn of_export(Export { trusted, record, .. }: &Export) -> Self {
        Self::new(&record.header, trusted.roots.values().map(|it| (it.before, it.after)))
    }

    pub fn of_archived(SlotInfo { header, roots, .. }: &SlotInfo) -> Self {
        Self::new(header, roots.iter().flat_map(|all| all.iter()).map(|it| (it.before, it.after)))
    }

    pub fn follows(&self, last: &Self) -> bool {
        (self.parent, self.roots[0]) == (last.record, last.roots[1])
    }
}

impl Entry {
    pub fn new(origin: Origin) -> Self {
        Self { origin, tables: BTreeMap::new() }
    }
}

fn name_in(folder: &str, slot: Slot) -> String {
    format!("index/{folder}/{:08}/{slot:012}", slot / SLOTS_IN_FOLDER)
}

fn file_of<R: Row>(slot: Slot) -> String {
    name_in(R::TABLE, slot) + ".parquet"
}

fn summary<R: Row>(rows: &[R]) -> (u64, B256) {
    (rows.len() as u64, codec::digest("rows", &rows))
}

impl Index {
    /// Takes the store's word for which network it has. The runtime must have threads of its own.
    pub fn open(url: &str, keys: Option<S3Keys>, runtime: Handle) -> Result<Self> {
        let folder = Folder::open(url, keys)?;
        let params = runtime.block_on(params_in(&folder, PARAMS))?;
        Ok(Self { params: params.ok_or_else(|| Error::NoIndex(folder.name().into()))?, folder, runtime })
    }

    /// Opens this network's, or begins one.
    pub fn create(url: &str, keys: Option<S3Keys>, params: Params, runtime: Handle) -> Result<Self> {
        let folder = Folder::open(url, keys)?;
        match runtime.block_on(params_in(&folder, PARAMS)) {
            Ok(Some(found)) if found != params => return Err(Error::OtherNetwork(folder.name().into())),
            Ok(Some(_)) => {}
            Ok(None) | Err(flotilla_exports::Error::Damaged(_)) => {
                let json = serde_json::to_vec_pretty(&params).expect("parameters serialise");
                runtime.block_on(folder.put(PARAMS, json.into()))?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(Self { folder, params, runtime })
    }

    pub(crate) fn number(&self, slot: Slot) -> u64 {
        self.params.first_block.number(slot)
    }

    /// The last slot that has an entry.
    pub(crate) fn newest(&self) -> Result<Option<Slot>> {
        let list = |folder: &str| self.runtime.block_on(self.folder.list(&format!("index/{folder}")));
        let mut folders = list(SLOTS)?.folders;
        folders.sort();
        for folder in folders.iter().rev() {
            let names = list(&format!("{SLOTS}/{folder}"))?.objects;
            if let Some(newest) = names.iter().filter_map(|name| name.parse().ok()).max() {
                return Ok(Some(newest));
            }
        }
        Ok(None)
    }

    fn get(&self, slot: Slot, name: &str) -> Result<bytes::Bytes> {
        self.runtime.block_on(self.folder.find(name))?.ok_or(Error::Missing(self.number(slot)))
    }

    pub(crate) fn entry(&self, slot: Slot) -> Result<Entry> {
        match envelope::unwrap::<Entry>(&self.get(slot, &name_in(SLOTS, slot))?) {
            Some(Ok(entry)) if entry.origin.slot == slot => Ok(entry),
            Some(Err(cause)) => Err(Error::Format(self.number(slot), cause)),
            _ => Err(Error::Damaged(self.number(slot))),
        }
    }

    pub(crate) fn rows<R: Row>(
        &self,
        Entry { origin: Origin { slot, .. }, tables }: &Entry,
    ) -> Result<Vec<R>> {
        let expected = *tables.get(R::TABLE).ok_or(Error::Missing(self.number(*slot)))?;
        let rows = match expected {
            (0, _) => Some(Vec::new()),
            _ => table::decode(&self.get(*slot, &file_of::<R>(*slot))?, self.params.chain_ids)?,
        };
        rows.filter(|rows| summary(rows) == expected).ok_or(Error::Damaged(self.number(*slot)))
    }

    /// A file with no rows is written too, to replace any of a history that was given up.
    pub(crate) fn put_rows<R: Row>(&self, entry: &mut Entry, rows: &[R]) -> Result<()> {
        let slot = entry.origin.slot;
        let file = table::encode(self.number(slot), rows, self.params.chain_ids)?;
        self.runtime.block_on(self.folder.put(&file_of::<R>(slot), file.into()))?;
        entry.tables.insert(R::TABLE.into(), summary(rows));
        Ok(())
    }

    pub(crate) fn put_entry(&self, entry: &Entry) -> Result<()> {
        let name = name_in(SLOTS, entry.origin.slot);
        Ok(self.runtime.block_on(self.folder.put(&name, envelope::wrap(entry).into()))?)
    }
}
