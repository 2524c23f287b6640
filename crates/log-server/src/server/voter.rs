//! Runs Raft from when this log node is a member, and knows whether it leads.

use super::{
    Error, Halt, Host,
    attendance::Attendance,
    feed::Feed,
    guard::Guard,
    leases::Leases,
    presence::Presence,
    proposer::Proposer,
    raft::{self, Custody, LEAD_EXPIRY, Machine, Mandate, Raft, Rejoin, Succession, Wal},
    reports::Reports,
    store::Store,
    stream,
    tenure::Tenure,
    time::{self, Timekeeper},
    trust::Trust,
};
use crate::disk::Hangs;
use flotilla_log::{
    LogClient,
    ledger::{Change, Clearings, Ledger, Members, StoreAddress, StoreId},
    messages::{LogNodes, NotLeader, StoreInfo},
    rounds::Rounds,
};
use flotilla_net::{
    Node,
    health::{Contest, RoundTrip, Stalls},
};
use flotilla_protocol::{Placement, cluster::Role};
use futures::{
    FutureExt,
    future::{try_join, try_join5},
};
use openraft::{
    Instant as _, ReadPolicy, TokioInstant, async_runtime::WatchReceiver,
    raft::linearizable_read::LinearizerOption,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, timeout},
};

const CHECK_LEAD: Duration = Duration::from_millis(25);

pub(super) struct Voter {
    name: String,
    pub links: raft::Voters,
    pub feed: Arc<Feed>,
    /// As of the entries that it has applied.
    voters: watch::Receiver<BTreeSet<u64>>,
    pub wal: Wal,
    pub appends: raft::Appends,
    pub proposer: Proposer,
    pub copied_priorities: super::priorities::Copied,
    pub streams: stream::Streams,
    pub rejoin: Rejoin,
    /// Set once it is safe to take part.
    pub raft: OnceLock<Raft>,
    mandate: Mutex<Option<Mandate>>,
    /// Whether a quorum still follows it. Each round asks every voter.
    reads: Rounds<bool>,
    /// Kept only while this voter leads without a break, which is at least until the time beside it.
    presence: Mutex<Option<(Presence, Instant)>>,
    /// Held while an operator's revocation or change of nodes is checked and written.
    pub operating: tokio::sync::Mutex<()>,
    /// The version of the revocations that this process has copied to the archive, if there is one.
    pub archived_revocations: Mutex<Option<u64>>,
    /// Sent on at each step of a change of nodes.
    pub steps: watch::Sender<()>,
    /// The processes that have enrolled under each name. Held while a node's entry in the roster is compared and written.
    pub enrolling: tokio::sync::Mutex<BTreeMap<String, Tenure>>,
    /// This node's own client.
    pub log: LogClient,
    pub reports: Reports,
    /// To each other voter, the way that Raft calls it.
    pub round_trips: Mutex<Vec<RoundTrip>>,
    pub stalls: Stalls,
    pub ready: flotilla_net::Ready,
    pub contest: Mutex<Contest>,
    pub succession: Succession,
    pub time: Timekeeper,
    last_term_led: AtomicU64,
    /// It acts as leader only while this is sure.
    pub trust: Arc<Trust>,
    pub leading: watch::Sender<bool>,
    hangs: Hangs,
    /// That of the config.
    placement: Arc<Placement>,
}

impl Voter {
    /// Reads the disk, and returns the voter and the future that runs it.
    pub async fn open(
        node: &Node,
        host: &Host,
        store: Arc<Store>,
        log: LogClient,
        hangs: Hangs,
        halt: Halt,
    ) -> Result<(Arc<Self>, impl Future<Output = Result<(), Error>> + use<>), Error> {
        let genesis = flotilla_log::genesis(&node.cluster.params, &node.net.roster.founders());
        let wal = Wal::open(host.disk.clone(), &genesis, halt).await?.after(store.clone());
        let machine = Machine::new(wal.clone(), store.clone(), &genesis, node.net.version.clone())?;
        machine.feed.read(|ledger| node.net.revoked.add(ledger.revocations()));
        let trust = Arc::<Trust>::default();
        let custody = Custody::open(host.disk.clone(), wal.clone()).await?;
        let incarnations =
            Arc::new(raft::Incarnations::new(node.spec.name.clone(), node.net.clock.now()).resumed(&wal));
        let voter = Arc::new(Self {
            name: node.spec.name.clone(),
            links: raft::Voters::new(
                wal.clone(),
                log.clone(),
                hangs.clone(),
                trust.clone(),
                incarnations.clone(),
            ),
            feed: machine.feed.clone(),
            voters: machine.voters.subscribe(),
            rejoin: Rejoin::new(
                node.spec.name.clone(),
                log.0.contacts.clone(),
                wal.clone(),
                custody,
                trust.clone(),
                incarnations,
            ),
            wal: wal.clone(),
            appends: Default::default(),
            proposer: Proposer::new(store),
            copied_priorities: Default::default(),
            streams: Default::default(),
            raft: OnceLock::new(),
            mandate: Mutex::default(),
            reads: Rounds::new(tokio::sync::Semaphore::MAX_PERMITS),
            presence: Mutex::default(),
            operating: Default::default(),
            archived_revocations: Mutex::new(Some(0)),
            steps: Default::default(),
            enrolling: Default::default(),
            log,
            reports: Reports::default(),
            round_trips: Mutex::default(),
            stalls: Stalls::default(),
            ready: node.ready.clone(),
            contest: Contest::new(raft::HANDOVER_PATIENCE).into(),
            succession: Succession::default(),
            time: Timekeeper::new(node.net.clone()),
            last_term_led: 0.into(),
            trust,
            leading: watch::Sender::new(false),
            hangs,
            placement: node.net.roster.first_placement().into(),
        });
        Ok((voter.clone(), voter.run(machine, host.clone(), node.clone())))
    }

    async fn run(self: Arc<Self>, mut machine: Machine, host: Host, node: Node) -> Result<(), Error> {
        let (id, evidence) = self.rejoin.prepare().await?;
        machine.found_on(&self.rejoin.configuration()).await?;
        // It wakes several times a frame, and each time would poll all else here.
        let mut acceptor = JoinSet::from_iter([stream::start(&self, evidence).await?]);
        let raft =
            StopOnDrop(raft::start(id, self.links.clone(), self.wal.clone(), machine, &host.tuning).await?);
        let raft = self.raft.get_or_init(|| raft.0.clone());
        let catch_up = async {
            self.rejoin.catch_up().await?;
            tracing::info!("caught up with the other voters");
            let elections = raft::allow_elections(id, raft, &self.wal, &self.rejoin, &self.succession);
            try_join(elections.map(Ok), self.rejoin.keep_up()).await.map(drop)
        };
        let guard = try_join(Guard::new(&node, &self, &host).run(), self.adopt_disk());
        let share = self.rejoin.share_clearings().map(Ok);
        let hand_over = raft::hand_over_when_beaten(&self, raft).map(Ok);
        let is_called = || *self.leading.borrow() || self.appends.was_current_within(LEAD_EXPIRY);
        tokio::select! {
            biased;
            () = self.rejoin.incarnations.replaced() => Err(Error::Replaced),
            ended = try_join5(catch_up, share, guard, hand_over, self.watch_raft(raft)) => ended.map(drop),
            never = self.rejoin.look_for_successor(is_called) => match never {},
            never = super::revocations::keep(&self, &node, host.archive.as_ref()) => match never {},
            never = super::priorities::keep(&self, host.archive.as_ref()) => match never {},
            never = super::reconfigure::end_abandoned(&self) => match never {},
            never = raft::spread_tallies(&self, raft) => match never {},
            Some(ended) = acceptor.join_next() => ended?,
            never = stream::salvage_in_doubt(&self) => match never {},
            never = stream::keep_open(&self) => match never {},
            never = time::keep(&self) => never,
            never = self.stalls.measure() => match never {},
            never = self.ready.on_stop(self.leave(raft)) => match never {},
        }
    }

    /// A vouch that may have given entries up counts only once its branch is in the log.
    async fn adopt_disk(&self) -> Result<(), Error> {
        _ = self.trust.watch().wait_for(|belief| belief.is_sure()).await;
        while self.unsettled().values().any(|branch| *branch > 0) {
            tokio::time::sleep(CHECK_LEAD).await;
        }
        self.rejoin.custody.adopt().await?;
        Ok(self.rejoin.custody.renew_stamp().await?)
    }

    async fn leave(&self, raft: &Raft) {
        stream::leave(self).await;
        raft::succeeded(raft).await;
        let is_noted = self.rejoin.leave(raft).await.is_some();
        tracing::info!(is_noted, "left the other voters");
    }

    /// Raft may end first only when the node is stopping.
    async fn watch_raft(&self, raft: &Raft) -> Result<(), Error> {
        let ended = self.watch_lead(raft).await;
        if self.ready.is_stopping() { Ok(()) } else { ended }
    }

    async fn watch_lead(&self, raft: &Raft) -> Result<(), Error> {
        let (mut metrics, mut role) = (raft.metrics(), raft.server_metrics());
        loop {
            metrics.borrow_watched().running_state.clone().map_err(Error::raft)?;
            // The others change with every entry, which matters only once it is elected.
            let is_elected = role.borrow_watched().state.is_leader();
            let changed = async { if is_elected { metrics.changed().await } else { role.changed().await } };
            if self.lead(|_, _| ()).is_ok() {
                tokio::time::sleep(CHECK_LEAD).await;
            } else if let Ok(Err(closed)) = timeout(CHECK_LEAD, changed).await {
                return Err(metrics
                    .borrow_watched()
                    .running_state
                    .clone()
                    .map_or_else(Error::raft, |()| Error::raft(closed)));
            }
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// `None` unless this voter leads. Its ledger is then up to date, because it has applied an entry of its own term.
    pub fn mandate(&self) -> Option<Mandate> {
        let mut last = self.mandate.lock();
        let metrics = self.raft.get()?.metrics();
        let metrics = metrics.borrow_watched();
        let current = metrics.state.is_leader() && metrics.last_applied?.leader_id == metrics.vote.leader_id;
        let acked = match metrics.membership_config.voter_ids().count() {
            1 => TokioInstant::now(),
            _ => metrics.last_quorum_acked?.into_inner(),
        };
        let mandate = Mandate::after(*last, metrics.current_term, acked);
        *last = Some(mandate);
        (current && Instant::now() < mandate.end()).then_some(mandate)
    }

    /// If this voter leads, runs `act` on whom it has heard from, and the time at which a quorum last followed it.
    pub fn lead<T>(&self, act: impl FnOnce(&mut Presence, Instant) -> T) -> Result<T, NotLeader> {
        let mut presence = self.presence.lock();
        let mandate = self.mandate().filter(|_| self.trust.get().is_sure());
        presence.take_if(|(presence, end)| {
            Instant::now() >= *end || mandate.is_none_or(|it| it.term != presence.term)
        });
        if self.leading.send_if_modified(|leading| std::mem::replace(leading, mandate.is_some()) != *leading)
        {
            tracing::info!(leading = mandate.is_some(), "leadership changed");
            metrics::gauge!("flotilla_log_leading").set(u8::from(mandate.is_some()));
        }
        let mandate @ Mandate { term, acked, .. } = mandate.ok_or(NotLeader)?;
        let start = || {
            let just_elected = self.last_term_led.swap(term, Relaxed) != term;
            let (epoch, slot_ms) = self.feed.read(|ledger| (ledger.lease().epoch, ledger.params().slot_ms));
            let verifiers = self.with_role(Role::Verifier).into_iter();
            let verifiers = Vec::from_iter(verifiers.map(|it| (it.name.into(), it.threads.max(1) as u16)));
            let longest_pause = flotilla_log::messages::attend_pause(self.log.roster(), Role::Chain);
            let leases = Leases::new(Duration::from_millis(slot_ms), &verifiers);
            Presence::new(term, epoch, just_elected, leases, Attendance::new(longest_pause))
        };
        let (presence, end) = presence.get_or_insert_with(|| (start(), mandate.end()));
        *end = mandate.end();
        Ok(act(presence, acked))
    }

    /// Makes sure that no other voter had been elected when this call began. That is free within the lease.
    pub async fn confirm_lead(&self) -> Result<(), NotLeader> {
        let is_leased = self.lead(|presence, acked| {
            acked.elapsed() < LEAD_EXPIRY && !self.succession.voids_lease(presence.term)
        })?;
        if is_leased { Ok(()) } else { self.read_untrusted(|_| ()).await }
    }

    /// The cleared doubts that have yet to begin a history.
    pub fn unsettled(&self) -> Clearings {
        let cleared = self.trust.get().cleared.clone();
        self.feed.read(|ledger| ledger.unsettled(&cleared))
    }

    pub fn log_nodes(&self) -> Result<LogNodes, NotLeader> {
        // Voters change only while the ledger has a change under way, so these must be no older than the ledger.
        let (addresses, members) =
            self.feed.read(|ledger| (ledger.stores().to_vec(), ledger.members().clone()));
        let voters = self.voters.borrow().clone();
        let Members { version, change, retired, zones, .. } = members;
        self.lead(|presence, _| {
            let describe = |(id, address): (StoreId, StoreAddress)| {
                let ((alive, has_room), is_retired) =
                    (presence.store(&address.name), retired.contains(&address.name));
                let alive = alive && !is_retired && change != Some(Change::RemoveStore(id));
                let planned = || self.log.roster().get(&address.name)?.zone;
                let (zone, votes) =
                    (zones.get(&address.name).cloned().or_else(planned), voters.contains(&id.into()));
                StoreInfo { address, zone, alive, has_room, votes, is_retired }
            };
            LogNodes { version, change, stores: (0..).zip(addresses).map(describe).collect() }
        })
    }

    /// Whether a new frame could commit only by using some voter's reserve.
    pub fn are_too_many_full(&self) -> Result<bool, NotLeader> {
        let (stores, voters) = (self.log.0.stores.all(), self.voters.borrow().clone());
        let names =
            stores.iter().filter(|store| voters.contains(&store.id.into())).map(|it| &it.address.name);
        self.lead(|presence, _| {
            let able = names.clone().filter(|name| presence.store(name).0 && !presence.is_full(name));
            names.clone().any(|name| presence.is_full(name)) && 2 * able.count() <= voters.len()
        })
    }

    pub fn placement(&self) -> Arc<Placement> {
        self.feed.read(|ledger| ledger.placement().unwrap_or(&self.placement).clone())
    }

    pub fn is_fit_to_lead(&self) -> bool {
        self.trust.get().is_sure() && !self.hangs.any()
    }

    pub fn leading_raft(&self) -> Result<&Raft, NotLeader> {
        self.lead(|_, _| self.raft.get())?.ok_or(NotLeader)
    }

    /// Reads a ledger that has everything committed before this call, as a quorum has just confirmed.
    pub async fn read_confirmed<T>(&self, query: impl FnOnce(&Ledger) -> T) -> Result<T, NotLeader> {
        self.lead(|_, _| ())?;
        self.read_untrusted(query).await
    }

    /// The same, even if the log may be behind its archive or its chain nodes.
    pub async fn read_untrusted<T>(&self, query: impl FnOnce(&Ledger) -> T) -> Result<T, NotLeader> {
        let (mandate, raft) = self.mandate().zip(self.raft.get()).ok_or(NotLeader)?;
        let round = self.reads.join(|| {
            let read = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(mandate.length);
            let raft = raft.clone();
            async move { raft.ensure_linearizable(read).await.is_ok() }
        });
        (round.await == Some(true)).then(|| self.feed.read(query)).ok_or(NotLeader)
    }
}

/// Raft runs in tasks of its own, which must end with the node.
struct StopOnDrop(Raft);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let raft = self.0.clone();
            runtime.spawn(async move { raft.shutdown().await });
        }
    }
}
