//! Nodes that have lost their disks.

use super::*;

/// A file with a good checksum for `slot`. With none it is as releases before 0.4.0 wrote it, and good for any.
fn for_slot(slot: Option<Slot>, mut bytes: Vec<u8>) -> Vec<u8> {
    let trailer = bytes.split_off(bytes.len() - 17);
    let footer = u64::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes[footer..], slot.unwrap_or(0));
    [&bytes, &trailer[..8], &checksum.to_le_bytes(), &[if slot.is_some() { 5 } else { 4 }]].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_file_is_not_served_as_another_slots() {
    let rig = Rig::started(&["left", "right"], 6).await;
    let ask = || rig.ask("right", Parts::of(CHAINS[1].0, 2, None));
    let right = ask().await.unwrap();
    for folder in ["blocks", "records"] {
        let file = |slot: Slot| rig.store("right").join(format!("{folder}/{slot}"));
        fs::write(file(2), for_slot(None, fs::read(file(1)).unwrap())).unwrap();
        assert!(ask().await.unwrap() == right, "with slot 1's {folder}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_copies_from_two_others_while_slots_go_on() {
    let mut rig = Rig::new().await;
    rig.start("left", GENESIS).await;
    rig.start("right", GENESIS).await;
    rig.advance(45).await;
    // Building this genesis could not lead to the right roots.
    rig.launch("whole", Filled(0));
    while !rig.running["whole"].1.get() {
        assert!(!rig.running["whole"].0.is_finished());
        rig.advance_in_step().await;
    }
    rig.advance(6).await;
    rig.expect_everything().await;
    rig.stop("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_outlive_the_loss_of_every_disk_that_they_were_written_to() {
    let mut rig = Rig::started(&["whole", "left", "right"], 9).await;
    for name in ["left", "right", "whole"] {
        rig.wipe(name).await;
        rig.start(name, Filled(0)).await;
    }
    for slot in 1..=9 {
        rig.expect_witnesses("whole", slot).await;
    }
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copys_witnesses_start_where_its_sources_do() {
    let mut rig = Rig::started(&["left", "right"], 45).await;
    // A copy makes the witnesses of its read window itself, so those in question must be older.
    rig.stop("right").await;
    (1..=2).for_each(|slot| fs::remove_file(rig.store("right").join(format!("witnesses/{slot}"))).unwrap());
    rig.start("right", GENESIS).await;
    rig.start("whole", Filled(0)).await;
    rig.expect_witnesses("whole", 3).await;
    assert_eq!(
        rig.ask("whole", rig.witness(all_shards()[0], 2)).await,
        Err(ShardError::Pruned { oldest: 3 })
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_rejects_a_wrong_witness() {
    let mut rig = Rig::started(&["left", "right"], 7).await;
    // Another slot's witnesses under this slot's record, with good checksums.
    let file = |slot: Slot| rig.store("right").join(format!("witnesses/{slot}"));
    let mut bytes = fs::read(file(3)).unwrap();
    let record = bytes.windows(32).rposition(|hash| hash == rig.records[3]).unwrap();
    bytes[record..][..32].copy_from_slice(rig.records[2].as_slice());
    fs::write(file(2), for_slot(Some(2), bytes)).unwrap();
    assert!(rig.ask("right", rig.witness(all_shards()[4], 2)).await.is_ok());

    rig.start("whole", GENESIS).await;
    rig.expect_witnesses("whole", 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_does_not_inherit_a_wrong_index() {
    let mut rig = Rig::started(&["left", "right"], 7).await;
    rig.stop("right").await;
    {
        let database = fjall::Database::builder(rig.store("right").join("history")).open().unwrap();
        let index = database.keyspace("index", Default::default).unwrap();
        let mut rows = index.range(..[MAX_CHAINS + 1]);
        let [first, last] = [rows.next(), rows.next_back()].map(|row| row.unwrap().key().unwrap());
        index.remove(first).unwrap();
        index.insert(last, codec::encode(&Location { slot: 1, frame: 99 })).unwrap();
    }
    rig.start("right", GENESIS).await;
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_replays_the_log_when_no_copy_answers() {
    let mut rig = Rig::new().await;
    rig.advance(10).await;
    rig.start("whole", GENESIS).await;
    rig.expect_everything().await;
}

/// Gives chain 2 the values of chain 1.
struct Shifted;

impl GenesisState for Shifted {
    fn chunks(&self, chain: Chain) -> usize {
        GENESIS.chunks(chain)
    }

    fn produce(&self, _: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        GENESIS.produce(CHAINS[0].0, chunk, sink);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_rejects_a_copy_with_the_wrong_root() {
    let mut rig = Rig::new().await;
    let table = rig.store("right").join("tables/2-6-0.table");
    rig.start("right", Shifted).await;
    rig.stop("right").await;
    let wrong = fs::read(&table).unwrap();
    rig.lose_store("right");
    rig.start("left", GENESIS).await;
    rig.start("right", GENESIS).await;
    rig.advance(6).await;
    rig.expect_witnesses("right", 6).await;
    rig.wait_for_final("left").await;
    rig.wait_for_final("right").await;

    // The same layout with other values, under good checksums. Only the root can tell.
    fs::write(&table, wrong).unwrap();
    rig.start("whole", GENESIS).await;
    rig.expect_everything().await;
    // Only a node that replayed the log has this.
    assert!(rig.ask("whole", Read { oldest: 0, newest: 0, keys: Vec::new() }).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_rejects_a_wrong_block() {
    let mut rig = Rig::started(&["left", "right"], 6).await;
    // Another slot's block, under good checksums.
    let file = |slot: Slot| rig.store("right").join(format!("blocks/{slot}"));
    fs::write(file(2), for_slot(Some(2), fs::read(file(1)).unwrap())).unwrap();
    assert!(rig.ask("right", Parts::of(CHAINS[1].0, 2, None)).await.is_ok());

    rig.start("whole", GENESIS).await;
    rig.expect_everything().await;
}
