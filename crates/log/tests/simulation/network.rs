//! A network that loses, delays, reorders and repeats messages, and can be cut one way or both.

use crate::dice::Dice;
use bytes::Bytes;
use flotilla_net::{CallError, Caller, Channel, Network, Router, Transport};
use flotilla_protocol::cluster::NodeSpec;
use futures::future::{BoxFuture, pending};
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
    /// Pairs of caller and callee. Calls the other way, and their answers, pass.
    pub undialled: BTreeSet<(Name, Name)>,
    /// Messages to or from these wait.
    pub paused: BTreeSet<Name>,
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
        let life = self.life(&from.name);
        Network::simulated(
            from.clone(),
            Arc::new(Link { net: self.clone(), to: from.name.clone(), from, life }),
        )
    }

    pub fn listen(&self, name: &str, router: Router) {
        self.hosts.lock().routers.insert(name.into(), router.into());
    }

    pub fn crash(&self, name: &Name) {
        let mut hosts = self.hosts.lock();
        hosts.routers.remove(name);
        *hosts.lives.entry(name.clone()).or_default() += 1;
    }

    /// Commits to the time, ends and method of every request so far.
    pub fn trace(&self) -> u64 {
        self.hosts.lock().trace.finish()
    }

    pub fn calls(&self, to: &Name, method: &'static str) -> u64 {
        self.hosts.lock().calls.get(&(to.clone(), method)).copied().unwrap_or(0)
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
    life: u64,
    to: Name,
}

impl Transport for Link {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self { to: to.name.as_str().into(), ..self.clone() })
    }
}

impl Link {
    async fn round_trip(&self, method: &'static str, request: Bytes) -> Option<Result<Bytes, CallError>> {
        let (net, from, to) = (&self.net, &self.from.name, &self.to);
        let is_muted = net.weather.lock().muted == Some((from.clone(), method));
        let is_undialled = net.weather.lock().undialled.contains(&(from.clone(), to.clone()));
        (!is_muted && !is_undialled && net.cross(from, to).await).then_some(())?;
        let life = net.life(to);
        let router = net.hosts.lock().routers.get(to).cloned();
        let answer = match router {
            Some(router) => router.dispatch(&self.from, method.as_bytes(), request).await.map_err(Into::into),
            None => Err(CallError::Unknown("connection reset".into())),
        };
        (net.life(to) == life && net.cross(to, from).await).then_some(answer)
    }
}

impl Channel for Link {
    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        limit: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            if self.net.life(&self.from.name) != self.life {
                return pending().await;
            }
            (self.net.started.elapsed(), &self.from.name, &self.to, method)
                .hash(&mut self.net.hosts.lock().trace);
            *self.net.hosts.lock().calls.entry((self.to.clone(), method)).or_default() += 1;
            let (answers, mut answer) = mpsc::channel(2);
            for _ in 0..=u8::from(self.net.dice.chance(self.net.weather.lock().repeat)) {
                let (link, request, answers) = (self.clone(), request.clone(), answers.clone());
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
