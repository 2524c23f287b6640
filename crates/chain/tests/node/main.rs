//! Chain nodes on a real log. The test plays the builder, the verifiers and the clients.

mod copy;
mod extracts;
mod headers;
mod index;
mod large;
mod moves;
mod progress;
mod prune;
mod spare;
#[path = "../support/mod.rs"]
mod support;

use flotilla_chain::{Error, MAX_READ_KEYS};
use flotilla_log::{Appender, GetFinalSlot, LogClient, OtherHistory};
use flotilla_log_server::testing::{TestLog, archive_in};
use flotilla_net::{
    Ready,
    testing::{TestCluster, spec, specs},
};
use flotilla_protocol::{
    cluster::{NodeSpec, Role},
    genesis::GenesisState,
    rpc::{Request, shard::*},
    *,
};
use flotilla_trie::verify;
use flotilla_view::{join_pages, join_pieces};
use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};
use support::*;
use tokio::{task::JoinHandle, time::sleep};

const GENESIS: Filled = Filled(30_000);
const PATIENCE: Duration = Duration::from_secs(120);

type Running = (JoinHandle<Result<(), Error>>, Ready);

/// `whole` holds every shard. `left` and `right` hold a second copy between them.
struct Rig {
    log: TestLog,
    builder: LogClient,
    appender: Appender,
    epoch: Epoch,
    tip: Tip,
    model: Model,
    /// From slot 0 on.
    records: Vec<RecordHash>,
    running: BTreeMap<&'static str, Running>,
    archive: tempfile::TempDir,
    index_slots: u64,
}

impl Rig {
    async fn new() -> Self {
        Self::with(None, None).await
    }

    /// The log has an archive only if `index_slots` is given.
    async fn with(blocks_mib: Option<u64>, index_slots: Option<u64>) -> Self {
        let holder = |name, shards: &[Shard]| NodeSpec {
            shards: shards.into(),
            cache_mib: 1,
            blocks_mib,
            state_slots: None,
            ..spec(name, Role::Chain)
        };
        let shards = all_shards();
        let holders = [holder("whole", &shards), holder("left", &shards[..3]), holder("right", &shards[3..])];
        let nodes = [&specs(Role::Log, 3)[..], &holders, &[spec("builder", Role::Builder)]].concat();
        let mut log = TestLog::stopped(TestCluster::new(params(), nodes), Default::default());
        let archive = tempfile::tempdir().unwrap();
        log.archive = index_slots.map(|_| archive_in(&[archive.path()], &params()));
        log.start_all().await;
        let index_slots = index_slots.unwrap_or(flotilla_chain::INDEX_SLOTS);
        let builder = log.client("builder");
        let epoch = builder.take_epoch(0).await.unwrap().epoch;
        let mut follower = builder.follow(flotilla_log::Select::Frames);
        let (_, Event::Start { base, open }) = follower.next().await else {
            panic!("a follower starts at Start")
        };
        let (tip, appender) = (Tip::open(open, params().chains), builder.appender(epoch));
        let (model, records) = (Model::new(GENESIS, 40_000, seed()), vec![base.hash()]);
        Self {
            log,
            builder,
            appender,
            epoch,
            tip,
            model,
            records,
            running: BTreeMap::new(),
            archive,
            index_slots,
        }
    }

    /// With these nodes up to date after some slots.
    async fn started(names: &[&'static str], slots: u64) -> Self {
        let mut rig = Self::new().await;
        for name in names {
            rig.start(name, GENESIS).await;
        }
        rig.advance(slots).await;
        for name in names {
            rig.wait_for_final(name).await;
        }
        rig
    }

    fn launch(&mut self, name: &'static str, genesis: impl GenesisState + 'static) {
        let node = self.log.nodes.node(name);
        let ready = node.ready.clone();
        self.running.insert(
            name,
            (tokio::spawn(flotilla_chain::run_tuned(node, Arc::new(genesis), self.index_slots)), ready),
        );
    }

    async fn start(&mut self, name: &'static str, genesis: impl GenesisState + 'static) {
        self.launch(name, genesis);
        let (task, ready) = self.running.get_mut(name).unwrap();
        tokio::select! {
            () = ready.wait() => {}
            stopped = task => panic!("{name} stopped: {stopped:?}"),
            () = sleep(PATIENCE) => panic!("{name} is not ready"),
        }
    }

    /// Waits until the node's threads have let go of its database, as they do when a process ends.
    async fn stop(&mut self, name: &str) {
        let (task, _) = self.running.remove(name).unwrap();
        task.abort();
        assert!(task.await.is_err_and(|error| error.is_cancelled()), "{name} had stopped by itself");
        while fs::File::open(self.store(name).join("history/lock")).unwrap().try_lock().is_err() {
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn failure(&mut self, name: &str) -> Error {
        let (task, ready) = self.running.remove(name).unwrap();
        let error = tokio::time::timeout(PATIENCE, task).await.unwrap().unwrap().unwrap_err();
        assert!(!ready.get());
        error
    }

    fn store(&self, name: &str) -> PathBuf {
        self.log.nodes.node(name).data_dir.join("store")
    }

    async fn ask<R: Request>(&self, name: &str, request: R) -> R::Response {
        let node = self.log.nodes.cluster.node(name).unwrap();
        self.log.nodes.operator().peer(node).call(&request, PATIENCE).await.unwrap()
    }

    /// Seals a new slot, letting `spoil` change each of its encoded parts.
    async fn seal_with(&mut self, spoil: impl Fn(EncodedPart) -> EncodedPart) {
        self.model.grow(3, 200);
        self.seal_newest(spoil).await;
    }

    async fn seal_newest(&mut self, spoil: impl Fn(EncodedPart) -> EncodedPart) {
        for parts in &self.model.at(self.model.newest()).frames {
            let encode = |part: &Part| {
                let (info, encoded) = part.encode();
                let encoded = spoil(encoded);
                (PartInfo { hash: encoded.hash(), bytes: encoded.0.len() as u32, ..info }, encoded)
            };
            let (parts, body) = parts.iter().map(encode).unzip();
            let header =
                FrameHeader { epoch: self.epoch, position: self.tip.position(), redo_cursor: 0, parts };
            self.tip.extend(&header).unwrap();
            self.appender.frame(Frame { header, body }.into()).await.unwrap();
        }
        self.appender.seal(self.tip.plain_seal(0)).await.unwrap();
        self.appender.flush().await.unwrap();
        self.records.push(self.tip.seal(0).hash());
    }

    async fn post_verdicts(&self, roots: Vec<ChainRoots>) {
        let (slot, record) = (self.model.newest(), *self.records.last().unwrap());
        let verdict = |((chain, _), roots)| Verdict { slot, record, chain, roots, links: Links::default() };
        let verdicts = CHAINS.into_iter().zip(roots).map(verdict).collect();
        self.log.verifier("verifier").post_verdicts(verdicts).await.unwrap();
    }

    async fn advance(&mut self, slots: u64) {
        for _ in 0..slots {
            self.seal_with(|part| part).await;
            self.post_verdicts(self.model.at(self.model.newest()).roots.clone()).await;
        }
    }

    /// Makes a slot, and waits for the nodes that have shards. A loop of [`Self::advance`] can outrun them on a busy
    /// machine, and a node that only falls behind is rightly never ready.
    async fn advance_in_step(&mut self) {
        self.advance(1).await;
        let last = self.builder.status().await.unwrap().finalized;
        for name in self.running.keys() {
            let peer = self.log.nodes.operator().peer(self.log.nodes.cluster.node(name).unwrap());
            let reached = async {
                while matches!(peer.call(&Progress, PATIENCE).await, Ok(Ok(slot)) if slot < last) {
                    sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::time::timeout(PATIENCE, reached).await.unwrap();
        }
    }

    async fn reorg(&mut self, depth: u64) {
        let reorg = self.log.operator().reorg(depth, Vec::new()).await.unwrap();
        self.model.rewind(reorg.fork.slot());
        self.records.truncate(reorg.fork.slot() as usize + 1);
        (self.tip, self.appender) =
            (Tip::open(reorg.open.clone(), params().chains), self.builder.appender(self.epoch));
    }

    /// Asks for the first piece.
    fn witness(&self, shard: Shard, slot: Slot) -> WitnessPiece {
        Witness { shard, slot, record: self.records[slot as usize] }.piece(0)
    }

    async fn expect_witnesses(&self, name: &str, slot: Slot) {
        for &shard in &self.log.nodes.cluster.node(name).unwrap().shards {
            let first = loop {
                match self.ask(name, self.witness(shard, slot)).await {
                    Err(ShardError::Behind | ShardError::OtherBranch) if slot == self.model.newest() => {}
                    witness => break witness.unwrap(),
                }
            };
            let piece = |number| self.ask(name, WitnessPiece { number, ..self.witness(shard, slot) });
            let witness = join_pieces(first, piece).await.unwrap();
            let proved = verify(shard, &witness, &self.model.at(slot).accesses(shard.chain)).unwrap();
            let root = |slot| self.model.at(slot).roots[shard.chain.index()].shards[usize::from(shard.index)];
            assert_eq!((proved.before, proved.after), (root(slot - 1), root(slot)));
        }
    }

    /// Checks that `whole` serves the newest witnesses, the final state, and all of history.
    async fn expect_everything(&mut self) {
        self.expect_witnesses("whole", self.model.newest()).await;
        let last = self.wait_for_final("whole").await;
        for count in [50, 1000] {
            let (keys, values) = self.model.sample(last, count);
            let read = self.ask("whole", Read { oldest: 0, newest: Slot::MAX, keys }).await.unwrap();
            assert_eq!((read.slot, read.values), (last, values));
        }
        for (slot, (chain, _)) in (1..=last).flat_map(|slot| CHAINS.map(|chain| (slot, chain))) {
            let (mut block, mut before) = (Vec::new(), Totals::default());
            for part in self.model.at(slot).block(chain) {
                block.push(StoredPart { before, part: part.encode().1 });
                before += part.totals();
                for hash in [part.entries[0].context.hash, part.dropped[0]] {
                    let found = self.locate(Sought::new(chain, hash, last)).await;
                    assert_eq!(found.location, Some(Location { slot, frame: part.frame }));
                }
            }
            let listings: usize = (1..=slot).map(|slot| 2 * self.model.at(slot).block(chain).count()).sum();
            let counted = self.locate(Sought::drops(chain, OFTEN_DROPPED, slot)).await;
            assert_eq!(usize::from(counted.drops), listings);
            assert_eq!(self.parts(Parts::of(chain, slot, Some(1))).await.unwrap(), block[1..2]);
            assert_eq!(self.parts(Parts::of(chain, slot, None)).await, Ok(block));
        }
    }

    async fn parts(&self, request: Parts) -> Result<Vec<StoredPart>, ShardError> {
        join_pages(request, |request| self.ask("whole", request)).await
    }

    async fn locate(&self, sought: Sought) -> Sighting {
        self.ask("whole", Locate(vec![sought])).await.unwrap()[0]
    }

    async fn wait_for_final(&self, name: &str) -> Slot {
        let last = self.builder.status().await.unwrap().finalized;
        let reached = async {
            while self.ask(name, Progress).await != Ok(last) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(PATIENCE, reached).await.unwrap();
        last
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_state_witnesses_and_history_across_a_reorg_and_a_restart() {
    let mut rig = Rig::new().await;
    rig.start("whole", GENESIS).await;
    rig.advance(8).await;
    rig.expect_everything().await;

    let abandoned = rig.witness(all_shards()[0], 6);
    let revoked = rig.model.at(6).frames[0][0].entries[0].context.hash;
    rig.reorg(3).await;
    rig.advance(6).await;
    rig.stop("whole").await;
    rig.start("whole", GENESIS).await;
    rig.expect_everything().await;
    rig.expect_witnesses("whole", 1).await;
    assert_eq!(rig.ask("whole", abandoned).await, Err(ShardError::OtherBranch));
    let sought = Sought::new(CHAINS[0].0, revoked, 7);
    assert_eq!(rig.locate(sought).await, Sighting::default());
    assert_eq!(rig.ask("whole", Locate(vec![sought; Locate::MOST + 1])).await, Err(ShardError::TooLarge));
    let (keys, values) = rig.model.sample(2, 500);
    assert_eq!(rig.ask("whole", Read { oldest: 2, newest: 2, keys }).await.unwrap().values, values);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_what_it_cannot_answer() {
    let mut rig = Rig::new().await;
    rig.start("left", GENESIS).await;
    let (held, other) = (CHAINS[0].0, CHAINS[1].0);
    let read = async |oldest, keys| rig.ask("left", Read { oldest, newest: 9, keys }).await.unwrap_err();
    assert_eq!(read(0, vec![(other, key(1))]).await, ShardError::NotHeld);
    assert_eq!(read(0, (0..100).map(|number| (held, key(number))).collect()).await, ShardError::NotHeld);
    assert_eq!(read(0, vec![(held, key(1)); MAX_READ_KEYS + 1]).await, ShardError::TooLarge);
    assert_eq!(read(0, vec![(held, Key::Code(Default::default())); 1000]).await, ShardError::TooLarge);
    assert_eq!(read(2, Vec::new()).await, ShardError::Behind);
    let asked = std::time::Instant::now();
    assert_eq!(rig.ask("left", Parts::of(held, 5, None)).await, Err(ShardError::Behind));
    assert!(
        asked.elapsed() >= Duration::from_secs(2),
        "a lookup waits for a burst of final slots to be stored"
    );
    assert_eq!(rig.ask("left", rig.witness(all_shards()[4], 0)).await, Err(ShardError::NotHeld));
}

#[tokio::test(flavor = "multi_thread")]
async fn outlives_a_record_of_garbage() {
    let mut rig = Rig::new().await;
    rig.start("whole", GENESIS).await;
    rig.advance(2).await;
    rig.seal_with(|part| EncodedPart(part.0.slice(..20))).await;
    while rig.ask("whole", rig.witness(all_shards()[0], 3)).await.is_err() {}
    rig.reorg(1).await;
    rig.advance(6).await;
    rig.expect_everything().await;
}

/// The node leaves such a part's keys out of its witness, so that fits no replay.
#[tokio::test(flavor = "multi_thread")]
async fn a_verifier_rejects_a_part_whose_keys_decode_and_whose_end_does_not() {
    let mut rig = Rig::started(&["whole"], 1).await;
    rig.seal_with(|part| {
        let packed = [zstd::decode_all(&part.0[1..]).unwrap(), vec![0xff; 3]].concat();
        EncodedPart([&part.0[..1], &zstd::bulk::compress(&packed, 1).unwrap()].concat().into())
    })
    .await;
    for name in ["first", "second"] {
        let spec = spec(name, Role::Verifier);
        let net = rig.log.nodes.network(&flotilla_net::Caller::node(&spec));
        let node = flotilla_net::Node::new(spec, &rig.log.nodes.cluster, Default::default(), net);
        tokio::spawn(flotilla_verifier::run(node));
    }
    let dropped = async {
        while rig.builder.status().await.unwrap().branch == 0 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE / 4, dropped).await.expect("the record is dropped");
}

#[tokio::test(flavor = "multi_thread")]
async fn stops_when_the_verified_root_is_not_its_own() {
    let mut rig = Rig::new().await;
    rig.start("whole", Filled(GENESIS.0 + 1)).await;
    rig.advance(1).await;
    assert!(matches!(rig.failure("whole").await, Error::Diverged { slot: 1, .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn stops_when_a_read_meets_a_corrupt_bucket() {
    let mut rig = Rig::new().await;
    rig.start("right", GENESIS).await;
    let table = fs::File::options().write(true).open(rig.store("right").join("tables/2-6-0.table")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&table, &[0; 100_000], 0).unwrap();
    let read =
        Read { oldest: 0, newest: 0, keys: (0..1000).map(|number| (CHAINS[1].0, key(number))).collect() };
    let peer = rig.log.nodes.operator().peer(rig.log.nodes.cluster.node("right").unwrap());
    assert!(!matches!(peer.call(&read, PATIENCE).await, Ok(Ok(_))));
    assert!(matches!(rig.failure("right").await, Error::Corrupt(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn catches_up_from_an_old_disk_that_slept_through_a_reorg() {
    let mut rig = Rig::new().await;
    rig.start("whole", GENESIS).await;
    rig.advance(7).await;
    rig.expect_everything().await;
    rig.stop("whole").await;
    rig.reorg(3).await;
    rig.advance(45).await;
    rig.start("whole", GENESIS).await;
    assert_eq!(rig.ask("whole", Progress).await, Ok(45), "it was ready before it had caught up");
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_from_the_log_the_blocks_that_it_has_no_room_for() {
    let mut rig = Rig::with(Some(0), None).await;
    rig.start("whole", GENESIS).await;
    rig.advance(12 + params().max_unfinal_slots).await;
    rig.expect_everything().await;
    let files = fs::read_dir(rig.store("whole").join("blocks")).unwrap().count() as u64;
    assert_eq!(files, 1 + params().max_unfinal_slots + FINALITY_DEPTH, "it has no archive");

    rig.start("left", Filled(0)).await;
    rig.start("right", Filled(0)).await;
    rig.wipe("whole").await;
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_of_another_history_answers_nothing_and_stops_the_node() {
    let mut other = Rig::started(&["whole"], 12).await;
    other.stop("whole").await;
    let mut rig = Rig::new().await;
    fs::create_dir_all(rig.store("whole")).unwrap();
    fs::rename(other.store("whole"), rig.store("whole")).unwrap();
    let peer = rig.log.nodes.operator().peer(rig.log.nodes.cluster.node("whole").unwrap());
    for expected in [OtherHistory::Ahead { slot: 8, finalized: 3 }, OtherHistory::Record(8)] {
        rig.advance(7).await;
        rig.launch("whole", GENESIS);
        let mut is_heard = false;
        while !rig.running["whole"].0.is_finished() {
            let read = peer.call(&Read { oldest: 0, newest: 8, keys: Vec::new() }, PATIENCE).await;
            assert!(!matches!(read, Ok(Ok(_))), "it served {read:?}");
            is_heard |= peer.call(&GetFinalSlot, PATIENCE).await.is_ok();
        }
        assert!(is_heard, "no voter could have learnt of it");
        assert!(matches!(rig.failure("whole").await, Error::OtherHistory(found) if found == expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_applies_nothing_is_not_ready_though_finality_stands_still() {
    let mut rig = Rig::started(&["whole"], 2).await;
    rig.expect_witnesses("whole", 2).await;
    // Opening a pipe waits for its other end, as a disk that hangs would.
    let pipe = rig.store("whole").join("records/draft");
    while !std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success() {}
    for _ in 0..2 {
        rig.seal_with(|part| part).await;
    }
    let doubts = async {
        while !rig.running["whole"].1.reason().is_some_and(|reason| reason.contains("fallen behind")) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let outcome = tokio::time::timeout(PATIENCE / 2, doubts).await;
    std::mem::forget(fs::File::options().read(true).write(true).open(pipe));
    outcome.expect("it stayed ready");
    assert_eq!(rig.builder.status().await.unwrap().finalized, 0);
}
