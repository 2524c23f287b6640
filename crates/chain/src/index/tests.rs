//! Runs of many chunks, through merges and a split, against a model.

use super::{Archiver, Finder, run::ROW_BYTES};
use crate::{
    budget::Budget,
    files::StoreDir,
    history::{History, IndexKey},
};
use alloy_primitives::B256;
use flotilla_log::testing::{TestLog, archive_in};
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{
    Chain, Params, Shard,
    cluster::Role,
    rpc::shard::{Location, Sighting, Sought},
};
use std::{collections::BTreeMap, fs, ops::Bound};

async fn log_with_archive(archive: &tempfile::TempDir) -> TestLog {
    let params = Params::default();
    let nodes = TestCluster::new(params.clone(), [specs(Role::Log, 3), specs(Role::Chain, 1)].concat());
    let mut cluster = TestLog::stopped(nodes, Default::default());
    cluster.archive = Some(archive_in(&[archive.path()], &params));
    cluster.start_all().await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn every_lookup_matches_the_model_whatever_the_disk_caches() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let (history, chain) = (History::open(&dir, Budget::new(1, 1)).unwrap(), Chain::new(1).unwrap());
    let archiver = Archiver { log: &log, history: &history, dir: &dir, chunk_rows: 300 };

    let (mut model, mut hashes) = (BTreeMap::<B256, Sighting>::new(), Vec::new());
    for slot in 1..=20 {
        let (mut batch, here) = (history.batch(), Location { slot, frame: 3 });
        // One is dropped in every slot, and some are dropped before they run.
        let [never_run, run_later] = [0, slot].map(|number| B256::repeat_byte(number as u8 * 12));
        let ran_at_last = (slot > 5).then(|| B256::repeat_byte((slot as u8 - 5) * 12));
        for hash in [never_run, run_later] {
            batch.drops(chain, &hash, slot, &[3]).unwrap();
            model.entry(hash).or_insert(Sighting { location: Some(here), drops: 0 }).drops += 1;
        }
        for hash in (0..rand::random_range(200..800)).map(|_| B256::new(rand::random())).chain(ran_at_last) {
            batch.index(IndexKey::new(chain, &hash, 0), here);
            model.entry(hash).or_default().location = Some(here);
            hashes.push(hash);
        }
        batch.commit().unwrap();
        let shards = Vec::from_iter(Shard::all(chain, if slot < 11 { 0 } else { 2 }));
        for &shard in &shards {
            history.set_manifest(shard, archiver.extend(shard, slot - 1).await.unwrap()).unwrap();
            history.prune(shard).unwrap();
        }
        archiver.tend_cache(&shards, 3000 * ROW_BYTES).await.unwrap();
    }

    let cached = Vec::from_iter(fs::read_dir(dir.chunks()).unwrap().map(|file| file.unwrap().path()));
    let bytes: u64 = cached.iter().map(|path| fs::metadata(path).unwrap().len()).sum();
    assert!((2000 * ROW_BYTES..3300 * ROW_BYTES).contains(&bytes), "{bytes} bytes are cached");
    for path in cached.iter().step_by(3) {
        let whole = fs::read(path).unwrap();
        fs::write(path, [&whole[..whole.len() / 2], &vec![0; whole.len() / 2]].concat()).unwrap();
    }
    let left =
        hashes.iter().filter(|hash| !history.listings(chain, &super::prefix_of(hash)).unwrap()[0].is_empty());
    assert!(left.map(|hash| model[hash].location.unwrap().slot).all(|slot| slot == 20));

    model.extend((0..500).map(|_| (B256::new(rand::random()), Sighting::default())));
    let finder = Finder::new(log.clone(), 16 << 20);
    for (hash, expected) in model {
        let search = finder.begin(&history, &dir, Sought::new(chain, hash, 20)).unwrap();
        assert_eq!(finder.finish(search).await, Ok(expected), "{hash}");
    }
}

#[test]
fn a_journal_that_is_cut_before_a_pruning_is_corrupt() {
    let data = tempfile::tempdir().unwrap();
    let (dir, shard) =
        (StoreDir::incoming(data.path()).unwrap(), Shard::of_block(Chain::new(1).unwrap(), 0, 0));
    let open = || History::open(&dir, Budget::new(1, 1));
    let history = open().unwrap();
    history.set_manifest(shard, super::Manifest { through: 5, ..Default::default() }).unwrap();
    history.prune(shard).unwrap();
    drop(history);
    assert_eq!(open().unwrap().manifest(shard).through, 5);

    let journal = fs::File::options().write(true).open(dir.history().join("0.jnl")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&journal, &[0; 32], 0).unwrap();
    assert!(matches!(open(), Err(crate::Error::Corrupt(_))));
}

#[test]
fn every_listing_of_a_dropped_transaction_is_counted() {
    let data = tempfile::tempdir().unwrap();
    let history = History::open(&StoreDir::incoming(data.path()).unwrap(), Budget::new(1, 1)).unwrap();
    let (chain, hash) = (Chain::new(1).unwrap(), B256::repeat_byte(0xff));
    let (key, shard) = (super::prefix_of(&hash), Shard::of_block(chain, 0, 0));
    // A slot may be stored again.
    for slot in [1, 2, 2] {
        let mut batch = history.batch();
        batch.drops(chain, &hash, slot, &[3; 300]).unwrap();
        batch.commit().unwrap();
    }
    assert_eq!(history.unbroken_listings(chain, &key).unwrap()[1].len(), 600);
    let rows = |from| history.rows(shard, from, 1..=2, 9).unwrap()[1].clone();
    assert_eq!(rows(Bound::Included(key))[0].locations.len(), 600);
    assert_eq!(rows(Bound::Excluded(key)), []);

    history.set_manifest(shard, super::Manifest { through: 1, ..Default::default() }).unwrap();
    history.prune(shard).unwrap();
    assert_eq!(history.listings(chain, &key).unwrap()[1], [Location { slot: 2, frame: 3 }; 300]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "K20:")]
async fn known_k20_the_archive_keeps_no_run_that_was_merged() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let (history, chain) = (History::open(&dir, Budget::new(1, 1)).unwrap(), Chain::new(1).unwrap());
    let (archiver, shard) =
        (Archiver { log: &log, history: &history, dir: &dir, chunk_rows: 300 }, Shard::of_block(chain, 0, 0));
    for slot in 1..=4 {
        let mut batch = history.batch();
        batch.index(IndexKey::new(chain, &B256::repeat_byte(slot as u8), 0), Location { slot, frame: 0 });
        batch.commit().unwrap();
        history.set_manifest(shard, archiver.extend(shard, slot).await.unwrap()).unwrap();
    }
    assert_eq!(history.manifest(shard).chunks().count(), 1);
    assert_eq!(log.list_objects("index").await.unwrap().len(), 1, "K20: chunks that nothing names stay");
}
