//! A network that loses, delays, reorders and repeats messages, and can be cut one way or both.

use crate::dice::Dice;
use bytes::Bytes;
use flotilla_net::{CallError, Caller, Channel, Network, Pushes, Router, Transport};
use flotilla_protocol::cluster::NodeSpec;
use futures::{
    StreamExt,
    future::{BoxFuture, pending},
    stream,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

pub type Name = Arc<str>;

const SMALL_PACKET: usize = 4 << 10;

#[derive(Default)]
pub struct Weather {
    pub loss: f64,
    pub repeat: f64,
    /// The share of messages that take up to three seconds.
    pub late: f64,
    /// Pairs of sender and receiver.
    pub cuts: BTreeSet<(Name, Name)>,
    /// How much longer each message takes, by sender and receiver.
    pub slow: BTreeMap<(Name, Name), Duration>,
    /// How much longer each body takes that a node fetches, as on a thin link.
    pub thin: BTreeMap<Name, Duration>,
    /// Pairs of caller and callee. Calls the other way, and their answers, pass.
    pub undialled: BTreeSet<(Name, Name)>,
    /// The host that a caller reaches at a node's address, if not that node's own.
    pub rerouted: BTreeMap<(Name, Name), Name>,
    /// Messages to or from these wait.
    pub paused: BTreeSet<Name>,
    /// Pairs of sender and receiver, between which no large request or answer passes.
    pub small_packets: BTreeSet<(Name, Name)>,
    /// A node's calls of one method, which are all lost.
    pub muted: Option<(Name, &'static str)>,
}

#[derive(Default)]
struct Hosts {
    /// Counts each node's crashes. Only its newest life can send.
    lives: BTreeMap<Name, u64>,
    routers: BTreeMap<Name, Arc<Router>>,
    trace: DefaultHasher,
    /// By receiver and method.
    calls: BTreeMap<(Name, &'static str), u64>,
    /// Of each node's requests.
    sent_bytes: BTreeMap<Name, usize>,
}

pub struct SimNet {
    pub weather: Mutex<Weather>,
    hosts: Mutex<Hosts>,
    dice: Dice,
    started: Instant,
}

impl SimNet {
    pub fn new(dice: Dice) -> Arc<Self> {
        Self { weather: Mutex::default(), hosts: Mutex::default(), dice, started: Instant::now() }.into()
    }

    pub fn connect(self: &Arc<Self>, from: Caller) -> Network {
        self.connect_on(from.name.clone(), from)
    }

    /// Faults go by the name of a host, which is otherwise that of its node.
    pub fn connect_on(self: &Arc<Self>, host: Name, from: Caller) -> Network {
        let life = self.life(&host);
        let mut network = Network::simulated(
            from.clone(),
            Arc::new(Link { net: self.clone(), to: from.name.clone(), from, host, life }),
        );
        network.clock = flotilla_net::WallClock::simulated(self.started);
        network
    }

    pub fn listen(&self, name: &str, router: Router) {
        self.hosts.lock().routers.insert(name.into(), router.into());
    }

    pub fn crash(&self, name: &Name) {
        let mut hosts = self.hosts.lock();
        hosts.routers.remove(name);
        *hosts.lives.entry(name.clone()).or_default() += 1;
    }

    /// Commits to the time, ends, method and bytes of every request so far.
    pub fn trace(&self) -> u64 {
        self.hosts.lock().trace.finish()
    }

    pub fn calls(&self, to: &Name, method: &'static str) -> u64 {
        self.hosts.lock().calls.get(&(to.clone(), method)).copied().unwrap_or(0)
    }

    pub fn sent_bytes(&self, from: &str) -> usize {
        self.hosts.lock().sent_bytes.get(from).copied().unwrap_or(0)
    }

    fn life(&self, name: &Name) -> u64 {
        self.hosts.lock().lives.get(name).copied().unwrap_or(0)
    }

    /// Waits for one message to cross, and says whether it did.
    async fn cross(&self, from: &Name, to: &Name) -> bool {
        let (lost, delay) = {
            let weather = self.weather.lock();
            let lost = self.dice.chance(weather.loss) || weather.cuts.contains(&(from.clone(), to.clone()));
            let slow = weather.slow.get(&(from.clone(), to.clone())).copied().unwrap_or_default();
            (lost, slow + self.dice.millis(if self.dice.chance(weather.late) { 3000 } else { 3 }))
        };
        sleep(delay + Duration::from_millis(1)).await;
        while [from, to].iter().any(|end| self.weather.lock().paused.contains(*end)) {
            sleep(Duration::from_millis(20)).await;
        }
        !lost
    }
}

#[derive(Clone)]
struct Link {
    net: Arc<SimNet>,
    from: Caller,
    host: Name,
    life: u64,
    to: Name,
}

impl Transport for Link {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self { to: to.name.as_str().into(), ..self.clone() })
    }
}

impl Link {
    fn routed(&self) -> Self {
        let to = self.net.weather.lock().rerouted.get(&(self.host.clone(), self.to.clone())).cloned();
        Self { to: to.unwrap_or_else(|| self.to.clone()), ..self.clone() }
    }

    /// `None` if a request is lost.
    async fn reach(&self, method: &'static str) -> Option<()> {
        let (net, from, to) = (&self.net, &self.host, &self.to);
        let is_muted = net.weather.lock().muted == Some((from.clone(), method));
        let is_undialled = net.weather.lock().undialled.contains(&(from.clone(), to.clone()));
        (!is_muted && !is_undialled && net.cross(from, to).await).then_some(())
    }

    /// Counts a request, or waits for ever if its sender has crashed.
    async fn begin(&self, method: &'static str, request: &Bytes) {
        if self.net.life(&self.host) != self.life {
            return pending().await;
        }
        let hosts = &mut *self.net.hosts.lock();
        (self.net.started.elapsed(), &self.host, &self.to, method, request).hash(&mut hosts.trace);
        *hosts.calls.entry((self.to.clone(), method)).or_default() += 1;
        *hosts.sent_bytes.entry(self.host.clone()).or_default() += request.len();
    }

    async fn round_trip(&self, method: &'static str, request: Bytes) -> Option<Result<Bytes, CallError>> {
        let (net, from, to) = (&self.net, &self.host, &self.to);
        let fits = |from: &Name, to: &Name, bytes: &Bytes| {
            bytes.len() <= SMALL_PACKET
                || !net.weather.lock().small_packets.contains(&(from.clone(), to.clone()))
        };
        fits(from, to, &request).then_some(())?;
        self.reach(method).await?;
        let life = net.life(to);
        let router = net.hosts.lock().routers.get(to).cloned();
        let answer = match router {
            Some(router) => router.dispatch(&self.from, method.as_bytes(), request).await.map_err(Into::into),
            None => Err(CallError::Unknown("connection reset".into())),
        };
        let transfer = net.weather.lock().thin.get(from).copied().filter(|_| method == "log.body");
        if let Some(transfer) = transfer {
            sleep(transfer).await;
        }
        answer.iter().all(|answer| fits(to, from, answer)).then_some(())?;
        (net.life(to) == life && net.cross(to, from).await).then_some(answer)
    }
}

impl Channel for Link {
    /// As on TCP, a push that is lost is sent again, and holds up those behind it. A crash ends them without a word.
    fn subscribe(&self, method: &'static str, request: Bytes) -> BoxFuture<'_, Result<Pushes, CallError>> {
        Box::pin(async move {
            self.begin(method, &request).await;
            let Some(()) = self.reach(method).await else { return pending().await };
            let router = self.net.hosts.lock().routers.get(&self.to).cloned();
            let router = router.ok_or(CallError::NotSent("connection refused".into()))?;
            let pushes = router.open(&self.from, method.as_bytes(), &request)?;
            let (Self { net, host, to, .. }, life) = (self.clone(), self.net.life(&self.to));
            let (deliver, mut delivered) = mpsc::channel(1);
            tokio::spawn(async move {
                let carry = |push| async {
                    while net.life(&to) != life || !net.cross(&to, &host).await {
                        sleep(Duration::from_millis(200)).await;
                    }
                    Ok::<Bytes, _>(push)
                };
                let carried =
                    pushes.map(carry).buffered(32).for_each(|push| async { _ = deliver.send(push).await });
                tokio::select! {
                    biased;
                    () = deliver.closed() => {}
                    () = carried => {}
                }
            });
            Ok(stream::poll_fn(move |context| delivered.poll_recv(context)).boxed())
        })
    }

    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            self.begin(method, &request).await;
            let (answers, mut answer) = mpsc::channel(2);
            let is_repeated = self.net.dice.chance(self.net.weather.lock().repeat);
            for _ in 0..=u8::from(is_repeated) {
                let (link, request, answers) = (self.routed(), request.clone(), answers.clone());
                tokio::spawn(async move {
                    link.round_trip(method, request).await.map(|answer| drop(answers.try_send(answer)))
                });
            }
            timeout(limit, answer.recv())
                .await
                .ok()
                .flatten()
                .unwrap_or(Err(CallError::Unknown("timed out".into())))
        })
    }
}
