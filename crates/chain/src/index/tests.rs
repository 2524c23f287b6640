//! Runs of many chunks, through merges and a split, against a model.

use super::{Archiver, Finder, Manifest, Prefix, Table, prefix_of, run::ROW_BYTES};
use crate::{
    budget::Budget,
    files::StoreDir,
    history::{Head, History, keyspace_options},
    ledger::block::Rows,
};
use alloy_primitives::B256;
use flotilla_log_server::testing::{TestLog, archive_in};
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{
    Chain, Params, Shard, Slot,
    cluster::Role,
    rpc::shard::{Location, Sighting, Sought},
};
use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, path::Path};

async fn log_with_archive(archive: &tempfile::TempDir) -> TestLog {
    let params = Params::default();
    let nodes = TestCluster::new(params.clone(), [specs(Role::Log, 3), specs(Role::Chain, 1)].concat());
    let mut cluster = TestLog::stopped(nodes, Default::default());
    cluster.archive = Some(archive_in(&[archive.path()], &params));
    cluster.start_all().await;
    cluster
}

const CHAIN: Chain = Chain::new(1).unwrap();
const WHOLE: Shard = Shard { chain: CHAIN, bits: 0, index: 0 };

/// Makes a slot final whose frame 3 has these.
fn store(history: &History, slot: Slot, entries: &[B256], drops: &[B256]) {
    let entries = entries.iter().map(|hash| (prefix_of(hash), 3)).collect();
    let mut rows = Rows { chain: CHAIN, shards: vec![WHOLE], slot, entries, drops: BTreeMap::new() };
    drops.iter().for_each(|hash| rows.drops.entry(prefix_of(hash)).or_default().push(3));
    let mut batch = history.batch();
    batch.head(&Head { slot, ..Head::default() });
    batch.index(rows);
    batch.commit().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_lookup_matches_the_model_whatever_the_disk_caches() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let (history, chain) = (History::open(&dir, Budget::new(1, 1)).unwrap(), CHAIN);
    let archiver = Archiver {
        log: &log,
        history: &history,
        dir: &dir,
        chunk_rows: 300,
        has_filters: true,
        damaged: [].into(),
    };

    let (mut model, mut hashes) = (BTreeMap::<B256, Sighting>::new(), Vec::new());
    for slot in 1..=20 {
        let (first, here) = (hashes.len(), Location { slot, frame: 3 });
        // One is dropped in every slot, and some are dropped before they run.
        let [never_run, run_later] = [0, slot].map(|number| B256::repeat_byte(number as u8 * 12));
        let ran_at_last = (slot > 5).then(|| B256::repeat_byte((slot as u8 - 5) * 12));
        for hash in [never_run, run_later] {
            model.entry(hash).or_insert(Sighting { location: Some(here), ..Default::default() }).drops += 1;
        }
        for hash in (0..rand::random_range(200..800)).map(|_| B256::new(rand::random())).chain(ran_at_last) {
            model.entry(hash).or_default().location = Some(here);
            hashes.push(hash);
        }
        store(&history, slot, &hashes[first..], &[never_run, run_later]);
        let shards = Vec::from_iter(Shard::all(chain, if slot < 11 { 0 } else { 2 }));
        for &shard in &shards {
            history.set_manifest(shard, archiver.extend(shard, slot - 1).await.unwrap().unwrap()).unwrap();
            history.index.prune(shard, slot - 1).unwrap();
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
    let left = hashes
        .iter()
        .filter(|hash| !history.index.table.listings(chain, &prefix_of(hash)).unwrap()[0].is_empty());
    assert!(left.map(|hash| model[hash].location.unwrap().slot).all(|slot| slot == 20));

    model.extend((0..500).map(|_| (B256::new(rand::random()), Sighting::default())));
    let finder = Finder::new(log.clone(), 16 << 20);
    for (hash, expected) in model {
        let search = finder.begin(&history, &dir, Sought::new(chain, hash, 20)).unwrap();
        assert_eq!(finder.finish(search).await, Ok(expected), "{hash}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn whichever_row_is_lost_no_answer_is_wrong_and_no_run_lacks_it() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let (open, finder) =
        (|| History::open(&dir, Budget::new(1, 1)).unwrap(), Finder::new(log.clone(), 1 << 20));
    let extend = async |history: &History, through| {
        Archiver { log: &log, history, dir: &dir, chunk_rows: 300, has_filters: true, damaged: [].into() }
            .extend(WHOLE, through)
            .await
            .unwrap()
    };
    // Four share each bucket.
    let hashes = Vec::from_iter((0..16).map(|number| B256::right_padding_from(&[number / 4, number])));
    let answers = async |history: &History| {
        let asked =
            hashes.iter().flat_map(|&hash| [Sought::new(CHAIN, hash, 4), Sought::drops(CHAIN, hash, 4)]);
        let answer = async |sought: Sought| {
            let found = finder.finish(finder.begin(history, &dir, sought).unwrap()).await.ok()?;
            Some(if sought.drops_only { (None, found.drops) } else { (found.location, 0) })
        };
        futures::future::join_all(asked.map(answer)).await
    };
    let history = open();
    for (slot, three) in (1..=4).zip(hashes.chunks(3)) {
        store(&history, slot, three, &[hashes[3 * slot as usize], hashes[13]]);
    }
    history.set_manifest(WHOLE, extend(&history, 1).await.unwrap()).unwrap();
    history.index.prune(WHOLE, 1).unwrap();
    drop(history);
    let right = answers(&open()).await;
    assert!(right.iter().all(Option::is_some));

    let keyspace =
        |history: &History, name| history.index.table.database.keyspace(name, Default::default).unwrap();
    for (name, count) in [("index", 15), ("head", 2)] {
        let mut rows = Vec::from_iter(keyspace(&open(), name).iter().map(|row| row.into_inner().unwrap()));
        // Without this one, the store does not open.
        rows.retain(|(key, _)| **key != *b"head");
        assert_eq!(rows.len(), count);
        for (key, value) in rows {
            keyspace(&open(), name).remove(key.clone()).unwrap();
            let run = extend(&open(), 4).await;
            assert!(run.is_none_or(|manifest| manifest.is_unproved), "archived without {key:?}");
            for (answer, right) in answers(&open()).await.into_iter().zip(&right) {
                assert!(answer.is_none() || answer == *right, "{answer:?} without {key:?}");
            }
            keyspace(&open(), name).insert(key, value).unwrap();
        }
    }
    assert_eq!(answers(&open()).await, right);
}

/// The database's checksums do not say where a block belongs, so a merge takes one table's file for another's.
#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_swapped_cut_or_deleted_after_the_first_lookup_makes_no_transaction_unknown() {
    let archive = tempfile::tempdir().unwrap();
    let cluster = log_with_archive(&archive).await;
    let finder = Finder::new(cluster.client("chain-0"), 1 << 20);
    let damages: [fn(&Path, &Path) -> std::io::Result<()>; 3] = [
        |table, other| fs::copy(other, table).map(drop),
        |table, _| fs::write(table, []),
        |table, _| fs::remove_file(table),
    ];
    for (kind, damage) in damages.into_iter().enumerate() {
        let data = tempfile::tempdir().unwrap();
        let dir = StoreDir::incoming(data.path()).unwrap();
        let history = History::open(&dir, Budget::new(1, 1)).unwrap();
        let keyspace = &history.index.table.keyspace;
        let find = async |hash, through| {
            let search = finder.begin(&history, &dir, Sought::new(CHAIN, hash, through)).ok()?;
            Some(finder.finish(search).await.ok()?.location)
        };
        let in_one_bucket = |_| B256::left_padding_from(&rand::random::<[u8; 31]>());
        let hashes = Vec::from_iter((0..1500).map(in_one_bucket));
        for (slot, hashes) in (1..).zip(hashes.chunks(500)) {
            store(&history, slot, hashes, &[]);
            keyspace.rotate_memtable_and_wait().unwrap();
            assert_eq!(find(hashes[0], slot).await, Some(Some(Location { slot, frame: 3 })));
            assert_eq!(find(B256::ZERO, slot).await, Some(None));
        }
        let tables = fs::read_dir(keyspace.path().join("tables")).unwrap();
        let tables = Vec::from_iter(tables.map(|file| file.unwrap().path()));
        damage(&tables[0], &tables[1]).unwrap();
        assert_eq!(keyspace.major_compact().is_ok(), kind == 0);
        for &hash in &hashes {
            assert_ne!(find(hash, 3).await, Some(None), "after damage {kind}");
        }
        assert_eq!(history.is_unproved(WHOLE), kind == 0);
    }
}

#[test]
fn no_damage_to_a_table_hides_a_row_from_a_node_that_is_running() {
    let data = tempfile::tempdir().unwrap();
    let database = fjall::Database::builder(data.path()).cache_size(0).open().unwrap();
    let keyspace = database.keyspace("index", keyspace_options).unwrap();
    let (table, here) = (Table { database, keyspace }, Location { slot: 1, frame: 3 });
    let keys = Vec::from_iter((0..400).map(|_| rand::random::<Prefix>()));
    let (entries, mut batch) = (keys.iter().map(|key| (*key, 3)).collect(), table.database.batch());
    let rows = Rows { chain: CHAIN, shards: vec![WHOLE], slot: 1, entries, drops: BTreeMap::new() };
    table.insert(&mut batch, &rows).unwrap();
    batch.commit().unwrap();
    table.keyspace.rotate_memtable_and_wait().unwrap();
    // In the last level, a table's filter and index are read from the disk too.
    table.keyspace.major_compact().unwrap();
    let refusals = |one_in| {
        let found = keys.iter().step_by(one_in).map(|key| table.listings(CHAIN, key));
        found.filter(|found| found.as_ref().map(|found| assert_eq!(found[0], [here])).is_err()).count()
    };
    let files = fs::read_dir(table.keyspace.path().join("tables")).unwrap();
    let path = files.map(|file| file.unwrap().path()).max().unwrap();
    let (whole, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    let mut noticed = 0;
    for (at, byte) in whole.iter().enumerate() {
        let end = whole.len().min(at + 512);
        for damage in [vec![byte ^ 1 << (at % 8)], vec![0; end - at]] {
            file.write_all_at(&damage, at as u64).unwrap();
            noticed += usize::from(refusals(40) > 0);
            file.write_all_at(&whole[at..end], at as u64).unwrap();
        }
    }
    assert!(noticed > whole.len() / 2, "the damaged bytes were not read");
    assert_eq!(refusals(1), 0);
    file.set_len(whole.len() as u64 / 2).unwrap();
    assert!(table.keyspace.major_compact().is_err() && refusals(1) > 0);
}

#[test]
fn a_surge_of_lookups_finds_its_cells_made_and_a_restart_spreads_that_work() {
    let data = tempfile::tempdir().unwrap();
    let dir = StoreDir::incoming(data.path()).unwrap();
    let grow = |slots: std::ops::Range<Slot>| {
        let history = History::open(&dir, Budget::new(1, 1)).unwrap();
        let step = |slot: Slot| {
            let hash = |row: u64| alloy_primitives::keccak256((slot << 32 | row).to_be_bytes());
            store(&history, slot, &Vec::from_iter((0..4_000).map(hash)), &[]);
            history.index.rows_without_cells(WHOLE)
        };
        Vec::from_iter(slots.map(step))
    };
    let fresh = grow(1..13);
    assert!(fresh[11] < 4_800, "over a tenth of the rows: {fresh:?}");
    let restarted = grow(13..25);
    assert!(restarted[0] > 40_000 && restarted[11] < 9_600, "{restarted:?}");
}

#[test]
fn write_buffers_follow_the_budget_that_the_store_is_opened_with() {
    for (created, opened) in [(4096, 1), (1, 4096)] {
        let data = tempfile::tempdir().unwrap();
        let dir = StoreDir::incoming(data.path()).unwrap();
        drop(History::open(&dir, Budget::new(created, 1)).unwrap());
        let history = History::open(&dir, Budget::new(opened, 1)).unwrap();
        for slot in 1..=10 {
            store(&history, slot, &Vec::from_iter((0..10_000).map(|_| B256::new(rand::random()))), &[]);
        }
        let buffered = fjall::AbstractTree::active_memtable(&history.index.table.keyspace.tree).size();
        assert_eq!(buffered > 3 << 20, opened > 1, "{buffered} bytes with {opened} MiB");
    }
}

#[test]
fn an_earlier_releases_proof_is_doubted_once() {
    let data = tempfile::tempdir().unwrap();
    let dir = StoreDir::incoming(data.path()).unwrap();
    let (open, proved) =
        (|| History::open(&dir, Budget::new(1, 1)).unwrap(), Manifest { through: 4, ..Default::default() });
    for is_first in [true, false] {
        let history = open();
        history.set_manifest(WHOLE, proved.clone()).unwrap();
        history.set_draft(WHOLE, Some(&proved)).unwrap();
        history.doubt_earlier_proofs().unwrap();
        assert_eq!(history.manifest(WHOLE).is_unproved, is_first);
        assert_eq!(history.draft(WHOLE).unwrap().through == 0, is_first);
        drop(history);
        assert_eq!(open().manifest(WHOLE).is_unproved, is_first);
    }
}

#[test]
fn every_listing_of_a_dropped_transaction_is_counted() {
    let data = tempfile::tempdir().unwrap();
    let history = History::open(&StoreDir::incoming(data.path()).unwrap(), Budget::new(1, 1)).unwrap();
    let (chain, hash) = (CHAIN, B256::repeat_byte(0xff));
    let (key, shard) = (prefix_of(&hash), Shard::of_block(chain, 0, 0));
    // A slot may be stored again.
    for slot in [1, 2, 2] {
        store(&history, slot, &[], &[hash; 300]);
    }
    assert_eq!(history.index.table.listings(chain, &key).unwrap()[1].len(), 600);
    let rows = |from| history.index.table.rows(shard, from, 1..=2, 9).unwrap()[1].clone();
    assert_eq!(rows(None)[0].locations.len(), 600);
    assert_eq!(rows(Some(key)), []);

    history.set_manifest(shard, Manifest { through: 1, ..Default::default() }).unwrap();
    history.index.prune(shard, 1).unwrap();
    assert_eq!(history.index.table.listings(chain, &key).unwrap()[1], [Location { slot: 2, frame: 3 }; 300]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_passes_a_damaged_record_only_by_rows_that_are_proved() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let history = History::open(&dir, Budget::new(1, 1)).unwrap();
    let archiver = Archiver {
        log: &log,
        history: &history,
        dir: &dir,
        chunk_rows: 300,
        has_filters: true,
        damaged: [].into(),
    };
    (1..=2).for_each(|slot| store(&history, slot, &[B256::repeat_byte(slot as u8)], &[]));
    let old = archiver.extend(WHOLE, 2).await.unwrap().unwrap();
    let genesis = flotilla_protocol::RecordHeader::genesis(&cluster.nodes.cluster.params).hash();
    fs::write(archive.path().join(format!("{genesis:x}/000000000001.record")), "damaged").unwrap();
    for is_unproved in [true, false] {
        history.set_manifest(WHOLE, Manifest { is_unproved, ..old.clone() }).unwrap();
        let rebuilt = archiver.rebuild_archived([(WHOLE, Manifest::default())].into(), 0, 2).await;
        let progress = rebuilt.ok().map(|new| (new[&WHOLE].through, new[&WHOLE].entries()));
        assert_eq!(progress, (!is_unproved).then_some((1, 1)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn once_the_archive_is_lost_only_the_hashes_that_it_had_are_in_doubt() {
    // Without filters, the runs are as if a copy or an earlier release had made them.
    for has_filters in [true, false] {
        let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let cluster = log_with_archive(&archive).await;
        let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
        let history = History::open(&dir, Budget::new(1, 1)).unwrap();
        let archiver = Archiver {
            log: &log,
            history: &history,
            dir: &dir,
            chunk_rows: 10,
            has_filters,
            damaged: [].into(),
        };
        let hashes = Vec::from_iter((0..250u8).map(|number| alloy_primitives::keccak256([number])));
        let (lost, unknown) = hashes.split_at(150);
        for (slot, hashes) in (1..).zip(lost.chunks(30)) {
            store(&history, slot, &hashes[1..], &hashes[..1]);
            history.set_manifest(WHOLE, archiver.extend(WHOLE, slot).await.unwrap().unwrap()).unwrap();
        }
        let archiver = Archiver { has_filters: true, ..archiver };
        archiver.tend_cache(&[WHOLE], 0).await.unwrap();
        while archiver.tend_filters(&[WHOLE], Vec::new()).await.unwrap() {}
        assert_eq!(fs::read_dir(dir.filters()).unwrap().count(), history.manifest(WHOLE).chunks().count());
        let genesis = flotilla_protocol::RecordHeader::genesis(&cluster.nodes.cluster.params).hash();
        fs::remove_dir_all(archive.path().join(format!("{genesis:x}/shards"))).unwrap();

        let finder = Finder::new(log.clone(), 1 << 20);
        for hash in &hashes {
            let found =
                finder.finish(finder.begin(&history, &dir, Sought::new(CHAIN, *hash, 5)).unwrap()).await;
            assert_eq!(found.ok(), unknown.contains(hash).then(Sighting::default));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_leaves_no_run_that_was_merged() {
    let [data, archive] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let cluster = log_with_archive(&archive).await;
    let (log, dir) = (cluster.client("chain-0"), StoreDir::incoming(data.path()).unwrap());
    let (history, chain) = (History::open(&dir, Budget::new(1, 1)).unwrap(), CHAIN);
    let (archiver, shard) = (
        Archiver {
            log: &log,
            history: &history,
            dir: &dir,
            chunk_rows: 300,
            has_filters: true,
            damaged: [].into(),
        },
        Shard::of_block(chain, 0, 0),
    );
    for slot in 1..=4 {
        store(&history, slot, &[B256::repeat_byte(slot as u8)], &[]);
        history.set_manifest(shard, archiver.extend(shard, slot).await.unwrap().unwrap()).unwrap();
    }
    assert_eq!(history.manifest(shard).chunks().count(), 1);
    let objects = history.chunks().unwrap().iter().map(|chunk| chunk.object()).collect();
    let census = crate::Census { objects, ..Default::default() };
    let pruned =
        crate::prune(cluster.archive.as_ref().unwrap(), "test", None, async || Ok(census.clone()), false)
            .await;
    assert!(matches!(pruned, Ok(crate::Pruned { snapshots: 0, objects: 4, .. })), "{pruned:?}");
    assert_eq!(log.list_objects("index").await.unwrap().len(), 1);
}
