//! Archived records that are lost or damaged while the log has copies.

use crate::support::*;
use flotilla_log::{
    server::{Archive, Tuning},
    testing::TestLog,
};
use flotilla_net::testing::TestCluster;
use flotilla_protocol::{RecordHeader, Slot};
use std::{fs, path::PathBuf, time::Duration};
use tempfile::TempDir;

async fn with_archived_slots(tuning: Tuning) -> (TestLog, Builder, TempDir) {
    let (dir, config) = (tempfile::tempdir().unwrap(), config(3));
    let archive = Archive::open(&format!("file://{}", dir.path().display()), None, &config.params).unwrap();
    let mut log = TestLog::stopped(TestCluster::of(config), tuning);
    log.archive = Some(archive);
    log.start_all().await;
    let mut builder = Builder::take_over(log.client("builder-0")).await;
    builder.verified_slots(&log, 14).await;
    let caught_up = async || builder.log.status().await.ok().filter(|it| it.archived == it.finalized);
    eventually("the archive catch up", caught_up).await;
    (log, builder, dir)
}

fn record(log: &TestLog, archive: &TempDir, slot: Slot) -> PathBuf {
    let genesis = RecordHeader::genesis(&log.nodes.cluster.params).hash();
    archive.path().join(format!("{genesis:x}/{slot:012}.record"))
}

#[tokio::test(flavor = "multi_thread")]
async fn old_records_that_are_removed_cut_or_changed_are_written_again() {
    let (log, _builder, dir) = with_archived_slots(Tuning::default()).await;
    let paths = [2, 4, 5, 7].map(|slot| record(&log, &dir, slot));
    let whole = paths.each_ref().map(|path| fs::read(path).unwrap());
    // By then each voter has found them once.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut changed = whole[3].clone();
    *changed.last_mut().unwrap() ^= 1;
    fs::remove_file(&paths[0]).unwrap();
    fs::write(&paths[1], "").unwrap();
    fs::write(&paths[2], &whole[2][..whole[2].len() - 1]).unwrap();
    fs::write(&paths[3], changed).unwrap();
    for (path, whole) in paths.iter().zip(&whole) {
        eventually("the record written again", async || fs::read(path).ok().filter(|now| now == whole)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_keeps_its_copy_of_a_record_that_it_can_no_longer_read_back() {
    let tuning = Tuning { segment_bytes: 1 << 20, ..Tuning::default() };
    let (mut log, mut builder, dir) = with_archived_slots(tuning).await;
    let voters = ["log-0", "log-1", "log-2"];
    for voter in voters {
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
    let copies = |frames: &[_]| voters.iter().map(|voter| stored(&log, voter, frames)).sum::<usize>();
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
#[should_panic(expected = "N298:")]
async fn known_n298_a_record_that_is_removed_as_its_last_copy_expires_is_written_again() {
    let tuning = Tuning { segment_bytes: 8 << 10, ..Tuning::default() };
    let (mut log, mut builder, dir) = with_archived_slots(tuning).await;
    builder.verified_slots(&log, 24).await;
    let frames = builder.frames.iter().filter(|frame| frame.header.position.slot == 2);
    let frames = Vec::from_iter(frames.cloned());
    let is_expired = || ["log-0", "log-1", "log-2"].iter().all(|voter| stored(&log, voter, &frames) == 0);
    eventually("its frames deleted", async || is_expired().then_some(())).await;
    // A node that has just started has no copy in memory.
    for voter in ["log-0", "log-1", "log-2"] {
        log.stop_node(voter).await;
    }
    let lost = record(&log, &dir, 2);
    fs::remove_file(&lost).unwrap();
    log.start_all().await;
    builder.verified_slots(&log, 1).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(lost.exists(), "N298: no copy is left to write it from");
}
