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
use std::{env, sync::Arc};
use url::Url;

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
        let ([store, bulk], directory): ([Arc<dyn ObjectStore>; 2], _) = match parsed.scheme() {
            "file" => {
                let directory = parsed.to_file_path().map_err(|()| unusable(&"it must be file:///DIR"))?;
                let store = Arc::new(LocalFileSystem::new().with_fsync(true));
                ([store.clone(), store], Some(directory))
            }
            "s3" => {
                let keys = keys.ok_or(ArchiveError::Credentials)?;
                let mut builder = AmazonS3Builder::new()
                    .with_bucket_name(parsed.host_str().ok_or_else(|| unusable(&"it names no bucket"))?)
                    .with_access_key_id(keys.id)
                    .with_secret_access_key(keys.secret)
                    .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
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
                let timeout = format!("{}s", BULK_TIMEOUT.as_secs());
                let bulk =
                    builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
                ([Arc::new(builder.build()?), Arc::new(bulk.build()?)], None)
            }
            _ => return Err(unusable(&"it must start with file:// or s3://")),
        };
        let folders: Vec<_> = parsed.path().split('/').filter(|folder| !folder.is_empty()).collect();
        let root = Path::from_url_path(folders.join("/")).map_err(|error| unusable(&error))?;
        let volume =
            directory.map(|directory| Volume::new(directory, MOUNT_TABLE.into(), FSTAB.into()).into());
        Ok(Self { bulk, volume, own_thread: true, ..Self::new(store, root, params) })
    }

    /// Uses no thread of its own, which suits a simulation.
    pub fn new(store: Arc<dyn ObjectStore>, root: Path, params: &Params) -> Self {
        let prefix = root.clone().join(format!("{:x}", RecordHeader::genesis(params).hash()));
        Self { bulk: store.clone(), store, root, prefix, volume: None, own_thread: false }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::BULK_BYTES, *};
    use std::{pin::pin, time::Duration};
    use tokio::{io::AsyncReadExt, net::TcpListener, time};

    /// `restore` sets no limit of its own.
    #[tokio::test]
    #[should_panic(expected = "N216:")]
    async fn known_n216_a_large_read_that_is_never_answered_ends_within_ten_minutes() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("s3://bucket?endpoint=http://{}&region=none", server.local_addr().unwrap());
        let keys = S3Keys { id: "none".into(), secret: "none".into(), token: None };
        let archive = Archive::open(&url, Some(keys), &Params::default()).unwrap();
        let mut read = pin!(archive.read_range(1, 0..2 * BULK_BYTES));
        let asked = async {
            let (mut socket, _) = server.accept().await.unwrap();
            socket.read_u8().await.map(|_| socket).unwrap()
        };
        let _unanswered = tokio::select! {
            socket = asked => socket,
            ended = &mut read => panic!("it never asked: {ended:?}"),
        };
        time::pause();
        assert!(time::timeout(Duration::from_secs(600), read).await.is_ok(), "N216: it waits for an hour");
    }
}
