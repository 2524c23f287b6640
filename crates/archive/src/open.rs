//! From an archive's URL to its store.

use super::{
    Archive, ArchiveError, BULK_TIMEOUT,
    volume::{FSTAB, MOUNT_TABLE, Volume},
};
use flotilla_protocol::{Params, RecordHeader, cluster::Cluster};
use object_store::{
    ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
};
use std::{env, sync::Arc, time::Duration};
use url::Url;

/// How long a large read waits for its next byte.
const READ_SILENCE: Duration = Duration::from_secs(60);

/// The keys to an S3-compatible store.
pub struct S3Keys {
    pub id: String,
    pub secret: String,
    /// Comes with temporary keys.
    pub token: Option<String>,
}

impl S3Keys {
    fn from_env() -> Option<Self> {
        Some(Self {
            id: env::var("AWS_ACCESS_KEY_ID").ok()?,
            secret: env::var("AWS_SECRET_ACCESS_KEY").ok()?,
            token: env::var("AWS_SESSION_TOKEN").ok().filter(|token| !token.is_empty()),
        })
    }
}

impl Archive {
    /// The one in the cluster's config, with the keys in the environment.
    pub fn of(cluster: &Cluster) -> Result<Option<Self>, ArchiveError> {
        cluster.archive.as_ref().map(|url| Self::open(url, S3Keys::from_env(), &cluster.params)).transpose()
    }

    /// `url` is `file:///DIR` or `s3://BUCKET/PREFIX`, with optional `?endpoint=URL&region=NAME`.
    /// S3 is used with the given keys only: nothing looks for others. The store need not be reachable yet.
    pub fn open(url: &str, keys: Option<S3Keys>, params: &Params) -> Result<Self, ArchiveError> {
        let unusable = |cause: &dyn std::fmt::Display| ArchiveError::Url(format!("{url}: {cause}"));
        let parsed = Url::parse(url).map_err(|error| unusable(&error))?;
        let ([store, bulk, bulk_reader], directory): ([Arc<dyn ObjectStore>; 3], _) = match parsed.scheme() {
            "file" => {
                let directory = parsed.to_file_path().map_err(|()| unusable(&"it must be file:///DIR"))?;
                let store = Arc::new(LocalFileSystem::new().with_fsync(true));
                ([store.clone(), store.clone(), store], Some(directory))
            }
            "s3" => {
                let keys = keys.ok_or(ArchiveError::Credentials)?;
                let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
                let mut builder = AmazonS3Builder::new()
                    .with_bucket_name(parsed.host_str().ok_or_else(|| unusable(&"it names no bucket"))?)
                    .with_access_key_id(keys.id)
                    .with_secret_access_key(keys.secret)
                    .with_retry(retry.clone());
                builder = keys.token.into_iter().fold(builder, AmazonS3Builder::with_token);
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
                let limited = |builder: &AmazonS3Builder, key, limit: Duration| {
                    builder
                        .clone()
                        .with_config(AmazonS3ConfigKey::Client(key), format!("{}s", limit.as_secs()))
                };
                let bulk = limited(&builder, ClientConfigKey::Timeout, BULK_TIMEOUT);
                let reader = limited(&bulk, ClientConfigKey::ReadTimeout, READ_SILENCE)
                    .with_retry(RetryConfig { retry_timeout: BULK_TIMEOUT, ..retry });
                ([Arc::new(builder.build()?), Arc::new(bulk.build()?), Arc::new(reader.build()?)], None)
            }
            _ => return Err(unusable(&"it must start with file:// or s3://")),
        };
        let folders: Vec<_> = parsed.path().split('/').filter(|folder| !folder.is_empty()).collect();
        let root = Path::from_url_path(folders.join("/")).map_err(|error| unusable(&error))?;
        let volume =
            directory.map(|directory| Volume::new(directory, MOUNT_TABLE.into(), FSTAB.into()).into());
        Ok(Self { bulk, bulk_reader, volume, own_thread: true, ..Self::new(store, root, params) })
    }

    /// Uses no thread of its own, which suits a simulation.
    pub fn new(store: Arc<dyn ObjectStore>, root: Path, params: &Params) -> Self {
        let prefix = root.clone().join(format!("{:x}", RecordHeader::genesis(params).hash()));
        Self {
            bulk: store.clone(),
            bulk_reader: store.clone(),
            store,
            root,
            prefix,
            volume: None,
            own_thread: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::BULK_BYTES, *};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        task, time,
    };

    const LARGE: u64 = 2 * BULK_BYTES;
    const TEN_MINUTES: Duration = Duration::from_secs(600);

    /// Gives what `call` has begun, and the connection on which its request has come.
    async fn ask<F: Future<Output: Send> + Send + 'static>(
        call: impl FnOnce(Archive) -> F,
    ) -> (task::JoinHandle<F::Output>, TcpStream, TcpListener) {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("s3://bucket?endpoint=http://{}&region=none", server.local_addr().unwrap());
        let keys = S3Keys { id: "none".into(), secret: "none".into(), token: None };
        let call = tokio::spawn(call(Archive::open(&url, Some(keys), &Params::default()).unwrap()));
        (call, next_request(&server).await, server)
    }

    async fn next_request(server: &TcpListener) -> TcpStream {
        let (mut socket, mut head) = (server.accept().await.unwrap().0, Vec::new());
        while !head.ends_with(b"\r\n\r\n") {
            head.push(socket.read_u8().await.unwrap());
        }
        socket
    }

    async fn large_read(archive: Archive) -> Result<u64, ArchiveError> {
        Ok(archive.read_range(1, 0..LARGE).await?.len() as u64)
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
    #[should_panic(expected = "N216:")]
    async fn known_n216_a_large_write_that_is_never_answered_ends_within_ten_minutes() {
        let leave = async |archive: Archive| archive.leave("remains", 1, &vec![0u8; LARGE as usize]).await;
        let (write, _unanswered, _server) = ask(leave).await;
        time::pause();
        assert!(time::timeout(TEN_MINUTES, write).await.is_ok(), "N216: it waits for an hour");
    }
}
