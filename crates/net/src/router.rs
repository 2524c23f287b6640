//! Maps requests to their handlers.

use crate::{
    Accepted, Caller, MAX_MESSAGE_BYTES, Tunnel, stream::Acceptor, tagged, traffic, wire::HEADER_BYTES,
};
use bytes::Bytes;
use flotilla_protocol::{
    cluster::Role,
    rpc::{Opening, Request},
};
use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream::BoxStream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::HashMap, panic::AssertUnwindSafe, sync::Arc};

/// Why a node gave no response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this node does not serve that request")]
    UnknownMethod,
    #[error("the caller's identity may not make that request")]
    Forbidden,
    #[error("bad request: {0}")]
    Malformed(String),
    /// The only refusal that comes after the handler has started.
    #[error("the handler failed: {0}")]
    HandlerFailed(String),
    #[error("the caller's key has been revoked")]
    Revoked,
    #[error(
        "the network has moved to version {network}, and this release knows only up to {spoken}: upgrade Flotilla"
    )]
    Outdated { network: u16, spoken: u16 },
}

type Outcome = Result<Bytes, Refusal>;
type Handler<T> = Box<dyn Fn(&Caller, &[u8]) -> Result<T, Refusal> + Send + Sync>;
type TunnelHandler = Box<dyn Fn(&[u8], Tunnel) -> Option<BoxFuture<'static, ()>> + Send + Sync>;

/// Each request runs as its own task, so handlers may wait but must not block.
#[derive(Default)]
pub struct Router {
    handlers: HashMap<&'static [u8], Handler<BoxFuture<'static, Bytes>>>,
    streams: HashMap<&'static [u8], Handler<BoxStream<'static, Bytes>>>,
    acceptors: HashMap<&'static [u8], Handler<Acceptor>>,
    tunnels: HashMap<Role, TunnelHandler>,
}

fn admit<R: DeserializeOwned>(is_allowed: bool, body: &[u8]) -> Result<R, Refusal> {
    if !is_allowed {
        return Err(Refusal::Forbidden);
    }
    tagged::decode(body).map_err(|error| Refusal::Malformed(error.to_string()))
}

fn respond<R: Request>(response: R::Response) -> Bytes {
    let body = tagged::encode(&response);
    traffic::count(R::METHOD, HEADER_BYTES + body.len());
    body
}

impl Router {
    pub fn new() -> Self {
        Self::default()
    }

    /// Answers `R` for any member of the cluster.
    pub fn route<R: Request, F>(self, handler: impl Fn(R) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.route_if(|_| true, move |_, request| handler(request))
    }

    /// Answers `R` for the operator only.
    pub fn route_operator<R: Request, F>(self, handler: impl Fn(R) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.route_if(Caller::is_operator, move |_, request| handler(request))
    }

    /// Answers `R` for nodes of one role only.
    pub fn route_role<R: Request, F>(
        self,
        role: Role,
        handler: impl Fn(Caller, R) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.route_if(move |caller| caller.role == Some(role), handler)
    }

    /// Answers `R` for the callers that `allowed` picks. Panics if `R` already has a handler.
    pub fn route_if<R: Request, F>(
        mut self,
        allowed: impl Fn(&Caller) -> bool + Send + Sync + 'static,
        handler: impl Fn(Caller, R) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let handler: Handler<_> = Box::new(move |caller, body| {
            Ok(handler(caller.clone(), admit(allowed(caller), body)?).map(respond::<R>).boxed())
        });
        let earlier = self.handlers.insert(R::METHOD.as_bytes(), handler);
        assert!(earlier.is_none(), "{} has two handlers", R::METHOD);
        self
    }

    /// Pushes a stream of responses to each caller that `allowed` picks, and that [subscribes](crate::Peer::subscribe)
    /// with `R`. The stream is polled only as fast as the caller reads, and is dropped when the caller leaves.
    pub fn stream_if<R: Request, S>(
        mut self,
        allowed: impl Fn(&Caller) -> bool + Send + Sync + 'static,
        handler: impl Fn(Caller, R) -> S + Send + Sync + 'static,
    ) -> Self
    where
        S: Stream<Item = R::Response> + Send + 'static,
    {
        let handler: Handler<_> = Box::new(move |caller, body| {
            Ok(handler(caller.clone(), admit(allowed(caller), body)?).map(respond::<R>).boxed())
        });
        let earlier = self.streams.insert(R::METHOD.as_bytes(), handler);
        assert!(earlier.is_none(), "{} has two handlers", R::METHOD);
        self
    }

    /// Takes each connection that nodes of one role open for an [ordered stream](crate::OrderedStream). Dropping it closes it.
    pub fn streams<O: Opening, F>(
        mut self,
        role: Role,
        handler: impl Fn(Caller, O, Accepted) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let route: Handler<Acceptor> = Box::new(move |caller, body| {
            let (opening, caller, handler) =
                (admit(caller.role == Some(role), body)?, caller.clone(), handler.clone());
            Ok(Box::new(move |connection| handler(caller, opening, connection).boxed()))
        });
        let earlier = self.acceptors.insert(O::METHOD.as_bytes(), route);
        assert!(earlier.is_none(), "{} has two handlers", O::METHOD);
        self
    }

    pub(crate) fn acceptor(
        &self,
        caller: &Caller,
        method: &[u8],
        opening: &[u8],
    ) -> Result<Acceptor, Refusal> {
        self.acceptors.get(method).ok_or(Refusal::UnknownMethod)?(caller, opening)
    }

    /// Takes the tunnels that nodes of one role open, each with its opening.
    pub fn tunnels<T: DeserializeOwned, F>(
        mut self,
        role: Role,
        handler: impl Fn(T, Tunnel) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let handler: TunnelHandler =
            Box::new(move |opening, tunnel| Some(handler(tagged::decode(opening).ok()?, tunnel).boxed()));
        self.tunnels.insert(role, handler);
        self
    }

    pub(crate) async fn serve_tunnel(&self, caller: &Caller, mut tunnel: Tunnel) -> std::io::Result<()> {
        let opening = tunnel.read_opening().await?;
        let serving = caller.role.and_then(|role| self.tunnels.get(&role)?(&opening, tunnel));
        serving.ok_or(std::io::ErrorKind::PermissionDenied)?.await;
        Ok(())
    }

    /// Starts the stream of encoded responses for one encoded subscription.
    pub fn open(
        &self,
        caller: &Caller,
        method: &[u8],
        body: &[u8],
    ) -> Result<BoxStream<'static, Bytes>, Refusal> {
        self.streams.get(method).ok_or(Refusal::UnknownMethod)?(caller, body)
    }

    /// Runs one encoded request.
    pub async fn dispatch(&self, caller: &Caller, method: &[u8], body: Bytes) -> Outcome {
        let handler = self.handlers.get(method).ok_or(Refusal::UnknownMethod)?;
        let run = async move {
            let running = handler(caller, &body)?;
            drop(body);
            Ok(running.await)
        };
        match AssertUnwindSafe(run).catch_unwind().await {
            Ok(Ok(response)) if response.len() > MAX_MESSAGE_BYTES => {
                Err(Refusal::HandlerFailed("the response is over the size limit".into()))
            }
            Ok(outcome) => outcome,
            Err(_) => Err(Refusal::HandlerFailed("it panicked".into())),
        }
    }
}
