//! The pool of connections to each peer.
//!
//! Small calls share one connection. Large requests, and methods that have lately had a large response, are
//! spread over several others. So heartbeats do not queue behind frames, and frames are not held to the speed
//! of one TCP connection. Bulk methods have connections of their own, so that nothing else queues behind them.

mod lookup;
mod moved;
pub(crate) mod relay;

use crate::{
    Address, CallError, Caller, Channel, Identity, Mismatch, Revoked, Roster, Transport, Tunnel,
    connection::Connection, handshake, isolation::Isolation, revocation::PeerKey, wire,
};
use bytes::Bytes;
use flotilla_protocol::cluster::{NodeSpec, Role};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustls::{AlertDescription::NoApplicationProtocol, Error::AlertReceived};
use std::{
    cell::OnceCell,
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

/// A third of a frame must not hold up Raft.
const LARGE_REQUEST_BYTES: usize = 16 << 10;
const LARGE_BYTES: usize = 32 << 10;
const LARGE_MEMORY: Duration = Duration::from_secs(10);
const PARALLEL_LANES: usize = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failed attempt to connect, calls fail at once for this long.
const RECONNECT_PAUSE: Duration = Duration::from_millis(25);
/// The same from a chain node to a log node. Hundreds try at once, and no receipt waits for them.
const CHAIN_RECONNECT_PAUSE: Duration = Duration::from_millis(250);

thread_local! {
    static HOST: OnceCell<Handle> = const { OnceCell::new() };
}

/// A connection for calls runs where its first caller did, and all others share it. From now on, those that this thread
/// opens run on `runtime` instead, so that no other caller waits for this thread or wakes it.
pub fn host_calls_on(runtime: Handle) {
    HOST.with(|host| _ = host.set(runtime));
}

/// The nodes that turned the last attempt to connect away for a reason that lasts.
pub(crate) type Mismatched = watch::Sender<BTreeMap<String, Mismatch>>;

type Opened = (TlsStream<wire::Socket>, PeerKey);

pub(crate) struct TlsTransport {
    role: Option<Role>,
    mismatched: Mismatched,
    revoked: Revoked,
    roster: Roster,
    connector: TlsConnector,
    pub losses: crate::Losses,
    isolation: Isolation,
    pools: Mutex<HashMap<(String, String, u16), Arc<Pool>>>,
}

impl TlsTransport {
    pub fn new(
        identity: &Identity,
        isolation: Isolation,
        mismatched: Mismatched,
        revoked: Revoked,
        roster: Roster,
    ) -> Self {
        Self {
            role: identity.holder.role,
            mismatched,
            revoked,
            roster,
            connector: identity.client.clone().into(),
            isolation,
            losses: Default::default(),
            pools: Mutex::default(),
        }
    }
}

impl Transport for TlsTransport {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        let new = || Pool {
            dialer: Dialer {
                role: self.role,
                to: to.clone(),
                pause: match (self.role, to.role) {
                    (Some(Role::Chain), Role::Log) => CHAIN_RECONNECT_PAUSE,
                    _ => RECONNECT_PAUSE,
                },
                lookups: Mutex::default(),
                way_back: Default::default(),
                resets: Default::default(),
                roster: self.roster.clone(),
                mismatched: self.mismatched.clone(),
                revoked: self.revoked.clone(),
                connector: self.connector.clone(),
                losses: self.losses.clone(),
                isolation: self.isolation.clone(),
            }
            .into(),
            small: Lane::default(),
            large: Default::default(),
            bulk: Default::default(),
            large_responses: Mutex::default(),
        };
        let key = (to.name.clone(), to.host.clone(), to.port);
        self.pools.lock().entry(key).or_insert_with(|| new().into()).clone()
    }
}

struct Pool {
    dialer: Arc<Dialer>,
    small: Lane,
    large: [Lane; PARALLEL_LANES],
    bulk: [Lane; PARALLEL_LANES],
    /// When each method last had a large response.
    large_responses: Mutex<HashMap<&'static str, Instant>>,
}

#[derive(Default)]
struct Lane {
    newest: Mutex<Option<Attempt>>,
    /// Each call holds a clone.
    users: Arc<()>,
}

/// An attempt to connect. It runs in a task of its own, so a caller that is not being polled holds up no other.
/// It closes with no outcome if the call that began it runs out of time first.
type Attempt = watch::Receiver<Option<Outcome>>;

enum Outcome {
    Open(Arc<Connection>),
    Failed { retry_at: Instant, cause: String },
}

fn is_current(attempt: &Attempt) -> bool {
    match &*attempt.borrow() {
        None => attempt.has_changed().is_ok(),
        Some(Outcome::Open(connection)) => connection.is_open(),
        Some(Outcome::Failed { retry_at, .. }) => Instant::now() < *retry_at,
    }
}

/// The first of the least busy, so that a light user opens only one.
fn least_busy(lanes: &[Lane; PARALLEL_LANES]) -> &Lane {
    lanes.iter().min_by_key(|lane| Arc::strong_count(&lane.users)).expect("there are lanes")
}

impl Pool {
    fn is_large(&self, method: &'static str, request: &Bytes) -> bool {
        request.len() > LARGE_REQUEST_BYTES
            || self.large_responses.lock().get(method).is_some_and(|last| last.elapsed() < LARGE_MEMORY)
    }

    async fn call(
        &self,
        lane: &Lane,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, CallError> {
        let _using = lane.users.clone();
        let deadline = Instant::now() + timeout.min(Duration::from_secs(86_400));
        let connection = timeout_at(deadline, self.connection(lane, deadline))
            .await
            .unwrap_or_else(|_| Err(format!("timed out connecting to {}", self.dialer.to.name)))
            .map_err(CallError::NotSent)?;
        connection.call(method, request, deadline).await
    }

    async fn connection(&self, lane: &Lane, deadline: Instant) -> Result<Arc<Connection>, String> {
        loop {
            let mut attempt = {
                let mut newest = lane.newest.lock();
                newest.take_if(|attempt| !is_current(attempt));
                newest.get_or_insert_with(|| self.dialer.clone().attempt(deadline)).clone()
            };
            match attempt.wait_for(Option::is_some).await.as_deref() {
                Ok(Some(Outcome::Open(connection))) => return Ok(connection.clone()),
                Ok(Some(Outcome::Failed { cause, .. })) => return Err(cause.clone()),
                _ => {}
            }
        }
    }
}

struct Dialer {
    role: Option<Role>,
    to: NodeSpec,
    pause: Duration,
    lookups: Mutex<BTreeMap<Address, Arc<lookup::Lookup>>>,
    way_back: moved::WayBack,
    resets: relay::Resets,
    mismatched: Mismatched,
    revoked: Revoked,
    roster: Roster,
    connector: TlsConnector,
    losses: crate::Losses,
    isolation: Isolation,
}

impl Dialer {
    fn attempt(self: Arc<Self>, deadline: Instant) -> Attempt {
        let (outcome, attempt) = watch::channel(None);
        let connect = async move {
            let start = |(stream, key)| Connection::start(stream, key, self.isolation.clone()).into();
            let result = self.connect().await.map(start);
            let failed = |error: io::Error| Outcome::Failed {
                retry_at: Instant::now() + self.pause,
                cause: error.to_string(),
            };
            outcome.send_replace(Some(result.map_or_else(failed, Outcome::Open)));
        };
        let host = HOST.with(|host| host.get().cloned()).unwrap_or_else(Handle::current);
        host.spawn(async move { timeout_at(deadline, connect).await });
        attempt
    }

    async fn connect_at<F: Future<Output = io::Result<Opened>>>(
        &self,
        address: &Address,
        open: impl FnOnce(Vec<SocketAddr>) -> F,
    ) -> io::Result<Opened> {
        let lookup = self.lookups.lock().entry(address.clone()).or_default().clone();
        let (name, Address { host, port }) = (&self.to.name, address);
        let opening = async {
            let addresses = lookup.addresses(host, *port).await?;
            timeout(CONNECT_TIMEOUT, Box::pin(open(addresses))).await?
        };
        let explain = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot reach {name} at {host}:{port}: {error}"))
        };
        opening.await.map_err(explain)
    }

    /// Succeeds only if the other end has a key of `holder`, which is not revoked.
    async fn authenticate(
        &self,
        connector: &TlsConnector,
        holder: Caller,
        socket: wire::Socket,
    ) -> io::Result<Opened> {
        let name = holder.server_name().map_err(io::Error::other)?;
        let stream = connector.connect(name, socket).await?;
        let key = PeerKey::of(stream.get_ref().1, &self.revoked)?;
        key.check().map(|()| (stream, key))
    }

    async fn shake_hands<F>(&self, dial: impl Fn() -> F) -> io::Result<Opened>
    where
        F: Future<Output = io::Result<wire::Socket>>,
    {
        self.isolation.wait_out().await;
        let opened = self.authenticate(&self.connector, Caller::node(&self.to), dial().await?).await;
        let cause = opened.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        if let Some(AlertReceived(NoApplicationProtocol)) = cause {
            // The alert comes before any certificate. A handshake that names no network shows who listens there.
            let mut unnamed = rustls::ClientConfig::clone(self.connector.config());
            unnamed.alpn_protocols.clear();
            self.authenticate(&Arc::new(unnamed).into(), Caller::node(&self.to), dial().await?).await?;
            return Err(self.note(Mismatch::Params));
        }
        let (mut stream, key) = opened?;
        handshake::agreed_version(stream.get_ref().1).map_err(|mismatch| self.note(mismatch))?;
        self.mismatched.send_if_modified(|nodes| nodes.remove(&self.to.name).is_some());
        stream.get_mut().1.set_buffer_limit(Some(wire::WRITE_BYTES));
        Ok((stream, key))
    }

    fn note(&self, mismatch: Mismatch) -> io::Error {
        self.mismatched
            .send_if_modified(|nodes| nodes.insert(self.to.name.clone(), mismatch) != Some(mismatch));
        io::Error::other(mismatch)
    }
}

impl Channel for Pool {
    fn dial(&self) -> BoxFuture<'_, io::Result<Tunnel>> {
        Box::pin(async {
            let (stream, key) = self.dialer.connect().await?;
            Ok(Tunnel::new(stream, key, self.dialer.isolation.clone()))
        })
    }

    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            let lane = if self.is_large(method, &request) { least_busy(&self.large) } else { &self.small };
            let response = self.call(lane, method, request, timeout).await?;
            if response.len() > LARGE_BYTES {
                self.large_responses.lock().insert(method, Instant::now());
            }
            Ok(response)
        })
    }

    fn exchange_bulk(
        &self,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move { self.call(least_busy(&self.bulk), method, request, timeout).await })
    }
}
