//! Small machines on a simulated clock: their links and disks take time, and their processors none.

use crate::Options;
use bytes::Bytes;
use flotilla_log_server::disk::{Disk, Io};
use flotilla_net::{CallError, Caller, Channel, Network, Pushes, Router, Transport};
use flotilla_protocol::cluster::NodeSpec;
use futures::{
    StreamExt,
    future::{BoxFuture, FutureExt, ok},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The clock rounds each wait up to a millisecond, which makes a round trip about 2.5 ms.
const ONE_WAY: Duration = Duration::from_micros(750);
const PACKET_BYTES: usize = 60_000;
/// In MB/s, which is bytes a microsecond.
const CONNECTION_RATE: u64 = 35;
const MACHINE_RATE: u64 = 400;
const DISK_RATE: u64 = 300;
const SYNC: Duration = Duration::from_micros(750);
/// How long a lost packet holds up its connection.
const RECOVERY_MS: Range<u64> = 10..50;
/// As in the real transport: small messages share one connection, and others take the least busy of four.
const LARGE_BYTES: usize = 16 << 10;
const PARALLEL_LANES: usize = 4;

type Name = Arc<str>;
type Traffic = BTreeMap<(String, &'static str), (u64, u64)>;
/// The name of a set of connections, and their number.
type Lanes = (&'static str, usize);

#[derive(PartialEq, Eq, Hash)]
enum Bottleneck {
    Connection(Name, Name, &'static str, usize),
    Pair(Name, Name),
    Out(Name),
    In(Name),
}

pub struct Links {
    options: Options,
    routers: Mutex<HashMap<Name, Arc<Router>>>,
    free_at: Mutex<HashMap<Bottleneck, Instant>>,
    /// When each connection has delivered all that it was given.
    delivered_at: Mutex<HashMap<Bottleneck, Instant>>,
    /// Messages and their bytes, by the sender's role and the method.
    pub traffic: Mutex<Traffic>,
}

fn time_for(bytes: usize, rate: u64) -> Duration {
    Duration::from_nanos(bytes as u64 * 1000 / rate)
}

fn random_delay(mean_us: u32) -> Duration {
    Duration::from_micros(mean_us.into()).mul_f64(-(1.0 - rand::random::<f64>()).ln())
}

impl Links {
    pub fn new(options: Options) -> Arc<Self> {
        let (routers, free_at, delivered_at, traffic) = Default::default();
        Self { options, routers, free_at, delivered_at, traffic }.into()
    }

    pub fn connect(self: &Arc<Self>, from: Caller) -> Network {
        Network::simulated(from.clone(), Arc::new(Link { links: self.clone(), to: from.name.clone(), from }))
    }

    pub fn listen(&self, name: &str, router: Router) {
        self.routers.lock().insert(name.into(), router.into());
    }

    fn router(&self, name: &Name) -> Result<Arc<Router>, CallError> {
        self.routers.lock().get(name).cloned().ok_or_else(|| CallError::NotSent("not listening".into()))
    }

    /// A message queues whole for the least busy of its `lanes`, and packet by packet for what connections share.
    async fn carry(&self, from: &Name, to: &Name, method: &'static str, lanes: Lanes, bytes: usize) {
        if from == to {
            return;
        }
        let role = from.split('-').next().unwrap_or_default();
        let count =
            |(messages, sum): &mut (u64, u64)| (*messages, *sum) = (*messages + 1, *sum + bytes as u64);
        count(self.traffic.lock().entry((role.into(), method)).or_default());
        let connection = |lane| Bottleneck::Connection(from.clone(), to.clone(), lanes.0, lane);
        let now = Instant::now();
        let lane = (0..lanes.1).min_by_key(|&lane| {
            [&self.free_at, &self.delivered_at]
                .map(|at| at.lock().get(&connection(lane)).copied())
                .into_iter()
                .max()
        });
        let lane = lane.unwrap_or(0);
        let end = self.occupy(connection(lane), now, time_for(bytes, CONNECTION_RATE));
        let mut at = end - time_for(bytes, CONNECTION_RATE);
        let out_rate = if role == "builder" { self.options.builder_rate.into() } else { MACHINE_RATE };
        for sent in (0..bytes).step_by(PACKET_BYTES) {
            sleep_until(at - Duration::from_millis(1)).await;
            let packet = PACKET_BYTES.min(bytes - sent);
            let shared = [
                (Bottleneck::Pair(from.clone(), to.clone()), self.options.pair_rate.into()),
                (Bottleneck::Out(from.clone()), out_rate),
                (Bottleneck::In(to.clone()), MACHINE_RATE),
            ];
            let passed = shared.map(|(bottleneck, rate)| self.occupy(bottleneck, at, time_for(packet, rate)));
            at = passed.into_iter().fold(at + time_for(packet, CONNECTION_RATE), Instant::max);
        }
        // A late message holds up those behind it.
        let slow_node = format!("log-{}", self.options.log_nodes - 1);
        let slowness = if **from == slow_node || **to == slow_node { self.options.slow_node_us } else { 0 };
        let at = at + ONE_WAY + random_delay(slowness) + self.extra_delay(bytes.div_ceil(PACKET_BYTES));
        let at = *self
            .delivered_at
            .lock()
            .entry(connection(lane))
            .and_modify(|last| *last = at.max(*last))
            .or_insert(at);
        sleep_until(at).await;
    }

    fn extra_delay(&self, packets: usize) -> Duration {
        let jitter = random_delay(self.options.jitter_us);
        let is_lost = (0..packets).any(|_| rand::random_ratio(self.options.lost_per_mille, 1000));
        jitter + Duration::from_millis(if is_lost { rand::random_range(RECOVERY_MS) } else { 0 })
    }

    fn occupy(&self, bottleneck: Bottleneck, from: Instant, time: Duration) -> Instant {
        let mut free_at = self.free_at.lock();
        let free_at = free_at.entry(bottleneck).or_insert(from);
        *free_at = from.max(*free_at) + time;
        *free_at
    }
}

#[derive(Clone)]
struct Link {
    links: Arc<Links>,
    from: Caller,
    to: Name,
}

impl Transport for Link {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self { to: to.name.as_str().into(), ..self.clone() })
    }
}

impl Link {
    fn call(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
        lanes: fn(usize) -> Lanes,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        let Self { links, from, to } = self.clone();
        let call = tokio::spawn(async move {
            links.carry(&from.name, &to, method, lanes(request.len()), request.len()).await;
            let response = links.router(&to)?.dispatch(&from, method.as_bytes(), request).await?;
            links.carry(&to, &from.name, method, lanes(response.len()), response.len()).await;
            Ok(response)
        });
        Box::pin(async move {
            let answer = timeout(limit, call).await.map_err(|_| CallError::Unknown("timed out".into()))?;
            answer.expect("no panic")
        })
    }
}

impl Channel for Link {
    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        self.call(method, request, limit, |bytes| {
            if bytes > LARGE_BYTES { ("large", PARALLEL_LANES) } else { ("small", 1) }
        })
    }

    fn exchange_bulk(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        self.call(method, request, limit, |_| ("bulk", PARALLEL_LANES))
    }

    fn subscribe(&self, method: &'static str, request: Bytes) -> BoxFuture<'_, Result<Pushes, CallError>> {
        let link = self.clone();
        Box::pin(async move {
            let Self { links, from, to } = &link;
            links.carry(&from.name, to, method, (method, 1), request.len()).await;
            let pushes = links.router(to)?.open(from, method.as_bytes(), &request)?;
            let carried = pushes.map(move |push| {
                let Self { links, from, to } = link.clone();
                async move {
                    links.carry(&to, &from.name, method, (method, 1), push.len()).await;
                    Ok(push)
                }
            });
            Ok(carried.buffered(64).boxed())
        })
    }
}

/// Keeps nothing, so a node's cache must hold all that is read.
pub struct SlowDisk;

impl Disk for SlowDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        Box::pin(ok(Vec::new()))
    }

    fn write(&self, _: String, _: u64, data: Vec<Bytes>) -> Io<()> {
        let time = SYNC + time_for(data.iter().map(Bytes::len).sum(), DISK_RATE);
        Box::pin(sleep(time).map(Ok))
    }

    fn read(&self, _: String, _: Vec<Range<u64>>) -> Io<Vec<Bytes>> {
        Box::pin(async { Err(io::Error::other("the cache is too small")) })
    }

    fn truncate(&self, _: String, _: u64) -> Io<()> {
        Box::pin(ok(()))
    }

    fn remove(&self, _: String) -> Io<()> {
        Box::pin(ok(()))
    }

    fn free_bytes(&self) -> Io<u64> {
        Box::pin(ok(u64::MAX))
    }
}
