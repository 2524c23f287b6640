//! JSON-RPC over HTTP and WebSocket.
//!
//! | Path | |
//! |---|---|
//! | `/chain/<n>` | Everything, for chain `n`. |
//! | `/any` | Sends for any chain, and the methods that need none. |
//! | `/` | The status page. |

mod backlog;
mod error;
mod listener;
#[cfg(test)]
mod listener_tests;
mod message;
mod socket;

pub use error::{RpcError, revert_reason};
pub use message::{Call, Params, notification};

use crate::{
    limits,
    methods::{Api, Client},
};
use axum::{
    Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, State, WebSocketUpgrade},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{Html, IntoResponse, Response},
    routing::{get, post},
};
use backlog::Kind;
use flotilla_protocol::Chain;
use futures::{StreamExt, stream::FuturesUnordered};
use listener::CappedListener;
use message::{Message, rejection, reply};
use std::{io, net::SocketAddr, sync::Arc};
use tokio::task::coop::unconstrained;
use tower_http::cors::CorsLayer;

type Shared = State<Arc<Api>>;
type ChainPath = Option<Path<String>>;

pub async fn serve(address: SocketAddr, api: Arc<Api>) -> io::Result<()> {
    let listener = CappedListener::bind(address, limits::CONNECTIONS)?;
    let rpc = post(over_http).get(over_socket);
    let router = Router::new()
        .route("/", get(Html(include_str!("status.html"))).post(async || no_such_chain("")))
        .route("/any", rpc.clone())
        .route("/chain/{number}", rpc.clone())
        .route("/chain/{number}/", rpc)
        .layer(DefaultBodyLimit::max(limits::REQUEST_BYTES))
        .layer(CorsLayer::permissive())
        .with_state(api);
    tracing::info!(%address, "serving JSON-RPC");
    axum::serve(listener, router).await
}

async fn over_http(State(api): Shared, path: ChainPath, body: Bytes) -> Response {
    let chain = match chain_in(&api, &path) {
        Ok(chain) => chain,
        Err(number) => return no_such_chain(number),
    };
    json(answer(&Client::new(api, chain, None), &body).await.map_or_else(String::new, |answer| answer.text))
}

async fn over_socket(State(api): Shared, path: ChainPath, upgrade: WebSocketUpgrade) -> Response {
    match chain_in(&api, &path) {
        Ok(chain) => socket::accept(upgrade, api, chain),
        Err(number) => no_such_chain(number),
    }
}

fn chain_in<'a>(api: &Api, path: &'a ChainPath) -> Result<Option<Chain>, &'a str> {
    let Some(Path(number)) = path else { return Ok(None) };
    number.parse().ok().filter(|chain| api.has_chain(*chain)).map(Some).ok_or(number)
}

fn no_such_chain(number: &str) -> Response {
    let message = format!("no chain is numbered {number:?}: JSON-RPC is at /chain/<n>, counting from 1");
    (StatusCode::NOT_FOUND, json(rejection(RpcError::InvalidRequest(message)))).into_response()
}

fn json(body: String) -> Response {
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

struct Answer {
    text: String,
    kind: Kind,
    is_overloaded: bool,
}

/// Answers one message. Notifications get no reply.
async fn answer(client: &Client, message: &[u8]) -> Option<Answer> {
    match Message::parse(message) {
        Ok(Message::Single(call)) => {
            let result = client.call(&call).await;
            let (kind, is_overloaded) = match &result {
                Err(error) => (Kind::Error, error.is_overload()),
                Ok(_) => (if Client::is_send(&call) { Kind::Receipt } else { Kind::Other }, false),
            };
            Some(Answer { text: reply(call.id?, result), kind, is_overloaded })
        }
        Ok(Message::Batch(calls)) => Box::pin(answer_batch(client, calls)).await,
        Err(error) => Some(Answer { text: rejection(error), kind: Kind::Error, is_overloaded: false }),
    }
}

/// Runs a batch's calls concurrently, starting them in order, and replies in order.
async fn answer_batch(client: &Client, calls: Vec<&str>) -> Option<Answer> {
    let mut replies = vec![None; calls.len()];
    let mut running = FuturesUnordered::new();
    for (index, call) in calls.into_iter().enumerate() {
        match Call::parse(call) {
            Ok(call) => running.push(async move { (index, unconstrained(client.call(&call)).await, call) }),
            Err(error) => replies[index] = Some(rejection(error)),
        }
    }
    let (mut bytes, mut kind) = (0, Kind::Other);
    while let Some((index, result, call)) = running.next().await {
        bytes += result.as_ref().map_or(0, |json| json.as_str().len());
        kind = if Client::is_send(&call) { Kind::Receipt } else { kind };
        // A send has happened whether or not its reply fits, and must not look refused.
        let fits = bytes <= limits::BATCH_REPLY_BYTES || Client::is_send(&call);
        let result = if fits { result } else { Err(RpcError::Limit("response too large".into())) };
        replies[index] = call.id.map(|id| reply(id, result));
    }
    let replies: Vec<_> = replies.into_iter().flatten().collect();
    (!replies.is_empty()).then(|| Answer {
        text: format!("[{}]", replies.join(",")),
        kind,
        is_overloaded: false,
    })
}
