//! Restores from an archive alone, some of whose anchors or snapshots cannot be read.

use alloy_primitives::B256;
use flotilla_archive::Archive;
use flotilla_chain::snapshot_folder;
use flotilla_log_server::testing::archive_in;
use flotilla_net::testing::{cluster, specs};
use flotilla_protocol::{
    Chain, Params, Record, RecordHeader, Shard, SlotInfo,
    cluster::{Cluster, Role},
    codec,
};
use flotilla_restore::{Consent, Point, plan};
use std::{fs, os::unix::net::UnixListener, path::PathBuf, sync::Arc};
use tempfile::TempDir;

/// It has slots 1 to 3 and 601 to 603, the anchors in between, and a snapshot of slot 602.
struct Gapped {
    dir: TempDir,
    cluster: Cluster,
    archive: Archive,
    headers: Vec<RecordHeader>,
}

const CHAIN: Chain = Chain::new(1).unwrap();

fn shard() -> Shard {
    Shard::of_block(CHAIN, 0, 1)
}

impl Gapped {
    async fn new(snapshot_version: u8) -> Self {
        let cluster = cluster(Params { chains: 1, ..Params::default() }, specs(Role::Log, 1));
        let (dir, mut headers) = (TempDir::new().unwrap(), vec![RecordHeader::genesis(&cluster.params)]);
        let archive = archive_in(&[dir.path()], &cluster.params);
        for parent in 0..603 {
            headers.push(RecordHeader::empty(headers[parent].child(0, 0), 1));
        }
        for slot in (1..=3).chain(601..=603) {
            let header = Arc::new(headers[slot].clone());
            let record = Record { header: header.clone(), blocks: [(CHAIN, Vec::new())].into() };
            archive.write(SlotInfo { header, roots: None, is_final: true }, record).await.unwrap();
        }
        for anchor in [&headers[256], &headers[512]] {
            archive.put_anchor(anchor, anchor.evm_hash(CHAIN)).await.unwrap();
        }
        let none = Vec::<B256>::new();
        let mut snapshot =
            codec::encode(&(602u64, [0u64; 2], (602u64, [&none; 2]), (shard(), 0u8), vec![&none], false));
        snapshot[0] = snapshot_version;
        let (record, hash) = (headers[602].hash(), codec::hash_bytes(&snapshot));
        let name = format!("{}/602-602-{record:x}-{hash:x}", snapshot_folder(shard()));
        archive.put_object(&name, snapshot.into()).await.unwrap();
        Self { dir, cluster, archive, headers }
    }

    fn oldest_in(&self, folder: &str) -> PathBuf {
        let folder = self.dir.path().join(format!("{:x}/shards/{folder}", self.headers[0].hash()));
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
    }

    /// A socket is listed like a file, and fails every read.
    fn spoil_oldest_in(&self, folder: &str) {
        let socket = self.dir.path().join("socket");
        UnixListener::bind(&socket).and_then(|_| fs::rename(&socket, self.oldest_in(folder))).unwrap();
    }

    /// Gives the report or the refusal.
    async fn restore(&self, to: Option<usize>, force: bool) -> Result<String, String> {
        let consent =
            Consent { to: to.map(|slot| Point::of(&self.headers[slot])), force, ..Consent::default() };
        let past: flotilla_restore::PastState =
            std::sync::Arc::new(|_, _, _| unreachable!("no frame is lost"));
        let plan = plan(&self.cluster, &self.archive, &[], &[], &["log-0".into()], consent, &past).await;
        Ok(plan.map_err(|refusal| refusal.to_string())?.apply(&self.archive, Vec::new()).await.unwrap())
    }
}

#[tokio::test]
async fn anchors_keep_the_records_behind_a_gap() {
    let gapped = Gapped::new(1).await;
    let report = gapped.restore(None, false).await.unwrap();
    assert!(report.contains("restored to slot 603") && !report.contains("LOST"), "{report}");
    assert_eq!(gapped.archive.slots().await.unwrap().len(), 6);
}

#[tokio::test]
async fn an_unreadable_anchor_costs_the_records_behind_it_once_the_operator_accepts_that() {
    let (gapped, loss) = (Gapped::new(1).await, "the anchor of slot 256 cannot be read");
    gapped.spoil_oldest_in("anchors");
    for (to, force) in [(None, false), (None, true), (Some(3), true), (Some(602), false)] {
        let refusal = gapped.restore(to, force).await.unwrap_err();
        assert!(refusal.contains(loss) && refusal.contains("--to 603:"), "{refusal}");
        assert_eq!(gapped.archive.slots().await.unwrap().len(), 6);
    }
    let report = gapped.restore(Some(603), false).await.unwrap();
    assert!(
        report.starts_with(&format!("LOST: {loss}")) && report.contains("restored to slot 603"),
        "{report}"
    );
}

#[tokio::test]
async fn a_snapshot_that_is_unreadable_or_of_a_later_release_is_not_taken_for_a_damaged_one() {
    let gapped = Gapped::new(2).await;
    let refusal = gapped.restore(Some(3), true).await.unwrap_err();
    assert!(refusal.contains("format version 2 is not supported"), "{refusal}");

    gapped.spoil_oldest_in(&snapshot_folder(shard()));
    let refusal = gapped.restore(Some(3), true).await.unwrap_err();
    assert!(refusal.contains("move shards/snapshots/1-0-0/602-602-"), "{refusal}");
    fs::remove_file(gapped.oldest_in(&snapshot_folder(shard()))).unwrap();
    assert!(gapped.restore(Some(3), true).await.unwrap().starts_with("LOST: slots 4 to 603"));
}
