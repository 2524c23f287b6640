//! One network's index, at an archive's kind of URL. Every call blocks, unless it is `async`.
//!
//! | Object under `index/v1/` | Holds |
//! |---|---|
//! | `params.json` | the network's parameters |
//! | `<table>/<slot / 4096>/<slot>.parquet` | one slot's [payments](crate::table), or its rows of a [sorted](crate::sorted) table |
//! | `slots/<slot / 4096>/<slot>` | its [`Entry`], in an [envelope]. It is written after those |
//! | `merged/<level>/<last slot>-<point>.<table>.<number>.parquet` | some rows of a merged [`Run`] |
//! | `merged/<level>/<last slot>-<point>.run` | its manifest, in an envelope. It is written after those |
//!
//! Entries and manifests have an indexer's [signature].
//!
//! An entry names its tables, so more can be added, and a slot that lacks one is never taken for empty. It commits to
//! rows and not to a file's bytes, so indexers of two releases agree. Another format would have a folder of its own.

mod adopt;

use crate::{
    Error, Result,
    error::unless_lost,
    rows::{Party, Rows, Sorted, Term, Transaction},
    run::{Files, Point, Run, Span},
    signature::{self, Manifest, Sign},
    sorted::{self, File, Footer},
    table::{self, Row, Summary},
};
use alloy_primitives::{Address, B256, Signature};
use bytes::Bytes;
use flotilla_archive::{Folder, S3Keys};
use flotilla_exports::{envelope, params_in};
use flotilla_gateway::Payment;
use flotilla_protocol::{Params, RecordHash, RecordHeader, Slot, SlotInfo, codec, recover_signer};
use flotilla_verifier::Export;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tokio::runtime::Handle;

const ROOT: &str = "index/v1";
const PARAMS: &str = "index/v1/params.json";
const SLOTS: &str = "slots";
const SLOTS_IN_FOLDER: Slot = 4096;
const DELETED_AT_ONCE: usize = 16;

pub struct Index {
    folder: Folder,
    pub params: Params,
    pub(crate) runtime: Handle,
    /// With none, it believes whatever is whole.
    signer: Option<Address>,
    sign: Option<Box<Sign>>,
}

/// What a slot's rows follow from. A record's hash does not cover the roots.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub slot: Slot,
    pub record: RecordHash,
    pub parent: RecordHash,
    /// The hashes of every chain's root, before and after.
    pub roots: [B256; 2],
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub origin: Origin,
    tables: BTreeMap<String, Summary>,
    sorted: Files,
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
        self.start() == last.end()
    }

    fn start(&self) -> Point {
        codec::digest("point", &(self.parent, self.roots[0]))
    }

    pub fn end(&self) -> Point {
        codec::digest("point", &(self.record, self.roots[1]))
    }
}

impl Manifest for Entry {
    const KIND: &str = "index entry";

    fn files(&mut self) -> &mut Files {
        &mut self.sorted
    }
}

impl Entry {
    pub fn into_run(self) -> Run {
        let Self { origin, sorted: files, .. } = self;
        Run { span: Span { level: 0, last: origin.slot }, start: origin.start(), end: origin.end(), files }
    }
}

fn name_in(folder: &str, slot: Slot) -> String {
    format!("{ROOT}/{folder}/{:08}/{slot:012}", slot / SLOTS_IN_FOLDER)
}

fn file_of<R: Row>(slot: Slot) -> String {
    name_in(R::TABLE, slot) + ".parquet"
}

fn level_folder(level: u8) -> String {
    format!("{ROOT}/merged/{level}")
}

fn merged_name(Span { level, last }: Span, end: Point, suffix: &str) -> String {
    format!("{}/{last:012}-{end:x}.{suffix}", level_folder(level))
}

/// A slot has one file for each table, however many its rows.
fn file_name<R: Sorted>(span: Span, end: Point, nth: usize) -> String {
    match span.level {
        0 => name_in(R::TABLE, span.last) + ".parquet",
        _ => merged_name(span, end, &format!("{}.{nth}.parquet", R::TABLE)),
    }
}

impl Index {
    /// Takes the store's word for which network it has. The runtime must have threads of its own.
    pub fn open(url: &str, keys: Option<S3Keys>, runtime: Handle) -> Result<Self> {
        let folder = Folder::open(url, keys)?;
        let params = runtime.block_on(params_in(&folder, PARAMS))?;
        Ok(Self {
            params: params.ok_or_else(|| Error::NoIndex(folder.name().into()))?,
            folder,
            runtime,
            signer: None,
            sign: None,
        })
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
        Ok(Self { folder, params, runtime, signer: None, sign: None })
    }

    /// Takes whatever this key has not signed for lost.
    pub fn signed_by(self, signer: Option<Address>) -> Self {
        Self { signer, ..self }
    }

    /// The same, and signs what it stores.
    pub fn signing(self, sign: impl Fn(B256) -> Signature + Send + Sync + 'static) -> Self {
        let signer = recover_signer(&sign(B256::ZERO), B256::ZERO).expect("its own signature is valid");
        Self { signer: Some(signer), sign: Some(Box::new(sign)), ..self }
    }

    fn network(&self) -> RecordHash {
        RecordHeader::genesis(&self.params).hash()
    }

    pub(crate) fn number(&self, slot: Slot) -> u64 {
        self.params.first_block.number(slot)
    }

    /// The last slot that has an entry.
    pub(crate) fn newest(&self) -> Result<Option<Slot>> {
        let list = |folder: &str| self.runtime.block_on(self.folder.list(&format!("{ROOT}/{folder}")));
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

    async fn get(&self, slot: Slot, name: &str) -> Result<Bytes> {
        self.folder.find(name).await?.ok_or(Error::Missing(self.number(slot)))
    }

    /// With its signer. The slot is for errors.
    async fn manifest<M: Manifest>(&self, slot: Slot, name: &str) -> Result<(M, Option<Address>)> {
        let value =
            envelope::unwrap(&self.get(slot, name).await?).ok_or(Error::Damaged(self.number(slot)))?;
        let mut manifest = value.map_err(|cause| Error::Format(self.number(slot), cause))?;
        let signer = signature::remove(&mut manifest, self.network());
        Ok((manifest, signer))
    }

    async fn believed<M: Manifest>(&self, slot: Slot, name: &str) -> Result<M> {
        let (manifest, signer) = self.manifest(slot, name).await?;
        (self.signer.is_none() || signer == self.signer)
            .then_some(manifest)
            .ok_or(Error::Unsigned(self.number(slot)))
    }

    async fn put_manifest(&self, name: &str, mut manifest: impl Manifest) -> Result<()> {
        if let Some(sign) = &self.sign {
            signature::add(&mut manifest, self.network(), sign);
        }
        Ok(self.folder.put(name, envelope::wrap(&manifest).into()).await?)
    }

    pub(crate) async fn fetch_entry(&self, slot: Slot) -> Result<Entry> {
        let entry: Entry = self.believed(slot, &name_in(SLOTS, slot)).await?;
        (entry.origin.slot == slot).then_some(entry).ok_or(Error::Damaged(self.number(slot)))
    }

    pub(crate) fn entry(&self, slot: Slot) -> Result<Entry> {
        self.runtime.block_on(self.fetch_entry(slot))
    }

    pub(crate) fn summary<R: Row>(&self, entry: &Entry) -> Result<Summary> {
        entry.tables.get(R::TABLE).copied().ok_or(Error::Missing(self.number(entry.origin.slot)))
    }

    /// Gives them a row group at a time. They are right only if this then succeeds.
    pub(crate) fn rows<R: Row>(&self, entry: &Entry, each: impl FnMut(&[R]) -> Result<()>) -> Result<()> {
        let (slot, summary) = (entry.origin.slot, self.summary::<R>(entry)?);
        if summary.0 == 0 {
            return Ok(());
        }
        let file = self.runtime.block_on(self.get(slot, &file_of::<R>(slot)))?;
        table::decode(&file, summary, self.params.chain_ids, each)?.ok_or(Error::Damaged(self.number(slot)))
    }

    /// A file with no rows is written too, to replace any of a history that was given up.
    pub(crate) fn put_slot(&self, origin: Origin, payments: &[Payment], rows: Rows) -> Result<()> {
        let (slot, Rows { transactions, terms, parties }) = (origin.slot, rows);
        let put_payments = async {
            let file = table::encode(self.number(slot), payments, self.params.chain_ids)?;
            Ok(self.folder.put(&file_of::<Payment>(slot), file.into()).await?)
        };
        self.runtime.block_on(async {
            let ((), transactions, terms, parties) = futures::try_join!(
                put_payments,
                self.put_table(origin, transactions),
                self.put_table(origin, terms),
                self.put_table(origin, parties),
            )?;
            let tables = [(Payment::TABLE.into(), table::summary(payments))].into();
            let entry = Entry { origin, tables, sorted: [transactions, terms, parties].into() };
            self.put_manifest(&name_in(SLOTS, slot), entry).await
        })
    }

    /// No server reads a file that has no rows, but a query of all slots does.
    pub(crate) fn mend_empty_files(&self, entry: &Entry) -> Result<()> {
        fn empty<R: Sorted>(index: &Index, run: &Run) -> Result<Option<(String, Vec<u8>)>> {
            let file = index.files::<R>(run)?.is_empty().then(|| sorted::encode::<R>(&[], &index.params));
            Ok(file.transpose()?.map(|(bytes, _)| (file_name::<R>(run.span, run.end, 0), bytes)))
        }
        let (slot, run) = (entry.origin.slot, entry.clone().into_run());
        let payments = (self.summary::<Payment>(entry)?.0 == 0)
            .then(|| table::encode::<Payment>(self.number(slot), &[], self.params.chain_ids));
        let files = [
            payments.transpose()?.map(|bytes| (file_of::<Payment>(slot), bytes)),
            empty::<Transaction>(self, &run)?,
            empty::<Term>(self, &run)?,
            empty::<Party>(self, &run)?,
        ];
        for (name, bytes) in files.into_iter().flatten() {
            if unless_lost(self.runtime.block_on(self.get(slot, &name)))?.is_none_or(|stored| stored != bytes)
            {
                self.runtime.block_on(self.folder.put(&name, bytes.into()))?;
            }
        }
        Ok(())
    }

    async fn put_table<R: Sorted>(&self, origin: Origin, mut rows: Vec<R>) -> Result<(String, Vec<File>)> {
        rows.par_sort_unstable();
        let file = self.put_file(Span { level: 0, last: origin.slot }, origin.end(), 0, &rows).await?;
        Ok((R::TABLE.into(), Vec::from_iter(file)))
    }

    pub(crate) async fn put_file<R: Sorted>(
        &self,
        span: Span,
        end: Point,
        nth: usize,
        rows: &[R],
    ) -> Result<Option<File>> {
        let (bytes, file) = sorted::encode(rows, &self.params)?;
        self.folder.put(&file_name::<R>(span, end, nth), bytes.into()).await?;
        Ok(file)
    }

    /// `None` unless its manifest is there and whole.
    pub(crate) async fn merged(&self, span: Span, end: Point) -> Result<Option<Run>> {
        let run = unless_lost(self.believed::<Run>(span.last, &merged_name(span, end, "run")).await)?;
        Ok(run.filter(|run| (run.span, run.end) == (span, end)))
    }

    pub(crate) fn put_merged(&self, run: &Run) -> Result<()> {
        let name = merged_name(run.span, run.end, "run");
        self.runtime.block_on(self.put_manifest(&name, run.clone()))
    }

    /// All shorter merged runs of these slots, of any history, whole or not. Their manifests go first.
    pub(crate) fn delete_merged_within(&self, span: Span) -> Result<()> {
        let is_within = |name: &&String| {
            let last = name.split_once('-').and_then(|(last, _)| last.parse().ok());
            last.is_some_and(|last| span.slots().contains(&last))
        };
        for folder in (1..span.level).map(level_folder) {
            let names = self.runtime.block_on(self.folder.list(&folder))?.objects;
            let delete = async |name: &String| match self.folder.delete(&format!("{folder}/{name}")).await {
                Err(error) if error.is_not_found() => Ok(()),
                outcome => outcome,
            };
            for suffix in [".run", ".parquet"] {
                let names =
                    stream::iter(names.iter().filter(is_within).filter(|name| name.ends_with(suffix)));
                self.runtime.block_on(names.map(Ok).try_for_each_concurrent(DELETED_AT_ONCE, &delete))?;
            }
        }
        Ok(())
    }

    pub(crate) fn damaged(&self, run: &Run) -> Error {
        Error::Damaged(self.number(run.span.last))
    }

    pub(crate) fn files<'a, R: Sorted>(&self, run: &'a Run) -> Result<&'a [File]> {
        run.files::<R>().ok_or(Error::Missing(self.number(run.span.last)))
    }

    /// Some of a run's file. They are not checked, and may be too few.
    pub(crate) async fn read<R: Sorted>(&self, run: &Run, nth: usize, range: Range<u64>) -> Result<Bytes> {
        match self.folder.read(&file_name::<R>(run.span, run.end, nth), range).await {
            Err(error) if error.is_not_found() => Err(Error::Missing(self.number(run.span.last))),
            bytes => Ok(bytes?),
        }
    }

    pub(crate) async fn footer<R: Sorted>(&self, run: &Run, nth: usize) -> Result<Footer> {
        let File { rows, tail, tail_hash, .. } = &self.files::<R>(run)?[nth];
        let tail = self.read::<R>(run, nth, tail.clone()).await?;
        if (self.signer.is_none() || *tail_hash == Some(codec::hash_bytes(&tail)))
            && let Some(footer) = Footer::decode::<R>(&tail, *rows, &self.params)?
        {
            return Ok(footer);
        }
        // An indexer of another release may have written the file last.
        let whole = self.get(run.span.last, &file_name::<R>(run.span, run.end, nth)).await?;
        match Footer::decode::<R>(&whole, *rows, &self.params) {
            Ok(Some(footer)) if matches!(footer.shows::<R>(&whole, *rows, &self.params), Ok(true)) => {
                Ok(footer)
            }
            _ => Err(self.damaged(run)),
        }
    }
}
