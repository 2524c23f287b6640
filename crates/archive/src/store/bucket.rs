//! An archive in an S3-compatible store.
//!
//! Its URL names one place, so bytes that are found there need only one look at the id in a process. The place can be
//! emptied, so each write, listing and absence needs another.

use super::{Entries, Existing, ID_OBJECT, Identity, id_in, threads::Threads};
use crate::{ArchiveError, BULK_BYTES, BULK_TIMEOUT, S3Keys, compute, location::BucketAddress};
use alloy_primitives::hex;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::ready};
use md5::{Digest, Md5};
use object_store::{
    Attribute, ClientConfigKey, Error, GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, PutPayload, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use std::{
    borrow::Cow,
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{runtime::Handle, sync::oneshot};

/// A record's hash, which the store gives even if it cannot read the bytes.
const HASH: Attribute = Attribute::Metadata(Cow::Borrowed("blake3"));
/// How long a large read waits for its next byte.
const READ_SILENCE: Duration = Duration::from_secs(60);

pub struct Bucket {
    client: Arc<dyn ObjectStore>,
    /// For large writes, with no usual limit in time.
    bulk_writer: Arc<dyn ObjectStore>,
    /// And for large reads. Those show their progress, so one that falls silent is made again.
    bulk_reader: Arc<dyn ObjectStore>,
    /// `None` for a store in this process.
    identity: Option<Identity>,
    had_id: AtomicBool,
    threads: Threads,
}

async fn hash_of(bytes: PutPayload) -> Result<String, ArchiveError> {
    let hash = |bytes: PutPayload| {
        let mut hasher = blake3::Hasher::new();
        bytes.iter().for_each(|piece| _ = hasher.update(piece));
        hasher.finalize().to_string()
    };
    compute(bytes.content_length() as u64, move || hash(bytes)).await
}

impl Bucket {
    pub(super) fn connect(
        address: &BucketAddress,
        keys: &S3Keys,
        identity: Identity,
    ) -> Result<Self, ArchiveError> {
        let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
        let mut usual = AmazonS3Builder::new()
            .with_bucket_name(&address.name)
            .with_access_key_id(&keys.id)
            .with_secret_access_key(&keys.secret)
            .with_allow_http(address.endpoint.as_ref().is_some_and(|url| url.starts_with("http:")))
            // Some stores lack `DeleteObjects`.
            .with_disable_bulk_delete(true)
            .with_retry(retry.clone());
        usual = keys.token.iter().fold(usual, AmazonS3Builder::with_token);
        usual = address.endpoint.iter().fold(usual, AmazonS3Builder::with_endpoint);
        usual = address.region.iter().fold(usual, AmazonS3Builder::with_region);
        // The HTTP client takes its cryptography from here. Failure means that it is already set.
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        drop(rustls::crypto::ring::default_provider().install_default());
        let limited = |builder: &AmazonS3Builder, key, limit: Duration| {
            builder.clone().with_config(AmazonS3ConfigKey::Client(key), format!("{}s", limit.as_secs()))
        };
        let writer = limited(&usual, ClientConfigKey::Timeout, BULK_TIMEOUT);
        let reader = limited(&writer, ClientConfigKey::ReadTimeout, READ_SILENCE)
            .with_retry(RetryConfig { retry_timeout: BULK_TIMEOUT, ..retry });
        let build = |builder: AmazonS3Builder| builder.build().map(|s3| within(Arc::new(s3), &address.root));
        Ok(Self {
            bulk_writer: build(writer)?,
            bulk_reader: build(reader)?,
            identity: Some(identity),
            ..Self::in_process(Arc::new(usual.build()?), address.root.clone())
        })
    }

    pub fn in_process(store: Arc<dyn ObjectStore>, root: Path) -> Self {
        let client = within(store, &root);
        let (bulk_writer, bulk_reader) = (client.clone(), client.clone());
        Self {
            client,
            bulk_writer,
            bulk_reader,
            identity: None,
            had_id: false.into(),
            threads: Threads::new(None),
        }
    }

    async fn read_id(&self) -> Result<Option<String>, ArchiveError> {
        match self.client.get(&ID_OBJECT.into()).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(id_in(&found?.bytes().await?))),
        }
    }

    pub async fn init(&self, id: String) -> Result<String, ArchiveError> {
        if self.read_id().await?.is_none() {
            self.upload(&ID_OBJECT.into(), format!("{id}\n").into(), Existing::Keep).await?;
        }
        self.read_id().await?.ok_or_else(|| ArchiveError::NotStored(ID_OBJECT.into()))
    }

    pub async fn check_id(&self) -> Result<(), ArchiveError> {
        let Some(identity) = self.identity.as_ref().filter(|it| it.is_required) else { return Ok(()) };
        let checked = identity.check(self.read_id().await?);
        self.had_id.store(checked.is_ok(), Relaxed);
        checked
    }

    async fn find<T>(
        &self,
        path: &Path,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, ArchiveError> {
        if !self.had_id.load(Relaxed) {
            self.check_id().await?;
        }
        match call.await {
            Err(Error::NotFound { .. }) => {
                self.check_id().await.and(Err(ArchiveError::NotFound(path.to_string())))
            }
            Err(error) if is_cold(&error) => Err(ArchiveError::Cold(self.describe(path))),
            found => Ok(found?),
        }
    }

    pub async fn size(&self, path: &Path) -> Result<u64, ArchiveError> {
        Ok(self.find(path, self.client.head(path)).await?.size)
    }

    /// Servers have no one way to report rot. So it is a read that fails again after the store has given the object's
    /// size and its own id. That may yet be a passing failure, which a [write](Self::check_same) allows for.
    pub async fn read(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let client = if range.end - range.start > BULK_BYTES { &self.bulk_reader } else { &self.client };
        let read = || self.find(path, client.get_range(path, range.clone()));
        let failure = match read().await {
            Err(failure @ ArchiveError::Store(_)) => failure,
            outcome => return outcome,
        };
        // S3 refuses a range that starts past the end.
        if self.size(path).await.or(Err(failure))? < range.end {
            return Ok(Bytes::new());
        }
        self.check_id().await?;
        read().await.map_err(|error| match error {
            ArchiveError::Store(cause @ Error::Generic { .. }) => {
                ArchiveError::BadSector(format!("{} ({cause})", self.describe(path)))
            }
            refusal => refusal,
        })
    }

    /// A bucket cannot keep an unreadable object under another name. So only the very bytes that it was written with may
    /// take its place. Its name or [`HASH`] may show those. So does its ETag, which is their MD5 unless it was uploaded in
    /// parts or is encrypted with the user's keys.
    async fn check_same(&self, path: &Path, bytes: PutPayload) -> Result<(), ArchiveError> {
        let size = bytes.content_length() as u64;
        let hash = hash_of(bytes.clone()).await?;
        let md5 = compute(size, move || bytes.iter().fold(Md5::new(), Md5::chain_update).finalize()).await?;
        let head = self.client.get_opts(path, GetOptions { head: true, ..GetOptions::default() });
        let GetResult { meta, attributes, .. } = self.find(path, head).await?;
        let is_same = path.as_ref().ends_with(&hash)
            || attributes.get(&HASH).is_some_and(|stored| **stored == hash)
            || meta.e_tag.is_some_and(|tag| tag.trim_matches('"').eq_ignore_ascii_case(&hex::encode(md5)));
        is_same.then_some(()).ok_or_else(|| ArchiveError::Unidentified(self.describe(path)))
    }

    fn describe(&self, path: &Path) -> String {
        format!("{path} in {}", self.identity.as_ref().map_or("this process", |identity| &identity.name))
    }

    pub async fn write(
        &self,
        path: &Path,
        bytes: PutPayload,
        existing: Existing,
    ) -> Result<(), ArchiveError> {
        self.check_id().await?;
        if existing == Existing::Displace {
            self.check_same(path, bytes.clone()).await?;
        }
        // Looking first spares an upload, and protects objects on a server that ignores conditions.
        if existing == Existing::Keep && self.client.head(path).await.is_ok() {
            return Ok(());
        }
        self.upload(path, bytes, existing).await
    }

    async fn upload(&self, path: &Path, bytes: PutPayload, existing: Existing) -> Result<(), ArchiveError> {
        let mode = if existing == Existing::Keep { PutMode::Create } else { PutMode::Overwrite };
        let mut options = PutOptions::from(mode);
        if self.identity.is_some() && path.extension() == Some("record") {
            options.attributes.insert(HASH, hash_of(bytes.clone()).await?.into());
        }
        let outcome = if bytes.content_length() as u64 > BULK_BYTES {
            // The client hashes the bytes as it is polled, which takes tens of milliseconds.
            let (client, path) = (self.bulk_writer.clone(), path.clone());
            self.on_own_thread(async move { client.put_opts(&path, bytes, options).await }).await?
        } else {
            self.client.put_opts(path, bytes, options).await
        };
        match outcome {
            // This also stands for a conflict with another write, which may yet fail.
            Err(Error::AlreadyExists { .. })
                if existing == Existing::Keep && self.client.head(path).await.is_ok() =>
            {
                Ok(())
            }
            Err(Error::AlreadyExists { .. }) => Err(ArchiveError::NotStored(path.to_string())),
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// The call ends, and frees its thread and its bytes, when the caller gives up.
    async fn on_own_thread<T: Send + 'static>(
        &self,
        call: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let (runtime, (_waiting, given_up)) = (Handle::current(), oneshot::channel::<()>());
        let call = async {
            tokio::select! {
                biased;
                _ = given_up => Err(ArchiveError::Silent),
                outcome = call => Ok(outcome),
            }
        };
        self.threads.run(move || runtime.block_on(call)).await
    }

    pub async fn delete(&self, path: &Path) -> Result<(), ArchiveError> {
        self.check_id().await?;
        self.find(path, self.client.delete(path)).await
    }

    pub async fn list(&self, folder: &Path) -> Result<Entries, ArchiveError> {
        self.check_id().await?;
        let listed = self.client.list_with_delimiter(Some(folder)).await?;
        let name = |path: &Path| path.filename().map(String::from);
        // Consoles and copying tools store an empty `folder/`, which the client lists inside itself.
        let objects = listed.objects.iter().map(|object| &object.location).filter(|path| *path != folder);
        Ok(Entries {
            objects: objects.filter_map(name).collect(),
            folders: listed.common_prefixes.iter().filter_map(name).collect(),
        })
    }

    pub async fn page(
        &self,
        folder: &Path,
        after: &Path,
        count: usize,
    ) -> Result<BTreeSet<Path>, ArchiveError> {
        self.check_id().await?;
        // SeaweedFS leaves objects out if the offset is not inside the folder.
        let objects = match after > folder {
            true => self.client.list_with_offset(Some(folder), after),
            false => self.client.list(Some(folder)),
        };
        let paths = objects.map_ok(|object| object.location);
        Ok(paths.try_filter(|path| ready(path > after)).take(count).try_collect().await?)
    }
}

/// S3 answers so for the Glacier classes and the archive tiers that need a `RestoreObject` before a read.
fn is_cold(error: &Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let mut bodies = causes.filter_map(|cause| cause.downcast_ref::<RetryError>()?.body());
    bodies.any(|body| body.contains("<Code>InvalidObjectState</Code>"))
}

fn within(store: Arc<dyn ObjectStore>, root: &Path) -> Arc<dyn ObjectStore> {
    Arc::new(PrefixStore::new(store, root.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Location,
        store::{Kind, Store},
    };
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        task, time,
    };

    const LARGE: u64 = 2 * BULK_BYTES;
    const TEN_MINUTES: Duration = Duration::from_secs(600);

    /// Gives what `call` has begun, and the connection on which its request has come.
    async fn ask<F: Future<Output: Send> + Send + 'static>(
        call: impl FnOnce(Store) -> F,
    ) -> (task::JoinHandle<F::Output>, TcpStream, TcpListener) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("s3://bucket?endpoint=http://{}&region=none", server.local_addr().unwrap());
        let keys = S3Keys { id: "none".into(), secret: "none".into(), token: None };
        let mut store = Store::open(&Location::parse(&url).unwrap(), Some(&keys)).unwrap();
        let Kind::Bucket(bucket) = &mut store.kind else { unreachable!() };
        bucket.identity = None;
        let call = tokio::spawn(call(store));
        (call, next_request(&server).await, server)
    }

    async fn next_request(server: &TcpListener) -> TcpStream {
        let (mut socket, mut head) = (server.accept().await.unwrap().0, Vec::new());
        while !head.ends_with(b"\r\n\r\n") {
            head.push(socket.read_u8().await.unwrap());
        }
        socket
    }

    async fn large_read(store: Store) -> Result<u64, ArchiveError> {
        Ok(store.read(&"a".into(), 0..LARGE).await?.len() as u64)
    }

    async fn skip(time: Duration) {
        time::pause();
        time::advance(time).await;
        time::resume();
    }

    #[tokio::test]
    async fn a_large_read_that_is_never_answered_ends_within_ten_minutes() {
        let (read, _unanswered, _server) = ask(large_read).await;
        time::pause();
        assert!(time::timeout(TEN_MINUTES, read).await.expect("it waits for an hour").unwrap().is_err());
    }

    #[tokio::test]
    async fn a_large_read_is_made_again_and_may_then_be_slow() {
        let (read, _unanswered, server) = ask(large_read).await;
        skip(READ_SILENCE).await;
        let mut socket =
            time::timeout(READ_SILENCE, next_request(&server)).await.expect("it asked only once");
        let head = format!(
            "HTTP/1.1 206 Partial Content\r\nContent-Length: {LARGE}\r\nContent-Range: bytes 0-{}/{LARGE}\r\n\
             ETag: \"1\"\r\nLast-Modified: Thu, 01 Jan 1970 00:00:00 GMT\r\n\r\n",
            LARGE - 1
        );
        socket.set_nodelay(true).unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        for piece in vec![0; LARGE as usize].chunks(4 << 10) {
            skip(READ_SILENCE / 30).await;
            socket.write_all(piece).await.unwrap();
            time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(read.await.unwrap().unwrap(), LARGE);
    }

    /// `restore` sets no limit of its own.
    #[tokio::test]
    async fn a_large_write_that_is_never_answered_ends_within_ten_minutes() {
        let write = async |store: Store| {
            store.write(&"a".into(), vec![0; LARGE as usize].into(), Existing::Replace).await
        };
        let (write, _unanswered, _server) = ask(write).await;
        skip(TEN_MINUTES).await;
        assert!(time::timeout(READ_SILENCE, write).await.expect("it waits for an hour").unwrap().is_err());
    }
}
