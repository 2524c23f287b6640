//! Final records in a directory or an S3-compatible store.
//!
//! Each slot is one object, `<genesis hash>/<slot>.record`: the index's length and CRC-32 (`u32` each,
//! little-endian), the encoded [`Index`], and then each chain's encoded list of parts. So one chain can be read
//! alone. Readers check the parts against the record's hash.

use crate::ledger::SlotInfo;
use bytes::{Buf, Bytes};
use flotilla_protocol::{
    ChainSet, Params, Record, RecordHeader, Slot,
    codec::{self, DecodeError},
};
use futures::future::try_join_all;
use object_store::{
    ObjectStore, ObjectStoreExt, PutPayload, RetryConfig, aws::AmazonS3Builder, local::LocalFileSystem,
    path::Path,
};
use serde::{Deserialize, Serialize};
use std::{env, sync::Arc};
use url::Url;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the archive's URL is not usable: {0}")]
    Url(String),
    #[error(
        "an s3:// archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the log nodes' environment"
    )]
    Credentials,
    #[error("the archive failed: {0}")]
    Store(#[from] object_store::Error),
    #[error("an archived record is damaged: {0}")]
    Damaged(#[from] DecodeError),
}

#[derive(Serialize, Deserialize)]
struct Index {
    info: SlotInfo,
    /// The length of each chain's encoded parts.
    lengths: Vec<u32>,
}

/// The keys to an S3-compatible store.
pub struct S3Keys {
    pub id: String,
    pub secret: String,
}

impl S3Keys {
    pub fn from_env() -> Option<Self> {
        Some(Self {
            id: env::var("AWS_ACCESS_KEY_ID").ok()?,
            secret: env::var("AWS_SECRET_ACCESS_KEY").ok()?,
        })
    }
}

#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    /// Whether writes leave the async threads. Encoding and signing a record takes tens of milliseconds.
    own_thread: bool,
}

impl Archive {
    /// `url` is `file:///DIR` or `s3://BUCKET/PREFIX`, with optional `?endpoint=URL&region=NAME`.
    /// S3 is used with the given keys only: nothing looks for others.
    pub fn open(url: &str, keys: Option<S3Keys>, params: &Params) -> Result<Self, ArchiveError> {
        let unusable = |cause: &dyn std::fmt::Display| ArchiveError::Url(format!("{url}: {cause}"));
        let parsed = Url::parse(url).map_err(|error| unusable(&error))?;
        match parsed.scheme() {
            "file" => {
                let dir = parsed.to_file_path().map_err(|()| unusable(&"it must be file:///DIR"))?;
                std::fs::create_dir_all(&dir).map_err(|error| unusable(&error))?;
                let store = LocalFileSystem::new_with_prefix(dir)?.with_fsync(true);
                Ok(Self { own_thread: true, ..Self::new(Arc::new(store), "", params) })
            }
            "s3" => {
                let keys = keys.ok_or(ArchiveError::Credentials)?;
                let mut builder = AmazonS3Builder::new()
                    .with_bucket_name(parsed.host_str().ok_or_else(|| unusable(&"it names no bucket"))?)
                    .with_access_key_id(keys.id)
                    .with_secret_access_key(keys.secret)
                    .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
                for (option, value) in parsed.query_pairs() {
                    builder = match &*option {
                        "endpoint" => {
                            builder.with_allow_http(value.starts_with("http:")).with_endpoint(value)
                        }
                        "region" => builder.with_region(value),
                        _ => return Err(unusable(&"its only options are endpoint and region")),
                    };
                }
                // The HTTP client takes its cryptography from here. Failure means that it is already set.
                #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
                drop(rustls::crypto::ring::default_provider().install_default());
                Ok(Self { own_thread: true, ..Self::new(Arc::new(builder.build()?), parsed.path(), params) })
            }
            _ => Err(unusable(&"it must start with file:// or s3://")),
        }
    }

    /// Uses no thread of its own, which suits a simulation.
    pub fn new(store: Arc<dyn ObjectStore>, prefix: &str, params: &Params) -> Self {
        Self {
            store,
            own_thread: false,
            prefix: Path::from(format!("{prefix}/{:x}", RecordHeader::genesis(params).hash())),
        }
    }

    fn path(&self, slot: Slot) -> Path {
        self.prefix.clone().join(format!("{slot:012}.record"))
    }

    /// `record` must have all its chains. Writing it again is harmless.
    pub(super) async fn write(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        if !self.own_thread {
            return self.put(info, record).await;
        }
        let (archive, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let written = tokio::task::spawn_blocking(move || runtime.block_on(archive.put(info, record))).await;
        written.map_err(object_store::Error::from)?
    }

    async fn put(&self, info: SlotInfo, record: Record) -> Result<(), ArchiveError> {
        let blocks: Vec<Bytes> =
            record.blocks.into_values().map(|parts| codec::encode(&parts).into()).collect();
        let path = self.path(info.header.slot());
        let index =
            codec::encode(&Index { info, lengths: blocks.iter().map(|block| block.len() as u32).collect() });
        let prefix = [index.len() as u32, crc32fast::hash(&index)].map(u32::to_le_bytes).concat();
        let head = [prefix.into(), index.into()];
        self.store.put(&path, PutPayload::from_iter(head.into_iter().chain(blocks))).await?;
        Ok(())
    }

    /// The index, and where it ends.
    async fn index(&self, slot: Slot) -> Result<(Index, u64), ArchiveError> {
        let path = self.path(slot);
        let mut prefix = self.store.get_range(&path, 0..8).await?;
        let end = 8 + u64::from(prefix.try_get_u32_le().map_err(DecodeError::malformed)?);
        let index = self.store.get_range(&path, 8..end).await?;
        if prefix.try_get_u32_le() != Ok(crc32fast::hash(&index)) {
            return Err(DecodeError::malformed("its index fails its checksum").into());
        }
        Ok((codec::decode(&index)?, end))
    }

    pub(super) async fn info(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        Ok(self.index(slot).await?.0.info)
    }

    pub(super) async fn read(&self, slot: Slot, chains: ChainSet) -> Result<Record, ArchiveError> {
        let (Index { info, lengths }, mut end) = self.index(slot).await?;
        let (path, mut reads) = (&self.path(slot), Vec::new());
        for (chain, length) in ChainSet::first(u8::MAX).iter().zip(lengths) {
            let range = end..end + u64::from(length);
            end = range.end;
            if chains.contains(chain) {
                reads.push(async move {
                    Ok::<_, ArchiveError>((chain, codec::decode(&self.store.get_range(path, range).await?)?))
                });
            }
        }
        Ok(Record { header: info.header, blocks: try_join_all(reads).await?.into_iter().collect() })
    }
}
