//! An index that is damaged, or that an earlier release wrote.

use super::*;

impl Rig {
    /// Opens the database of `whole`, which is stopped, as any other program would.
    fn in_database(&self, change: impl FnOnce(&dyn Fn(&str) -> fjall::Keyspace)) {
        let database = fjall::Database::builder(self.store("whole").join("history")).open().unwrap();
        change(&|name| database.keyspace(name, Default::default).unwrap());
    }

    fn lose_rows(&self, one_in: usize) {
        self.in_database(|keyspace| {
            let index = keyspace("index");
            index.iter().step_by(one_in).for_each(|row| index.remove(row.key().unwrap()).unwrap());
        });
    }

    /// Leaves the store and the snapshots as releases before 0.4.0 did. Unless the manifests are `trusted`, they
    /// have none of this history's rows.
    fn age_store(&self, trusted: bool) {
        fs::remove_file(self.store("whole").join("tallies")).unwrap();
        self.in_database(|keyspace| {
            let head = keyspace("head");
            head.prefix("proved").for_each(|row| head.remove(row.key().unwrap()).unwrap());
            for (key, row) in head.prefix("index").map(|row| row.into_inner().unwrap()).filter(|_| !trusted) {
                let (start, _) = postcard::take_from_bytes::<(Shard, Slot)>(&row[1..]).unwrap();
                head.insert(key, codec::encode(&(start, [(); 2].map(|()| Vec::<u8>::new())))).unwrap();
            }
        });
        for path in all_shards().into_iter().flat_map(|shard| self.snapshots(shard)) {
            let (mut bytes, name) = (fs::read(&path).unwrap(), path.to_str().unwrap());
            assert_eq!(bytes.pop(), Some(0));
            fs::write(format!("{}-{:x}", name.rsplit_once('-').unwrap().0, codec::hash_bytes(&bytes)), bytes)
                .unwrap();
            fs::remove_file(path).unwrap();
        }
    }

    async fn restart_and_expect_everything(&mut self) {
        self.start("whole", Filled(0)).await;
        // Slots become final during the rebuild.
        self.advance(3).await;
        self.refusals_of_lookups().await;
        self.expect_everything().await;
    }

    async fn assert_unproved(&self, name: &str) {
        let last = self.wait_for_final(name).await;
        let unknown = Locate(vec![Sought::new(all_shards()[0].chain, Default::default(), last)]);
        let refusal = self.ask(name, unknown).await.unwrap_err().to_string();
        assert!(refusal.contains("being rebuilt"), "{refusal}");
    }

    /// Asks `whole` for each final transaction until it answers, which it must do rightly. Gives how often it refused.
    async fn refusals_of_lookups(&self) -> usize {
        let (last, mut refusals) = (self.wait_for_final("whole").await, 0);
        let deadline = tokio::time::Instant::now() + PATIENCE;
        for (slot, part) in (1..=last)
            .flat_map(|slot| self.model.at(slot).frames.iter().flatten().map(move |part| (slot, part)))
        {
            for hash in [part.entries[0].context.hash, part.dropped[0]] {
                let found = loop {
                    match self.ask("whole", Locate(vec![Sought::new(part.chain, hash, last)])).await {
                        Ok(found) => break found[0],
                        Err(error) => {
                            assert!(tokio::time::Instant::now() < deadline, "it was not rebuilt: {error}")
                        }
                    }
                    refusals += 1;
                    sleep(Duration::from_millis(50)).await;
                };
                assert_eq!(found.location, Some(Location { slot, frame: part.frame }));
            }
        }
        for (chain, _) in CHAINS {
            while self.ask("whole", Locate(vec![Sought::drops(chain, OFTEN_DROPPED, last)])).await.is_err() {
                assert!(tokio::time::Instant::now() < deadline, "the drops were not rebuilt");
                refusals += 1;
                sleep(Duration::from_millis(50)).await;
            }
        }
        refusals
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_the_database_has_lost_are_rebuilt_and_never_called_unknown() {
    for index_slots in [None, Some(4)] {
        let mut rig = Rig::with(None, index_slots).await;
        rig.start("whole", GENESIS).await;
        rig.advance(50).await;
        for one_in in [17, 1] {
            rig.wait_for_final("whole").await;
            rig.stop("whole").await;
            rig.lose_rows(one_in);
            rig.restart_and_expect_everything().await;
        }
        rig.stop("whole").await;
        rig.start("whole", Filled(0)).await;
        assert_eq!(rig.refusals_of_lookups().await, 0);
    }
}

/// Keyspaces go into tables apart, and the database cuts its journal at damage.
#[tokio::test(flavor = "multi_thread")]
async fn a_cut_journal_loses_no_answer_whichever_keyspaces_were_in_tables() {
    for flushed in [&["head", "writes"][..], &["index"], &[]] {
        let mut rig = Rig::started(&["whole"], 6).await;
        for flushed in [&["head", "writes", "index"], flushed] {
            rig.advance(3).await;
            rig.wait_for_final("whole").await;
            rig.stop("whole").await;
            rig.in_database(|keyspace| {
                flushed.iter().for_each(|name| keyspace(name).rotate_memtable_and_wait().unwrap())
            });
            let journal =
                fs::File::options().write(true).open(rig.store("whole").join("history/0.jnl")).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&journal, &[0; 32], 0).unwrap();
            rig.restart_and_expect_everything().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tallies_that_are_old_or_damaged_are_made_again_and_a_lost_table_stops_the_node() {
    let mut rig = Rig::started(&["whole"], 6).await;
    let path = rig.store("whole").join("tallies");
    let old = fs::read(&path).unwrap();
    for bytes in [&old[1..], &old] {
        rig.stop("whole").await;
        fs::write(&path, bytes).unwrap();
        rig.lose_rows(3);
        rig.restart_and_expect_everything().await;
    }
    rig.stop("whole").await;
    rig.in_database(|keyspace| keyspace("index").rotate_memtable_and_wait().unwrap());
    let table = fs::read_dir(rig.store("whole").join("history/keyspaces/2/tables")).unwrap().next().unwrap();
    fs::remove_file(table.unwrap().path()).unwrap();
    rig.launch("whole", Filled(0));
    assert!(matches!(rig.failure("whole").await, Error::Corrupt(_)));
}

async fn with_a_lost_index() -> Rig {
    let mut rig = Rig::with_snapshots().await;
    for (place, chunk) in fs::read_dir(rig.archived().join("shards/index")).unwrap().enumerate() {
        let path = chunk.unwrap().path();
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        if place % 3 > 0 {
            fs::write(path, &bytes[..bytes.len() * (place % 3 - 1) / 2]).unwrap();
        }
    }
    rig.start("whole", Filled(0)).await;
    rig.advance(2).await;
    rig
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_the_archive_has_lost_or_damaged_is_rebuilt_from_the_records() {
    let mut rig = with_a_lost_index().await;
    rig.refusals_of_lookups().await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "N81:")]
async fn known_n81_lookups_are_answered_while_a_lost_index_is_rebuilt() {
    let mut rig = Rig::with_snapshots().await;
    rig.start("whole", Filled(0)).await;
    let last = rig.wait_for_final("whole").await;
    // Until a lookup fails, nothing shows that the index is lost.
    let is_whole = |file: &String| !file.ends_with(".draft");
    rig.advance_until("it caches the index", async |rig| rig.files("whole", "index").iter().any(is_whole))
        .await;
    for folder in [rig.archived().join("shards/index"), rig.store("whole").join("index")] {
        let paths = fs::read_dir(folder).unwrap().map(|chunk| chunk.unwrap().path());
        // The node stops if a file goes while it writes that.
        paths
            .filter(|path| path.extension() != Some("draft".as_ref()))
            .for_each(|path| _ = fs::remove_file(path));
    }
    assert_eq!(rig.refusals_of_lookups().await, 0, "N81: lookups of the first {last} slots failed");
}

/// `whole` is stopped. After the restore, only the archive has the first records.
async fn with_an_old_store(trusted: bool) -> Rig {
    restored_after(6, trusted).await
}

async fn restored_after(slots: u64, trusted: bool) -> Rig {
    let mut rig = Rig::with(None, Some(4)).await;
    rig.advance(slots).await;
    rig.restore_log().await;
    rig.start("whole", GENESIS).await;
    rig.stop_once_indexed().await;
    rig.age_store(trusted);
    rig
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_index_is_rebuilt_once_whatever_it_lacks() {
    let mut rig = with_an_old_store(false).await;
    rig.lose_rows(5);
    rig.restart_and_expect_everything().await;

    rig.stop("whole").await;
    move_off(&rig, 1);
    rig.start("whole", Filled(0)).await;
    assert_eq!(rig.refusals_of_lookups().await, 0);
}

fn move_off(rig: &Rig, slot: Slot) {
    // With this header, the voters would write the record again.
    fs::remove_file(rig.store("whole").join(format!("records/{slot}"))).unwrap();
    fs::remove_file(rig.archived().join(format!("{slot:012}.record"))).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_rows_are_proved_only_once_moved_records_are_put_back() {
    let mut rig = with_an_old_store(true).await;
    let records = [1, 2, 4].map(|slot| (slot, fs::read(record(&rig, slot)).unwrap()));
    records.iter().for_each(|(slot, _)| move_off(&rig, *slot));
    rig.start("whole", Filled(0)).await;
    rig.assert_unproved("whole").await;
    rig.stop("whole").await;
    records.into_iter().for_each(|(slot, bytes)| fs::write(record(&rig, slot), bytes).unwrap());
    assert_rebuilt_whole(&mut rig).await;
}

fn record(rig: &Rig, slot: Slot) -> PathBuf {
    rig.archived().join(format!("{slot:012}.record"))
}

/// The old rows are of no use, so each record must be read, but they are never all there at once.
#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_goes_on_after_a_restart_from_where_it_was() {
    let mut rig = restored_after(9, false).await;
    let third = fs::read(record(&rig, 3)).unwrap();
    move_off(&rig, 3);
    fs::write(record(&rig, 3), "damaged").unwrap();
    let (deadline, mut drafts) = (tokio::time::Instant::now() + PATIENCE, 0);
    for seconds in 1.. {
        assert!(tokio::time::Instant::now() < deadline, "only {drafts} shards saved their progress");
        rig.start("whole", Filled(0)).await;
        sleep(Duration::from_secs(seconds)).await;
        rig.stop("whole").await;
        rig.in_database(|keyspace| drafts = keyspace("head").prefix("draft").count());
        if drafts == all_shards().len() {
            break;
        }
    }
    move_off(&rig, 1);
    fs::write(record(&rig, 3), third).unwrap();
    assert_rebuilt_whole(&mut rig).await;
}

async fn assert_rebuilt_whole(rig: &mut Rig) {
    rig.start("whole", Filled(0)).await;
    rig.refusals_of_lookups().await;
    let last = rig.wait_for_final("whole").await;
    for (chain, _) in CHAINS {
        assert_eq!(rig.locate(Sought::new(chain, Default::default(), last)).await, Sighting::default());
        let listings: usize = (1..=last).map(|slot| 2 * rig.model.at(slot).block(chain).count()).sum();
        assert_eq!(usize::from(rig.locate(Sought::drops(chain, OFTEN_DROPPED, last)).await.drops), listings);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_may_be_of_a_history_that_was_given_up_are_not_kept() {
    let mut rig = with_an_old_store(false).await;
    (1..=6).for_each(|slot| move_off(&rig, slot));
    rig.start("whole", Filled(0)).await;
    rig.assert_unproved("whole").await;
}

/// Its rebuild cannot get past the first record, which is damaged.
async fn with_an_unproved_index() -> Rig {
    let rig = with_an_old_store(false).await;
    move_off(&rig, 1);
    fs::write(rig.archived().join(format!("{:012}.record", 1)), "damaged").unwrap();
    rig
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "being rebuilt")]
async fn known_n81_drops_are_counted_while_an_earlier_releases_index_is_rebuilt() {
    let mut rig = with_an_unproved_index().await;
    rig.start("whole", Filled(0)).await;
    rig.locate(Sought::drops(CHAINS[0].0, OFTEN_DROPPED, 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unproved_index_finds_what_it_has_and_stays_unproved_in_copies_and_snapshots() {
    let mut rig = with_an_unproved_index().await;
    rig.lose_store("whole");
    rig.place(&[("left", &[]), ("right", &[])], true).await;
    rig.start("whole", Filled(0)).await;
    rig.assert_unproved("whole").await;
    let part = &rig.model.at(2).frames[0][0];
    let found = rig.locate(Sought::new(part.chain, part.entries[0].context.hash, 2)).await;
    assert_eq!((found.location, found.is_unproved), (Some(Location { slot: 2, frame: part.frame }), true));

    let shard = all_shards()[0];
    let old = rig.snapshots(shard).len();
    rig.advance_until("it has taken a snapshot", async |rig| rig.snapshots(shard).len() > old).await;
    rig.wipe("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.assert_unproved("whole").await;
    rig.place(&[("left", &[shard])], true).await;
    for _ in 0..2 {
        rig.start("left", Filled(0)).await;
        rig.assert_unproved("left").await;
        rig.stop("left").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_another_slots_blocks_is_never_served() {
    let mut rig = Rig::started(&["whole"], 6).await;
    let blocks = rig.store("whole").join("blocks");
    fs::copy(blocks.join("2"), blocks.join("1")).unwrap();
    rig.expect_everything().await;
}

async fn with_an_index_that_is_lost_for_good() -> Rig {
    let mut rig = Rig::with(None, Some(4)).await;
    rig.advance(6).await;
    rig.restore_log().await;
    rig.start("whole", GENESIS).await;
    rig.stop_once_indexed().await;
    move_off(&rig, 1);
    for folder in [rig.archived().join("shards/index"), rig.store("whole").join("index")] {
        fs::read_dir(folder).unwrap().for_each(|chunk| fs::remove_file(chunk.unwrap().path()).unwrap());
    }
    fs::remove_dir_all(rig.archived().join("shards/snapshots")).unwrap();
    rig.start("whole", Filled(0)).await;
    rig
}

/// Next to a transaction of the first slots, so a lost chunk could have it.
fn beside_lost_ones(rig: &Rig, through: Slot) -> Vec<Sought> {
    let beside = |part: &Part| {
        let mut hash = part.entries[0].context.hash;
        hash.0[15] ^= 1;
        Sought::new(part.chain, hash, through)
    };
    (1..=4).flat_map(|slot| rig.model.at(slot).frames.iter().flatten()).map(beside).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "N510:")]
async fn known_n510_a_node_that_starts_from_a_snapshot_rules_out_unknown_hashes_of_a_lost_index() {
    let mut rig = with_an_index_that_is_lost_for_good().await;
    let have_snapshots = async |rig: &Rig| all_shards().into_iter().all(|it| !rig.snapshots(it).is_empty());
    rig.advance_until("each shard has a snapshot", have_snapshots).await;
    rig.wipe("whole").await;
    rig.place(&[("left", &[]), ("right", &[])], true).await;
    rig.start("whole", Filled(0)).await;
    let last = rig.wait_for_final("whole").await;
    sleep(Duration::from_secs(2)).await;
    rig.ask("whole", Locate(beside_lost_ones(&rig, last))).await.expect("N510");
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_and_lookups_of_new_transactions_go_on_though_the_old_index_is_lost_for_good() {
    let mut rig = with_an_index_that_is_lost_for_good().await;
    // By the fifth, the lost run is due to be merged.
    let shard = all_shards()[0];
    rig.advance_until("it has taken snapshots", async |rig| rig.snapshots(shard).len() > 4).await;

    let last = rig.wait_for_final("whole").await;
    let locate = async |slot| {
        let part = &rig.model.at(slot).frames[0][0];
        rig.ask("whole", Locate(vec![Sought::new(part.chain, part.entries[0].context.hash, last)])).await
    };
    assert!(locate(1).await.is_err(), "a lost transaction was called unknown");
    assert_eq!(locate(last).await.unwrap()[0].location.unwrap().slot, last);

    let unknown = beside_lost_ones(&rig, last);
    let none = Ok(vec![Sighting::default(); unknown.len()]);
    assert_eq!(rig.ask("whole", Locate(unknown.clone())).await, none);
    rig.place(&[("left", &all_shards()), ("right", &[])], true).await;
    rig.start("left", Filled(0)).await;
    let is_sure = async |rig: &Rig| rig.ask("left", Locate(unknown.clone())).await == none;
    rig.advance_until("a new copy has the filters", is_sure).await;

    rig.start("right", Filled(0)).await;
    let census = async || flotilla_chain::Census::take(&rig.log.operator(), &rig.log.nodes.operator()).await;
    let oldest = rig.snapshots(shard)[0].clone();
    flotilla_chain::prune(rig.log.archive.as_ref().unwrap(), "runner", None, census, false).await.unwrap();
    assert!(!oldest.exists() && rig.snapshots(shard).len() >= 2, "every snapshot lacks the same chunks");
}
