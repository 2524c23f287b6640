//! Finding an archive's slots, a range at a time.

use flotilla_archive::{Archive, Folder, init};
use flotilla_log_server::testing::S3Server;
use flotilla_protocol::{Params, RecordHeader, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ObjectStoreExt,
    memory::InMemory,
    path::Path,
    throttle::{ThrottleConfig, ThrottledStore},
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::Instant;

fn name(object: impl std::fmt::Display) -> String {
    format!("{:x}/{object}", RecordHeader::genesis(&Params::default()).hash())
}

fn record(slot: Slot) -> String {
    name(format!("{slot:012}.record"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_real_server_gives_every_slot_across_gaps_and_other_objects() {
    let (server, keys) = (S3Server::start(), || Some(S3Server::keys()));
    let url = init(&server.url("old"), keys()).await.unwrap();
    let folder = Folder::open(&url, keys()).unwrap();
    let archive = Archive::open(&[url], keys(), &Params::default()).unwrap();
    assert_eq!((archive.slots().await.unwrap().len(), archive.newest_slot().await.unwrap()), (0, 0));

    let slots = BTreeSet::from_iter((5..=2_100).chain([2_996, 2_997, 70_000, 999_999_999_999]));
    let stranded = (0..1_100).map(|number| name(format!("000000001500.stranded-{number}")));
    let others = ["shards/000000002500.record", "salvage/plans/1", ".hidden"].map(name);
    let names = slots.iter().copied().map(record).chain(stranded).chain(others);
    let put = async |name: String| folder.put(&name, "".into()).await;
    stream::iter(names).map(put).buffer_unordered(8).try_collect::<()>().await.unwrap();
    assert_eq!(archive.slots().await.unwrap(), slots);
    for &newest in slots.iter().rev().take(6) {
        assert_eq!(archive.newest_slot().await.unwrap(), newest);
        folder.delete(&record(newest)).await.unwrap();
    }
}

/// In simulated time, where each page takes a second.
#[tokio::test(start_paused = true)]
async fn ten_times_the_slots_take_a_few_more_round_trips() {
    for (count, expected) in [(6_000, [3, 5]), (60_000, [6, 14])] {
        let config =
            ThrottleConfig { wait_list_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        for slot in 1..=count {
            store.put(&record(slot).into(), "".into()).await.unwrap();
        }
        let (archive, start) = (Archive::new(store, Path::default(), &Params::default()), Instant::now());
        assert!(archive.slots().await.unwrap().into_iter().eq(1..=count));
        let listed = start.elapsed();
        assert_eq!(archive.newest_slot().await.unwrap(), count);
        assert_eq!([listed, start.elapsed() - listed].map(|time| time.as_secs()), expected);
    }
}
