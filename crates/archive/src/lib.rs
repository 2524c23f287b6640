//! A network's final records and snapshots, in one or two archives. Each is a directory or an S3-compatible store.
//!
//! | Object | Holds |
//! |---|---|
//! | `id` | random text from [`init`]. An archive is used only while this matches the `id` in its URL |
//! | `imported/` | a copy of the state that the network began with, if that was imported |
//! | `<genesis hash>/<slot>.record` | a final record |
//! | `<genesis hash>/<slot>.stranded-<hash>` | what was set aside or mended |
//! | `<genesis hash>/shards/` | chain nodes' objects |
//! | `<genesis hash>/shards/anchors/` | a copy of every 256th record's header |
//! | `<genesis hash>/salvage/` | what runs of `flotilla restore` leave for each other |
//! | `<genesis hash>/tokens/` | each log node's last [`Token`], in a directory |
//!
//! A write succeeds once every archive has it, and a read needs any one. Only pruning removes bytes, or replaces them, before
//! their copy has been read back. Those that cannot be read get another name.

mod anchor;
mod error;
mod folder;
mod init;
mod listing;
mod location;
mod objects;
mod record;
mod removal;
mod salvage;
mod store;
mod survey;
mod token;

pub use error::{ArchiveError, Finding};
pub use folder::Folder;
pub use init::{init, init_directory};
pub use location::{Location, S3Keys, check_distinct};
pub use objects::{ObjectScrub, ObjectState, object_names, readable_names};
pub use record::Stranded;
pub use removal::retired_name;
pub use store::Entries;
pub use token::Token;

use flotilla_protocol::{Params, RecordHeader, cluster::Cluster};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use object_store::{ObjectStore, path::Path};
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use store::Store;
use tokio::time::sleep;

/// How many slots may be on their way to the archive. So fewer than this are missing below its newest.
pub const ARCHIVE_AHEAD: usize = 32;
/// No call to an archive takes longer.
pub const BULK_TIMEOUT: Duration = Duration::from_secs(3600);
/// More bytes than this are too many to hash or copy on an async thread.
const BULK_BYTES: u64 = 256 << 10;
/// A read that has waited this long for one archive goes to the other as well.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// All of a network's archives, or one of them.
#[derive(Clone)]
pub struct Archive {
    /// Never empty.
    stores: Vec<Arc<Store>>,
    /// The network's folder in each.
    folder: Path,
    /// The store that answered the last read.
    preferred: Arc<AtomicUsize>,
}

impl Archive {
    /// Those in the cluster's config, with the keys in the environment.
    pub fn of(cluster: &Cluster) -> Result<Option<Self>, ArchiveError> {
        Self::listed(&cluster.archives, &cluster.params)
    }

    /// The same, from the config's URLs.
    pub fn listed(urls: &[String], params: &Params) -> Result<Option<Self>, ArchiveError> {
        (!urls.is_empty()).then(|| Self::open(urls, S3Keys::from_env(), params)).transpose()
    }

    /// Each URL must have an id. S3 is used with the given keys only. Nothing need be reachable yet.
    pub fn open(urls: &[String], keys: Option<S3Keys>, params: &Params) -> Result<Self, ArchiveError> {
        let locations = Location::parse_all(urls)?;
        check_distinct(&locations)?;
        let open = |location: Location| match location.id {
            None => Err(ArchiveError::NoIdInConfig(location.name)),
            Some(_) => Store::open(&location, keys.as_ref()).map(Arc::new),
        };
        Ok(Self::in_stores(locations.into_iter().map(open).collect::<Result<_, _>>()?, params))
    }

    /// For a store in this process, which cannot be mistaken for another and so has no id.
    pub fn new(store: Arc<dyn ObjectStore>, root: Path, params: &Params) -> Self {
        Self::in_stores(vec![Store::in_process(store, root).into()], params)
    }

    fn in_stores(stores: Vec<Arc<Store>>, params: &Params) -> Self {
        assert!(!stores.is_empty(), "a write to no archive would succeed");
        let folder = format!("{:x}", RecordHeader::genesis(params).hash()).into();
        Self { stores, folder, preferred: Arc::default() }
    }

    /// Each archive alone, in the config's order.
    pub fn copies(&self) -> Vec<Self> {
        let alone =
            |store| Self { stores: vec![store], folder: self.folder.clone(), preferred: Arc::default() };
        self.stores.iter().cloned().map(alone).collect()
    }

    /// Fails unless every archive answers with its id.
    pub async fn check_id(&self) -> Result<(), ArchiveError> {
        self.on_each(Store::check_id).await.map(drop)
    }

    /// One archive's failure does not cut the other's call short.
    async fn on_each<'a, T, F>(&'a self, call: impl Fn(&'a Store) -> F) -> Result<Vec<T>, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        let calls = Vec::from_iter(self.stores.iter().map(|store| call(store)));
        join_all(calls).await.into_iter().collect()
    }

    /// The first success. The failure is a loss only if it is one in every archive.
    async fn on_any<'a, T, F>(&'a self, read: impl Fn(&'a Store) -> F) -> Result<T, ArchiveError>
    where
        F: Future<Output = Result<T, ArchiveError>>,
    {
        let first = self.preferred.load(Relaxed);
        let mut untried = (first..self.stores.len()).chain(0..first).peekable();
        let (mut reads, mut failure) = (FuturesUnordered::new(), None::<ArchiveError>);
        loop {
            if let Some(place) = untried.next() {
                let read = read(&self.stores[place]);
                reads.push(async move { (place, read.await) });
            }
            let ended = tokio::select! {
                biased;
                ended = reads.next() => ended,
                () = sleep(HEDGE_DELAY), if untried.peek().is_some() => continue,
            };
            match ended {
                Some((place, Ok(found))) => {
                    self.preferred.store(place, Relaxed);
                    return Ok(found);
                }
                Some((_, Err(error))) => {
                    let both = failure.into_iter().chain([error]);
                    failure = both.min_by_key(|error| (error.finding(), error.is_cold()));
                }
                None => return Err(failure.expect("some archive was tried")),
            }
        }
    }
}

impl fmt::Display for Archive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.stores.iter().map(|store| &*store.name)).join(" and "))
    }
}

/// Does work on so many bytes, off the async threads if they are many.
async fn compute<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ArchiveError> {
    Ok(if bytes > BULK_BYTES { tokio::task::spawn_blocking(work).await? } else { work() })
}

/// The hash that ends an object's name.
async fn hash_name(bytes: &bytes::Bytes) -> Result<String, ArchiveError> {
    let bytes = bytes.clone();
    compute(bytes.len() as u64, move || format!("{:x}", flotilla_protocol::codec::hash_bytes(&bytes))).await
}
