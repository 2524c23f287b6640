//! A log node. Every one keeps frame bodies, and also runs Raft once it is a member.

pub mod offline;

mod ancestry;
mod archiver;
mod arrivals;
mod attendance;
mod config_age;
mod excuses;
mod extracts;
mod feed;
mod guard;
mod keeper;
mod leases;
mod mend;
mod ownership;
mod pacer;
mod presence;
mod priorities;
mod proposer;
pub(crate) mod raft;
mod reach;
mod reconfigure;
mod reports;
mod revocations;
mod roster;
mod routes;
mod scrub;
mod seals;
mod sequence;
mod store;
mod stream;
mod tenure;
mod time;
mod trimmer;
mod trust;
mod voter;

pub use flotilla_archive::{Archive, ArchiveError, S3Keys};

pub use time::CLOCK_TOLERANCE;

use crate::disk::{Disk, FileDisk, Hangs, Watched, memory_of};
use flotilla_log::LogClient;
use flotilla_net::{Node, Router, ServeError};
use flotilla_protocol::{FINALITY_DEPTH, FrameHash, Slot, codec::DecodeError};
use futures::future::BoxFuture;
use keeper::Keeper;
use routes::Shelves;
use std::{io, path::Path, sync::Arc};
use store::Store;
use tokio::{sync::mpsc, task::JoinSet};
use voter::Voter;

/// Why a log node stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Serve(#[from] ServeError),
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    #[error(
        "{file} is corrupt at byte {offset}. If the other log nodes are ready, move this node's directory aside and \
         start it again to copy from them. Keep that directory until this node is ready: it may have the last copies"
    )]
    Corrupt { file: String, offset: u64 },
    #[error("{file} is in version {found} of its format; this release reads version {supported}")]
    Version { file: String, found: char, supported: char },
    #[error("cannot read this node's data, which a later release may have written: {0}")]
    Format(#[from] DecodeError),
    #[error("this node's data is from a cluster with other parameters")]
    OtherCluster,
    #[error("max_unfinal_slots must be over {FINALITY_DEPTH}")]
    Window,
    #[error(
        "every copy of frame {frame} of slot {slot} is lost; put back a log node's disk that has it, or stop every node and \
         run `flotilla restore --replace-log`"
    )]
    BodyLost { slot: Slot, frame: FrameHash },
    #[error(
        "this node's disk has lost frame {0}, which the other voters need from it. Once they serve, start it again. \
         If they do not, move its directory aside first, and keep that until it is ready"
    )]
    OwnBodyLost(FrameHash),
    #[error(
        "the log's last final slot is {finalized}, but {holder} has slot {slot}: the voters' disks are empty or old. \
         Stop every node. Then run `flotilla restore`, or put the newest disks back and move the other voters' \
         directories aside"
    )]
    Behind { finalized: Slot, holder: String, slot: Slot },
    #[error(
        "this network has run before, but the voters' disks are empty. Start them with their earlier data \
         directories, or run `flotilla restore`. To begin again from genesis, remove `run/*.started` in the \
         cluster's directory"
    )]
    SecondGenesis,
    #[error("an empty log does not start a history without checking its archive: {0}")]
    Unchecked(ArchiveError),
    #[error(
        "the voters are not all from one `flotilla restore`; stop every node and restore again, \
         which keeps any log that is not behind. Move a voter's directory aside only if that cannot be run there"
    )]
    MixedRestores,
    #[error(
        "another process has started with this node's key, and has taken its place. Run only one. \
         To use this one instead, stop the other and start this one again"
    )]
    Replaced,
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("Raft stopped: {0}")]
    Raft(String),
    #[error("a task failed: {0}")]
    Task(#[from] tokio::task::JoinError),
}

impl Error {
    fn raft(cause: impl ToString) -> Self {
        Self::Raft(cause.to_string())
    }
}

/// Stops the node from anywhere. The first error wins.
#[derive(Clone)]
pub(crate) struct Halt(pub mpsc::Sender<Error>);

impl Halt {
    pub fn with(&self, error: Error) {
        _ = self.0.try_send(error);
    }
}

/// Sizes that tests shrink, to reach rare paths often.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A file of bodies is closed at this length.
    pub segment_bytes: u64,
    /// Raft takes a snapshot after this many entries.
    pub snapshot_entries: u64,
    /// Bodies may not use this much of the disk, which leaves room for Raft.
    pub reserve_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { segment_bytes: 64 << 20, snapshot_entries: 4096, reserve_bytes: 256 << 20 }
    }
}

/// What a log node needs of its machine, other than the network.
#[derive(Clone)]
pub struct Host {
    pub disk: Arc<dyn Disk>,
    pub archive: Option<Archive>,
    /// False where the config's chain nodes are stand-ins, which voters must not wait for.
    pub has_chain_nodes: bool,
    /// The machine knows that the network has run, so a log that is still at genesis must not serve.
    pub has_started: bool,
    pub tuning: Tuning,
}

impl Host {
    /// The node's data directory and the cluster's archive.
    pub async fn of(node: &Node) -> Result<Self, Error> {
        Self::with_memory(node, &memory_of(&node.data_dir)?).await
    }

    /// The same with another file for [what a reboot forgets](Disk::remember).
    pub async fn with_memory(node: &Node, memory: &Path) -> Result<Self, Error> {
        Ok(Self {
            archive: Archive::listed(&node.cluster.archives, &node.cluster.params)?,
            has_chain_nodes: true,
            has_started: false,
            disk: Arc::new(FileDisk::open(&offline::folder(&node.data_dir)).await?.with_memory(memory)),
            tuning: Tuning::default(),
        })
    }
}

/// Runs a log node. It returns only on a fatal error.
pub async fn run(node: Node) -> Result<(), Error> {
    run_on(&node, Host::of(&node).await?, |router| node.serve(router)).await
}

/// Runs a log node on any disk, answering requests however `serve` does.
pub async fn run_on<F>(node: &Node, host: Host, serve: impl FnOnce(Router) -> F + Send) -> Result<(), Error>
where
    F: Future<Output = Result<(), ServeError>> + Send,
{
    boxed(node, host, Box::new(|router| Box::pin(serve(router)))).await
}

type Serve<'a> = Box<dyn FnOnce(Router) -> BoxFuture<'a, Result<(), ServeError>> + Send + 'a>;

/// Not generic and not `async`, so that this crate compiles the future, and its callers do not.
fn boxed<'a>(node: &'a Node, host: Host, serve: Serve<'a>) -> BoxFuture<'a, Result<(), Error>> {
    Box::pin(start(node, host, serve))
}

async fn start(node: &Node, host: Host, serve: Serve<'_>) -> Result<(), Error> {
    if node.cluster.params.max_unfinal_slots <= FINALITY_DEPTH {
        return Err(Error::Window);
    }
    let hangs = Hangs::default();
    let host = Host { disk: Arc::new(Watched { disk: host.disk, hangs: hangs.clone() }), ..host };
    let (halt, mut halted) = mpsc::channel(1);
    let cache_bytes = (node.spec.cache_mib as usize) << 20;
    let store =
        Arc::new(Store::open(host.disk.clone(), cache_bytes, &host.tuning, Halt(halt.clone())).await?);
    let log = LogClient::of(node);
    log.report_round_trips();
    let (voter, running) =
        Voter::open(node, &host, store.clone(), log.clone(), hangs.clone(), Halt(halt)).await?;
    let shelves = Arc::new(Shelves {
        node: node.clone(),
        archive: host.archive.clone(),
        unmended: Default::default(),
        unarchived: Default::default(),
        may_write_archive: false.into(),
        votes: false.into(),
        arrivals: Default::default(),
        extracts: Default::default(),
        voter: voter.clone(),
        assembler: Default::default(),
        pacer: pacer::Pacer::new(),
        store,
        log,
    });
    let ancestry = |archive| ancestry::Ancestry::new(archive, voter.feed.clone(), shelves.store.clone());
    let ancestry = host.archive.clone().map(ancestry).map(Arc::new);
    let router = raft::routes(routes::of_store(Router::new(), shelves.clone()), &voter);
    let router = stream::routes(router, &voter);
    let router = routes::of_voter(router, voter.clone(), shelves.clone(), ancestry.clone());
    let mut tasks = JoinSet::new();
    tasks.spawn(running);
    if let Some((archive, ancestry)) = host.archive.clone().zip(ancestry) {
        let mender = mend::Mender { node: node.clone(), log: shelves.log.clone() };
        tasks.spawn(scrub::run(archive, ancestry, mender, shelves.clone()));
    }
    tasks.spawn(Keeper::new(node.clone(), shelves, voter, hangs).run());
    tokio::select! {
        biased;
        Some(error) = halted.recv() => Err(error),
        Some(ended) = tasks.join_next() => ended?,
        ended = serve(router) => Ok(ended?),
    }
}
