//! How every other role uses the log.

mod abandoned;
mod appender;
mod budget;
mod chosen;
mod confirmed;
mod contacts;
mod early;
mod extracts;
mod follower;
mod health;
mod lag;
mod leader;
mod lineage;
mod notices;
pub mod objects;
mod peak;
mod placement;
mod read;
mod reconfigure;
mod records;
mod replay;
mod settings;
mod spread;
mod stores;
mod time;
mod vouch;

pub use appender::{AppendError, Appender};
pub use confirmed::Confirmed;
pub use contacts::Contacts;
pub use follower::{Follower, Select};
pub use leader::ATTEMPT_TIMEOUT;
pub use lineage::OtherHistory;
pub(crate) use lineage::TELL_INTERVAL;
pub use read::ask_for_body;
pub use reconfigure::ChangeError;
pub use records::RecordReader;
pub use settings::Change;
pub use stores::{crossing_time, patience};
pub use vouch::Unserved;

use crate::{
    cache::BodyCache,
    ledger::{Applied, Command, Rejection, Status},
    messages::{
        GetBody, GetCommitted, GetStatus, GetWork, IDLE_POLL, ItemPlace, ListStores, LogNodes, Propose,
        Reached, ToVoters, Work, Workload,
    },
    rounds::Rounds,
};
use alloy_primitives::Bytes;
use flotilla_net::{Alarm, Network, Node, Refusal, Roster, Router};
use flotilla_probe::{Step, step, threshold};
use flotilla_protocol::{
    Epoch, Lease, RecordHash, Reorg, Slot, Verdict,
    cluster::{Cluster, ClusterSettings, Role},
};
use futures::future::join;
use std::{sync::Arc, time::Duration};
use tokio::sync::SetOnce;

const READS_AT_ONCE: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// After trying for a few seconds. A command may or may not have taken effect.
    #[error("the settlement log is not answering")]
    Unavailable,
    #[error("{0}")]
    Refused(Rejection),
    #[error("{0}")]
    Denied(Refusal),
    #[error("the log has no such frame or record on its current branch")]
    NotFound,
    #[error("no node of the log has a frame's body")]
    Lost,
    #[error(
        "no voter can read the record of slot {0}: the archive is down, or that record is damaged or moved off"
    )]
    Unreadable(flotilla_protocol::Slot),
    #[error("the log returned data that does not match its hash")]
    Corrupt,
    #[error("cannot use the archive: {0}")]
    Archive(String),
    #[error("shards/{0} in the archive is missing or damaged")]
    ObjectLost(String),
}

/// Cheap to clone. Calls find the leader themselves, and retry through elections.
#[derive(Clone)]
pub struct LogClient(pub Arc<Inner>);

pub struct Inner {
    pub leader: leader::Leader,
    pub stores: stores::Stores,
    pub contacts: Arc<Contacts>,
    cluster: Arc<ClusterSettings>,
    /// This node's, as its config gives them.
    cores: u16,
    /// On a builder, the bodies that it has appended or fetched and that are not final. Elsewhere, none.
    unfinal: parking_lot::Mutex<BodyCache>,
    reads: Rounds<Result<Reached, LogError>>,
    is_builder: bool,
    confirmations: parking_lot::Mutex<confirmed::Confirmations>,
    pushed_status: tokio::sync::watch::Sender<Option<Status>>,
    /// The newest of the [early frames](LogClient::early_frames).
    arrivals: tokio::sync::watch::Sender<std::sync::Weak<flotilla_protocol::Frame>>,
    other_history: SetOnce<OtherHistory>,
    alarm: Alarm,
    /// How many nodes have this one's role. `None` for the operator.
    peers: Option<usize>,
    reporting: std::sync::Once,
    /// To each voter, as last [measured](health).
    pub round_trips: parking_lot::Mutex<ToVoters>,
}

impl LogClient {
    /// For a process that is no node. Panics if the cluster has no voting log node.
    pub fn new(network: &Network, config: Arc<Cluster>) -> Self {
        network.roster.start_from(&config);
        Self::with(network, config.settings().into())
    }

    pub fn of(node: &Node) -> Self {
        Self::with(&node.net, node.cluster.clone())
    }

    pub fn roster(&self) -> &Roster {
        &self.0.contacts.0.roster
    }

    fn with(network: &Network, cluster: Arc<ClusterSettings>) -> Self {
        let contacts = Arc::new(Contacts(network.clone()));
        let stores = stores::Stores::new(network.clone(), &LogNodes::of(&network.roster.founders()));
        let own = network.roster.get(network.name());
        let own = own.as_ref();
        let builder = own.filter(|node| node.role == Role::Builder);
        Self(Arc::new(Inner {
            unfinal: BodyCache::new(builder.map_or(0, |node| (node.cache_mib as usize) << 19)).into(),
            peers: network
                .role()
                .is_some()
                .then(|| own.map_or(1, |node| network.roster.with_role(node.role).len())),
            reporting: std::sync::Once::new(),
            round_trips: Default::default(),
            leader: leader::Leader::new(contacts.clone()),
            stores,
            contacts,
            cores: own.map_or(1, |node| node.threads as u16),
            reads: Rounds::new(READS_AT_ONCE),
            is_builder: builder.is_some(),
            confirmations: Default::default(),
            pushed_status: Default::default(),
            arrivals: Default::default(),
            other_history: SetOnce::new(),
            alarm: network.alarm.clone(),
            cluster,
        }))
    }

    /// For builders: lets log nodes that have lost a body get it back from this client's memory.
    pub fn serve_bodies(&self, router: Router) -> Router {
        let log = self.clone();
        router.route_role(Role::Log, move |_, GetBody(hash)| {
            std::future::ready(Ok(log.0.unfinal.lock().get(&hash).map(|body| body.packed)))
        })
    }

    /// Whoever keeps what it learns from this must also watch [`Self::other_history`].
    pub fn follow(&self, select: Select) -> Follower {
        self.report_round_trips();
        Follower::start(self.clone(), select, false)
    }

    /// For gateways: the same, but a frame or a seal comes as soon as a stream has chosen it. It then leaves the index
    /// where it was, and a heartbeat later takes its place.
    pub fn follow_ahead(&self, select: Select) -> Follower {
        self.report_round_trips();
        Follower::start(self.clone(), select, true)
    }

    /// For builders. Takes the epoch after `current`, or fails with [`Rejection::Fenced`] if that is no longer
    /// current. The tip is settled once a follower reaches the new epoch's event.
    pub async fn take_epoch(&self, current: Epoch) -> Result<Lease, LogError> {
        // Its first appender must know which disks are full.
        let taking = self.propose(Command::TakeEpoch { current, nonce: rand::random() });
        match join(self.log_nodes(), taking).await.1? {
            Applied::Leased(lease) => Ok(lease).inspect(|lease| step(Step::Leased(lease.epoch))),
            _ => Err(LogError::Corrupt),
        }
    }

    /// For the holder of `epoch`.
    pub fn appender(&self, epoch: Epoch) -> Appender {
        self.appender_coding_from(epoch, threshold(spread::SMALLEST_CODED))
    }

    /// The same, with another least size for bodies that go in coded shares.
    pub fn appender_coding_from(&self, epoch: Epoch, bytes: usize) -> Appender {
        Appender::start(self.clone(), epoch, bytes)
    }

    /// Linearizable with the ledger, which a stream's items reach a moment after their receipts.
    pub async fn status(&self) -> Result<Status, LogError> {
        self.0.leader.call(&GetStatus, Duration::ZERO).await
    }

    /// Sent on at each push to a follower of records. It may be a second or two old, and does not name the leader.
    pub fn pushed_status(&self) -> tokio::sync::watch::Receiver<Option<Status>> {
        self.0.pushed_status.subscribe()
    }

    /// A [`Select::Frames`] follower that has come this far has seen everything, bar heartbeats, that was committed or
    /// had a receipt before this call. Concurrent callers share one round trip.
    pub async fn committed(&self) -> Result<Reached, LogError> {
        let round = self.0.reads.join(|| {
            let log = self.clone();
            async move { log.0.leader.call(&GetCommitted, Duration::ZERO).await }
        });
        let answer = tokio::time::timeout(leader::GIVE_UP_AFTER, round).await;
        answer.ok().flatten().unwrap_or(Err(LogError::Unavailable))
    }

    /// For the operator. Drops the newest `depth` records and the open slot. `first` leads the new branch.
    pub async fn reorg(&self, depth: u64, first: Vec<Bytes>) -> Result<Arc<Reorg>, LogError> {
        let branch = self.status().await?.branch;
        match self.propose(Command::Reorg { branch, depth, first, nonce: rand::random() }).await? {
            Applied::Reorged(reorg) => Ok(reorg),
            _ => Err(LogError::Corrupt),
        }
    }

    /// For verifiers, who show that they are alive by calling this at least twice a second. Given the last
    /// answer, it waits up to 250 ms for a seal, a dispute, a reorg or a slot to be verified.
    pub async fn work(&self, after: Option<&Work>, workload: Workload) -> Result<Work, LogError> {
        self.report_round_trips();
        let request = GetWork { seen_version: after.map(|work| work.version), cores: self.0.cores, workload };
        self.0.leader.call(&request, IDLE_POLL).await
    }

    /// For verifiers: verdicts on distinct chains of one record. All its chains at once accept it whole.
    pub async fn post_verdicts(&self, verdicts: Vec<Verdict>) -> Result<(), LogError> {
        self.propose(Command::Verdicts(verdicts)).await.map(drop)
    }

    /// The same for chains that were each replayed alone, which is no opinion of the whole record.
    pub async fn post_share(&self, verdicts: Vec<Verdict>) -> Result<(), LogError> {
        self.propose(Command::Share(verdicts)).await.map(drop)
    }

    /// For verifiers: disputes a record. Two that reject it after a `whole` replay drop it.
    pub async fn reject(
        &self,
        slot: Slot,
        record: RecordHash,
        whole: bool,
        reason: impl ToString,
    ) -> Result<(), LogError> {
        tracing::error!(slot, %record, whole, reason = reason.to_string(), "rejecting a record");
        self.propose(Command::Reject { slot, record, whole }).await.map(drop)
    }

    pub async fn propose(&self, command: Command) -> Result<Applied, LogError> {
        self.propose_after(None, command).await
    }

    async fn propose_after(&self, after: Option<ItemPlace>, command: Command) -> Result<Applied, LogError> {
        self.0.leader.write(&Propose { command, after }).await?.map_err(LogError::Refused)
    }

    /// The log nodes whose disks are too full for new frames.
    pub async fn full_nodes(&self) -> Result<Vec<String>, LogError> {
        let stores = self.log_nodes().await?.stores;
        Ok(stores.into_iter().filter(|store| !store.has_room).map(|store| store.address.name).collect())
    }

    /// Linearizable. This client then goes by them.
    pub async fn log_nodes(&self) -> Result<LogNodes, LogError> {
        self.0.leader.call(&ListStores, Duration::ZERO).await.inspect(|nodes| self.adopt(nodes))
    }

    /// As this process last heard from a leader, or else as in its config.
    pub fn voters(&self) -> Arc<[flotilla_net::Peer]> {
        self.0.contacts.voters()
    }

    /// Takes a leader's word for which log nodes there are, unless it has had a later one.
    pub fn adopt(&self, nodes: &LogNodes) {
        if self.0.stores.adopt(nodes) {
            self.0.contacts.adopt(nodes);
        }
    }
}
