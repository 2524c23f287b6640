//! Final records in a directory or an S3-compatible store.
//!
//! Each slot is one object, `<genesis hash>/<slot>.record`: the index's length and CRC-32 (`u32` each,
//! little-endian), the encoded [`Index`], and then each chain's encoded list of parts. So one chain can be read
//! alone. Readers check the parts against the record's hash. A whole object is never replaced.

mod mount;
mod objects;
mod open;
mod salvage;
mod survey;
mod volume;

pub use mount::Token;
pub use objects::object_names;
pub use open::S3Keys;

use bytes::{Buf, Bytes};
use flotilla_protocol::{
    Chain, ChainSet, EncodedPart, Record, RecordHash, Slot, SlotInfo,
    codec::{self, DecodeError},
};
use futures::future::try_join_all;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, path::Path};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, path::PathBuf, sync::Arc, time::Duration};

/// How many slots may be on their way to the archive. So fewer than this are missing below its newest.
pub const ARCHIVE_AHEAD: usize = 32;
/// A check reads neighbouring blocks together, up to about this much.
const CHECK_BYTES: u64 = 16 << 20;
/// A request for more bytes than this has no usual limit in time, but [`BULK_TIMEOUT`].
const BULK_BYTES: u64 = 256 << 10;
pub const BULK_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the archive's URL is not usable: {0}")]
    Url(String),
    #[error(
        "an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the log nodes' environment"
    )]
    Credentials,
    #[error("the archive's directory {} does not exist; mount it, or create it if the archive is new or has been replaced", .0.display())]
    NoDirectory(PathBuf),
    #[error("the archive's directory is under {}, which /etc/fstab lists but is not mounted", .0.display())]
    NotMounted(PathBuf),
    #[error("the archive failed: {0}")]
    Store(#[from] object_store::Error),
    #[error("a write to the archive's directory failed: {0}")]
    Write(#[from] std::io::Error),
    #[error("the archive does not answer")]
    Silent,
    #[error("this node does not see what the writer wrote, so one of them lacks the archive's mount")]
    Unshared,
    #[error("the archived record of slot {slot} is damaged: {cause}")]
    Damaged { slot: Slot, cause: DecodeError },
    #[error(
        "the archive has another record for slot {0} than the log, whose disks must be old copies; \
         stop every node and run `flotilla restore --force`"
    )]
    OtherRecord(Slot),
    #[error(
        "the archive holds the records of another network, in {0}; give a new cluster an empty archive, or \
         run `flotilla restore` with that network's config and genesis"
    )]
    OtherNetwork(String),
    #[error("{0} is damaged; remove it, and run `flotilla restore` again on every machine")]
    DamagedSalvage(String),
}

impl ArchiveError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Store(object_store::Error::NotFound { .. }))
    }

    /// The archive answered, and has no whole record.
    pub fn is_loss(&self) -> bool {
        self.is_not_found() || matches!(self, Self::Damaged { .. })
    }
}

fn damaged(slot: Slot) -> impl Fn(DecodeError) -> ArchiveError {
    move |cause| ArchiveError::Damaged { slot, cause }
}

#[derive(Serialize, Deserialize)]
struct Index {
    info: SlotInfo,
    /// The length of each chain's encoded parts.
    lengths: Vec<u32>,
}

/// Where each chain's encoded parts are in an object.
type Layout = Vec<(Chain, Range<u64>)>;

#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The same store, for large writes.
    bulk: Arc<dyn ObjectStore>,
    /// And for large reads. Those show their progress, so one that falls silent is made again.
    bulk_reader: Arc<dyn ObjectStore>,
    /// What the URL names.
    root: Path,
    /// This network's folder in `root`.
    prefix: Path,
    /// That of a `file://` archive.
    volume: Option<Arc<volume::Volume>>,
    /// Whether long work leaves the async threads. Encoding and signing a record takes tens of milliseconds.
    own_thread: bool,
}

impl Archive {
    /// Each of the network's archives, alone.
    pub fn copies(&self) -> Vec<Self> {
        vec![self.clone()]
    }

    fn path(&self, slot: Slot) -> Path {
        self.prefix.clone().join(format!("{slot:012}.record"))
    }

    fn writer_for(&self, bytes: u64) -> &dyn ObjectStore {
        if bytes > BULK_BYTES { &*self.bulk } else { &*self.store }
    }

    fn reader_for(&self, bytes: u64) -> &dyn ObjectStore {
        if bytes > BULK_BYTES { &*self.bulk_reader } else { &*self.store }
    }

    async fn run(
        &self,
        job: impl Future<Output = Result<(), ArchiveError>> + Send + 'static,
    ) -> Result<(), ArchiveError> {
        if !self.own_thread {
            return job.await;
        }
        let runtime = tokio::runtime::Handle::current();
        let running = tokio::task::spawn_blocking(move || runtime.block_on(job));
        self.unless_replaced(running).await?.map_err(object_store::Error::from)?
    }

    /// `record` must have all its chains. If the slot has an object, that stays, and must be the same record.
    pub async fn write(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        self.make_folder().await?;
        self.add(info, record).await
    }

    /// The same, but it fails if a directory lacks the network's folder.
    pub async fn add(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        let (archive, slot, hash) = (self.clone(), info.header.slot(), info.header.hash());
        self.run(async move {
            // Looking first spares an upload, and protects objects on a server that ignores conditions.
            let exists = archive.store.head(&archive.path(slot)).await.is_ok();
            if !exists && archive.create(&archive.path(slot), encode(info, record)).await? {
                return Ok(());
            }
            archive.check(slot, hash).await
        })
        .await
    }

    /// False if the object exists.
    async fn create(&self, path: &Path, contents: PutPayload) -> Result<bool, ArchiveError> {
        let inside = path.prefix_match(&self.prefix).into_iter().flatten();
        let (inside, pieces) = (Vec::from_iter(inside.map(|part| part.as_ref().into())), contents.clone());
        if let Some(is_new) =
            self.on_volume(move |volume, folder| volume.create(folder, &inside, &pieces)).await?
        {
            return Ok(is_new);
        }
        match self
            .writer_for(contents.content_length() as u64)
            .put_opts(path, contents, PutMode::Create.into())
            .await
        {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads all of a slot's object, which must be the record with this hash.
    pub async fn check(&self, slot: Slot, hash: RecordHash) -> Result<(), ArchiveError> {
        let archive = self.clone();
        self.run(async move {
            let (info, layout) = archive.index(slot).await?;
            if info.header.hash() != hash {
                return Err(ArchiveError::OtherRecord(slot));
            }
            archive.read_blocks(&info, &layout, |_, _| ()).await
        })
        .await
    }

    async fn read_blocks(
        &self,
        info: &SlotInfo,
        layout: &Layout,
        mut take: impl FnMut(Chain, Vec<EncodedPart>),
    ) -> Result<(), ArchiveError> {
        let slot = info.header.slot();
        for group in layout.chunk_by(|(_, a), (_, b)| a.start / CHECK_BYTES == b.start / CHECK_BYTES) {
            let whole = group[0].1.start..group[group.len() - 1].1.end;
            let mut bytes = self.read_range(slot, whole).await?;
            for (chain, range) in group {
                let block = bytes.split_to((range.end - range.start) as usize);
                let parts: Vec<EncodedPart> = codec::decode(&block).map_err(damaged(slot))?;
                if !info.header.blocks[chain.index()].commits_to(&parts) {
                    return Err(damaged(slot)(DecodeError::malformed("a block does not match its hash")));
                }
                take(*chain, parts);
            }
        }
        Ok(())
    }

    async fn read_range(&self, slot: Slot, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (path, length) = (self.path(slot), range.end - range.start);
        let is_short = async || matches!(self.unless_replaced(self.store.head(&path)).await, Ok(Ok(object)) if object.size < range.end);
        let (archive, object, wanted) = (self.clone(), path.clone(), range.clone());
        match self.in_turn(async move { archive.reader_for(length).get_range(&object, wanted).await }).await?
        {
            Ok(bytes) if bytes.len() as u64 == length => Ok(bytes),
            Err(error @ object_store::Error::NotFound { .. }) => Err(error.into()),
            Err(error) if !is_short().await => Err(error.into()),
            _ => Err(damaged(slot)(DecodeError::malformed("it is cut short"))),
        }
    }

    async fn index(&self, slot: Slot) -> Result<(SlotInfo, Layout), ArchiveError> {
        let mut prefix = self.read_range(slot, 0..8).await?;
        let mut end = 8 + u64::from(prefix.get_u32_le());
        let index = self.read_range(slot, 8..end).await?;
        if prefix.get_u32_le() != crc32fast::hash(&index) {
            return Err(damaged(slot)(DecodeError::malformed("its index fails its checksum")));
        }
        let Index { info, lengths } = codec::decode(&index).map_err(damaged(slot))?;
        if info.header.slot() != slot || lengths.len() != info.header.blocks.len() {
            return Err(damaged(slot)(DecodeError::malformed("its index is of another slot")));
        }
        let place = |(chain, length)| {
            end += u64::from(length);
            (chain, end - u64::from(length)..end)
        };
        Ok((info, ChainSet::first(u8::MAX).iter().zip(lengths).map(place).collect()))
    }

    /// All of a record, checked against its header.
    pub async fn record(&self, slot: Slot) -> Result<(SlotInfo, Record), ArchiveError> {
        let (info, layout) = self.index(slot).await?;
        let mut blocks = BTreeMap::new();
        self.read_blocks(&info, &layout, |chain, parts| drop(blocks.insert(chain, parts))).await?;
        Ok((info.clone(), Record { header: info.header, blocks }))
    }

    pub async fn info(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        Ok(self.index(slot).await?.0)
    }

    /// For each of the chains, the piece of its encoded parts that is in `page`, were they all joined.
    pub async fn read(
        &self,
        slot: Slot,
        chains: ChainSet,
        page: Range<u64>,
    ) -> Result<Vec<Bytes>, ArchiveError> {
        let (mut reads, mut joined) = (Vec::new(), 0);
        for (_, block) in self.index(slot).await?.1.into_iter().filter(|(chain, _)| chains.contains(*chain)) {
            let length = block.end - block.start;
            let [start, end] =
                [page.start, page.end].map(|at| block.start + at.saturating_sub(joined).min(length));
            joined += length;
            reads.push(self.read_range(slot, start..end));
        }
        try_join_all(reads).await
    }
}

fn encode(info: SlotInfo, record: Record) -> PutPayload {
    let blocks: Vec<Bytes> = record.blocks.into_values().map(|parts| codec::encode(&parts).into()).collect();
    let index =
        codec::encode(&Index { info, lengths: blocks.iter().map(|block| block.len() as u32).collect() });
    let prefix = [index.len() as u32, crc32fast::hash(&index)].map(u32::to_le_bytes).concat();
    PutPayload::from_iter([prefix.into(), index.into()].into_iter().chain(blocks))
}
