//! Records. Each is one object: the index's length and CRC-32 (`u32` each, little-endian), the encoded [`Index`], and
//! then each chain's encoded list of parts. So one chain can be read alone. Readers check the parts against the
//! record's hash. Only [`Archive::replace`] puts one whole record in the place of another.

use crate::{
    Archive, ArchiveError, BULK_BYTES, compute,
    error::optional,
    hash_name,
    store::{Existing, Store},
};
use bytes::{Buf, Bytes};
use flotilla_protocol::{
    Chain, ChainSet, EncodedPart, Record, RecordHash, RecordHeader, Slot, SlotInfo,
    codec::{self, DecodeError},
    meter::{self, Work},
};
use futures::{
    FutureExt,
    future::{join_all, try_join_all},
};
use object_store::{PutPayload, path::Path};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

/// A check reads neighbouring blocks together, up to about this much.
const CHECK_BYTES: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Index {
    info: SlotInfo,
    /// The length of each chain's encoded parts.
    lengths: Vec<u32>,
}

/// Where each chain's encoded parts are in an object.
type Layout = Vec<(Chain, Range<u64>)>;

impl Archive {
    pub(crate) fn path(&self, slot: Slot) -> Path {
        self.folder.clone().join(format!("{slot:012}.record"))
    }

    pub(crate) fn stored<'a>(&'a self, store: &'a Store, slot: Slot) -> Stored<'a> {
        Stored { archive: self, store, slot, aside: None }
    }

    /// `record` must have all its chains. A whole object in its slot stays, and must be the same record. A damaged one
    /// is set aside.
    pub async fn write(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        self.prepare(info, record).await?.await
    }

    /// The part of a [write](Self::write) that changes nothing. Gives the rest.
    pub async fn prepare(
        &self,
        info: SlotInfo,
        record: Record,
    ) -> Result<impl Future<Output = Result<(), ArchiveError>>, ArchiveError> {
        let (slot, hash) = (info.header.slot(), info.header.hash());
        let bytes = encoded(info, record).await?;
        // Neither archive gets a record that the other contradicts.
        let needs = self
            .on_each(|store| async move { Ok((store, self.stored(store, slot).need(hash).await)) })
            .await?;
        if needs.iter().any(|(_, need)| matches!(need, Err(ArchiveError::OtherRecord(_)))) {
            return Err(ArchiveError::OtherRecord(slot));
        }
        let writes =
            needs.into_iter().map(|(store, need)| self.stored(store, slot).write(need, bytes.clone()));
        Ok(join_all(Vec::from_iter(writes)).map(Result::from_iter))
    }

    /// Writes `record` over one of another history, whose bytes are set aside.
    pub async fn replace(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        let (slot, hash) = (info.header.slot(), info.header.hash());
        let bytes = &encoded(info, record).await?;
        let writes = self.on_each(|store| async move {
            let need = match self.stored(store, slot).need(hash).await {
                Err(ArchiveError::OtherRecord(_)) => Ok(Some(Existing::Replace)),
                need => need,
            };
            self.stored(store, slot).write(need, bytes.clone()).await
        });
        writes.await.map(drop)
    }

    /// Reads all of a slot's object in every archive. Each must be the record with this hash.
    pub async fn check(&self, slot: Slot, hash: RecordHash) -> Result<(), ArchiveError> {
        self.on_each(|store| self.stored(store, slot).check(Some(hash))).await.map(drop)
    }

    /// Reads all of a slot's object in some archive that has it whole, by its own header.
    pub async fn check_whole(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        Ok(self.on_any(|store| self.stored(store, slot).check(None)).await?.0)
    }

    /// The same, and nothing may follow the record. Such bytes harm no reader, but something has changed the object.
    pub async fn check_exact(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        self.on_any(|store| self.stored(store, slot).check_exact(None)).await
    }

    /// Reads all of a small record. Of a large one it reads the index and the last byte.
    pub async fn probe(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        self.on_any(|store| self.stored(store, slot).probe()).await
    }

    /// All of a record, checked against its header.
    pub async fn record(&self, slot: Slot) -> Result<(SlotInfo, Record), ArchiveError> {
        self.on_any(|store| self.stored(store, slot).record(None)).await
    }

    /// The same, with one chain's block alone.
    pub async fn block(&self, slot: Slot, chain: Chain) -> Result<Record, ArchiveError> {
        Ok(self.on_any(|store| self.stored(store, slot).record(Some(chain))).await?.1)
    }

    /// It may be of any history.
    pub async fn info(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        self.info_if(slot, |_| true).await
    }

    /// A record whose header `is_own` refuses counts as damaged.
    pub async fn info_if(
        &self,
        slot: Slot,
        is_own: impl Fn(&RecordHeader) -> bool,
    ) -> Result<SlotInfo, ArchiveError> {
        let is_own = &is_own;
        self.on_any(|store| async move {
            let stored = self.stored(store, slot);
            let (info, _) = stored.index().await?;
            is_own(&info.header).then_some(info).ok_or_else(|| stored.damaged("it is of another history"))
        })
        .await
    }

    /// For each of the chains, the piece of its encoded parts that is in `page`, were they all joined. It is not checked.
    pub async fn read(
        &self,
        slot: Slot,
        chains: ChainSet,
        page: Range<u64>,
    ) -> Result<Vec<Bytes>, ArchiveError> {
        self.on_any(|store| self.stored(store, slot).page(chains, page.clone())).await
    }

    /// Renames a slot's object to `<slot>.stranded-<its bytes' hash>`, wherever there is one. No node may be running.
    pub async fn set_aside(&self, slot: Slot) -> Result<(), ArchiveError> {
        self.set_aside_noting(&[slot], async |_| Ok(())).await
    }

    /// All that was ever set aside or mended.
    pub async fn all_stranded(&self) -> Result<Vec<Stranded>, ArchiveError> {
        let parse =
            |name: String| Some(Stranded { slot: name.split_once(".stranded-")?.0.parse().ok()?, name });
        Ok(self.names_in(&self.folder).await?.into_iter().filter_map(parse).collect())
    }

    /// [Sets](Self::set_aside) several aside. Before any leaves an archive, `note` gets the names that they have there.
    pub async fn set_aside_noting(
        &self,
        slots: &[Slot],
        note: impl AsyncFn(Vec<Stranded>) -> Result<(), ArchiveError>,
    ) -> Result<(), ArchiveError> {
        let note = &note;
        let renames = self.on_each(|store| async move {
            let mut copies = Vec::new();
            for &slot in slots {
                copies.extend(optional(self.stored(store, slot).copy_aside().await)?);
            }
            note(copies.clone()).await?;
            for copy in copies {
                store.delete(&self.path(copy.slot)).await?;
            }
            Ok(())
        });
        renames.await.map(drop)
    }

    /// All of a record that was set aside, checked against its header.
    pub async fn stranded(&self, copy: &Stranded) -> Result<(SlotInfo, Record), ArchiveError> {
        let aside = Some(&*copy.name);
        self.on_any(|store| Stored { aside, ..self.stored(store, copy.slot) }.record(None)).await
    }
}

/// An object that was set aside. It is stored.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stranded {
    pub slot: Slot,
    name: String,
}

/// One slot's object in one archive.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    archive: &'a Archive,
    store: &'a Store,
    slot: Slot,
    /// Its name, if it was set aside.
    aside: Option<&'a str>,
}

impl Stored<'_> {
    fn path(self) -> Path {
        self.aside.map_or_else(|| self.archive.path(self.slot), |name| self.archive.folder.clone().join(name))
    }

    fn damaged(self, cause: &'static str) -> ArchiveError {
        ArchiveError::Damaged { slot: self.slot, cause: DecodeError::malformed(cause) }
    }

    /// How the record with this hash must be written, if it must.
    async fn need(self, hash: RecordHash) -> Result<Option<Existing>, ArchiveError> {
        match self.check_exact(Some(hash)).await {
            Ok(_) => Ok(None),
            Err(ArchiveError::NotFound(_)) => Ok(Some(Existing::Keep)),
            Err(ArchiveError::Damaged { .. }) => Ok(Some(Existing::Replace)),
            Err(ArchiveError::BadSector(_)) => Ok(Some(Existing::Displace)),
            Err(error) => Err(error),
        }
    }

    /// The slot is never left empty, so nodes that mend it at once cannot undo each other's work.
    async fn write(
        self,
        need: Result<Option<Existing>, ArchiveError>,
        bytes: PutPayload,
    ) -> Result<(), ArchiveError> {
        let Some(existing) = need? else { return Ok(()) };
        if existing == Existing::Replace {
            self.copy_aside().await?;
            tracing::warn!(
                slot = self.slot,
                archive = self.store.name,
                "a damaged record has been set aside"
            );
        }
        self.store.write(&self.path(), bytes, existing).await
    }

    async fn copy_aside(self) -> Result<Stranded, ArchiveError> {
        let bytes = self.store.read_whole(&self.path()).await?;
        let name = format!("{:012}.stranded-{}", self.slot, hash_name(&bytes).await?);
        let aside = self.archive.folder.clone().join(&*name);
        // The name fixes the bytes, so anything else under it is a torn copy.
        self.store.write(&aside, bytes.clone().into(), Existing::Replace).await?;
        let is_stored = optional(self.store.read_whole(&aside).await)? == Some(bytes);
        is_stored
            .then_some(Stranded { slot: self.slot, name })
            .ok_or_else(|| ArchiveError::NotStored(aside.to_string()))
    }

    async fn check_exact(self, hash: Option<RecordHash>) -> Result<SlotInfo, ArchiveError> {
        let ((info, layout), size) = (self.check(hash).await?, self.store.size(&self.path()).await?);
        let is_exact = layout.last().is_some_and(|(_, last)| last.end == size);
        is_exact.then_some(info).ok_or_else(|| self.damaged("bytes follow its end"))
    }

    async fn check(self, hash: Option<RecordHash>) -> Result<(SlotInfo, Layout), ArchiveError> {
        let (info, layout) = self.index().await?;
        if hash.is_some_and(|hash| hash != info.header.hash()) {
            return Err(ArchiveError::OtherRecord(self.slot));
        }
        self.read_blocks(&info, &layout, drop).await.map(|()| (info, layout))
    }

    async fn probe(self) -> Result<SlotInfo, ArchiveError> {
        let (info, layout) = self.index().await?;
        match layout.last() {
            Some((_, last)) if last.end > BULK_BYTES => drop(self.read(last.end - 1..last.end).await?),
            _ => self.read_blocks(&info, &layout, drop).await?,
        }
        Ok(info)
    }

    async fn record(self, only: Option<Chain>) -> Result<(SlotInfo, Record), ArchiveError> {
        let ((info, mut layout), mut blocks) = (self.index().await?, BTreeMap::new());
        layout.retain(|(chain, _)| only.is_none_or(|only| only == *chain));
        if layout.is_empty() {
            return Err(self.damaged("it lacks a chain"));
        }
        self.read_blocks(&info, &layout, |group| blocks.extend(group)).await?;
        Ok((info.clone(), Record { header: info.header, blocks }))
    }

    async fn read_blocks(
        self,
        info: &SlotInfo,
        layout: &Layout,
        mut take: impl FnMut(Vec<(Chain, Vec<EncodedPart>)>),
    ) -> Result<(), ArchiveError> {
        let groups = layout.chunk_by(|(_, a), (_, b)| a.start / CHECK_BYTES == b.start / CHECK_BYTES);
        for group in Vec::from_iter(groups.map(Vec::from)) {
            let mut bytes = self.read(group[0].1.start..group[group.len() - 1].1.end).await?;
            let (size, header) = (bytes.len() as u64, info.header.clone());
            let decode = move |(chain, range): (Chain, Range<u64>)| {
                let parts = parts_in(&bytes.split_to((range.end - range.start) as usize))?;
                let is_whole = header.blocks[chain.index()].commits_to(&parts);
                is_whole
                    .then_some((chain, parts))
                    .ok_or_else(|| DecodeError::malformed("a block does not match its hash"))
            };
            let blocks: Result<_, _> = compute(size, || group.into_iter().map(decode).collect()).await?;
            take(blocks.map_err(|cause| ArchiveError::Damaged { slot: self.slot, cause })?);
        }
        Ok(())
    }

    async fn read(self, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let bytes = self.store.read(&self.path(), range.clone()).await?;
        let is_whole = bytes.len() as u64 == range.end - range.start;
        is_whole.then_some(bytes).ok_or_else(|| self.damaged("it is cut short"))
    }

    pub async fn index(self) -> Result<(SlotInfo, Layout), ArchiveError> {
        let mut prefix = self.read(0..8).await?;
        let mut end = 8 + u64::from(prefix.get_u32_le());
        let index = self.read(8..end).await?;
        // Zeros would pass for an empty index and its checksum.
        if index.is_empty() || prefix.get_u32_le() != crc32fast::hash(&index) {
            return Err(self.damaged("its index fails its checksum"));
        }
        let Index { info, lengths } = self.store.decode_whole(&self.path(), &index)?;
        if info.header.slot() != self.slot || lengths.len() != info.header.blocks.len() {
            return Err(self.damaged("its index is of another slot"));
        }
        let place = |(chain, length)| {
            end += u64::from(length);
            (chain, end - u64::from(length)..end)
        };
        Ok((info, ChainSet::first(u8::MAX).iter().zip(lengths).map(place).collect()))
    }

    async fn page(self, chains: ChainSet, page: Range<u64>) -> Result<Vec<Bytes>, ArchiveError> {
        let (mut reads, mut joined) = (Vec::new(), 0);
        for (_, block) in self.index().await?.1.into_iter().filter(|(chain, _)| chains.contains(*chain)) {
            let length = block.end - block.start;
            let [start, end] =
                [page.start, page.end].map(|at| block.start + at.saturating_sub(joined).min(length));
            joined += length;
            reads.push(self.read(start..end));
        }
        try_join_all(reads).await
    }
}

async fn encoded(info: SlotInfo, record: Record) -> Result<PutPayload, ArchiveError> {
    let size = info.header.blocks.iter().map(|block| block.bytes).sum();
    compute(size, || encode(info, record)).await
}

/// What [`codec::decode`] would give, with no copy.
fn parts_in(block: &Bytes) -> Result<Vec<EncodedPart>, DecodeError> {
    meter::count(Work::DecodedBytes, block.len());
    match postcard::take_from_bytes::<Vec<&[u8]>>(codec::strip_version(block)?)
        .map_err(DecodeError::malformed)?
    {
        (parts, []) => Ok(parts.into_iter().map(|part| EncodedPart(block.slice_ref(part))).collect()),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

fn encode_block(parts: Vec<EncodedPart>) -> Bytes {
    const LENGTH_BYTES: usize = 5;
    let room = parts.iter().fold(1 + LENGTH_BYTES, |room, part| room + LENGTH_BYTES + part.0.len());
    let mut block = Vec::with_capacity(room);
    codec::encode_into(&parts, &mut block);
    block.into()
}

fn encode(info: SlotInfo, record: Record) -> PutPayload {
    let blocks = Vec::from_iter(record.blocks.into_values().map(encode_block));
    let index =
        codec::encode(&Index { info, lengths: blocks.iter().map(|block| block.len() as u32).collect() });
    let prefix = [index.len() as u32, crc32fast::hash(&index)].map(u32::to_le_bytes).concat();
    PutPayload::from_iter([prefix.into(), index.into()].into_iter().chain(blocks))
}
