//! Reads in large clusters: real relays and stand-in owners, on a simulated network and clock.

use alloy_primitives::{Address, U256};
use bytes::Bytes;
use flotilla_log::{GetFinalSlot, LogError};
use flotilla_net::{
    CallError, Caller, Channel, Network, Router, Transport,
    testing::{cluster, specs},
};
use flotilla_protocol::{
    Branch, Chain, Key, Params, RecordHeader, Shard, Slot, Value,
    cluster::{Cluster, NodeSpec, Role},
    rpc::{
        Request,
        shard::{Collect, Page, Parts, Progress, Read, Relay, ShardError, Values},
    },
};
use flotilla_view::{ChainKey, Distrust, FetchError, Lineage, Shards, Urgency, Vetter, add_relay_routes};
use futures::{
    StreamExt,
    future::{BoxFuture, join_all, pending},
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

const CHAIN: Chain = Chain::new(1).unwrap();
const ONE_WAY: Duration = Duration::from_millis(1);
const ROUND_GAP: Duration = Duration::from_millis(6);
/// The reader's place among the nodes.
const READER: usize = usize::MAX;
const RELAYED: &str = Relay::<Read>::METHOD;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    Dead,
    Paused,
    /// It takes 100 ms over each request.
    Slow,
    /// It takes 3 ms over each, which is never overdue.
    Starved,
    /// It talks with the reader, but with no other node.
    CutFromPeers,
    CutFromReader,
    Behind,
    /// It answers with one value too few.
    Short,
    /// It has missed a restore, and has nothing as final that was given up.
    AtTheFork,
    /// It has missed a restore, and answers from the history that was given up.
    GivenUp,
    /// Its store has no record yet.
    Empty,
}

#[derive(Clone, Copy)]
struct Call {
    from: usize,
    to: usize,
    method: &'static str,
}

#[derive(Default)]
struct World {
    routers: OnceLock<Vec<Router>>,
    faults: Mutex<HashMap<usize, Fault>>,
    calls: Mutex<Vec<Call>>,
    noise: Mutex<Option<Noise>>,
}

/// Uneven links, and hosts that now and then withhold a node's only core.
struct Noise {
    random: StdRng,
    /// Each node's current or next stall.
    stalls: HashMap<usize, Range<Instant>>,
}

impl Noise {
    const MEAN_STALL: Duration = Duration::from_millis(30);
    const MEAN_CALM: Duration = Duration::from_secs(2);

    fn draw(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(1.0 - self.random.random::<f64>()).ln())
    }

    /// When a node can take a message that is sent now.
    fn arrival(&mut self, from: usize, to: usize) -> Instant {
        let now = Instant::now();
        if from == to {
            return now;
        }
        let arrival = now + ONE_WAY + self.draw(ONE_WAY / 2);
        let mut stall = self.stalls.remove(&to).unwrap_or(now..now);
        while stall.end <= arrival {
            let start = stall.end + self.draw(Self::MEAN_CALM);
            stall = start..start + self.draw(Self::MEAN_STALL);
        }
        self.stalls.insert(to, stall.clone());
        if to != READER && stall.contains(&arrival) { stall.end } else { arrival }
    }
}

/// As a transport, its `to` means nothing.
struct Link {
    world: Arc<World>,
    from: usize,
    to: usize,
}

impl Transport for Link {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self { world: self.world.clone(), from: self.from, to: to.port.into() })
    }
}

impl Channel for Link {
    fn exchange(
        &self,
        method: &'static str,
        body: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        let Self { ref world, from, to } = *self;
        world.calls.lock().push(Call { from, to, method });
        let exchange = async move {
            world.travel(from, to).await;
            match (world.fault(from), world.fault(to)) {
                (_, Fault::Dead) => return Err(CallError::NotSent("refused".into())),
                (_, Fault::Paused) => pending().await,
                (_, Fault::CutFromReader) if from == READER => pending().await,
                (Fault::CutFromPeers, _) | (_, Fault::CutFromPeers) if from != READER && from != to => {
                    pending().await
                }
                (_, Fault::Slow) => sleep(Duration::from_millis(100)).await,
                (_, Fault::Starved) => sleep(millis(3)).await,
                _ => {}
            }
            let answer =
                world.routers.get().unwrap()[to].dispatch(&Caller::operator(), method.as_bytes(), body).await;
            world.travel(to, from).await;
            Ok(answer?)
        };
        Box::pin(async move {
            timeout(limit, exchange).await.unwrap_or(Err(CallError::Unknown("timed out".into())))
        })
    }
}

impl World {
    fn travel(&self, from: usize, to: usize) -> Sleep {
        self.noise
            .lock()
            .as_mut()
            .map_or_else(|| sleep(ONE_WAY), |noise| sleep_until(noise.arrival(from, to)))
    }

    fn fault(&self, node: usize) -> Fault {
        self.faults.lock().get(&node).copied().unwrap_or_default()
    }

    fn network(self: &Arc<Self>, from: usize, role: Role) -> Network {
        let holder = Caller { name: format!("chain-{from}").into(), role: Some(role) };
        Network::simulated(holder, Arc::new(Link { world: self.clone(), from, to: from }))
    }

    fn read(&self, node: usize, shard: Shard, request: Read) -> Result<Values, ShardError> {
        assert!(request.keys.iter().all(|(_, key)| shard.contains(&key.path())));
        let slot = final_slot(node).min(request.newest);
        let mut values: Vec<_> = request.keys.iter().map(|(_, key)| value_at(slot, key)).collect();
        match self.fault(node) {
            Fault::Behind => return Err(ShardError::Behind),
            Fault::Short => _ = values.pop(),
            Fault::GivenUp => values.fill(Value::word(U256::ZERO)),
            _ => {}
        }
        Ok(Values { slot, values })
    }

    fn final_record(&self, node: usize) -> RecordHeader {
        match self.fault(node) {
            Fault::AtTheFork => record(FORK, 0),
            Fault::GivenUp => record(final_slot(node), 0),
            _ => record(final_slot(node), RESTORED),
        }
    }
}

/// A restore went back to this slot,
const FORK: Slot = 4;
/// and went on from there on this branch.
const RESTORED: Branch = 1 << 30;

fn record(slot: Slot, branch: Branch) -> RecordHeader {
    let mut header = RecordHeader::genesis(&Params::default());
    (header.env.slot, header.env.branch) = (slot, branch);
    header
}

#[derive(Clone, Default)]
struct RestoredLog {
    is_down: Arc<Mutex<bool>>,
}

impl RestoredLog {
    async fn answer<T>(&self, answer: T) -> Result<T, LogError> {
        sleep(ONE_WAY * 2).await;
        if *self.is_down.lock() { Err(LogError::Unavailable) } else { Ok(answer) }
    }
}

impl Lineage for RestoredLog {
    fn branch(&self) -> BoxFuture<'_, Result<Option<Branch>, LogError>> {
        Box::pin(self.answer(Some(RESTORED)))
    }

    fn final_header(&self, slot: Slot) -> BoxFuture<'_, Result<Option<Arc<RecordHeader>>, LogError>> {
        Box::pin(self.answer(Some(record(slot, if slot > FORK { RESTORED } else { 0 }).into())))
    }
}

/// Neighbours differ, so a value under another node's slot is a wrong one.
fn final_slot(node: usize) -> Slot {
    5 + node as Slot % 3
}

fn value_at(slot: Slot, key: &Key) -> Value {
    Value::word(U256::from_be_bytes(key.path().0) ^ U256::from(slot))
}

fn keys(slots: Range<u64>) -> Vec<ChainKey> {
    slots.map(|slot| (CHAIN, Key::Storage(Address::ZERO, U256::from(slot)))).collect()
}

/// One chain, with each shard on `copies` neighbouring nodes.
struct Rig {
    world: Arc<World>,
    cluster: Cluster,
    shards: Shards,
}

/// What became of one read.
#[derive(Default)]
struct Outcome {
    waits: Vec<(ChainKey, Duration)>,
    failed: Vec<(ChainKey, FetchError)>,
}

impl Outcome {
    /// Every key must have come.
    fn longest(&self) -> Duration {
        assert_eq!(self.failed.first(), None);
        self.waits.iter().map(|(_, wait)| *wait).max().unwrap()
    }
}

impl Rig {
    fn new(nodes: usize, copies: usize) -> Self {
        Self::vetted(nodes, copies, |_| Vetter::default())
    }

    /// The same for a reader that is no builder.
    fn of_gateway(nodes: usize, copies: usize) -> Self {
        let rig = Self::new(nodes, copies);
        Self { shards: Shards::new(&rig.world.network(READER, Role::Gateway), &rig.cluster), ..rig }
    }

    /// A builder's, whose groups are narrow because the nodes share a machine.
    fn narrow(nodes: usize, copies: usize) -> Self {
        let mut rig = Self::new(nodes, copies);
        rig.cluster.nodes.iter_mut().for_each(|node| node.host = "one".into());
        Self { shards: Shards::new(&rig.world.network(READER, Role::Builder), &rig.cluster), ..rig }
    }

    /// `vetter` gives each relay's, and the reader's.
    fn vetted(nodes: usize, copies: usize, vetter: impl Fn(usize) -> Vetter) -> Self {
        let mut specs = specs(Role::Chain, nodes);
        for (id, spec) in specs.iter_mut().enumerate() {
            (spec.host, spec.port) = (spec.name.clone(), id as u16);
            spec.shards = vec![Shard {
                chain: CHAIN,
                bits: (nodes / copies).ilog2() as u8,
                index: (id / copies) as u8,
            }];
        }
        let (cluster, world) =
            (cluster(Params { chains: 1, ..Params::default() }, specs), Arc::<World>::default());
        let router = |(id, spec): (usize, &NodeSpec)| {
            let (owner, teller, shard) = (world.clone(), world.clone(), spec.shards[0]);
            let router = Router::new()
                .route(move |request: Read| std::future::ready(owner.read(id, shard, request)))
                .route(move |GetFinalSlot| {
                    let record = teller.final_record(id);
                    let is_empty = teller.fault(id) == Fault::Empty;
                    std::future::ready(if is_empty {
                        Default::default()
                    } else {
                        (record.slot(), record.hash())
                    })
                })
                .route(async |_: Parts| Ok(Page::default()))
                .route(move |_: Progress| std::future::ready(Ok(final_slot(id))));
            let placement = tokio::sync::watch::channel(flotilla_protocol::Placement::of(&cluster).into()).1;
            add_relay_routes(router, &world.network(id, Role::Chain), placement, vetter(id))
        };
        _ = world.routers.set(cluster.nodes.iter().enumerate().map(router).collect());
        let placement = tokio::sync::watch::channel(flotilla_protocol::Placement::of(&cluster).into()).1;
        Self {
            shards: Shards::following(&world.network(READER, Role::Builder), placement, vetter(READER)),
            world,
            cluster,
        }
    }

    fn set(&self, node: usize, fault: Fault) {
        self.world.faults.lock().insert(node, fault);
    }

    fn holds(&self, node: usize, (_, key): &ChainKey) -> bool {
        self.cluster.nodes[node].shards[0].contains(&key.path())
    }

    /// Those made since this was last asked.
    fn calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.world.calls.lock())
    }

    fn reader_calls(&self) -> usize {
        self.calls().iter().filter(|call| call.from == READER).count()
    }

    /// Checks that each key is in exactly one answer, and that each value is right for the slot that it came with.
    async fn read(&self, keys: Vec<ChainKey>) -> Outcome {
        let (started, mut outcome) = (Instant::now(), Outcome::default());
        let mut missing: HashSet<_> = keys.iter().copied().collect();
        let mut answers = std::pin::pin!(self.shards.read(0..=9, keys));
        while let Some(answer) = answers.next().await {
            let keys = answer.as_ref().map_or_else(|no| &no.keys, |yes| &yes.keys);
            assert!(keys.iter().all(|key| missing.remove(key)));
            match &answer {
                Ok(fetched) => {
                    assert!(
                        fetched
                            .values
                            .iter()
                            .cloned()
                            .eq(keys.iter().map(|key| value_at(fetched.slot, &key.1)))
                    );
                    outcome.waits.extend(keys.iter().map(|key| (*key, started.elapsed())));
                }
                Err(unfetched) => {
                    outcome.failed.extend(keys.iter().map(|key| (*key, unfetched.error.clone())))
                }
            }
        }
        assert!(missing.is_empty());
        outcome
    }

    /// Reads as a builder does, with no round waiting for the one before.
    async fn rounds(&self, count: u32, size: u64) -> Vec<Outcome> {
        let round = async |n: u32| {
            sleep(ROUND_GAP * n).await;
            self.read(keys(u64::from(n) * size..u64::from(n + 1) * size)).await
        };
        join_all((0..count).map(round)).await
    }

    /// The first group's relay.
    async fn relay_on_duty(&self) -> usize {
        self.read(keys(0..200)).await;
        self.calls().iter().filter(|call| call.method == RELAYED).map(|call| call.to).min().unwrap()
    }
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[tokio::test(start_paused = true)]
async fn a_small_cluster_is_read_directly() {
    let rig = Rig::new(32, 2);
    assert_eq!(rig.read(keys(0..600)).await.longest(), ONE_WAY * 2);
    assert_eq!(rig.shards.progress().await, Some(6));
    let calls = rig.calls();
    assert_eq!(calls.len(), 16 + 32);
    assert!(calls.iter().all(|call| call.from == READER));
}

#[tokio::test(start_paused = true)]
async fn with_512_nodes_a_round_or_a_poll_is_16_requests_and_a_lone_key_goes_directly() {
    let rig = Rig::narrow(512, 2);
    assert_eq!(rig.read(keys(0..2000)).await.longest(), ONE_WAY * 4);
    assert_eq!(rig.reader_calls(), 16);
    assert_eq!(rig.shards.progress().await, Some(6));
    assert_eq!(rig.reader_calls(), 16);
    assert_eq!(rig.read(keys(0..1)).await.longest(), ONE_WAY * 2);
    assert_eq!(rig.calls().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_reader_keeps_to_one_copy_and_to_one_relay_in_each_group() {
    let rig = Rig::new(64, 2);
    rig.rounds(100, 200).await;
    let (sent, passed_on): (Vec<_>, Vec<_>) = rig.calls().into_iter().partition(|call| call.from == READER);
    assert!(passed_on.iter().all(|call| call.method == Read::METHOD && call.from / 8 == call.to / 8));
    let nodes = |calls: Vec<Call>| calls.iter().map(|call| call.to).collect::<HashSet<_>>().len();
    assert_eq!([sent, passed_on].map(nodes), [8, 32]);
}

#[tokio::test(start_paused = true)]
async fn polls_connect_every_relay_to_its_group_and_then_ask_few_nodes_at_a_time() {
    for (rig, groups, relays) in [(Rig::of_gateway(512, 2), 16, 3), (Rig::new(512, 2), 4, 16)] {
        let mut polls = rig.shards.watch_progress();
        polls.by_ref().take(relays).count().await;
        let pairs: HashSet<_> = rig.calls().iter().map(|call| (call.from, call.to)).collect();
        assert_eq!(pairs.len(), relays * (groups + 512));
        let mut asked = HashSet::new();
        for _ in 0..8 {
            assert_eq!(polls.next().await, Some(6));
            let calls = rig.calls();
            assert!(calls.len() == 2 + 64 && calls.iter().all(|call| pairs.contains(&(call.from, call.to))));
            asked.extend(calls.iter().map(|call| call.to));
        }
        assert_eq!(asked.len(), 512);
    }
}

#[tokio::test(start_paused = true)]
async fn paced_reads_go_at_once_when_few_and_keep_to_a_budget_when_many() {
    let narrow = [(1, 6, 1_300), (14, 9, 13_000 + 4_000), (200, 9, 252 * (256 + 16))];
    let wide = [(1, 2, 1_000), (14, 5, 14_000 + 4_000), (200, 11, 4_600 * (10 + 1))];
    let rigs = narrow.map(|row| (Rig::narrow(512, 2), row));
    for (rig, (keys_a_ms, longest, most_calls)) in
        rigs.into_iter().chain(wide.map(|row| (Rig::new(512, 2), row)))
    {
        let read = async |ms: u64| {
            sleep(millis(ms)).await;
            let ((reader, mut answers), started) = (tokio::sync::mpsc::unbounded_channel(), Instant::now());
            rig.shards.ask_for(0..=9, keys(ms * keys_a_ms..(ms + 1) * keys_a_ms), Urgency::Paced, reader);
            while let Some(answer) = answers.recv().await {
                answer.unwrap();
            }
            started.elapsed()
        };
        let (wait, calls) =
            (join_all((0..1_000).map(read)).await.into_iter().max().unwrap(), rig.calls().len());
        assert!(wait <= millis(longest) && calls <= most_calls, "{wait:?}, {calls} calls");
    }
}

#[tokio::test(start_paused = true)]
async fn a_builders_relay_gets_ten_nodes_at_most_and_a_backlog_waits_for_the_window() {
    let rig = Rig::new(512, 2);
    let reads = [0..2_000, 2_000..4_000].map(|slots| rig.read(keys(slots)));
    let (outcomes, ()) = tokio::join!(join_all(reads), async {
        sleep(ONE_WAY * 2).await;
        let calls = rig.calls();
        let sent = Vec::from_iter(calls.iter().filter(|call| call.from == READER).map(|call| call.to));
        assert_eq!([sent.len(), HashSet::<_>::from_iter(&sent).len()], [4 * 7; 2], "one for each relay");
        assert!(sent.iter().all(|relay| calls.iter().filter(|call| call.from == *relay).count() <= 10));
    });
    assert!(outcomes.iter().all(|outcome| outcome.longest() == ONE_WAY * 4));
    let reads = Vec::from_iter((10..20).map(|newest| rig.shards.read(0..=newest, keys(0..40_000)).count()));
    rig.calls();
    sleep(ONE_WAY).await;
    assert_eq!(rig.reader_calls(), 4 * 16);
    assert_eq!(join_all(reads).await.len(), 10);
}

/// Each is passed over for two seconds, so the last to stall must not get all the requests.
#[tokio::test(start_paused = true)]
async fn relays_that_have_all_been_late_still_share_the_load() {
    let rig = Rig::new(512, 2);
    (0..512).for_each(|node| rig.set(node, Fault::Slow));
    rig.rounds(3, 2000).await;
    rig.world.faults.lock().clear();
    sleep(millis(500)).await;
    rig.calls();
    rig.read(keys(0..2000)).await.longest();
    let relays =
        Vec::from_iter(rig.calls().into_iter().filter(|call| call.method == RELAYED).map(|it| it.to));
    assert!(relays.len() >= 26 && HashSet::<_>::from_iter(&relays).len() >= 16, "{relays:?}");
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_is_always_a_little_late_is_seldom_asked() {
    let rig = Rig::new(64, 2);
    let relay = rig.relay_on_duty().await;
    rig.read(keys(0..200)).await;
    let owner = rig.calls().iter().rfind(|call| call.from == relay && call.to != relay).unwrap().to;
    rig.set(owner, Fault::Starved);
    let outcomes = rig.rounds(1000, 100).await;
    assert!(outcomes.iter().all(|outcome| outcome.longest() <= millis(10)));
    let delayed = outcomes.iter().filter(|outcome| outcome.longest() > ONE_WAY * 4).count();
    assert!((1..=30).contains(&delayed), "{delayed}");
    assert!(rig.shards.failing().is_empty());
}

/// The load is that of 512 nodes at 40,000 transactions a second, and each node stalls for 1.5% of the time.
#[tokio::test(start_paused = true)]
async fn stalls_of_single_nodes_hardly_show_in_the_tail_and_cost_few_requests() {
    assert!(tail_among_stalls(Rig::new(512, 2)).await <= 28);
}

/// A reader draws its relays at random, and about half of the draws miss.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "N1862:")]
async fn known_n1862_nor_do_they_in_narrow_groups() {
    for _ in 0..40 {
        let tail = tail_among_stalls(Rig::narrow(512, 2)).await;
        assert!(tail <= 28, "N1862: two reads in a thousand take {tail} ms");
    }
}

/// Checks the p99 and the requests, and gives the p99.8 in milliseconds.
async fn tail_among_stalls(rig: Rig) -> u64 {
    const KEYS_A_MS: u64 = 46;
    const SECONDS: u64 = 4;
    *rig.world.noise.lock() = Some(Noise { random: StdRng::seed_from_u64(1), stalls: HashMap::new() });
    let (reader, mut answers) = tokio::sync::mpsc::unbounded_channel();
    let began = Instant::now();
    let ask = async {
        for ms in 0..SECONDS * 1_000 {
            sleep_until(began + millis(ms)).await;
            let keys = keys(ms * KEYS_A_MS..(ms + 1) * KEYS_A_MS);
            rig.shards.ask_for(0..=9, keys, Urgency::Paced, reader.clone());
        }
        drop(reader);
    };
    let mut waits = Vec::new();
    let take = async {
        while let Some(answer) = answers.recv().await {
            for (_, key) in answer.unwrap().keys {
                let Key::Storage(_, number) = key else { unreachable!() };
                waits.push(began.elapsed().as_millis() as u64 - number.to::<u64>() / KEYS_A_MS);
            }
        }
    };
    tokio::join!(ask, take);
    waits.sort_unstable();
    let [p50, p99, p998] = [500, 990, 998].map(|share| waits[waits.len() * share / 1_000]);
    let mut calls = HashMap::<_, u64>::new();
    rig.calls().iter().for_each(|call| *calls.entry(call.from).or_default() += 1);
    let own = calls.remove(&READER).unwrap() / SECONDS;
    let busiest = calls.values().max().unwrap() / SECONDS;
    println!("{p50}, {p99} and {p998} ms; {own} requests a second, and {busiest} by the busiest relay");
    assert!(p99 <= 22 && own <= 5_800);
    p998
}

#[tokio::test(start_paused = true)]
async fn a_builder_neither_reads_from_the_copies_that_serve_bulk_nor_relays_through_them() {
    let rig = Rig::new(64, 2);
    let asked = || HashSet::<_>::from_iter(rig.calls().iter().map(|call| call.to));
    rig.rounds(10, 400).await;
    let for_reads = asked();
    for slot in 0..96 {
        rig.shards.parts(CHAIN, slot, None).await.unwrap();
    }
    let for_bulk = asked();
    assert!(for_reads.len() == 32 && for_bulk.len() == 32 && for_reads.is_disjoint(&for_bulk));
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_every_node_brings_few_repeats() {
    let rig = Rig::new(512, 1);
    (0..512).for_each(|node| rig.set(node, Fault::Paused));
    assert!(timeout(millis(500), rig.rounds(80, 300)).await.is_err());
    let direct = rig.calls().iter().filter(|call| call.method == Read::METHOD).count();
    assert!((100..=128 + 500).contains(&direct), "{direct}");
}

#[tokio::test(start_paused = true)]
async fn a_bad_owner_delays_its_group_by_two_milliseconds_and_is_then_avoided() {
    for fault in [Fault::Dead, Fault::Paused, Fault::Slow, Fault::Behind, Fault::Short] {
        let rig = Rig::new(64, 2);
        let relay = rig.relay_on_duty().await;
        rig.read(keys(0..200)).await;
        let owner = rig.calls().iter().find(|call| call.from == relay && call.to != relay).unwrap().to;
        rig.set(owner, fault);
        let outcomes = rig.rounds(30, 100).await;
        for (key, wait) in outcomes.iter().flat_map(|outcome| &outcome.waits) {
            assert!(*wait <= millis(if rig.holds(owner, key) { 16 } else { 6 }), "{fault:?}: {wait:?}");
        }
        assert!(outcomes[6..].iter().all(|outcome| outcome.longest() <= ONE_WAY * 4), "{fault:?}");
        assert!(outcomes.iter().all(|outcome| outcome.failed.is_empty()));
        let asked: Vec<_> = rig.calls().into_iter().filter(|call| call.to == owner).collect();
        assert!((1..=4).contains(&asked.len()) && asked.iter().all(|call| call.from != READER), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_is_slow_and_has_no_other_copy_never_holds_its_group_for_long() {
    for fault in [Fault::Slow, Fault::Paused] {
        let rig = Rig::new(64, 1);
        let owner = (rig.relay_on_duty().await + 4) % 8;
        rig.set(owner, fault);
        let outcomes = rig.rounds(80, 200).await;
        let mut failed = outcomes.iter().flat_map(|outcome| &outcome.failed);
        assert!(failed.all(|(key, _)| fault == Fault::Paused && rig.holds(owner, key)));
        let mut waits = outcomes.iter().flat_map(|outcome| &outcome.waits);
        assert!(waits.all(|(key, wait)| rig.holds(owner, key) || *wait <= millis(6)), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_relay_costs_only_a_hedge_even_with_one_copy() {
    for (fault, copies) in [
        (Fault::Dead, 2),
        (Fault::Paused, 2),
        (Fault::Slow, 2),
        (Fault::CutFromReader, 2),
        (Fault::CutFromPeers, 2),
        (Fault::CutFromPeers, 1),
        (Fault::Dead, 1),
        (Fault::Paused, 1),
    ] {
        let rig = Rig::new(64, copies);
        let relay = rig.relay_on_duty().await;
        rig.set(relay, fault);
        let others = || keys(0..300).into_iter().filter(|key| !rig.holds(relay, key)).collect();
        let longest = rig.read(others()).await.longest();
        let was_felt = longest > ONE_WAY * 4 || fault == Fault::Dead;
        assert!(was_felt && longest <= millis(35), "{fault:?}, {copies} copies: {longest:?}");
        assert_eq!(rig.read(others()).await.longest(), ONE_WAY * 4, "{fault:?}, {copies} copies");
        for _ in 0..8 {
            assert_eq!(rig.shards.progress().await.is_some(), copies == 2 || fault == Fault::CutFromPeers);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_with_no_good_copy_is_an_error_and_the_rest_of_its_group_is_read() {
    let rig = Rig::new(64, 2);
    rig.set(2, Fault::Behind);
    rig.set(3, Fault::Dead);
    let Outcome { waits, failed } = rig.read(keys(0..600)).await;
    assert!(!failed.is_empty() && waits.iter().all(|(key, _)| !rig.holds(2, key)));
    for (key, error) in failed {
        assert!(rig.holds(2, &key));
        assert_eq!(error, FetchError::Refused { node: "chain-2".into(), error: ShardError::Behind });
    }
}

#[tokio::test(start_paused = true)]
async fn whatever_the_faults_a_key_with_a_good_copy_is_read() {
    use Fault::*;
    for (nodes, seed) in (0..40).map(|seed| (64, seed)).chain((30..40).map(|seed| (256, seed))) {
        let (rig, mut random) = (Rig::new(nodes, 2), StdRng::seed_from_u64(seed));
        let faults = [Dead, Paused, Slow, CutFromPeers, CutFromReader, Behind, Short];
        let harm = async {
            for _ in 0..seed {
                sleep(millis(random.random_range(0..6))).await;
                let (node, fault) =
                    (random.random_range(0..32), faults[random.random_range(0..faults.len())]);
                rig.world.faults.lock().entry(node).or_insert(fault);
            }
        };
        let (outcomes, ()) = tokio::join!(rig.rounds(30, 100), harm);
        let good = |node| matches!(rig.world.fault(node), None | Slow | CutFromPeers);
        for (key, error) in outcomes.iter().flat_map(|outcome| &outcome.failed) {
            assert!(!(0..nodes).any(|node| rig.holds(node, key) && good(node)), "seed {seed}: {error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_refuses_too_much_and_answers_nothing_for_a_node_that_does_not_exist() {
    let rig = Rig::new(64, 2);
    let relay = rig.world.network(READER, Role::Builder).peer(&rig.cluster.nodes[0]);
    let ask = async |requests| relay.call(&Relay { placement: 0, requests }, millis(9000)).await.unwrap();
    rig.set(2, Fault::Paused);
    let first = ask(vec![(1, Progress), (64, Progress), (2, Progress)]).await.unwrap();
    assert_eq!(first.answers, [(0, Ok(6))]);
    let rest = Collect::<Progress> { ticket: first.rest.unwrap(), of: Default::default() };
    // The second time, the ticket has been used.
    for _ in 0..2 {
        let last = relay.call(&rest, millis(9000)).await.unwrap().unwrap();
        assert_eq!((last.answers, last.rest), (vec![], None));
    }
    assert_eq!(ask(vec![(1, Progress); 257]).await, Err(ShardError::TooLarge));
}

#[tokio::test(start_paused = true)]
async fn when_every_node_is_slow_readers_learn_to_wait() {
    for (rig, requests) in [(Rig::new(64, 2), 8), (Rig::new(256, 2), 16)] {
        (0..256).for_each(|node| rig.set(node, Fault::Slow));
        assert!(rig.rounds(50, 100).await.iter().all(|outcome| outcome.failed.is_empty()));
        rig.rounds(20, 100).await;
        rig.calls();
        assert_eq!(rig.read(keys(0..600)).await.longest(), millis(200) + ONE_WAY * 4);
        assert_eq!(rig.reader_calls(), requests);
    }
}

#[tokio::test(start_paused = true)]
async fn at_the_limit_nothing_goes_and_later_reads_join_one_request_for_each_group() {
    for (nodes, groups) in [(4, 4), (512, 16)] {
        let rig = Rig::narrow(nodes, 1);
        let mut reads = Vec::new();
        for newest in 10..20 {
            reads.push(rig.shards.read(0..=newest, keys(0..600)).count());
            for _ in 0..40 {
                tokio::task::yield_now().await;
            }
        }
        assert_eq!(rig.reader_calls(), 4 * groups);
        join_all(reads).await;
        assert_eq!(rig.reader_calls(), groups);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_read_is_split_into_requests_of_at_most_4096_keys() {
    for (nodes, requests) in [(1, 10), (64, 16)] {
        let rig = Rig::narrow(nodes, 1);
        rig.read(keys(0..40_000)).await.longest();
        assert_eq!(rig.reader_calls(), requests);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_of_a_history_that_was_given_up_is_believed_neither_directly_nor_through_a_relay() {
    for nodes in [2, 64] {
        // Such a node's own checks go by the lost log.
        let vetter = |id| if id == 0 { Vetter::default() } else { Vetter::new(RestoredLog::default()) };
        let rig = Rig::vetted(nodes, 2, vetter);
        rig.set(0, Fault::GivenUp);
        assert!(rig.rounds(400, 100).await.iter().all(|round| round.failed.is_empty()));
        assert_eq!(rig.calls().iter().any(|call| call.method == RELAYED), nodes > 2);

        rig.set(1, Fault::Dead);
        let refusal = FetchError::Distrusted { node: "chain-0".into(), cause: Distrust::OtherHistory(5) };
        let failed = rig.read(keys(0..600)).await.failed;
        assert!(!failed.is_empty() && failed.iter().all(|(_, error)| *error == refusal), "{failed:?}");
        assert_eq!(rig.shards.parts(CHAIN, 32, None).await, Err(refusal), "it calls the block empty");
        assert_eq!(rig.shards.progress().await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_checked_after_each_answer_until_it_has_a_record_of_the_restored_log() {
    let log = RestoredLog::default();
    let rig = Rig::vetted(1, 1, |_| Vetter::new(log.clone()));
    let is_believed = async || rig.read(keys(0..1)).await.failed.is_empty();
    for fault in [Fault::Empty, Fault::AtTheFork] {
        rig.set(0, fault);
        assert!(is_believed().await);
    }
    rig.set(0, Fault::GivenUp);
    assert!(!is_believed().await);

    rig.set(0, Fault::None);
    *log.is_down.lock() = true;
    assert!(!is_believed().await);
    *log.is_down.lock() = false;
    assert!(is_believed().await);
    *log.is_down.lock() = true;
    assert_eq!(rig.read(keys(0..1)).await.longest(), ONE_WAY * 2);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_missed_a_restore_cannot_answer_for_its_peers() {
    let vetter = |id| if id == READER { Vetter::new(RestoredLog::default()) } else { Vetter::default() };
    let rig = Rig::vetted(64, 2, vetter);
    (0..64).for_each(|id| rig.set(id, if id % 2 == 0 { Fault::AtTheFork } else { Fault::GivenUp }));
    assert!(rig.rounds(100, 100).await.iter().all(|round| round.failed.is_empty()));
}
