//! Files that a node can do without, and an archive that lacks records.

use super::*;
use flotilla_chain::{MIN_WITNESS_SLOTS, READ_WINDOW};

impl Rig {
    fn flip_a_bit(&self, name: &str, file: &str) {
        let path = self.store(name).join(file);
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_holder_with_damaged_files_of_old_slots_goes_on_and_is_copied() {
    let mut rig = Rig::started(&["left", "right"], 45).await;
    for file in ["witnesses/2", "blocks/3", "records/4"] {
        rig.flip_a_bit("left", file);
    }
    // A link to itself fails every read.
    let unreadable = rig.store("left").join("witnesses/5");
    fs::remove_file(&unreadable).unwrap();
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    let ask = |slot| rig.ask("left", rig.witness(all_shards()[0], slot));
    assert_eq!(ask(2).await, Err(ShardError::Pruned { oldest: 3 }));
    assert!(matches!(ask(5).await, Err(ShardError::Failed(_))));

    // Only a copy can give this node the right roots.
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
    for slot in [1, 3, 4, 6] {
        rig.expect_witnesses("whole", slot).await;
    }
    rig.stop("left").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_starts_without_the_folders_that_it_can_do_without() {
    let mut rig = Rig::started(&["whole"], 7).await;
    rig.stop("whole").await;
    for folder in ["witnesses", "blocks", "records", "index"] {
        fs::remove_dir_all(rig.store("whole").join(folder)).unwrap();
    }
    rig.start("whole", Filled(0)).await;
    rig.advance(2).await;
    rig.expect_everything().await;
    rig.stop("whole").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_shard_gets_a_snapshot_once_the_first_records_are_moved_off() {
    let mut rig = Rig::with(None, Some(64)).await;
    rig.advance(6).await;
    rig.restore_log().await;
    rig.start("right", GENESIS).await;
    rig.wait_for_final("right").await;
    // With this header, the voters would write the record again.
    fs::remove_file(rig.store("right").join("records/1")).unwrap();
    fs::remove_file(rig.archived().join(format!("{:012}.record", 1))).unwrap();
    // Just far enough for the first run of its index. A replay of so few slots costs little.
    rig.advance(120 + FINALITY_DEPTH - rig.model.newest()).await;
    let taken = async {
        while rig.snapshots(all_shards()[4]).is_empty() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, taken).await.expect("nothing could be restored");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_from_a_fresh_snapshot_has_its_windows() {
    let mut rig = Rig::with_snapshots().await;
    rig.start("whole", Filled(0)).await;
    let last = rig.wait_for_final("whole").await;
    let slot = last - READ_WINDOW;
    let (keys, values) = rig.model.sample(slot, 500);
    assert_eq!(rig.ask("whole", Read { oldest: slot, newest: slot, keys }).await.unwrap().values, values);
    rig.expect_witnesses("whole", last - MIN_WITNESS_SLOTS as u64).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "N653: Pruned")]
async fn known_n653_so_does_one_that_keeps_more_state_than_the_snapshots_taker() {
    let mut rig = Rig::with_snapshots().await;
    let nodes = &mut Arc::make_mut(&mut rig.log.nodes.cluster).nodes;
    nodes.iter_mut().find(|node| node.name == "whole").unwrap().state_slots = Some(10_000);
    rig.start("whole", GENESIS).await;
    rig.wait_for_final("whole").await;
    let (keys, values) = rig.model.sample(1, 500);
    assert_eq!(rig.ask("whole", Read { oldest: 1, newest: 1, keys }).await.expect("N653").values, values);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_disks_copy_from_each_other_while_the_archive_is_down() {
    let mut rig = Rig::with(None, Some(flotilla_chain::INDEX_SLOTS)).await;
    rig.advance(9).await;
    // Only the archive has the first records now.
    rig.restore_log().await;
    rig.start("whole", GENESIS).await;
    rig.advance(45).await;
    rig.wait_for_final("whole").await;
    let aside = tempfile::tempdir().unwrap();
    fs::rename(rig.archive.path(), aside.path().join("archive")).unwrap();

    rig.start("left", Filled(0)).await;
    rig.start("right", Filled(0)).await;
    rig.wipe("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
    rig.expect_witnesses("whole", 1).await;
}
