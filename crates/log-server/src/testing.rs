//! A real log inside a test's process. Everything here panics on failure.

mod requests;
mod s3;

pub use crate::server::raft::samples::{is_raft_message, sample_raft_messages};
pub use flotilla_log::testing::{made_up_frame, made_up_verdicts};
pub use requests::sample_requests;
pub use s3::S3Server;

use crate::{
    Error,
    disk::{
        FileDisk,
        journal::{Journal, Label, Write},
    },
    server::{Archive, Halt, Host, Tuning, offline, run_on},
};
use bytes::Bytes;
use flotilla_log::{LogClient, Status, Unserved};
use flotilla_net::{
    Caller,
    control::Probe,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{
    Params, Slot,
    cluster::{NodeSpec, Role},
};
use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};
use tokio::task::JoinHandle;

/// The log nodes stop when this is dropped.
pub struct TestLog {
    pub nodes: TestCluster,
    /// For nodes started from now on.
    pub tuning: Tuning,
    /// Replaces the cluster's, for nodes started from now on.
    pub archive: Option<Archive>,
    /// How many seconds ahead the wall clock is, for nodes started from now on.
    pub clock_skew: i64,
    running: BTreeMap<String, JoinHandle<Result<(), Error>>>,
}

impl TestLog {
    /// Starts `log-0` to `log-2` in a cluster that also lists `others`, and waits for a leader.
    pub async fn start(params: Params, others: Vec<NodeSpec>) -> Self {
        Self::start_in(TestCluster::new(params, [specs(Role::Log, 3), others].concat()), Tuning::default())
            .await
    }

    /// Starts the cluster's log nodes, and waits for a leader.
    pub async fn start_in(nodes: TestCluster, tuning: Tuning) -> Self {
        let mut log = Self::stopped(nodes, tuning);
        log.start_all().await;
        log
    }

    pub fn stopped(nodes: TestCluster, tuning: Tuning) -> Self {
        Self { nodes, tuning, archive: None, clock_skew: 0, running: BTreeMap::new() }
    }

    pub async fn start_all(&mut self) {
        self.nodes.cluster.clone().with_role(Role::Log).for_each(|node| self.start_node(&node.name));
        self.leader().await;
    }

    /// A client with the identity of one of the cluster's nodes.
    pub fn client(&self, name: &str) -> LogClient {
        LogClient::new(&self.nodes.node(name).net, self.nodes.cluster.clone())
    }

    pub fn operator(&self) -> LogClient {
        LogClient::new(&self.nodes.operator(), self.nodes.cluster.clone())
    }

    /// A client with a verifier's identity, whether or not the cluster lists it.
    pub fn verifier(&self, name: &str) -> LogClient {
        let network = self.nodes.network(&Caller { name: name.into(), role: Some(Role::Verifier) });
        LogClient::new(&network, self.nodes.cluster.clone())
    }

    /// Waits for a leader, and returns its name.
    pub async fn leader(&self) -> String {
        let operator = self.operator();
        for _ in 0..24 {
            if let Ok(status) = operator.status().await {
                return status.leader;
            }
        }
        panic!("the log elected no leader");
    }

    /// Returns once the log serves without those that are named.
    pub async fn vouch(&self, without: &[&str]) -> Result<Status, Unserved> {
        let nodes =
            Vec::from_iter(self.nodes.cluster.with_role(Role::Log).map(|it| self.nodes.operator().peer(it)));
        self.operator().vouch(&nodes, &without.iter().map(|it| it.to_string()).collect()).await
    }

    pub fn start_node(&mut self, name: &str) {
        let (node, tuning, archive) = (self.nodes.node(name), self.tuning.clone(), self.archive.clone());
        node.net.clock.skew(self.clock_skew);
        let run = async move {
            let usual = Host::of(&node).await?;
            let host = Host {
                tuning,
                archive: archive.or(usual.archive),
                disk: usual.disk,
                has_chain_nodes: false,
                has_started: false,
            };
            run_on(&node, host, |router| node.serve(router)).await
        };
        assert!(self.running.insert(name.into(), tokio::spawn(run)).is_none(), "{name} is already running");
    }

    pub async fn stop_node(&mut self, name: &str) {
        let task = self.running.remove(name).expect("a running node");
        task.abort();
        if let Ok(Err(error)) = task.await {
            panic!("{name} had failed: {error}");
        }
        // Its last disk operations outlive the task, and hold this lock.
        let disk = offline::folder(&self.nodes.node(name).data_dir);
        if disk.exists() {
            FileDisk::open(&disk).await.expect("a stopped node frees its disk");
        }
    }

    pub async fn ready(&self, name: &str) {
        let peer = self.nodes.operator().peer(self.nodes.cluster.node(name).expect("a node"));
        while !peer.call(&Probe, Duration::from_secs(1)).await.is_ok_and(|health| health.ready) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Waits for a node to stop by itself.
    pub async fn first_failure(&mut self) -> (String, Error) {
        let (ended, place, _) = futures::future::select_all(self.running.values_mut()).await;
        let name = self.running.keys().nth(place).expect("a node").clone();
        self.running.remove(&name);
        (name, ended.expect("no panic").expect_err("a failure"))
    }

    /// Waits for `slot` to be sealed, and posts [`made_up_verdicts`] for all its chains.
    pub async fn verify_all(&self, slot: Slot) {
        let verifier = self.verifier("made-up-verifier");
        loop {
            if let Ok(Some(info)) = verifier.header(slot).await
                && verifier.post_verdicts(made_up_verdicts(&info.header)).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

impl Drop for TestLog {
    fn drop(&mut self) {
        self.running.values().for_each(JoinHandle::abort);
    }
}

/// The archives in these directories, each of which gets an id unless it has one.
pub fn archive_in(directories: &[&Path], params: &Params) -> Archive {
    let urls = directories.iter().map(|path| flotilla_archive::init_directory(path).expect("a directory"));
    Archive::open(&Vec::from_iter(urls), None, params).expect("usable URLs")
}

/// Recovers the journal in `dir`, gives its records, and adds more.
pub async fn extend_journal(dir: &Path, more: impl IntoIterator<Item = Bytes>) -> Result<Vec<Bytes>, Error> {
    let (disk, halt) = (Arc::new(FileDisk::open(dir).await?), Halt(tokio::sync::mpsc::channel(1).0));
    let (journal, places) = Journal::open(disk, "test", u64::MAX, halt).await?;
    let records = futures::future::try_join_all(places.iter().map(|(_, place)| journal.read(*place))).await?;
    for data in more {
        let (write, durable) = Write::new(Label::default(), data);
        journal.reserve().await?.send(write);
        durable.await?;
    }
    Ok(records)
}
