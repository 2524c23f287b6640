use flotilla_log::{Appender, Follower, LogClient, Select};
use flotilla_log_server::{
    server::Tuning,
    testing::{TestLog, made_up_frame},
};
use flotilla_net::testing::{TestCluster, cluster, specs};
use flotilla_protocol::{
    ChainSet, Epoch, Event, Frame, Params, RecordHeader, Slot, Tip,
    cluster::{Cluster, Role},
};
use std::{sync::Arc, time::Duration};

pub const CHAINS: u8 = 4;
pub const ALL: ChainSet = ChainSet::first(CHAINS);
/// Only ever reached by a test that hangs.
const FOREVER: Duration = Duration::from_secs(120);

pub fn config(log_nodes: usize) -> Cluster {
    let params = Params { chains: CHAINS, max_unfinal_slots: 8, ..Params::default() };
    cluster(params, [specs(Role::Log, log_nodes), specs(Role::Builder, 2), specs(Role::Gateway, 1)].concat())
}

/// Small segments and frequent snapshots.
pub async fn start(config: Cluster) -> TestLog {
    let tuning = Tuning { segment_bytes: 8 << 10, snapshot_entries: 16, reserve_bytes: 1 << 20 };
    TestLog::start_in(TestCluster::of(config), tuning).await
}

pub async fn eventually<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(FOREVER, attempts).await.unwrap_or_else(|_| panic!("never saw {what}"))
}

/// Skips events until `pick` takes one.
pub async fn find<T>(follower: &mut Follower, mut pick: impl FnMut(Event) -> Option<T>) -> T {
    loop {
        let (_, event) = tokio::time::timeout(FOREVER, follower.next()).await.expect("an event");
        if let Some(value) = pick(event) {
            return value;
        }
    }
}

pub struct Builder {
    pub log: LogClient,
    pub appender: Appender,
    pub epoch: Epoch,
    pub tip: Tip,
    /// What it has appended.
    pub frames: Vec<Arc<Frame>>,
    pub records: Vec<RecordHeader>,
}

impl Builder {
    pub async fn take_over(log: LogClient) -> Self {
        let attempt = async || log.take_epoch(log.status().await.ok()?.lease.epoch).await.ok();
        let epoch = eventually("a new epoch", attempt).await.epoch;
        let mut tip = None;
        let tip = find(&mut log.follow(Select::Frames), |event| {
            match event {
                Event::Start { open, .. } | Event::Sealed { next: open, .. } => {
                    tip = Some(Tip::open(open, CHAINS))
                }
                Event::Frame(frame) => tip.as_mut()?.extend(&frame.header).unwrap(),
                Event::CaughtUp { .. } => return tip.take(),
                _ => {}
            }
            None
        })
        .await;
        Self { appender: log.appender(epoch), log, epoch, tip, frames: Vec::new(), records: Vec::new() }
    }

    /// Frames differ in which chains they touch.
    pub fn make_frame(&mut self) -> Arc<Frame> {
        let position = self.tip.position();
        let chains = ALL.iter().filter(|chain| chain.index() as u32 != position.index % 5);
        let parts = chains.map(|chain| (chain, format!("{chain} at {position:?}").repeat(8).into()));
        let frame = made_up_frame(&mut self.tip, self.epoch, 0, parts);
        self.frames.push(frame.clone());
        frame
    }

    /// Appends a slot of `frames` frames, and waits until it is sealed.
    pub async fn slot(&mut self, frames: usize) -> Slot {
        for _ in 0..frames {
            let frame = self.make_frame();
            self.appender.frame(frame).await.unwrap();
        }
        self.appender.seal(self.tip.plain_seal(1)).await.unwrap();
        self.records.push(self.tip.seal(1));
        tokio::time::timeout(FOREVER, self.appender.flush()).await.expect("a commit").unwrap();
        self.tip.env().slot - 1
    }

    pub async fn verified_slots(&mut self, log: &TestLog, count: usize) {
        for _ in 0..count {
            log.verify_all(self.slot(5).await).await;
        }
    }

    /// Checks that `reader` gets back exactly the parts of `chains` that were appended.
    pub async fn assert_readable(&self, reader: &LogClient, chains: ChainSet) {
        for header in &self.records {
            let read = async || reader.read_record(header.slot(), header.hash(), chains).await.ok();
            let record = eventually("a record", read).await;
            assert_eq!(record.blocks.keys().copied().collect::<ChainSet>(), chains);
            for (chain, parts) in record.blocks {
                let frames = self.frames.iter().filter(|frame| frame.header.position.slot == header.slot());
                let appended = frames.flat_map(|frame| frame.header.parts.iter().zip(&frame.body));
                assert!(appended.filter(|(info, _)| info.chain == chain).map(|(_, part)| part).eq(&parts));
            }
        }
    }
}

/// A node's files whose names start with `journal`, oldest first.
pub fn files(log: &TestLog, node: &str, journal: &str) -> Vec<std::path::PathBuf> {
    let entries =
        std::fs::read_dir(log.nodes.node(node).data_dir.join("log")).into_iter().flatten().flatten();
    let named = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(journal));
    let mut paths: Vec<_> = named.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

/// How many of the frames' bodies are on the node's disk.
pub fn stored(log: &TestLog, node: &str, frames: &[Arc<Frame>]) -> usize {
    let bytes = files(log, node, "bodies").iter().flat_map(std::fs::read).collect::<Vec<_>>().concat();
    frames.iter().filter(|frame| offset_of(frame, &bytes).is_some()).count()
}

/// Where the frame's first part is.
pub fn offset_of(frame: &Frame, file: &[u8]) -> Option<usize> {
    let part = &frame.body[0].0;
    file.windows(part.len()).position(|window| window == part)
}

pub async fn wipe(log: &mut TestLog, node: &str) {
    log.stop_node(node).await;
    let data_dir = log.nodes.node(node).data_dir;
    // The node's last writes outlive it, and hold this lock.
    let folder = std::fs::File::open(data_dir.join("log")).unwrap();
    tokio::task::spawn_blocking(move || folder.lock()).await.unwrap().unwrap();
    std::fs::remove_dir_all(data_dir).unwrap();
}
