//! The pool of connections to each peer.
//!
//! Small calls share one connection. Large requests, and methods that have lately had a large response, are
//! spread over several others. So heartbeats do not queue behind bulk data, and bulk data is not held to the speed
//! of one TCP connection.

use crate::{
    CallError, Caller, Channel, Identity, Transport, connection::Connection, isolation::Isolation, wire,
};
use bytes::Bytes;
use flotilla_protocol::cluster::NodeSpec;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc, time::Duration};
use tokio::{
    net::TcpStream,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::TlsConnector;

const BULK_BYTES: usize = 32 << 10;
const BULK_MEMORY: Duration = Duration::from_secs(10);
const BULK_LANES: usize = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failed attempt to connect, calls fail at once for this long.
const RECONNECT_PAUSE: Duration = Duration::from_millis(25);

pub(crate) struct TlsTransport {
    connector: TlsConnector,
    isolation: Isolation,
    pools: Mutex<HashMap<(String, String, u16), Arc<Pool>>>,
}

impl TlsTransport {
    pub fn new(identity: &Identity, isolation: Isolation) -> Self {
        Self { connector: identity.client.clone().into(), isolation, pools: Mutex::default() }
    }
}

impl Transport for TlsTransport {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        let new = || Pool {
            to: to.clone(),
            connector: self.connector.clone(),
            isolation: self.isolation.clone(),
            small: Lane::default(),
            bulk: Default::default(),
            large_responses: Mutex::default(),
        };
        let key = (to.name.clone(), to.host.clone(), to.port);
        self.pools.lock().entry(key).or_insert_with(|| new().into()).clone()
    }
}

struct Pool {
    to: NodeSpec,
    connector: TlsConnector,
    isolation: Isolation,
    small: Lane,
    bulk: [Lane; BULK_LANES],
    /// When each method last had a large response.
    large_responses: Mutex<HashMap<&'static str, Instant>>,
}

#[derive(Default)]
struct Lane {
    state: tokio::sync::Mutex<State>,
    /// Each call holds a clone.
    users: Arc<()>,
}

#[derive(Default)]
enum State {
    #[default]
    Unused,
    Open(Arc<Connection>),
    Failed {
        at: Instant,
        cause: String,
    },
}

impl Pool {
    /// Of the bulk lanes it takes the first of the least busy, so a light user opens only one.
    fn choose_lane(&self, method: &'static str, request: &Bytes) -> (&Lane, Arc<()>) {
        let large_responses = self.large_responses.lock();
        let large_response_likely =
            large_responses.get(method).is_some_and(|last| last.elapsed() < BULK_MEMORY);
        let bulk = self.bulk.iter().min_by_key(|lane| Arc::strong_count(&lane.users));
        let lane =
            bulk.filter(|_| request.len() > BULK_BYTES || large_response_likely).unwrap_or(&self.small);
        (lane, lane.users.clone())
    }

    async fn connection(&self, lane: &Lane) -> Result<Arc<Connection>, String> {
        let mut lane = lane.state.lock().await;
        match &*lane {
            State::Open(connection) if connection.is_open() => return Ok(connection.clone()),
            State::Failed { at, cause } if at.elapsed() < RECONNECT_PAUSE => return Err(cause.clone()),
            _ => {}
        }
        let NodeSpec { name, host, port, .. } = &self.to;
        let attempt = timeout(CONNECT_TIMEOUT, self.connect()).await.unwrap_or_else(|late| Err(late.into()));
        let attempt = attempt.map_err(|error| format!("cannot reach {name} at {host}:{port}: {error}"));
        *lane = match &attempt {
            Ok(connection) => State::Open(connection.clone()),
            Err(cause) => State::Failed { at: Instant::now(), cause: cause.clone() },
        };
        attempt
    }

    async fn connect(&self) -> io::Result<Arc<Connection>> {
        self.isolation.wait_out().await;
        let name = Caller::node(&self.to).server_name().map_err(io::Error::other)?;
        let socket = TcpStream::connect((self.to.host.as_str(), self.to.port)).await?;
        let mut stream = self.connector.connect(name, wire::socket(socket)?).await?;
        stream.get_mut().1.set_buffer_limit(Some(wire::WRITE_BYTES));
        Ok(Connection::start(stream, self.isolation.clone()).into())
    }
}

impl Channel for Pool {
    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        Box::pin(async move {
            let deadline = Instant::now() + timeout.min(Duration::from_secs(86_400));
            let (lane, _using) = self.choose_lane(method, &request);
            let connection = timeout_at(deadline, self.connection(lane))
                .await
                .unwrap_or_else(|_| Err(format!("timed out connecting to {}", self.to.name)))
                .map_err(CallError::NotSent)?;
            let response = connection.call(method, request, deadline).await?;
            if response.len() > BULK_BYTES {
                self.large_responses.lock().insert(method, Instant::now());
            }
            Ok(response)
        })
    }
}
