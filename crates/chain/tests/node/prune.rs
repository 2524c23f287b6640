//! Pruning an archive that nodes are using.

use super::*;
use flotilla_archive::ArchiveError;
use flotilla_chain::{Census, CensusError, PruneError, Pruned, Reader, hold, prune, snapshot_slots};
use std::{cell::Cell, path::PathBuf};

impl Rig {
    async fn with_old_snapshots() -> Self {
        let mut rig = Self::with(None, Some(4)).await;
        for name in ["whole", "left", "right"] {
            rig.start(name, GENESIS).await;
        }
        let has_many = async |rig: &Rig| all_shards().into_iter().all(|shard| rig.snapshots(shard).len() > 3);
        rig.advance_until("each shard has old snapshots", has_many).await;
        rig
    }

    /// The slot of each, and the first record that it needs. Oldest first.
    fn dated_snapshots(&self, shard: Shard) -> Vec<(Slot, Slot)> {
        let slots = |path: PathBuf| snapshot_slots(path.file_name()?.to_str()?);
        let mut dated = Vec::from_iter(self.snapshots(shard).into_iter().filter_map(slots));
        dated.sort();
        dated
    }

    async fn census(&self) -> Result<Census, CensusError> {
        Census::take(&self.log.operator(), &self.log.nodes.operator()).await
    }

    async fn prune(&self, is_dry_run: bool) -> Result<Pruned, PruneError> {
        prune(self.log.archive.as_ref().unwrap(), "first", None, async || self.census().await, is_dry_run)
            .await
    }

    /// With no other copy to ask, and no genesis.
    async fn expect_everything_from_a_snapshot(&mut self) {
        self.place(&[("left", &[]), ("right", &[])], true).await;
        self.stop("left").await;
        self.stop("right").await;
        self.wipe("whole").await;
        self.start("whole", Filled(0)).await;
        self.advance(2).await;
        self.expect_everything().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_needs_every_nodes_word_and_keeps_what_nodes_and_genesis_need() {
    let mut rig = Rig::with_old_snapshots().await;
    let (shard, mut before) = (all_shards()[0], rig.snapshots(all_shards()[0]));
    before.sort();
    let name = before[0].file_name().unwrap().to_str().unwrap();
    let of_genesis = before[0].with_file_name(format!("{:012}{}", 0, &name[12..]));
    fs::rename(&before[0], &of_genesis).unwrap();

    rig.stop("left").await;
    assert!(
        matches!(rig.prune(false).await, Err(PruneError::Census(CensusError::Silent(name))) if name == "left")
    );
    rig.start("left", GENESIS).await;
    let foreseen = rig.prune(true).await.unwrap();
    assert!(before[1..].iter().all(|path| path.exists()) && foreseen.objects > 0);

    let pruned = rig.prune(false).await.unwrap();
    assert!(pruned.snapshots >= all_shards().len() && pruned.objects > 0, "{pruned:?}");
    assert!(!before[1].exists() && rig.snapshots(shard).len() >= 3);
    let (archive, name) =
        (rig.log.archive.as_ref().unwrap(), of_genesis.file_name().unwrap().to_str().unwrap());
    let soundness = flotilla_chain::check_snapshot(archive, shard, name).await.unwrap();
    assert_eq!(soundness, flotilla_chain::Soundness::Whole);
    rig.expect_everything().await;
    rig.expect_everything_from_a_snapshot().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_node_takes_on_while_the_archive_is_pruned_stays_readable() {
    let rig = Rig::with_old_snapshots().await;
    let archive = rig.log.archive.as_ref().unwrap();
    let (name, bytes) = ("index/late", bytes::Bytes::from("rows"));
    archive.put_object(name, bytes.clone()).await.unwrap();
    // The node names it from the second census on, or else is seen to have restarted.
    for (is_named, is_disturbed, stays) in [(true, false, true), (false, true, true), (false, false, false)] {
        let taken = Cell::new(0);
        let census = async || {
            let (mut census, number) = (rig.census().await?, taken.replace(taken.get() + 1));
            census.objects.extend((is_named && number > 0).then(|| name.into()));
            census.tenures.extend(is_disturbed.then_some(number));
            Ok(census)
        };
        assert_eq!(prune(archive, "first", None, census, false).await.is_err(), is_disturbed);
        let found = rig.log.client("whole").get_object(name, None, |_| true).await.ok();
        assert_eq!(found, stays.then(|| bytes.clone()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_has_paused_keeps_others_out_and_only_its_own_runner_takes_over() {
    let rig = Rig::with_old_snapshots().await;
    let archive = rig.log.archive.as_ref().unwrap();
    let run_as = async |runner| prune(archive, runner, None, async || rig.census().await, false).await;
    let paused = tokio::sync::Notify::new();
    let pause = async || {
        paused.notify_one();
        std::future::pending().await
    };
    tokio::select! {
        outcome = prune(archive, "first", None, pause, false) => panic!("{outcome:?}"),
        () = paused.notified() => {}
    }

    let refusal = run_as("second").await;
    assert!(
        matches!(&refusal, Err(PruneError::Archive(ArchiveError::BeingPruned(claim))) if claim.ends_with("pruning/first")),
        "{refusal:?}"
    );
    assert!(rig.snapshots(all_shards()[0]).len() > 3);
    assert!(run_as("first").await.unwrap().snapshots > 0);
    run_as("second").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_keeps_the_snapshots_from_which_a_checkpoint_is_proved() {
    let mut rig = Rig::with_old_snapshots().await;
    let shard = all_shards()[0];
    rig.advance_until("it has six", async |rig: &Rig| rig.snapshots(shard).len() >= 6).await;
    let mut before = rig.snapshots(shard);
    before.sort();
    let name_of = |place: usize| before[place].file_name().unwrap().to_str().unwrap();
    let slot_of = |place| snapshot_slots(name_of(place)).unwrap().0;
    let (archive, escapes_at) = (rig.log.archive.as_ref().unwrap(), slot_of(2));
    prune(archive, "first", Some(escapes_at), async || rig.census().await, false).await.unwrap();

    let usable = Vec::from_iter((0..before.len()).filter(|place| slot_of(*place) <= escapes_at));
    let (old, kept) = usable.split_at(usable.len() - 2);
    assert!(old.iter().all(|place| !before[*place].exists()));
    for &place in kept {
        let soundness = flotilla_chain::check_snapshot(archive, shard, name_of(place)).await.unwrap();
        assert_eq!(soundness, flotilla_chain::Soundness::Whole);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_obeys_each_readers_latest_hold_and_names_the_records_that_it_needs() {
    let mut rig = Rig::with_old_snapshots().await;
    let have_six = async |rig: &Rig| all_shards().into_iter().all(|shard| rig.snapshots(shard).len() >= 6);
    rig.advance_until("each shard has six", have_six).await;
    let before = Vec::from_iter(all_shards().into_iter().map(|shard| (shard, rig.dated_snapshots(shard))));
    let held = before.iter().map(|(_, dated)| dated[2].0).max().unwrap();
    hold(&rig.log.operator(), "a reader", held + 1000).await.unwrap();
    rig.advance(2).await;
    hold(&rig.log.operator(), "a reader", held).await.unwrap();

    let Pruned { readers, .. } = rig.prune(false).await.unwrap();
    let mut first_needed = Slot::MAX;
    for (shard, dated) in before {
        let usable = |dated: Vec<(Slot, Slot)>| Vec::from_iter(dated.into_iter().filter(|it| it.0 <= held));
        let (before, after) = (usable(dated), usable(rig.dated_snapshots(shard)));
        assert_eq!(after.last(), before.last());
        assert!(after.len() >= 2 && after.len() < before.len(), "{before:?} became {after:?}");
        first_needed = first_needed.min(after[after.len() - 2].1);
    }
    let [(Reader::Restore, for_restore), (Reader::Holder { name, .. }, for_holder)] = &readers[..] else {
        panic!("{readers:?}");
    };
    assert_eq!((&name[..], *for_holder), ("a reader", first_needed));
    assert!(for_restore > for_holder, "{readers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_from_before_every_snapshot_keeps_the_oldest_and_every_record() {
    let mut rig = Rig::with_old_snapshots().await;
    let shard = all_shards()[0];
    rig.advance_until("it has six", async |rig: &Rig| rig.snapshots(shard).len() >= 6).await;
    let (archive, before) = (rig.log.archive.as_ref().unwrap(), rig.dated_snapshots(shard));
    let pruned = prune(archive, "first", Some(0), async || rig.census().await, false).await.unwrap();

    let after = rig.dated_snapshots(shard);
    assert!(after[..2] == before[..2] && after[2] != before[2], "{before:?} became {after:?}");
    assert_eq!(pruned.readers[1], (Reader::Escape, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_a_hold_needs_is_missed_and_an_older_one_is_not() {
    let rig = Rig::with_old_snapshots().await;
    let (archive, shards) = (rig.log.archive.as_ref().unwrap(), all_shards().into_iter().collect());
    let gone = async || flotilla_chain::gone_records(archive, &shards, Slot::MAX).await.unwrap();
    hold(&rig.log.operator(), "a reader", 0).await.unwrap();
    assert_eq!(gone().await, []);
    // The log would write it again, so this is a copy of the archive that has only the names.
    let copy = tempfile::tempdir().unwrap();
    let lacking = flotilla_log_server::testing::archive_in(&[copy.path()], &rig.log.nodes.cluster.params);
    let top = ["snapshots", "holds"].map(|folder| rig.archived().join("shards").join(folder));
    for folder in top.iter().flat_map(|top| fs::read_dir(top).unwrap()) {
        for path in fs::read_dir(folder.unwrap().path()).unwrap().map(|file| file.unwrap().path()) {
            let name = path.strip_prefix(rig.archived().join("shards")).unwrap().to_str().unwrap();
            if !name.contains('#') {
                lacking.put_object(name, "a reader".into()).await.unwrap();
            }
        }
    }
    let gone = async || flotilla_chain::gone_records(&lacking, &shards, Slot::MAX).await.unwrap();
    let [(Reader::Restore, first @ 2..), (Reader::Holder { .. }, 1)] = gone().await[..] else { panic!() };
    let (info, record) = archive.record(first).await.unwrap();
    lacking.write(info, record).await.unwrap();
    assert!(matches!(gone().await[..], [(Reader::Holder { .. }, 1)]));
}
