//! Restores from an archive that is over a day old, most of whose headers need no reading.

use alloy_primitives::B256;
use flotilla_archive::Archive;
use flotilla_chain::snapshot_folder;
use flotilla_net::testing::{cluster, specs};
use flotilla_protocol::{
    Chain, Params, Record, RecordHeader, Shard, SlotInfo,
    cluster::{Cluster, Role},
    codec,
};
use flotilla_restore::{Consent, Point, plan};
use object_store::{memory::InMemory, path::Path};
use std::sync::Arc;

const CHAIN: Chain = Chain::new(1).unwrap();
/// A day has 144 slots.
const SLOT_MS: u64 = 600_000;

struct Old {
    cluster: Cluster,
    archive: Archive,
    headers: Vec<RecordHeader>,
    consent: Consent,
}

impl Old {
    /// It has a snapshot of its last slot but one, and a reorg at each of `reorgs`.
    async fn new(slots: usize, reorgs: &[usize]) -> Self {
        let cluster =
            cluster(Params { chains: 1, slot_ms: SLOT_MS, ..Params::default() }, specs(Role::Log, 1));
        let archive = Archive::new(Arc::new(InMemory::new()), Path::default(), &cluster.params);
        let mut old = Self {
            headers: vec![RecordHeader::genesis(&cluster.params)],
            cluster,
            archive,
            consent: Consent::default(),
        };
        for slot in 1..=slots {
            let branch = reorgs.iter().filter(|reorg| **reorg <= slot).count();
            old.headers.push(RecordHeader::empty(old.headers[slot - 1].child(branch as _, 0), 1));
            old.put(old.headers[slot].clone()).await;
        }
        old.snapshot(slots - 1, true).await;
        old
    }

    async fn put(&self, header: RecordHeader) {
        let header = Arc::new(header);
        let record = Record { header: header.clone(), blocks: [(CHAIN, Vec::new())].into() };
        self.archive.replace(SlotInfo { header, roots: None, is_final: true }, record).await.unwrap();
    }

    /// A record of another history takes the slot's place.
    async fn supplant(&self, slot: usize) {
        self.put(RecordHeader::empty(self.headers[slot - 1].child(9, 0), 1)).await;
    }

    async fn snapshot(&self, slot: usize, is_whole: bool) {
        let (shard, none, number) = (Shard::of_block(CHAIN, 0, 1), Vec::<B256>::new(), slot as u64);
        let snapshot =
            codec::encode(&(number, [0u64; 2], (number, [&none; 2]), (shard, 0u8), vec![&none], false));
        let (record, hash) = (self.headers[slot].hash(), codec::hash_bytes(&snapshot));
        let name = format!("{}/{slot}-{slot}-{record:x}-{hash:x}", snapshot_folder(shard));
        self.archive.delete_object(&name).await.unwrap();
        self.archive
            .put_object(&name, if is_whole { snapshot.into() } else { "damaged".into() })
            .await
            .unwrap();
    }

    /// Gives the report or the refusal.
    async fn restore(&self) -> String {
        let past: flotilla_restore::PastState =
            std::sync::Arc::new(|_, _, _| unreachable!("no frame is lost"));
        match plan(&self.cluster, &self.archive, &[], &[], &["log-0".into()], self.consent, &past).await {
            Ok(plan) => plan.apply(&self.archive, Vec::new()).await.unwrap(),
            Err(refusal) => refusal.to_string(),
        }
    }

    /// How many headers a restore leaves unread, give or take one in 256.
    async fn skimmed(&self) -> usize {
        let report = self.restore().await;
        assert!(report.contains(&format!("restored to slot {},", self.headers.len() - 1)), "{report}");
        let line = report.lines().find(|line| line.contains("only every 256th"));
        line.map_or(0, |line| line.split_once(' ').unwrap().0.parse().unwrap())
    }
}

#[tokio::test]
async fn ten_times_the_age_adds_only_every_256th_header() {
    for slots in [700, 7_100] {
        let old = Old::new(slots, &[]).await;
        assert_eq!(slots - old.skimmed().await, 444);
        assert_eq!(old.archive.slots().await.unwrap().len(), slots);
    }
}

#[tokio::test]
async fn a_window_is_read_if_it_has_a_reorg_or_a_gap() {
    assert_eq!(Old::new(1_200, &[]).await.skimmed().await, 768);
    assert_eq!(Old::new(1_200, &[600]).await.skimmed().await, 512);
    let gapped = Old::new(1_200, &[]).await;
    gapped.archive.set_aside(600).await.unwrap();
    assert_eq!(gapped.skimmed().await, 512);
}

#[tokio::test]
async fn a_rival_that_parts_after_the_old_records_leaves_them_skimmed() {
    let mut old = Old::new(1_200, &[]).await;
    old.snapshot(1_150, true).await;
    old.supplant(1_190).await;
    let refusal = old.restore().await;
    assert!(["--to 1190:", "--to 1200:"].iter().all(|choice| refusal.contains(choice)), "{refusal}");
    old.consent.to = Some(Point::of(&old.headers[1_200]));
    assert_eq!(old.skimmed().await, 768);
    assert_eq!(old.archive.slots().await.unwrap().len(), 1_199);
}

#[tokio::test]
async fn every_header_is_read_if_there_is_an_old_rival_or_an_old_record_is_needed() {
    let rivalled = Old::new(1_200, &[]).await;
    rivalled.supplant(768).await;
    rivalled.supplant(300).await;
    let refusal = rivalled.restore().await;
    assert!(["300:", "768:"].iter().all(|slot| refusal.contains(&format!("record is {slot}"))), "{refusal}");

    let replayed = Old::new(1_200, &[]).await;
    replayed.snapshot(1_199, false).await;
    replayed.supplant(600).await;
    let refusal = replayed.restore().await;
    assert!(refusal.contains("record is 600:") && !refusal.contains("restored to"), "{refusal}");
}
