use crate::support::*;
use flotilla_archive::{ObjectScrub, init, init_directory};
use flotilla_log::{CheckArchives, LogClient, LogError, Select, SlotInfo};
use flotilla_log_server::{
    Error,
    server::{
        Archive, ArchiveError, S3Keys, Tuning,
        offline::{NewVoter, restored_ledger},
    },
    testing::{S3Server, TestLog, archive_in, made_up_frame},
};
use flotilla_net::{Caller, control::Probe, testing::TestCluster};
use flotilla_protocol::{
    Chain, ChainSet, Event, Params, Record, RecordHeader, Tip,
    cluster::{Cluster, Role},
};
use object_store::{
    ObjectStore, PutMode,
    aws::AmazonS3Builder,
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
};

/// Old records must leave the log's disks and still be readable in every way.
async fn records_move_and_stay_readable(log: &TestLog, mut builder: Builder) {
    builder.verified_slots(log, 24).await;
    let reader = log.client("gateway-0");
    let last_final = builder.records.len() as u64 - 4;
    eventually("the archive fill", async || {
        (reader.status().await.ok()?.archived == last_final).then_some(())
    })
    .await;
    let gone = async || {
        ["log-0", "log-1", "log-2"]
            .iter()
            .all(|node| stored(log, node, &builder.frames[..25]) == 0)
            .then_some(())
    };
    eventually("old bodies deleted", gone).await;

    builder.assert_readable(&reader, ALL).await;
    builder.assert_readable(&reader, ChainSet::only(Chain::new(2).unwrap())).await;
    let first = reader.header(1).await.unwrap().unwrap();
    assert!(first.is_final && first.roots.is_some() && *first.header == builder.records[0]);
    let mut follower = reader.follow(Select::Records { after: 0 });
    for expected in 1..=last_final {
        let slot =
            find(&mut follower, |event| if let Event::Final { slot } = event { Some(slot) } else { None });
        assert_eq!(slot.await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_stay_on_the_log_until_a_directory_has_them() {
    let (dir, mut config) = (tempfile::tempdir().unwrap(), config(3));
    config.archives.push(init_directory(dir.path()).unwrap());
    // A file where the records' directory should be makes every write fail.
    let obstacle = dir.path().join(format!("{:x}", RecordHeader::genesis(&config.params).hash()));
    let log = start(config).await;
    std::fs::write(&obstacle, "").unwrap();
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 16).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(builder.log.status().await.unwrap().archived, 0);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;

    std::fs::remove_file(obstacle).unwrap();
    records_move_and_stay_readable(&log, builder).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_can_only_be_read_is_a_fault_until_it_is_written() {
    let (dir, mut config) = (tempfile::tempdir().unwrap(), config(3));
    config.archives.push(init_directory(dir.path()).unwrap());
    let folder = dir.path().join(format!("{:x}", RecordHeader::genesis(&config.params).hash()));
    // A file where a folder should be. Permissions would not stop root.
    std::fs::create_dir(&folder).and_then(|()| std::fs::write(folder.join("tokens"), "")).unwrap();
    let (log, within) = (start(config).await, Duration::from_secs(30));
    Builder::take_over(log.client("builder-0")).await.verified_slots(&log, 16).await;
    let faults = async |with_writes| {
        let (operator, mut faults) = (log.nodes.operator(), Vec::new());
        for node in log.nodes.cluster.with_role(Role::Log) {
            let answer = operator.peer(node).call(&CheckArchives { within, with_writes }, within).await;
            faults.extend(answer.unwrap().err().map(|fault| fault.to_string()));
        }
        faults
    };
    let is_named = |fault: &String| fault.contains("slot 1:") && fault.contains(dir.path().to_str().unwrap());
    eventually("the fault", async || faults(true).await.into_iter().find(is_named)).await;
    assert!(faults(false).await.is_empty(), "what is archived could not leave the log's disks");

    std::fs::remove_file(folder.join("tokens")).unwrap();
    eventually("the fault end", async || faults(true).await.is_empty().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_pass_copies_every_object_from_an_s3_server() {
    let (server, dir) = (S3Server::start(), tempfile::tempdir().unwrap());
    let first = init(&server.url("main"), Some(S3Server::keys())).await.unwrap();
    let urls = [first, init_directory(dir.path()).unwrap()];
    let both = Archive::open(&urls, Some(S3Server::keys()), &Params::default()).unwrap();
    let names = ["index/a", "snapshots/1-4-1/a", "snapshots/1-4-10/a", "snapshots/10-0-0/a", "state/a"];
    let (copies, mut pass) = (both.copies(), ObjectScrub::default());
    copies[0].leave("notes", 1, &7).await.unwrap();
    // One at a time, so that each is on a page that starts after the one before.
    for name in names {
        copies[0].put_object(name, "contents".into()).await.unwrap();
        pass.step(&both).await.unwrap();
        assert!(copies[1].get_object(name, None).await.unwrap().is_some(), "{name} was not copied");
    }
    while pass.step(&both).await.unwrap().is_some() {}
    assert_eq!(copies[1].left("notes").await.unwrap().len(), 1);
}

#[test]
fn unusable_urls_are_named() {
    let open = |url: &str, keys| Archive::open(&[url.into()], keys, &Params::default()).err();
    assert!(matches!(open(&format!("s3://bucket?id={:032}", 1), None), Some(ArchiveError::Credentials)));
    for url in [
        "archive",
        "ftp://host/x",
        "file://host/x",
        "s3://bucket?colour=red",
        "file:///x?redundant=yes",
        "file:///x?id=1",
        "s3://bucket?endpoint=x",
    ] {
        assert!(
            matches!(open(url, Some(S3Server::keys())), Some(ArchiveError::Url(message)) if message.contains(url))
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_move_to_an_s3_server() {
    let (server, config) = (S3Server::start(), config(3));
    let url = init(&server.url("under/my%20records"), Some(S3Server::keys())).await.unwrap();
    let archive = Archive::open(&[url], Some(S3Server::keys()), &config.params).unwrap();
    let first =
        format!("under/my records/{:x}/000000000001.record", RecordHeader::genesis(&config.params).hash());
    let mut log =
        TestLog::stopped(TestCluster::of(config), Tuning { segment_bytes: 8 << 10, ..Tuning::default() });
    log.archive = Some(archive.clone());
    log.start_all().await;
    records_move_and_stay_readable(&log, Builder::take_over(log.client("builder-0")).await).await;
    records_are_written_once(&log, &archive).await;
    chain_nodes_keep_objects(&log).await;

    // Two writers can both find a slot missing. Then only the server's own check protects the first.
    let S3Keys { id, secret, .. } = S3Server::keys();
    let store = AmazonS3Builder::new().with_endpoint(server.endpoint()).with_allow_http(true);
    let store = store.with_bucket_name("records").with_access_key_id(id).with_secret_access_key(secret);
    let put = store.build().unwrap().put_opts(&first.into(), "other".into(), PutMode::Create.into()).await;
    assert!(matches!(put, Err(object_store::Error::AlreadyExists { .. })), "{put:?}");
}

#[tokio::test]
async fn a_session_token_goes_with_requests() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("s3://records?endpoint=http://{}&id={:032}", listener.local_addr().unwrap(), 1);
    let keys = S3Keys { token: Some("for-an-hour".into()), ..S3Server::keys() };
    let archive = Archive::open(&[url], Some(keys), &Params::default()).unwrap();
    tokio::spawn(async move { archive.hash_of(1).await });
    let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
    while let Some(line) =
        lines.next_line().await.unwrap().filter(|line| line != "x-amz-security-token: for-an-hour")
    {
        assert!(!line.is_empty(), "the headers ended with no token");
    }
}

async fn records_are_written_once(log: &TestLog, archive: &Archive) {
    let reader = log.client("gateway-0");
    let info = reader.header(1).await.unwrap().unwrap();
    let record = reader.read_record(1, info.header.hash(), ALL).await.unwrap();
    archive.write(info.clone(), record.clone()).await.unwrap();
    let header = RecordHeader { frames: 77, ..(*info.header).clone() }.into();
    let refusal = archive.write(SlotInfo { header, ..info.clone() }, record.clone()).await;
    assert!(matches!(refusal, Err(ArchiveError::OtherRecord(1))), "{refusal:?}");
    assert_eq!(reader.read_record(1, info.header.hash(), ALL).await.unwrap(), record);
}

pub fn chain_node(log: &TestLog) -> LogClient {
    let network = log.nodes.network(&Caller { name: "chain-0".into(), role: Some(Role::Chain) });
    LogClient::new(&network, log.nodes.cluster.clone())
}

async fn chain_nodes_keep_objects(log: &TestLog) {
    let chain = chain_node(log);
    for name in ["a/one", "a/one", "a/two", "../000000000001.record"] {
        chain.put_object(name, "contents".into()).await.unwrap();
    }
    assert_eq!(chain.get_object("a/one", Some(2..5), |_| true).await.unwrap(), "nte");
    assert_eq!(chain.get_object("../000000000001.record", None, |_| true).await.unwrap(), "contents");
    assert_eq!(
        chain.get_object("a/three", None, |_| true).await,
        Err(LogError::ObjectLost("a/three".into()))
    );
    // A write that was cut short has left these. They stay, and do not pass for the object.
    chain.put_object("b/torn", "cont".into()).await.unwrap();
    chain.put_object("b/torn", "contents".into()).await.unwrap();
    assert_eq!(chain.get_object("b/torn", None, |_| true).await.unwrap(), "cont");
    assert_eq!(chain.get_object("b/torn", None, |bytes| bytes.len() == 8).await.unwrap(), "contents");
    assert_eq!(chain.get_object("b/torn", Some(5..8), |bytes| bytes.len() == 3).await.unwrap(), "nts");
    let mut names = chain.list_objects("a").await.unwrap();
    names.sort();
    assert_eq!(names, ["one", "two"]);
    assert!(log.client("gateway-0").put_object("a/three", "contents".into()).await.is_err());

    let publisher = LogClient::new(&log.nodes.network(&Caller::publisher()), log.nodes.cluster.clone());
    publisher.put_object("holds/ab/0-1-1", "a bucket".into()).await.unwrap();
    assert!(publisher.put_object("a/three", "contents".into()).await.is_err());
    assert_eq!(
        publisher.reorg(0, Vec::new()).await.err(),
        Some(LogError::Refused(flotilla_log::Rejection::Forbidden))
    );
}

fn in_folder(path: &Path, config: &Cluster) -> Archive {
    archive_in(&[path], &config.params)
}

fn stopped_with_archive(path: &Path, config: Cluster) -> TestLog {
    let archive = in_folder(path, &config);
    let mut log = TestLog::stopped(TestCluster::of(config), Tuning::default());
    log.archive = Some(archive);
    log
}

async fn archive_slots(log: &TestLog, builder: &mut Builder, count: usize) -> u64 {
    builder.verified_slots(log, count).await;
    let caught_up =
        async || builder.log.status().await.ok().filter(|status| status.archived == status.finalized);
    eventually("the archive catch up", caught_up).await.archived
}

pub const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];

/// The voters cannot know that their disks are the newest, so it takes the operator's word.
async fn start_without_archive(log: &mut TestLog) {
    VOTERS.iter().for_each(|voter| log.start_node(voter));
    for voter in VOTERS {
        let peer = log.nodes.operator().peer(log.nodes.cluster.node(voter).unwrap());
        let reason = async || peer.call(&Probe, Duration::from_secs(1)).await.ok()?.reason;
        eventually("a reason", async || reason().await.filter(|it| it.contains("waits for the archive")))
            .await;
    }
    assert!(tokio::time::timeout(Duration::from_secs(1), log.operator().status()).await.is_err());
    log.vouch(&["archive"]).await.unwrap();
    log.leader().await;
}

async fn stop_all(log: &mut TestLog) {
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_in_one_nodes_local_folder_does_not_count_as_archived() {
    let [shared, local] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut log = stopped_with_archive(shared.path(), config(3));
    let archive = log.archive.replace(in_folder(local.path(), &log.nodes.cluster)).unwrap();
    let own_folder =
        local.path().join(format!("{:x}", RecordHeader::genesis(&log.nodes.cluster.params).hash()));
    std::fs::create_dir(&own_folder).unwrap();
    log.start_node("log-0");
    log.archive = Some(archive.clone());
    log.start_node("log-1");
    log.start_node("log-2");
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let archived = loop {
        builder.verified_slots(&log, 1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        match builder.log.status().await.unwrap().archived {
            archived @ 6.. => break archived,
            _ => assert!(builder.records.len() < 600, "no other node took over log-0's slots"),
        }
    };
    assert!(newest_in(&archive).await.header.slot() >= archived);

    // Nor does a chain node's object. These names go to each log node in turn.
    let chain = chain_node(&log);
    for (folder, name) in [("a", "a/0"), ("b", "b/0"), ("c", "c/0")] {
        chain.put_object(name, "contents".into()).await.unwrap();
        assert_eq!(archive.list_objects(folder).await.unwrap(), ["0"]);
    }
    std::fs::rename(own_folder, local.path().join("old")).unwrap();
    for (folder, name) in [("a", "a/0"), ("b", "b/0"), ("c", "c/0")] {
        assert_eq!(chain.list_objects(folder).await.unwrap(), ["0"]);
        assert_eq!(chain.get_object(name, None, |_| true).await.unwrap(), "contents");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_directory_is_not_created_and_stops_only_a_new_log() {
    let dir = tempfile::tempdir().unwrap();
    let (mount, away) = (dir.path().join("mount"), dir.path().join("away"));
    std::fs::create_dir(&mount).unwrap();
    let mut log = stopped_with_archive(&mount, config(3));
    std::fs::rename(&mount, &away).unwrap();
    VOTERS.iter().for_each(|voter| log.start_node(voter));
    for _ in VOTERS {
        assert!(matches!(log.first_failure().await.1, Error::Unchecked(ArchiveError::NoDirectory(_))));
    }
    std::fs::rename(&away, &mount).unwrap();
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let archived = archive_slots(&log, &mut builder, 6).await;

    stop_all(&mut log).await;
    std::fs::rename(&mount, &away).unwrap();
    start_without_archive(&mut log).await;
    builder.verified_slots(&log, 4).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!mount.exists() && builder.log.status().await.unwrap().archived == archived);
    std::fs::rename(&away, &mount).unwrap();
    assert_eq!(archive_slots(&log, &mut builder, 1).await, archived + 5);
    records_are_written_once(&log, log.archive.as_ref().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_log_that_forked_while_its_archive_was_away_stops_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (mount, away) = (dir.path().join("mount"), dir.path().join("away"));
    std::fs::create_dir(&mount).unwrap();
    let mut log = stopped_with_archive(&mount, config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let journals = VOTERS.iter().flat_map(|voter| files(&log, voter, "raft"));
    let backup: Vec<_> = journals.map(|path| (std::fs::read(&path).unwrap(), path)).collect();
    let archived = archive_slots(&log, &mut builder, 6).await;
    // A builder that ran on could tell the old disks of later frames, and they would rightly wait.
    let last_archived = builder.records[archived as usize - 1].clone();
    drop(builder);
    for voter in VOTERS {
        wipe(&mut log, voter).await;
    }
    for (bytes, path) in backup {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }
    std::fs::rename(&mount, &away).unwrap();
    start_without_archive(&mut log).await;
    let mut forker = Builder::take_over(log.client("builder-1")).await;
    log.verify_all(forker.slot(1).await).await;
    forker.verified_slots(&log, 8).await;

    // While its first record cannot be read, the archive cannot be compared, though its free slots could be written.
    let folder = away.join(format!("{:x}", RecordHeader::genesis(&log.nodes.cluster.params).hash()));
    let (first, kept) = (folder.join(format!("{:012}.record", 1)), dir.path().join("kept"));
    std::fs::rename(&first, &kept).and_then(|()| std::fs::create_dir(&first)).unwrap();
    std::fs::rename(&away, &mount).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(log.archive.as_ref().unwrap().slots().await.unwrap().last(), Some(&archived));
    std::fs::rename(&mount, &away).unwrap();
    std::fs::remove_dir(&first).and_then(|()| std::fs::rename(kept, first)).unwrap();

    std::fs::rename(&away, &mount).unwrap();
    for _ in 0..2 {
        let (_, error) = log.first_failure().await;
        assert!(matches!(error, Error::Archive(ArchiveError::OtherRecord(_))), "{error}");
    }
    let newest = newest_in(log.archive.as_ref().unwrap()).await;
    assert_eq!(*newest.header, last_archived);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_stops_at_an_archive_that_a_shorter_history_has_written() {
    stops_at_a_shorter_history(1 << 40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_stops_at_a_shorter_history_on_its_own_branch() {
    stops_at_a_shorter_history(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_serves_but_writes_to_no_archive_whose_end_no_hashes_reach() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    let archive = log.archive.clone().unwrap();
    let empty_slot = |slot, timestamp| {
        let mut tip = Tip::open(RecordHeader::genesis(&config(3).params).child(0, 0), CHAINS);
        let header = (0..slot).map(|_| tip.seal(timestamp)).last().unwrap().into();
        SlotInfo { header, roots: None, is_final: true }
    };
    let of_copy = empty_slot(5, 2);
    let record =
        Record { header: Arc::clone(&of_copy.header), blocks: ALL.iter().map(|it| (it, vec![])).collect() };
    archive.write(of_copy, record).await.unwrap();
    restore_all(&log, empty_slot(300, 1)).await;
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 6).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(archive.slots().await.unwrap(), [5].into());

    archive.set_aside(5).await.unwrap();
    assert!(archive_slots(&log, &mut builder, 1).await > 300);
}

async fn stops_at_a_shorter_history(branch: u64) {
    let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut log = stopped_with_archive(own.path(), config(3));
    log.start_all().await;
    archive_slots(&log, &mut Builder::take_over(log.client("builder-0")).await, 12).await;
    stop_all(&mut log).await;
    let (mut info, record) = log.archive.as_ref().unwrap().record(2).await.unwrap();
    Arc::make_mut(&mut info.header).env.branch = branch;
    Arc::make_mut(&mut info.header).env.timestamp += 1;
    log.archive.insert(in_folder(other.path(), &config(3))).write(info, record).await.unwrap();
    VOTERS.into_iter().for_each(|voter| log.start_node(voter));
    let (_, error) =
        tokio::time::timeout(Duration::from_secs(60), log.first_failure()).await.expect("it did not stop");
    assert!(matches!(error, Error::Archive(ArchiveError::OtherRecord(2))), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_voter_takes_empty_ones_along_after_a_vouch_but_never_replaces_an_unrestored_log() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let archived = archive_slots(&log, &mut builder, 8).await;
    let before = builder.log.status().await.unwrap();
    wipe(&mut log, "log-2").await;
    let newest = newest_in(log.archive.as_ref().unwrap()).await;
    restore_voter(&log, "log-2", newest).await;
    log.start_node("log-2");
    assert!(matches!(log.first_failure().await, (name, Error::MixedRestores) if name == "log-2"));
    assert_eq!(builder.log.status().await.unwrap().sealed, before.sealed);

    wipe(&mut log, "log-0").await;
    wipe(&mut log, "log-1").await;
    ["log-0", "log-1", "log-2"].iter().for_each(|voter| log.start_node(voter));
    assert_eq!(
        log.operator().status().await,
        Err(LogError::Unavailable),
        "the empty ones may have served since"
    );
    log.vouch(&["builder-0", "builder-1"]).await.unwrap();
    log.leader().await;
    let mut next = Builder::take_over(log.client("builder-1")).await;
    let after = next.log.status().await.unwrap();
    assert_eq!((after.sealed, after.finalized), (archived, archived));
    assert!(after.branch > before.branch && next.epoch > builder.epoch + 1 && after.index > before.index);
    builder.records.truncate(archived as usize);
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
    assert_eq!(archive_slots(&log, &mut next, 6).await, archived + 2);
    stop_all(&mut log).await;
    log.start_all().await;
    next.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archived_block_may_be_larger_than_a_message() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    let mut tip = Tip::open(RecordHeader::genesis(&log.nodes.cluster.params).child(0, 0), CHAINS);
    let (large, mut blocks) = (Chain::new(2).unwrap(), BTreeMap::<_, Vec<_>>::new());
    for byte in 0..30 {
        let parts =
            ALL.iter().map(|chain| (chain, vec![byte; if chain == large { 9 << 20 } else { 9 }].into()));
        let frame = made_up_frame(&mut tip, 1, 0, parts);
        ALL.iter()
            .zip(&frame.body)
            .for_each(|(chain, part)| blocks.entry(chain).or_default().push(part.clone()));
    }
    let record = Record { header: tip.seal(0).into(), blocks };
    let info = SlotInfo { header: record.header.clone(), roots: None, is_final: true };
    log.archive.as_ref().unwrap().write(info.clone(), record.clone()).await.unwrap();
    restore_all(&log, info).await;
    log.start_all().await;
    assert!(log.client("gateway-0").read_record(1, record.header.hash(), ALL).await.unwrap() == record);
}

pub async fn restore_all(log: &TestLog, newest: SlotInfo) {
    for voter in ["log-0", "log-1", "log-2"] {
        restore_voter(log, voter, newest.clone()).await;
    }
}

pub async fn restore_voter(log: &TestLog, voter: &str, newest: SlotInfo) {
    let voter = NewVoter::create(&log.nodes.node(voter).data_dir).await.unwrap();
    let restored =
        restored_ledger(&log.nodes.cluster, Default::default(), newest, Vec::new(), None, Vec::new());
    voter.finish(&restored).await.unwrap();
}

/// The end of the archive's records, which must be whole and follow each other from genesis.
async fn newest_in(archive: &Archive) -> SlotInfo {
    let slots = archive.slots().await.unwrap();
    let mut newest = archive.check_whole(1).await.unwrap();
    assert_eq!(newest.header.env.parent, RecordHeader::genesis(&config(3).params).hash());
    for slot in (2..).take_while(|slot| slots.contains(slot)) {
        let next = archive.check_whole(slot).await.unwrap();
        assert_eq!(next.header.env.parent, newest.header.hash());
        newest = next;
    }
    newest
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_log_stops_at_an_archive_whose_oldest_records_were_moved_off() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    let mut tip = Tip::open(RecordHeader::genesis(&log.nodes.cluster.params).child(0, 0), CHAINS);
    let header = std::sync::Arc::new((0..100).map(|_| tip.seal(0)).last().unwrap());
    let record = Record { header: header.clone(), blocks: ALL.iter().map(|chain| (chain, vec![])).collect() };
    let info = SlotInfo { header, roots: None, is_final: true };
    log.archive.as_ref().unwrap().write(info, record).await.unwrap();
    VOTERS.iter().for_each(|voter| log.start_node(voter));
    let stop = tokio::time::timeout(Duration::from_secs(60), log.first_failure()).await;
    assert!(matches!(stop.expect("it began a second history").1, Error::Behind { slot: 100, .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_log_still_holds_is_read_while_the_archive_is_away() {
    let dir = tempfile::tempdir().unwrap();
    let mount = dir.path().join("mount");
    std::fs::create_dir(&mount).unwrap();
    let mut log = stopped_with_archive(&mount, config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    archive_slots(&log, &mut builder, 14).await;
    std::fs::rename(&mount, dir.path().join("away")).unwrap();
    let reader = log.client("gateway-0");
    assert_eq!(*reader.header(1).await.unwrap().unwrap().header, builder.records[0]);
    builder.assert_readable(&reader, ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_final_records_are_read_after_every_node_was_replaced_in_a_stall() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    archive_slots(&log, &mut builder, 14).await;
    for voter in VOTERS {
        wipe(&mut log, voter).await;
        log.start_node(voter);
        log.ready(voter).await;
    }
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_slow_to_read_back_still_fills() {
    let mut config = config(3);
    config.params.slot_ms = 10_000;
    let slow = ThrottleConfig { wait_get_per_call: Duration::from_secs(2), ..ThrottleConfig::default() };
    let store = std::sync::Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let archive = Archive::new(store.clone(), "slow".into(), &config.params);
    let mut log = TestLog::stopped(TestCluster::of(config), Tuning::default());
    log.archive = Some(archive);
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    // A check makes three reads, so the first limit of 5 s is too short.
    store.config_mut(|config| *config = slow);
    builder.verified_slots(&log, 7).await;
    eventually("an archived slot", async || {
        builder.log.status().await.ok().filter(|status| status.archived > 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_are_never_answered_are_made_again() {
    let silent = ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..ThrottleConfig::default() };
    let (config, store) = (config(3), std::sync::Arc::new(ThrottledStore::new(InMemory::new(), silent)));
    let archive = Archive::new(store.clone(), "silent".into(), &config.params);
    let mut log = TestLog::stopped(TestCluster::of(config), Tuning::default());
    log.archive = Some(archive);
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 12).await;
    // Each node takes up its first record with its next report.
    tokio::time::sleep(Duration::from_secs(1)).await;
    store.config_mut(|config| *config = ThrottleConfig::default());
    eventually("an archived slot", async || {
        builder.log.status().await.ok().filter(|status| status.archived > 0)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn records_that_go_missing_from_the_archive_are_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let archived = archive_slots(&log, &mut builder, 14).await;
    let folder = dir.path().join(format!("{:x}", RecordHeader::genesis(&log.nodes.cluster.params).hash()));
    let archive = log.archive.clone().unwrap();
    let remove = |slot: u64| std::fs::remove_file(folder.join(format!("{slot:012}.record"))).unwrap();
    let is_whole = async || (archive.slots().await.ok()?.len() as u64 == archived).then_some(());

    // As if it were moved while the log was stopped, and then put back from a backup while the log runs.
    stop_all(&mut log).await;
    (2..5).for_each(remove);
    log.start_all().await;
    eventually("the gap filled", is_whole).await;
    (3..=archived).for_each(remove);
    eventually("the end written again", is_whole).await;
    assert_eq!(*newest_in(&archive).await.header, builder.records[archived as usize - 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_restores_at_one_slot_open_different_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let archived = archive_slots(&log, &mut builder, 6).await;
    let newest = builder.log.header(archived).await.unwrap().unwrap();
    let mut seeds = Vec::new();
    for _ in 0..2 {
        for voter in VOTERS {
            wipe(&mut log, voter).await;
            restore_voter(&log, voter, newest.clone()).await;
        }
        log.start_all().await;
        let open = Builder::take_over(log.client("builder-0")).await.tip.env().clone();
        assert!(open.slot == archived + 1 && open.branch < 1 << 53);
        seeds.push(open.seed());
    }
    assert_ne!(seeds[0], seeds[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_under_bare_mount_points_write_nothing_and_do_not_confirm_one_another() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut log = stopped_with_archive(dirs[0].path(), config(3));
    for (voter, dir) in VOTERS.iter().zip(&dirs) {
        log.archive = Some(in_folder(dir.path(), &log.nodes.cluster));
        log.start_node(voter);
    }
    for voter in VOTERS {
        log.ready(voter).await;
    }
    dirs.iter().for_each(|dir| std::fs::remove_file(dir.path().join("id")).unwrap());
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    // Each node has its turn at the first record.
    for _ in 0..32 {
        builder.verified_slots(&log, 1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(builder.log.status().await.unwrap().archived, 0);
    }
    assert!(chain_node(&log).put_object("a/0", "contents".into()).await.is_err());
    assert!(chain_node(&log).list_objects("a").await.is_err());
    assert!(dirs.iter().all(|dir| dir.path().read_dir().unwrap().count() == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn if_each_machine_has_a_copy_of_the_directory_no_record_counts_as_archived() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut log = stopped_with_archive(dirs[0].path(), config(3));
    for (voter, dir) in VOTERS.iter().zip(&dirs) {
        log.archive = Some(in_folder(dir.path(), &log.nodes.cluster));
        log.start_node(voter);
    }
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let first = format!("{:x}/000000000001.record", RecordHeader::genesis(&log.nodes.cluster.params).hash());
    while !dirs.iter().all(|dir| dir.path().join(&first).exists()) {
        assert!(builder.records.len() < 600, "some node never had its turn");
        builder.verified_slots(&log, 1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(builder.log.status().await.unwrap().archived, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_record_is_written_before_its_parent() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    let next = archive_slots(&log, &mut builder, 6).await + 1;
    let genesis = RecordHeader::genesis(&log.nodes.cluster.params).hash();
    let obstacle = dir.path().join(format!("{genesis:x}/{next:012}.record"));
    std::fs::create_dir(&obstacle).unwrap();
    builder.verified_slots(&log, 6).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(log.archive.as_ref().unwrap().later_than(next).await.unwrap(), None);
    std::fs::remove_dir(obstacle).unwrap();
    archive_slots(&log, &mut builder, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mount_that_hangs_leaves_threads_for_the_nodes_own_disk() {
    let (hung, config) = (tempfile::tempdir().unwrap(), config(3));
    // Opening a pipe waits for its other end.
    let folder = hung.path().join(format!("{:x}", RecordHeader::genesis(&config.params).hash()));
    let pipe = folder.join("000000000001.record");
    std::fs::create_dir(&folder).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let archive = in_folder(hung.path(), &config);
    for _ in 0..600 {
        _ = tokio::time::timeout(Duration::from_millis(1), archive.hash_of(1)).await;
    }
    let own_disk = tokio::time::timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await;
    std::mem::forget(std::fs::File::options().read(true).write(true).open(pipe).unwrap());
    assert!(own_disk.is_ok(), "the archive has taken every thread");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_keeps_its_id_but_loses_its_records_is_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut log = stopped_with_archive(dir.path(), config(3));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    archive_slots(&log, &mut builder, 6).await;
    let folder = dir.path().join(format!("{:x}", RecordHeader::genesis(&log.nodes.cluster.params).hash()));
    let old_disk = tempfile::tempdir().unwrap();
    std::fs::rename(&folder, old_disk.path().join("records")).unwrap();
    builder.verified_slots(&log, 4).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let newest = builder.log.status().await.unwrap().finalized;
    assert!(folder.join(format!("{newest:012}.record")).exists());
    let is_whole = || (1..=newest).all(|slot| folder.join(format!("{slot:012}.record")).exists());
    eventually("every record", async || is_whole().then_some(())).await;
}
