//! Archives that lose or damage what they hold, or whose mount is swapped.

use crate::{archive::chain_node, support::*};
use flotilla_archive::{init, init_directory};
use flotilla_log::CheckArchives;
use flotilla_log_server::{
    server::{Archive, Tuning},
    testing::{S3Server, TestLog, archive_in, made_up_frame},
};
use flotilla_net::testing::TestCluster;
use flotilla_protocol::{Params, RecordHeader, Slot};
use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;

const VOTERS: [&str; 3] = ["log-0", "log-1", "log-2"];

fn small_segments() -> Tuning {
    Tuning { segment_bytes: 8 << 10, ..Tuning::default() }
}

async fn with_archived_slots<const N: usize>(tuning: Tuning) -> (TestLog, Builder, [TempDir; N]) {
    let dirs = [(); N].map(|()| tempfile::tempdir().unwrap());
    let (log, builder) =
        archived_in(|params| archive_in(&dirs.each_ref().map(TempDir::path), params), tuning).await;
    (log, builder, dirs)
}

async fn archived_in(archive: impl FnOnce(&Params) -> Archive, tuning: Tuning) -> (TestLog, Builder) {
    let mut log = TestLog::stopped(TestCluster::of(config(3)), tuning);
    log.archive = Some(archive(&log.nodes.cluster.params));
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 14).await;
    caught_up(&builder).await;
    (log, builder)
}

async fn caught_up(builder: &Builder) -> Slot {
    let caught_up = async || builder.log.status().await.ok().filter(|it| it.archived == it.finalized);
    eventually("the archive catch up", caught_up).await.archived
}

fn folder(log: &TestLog, archive: &TempDir) -> PathBuf {
    archive.path().join(format!("{:x}", RecordHeader::genesis(&log.nodes.cluster.params).hash()))
}

fn record(log: &TestLog, archive: &TempDir, slot: Slot) -> PathBuf {
    folder(log, archive).join(format!("{slot:012}.record"))
}

fn copies_on_log(log: &TestLog, builder: &Builder, slot: Slot) -> usize {
    let frames =
        Vec::from_iter(builder.frames.iter().filter(|frame| frame.header.position.slot == slot).cloned());
    VOTERS.iter().map(|voter| stored(log, voter, &frames)).sum()
}

/// Leaves the log stopped, so that no node has the slot on its disk or in memory.
async fn drop_from_every_node(log: &mut TestLog, builder: &mut Builder, slot: Slot) {
    builder.verified_slots(log, 24).await;
    eventually("its frames deleted", async || (copies_on_log(log, builder, slot) == 0).then_some(())).await;
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

async fn expect_file(path: &Path, whole: &[u8]) {
    eventually("it written again", async || fs::read(path).ok().filter(|now| now == whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_records_that_are_removed_cut_changed_or_extended_are_written_again() {
    let (log, _builder, [dir]) = with_archived_slots(Tuning::default()).await;
    let paths = [2, 4, 5, 7, 9].map(|slot| record(&log, &dir, slot));
    let whole = paths.each_ref().map(|path| fs::read(path).unwrap());
    // By then each voter has found them once.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut changed = whole[3].clone();
    *changed.last_mut().unwrap() ^= 1;
    fs::remove_file(&paths[0]).unwrap();
    fs::write(&paths[1], "").unwrap();
    fs::write(&paths[2], &whole[2][..whole[2].len() - 1]).unwrap();
    fs::write(&paths[3], changed).unwrap();
    fs::write(&paths[4], [&whole[4][..], &[0]].concat()).unwrap();
    for (path, whole) in paths.iter().zip(&whole) {
        expect_file(path, whole).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_keeps_its_copy_of_a_record_that_it_can_no_longer_read_back() {
    let tuning = Tuning { segment_bytes: 1 << 20, ..Tuning::default() };
    let (mut log, mut builder, [dir]) = with_archived_slots(tuning).await;
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
    // Nothing can be read or written in its place.
    let lost = record(&log, &dir, 2);
    fs::remove_file(&lost).unwrap();
    fs::create_dir(&lost).unwrap();
    log.tuning.segment_bytes = 8 << 10;
    log.start_all().await;
    let restart = builder.frames.len();
    builder.verified_slots(&log, 24).await;
    let copies = |frames: &[_]| VOTERS.iter().map(|voter| stored(&log, voter, frames)).sum::<usize>();
    let later = &builder.frames[restart + 15..restart + 20];
    eventually("later frames deleted", async || (copies(later) == 0).then_some(())).await;
    let of_lost = builder.frames.iter().filter(|frame| frame.header.position.slot == 2);
    let of_lost = Vec::from_iter(of_lost.cloned());
    assert!(copies(&of_lost) > 0, "the last copies were deleted");

    fs::remove_dir(&lost).unwrap();
    eventually("its frames deleted", async || (copies(&of_lost) == 0).then_some(())).await;
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "K4:")]
async fn known_k4_an_old_record_that_a_lone_archive_loses_is_written_again() {
    let (mut log, mut builder, [dir]) = with_archived_slots(small_segments()).await;
    drop_from_every_node(&mut log, &mut builder, 2).await;
    let lost = record(&log, &dir, 2);
    fs::remove_file(&lost).unwrap();
    log.start_all().await;
    builder.verified_slots(&log, 1).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(lost.exists(), "K4: no copy is left to write it from");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_large_record_that_either_archive_loses_or_changes_is_read_and_mended_from_the_other() {
    let (mut log, mut builder, dirs) = with_archived_slots::<2>(small_segments()).await;
    let parts = ALL.iter().map(|chain| (chain, vec![chain.number(); 1 << 18].into()));
    let frame = made_up_frame(&mut builder.tip, builder.epoch, 0, parts);
    builder.frames.push(frame.clone());
    builder.appender.frame(frame).await.unwrap();
    let large = builder.slot(1).await;
    log.verify_all(large).await;
    for dir in &dirs {
        drop_from_every_node(&mut log, &mut builder, large).await;
        let [lost, changed] = [2, large].map(|slot| record(&log, dir, slot));
        let whole = [&lost, &changed].map(|path| fs::read(path).unwrap());
        assert!(whole[1].len() > 1 << 20);
        fs::remove_file(&lost).unwrap();
        flip_a_bit(&changed);
        // Nothing can be mended while its damaged bytes cannot be set aside.
        let hash = flotilla_protocol::codec::hash_bytes(&fs::read(&changed).unwrap());
        let aside = changed.with_extension(format!("stranded-{hash:x}"));
        fs::create_dir(&aside).unwrap();
        log.start_all().await;
        let reader = log.client("gateway-0");
        reader.read_record(large, builder.records[large as usize - 1].hash(), ALL).await.unwrap();
        builder.assert_readable(&reader, ALL).await;
        expect_file(&lost, &whole[0]).await;
        assert!(fs::read(&changed).unwrap() != whole[1]);
        fs::remove_dir(aside).unwrap();
        expect_file(&changed, &whole[1]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_nodes_object_that_either_archive_changes_is_read_from_the_other() {
    let (log, _builder, dirs) = with_archived_slots::<2>(Tuning::default()).await;
    let chain = chain_node(&log);
    for (name, dir) in ["a/0", "a/1"].into_iter().zip(&dirs) {
        chain.put_object(name, "contents".into()).await.unwrap();
        flip_a_bit(&folder(&log, dir).join("shards").join(name));
        chain.get_object(name, None, |bytes| bytes == b"contents").await.unwrap();
        chain.get_object(name, Some(3..6), |bytes| bytes == b"ten").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_added_later_gets_everything_and_can_stand_alone() {
    let (mut log, mut builder, [first]) = with_archived_slots(small_segments()).await;
    chain_node(&log).put_object("a/0", "contents".into()).await.unwrap();
    drop_from_every_node(&mut log, &mut builder, 2).await;
    let (second, params) = (tempfile::tempdir().unwrap(), log.nodes.cluster.params.clone());
    log.archive = Some(archive_in(&[first.path(), second.path()], &params));
    log.start_all().await;
    for slot in 1..=caught_up(&builder).await {
        expect_file(&record(&log, &second, slot), &fs::read(record(&log, &first, slot)).unwrap()).await;
    }
    expect_file(&folder(&log, &second).join("shards/a/0"), b"contents").await;

    let away = tempfile::tempdir().unwrap();
    fs::rename(&first, away.path().join("first")).unwrap();
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
    assert_eq!(chain_node(&log).list_objects("a").await.unwrap(), ["0"]);
    assert_eq!(chain_node(&log).get_object("a/0", None, |_| true).await.unwrap(), "contents");
}

/// Gives the archive a whole record that another history could have for the slot, on the same branch.
async fn replace_record(log: &TestLog, dir: &TempDir, slot: Slot) {
    let archive = archive_in(&[dir.path()], &log.nodes.cluster.params);
    let ((mut info, blocks), other) = (archive.record(slot).await.unwrap(), tempfile::tempdir().unwrap());
    Arc::make_mut(&mut info.header).env.timestamp += 1;
    archive_in(&[other.path()], &log.nodes.cluster.params).write(info, blocks).await.unwrap();
    fs::rename(record(log, &other, slot), record(log, dir, slot)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn another_historys_record_is_not_served_although_both_archives_have_it() {
    // With frequent snapshots a restart replays no old slot, so only the archives have its header.
    let tuning = Tuning { snapshot_entries: 16, ..small_segments() };
    let (mut log, mut builder, dirs) = with_archived_slots::<2>(tuning).await;
    drop_from_every_node(&mut log, &mut builder, 9).await;
    for dir in &dirs {
        replace_record(&log, dir, 2).await;
    }
    log.start_all().await;
    let reader = log.client("gateway-0");
    assert_eq!(*reader.header(1).await.unwrap().unwrap().header, builder.records[0]);
    assert!(reader.header(2).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_writes_its_copy_over_another_historys_record_before_it_deletes_it() {
    let tuning = Tuning { segment_bytes: 1 << 20, ..Tuning::default() };
    let (mut log, mut builder, [dir]) = with_archived_slots(tuning).await;
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
    let path = record(&log, &dir, 2);
    let own = fs::read(&path).unwrap();
    replace_record(&log, &dir, 2).await;
    log.tuning = small_segments();
    log.start_all().await;
    drop_from_every_node(&mut log, &mut builder, 2).await;
    assert!(fs::read(path).unwrap() == own, "the last copies were deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_log_leaves_the_archive_of_its_copy_alone_and_says_why() {
    let (log, mut builder, [mount]) = with_archived_slots(small_segments()).await;
    let (archived, [other, away]) =
        (caught_up(&builder).await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    assert!(Command::new("cp").arg("-aT").args([mount.path(), other.path()]).status().unwrap().success());
    (archived - 2..=archived).for_each(|slot| fs::remove_file(record(&log, &other, slot)).unwrap());
    replace_record(&log, &other, archived - 3).await;
    let contents = |dir| Vec::from_iter((1..archived + 9).map(|slot| fs::read(record(&log, dir, slot)).ok()));
    let untouched = contents(&other);
    fs::rename(&mount, &away).and_then(|()| fs::rename(&other, &mount)).unwrap();

    builder.verified_slots(&log, 4).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(contents(&mount) == untouched, "the other archive was written");
    assert_eq!(builder.log.status().await.unwrap().archived, archived);
    let (voter, within) = (log.nodes.operator().peer(&log.nodes.cluster.nodes[0]), Duration::from_secs(9));
    let fault = voter
        .call(&CheckArchives { within, with_writes: false }, within)
        .await
        .unwrap()
        .unwrap_err()
        .to_string();
    assert!(fault.contains("another history's record"), "{fault}");

    fs::rename(&mount, &other).and_then(|()| fs::rename(&away, &mount)).unwrap();
    assert!(caught_up(&builder).await > archived);
}

/// Another directory, which `fill` prepares, takes the place of the last archive for a while.
async fn the_log_deletes_nothing_during_a_swap<const N: usize>(fill: fn(&Path, &Path)) {
    let (log, mut builder, dirs) = with_archived_slots::<N>(small_segments()).await;
    let (archived, spare, mount) = (caught_up(&builder).await, tempfile::tempdir().unwrap(), &dirs[N - 1]);
    let (away, records) = (spare.path().join("away"), folder(&log, mount));
    fs::rename(mount, &away).unwrap();
    fs::create_dir(mount).unwrap();
    fill(mount.path(), &records);
    let contents = || [mount.path(), &records].map(|path| path.read_dir().ok().map(Iterator::count));
    let untouched = contents();
    // A deletion may have been under way.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let segments = Vec::from_iter(VOTERS.iter().flat_map(|voter| files(&log, voter, "bodies")));

    builder.verified_slots(&log, 24).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(builder.log.status().await.unwrap().archived, archived);
    assert!(segments.iter().all(|segment| segment.exists()), "a segment was deleted");
    assert!((archived + 1..archived + 24).all(|slot| copies_on_log(&log, &builder, slot) > 0));
    assert!(chain_node(&log).put_object("a/0", "contents".into()).await.is_err());
    assert_eq!(contents(), untouched);

    fs::remove_dir_all(mount).unwrap();
    fs::rename(away, mount).unwrap();
    assert_eq!(caught_up(&builder).await, archived + 24);
    eventually("deletions", async || (copies_on_log(&log, &builder, archived) == 0).then_some(())).await;
    builder.assert_readable(&log.client("gateway-0"), ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_deletes_nothing_more_once_an_empty_mount_comes_or_the_right_one_goes() {
    the_log_deletes_nothing_during_a_swap::<1>(|_, _| ()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_an_earlier_release_left_in_a_bare_mount_point_is_not_written() {
    the_log_deletes_nothing_during_a_swap::<1>(|_, records| fs::create_dir(records).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_deletes_nothing_more_while_another_archive_has_the_seconds_place() {
    the_log_deletes_nothing_during_a_swap::<2>(|root, _| {
        drop(flotilla_archive::init_directory(root).unwrap())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_log_waits_for_its_mount_but_not_for_it_to_be_on_every_machine() {
    let ([shared, bare], config) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), config(3));
    let archives = [&bare, &shared, &shared].map(|dir| archive_in(&[dir.path()], &config.params));
    let (id, away) = (shared.path().join("id"), shared.path().join("away"));
    fs::remove_file(bare.path().join("id")).unwrap();
    fs::rename(&id, &away).unwrap();
    let mut log = TestLog::stopped(TestCluster::of(config), Tuning::default());
    for (voter, archive) in VOTERS.into_iter().zip(archives) {
        log.archive = Some(archive);
        log.start_node(voter);
    }
    let status = tokio::time::timeout(Duration::from_secs(3), log.operator().status()).await;
    assert!(!matches!(status, Ok(Ok(_))), "it began a history that the archive may contradict");

    fs::rename(away, id).unwrap();
    log.ready("log-0").await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    while builder.log.status().await.unwrap().archived < 6 {
        assert!(builder.records.len() < 600, "no other node took over log-0's slots");
        builder.verified_slots(&log, 1).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(bare.path().read_dir().unwrap().count(), 0);
}

/// Reading the start of a process's memory gives EIO, as a bad sector does.
fn put_on_a_bad_sector(path: &Path) {
    let link = path.with_extension("link#");
    std::os::unix::fs::symlink("/proc/self/mem", &link).and_then(|()| fs::rename(link, path)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_on_a_bad_sector_is_kept_and_written_again() {
    let (log, _builder, [dir]) = with_archived_slots(Tuning::default()).await;
    let path = record(&log, &dir, 2);
    let whole = fs::read(&path).unwrap();
    put_on_a_bad_sector(&path);
    expect_file(&path, &whole).await;
    assert!(folder(&log, &dir).read_dir().unwrap().any(|kept| kept.unwrap().path().is_symlink()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_whose_newest_archived_record_is_damaged_starts_and_mends_it() {
    let (mut log, mut builder, dirs) = with_archived_slots::<2>(Tuning::default()).await;
    let zero: fn(&Path) = |path| fs::write(path, [0; 4096]).unwrap();
    for (damage, archives) in [(zero, 2), (put_on_a_bad_sector, 1), (put_on_a_bad_sector, 2)] {
        let newest = caught_up(&builder).await;
        for voter in VOTERS {
            log.stop_node(voter).await;
        }
        let paths = dirs.each_ref().map(|dir| record(&log, dir, newest));
        let whole = fs::read(&paths[0]).unwrap();
        paths[..archives].iter().for_each(|path| damage(path));
        tokio::time::timeout(Duration::from_secs(60), log.start_all()).await.expect("the log does not serve");
        builder.verified_slots(&log, 2).await;
        assert_eq!(caught_up(&builder).await, newest + 2);
        for path in &paths {
            expect_file(path, &whole).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn records_that_rot_on_an_s3_server_block_no_start_and_are_written_again() {
    let (server, dir, keys) = (S3Server::start(), tempfile::tempdir().unwrap(), || Some(S3Server::keys()));
    let urls = [init(&server.url("main"), keys()).await.unwrap(), init_directory(dir.path()).unwrap()];
    let (mut log, builder) =
        archived_in(|params| Archive::open(&urls, keys(), params).unwrap(), small_segments()).await;
    let (slots, bucket) = ([2, caught_up(&builder).await], log.archive.as_ref().unwrap().copies().remove(0));
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
    for slot in slots {
        server.rot(&fs::read(record(&log, &dir, slot)).unwrap());
        assert!(!bucket.check_exact(slot).await.unwrap_err().is_loss());
    }
    log.start_all().await;
    for slot in slots {
        eventually("it written again", async || bucket.check_exact(slot).await.ok()).await;
    }
}
