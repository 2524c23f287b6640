//! A cluster of real log nodes and model clients on a simulated network, disks and clock.

use crate::{
    actors::Actor,
    dice::Dice,
    disk::{Files, Platter, SimDisk},
    network::{Name, SimNet, Weather},
    oracle::{Oracle, VOUCHED, WRONG},
};
use flotilla_log::{LogClient, Select, Status, Unserved};
use flotilla_log_server::server::{Archive, Error, Host, Tuning, run_on};
use flotilla_net::{
    Caller, Node, Ready,
    testing::{cluster, specs},
};
use flotilla_protocol::{
    ChainSet, Params,
    cluster::{Cluster, Role},
};
use futures::future::{join3, pending};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

pub const CHAINS: u8 = 4;
pub const ALL: ChainSet = ChainSet::first(CHAINS);
/// Ends the name of a second host for a node.
const TWIN: char = '\'';
/// How long a healed cluster may take to do anything that is asked of it.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct World {
    pub cluster: Arc<Cluster>,
    pub net: Arc<SimNet>,
    pub disks: BTreeMap<Name, Arc<Mutex<Platter>>>,
    pub oracle: Oracle,
    pub dice: Dice,
    pub operator: LogClient,
    pub archive: Option<Archive>,
    /// Of each node's newest life.
    pub ready: BTreeMap<Name, Ready>,
    /// Those that have lost a process.
    pub interrupted: BTreeSet<Name>,
    /// Those that never start again.
    pub gone: BTreeSet<Name>,
    /// How many seconds ahead the wall clock is, for nodes started from now on.
    pub clock_skew: i64,
    /// Each may stop once for a body that its disk has lost, and is then taken out of here.
    pub damaged: Arc<Mutex<BTreeSet<Name>>>,
    replaced: Arc<Mutex<BTreeSet<Name>>>,
    tuning: Tuning,
    running: BTreeMap<Name, JoinHandle<()>>,
}

impl World {
    /// Starts the voters and clients. Other log nodes join when first started.
    pub fn new(dice: Dice, voters: usize, others: usize) -> Self {
        Self::with_snapshots(dice, voters, others, &[8, 64, 512])
    }

    /// Voters take a snapshot after one of these numbers of entries.
    pub fn with_snapshots(dice: Dice, voters: usize, others: usize, entries: &[u64]) -> Self {
        let mut logs = specs(Role::Log, voters + others);
        logs.iter_mut().skip(voters).for_each(|node| node.voter = false);
        let clients = [(Role::Builder, 2), (Role::Verifier, 3), (Role::Gateway, 1), (Role::Chain, 1)];
        let mut nodes = [logs, clients.map(|(role, count)| specs(role, count)).concat()].concat();
        let cache_mib = dice.below(2);
        nodes.iter_mut().for_each(|node| node.cache_mib = cache_mib);
        let params = Params { chains: CHAINS, max_unfinal_slots: 10, ..Params::default() };
        let memory = Arc::new(object_store::memory::InMemory::new());
        let archive = dice.chance(0.6).then(|| Archive::new(memory, "".into(), &params));
        let (cluster, net) = (Arc::new(cluster(params, nodes)), SimNet::new(dice.clone()));
        let mut world = Self {
            disks: cluster
                .with_role(Role::Log)
                .map(|node| (node.name.as_str().into(), Arc::default()))
                .collect(),
            operator: LogClient::new(&net.connect(Caller::operator()), cluster.clone()),
            tuning: Tuning {
                segment_bytes: 8 << 10,
                snapshot_entries: dice.pick(entries),
                ..Tuning::default()
            },
            oracle: Oracle::default(),
            running: BTreeMap::new(),
            ready: BTreeMap::new(),
            interrupted: BTreeSet::new(),
            gone: BTreeSet::new(),
            clock_skew: 0,
            damaged: Arc::default(),
            replaced: Arc::default(),
            archive,
            cluster,
            net,
            dice,
        };
        world.calm();
        for node in world.cluster.clone().nodes.iter().filter(|node| node.voter || node.role != Role::Log) {
            world.start(&node.name.as_str().into());
        }
        world
    }

    pub fn names(&self) -> Vec<Name> {
        self.cluster.nodes.iter().map(|node| node.name.as_str().into()).collect()
    }

    /// Does nothing to a node that is running.
    pub fn start(&mut self, name: &Name) {
        if self.running.contains_key(name) || self.gone.contains(name) {
            return;
        }
        let spec = self.cluster.node(name.trim_end_matches(TWIN)).expect("a node").clone();
        let net = self.net.connect_on(name.clone(), Caller::node(&spec));
        net.clock.skew(self.clock_skew);
        let log = LogClient::new(&net, self.cluster.clone());
        let actor = Actor { name: name.clone(), log, oracle: self.oracle.clone(), dice: self.dice.clone() };
        let host = self.disks.get(name).map(|platter| Host {
            disk: Arc::new(SimDisk::mount(platter.clone(), self.dice.clone())),
            archive: self.archive.clone(),
            has_chain_nodes: false,
            has_started: false,
            tuning: self.tuning.clone(),
        });
        let node = Node::new(spec, &self.cluster, "".into(), net);
        self.ready.insert(name.clone(), node.ready.clone());
        let (net, address, replaced) = (self.net.clone(), name.clone(), self.replaced.clone());
        let damaged = self.damaged.clone();
        let run = async move {
            let serve = |router| {
                net.listen(&address, router);
                pending()
            };
            match node.spec.role {
                Role::Log => match run_on(&node, host.expect("a disk"), serve).await {
                    Err(Error::Replaced) if replaced.lock().contains(&address) => net.crash(&address),
                    Err(Error::OwnBodyLost(_)) if damaged.lock().remove(&address) => {
                        net.crash(&address);
                        pending().await
                    }
                    ended => ended.expect("a log node halted"),
                },
                Role::Builder => {
                    net.listen(&node.spec.name, actor.log.serve_bodies(Default::default()));
                    actor.stand_by_and_build().await;
                }
                Role::Verifier => actor.verify().await,
                Role::Gateway => drop(
                    join3(actor.follow(Select::Frames), actor.give_receipts(), actor.read_committed()).await,
                ),
                Role::Chain => actor.follow(Select::Records { after: 0 }).await,
            }
        };
        self.running.insert(name.clone(), tokio::spawn(run));
    }

    /// Starts a second process with a log node's key, on an empty disk. Gives its host.
    pub fn start_twin(&mut self, name: &Name) -> Name {
        let twin = Name::from(format!("{name}{TWIN}"));
        self.replaced.lock().insert(name.clone());
        self.disks.insert(twin.clone(), Arc::default());
        self.start(&twin);
        twin
    }

    /// Starts a process again that has stopped for its `twin`, which may then stop in turn.
    pub fn restart_replaced(&mut self, name: &Name, twin: &Name) {
        self.running.remove(name);
        self.replaced.lock().insert(twin.clone());
        self.start(name);
    }

    /// As at SIGTERM.
    pub async fn stop(&mut self, name: &Name) {
        if self.running.contains_key(name) {
            self.ready[name].stop().await;
            self.cut_power(name);
        }
    }

    pub fn cut_power(&mut self, name: &Name) {
        self.assert_running();
        if let Some(task) = self.running.remove(name) {
            task.abort();
            self.interrupted.insert(name.clone());
        }
        self.net.crash(name);
        if let Some(platter) = self.disks.get(name) {
            platter.lock().lose_power(&self.dice);
        }
    }

    /// Ends only the process.
    pub fn kill(&mut self, name: &Name) {
        let memory = self.disks[name].lock().memory.clone();
        self.cut_power(name);
        self.disks[name].lock().memory = memory;
    }

    pub fn backups(&self) -> BTreeMap<Name, Files> {
        self.disks.iter().map(|(name, platter)| (name.clone(), platter.lock().files.clone())).collect()
    }

    /// Ends the faults of the network and the disks.
    pub fn calm(&self) {
        *self.net.weather.lock() = Weather::default();
        for mut platter in self.disks.values().map(|platter| platter.lock()) {
            (platter.sync_ms, platter.nearly_full) = (3, false);
        }
    }

    pub fn has_exited(&self, name: &Name) -> bool {
        self.running[name].is_finished()
    }

    fn assert_running(&self) {
        self.running.iter().for_each(|(name, task)| assert!(!task.is_finished(), "{name} failed"));
    }

    pub async fn vouch(&self, without: &[&str]) -> Result<Status, Unserved> {
        self.vouch_at(&self.names(), without).await
    }

    /// Only these log nodes hear it.
    pub fn vouch_at(
        &self,
        nodes: &[Name],
        without: &[&str],
    ) -> impl Future<Output = Result<Status, Unserved>> + use<> {
        self.oracle.lock().mark(VOUCHED);
        let (net, log) = (self.net.connect(Caller::operator()), self.operator.clone());
        let told = self.cluster.with_role(Role::Log).filter(|it| nodes.contains(&it.name.as_str().into()));
        let (nodes, without) =
            (Vec::from_iter(told.map(|it| net.peer(it))), without.iter().map(|it| it.to_string()).collect());
        async move { log.vouch(&nodes, &without).await }
    }

    pub async fn wait_for(&self, what: &str, mut holds: impl FnMut(&Status) -> bool) -> Status {
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.assert_running();
            match self.operator.status().await {
                Ok(status) if holds(&status) => return status,
                status => {
                    let reason = |name| Some((name, self.ready.get(name)?.reason()?));
                    let reasons = || Vec::from_iter(self.disks.keys().filter_map(reason));
                    assert!(Instant::now() < deadline, "never saw {what}: {status:?}, {:?}", reasons());
                }
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Heals everything, and demands that each receipt ever given becomes final, once, and is on three disks
    /// or in the archive.
    pub async fn settle(&mut self) {
        self.calm();
        self.names().iter().for_each(|name| self.start(name));
        self.oracle.lock().careful = true;
        let receipts = self.oracle.lock().receipts.len();
        self.wait_for("new receipts", |_| self.oracle.lock().receipts.len() > receipts + 20).await;
        self.oracle.lock().draining = true;

        let (mut found, mut slot) = (BTreeSet::new(), 0);
        let deadline = Instant::now() + PATIENCE;
        while !self.oracle.lock().receipts.is_subset(&found) {
            assert!(
                Instant::now() < deadline,
                "lost {:?}",
                self.oracle.lock().receipts.difference(&found).next()
            );
            slot += 1;
            self.wait_for("finality", |_| self.oracle.lock().finals.contains_key(&slot)).await;
            let hash = self.oracle.lock().finals[&slot];
            let record =
                self.operator.read_record(slot, hash, ALL).await.expect("a final record is readable");
            for part in record.blocks.into_values().flatten() {
                assert!(!part.0.ends_with(WRONG), "a wrong transaction became final");
                assert!(found.insert(part.0.clone()), "{:?} became final twice", part.0);
            }
        }
        if self.archive.is_some() {
            self.wait_for("the archive catch up", |status| status.archived >= slot).await;
            self.oracle.lock().mark("a record was archived");
        } else {
            self.wait_for("three copies of everything", |_| self.has_three_copies(&found)).await;
        }
        let mut seen = self.oracle.lock();
        (seen.careful, seen.draining) = (false, false);
    }

    /// The numbers of the transactions on a node's disk.
    pub fn stored_on(&self, name: &str) -> BTreeSet<String> {
        let platter = self.disks[name].lock();
        let bodies = platter.files.iter().filter(|(name, _)| name.starts_with("bodies"));
        let text: String = bodies.map(|(_, bytes)| String::from_utf8_lossy(bytes)).collect();
        text.split("transaction ")
            .map(|rest| rest.chars().take_while(char::is_ascii_digit).collect())
            .collect()
    }

    fn has_three_copies(&self, transactions: &BTreeSet<bytes::Bytes>) -> bool {
        let mut copies = BTreeMap::<String, usize>::new();
        for id in self.disks.keys().flat_map(|name| self.stored_on(name)) {
            *copies.entry(id).or_default() += 1;
        }
        let id = |transaction: &[u8]| String::from_utf8_lossy(transaction).replace("transaction ", "");
        transactions.iter().all(|transaction| copies.get(&id(transaction)) >= Some(&3))
    }
}
