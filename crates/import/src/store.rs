//! The imported chains at one URL.

use crate::{Error, Manifest, Result, manifest::Piece};
use alloy_primitives::B256;
use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use flotilla_archive::{Archive, ArchiveError, Entries, Folder, S3Keys};
use flotilla_protocol::{Chain, codec};
use futures::{
    StreamExt, TryFutureExt,
    executor::{block_on, block_on_stream},
    future::{BoxFuture, join_all},
    stream,
};
use std::{
    collections::{BTreeMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{runtime::Handle, task::coop::unconstrained, time::sleep};

const TOP: &str = "imported";
const NEWEST: &str = "newest";
const UNFINISHED: &str = "unfinished";
const NOT_UNFINISHED: &str = "no\n";
/// Each reader or writer has this many objects on their way.
pub const OBJECTS_AT_ONCE: usize = 4;
/// An hour's work outlasts a store's restart: these retries take about half a minute.
const RETRIES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(250)).with_max_times(7);

pub type Started<T> = BoxFuture<'static, Result<T>>;

#[derive(Clone)]
pub struct Store {
    folder: Arc<Folder>,
    /// The network's archives.
    copies: Arc<[Folder]>,
    /// Which of all those gave the last object.
    preferred: Arc<AtomicUsize>,
    runtime: Handle,
}

/// One that a network needs.
pub struct Object {
    name: String,
    hash: B256,
}

fn name_of(chain: Chain, object: &str) -> String {
    format!("{TOP}/{chain}/{object}")
}

fn leaves_name(chain: Chain, hash: B256) -> String {
    name_of(chain, &format!("leaves/{hash:x}"))
}

fn manifest_name(chain: Chain, hash: B256) -> String {
    name_of(chain, &format!("manifests/{hash:x}"))
}

impl Store {
    /// Contacts nothing.
    pub fn open(url: &str, keys: Option<S3Keys>) -> Result<Self> {
        let (folder, preferred) = (Folder::open(url, keys)?.into(), Arc::default());
        Ok(Self { folder, copies: [].into(), preferred, runtime: Handle::current() })
    }

    /// The same, with the copies in these archives.
    pub fn copied_to(self, archive: &Archive) -> Self {
        Self { copies: archive.roots().into(), ..self }
    }

    /// The work begins at once, and any thread may wait for it.
    fn start<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Started<T> {
        // A caller that blocks inside the runtime never yields to it, so its budget of polls would not be renewed.
        let task = unconstrained(self.runtime.spawn(work));
        Box::pin(async { task.await.map_err(ArchiveError::from)? })
    }

    fn lost(&self, object: String, fault: &'static str) -> Error {
        Error::Lost { object, fault, store: self.folder.name().into() }
    }

    fn get(&self, name: String, hash: B256) -> Started<Bytes> {
        let this = self.clone();
        self.start(async move {
            let may_pass = |error: &Error| matches!(error, Error::Store(cause) if cause.may_pass());
            (|| this.get_from_any(&name, hash)).retry(RETRIES).sleep(sleep).when(may_pass).await
        })
    }

    async fn get_from(folder: &Folder, name: &str, hash: B256) -> Result<Bytes> {
        let lost = |fault| Error::Lost { object: name.into(), fault, store: folder.name().into() };
        match folder.get(name).await {
            Ok(bytes) if codec::hash_bytes(&bytes) == hash => Ok(bytes),
            Ok(_) => Err(lost("damaged")),
            Err(error) if error.is_not_found() => Err(lost("missing")),
            Err(error) => Err(error.into()),
        }
    }

    /// The failure is that of its own folder, since this machine need not reach the archives.
    async fn get_from_any(&self, name: &str, hash: B256) -> Result<Bytes> {
        let (first, mut failure) = (self.preferred.load(Relaxed), None);
        for place in (first..=self.copies.len()).chain(0..first) {
            let folder = place.checked_sub(1).map_or(&*self.folder, |place| &self.copies[place]);
            match Self::get_from(folder, name, hash).await {
                Ok(bytes) => {
                    self.preferred.store(place, Relaxed);
                    return Ok(bytes);
                }
                Err(error) => failure = failure.or((place == 0).then_some(error)),
            }
        }
        Err(failure.expect("its own folder was tried"))
    }

    /// All of the import that has this manifest.
    pub fn objects(&self, chain: Chain, hash: B256) -> Result<Vec<Object>> {
        let pieces = self.manifest(chain, hash)?.parts.into_iter().flat_map(|part| part.pieces);
        let leaves = pieces.map(|Piece { hash, .. }| Object { name: leaves_name(chain, hash), hash });
        Ok(leaves.chain([Object { name: manifest_name(chain, hash), hash }]).collect())
    }

    /// Reads an object in each archive, and writes it where it is not whole. Gives its size, and how often it wrote.
    /// Unlike the other calls, it does not block.
    pub async fn mend(&self, Object { name, hash }: &Object) -> Result<(usize, u64)> {
        let mend = async |copy: &Folder| match Self::get_from(copy, name, *hash).await {
            Err(Error::Lost { .. } | Error::Store(ArchiveError::BadSector(_))) => {
                let bytes = self.get_from_any(name, *hash).await?;
                Ok((bytes.len(), copy.put(name, bytes).await.map(|()| 1)?))
            }
            whole => Ok((whole?.len(), 0)),
        };
        let outcomes: Vec<Result<_>> = join_all(Vec::from_iter(self.copies.iter().map(mend))).await;
        outcomes.into_iter().try_fold((0, 0), |(_, sum), it| it.map(|(size, writes)| (size, sum + writes)))
    }

    fn put(&self, name: String, bytes: Bytes) -> Started<()> {
        let folder = self.folder.clone();
        self.start(async move {
            Ok((|| folder.put(&name, bytes.clone()))
                .retry(RETRIES)
                .sleep(sleep)
                .when(ArchiveError::may_pass)
                .await?)
        })
    }

    fn once<T: Send + 'static, F>(&self, call: impl FnOnce(Arc<Folder>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ArchiveError>> + Send + 'static,
    {
        block_on(self.start(call(self.folder.clone()).err_into()))
    }

    fn list(&self, name: String) -> Result<Entries> {
        self.once(async move |folder| folder.list(&name).await)
    }

    /// Marks the chain, so that no network is planned without it. Says whether it was marked already.
    pub(crate) fn begin(&self, chain: Chain) -> Result<bool> {
        let was_begun = self.is_marked(chain, &self.list(format!("{TOP}/{chain}"))?.objects)?;
        block_on(self.put(name_of(chain, UNFINISHED), "\n".into())).map(|()| was_begun)
    }

    fn is_marked(&self, chain: Chain, objects: &[String]) -> Result<bool> {
        Ok(objects.iter().any(|name| name == UNFINISHED)
            && self.once(async move |folder| folder.get(&name_of(chain, UNFINISHED)).await)?
                != NOT_UNFINISHED)
    }

    /// The keys need no right to delete.
    pub(crate) fn unmark(&self, chain: Chain) -> Result<()> {
        self.once(async move |folder| folder.delete(&name_of(chain, UNFINISHED)).await)
            .or_else(|_| block_on(self.put(name_of(chain, UNFINISHED), NOT_UNFINISHED.into())))
    }

    pub(crate) fn put_leaves(&self, chain: Chain, hash: B256, bytes: Bytes) -> Started<()> {
        self.put(leaves_name(chain, hash), bytes)
    }

    /// All its leaves must be stored.
    pub(crate) fn finish(&self, chain: Chain, hash: B256, bytes: Vec<u8>) -> Result<()> {
        block_on(self.put(manifest_name(chain, hash), bytes.into()))?;
        block_on(self.put(name_of(chain, NEWEST), format!("{hash}\n").into()))?;
        self.unmark(chain)
    }

    pub fn manifest(&self, chain: Chain, hash: B256) -> Result<Manifest> {
        Ok(codec::decode(&block_on(self.get(manifest_name(chain, hash), hash))?)?)
    }

    /// Each chain's newest import, with its hash. Fails unless all have finished and have all their objects.
    pub fn newest(&self) -> Result<BTreeMap<Chain, (B256, Manifest)>> {
        let mut chains = BTreeMap::new();
        for chain in self.list(TOP.into())?.folders.iter().filter_map(|name| name.parse::<Chain>().ok()) {
            let Entries { objects, folders } = self.list(format!("{TOP}/{chain}"))?;
            let is_marked = self.is_marked(chain, &objects)?;
            if !is_marked && objects.iter().all(|name| name == UNFINISHED) && folders.is_empty() {
                continue;
            }
            if is_marked || !objects.iter().any(|name| name == NEWEST) {
                return Err(Error::Unfinished(chain));
            }
            let text = self.once(async move |folder| folder.get(&name_of(chain, NEWEST)).await)?;
            let hash = String::from_utf8_lossy(&text).trim().parse();
            let hash = hash.map_err(|_| self.lost(name_of(chain, NEWEST), "damaged"))?;
            let manifest = self.manifest(chain, hash)?;
            let stored = HashSet::<String>::from_iter(self.list(name_of(chain, "leaves"))?.objects);
            let mut pieces = manifest.parts.iter().flat_map(|part| &part.pieces);
            if let Some(lost) = pieces.find(|piece| !stored.contains(&format!("{:x}", piece.hash))) {
                return Err(self.lost(leaves_name(chain, lost.hash), "missing"));
            }
            chains.insert(chain, (hash, manifest));
        }
        if chains.is_empty() { Err(Error::Empty(self.folder.name().into())) } else { Ok(chains) }
    }

    /// Each is checked against its hash. Nothing is fetched before the first is asked for.
    pub(crate) fn leaves(
        &self,
        chain: Chain,
        pieces: Vec<Piece>,
    ) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let this = self.clone();
        let get = move |Piece { hash, .. }| this.get(leaves_name(chain, hash), hash);
        block_on_stream(stream::iter(pieces).map(get).buffered(OBJECTS_AT_ONCE))
    }
}
