//! JSON-RPC over HTTP and WebSocket.
//!
//! | Path | |
//! |---|---|
//! | `/chain/<n>` | Everything, for chain `n`. |
//! | `/any` | Sends for any chain, and the methods that need none. |
//! | `/` | The status page. |
//! | `/ready` | For load balancers. |

mod backlog;
mod batch;
mod compression;
mod intake;
mod listener;
#[cfg(test)]
mod listener_tests;
mod socket;
mod wire;
mod withdraw;

pub use listener::serve_bounded;

use crate::{
    clients::{Capacity, Clients, Connection, Tcp, Unsent},
    error::RpcError,
    limits,
    message::{Message, rejection, reply},
    methods::{Api, Client, Origin, Polling, is_batch, is_foundry, may_send},
    upstream::{Links, tunnels},
};
use axum::{
    Extension, Router,
    body::{Body, HttpBody},
    extract::{Path, Request, State},
    http::{
        HeaderMap, HeaderValue, StatusCode,
        header::{ACCEPT_ENCODING, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, USER_AGENT},
    },
    response::{Html, IntoResponse, Response},
    routing::{get, post},
};
use backlog::Kind;
use flotilla_protocol::{Chain, cluster::Role};
use futures::{FutureExt, StreamExt, future::OptionFuture, stream};
use std::{convert::Infallible, io, net::SocketAddr, sync::Arc};
use tokio::{net::TcpListener, time::timeout};
use tower::util::MapResponseLayer;
use tower_http::{cors::CorsLayer, decompression::RequestDecompressionLayer};
use withdraw::Passes;

const INFLATER_BYTES: usize = 48 << 10;
/// About thirty calls.
const LONG_BATCH_BYTES: usize = 4 << 10;

type Shared = State<Arc<Api>>;
type ChainPath = Option<Path<String>>;

/// The gateway's connections, of which there are none yet.
pub fn clients() -> Arc<Clients> {
    clients_beside(0)
}

/// The same for a gateway with so large a cache, whose clients may take as much.
pub fn clients_beside(cache_mib: u64) -> Arc<Clients> {
    let (files, bytes) = (flotilla_net::most_files(), limits::CLIENTS_BYTES.max((cache_mib as usize) << 20));
    Clients::new(Capacity {
        // The other files are for other nodes, and for connections that are being refused.
        connections: (bytes / 4 * 3 / limits::CONNECTION_BYTES).min(files - files / 8),
        bytes,
        idle_bytes: limits::CONNECTION_BYTES,
        subscriptions: limits::SUBSCRIPTIONS,
    })
}

/// Serves the clients of gateways that only send, each as a connection from its own address.
pub fn serve_tunnels(
    router: flotilla_net::Router,
    clients: Arc<Clients>,
    api: Arc<Api>,
) -> flotilla_net::Router {
    router.tunnels(Role::Gateway, move |tunnels::Opening, tunnel| {
        let (clients, api) = (clients.clone(), api.clone());
        tunnels::accept(tunnel, move |address, stream| {
            let serve = |connection| socket::serve(stream, false, api, connection, Origin::Gateway, None);
            OptionFuture::from(clients.admit(address).map(serve)).map(drop)
        })
    })
}

pub async fn serve(
    address: SocketAddr,
    ready: flotilla_net::Ready,
    clients: Arc<Clients>,
    api: Arc<Api>,
) -> io::Result<()> {
    let listener = listener::bind(address)?;
    tracing::info!(%address, "serving JSON-RPC");
    match serve_on(listener, ready, clients, api).await {}
}

pub async fn serve_on(
    listener: TcpListener,
    ready: flotilla_net::Ready,
    clients: Arc<Clients>,
    api: Arc<Api>,
) -> Infallible {
    let rpc = post(over_http).get(over_socket);
    let checked = ready.clone();
    // A server of history has no conditions.
    let router = match api.sender.is_some() {
        true => Router::new().route("/ready", get(move || readiness(checked.clone()))),
        false => Router::new(),
    };
    let aside = api.sender.as_ref().map(|sender| sender.aside.clone());
    let is_leaving = move || ready.is_stopping() || aside.as_ref().is_some_and(|it| it.sheds_connections());
    let router = router
        .route("/", get(Html(include_str!("status.html"))).post(async || no_such_chain("")))
        .route("/any", rpc.clone())
        .route("/chain/{number}", rpc.clone())
        .route("/chain/{number}/", rpc)
        .layer(RequestDecompressionLayer::new())
        .layer(compression::layer())
        .layer(CorsLayer::permissive())
        .layer(MapResponseLayer::new(move |response| close_if(is_leaving(), response)))
        .with_state(api);
    listener::serve(listener, clients, router).await
}

/// Any node's `/ready`.
pub async fn readiness(ready: flotilla_net::Ready) -> (StatusCode, String) {
    match (ready.ask().await, ready.notice()) {
        (Ok(()), None) => (StatusCode::OK, "ready\n".into()),
        (Ok(()), Some(notice)) => {
            let status = if ready.is_aside() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
            (status, format!("ready, but {notice}\n"))
        }
        (Err(reason), _) => {
            let reason = reason.map_or_else(String::new, |reason| format!(": {reason}"));
            (StatusCode::SERVICE_UNAVAILABLE, format!("not ready{reason}\n"))
        }
    }
}

/// Has an HTTP client connect again for its next request, which a load balancer can then give to another gateway.
fn close_if(is_last: bool, mut response: Response) -> Response {
    if is_last {
        response.headers_mut().entry(CONNECTION).or_insert(HeaderValue::from_static("close"));
    }
    response
}

async fn over_http(
    State(api): Shared,
    Extension(connection): Extension<Connection>,
    Extension(links): Extension<Links>,
    Extension(tcp): Extension<Tcp>,
    path: ChainPath,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let accepts_encodings = headers.contains_key(ACCEPT_ENCODING);
    let payer = api.quotas.payer(&headers, connection.id().address);
    let is_foundry = headers.get(USER_AGENT).is_some_and(|agent| is_foundry(agent.as_bytes()));
    drop(headers);
    let body = timeout(limits::BODY_WAIT, receive(body, &connection)).await;
    let body = match body.unwrap_or(Err(StatusCode::REQUEST_TIMEOUT)) {
        Ok(body) => body,
        Err(status) => return status.into_response(),
    };
    let chain = match chain_in(&api, &path) {
        Ok(chain) => chain,
        Err(number) => return no_such_chain(number),
    };
    connection.begin_request();
    let _request = connection.charge(body.capacity());
    let runtimes = is_batch_of_many_reads(&body).then(|| api.workers.runtimes.clone());
    let mut client = Client::new(api, connection, Origin::Client(links, tcp.clone(), payer), chain, None);
    client.is_foundry = is_foundry;
    let response = respond(client, tcp, body, accepts_encodings);
    match runtimes {
        Some(runtimes) => {
            runtimes.readers.spawn(response).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR)).into_response()
        }
        None => response.await,
    }
}

/// It would take a whole turn of its runtime each time, and sends would wait for every such turn.
fn is_batch_of_many_reads(body: &[u8]) -> bool {
    body.len() >= LONG_BATCH_BYTES && is_batch(body) && !may_send(body)
}

async fn respond(client: Client, tcp: Tcp, body: Vec<u8>, accepts_encodings: bool) -> Response {
    let mut text = tokio::select! {
        biased;
        answer = answer(&client, &body, Polling::Steady) => {
            answer.map(|answer| answer.passes.check(answer.text, &client.connection)).unwrap_or_default()
        }
        // A read would hold up its client's next try. A send goes on.
        false = tcp.abandoned().map(|()| client.has_sent()) => return StatusCode::REQUEST_TIMEOUT.into_response(),
    };
    let length = [(CONTENT_LENGTH, text.len())];
    let compressor =
        accepts_encodings.then(|| compression::charge_for(&client.connection, text.len())).flatten();
    let mark = compressor.is_some().then_some(Extension(compression::Compressible));
    let pieces = std::iter::from_fn(move || {
        let _held = &compressor;
        (!text.is_empty()).then(|| io::Result::Ok(text.take(usize::MAX)))
    });
    (length, mark, json(Body::from_stream(stream::iter(pieces)))).into_response()
}

/// Reads a request's body, counting it as it comes.
async fn receive(body: Body, connection: &Connection) -> Result<Vec<u8>, StatusCode> {
    // The length of a compressed body is unknown.
    let _inflater = body.size_hint().exact().is_none().then(|| connection.charge(INFLATER_BYTES));
    let (mut chunks, mut body, mut charge) = (body.into_data_stream(), Vec::new(), connection.charge(0));
    while let Some(chunk) = chunks.next().await {
        body.extend_from_slice(&chunk.map_err(|_| StatusCode::BAD_REQUEST)?);
        if body.len() > limits::REQUEST_BYTES {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        // The allocator keeps the smaller buffers that it has outgrown, which add up to as much again.
        charge.resize(2 * body.capacity());
    }
    Ok(body)
}

async fn over_socket(
    State(api): Shared,
    Extension(connection): Extension<Connection>,
    Extension(tcp): Extension<Tcp>,
    path: ChainPath,
    request: Request,
) -> Response {
    // A link that earlier HTTP requests made on this connection has nowhere to send notifications.
    let links = Links::default();
    let payer = api.quotas.payer(request.headers(), connection.id().address);
    match chain_in(&api, &path) {
        Ok(chain) => socket::accept(request, api, connection, Origin::Client(links, tcp, payer), chain),
        Err(number) => no_such_chain(number),
    }
}

fn chain_in<'a>(api: &Api, path: &'a ChainPath) -> Result<Option<Chain>, &'a str> {
    let Some(Path(number)) = path else { return Ok(None) };
    number.parse().ok().filter(|chain| api.has_chain(*chain)).map(Some).ok_or(number)
}

fn no_such_chain(number: &str) -> Response {
    let message = format!("no chain is numbered {number:?}: JSON-RPC is at /chain/<n>, counting from 1");
    (StatusCode::NOT_FOUND, json(rejection(RpcError::InvalidRequest(message)).to_string().into()))
        .into_response()
}

fn json(body: Body) -> Response {
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

struct Answer {
    text: Unsent,
    kind: Kind,
    is_overloaded: bool,
    passes: Passes,
}

/// Answers one message. Notifications get no reply.
async fn answer(client: &Client, message: &[u8], polling: Polling) -> Option<Answer> {
    let (text, kind, is_overloaded, deliveries, passes) = match Message::parse(message) {
        Ok(Message::Single(call)) => {
            let (mut delivery, mut pass) = (None, None);
            let result = client.call(&call, polling, &mut delivery, &mut pass).await;
            let (kind, is_overloaded) = match &result {
                Err(error) => (Kind::Error, error.is_overload()),
                Ok(_) => (if Client::is_send(&call) { Kind::Receipt } else { Kind::Other }, false),
            };
            (reply(call.id?, result), kind, is_overloaded, Vec::from_iter(delivery), Passes::Single(pass))
        }
        Ok(Message::Batch(calls)) => {
            let (text, kind, deliveries, passes) = Box::pin(batch::answer(client, calls, polling)).await?;
            (text, kind, false, deliveries, passes)
        }
        Err(invalid) => (invalid.reply(), Kind::Error, false, Vec::new(), Passes::NONE),
    };
    let mut text = client.connection.send(text);
    text.deliveries = deliveries;
    Some(Answer { text, kind, is_overloaded, passes })
}
