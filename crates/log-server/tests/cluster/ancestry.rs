//! Archives that hold whole records of another history.

use crate::{
    archive::{VOTERS, restore_all},
    support::*,
};
use flotilla_archive::Archive;
use flotilla_log::LogClient;
use flotilla_log_server::{
    server::Tuning,
    testing::{TestLog, archive_in},
};
use flotilla_net::testing::TestCluster;
use flotilla_protocol::{Record, RecordHeader, Rules, Slot, SlotInfo, Tip};
use futures::{StreamExt, stream};
use std::ops::Range;
use tempfile::TempDir;

/// More than three windows of ancestors.
const SLOTS: Slot = 800;

/// Each slot's record, from genesis. They have this timestamp from slot `fork` on, and differ in nothing else.
fn history(log: &TestLog, fork: Slot, timestamp: u64) -> Vec<SlotInfo> {
    let genesis = RecordHeader::genesis(&log.nodes.cluster.params);
    let mut tip = Tip::open(genesis.child(0, 0), CHAINS);
    let sealed = (1..=SLOTS).map(|slot| tip.seal(if slot + 1 < fork { 0 } else { timestamp }));
    let info = |header: RecordHeader| SlotInfo { header: header.into(), roots: None, is_final: true };
    [genesis].into_iter().chain(sealed).map(info).collect()
}

async fn write(archive: &Archive, info: &SlotInfo) {
    let blocks = ALL.iter().map(|chain| (chain, Vec::new())).collect();
    archive.write(info.clone(), Record { header: info.header.clone(), blocks }).await.unwrap();
}

/// A restored log and its records. Its first archive has another history's in the slots `foreign`.
async fn overlaid<const N: usize>(
    rules: Rules,
    foreign: Range<Slot>,
) -> (TestLog, Vec<SlotInfo>, [TempDir; N]) {
    let (dirs, mut config) = ([(); N].map(|()| tempfile::tempdir().unwrap()), config(3));
    config.params.rules = rules;
    let archive = archive_in(&dirs.each_ref().map(TempDir::path), &config.params);
    let mut log = TestLog::stopped(TestCluster::of(config), Tuning::default());
    let [own, other] = [1, 2].map(|timestamp| history(&log, foreign.start, timestamp));
    for (place, copy) in archive.copies().iter().enumerate() {
        let held = |slot| &(if place == 0 && foreign.contains(&slot) { &other } else { &own })[slot as usize];
        stream::iter(1..=SLOTS).for_each_concurrent(16, |slot| write(copy, held(slot))).await;
    }
    log.archive = Some(archive);
    restore_all(&log, own[SLOTS as usize].clone()).await;
    log.start_all().await;
    (log, own, dirs)
}

async fn assert_served(reader: &LogClient, records: &[SlotInfo]) {
    for own in records {
        let slot = own.header.slot();
        let served = eventually("a header", async || reader.header(slot).await.ok()).await;
        assert!(served.as_ref() == Some(own), "slot {slot} is not the log's");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_historys_records_are_passed_over_and_mended_from_the_other_archive() {
    for rules in [Rules::V2, Rules::V4] {
        let (log, own, _dirs) = overlaid::<2>(rules, 240..270).await;
        assert_served(&log.client("gateway-0"), &own[230..280]).await;
        let archive = log.archive.as_ref().unwrap();
        for info in &own[240..270] {
            let is_mended = async || archive.check(info.header.slot(), info.header.hash()).await.ok();
            eventually("it written again", is_mended).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_historys_records_in_a_lone_archive_give_errors_and_hide_no_others() {
    for rules in [Rules::V3, Rules::V4] {
        let (log, own, _dirs) = overlaid::<1>(rules, 500..530).await;
        let reader = log.client("gateway-0");
        assert_served(&reader, &own[530..]).await;
        for slot in 500..530 {
            assert!(reader.header(slot).await.is_err(), "slot {slot} is served");
        }
        // Under the earlier rules, only its child proves a record.
        assert_served(&reader, &own[..if rules == Rules::V4 { 500 } else { 499 }]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_served_from_behind_a_gap_until_a_hash_spans_it() {
    let (log, own, _dirs) = overlaid::<1>(Rules::V4, 200..600).await;
    let (reader, archive) = (log.client("gateway-0"), log.archive.as_ref().unwrap());
    assert_served(&reader, &own[600..610]).await;
    for slot in [1, 199, 200, 256, 343, 344, 512, 599] {
        assert!(reader.header(slot).await.is_err(), "slot {slot} is served");
    }
    archive.set_aside(400).await.unwrap();
    write(archive, &own[400]).await;
    assert_served(&reader, &own[..200]).await;
}

/// A log that was restarted after its archive lost the records of these slots.
async fn with_a_gap(rules: Rules, gap: Range<Slot>) -> (TestLog, Vec<SlotInfo>, TempDir) {
    let (mut log, own, [dir]) = overlaid::<1>(rules, 0..0).await;
    let folder = dir.path().join(format!("{:x}", own[0].header.hash()));
    let archive = log.archive.as_ref().unwrap();
    for SlotInfo { header, .. } in own.iter().step_by(256).skip(1) {
        let listed = header.evm_hash(ALL.iter().next().unwrap());
        eventually("an anchor", async || archive.anchor(header.slot(), listed).await.unwrap()).await;
    }
    for voter in VOTERS {
        log.stop_node(voter).await;
    }
    gap.for_each(|slot| std::fs::remove_file(folder.join(format!("{slot:012}.record"))).unwrap());
    log.start_all().await;
    (log, own, dir)
}

#[tokio::test(flavor = "multi_thread")]
async fn records_are_served_from_behind_any_number_of_missing_ones() {
    for (rules, served) in [(Rules::V4, 200), (Rules::V3, 199)] {
        let (log, own, _dir) = with_a_gap(rules, 200..790).await;
        let reader = log.client("gateway-0");
        assert_served(&reader, &own[..served]).await;
        for slot in [200, 256, 512, 789] {
            assert!(reader.header(slot).await.is_err(), "slot {slot} is served");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "U33:")]
async fn known_u33_a_record_under_earlier_rules_is_served_without_its_child() {
    let (log, own, _dir) = with_a_gap(Rules::V3, 200..201).await;
    let reader = log.client("gateway-0");
    assert_served(&reader, &own[198..199]).await;
    assert!(reader.header(199).await.is_ok(), "U33: only its child proves it");
}
