//! Typed calls to other nodes.

use crate::{
    Alarm, Caller, ClusterVersion, Identity, Losses, MAX_MESSAGE_BYTES, Pushes, Refusal, Revoked, Roster,
    Subscription, Tunnel, WallClock,
    client::{Mismatched, TlsTransport},
    isolation::Isolation,
    tagged,
};
use bytes::Bytes;
use flotilla_protocol::{
    cluster::{NodeSpec, Role},
    rpc::Request,
};
use futures::future::BoxFuture;
use serde::Serialize;
use std::{io, sync::Arc, time::Duration};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request never left this node.
    #[error("not sent: {0}")]
    NotSent(String),
    /// The other node turned the request away without running it.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The request may or may not have run, and may still run later.
    #[error("no answer: {0}")]
    Unknown(String),
}

impl CallError {
    pub fn may_have_run(&self) -> bool {
        matches!(self, Self::Unknown(_))
    }
}

impl From<Refusal> for CallError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::HandlerFailed(cause) => Self::Unknown(cause),
            _ => Self::Refused(refusal),
        }
    }
}

/// Carries encoded calls. Simulations supply their own, and deliver with [`Router::dispatch`](crate::Router).
pub trait Transport: Send + Sync + 'static {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel>;
}

/// A [`Transport`]'s way to one node.
pub trait Channel: Send + Sync + 'static {
    fn exchange(
        &self,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>>;

    /// The same for a [bulk](Request::BULK) request.
    fn exchange_bulk(
        &self,
        method: &'static str,
        request: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        self.exchange(method, request, timeout)
    }

    /// Simulations deliver this with [`Router::open`](crate::Router::open).
    fn subscribe(&self, method: &'static str, request: Bytes) -> BoxFuture<'_, Result<Pushes, CallError>> {
        Box::pin(async move {
            let tunnel = self.dial().await.map_err(|error| CallError::NotSent(error.to_string()))?;
            crate::push::request(tunnel, method, request)
                .await
                .map_err(|error| CallError::Unknown(error.to_string()))
        })
    }

    /// A new connection.
    fn dial(&self) -> BoxFuture<'_, io::Result<Tunnel>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

/// One node's, or the operator's, access to the cluster. Clones share connections.
#[derive(Clone)]
pub struct Network {
    holder: Caller,
    transport: Arc<dyn Transport>,
    pub(crate) identity: Option<Identity>,
    pub(crate) isolation: Isolation,
    pub(crate) mismatched: Mismatched,
    pub revoked: Revoked,
    pub roster: Roster,
    pub version: ClusterVersion,
    pub clock: WallClock,
    pub losses: Losses,
    /// For every task that the node cannot do without, and that nothing awaits.
    pub alarm: Alarm,
}

impl Network {
    pub fn new(identity: Identity) -> Self {
        let (isolation, mismatched) = (Isolation::default(), Mismatched::default());
        let (revoked, roster, version) = (Revoked::default(), Roster::default(), ClusterVersion::default());
        let transport = Arc::new(TlsTransport::new(
            &identity,
            isolation.clone(),
            mismatched.clone(),
            revoked.clone(),
            roster.clone(),
        ));
        Self {
            holder: identity.holder.clone(),
            losses: transport.losses.clone(),
            transport,
            identity: Some(identity),
            isolation,
            mismatched,
            revoked,
            roster,
            version,
            clock: WallClock::default(),
            alarm: Alarm::default(),
        }
    }

    /// A network with no sockets.
    pub fn simulated(holder: Caller, transport: Arc<dyn Transport>) -> Self {
        Self {
            holder,
            transport,
            losses: Losses::default(),
            identity: None,
            isolation: Isolation::default(),
            mismatched: Mismatched::default(),
            revoked: Revoked::default(),
            roster: Roster::default(),
            version: ClusterVersion::default(),
            clock: WallClock::default(),
            alarm: Alarm::default(),
        }
    }

    /// The name that other nodes see.
    pub fn name(&self) -> &str {
        &self.holder.name
    }

    /// `None` for the operator.
    pub fn role(&self) -> Option<Role> {
        self.holder.role
    }

    /// Why the last attempt to connect to this node showed that none can work.
    pub fn mismatch(&self, name: &str) -> Option<crate::Mismatch> {
        self.mismatched.borrow().get(name).copied()
    }

    /// Connects on first use, and again whenever needed.
    pub fn peer(&self, spec: &NodeSpec) -> Peer {
        Peer { name: spec.name.as_str().into(), channel: self.transport.channel(spec) }
    }
}

/// Another node. Cheap to clone.
#[derive(Clone)]
pub struct Peer {
    name: Arc<str>,
    pub(crate) channel: Arc<dyn Channel>,
}

fn encode_request<R: Request>(request: &R) -> Result<Bytes, CallError> {
    const { assert!(R::METHOD.len() <= u8::MAX as usize) };
    let body = Some(tagged::encode(request)).filter(|body| body.len() <= MAX_MESSAGE_BYTES);
    body.ok_or_else(|| CallError::NotSent("the request is over the size limit".into()))
}

impl Peer {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Sends `request` at most once. Dropping the future does not stop the other node's handler.
    pub async fn call<R: Request>(&self, request: &R, timeout: Duration) -> Result<R::Response, CallError> {
        let send = if R::BULK { Channel::exchange_bulk } else { Channel::exchange };
        let response = send(&*self.channel, R::METHOD, encode_request(request)?, timeout).await?;
        tagged::decode(&response).map_err(|error| CallError::Unknown(error.to_string()))
    }

    /// Connects to the other node's [`Router::stream_if`](crate::Router::stream_if). A refusal comes as the first item.
    pub async fn subscribe<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<Subscription<R::Response>, CallError> {
        let opening = self.channel.subscribe(R::METHOD, encode_request(request)?);
        let pushes = tokio::time::timeout(timeout, opening).await;
        pushes.map_err(|_| CallError::Unknown("timed out".into()))?.map(Subscription::new)
    }

    /// Connects to the other node's [`Router::tunnels`](crate::Router::tunnels). If that refuses, the tunnel closes.
    pub async fn tunnel(&self, opening: &impl Serialize) -> io::Result<Tunnel> {
        let mut tunnel = self.channel.dial().await?;
        tunnel.write_opening(opening).await.map(|()| tunnel)
    }
}

impl std::fmt::Debug for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name)
    }
}
