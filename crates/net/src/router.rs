//! Maps requests to their handlers.

use crate::{Caller, MAX_MESSAGE_BYTES, Tunnel};
use bytes::Bytes;
use flotilla_protocol::{cluster::Role, codec, rpc::Request};
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::HashMap, panic::AssertUnwindSafe};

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
}

type Outcome = Result<Bytes, Refusal>;
type Handler = Box<dyn Fn(&Caller, &[u8]) -> Result<BoxFuture<'static, Bytes>, Refusal> + Send + Sync>;
type TunnelHandler = Box<dyn Fn(&Caller, &[u8], Tunnel) -> Option<BoxFuture<'static, ()>> + Send + Sync>;

/// Each request runs as its own task, so handlers may wait but must not block.
#[derive(Default)]
pub struct Router {
    handlers: HashMap<&'static [u8], Handler>,
    tunnels: Option<TunnelHandler>,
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
        let handler: Handler = Box::new(move |caller, body| {
            if !allowed(caller) {
                return Err(Refusal::Forbidden);
            }
            let request = codec::decode(body).map_err(|error| Refusal::Malformed(error.to_string()))?;
            Ok(handler(caller.clone(), request).map(|response| codec::encode(&response).into()).boxed())
        });
        let earlier = self.handlers.insert(R::METHOD.as_bytes(), handler);
        assert!(earlier.is_none(), "{} has two handlers", R::METHOD);
        self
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
        self.tunnels = Some(Box::new(move |caller, opening, tunnel| {
            let opening = codec::decode(opening).ok().filter(|_| caller.role == Some(role))?;
            Some(handler(opening, tunnel).boxed())
        }));
        self
    }

    pub(crate) async fn serve_tunnel(&self, caller: &Caller, mut tunnel: Tunnel) -> std::io::Result<()> {
        let opening = tunnel.read_opening().await?;
        let serving = self.tunnels.as_ref().and_then(|handler| handler(caller, &opening, tunnel));
        serving.ok_or(std::io::ErrorKind::PermissionDenied)?.await;
        Ok(())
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
