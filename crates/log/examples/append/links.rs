//! Small machines on a simulated clock: their links and disks take time, and their processors none.

use bytes::Bytes;
use flotilla_log::disk::{Disk, Io};
use flotilla_net::{CallError, Caller, Channel, Network, Router, Transport};
use flotilla_protocol::cluster::NodeSpec;
use futures::future::{BoxFuture, FutureExt, ok};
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
/// As in the real transport: small messages share one connection, and others take the least busy of four.
const BULK_BYTES: usize = 32 << 10;
const BULK_CONNECTIONS: usize = 4;

type Name = Arc<str>;

#[derive(PartialEq, Eq, Hash)]
enum Bottleneck {
    Connection(Name, Name, usize),
    Pair(Name, Name),
    Out(Name),
    In(Name),
}

#[derive(Default)]
pub struct Links {
    /// What all connections from one machine to another carry together, in MB/s.
    pair_rate: u64,
    routers: Mutex<HashMap<Name, Arc<Router>>>,
    free_at: Mutex<HashMap<Bottleneck, Instant>>,
    /// By method: calls, and their bytes both ways.
    pub traffic: Mutex<BTreeMap<&'static str, (u64, u64)>>,
}

fn time_for(bytes: usize, rate: u64) -> Duration {
    Duration::from_nanos(bytes as u64 * 1000 / rate)
}

impl Links {
    pub fn new(pair_rate: u32) -> Arc<Self> {
        Self { pair_rate: pair_rate.into(), ..Self::default() }.into()
    }

    pub fn connect(self: &Arc<Self>, from: Caller) -> Network {
        Network::simulated(from.clone(), Arc::new(Link { links: self.clone(), to: from.name.clone(), from }))
    }

    pub fn listen(&self, name: &str, router: Router) {
        self.routers.lock().insert(name.into(), router.into());
    }

    /// A message queues whole for its connection, and packet by packet for what connections share.
    async fn carry(&self, from: &Name, to: &Name, bytes: usize) {
        if from == to {
            return;
        }
        let (now, connection) =
            (Instant::now(), |lane| Bottleneck::Connection(from.clone(), to.clone(), lane));
        let lanes = if bytes > BULK_BYTES { 1..1 + BULK_CONNECTIONS } else { 0..1 };
        let lane = lanes.min_by_key(|&lane| self.free_at.lock().get(&connection(lane)).copied());
        let end = self.occupy(connection(lane.unwrap_or(0)), now, time_for(bytes, CONNECTION_RATE));
        let mut at = end - time_for(bytes, CONNECTION_RATE);
        for sent in (0..bytes).step_by(PACKET_BYTES) {
            sleep_until(at - Duration::from_millis(1)).await;
            let packet = PACKET_BYTES.min(bytes - sent);
            let shared = [
                (Bottleneck::Pair(from.clone(), to.clone()), self.pair_rate),
                (Bottleneck::Out(from.clone()), MACHINE_RATE),
                (Bottleneck::In(to.clone()), MACHINE_RATE),
            ];
            let passed = shared.map(|(bottleneck, rate)| self.occupy(bottleneck, at, time_for(packet, rate)));
            at = passed.into_iter().fold(at + time_for(packet, CONNECTION_RATE), Instant::max);
        }
        sleep_until(at + ONE_WAY).await;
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

impl Channel for Link {
    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        let Self { links, from, to } = self.clone();
        let call = tokio::spawn(async move {
            let sent = request.len();
            links.carry(&from.name, &to, sent).await;
            let router = links.routers.lock().get(&to).cloned();
            let router = router.ok_or_else(|| CallError::NotSent("not listening".into()))?;
            let response = router.dispatch(&from, method.as_bytes(), request).await?;
            links.carry(&to, &from.name, response.len()).await;
            let mut traffic = links.traffic.lock();
            let (calls, bytes) = traffic.entry(method).or_default();
            (*calls, *bytes) = (*calls + 1, *bytes + (sent + response.len()) as u64);
            Ok(response)
        });
        Box::pin(async move {
            let answer = timeout(limit, call).await.map_err(|_| CallError::Unknown("timed out".into()))?;
            answer.expect("no panic")
        })
    }
}

/// Keeps nothing, so a node's cache must hold all that is read.
pub struct SlowDisk;

impl Disk for SlowDisk {
    fn list(&self) -> Io<Vec<(String, u64)>> {
        Box::pin(ok(Vec::new()))
    }

    fn append(&self, _: String, data: Vec<Bytes>) -> Io<()> {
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
