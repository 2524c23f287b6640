use crate::support::*;
use flotilla_log::{GetProgress, LogClient, LogError, Progress, Release, Select, attend};
use flotilla_log_server::{
    Error,
    disk::{Disk, FileDisk, Io},
    server::{Host, run_on},
    testing::TestLog,
};
use flotilla_net::{
    Revocations, Router,
    control::{Isolate, Probe},
    testing::{TestCluster, specs},
};
use flotilla_protocol::{Event, Frame, Holder, Placement, Shard, cluster::Role};
use std::{fs, io, ops::Range, sync::Arc, time::Duration};

const LOGS: [&str; 3] = ["log-0", "log-1", "log-2"];

pub async fn isolate(log: &TestLog, node: &str, seconds: u64) {
    let (peer, duration) =
        (log.nodes.operator().peer(log.nodes.cluster.node(node).unwrap()), Duration::from_secs(seconds));
    assert!(
        eventually("an answer", async || peer.call(&Isolate { duration }, Duration::from_secs(5)).await.ok())
            .await
    );
}

async fn wait_for_copies(log: &TestLog, nodes: &[&str], frames: &[Arc<Frame>]) {
    let complete = async || nodes.iter().all(|node| stored(log, node, frames) == frames.len()).then_some(());
    eventually("all copies", complete).await;
}

async fn with_slots(log_nodes: usize, slots: usize) -> (TestLog, Builder) {
    let log = start(config(log_nodes)).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, slots).await;
    (log, builder)
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_and_followers_ride_out_a_cut_off_leader() {
    let (log, mut builder) = with_slots(3, 1).await;
    let mut follower = log.client("gateway-0").follow(Select::Frames);
    find(&mut follower, |event| matches!(event, Event::CaughtUp { .. }).then_some(())).await;
    let old = log.leader().await;
    isolate(&log, &old, 600).await;
    builder.slot(20).await;
    for appended in &builder.frames[5..] {
        let frame =
            find(&mut follower, |event| if let Event::Frame(frame) = event { Some(frame) } else { None });
        assert_eq!(&frame.await, appended);
    }
    assert_ne!(log.leader().await, old);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
    isolate(&log, &old, 0).await;
    wait_for_copies(&log, &LOGS, &builder.frames).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_stops_polling_its_search_for_the_leader_holds_up_no_other() {
    let mut log = TestLog::stopped(TestCluster::of(config(3)), Default::default());
    let client = log.operator();
    let mut abandoned = Box::pin(client.status());
    // Nobody listens yet, so it has long been searching by then.
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut abandoned).await.is_err());
    log.start_all().await;
    futures::future::join_all(LOGS.map(|node| log.ready(node))).await;
    // The first voter is asked without a search. Two leaders in turn cannot both be that one.
    let old = eventually("the leader", async || client.status().await.ok()).await.leader;
    log.stop_node(&old).await;
    eventually("a new leader", async || client.status().await.ok().filter(|status| status.leader != old))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_sent_in_shares_reach_every_voter_and_do_without_one_that_is_cut_off() {
    let (log, mut builder) = with_slots(3, 0).await;
    builder.appender = builder.log.appender_coding_from(builder.epoch, 0);
    builder.slot(20).await;
    wait_for_copies(&log, &LOGS, &builder.frames).await;
    let follower = LOGS[usize::from(log.leader().await == LOGS[0])];
    isolate(&log, follower, 600).await;
    builder.slot(20).await;
    let synced = LOGS.iter().filter(|node| stored(&log, node, &builder.frames) == builder.frames.len());
    assert_eq!(synced.count(), 2);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_whole_log_restarts_from_snapshots() {
    let (mut log, mut builder) = with_slots(3, 30).await;
    for node in LOGS {
        log.stop_node(node).await;
        assert!(files(&log, node, "raft").len() <= 2, "Raft's journal is not compacted");
    }
    LOGS.iter().for_each(|node| log.start_node(node));
    assert_eq!(builder.slot(5).await, 31);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_is_wiped_in_turn_and_nothing_is_lost() {
    let (mut log, mut builder) = with_slots(3, 12).await;
    for node in LOGS {
        wait_for_copies(&log, &LOGS, &builder.frames).await;
        wipe(&mut log, node).await;
        builder.verified_slots(&log, 2).await;
        log.start_node(node);
        log.ready(node).await;
        wait_for_copies(&log, &[node], &builder.frames).await;
    }
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

/// Slot 2 is committed by A and B alone. Then B forgets it, and A is cut off. If B and C elected a leader,
/// the slot would be gone.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_an_old_disk_does_not_help_to_undo_a_commit() {
    let (mut log, mut builder) = with_slots(3, 1).await;
    let [a, b, c] = LOGS;
    log.stop_node(b).await;
    let backup: Vec<_> =
        files(&log, b, "").into_iter().flat_map(|path| Some((fs::read(&path).ok()?, path))).collect();
    log.start_node(b);
    log.ready(b).await;
    isolate(&log, c, 600).await;
    let committed = builder.slot(3).await;

    log.stop_node(b).await;
    files(&log, b, "").iter().for_each(|path| fs::remove_file(path).unwrap());
    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    log.stop_node(a).await;
    log.start_node(b);
    isolate(&log, c, 0).await;
    assert_eq!(log.operator().status().await, Err(LogError::Unavailable));

    log.start_node(a);
    log.leader().await;
    assert_eq!(eventually("a status", async || log.operator().status().await.ok()).await.sealed, committed);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_joins_a_running_log_and_gets_every_frame() {
    let mut grown = config(4);
    grown.nodes[3].voter = false;
    let mut nodes = TestCluster::of(grown);
    let grown = nodes.cluster.clone();
    Arc::make_mut(&mut nodes.cluster).nodes.remove(3);
    let mut log = TestLog::start_in(nodes, Default::default()).await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 8).await;
    let reader = log.client("gateway-0");

    log.nodes.cluster = grown;
    log.start_node("log-3");
    while stored(&log, "log-3", &builder.frames) == 0 {
        builder.verified_slots(&log, 1).await;
    }
    log.stop_node("log-1").await;
    wait_for_copies(&log, &["log-0", "log-2", "log-3"], &builder.frames).await;
    builder.assert_readable(&reader, ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_new_address_is_ready_and_votes_before_the_others_restart() {
    let (mut log, mut builder) = with_slots(3, 2).await;
    futures::future::join_all(LOGS.map(|node| log.ready(node))).await;
    let moved = usize::from(log.leader().await == LOGS[0]);
    wipe(&mut log, LOGS[moved]).await;
    Arc::make_mut(&mut log.nodes.cluster).nodes[moved].host = "127.0.0.2".into();
    log.start_node(LOGS[moved]);
    tokio::time::timeout(Duration::from_secs(60), log.ready(LOGS[moved])).await.expect("it is ready");
    builder.slot(1).await;

    // The third learns the address from its reports, and is then the only voter that the builder can call.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let leader = builder.log.status().await.unwrap().leader;
    log.stop_node(&leader).await;
    eventually("a leader that can be called", async || builder.log.status().await.ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_restores_bodies_that_every_log_node_lost() {
    let (mut log, builder) = with_slots(3, 2).await;
    let (node, router) = (log.nodes.node("builder-0"), builder.log.serve_bodies(Router::new()));
    let serving = tokio::spawn(async move { node.serve(router).await });
    lose_all_bodies(&mut log).await;
    wait_for_copies(&log, &LOGS, &builder.frames).await;

    serving.abort();
    lose_all_bodies(&mut log).await;
    assert!(matches!(log.first_failure().await.1, Error::BodyLost { .. }));
}

async fn lose_all_bodies(log: &mut TestLog) {
    for node in LOGS {
        log.stop_node(node).await;
    }
    for node in LOGS {
        drop(FileDisk::open(&log.nodes.node(node).data_dir.join("log")).await.unwrap());
        files(log, node, "bodies").iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    LOGS.iter().for_each(|node| log.start_node(node));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_body_stops_its_node_and_readers_get_another_copy() {
    let (mut log, builder) = with_slots(3, 8).await;
    wait_for_copies(&log, &LOGS, &builder.frames).await;
    log.stop_node("log-1").await;
    for path in files(&log, "log-1", "bodies").iter().rev().skip(1) {
        let mut bytes = fs::read(path).unwrap();
        let offsets: Vec<_> = builder.frames.iter().filter_map(|frame| offset_of(frame, &bytes)).collect();
        offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
        fs::write(path, bytes).unwrap();
    }
    log.start_node("log-1");
    let reader = log.client("gateway-0");
    let failure = tokio::select! {
        failure = log.first_failure() => failure,
        () = async { loop { builder.assert_readable(&reader, ALL).await } } => unreachable!(),
    };
    assert!(matches!(failure, (node, Error::Corrupt { .. }) if node == "log-1"));
    builder.assert_readable(&reader, ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_another_genesis_is_refused() {
    let (mut log, _) = with_slots(1, 1).await;
    log.stop_node("log-0").await;
    Arc::make_mut(&mut log.nodes.cluster).params.timestamp += 1;
    log.start_node("log-0");
    assert!(matches!(log.first_failure().await.1, Error::OtherCluster));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_log_also_asks_the_chain_nodes_that_its_placement_lacks() {
    let mut config = config(1);
    config.nodes.extend(specs(Role::Chain, 2));
    let mut log = start(config).await;
    let mut old = Holder::of(log.nodes.cluster.node("chain-0").unwrap());
    old.shards = ALL.iter().flat_map(|chain| Shard::all(chain, 0)).collect();
    old.target = old.shards.clone();
    log.operator().place(Placement { version: 1, holders: vec![old], splits: vec![] }).await.unwrap();
    log.stop_node("log-0").await;
    for (name, slot) in [("chain-0", 0), ("chain-1", 9)] {
        let progress = Progress { newest_final: (slot, Default::default()), ..Progress::default() };
        let router = Router::new().route(move |GetProgress| std::future::ready(progress));
        let node = log.nodes.node(name);
        tokio::spawn(async move { node.serve(router).await });
    }
    let node = log.nodes.node("log-0");
    let ended = tokio::time::timeout(Duration::from_secs(30), flotilla_log_server::run(node)).await;
    assert!(matches!(ended, Ok(Err(Error::Behind { slot: 9, .. }))), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_lacks_a_slot_which_a_chain_node_saw_sealed_serves_only_on_a_vouch_and_a_new_branch() {
    let mut config = config(1);
    config.nodes.extend(specs(Role::Chain, 1));
    let mut log = start(config).await;
    log.client("builder-0").take_epoch(0).await.unwrap();
    log.stop_node("log-0").await;
    let progress = Progress { sealed: (0, 2), ..Progress::default() };
    let (node, voter) = (log.nodes.node("chain-0"), log.nodes.node("log-0"));
    let router = Router::new().route(move |GetProgress| std::future::ready(progress));
    tokio::spawn(async move { node.serve(router).await });
    tokio::spawn(flotilla_log_server::run(voter.clone()));
    let names_it = |reason: &String| reason.contains("slot 2, which chain-0 saw sealed");
    eventually("a reason to wait", async || voter.ready.reason().map(|it| it.to_string()).filter(names_it))
        .await;
    log.vouch(&["chain-0"]).await.unwrap();
    log.leader().await;
    assert!(log.operator().status().await.unwrap().branch > 0);
}

/// What a new log lists as revoked, when two chain nodes remember these names.
async fn revoked_after_a_restore(remembered: [&[&str]; 2]) -> Vec<String> {
    let mut config = config(1);
    config.nodes.extend(specs(Role::Chain, 2));
    let chain_nodes = config.nodes.iter_mut().filter(|node| node.role == Role::Chain);
    chain_nodes.for_each(|node| node.shards = ALL.iter().flat_map(|chain| Shard::all(chain, 0)).collect());
    let log = TestLog::stopped(TestCluster::of(config), Default::default());
    let revoking = |names: &[&str]| Revocations(names.iter().map(|name| (name.to_string(), 1)).collect());
    for (name, names) in ["chain-0", "chain-1"].into_iter().zip(remembered) {
        let node = log.nodes.node(name);
        node.net.revoked.add(&revoking(names));
        let router = Router::new().route(|GetProgress| std::future::ready(Default::default()));
        tokio::spawn(async move { node.serve(router).await });
    }
    let voter = log.nodes.node("log-0");
    voter.net.revoked.add(&revoking(&["own"]));
    tokio::spawn(flotilla_log_server::run(voter.clone()));
    log.leader().await;
    tokio::spawn(async move { attend(&voter, Release::this(), |_| async {}).await });
    let listed = async || log.operator().revocations().await.ok().filter(|listed| listed.least("own") > 0);
    eventually("the voter's revocations", listed).await.0.into_keys().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_has_forgotten_revocations_takes_those_that_two_chain_nodes_remember() {
    assert_eq!(revoked_after_a_restore([&["both", "first"], &["both", "second"]]).await, ["both", "own"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_waits_for_a_node_that_only_the_config_gives_shards_if_that_may_be_the_newer() {
    let mut config = config(1);
    config.nodes.extend(specs(Role::Chain, 2));
    let all = Vec::from_iter(ALL.iter().flat_map(|chain| Shard::all(chain, 0)));
    config.nodes.last_mut().unwrap().shards = all.clone();
    let log = TestLog::stopped(TestCluster::of(config), Default::default());
    let [heir, drained] = ["chain-0", "chain-1"].map(|name| {
        let node = log.nodes.node(name);
        let router = Router::new().route(|GetProgress| std::future::ready(Default::default()));
        (Holder::of(&node.spec), tokio::spawn(async move { node.serve(router).await }))
    });
    let running = tokio::spawn(flotilla_log_server::run(log.nodes.node("log-0")));
    eventually("a note", async || files(&log, "log-0", "config").pop()).await;
    let holders = vec![Holder { shards: all.clone(), target: all, ..heir.0 }];
    log.operator().place(Placement { version: 1, holders, splits: vec![] }).await.unwrap();
    drained.1.abort();
    running.abort();
    _ = tokio::join!(drained.1, running);

    let running = tokio::spawn(flotilla_log_server::run(log.nodes.node("log-0")));
    log.leader().await;
    running.abort();
    _ = running.await;

    let mut edited = (*log.nodes.cluster).clone();
    edited.nodes.last_mut().unwrap().shards.pop();
    let node = log.nodes.node_with("log-0", &edited);
    let ready = node.ready.clone();
    tokio::spawn(flotilla_log_server::run(node));
    eventually("a wait", async || ready.reason().filter(|why| why.contains("waits for chain-1"))).await;
}

/// Says that it has `free` bytes, and fails to write once that is zero.
struct SmallDisk {
    disk: FileDisk,
    free: tokio::sync::watch::Receiver<u64>,
}

/// With this much free, a write of bodies panics.
const PANICS: u64 = u64::MAX - 1;

impl Disk for SmallDisk {
    fn write(&self, file: String, offset: u64, data: Vec<bytes::Bytes>) -> Io<()> {
        match *self.free.borrow() {
            0 => Box::pin(async { Err(io::ErrorKind::StorageFull.into()) }),
            PANICS if file.starts_with("bodies") => Box::pin(async { panic!("a bug") }),
            _ => self.disk.write(file, offset, data),
        }
    }

    fn free_bytes(&self) -> Io<u64> {
        Box::pin(std::future::ready(Ok(*self.free.borrow())))
    }

    fn list(&self) -> Io<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn read(&self, file: String, ranges: Vec<Range<u64>>) -> Io<Vec<bytes::Bytes>> {
        self.disk.read(file, ranges)
    }

    fn truncate(&self, file: String, length: u64) -> Io<()> {
        self.disk.truncate(file, length)
    }

    fn remove(&self, file: String) -> Io<()> {
        self.disk.remove(file)
    }
}

type Running = tokio::task::JoinHandle<Result<(), Error>>;

/// One log node with a byte free, and the means to change that.
async fn on_a_small_disk() -> (TestCluster, tokio::sync::watch::Sender<u64>, Running, Builder) {
    let nodes = TestCluster::of(config(1));
    let (node, free) = (nodes.node("log-0"), tokio::sync::watch::Sender::new(1));
    let disk =
        Arc::new(SmallDisk { disk: FileDisk::open(&node.data_dir).await.unwrap(), free: free.subscribe() });
    let host =
        Host { disk, archive: None, has_chain_nodes: false, has_started: false, tuning: Default::default() };
    let running = tokio::spawn(async move { run_on(&node, host, |router| node.serve(router)).await });
    let builder =
        Builder::take_over(LogClient::new(&nodes.node("builder-0").net, nodes.cluster.clone())).await;
    (nodes, free, running, builder)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nearly_full_disk_refuses_only_frames_and_a_full_one_stops_the_node() {
    let (nodes, free, running, mut builder) = on_a_small_disk().await;
    eventually("a warning", async || (!builder.appender.has_room()).then_some(())).await;
    let operator = LogClient::new(&nodes.operator(), nodes.cluster.clone());
    assert_eq!(operator.full_nodes().await.unwrap(), ["log-0"]);
    builder.slot(0).await;
    let frame = builder.make_frame();
    builder.appender.frame(frame).await.unwrap();
    assert!(tokio::time::timeout(Duration::from_millis(300), builder.appender.flush()).await.is_err());
    free.send_replace(u64::MAX);
    builder.appender.flush().await.unwrap();

    free.send_replace(0);
    builder.appender.seal(builder.tip.plain_seal(1)).await.unwrap();
    assert!(
        matches!(running.await.unwrap(), Err(Error::Disk(error)) if error.kind() == io::ErrorKind::StorageFull)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frame_that_full_disks_refuse_is_given_up_so_that_seals_go_on() {
    let (_nodes, _free, _running, mut builder) = on_a_small_disk().await;
    builder.slot(0).await;
    let frame = builder.make_frame();
    builder.appender.frame(frame).await.unwrap();
    builder.appender.seal(builder.tip.plain_seal(1)).await.unwrap();
    let ended = tokio::time::timeout(Duration::from_secs(5), builder.appender.flush()).await;
    assert!(ended.expect("its end").unwrap_err().to_string().contains("have room"));
    assert_eq!(Builder::take_over(builder.log).await.slot(0).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_epoch_knows_from_its_start_that_the_disks_are_full() {
    let (nodes, _free, _running, builder) = on_a_small_disk().await;
    eventually("a warning", async || (!builder.appender.has_room()).then_some(())).await;
    let standby = LogClient::new(&nodes.node("builder-0").net, nodes.cluster.clone());
    let lease = standby.take_epoch(standby.status().await.unwrap().lease.epoch).await.unwrap();
    assert!(!standby.appender(lease.epoch).has_room());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_in_the_task_that_writes_bodies_stops_the_node() {
    let (_nodes, free, running, mut builder) = on_a_small_disk().await;
    free.send_replace(PANICS);
    let frame = builder.make_frame();
    builder.appender.frame(frame).await.unwrap();
    let ended = tokio::time::timeout(Duration::from_secs(60), running).await.expect("its end").unwrap();
    assert!(matches!(ended, Err(Error::Task(_))), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_is_not_ready_while_it_is_cut_off_from_the_others() {
    let (log, _builder) = with_slots(3, 1).await;
    futures::future::join_all(LOGS.map(|node| log.ready(node))).await;
    let peer = log.nodes.operator().peer(log.nodes.cluster.node(LOGS[0]).unwrap());
    for node in &LOGS[1..] {
        isolate(&log, node, 600).await;
    }
    let probe = async || peer.call(&Probe, Duration::from_secs(5)).await.ok();
    eventually("its doubt", async || probe().await.filter(|health| !health.ready)).await;
    for node in &LOGS[1..] {
        isolate(&log, node, 0).await;
    }
    eventually("its return", async || probe().await.filter(|health| health.ready)).await;
}
