//! Shards that move and split, and history that goes to the archive.

use super::*;
use alloy_primitives::B256;
use flotilla_log::LogError;
use flotilla_log_server::server::offline::{NewVoter, restored_ledger};
use flotilla_net::control::Isolate;

const SPLIT: Chain = CHAINS[1].0;

impl Rig {
    /// Changes what some nodes are to hold. With `at_once`, readers are told to ask them straight away.
    pub async fn place(&self, changes: &[(&str, &[Shard])], at_once: bool) {
        let mut placement = self.builder.placement().await.unwrap();
        for holder in &mut placement.holders {
            let change = changes.iter().find(|(name, _)| *name == holder.name);
            holder.target = change.map_or(holder.target.clone(), |(_, shards)| shards.to_vec());
            holder.shards = if at_once { &holder.target } else { &holder.shards }.clone();
        }
        placement.version += 1;
        assert!(matches!(self.builder.place(placement.clone()).await, Err(LogError::Refused(_))));
        self.log.operator().place(placement).await.unwrap();
    }

    async fn holds(&self, name: &str) -> Vec<Shard> {
        let peer = self.log.nodes.operator().peer(self.log.nodes.cluster.node(name).unwrap());
        let holding = peer.call(&GetHolding, PATIENCE).await.ok().and_then(Result::ok);
        holding.into_iter().flat_map(|holding| holding.shards).map(|(shard, _)| shard).collect()
    }

    /// Makes slots until `done`.
    pub async fn advance_until(&mut self, what: &str, done: impl AsyncFn(&Self) -> bool) {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        while !done(self).await {
            assert!(tokio::time::Instant::now() < deadline, "gave up waiting until {what}");
            assert!(self.running.values().all(|(task, _)| !task.is_finished()), "a node has stopped");
            self.advance_in_step().await;
            sleep(Duration::from_millis(30)).await;
        }
    }

    async fn advance_until_holds(&mut self, name: &str, shards: &[Shard]) {
        self.advance_until("it holds its shards", async |rig| rig.holds(name).await == shards).await;
    }

    pub fn files(&self, name: &str, folder: &str) -> Vec<String> {
        let files = fs::read_dir(self.store(name).join(folder)).unwrap();
        files.map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
    }

    /// The oldest slot that has a row in a stopped node's index, and the chains that have any.
    fn indexed(&self, name: &str) -> (Slot, ChainSet) {
        let database = fjall::Database::builder(self.store(name).join("history")).open().unwrap();
        let rows = database.keyspace("index", Default::default).unwrap().iter();
        rows.map(|row| row.into_inner().unwrap()).fold(
            (Slot::MAX, ChainSet::EMPTY),
            |(oldest, chains), (key, row)| {
                let chain = ChainSet::only(Chain::new(key[0]).unwrap());
                (oldest.min(codec::decode::<Location>(&row).unwrap().slot), chains.union(chain))
            },
        )
    }

    /// This network's folder in the archive.
    pub fn archived(&self) -> PathBuf {
        self.archive.path().join(format!("{:x}", self.records[0]))
    }

    pub fn snapshots(&self, shard: Shard) -> Vec<PathBuf> {
        let folder = self.archived().join("shards").join(flotilla_chain::snapshot_folder(shard));
        let files = fs::read_dir(folder).into_iter().flatten().map(|file| file.unwrap().path());
        let mut whole = Vec::from_iter(files.filter(|path| !path.to_str().unwrap().contains('#')));
        whole.sort();
        whole
    }

    /// With `whole` stopped and empty, and the only holder.
    pub async fn with_snapshots() -> Self {
        let mut rig = Rig::with(None, Some(4)).await;
        rig.start("whole", GENESIS).await;
        let has_snapshots =
            async |rig: &Rig| all_shards().into_iter().all(|shard| rig.snapshots(shard).len() > 1);
        rig.advance_until("each shard has two snapshots", has_snapshots).await;
        rig.advance(8).await;
        rig.wipe("whole").await;
        rig.place(&[("left", &[]), ("right", &[])], true).await;
        rig
    }

    /// Replaces the log with one that ends at its newest final slot.
    pub async fn restore_log(&mut self) {
        let archived = async {
            loop {
                match self.builder.status().await.unwrap() {
                    status if status.archived == status.finalized => break status.archived,
                    _ => sleep(Duration::from_millis(10)).await,
                }
            }
        };
        let slot = tokio::time::timeout(PATIENCE, archived).await.unwrap();
        let newest = self.builder.header(slot).await.unwrap().unwrap();
        let cluster = self.log.nodes.cluster.clone();
        let restored = restored_ledger(&cluster, Default::default(), newest, Vec::new(), None, Vec::new());
        for voter in cluster.with_role(Role::Log) {
            self.log.stop_node(&voter.name).await;
            let data_dir = self.log.nodes.node(&voter.name).data_dir;
            // The node's last writes outlive it, and hold this lock.
            let folder = fs::File::open(data_dir.join("log")).unwrap();
            tokio::task::spawn_blocking(move || folder.lock()).await.unwrap().unwrap();
            fs::remove_dir_all(&data_dir).unwrap();
            NewVoter::create(&data_dir).await.unwrap().finish(&restored).await.unwrap();
        }
        // The old client would tell the log of events that it lacks.
        self.builder = self.log.client("builder");
        self.appender = self.builder.appender(self.epoch);
        self.log.start_all().await;
        self.epoch =
            self.builder.take_epoch(self.builder.status().await.unwrap().lease.epoch).await.unwrap().epoch;
        self.reorg(0).await;
    }

    /// Stops `whole` once each shard's old index is in the archive.
    pub async fn stop_once_indexed(&mut self) {
        let is_indexed =
            async |rig: &Rig| all_shards().into_iter().all(|shard| !rig.snapshots(shard).is_empty());
        self.advance_until("each shard has a snapshot", is_indexed).await;
        self.stop("whole").await;
    }

    pub async fn wipe(&mut self, name: &str) {
        self.stop(name).await;
        self.lose_store(name);
    }

    /// In one step, since a stopped node's last thread may yet add a file.
    pub fn lose_store(&self, name: &str) {
        fs::rename(self.store(name), tempfile::tempdir().unwrap().path()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_gets_the_whole_read_window_though_a_source_has_just_gained_shards() {
    let (all, mut rig) = (all_shards(), Rig::started(&["whole", "left", "right"], 12).await);
    rig.place(&[("right", &all)], false).await;
    rig.advance_until_holds("right", &all).await;
    rig.wipe("whole").await;
    let slot = rig.wait_for_final("left").await.saturating_sub(flotilla_chain::READ_WINDOW).max(2);
    rig.wait_for_final("right").await;
    rig.start("whole", Filled(0)).await;
    let old = Read { oldest: slot, newest: slot, keys: vec![(CHAINS[1].0, key(1))] };
    rig.ask("whole", old).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_leave_a_node_and_come_back_through_restarts_and_a_reorg() {
    let (all, mut rig) = (all_shards(), Rig::started(&["whole", "left", "right"], 8).await);
    rig.place(&[("whole", &all[..2])], true).await;
    rig.advance_until_holds("whole", &all[..2]).await;
    let is_freed = async |rig: &Rig| rig.files("whole", "tables").iter().all(|name| name.starts_with("1-"));
    rig.advance_until("its disk is free", is_freed).await;
    assert_eq!(rig.files("whole", "tables").len(), 2 * 16);
    let gone = Read { oldest: 0, newest: Slot::MAX, keys: vec![(CHAINS[1].0, key(1))] };
    assert_eq!(rig.ask("whole", gone).await.unwrap_err(), ShardError::NotHeld);

    rig.place(&[("whole", &all)], false).await;
    for millis in [0, 30, 100, 300] {
        sleep(Duration::from_millis(millis)).await;
        rig.stop("whole").await;
        rig.advance(1).await;
        rig.start("whole", Filled(0)).await;
    }
    rig.reorg(2).await;
    rig.advance(2).await;
    rig.advance_until_holds("whole", &all).await;
    rig.advance(6).await;
    rig.expect_everything().await;
    rig.expect_witnesses("whole", 1).await;
    rig.stop("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_a_shard_until_another_says_that_it_has_it() {
    let (all, mut rig) = (all_shards(), Rig::started(&["whole", "left"], 6).await);
    rig.place(&[("whole", &all[..1])], true).await;
    // `right` is down, so only the shards that `left` has may go.
    rig.advance_until_holds("whole", &[all[0], all[3], all[4]]).await;
    rig.start("right", GENESIS).await;
    rig.advance_until_holds("whole", &all[..1]).await;
    rig.advance_until("its disk is free", async |rig| rig.files("whole", "tables").len() == 16).await;
    sleep(Duration::from_secs(1)).await;
    rig.stop("whole").await;
    assert_eq!(rig.indexed("whole").1, ChainSet::only(CHAINS[0].0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_alone_takes_no_shard_away() {
    let mut rig = Rig::started(&["whole", "left"], 6).await;
    rig.stop("whole").await;
    rig.wipe("left").await;
    fs::rename(rig.store("whole"), rig.store("left")).unwrap();
    rig.launch("left", GENESIS);
    assert!(matches!(rig.failure("left").await, Error::OtherShards));
    assert_eq!(rig.files("left", "tables").len(), 5 * 16);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_copy_of_a_shard_is_cut_finer_than_its_tablets_and_proves_whole_and_parts() {
    let (all, mut rig) = (all_shards(), Rig::started(&["whole"], 6).await);
    let parts = Vec::from_iter(Shard::all(SPLIT, 5));
    let right = [&all[3..4], &parts].concat();
    rig.place(&[("whole", &[&all[..4], &parts].concat()), ("right", &right)], false).await;
    rig.advance_until_holds("whole", &[&all[..], &parts].concat()).await;
    rig.advance(1).await;
    rig.expect_everything().await;

    let slot = rig.model.newest();
    let (before, accesses) = (&rig.model.at(slot - 1).states[1], rig.model.at(slot).accesses(SPLIT));
    for &part in &parts {
        assert_eq!(
            rig.ask("whole", rig.witness(part, slot)).await.unwrap().bytes,
            before.witness(part, &accesses)
        );
    }
    let oldest = rig.wait_for_final("whole").await - flotilla_chain::READ_WINDOW;
    let (keys, values) = rig.model.sample(oldest, 200);
    assert_eq!(rig.ask("whole", Read { oldest, newest: oldest, keys }).await.unwrap().values, values);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_moves_to_the_archive_and_a_new_copy_needs_no_old_record() {
    // With no room for the archived index, every old lookup goes to the archive.
    let mut rig = Rig::with(Some(0), Some(4)).await;
    for name in ["whole", "left", "right"] {
        rig.start(name, GENESIS).await;
    }
    rig.advance(38).await;
    for _ in 0..24 {
        rig.advance(1).await;
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(2)).await;
    rig.expect_everything().await;
    rig.stop("whole").await;
    assert!(rig.indexed("whole").0 > 12, "the rows are still here");
    assert_eq!(rig.files("whole", "index"), [""; 0]);

    let aside = tempfile::tempdir().unwrap();
    let old = Vec::from_iter((1..12).map(|slot| format!("{slot:012}.record")));
    old.iter().for_each(|name| fs::rename(rig.archived().join(name), aside.path().join(name)).unwrap());
    rig.lose_store("whole");
    rig.start("whole", Filled(0)).await;
    old.iter().for_each(|name| fs::rename(aside.path().join(name), rig.archived().join(name)).unwrap());

    // A transaction is never called unknown because its rows cannot be read.
    let (index, hash) =
        (rig.archived().join("shards/index"), rig.model.at(2).frames[0][1].entries[0].context.hash);
    fs::rename(&index, aside.path().join("index")).unwrap();
    let failed = rig.ask("whole", Locate(vec![Sought::new(SPLIT, hash, 20)])).await;
    assert!(matches!(failed, Err(ShardError::Failed(_))), "{failed:?}");
    fs::rename(aside.path().join("index"), &index).unwrap();
    rig.expect_everything().await;
    assert_eq!(rig.locate(Sought::new(SPLIT, hash.bit_xor(OFTEN_DROPPED), 20)).await, Sighting::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_that_is_undone_loses_no_row_of_the_index() {
    let (all, mut rig) = (all_shards(), Rig::with(None, Some(4)).await);
    rig.start("whole", GENESIS).await;
    let halves = [&all[..4], &Vec::from_iter(Shard::all(SPLIT, 1))].concat();
    for shards in [&halves, &all] {
        rig.place(&[("whole", shards), ("left", &[]), ("right", &[])], true).await;
        rig.advance_until_holds("whole", shards).await;
        let (slot, chunks) = (rig.model.newest(), rig.files("whole", "index").len());
        let is_archived =
            async |rig: &Rig| rig.model.newest() > slot + 50 && rig.files("whole", "index").len() != chunks;
        rig.advance_until("more of the index is archived", is_archived).await;
    }
    sleep(Duration::from_secs(2)).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_whose_split_is_undone_gets_snapshots_with_all_of_its_index() {
    let (whole, mut rig) = (Shard { chain: SPLIT, bits: 0, index: 0 }, Rig::with(None, Some(4)).await);
    rig.start("whole", GENESIS).await;
    let [joined, halves] = [0, 1].map(|bits| {
        Vec::from_iter(all_shards().into_iter().filter(|it| it.chain != SPLIT).chain(Shard::all(SPLIT, bits)))
    });
    for shards in [&joined, &halves, &joined] {
        let mut shards = shards.clone();
        shards.sort();
        rig.place(&[("whole", &shards), ("left", &[]), ("right", &[])], true).await;
        rig.advance_until_holds("whole", &shards).await;
        let (slot, placed) = (rig.model.newest(), *shards.iter().find(|it| whole.includes(**it)).unwrap());
        let is_new = |path: &PathBuf| {
            path.file_name().unwrap().to_str().unwrap()[..12].parse::<Slot>().unwrap() > slot
        };
        rig.advance_until("it has a snapshot", async |rig| rig.snapshots(placed).iter().any(is_new)).await;
    }
    rig.expect_everything().await;
    rig.wipe("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.advance(2).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_every_copy_lost_a_node_starts_from_the_newest_snapshot_that_has_the_verified_root() {
    let mut rig = Rig::with_snapshots().await;

    // One more that is sound in itself, but has the leaves of an earlier slot.
    let snapshots = rig.snapshots(all_shards()[4]);
    let mut wrong = fs::read(snapshots.last().unwrap()).unwrap();
    let slot = rig.builder.status().await.unwrap().finalized;
    let (taken, rest) = postcard::take_from_bytes::<Slot>(&wrong[1..]).unwrap();
    assert!(taken < slot);
    wrong = [&codec::encode(&slot)[..], rest].concat();
    let name = format!("{slot:012}-0-{:x}-{:x}", rig.records[slot as usize], codec::hash_bytes(&wrong));
    fs::write(snapshots[0].with_file_name(name), wrong).unwrap();

    // Building this genesis could not lead to the right roots.
    rig.start("whole", Filled(0)).await;
    rig.advance(2).await;
    rig.expect_everything().await;
}

/// Snapshots are listed, but a folder that is a link to itself fails every read. Gives that, and where its files are.
fn make_leaves_unreadable(rig: &Rig) -> (std::path::PathBuf, std::path::PathBuf) {
    let snapshot = rig.snapshots(all_shards()[0]).remove(0);
    let state = snapshot.ancestors().find(|folder| folder.ends_with("shards")).unwrap().join("state");
    let aside = state.with_extension("aside");
    fs::rename(&state, &aside).unwrap();
    std::os::unix::fs::symlink(&state, &state).unwrap();
    (state, aside)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_can_never_be_read_is_passed_over() {
    let mut rig = Rig::with_snapshots().await;
    make_leaves_unreadable(&rig);
    rig.start("whole", GENESIS).await;
    rig.advance(2).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_cannot_be_read_for_a_while_is_waited_for() {
    let mut rig = Rig::with_snapshots().await;
    let (state, aside) = make_leaves_unreadable(&rig);

    // Building this genesis could not lead to the right roots.
    rig.launch("whole", Filled(0));
    sleep(Duration::from_secs(3)).await;
    fs::remove_file(&state).unwrap();
    fs::rename(aside, state).unwrap();
    rig.advance_until_holds("whole", &all_shards()).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_cannot_be_read_for_long_if_a_record_is_gone() {
    let mut rig = Rig::with_snapshots().await;
    rig.restore_log().await;
    fs::remove_file(rig.archived().join(format!("{:012}.record", 3))).unwrap();
    let (state, aside) = make_leaves_unreadable(&rig);
    rig.launch("whole", GENESIS);
    // Longer than a job's retries.
    sleep(Duration::from_secs(35)).await;
    fs::remove_file(&state).unwrap();
    fs::rename(aside, state).unwrap();
    rig.advance_until_holds("whole", &all_shards()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_was_away_while_its_next_record_was_moved_off_copies_its_shards_afresh() {
    let mut rig = Rig::with(Some(0), Some(8)).await;
    rig.start("whole", GENESIS).await;
    rig.start("right", GENESIS).await;
    rig.advance(6).await;
    let last = rig.wait_for_final("right").await;
    rig.stop("right").await;
    rig.advance(75).await;
    rig.wait_for_final("whole").await;
    rig.stop("whole").await;
    // The voters then have old records only in the archive.
    rig.restore_log().await;
    fs::remove_file(rig.archived().join(format!("{:012}.record", last + 1))).unwrap();
    _ = fs::remove_file(rig.store("whole").join(format!("records/{}", last + 1)));
    rig.start("whole", GENESIS).await;
    rig.start("right", Filled(0)).await;
    rig.advance(2).await;
    rig.wait_for_final("right").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_of_another_history_is_passed_over_and_one_that_names_none_is_used() {
    let mut rig = Rig::with_snapshots().await;
    // The right state and another index, as a history that a restore gave up can leave.
    let newest = rig.snapshots(all_shards()[4]).pop().unwrap();
    let bytes = fs::read(&newest).unwrap();
    type Runs = [Vec<Vec<(B256, [u8; 16], [u8; 16], u32)>>; 2];
    let (([slot, leaves, size, through], _), rest) =
        postcard::take_from_bytes::<([u64; 4], Runs)>(&bytes[1..]).unwrap();
    let other = [&codec::encode(&([slot, leaves, size, through], Runs::default()))[..], rest].concat();
    fs::remove_file(&newest).unwrap();

    // Release 0.2.0 named the others so.
    for path in all_shards().into_iter().flat_map(|shard| rig.snapshots(shard)) {
        let words = Vec::from_iter(path.file_name().unwrap().to_str().unwrap().split('-'));
        fs::rename(&path, path.with_file_name([words[0], words[1], words[words.len() - 1]].join("-")))
            .unwrap();
    }
    let name = format!("{slot:012}-{through}-{:x}-{:x}", B256::ZERO, codec::hash_bytes(&other));
    fs::write(newest.with_file_name(name), other).unwrap();
    rig.start("whole", Filled(0)).await;
    rig.advance(2).await;
    rig.expect_everything().await;

    // Past a restore, nothing shows which history such a snapshot is of.
    let mut record = RecordHeader::genesis(&params());
    record.env.branch = 1 << 24;
    assert!(!flotilla_chain::snapshot_belongs_to("000000000000-0-ab", &record));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_a_shard_whose_new_holder_is_behind_it() {
    let (all, mut rig) = (all_shards(), Rig::started(&["whole", "left"], 8).await);
    let stale =
        Holding { slot: 1, shards: all.iter().map(|&shard| (shard, 0)).collect(), read_window: 32, bytes: 0 };
    let (right, answer) =
        (rig.log.nodes.node("right"), move |GetHolding| std::future::ready(Ok(stale.clone())));
    let stand_in = tokio::spawn(async move { right.serve(flotilla_net::Router::new().route(answer)).await });
    rig.place(&[("whole", &all[..1])], true).await;
    rig.advance_until("it lets some go", async |rig| rig.holds("whole").await != all).await;
    assert_eq!(rig.holds("whole").await, [all[0], all[3], all[4]]);
    stand_in.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_while_it_lacks_a_shard_that_readers_ask_it_for() {
    let (all, mut rig) = (all_shards(), Rig::started(&["left"], 6).await);
    rig.stop("left").await;
    rig.place(&[("left", &all)], true).await;
    // It waits for the other holders, which are down.
    rig.launch("left", GENESIS);
    let (_, ready) = &rig.running["left"];
    tokio::time::timeout(PATIENCE, ready.wait()).await.unwrap();
    assert_eq!(rig.holds("left").await, all);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_not_ready_while_it_is_cut_off_from_the_log() {
    let rig = Rig::started(&["whole"], 2).await;
    let peer = rig.log.nodes.operator().peer(rig.log.nodes.cluster.node("whole").unwrap());
    let isolate = async |duration| assert!(peer.call(&Isolate { duration }, PATIENCE).await.unwrap());
    let (_, ready) = &rig.running["whole"];
    isolate(10 * PATIENCE).await;
    let doubts = async {
        while !ready.reason().is_some_and(|reason| reason.contains("lost touch")) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, doubts).await.expect("it stayed ready");
    isolate(Duration::ZERO).await;
    tokio::time::timeout(PATIENCE, ready.wait()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_split_takes_the_parts_into_use_with_no_new_final_slot() {
    let (all, rig) = (all_shards(), Rig::started(&["whole"], 6).await);
    let split = [&all[..4], &Vec::from_iter(Shard::all(SPLIT, 5))].concat();
    rig.place(&[("whole", &split), ("left", &[]), ("right", &[])], true).await;
    let taken = async {
        while rig.holds("whole").await != split {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, taken).await.expect("it waits for finality");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_that_is_called_off_keeps_no_new_shard_waiting_for_finality() {
    let (all, rig) = (all_shards(), Rig::started(&["whole", "right"], 6).await);
    let tablets = rig.files("right", "tables").len();
    let split = [&all[..4], &Vec::from_iter(Shard::all(SPLIT, 7))].concat();
    rig.place(&[("whole", &split), ("right", &split[3..])], false).await;
    let change = async {
        while rig.files("right", "tables").len() == tablets {
            sleep(Duration::from_millis(10)).await;
        }
        rig.place(&[("whole", &all), ("right", &all[2..])], false).await;
        while rig.holds("right").await != all[2..] {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, change).await.expect("it waits for finality");
    assert!(!rig.files("right", "tables").iter().any(|name| name.starts_with("2-7-")));
    rig.expect_witnesses("right", rig.model.newest()).await;
}
